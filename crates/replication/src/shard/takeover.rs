//! A shard's part of a takeover: end the old epoch, make the members identical, and start serving.

use std::time::Instant;

use pipevol_protocol::{BLOCK_LIMIT, BlockIndex, CatalogChange, Mutation, Request};

use super::jobs::{Broadcast, JobTable};
use super::log::MutationLog;
use super::peer::{Peer, Role};
use super::{Phase, ShardController};
use crate::exchange::{ReconcilePlan, Report};
use crate::lineage::{derive_lineage, get_rank, iter_incomplete_snapshots};

impl ShardController {
    pub(super) fn suspend(&mut self) {
        self.phase = Phase::Suspended;
        for link in self.replicas.peers.iter().filter_map(Peer::get_open_link) {
            self.replicas.outbox.send_request(link.id, Request::ReleaseLease);
        }
        self.remove_peers(|_| true);
        self.jobs = JobTable::default();
        self.requeue_merges(0..BLOCK_LIMIT);
        self.reads.requeue_all();
        (self.unreleased_cut, self.unsynced_cut) = (None, None);
        self.reported_status = Default::default();
        // The next epoch executes an interrupted intent again, so its catalog change is dropped.
        let entries = std::mem::take(&mut self.log).into_entries().into_iter();
        self.replayed_entries
            .extend(entries.filter(|entry| !matches!(entry.mutation, Mutation::ChangeCatalog(_))));
    }

    pub(super) fn start_reconciliation(&mut self, now: Instant, plan: &ReconcilePlan) {
        let ReconcilePlan { members, set_version, excluded_sources, watermark, completed_intent } =
            plan;
        self.remove_peers(|peer| !members.contains(&peer.disk));
        let peers = self.replicas.peers.iter();
        let states: Vec<_> = peers.clone().filter_map(|peer| peer.opened_state.clone()).collect();
        let sources = peers.zip(&states).filter(|(peer, _)| !excluded_sources.contains(&peer.disk));
        let source = sources
            .map(|(_, state)| state)
            .max_by_key(|state| (get_rank(state), state.lineage.rebuild.is_none()));
        // A missing member has been reported, and the takeover starts again.
        let Some(source) = source.filter(|_| states.len() == members.len()) else { return };

        let lost = self.durability.take_lost(get_rank(source), &mut self.replicas.outbox);
        lost.into_iter()
            .rev()
            .for_each(|mutation| self.replayed_entries.push_front(mutation.into()));
        let highest_sequence = states.iter().map(|state| state.position.sequence).max();
        let start = highest_sequence.unwrap_or_default().successor();
        self.log = MutationLog::starting_after(start);
        (self.catalog, self.lineage) =
            (source.catalog.clone(), derive_lineage(source, *set_version));
        // A source at the watermark had every snapshot up to `completed_intent` when it was last
        // complete. Old metadata knows of no later one.
        for snapshot in iter_incomplete_snapshots(source) {
            if get_rank(source) < *watermark || snapshot.0 > completed_intent.0 {
                tracing::debug!("salvage deletes a snapshot that its source has only in part");
                self.catalog.apply_change(CatalogChange::DeleteSnapshot(snapshot), start);
                if self.catalog.completed_intent.0 == snapshot.0 {
                    // If its creation is still pending, it must be executed again.
                    self.catalog.completed_intent.0 = snapshot.0.saturating_sub(1);
                }
            }
        }
        // The source of a salvage can be older than a committed intent.
        self.catalog.completed_intent = self.catalog.completed_intent.max(*completed_intent);
        for state in &states {
            if state.catalog.head > self.catalog.head {
                tracing::debug!("takeover source is in an earlier generation than a member");
                self.catalog.apply_change(CatalogChange::AdvanceHead(state.catalog.head), start);
            }
        }
        self.phase = Phase::Reconciling;

        for (index, state) in states.iter().enumerate() {
            if std::ptr::eq(state, source) || (state == source && state.lineage.rebuild.is_none()) {
                self.reset_peer(index, Role::Member, self.get_state());
            } else {
                tracing::debug!("takeover reconciles members that differ");
                self.start_copy(now, index, state);
            }
        }
        self.sync_if_reconciled();
    }

    pub(super) fn sync_if_reconciled(&mut self) {
        if self.replicas.peers.iter().all(|peer| peer.role == Role::Member) {
            self.jobs.start_broadcast(Broadcast::SyncReconciled);
        }
    }

    pub(super) fn finish_reconciliation(&mut self, now: Instant) {
        self.phase = Phase::Reconciled;
        self.durability.start_epoch(self.get_state().position);
        for link in self.replicas.list_member_links().unwrap_or_default() {
            self.replicas.outbox.send_request(link, Request::Confirm);
        }
        self.report_status(now);
        let replayed = self.replayed_entries.iter();
        let marks = replayed.filter(|entry| matches!(entry.mutation, Mutation::MarkLost(_)));
        self.replicas.outbox.send_report(Report::Reconciled { lost_write_count: marks.count() });
    }

    pub(super) fn start_serving(
        &mut self,
        now: Instant,
        scrub_start: BlockIndex,
        shard_count: u16,
    ) {
        self.phase = Phase::Serving;
        // Flushes that arrived during the takeover name sequences of no epoch.
        self.durability.start_epoch(self.get_state().position);
        while let Some(entry) = self.replayed_entries.pop_front() {
            tracing::debug!("new epoch repeats or marks a mutation of the previous one");
            self.sequence_mutation(entry);
        }
        self.durability.defer_flushes(self.log.last_sequence());
        self.jobs.start_scrub(now, scrub_start, self.limits.scrub_interval * shard_count.into());
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::*;

    use super::*;
    use crate::ShardAction;
    use crate::exchange::{Command, LinkId, ShardCommand};

    /// Reconciles two empty members, answers every sync, and returns whether the shard finishes.
    fn run_reconciliation(closed_link: Option<LinkId>) -> bool {
        let (now, members) = (Instant::now(), vec![DiskId(1), DiskId(2)]);
        let key = ShardKey { volume: VolumeId(1), shard: ShardIndex(0) };
        let mut shard = ShardController::new(key, Default::default());
        let build_frame = |message| Frame { epoch: Epoch(0), message };
        for &disk in &members {
            let (attempt, discards_damaged, state, foreign_lease_ms, space) = Default::default();
            let (address, continuity) = (([127, 0, 0, 1], 1).into(), Continuity::Unproven);
            shard.handle_command(
                now,
                ShardCommand(Command::Open { disk, address, attempt, discards_damaged }),
            );
            let opened =
                Response::Opened(OpenedShard { state, continuity, foreign_lease_ms, space }.into());
            shard.handle_response(now, LinkId(disk.0 as u64), build_frame(opened));
        }
        shard.start_reconciliation(now, &ReconcilePlan { members, ..Default::default() });
        closed_link.into_iter().for_each(|link| shard.handle_link_closed(now, link));
        while let Some(action) = shard.poll_action(now) {
            if let ShardAction::Send { link, frame } = action
                && let Request::Store(StoreRequest::SyncAll { tag }) = frame.message
            {
                let reply = Response::Store(StoreResponse::Reply { tag, reply: StoreReply::Done });
                shard.handle_response(now, link, build_frame(reply));
            }
        }
        shard.phase == Phase::Reconciled
    }

    #[test]
    fn reconciliation_that_loses_a_member_does_not_finish() {
        assert!(run_reconciliation(None));
        assert!(!run_reconciliation(Some(LinkId(2))));
    }
}

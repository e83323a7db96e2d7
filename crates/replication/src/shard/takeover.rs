//! A shard's part of a takeover: end the old epoch, make the members identical, and start serving.

use std::time::Instant;

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, CatalogChange, Mutation, Request, Sequence, ShardKey,
};

use super::broadcast::Broadcast;
use super::log::MutationLog;
use super::peer::Role;
use super::{Phase, ShardController};
use crate::exchange::{ReconcilePlan, Report};
use crate::lineage::{derive_lineage, get_rank, iter_incomplete_snapshots};

impl ShardController {
    pub(super) fn suspend(&mut self) {
        self.phase = Phase::Suspended;

        self.remove_peers(|_| true);
        (self.jobs, self.target_throttle, self.slow_replicas.comparison) = Default::default();
        self.requeue_merges(0..BLOCK_LIMIT);
        self.reads.requeue_all();
        (self.unreleased_cut, self.unsynced_cut, self.commanded_sync) = (None, None, None);
        self.removal_barrier = Sequence(0);
        self.reported_status = Default::default();
        self.replay_end = Sequence(0);
        self.replayed_entries.extend(std::mem::take(&mut self.log).into_entries());
    }

    pub(super) fn start_reconciliation(&mut self, now: Instant, plan: &ReconcilePlan) {
        let ReconcilePlan { members, excluded_sources, watermark, completed_intent, failed_intent } =
            plan;
        self.remove_peers(|peer| !members.contains(&peer.disk));
        let has_dropped_writes = std::mem::take(&mut self.has_dropped_writes);
        let peers = self.replicas.peers.iter();
        let states: Vec<_> = peers.clone().filter_map(|peer| peer.opened_state.clone()).collect();
        let sources = peers.zip(&states).filter(|(peer, _)| !excluded_sources.contains(&peer.disk));
        let sources = sources.map(|(_, state)| state);
        let source = self
            .find_lowest_source(sources.clone())
            .filter(|_| has_dropped_writes)
            .or(sources.max_by_key(|state| (get_rank(state), state.lineage.rebuild.is_none())));
        // A missing member has been reported, and the takeover starts again.
        let Some(source) = source.filter(|_| states.len() == members.len()) else { return };

        self.has_lost_writes |= get_rank(source) < self.durability.released();
        for mutation in self.durability.take_missing(get_rank(source)).into_iter().rev() {
            tracing::debug!("takeover restores an acknowledged mutation that every member lost");
            self.replayed_entries.push_front(mutation.into());
        }
        let highest_sequence = states.iter().map(|state| state.position.sequence).max();
        let start = highest_sequence.unwrap_or_default().successor();
        self.log = MutationLog::starting_after(start);
        (self.catalog, self.lineage) = (source.catalog.clone(), derive_lineage(source));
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
        for &(snapshot, _) in &source.catalog.snapshots {
            // Without the record of its completion, the volume may have created a snapshot again.
            let may_be_superseded =
                get_rank(source) < *watermark && snapshot.0 > source.catalog.completed_intent.0;
            if may_be_superseded || snapshot.0 == failed_intent.0 {
                self.catalog.apply_change(CatalogChange::DeleteSnapshot(snapshot), start);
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
        self.replicas
            .outbox
            .send_report(Report::Reconciled { has_lost_writes: self.has_lost_writes });
    }

    pub(super) fn start_serving(
        &mut self,
        now: Instant,
        scrub_start: BlockIndex,
        shard_count: u16,
    ) {
        self.phase = Phase::Serving;
        if std::mem::take(&mut self.has_lost_writes) {
            // A committed write that still awaits its reply may be among the lost ones.
            self.durability.fail_waiting_writes(&mut self.replicas.outbox);
            self.replicas.outbox.fail_withheld_writes();
        }
        self.write_fence.start_serving(now);
        self.refuse_replayed_writes_if_full();
        while let Some(entry) = self.replayed_entries.pop_front() {
            // An interrupted intent is executed again, so its catalog change is dropped.
            if !matches!(entry.mutation, Mutation::ChangeCatalog(_)) {
                tracing::debug!("new epoch repeats a mutation of the previous one");
                self.sequence_mutation(entry);
            }
        }
        self.replay_end = self.log.last_sequence();
        self.durability.defer_waiters(self.replay_end);
        if self.replicas.iter_members().any(|peer| peer.damage_count > 0) {
            self.jobs.request_urgent_scrub();
        }
        // The volumes of a node often start together, and their scans must not reach a disk together.
        let (ShardKey { volume, shard }, interval) =
            (self.replicas.key, self.limits.scrub_interval);
        let phase = f64::from(shard.0) + f64::from(volume.0 as u16) / f64::from(u16::MAX);
        self.jobs.start_scrub(
            now + interval.mul_f64(phase + f64::from(shard_count)),
            scrub_start,
            interval * shard_count.into() / self.limits.get_data_scan_entry_count(),
        );
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::*;

    use super::*;
    use crate::ShardAction;
    use crate::exchange::{Command, Failure, LinkId, ShardCommand};

    /// Reconciles two empty members, and answers every sync.
    fn run_reconciliation(closed_link: Option<LinkId>) -> ShardController {
        let (now, members) = (Instant::now(), vec![DiskId(1), DiskId(2)]);
        let key = ShardKey { volume: VolumeId(1), shard: ShardIndex(0) };
        let mut shard =
            ShardController::new(key, Default::default(), Default::default(), Default::default());
        let build_frame = |message| Frame::new(Epoch(0), message);
        for &disk in &members {
            let (attempt, discards_damaged, state, damage_count, space, known_stamps) =
                Default::default();
            let (address, continuity) = (([127, 0, 0, 1], 1).into(), Continuity::Unproven);
            shard.handle_command(
                now,
                ShardCommand(Command::Open {
                    disk,
                    node: String::new(),
                    address,
                    attempt,
                    discards_damaged,
                    accepts_loss: false,
                }),
            );
            let opened = Response::Opened(
                OpenedShard {
                    state,
                    continuity,
                    is_proven_target: false,
                    has_removal_barrier: false,
                    space,
                    damage_count,
                    known_stamps,
                    version: ProtocolVersion::LATEST,
                }
                .into(),
            );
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
        shard
    }

    #[test]
    fn reconciliation_that_loses_a_member_does_not_finish() {
        assert!(run_reconciliation(None).phase == Phase::Reconciled);
        assert!(run_reconciliation(Some(LinkId(2))).phase != Phase::Reconciled);
    }

    #[test]
    fn member_with_a_sequence_that_was_never_sent_fences_a_restored_controller() {
        for (unsent_count, expected) in [(0, None), (1, Some(Refusal::Fenced(Epoch(0))))] {
            let (now, mut shard) = (Instant::now(), run_reconciliation(None));
            let mut state = shard.get_state();
            state.position.sequence.0 += unsent_count;
            shard.start_serving(now, 0, 1);
            shard.handle_link_closed(now, LinkId(1));
            // This takes the sequence under which the member has another mutation.
            shard.sequence_mutation(Mutation::Trim(0..1).into());
            shard.replicas.dial_peer(now, 0, false, false);
            let (damage_count, space, known_stamps) = Default::default();
            let continuity = Continuity::Uninterrupted;
            let opened = OpenedShard {
                state,
                continuity,
                is_proven_target: false,
                has_removal_barrier: false,
                space,
                damage_count,
                known_stamps,
                version: ProtocolVersion::LATEST,
            };
            assert_eq!(shard.handle_opened(now, 0, opened).err(), expected.map(Failure::Refused));
        }
    }
}

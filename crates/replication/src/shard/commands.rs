//! Executes the volume controller's commands on one shard.

use std::time::Instant;

use pipevol_protocol::{
    BlockIndex, CatalogChange, DiskId, IntentAction, Mutation, Position, Request, ShardState,
    StoreRequest, View,
};

use super::jobs::{Broadcast, JobTable};
use super::log::MutationLog;
use super::peer::{Peer, Role};
use super::{Phase, ShardController};
use crate::exchange::{Command, Report, ShardCommand};
use crate::lineage::{
    BLOCK_LIMIT, derive_lineage, get_rank, iter_incomplete_snapshots, plan_rebuild,
};

impl ShardController {
    pub fn handle_command(&mut self, now: Instant, command: ShardCommand) {
        self.has_input = true;
        match command.0 {
            Command::Suspend => self.suspend(),
            Command::BeginEpoch(fence) => self.replicas.outbox.fence = fence,
            Command::Open { disk, address, attempt, discards_damaged } => {
                self.replicas.peers.push(Peer::new(disk, address, attempt, now));
                self.replicas.dial_peer(now, self.replicas.peers.len() - 1, discards_damaged);
            }
            Command::SetAddress { disk, address } => {
                if let Some(index) = self.replicas.find_by_disk(disk) {
                    self.replicas.peers[index].address = address;
                }
            }
            Command::Close(disk) => self.remove_peers(|peer| peer.disk == disk),
            Command::Reconcile { members, watermark } => {
                self.start_reconciliation(now, &members, watermark);
            }
            Command::Serve { scrub_start, shard_count } => {
                self.start_serving(now, scrub_start, shard_count);
            }
            Command::SetMembers(members) => self.set_members(now, &members),
            Command::Discard(disk) => self.discard_store(disk),
            Command::Rebuild(disk) => {
                if let Some(index) = self.replicas.find_by_disk(disk) {
                    self.start_rebuild(now, index);
                }
            }
            Command::Promote(disk) => self.promote_peer(disk),
            Command::ExecuteIntent(action) => self.execute_intent(action),
            Command::ReleaseCut => self.unreleased_cut = None,
            Command::Verify(id) => self.jobs.start_verify(now, id),
            Command::QueryUsage(id) => self.jobs.start_broadcast(Broadcast::Usage(id)),
            Command::Stop => {
                self.is_stopping = true;
                self.durability.require_sync(self.log.last_sequence());
            }
        }
    }

    /// Answers the commands that waited for a sync.
    pub(super) fn report_synced_commands(&mut self, now: Instant) {
        let durable = self.durability.durable().sequence;
        if self.unsynced_cut.take_if(|cut| *cut <= durable).is_some() {
            self.report_status(now);
            self.replicas.outbox.send_report(Report::IntentDurable);
        }
        if self.is_stopping && !self.durability.has_pending_sync() {
            self.report_status(now);
            self.suspend();
            self.replicas.outbox.send_report(Report::Stopped);
        }
    }

    pub(super) fn finish_reconciliation(&mut self, now: Instant) {
        self.phase = Phase::Reconciled;
        self.durability.restart(self.get_state().position);
        for link in self.replicas.list_member_links().unwrap_or_default() {
            self.replicas.outbox.send_request(link, Request::Confirm);
        }
        self.report_status(now);
        let replayed = self.replayed_entries.iter();
        let marks = replayed.filter(|entry| matches!(entry.mutation, Mutation::MarkLost(_)));
        self.replicas.outbox.send_report(Report::Reconciled { lost_write_count: marks.count() });
    }

    /// The state of a member that has every sequenced mutation.
    fn get_state(&self) -> ShardState {
        let (epoch, sequence) = (self.replicas.outbox.fence.epoch, self.log.last_sequence());
        let (catalog, lineage) = (self.catalog.clone(), self.lineage.clone());
        ShardState { position: Position { epoch, sequence }, catalog, lineage }
    }

    fn remove_peers(&mut self, is_removed: impl Fn(&Peer) -> bool) {
        while let Some(index) = self.replicas.peers.iter().position(&is_removed) {
            self.remove_peer(index);
        }
    }

    fn suspend(&mut self) {
        self.phase = Phase::Suspended;
        for link in self.replicas.peers.iter().filter_map(Peer::get_open_link) {
            self.replicas.outbox.send_request(link.id, Request::ReleaseLease);
        }
        self.remove_peers(|_| true);
        self.jobs = JobTable::default();
        self.requeue_merges(0..BLOCK_LIMIT);
        self.reads.restart();
        (self.unreleased_cut, self.unsynced_cut) = (None, None);
        self.reported_status = Default::default();
        // The next epoch executes an interrupted intent again, so its catalog change is dropped.
        let entries = std::mem::take(&mut self.log).into_entries().into_iter();
        self.replayed_entries
            .extend(entries.filter(|entry| !matches!(entry.mutation, Mutation::ChangeCatalog(_))));
    }

    fn start_reconciliation(&mut self, now: Instant, members: &[DiskId], watermark: Position) {
        self.remove_peers(|peer| !members.contains(&peer.disk));
        let peers = self.replicas.peers.iter();
        let states: Vec<_> = peers.filter_map(|peer| peer.opened_state.clone()).collect();
        let source =
            states.iter().max_by_key(|state| (get_rank(state), state.lineage.rebuild.is_none()));
        // A missing member has been reported, and the takeover starts again.
        let Some(source) = source.filter(|_| states.len() == members.len()) else { return };

        let lost = self.durability.take_lost(get_rank(source), &mut self.replicas.outbox);
        lost.into_iter()
            .rev()
            .for_each(|mutation| self.replayed_entries.push_front(mutation.into()));
        let highest_sequence = states.iter().map(|state| state.position.sequence).max();
        let start = highest_sequence.unwrap_or_default().successor();
        self.log = MutationLog::starting_after(start);
        (self.catalog, self.lineage) = (source.catalog.clone(), derive_lineage(source));
        // A source at the watermark had every committed snapshot when it was last complete.
        if get_rank(source) < watermark {
            for snapshot in iter_incomplete_snapshots(source) {
                tracing::debug!("salvage deletes a snapshot that its source has only in part");
                self.catalog.apply_change(CatalogChange::DeleteSnapshot(snapshot), start);
            }
        }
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

    fn start_serving(&mut self, now: Instant, scrub_start: BlockIndex, shard_count: u16) {
        self.phase = Phase::Serving;
        // Flushes that arrived during the takeover name sequences of no epoch.
        self.durability.restart(self.get_state().position);
        while let Some(entry) = self.replayed_entries.pop_front() {
            tracing::debug!("new epoch repeats or marks a mutation of the previous one");
            self.sequence_mutation(entry);
        }
        self.durability.defer_waiters(self.log.last_sequence());
        self.jobs.start_scrub(now, scrub_start, self.limits.scrub_interval * shard_count.into());
    }

    fn set_members(&mut self, now: Instant, members: &[DiskId]) {
        self.remove_peers(|peer| peer.role == Role::Member && !members.contains(&peer.disk));
        for peer in self.replicas.peers.iter_mut().filter(|peer| members.contains(&peer.disk)) {
            assert!(peer.role >= Role::Joining, "a replica joined before it was flushed");
            peer.role = Role::Member;
            if let Some(suspicion) = &mut peer.suspicion {
                suspicion.reported_at = None;
            }
        }
        let member_count =
            self.replicas.peers.iter().filter(|peer| peer.role == Role::Member).count();
        assert_eq!(member_count, members.len(), "the shard dropped a member of the healthy set");
        self.has_link_change = true;
        self.report_status(now);
    }

    fn discard_store(&mut self, disk: DiskId) {
        let peer = self.replicas.peers.iter().find(|peer| peer.disk == disk);
        if let Some(link) = peer.and_then(Peer::get_open_link) {
            tracing::debug!("stale replica on a full disk is emptied");
            self.replicas.outbox.send_store_request(link.id, StoreRequest::Discard);
        }
    }

    fn start_rebuild(&mut self, now: Instant, index: usize) {
        let Some(state) = self.replicas.peers[index].opened_state.take() else { return };
        if state.catalog.head > self.catalog.head {
            tracing::debug!("rebuild target is in a later generation than the volume");
            let change = CatalogChange::AdvanceHead(state.catalog.head);
            self.sequence_mutation(Mutation::ChangeCatalog(change).into());
        }
        self.start_copy(now, index, &state);
    }

    fn start_copy(&mut self, now: Instant, index: usize, target_state: &ShardState) {
        let state = self.get_state();
        let plan = plan_rebuild(&state, target_state);
        self.reset_peer(index, Role::Target, ShardState { lineage: plan.clone(), ..state });
        if let Some(link) = &self.replicas.peers[index].link {
            self.jobs.start_rebuild(now, link.id, plan);
        }
    }

    fn reset_peer(&mut self, index: usize, role: Role, state: ShardState) {
        let peer = &mut self.replicas.peers[index];
        (peer.role, peer.opened_state) = (role, None);
        if let Some(link) = &mut peer.link {
            link.sent = state.position.sequence;
            self.replicas.outbox.send_store_request(link.id, StoreRequest::Reset(Box::new(state)));
        }
    }

    fn promote_peer(&mut self, disk: DiskId) {
        let Some(index) = self.replicas.find_by_disk(disk) else { return };
        let peer = &mut self.replicas.peers[index];
        if let Some(link) = &peer.link {
            peer.role = Role::Promoting;
            self.replicas.outbox.send_request(link.id, Request::Confirm);
            self.jobs.start_broadcast(Broadcast::SyncPromoted(link.id));
        }
    }

    fn execute_intent(&mut self, action: IntentAction) {
        match action {
            // A salvage can lose a snapshot that the manager still lists. A store would fail on the
            // request, again after each restart. A clone without stores stays unavailable.
            IntentAction::ChangeCatalog(CatalogChange::Revert(snapshot))
            | IntentAction::Clone { snapshot, .. }
                if self.catalog.get_generation(View::Snapshot(snapshot)).is_none() =>
            {
                tracing::debug!("intent names a snapshot that a salvage has lost");
                for report in [Report::SnapshotMissing, Report::CutSequenced, Report::IntentDurable]
                {
                    self.replicas.outbox.send_report(report);
                }
            }
            IntentAction::ChangeCatalog(change) => self.sequence_cut(change),
            IntentAction::Clone { snapshot, volume } => {
                self.jobs.start_broadcast(Broadcast::Clone { snapshot, volume });
            }
        }
    }

    fn sequence_cut(&mut self, change: CatalogChange) {
        if matches!(change, CatalogChange::Revert(_)) {
            // The volume is detached, so no client waits for these writes.
            self.requeue_merges(0..BLOCK_LIMIT);
            self.queued_changes.clear();
        }
        let cut = Some(self.sequence_mutation(Mutation::ChangeCatalog(change).into()));
        (self.unreleased_cut, self.unsynced_cut) = (cut, cut);
        self.replicas.outbox.send_report(Report::CutSequenced);
    }
}

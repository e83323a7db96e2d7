//! Executes the volume controller's commands on one shard.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    BLOCK_LIMIT, CatalogChange, DiskId, IntentAction, Mutation, Position, Request, Sequence,
    ShardState, StoreRequest,
};

use super::ShardController;
use super::broadcast::{Broadcast, CloneSource};
use super::peer::{Peer, Role};
use crate::exchange::{AttemptId, Command, Report, ShardCommand};

impl ShardController {
    pub fn handle_command(&mut self, now: Instant, command: ShardCommand) {
        self.has_input = true;
        match command.0 {
            Command::Suspend => self.suspend(),
            Command::SuspendWithoutWrites => self.suspend_without_writes(),
            Command::BeginEpoch(fence) => self.replicas.outbox.fence = fence,
            Command::Open { disk, node, address, attempt, discards_damaged, accepts_loss } => {
                self.replicas.peers.push(Peer::new(disk, node, address, attempt, now));
                self.replicas.dial_peer(
                    now,
                    self.replicas.peers.len() - 1,
                    discards_damaged,
                    accepts_loss,
                );
            }
            Command::SetAddress { disk, node, address } => {
                if let Some(index) = self.replicas.find_by_disk(disk) {
                    let peer = &mut self.replicas.peers[index];
                    (peer.node, peer.address, peer.redial_at) = (node, address, now);
                }
            }
            Command::Close(disk) => self.remove_peers(|peer| peer.disk == disk),
            Command::Inspect(disk) => {
                let peer = self.replicas.peers.iter().find(|peer| peer.disk == disk);
                if let Some(link) = peer.and_then(Peer::get_open_link) {
                    self.jobs.start_inspection(now, link.id);
                }
            }
            Command::Reconcile(plan) => {
                self.start_reconciliation(now, &plan);
            }
            Command::Serve { scrub_start, shard_count } => {
                self.start_serving(now, scrub_start, shard_count);
            }
            Command::SetMembers { members, learner } => self.set_members(now, &members, learner),
            Command::Configure(policy) => {
                self.repeat_guard.configure(policy.write_generation, policy.is_migrating);
                self.cipher.configure(policy.encryption);
                self.replicas.outbox.policy = policy;
                // Their exports are checked again.
                self.requeue_merges(0..BLOCK_LIMIT);
            }
            Command::SetRecordCopy { copy, removal_notices } => {
                // A learner keeps its removal notice until it is promoted.
                let peers = self
                    .replicas
                    .peers
                    .iter()
                    .filter(|peer| peer.role >= Role::Target && peer.role != Role::Learner);
                for (disk, link) in
                    peers.filter_map(|peer| Some((peer.disk, peer.get_open_link()?)))
                {
                    let notice = removal_notices.iter().find(|(removed, _)| *removed == disk);
                    self.replicas
                        .outbox
                        .send_record_copy(link.id, notice.map_or(&copy, |(_, notice)| notice));
                }
                self.record_copy = copy;
            }
            Command::Discard(disk) => self.discard_store(disk),
            Command::PermitLostMarks(disk) => {
                if let Some(index) = self.replicas.find_by_disk(disk) {
                    self.replicas.peers[index].permits_lost_marks = true;
                }
            }
            Command::Rebuild(disk) => {
                if let Some(index) = self.replicas.find_by_disk(disk) {
                    self.start_rebuild(now, index);
                }
            }
            Command::Promote(disk) => self.promote_peer(now, disk),
            Command::ExecuteIntent(action) => self.execute_intent(action),
            Command::ReleaseCut => self.unreleased_cut = None,
            Command::CompleteIntent(id) => {
                self.unsynced_cut = Some(self.change_catalog(CatalogChange::CompleteIntent(id)));
            }
            Command::StartCheck { check, read_members } => {
                self.jobs.start_check(now, check, read_members)
            }
            Command::CancelCheck(check) => self.cancel_check(check),
            Command::QueryUsage(id) => self.jobs.start_broadcast(Broadcast::Usage(id)),
            Command::Sync(id) => {
                self.commanded_sync = Some((id, self.log.last_sequence()));
                self.durability.require_sync(self.log.last_sequence());
            }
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
        if let Some((id, _)) = self.commanded_sync.take_if(|(_, through)| *through <= durable) {
            self.report_status(now);
            self.replicas.outbox.send_report(Report::Synced(id));
        }
        if self.is_stopping && !self.durability.has_pending_sync() {
            self.report_status(now);
            self.suspend();
            self.replicas.outbox.send_report(Report::Stopped);
        }
    }

    /// The state of a member that has every sequenced mutation.
    pub(super) fn get_state(&self) -> ShardState {
        let (epoch, sequence) = (self.replicas.outbox.fence.epoch, self.log.last_sequence());
        let (catalog, lineage) = (self.catalog.clone(), self.lineage.clone());
        ShardState { position: Position { epoch, sequence }, catalog, lineage }
    }

    pub(super) fn remove_peers(&mut self, is_removed: impl Fn(&Peer) -> bool) {
        while let Some(index) = self.replicas.peers.iter().position(&is_removed) {
            self.remove_peer(index);
        }
    }

    fn set_members(
        &mut self,
        now: Instant,
        members: &[DiskId],
        learner: Option<(DiskId, AttemptId)>,
    ) {
        for peer in self.replicas.peers.iter_mut().filter(|peer| members.contains(&peer.disk)) {
            assert!(peer.role >= Role::Joining, "a replica joined before it was flushed");
            if std::mem::replace(&mut peer.role, Role::Member) != Role::Member {
                self.slow_replicas.end_probation(peer.disk);
            }
            self.rebuild_cursors.remove(&peer.disk);
            if let Some(suspicion) = &mut peer.suspicion {
                suspicion.reported_at = None;
            }
        }
        // A departing member may be one of only two that have synced a released mutation.
        self.durability.require_sync(self.durability.released().sequence);
        if self.replicas.iter_members().any(|peer| !members.contains(&peer.disk)) {
            self.sequence_removal_barrier();
        }
        if let Some((disk, attempt)) = learner
            && let Some(index) = self.replicas.find_by_disk(disk)
        {
            self.demote_member(now, index, attempt);
        }
        self.remove_peers(|peer| peer.role == Role::Member && !members.contains(&peer.disk));
        let member_count =
            self.replicas.peers.iter().filter(|peer| peer.role == Role::Member).count();
        assert_eq!(member_count, members.len(), "the shard dropped a member of the healthy set");
        self.has_link_change = true;
        self.report_status(now);
    }

    fn discard_store(&mut self, disk: DiskId) {
        let peer = self.replicas.peers.iter().find(|peer| peer.disk == disk);
        if let Some(link) = peer.and_then(Peer::get_open_link) {
            self.replicas.outbox.send_store_request(link.id, StoreRequest::Discard);
        }
    }

    pub(super) fn reset_peer(&mut self, index: usize, role: Role, state: ShardState) {
        let peer = &mut self.replicas.peers[index];
        (peer.role, peer.opened_state) = (role, None);
        if let Some(link) = &mut peer.link {
            link.sent = state.position.sequence;
            self.replicas.outbox.send_store_request(link.id, StoreRequest::Reset(Box::new(state)));
            self.replicas.outbox.send_record_copy(link.id, &self.record_copy);
        }
    }

    fn promote_peer(&mut self, now: Instant, disk: DiskId) {
        self.drop_failed_learners(now);
        let Some(index) = self.replicas.find_by_disk(disk) else { return };
        let peer = &mut self.replicas.peers[index];
        if let Some(link) = &mut peer.link {
            peer.role = Role::Promoting;
            // Its lag as a target or a learner says nothing about the members' noise.
            link.latency.latencies.peak = Duration::ZERO;
            // A recovery of old metadata takes a store with a removal notice for one that has not joined since.
            if peer.learner.take().is_some() {
                self.replicas.outbox.send_record_copy(link.id, &self.record_copy);
            }
            self.replicas.outbox.send_request(link.id, Request::Confirm);
            self.jobs.start_broadcast(Broadcast::SyncPromoted(link.id));
        }
    }

    fn execute_intent(&mut self, action: IntentAction) {
        match action {
            IntentAction::ChangeCatalog(change) => self.sequence_cut(change),
            IntentAction::Clone { snapshot, volume } => {
                self.start_clone(volume, CloneSource::Snapshot(snapshot))
            }
            IntentAction::CloneBase { volume } => self.start_clone(volume, CloneSource::Head),
            IntentAction::Seed { volume, disk } => {
                self.start_clone(volume, CloneSource::Seed(disk))
            }
            IntentAction::SyncName { .. } => unreachable!("its only step is CompleteIntent"),
        }
    }

    pub(super) fn change_catalog(&mut self, change: CatalogChange) -> Sequence {
        self.sequence_mutation(Mutation::ChangeCatalog(change).into())
    }

    fn sequence_cut(&mut self, change: CatalogChange) {
        let cut = Some(self.change_catalog(change));
        (self.unreleased_cut, self.unsynced_cut) = (cut, cut);
        self.replicas.outbox.send_report(Report::CutSequenced);
    }
}

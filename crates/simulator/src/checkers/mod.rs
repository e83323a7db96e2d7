//! One checker for each guarantee, and one for progress.
//!
//! The checkers see only what crosses the network, what the metadata store has committed, the
//! injected faults and the bytes on the disks. They read no state of a controller.

mod acknowledgement;
pub(crate) mod completion;
mod delays;
mod diffs;
mod erasure;
mod history;
pub(crate) mod identity;
mod inspector;
mod links;
mod loss_model;
mod metadata;
mod observations;
mod own_writes;
pub(crate) mod progress;
mod revocation;
mod staleness;
#[cfg(test)]
mod tests;
mod unreadable;

use std::collections::BTreeMap;

use pipevol_api::{Assignments, RecoveryPlan};
use pipevol_checker::{OperationId, Request};
use pipevol_protocol::{
    CatalogChange, Checksum, Content, DiskId, ExportId, Membership, Mutation, Operation,
    OperationResult, OwnerId, Response, ShardKey, SnapshotId, StoreRequest, View, VolumeId,
    VolumeSpec,
};
use rand::Rng;

use self::acknowledgement::{AcknowledgementChecker, StorageClaim};
use self::delays::{RecentReplies, SilentLinks};
use self::erasure::{LostMark, OperationTimes};
use self::history::HistoryChecker;
pub(crate) use self::inspector::{InspectedHost, Inspector};
use self::links::LinkChecker;
pub(crate) use self::loss_model::DiskFault;
use self::loss_model::LossModel;
use self::metadata::MetadataChecker;
pub(crate) use self::observations::LinkKey;
use self::observations::Observations;
use self::own_writes::OwnWritesChecker;
use self::revocation::RevocationChecker;
use self::staleness::StalenessChecker;
use self::unreadable::UnreadableBlocks;
use crate::admin_client::is_base_volume;
use crate::cluster::ClientInfo;
use crate::environment::Time;
use crate::message::NodeId;
use crate::random::Random;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckerKind {
    Acknowledgement,
    History,
    Identity,
    Links,
    Staleness,
    Revocation,
    Erasure,
    Completion,
    Progress,
    /// An assertion failed in the product or in the simulator.
    Panic,
}

impl CheckerKind {
    pub(crate) fn report_violation<T>(self, message: String) -> CheckResult<T> {
        Err(Violation { checker: self, message })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{checker:?}: {message}")]
pub struct Violation {
    pub checker: CheckerKind,
    pub message: String,
}

pub type CheckResult<T = ()> = Result<T, Violation>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Invocation {
    pub id: OperationId,
    pub owner: OwnerId,
    pub volume: VolumeId,
    pub view: View,
    pub export: ExportId,
    pub request: Request,
    pub invoked_at: Time,
}

/// A check that needs the disks. It runs before the next event.
enum Inspection {
    StoredData(StorageClaim),
    IdenticalMembers(VolumeId),
    LostMark(LinkKey, LostMark),
    Departure { replica: (VolumeId, DiskId), started_at: Time, is_current: bool },
}

fn decrypt_write(
    key: &pipevol_protocol::DataKey,
    shard: pipevol_protocol::ShardKey,
    mutation: &Mutation,
) -> Option<Mutation> {
    use pipevol_replication::{Direction, XtsContext};
    let &Mutation::Write { first_block, ref data } = mutation else { return None };
    let bytes = XtsContext::new(key, Direction::Decrypt).transform_blocks(
        shard.shard,
        first_block,
        &data.bytes,
    );
    Some(Mutation::Write { first_block, data: pipevol_protocol::BlockData::new(bytes) })
}

pub(crate) struct Checkers {
    pub now: Time,
    pub are_errors_forbidden: bool,
    /// When the last temporary fault ends. A script, which does not announce that, leaves it at the maximum.
    pub faults_end_at: Time,
    /// With it, the acknowledgement checker recognizes the clients' writes on the links.
    pub data_key: Option<pipevol_protocol::DataKey>,
    pub observations: Observations,
    pub losses: LossModel,
    pub history: HistoryChecker,
    pub unreadable: UnreadableBlocks,
    pub links: LinkChecker,
    pub metadata: MetadataChecker,
    pub own_writes: OwnWritesChecker,
    acknowledgement: AcknowledgementChecker,
    operation_times: OperationTimes,
    revocation: RevocationChecker,
    staleness: StalenessChecker,
    recent_replies: RecentReplies,
    silent_links: SilentLinks,
    deletion_times: BTreeMap<(VolumeId, SnapshotId), Time>,
    inspections: Vec<Inspection>,
    inspection_probability: f64,
    random: Random,
}

impl Checkers {
    pub fn new(random: Random, inspection_probability: f64) -> Self {
        Self {
            now: Time::ZERO,
            are_errors_forbidden: false,
            data_key: None,
            faults_end_at: Time::MAX,
            links: LinkChecker::default(),
            metadata: MetadataChecker::default(),
            observations: Observations::default(),
            losses: LossModel::default(),
            history: HistoryChecker::default(),
            unreadable: UnreadableBlocks::default(),
            own_writes: OwnWritesChecker::default(),
            acknowledgement: AcknowledgementChecker::default(),
            operation_times: OperationTimes::default(),
            revocation: RevocationChecker::default(),
            staleness: StalenessChecker::default(),
            recent_replies: RecentReplies::default(),
            silent_links: SilentLinks::default(),
            deletion_times: BTreeMap::new(),
            inspections: Vec::new(),
            inspection_probability,
            random,
        }
    }

    /// Call before the creation of `volume` is requested.
    pub fn register_volume(&mut self, volume: VolumeId, shard_count: u16) {
        self.observations.register_volume(volume, shard_count);
        self.losses.register_volume(self.now, volume);
    }

    pub fn register_clone(&mut self, source: VolumeId, id: VolumeId) {
        self.register_volume(id, self.observations.get_shard_count(source));
        self.losses.register_clone(source, id);
    }

    /// The manager creates these unasked, so an assignment is the first sign of one.
    fn register_base_volumes(&mut self, spec: &VolumeSpec) {
        if !self.observations.is_registered(spec.id) {
            self.register_volume(spec.id, spec.shard_count);
        }
        let clone = spec.intent.and_then(|intent| intent.action.get_clone());
        if let Some(id) = clone.filter(|id| !self.observations.is_registered(*id)) {
            self.register_clone(spec.id, id);
        } else if let Some(id) = clone.filter(|_| is_base_volume(spec.id)) {
            // The request has named a snapshot as its source.
            self.losses.register_clone(spec.id, id);
        }
    }

    pub fn observe_invocation(
        &mut self,
        client: &ClientInfo,
        request: Request,
    ) -> (Invocation, Operation) {
        let ClientInfo { owner, volume, view, export, .. } = *client;
        let (id, operation) = self.history.model.invoke(volume, view, request);
        let invocation =
            Invocation { id, owner, volume, view, export, request, invoked_at: self.now };
        self.own_writes.record_invocation(client.node, &invocation);
        self.acknowledgement.record_invocation(
            &self.observations,
            &self.losses,
            &invocation,
            &operation,
        );
        (invocation, operation)
    }

    pub fn observe_completion(
        &mut self,
        invocation: &Invocation,
        result: &OperationResult,
    ) -> CheckResult {
        let Self { observations, losses, .. } = self;
        self.revocation.check_reply(observations, invocation, result)?;
        self.history.check_reply(self.now, observations, losses, invocation, result)?;
        let is_owner = observations
            .get_membership(invocation.volume)
            .is_some_and(|latest| latest.owner == invocation.owner);
        let checks_read = is_owner && losses.must_report_losses(invocation.volume);
        self.own_writes.check_reply(invocation, result, checks_read)?;
        if let Err(error) = result {
            self.acknowledgement.forget_operation(invocation.id);
            completion::check_error(self, invocation, *error)?;
            self.recent_replies.record_reply(self.now, invocation, false);
            return Ok(());
        }
        self.recent_replies.record_reply(self.now, invocation, true);
        staleness::check_read_owner(observations, losses, invocation)?;
        if (invocation.request, invocation.view) == (Request::Flush, View::Head) {
            losses.record_flush(invocation);
        }
        for claim in self.acknowledgement.check_success(observations, invocation)? {
            let share = if claim.is_durable { 1.0 } else { 0.1 };
            if self.random.random_bool(share * self.inspection_probability) {
                self.inspections.push(Inspection::StoredData(claim));
            }
        }
        Ok(())
    }

    pub fn observe_disconnect(&mut self, invocation: &Invocation) {
        self.history.abandon_operation(invocation);
        self.acknowledgement.forget_operation(invocation.id);
    }

    pub fn observe_closed_export(&mut self, client: &ClientInfo) {
        self.revocation.record_closed_export(client);
    }

    pub fn observe_request(
        &mut self,
        link: LinkKey,
        request: &pipevol_protocol::Request,
    ) -> CheckResult {
        for (position, mutation) in self.observations.record_mutations(link, request) {
            let decrypted = self.data_key.and_then(|key| decrypt_write(&key, link.key, mutation));
            self.acknowledgement.record_mutation(
                link.key,
                position,
                decrypted.as_ref().unwrap_or(mutation),
            );
            if let Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(snapshot)) = mutation {
                self.deletion_times.entry((link.key.volume, *snapshot)).or_insert(self.now);
            }
        }
        self.silent_links.record_request(self.now, link, request);
        self.unreadable.record_request(self.now, &self.observations, link, request);
        self.inspections
            .extend(LostMark::from_request(request).map(|mark| Inspection::LostMark(link, mark)));
        if *request == pipevol_protocol::Request::Store(StoreRequest::Discard) {
            let started_at = self.losses.get_disk(link.disk).first_filled_at.unwrap_or_default();
            self.inspections.push(Inspection::Departure {
                replica: (link.key.volume, link.disk),
                started_at,
                is_current: false,
            });
        }
        self.losses.record_request(&self.observations, link, request);
        if *request == pipevol_protocol::Request::Confirm {
            self.update_allowances(link.key.volume, false);
        }
        identity::check_flush_record(&self.observations, link, request)?;
        self.staleness.check_request(&self.observations, link, request)
    }

    pub fn observe_sent_response(&mut self, link: LinkKey, response: &Response) {
        self.observations.record_progress(link, response);
        if *response == Response::Pong {
            self.losses.record_pong(self.now, link);
        } else if let Response::Opened(opened) = response {
            self.losses.record_opened(self.now, &self.observations, link, opened);
            self.revocation.record_opened(&self.observations, link, opened);
            self.update_allowances(link.key.volume, false);
        }
    }

    pub fn observe_received_response(&mut self, link: LinkKey, response: &Response) -> CheckResult {
        if let Response::Opened(_) = response {
            self.losses.record_opened_arrival(self.now, link);
        }
        self.silent_links.record_response(link, response);
        self.unreadable.record_response(self.now, &self.observations, &self.losses, link, response);
        identity::check_reported_damage(self, link, response)
    }

    /// Call before `node` applies `assignments`.
    pub fn observe_assignments(&mut self, node: NodeId, assignments: &Assignments) {
        for volume in &assignments.volumes {
            self.register_base_volumes(&volume.spec);
            self.operation_times.record_spec(self.now, &volume.spec);
            self.own_writes.record_spec(node, &volume.spec);
            self.observations.record_placement(&volume.spec);
            self.revocation.record_spec(&volume.spec);
            self.revocation.record_salvage_count(node, volume.spec.id, volume.spec.salvage_count);
        }
        assignments
            .deletions
            .iter()
            .for_each(|deletion| self.inspect_departure((deletion.volume, deletion.disk), false));
    }

    /// An operator has accepted the losses of `plan`. That excuses only the volumes for which it names one.
    pub fn observe_accepted_plan(&mut self, plan: &RecoveryPlan, disks: &BTreeMap<String, DiskId>) {
        for recovery in plan.volumes.iter().filter(|recovery| recovery.loss.is_some()) {
            self.revocation.lossy_recoveries.insert(recovery.id);
            self.metadata.volumes_with_listed_loss.insert(recovery.id);
            if !self.metadata.has_every_report || self.losses.has_destroyed_evidence(recovery.id) {
                self.losses.record_salvage(recovery.id);
                self.metadata.record_accepted_loss(self.now, recovery, disks);
            }
        }
    }

    pub fn observe_proposal(&mut self, membership: &Membership) {
        self.losses.record_proposal(self.now, membership);
    }

    /// The metadata store holds `membership`, possibly since earlier.
    pub fn observe_membership(&mut self, volume: VolumeId, membership: Membership) -> CheckResult {
        let previous = self.observations.get_membership(volume).cloned();
        if previous.is_none() && is_base_volume(volume) {
            self.losses.inherit_allowances(volume);
        }
        if self
            .observations
            .list_commits(volume)
            .iter()
            .rev()
            .any(|(_, commit)| *commit == membership)
        {
            return Ok(());
        }
        tracing::trace!("committed for {volume:?}: {membership:?}");

        self.observations.record_membership(self.now, volume, membership.clone());
        let previous = previous.as_ref().unwrap_or(&membership);
        if self.metadata.is_excused_fork(volume, previous, &membership) {
            tracing::debug!("old metadata starts a second history without evidence");
            self.losses.record_undetectable_fork(volume);
        }
        let added =
            membership.healthy_set.iter().filter(|disk| !previous.healthy_set.contains(disk));
        let is_serving = observations::is_serving(&membership);
        for disk in added.clone() {
            if is_serving {
                self.staleness.check_join(&self.observations, volume, membership.epoch, *disk)?;
            } else {
                self.losses.record_adoption(self.now, volume, *disk);
            }
        }
        let removed =
            previous.healthy_set.iter().filter(|disk| !membership.healthy_set.contains(disk));
        let is_successor = membership
            .iter_epoch_ends()
            .any(|end| end.epoch == previous.epoch && end >= previous.get_stamp());
        let is_abandoned = !is_successor && self.losses.get_allowances(volume).old_data;
        if is_abandoned && !is_serving {
            // A member of the abandoned history lacks the writes of the selected one.
            for disk in self.observations.list_foreign_members(volume, &membership) {
                self.losses.record_adoption(self.now, volume, disk);
            }
        }
        let is_retirement = membership.eviction_count == previous.eviction_count && !is_abandoned;
        for disk in removed.clone().filter(|_| is_retirement) {
            self.inspect_departure((volume, *disk), true);
        }
        let has_lost_writes = is_serving && self.losses.take_destroyed_write_flag(volume);
        let may_have_lost_writes = self.revocation.check_possible_loss(
            &self.observations,
            volume,
            previous,
            &membership,
        )?;
        // A recovery of old metadata brings back earlier revocations.
        let mut earlier_commits = self.observations.list_commits(volume).iter().rev().skip(1);
        let is_revocation = membership.min_export > previous.min_export
            && earlier_commits.all(|(_, commit)| commit.min_export != membership.min_export);
        let is_salvage = self.revocation.take_pending_salvage(volume, &membership);
        let is_lossy_recovery = self.revocation.take_lossy_recovery(volume, previous, &membership);
        if is_revocation
            && !(has_lost_writes || may_have_lost_writes || is_salvage || is_lossy_recovery)
        {
            let message = format!("{membership:?} revokes an export that has lost no write");
            return CheckerKind::Revocation.report_violation(message);
        }
        if has_lost_writes && !self.revocation.has_active_export(volume, &membership) {
            self.history.begin_rollback(volume);
        }
        if membership.salvage_count != previous.salvage_count || !is_successor {
            self.history.forget_rewritten_blocks(self.now, volume);
        }
        let is_excused = !self.losses.is_informed_eviction(&self.observations, volume);
        self.update_allowances(volume, is_excused);
        let has_new_members = added.count() > 0 || !observations::is_serving(previous);
        if is_serving && has_new_members && self.random.random_bool(self.inspection_probability) {
            self.inspections.push(Inspection::IdenticalMembers(volume));
        }
        Ok(())
    }

    pub fn observe_takeover(&mut self, volume: VolumeId, owner: OwnerId) {
        if self.observations.get_membership(volume).is_some_and(|latest| latest.owner == owner) {
            self.history.record_takeover(volume, owner);
        }
    }

    pub fn observe_fault(&mut self, disk: DiskId, fault: DiskFault) {
        self.losses.record_fault(self.now, &self.observations, disk, fault);
        match fault {
            DiskFault::Wipe => self.revocation.record_wiped_disk(disk),
            DiskFault::PowerLoss => self.silent_links.record_power_loss(self.now, disk),
            _ => {}
        }
        for volume in self.observations.list_volumes() {
            let is_member = self.observations.list_members(volume).contains(&disk);
            self.update_allowances(volume, is_member && fault.loses_writes());
        }
    }

    /// `disk` lacks `unwritten_blocks`: it is an image from before their writes, or the process ended before it
    /// received the error of their sync. If the log has their records and reaches the host's witness, no
    /// store can tell that from damage to those blocks.
    pub fn observe_unwritten_blocks(
        &mut self,
        inspector: &Inspector,
        disk: DiskId,
        unwritten_blocks: &BTreeMap<ShardKey, Vec<Checksum>>,
    ) {
        for (key, checksums) in unwritten_blocks {
            let scan = inspector.scan_store(disk, *key).unwrap_or_default();
            // Below the witness, a recovery that keeps such a record has taken a torn tail for damage.
            let witness = inspector.get_witnessed_position(disk, *key);
            if witness.is_none_or(|witness| scan.position.sequence < witness.sequence) {
                continue;
            }
            for entry in scan.entries.values().filter(|entry| entry.is_corrupt) {
                if let Content::Data(checksum) = entry.content
                    && checksums.contains(&checksum)
                {
                    tracing::debug!("disk has a witnessed record without its data");
                    self.losses.record_unwritten_block(
                        self.now,
                        (disk, *key),
                        entry.key.block,
                        checksum,
                    );
                    self.update_allowances(key.volume, false);
                }
            }
        }
    }

    pub fn has_inspections(&self) -> bool {
        !self.inspections.is_empty()
    }

    pub fn run_inspections(&mut self, inspector: &Inspector) -> CheckResult {
        std::mem::take(&mut self.inspections).into_iter().try_for_each(
            |inspection| match inspection {
                Inspection::StoredData(claim) => {
                    acknowledgement::check_stored_data(self, inspector, claim)
                }
                Inspection::LostMark(link, mark) => {
                    erasure::check_lost_mark(self, inspector, link, &mark)
                }
                Inspection::Departure { replica, started_at, is_current } => {
                    erasure::check_departure(self, inspector, replica, started_at, is_current)
                }
                Inspection::IdenticalMembers(volume) => identity::check_members(
                    self,
                    inspector,
                    volume,
                    identity::Comparison::UnderLoad,
                ),
            },
        )
    }

    fn inspect_departure(&mut self, replica: (VolumeId, DiskId), is_current: bool) {
        let started_at = self.operation_times.by_replica.get(&replica).copied();
        self.inspections.extend(started_at.map(|started_at| Inspection::Departure {
            replica,
            started_at,
            is_current,
        }));
    }

    fn update_allowances(&mut self, volume: VolumeId, is_excused: bool) {
        self.losses.update_allowances(self.now, &self.observations, volume, is_excused);
        self.history.apply_allowances(self.now, &self.losses, volume);
    }
}

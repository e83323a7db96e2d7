//! What a node is told to do, and the membership commits that its controllers send back.

use std::time::Instant;

use pipevol_api::{
    ApiError, Assignments, AssignmentsVersion, ErrorCode, NodeIdentity, NodeRole, VolumeAssignment,
};
use pipevol_protocol::{
    CommitOutcome, CommitRequest, DiskId, IntentAction, Membership, ReplicaSpec, View, VolumeId,
    VolumeSpec,
};

use super::Manager;
use super::records::VolumeRecord;
use super::validation::validate_proposal;

impl Manager {
    /// The node's assignments, unless they still have `known_version`.
    pub fn get_assignments(
        &self,
        identity: &NodeIdentity,
        known_version: AssignmentsVersion,
    ) -> Result<Option<Assignments>, ApiError> {
        self.get_session_id(identity)?;
        let node = &self.nodes[&identity.name];
        let version =
            AssignmentsVersion { term: self.options.term, counter: node.assignments_counter };
        // The first report of a node may show that the records are old.
        if version == known_version || !node.is_up() {
            return Ok(None);
        }
        let records = node.volumes.iter().map(|id| &self.volumes[id].record);
        let volumes = records
            .filter(|record| record.clone_source.is_none() && !self.is_record_suspect(record.id))
            .map(|record| VolumeAssignment {
                name: record.name.clone(),
                spec: self.build_spec(record),
                membership: record.membership.clone(),
                limits: record.limits,
                exports: record.exports.iter().map(|export| export.spec.clone()).collect(),
                queries: node.list_queries(record.id),
            });
        Ok(Some(Assignments {
            version,
            volumes: volumes.collect(),
            recovering_volumes: self.recovery.list_frozen_volumes(self.get_view(), &identity.name),
            is_warming_up: !self.are_records_checked(),
            requested_copies: self.recovery.list_requested_copies(&identity.name),
            permissions: self.build_permissions(node),
            deletions: self.list_deletions(node),
            disk_additions: node
                .session
                .iter()
                .flat_map(|session| session.disk_additions.clone())
                .collect(),
            removed_disks: self
                .iter_removed_disks(node)
                .map(|disk| (disk.id, disk.path.clone()))
                .collect(),
            faults: node.record.faults,
        }))
    }

    /// After the warm-up, the assigned controller needs no session to commit.
    pub fn handle_commit(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        request: CommitRequest,
    ) -> Result<CommitOutcome, ApiError> {
        let node = self.authorize_node(identity)?;
        if let Some(refusal) = node.and_then(|node| node.refusal.as_ref()) {
            return Err(refusal.error.clone());
        }
        let is_up = node.map(|node| node.is_up());
        if identity.role != NodeRole::Controller {
            return Err(ErrorCode::PermissionDenied
                .with_message("only a controller node can commit a membership"));
        }
        // Any outcome from old metadata could stop a volume that a recovery continues.
        let create_pending_error =
            || ErrorCode::Pending.with_message("the manager is waiting for the nodes' reports");
        let is_up = is_up.ok_or_else(create_pending_error)?;
        // The controller acts on a refusal too, so no outcome may come from a deposed leader.
        self.write_queue.start_group();
        self.write_queue.require_transaction();
        if self.recovery.is_frozen(self.get_view(), &identity.name, request.volume) {
            return Ok(self.commit_during_recovery(&identity.name, &request));
        }
        let CommitRequest { volume: id, expected, ref membership, spec_version } = request;
        let record = self.volumes.get(&id).map(|volume| &volume.record);
        let Some(record) = record
            .filter(|record| record.controller == identity.name && record.clone_source.is_none())
        else {
            return is_up.then_some(CommitOutcome::NotAssigned).ok_or_else(create_pending_error);
        };
        if !(self.are_records_checked()
            || is_up
                && self.recovery.excludes_successor(
                    self.get_view(),
                    id,
                    &record.membership,
                    membership,
                ))
        {
            return Err(create_pending_error());
        }
        if record.membership.get_stamp() == expected {
            validate_proposal(&record.membership, membership, record.shard_count)?;
            if spec_version < record.description_version
                && request.needs_current_spec(&record.membership)
            {
                self.notify_controller(id);
                return Ok(CommitOutcome::Outdated);
            }
            if self.permits_healthy_set(record, &membership.healthy_set) {
                self.swap_membership(now, id, request.membership);
            } else {
                self.update_volume(id, |record| record.refused_revision = Some(expected.revision));
            }
        }
        Ok(CommitOutcome::Current(self.volumes[&id].record.membership.clone()))
    }

    /// The controller may not know yet that a replica is no longer placed, or that its node was removed.
    fn permits_healthy_set(&self, record: &VolumeRecord, members: &[DiskId]) -> bool {
        members.iter().all(|disk| record.is_placed(*disk))
            && (members == record.membership.healthy_set
                || members.iter().any(|disk| !self.disks[disk].record.is_lost))
    }

    fn swap_membership(&mut self, now: Instant, id: VolumeId, membership: Membership) {
        let volume = self.get_volume_mut(id);
        volume.record_last_available_time(now);
        let previous = &volume.record.membership;
        let has_same_members = previous.healthy_set == membership.healthy_set;
        let served_epoch = previous.get_served_stamp().epoch;
        if (previous.epoch, previous.owner) != (membership.epoch, membership.owner) {
            volume.record.takeover_revision = membership.revision;
        }
        self.store_membership(id, membership);
        if self.volumes[&id].record.membership.get_served_stamp().epoch > served_epoch {
            self.confirm_fenced_exports(id);
        }
        self.complete_intents(now, id, served_epoch);
        if !has_same_members {
            self.track_rebuilds(now, id);
            self.notify_controller(id);
            self.write_queue.start_group();
            self.repair_volume(now, id);
        }
    }

    fn build_spec(&self, record: &VolumeRecord) -> VolumeSpec {
        let replicas = record.iter_disks().map(|disk| {
            let node = &self.get_disk_node(disk).record;
            let directive = self.get_directive(record, disk);
            ReplicaSpec {
                disk,
                node: node.name.clone(),
                address: node.registration.address,
                directive,
                domains: self.placement.get_domains(disk, record.failure_domain),
            }
        });
        let head_export = record.find_export(View::Head);
        VolumeSpec {
            id: record.id,
            size_bytes: record.size_bytes,
            shard_count: record.shard_count,
            io_timeout_ms: record.io_timeout_ms,
            replica_count: record.replica_count,
            replicas: replicas.collect(),
            min_replica_count: record.min_replica_count,
            head_export: head_export.map(|export| export.spec.id),
            replaced_export: head_export
                .map_or(record.removed_export, |export| export.replaced_export),
            has_local_client: head_export.is_some_and(|export| export.spec.has_local_client()),
            description: self.volumes[&record.id].get_description(&self.options.record_key).clone(),
            intent: record.intents.front().copied(),
            is_clone_deleted: record.intents.front().is_some_and(|intent| {
                matches!(intent.action, IntentAction::Clone { volume, .. } if !self.volumes.contains_key(&volume))
            }),
            salvage_candidates: self.volumes[&record.id].salvage_candidates.clone(),
            salvaged_export: self.volumes[&record.id].salvaged_export,
            // A salvage may fence no member of the predecessor.
            salvage_count: match self.volumes[&record.id].salvage_count {
                0 => 0,
                _ if record.has_unfenced_predecessor() => 0,
                _ if self.find_replaced_node(record.id).is_some() => 0,
                count => count,
            },
            accepted_loss: self.volumes[&record.id].accepted_loss.clone(),
        }
    }
}

//! What a node is told to do, and the membership commits that its controllers send back.

use std::time::Instant;

use pipevol_api::{
    ApiError, Assignments, AssignmentsVersion, ErrorCode, NodeIdentity, NodeRole, VolumeAssignment,
};
use pipevol_protocol::{
    CommitOutcome, CommitRequest, Membership, ReplicaSpec, View, VolumeId, VolumeSpec,
};

use super::Manager;
use super::records::VolumeRecord;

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
        if version == known_version {
            return Ok(None);
        }
        let records = node.volumes.iter().map(|id| &self.volumes[id].record);
        let volumes =
            records.filter(|record| record.clone_source.is_none()).map(|record| VolumeAssignment {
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
            deletions: self.list_deletions(node),
            faults: node.record.faults,
            min_serials: self.min_serials.clone(),
        }))
    }

    /// Needs no session, so that a commit to a new leader does not wait for a registration.
    pub fn handle_commit(
        &mut self,
        now: Instant,
        identity: &NodeIdentity,
        request: CommitRequest,
    ) -> Result<CommitOutcome, ApiError> {
        let has_record = self.authorize_node(identity)?.is_some();
        if identity.role != NodeRole::Controller {
            return Err(ErrorCode::PermissionDenied
                .with_message("only a controller node can commit a membership"));
        }
        // With empty metadata, `NotAssigned` would stop a volume that a restore can continue.
        if !has_record {
            return Err(ErrorCode::Unavailable
                .with_message(format!("the metadata has no record of node {}", identity.name)));
        }
        // The controller acts on a refusal too, so no outcome may come from a deposed leader.
        self.write_queue.start_group();
        self.write_queue.require_transaction();
        let CommitRequest { volume: id, expected, membership } = request;
        let record = self.volumes.get(&id).map(|volume| &volume.record);
        let Some(record) = record
            .filter(|record| record.controller == identity.name && record.clone_source.is_none())
        else {
            return Ok(CommitOutcome::NotAssigned);
        };
        if record.membership.get_stamp() == expected {
            validate_membership(record, &membership)?;
            if membership
                .healthy_set
                .iter()
                .all(|disk| self.may_be_member(record, &membership, *disk))
            {
                self.adopt_orphans(now, id, &membership.healthy_set);
                self.swap_membership(now, id, membership);
            } else {
                self.update_volume(id, |record| record.refused_revision = Some(expected.revision));
            }
        }
        Ok(CommitOutcome::Current(self.volumes[&id].record.membership.clone()))
    }

    fn swap_membership(&mut self, now: Instant, id: VolumeId, membership: Membership) {
        let volume = self.get_volume_mut(id);
        volume.record_last_available_time(now);
        let previous = &volume.record.membership;
        let has_same_members = previous.healthy_set == membership.healthy_set;
        let served_epoch = previous.watermarks.first().copied().unwrap_or_default().epoch;
        let has_same_mark = previous.is_restored == membership.is_restored;
        if (previous.epoch, previous.owner) != (membership.epoch, membership.owner) {
            volume.record.takeover_revision = membership.revision;
        }
        self.update_volume(id, |record| record.membership = membership);
        self.complete_intents(now, id, served_epoch);
        if !has_same_members || !has_same_mark {
            self.track_rebuilds(now, id);
            self.notify_controller(id);
            self.write_queue.start_group();
            self.repair_volume(now, id);
        }
    }

    fn build_spec(&self, record: &VolumeRecord) -> VolumeSpec {
        let replicas = record.iter_disks().chain(self.iter_orphan_disks(record.id)).map(|disk| {
            let node = &self.get_disk_node(disk).record;
            let directive = self.get_directive(record, disk);
            ReplicaSpec {
                disk,
                node: node.name.clone(),
                address: node.registration.address,
                directive,
            }
        });
        VolumeSpec {
            id: record.id,
            size_bytes: record.size_bytes,
            shard_count: record.shard_count,
            io_timeout_ms: record.io_timeout_ms,
            replica_count: record.replica_count,
            replicas: replicas.collect(),
            min_replica_count: record.min_replica_count,
            head_export: record.find_export(View::Head).map(|export| export.spec.id),
            description: Default::default(),
            has_report_timeout_elapsed: self.has_report_timeout_elapsed(),
            intent: record.intents.front().copied(),
            salvage_count: self.volumes[&record.id].salvage_count,
        }
    }
}

fn validate_membership(record: &VolumeRecord, membership: &Membership) -> Result<(), ApiError> {
    let members = &membership.healthy_set;
    let distinct_count = members.iter().collect::<std::collections::BTreeSet<_>>().len();
    let problem = if membership.revision <= record.membership.revision {
        "revision must exceed expected_revision"
    } else if membership.epoch < record.membership.epoch {
        // Otherwise a controller could keep a grant for an epoch that a later owner uses.
        "epoch must not decrease"
    } else if members.is_empty() || distinct_count != members.len() {
        "healthy_set must be non-empty and without duplicates"
    } else if membership.watermarks.len() > record.shard_count.into() {
        "watermarks must have at most one position for each shard"
    } else {
        return Ok(());
    };
    Err(ErrorCode::InvalidArgument.with_message(format!("invalid membership: {problem}")))
}

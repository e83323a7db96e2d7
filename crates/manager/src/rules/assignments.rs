//! What a node is told to do.

use pipevol_api::{ApiError, Assignments, AssignmentsVersion, NodeIdentity, VolumeAssignment};
use pipevol_protocol::{GroupStep, IntentAction, ProtocolVersion, ReplicaSpec, View, VolumeSpec};

use super::backups::Backups;
use super::cluster::Cluster;
use super::queries::Queries;
use super::records::VolumeRecord;
use super::snapshot_groups::SnapshotGroups;
use super::{repair, tombstones};

pub fn get_assignments(
    cluster: &Cluster,
    queries: &Queries,
    backups: &Backups,
    snapshot_groups: &SnapshotGroups,
    identity: &NodeIdentity,
    known_version: AssignmentsVersion,
) -> Result<Option<Assignments>, ApiError> {
    cluster.nodes.get_session_id(identity)?;
    let node = &cluster.nodes[&identity.name];
    let version = AssignmentsVersion {
        term: cluster.term.get_options().term,
        counter: node.assignments_counter,
    };
    // The first report of a node may show that the records are old.
    if version == known_version || !node.is_up() {
        return Ok(None);
    }
    let known_counter = (known_version.term == version.term).then_some(known_version.counter);
    let mut backup_jobs = backups.list_orders(cluster, &identity.name);
    let records = node.volumes.iter().map(|id| &cluster.volumes[id].record);
    let volumes = records
        .filter(|record| record.clone_source.is_none() && !cluster.is_record_suspect(record.id))
        // After a loss of the metadata, a node of release 0.5.0 can register, and it would serve ciphertext.
        .filter(|record| {
            record.wrapped_key.is_none()
                || node.record.registration.feature_level >= pipevol_protocol::FeatureLevel::V6
        })
        .map(|record| VolumeAssignment {
            name: record.name.clone(),
            spec: build_spec(cluster, record, snapshot_groups.find_step(record)),
            membership: record.membership.clone(),
            limits: record.limits,
            exports: (record.exports.iter().filter(|_| record.export_node.is_none()))
                .map(|export| export.spec.clone())
                .collect(),
            queries: queries.list_queries(&identity.name, record.id),
            migration: record.get_source_role(),
            base_snapshots: record.list_base_snapshots(),
            backup_jobs: backup_jobs.remove(&record.id).unwrap_or_default(),
        });
    let forwarded = (cluster.volumes.iter_forwarded_volumes(&cluster.nodes, &identity.name))
        .filter(|(record, ..)| !cluster.is_record_suspect(record.id))
        .map(|(record, export, role)| VolumeAssignment {
            name: record.name.clone(),
            spec: VolumeSpec {
                head_export: Some(export.spec.id),
                replaced_export: export.replaced_export,
                ..build_spec(cluster, record, None)
            },
            membership: record.membership.clone(),
            // The source enforces them.
            limits: Default::default(),
            exports: vec![export.spec.clone()],
            queries: Vec::new(),
            migration: Some(role),
            base_snapshots: Vec::new(),
            backup_jobs: Vec::new(),
        });
    Ok(Some(Assignments {
        version,
        volumes: volumes.chain(forwarded).collect(),
        recovering_volumes: cluster.recovery.list_frozen_volumes(cluster, &identity.name),
        is_warming_up: !cluster.are_records_checked(),
        requested_copies: cluster.recovery.list_requested_copies(&identity.name),
        permissions: cluster.disks.build_permissions(
            &cluster.nodes,
            &cluster.recovery,
            node,
            known_counter,
        ),
        deletions: tombstones::list_deletions(cluster, node),
        disk_additions: node
            .session
            .iter()
            .flat_map(|session| session.disk_additions.clone())
            .collect(),
        removed_disks: cluster
            .disks
            .iter_removed_disks(node)
            .map(|disk| (disk.id, disk.path.clone()))
            .collect(),
        faults: node.record.faults,
        restart: super::nodes::find_restart_order(&cluster.term, node),
        partial_report_version: Some(ProtocolVersion::LATEST),
    }))
}

fn build_spec(
    cluster: &Cluster,
    record: &VolumeRecord,
    group_step: Option<GroupStep>,
) -> VolumeSpec {
    let replicas = record.iter_disks().filter(|disk| !record.awaits_seed(*disk)).map(|disk| {
        let node = &cluster.get_disk_node(disk).record;
        let directive = repair::get_directive(cluster, record, disk);
        ReplicaSpec {
            disk,
            node: node.name.clone(),
            address: node.registration.address,
            directive,
            accepts_slowness: cluster.slowness.is_eviction_refused(record.id, disk)
                || repair::lacks_replacement(cluster, record.id, disk),
            has_slow_link: cluster.slowness.has_slow_link(disk),
            is_rebuild_paused: cluster.repair.is_rebuild_paused(record.id, disk),
            domains: cluster.placement.get_domains(disk, record.failure_domain),
        }
    });
    let head_export = record.find_export(View::Head);
    VolumeSpec {
        id: record.id,
        size_bytes: record.size_bytes,
        shard_count: record.shard_count,
        encryption: super::encryption::unwrap_key(cluster, record),
        io_timeout_ms: record.io_timeout_ms,
        replica_count: record.replica_count,
        replicas: replicas.collect(),
        min_replica_count: record.min_replica_count,
        head_export: head_export.map(|export| export.spec.id),
        replaced_export: head_export.map_or(record.removed_export, |export| export.replaced_export),
        is_repair_owner: record.export_node.is_some(),
        has_local_client: head_export.is_some_and(|export| export.spec.has_local_client()),
        migrated_export: record.migration.as_ref().map(|migration| migration.source_export),
        write_generation: record.migration.as_ref().map(|migration| migration.generation),
        is_migrating: record.find_active_migration().is_some(),
        description: cluster.volumes[&record.id]
            .get_description(cluster.term.get_record_key())
            .clone(),
        intent: record.intents.front().copied(),
        group_step,
        is_clone_deleted: record.intents.front().is_some_and(|intent| match intent.action {
            IntentAction::Seed { volume, disk } => {
                cluster.volumes.find_record(volume).is_none_or(|record| !record.awaits_seed(disk))
            }
            action => action.get_clone().is_some_and(|id| !cluster.volumes.contains_key(&id)),
        }),
        salvage_candidates: cluster.volumes[&record.id].salvage_candidates.clone(),
        salvaged_export: cluster.volumes[&record.id].salvaged_export,
        // A salvage may fence no member of the predecessor.
        salvage_count: match cluster.volumes[&record.id].salvage_count {
            0 => 0,
            _ if record.has_unfenced_predecessor() => 0,
            _ if cluster.nodes.find_replaced_node(record.id).is_some() => 0,
            count => count,
        },
        feature_level: cluster.feature_gate.get_level(),
        accepted_loss: cluster.volumes[&record.id].accepted_loss.clone(),
    }
}

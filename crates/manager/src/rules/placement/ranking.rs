//! Keeps [`Placement`] current, and builds its requests.

use std::collections::BTreeSet;

use pipevol_api::{ApiError, ErrorCode, NodeRole};
use pipevol_protocol::{DiskId, DomainHashes};

use super::candidate::{Candidate, Exclusion};
use super::space_limits::SpaceLimits;
use super::spread::select_spreading_disk;
use super::{Placement, ReplicaRequest, StoreUsage, Urgency};
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{self, Disk, Disks, Node};
use crate::rules::records::VolumeRecord;
use crate::rules::repair::Repair;
use crate::rules::term::Term;
use crate::rules::volumes::Volumes;
use crate::rules::{images, tombstones};

/// A clone shares the blocks of its source, and needs about this fraction of their size for its index.
const CLONE_INDEX_DIVISOR: u64 = 128;

impl Placement {
    /// A clone starts on the members of its source, because it shares their files.
    pub fn require_clone_capacity(
        &self,
        disks: &Disks,
        volumes: &Volumes,
        source: &VolumeRecord,
        clone: &VolumeRecord,
    ) -> Result<(), ApiError> {
        let data_bytes = volumes[&source.id].data_bytes / CLONE_INDEX_DIVISOR;
        let request =
            ReplicaRequest { record: clone, peers: &[], data_bytes, urgency: Urgency::Requested };
        for id in source.membership.healthy_set.iter().filter(|id| disks[id].is_reachable()) {
            if let Some(shortage) = self.get_disk(*id).find_shortage(request) {
                let disk = &disks[id].record;
                return Err(ErrorCode::PlacementRefused.with_message(format!(
                    "cannot clone volume {}: its replica at {:?} on node {} has a disk {}",
                    source.name,
                    disk.path,
                    disk.node,
                    shortage.describe_cause(clone)
                )));
            }
        }
        Ok(())
    }

    pub fn require_resize_capacity(
        &self,
        disks: &Disks,
        record: &VolumeRecord,
        added_bytes: u64,
    ) -> Result<(), ApiError> {
        let is_exceeded = |id: &DiskId| {
            added_bytes > 0
                && disks[id].is_reachable()
                && !self.get_disk(*id).allows_growth(added_bytes)
        };
        let Some(id) = record.iter_disks().find(is_exceeded) else { return Ok(()) };
        let disk = &disks[&id].record;
        Err(ErrorCode::PlacementRefused.with_message(format!(
            "cannot resize volume {}: disk {:?} on node {} would exceed policy.max_provisioned_percent",
            record.name, disk.path, disk.node
        )))
    }
}

/// Also updates the other disks of the node, which share its store limit.
pub fn rank_disk(cluster: &mut Cluster, id: DiskId) {
    let node = &cluster.nodes[&cluster.disks[&id].record.node];
    let stores = StoreUsage {
        store_count: node.disks.iter().map(|id| cluster.disks[id].store_count).sum(),
        limit: node.session.as_ref().and_then(|session| session.store_limit),
    };
    let mut has_new_candidate = false;
    for id in &node.disks {
        let candidate =
            build_candidate(&cluster.term, &cluster.repair, node, &cluster.disks[id], stores);
        has_new_candidate |= cluster.placement.update_disk(*id, candidate);
    }
    if has_new_candidate {
        cluster.repair.retry_blocked_volumes(&cluster.volumes);
    }
}

fn build_candidate(
    term: &Term,
    repair: &Repair,
    node: &Node,
    disk: &Disk,
    node_stores: StoreUsage,
) -> Candidate {
    let (labels, report) = (&node.record.registration, disk.report.as_ref());
    let available_bytes = report.map_or(0, |report| report.available_bytes);
    let limits = SpaceLimits::new(term.get_policy(), report);
    let required_bytes = limits.full_bytes;
    let exclusion = if disk.fault.is_some() {
        Some(Exclusion::Faulty)
    } else if !disk.is_reachable() {
        Some(Exclusion::Down)
    } else if !node.accepts_volumes() || disk.record.is_draining() {
        Some(Exclusion::Cordoned)
    } else {
        (available_bytes < required_bytes).then_some(Exclusion::LowSpace { required_bytes })
    };
    Candidate {
        domains: DomainHashes::new(&labels.host, labels.rack.as_deref()),
        is_lost: disk.record.is_lost,
        exclusion,
        capacity_bytes: report.map_or(0, |report| report.capacity_bytes),
        available_bytes: available_bytes.saturating_sub(repair.get_reserved_bytes(disk.record.id)),
        limits,
        replica_count: disk.replica_count,
        provisioned_bytes: disk.provisioned_bytes,
        node_stores,
    }
}

/// The least loaded disks that bring `retained` up to `replica_count` failure domains.
pub fn choose_disks(
    cluster: &Cluster,
    record: &VolumeRecord,
    retained: &[DiskId],
    replica_count: u8,
) -> Result<Vec<DiskId>, ApiError> {
    let mut disks = retained.to_vec();
    while disks.len() < replica_count.into() {
        disks.push(find_disk(cluster, record, &disks, Urgency::Requested, true)?);
    }
    Ok(disks.split_off(retained.len()))
}

/// A slow disk is better than a missing copy, but is no target for a move.
pub fn choose_disk(
    cluster: &Cluster,
    record: &VolumeRecord,
    peers: &[DiskId],
    urgency: Urgency,
) -> Result<DiskId, ApiError> {
    find_disk(cluster, record, peers, urgency, urgency == Urgency::Repair)
}

/// Prefers a disk that has the base of `record`.
fn find_disk(
    cluster: &Cluster,
    record: &VolumeRecord,
    peers: &[DiskId],
    urgency: Urgency,
    may_be_slow: bool,
) -> Result<DiskId, ApiError> {
    let volume = cluster.volumes.get(&record.id);
    let choose_among = |base_disks: Option<&BTreeSet<DiskId>>, excludes_slow: bool| {
        let data_bytes = volume.map_or(0, |volume| match base_disks {
            Some(_) => images::estimate_seeded_bytes(cluster, volume),
            None => volume.data_bytes,
        });
        let request = ReplicaRequest { record, peers, data_bytes, urgency };
        let find_conflict = |disk| {
            let is_excluded = excludes_slow && cluster.slowness.is_disk_slow(disk);
            find_store_conflict(cluster, record, disk).or(is_excluded.then_some(Exclusion::Slow))
        };
        cluster.placement.choose_disk(request, find_conflict, |candidates| {
            let mut candidates =
                candidates.filter(|(id, _)| base_disks.is_none_or(|disks| disks.contains(id)));
            select_spreading_disk(cluster, request, &mut candidates)
        })
    };
    let base_disks = images::list_base_disks(cluster, record);
    if !base_disks.is_empty()
        && let Ok(disk) = choose_among(Some(&base_disks), true)
    {
        return Ok(disk);
    }
    match choose_among(None, true) {
        Err(_) if may_be_slow && cluster.slowness.has_slow_disks() => choose_among(None, false),
        result => result,
    }
}

/// Why an earlier store of the volume keeps `disk` from becoming the target of a rebuild.
pub fn find_store_conflict(
    cluster: &Cluster,
    record: &VolumeRecord,
    disk: DiskId,
) -> Option<Exclusion> {
    // The recovery did not know of this store, so the controller would overwrite it without a comparison.
    let is_unknown_orphan = record.membership.accepted_loss_epoch.is_some()
        && cluster.disks[&disk].reports_store(record.id)
        && !cluster.tombstones.contains_key(&(disk, record.id))
        && record.membership.find_unreached_member(disk).is_none();
    let is_blocked = tombstones::is_reuse_blocked(cluster, record, disk);
    is_blocked.then_some(Exclusion::Deleting).or(is_unknown_orphan.then_some(Exclusion::Orphan))
}

pub fn rank_controller(cluster: &mut Cluster, name: &str) {
    let node = &cluster.nodes[name];
    let is_eligible = node.record.role == NodeRole::Controller
        && node.accepts_volumes()
        && !node.is_at_link_limit();
    // A slow node is the last choice.
    let load =
        if cluster.slowness.is_controller_slow(name) { usize::MAX } else { node.volumes.len() };
    if cluster.placement.update_controller(name, is_eligible.then_some(load)) {
        cluster.repair.retry_blocked_volumes(&cluster.volumes);
    }
}

/// Reacts to a change in whether the node accepts or keeps volumes.
pub fn update_node_eligibility(cluster: &mut Cluster, name: &str) {
    rank_controller(cluster, name);
    cluster.nodes[name].disks.clone().into_iter().for_each(|disk| rank_disk(cluster, disk));
    nodes::list_node_volumes(&cluster.disks, &cluster.nodes[name])
        .into_iter()
        .for_each(|id| cluster.repair.queue_repair(&cluster.volumes, id));
}

//! Keeps [`Placement`](super::placement::Placement) current, and builds its requests.

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{DiskId, DomainHashes};

use super::Manager;
use super::placement::{Candidate, Exclusion, ReplicaRequest, SpaceLimits, StoreUsage, Urgency};
use super::records::VolumeRecord;
use super::state::{Disk, Node};

const CORES_PER_SHARD: usize = 4;
/// Each further shard adds messages to a batch and syncs to a flush. See `journal/pacing.md`.
const MAX_DEFAULT_SHARD_COUNT: usize = 2;
/// A clone shares the blocks of its source, and needs about this fraction of their size for its index.
const CLONE_INDEX_DIVISOR: u64 = 128;

impl Manager {
    /// Also updates the other disks of the node, which share its store limit.
    pub(super) fn rank_disk(&mut self, id: DiskId) {
        let node = &self.nodes[&self.disks[&id].record.node];
        let stores = StoreUsage {
            store_count: node.disks.iter().map(|id| self.disks[id].store_count).sum(),
            limit: node.session.as_ref().and_then(|session| session.store_limit),
        };
        let mut has_new_candidate = false;
        for id in &node.disks {
            let candidate = self.build_candidate(node, &self.disks[id], stores);
            has_new_candidate |= self.placement.update_disk(*id, candidate);
        }
        if has_new_candidate {
            self.retry_blocked_volumes();
        }
    }

    fn build_candidate(&self, node: &Node, disk: &Disk, node_stores: StoreUsage) -> Candidate {
        let (labels, report) = (&node.record.registration, disk.report.as_ref());
        let available_bytes = report.map_or(0, |report| report.available_bytes);
        let limits = SpaceLimits::new(&self.options.policy, report);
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
            available_bytes: available_bytes.saturating_sub(disk.get_reserved_bytes()),
            limits,
            replica_count: disk.replica_count,
            provisioned_bytes: disk.provisioned_bytes,
            node_stores,
        }
    }

    /// The least loaded disks that bring `retained` up to `replica_count` failure domains.
    pub(super) fn choose_disks(
        &self,
        record: &VolumeRecord,
        retained: &[DiskId],
        replica_count: u8,
    ) -> Result<Vec<DiskId>, ApiError> {
        let mut disks = retained.to_vec();
        while disks.len() < replica_count.into() {
            disks.push(self.choose_disk(record, &disks, Urgency::Requested)?);
        }
        Ok(disks.split_off(retained.len()))
    }

    pub(super) fn choose_disk(
        &self,
        record: &VolumeRecord,
        peers: &[DiskId],
        urgency: Urgency,
    ) -> Result<DiskId, ApiError> {
        let data_bytes = self.volumes.get(&record.id).map_or(0, |volume| volume.data_bytes);
        let request = ReplicaRequest { record, peers, data_bytes, urgency };
        self.placement.choose_disk(request, |disk| self.is_reuse_blocked(record, disk))
    }

    /// A clone starts on the members of its source, because it shares their files.
    pub(super) fn require_clone_capacity(
        &self,
        source: &VolumeRecord,
        clone: &VolumeRecord,
    ) -> Result<(), ApiError> {
        let data_bytes = self.volumes[&source.id].data_bytes / CLONE_INDEX_DIVISOR;
        let request =
            ReplicaRequest { record: clone, peers: &[], data_bytes, urgency: Urgency::Requested };
        for id in source.membership.healthy_set.iter().filter(|id| self.disks[id].is_reachable()) {
            if let Some(shortage) = self.placement.get_disk(*id).find_shortage(request) {
                let disk = &self.disks[id].record;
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

    pub(super) fn require_resize_capacity(
        &self,
        record: &VolumeRecord,
        added_bytes: u64,
    ) -> Result<(), ApiError> {
        let is_exceeded = |id: &DiskId| {
            added_bytes > 0
                && self.disks[id].is_reachable()
                && !self.placement.get_disk(*id).allows_growth(added_bytes)
        };
        let Some(id) = record.iter_disks().find(is_exceeded) else { return Ok(()) };
        let disk = &self.disks[&id].record;
        Err(ErrorCode::PlacementRefused.with_message(format!(
            "cannot resize volume {}: disk {:?} on node {} would exceed policy.max_provisioned_percent",
            record.name, disk.path, disk.node
        )))
    }

    pub(super) fn choose_shard_count(&self, controller: &str, disks: &[DiskId]) -> u16 {
        let nodes =
            disks.iter().map(|disk| self.get_disk_node(*disk)).chain([&self.nodes[controller]]);
        let core_count = nodes.map(|node| node.record.registration.core_count).min().unwrap_or(1);
        (core_count / CORES_PER_SHARD).clamp(1, MAX_DEFAULT_SHARD_COUNT) as u16
    }
}

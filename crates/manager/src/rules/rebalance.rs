//! Moves replicas from filling disks and the most loaded ones to the least loaded ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_protocol::{DiskId, VolumeId};

use super::Manager;
use super::placement::{ReplicaRequest, Urgency};
use super::state::Disk;

/// How many disks at each end of the load order one sweep considers.
const MAX_TARGET_DISKS: usize = 64;
const MAX_SOURCE_DISKS: usize = 16;
/// Disks whose loads differ by less than this part of the higher one are balanced.
const TOLERANCE_DIVISOR: u64 = 10;

impl Manager {
    /// Moves the largest replica that fits elsewhere off each disk that needs space.
    pub(super) fn relieve_filling_disks(&mut self, now: Instant) {
        let sources = self
            .disks
            .values()
            .filter(|disk| self.options.policy.rebalancing && self.needs_space(disk));
        let sources = Vec::from_iter(sources.map(|disk| disk.record.id));
        if sources.is_empty() {
            return;
        }
        let mut targets = Vec::from_iter(self.placement.iter_disks().filter_map(|(id, _)| {
            Some((self.placement.get_disk(id).get_spare_bytes(Urgency::Optional)?, id))
        }));
        targets.sort_unstable_by_key(|target| Reverse(*target));
        targets.truncate(MAX_TARGET_DISKS);
        for source in sources {
            let volumes = self.disks[&source].volumes.iter();
            let mut volumes = Vec::from_iter(volumes.map(|id| (self.volumes[id].data_bytes, *id)));
            volumes.sort_unstable();
            let choice = volumes.into_iter().rev().find_map(|(data_bytes, id)| {
                let mut fitting = targets
                    .iter()
                    .take_while(|(spare_bytes, _)| (1..=*spare_bytes).contains(&data_bytes));
                Some((
                    id,
                    fitting.position(|(_, target)| self.can_move_replica(id, source, *target))?,
                ))
            });
            if let Some((id, target_index)) = choice {
                self.start_move(
                    now,
                    id,
                    source,
                    targets.remove(target_index).1,
                    "to free space on",
                );
            }
        }
    }

    /// A move can free less than its size, as with a clone, so each must end before the next is chosen.
    fn needs_space(&self, disk: &Disk) -> bool {
        let is_leaving = |id: &VolumeId| {
            let mut replicas = self.volumes[id].record.replicas.iter();
            replicas.any(|replica| replica.disk == disk.record.id && replica.is_moving)
        };
        let candidate = self.placement.get_disk(disk.record.id);
        disk.is_usable()
            && candidate.available_bytes < candidate.limits.move_bytes
            && !disk.volumes.iter().any(is_leaving)
            && self.count_undeleted_stores(disk) == 0
    }

    pub(super) fn rebalance_replicas(&mut self, now: Instant) {
        if !self.options.policy.rebalancing || self.is_repair_under_way() {
            return;
        }
        let mut rebuild_counts = BTreeMap::<String, usize>::new();
        for (_, disk) in self.rebuilds.keys() {
            *rebuild_counts.entry(self.disks[disk].record.node.clone()).or_default() += 1;
        }
        // Half of the rebuild capacity stays free for failures.
        let limit = self.options.policy.max_rebuilds_per_node.div_ceil(2);
        let targets = self.placement.iter_disks().take(MAX_TARGET_DISKS).map(|(disk, _)| disk);
        for target in Vec::from_iter(targets) {
            let node = self.get_disk_node(target);
            if now - node.state_changed_at < self.get_replacement_grace() {
                continue;
            }
            let rebuild_count = rebuild_counts.entry(node.record.name.clone()).or_default();
            while *rebuild_count < limit
                && let Some((id, source)) = self.find_move(target)
            {
                *rebuild_count += 1;
                self.start_move(now, id, source, target, "to reduce the load of");
            }
        }
    }

    fn is_repair_under_way(&self) -> bool {
        self.rebuilds.keys().any(|(id, disk)| {
            let volume = &self.volumes[id];
            self.disks[disk].is_reachable()
                && volume.is_available()
                && !self.has_exceeded_grace_period(*id, *disk)
                && self.count_copies(&volume.record) < volume.record.replica_count.into()
        })
    }

    /// A move must leave the source at least as loaded as the target even if the volume is full,
    /// so that no later move reverses it.
    fn find_move(&self, target: DiskId) -> Option<(VolumeId, DiskId)> {
        let target_disk = self.placement.get_disk(target);
        let target_load = target_disk.get_load();
        for (source, load) in self.placement.iter_disks().rev().take(MAX_SOURCE_DISKS) {
            let difference = load.saturating_sub(target_load);
            if difference <= load / TOLERANCE_DIVISOR {
                break;
            }
            let source_disk = self.placement.get_disk(source);
            let id = self.disks[&source].volumes.iter().find(|id| {
                let size_bytes = self.volumes[id].record.size_bytes;
                let max_shift = source_disk.get_max_replica_load(size_bytes)
                    + target_disk.get_max_replica_load(size_bytes);
                max_shift <= difference && self.can_move_replica(**id, source, target)
            });
            if let Some(id) = id {
                return Some((*id, source));
            }
        }
        None
    }

    fn can_move_replica(&self, id: VolumeId, source: DiskId, target: DiskId) -> bool {
        let volume = &self.volumes[&id];
        let record = &volume.record;
        let peers: Vec<DiskId> = record.iter_disks().filter(|disk| *disk != source).collect();
        let request = ReplicaRequest {
            record,
            peers: &peers,
            data_bytes: volume.data_bytes,
            urgency: Urgency::Optional,
        };
        record.replicas.len() == usize::from(record.replica_count)
            && self.placement.accepts_replica(request, target)
            && !self.is_reuse_blocked(record, target)
            && self.has_all_copies(volume)
    }

    fn start_move(
        &mut self,
        now: Instant,
        id: VolumeId,
        source: DiskId,
        target: DiskId,
        purpose: &str,
    ) {
        self.write_queue.start_group();
        self.reconfigure_volume(now, id, |record| {
            record
                .replicas
                .iter_mut()
                .for_each(|replica| replica.is_moving = replica.disk == source);
        });
        let purpose = format!("{purpose} node {}", self.disks[&source].record.node);
        self.place_replica(now, id, target, &purpose);
    }
}

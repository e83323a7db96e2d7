//! Moves each volume's placement towards its goal.
//!
//! Replacement, drain, rebalancing and a new replica count are one rule. Select the replicas to
//! *retain*: at most `replica_count`, in separate failure domains, members first. Place new ones
//! while too few are retained. Drop the others only once the volume is healthy without them.

use std::time::Instant;

use pipevol_api::{ApiError, EventKind};
use pipevol_protocol::{DiskId, ReplicaDirective, VolumeId};

use super::Manager;
use super::placement::Urgency;
use super::records::{DeletionCause, NodeMode, ReplicaRecord, VolumeRecord};
use super::state::Volume;

/// Bounds the time for which one pass delays commits and heartbeats.
const MAX_REPAIRS_PER_PASS: usize = 256;

impl Manager {
    pub(super) fn queue_repair(&mut self, id: VolumeId) {
        self.repair_queue.insert((self.volumes[&id].record.membership.healthy_set.len(), id));
    }

    pub(super) fn retry_blocked_volumes(&mut self) {
        std::mem::take(&mut self.blocked_volumes).into_iter().for_each(|id| self.queue_repair(id));
    }

    /// Reacts to a change in whether the node accepts or keeps volumes.
    pub(super) fn update_node_eligibility(&mut self, name: &str) {
        self.rank_controller(name);
        self.nodes[name].disks.clone().into_iter().for_each(|disk| self.rank_disk(disk));
        self.list_node_volumes(&self.nodes[name]).into_iter().for_each(|id| self.queue_repair(id));
    }

    pub(super) fn drain_repair_queue(&mut self, now: Instant) {
        for _ in 0..MAX_REPAIRS_PER_PASS {
            let Some((_, id)) = self.repair_queue.pop_first() else { return };
            if self.volumes.contains_key(&id) {
                self.write_queue.start_group();
                self.repair_volume(now, id);
            }
        }
    }

    pub(super) fn repair_volume(&mut self, now: Instant, id: VolumeId) {
        if self.is_warming_up() {
            return self.queue_repair(id);
        } else if self.recovery.is_recovering(id) {
            return;
        }
        self.needs_scheduling = true;
        self.blocked_volumes.remove(&id);
        let mode = self.nodes[&self.volumes[&id].record.controller].record.mode;
        if matches!(mode, NodeMode::Draining | NodeMode::Removed) {
            self.relocate_detached_volume(now, id);
        }
        if self.volumes[&id].record.clone_source.is_some() {
            return;
        }
        let refusal = self.place_missing_replicas(now, id).err().map(|error| error.message);
        self.set_placement_refusal(now, id, refusal);
        self.remove_surplus_replicas(now, id);
        let record = &self.volumes[&id].record;
        if record.replicas.len() > record.replica_count.into() {
            // The choice of the retiring replicas may have changed.
            self.notify_controller(id);
        }
    }

    pub(super) fn select_retained_disks(&self, record: &VolumeRecord) -> Vec<DiskId> {
        let is_viable = |replica: &&ReplicaRecord| {
            let disk = &self.disks[&replica.disk];
            !replica.is_moving
                && !disk.record.is_lost
                && !disk.record.is_draining()
                && disk.fault.is_none()
                && self.get_disk_node(replica.disk).record.mode != NodeMode::Draining
                && !self.has_exceeded_grace_period(record.id, replica.disk)
        };
        let mut candidates: Vec<DiskId> =
            record.replicas.iter().filter(is_viable).map(|replica| replica.disk).collect();
        // The sort is stable, so a returning replica precedes its replacement, which has more to copy.
        candidates.sort_by_key(|disk| (!record.is_member(*disk), !self.disks[disk].is_reachable()));
        let mut retained = Vec::new();
        for disk in candidates {
            if retained.len() < record.replica_count.into()
                && !self.placement.shares_domain(record.failure_domain, &retained, disk)
            {
                retained.push(disk);
            }
        }
        retained
    }

    pub(super) fn get_directive(&self, record: &VolumeRecord, disk: DiskId) -> ReplicaDirective {
        let is_lost = self.disks[&disk].record.is_lost;
        if self.list_surplus_replicas(record).contains(&disk) {
            if is_lost { ReplicaDirective::Replaced } else { ReplicaDirective::Retiring }
        } else if is_lost {
            ReplicaDirective::Lost
        } else if self.is_rebuild_deferred(record.id, disk) {
            ReplicaDirective::RebuildDeferred
        } else if record.is_member(disk) && self.is_retiring(record, disk) {
            ReplicaDirective::Retiring
        } else {
            ReplicaDirective::Active
        }
    }

    fn is_retiring(&self, record: &VolumeRecord, member: DiskId) -> bool {
        if record.membership.healthy_set.len() <= record.replica_count.into() {
            return false;
        }
        let retained = self.select_retained_disks(record);
        let others = retained.iter().filter(|disk| **disk != member && record.is_member(**disk));
        others.count() == usize::from(record.replica_count)
    }

    fn place_missing_replicas(&mut self, now: Instant, id: VolumeId) -> Result<(), ApiError> {
        let record = &self.volumes[&id].record;
        let is_degraded =
            self.count_confirmed_copies(&self.volumes[&id]) < record.replica_count.into();
        let urgency = if is_degraded { Urgency::Repair } else { Urgency::Requested };
        let mut retained = self.select_retained_disks(record);
        while retained.len() < self.volumes[&id].record.replica_count.into() {
            let disk = self.choose_disk(&self.volumes[&id].record, &retained, urgency)?;
            self.place_replica(now, id, disk, "to reach its replica count");
            retained.push(disk);
        }
        Ok(())
    }

    pub(super) fn place_replica(
        &mut self,
        now: Instant,
        id: VolumeId,
        disk: DiskId,
        purpose: &str,
    ) {
        self.remove_tombstone(disk, id);
        let is_queued = !self.disks[&disk].reports_store(id);
        self.reconfigure_volume(now, id, |record| {
            record.replicas.push(ReplicaRecord { is_queued, ..ReplicaRecord::new(disk) });
        });
        self.reserve_space(id, disk);
        let node = self.disks[&disk].record.node.clone();
        let name = &self.volumes[&id].record.name;
        let message = format!("placed a replica of volume {name} on node {node} {purpose}");
        self.record_event(now, EventKind::ReplicaPlaced, Some(id), Some(&node), message);
    }

    fn set_placement_refusal(&mut self, now: Instant, id: VolumeId, refusal: Option<String>) {
        let volume = self.get_volume_mut(id);
        let was_refused =
            std::mem::replace(&mut volume.placement_refusal, refusal.clone()).is_some();
        let Some(message) = refusal else { return };
        if volume.record.replicas.iter().any(|replica| replica.is_moving) {
            self.reconfigure_volume(now, id, |record| {
                record.replicas.iter_mut().for_each(|replica| replica.is_moving = false);
            });
            self.get_volume_mut(id).placement_refusal = None;
            return self.queue_repair(id);
        }
        self.blocked_volumes.insert(id);
        if !was_refused {
            self.record_event(now, EventKind::PlacementRefused, Some(id), None, message);
        }
    }

    /// Even a stale replica may have the only intact copy of a block, until the controller has checked
    /// the members. One on a lost disk is dropped without a permit, so it is judged if it returns.
    fn remove_surplus_replicas(&mut self, now: Instant, id: VolumeId) {
        for disk in self.list_removable_replicas(&self.volumes[&id]) {
            let keeps_store = !self.disks[&disk].record.is_lost;
            self.reconfigure_volume(now, id, |record| {
                record.replicas.retain(|replica| replica.disk != disk);
                record.former_disks.extend(keeps_store.then_some(disk));
            });
            self.create_tombstone(now, disk, id, DeletionCause::Surplus);
            self.permit_deletion(now, disk, id);
            let node = self.disks[&disk].record.node.clone();
            let name = &self.volumes[&id].record.name;
            let message = format!("volume {name} no longer needs its replica on node {node}");
            self.record_event(now, EventKind::ReplicaRemoved, Some(id), Some(&node), message);
        }
    }

    pub(super) fn list_removable_replicas(&self, volume: &Volume) -> Vec<DiskId> {
        let mut disks = self.list_surplus_replicas(&volume.record);
        disks.retain(|disk| {
            let is_erasable =
                volume.get_replica_status(*disk).is_some_and(|status| status.is_erasable);
            let is_absent = !self.disks[disk].is_usable()
                && volume
                    .record
                    .membership
                    .find_unreached_member(*disk)
                    .is_some_and(|member| member.lost_write_count == 0);
            volume.is_serving_from_record()
                && (is_erasable || is_absent || self.disks[disk].record.is_lost)
        });
        disks
    }

    /// A degraded volume keeps its stale replicas, which may still return or be salvaged. If its
    /// replacements fail too, it drops the newest of them, which have the least data.
    pub(super) fn list_surplus_replicas(&self, record: &VolumeRecord) -> Vec<DiskId> {
        let replica_count = usize::from(record.replica_count);
        let is_degraded = self.count_copies(record) < replica_count;
        let max_placed_count = if is_degraded { 2 * replica_count } else { replica_count };
        if record.replicas.len() <= max_placed_count || self.is_warming_up() {
            return Vec::new();
        }
        let retained = self.select_retained_disks(record);
        let candidates = record
            .iter_disks()
            .rev()
            .filter(|disk| !record.is_member(*disk) && !retained.contains(disk));
        candidates.take(record.replicas.len() - max_placed_count).collect()
    }
}

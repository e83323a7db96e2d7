//! Derives each disk's state from its node's reports, announces changes, and describes the disk.

use std::path::Path;
use std::time::Instant;

use pipevol_api::{DiskFault, DiskInfo, DiskState, EventKind, ManagerPolicy, get_variant_name};
use pipevol_protocol::DiskId;

use super::disk_commands::measure_disk_drain;
use super::disks::Disk;
use crate::rules::cluster::Cluster;
use crate::rules::placement::{self, SpaceLimits};
use crate::rules::records::DiskRecord;
use crate::rules::tombstones;

/// A state of low space ends only with this fraction more than its threshold, which bounds the events.
const HYSTERESIS_DIVISOR: u64 = 8;

impl Disk {
    fn assess_health(&self, policy: &ManagerPolicy) -> DiskState {
        let report = match (&self.fault, &self.report) {
            (Some(DiskFault::ReadOnly), _) => return DiskState::ReadOnly,
            (Some(DiskFault::Failed { .. }), _) => return DiskState::Failed,
            (Some(DiskFault::Missing), _) | (None, None) => return DiskState::Missing,
            (None, Some(report)) => report,
        };
        let is_in_state = |state, threshold_bytes: u64| {
            let margin_bytes =
                if self.health == state { threshold_bytes / HYSTERESIS_DIVISOR } else { 0 };
            report.available_bytes < threshold_bytes.saturating_add(margin_bytes)
        };
        let limits = SpaceLimits::new(policy, Some(report));
        if report.lacks_inodes || is_in_state(DiskState::Full, limits.full_bytes) {
            DiskState::Full
        } else if is_in_state(DiskState::Filling, limits.warning_bytes) {
            DiskState::Filling
        } else {
            DiskState::Healthy
        }
    }

    /// The cause of `health`, and what to do.
    fn explain_health(&self) -> Option<String> {
        let Some(report) = self.report.as_ref().filter(|_| self.fault.is_none()) else {
            let cause =
                self.fault.as_ref().map_or("its node runs without it".into(), ToString::to_string);
            let command = self.record.format_command("remove");
            return Some(format!("{cause}; check the device and its mount, or run {command}"));
        };
        let advice = "delete snapshots or volumes, or add a disk";
        match self.health {
            DiskState::Healthy => report.lacks_witness.then(|| {
                "a store has no witness, so a crash counts as a power loss; free space in witness_dir".into()
            }),
            _ if report.lacks_inodes => {
                Some("it has too few free inodes; delete other files on its file system".into())
            }
            _ => Some(format!(
                "it has {} of {} MiB free; {advice}",
                report.available_bytes >> 20,
                report.capacity_bytes >> 20
            )),
        }
    }

    /// A sentence that names the disk, its health and the remedy.
    pub fn describe_health(&self) -> String {
        let (DiskRecord { node, path, .. }, state) =
            (&self.record, get_variant_name(&self.health).replace('_', "-"));
        let reason = self.explain_health().map(|reason| format!(": {reason}"));
        format!("disk {path:?} on node {node} is {state}{}", reason.unwrap_or_default())
    }
}

impl DiskRecord {
    /// Whether the argument of a command is the disk's path or its id.
    pub fn is_named_by(&self, argument: &Path) -> bool {
        self.path == argument || argument.as_os_str() == self.id.to_string().as_str()
    }

    /// It names the id, because another disk may have the path by the time that it is run.
    pub fn format_command(&self, verb: &str) -> String {
        format!("`pipevol disk {verb} {} {}`", self.node, self.id)
    }
}

pub(super) fn update_disk_health(cluster: &mut Cluster, now: Instant, id: DiskId) {
    let (disk, node) = (&cluster.disks[&id], cluster.get_disk_node(id));
    let fault = match &disk.report {
        Some(report) => report.fault.clone(),
        None => node
            .find_open_error(&disk.record.path)
            .map(|error| DiskFault::Failed { cause: format!("its node cannot open it: {error}") }),
    };
    let is_observed = node.is_up() && !disk.record.is_lost;
    // During an exchange of disks, the event about the duplicate has the right advice.
    let is_displaced =
        node.list_duplicate_disks().iter().any(|other| other.path == disk.record.path);
    if disk.fault != fault {
        cluster.disks.get_disk_mut(id).fault = fault;
        placement::rank_disk(cluster, id);
        cluster.disks[&id]
            .volumes
            .clone()
            .into_iter()
            .for_each(|volume| cluster.repair.queue_repair(&cluster.volumes, volume));
    }
    let health = cluster.disks[&id].assess_health(cluster.term.get_policy());
    let disk = cluster.disks.get_disk_mut(id);
    if is_observed && std::mem::replace(&mut disk.health, health) != health && !is_displaced {
        let kind = if health == DiskState::Healthy {
            EventKind::DiskReturned
        } else {
            EventKind::DiskError
        };
        let (node, message) = (disk.record.node.clone(), disk.describe_health());
        cluster.write_queue.start_group();
        cluster.record_event(now, kind, None, Some(&node), message);
    }
}

pub fn describe_disk(cluster: &Cluster, disk: &Disk) -> DiskInfo {
    let record = &disk.record;
    let (state, reason) = if !cluster.nodes[&record.node].is_up() {
        (DiskState::Down, None)
    } else if disk.health.is_faulty() || !record.is_draining() {
        (disk.health, disk.explain_health())
    } else if measure_disk_drain(cluster, disk).remaining_count > 0 {
        (
            DiskState::Draining,
            Some(format!("{} shows the progress", record.format_command("drain"))),
        )
    } else {
        (DiskState::Drained, None)
    };
    DiskInfo {
        id: record.id,
        node: record.node.clone(),
        path: record.path.clone(),
        state,
        reason,
        capacity_bytes: disk.report.as_ref().map_or(0, |report| report.capacity_bytes),
        available_bytes: disk.report.as_ref().map_or(0, |report| report.available_bytes),
        growth_bytes_per_day: cluster.growth.get_disk_bytes_per_day(record.id),
        reserved_bytes: cluster.repair.get_reserved_bytes(record.id),
        provisioned_bytes: disk.provisioned_bytes,
        replica_count: disk.volumes.len(),
        orphans: tombstones::list_orphans(cluster, disk),
    }
}

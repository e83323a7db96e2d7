//! Times the grace period of each replica outside its volume's healthy set.
//!
//! Every second counts, and progress takes seconds back. So a rebuild that fails, crawls, or is queued behind
//! such rebuilds exceeds the period, and one that is long but fast never does.
//!
//! A volume with all its copies drops a stalled target, and starts again on another. If the sources or the controller
//! are the cause, every target would stall, so each gets twice as long as the previous one.

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_protocol::{DiskId, VolumeId};

use super::Repair;
use super::admission::can_rebuild;
use super::rebuilds::{Admission, Rebuild, RebuildKey};
use super::reservations::{is_disk_full, lacks_rebuild_space};
use crate::rules::cluster::Cluster;
use crate::rules::term::SWEEP_INTERVAL;
use crate::rules::volumes;

/// While writes wait for another member, a reachable replica has this long to start its rebuild.
const URGENT_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A rebuild that runs or is queued has at least this long, also if the grace period is shorter.
const MIN_STALL_DURATION: Duration = Duration::from_secs(10);
/// This much progress takes one second back. It is an eighth of the floor of a controller's window. Rebuilds that
/// share a disk share that floor, so together they need only twice this.
const MIN_PROGRESS_BYTES_PER_SECOND: u32 = 1 << 20;
/// After this many attempts that did not raise the cursor, copied bytes are taken for repeated work.
const MAX_FAILED_ATTEMPT_COUNT: u32 = 2;
/// With the default grace period, the longest stall is then about an hour.
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct GraceTimer {
    /// The volume's entry in `Repair::stalled_move_counts` when the replica was placed.
    earlier_stall_count: u32,
    /// The time for which the replica was unreachable, or did not start an admitted rebuild.
    failed_duration: Duration,
    /// The time for which the replica was reachable, and its rebuild made too little progress.
    stalled_duration: Duration,
    /// `stalled_duration` has exceeded the period, and has not been zero since. Otherwise a rebuild at the
    /// threshold would get a replacement and lose it again every second.
    has_stall_expired: bool,
    /// What the progress since the previous sweep takes back.
    credit: Duration,
    /// The highest reported progress.
    progress_bytes: u64,
    /// Since `progress_bytes` last rose.
    failed_attempt_count: u32,
    /// The disk has returned since `progress_bytes` last rose.
    has_returned: bool,
}

impl GraceTimer {
    pub fn new(earlier_stall_count: u32) -> Self {
        Self { earlier_stall_count, ..Self::default() }
    }

    fn extend_period(&self, period: Duration) -> Duration {
        period.saturating_mul(1 << self.earlier_stall_count.min(MAX_DOUBLING_COUNT))
    }

    /// `copied_bytes` are those since the previous call. They count for an attempt that catches up below its cursor.
    /// `sharing_count` is the most rebuilds that run on one of this rebuild's disks.
    pub fn record_progress(&mut self, progress_bytes: u64, copied_bytes: u64, sharing_count: u64) {
        let mut bytes = progress_bytes.saturating_sub(self.progress_bytes);
        if self.failed_attempt_count < MAX_FAILED_ATTEMPT_COUNT {
            bytes = bytes.max(copied_bytes);
        }
        if progress_bytes > self.progress_bytes {
            (self.progress_bytes, self.failed_attempt_count) = (progress_bytes, 0);
            self.has_returned = false;
        }
        let scaled_bytes = bytes.max(bytes.saturating_mul(sharing_count) / 2);
        self.credit = Duration::from_secs(scaled_bytes) / MIN_PROGRESS_BYTES_PER_SECOND;
    }
}

impl Repair {
    /// Restarts the grace period, unless the disk has already returned once without any progress since.
    pub fn handle_returned_disk(&mut self, id: VolumeId, disk: DiskId) {
        let Some(rebuild) = self.rebuilds.get_mut(&(id, disk)) else { return };
        rebuild.has_timed_out = false;
        let timer = &mut rebuild.grace_timer;
        if !std::mem::replace(&mut timer.has_returned, true) {
            (timer.failed_duration, timer.stalled_duration, timer.has_stall_expired) =
                Default::default();
        }
    }

    /// A controller has reported that a rebuild of the volume has stopped. It does not say which.
    pub fn count_failed_attempt(&mut self, id: VolumeId) {
        for (_, rebuild) in self.rebuilds.range_mut((id, DiskId(0))..=(id, DiskId(u128::MAX))) {
            let count = &mut rebuild.grace_timer.failed_attempt_count;
            *count = count.saturating_add(1);
        }
    }

    pub fn is_rebuild_stalled(&self, id: VolumeId, disk: DiskId) -> bool {
        self.rebuilds.get(&(id, disk)).is_some_and(Rebuild::is_stalled)
    }

    pub fn iter_stalled_rebuilds(&self) -> impl Iterator<Item = RebuildKey> {
        self.rebuilds.iter().filter(|(_, rebuild)| rebuild.is_stalled()).map(|(key, _)| *key)
    }
}

impl Rebuild {
    fn is_stalled(&self) -> bool {
        let timer = &self.grace_timer;
        timer.stalled_duration >= timer.extend_period(MIN_STALL_DURATION)
            && timer.credit < SWEEP_INTERVAL
    }
}

pub(super) fn has_exceeded_grace_period(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    cluster.repair.rebuilds.get(&(id, disk)).is_some_and(|Rebuild { grace_timer, .. }| {
        grace_timer.has_stall_expired
            || grace_timer.failed_duration > select_grace_period(cluster, id, disk)
    })
}

/// An unreachable replica has none while writes wait for another member. A volume waits for the whole
/// of a node's maintenance if two copies remain, and otherwise not at all.
fn select_grace_period(cluster: &Cluster, id: VolumeId, disk: DiskId) -> Duration {
    let record = &cluster.volumes[&id].record;
    let is_reachable = cluster.disks[&disk].is_reachable();
    match cluster.get_disk_node(disk).record.is_in_maintenance() {
        _ if is_reachable
            && volumes::is_below_min_replicas(&cluster.disks, &cluster.placement, record) =>
        {
            cluster.term.get_replacement_grace().min(URGENT_GRACE_PERIOD)
        }
        _ if is_reachable => cluster.term.get_replacement_grace(),
        _ if volumes::is_below_min_replicas(&cluster.disks, &cluster.placement, record) => {
            Duration::ZERO
        }
        true if volumes::count_copies(&cluster.disks, &cluster.placement, record) >= 2 => {
            Duration::MAX
        }
        true => Duration::ZERO,
        false => cluster.term.get_replacement_grace(),
    }
}

/// For each disk with an admitted rebuild, whether any rebuild on it makes enough progress.
fn measure_disk_progress(repair: &mut Repair) -> BTreeMap<DiskId, bool> {
    let joined_disks = std::mem::take(&mut repair.joined_disks);
    let mut progress = BTreeMap::from_iter(joined_disks.into_iter().map(|disk| (disk, true)));
    for ((_, disk), rebuild) in &repair.rebuilds {
        if rebuild.admission == Admission::Admitted {
            *progress.entry(*disk).or_default() |= rebuild.grace_timer.credit >= SWEEP_INTERVAL;
        }
    }
    progress
}

/// What the last sweep interval adds to the rebuild's `failed_duration` and `stalled_duration`.
fn measure_delays(
    cluster: &Cluster,
    (id, disk): RebuildKey,
    has_disk_progress: Option<bool>,
) -> [Duration; 2] {
    let (volume, rebuild) = (&cluster.volumes[&id], &cluster.repair.rebuilds[&(id, disk)]);
    let is_admitted = rebuild.admission == Admission::Admitted;
    let is_due = cluster.term.get_sweep_time() - rebuild.active_at >= SWEEP_INTERVAL;
    let lacks_space = lacks_rebuild_space(cluster, id, disk);
    let has_failed = (is_admitted && is_due && !volume.is_rebuilding(disk))
        || !cluster.disks[&disk].is_reachable()
        || lacks_space;
    // A full disk does not recover by waiting, and the volume's writes may be failing.
    if has_failed && (lacks_space || is_disk_full(&cluster.term, &cluster.disks, disk)) {
        return [SWEEP_INTERVAL + cluster.term.get_replacement_grace(), Duration::ZERO];
    }
    // The volume has already waited that long for its controller.
    if has_failed
        && volume.record.export_node.is_some()
        && !cluster.get_disk_node(disk).is_up()
        && cluster
            .term
            .get_sweep_time()
            .saturating_duration_since(cluster.get_disk_node(disk).state_changed_at)
            + cluster.term.get_node_timeout()
            >= cluster.term.get_replacement_grace()
    {
        return [SWEEP_INTERVAL + cluster.term.get_replacement_grace(), Duration::ZERO];
    }
    // Another disk would not help a rebuild that waits for its sources, or behind fast rebuilds.
    let is_stalled = (is_admitted
        || rebuild.has_timed_out
        || has_disk_progress == Some(false)
        || volume.get_replica_status(disk).is_some_and(|status| status.slowness.is_some()))
        && can_rebuild(cluster, id, disk);
    [has_failed, is_stalled].map(|is_delayed| SWEEP_INTERVAL * u32::from(is_delayed))
}

/// Time counts only while the volume is available, because a replacement needs a source. An
/// outage of the whole cluster, or of the manager's own network, therefore replaces nothing.
pub(super) fn age_rebuilds(cluster: &mut Cluster) {
    let disk_progress = measure_disk_progress(&mut cluster.repair);
    for key @ (id, disk) in Vec::from_iter(cluster.repair.rebuilds.keys().copied()) {
        if !cluster.volumes[&id].is_available() {
            continue;
        }
        let had_exceeded = has_exceeded_grace_period(cluster, id, disk);
        let has_disk_progress = disk_progress.get(&disk).copied();
        let delays = measure_delays(cluster, key, has_disk_progress);
        let rebuild = cluster.repair.rebuilds.get_mut(&key).expect("a listed rebuild exists");
        let stall_period = cluster.term.get_replacement_grace().max(MIN_STALL_DURATION);
        let stall_period = rebuild.grace_timer.extend_period(stall_period);
        // Without a bound, a replica that recovers would need as much progress as it has been absent.
        let max_duration = stall_period + SWEEP_INTERVAL;
        let GraceTimer { failed_duration, stalled_duration, credit, .. } = &mut rebuild.grace_timer;
        // Only its own progress returns a replica that has a replacement.
        let is_waiting =
            !had_exceeded && delays == [Duration::ZERO; 2] && has_disk_progress == Some(true);
        let credit = if is_waiting { SWEEP_INTERVAL.max(*credit) } else { *credit };
        for (duration, delay) in [failed_duration, stalled_duration].into_iter().zip(delays) {
            *duration = duration.saturating_add(delay).saturating_sub(credit).min(max_duration);
        }
        let timer = &mut rebuild.grace_timer;
        timer.has_stall_expired = timer.stalled_duration > stall_period
            || (timer.has_stall_expired && !timer.stalled_duration.is_zero());
        rebuild.has_timed_out &= timer.credit < SWEEP_INTERVAL;
        // A disk is replaced as slow after a shorter stall than its replicas' own period.
        if timer.stalled_duration >= timer.extend_period(MIN_STALL_DURATION) {
            let stall_count = timer.earlier_stall_count.saturating_add(1);
            if volumes::has_all_copies(cluster, &cluster.volumes[&id]) {
                let count = cluster.repair.stalled_move_counts.entry(id).or_default();
                *count = stall_count.max(*count);
            }
        }
        if has_exceeded_grace_period(cluster, id, disk) != had_exceeded {
            cluster.repair.queue_repair(&cluster.volumes, id);
            if !had_exceeded && cluster.volumes[&id].record.has_moving_replica() {
                cluster.repair.move_backoff.record_stall(cluster.term.get_sweep_time(), id);
            }
        }
    }
}

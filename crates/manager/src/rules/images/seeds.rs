//! Gives each new replica of a clone a *seed*: a stale store that shares the files of the base on its disk.
//!
//! The base volume's controller creates the seed, because only its store may mark those files as shared. The
//! rebuild waits for that, and then compares every block. So a wrong or missing seed costs only space and time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{BaseId, DiskId, IntentAction, VolumeId};

use super::iter_base_volumes;
use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;
use crate::rules::repair;
use crate::rules::volumes::{self, Volume};

/// A replica whose seed makes no progress for this long gets a full copy instead.
const SEED_TIMEOUT: Duration = Duration::from_secs(30);
/// A new clone waits behind the seeds of its base volume.
const MAX_QUEUED_SEED_COUNT: usize = 2;
/// Admission counts only the bytes to copy, but a seeded rebuild reads a sample of each member, and its erasure check
/// every block that no concurrent check has read. Too many at once each get so little of a busy disk's copy budget that their targets count as slow.
const MOVE_LIMIT: SeedLimit = SeedLimit { count: 4, interval: Duration::from_secs(60) };
/// A repair does not wait for erasure checks.
const REPAIR_LIMIT: SeedLimit = SeedLimit { count: 8, interval: Duration::from_secs(5) };
/// This many erasure checks count as one rebuild, because they share their reads of the base.
const CHECKS_PER_REBUILD: usize = 4;

struct SeedLimit {
    /// Of the rebuilds of one base's clones with a member on one disk.
    count: usize,
    /// The base creates one seed at this interval despite `count`, because those may stay busy forever.
    interval: Duration,
}

/// By base, and by whether erasure checks are included.
type BusyCloneCounts = BTreeMap<(BaseId, bool), BTreeMap<DiskId, usize>>;

enum SeedStep {
    /// This base volume can create the seed.
    Queue(VolumeId),
    /// The base is being copied, or the disk is down.
    Wait,
    WaitUntilTimeout,
    Cancel,
}

pub fn advance_seeds(cluster: &mut Cluster, now: Instant) {
    let mut busy_counts = BTreeMap::new();
    for ((id, disk), progress_at) in cluster.images.awaited_seeds.clone() {
        let step = match plan_seed(cluster, &cluster.volumes[&id].record, disk) {
            SeedStep::Queue(_) if is_seed_held(cluster, now, id, &mut busy_counts) => {
                SeedStep::Wait
            }
            step => step,
        };
        match step {
            SeedStep::Wait => _ = cluster.images.awaited_seeds.insert((id, disk), now),
            SeedStep::Queue(source) => {
                cluster.write_queue.start_group();
                if volumes::queue_seed(cluster, now, source, id, disk).is_ok() {
                    tracing::debug!("replica gets a seed");
                    let base = cluster.volumes[&source].record.base;
                    if let Some(base) = base.and_then(|id| cluster.images.bases.get_mut(&id)) {
                        base.last_seed_at = Some(now);
                    }
                    cluster.images.awaited_seeds.insert((id, disk), now);
                }
            }
            SeedStep::WaitUntilTimeout if now - progress_at < SEED_TIMEOUT => {}
            SeedStep::WaitUntilTimeout | SeedStep::Cancel => {
                tracing::debug!("replica is rebuilt without a seed");
                cluster.write_queue.start_group();
                volumes::end_seed_wait(cluster, now, id, disk);
            }
        }
    }
}

/// Whether the seed of volume `id` waits for other clones. That of a last copy never does.
fn is_seed_held(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    cache: &mut BusyCloneCounts,
) -> bool {
    let volume = &cluster.volumes[&id];
    let record = &volume.record;
    let Some(base) = record.base.filter(|_| !record.is_base_volume()) else { return false };
    let is_move = volumes::has_all_copies(cluster, volume);
    let limit = if is_move { MOVE_LIMIT } else { REPAIR_LIMIT };
    if (!is_move && volumes::count_copies(&cluster.disks, &cluster.placement, record) < 2)
        || cluster.images.bases[&base].last_seed_at.is_none_or(|time| now - time >= limit.interval)
    {
        return false;
    }
    let counts =
        cache.entry((base, is_move)).or_insert_with(|| count_busy_clones(cluster, base, is_move));
    let mut members = record.membership.healthy_set.iter();
    members.any(|disk| {
        counts.get(disk).is_some_and(|count| *count >= limit.count * CHECKS_PER_REBUILD)
    })
}

/// For each disk, the clones of `base` with a member on it that are being rebuilt, or that have a surplus replica.
/// The unit is one erasure check.
fn count_busy_clones(
    cluster: &Cluster,
    base: BaseId,
    includes_checks: bool,
) -> BTreeMap<DiskId, usize> {
    let mut counts = BTreeMap::new();
    for id in &cluster.images.bases[&base].clones {
        let record = &cluster.volumes[id].record;
        let mut disks = record.iter_disks().filter(|disk| !record.awaits_seed(*disk));
        let seeded_count = record.replicas.iter().filter(|replica| !replica.awaits_seed).count();
        let weight =
            match disks.any(|disk| !record.is_member(disk) && cluster.disks[&disk].is_usable()) {
                true => CHECKS_PER_REBUILD,
                false => usize::from(includes_checks && seeded_count > record.replica_count.into()),
            };
        let members = record.membership.healthy_set.iter();
        members.for_each(|disk| *counts.entry(*disk).or_default() += weight);
    }
    counts
}

fn plan_seed(cluster: &Cluster, record: &VolumeRecord, disk: DiskId) -> SeedStep {
    if cluster.is_record_suspect(record.id) {
        return SeedStep::Wait;
    }
    let others = record.base.into_iter().flat_map(|base| iter_base_volumes(cluster, base));
    let others = others.filter(|other| other.record.id != record.id);
    let local = others
        .clone()
        .filter(|other| other.record.is_placed(disk) && !other.record.awaits_seed(disk));
    let has_local_base = local.clone().next().is_some();
    let volume = &cluster.volumes[&record.id];
    // A copy of the base would save nothing.
    let needs_full_copy = record.is_base_volume()
        || others.clone().next().is_none()
        || (volume.data_bytes > 0 && volume.shared_bytes == 0);
    // Only its controller can permit the removal of a surplus replica.
    if !repair::select_retained_disks(cluster, record).contains(&disk)
        || (needs_full_copy && !has_local_base)
    {
        return SeedStep::Cancel;
    }
    let action = IntentAction::Seed { volume: record.id, disk };
    if local.clone().any(|other| other.record.intents.iter().any(|intent| intent.action == action))
    {
        return SeedStep::WaitUntilTimeout;
    }
    let is_usable =
        |other: &&Volume| other.is_available() && !cluster.is_record_suspect(other.record.id);
    let is_copying_to = |other: &Volume, disk: DiskId| {
        !other.record.is_member(disk) && cluster.disks[&disk].is_usable()
    };
    let mut sources = local.clone().filter(is_usable).filter(|other| other.record.is_member(disk));
    let is_copying = match has_local_base {
        true => local.filter(is_usable).any(|other| is_copying_to(other, disk)),
        // Spreading adds this disk once a base volume has all its copies.
        false => others
            .filter(is_usable)
            .any(|other| other.record.iter_disks().any(|disk| is_copying_to(other, disk))),
    };
    if !cluster.disks[&disk].is_usable() {
        SeedStep::Wait
    } else if sources.clone().next().is_some() {
        let source =
            sources.find(|other| count_queued_seeds(&other.record) < MAX_QUEUED_SEED_COUNT);
        source.map_or(SeedStep::WaitUntilTimeout, |source| SeedStep::Queue(source.record.id))
    } else if is_copying {
        SeedStep::Wait
    } else {
        SeedStep::WaitUntilTimeout
    }
}

fn count_queued_seeds(record: &VolumeRecord) -> usize {
    let intents = record.intents.iter();
    intents.filter(|intent| matches!(intent.action, IntentAction::Seed { .. })).count()
}

/// Call this when the intent of `source` that seeds the replica of `id` on `disk` has ended, with or without effect.
pub fn complete_seed(
    cluster: &mut Cluster,
    now: Instant,
    source: VolumeId,
    (id, disk): (VolumeId, DiskId),
) {
    let is_awaited = cluster.images.awaited_seeds.contains_key(&(id, disk));
    if is_awaited && !cluster.is_record_suspect(id) {
        volumes::end_seed_wait(cluster, now, id, disk);
    }
    // These may have waited for a place in its queue.
    let source = &cluster.volumes[&source].record;
    for ((id, disk), progress_at) in &mut cluster.images.awaited_seeds {
        if source.is_member(*disk) && cluster.volumes[id].record.base == source.base {
            *progress_at = now;
        }
    }
    cluster.repair.request_scheduling();
}

/// The disks on which a replica of a clone awaits a seed from `base`.
pub(super) fn iter_awaiting_disks(cluster: &Cluster, base: BaseId) -> impl Iterator<Item = DiskId> {
    let seeds = cluster.images.awaited_seeds.keys().filter(move |(id, _)| {
        let record = &cluster.volumes[id].record;
        record.base == Some(base) && !record.is_base_volume()
    });
    seeds.map(|(_, disk)| *disk)
}

/// The disks on which a volume of `base` keeps or gets a replica.
pub(super) fn iter_covered_disks(cluster: &Cluster, base: BaseId) -> impl Iterator<Item = DiskId> {
    let replicas = iter_base_volumes(cluster, base).flat_map(|volume| &volume.record.replicas);
    replicas.filter(|replica| !replica.is_moving).map(|replica| replica.disk)
}

/// The disks that have the base of `record`, or that will get it for another clone.
pub fn list_base_disks(cluster: &Cluster, record: &VolumeRecord) -> BTreeSet<DiskId> {
    let iter_disks =
        |base| iter_covered_disks(cluster, base).chain(iter_awaiting_disks(cluster, base));
    record.base.into_iter().flat_map(iter_disks).collect()
}

/// The space that a new replica of `volume` takes on `disk`.
pub fn estimate_added_bytes(cluster: &Cluster, volume: &Volume, disk: DiskId) -> u64 {
    let record = &volume.record;
    let can_seed = |id: &VolumeId| {
        let other = &cluster.volumes[id].record;
        (other.id != record.id && other.base == record.base && other.is_base_volume())
            && !other.is_replica_moving(disk)
            // Of two base volumes that a disk is getting, one needs the space.
            && (other.is_member(disk) || !record.is_base_volume())
    };
    match record.base.is_some() && cluster.disks[&disk].volumes.iter().any(can_seed) {
        true => estimate_seeded_bytes(cluster, volume),
        false => volume.data_bytes,
    }
}

/// The same on a disk that has its base.
pub fn estimate_seeded_bytes(cluster: &Cluster, volume: &Volume) -> u64 {
    match volume.record.base {
        None => volume.data_bytes,
        Some(_) if volume.record.is_base_volume() => 0,
        Some(base) => {
            let base_bytes = iter_base_volumes(cluster, base).map(|base| base.shared_bytes).max();
            // It shares these with its own clones.
            let other_bytes = volume.shared_bytes.saturating_sub(base_bytes.unwrap_or(0));
            volume.unshared_bytes.saturating_add(other_bytes).min(volume.data_bytes)
        }
    }
}

//! Copies a base to more disks, as its clones accumulate and where one awaits a seed.
//!
//! A new base volume is a clone of an existing one, so each of its replicas starts as a *duplicate*: it shares every
//! file with an older base volume on that disk. Ordinary moves then take the duplicates to disks without the base.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::{BaseId, DiskId, VolumeId};

use super::seeds::{iter_awaiting_disks, iter_covered_disks};
use super::{derive_volume_id, iter_base_volumes, select_healthy_source};
use crate::rules::cluster::Cluster;
use crate::rules::placement::{ReplicaRequest, Urgency};
use crate::rules::repair;
use crate::rules::volumes::{self, Volume};

/// A base spreads until each of its disks has at most this many clones on average.
const MAX_CLONES_PER_DISK: usize = 8;
/// A failed creation can leave an orphan store.
const CREATION_RETRY_DELAY: Duration = Duration::from_secs(600);
/// The most disks that one sweep considers for one base.
const MAX_TARGET_COUNT: usize = 16;

pub(super) fn spread_base(cluster: &mut Cluster, now: Instant, base: BaseId) {
    let Some(source) = select_healthy_source(cluster, base) else { return };
    if iter_base_volumes(cluster, base).any(|volume| cluster.is_record_suspect(volume.record.id)) {
        return;
    }
    let mut unassigned_count = 0;
    for (target, urgency) in list_targets(cluster, base, &cluster.volumes[&source]) {
        let duplicate = list_duplicates(cluster, base)
            .into_iter()
            .find(|(id, disk)| repair::can_move_replica(cluster, *id, *disk, target, urgency));
        match duplicate {
            Some((id, disk)) => {
                repair::start_move(cluster, now, id, disk, target, "to spread a base from")
            }
            None => unassigned_count += 1,
        }
    }
    // Duplicates accumulate if none can move to a target.
    if unassigned_count > count_future_duplicates(cluster, base)
        && list_duplicates(cluster, base).len() < MAX_TARGET_COUNT
    {
        create_base_volume(cluster, now, base, source);
    }
}

/// The disks that should get the base, and have space for it.
fn list_targets(cluster: &Cluster, base: BaseId, source: &Volume) -> Vec<(DiskId, Urgency)> {
    let covered = BTreeSet::from_iter(iter_covered_disks(cluster, base));
    let awaiting = &BTreeSet::from_iter(iter_awaiting_disks(cluster, base)) - &covered;
    let clone_count = cluster.images.bases[&base].clones.len();
    let goal_count =
        usize::from(source.record.replica_count) * clone_count.div_ceil(MAX_CLONES_PER_DISK);
    let has_space = |&(disk, urgency): &(DiskId, Urgency)| {
        let (record, data_bytes) = (&source.record, source.data_bytes);
        let request = ReplicaRequest { record, peers: &[], data_bytes, urgency };
        cluster.placement.accepts_replica(request, disk)
    };
    let least_loaded = (cluster.placement.iter_disks().map(|(disk, _)| (disk, Urgency::Optional)))
        .filter(|(disk, _)| !covered.contains(disk) && !awaiting.contains(disk))
        .filter(|target| has_space(target) && !cluster.slowness.is_disk_slow(target.0))
        .take(goal_count.saturating_sub(covered.len() + awaiting.len()));
    let required = awaiting.iter().map(|disk| (*disk, Urgency::Repair)).filter(has_space);
    required.chain(least_loaded).take(MAX_TARGET_COUNT).collect()
}

/// The members that stay on a disk on which an older base volume has one too.
fn list_duplicates(cluster: &Cluster, base: BaseId) -> Vec<(VolumeId, DiskId)> {
    let mut records = Vec::from_iter(iter_base_volumes(cluster, base).map(|volume| &volume.record));
    records.sort_by_key(|record| record.creation_order);
    let members = records.into_iter().flat_map(|record| {
        let disks = record.membership.healthy_set.iter();
        disks.filter(|disk| !record.is_replica_moving(**disk)).map(|disk| (record.id, *disk))
    });
    let mut disks = BTreeSet::new();
    members.filter(|(_, disk)| !disks.insert(*disk)).collect()
}

/// The duplicates that can move once their volume's creation, move or repair has ended.
fn count_future_duplicates(cluster: &Cluster, base: BaseId) -> usize {
    let is_busy = |volume: &Volume| {
        volume.record.replicas.len() != usize::from(volume.record.replica_count)
            || !volumes::has_all_copies(cluster, volume)
    };
    let records = iter_base_volumes(cluster, base).map(|volume| &volume.record);
    let unfinished = records.filter(|record| record.clone_source.is_some());
    let duplicates = list_duplicates(cluster, base).into_iter();
    duplicates.filter(|(id, _)| is_busy(&cluster.volumes[id])).count()
        + unfinished.map(|record| usize::from(record.replica_count)).sum::<usize>()
}

fn create_base_volume(cluster: &mut Cluster, now: Instant, base: BaseId, source: VolumeId) {
    if let Some((id, retry_at)) = cluster.images.bases[&base].last_creation
        && now < retry_at
        && !cluster.volumes.contains_key(&id)
    {
        return;
    }
    let id = derive_volume_id(cluster, now, base.0);
    cluster.write_queue.start_group();
    if volumes::copy_base_volume(cluster, now, source, id).is_ok() {
        tracing::debug!("base gets another volume");
        let base = cluster.images.bases.entry(base).or_default();
        base.last_creation = Some((id, now + CREATION_RETRY_DELAY));
    }
}

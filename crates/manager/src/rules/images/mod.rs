//! Bases, and the images that name them.
//!
//! A *base* is the immutable contents of a cloned snapshot. One or more *base volumes* hold it. Each is an ordinary
//! volume that accepts no client, so its copies are scrubbed, repaired, recovered and erased as any others are. A
//! clone has hard links to the files of the base volume on its disk, and would survive its loss. The base only lets
//! new clones, rebuilds and moves share those files.
//!
//! [`Images`] stores nothing. The volumes' records say which base each one holds or shares, so a metadata
//! recovery restores the images with them. See `journal/golden-images.md`.

mod commands;
mod seeds;
mod spreading;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pipevol_protocol::{BaseId, Checksum, DiskId, SnapshotIdentity, VolumeId};
use serde::{Deserialize, Serialize};

pub use self::commands::{
    ImageAction, create_volume_from_image, describe_failed_clone, execute_image_action,
    find_image_name, find_snapshot_base, get_image, get_image_outcome, iter_image_sizes,
    list_images, require_unfailed_clone, require_user_volume, select_healthy_source,
};
pub use self::seeds::{
    advance_seeds, complete_seed, estimate_added_bytes, estimate_seeded_bytes, list_base_disks,
};
use super::cluster::Cluster;
use super::commands::VolumeAction;
use super::records::{CreationOrder, VolumeRecord};
use super::volumes::{self, Volume};

/// What all volumes of one base record about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaseContents {
    /// The snapshot that the base was created from.
    pub snapshot: SnapshotIdentity,
    /// Present from the creation of the base until the image is deleted. A base never gains one later, so that old
    /// metadata cannot make the base of an image look unused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<ImageRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageRecord {
    pub name: String,
    /// Unix time.
    created_at_ms: u64,
    /// A recovery can bring back a deleted image. The name then belongs to the later one.
    creation_order: CreationOrder,
}

#[derive(Default)]
struct Base {
    volumes: BTreeSet<VolumeId>,
    clones: BTreeSet<VolumeId>,
    /// The last base volume that spreading has created, and when it may create another if that one has failed.
    last_creation: Option<(VolumeId, Instant)>,
    last_seed_at: Option<Instant>,
}

#[derive(Default)]
pub struct Images {
    bases: BTreeMap<BaseId, Base>,
    /// For each replica that awaits its seed, the last time at which that made progress.
    awaited_seeds: BTreeMap<(VolumeId, DiskId), Instant>,
}

impl Images {
    /// Call this after each change of `record`'s replicas.
    pub fn track_volume(&mut self, now: Instant, record: &VolumeRecord) {
        let Some(base) = record.base.map(|id| self.bases.entry(id).or_default()) else { return };
        let ids = if record.is_base_volume() { &mut base.volumes } else { &mut base.clones };
        ids.insert(record.id);
        let range = (record.id, DiskId(0))..=(record.id, DiskId(u128::MAX));
        self.awaited_seeds.extract_if(range, |(_, disk), _| !record.awaits_seed(*disk)).count();
        for disk in record.iter_disks().filter(|disk| record.awaits_seed(*disk)) {
            self.awaited_seeds.entry((record.id, disk)).or_insert(now);
        }
    }

    pub fn forget_volume(&mut self, record: &VolumeRecord) {
        let Some(id) = record.base else { return };
        let base = self.bases.entry(id).or_default();
        base.volumes.remove(&record.id);
        base.clones.remove(&record.id);
        if base.volumes.is_empty() && base.clones.is_empty() {
            self.bases.remove(&id);
        }
        record.iter_disks().for_each(|disk| _ = self.awaited_seeds.remove(&(record.id, disk)));
    }
}

impl VolumeRecord {
    pub fn is_base_volume(&self) -> bool {
        self.base_contents.is_some()
    }

    fn get_image(&self) -> Option<&ImageRecord> {
        self.base_contents.as_ref()?.image.as_ref()
    }
}

fn iter_base_volumes(cluster: &Cluster, base: BaseId) -> impl Iterator<Item = &Volume> + Clone {
    let ids = cluster.images.bases.get(&base).into_iter().flat_map(|base| &base.volumes);
    ids.map(|id| &*cluster.volumes[id])
}

/// An id for a base volume. `seed` is random.
pub fn derive_volume_id(cluster: &Cluster, now: Instant, seed: u128) -> VolumeId {
    let (term, time_ms) = (cluster.term.get_options().term, cluster.term.get_unix_time_ms(now));
    let [low, high] = [0, 1].map(|half| {
        let values = [half, term, time_ms, cluster.write_queue.get_write_count()];
        let bytes = [&seed.to_le_bytes()[..], values.map(u64::to_le_bytes).as_flattened()].concat();
        u128::from(Checksum::compute(&bytes).0)
    });
    VolumeId(high << 64 | low)
}

pub fn sweep_bases(cluster: &mut Cluster, now: Instant) {
    for base in Vec::from_iter(cluster.images.bases.keys().copied()) {
        delete_base_if_unused(cluster, now, base);
        spreading::spread_base(cluster, now, base);
    }
}

/// Deletes the volumes of a base to which neither an image nor a clone refers.
pub fn delete_base_if_unused(cluster: &mut Cluster, now: Instant, base: BaseId) {
    let is_needed = |volume: &Volume| {
        volume.record.get_image().is_some() || cluster.is_record_suspect(volume.record.id)
    };
    // A volume that the metadata lacks may be a clone.
    if cluster.images.bases.get(&base).is_none_or(|base| !base.clones.is_empty())
        || cluster.recovery.count_volumes() > 0
        || iter_base_volumes(cluster, base).any(is_needed)
    {
        return;
    }
    for id in cluster.images.bases[&base].volumes.clone() {
        cluster.write_queue.start_group();
        // The deletion is refused while the volume is being cloned to another one, and the next sweep repeats it.
        let _ = volumes::execute_volume_action(cluster, now, id, &VolumeAction::Delete);
    }
}

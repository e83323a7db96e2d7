//! What the stores of a replica node know of their volumes' records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pipevol_api::{Evidence, EvidenceKind, NodeReport};
use pipevol_protocol::{DiskId, Epoch, RecordCopy, ShardIndex, ShardKey, StoreSummary, VolumeId};

#[derive(Default)]
struct Replica {
    uninspected_shards: BTreeSet<ShardIndex>,
    rolled_back_shards: BTreeSet<ShardIndex>,
    linked_shards: BTreeSet<ShardIndex>,
    /// The fence and the record copy of each store that has opened.
    summaries: BTreeMap<ShardIndex, (Epoch, Option<Arc<RecordCopy>>)>,
}

#[derive(Default)]
pub struct StoreInventory {
    replicas: BTreeMap<(DiskId, VolumeId), Replica>,
}

impl StoreInventory {
    /// `stores` are those that exist when the process starts.
    pub fn new(stores: impl IntoIterator<Item = (DiskId, ShardKey)>) -> Self {
        let mut inventory = Self::default();
        stores.into_iter().for_each(|(disk, key)| inventory.add_uninspected_store(disk, key));
        inventory
    }

    pub fn add_uninspected_store(&mut self, disk: DiskId, key: ShardKey) {
        self.replicas.entry((disk, key.volume)).or_default().uninspected_shards.insert(key.shard);
    }

    /// The caller must inspect each.
    pub fn list_uninspected_stores(&self) -> Vec<(DiskId, ShardKey)> {
        let stores = self.replicas.iter().flat_map(|(&(disk, volume), replica)| {
            replica.uninspected_shards.iter().map(move |&shard| (disk, ShardKey { volume, shard }))
        });
        stores.collect()
    }

    /// `summary` is absent if the store did not open.
    pub fn handle_summary(&mut self, disk: DiskId, key: ShardKey, summary: Option<StoreSummary>) {
        let replica = self.replicas.entry((disk, key.volume)).or_default();
        match summary.as_ref().is_some_and(|summary| summary.has_live_link) {
            true => replica.linked_shards.insert(key.shard),
            false => replica.linked_shards.remove(&key.shard),
        };
        if let Some(StoreSummary { fence_epoch, record_copy, is_rolled_back, .. }) = summary {
            match is_rolled_back {
                true => replica.rolled_back_shards.insert(key.shard),
                false => replica.rolled_back_shards.remove(&key.shard),
            };
            replica.summaries.insert(key.shard, (fence_epoch, record_copy.decode().map(Arc::new)));
        }
        replica.uninspected_shards.remove(&key.shard);
    }

    pub fn remove_replica(&mut self, disk: DiskId, volume: VolumeId) {
        self.replicas.remove(&(disk, volume));
    }

    pub fn remove_disk(&mut self, disk: DiskId) {
        self.replicas.retain(|(id, _), _| *id != disk);
    }

    /// Returns whether this completes `report`, for which a manager may be waiting.
    pub fn fill_report(&self, report: &mut NodeReport) -> bool {
        let inspected =
            self.replicas.iter().filter(|(_, replica)| replica.uninspected_shards.is_empty());
        let unlinked = inspected.clone().filter(|(_, replica)| replica.linked_shards.is_empty());
        report.unlinked_replicas = unlinked.map(|(key, _)| *key).collect();
        report.stores = Vec::from_iter(inspected.map(|(&(disk, volume), replica)| {
            let copies = replica.summaries.values().filter_map(|(_, copy)| copy.clone());
            let copy = copies.max_by_key(|copy| (copy.get_version(), !copy.is_removal_notice));
            let fences = replica.summaries.values().map(|(fence, _)| *fence);
            let evidence = Evidence::from_copy(volume, Some(disk), EvidenceKind::Store, copy);
            let is_rolled_back = !replica.rolled_back_shards.is_empty();
            Evidence {
                // A lost record may be that of a later rebuild.
                has_member_copy: evidence.has_member_copy && !is_rolled_back,
                is_rolled_back,
                observed_stamp: fences.clone().max().map(Into::into),
                fenced_store_count: fences.filter(|fence| *fence > Epoch(0)).count() as u16,
                ..evidence
            }
        }));
        let is_inspecting = report.stores.len() < self.replicas.len();
        std::mem::replace(&mut report.is_inspecting_stores, is_inspecting) && !is_inspecting
    }
}

//! Random faults that destroy data on stable storage.

use pipevol_protocol::ShardKey;
use pipevol_store::disk::FileKind;
use pipevol_store::journal::JOURNAL_KEY;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{FaultInjector, FaultKind, Repair};
use crate::checkers::CheckResult;
use crate::cluster::{Cluster, Damage};
use crate::message::NodeId;
use crate::random::RandomExt;

impl FaultInjector {
    pub(super) fn roll_back_cluster(&mut self, cluster: &mut Cluster) -> CheckResult<Vec<Repair>> {
        let mut repairs = Vec::new();
        for node in cluster.list_replica_nodes() {
            repairs.extend(self.destroy_data(cluster, FaultKind::OldImage, node)?);
        }
        if !repairs.is_empty() && self.random.random() {
            for node in cluster.list_controller_nodes() {
                repairs.extend(self.inject_node_fault(cluster, FaultKind::Crash, node)?);
            }
        }
        Ok(repairs)
    }

    pub(super) fn destroy_data(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node: NodeId,
    ) -> CheckResult<Option<Repair>> {
        let file_kinds: &[_] = match kind {
            FaultKind::DataDamage => &[FileKind::Segment],
            FaultKind::IndexDamage => &[FileKind::Index],
            FaultKind::MetadataDamage => &[FileKind::Manifest, FileKind::Log],
            _ => &[],
        };
        let is_damage = !file_kinds.is_empty();
        let node = if is_damage && !self.config.may_destroy_last_copy {
            *self.damaged_node.get_or_insert(node)
        } else {
            node
        };
        if !self.config.may_destroy_last_copy && holds_last_copy(cluster, node) {
            return Ok(None);
        }
        if is_damage {
            self.damage_file(cluster, node, None, file_kinds);
            return Ok(None);
        }
        if kind == FaultKind::Wipe {
            cluster.wipe_disk(node)?;
        } else if let Some(image) = self.images.remove(&node) {
            cluster.restore_disk(node, image)?;
        } else {
            self.images.insert(node, cluster.save_disk_image(node));
            return Ok(None);
        }
        Ok(Some(Repair::StartNode(node)))
    }

    pub(super) fn damage_cluster(&mut self, cluster: &mut Cluster, replica: NodeId) {
        let kinds = self.random.choose_value(&[
            &[FileKind::Index][..],
            &[FileKind::Segment],
            &[FileKind::Index, FileKind::Segment],
        ]);
        let key =
            cluster.get_disk(replica).files.list_directories().choose(&mut self.random).copied();
        let key = key.filter(|_| self.random.random_ratio(3, 4));
        cluster
            .list_replica_nodes()
            .into_iter()
            .for_each(|node| self.damage_file(cluster, node, key, kinds));
    }

    /// Without `key`, it chooses any store.
    fn damage_file(
        &mut self,
        cluster: &mut Cluster,
        node: NodeId,
        key: Option<ShardKey>,
        kinds: &[FileKind],
    ) {
        let disk = &cluster.get_disk(node).files;
        let Some(key) = key.or(disk.list_directories().choose(&mut self.random).copied()) else {
            return;
        };
        // The journal has a part of each store's log.
        let key = if kinds.contains(&FileKind::Log) && self.random.random_ratio(1, 4) {
            JOURNAL_KEY
        } else {
            key
        };
        let files = disk.list_files(key).into_iter().filter(|info| info.size_bytes > 0);
        let files = files.filter(|info| kinds.contains(&info.file.kind) || key == JOURNAL_KEY);
        let Some(info) = files.choose(&mut self.random) else { return };
        let bit_offset = self.random.random_range(0..8 * info.size_bytes);
        let damage = match self.random.random_range(0..8) {
            0 => Damage::Delete,
            1 => Damage::Truncate { size_bytes: self.random.random_range(0..info.size_bytes) },
            2 if info.file.kind == FileKind::Index => Damage::FlipDeviceBit { bit_offset },
            _ => Damage::FlipBit { bit_offset },
        };
        cluster.damage_file(node, key, info.file, damage);
    }
}

fn holds_last_copy(cluster: &mut Cluster, node: NodeId) -> bool {
    let disk = cluster.get_disk(node).id;
    let checkers = cluster.get_checkers();
    let list_copies = |volume| checkers.losses.list_durable_members(&checkers.observations, volume);
    checkers.observations.list_volumes().into_iter().any(|volume| list_copies(volume) == [disk])
}

//! Images, and the bases that their clones share on each disk.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

use crate::fleet::{CopyRates, Fleet, assert_refused};

const IMAGE: &str = "debian";

impl Fleet {
    fn change_image(&mut self, action: ImageAction) -> Result<Outcome, ApiError> {
        self.execute_operation(Operation::Image { image: IMAGE.into(), action })
    }

    fn clone_image(
        &mut self,
        name: &str,
        configure: impl FnOnce(&mut CreateVolumeRequest),
    ) -> Result<Outcome, ApiError> {
        let operation = self.build_creation(name, |request| {
            (request.image, request.size_bytes) = (Some(IMAGE.into()), 0);
            configure(request);
        });
        self.execute_operation(operation)
    }

    /// Makes the volume and the base volumes report 1 GiB on each disk, all of it shared.
    fn share_data(&mut self, id: VolumeId) {
        let disks = self.nodes.values().flat_map(|node| &node.report.disks);
        let disks = Vec::from_iter(disks.map(|disk| disk.id));
        for id in self.list_base_volumes().iter().map(|volume| volume.id).chain([id]) {
            self.data_bytes.insert(id, 1 << 30);
            self.shared_bytes.extend(disks.iter().map(|disk| ((id, *disk), 1 << 30)));
        }
        self.activate_controllers();
    }

    fn list_base_volumes(&self) -> Vec<VolumeInfo> {
        self.manager.list_base_volumes(&PageQuery::default()).items
    }

    fn count_clones_by_node(&self) -> BTreeMap<String, usize> {
        let volumes = self.manager.list_volumes(&PageQuery::default()).items;
        let mut counts = BTreeMap::new();
        for replica in volumes.into_iter().flat_map(|volume| volume.replicas) {
            *counts.entry(replica.node).or_default() += 1;
        }
        counts
    }

    fn count_all_stores(&self) -> usize {
        self.nodes.keys().map(|node| self.count_stores(node)).sum()
    }

    /// Asserts that `node_count` nodes have clones, each with the base and at most twice the mean count.
    #[track_caller]
    fn assert_clones_spread(&self, node_count: usize) {
        self.assert_converged();
        let counts = self.count_clones_by_node();
        let replicas = self.list_base_volumes().into_iter().flat_map(|volume| volume.replicas);
        let base_nodes = BTreeSet::from_iter(replicas.map(|replica| replica.node));
        let max_count = 2 * counts.values().sum::<usize>() / node_count;
        assert_eq!(counts.len(), node_count, "{counts:?}");
        assert!(counts.values().all(|count| *count <= max_count), "{counts:?}");
        assert!(counts.keys().all(|node| base_nodes.contains(node)), "{base_nodes:?}");
    }
}

/// The image has 1 GiB, and its source volume is deleted.
fn create_fleet(node_count: usize) -> Fleet {
    let mut fleet = Fleet::new(1, node_count, node_count);
    fleet.create_volume("golden", 3).unwrap();
    fleet.change_snapshot("golden", "v1", SnapshotAction::Create).unwrap();
    let id = VolumeId(u128::MAX);
    let action = ImageAction::Create { id, volume: "golden".into(), snapshot: "v1".into() };
    fleet.change_image(action).unwrap();
    fleet.change_volume("golden", VolumeAction::Delete).unwrap();
    fleet
}

#[test]
fn clones_use_every_disk_also_after_a_loss_a_drain_and_a_new_node() {
    let mut fleet = create_fleet(12);
    for index in 0..100 {
        fleet.clone_image(&format!("clone-{index}"), |_| {}).unwrap();
        fleet.share_data(fleet.get_volume(&format!("clone-{index}")).id);
    }
    fleet.run_seconds(120);
    fleet.assert_clones_spread(12);

    fleet.stop_node("r0");
    fleet.run_seconds(120);
    fleet.assert_clones_spread(11);

    fleet.change_node("r1", NodeAction::Drain).unwrap();
    fleet.run_seconds(120);
    fleet.assert_clones_spread(10);
    assert_eq!(fleet.count_stores("r1"), 0);

    fleet.add_node("r12", NodeRole::Replica, 12);
    fleet.run_seconds(180);
    fleet.assert_clones_spread(11);
    assert!(fleet.list_base_volumes().len() <= 6, "{:#?}", fleet.list_base_volumes());
}

#[test]
fn slow_rebuilds_of_clones_hold_back_further_seeds_unless_one_copy_is_left() {
    let mut fleet = create_fleet(3);
    for index in 0..30 {
        fleet.clone_image(&format!("clone-{index}"), |_| {}).unwrap();
        fleet.share_data(fleet.get_volume(&format!("clone-{index}")).id);
    }
    // The base moves at once.
    fleet.data_bytes.remove(&fleet.list_base_volumes()[0].id);
    let rates = CopyRates { stream: 4 << 20, link: 1 << 40, disk: 1 << 40, ..Default::default() };
    fleet.copy_rates = Some(rates);
    fleet.add_node("r3", NodeRole::Replica, 3);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    let count_seeds = |fleet: &Fleet| {
        let stores = &fleet.nodes["r3"].report.disks[0].volumes;
        let volumes = fleet.manager.list_volumes(&PageQuery::default()).items;
        volumes.iter().filter(|volume| stores.contains(&volume.id)).count()
    };
    fleet.run_seconds(40);
    let seed_count = count_seeds(&fleet);
    assert!((4..=6).contains(&seed_count), "{seed_count}");
    fleet.run_seconds(60);
    assert_eq!(count_seeds(&fleet), seed_count + 1);
    fleet.stop_node("r0");
    fleet.run_seconds(20);
    let seed_count = count_seeds(&fleet);
    assert!((8..=15).contains(&seed_count), "{seed_count}");
    fleet.stop_node("r1");
    fleet.run_seconds(20);
    assert_eq!(count_seeds(&fleet), 30);
}

#[test]
fn base_of_few_clones_stays_on_three_disks() {
    let mut fleet = create_fleet(6);
    for index in 0..4 {
        fleet.clone_image(&format!("clone-{index}"), |_| {}).unwrap();
        fleet.share_data(fleet.get_volume(&format!("clone-{index}")).id);
    }
    fleet.run_seconds(60);
    assert_eq!(fleet.list_base_volumes().len(), 1);
}

#[test]
fn base_is_deleted_with_the_last_of_its_image_and_clones() {
    let mut fleet = create_fleet(3);
    for name in ["first", "second"] {
        fleet.clone_image(name, |_| {}).unwrap();
    }
    fleet.change_volume("first", VolumeAction::Delete).unwrap();
    fleet.change_image(ImageAction::Delete).unwrap();
    assert_refused(fleet.clone_image("third", |_| {}), NotFound, "image \"debian\" does not exist");
    fleet.restart_manager();
    fleet.run_seconds(20);
    assert_eq!(fleet.count_all_stores(), 6);
    fleet.change_volume("second", VolumeAction::Delete).unwrap();
    fleet.run_seconds(20);
    assert_eq!((fleet.count_all_stores(), fleet.list_base_volumes().len()), (0, 0));
}

#[test]
fn clone_takes_its_own_size_and_replica_count() {
    let mut fleet = create_fleet(4);
    for (name, replica_count) in [("fewer", 2), ("more", 4)] {
        let configure = |request: &mut CreateVolumeRequest| {
            (request.size_bytes, request.replica_count) = (2 << 30, Some(replica_count));
        };
        fleet.clone_image(name, configure).unwrap();
    }
    fleet.run_seconds(60);
    fleet.assert_converged();
    let VolumeInfo { size_bytes, replica_count, image, .. } = fleet.get_volume("more");
    assert_eq!((size_bytes, replica_count, image.as_deref()), (2 << 30, 4, Some(IMAGE)));
    let result = fleet.clone_image("small", |request| request.size_bytes = 1 << 20);
    assert_refused(result, InvalidArgument, "at least 1073741824");
    let result = fleet.clone_image("sharded", |request| request.shard_count = Some(7));
    assert_refused(result, InvalidArgument, "the shard count must be");
}

#[test]
fn base_volume_is_never_attached_changed_or_snapshotted() {
    let mut fleet = create_fleet(3);
    assert!(fleet.manager.list_volumes(&PageQuery::default()).items.is_empty());
    let name = fleet.list_base_volumes().remove(0).name;
    let update = UpdateVolumeRequest { size_bytes: Some(2 << 30), ..Default::default() };
    for action in [VolumeAction::Attach(AttachRequest::default()), VolumeAction::Update(update)] {
        assert_refused(fleet.change_volume(&name, action), FailedPrecondition, "read-only base");
    }
    let result = fleet.change_snapshot(&name, "s", SnapshotAction::Create);
    assert_refused(result, FailedPrecondition, "read-only base");
}

#[test]
fn replica_whose_seed_never_arrives_is_rebuilt_without_it() {
    let mut fleet = create_fleet(4);
    fleet.clone_image("clone", |_| {}).unwrap();
    fleet.are_intents_stalled = true;
    let node = fleet.list_replica_nodes("clone").remove(0);
    fleet.stop_node(&node);
    fleet.run_seconds(35);
    assert_eq!(fleet.get_volume("clone").state, VolumeState::Degraded);
    fleet.run_seconds(30);
    fleet.assert_converged();
}

#[test]
fn recovery_from_empty_metadata_restores_an_image_unless_it_was_deleted() {
    for is_deleted in [false, true] {
        let mut fleet = create_fleet(3);
        fleet.clone_image("first", |_| {}).unwrap();
        if is_deleted {
            fleet.change_image(ImageAction::Delete).unwrap();
        }
        fleet.run_seconds(5);
        fleet.replace_metadata(Records::new());
        fleet.recover_metadata();
        fleet.run_seconds(20);
        assert_eq!(fleet.count_all_stores(), 6);
        assert_eq!(fleet.clone_image("second", |_| {}).is_err(), is_deleted);
        let clone_count = fleet.manager.get_image(IMAGE, None).ok().map(|image| image.clone_count);
        assert_eq!(clone_count, (!is_deleted).then_some(2));
    }
}

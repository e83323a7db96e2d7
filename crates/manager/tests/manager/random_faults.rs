//! Random commands, node failures and manager restarts. The fleet checks each deletion order and
//! each batch, and every restart checks that the stored records refer only to each other.

use pipevol_api::*;
use pipevol_manager::rules::*;
use pipevol_protocol::VolumeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fleet::Fleet;

fn choose_operation(fleet: &mut Fleet, random: &mut SmallRng, node: String) -> Operation {
    let [volume, name] = [(); 2].map(|()| format!("v{}", random.random_range(0..6)));
    let replica_count = Some(random.random_range(1..=4));
    let id = VolumeId(fleet.allocate_id().into());
    let attach = AttachRequest { node: Some(node.clone()), force: true, ..Default::default() };
    let update = UpdateVolumeRequest { replica_count, ..Default::default() };
    let volume_actions = [
        VolumeAction::Update(update),
        VolumeAction::Attach(attach),
        VolumeAction::Detach,
        VolumeAction::Delete,
    ];
    let snapshot_actions =
        [SnapshotAction::Create, SnapshotAction::Clone { id, name }, SnapshotAction::Delete];
    let node_actions =
        [NodeAction::Drain, NodeAction::Uncordon, NodeAction::Uncordon, NodeAction::Remove];
    let mut operations =
        vec![fleet.build_creation(&volume, |request| request.replica_count = replica_count)];
    operations
        .extend(volume_actions.map(|action| Operation::Volume { volume: volume.clone(), action }));
    operations.extend(snapshot_actions.map(|action| Operation::Snapshot {
        volume: volume.clone(),
        snapshot: "s".into(),
        action,
    }));
    operations.extend(node_actions.map(|action| Operation::Node { node: node.clone(), action }));
    operations.swap_remove(random.random_range(0..operations.len()))
}

fn rejoin_node(fleet: &mut Fleet, node: &str) {
    fleet.stop_node(node);
    fleet.get_node_mut(node).identity.serial += 1;
    fleet.start_node(node);
}

fn run_seed(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut fleet = Fleet::new(2, 7, 4);
    let nodes = Vec::from_iter(fleet.nodes.keys().cloned());
    let mut unmounted_disk = None;
    for _ in 0..300 {
        let node = &nodes[random.random_range(0..nodes.len())];
        match random.random_range(0..24) {
            0 => fleet.restart_manager(),
            1 => fleet.stop_node(node),
            2..5 => rejoin_node(&mut fleet, node),
            5 if unmounted_disk.is_none() => {
                let empty = fleet.create_disk("data");
                unmounted_disk = Some(fleet.swap_disk("r0", empty));
            }
            _ => {
                let operation = choose_operation(&mut fleet, &mut random, node.clone());
                let command = Command { request_id: None, actor: "test".into(), operation };
                let write_count = fleet.manager.get_write_count();
                let is_accepted = fleet.manager.handle_command(fleet.now, &command).is_ok();
                assert_eq!(
                    fleet.manager.get_write_count() > write_count,
                    is_accepted,
                    "{command:?}"
                );
            }
        }
        (0..random.random_range(0..4)).for_each(|_| fleet.run_step());
    }

    let returned_disk = unmounted_disk.map(|disk| DiskReport { path: "second".into(), ..disk });
    fleet.get_node_mut("r0").report.disks.extend(returned_disk);
    nodes.iter().for_each(|node| rejoin_node(&mut fleet, node));
    fleet.run_seconds(1);
    for node in &nodes {
        fleet.change_node(node, NodeAction::Uncordon).unwrap();
    }
    fleet.run_seconds(40);
    fleet.assert_converged();
    for node in nodes.iter().filter(|node| node.starts_with('r')) {
        assert_eq!(
            fleet.count_stores(node),
            fleet.manager.get_node(node).unwrap().volume_count,
            "{node} leaked a store"
        );
    }
}

#[test]
fn every_volume_converges_and_no_store_leaks() {
    let seed_count = std::env::var("PIPEVOL_SEED_COUNT").map_or(30, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_seed(seed);
    }
}

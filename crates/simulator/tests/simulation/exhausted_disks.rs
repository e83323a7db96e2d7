//! The reserves of a full disk, and the operations that must not wait for its space.

use pipevol_checker::Request;
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{OperationError, View, VolumeId};
use pipevol_replication::STRIPE_BYTES;
use pipevol_store::StoreTuning;
use pipevol_store::disk::FileKind;

use crate::support::*;

const MIB: u64 = 1 << 20;
/// Below the default threshold of a full store, and above its reserve for metadata.
const FULL_BYTES: Option<u64> = Some(60 * MIB);

fn build_trim(offset: u64, length: u64) -> Request {
    Request::Zero { offset, length, is_durable: false }
}

/// Has one shard, and one flushed stripe whose first block is returned. Its stores are idle.
fn start_idle_volume(replica_count: u8) -> CheckResult<(Simulation, Vec<u8>)> {
    let volume =
        VolumeConfig { size_bytes: 8 * MIB, shard_count: 1, replica_count, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    simulation.cluster.set_errors_forbidden(false);
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(15 * SECOND)?;
    Ok((simulation, expected))
}

fn fill_all_disks(simulation: &mut Simulation) {
    REPLICAS.into_iter().for_each(|node| simulation.cluster.fill_disk(node));
}

fn stall_disk(simulation: &mut Simulation, node: NodeId) {
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(node, faults);
}

fn read_after_restart(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    simulation.kill_all_nodes()?;
    simulation.start_nodes(&simulation.cluster.list_nodes());
    simulation.run_for(5 * SECOND)?;
    simulation.read_block(0)
}

#[test]
fn writes_in_flight_on_many_volumes_leave_the_space_that_a_trim_needs() -> CheckResult {
    let mut store_tuning = StoreTuning::default();
    store_tuning.full_reserve_bytes = 8 * MIB;
    let config = ClusterConfig { replica_node_count: 1, store_tuning, ..Default::default() };
    let build_volume = || VolumeConfig {
        size_bytes: 16 * MIB,
        shard_count: 1,
        replica_count: 1,
        ..Default::default()
    };
    let mut simulation = start_empty_volume(config, build_volume())?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.write_stripes(16)?;
    let writers = (2..8).map(VolumeId);
    writers.clone().try_for_each(|volume| simulation.create_volume(volume, build_volume()))?;
    simulation.run_for(15 * SECOND)?;
    simulation.cluster.limit_free_space(REPLICAS[0], Some(14 * MIB));
    stall_disk(&mut simulation, REPLICAS[0]);
    for volume in writers {
        let client = simulation.find_client(volume, View::Head).unwrap();
        let write = Request::Write { offset: 0, length: 4 * MIB, is_durable: false };
        simulation.cluster.submit_request(&client, write);
    }
    simulation.run_for(SECOND)?;
    simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults::default());
    simulation.run_for(5 * SECOND)?;
    assert!(simulation.cluster.get_disk(REPLICAS[0]).files.get_available_bytes() > MIB);
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    let completions = simulation.cluster.list_completions().iter();
    let mut errors = Vec::from_iter(completions.filter_map(|entry| entry.result.clone().err()));
    errors.dedup();
    assert_eq!(errors, [OperationError::NoSpace]);

    simulation.execute_request(build_trim(0, 16 * MIB))?.expect("the trim succeeds");
    simulation.run_for(10 * SECOND)?;
    simulation.write_stripes(1)?;
    simulation.check_recovery()
}

#[test]
fn snapshot_deletions_on_full_disks_leave_the_log_space_for_a_restart() -> CheckResult {
    let (mut simulation, expected) = start_idle_volume(3)?;
    let names = Vec::from_iter((0..168).map(|index| format!("hourly-2027-01-09-{index:04}")));
    for name in &names {
        simulation.execute_snapshot_action(name, SnapshotAction::Create)?;
    }
    simulation.run_for(15 * SECOND)?;
    fill_all_disks(&mut simulation);
    for name in &names[..3] {
        simulation.execute_snapshot_action(name, SnapshotAction::Delete)?;
    }
    // These exceed the reserve, so the last ones wait for space.
    for name in &names[3..60] {
        let request = AdminRequest::Snapshot(VOLUME, name.clone(), SnapshotAction::Delete);
        simulation.start_admin_request(request);
    }
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    for _ in 0..3 {
        assert!(read_after_restart(&mut simulation)? == expected);
    }
    simulation.cluster.remove_all_faults();
    simulation.execute_snapshot_action(&names[60], SnapshotAction::Delete)
}

#[test]
fn trims_on_full_disks_leave_the_log_space_for_many_restarts() -> CheckResult {
    let (mut simulation, expected) = start_idle_volume(3)?;
    fill_all_disks(&mut simulation);
    let error = loop {
        if let Err(error) = simulation.execute_request(build_trim(MIB, BLOCK_BYTES))? {
            break error;
        }
    };
    assert_eq!(error, OperationError::NoSpace);
    let epoch = simulation.cluster.get_membership(VOLUME).epoch;
    assert_eq!(
        simulation.execute_request(build_trim(BLOCK_BYTES + 512, 4 * BLOCK_BYTES))?,
        Err(error)
    );
    assert_eq!(simulation.cluster.get_membership(VOLUME).epoch, epoch);
    simulation.execute_request(Request::Flush)?.expect("the flush succeeds");
    for _ in 0..20 {
        assert!(read_after_restart(&mut simulation)? == expected);
    }
    simulation.check_recovery()
}

#[test]
fn member_that_has_lost_one_log_copy_opens_on_a_full_disk() -> CheckResult {
    let (mut simulation, expected) = start_idle_volume(3)?;
    simulation.cut_all_power()?;
    for file in list_files(&simulation, FileKind::Log).into_iter().filter(|file| file.number < 2) {
        simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, file, Damage::Delete);
    }
    fill_all_disks(&mut simulation);
    simulation.start_nodes(&simulation.cluster.list_nodes());
    simulation.run_for(5 * SECOND)?;
    simulation.restore_export(VOLUME)?;
    assert!(simulation.read_block(0)? == expected);
    assert!(read_after_restart(&mut simulation)? == expected);
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn full_member_is_evicted_when_its_disk_hangs() -> CheckResult {
    for is_alternating in [false, true] {
        let (mut simulation, _) = start_idle_volume(2)?;
        let members = simulation.cluster.list_member_nodes(VOLUME);
        REPLICAS.into_iter().for_each(|node| simulation.cluster.limit_free_space(node, FULL_BYTES));
        simulation.run_for(3 * SECOND)?;
        stall_disk(&mut simulation, members[0]);
        simulation.submit_request(Request::Zero { offset: 0, length: MIB, is_durable: true });
        for step in 0..8 {
            let available_bytes = FULL_BYTES.filter(|_| !is_alternating || step % 2 == 0);
            simulation.cluster.limit_free_space(members[0], available_bytes);
            simulation.run_for(SECOND)?;
        }
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[1..]);
        assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    }
    Ok(())
}

#[test]
fn write_that_waits_for_space_does_not_stop_a_drain() -> CheckResult {
    for index in 0..2 {
        let (mut simulation, _) = start_idle_volume(2)?;
        let full_node = simulation.cluster.list_member_nodes(VOLUME)[index];
        // The member reports its state only after it has received the write.
        simulation.cluster.pause_node(full_node);
        simulation.submit_request(Request::Write { offset: MIB, length: MIB, is_durable: false });
        simulation.run_for(20 * MILLISECOND)?;
        simulation.cluster.fill_disk(full_node);
        simulation.cluster.start_node(full_node);
        simulation.start_admin_request(AdminRequest::Node(full_node, NodeAction::Drain));
        let others = Vec::from_iter(REPLICAS.into_iter().filter(|node| *node != full_node));
        simulation.wait_for_members(&others)?;
        simulation.write_stripes(2)?;
    }
    Ok(())
}

#[test]
fn bad_block_on_a_full_disk_blocks_no_trim_and_is_repaired_later() -> CheckResult {
    let (mut simulation, expected) = start_idle_volume(3)?;
    let file = list_files(&simulation, FileKind::Segment)[0];
    let damage = Damage::FlipBit { bit_offset: 0 };
    simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, file, damage);
    fill_all_disks(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    simulation.execute_requests(VOLUME, View::Head, &[build_read(0); 64])?;
    simulation.run_for(SECOND)?;
    assert_ne!(simulation.get_replica_status(REPLICAS[0]).statistics.checksum_error_count, 0);
    let epoch = simulation.cluster.get_membership(VOLUME).epoch;
    simulation.execute_request(build_trim(MIB, MIB))?.expect("the trim succeeds");
    assert_eq!(simulation.cluster.get_membership(VOLUME).epoch, epoch);
    simulation.cluster.remove_all_faults();
    simulation.run_for(4 * SECOND)?;
    simulation.reduce_members(&REPLICAS[..1])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn clone_that_meets_full_disks_fails_and_blocks_nothing() -> CheckResult {
    let (mut simulation, expected) = start_idle_volume(3)?;
    simulation.execute_snapshot_action("other", SnapshotAction::Create)?;
    let clone = prepare_clone(&mut simulation)?;
    REPLICAS.into_iter().for_each(|node| stall_disk(&mut simulation, node));
    simulation.start_admin_request(clone);
    simulation.run_for(200 * MILLISECOND)?;
    simulation.cluster.remove_all_faults();
    fill_all_disks(&mut simulation);
    simulation.run_for(10 * SECOND)?;
    let membership = simulation.cluster.get_membership(VOLUME);
    assert_eq!(membership.failed_intent, membership.completed_intent);
    simulation.execute_snapshot_action("other", SnapshotAction::Delete)?;
    assert!(read_after_restart(&mut simulation)? == expected);
    simulation.cluster.remove_all_faults();
    simulation.run_for(15 * SECOND)?;
    let action = SnapshotAction::Clone { id: VolumeId(3), name: "volume-3".into() };
    simulation.execute_snapshot_action("old", action)
}

#[test]
fn clone_whose_files_cannot_be_created_fails_and_its_source_serves_again() -> CheckResult {
    for replica_count in [1, 3] {
        let (mut simulation, expected) = start_idle_volume(replica_count)?;
        let clone = prepare_clone(&mut simulation)?;
        for node in REPLICAS {
            simulation
                .cluster
                .set_disk_faults(node, DiskFaults { fails_links: true, ..Default::default() });
        }
        simulation.start_admin_request(clone);
        simulation.run_for(15 * SECOND)?;
        let membership = simulation.cluster.get_membership(VOLUME);
        assert_eq!(membership.io_error_intent, Some(membership.completed_intent));
        assert_eq!(membership.healthy_set.len(), usize::from(replica_count));
        assert!(simulation.read_block(0)? == expected);
        simulation.cluster.remove_all_faults();
        let action = SnapshotAction::Clone { id: VolumeId(3), name: "volume-3".into() };
        simulation.execute_snapshot_action("old", action)?;
    }
    Ok(())
}

#[test]
fn member_that_hangs_during_a_clone_is_evicted() -> CheckResult {
    let (mut simulation, _) = start_idle_volume(3)?;
    let clone = prepare_clone(&mut simulation)?;
    stall_disk(&mut simulation, REPLICAS[0]);
    simulation.start_admin_request(clone);
    simulation.wait_for_members(&REPLICAS[1..])
}

#[test]
fn deletion_of_a_clone_frees_what_its_idle_source_has_trimmed() -> CheckResult {
    let (mut simulation, _) = start_idle_volume(3)?;
    simulation.write_stripes(8)?;
    let clone = prepare_clone(&mut simulation)?;
    simulation.execute_command(clone)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Delete)?;
    simulation.execute_request(build_trim(0, 4 * STRIPE_BYTES))?.expect("the trim succeeds");
    simulation.run_for(60 * SECOND)?;
    assert!(get_store_bytes(&simulation, REPLICAS[0]) > 8 * MIB);
    simulation.execute_command(AdminRequest::Volume(CLONE, VolumeAction::Delete))?;
    simulation.run_for(10 * SECOND)?;
    assert!(get_store_bytes(&simulation, REPLICAS[0]) < 5 * MIB);
    Ok(())
}

#[test]
fn volume_whose_members_are_all_full_moves_to_disks_with_space() -> CheckResult {
    for replica_count in 1..=3 {
        let mut config = ClusterConfig {
            replica_node_count: 2 * usize::from(replica_count),
            ..Default::default()
        };
        config.manager_policy.rebalancing = true;
        config.manager_policy.min_available_bytes = config.store_tuning.full_reserve_bytes;
        let volume = VolumeConfig { replica_count, ..Default::default() };
        let mut simulation = start_empty_volume(config, volume)?;
        let expected = write_durable_block(&mut simulation)?;
        let full_nodes = simulation.cluster.list_member_nodes(VOLUME);
        let nodes = simulation.cluster.list_replica_nodes();
        nodes.iter().for_each(|node| simulation.cluster.limit_free_space(*node, FULL_BYTES));
        simulation.run_for(5 * SECOND)?;
        for node in nodes.iter().filter(|node| !full_nodes.contains(node)) {
            simulation.cluster.limit_free_space(*node, None);
        }
        simulation.wait_until(180 * SECOND, "the deletion of the full stores", |simulation| {
            full_nodes.iter().all(|node| get_store_bytes(simulation, *node) == 0)
        })?;
        assert!(simulation.read_block(0)? == expected);
        simulation.write_stripes(2)?;
    }
    Ok(())
}

#[test]
fn member_that_was_evicted_as_full_is_replaced_without_a_grace_period() -> CheckResult {
    let mut config = ClusterConfig { replica_node_count: 4, ..Default::default() };
    config.manager_policy.replacement_grace_ms = 60_000;
    config.manager_policy.min_available_bytes = config.store_tuning.full_reserve_bytes;
    let mut simulation = start_used_volume(config)?;
    let full_node = simulation.cluster.list_member_nodes(VOLUME)[0];
    simulation.cluster.limit_free_space(full_node, FULL_BYTES);
    let mut others = simulation.cluster.list_replica_nodes();
    others.retain(|node| *node != full_node);
    simulation.wait_for_members(&others)
}

#[test]
fn takeover_repeats_no_unacknowledged_write_on_full_disks() -> CheckResult {
    let (mut simulation, _) = start_idle_volume(3)?;
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    simulation.submit_request(build_write(0));
    simulation.run_for(SECOND)?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.limit_free_space(node, Some(10 * MIB)));
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(15 * SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    simulation.execute_request(build_trim(MIB, MIB))?.expect("the trim succeeds");
    simulation.check_recovery()
}

#[test]
fn old_report_of_a_disconnected_full_member_refuses_no_write() -> CheckResult {
    for (available_bytes, expected) in [(None, None), (FULL_BYTES, Some(OperationError::NoSpace))] {
        let (mut simulation, _) = start_idle_volume(1)?;
        let node = simulation.cluster.list_member_nodes(VOLUME)[0];
        simulation.cluster.limit_free_space(node, FULL_BYTES);
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.execute_request(build_write(0))?, Err(OperationError::NoSpace));
        simulation.cluster.kill_node(node)?;
        simulation.cluster.limit_free_space(node, available_bytes);
        simulation.run_for(SECOND)?;
        simulation.submit_request(build_write(0));
        simulation.run_for(SECOND)?;
        simulation.cluster.start_node(node);
        simulation.wait_for_replies()?;
        let write = simulation.cluster.list_completions().last().unwrap();
        assert_eq!(write.result.clone().err(), expected);
    }
    Ok(())
}

/// Neither fault closes a connection, and the controller keeps a silent link open for 10 s.
#[test]
fn old_report_of_a_silent_full_member_refuses_no_write() -> CheckResult {
    for (available_bytes, expected) in [(None, None), (FULL_BYTES, Some(OperationError::NoSpace))] {
        for is_partitioned in [false, true] {
            let (mut simulation, _) = start_idle_volume(1)?;
            let node = simulation.cluster.list_member_nodes(VOLUME)[0];
            simulation.cluster.limit_free_space(node, FULL_BYTES);
            simulation.run_for(5 * SECOND)?;
            assert_eq!(simulation.execute_request(build_write(0))?, Err(OperationError::NoSpace));
            let mut cuts = Vec::new();
            if is_partitioned {
                cuts = simulation.cluster.partition_network(&[node]);
            } else {
                simulation.cluster.pause_node(node);
            }
            simulation.cluster.limit_free_space(node, available_bytes);
            simulation.run_for(8 * SECOND)?;
            simulation.submit_request(build_write(0));
            simulation.run_for(SECOND)?;
            simulation.cluster.remove_cuts(&cuts);
            simulation.cluster.start_node(node);
            simulation.wait_for_replies()?;
            let write = simulation.cluster.list_completions().last().unwrap();
            assert_eq!(write.result.clone().err(), expected, "is_partitioned: {is_partitioned}");
        }
    }
    Ok(())
}

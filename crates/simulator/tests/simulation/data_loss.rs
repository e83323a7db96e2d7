//! Faults that hit every member must never lead to old data without an error.

use std::time::Duration;

use pipevol_api::UpdateVolumeRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{
    OperationError, ShardIndex, ShardKey, SnapshotId, View, VolumeEventKind, VolumeState,
};
use pipevol_store::disk::{FileId, FileKind};

use crate::support::*;

/// Restarts every replica from `images`, and returns the images that it replaced.
fn replace_disks(
    simulation: &mut Simulation,
    images: [DiskImage; 3],
) -> CheckResult<[DiskImage; 3]> {
    let replaced = copy_disks(simulation);
    for (node, image) in REPLICAS.into_iter().zip(images) {
        simulation.cluster.restore_disk(node, image)?;
    }
    simulation.start_nodes(&REPLICAS);
    Ok(replaced)
}

/// Lowers the replica count to 1, which keeps replica 0.
fn retire_other_replicas_and_cut_power(simulation: &mut Simulation) -> CheckResult {
    let update = UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
    simulation.wait_for_members(&REPLICAS[..1])?;
    simulation.run_for(20 * MILLISECOND)?;
    simulation.cut_all_power()
}

fn copy_disks(simulation: &Simulation) -> [DiskImage; 3] {
    REPLICAS.map(|node| simulation.cluster.get_disk(node).clone())
}

#[test]
fn detected_rollback_stays_detected_after_a_controller_restart() -> CheckResult {
    for stop_node in [Cluster::restart_node, Cluster::kill_node] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let old_images = copy_disks(&simulation);
        let expected = write_durable_block(&mut simulation)?;
        let latest_images = replace_disks(&mut simulation, old_images)?;
        assert_reaches_path("controller takes over from itself", || {
            simulation.run_for(3 * SECOND)
        })?;
        let owner = simulation.get_client().owner;
        stop_node(&mut simulation.cluster, CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.wait_until(10 * SECOND, "a new owner", |simulation| {
            simulation.cluster.get_membership(VOLUME).owner != owner
        })?;
        simulation.assert_unavailable()?;

        replace_disks(&mut simulation, latest_images)?;
        replace_revoked_export(&mut simulation)?;
        assert_eq!(simulation.read_block(0)?, expected);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn salvage_discards_no_damaged_store_and_selects_no_empty_store() -> CheckResult {
    for is_emptied in [false, true] {
        let mut simulation = Simulation::start(ClusterConfig::default(), WorkloadConfig::default());
        simulation.run_for(10 * MILLISECOND)?;
        let empty_image = simulation.cluster.get_disk(REPLICAS[0]).clone();
        simulation.create_volume(VOLUME, VolumeConfig::default())?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.reduce_members(&REPLICAS[..1])?;
        write_durable_block(&mut simulation)?;
        simulation.cluster.kill_node(REPLICAS[0])?;
        match is_emptied {
            true => simulation.cluster.restore_disk(REPLICAS[0], empty_image)?,
            false => truncate_files(&mut simulation, FileKind::Manifest),
        }
        let segments = list_files(&simulation, FileKind::Segment);
        assert_eq!(segments.is_empty(), is_emptied);
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(5 * SECOND)?;
        simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Salvage));
        simulation.assert_unavailable()?;
        assert_eq!(list_files(&simulation, FileKind::Segment), segments);

        // The salvage has failed, so it must not select the first stale replica that returns.
        simulation.start_nodes(&REPLICAS[1..]);
        simulation.assert_unavailable()?;
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
        replace_revoked_export(&mut simulation)?;
        assert_eq!(simulation.read_block(0)?, expected);
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeSalvaged), 1);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn salvage_from_an_interrupted_rebuild_keeps_only_complete_snapshots() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    simulation.cluster.set_errors_forbidden(false);
    let complete = create_attached_snapshot(&mut simulation, "complete")?;
    let expected = simulation.execute_requests(VOLUME, complete, &[build_read(0)])?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.write_stripes(2)?;
    let incomplete = create_attached_snapshot(&mut simulation, "incomplete")?;
    start_partial_rebuild(&mut simulation)?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    simulation.run_for(5 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;

    assert_eq!(simulation.execute_requests(VOLUME, complete, &[build_read(0)])?, expected);
    let results = simulation.execute_requests(VOLUME, incomplete, &[build_read(200)])?;
    assert!(results == [Err(OperationError::DataLost)], "the incomplete snapshot is readable");
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    let revert = AdminRequest::Snapshot(VOLUME, "incomplete".into(), SnapshotAction::Revert);
    let error = simulation.execute_admin_request(revert)?.unwrap_err();
    assert!(error.message.contains("do not hold snapshot"), "{error}");
    let membership = simulation.cluster.get_membership(VOLUME);
    assert_eq!(membership.failed_intent, membership.completed_intent);
    simulation.check_recovery()
}

#[test]
fn salvage_never_returns_an_earlier_attempt_of_a_snapshot() -> CheckResult {
    let mut readable_count = 0;
    // Replica 0 runs one step of the creation ahead of the others, at each point of it. A second attempt
    // would lack a write that only replica 0 received, or include one that followed the first attempt.
    for is_write_acknowledged in [false, true] {
        for delay_us in (0..).step_by(100) {
            let mut simulation =
                start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
            if !start_pending_snapshot(&mut simulation, delay_us * MICROSECOND)? {
                break;
            }
            if is_write_acknowledged {
                simulation.execute_request(build_write(0))?.expect("the write succeeds");
            }
            let cuts = [(CONTROLLER, REPLICAS[1]), (CONTROLLER, REPLICAS[2])];
            cuts.iter().for_each(|(from, to)| simulation.cluster.cut_one_way(*from, *to));
            simulation.submit_request(build_write(0));
            simulation.run_for(10 * MILLISECOND)?;
            simulation.cluster.kill_node(REPLICAS[0])?;
            simulation.cluster.kill_node(CONTROLLER)?;
            simulation.run_for(10 * MILLISECOND)?;
            simulation.cluster.discard_held_traffic();
            simulation.cluster.remove_cuts(&cuts);
            simulation.cluster.start_node(CONTROLLER);
            simulation.wait_for_members(&REPLICAS[1..])?;
            simulation
                .execute_snapshot_action("old", SnapshotAction::Attach(Default::default()))?;
            readable_count +=
                usize::from(check_snapshot_across_salvage(&mut simulation, delay_us)?);
        }
    }
    assert!(readable_count > 0);
    Ok(())
}

#[test]
fn second_salvage_never_returns_an_earlier_attempt_of_a_snapshot() -> CheckResult {
    for delay_us in (0..).step_by(100) {
        let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
        write_durable_block(&mut simulation)?;
        simulation.reduce_members(&REPLICAS[..1])?;
        if !start_pending_snapshot(&mut simulation, delay_us * MICROSECOND)? {
            break;
        }
        simulation.cluster.set_errors_forbidden(false);
        let previous_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.run_for(10 * MILLISECOND)?;
        if simulation.cluster.get_membership(VOLUME).completed_intent > previous_intent {
            // The commit was in flight.
            break;
        }
        simulation.cluster.kill_node(REPLICAS[0])?;
        salvage_from_replica(&mut simulation, REPLICAS[1])?;
        simulation.run_for(SECOND)?;
        let attach = SnapshotAction::Attach(Default::default());
        if simulation
            .execute_admin_request(AdminRequest::Snapshot(VOLUME, "old".into(), attach))?
            .is_err()
        {
            assert_eq!(simulation.cluster.get_volume_status(VOLUME).unwrap().snapshots, []);
            create_attached_snapshot(&mut simulation, "old")?;
        }
        check_snapshot_across_salvage(&mut simulation, delay_us)?;
    }
    Ok(())
}

/// Writes block 0 and requests the snapshot "old". Returns whether that is unfinished after `delay`.
fn start_pending_snapshot(simulation: &mut Simulation, delay: Duration) -> CheckResult<bool> {
    write_durable_block(simulation)?;
    let previous_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
    let creation = AdminRequest::Snapshot(VOLUME, "old".into(), SnapshotAction::Create);
    simulation.start_admin_request(creation);
    simulation.run_for(delay)?;
    Ok(simulation.cluster.get_membership(VOLUME).completed_intent == previous_intent)
}

fn salvage_from_replica(simulation: &mut Simulation, node: NodeId) -> CheckResult {
    // A controller that has served would start a rebuild, which marks the newest snapshot as incomplete.
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.start_nodes(&[CONTROLLER, node]);
    simulation.run_for(5 * SECOND)?;
    simulation.start_salvage(VOLUME);
    simulation.wait_until(30 * SECOND, "the salvage", |simulation| {
        simulation.cluster.list_member_nodes(VOLUME) == [node]
            && simulation.get_state() == Some(VolumeState::Degraded)
    })
}

/// Asserts that a salvage from replica 0 does not change the latest snapshot, which is attached. Returns
/// whether it is still readable.
fn check_snapshot_across_salvage(simulation: &mut Simulation, delay_us: u32) -> CheckResult<bool> {
    let intent = simulation.cluster.get_membership(VOLUME).completed_intent;
    let view = View::Snapshot(SnapshotId(intent.0));
    let expected = simulation.execute_requests(VOLUME, view, &[build_read(0)])?;
    assert!(expected[0].is_ok());
    simulation.cluster.set_errors_forbidden(false);
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    salvage_from_replica(simulation, REPLICAS[0])?;
    let results = simulation.execute_requests(VOLUME, view, &[build_read(0)])?;
    let is_lost = results == [Err(OperationError::DataLost)];
    assert!(is_lost || results == expected, "the snapshot has changed at {delay_us} µs");
    Ok(!is_lost)
}

#[test]
fn salvage_waits_for_a_newer_replica_that_is_still_opening() -> CheckResult {
    // In the first case, the request can precede the node's first report.
    for (start_delay, stall) in [(Duration::ZERO, 3 * SECOND), (SECOND, 60 * SECOND)] {
        let (mut simulation, expected) = start_salvage_beside_stalled_replica(start_delay)?;
        simulation.run_for(stall)?;
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeSalvaged), 0);
        simulation.cluster.set_disk_faults(REPLICAS[1], DiskFaults::default());
        replace_revoked_export(&mut simulation)?;
        assert!(simulation.read_block(0)? == expected, "the salvage selected the older replica");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn repeated_salvage_gives_up_a_stalled_replica_whose_node_was_stopped() -> CheckResult {
    let (mut simulation, _) = start_salvage_beside_stalled_replica(SECOND)?;
    simulation.run_for(40 * SECOND)?;
    let reason = simulation.cluster.get_volume_status(VOLUME).unwrap().reason.unwrap();
    assert!(reason.contains(&format!("the salvage waits for {}", REPLICAS[1])), "{reason}");
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    simulation.wait_for_members(&REPLICAS[..1])
}

/// Also returns block 0 of replica 1, whose disk stalls. Replica 0 has an older version.
fn start_salvage_beside_stalled_replica(
    start_delay: Duration,
) -> CheckResult<(Simulation, Vec<u8>)> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.kill_all_nodes()?;
    simulation.start_nodes(&[REPLICAS[0], NodeId::Manager, CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[1], faults);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(start_delay)?;
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Salvage));
    Ok((simulation, expected))
}

#[test]
fn damage_after_a_flush_and_power_loss_is_not_a_torn_tail() -> CheckResult {
    for seed in 0..10 {
        let mut simulation = start_single_copy(build_in_place_config(seed))?;
        simulation.cluster.set_errors_forbidden(false);
        for request in [build_write(0), Request::Flush] {
            simulation.execute_request(request)?.unwrap();
        }
        simulation.cut_all_power()?;
        truncate_files(&mut simulation, FileKind::Segment);
        simulation.cluster.remove_all_faults();
        assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    }
    Ok(())
}

#[test]
fn old_images_without_a_reboot_give_no_old_data_to_a_new_controller() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let old_images = copy_disks(&simulation);
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    let latest_images = replace_disks(&mut simulation, old_images)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.assert_unavailable()?;
    replace_disks(&mut simulation, latest_images)?;
    replace_revoked_export(&mut simulation)?;
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}

#[test]
fn old_image_does_not_displace_members_that_are_damaged_in_another_shard() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let old_image = simulation.cluster.get_disk(REPLICAS[2]).clone();
    simulation.write_stripes(2)?;
    simulation.cut_all_power()?;
    simulation.cluster.restore_disk(REPLICAS[2], old_image)?;
    for (node, shard) in REPLICAS.into_iter().zip([0, 1].map(ShardIndex)) {
        let key = ShardKey { volume: VOLUME, shard };
        for info in simulation.cluster.get_disk(node).files.list_files(key) {
            simulation.cluster.damage_file(
                node,
                key,
                info.file,
                Damage::Truncate { size_bytes: 7 },
            );
        }
    }
    simulation.cluster.remove_all_faults();
    // The loss model would excuse old data here, and the old image has zeros in these blocks.
    for block in [100, 356] {
        assert_ne!(simulation.read_block(block)?, [0; BLOCK_BYTES as usize], "block {block}");
    }
    simulation.check_recovery()
}

#[test]
fn takeover_keeps_a_damaged_store_whose_source_lacks_a_block_until_a_salvage() -> CheckResult {
    let volume = VolumeConfig { replica_count: 2, ..Default::default() };
    let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.write_stripes(2)?;
    simulation.run_for(2 * SECOND)?;
    simulation.kill_all_nodes()?;
    truncate_files(&mut simulation, FileKind::Manifest);
    let second_shard = ShardKey { shard: ShardIndex(1), ..FIRST_SHARD };
    for (key, kind, number) in [
        (second_shard, FileKind::Manifest, 0),
        (second_shard, FileKind::Manifest, 3),
        (FIRST_SHARD, FileKind::Segment, 0),
    ] {
        let damage = Damage::FlipBit { bit_offset: 8 * 14 };
        simulation.cluster.damage_file(REPLICAS[1], key, FileId { kind, number }, damage);
    }
    let read_segment = |simulation: &Simulation| {
        let file = FileId { kind: FileKind::Segment, number: 0 };
        simulation.cluster.get_disk(REPLICAS[0]).files.read_file(FIRST_SHARD, file)
    };
    let expected = read_segment(&simulation);
    simulation.cluster.set_errors_forbidden(false);
    simulation.cluster.remove_all_faults();
    simulation.run_for(60 * SECOND)?;
    assert!(read_segment(&simulation) == expected, "the only intact copy is erased");
    let reason = simulation.cluster.get_volume_status(VOLUME).unwrap().reason.unwrap();
    assert!(reason.contains("only intact copy"), "{reason}");

    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    assert_ne!(simulation.read_block(1)?, [0; BLOCK_BYTES as usize]);
    Ok(())
}

#[test]
fn lost_range_of_an_unacknowledged_write_does_not_replace_zeros() -> CheckResult {
    let mut simulation = start_empty_volume(build_small_config(0), VolumeConfig::default())?;
    simulation.run_for(SECOND)?;
    REPLICAS[1..].iter().for_each(|node| simulation.cluster.pause_node(*node));
    simulation.submit_request(Request::Write {
        offset: 0,
        length: 128 * BLOCK_BYTES,
        is_durable: true,
    });
    simulation.run_for(100 * MILLISECOND)?;
    simulation.kill_all_nodes()?;
    truncate_files(&mut simulation, FileKind::Index);
    simulation.cluster.remove_all_faults();
    assert_eq!(simulation.read_block(0)?, [0; BLOCK_BYTES as usize]);
    simulation.check_recovery()
}

#[test]
fn each_lower_replica_count_needs_its_own_check_after_a_member_was_full() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    let update = UpdateVolumeRequest { min_replica_count: Some(3), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    simulation.cluster.limit_free_space(REPLICAS[0], Some(8 << 20));
    simulation.run_with_load(3 * SECOND)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(5 * SECOND)?;
    for replica_count in [2, 1] {
        let update = UpdateVolumeRequest {
            replica_count: Some(replica_count),
            min_replica_count: Some(1),
            ..Default::default()
        };
        assert_reaches_path("members are checked before a copy is erased", || {
            simulation
                .execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
            simulation.run_for(5 * SECOND)
        })?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME).len(), usize::from(replica_count));
    }
    Ok(())
}

#[test]
fn repair_from_a_retired_replica_survives_power_loss() -> CheckResult {
    for seed in 0..5 {
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        let expected = write_durable_block(&mut simulation)?;
        truncate_files(&mut simulation, FileKind::Segment);
        retire_other_replicas_and_cut_power(&mut simulation)?;
        simulation.cluster.remove_all_faults();
        assert!(simulation.read_block(0)? == expected);
    }
    Ok(())
}

#[test]
fn lower_replica_count_rewrites_the_damaged_metadata_of_the_remaining_store() -> CheckResult {
    for kind in [FileKind::Log, FileKind::Manifest] {
        for config in [ClusterConfig::default(), build_in_place_config(0)] {
            let mut simulation = start_used_volume(config)?;
            let expected = write_durable_block(&mut simulation)?;
            // The idle checkpoint would also replace the damaged files.
            simulation.run_for(60 * SECOND)?;
            simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
            simulation.run_for(2 * SECOND)?;
            truncate_files(&mut simulation, kind);
            retire_other_replicas_and_cut_power(&mut simulation)?;
            simulation.cluster.remove_all_faults();
            assert!(simulation.read_block(0)? == expected, "{kind:?}");
        }
    }
    Ok(())
}

#[test]
fn store_opens_on_a_full_disk_after_a_checkpoint_and_power_loss() -> CheckResult {
    for seed in 0..8 {
        let mut simulation = start_single_copy(build_in_place_config(seed))?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.execute_request(build_write(1))?.unwrap();
        // The idle checkpoint starts a log that no record follows.
        simulation.run_for(60 * SECOND)?;
        simulation.cut_all_power()?;
        simulation.cluster.fill_disk(REPLICAS[0]);
        simulation.start_nodes(&[REPLICAS[0], NodeId::Manager, CONTROLLER]);
        assert!(simulation.read_block(0)? == expected);
    }
    Ok(())
}

#[test]
fn pending_clone_is_repeated_on_an_adopted_rebuild_target() -> CheckResult {
    assert_reaches_path("takeover adopts a replica from outside the healthy set", || {
        // The members' syncs stall at each point of the clone, until it completes first.
        for delay_us in (0..).step_by(100) {
            let mut simulation =
                Simulation::start(ClusterConfig::default(), WorkloadConfig::default());
            simulation.run_for(10 * MILLISECOND)?;
            let empty_images = copy_disks(&simulation);
            simulation.create_volume(VOLUME, VolumeConfig::default())?;
            write_durable_block(&mut simulation)?;
            let (request, members) = (prepare_clone(&mut simulation)?, &REPLICAS[..2]);
            simulation.reduce_members(members)?;
            let previous_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
            // The rebuild of replica 2 ends during the clone, which keeps it from joining.
            simulation.cluster.start_node(REPLICAS[2]);
            simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
            simulation.start_admin_request(request);
            for (stalled_nodes, duration) in [
                // The check of the members, which needs no sync, ends first and starts the clone.
                (&REPLICAS[..], 20 * MILLISECOND),
                (members, 100 * MILLISECOND),
                (&[], delay_us * MICROSECOND),
                (members, 100 * MILLISECOND),
            ] {
                for node in REPLICAS {
                    let stalls_syncs = stalled_nodes.contains(&node);
                    let faults = DiskFaults { stalls_syncs, ..Default::default() };
                    simulation.cluster.set_disk_faults(node, faults);
                }
                simulation.run_for(duration)?;
            }
            if simulation.cluster.get_membership(VOLUME).completed_intent > previous_intent {
                break;
            }
            for (node, image) in members.iter().zip(empty_images) {
                simulation.cluster.restore_disk(*node, image)?;
            }
            simulation.cluster.remove_all_faults();
            simulation.wait_until(60 * SECOND, "a healthy clone", |simulation| {
                let status = simulation.cluster.get_volume_status(CLONE);
                status.is_some_and(|status| status.state == VolumeState::Healthy)
            })?;
        }
        Ok(())
    })
}

#[test]
fn resumed_full_copy_is_checked_before_its_source_is_erased() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 1, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    write_durable_block(&mut simulation)?;
    simulation.start_admin_request(AdminRequest::Node(REPLICAS[0], NodeAction::Drain));
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    simulation.run_for(8 * MILLISECOND)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.run_for(2 * SECOND)?;
    let (file, damage) =
        (FileId { kind: FileKind::Segment, number: 0 }, Damage::FlipBit { bit_offset: 0 });
    simulation.cluster.damage_file(REPLICAS[1], FIRST_SHARD, file, damage);
    simulation.cluster.start_node(CONTROLLER);
    simulation.wait_for_members(&REPLICAS[1..2])?;
    assert!(simulation.read_regions(VOLUME, View::Head)?.iter().all(Result::is_ok));
    Ok(())
}

//! When a takeover leaves a member out, and whether the export then continues.

use std::collections::BTreeSet;

use pipevol_checker::Request;
use pipevol_manager::rules::Records;
use pipevol_protocol::{BLOCK_SIZE, ShardIndex, ShardKey, VolumeEventKind, VolumeState};
use pipevol_replication::STRIPE_BYTES;
use pipevol_store::disk::{DiskOperation, DiskRequest, DiskRequestId, FileInfo, FileKind};

use crate::erasure::get_retention;
use crate::failed_exports::{start_remote_export, stop_controller_cleanly};
use crate::old_metadata::{back_up_metadata, recover_metadata};
use crate::rebuild::damage_block;
use crate::retained_writes::{lose_unsynced_writes, stall_syncs};
use crate::support::*;

#[test]
fn member_on_a_full_disk_proves_its_continuity_after_a_recovery() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    simulation.cluster.pause_node(REPLICAS[0]);
    let (offset, length) = (STRIPE_BYTES, 3 * STRIPE_BYTES);
    simulation.submit_request(Request::Write { offset, length, is_durable: false });
    simulation.run_for(100 * MILLISECOND)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.fill_disk(REPLICAS[0]);
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&simulation.cluster.list_nodes());
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    simulation.wait_for_members(&REPLICAS[1..])?;
    assert_eq!(simulation.read_block(0)?, expected);
    Ok(())
}

/// Releases 0.1.0 and 0.2.0 record no writer.
fn remove_writer(mut records: Records) -> Records {
    let membership = records.get_mut(&format!("memberships/{VOLUME}")).unwrap();
    assert!(membership.contains(r#""writer":"#), "{membership}");
    *membership = membership.replace(r#""writer":"#, r#""ignored":"#);
    records
}

/// Cuts the power, and starts the cluster without a recorded writer.
fn upgrade_after_power_loss(simulation: &mut Simulation) -> CheckResult {
    simulation.cut_all_power()?;
    let records = remove_writer(simulation.cluster.get_metadata().clone());
    simulation.cluster.restore_metadata(records)?;
    simulation.start_nodes(&REPLICAS);
    // This node has no cached membership.
    simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    simulation.run_for(SECOND)
}

#[test]
fn export_without_a_recorded_writer_fails_after_an_unclean_stop() -> CheckResult {
    let mut simulation = start_remote_export()?;
    simulation.execute_request(build_write(0))?.unwrap();
    upgrade_after_power_loss(&mut simulation)?;
    replace_revoked_export(&mut simulation)
}

#[test]
fn export_without_a_recorded_writer_survives_a_clean_stop() -> CheckResult {
    let mut simulation = start_remote_export()?;
    simulation.execute_request(build_write(0))?.unwrap();
    let expected = simulation.read_block(0)?;
    stop_controller_cleanly(&mut simulation)?;
    upgrade_after_power_loss(&mut simulation)?;
    assert_eq!(simulation.read_block(0)?, expected);
    Ok(())
}

#[test]
#[should_panic(expected = "the export continues without an acknowledged write")]
fn export_without_a_recorded_writer_fails_if_every_write_since_the_watermarks_is_lost() {
    let run_scenario = || {
        let mut simulation = start_remote_export()?;
        simulation.run_for(60 * SECOND)?;
        let images = REPLICAS.map(|node| (node, stall_syncs(&mut simulation, node)));
        simulation.execute_request(build_write(0))?.unwrap();
        simulation.cluster.kill_node(CONTROLLER)?;
        for (node, image) in images {
            lose_unsynced_writes(&mut simulation, node, image)?;
        }
        upgrade_after_power_loss(&mut simulation)?;
        simulation.cluster.set_errors_forbidden(false);
        simulation.execute_request(build_read(0))
    };
    let result = run_scenario().unwrap();
    assert!(result.is_err(), "the export continues without an acknowledged write");
}

#[test]
#[should_panic(expected = "returned Err(Revoked)")]
fn export_that_stopped_cleanly_without_a_manager_survives_a_power_loss_and_a_move() {
    let run_scenario = || {
        let mut simulation = start_remote_export()?;
        simulation.execute_request(build_write(0))?.unwrap();
        simulation.cluster.kill_node(NodeId::Manager)?;
        stop_controller_cleanly(&mut simulation)?;
        simulation.cut_all_power()?;
        simulation.start_nodes(&REPLICAS);
        simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
        simulation.run_for(10 * SECOND)?;
        simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
        simulation.run_for(10 * SECOND)?;
        simulation.cluster.set_errors_forbidden(false);
        simulation.read_block(0)
    };
    run_scenario().unwrap();
}

/// The content of each slot in the first shard.
pub fn list_slots(simulation: &Simulation, node: NodeId) -> BTreeSet<Vec<u8>> {
    let (files, mut slots) = (&simulation.cluster.get_disk(node).files, BTreeSet::new());
    for info in
        files.list_files(FIRST_SHARD).iter().filter(|info| info.file.kind == FileKind::Segment)
    {
        let bytes = files.read_file(FIRST_SHARD, info.file).unwrap();
        slots.extend(bytes.chunks(BLOCK_SIZE).map(Vec::from));
    }
    slots
}

#[test]
fn takeover_serves_from_one_member_if_each_has_blocks_that_the_other_cannot_read() -> CheckResult {
    (0..12).try_for_each(check_takeover_with_damage_on_both_members)
}

fn check_takeover_with_damage_on_both_members(seed: u64) -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(seed) };
    let volume = VolumeConfig { replica_count: 2, shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.write_stripes(2)?;
    let intact_block = STRIPE_BYTES / BLOCK_BYTES;
    let expected = simulation.read_block(intact_block)?;
    simulation.run_for(60 * SECOND)?;
    // Only replica 1 gets the next two writes, and the first one becomes unreadable. A paused manager's successor
    // could still receive the eviction of replica 0.
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.cluster.pause_node(REPLICAS[0]);
    let old_slots = list_slots(&simulation, REPLICAS[1]);
    simulation.submit_request(build_write(0));
    simulation.run_for(10 * SECOND)?;
    let new_slots = &list_slots(&simulation, REPLICAS[1]) - &old_slots;
    simulation.submit_request(build_write(1));
    simulation.run_for(10 * SECOND)?;
    simulation.kill_all_nodes()?;
    new_slots.iter().for_each(|slot| damage_block(&mut simulation, REPLICAS[1], slot));
    truncate_files(&mut simulation, FileKind::Index);
    simulation.cluster.remove_all_faults();
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Degraded));
    assert!(simulation.read_block(intact_block)? == expected);
    // The other member is kept.
    assert!(get_retention(&simulation).loss.is_some());
    Ok(())
}

/// Restarts the controller and reboots replicas 1 and 2, while replica 0 opens and then stalls.
fn stall_the_only_proven_member(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.kill_node(CONTROLLER)?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.cut_power(*node))?;
    let faults = NetworkFaults { store_request_delay: 20 * SECOND, ..Default::default() };
    simulation.cluster.set_network_faults(REPLICAS[0], faults);
    simulation.start_nodes(&[REPLICAS[1], REPLICAS[2], CONTROLLER]);
    simulation.run_for(30 * SECOND)
}

#[test]
fn takeover_evicts_a_stalled_member_whose_writes_the_rebooted_members_have() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    stall_the_only_proven_member(&mut simulation)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

#[test]
fn takeover_waits_for_a_stalled_member_that_alone_has_a_write() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    let images = [REPLICAS[1], REPLICAS[2]].map(|node| (node, stall_syncs(&mut simulation, node)));
    simulation.execute_request(build_write(0))?.unwrap();
    let expected = simulation.read_block(0)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    for (node, image) in images {
        lose_unsynced_writes(&mut simulation, node, image)?;
    }
    stall_the_only_proven_member(&mut simulation)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Unavailable));
    simulation.cluster.remove_all_faults();
    simulation.run_for(30 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
#[should_panic(expected = "returned Err(Revoked)")]
fn export_without_a_recorded_writer_survives_a_clean_stop_and_a_restore() {
    let run_scenario = || {
        let mut simulation = start_remote_export()?;
        simulation.execute_request(build_write(0))?.unwrap();
        stop_controller_cleanly(&mut simulation)?;
        simulation.cut_all_power()?;
        let records = remove_writer(back_up_metadata(&simulation));
        simulation.cluster.restore_metadata(records)?;
        simulation.start_nodes(&REPLICAS);
        simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
        simulation.run_for(10 * SECOND)?;
        recover_metadata(&mut simulation, false)?;
        simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
        simulation.run_for(10 * SECOND)?;
        simulation.cluster.set_errors_forbidden(false);
        simulation.read_block(0)
    };
    run_scenario().unwrap();
}

/// Replaces the files of one store in `image` with those in `source`.
fn copy_store(image: &mut DiskImage, source: &DiskImage, key: ShardKey) {
    image.files.delete_directory(key);
    let creations =
        source.files.list_files(key).into_iter().flat_map(|FileInfo { file, .. }| {
            let buffers = [source.files.read_file(key, file).unwrap()].into();
            [DiskOperation::Write { file, offset: 0, buffers }, DiskOperation::Sync { file }]
        });
    let operations = [DiskOperation::List].into_iter().chain(creations);
    for operation in operations.chain([DiskOperation::SyncDirectory]) {
        let request = DiskRequest::new(DiskRequestId(0), key.volume, operation);
        image.files.execute_request(key.shard, request).unwrap();
    }
}

#[test]
#[should_panic(expected = "has the latest writes of one shard")]
fn volume_serves_after_a_power_loss_if_each_member_has_a_damaged_last_write_of_another_shard() {
    let run_scenario = || -> CheckResult<_> {
        let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
        let volume = VolumeConfig { replica_count: 2, shard_count: 2, ..Default::default() };
        let mut simulation = start_empty_volume(config, volume)?;
        simulation.write_stripes(2)?;
        simulation.run_for(60 * SECOND)?;
        let old_images = [0, 1].map(|index| simulation.cluster.save_disk_image(REPLICAS[index]));
        for block in [0, STRIPE_BYTES / BLOCK_BYTES] {
            simulation.execute_request(build_write(block))?.unwrap();
        }
        simulation.run_for(10 * SECOND)?;
        simulation.cut_all_power()?;
        // Each member loses the unflushed write of one shard, and cannot read that of the other.
        let get_key = |shard| ShardKey { volume: VOLUME, shard: ShardIndex(shard) };
        for ((shard, node), old_image) in (0..).zip(REPLICAS).zip(old_images) {
            let mut image = simulation.cluster.save_disk_image(node);
            copy_store(&mut image, &old_image, get_key(1 - shard));
            simulation.cluster.restore_disk(node, image)?;
            for FileInfo { file, .. } in
                simulation.cluster.get_disk(node).files.list_files(get_key(shard))
            {
                if file.kind == FileKind::Segment {
                    let damage = Damage::Truncate { size_bytes: 20 };
                    simulation.cluster.damage_file(node, get_key(shard), file, damage);
                }
            }
        }
        simulation.cluster.remove_all_faults();
        simulation.run_for(15 * SECOND)?;
        Ok(simulation.cluster.get_volume_status(VOLUME).unwrap())
    };
    let status = run_scenario().unwrap();
    assert_ne!(status.state, VolumeState::Unavailable, "{:?}", status.reason);
}

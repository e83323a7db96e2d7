//! After a recovery, a member that proves its continuity may have been evicted, and lack flushed writes.

use pipevol_checker::Request;
use pipevol_manager::rules::Records;
use pipevol_protocol::{OperationError, VolumeState};
use pipevol_store::disk::{FileId, FileKind};

use crate::erasure::start_volume;
use crate::old_metadata::{assert_waits_for_node, back_up_metadata, recover_metadata};
use crate::rebuild::damage_block;
use crate::support::*;
use crate::takeover_proofs::list_slots;

/// Only replica 1 has the acknowledged FUA write of block 0, which is returned. No node has stored the
/// eviction of replica 0, and replica 1 reports no barrier, as release 0.5.0 leaves them. Every process is then
/// killed, and the metadata is restored from a backup.
fn forget_eviction() -> CheckResult<(Simulation, Vec<u8>)> {
    let old_nodes = OldNodes([(REPLICAS[1], u32::MAX)].into());
    let config = ClusterConfig { replica_node_count: 2, old_nodes, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    let (backup, old_slots) = (back_up_metadata(&simulation), list_slots(&simulation, REPLICAS[1]));
    let faults = CommitFaults { assignment_delay: 60 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(10 * SECOND)?;
    let faults = NetworkFaults { drops_record_copies: true, ..Default::default() };
    simulation.cluster.set_network_faults(REPLICAS[1], faults);
    simulation.cluster.start_node(NodeId::Manager);
    simulation.wait_for_replies()?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);
    simulation.kill_all_nodes()?;
    simulation.cluster.discard_held_traffic();
    simulation.cluster.restore_metadata(backup)?;
    // The first new slot can be a hole.
    let block = (&list_slots(&simulation, REPLICAS[1]) - &old_slots).pop_last().unwrap();
    Ok((simulation, block))
}

#[test]
fn write_in_flight_is_acknowledged_only_once_the_members_hold_the_record_of_the_eviction()
-> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(build_write(0));
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.cut_one_way(CONTROLLER, REPLICAS[1]);
    simulation.cluster.start_node(NodeId::Manager);
    simulation.wait_for_members(&REPLICAS[1..2])?;
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.remove_cuts(&[(CONTROLLER, REPLICAS[1])]);
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    Ok(())
}

#[test]
fn write_in_flight_is_flushed_only_once_the_members_have_synced_the_record_of_the_eviction()
-> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(10 * SECOND)?;
    let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[1], faults);
    simulation.cluster.start_node(NodeId::Manager);
    simulation.wait_for_members(&REPLICAS[1..2])?;
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.set_disk_faults(REPLICAS[1], DiskFaults::default());
    simulation.run_for(SECOND / 10)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    Ok(())
}

#[test]
fn takeover_after_a_recovery_waits_for_the_newest_member_while_it_stalls() -> CheckResult {
    let (mut simulation, expected) = forget_eviction()?;
    simulation.cluster.remove_all_faults();
    let faults = NetworkFaults { store_request_delay: 20 * SECOND, ..Default::default() };
    simulation.cluster.set_network_faults(REPLICAS[1], faults);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    simulation.run_for(30 * SECOND)?;
    let state = simulation.get_state();
    simulation.cluster.remove_all_faults();
    simulation.run_for(30 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    assert_eq!(state, Some(VolumeState::Unavailable));
    simulation.check_recovery()
}

#[test]
fn takeover_after_a_recovery_serves_no_older_version_of_an_unreadable_block() -> CheckResult {
    let (mut simulation, block) = forget_eviction()?;
    damage_block(&mut simulation, REPLICAS[1], &block);
    simulation.cluster.remove_all_faults();
    simulation.cluster.set_errors_forbidden(false);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    Ok(())
}

/// Only replica 1 has an unacknowledged write of block 0, and it is damaged. No replica was evicted. Reads the
/// block after every process has restarted, with `restores_metadata` from a backup. With `deletes_segment`, the
/// damage is the loss of the write's whole file.
fn check_read_of_damaged_unacknowledged_write(
    restores_metadata: bool,
    deletes_segment: bool,
) -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    let (backup, old_slots) = (back_up_metadata(&simulation), list_slots(&simulation, REPLICAS[1]));
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(10 * SECOND)?;
    simulation.kill_all_nodes()?;
    let block = (&list_slots(&simulation, REPLICAS[1]) - &old_slots).pop_last().unwrap();
    damage_block(&mut simulation, REPLICAS[1], &block);
    if deletes_segment {
        let segment = FileId { kind: FileKind::Segment, number: 0 };
        simulation.cluster.damage_file(REPLICAS[1], FIRST_SHARD, segment, Damage::Delete);
    }
    if restores_metadata {
        simulation.cluster.restore_metadata(backup)?;
    }
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    if restores_metadata {
        recover_metadata(&mut simulation, false)?;
    }
    simulation.run_for(60 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn takeover_discards_a_damaged_unacknowledged_write() -> CheckResult {
    check_read_of_damaged_unacknowledged_write(false, false)
}

#[test]
fn takeover_after_a_recovery_discards_a_damaged_unacknowledged_write() -> CheckResult {
    check_read_of_damaged_unacknowledged_write(true, false)
}

#[test]
fn takeover_after_a_recovery_discards_an_unacknowledged_write_whose_segment_is_deleted()
-> CheckResult {
    check_read_of_damaged_unacknowledged_write(true, true)
}

#[derive(Clone, Copy, PartialEq)]
enum Interruption {
    None,
    /// The controller crashes in a takeover that has reset the members, before the metadata is restored.
    BeforeRecovery,
    /// It crashes while the first takeover after the recovery retries the damaged block.
    AfterRecovery,
}

/// As [`check_read_of_damaged_unacknowledged_write`] with three members, of which the `rebooted` ones have lost power.
fn check_read_of_damaged_write_after_faults(
    rebooted: &[NodeId],
    interruption: Interruption,
) -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    let (backup, old_slots) = (back_up_metadata(&simulation), list_slots(&simulation, REPLICAS[1]));
    for node in [NodeId::Manager, REPLICAS[0], REPLICAS[2]] {
        simulation.cluster.kill_node(node)?;
    }
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(10 * SECOND)?;
    simulation.kill_all_nodes()?;
    rebooted.iter().try_for_each(|node| simulation.cluster.cut_power(*node))?;
    let block = (&list_slots(&simulation, REPLICAS[1]) - &old_slots).pop_last().unwrap();
    damage_block(&mut simulation, REPLICAS[1], &block);
    simulation.cluster.set_errors_forbidden(false);
    if interruption == Interruption::BeforeRecovery {
        let served_epoch = simulation.cluster.get_membership(VOLUME).epoch;
        simulation.cluster.remove_all_faults();
        while simulation.cluster.get_membership(VOLUME).epoch == served_epoch {
            simulation.run_for(SECOND / 10_000)?;
        }
        // The takeover drops the damaged source, and cannot commit its next epoch.
        simulation.cluster.kill_node(NodeId::Manager)?;
        assert_reaches_path(
            "takeover drops a source with an unreadable, unacknowledged write",
            || simulation.run_for(5 * SECOND),
        )?;
        simulation.kill_all_nodes()?;
    }
    // Without a backup, the feature level is lost too.
    simulation.cluster.restore_metadata(if rebooted.len() > 1 {
        Records::new()
    } else {
        backup
    })?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::RecoverMetadata { accepts_losses: false })?;
    if interruption == Interruption::AfterRecovery {
        while !simulation.cluster.get_membership(VOLUME).may_lack_writes {
            simulation.run_for(SECOND / 10_000)?;
        }
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
    }
    simulation.run_for(60 * SECOND)?;
    if !rebooted.is_empty() {
        replace_revoked_export(&mut simulation)?;
    }
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write()
-> CheckResult {
    check_read_of_damaged_write_after_faults(&REPLICAS[2..], Interruption::None)
}

#[test]
fn second_takeover_after_a_recovery_and_a_power_loss_discards_a_damaged_unacknowledged_write()
-> CheckResult {
    check_read_of_damaged_write_after_faults(&REPLICAS[2..], Interruption::AfterRecovery)
}

#[test]
fn recovery_after_an_unfinished_takeover_discards_a_damaged_unacknowledged_write() -> CheckResult {
    check_read_of_damaged_write_after_faults(&[], Interruption::BeforeRecovery)
}

#[test]
fn recovery_discards_a_damaged_unacknowledged_write_of_a_member_that_has_lost_power() -> CheckResult
{
    check_read_of_damaged_write_after_faults(&REPLICAS[1..], Interruption::None)
}

/// Open: see journal/bugs/damaged-write-after-recovery.md.
#[test]
#[should_panic(expected = "no fault explains DataLost")]
fn recovery_after_a_power_loss_of_every_member_discards_a_damaged_unacknowledged_write() {
    check_read_of_damaged_write_after_faults(&REPLICAS, Interruption::None).unwrap();
}

/// Replica 0 is evicted and a write is flushed. The `rolled_back` replicas then return to images from before both, and
/// every process and the metadata are lost. Returns both versions of the block.
fn roll_back_members(rolled_back: &[NodeId]) -> CheckResult<(Simulation, [Vec<u8>; 2])> {
    let mut simulation = start_volume(3, 3)?;
    let old_block = write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    let backup = back_up_metadata(&simulation);
    let images =
        Vec::from_iter(rolled_back.iter().map(|node| simulation.cluster.save_disk_image(*node)));
    let faults = CommitFaults { assignment_delay: 60 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    simulation.cluster.kill_node(REPLICAS[0])?;
    let new_block = write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.discard_held_traffic();
    for (node, image) in rolled_back.iter().zip(images) {
        simulation.cluster.restore_disk(*node, image)?;
    }
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    Ok((simulation, [old_block, new_block]))
}

#[test]
fn recovery_lists_a_loss_for_members_that_are_rolled_back_past_an_eviction() -> CheckResult {
    for (rolled_back, expected_index) in [(&REPLICAS[1..3], 0), (&REPLICAS[2..3], 1)] {
        let (mut simulation, blocks) = roll_back_members(rolled_back)?;
        assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[2])?;
        simulation.cluster.set_errors_forbidden(false);
        recover_metadata(&mut simulation, true)?;
        simulation.run_for(60 * SECOND)?;
        replace_revoked_export(&mut simulation)?;
        assert!(simulation.read_block(0)? == blocks[expected_index]);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn recovery_lists_a_loss_for_an_image_that_lacks_only_the_record_of_an_eviction() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    simulation.run_for(60 * SECOND)?;
    let backup = back_up_metadata(&simulation);
    let faults = CommitFaults { assignment_delay: 60 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(10 * SECOND)?;
    let image = simulation.cluster.save_disk_image(REPLICAS[1]);
    simulation.cluster.start_node(NodeId::Manager);
    simulation.wait_for_replies()?;
    simulation.kill_all_nodes()?;
    simulation.cluster.discard_held_traffic();
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[1])
}

//! A replica that returns with writes that a salvage has given up is kept until an operator decides.

use pipevol_api::VolumeInfo;
use pipevol_manager::rules::{NodeAction, Records, VolumeAction};
use pipevol_protocol::{MAX_HISTORY_LENGTH, VolumeState};

use crate::erasure::{build_acceptance, get_retention, start_volume};
use crate::old_metadata::{back_up_metadata, recover_metadata};
use crate::rebuild::damage_block;
use crate::support::*;

fn salvage_volume(simulation: &mut Simulation) -> CheckResult {
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    simulation.restore_export(VOLUME)
}

/// Starts a volume with one shard on replicas 0 and 1. Any further node is a spare.
fn start_on_first_nodes(replica_node_count: usize) -> CheckResult<Simulation> {
    let mut simulation = start_volume(2, replica_node_count)?;
    for &spare in &REPLICAS[2..replica_node_count] {
        simulation.execute_command(AdminRequest::Node(spare, NodeAction::Drain))?;
        simulation.run_for(10 * SECOND)?;
        simulation.execute_command(AdminRequest::Node(spare, NodeAction::Uncordon))?;
    }
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..2]);
    Ok(simulation)
}

fn describe_volume(simulation: &mut Simulation) -> VolumeInfo {
    simulation.cluster.call_manager(|manager, _| manager.get_volume("volume-1")).unwrap().unwrap()
}

/// Salvages from replica 1, after which replica 0 returns with a newer write of block 0. With
/// `restarts_controller`, that write is in an epoch that replica 1 has missed. Also returns both versions.
fn return_after_salvage(
    replica_node_count: usize,
    restarts_controller: bool,
) -> CheckResult<(Simulation, [Vec<u8>; 2])> {
    let mut simulation = start_on_first_nodes(replica_node_count)?;
    let old = write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    if restarts_controller {
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
    }
    let new = write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.start_node(REPLICAS[1]);
    salvage_volume(&mut simulation)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(100 * SECOND)?;
    Ok((simulation, [old, new]))
}

#[test]
fn second_salvage_returns_the_writes_that_the_first_has_given_up() -> CheckResult {
    for (replica_node_count, restarts_controller) in [(2, false), (2, true), (3, false)] {
        let (mut simulation, [old, new]) =
            return_after_salvage(replica_node_count, restarts_controller)?;
        assert!(simulation.read_block(0)? == old);
        let reason = describe_volume(&mut simulation).reason.unwrap_or_default();
        assert!(
            reason.contains("a salvage has given up") && !reason.contains("queued"),
            "{reason}"
        );
        for node in simulation.cluster.list_member_nodes(VOLUME) {
            simulation.cluster.kill_node(node)?;
        }
        salvage_volume(&mut simulation)?;
        assert!(simulation.read_block(0)? == new);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn salvage_that_is_interrupted_after_its_selection_keeps_the_newer_replica() -> CheckResult {
    let mut simulation = start_on_first_nodes(2)?;
    write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    simulation.run_for(2 * SECOND)?;
    // The write is unflushed, so replica 1 still reaches the watermark.
    simulation.execute_request(build_write(0))?.expect("the write succeeds");
    let expected = simulation.read_block(0)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.start_nodes(&[CONTROLLER, REPLICAS[1]]);
    simulation.run_for(10 * SECOND)?;
    simulation.start_salvage(VOLUME);
    let deadline = simulation.cluster.get_time() + 30 * SECOND;
    while simulation.cluster.list_member_nodes(VOLUME) != [REPLICAS[1]] {
        assert!(simulation.cluster.get_time() < deadline, "the salvage has selected no replica");
        simulation.run_for(50 * MICROSECOND)?;
    }
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER]);
    simulation.run_for(30 * SECOND)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(100 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);

    simulation.cluster.kill_node(REPLICAS[1])?;
    salvage_volume(&mut simulation)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn recovery_without_an_unrelated_node_keeps_a_reported_replica_from_before_a_salvage() -> CheckResult
{
    let mut simulation = start_on_first_nodes(3)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.start_node(REPLICAS[1]);
    salvage_volume(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[0]]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    simulation.run_for(100 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);
    simulation.cluster.kill_node(REPLICAS[1])?;
    salvage_volume(&mut simulation)?;
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

#[test]
fn replica_from_before_a_salvage_is_rebuilt_once_its_loss_is_accepted() -> CheckResult {
    let (mut simulation, [old, _]) = return_after_salvage(2, false)?;
    let loss = get_retention(&simulation).loss.unwrap();
    simulation.execute_command(build_acceptance(loss.block_count))?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    assert!(simulation.read_block(0)? == old);
    Ok(())
}

#[test]
fn salvage_keeps_an_evicted_replica_only_if_it_is_newer_than_the_source() -> CheckResult {
    for (source, other, is_kept) in [(2, 1, true), (1, 2, false)] {
        let mut simulation = start_volume(3, 3)?;
        for index in [2, 1, 0] {
            write_durable_block(&mut simulation)?;
            simulation.cluster.kill_node(REPLICAS[index])?;
        }
        simulation.cluster.start_node(REPLICAS[source]);
        salvage_volume(&mut simulation)?;
        simulation.cluster.start_node(REPLICAS[other]);
        simulation.run_for(30 * SECOND)?;
        assert_eq!(
            simulation.cluster.list_member_nodes(VOLUME).contains(&REPLICAS[other]),
            !is_kept
        );
    }
    Ok(())
}

#[test]
fn replica_on_a_removed_node_is_not_reported_as_kept() -> CheckResult {
    let (mut simulation, _) = return_after_salvage(3, false)?;
    assert_eq!(get_retention(&simulation).disks, [simulation.cluster.get_disk(REPLICAS[0]).id]);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Remove))?;
    simulation.run_for(10 * SECOND)?;
    let VolumeInfo { state, reason, .. } = describe_volume(&mut simulation);
    assert_eq!((state, reason), (VolumeState::Healthy, None));
    Ok(())
}

#[test]
fn volume_is_degraded_while_it_keeps_a_replica_for_an_unreadable_block() -> CheckResult {
    let mut simulation = start_on_first_nodes(3)?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    damage_block(&mut simulation, REPLICAS[1], &damaged);
    simulation.run_for(200 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    let VolumeInfo { state, reason, .. } = describe_volume(&mut simulation);
    assert_eq!(state, VolumeState::Degraded);
    assert!(reason.as_ref().unwrap().contains("the replica on replica-0 is kept"), "{reason:?}");

    simulation.execute_command(build_acceptance(1))?;
    simulation.run_for(10 * SECOND)?;
    assert_eq!(describe_volume(&mut simulation).state, VolumeState::Healthy);
    Ok(())
}

#[test]
fn acceptance_does_not_cover_the_writes_that_a_later_salvage_gives_up() -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    // While this replica is stale, the manager keeps an acceptance.
    simulation.cluster.kill_node(REPLICAS[2])?;
    write_durable_block(&mut simulation)?;
    for _ in 0..2 {
        simulation.cluster.kill_node(REPLICAS[1])?;
        simulation.wait_for_members(&REPLICAS[..1])?;
        write_durable_block(&mut simulation)?;
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.cluster.start_node(REPLICAS[1]);
        salvage_volume(&mut simulation)?;
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(30 * SECOND)?;
        let loss = get_retention(&simulation).loss.unwrap();
        simulation.execute_command(build_acceptance(loss.block_count))?;
        simulation.wait_for_members(&REPLICAS[..2])?;
    }
    Ok(())
}

#[test]
fn kept_replica_joins_once_a_second_salvage_has_returned_to_its_writes() -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    write_durable_block(&mut simulation)?;
    simulation.reduce_members(&REPLICAS[..2])?;
    let expected = write_durable_block(&mut simulation)?;
    REPLICAS[..2].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    simulation.cluster.start_node(REPLICAS[2]);
    salvage_volume(&mut simulation)?;
    simulation.start_nodes(&REPLICAS[..2]);
    simulation.run_for(30 * SECOND)?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    salvage_volume(&mut simulation)?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

pub fn restart_controller(simulation: &mut Simulation, restart_count: usize) -> CheckResult {
    for _ in 0..restart_count {
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(2 * SECOND)?;
        write_durable_block(simulation)?;
    }
    Ok(())
}

/// Returns whether the newer replica is kept if it returns `restart_count` controller restarts after a salvage.
fn is_kept_after_restarts(restart_count: usize) -> CheckResult<bool> {
    let mut simulation = start_volume(2, 2)?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.start_node(REPLICAS[1]);
    salvage_volume(&mut simulation)?;
    restart_controller(&mut simulation, restart_count)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(30 * SECOND)?;
    Ok(!simulation.cluster.list_member_nodes(VOLUME).contains(&REPLICAS[0]))
}

#[test]
fn newer_replica_is_kept_while_the_history_has_its_epoch() -> CheckResult {
    assert!(is_kept_after_restarts(MAX_HISTORY_LENGTH - 1)?);
    Ok(())
}

#[test]
fn newer_replica_is_kept_after_more_takeovers_than_the_history_holds() -> CheckResult {
    for restart_count in [MAX_HISTORY_LENGTH, MAX_HISTORY_LENGTH + 8] {
        assert!(is_kept_after_restarts(restart_count)?, "the newer replica was overwritten");
    }
    Ok(())
}

#[test]
fn older_replica_is_rebuilt_after_more_takeovers_than_the_history_holds() -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    for index in [2, 1, 0] {
        write_durable_block(&mut simulation)?;
        simulation.cluster.kill_node(REPLICAS[index])?;
    }
    simulation.cluster.start_node(REPLICAS[1]);
    salvage_volume(&mut simulation)?;
    restart_controller(&mut simulation, MAX_HISTORY_LENGTH + 8)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[2]]);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    // The last write has eight parts. It was in flight during an eviction, so that eviction's empty trim follows it.
    assert_eq!(get_retention(&simulation).loss.unwrap().block_count, 8 + 1);
    Ok(())
}

/// Recovers from replica 1 while replica 0 is down with a newer write of block 0. Returns that write.
fn recover_without_newer_replica(
    simulation: &mut Simulation,
    has_backup: bool,
) -> CheckResult<Vec<u8>> {
    write_durable_block(simulation)?;
    let backup = if has_backup { back_up_metadata(simulation) } else { Default::default() };
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    let expected = write_durable_block(simulation)?;
    recover_from_second_replica(simulation, backup)?;
    Ok(expected)
}

fn recover_from_second_replica(simulation: &mut Simulation, backup: Records) -> CheckResult {
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[1]]);
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::Node(NodeId::Controller(1), NodeAction::Remove))?;
    recover_metadata(simulation, true)?;
    simulation.run_for(30 * SECOND)?;
    simulation.restore_export(VOLUME)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);
    Ok(())
}

#[test]
fn salvage_returns_the_writes_that_a_recovery_has_given_up() -> CheckResult {
    for has_backup in [true, false] {
        let mut simulation = start_on_first_nodes(2)?;
        let expected = recover_without_newer_replica(&mut simulation, has_backup)?;
        assert!(simulation.read_block(0)? != expected);
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(100 * SECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);
        let reason = describe_volume(&mut simulation).reason.unwrap_or_default();
        assert!(reason.contains("a recovery or a salvage has given up"), "{reason}");

        simulation.cluster.kill_node(REPLICAS[1])?;
        salvage_volume(&mut simulation)?;
        assert!(simulation.read_block(0)? == expected);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn replica_from_before_a_recovery_is_rebuilt_once_its_loss_is_accepted() -> CheckResult {
    let mut simulation = start_on_first_nodes(2)?;
    recover_without_newer_replica(&mut simulation, true)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(30 * SECOND)?;
    let loss = get_retention(&simulation).loss.unwrap();
    simulation.execute_command(build_acceptance(loss.block_count))?;
    simulation.wait_for_members(&REPLICAS[..2])
}

#[test]
fn replica_that_a_recovery_has_given_up_is_rebuilt_if_it_has_no_further_write() -> CheckResult {
    let mut simulation = start_on_first_nodes(2)?;
    write_durable_block(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    recover_from_second_replica(&mut simulation, backup)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.wait_for_members(&REPLICAS[..2])
}

/// No reporting node knows that the volume has moved to replica 2. An early backup has the
/// tombstone of an earlier replica there.
#[test]
fn newer_replica_of_which_a_recovery_did_not_know_is_not_overwritten() -> CheckResult {
    for (backup_delay, expected_text) in
        [(SECOND, "a recovery or a salvage"), (700 * SECOND, "`pipevol node delete-orphans`")]
    {
        let mut simulation = start_on_first_nodes(3)?;
        write_durable_block(&mut simulation)?;
        simulation.run_for(backup_delay)?;
        let backup = back_up_metadata(&simulation);
        simulation.cluster.kill_node(REPLICAS[1])?;
        simulation
            .execute_command(AdminRequest::for_attach(VOLUME, Some(NodeId::Controller(1))))?;
        simulation.run_for(100 * SECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[0], REPLICAS[2]]);
        let expected = write_durable_block(&mut simulation)?;
        recover_from_second_replica(&mut simulation, backup)?;
        simulation.cluster.start_node(REPLICAS[2]);
        simulation.run_for(100 * SECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [REPLICAS[1]]);
        let reason = describe_volume(&mut simulation).reason.unwrap_or_default();
        assert!(reason.contains(expected_text), "{reason}");

        simulation.cluster.kill_node(REPLICAS[1])?;
        salvage_volume(&mut simulation)?;
        assert!(simulation.read_block(0)? == expected);
    }
    Ok(())
}

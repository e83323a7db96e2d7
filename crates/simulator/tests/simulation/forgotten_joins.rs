//! After a recovery, a replica outside the recorded healthy set may have replaced it, and then lost writes.

use pipevol_api::UpdateVolumeRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::{Records, VolumeAction};
use pipevol_protocol::{OperationError, VolumeEventKind};
use pipevol_store::StoreTuning;
use pipevol_store::disk::FileKind;

use crate::old_metadata::{back_up_metadata, call_manager, recover_metadata};
use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum TargetFault {
    EmptyImage,
    ImageDuringRebuild,
    ImageDuringRebuildAndReboot,
    ImageBeforeJoin,
    ImageBeforeJoinAndReboot,
    PowerLoss,
}

/// Returns a volume with one member and a running rebuild, its source and target, and an earlier backup.
fn start_rebuild(
    mut inspect_idle_target: impl FnMut(&Simulation, NodeId),
) -> CheckResult<(Simulation, [NodeId; 2], Records)> {
    let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 1, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.write_stripes(4)?;
    simulation.run_for(60 * SECOND)?;
    let source = simulation.cluster.list_member_nodes(VOLUME)[0];
    let target = REPLICAS[usize::from(source == REPLICAS[0])];
    let backup = back_up_metadata(&simulation);
    inspect_idle_target(&simulation, target);
    let faults = NetworkFaults { store_request_delay: 200 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(source, faults);
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    let faults = CommitFaults { assignment_delay: 60 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    simulation.run_for(100 * MILLISECOND)?;
    Ok((simulation, [source, target], backup))
}

/// Returns once the manager has stored the join, and before the controller learns of it.
fn wait_for_join(simulation: &mut Simulation) -> CheckResult {
    let deadline = simulation.cluster.get_time() + 50 * SECOND;
    while simulation.cluster.list_member_nodes(VOLUME).len() < 2 {
        assert!(simulation.cluster.get_time() < deadline, "no join within 50 s");
        simulation.run_for(50 * MICROSECOND)?;
    }
    Ok(())
}

fn restart_from_backup(simulation: &mut Simulation, backup: Records) -> CheckResult {
    simulation.kill_all_nodes()?;
    simulation.cluster.discard_held_traffic();
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)
}

/// The target joins, the source is evicted, and no node stores either commit. `fault` then takes an
/// acknowledged write from the target, and the metadata is restored.
fn check_export_fails(fault: TargetFault) -> CheckResult {
    let mut image = None;
    let (mut simulation, [source, target], backup) = start_rebuild(|simulation, target| {
        image = Some(simulation.cluster.save_disk_image(target));
    })?;
    if fault == TargetFault::ImageDuringRebuildAndReboot {
        // Until the target's first sync, the reboot leaves an empty store for some random choices.
        simulation.run_for(200 * MILLISECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [source]);
    }
    if matches!(fault, TargetFault::ImageDuringRebuild | TargetFault::ImageDuringRebuildAndReboot) {
        image = Some(simulation.cluster.save_disk_image(target));
    }
    wait_for_join(&mut simulation)?;
    if matches!(fault, TargetFault::ImageBeforeJoin | TargetFault::ImageBeforeJoinAndReboot) {
        image = Some(simulation.cluster.save_disk_image(target));
    }
    simulation.cluster.kill_node(source)?;
    let is_durable = fault != TargetFault::PowerLoss;
    let faults = DiskFaults { stalls_all_requests: !is_durable, ..Default::default() };
    simulation.cluster.set_disk_faults(target, faults);
    simulation.wait_for_members(&[target])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable });
    simulation.wait_for_replies()?;
    simulation.cluster.kill_node(CONTROLLER)?;
    match fault {
        TargetFault::PowerLoss => simulation.cluster.cut_power(target)?,
        _ => simulation.cluster.restore_disk(target, image.unwrap())?,
    }
    if matches!(
        fault,
        TargetFault::ImageDuringRebuildAndReboot | TargetFault::ImageBeforeJoinAndReboot
    ) {
        simulation.cluster.cut_power(target)?;
    }
    simulation.cluster.set_errors_forbidden(false);
    restart_from_backup(&mut simulation, backup)?;

    let plan = call_manager(&mut simulation, |manager, now| manager.get_recovery_plan(now, None))?;
    let has_loss = plan.unwrap().volumes[0].loss.is_some();
    recover_metadata(&mut simulation, has_loss)?;
    simulation.run_for(10 * SECOND)?;
    let result = simulation.execute_request(build_read(0))?;
    assert_eq!(result.err(), Some(OperationError::Revoked));
    // A reboot clears the witness that exposes an old image.
    let is_exposed = matches!(
        fault,
        TargetFault::EmptyImage | TargetFault::ImageDuringRebuild | TargetFault::ImageBeforeJoin
    );
    assert_eq!(has_loss, is_exposed);
    Ok(())
}

#[test]
fn recovery_lists_a_loss_if_a_placed_replica_has_no_store() -> CheckResult {
    check_export_fails(TargetFault::EmptyImage)
}

#[test]
fn export_fails_if_a_replica_that_may_have_joined_returns_as_an_image_of_its_rebuild() -> CheckResult
{
    check_export_fails(TargetFault::ImageDuringRebuild)
}

#[test]
fn export_fails_if_a_replica_that_may_have_joined_returns_as_a_complete_image() -> CheckResult {
    check_export_fails(TargetFault::ImageBeforeJoin)
}

#[test]
fn export_fails_if_such_an_image_returns_after_a_reboot() -> CheckResult {
    check_export_fails(TargetFault::ImageBeforeJoinAndReboot)
}

#[test]
fn export_fails_if_an_image_of_a_rebuild_returns_after_a_reboot() -> CheckResult {
    check_export_fails(TargetFault::ImageDuringRebuildAndReboot)
}

#[test]
fn export_fails_if_a_replica_that_may_have_joined_has_lost_power() -> CheckResult {
    check_export_fails(TargetFault::PowerLoss)
}

#[test]
fn export_survives_a_recovery_during_a_rebuild_or_its_join() -> CheckResult {
    for has_joined in [false, true] {
        let (mut simulation, _, backup) = start_rebuild(|_, _| {})?;
        if has_joined {
            wait_for_join(&mut simulation)?;
        }
        restart_from_backup(&mut simulation, backup)?;
        recover_metadata(&mut simulation, false)?;
        simulation.run_for(10 * SECOND)?;
        simulation.read_block(0)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

/// An evicted replica joins again, the other member is evicted, and that stores neither commit. After a
/// flushed write, the replica's log is cut back to its eviction, or its disk returns as an image of that time.
/// It then reboots, and answers the first takeover after the recovery late.
fn check_export_fails_after_rejoin(restores_image: bool) -> CheckResult {
    // The journal or a checkpoint would be another copy of the newer record.
    let store_tuning = StoreTuning::default().with_journal(false);
    let config = ClusterConfig { replica_node_count: 2, store_tuning, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    let (source, target) = (REPLICAS[0], REPLICAS[1]);
    write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(target)?;
    write_durable_block(&mut simulation)?;
    simulation.wait_for_members(&[source])?;
    simulation.run_for(SECOND)?;
    let (backup, image) =
        (back_up_metadata(&simulation), simulation.cluster.save_disk_image(target));
    let old_files = simulation.cluster.get_disk(target).files.clone();
    let faults = NetworkFaults { store_request_delay: 10 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(source, faults);
    simulation.cluster.start_node(target);
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    let faults = CommitFaults { assignment_delay: 600 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    wait_for_join(&mut simulation)?;
    simulation.cluster.kill_node(source)?;
    simulation.wait_for_members(&[target])?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.cut_power(target)?;
    if restores_image {
        simulation.cluster.restore_disk(target, image)?;
        simulation.cluster.cut_power(target)?;
    } else {
        let files = simulation.cluster.get_disk(target).files.clone();
        let logs = files.list_files(FIRST_SHARD).into_iter().map(|info| info.file);
        for file in logs.filter(|file| file.kind == FileKind::Log) {
            let [old_bytes, bytes] = [&old_files, &files]
                .map(|files| files.read_file(FIRST_SHARD, file).unwrap_or_default());
            let common_bytes = old_bytes.iter().zip(&bytes).take_while(|(old, new)| old == new);
            let damage = Damage::Truncate { size_bytes: common_bytes.count() as u64 };
            simulation.cluster.damage_file(target, FIRST_SHARD, file, damage);
        }
    }
    simulation.cluster.set_errors_forbidden(false);
    restart_from_backup(&mut simulation, backup)?;

    simulation.cluster.cut_one_way(CONTROLLER, target);
    let plan = call_manager(&mut simulation, |manager, now| manager.get_recovery_plan(now, None))?;
    recover_metadata(&mut simulation, plan.unwrap().volumes[0].loss.is_some())?;
    simulation.run_for(20 * SECOND)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(20 * SECOND)?;
    assert_eq!(simulation.execute_request(build_read(0))?.err(), Some(OperationError::Revoked));
    Ok(())
}

#[test]
fn export_fails_if_log_damage_hides_that_an_evicted_replica_has_joined_again() -> CheckResult {
    check_export_fails_after_rejoin(false)
}

/// See `journal/bugs/forgotten-join-loses-writes.md`.
#[test]
#[should_panic(expected = "which is stale or foreign")]
fn export_fails_if_an_image_of_an_earlier_eviction_returns_after_a_reboot() {
    check_export_fails_after_rejoin(true).unwrap();
}

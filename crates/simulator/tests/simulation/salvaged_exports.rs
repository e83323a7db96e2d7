//! Which exports a salvage fails.

use pipevol_checker::Request;
use pipevol_manager::rules::{Records, SnapshotAction, VolumeAction};

use crate::old_metadata::recover_metadata;
use crate::support::*;

#[test]
fn salvage_distrusts_the_boot_id_of_a_writer_from_old_metadata() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    // A marked backup would start a recovery, which lists the loss and fails the export itself.
    let backup = simulation.cluster.get_metadata().clone();
    let images = REPLICAS.map(|node| (node, simulation.cluster.save_disk_image(node)));
    // The client of the next boot writes in an epoch that the controller node does not store.
    simulation.cluster.cut_power(CONTROLLER)?;
    let faults = CommitFaults { assignment_delay: 20 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(SECOND)?;
    write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    for (node, image) in images {
        simulation.cluster.restore_disk(node, image)?;
    }
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    replace_revoked_export(&mut simulation)
}

#[test]
fn salvage_of_a_recovery_keeps_an_export_that_was_attached_afterwards() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    write_durable_block(&mut simulation)?;
    // The controller node then stores watermarks that expose the stale replicas.
    simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
    simulation.run_for(2 * SECOND)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[0], REPLICAS[1]]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(10 * SECOND)?;
    // The salvage waits for this replica until the export is replaced.
    let cut = (CONTROLLER, REPLICAS[0]);
    simulation.cluster.cut_one_way(cut.0, cut.1);
    recover_metadata(&mut simulation, true)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, None));
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.get_membership(VOLUME).salvage_count, 0);
    simulation.cluster.remove_cuts(&[cut]);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.get_membership(VOLUME).salvage_count, 1);
    assert_eq!(simulation.execute_request(Request::Flush)?.err(), None);
    Ok(())
}

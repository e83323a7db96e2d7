//! When a member with a faulty disk delays a takeover.

use pipevol_checker::Request;
use pipevol_manager::rules::NodeAction;
use pipevol_replication::STRIPE_BYTES;

use crate::support::*;

#[test]
fn lagging_member_on_a_full_disk_is_evicted_by_the_takeover() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.pause_node(REPLICAS[0]);
    let (offset, length) = (STRIPE_BYTES, 3 * STRIPE_BYTES);
    simulation.submit_request(Request::Write { offset, length, is_durable: false });
    simulation.run_for(100 * MILLISECOND)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.fill_disk(REPLICAS[0]);
    simulation.start_nodes(&[REPLICAS[0], CONTROLLER]);
    simulation.wait_for_members(&REPLICAS[1..])?;
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}

#[test]
fn takeover_waits_for_a_member_with_a_disk_error_until_it_opens_or_is_removed() -> CheckResult {
    for is_removed in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.cut_all_power()?;
        let faults = DiskFaults { read_error_probability: 1.0, ..Default::default() };
        simulation.cluster.set_disk_faults(REPLICAS[0], faults);
        simulation.start_nodes(&simulation.cluster.list_nodes());
        simulation.assert_unavailable()?;
        if is_removed {
            simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Remove))?;
        } else {
            simulation.cluster.kill_node(REPLICAS[0])?;
            simulation.cluster.remove_all_faults();
        }
        assert_eq!(simulation.read_block(0)?, expected);
        assert_eq!(simulation.get_eviction_count(), u64::from(is_removed));
        if !is_removed {
            simulation.check_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn proven_member_that_opens_after_a_disk_error_keeps_the_export() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    [CONTROLLER, REPLICAS[0]]
        .into_iter()
        .try_for_each(|node| simulation.cluster.kill_node(node))?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.cut_power(*node))?;
    let faults = DiskFaults { read_error_probability: 1.0, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    simulation.start_nodes(&simulation.cluster.list_nodes());
    simulation.run_for(10 * SECOND)?;
    assert!(!simulation.cluster.get_membership(VOLUME).may_lack_writes);
    simulation
        .cluster
        .set_commit_faults(CommitFaults { lost_reply_probability: 1.0, ..Default::default() });
    simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults::default());
    simulation.run_for(SECOND)?;
    simulation.cluster.remove_all_faults();
    simulation.read_block(0)?;
    simulation.check_recovery()
}

#[test]
fn proven_member_that_opens_during_the_commit_of_a_possible_loss_keeps_the_export() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    [CONTROLLER, REPLICAS[0]]
        .into_iter()
        .try_for_each(|node| simulation.cluster.kill_node(node))?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.cut_power(*node))?;
    // Its disk is unmounted, so the takeover does not wait for it.
    let image = simulation.cluster.save_disk_image(REPLICAS[0]);
    simulation.cluster.wipe_disk(REPLICAS[0])?;
    simulation.start_nodes(&[CONTROLLER, REPLICAS[0], REPLICAS[1]]);
    simulation.run_for(10 * SECOND)?;
    simulation
        .cluster
        .set_commit_faults(CommitFaults { lost_reply_probability: 1.0, ..Default::default() });
    simulation.cluster.start_node(REPLICAS[2]);
    simulation.wait_until(10 * SECOND, "a possible loss", |simulation| {
        simulation.cluster.get_membership(VOLUME).may_lack_writes
    })?;
    simulation.cluster.restore_disk(REPLICAS[0], image)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(5 * SECOND)?;
    simulation.cluster.remove_all_faults();
    assert_reaches_path("late member proves that it has every acknowledged write", || {
        simulation.read_block(0).map(drop)
    })?;
    simulation.check_recovery()
}

//! The target of a rebuild fetches its blocks from the members, and the controller relays only what it cannot.

use pipevol_protocol::VolumeEventKind;

use crate::copy_budget::{
    BLOCK_INTERVAL, VOLUME_BLOCK_COUNT, limit_link, start_full_volume, start_third_copy,
};
use crate::rebuild::damage_block;
use crate::support::*;

const BLOCK_COUNT: u64 = VOLUME_BLOCK_COUNT as u64;

/// Also checks that the rebuild has needed one attempt, and has cost no member.
fn wait_for_identical_copy(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_for_members(&REPLICAS)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildStarted), 1);
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.wait_for_replies()?;
    simulation.cluster.check_identical_replicas(VOLUME)
}

#[test]
fn blocks_bypass_the_controller_unless_a_node_has_the_previous_release() -> CheckResult {
    for old_nodes in [&[][..], &[CONTROLLER], &REPLICAS] {
        let (mut simulation, ..) = start_full_volume(2, |config| {
            config.old_nodes = OldNodes(old_nodes.iter().map(|node| (*node, u32::MAX)).collect());
        })?;
        start_third_copy(&mut simulation)?;
        wait_for_identical_copy(&mut simulation)?;
        let expected_count = if old_nodes.is_empty() { 0 } else { BLOCK_COUNT };
        assert_eq!(simulation.cluster.count_relayed_blocks(), expected_count);
    }
    Ok(())
}

#[test]
fn rebuild_does_not_wait_for_replicas_that_cannot_reach_each_other() -> CheckResult {
    let (mut simulation, members, target) = start_full_volume(2, |_| {})?;
    members.into_iter().for_each(|member| simulation.cluster.cut_one_way(target, member));
    start_third_copy(&mut simulation)?;
    let started_at = simulation.cluster.get_time();
    wait_for_identical_copy(&mut simulation)?;
    assert!(simulation.cluster.get_time() < started_at + SECOND);
    assert_eq!(simulation.cluster.count_relayed_blocks(), BLOCK_COUNT);
    Ok(())
}

#[test]
fn controller_relays_the_rest_of_a_copy_whose_direct_path_fails() -> CheckResult {
    let (mut simulation, members, target) = start_full_volume(2, |_| {})?;
    limit_link(&mut simulation, target, BLOCK_INTERVAL);
    start_third_copy(&mut simulation)?;
    simulation.run_with_load(BLOCK_INTERVAL * VOLUME_BLOCK_COUNT / 4)?;
    members.into_iter().for_each(|member| simulation.cluster.cut_one_way(member, target));
    assert_reaches_path("source of a fetch has timed out", || {
        simulation.run_with_load(SECOND)?;
        wait_for_identical_copy(&mut simulation)
    })?;
    assert!((BLOCK_COUNT / 2..BLOCK_COUNT).contains(&simulation.cluster.count_relayed_blocks()));
    Ok(())
}

#[test]
fn block_that_is_damaged_on_the_fetched_source_is_relayed_from_the_other() -> CheckResult {
    let mut relayed_count = 0;
    for index in 0..2 {
        let (mut simulation, members, target) = start_full_volume(2, |_| {})?;
        simulation.execute_request(build_write(4000))?.unwrap();
        let expected = simulation.read_block(4000)?;
        simulation.run_for(2 * SECOND)?;
        damage_block(&mut simulation, members[index], &expected);
        start_third_copy(&mut simulation)?;
        simulation.wait_for_members(&REPLICAS)?;
        relayed_count += simulation.cluster.count_relayed_blocks();
        simulation.reduce_members(&[target])?;
        assert!(simulation.read_block(4000)? == expected);
    }
    assert_eq!(relayed_count, 1);
    Ok(())
}

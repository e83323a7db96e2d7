//! Disks that are equally slow evict no member in a takeover, and let a rebuild finish.

use std::time::Duration;

use crate::erasure::start_volume;
use crate::support::*;

/// An open or a sync of a store is a series of disk operations, and then takes over 5 s.
const LATENCIES: [Duration; 2] = [Duration::from_millis(700), Duration::from_millis(1000)];

fn delay_every_disk(simulation: &mut Simulation, constant_latency: Duration) {
    for node in REPLICAS {
        let faults = DiskFaults { constant_latency, ..Default::default() };
        simulation.cluster.set_disk_faults(node, faults);
    }
}

fn check_takeover(latency: Duration) -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    let expected = write_durable_block(&mut simulation)?;
    delay_every_disk(&mut simulation, latency);
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(90 * SECOND)?;
    let eviction_count = simulation.cluster.get_membership(VOLUME).eviction_count;
    assert_eq!(eviction_count, 0, "the takeover has evicted a member");
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn takeover_keeps_members_whose_disks_are_equally_slow() -> CheckResult {
    LATENCIES.into_iter().try_for_each(check_takeover)
}

/// See `journal/bugs/slow-disks-in-takeover.md`.
#[test]
#[should_panic(expected = "the takeover has evicted a member")]
fn takeover_keeps_members_whose_opens_time_out_repeatedly() {
    // Whether one latency shows the bug depends on a few milliseconds of the stores' maintenance.
    (2000..2500).step_by(100).map(Duration::from_millis).try_for_each(check_takeover).unwrap();
}

#[test]
fn takeover_keeps_members_that_return_together_after_a_long_partition() -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.cut_one_way(CONTROLLER, node));
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(60 * SECOND)?;
    for node in REPLICAS {
        simulation.cluster.remove_cuts(&[(CONTROLLER, node)]);
        simulation.run_for(300 * MILLISECOND)?;
    }
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.get_membership(VOLUME).eviction_count, 0);
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn rebuild_finishes_on_a_disk_that_is_as_slow_as_the_members() -> CheckResult {
    for latency in LATENCIES {
        let mut simulation = start_volume(3, 3)?;
        simulation.cluster.pause_node(REPLICAS[2]);
        simulation.execute_request(build_write(0))?.expect("the write succeeds");
        simulation.wait_for_members(&REPLICAS[..2])?;
        delay_every_disk(&mut simulation, latency);
        simulation.cluster.start_node(REPLICAS[2]);
        simulation.run_for(120 * SECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);
    }
    Ok(())
}

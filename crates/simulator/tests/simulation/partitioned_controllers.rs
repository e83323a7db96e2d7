//! A controller that loses two members waits before it continues with one copy, if others reach those members.

use std::time::Duration;

use pipevol_protocol::{View, VolumeId};

use crate::support::*;

const WITNESS_VOLUME: VolumeId = VolumeId(2);
const CUTS: [(NodeId, NodeId); 2] = [(CONTROLLER, REPLICAS[0]), (CONTROLLER, REPLICAS[1])];

/// [`OTHER_CONTROLLER`] has a volume on the same replica nodes.
fn start_two_volumes() -> CheckResult<Simulation> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.create_volume(WITNESS_VOLUME, VolumeConfig::default())?;
    let client = simulation.find_client(WITNESS_VOLUME, View::Head).expect("it is attached");
    assert_eq!(client.node, OTHER_CONTROLLER);
    simulation.run_for(3 * SECOND)?;
    Ok(simulation)
}

fn cut_links(simulation: &mut Simulation) {
    CUTS.into_iter().for_each(|(from, to)| simulation.cluster.cut_one_way(from, to));
}

fn count_members(simulation: &Simulation) -> usize {
    simulation.cluster.list_member_nodes(VOLUME).len()
}

fn time_write(simulation: &mut Simulation) -> CheckResult<Duration> {
    let started_at = simulation.cluster.get_time();
    simulation.execute_request(build_write(0))?.expect("the write succeeds");
    Ok(simulation.cluster.get_time() - started_at)
}

#[test]
fn controller_that_is_cut_off_continues_with_one_copy_at_half_of_the_io_timeout() -> CheckResult {
    let mut simulation = start_two_volumes()?;
    cut_links(&mut simulation);
    let latency = time_write(&mut simulation)?;
    assert!((14 * SECOND..16 * SECOND).contains(&latency), "the write took {latency:?}");
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[2..]);
    simulation.check_recovery()
}

#[test]
fn shorter_partition_of_a_controller_leaves_two_copies() -> CheckResult {
    let mut simulation = start_two_volumes()?;
    cut_links(&mut simulation);
    simulation.submit_request(build_write(0));
    simulation.run_for(12 * SECOND)?;
    let reason = simulation.cluster.get_volume_status(VOLUME).and_then(|status| status.reason);
    assert!(reason.as_ref().is_some_and(|text| text.contains("other controllers")), "{reason:?}");
    simulation.cluster.remove_cuts(&CUTS);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    assert_eq!((count_members(&simulation), simulation.get_eviction_count()), (3, 1));
    simulation.check_recovery()
}

#[test]
fn takeover_during_a_short_partition_keeps_every_member() -> CheckResult {
    let mut simulation = start_two_volumes()?;
    simulation.cluster.kill_node(CONTROLLER)?;
    cut_links(&mut simulation);
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(count_members(&simulation), 3);
    simulation.cluster.remove_cuts(&CUTS);
    assert!(time_write(&mut simulation)? < 2 * SECOND);
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn second_partition_has_its_own_wait_if_the_volume_has_served_meanwhile() -> CheckResult {
    let mut simulation = start_two_volumes()?;
    cut_links(&mut simulation);
    simulation.submit_request(build_write(0));
    simulation.run_for(8 * SECOND)?;
    simulation.cluster.remove_cuts(&CUTS);
    simulation.run_for(10 * SECOND)?;
    simulation.write_stripes(2)?;
    cut_links(&mut simulation);
    let latency = time_write(&mut simulation)?;
    assert!((14 * SECOND..16 * SECOND).contains(&latency), "the write took {latency:?}");
    simulation.check_recovery()
}

#[test]
fn link_that_opens_and_hangs_again_does_not_extend_the_wait() -> CheckResult {
    let mut simulation = start_two_volumes()?;
    // The witness is idle, and its pings still pass.
    let faults = NetworkFaults { store_request_delay: 100 * SECOND, ..Default::default() };
    REPLICAS[..2].iter().for_each(|node| simulation.cluster.set_network_faults(*node, faults));
    assert_reaches_path("commit waits, because other controllers reach its removed member", || {
        let latency = time_write(&mut simulation)?;
        assert!(latency < 18 * SECOND, "the write took {latency:?}");
        Ok(())
    })
}

#[test]
fn members_that_have_really_failed_are_evicted_without_a_wait() -> CheckResult {
    for (has_power_loss, limit) in [(false, SECOND), (true, 6 * SECOND)] {
        let mut simulation = start_two_volumes()?;
        for node in &REPLICAS[..2] {
            match has_power_loss {
                true => simulation.cluster.cut_power(*node)?,
                false => simulation.cluster.kill_node(*node)?,
            }
        }
        let latency = time_write(&mut simulation)?;
        assert!(latency < limit, "the write took {latency:?}");
        assert_eq!(count_members(&simulation), 1);
    }
    Ok(())
}

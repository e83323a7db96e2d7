//! Which replicas the first takeover after a metadata recovery waits for.

use pipevol_protocol::{VolumeEventKind, VolumeState};

use crate::old_metadata::{back_up_metadata, recover_metadata};
use crate::support::*;

/// Evicts replica 2, and recovers the metadata while only the manager reaches that replica.
fn recover_without_evicted_replica(
    is_killed: bool,
    starts_return: bool,
) -> CheckResult<(Simulation, Vec<u8>)> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    if is_killed {
        simulation.cluster.kill_node(REPLICAS[2])?;
    } else {
        // It receives the record of its eviction, and the controller does not open it again.
        simulation.cluster.cut_one_way(REPLICAS[2], CONTROLLER);
    }
    let expected = write_durable_block(&mut simulation)?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.run_for(SECOND)?;
    let backup = back_up_metadata(&simulation);
    if starts_return && !is_killed {
        // The learner is promoted, and its join has an unknown outcome.
        simulation.cluster.kill_node(NodeId::Manager)?;
        simulation.cluster.remove_cuts(&[(REPLICAS[2], CONTROLLER)]);
        simulation.run_for(3 * SECOND)?;
    } else if starts_return {
        simulation.cluster.start_node(REPLICAS[2]);
        simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
        simulation.cluster.kill_node(NodeId::Manager)?;
        simulation.run_for(3 * SECOND)?;
    }
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.cut_one_way(CONTROLLER, REPLICAS[2]);
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[2]]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    simulation.run_for(10 * SECOND)?;
    Ok((simulation, expected))
}

#[test]
fn recovered_volume_serves_without_a_replica_that_has_not_returned_since_its_eviction()
-> CheckResult {
    for is_killed in [true, false] {
        let (mut simulation, expected) = recover_without_evicted_replica(is_killed, false)?;
        assert_eq!(simulation.get_state(), Some(VolumeState::Degraded));
        assert!(simulation.read_block(0)? == expected);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn recovered_volume_waits_for_an_evicted_replica_that_may_have_joined_again() -> CheckResult {
    for is_killed in [true, false] {
        let (mut simulation, _) = recover_without_evicted_replica(is_killed, true)?;
        simulation.assert_unavailable()?;
        simulation.check_recovery()?;
    }
    Ok(())
}

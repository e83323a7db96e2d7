//! A clone never lacks a block that a stale replica restores in its source.

use pipevol_protocol::{Output, View};

use crate::erasure::start_volume;
use crate::rebuild::damage_block;
use crate::support::*;

fn read_cloned_block(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    simulation.execute_command(AdminRequest::for_attach(CLONE, None))?;
    match simulation.execute_requests(CLONE, View::Head, &[build_read(0)])?.pop() {
        Some(Ok(Output::Data(buffers))) => Ok(buffers.concat()),
        result => panic!("the read of the clone returned {result:?}"),
    }
}

#[test]
fn clone_is_refused_until_a_stale_replica_has_restored_a_bad_block() -> CheckResult {
    for is_evicted_before_clone in [true, false] {
        let mut simulation = start_volume(2, 2)?;
        let expected = write_durable_block(&mut simulation)?;
        let request = prepare_clone(&mut simulation)?;
        simulation.run_for(2 * SECOND)?;
        damage_block(&mut simulation, REPLICAS[0], &expected);
        simulation.cluster.pause_node(REPLICAS[1]);
        if is_evicted_before_clone {
            simulation.wait_for_members(&REPLICAS[..1])?;
        }
        let error = simulation.execute_admin_request(request.clone())?.unwrap_err();
        assert!(error.message.contains("unreadable blocks"), "{error}");

        simulation.cluster.start_node(REPLICAS[1]);
        simulation.run_for(60 * SECOND)?;
        simulation.wait_for_members(&REPLICAS[..2])?;
        simulation.execute_command(request)?;
        assert!(read_cloned_block(&mut simulation)? == expected);
    }
    Ok(())
}

#[test]
fn degraded_volume_without_a_bad_block_is_cloned() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    let expected = write_durable_block(&mut simulation)?;
    let request = prepare_clone(&mut simulation)?;
    simulation.cluster.pause_node(REPLICAS[1]);
    simulation.execute_command(request)?;
    assert!(read_cloned_block(&mut simulation)? == expected);
    Ok(())
}

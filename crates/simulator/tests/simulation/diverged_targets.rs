//! A replica whose contents contradict its position does not join as it is.

use crate::erasure::start_volume;
use crate::support::*;

/// Each call gives the stores the same identity and position. Replica 1 is then down and evicted.
fn write_block_and_evict(block: u64) -> CheckResult<Simulation> {
    let mut simulation = start_volume(2, 2)?;
    write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(block))?.expect("the write succeeds");
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    Ok(simulation)
}

#[test]
fn target_that_differs_outside_its_missed_writes_is_compared_in_full() -> CheckResult {
    // Block 1 is in the sample that the check reads, and block 200 is not.
    let image = write_block_and_evict(1)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_evict(200)?;
    let expected = [simulation.read_block(1)?, simulation.read_block(200)?];
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    assert!([simulation.read_block(1)?, simulation.read_block(200)?] == expected);
    Ok(())
}

/// See `journal/bug-diverged-target-joins.md`.
#[test]
#[should_panic(expected = "the diverged target has joined")]
fn target_that_differs_only_outside_the_sample_is_compared_in_full() {
    let run_scenario = || -> CheckResult<_> {
        let image = write_block_and_evict(199)?.cluster.save_disk_image(REPLICAS[1]);
        let mut simulation = write_block_and_evict(200)?;
        simulation.cluster.restore_disk(REPLICAS[1], image)?;
        simulation.cluster.start_node(REPLICAS[1]);
        simulation.wait_for_members(&REPLICAS[..2])?;
        Ok(simulation)
    };
    let comparison = run_scenario().unwrap().cluster.check_identical_replicas(VOLUME);
    comparison.expect("the diverged target has joined");
}

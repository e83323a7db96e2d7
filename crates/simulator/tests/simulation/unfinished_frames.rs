//! An old image whose journal has an acknowledged record without its data.

use pipevol_checker::Request;

use crate::support::*;

/// Replica 0 acknowledges a write from its staging ring, and crashes while it writes the journal's frame.
fn restore_image_from_before_the_replay(seed: u64) -> CheckResult {
    let (config, node) = (ClusterConfig { seed, ..Default::default() }, REPLICAS[0]);
    let mut simulation =
        start_empty_volume(config, VolumeConfig { shard_count: 1, ..Default::default() })?;
    write_durable_block(&mut simulation)?;
    simulation.run_for(5 * SECOND)?;
    simulation
        .cluster
        .set_disk_faults(node, DiskFaults { stalls_syncs: true, ..Default::default() });
    simulation.execute_request(build_write(0))?.unwrap();
    let expected = simulation.read_block(0)?;
    simulation.submit_request(Request::Flush);
    simulation.run_for(MILLISECOND)?;
    // It is not evicted while no other member answers.
    REPLICAS[1..].iter().for_each(|other| simulation.cluster.pause_node(*other));
    simulation.cluster.kill_node(node)?;
    simulation.cluster.set_disk_faults(node, DiskFaults::default());
    let image = simulation.cluster.save_disk_image(node);
    simulation.cluster.start_node(node);
    simulation.run_for(SECOND)?;
    simulation.cluster.restore_disk(node, image)?;
    simulation.cluster.start_node(node);
    simulation.run_for(SECOND)?;
    simulation.start_nodes(&REPLICAS);
    for _ in 0..10 {
        assert_eq!(simulation.read_block(0)?, expected);
    }
    simulation.check_recovery()
}

#[test]
fn block_of_an_unfinished_frame_in_an_old_image_is_repaired() -> CheckResult {
    assert_reaches_path("disk has a witnessed record without its data", || {
        (0..32).try_for_each(restore_image_from_before_the_replay)
    })
}

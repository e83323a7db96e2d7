//! A removed node counts toward nothing, even while it runs.

use pipevol_manager::rules::NodeAction;

use crate::support::*;

#[test]
fn removed_node_never_becomes_the_only_member() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let mut simulation =
        start_empty_volume(config, VolumeConfig { replica_count: 2, ..Default::default() })?;
    write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.pause_node(REPLICAS[1]);
    let completion_count = simulation.cluster.list_completions().len();
    simulation.submit_request(build_write(0));
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Remove))?;
    simulation.run_for(12 * SECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count);

    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&[REPLICAS[1]])?;
    simulation.wait_for_replies()
}

//! Members whose fault comes and goes.

use crate::support::*;

#[test]
fn replica_with_repeated_short_pauses_stays_out_until_they_end() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    for _ in 0..200 {
        simulation.cluster.pause_node(REPLICAS[0]);
        simulation.submit_request(build_read(0));
        simulation.run_for(250 * MILLISECOND)?;
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(10 * MILLISECOND)?;
    }
    let eviction_count = simulation.get_eviction_count();
    assert!((1..=2).contains(&eviction_count), "{eviction_count} evictions");
    simulation.wait_for_members(&REPLICAS)?;
    simulation.check_recovery()
}

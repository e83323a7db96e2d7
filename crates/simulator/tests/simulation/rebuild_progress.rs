//! Neither a client's requests nor a replica's history hold up a rebuild that the volume needs.

use pipevol_checker::Request;
use pipevol_protocol::{VolumeEventKind, VolumeState};

use crate::support::*;

#[test]
fn rebuild_finishes_beside_repeated_trims_of_a_block_in_a_snapshot() -> CheckResult {
    for alternates_writes in [false, true] {
        let config = ClusterConfig { inspection_probability: 0.0, ..Default::default() };
        let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
        simulation.write_stripes(1)?;
        let snapshot = create_attached_snapshot(&mut simulation, "first")?;
        simulation.cluster.wipe_disk(REPLICAS[0])?;
        simulation.wait_for_members(&REPLICAS[1..])?;
        for node in &REPLICAS[1..] {
            let faults = DiskFaults { extra_latency: 20 * MILLISECOND, ..Default::default() };
            simulation.cluster.set_disk_faults(*node, faults);
        }
        simulation.run_for(SECOND)?;
        simulation.cluster.start_node(REPLICAS[0]);
        let deadline = simulation.cluster.get_time() + 10 * SECOND;
        while simulation.get_state() != Some(VolumeState::Healthy) {
            assert!(simulation.cluster.get_time() < deadline, "the rebuild exceeds 10 s");
            if alternates_writes {
                simulation.submit_request(build_write(0));
            }
            simulation.run_for(2 * MILLISECOND)?;
            let trim = Request::Zero { offset: 0, length: BLOCK_BYTES, is_durable: false };
            simulation.submit_request(trim);
            simulation.run_for(2 * MILLISECOND)?;
        }
        simulation.wait_for_replies()?;
        simulation.reduce_members(&REPLICAS[..1])?;
        assert!(simulation.read_block(0)? == [0; BLOCK_BYTES as usize]);
        assert!(simulation.read_regions(VOLUME, snapshot)?.iter().all(Result::is_ok));
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn flapping_replica_is_rebuilt_without_delay_while_writes_wait_for_it() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let volume = VolumeConfig { replica_count: 2, min_replica_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    for crash_count in 1..=8 {
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.wait_for_event(VolumeEventKind::ReplicaEvicted)?;
        simulation.cluster.start_node(REPLICAS[0]);
        let started_at = simulation.cluster.get_time();
        simulation.execute_request(build_write(0))?.unwrap();
        let latency = simulation.cluster.get_time() - started_at;
        assert!(latency < 3 * SECOND, "the write after crash {crash_count} took {latency:?}");
    }
    simulation.check_recovery()
}

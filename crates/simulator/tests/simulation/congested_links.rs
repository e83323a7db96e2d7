//! A member whose disk hangs while a burst of writes congests the link of the other member.

use bytes::Bytes;
use pipevol_checker::Request;
use pipevol_protocol::Operation;

use crate::support::*;

/// Each write needs 35 ms on the congested link, and the other member's disk hangs 1 s into the burst.
fn check_hung_disk_is_evicted(write_count: u64) -> CheckResult {
    let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let (congested_node, hung_node) = (members[0], members[1]);
    let faults = NetworkFaults { mutation_interval: 35 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(congested_node, faults);
    let (client, data) = (simulation.get_client(), Bytes::from(vec![1; BLOCK_BYTES as usize]));
    for offset in (0..write_count).map(|block| block * BLOCK_BYTES) {
        let write = Operation::Write { offset, data: data.clone(), is_durable: false };
        simulation.cluster.submit_unchecked_operation(&client, write);
    }
    simulation.run_for(SECOND)?;
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(hung_node, faults);
    simulation.run_for(9 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    assert!(members.contains(&congested_node), "the working member was evicted: {members:?}");

    simulation.execute_request(build_write(write_count))?.expect("the write succeeds");
    simulation.execute_request(Request::Flush)?.expect("the flush succeeds");
    assert!(!simulation.cluster.list_member_nodes(VOLUME).contains(&hung_node));
    Ok(())
}

#[test]
fn hung_disk_is_evicted_after_a_burst_of_3_seconds() -> CheckResult {
    check_hung_disk_is_evicted(85)
}

/// Open: see journal/bugs/congested-member-evicted-for-hung-disk.md.
#[test]
#[should_panic(expected = "the working member was evicted")]
fn hung_disk_is_evicted_after_a_burst_of_9_seconds() {
    check_hung_disk_is_evicted(256).unwrap();
}

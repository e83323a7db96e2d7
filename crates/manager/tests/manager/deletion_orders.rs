//! An order to delete the store of a live volume does not outlast the state that permitted it.

use pipevol_api::DiskFault;

use crate::fleet::Fleet;

#[test]
fn store_on_a_recovered_disk_is_kept_until_its_volume_is_healthy() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 2).unwrap();
    let faulty_node = fleet.list_replica_nodes("db").remove(0);
    fleet.get_node_mut(&faulty_node).report.disks[0].fault = Some(DiskFault::Missing);
    fleet.run_seconds(40);
    let members = fleet.list_replica_nodes("db");
    assert!(!members.contains(&faulty_node));
    members.iter().for_each(|node| fleet.stop_node(node));
    fleet.run_seconds(10);

    fleet.get_node_mut(&faulty_node).report.disks[0].fault = None;
    fleet.run_seconds(30);
    assert_eq!(fleet.count_stores(&faulty_node), 1);

    members.iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(40);
    assert_eq!(fleet.count_stores(&faulty_node), 0);
    fleet.assert_converged();
}

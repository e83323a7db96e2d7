//! An order to delete the store of a live volume does not outlast the state that permitted it.

use pipevol_api::{DiskFault, ReplicaDeletion, UpdateVolumeRequest};
use pipevol_manager::rules::{Operation, VolumeAction};
use pipevol_protocol::CommitOutcome;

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

fn submit_replica_count(fleet: &mut Fleet, replica_count: u8) {
    let request = UpdateVolumeRequest { replica_count: Some(replica_count), ..Default::default() };
    let action = VolumeAction::Update(request);
    fleet.submit_operation(Operation::Volume { volume: "db".into(), action }).unwrap();
}

/// Lowers the replica count of a new volume from 3 to 2. Returns the node that has just got an order.
fn deliver_deletion_order(fleet: &mut Fleet) -> (String, ReplicaDeletion) {
    fleet.create_volume("db", 3).unwrap();
    submit_replica_count(fleet, 2);
    for _ in 0..40 {
        fleet.run_step();
        for (name, node) in &fleet.nodes {
            if let Some(order) = node.assignments.deletions.first() {
                return (name.clone(), order.clone());
            }
        }
    }
    panic!("no node got a deletion order in 40 steps");
}

#[test]
fn order_is_confirmed_only_while_the_volume_has_its_members() {
    let mut fleet = Fleet::new(1, 3, 3);
    let (name, order) = deliver_deletion_order(&mut fleet);
    let identity = fleet.nodes[&name].identity.clone();
    assert_eq!(fleet.manager.confirm_deletion(&identity, &order), Ok(true));

    let member = fleet.nodes[&fleet.list_replica_nodes("db")[0]].identity.clone();
    assert_eq!(fleet.manager.confirm_deletion(&member, &order), Ok(false));
    let session = fleet.manager.get_session_id(&member).unwrap();
    fleet.manager.handle_disconnect(fleet.now, &member, session);
    assert_eq!(fleet.manager.confirm_deletion(&identity, &order), Ok(false));
}

#[test]
fn node_loses_an_order_whose_permit_ended_just_before_it_reported_the_deletion() {
    let mut fleet = Fleet::new(1, 3, 3);
    let (name, _) = deliver_deletion_order(&mut fleet);
    let member = fleet.nodes[&fleet.list_replica_nodes("db")[0]].identity.clone();
    let session = fleet.manager.get_session_id(&member).unwrap();
    fleet.manager.handle_disconnect(fleet.now, &member, session);
    fleet.run_seconds(10);
    submit_replica_count(&mut fleet, 3);
    fleet.run_seconds(10);
    assert_eq!(fleet.nodes[&name].assignments.deletions, []);
    fleet.assert_converged();
}

#[test]
fn retirement_from_an_old_specification_is_refused_and_an_eviction_is_not() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    submit_replica_count(&mut fleet, 2);
    fleet.deliver_assignments("c0");
    let assignment = fleet.nodes["c0"].assignments.volumes[0].clone();
    submit_replica_count(&mut fleet, 3);
    let [retirement, eviction] = [0, 1].map(|added_eviction_count| {
        fleet.commit_change("c0", &assignment, |membership| {
            membership.healthy_set.pop();
            membership.eviction_count += added_eviction_count;
        })
    });
    assert_eq!(retirement, Ok(CommitOutcome::Outdated));
    assert!(
        matches!(eviction, Ok(CommitOutcome::Current(stored)) if stored.healthy_set.len() == 2)
    );
}

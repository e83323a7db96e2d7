//! Who gets the key of an encrypted volume.

use pipevol_api::*;
use pipevol_manager::rules::Operation;
use pipevol_protocol::{Encryption, FeatureLevel};

use crate::fleet::{Fleet, assert_refused};

fn create_encrypted_volume(fleet: &mut Fleet, name: &str) -> Result<(), ApiError> {
    let operation = fleet.build_creation(name, |request| request.encrypt = true);
    fleet.execute_operation(operation).map(drop)
}

fn list_keys(fleet: &Fleet) -> Vec<Encryption> {
    let volumes = fleet.nodes["c0"].assignments.volumes.iter();
    volumes.map(|volume| volume.spec.encryption.unwrap()).collect()
}

#[test]
fn no_key_is_wrapped_with_a_master_key_that_a_standby_lacks() {
    let mut fleet = Fleet::new(1, 3, 3);
    ["a", "b"].into_iter().for_each(|name| create_encrypted_volume(&mut fleet, name).unwrap());
    let keys = list_keys(&fleet);
    assert_ne!(keys[0], keys[1]);
    fleet.add_node("m1", NodeRole::Manager, 0);
    fleet.options.master_keys = MasterKeys::new(&["second", "first"].map(Secret::new), [1; 32]);
    fleet.restart_manager();
    fleet.run_seconds(10);
    let code = ErrorCode::FailedPrecondition;
    assert_refused(create_encrypted_volume(&mut fleet, "c"), code, "manager m1 lacks");
    assert_refused(fleet.execute_operation(Operation::RotateKeys), code, "manager m1 lacks");

    fleet.stop_node("m1");
    fleet.get_node_mut("m1").registration.master_key_ids =
        fleet.options.master_keys.iter_ids().collect();
    fleet.start_node("m1");
    fleet.run_seconds(3);
    fleet.execute_operation(Operation::RotateKeys).unwrap();
    fleet.store_writes();
    fleet.options.master_keys = MasterKeys::new(&[Secret::new("second")], [2; 32]);
    fleet.restart_manager();
    fleet.run_seconds(10);
    assert_eq!(list_keys(&fleet), keys);
}

#[test]
fn node_of_the_previous_release_never_gets_an_encrypted_volume() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_encrypted_volume(&mut fleet, "a").unwrap();
    fleet.stop_node("c0");
    fleet.records.remove(pipevol_manager::rules::FEATURE_LEVEL_KEY);
    fleet.restart_manager();
    fleet.get_node_mut("c0").registration.feature_level = FeatureLevel::default();
    fleet.start_node("c0");
    fleet.run_seconds(10);
    assert_eq!(fleet.manager.get_node("c0").unwrap().state, NodeState::Up);
    assert_eq!(list_keys(&fleet), []);
}

/// Returns a fleet with the volume `a`, whose leader has a new master key.
fn prepare_rotation() -> Fleet {
    let mut fleet = Fleet::new(1, 3, 3);
    create_encrypted_volume(&mut fleet, "a").unwrap();
    fleet.options.master_keys = MasterKeys::new(&["second", "first"].map(Secret::new), [1; 32]);
    fleet.restart_manager();
    fleet.run_seconds(10);
    fleet
}

#[test]
fn rotation_succeeds_only_once_a_recovery_needs_no_earlier_master_key() {
    let mut fleet = prepare_rotation();
    fleet.stop_node("c0");
    let result = fleet.execute_operation(Operation::RotateKeys);
    assert_refused(result, ErrorCode::FailedPrecondition, "replicas of volume a");

    fleet.start_node("c0");
    fleet.run_seconds(10);
    fleet.execute_operation(Operation::RotateKeys).unwrap();
    let key_id = fleet.options.master_keys.iter_ids().next().unwrap();
    let key_id = serde_json::to_string(&key_id).unwrap();
    let copies = fleet.record_copies.values();
    assert_eq!(copies.filter(|copy| copy.description.json.contains(&key_id)).count(), 3);
}

#[test]
fn rotation_is_refused_while_the_managers_differ_in_their_first_master_key() {
    let mut fleet = prepare_rotation();
    fleet.execute_operation(Operation::RotateKeys).unwrap();
    // The standby has been restarted with another new key, and the leader has not.
    fleet.add_node("m1", NodeRole::Manager, 0);
    fleet.stop_node("m1");
    let standby_keys = MasterKeys::new(&["third", "second"].map(Secret::new), [2; 32]);
    fleet.get_node_mut("m1").registration.master_key_ids = standby_keys.iter_ids().collect();
    fleet.start_node("m1");
    fleet.run_seconds(3);
    let result = fleet.execute_operation(Operation::RotateKeys);
    assert_refused(result, ErrorCode::FailedPrecondition, "manager m1 and the leader");
}

//! The host that a controller node replaces under the same name may serve until a takeover fences it.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::*;

use crate::fleet::{Fleet, assert_refused};
use crate::joins::create_join_token;

/// Volume `db` is attached on `c0`, and `r0` is its only member.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 2, 2);
    start_with_lock(&mut fleet, 1);
    fleet.create_volume("db", 2).unwrap();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet.stop_node("r1");
    fleet.run_seconds(1);
    fleet.stop_node("c0");
    fleet
}

/// Starts `c0` at its address. A `lock_id` other than 1 is that of a reboot, or of a copy of the host.
fn start_with_lock(fleet: &mut Fleet, lock_id: u64) {
    fleet.get_node_mut("c0").registration.lock_id = Some(lock_id);
    fleet.start_node("c0");
    fleet.run_seconds(7);
}

fn replace_controller(fleet: &mut Fleet) {
    let request =
        JoinRequest { role: NodeRole::Controller, name: "c0".into(), tls_names: Vec::new() };
    let claims = create_join_token(fleet, JoinScope::Node("c0".into()), 1);
    let identity = fleet.manager.admit_node(fleet.now, "test".into(), &claims, &request).unwrap();
    let node = fleet.get_node_mut("c0");
    (node.identity, node.registration.address) = (identity, "127.0.0.2:1".parse().unwrap());
    fleet.start_node("c0");
    fleet.run_seconds(7);
}

fn lose_member(fleet: &mut Fleet) {
    fleet.stop_node("r0");
    fleet.start_node("r1");
}

fn submit_salvage(fleet: &mut Fleet) -> Result<(), ApiError> {
    let salvage = Operation::Volume { volume: "db".into(), action: VolumeAction::Salvage };
    fleet.submit_operation(salvage).map(drop)
}

#[test]
fn salvage_is_refused_until_the_replaced_node_is_removed() {
    let mut fleet = create_fleet();
    lose_member(&mut fleet);
    replace_controller(&mut fleet);
    fleet.restart_manager();
    fleet.run_seconds(60);
    assert_refused(submit_salvage(&mut fleet), FailedPrecondition, "earlier host");

    // The cluster has one controller node.
    fleet.stop_node("c0");
    fleet.run_seconds(7);
    let detach = fleet.change_volume("db", VolumeAction::Detach);
    assert_refused(detach, FailedPrecondition, "earlier host");
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    replace_controller(&mut fleet);
    submit_salvage(&mut fleet).unwrap();
}

#[test]
fn detach_is_refused_until_a_takeover_fences_the_replaced_host() {
    for is_detached_first in [false, true] {
        let mut fleet = create_fleet();
        lose_member(&mut fleet);
        if is_detached_first {
            fleet.change_volume("db", VolumeAction::Detach).unwrap_err();
        }
        replace_controller(&mut fleet);
        for action in [VolumeAction::Detach, VolumeAction::Delete] {
            assert_refused(fleet.change_volume("db", action), FailedPrecondition, "earlier host");
        }
        fleet.start_node("r0");
        fleet.run_seconds(3);
        fleet.change_volume("db", VolumeAction::Detach).unwrap();
    }
}

#[test]
fn replaced_host_that_a_takeover_has_fenced_blocks_no_salvage() {
    let mut fleet = create_fleet();
    replace_controller(&mut fleet);
    fleet.stop_node("c0");
    lose_member(&mut fleet);
    fleet.start_node("c0");
    fleet.run_seconds(7);
    submit_salvage(&mut fleet).unwrap();
}

#[test]
fn recovery_gives_up_no_member_while_the_replaced_host_may_serve() {
    let mut fleet = create_fleet();
    lose_member(&mut fleet);
    replace_controller(&mut fleet);
    fleet.restore_backup(fleet.records.clone());
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    let result = fleet.submit_operation(Operation::RecoverMetadata(request));
    assert_refused(result, FailedPrecondition, "earlier host");

    fleet.stop_node("c0");
    fleet.run_seconds(7);
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    replace_controller(&mut fleet);
    fleet.recover_metadata();
}

/// Starts a host that has the credential of `c0`.
fn start_copy(fleet: &mut Fleet, address: &str) {
    fleet.get_node_mut("c0").registration.address = address.parse().unwrap();
    fleet.start_node("c0");
    fleet.run_seconds(7);
}

fn submit_recovery(fleet: &mut Fleet) -> Result<(), ApiError> {
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    fleet.submit_operation(Operation::RecoverMetadata(request)).map(drop)
}

#[test]
fn salvage_and_detach_are_refused_while_a_copied_host_may_serve() {
    let mut fleet = create_fleet();
    lose_member(&mut fleet);
    start_copy(&mut fleet, "127.0.0.2:1");
    assert_refused(submit_salvage(&mut fleet), FailedPrecondition, "earlier host");
    let detach = fleet.change_volume("db", VolumeAction::Detach);
    assert_refused(detach, FailedPrecondition, "earlier host");
    fleet.start_node("r0");
    fleet.run_seconds(3);
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
}

#[test]
fn recovery_is_refused_if_the_metadata_lacks_the_attach_of_a_replaced_host() {
    for (has_backup, is_replica_first) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut fleet = Fleet::new(1, 2, 2);
        fleet.create_volume("db", 2).unwrap();
        let backup = if has_backup { fleet.records.clone() } else { Records::new() };
        fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
        fleet.run_seconds(2);
        fleet.stop_node("r1");
        fleet.run_seconds(1);
        ["c0", "r0"].into_iter().for_each(|name| fleet.stop_node(name));
        if is_replica_first {
            fleet.start_node("r1");
        }
        fleet.restore_backup(backup);
        replace_controller(&mut fleet);
        fleet.start_node("r1");
        fleet.run_seconds(7);
        fleet.restart_manager();
        fleet.run_seconds(60);
        assert_refused(submit_recovery(&mut fleet), FailedPrecondition, "earlier host");

        fleet.stop_node("c0");
        fleet.run_seconds(7);
        fleet.change_node("c0", NodeAction::Remove).unwrap();
        replace_controller(&mut fleet);
        fleet.recover_metadata();
    }
}

#[test]
fn replaced_host_that_a_takeover_has_fenced_blocks_no_recovery() {
    let mut fleet = create_fleet();
    replace_controller(&mut fleet);
    fleet.stop_node("c0");
    lose_member(&mut fleet);
    fleet.start_node("c0");
    fleet.restore_backup(fleet.records.clone());
    fleet.recover_metadata();
}

const CONFIRMATION_ADVICE: &str = "`pipevol node confirm-host c0`";

#[test]
fn salvage_is_refused_while_a_copied_host_with_the_same_address_may_serve() {
    let mut fleet = create_fleet();
    lose_member(&mut fleet);
    start_with_lock(&mut fleet, 2);
    fleet.restart_manager();
    fleet.run_seconds(60);
    assert_refused(submit_salvage(&mut fleet), FailedPrecondition, CONFIRMATION_ADVICE);
    let detach = fleet.change_volume("db", VolumeAction::Detach);
    assert_refused(detach, FailedPrecondition, CONFIRMATION_ADVICE);

    fleet.change_node("c0", NodeAction::ConfirmHost).unwrap();
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
    submit_salvage(&mut fleet).unwrap();
    fleet.run_seconds(1);
    assert_eq!(fleet.nodes["c0"].assignments.volumes[0].spec.salvage_count, 1);
}

#[test]
fn restart_within_one_boot_needs_no_confirmation() {
    for has_metadata in [true, false] {
        let mut fleet = create_fleet();
        lose_member(&mut fleet);
        start_with_lock(&mut fleet, 1);
        if has_metadata {
            submit_salvage(&mut fleet).unwrap();
        } else {
            fleet.restore_backup(Records::new());
            submit_recovery(&mut fleet).unwrap();
        }
    }
}

#[test]
fn recovery_is_refused_if_the_metadata_is_lost_after_a_replacement() {
    let start_successors: [fn(&mut Fleet); 3] = [
        replace_controller,
        |fleet| start_copy(fleet, "127.0.0.2:1"),
        |fleet| start_with_lock(fleet, 2),
    ];
    for start_successor in start_successors {
        for is_lost_first in [false, true] {
            let mut fleet = create_fleet();
            lose_member(&mut fleet);
            if is_lost_first {
                fleet.restore_backup(Records::new());
            }
            start_successor(&mut fleet);
            if !is_lost_first {
                fleet.restore_backup(Records::new());
            }
            fleet.restart_manager();
            fleet.run_seconds(60);
            assert_refused(submit_recovery(&mut fleet), FailedPrecondition, CONFIRMATION_ADVICE);

            fleet.change_node("c0", NodeAction::ConfirmHost).unwrap();
            fleet.restart_manager();
            fleet.run_seconds(10);
            submit_recovery(&mut fleet).unwrap();
        }
    }
}

/// Until `r1` returns, the empty metadata has no sign of a volume that the earlier host may serve.
#[test]
fn replica_node_that_lost_metadata_lacks_reveals_the_earlier_host_at_any_time() {
    let mut fleet = create_fleet();
    fleet.add_node("spare", NodeRole::Replica, 2);
    fleet.run_seconds(2);
    fleet.stop_node("r0");
    fleet.restore_backup(Records::new());

    start_with_lock(&mut fleet, 2);
    fleet.start_node("r1");
    fleet.run_seconds(7);
    assert_refused(submit_recovery(&mut fleet), FailedPrecondition, CONFIRMATION_ADVICE);
}

#[test]
fn only_a_controller_node_has_a_host_to_confirm() {
    let result = create_fleet().change_node("r0", NodeAction::ConfirmHost);
    assert_refused(result, FailedPrecondition, "not a controller node");
}

#[test]
fn earlier_host_in_a_backup_blocks_no_detach_of_a_volume_that_serves_elsewhere() {
    let mut fleet = create_fleet();
    fleet.add_node("c1", NodeRole::Controller, 0);
    lose_member(&mut fleet);
    start_with_lock(&mut fleet, 2);
    let backup = fleet.records.clone();
    fleet.start_node("r0");
    let request = AttachRequest { node: Some("c1".into()), force: true, ..Default::default() };
    fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
    fleet.run_seconds(5);
    fleet.keeps_frozen_volumes = true;
    fleet.restore_backup(backup);
    fleet.recover_metadata();
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
}

/// Each of these assignments lists every controller node, and so does the report that follows it.
#[test]
fn reboots_of_many_controller_hosts_share_a_few_assignments() {
    let mut fleet = Fleet::new(40, 1, 1);
    let mut versions = Vec::new();
    for lock_id in [1, 2] {
        versions.clear();
        for index in 0..40 {
            let name = format!("c{index}");
            fleet.get_node_mut(&name).registration.lock_id = Some(lock_id);
            fleet.start_node(&name);
            fleet.run_step();
            versions.push(fleet.nodes["r0"].assignments.version);
        }
        fleet.run_seconds(10);
    }
    versions.dedup();
    assert!(versions.len() <= 4, "{} assignments in 10 s", versions.len());
    let hosts = &fleet.nodes["r0"].report.controller_hosts;
    assert_eq!(hosts.len(), 40);
    assert!(
        hosts.values().all(|host| host.generation == 3 && host.fingerprint.is_some()),
        "{hosts:?}"
    );
}

#[test]
fn assignments_list_the_controller_nodes_only_after_a_change() {
    let count_listed =
        |fleet: &Fleet| fleet.nodes["r0"].assignments.permissions.controller_serials.len();
    let mut fleet = Fleet::new(2, 1, 1);
    fleet.get_node_mut("r0").report.allows_fault_injection = true;
    fleet.run_seconds(10);
    let change_assignments = |fleet: &mut Fleet| {
        let version = fleet.nodes["r0"].assignments.version;
        fleet.change_node("r0", NodeAction::SetFaults(Default::default())).unwrap();
        fleet.run_step();
        assert_ne!(fleet.nodes["r0"].assignments.version, version);
    };
    change_assignments(&mut fleet);
    assert_eq!(count_listed(&fleet), 0);
    fleet.change_node("c1", NodeAction::Cordon).unwrap();
    change_assignments(&mut fleet);
    assert_eq!(count_listed(&fleet), 2);
}

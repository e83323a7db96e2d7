//! Exports that an earlier release has recorded.

use pipevol_api::{AttachRequest, ExportSpec};
use pipevol_manager::rules::VolumeAction;
use serde_json::Value;

use crate::fleet::Fleet;

fn attach_new_volume(fleet: &mut Fleet, name: &str, tls: bool) {
    attach_at_address(fleet, name, "127.0.0.1:10809", tls);
}

fn attach_at_address(fleet: &mut Fleet, name: &str, address: &str, tls: bool) {
    fleet.create_volume(name, 1).unwrap();
    let listen = address.parse().ok();
    let request = AttachRequest { listen, tls, multi_connection: true, ..Default::default() };
    fleet.change_volume(name, VolumeAction::Attach(request)).unwrap();
}

fn get_assigned_export(fleet: &mut Fleet) -> ExportSpec {
    fleet.run_seconds(5);
    let volumes = fleet.nodes["c0"].assignments.volumes.iter();
    volumes.flat_map(|volume| &volume.exports).next().unwrap().clone()
}

#[test]
fn tls_export_is_limited_to_one_connection_only_if_its_record_predates_that_default() {
    for (tls, is_old) in [(true, true), (true, false), (false, true)] {
        let mut fleet = Fleet::new(1, 1, 1);
        attach_new_volume(&mut fleet, "db", tls);
        let key = format!("volumes/{}", fleet.get_volume("db").id);
        let mut record: Value = serde_json::from_str(&fleet.records[&key]).unwrap();
        if is_old {
            record.as_object_mut().unwrap().remove("creation_order").unwrap();
        }
        fleet.records.insert(key, record.to_string());
        for _ in 0..2 {
            fleet.restart_manager();
            assert_eq!(get_assigned_export(&mut fleet).is_single_connection, tls && is_old);
        }
    }
}

#[test]
fn export_without_a_port_record_claims_its_names_when_the_manager_starts() {
    let mut fleet = Fleet::new(1, 1, 1);
    attach_new_volume(&mut fleet, "first", false);
    fleet.records.retain(|key, _| !key.starts_with("export-ports/"));
    fleet.restart_manager();
    assert!(get_assigned_export(&mut fleet).ambiguous_names.is_empty());
    fleet.change_volume("first", VolumeAction::Detach).unwrap();
    attach_new_volume(&mut fleet, "second", false);
    assert_eq!(get_assigned_export(&mut fleet).ambiguous_names, [""]);
}

#[test]
fn export_keeps_refusing_a_name_after_the_port_record_is_lost() {
    let mut fleet = Fleet::new(1, 1, 1);
    attach_new_volume(&mut fleet, "first", false);
    fleet.change_volume("first", VolumeAction::Detach).unwrap();
    attach_at_address(&mut fleet, "second", "[::1]:10809", false);
    fleet.records.retain(|key, _| !key.starts_with("export-ports/"));
    fleet.restart_manager();
    assert_eq!(get_assigned_export(&mut fleet).ambiguous_names, [""]);
}

#[test]
fn each_loopback_address_has_its_own_default_export() {
    let mut fleet = Fleet::new(1, 1, 1);
    attach_new_volume(&mut fleet, "first", false);
    fleet.change_volume("first", VolumeAction::Detach).unwrap();
    attach_at_address(&mut fleet, "second", "127.0.0.2:10809", false);
    assert!(get_assigned_export(&mut fleet).ambiguous_names.is_empty());
}

#[test]
fn serving_export_keeps_a_name_that_older_metadata_gives_to_another() {
    let mut fleet = Fleet::new(1, 1, 1);
    attach_new_volume(&mut fleet, "first", false);
    fleet.change_volume("first", VolumeAction::Detach).unwrap();
    let old_records =
        Vec::from_iter(fleet.records.extract_if(.., |key, _| key.starts_with("export-ports/")));
    fleet.restart_manager();
    fleet.run_seconds(5);
    attach_new_volume(&mut fleet, "second", false);
    fleet.records.extend(old_records);
    fleet.restart_manager();
    assert!(get_assigned_export(&mut fleet).ambiguous_names.is_empty());
}

#[test]
fn export_that_was_recorded_while_its_node_was_down_refuses_the_names_that_the_node_reports() {
    let mut fleet = Fleet::new(1, 1, 1);
    attach_new_volume(&mut fleet, "first", false);
    let node = fleet.get_node_mut("c0");
    node.report.export_names.record_exports(&node.assignments.volumes);
    fleet.change_volume("first", VolumeAction::Detach).unwrap();
    fleet.create_volume("second", 1).unwrap();
    fleet.stop_node("c0");
    fleet.records.retain(|key, _| !key.starts_with("export-ports/"));
    fleet.restart_manager();
    let request = AttachRequest { listen: "127.0.0.1:10809".parse().ok(), ..Default::default() };
    fleet.change_volume("second", VolumeAction::Attach(request)).unwrap_err();
    fleet.start_node("c0");
    assert_eq!(get_assigned_export(&mut fleet).ambiguous_names, [""]);
}

//! The rules at the design limit. `PIPEVOL_SERVER_COUNT` and `--nocapture` show how cost grows.
//! That variable also adds a recovery of every volume.

use std::time::Instant;

use pipevol_api::ManagerPolicy;

use crate::fleet::Fleet;

const VOLUMES_PER_SERVER: usize = 20;
const RACK_COUNT: usize = 20;

fn measure_phase(fleet: &mut Fleet, name: &str, run_phase: impl FnOnce(&mut Fleet)) {
    let (started_at, virtual_start, written_bytes) =
        (Instant::now(), fleet.now, fleet.written_bytes);
    run_phase(fleet);
    println!(
        "{name}: {:.2?} for {:?} of virtual time, {} KiB written",
        started_at.elapsed(),
        fleet.now - virtual_start,
        (fleet.written_bytes - written_bytes) >> 10
    );
}

#[test]
fn fleet_places_evenly_and_repairs_a_lost_rack_across_a_failover() {
    let server_count =
        std::env::var("PIPEVOL_SERVER_COUNT").map_or(1000, |text| text.parse().unwrap());
    let volume_count = server_count * VOLUMES_PER_SERVER;
    let policy =
        ManagerPolicy { node_timeout_ms: 2000, replacement_grace_ms: 3000, ..Default::default() };
    let mut fleet = Fleet::with_policy(server_count, server_count, RACK_COUNT, policy);
    fleet.has_record_copies = std::env::var_os("PIPEVOL_SERVER_COUNT").is_some();
    measure_phase(&mut fleet, "create", |fleet| {
        for index in 0..volume_count {
            let size_bytes = (50 + index as u64 * 37 % 451) * 1_000_000_000;
            let operation = fleet
                .build_creation(&format!("v{index}"), |request| request.size_bytes = size_bytes);
            fleet.submit_operation(operation).unwrap();
        }
    });
    measure_phase(&mut fleet, "first takeovers", |fleet| fleet.run_seconds(1));
    for count in (0..server_count).map(|index| fleet.count_stores(&format!("r{index}"))) {
        assert!((55..=65).contains(&count), "a node has {count} replicas, expected about 60");
    }

    let backup = fleet.records.clone();
    let write_count = fleet.manager.get_write_count();
    measure_phase(&mut fleet, "idle", |fleet| fleet.run_seconds(5));
    assert_eq!(fleet.manager.get_write_count(), write_count, "heartbeats reached the store");

    (0..server_count).step_by(RACK_COUNT).for_each(|index| fleet.stop_node(&format!("r{index}")));
    measure_phase(&mut fleet, "evictions", |fleet| fleet.run_seconds(1));
    assert!(fleet.manager.get_status().volumes.degraded > volume_count / 10);
    measure_phase(&mut fleet, "load", Fleet::restart_manager);
    measure_phase(&mut fleet, "repair", |fleet| fleet.run_seconds(20));
    fleet.assert_converged();
    if fleet.has_record_copies {
        measure_phase(&mut fleet, "restore", |fleet| fleet.restore_backup(backup));
        measure_phase(&mut fleet, "recover", |fleet| drop(fleet.recover_metadata()));
        fleet.assert_converged();
    }
    let stored_bytes: usize =
        fleet.records.iter().map(|(key, value)| key.len() + value.len()).sum();
    println!("store: {} keys, {} KiB", fleet.records.len(), stored_bytes >> 10);
}

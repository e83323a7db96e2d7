//! The growth of the disks, and what the fleet page shows.

use std::time::Duration;

use pipevol_api::*;

use crate::fleet::Fleet;
use crate::repair::create_volumes;

const MIB: u64 = 1 << 20;
const DAY_SECONDS: u64 = 86_400;

/// `get_change` gives the MiB that each second adds to r0 and r1. Returns the subjects that will be full within a week.
fn fill_disks(get_change: impl Fn(u64) -> [i64; 2]) -> (Fleet, Vec<String>) {
    let policy = ManagerPolicy { growth_window_ms: Some(72_000), ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 2, 2, policy);
    for second in 0..200 {
        for (node, change_mib) in ["r0", "r1"].into_iter().zip(get_change(second)) {
            let disk = &mut fleet.get_node_mut(node).report.disks[0];
            if second == 0 {
                (disk.available_bytes, disk.capacity_bytes) = (1_000_000 * MIB, 2_000_000 * MIB);
            }
            disk.available_bytes = disk.available_bytes.strict_sub_signed(change_mib << 20);
        }
        fleet.run_seconds(1);
    }
    let problems = fleet.manager.get_overview(fleet.now, None).problems;
    (fleet, problems.into_iter().map(|problem| problem.subject).collect())
}

#[test]
fn steady_growth_warns_a_week_ahead_and_a_single_import_or_a_move_does_not() {
    // 1 MiB/s lasts 11.6 days on one disk, and twice that on the cluster.
    assert_eq!(fill_disks(|_| [1, 0]).1.len(), 0);
    let (fleet, subjects) = fill_disks(|_| [2, 0]);
    assert!(matches!(&subjects[..], [subject] if subject.contains("r0")), "{subjects:?}");
    let mib_per_day = fleet.manager.get_status().growth_bytes_per_day / MIB;
    assert!(mib_per_day.abs_diff(2 * DAY_SECONDS) < DAY_SECONDS / 10, "{mib_per_day}");
    assert_eq!(fill_disks(|_| [2, 2]).1.len(), 3);
    for import_second in [140, 190] {
        assert_eq!(
            fill_disks(|second| [100_000 * i64::from(second == import_second), 0]).1.len(),
            0
        );
    }
    assert_eq!(fill_disks(|_| [9, -9]).0.manager.get_status().growth_bytes_per_day, 0);
    assert_eq!(fill_disks(|second| [9 * i64::from(second < 150), 0]).1.len(), 0);
}

#[test]
fn history_counts_each_request_once_and_keeps_one_hour() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    let VolumeInfo { id, name, .. } = fleet.get_volume("v0");
    let write_for_seconds = |fleet: &mut Fleet, seconds| {
        for _ in 0..seconds {
            let counters = fleet.io_counters.entry(id).or_default();
            counters.write.record_request(4096, Duration::from_millis(3), false);
            fleet.activate_controllers();
            fleet.run_seconds(1);
        }
        fleet.run_seconds(70);
        fleet.manager.get_volume_history(fleet.now, &name).unwrap().samples
    };
    let count_writes = |samples: &[VolumeSample]| -> u32 {
        samples.iter().map(|sample| sample.write.request_count).sum()
    };
    assert_eq!(write_for_seconds(&mut fleet, 0), []);
    let samples = write_for_seconds(&mut fleet, 150);
    assert_eq!((count_writes(&samples), samples[0].write.mean_latency_us), (150, 3000));
    // A restart of the controller.
    fleet.io_counters.clear();
    assert_eq!(count_writes(&write_for_seconds(&mut fleet, 20)), 170);
    fleet.run_seconds(3600);
    assert_eq!(count_writes(&write_for_seconds(&mut fleet, 5)), 5);
}

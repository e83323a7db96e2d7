use std::time::Instant;

use pipevol_api::{Assignments, VolumeAssignment};
use pipevol_protocol::{DiskId, Membership, OwnerId, VolumeDescription, VolumeId, VolumeSpec};

use super::*;

const VOLUME: VolumeId = VolumeId(1);

fn build_assignment(version: u64) -> VolumeAssignment {
    let spec = VolumeSpec {
        group_step: None,
        encryption: None,
        id: VOLUME,
        size_bytes: version << 20,
        shard_count: 1,
        io_timeout_ms: 1000,
        replica_count: 1,
        min_replica_count: 1,
        head_export: None,
        replaced_export: None,
        migrated_export: None,
        write_generation: None,
        is_migrating: false,
        has_local_client: false,
        is_repair_owner: false,
        description: VolumeDescription { version, json: version.to_string(), ..Default::default() },
        replicas: Vec::new(),
        intent: None,
        salvage_count: 0,
        salvage_candidates: Vec::new(),
        salvaged_export: None,
        is_clone_deleted: false,
        feature_level: Default::default(),
        accepted_loss: None,
    };
    let (name, limits, exports, queries) = Default::default();
    VolumeAssignment {
        migration: None,
        name,
        spec,
        membership: Membership::for_new_volume(vec![DiskId(1)]),
        limits,
        exports,
        queries,
        base_snapshots: Vec::new(),
        backup_jobs: Vec::new(),
    }
}

#[test]
fn update_waits_for_the_drain_and_reaches_the_shards_before_the_clients() {
    let (now, mut driver) =
        (Instant::now(), VolumeDriver::new(OwnerId(1), build_assignment(1), Default::default()));
    let list_actions = |driver: &mut VolumeDriver, is_draining| {
        Vec::from_iter(std::iter::from_fn(|| driver.poll_action(now, is_draining)))
    };
    driver.handle_update(Some(build_assignment(1)));
    list_actions(&mut driver, false);
    driver.handle_update(Some(build_assignment(2)));
    assert!(matches!(list_actions(&mut driver, true)[..], [DriverAction::RetainExports]));
    assert!(!driver.has_applied_updates());
    assert!(matches!(
        list_actions(&mut driver, false)[..],
        [DriverAction::Command { .. }, DriverAction::OpenExports]
    ));
}

#[test]
fn older_assignment_is_ignored_even_after_a_restart() {
    let apply_version = |tracker: &mut AssignmentTracker, version| {
        let assignments =
            Assignments { volumes: vec![build_assignment(version)], ..Default::default() };
        tracker.apply_assignments(&assignments, [VOLUME].into_iter()).len()
    };
    let mut tracker = AssignmentTracker::new(VolumeMarkers::default());
    assert_eq!([2, 2, 1].map(|version| apply_version(&mut tracker, version)), [1, 0, 0]);
    let mut tracker = AssignmentTracker::new(tracker.get_markers().clone());
    assert_eq!([1, 2].map(|version| apply_version(&mut tracker, version)), [0, 1]);
}

//! Snapshot diffs. Every random seed also checks them, after its faults have ended.

use pipevol_api::{AttachRequest, UpdateVolumeRequest};
use pipevol_checker::Request;
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::{ChangedRange, OperationError, SnapshotId, View};
use pipevol_replication::STRIPE_BYTES;
use pipevol_store::disk::FileKind;

use crate::support::*;

fn create_snapshot(simulation: &mut Simulation, name: &str) -> CheckResult<SnapshotId> {
    let View::Snapshot(id) = create_attached_snapshot(simulation, name)? else { unreachable!() };
    Ok(id)
}

fn build_range(first_block: u64, block_count: u64, is_zero: bool) -> ChangedRange {
    ChangedRange { offset: first_block * BLOCK_BYTES, length: block_count * BLOCK_BYTES, is_zero }
}

/// Returns two snapshots, and their diff.
fn create_two_snapshots(
    simulation: &mut Simulation,
) -> CheckResult<(SnapshotId, SnapshotId, Vec<ChangedRange>)> {
    simulation.write_stripes(2)?;
    let older = create_snapshot(simulation, "older")?;
    let trim =
        Request::Zero { offset: 250 * BLOCK_BYTES, length: STRIPE_BYTES * 2, is_durable: true };
    for request in [build_write(3), trim, build_write(255), build_write(256), build_write(900)] {
        simulation.execute_request(request)?.unwrap();
    }
    let newer = create_snapshot(simulation, "newer")?;
    let ranges =
        [(3, 1, false), (250, 5, true), (255, 2, false), (257, 255, true), (900, 1, false)];
    Ok((
        older,
        newer,
        ranges.map(|(block, count, is_zero)| build_range(block, count, is_zero)).into(),
    ))
}

#[test]
fn diff_joins_the_shards_and_omits_trims_of_empty_blocks() -> CheckResult {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    let (older, newer, expected) = create_two_snapshots(&mut simulation)?;
    assert_eq!(simulation.list_changes(VOLUME, older, newer)?, Ok(expected));
    assert_eq!(simulation.list_changes(VOLUME, newer, newer)?, Ok(Vec::new()));
    simulation.execute_snapshot_action("older", SnapshotAction::Detach)?;
    simulation.execute_snapshot_action("older", SnapshotAction::Delete)?;
    assert_eq!(simulation.list_changes(VOLUME, older, newer)?, Err(OperationError::AbsentSnapshot));
    Ok(())
}

#[test]
fn diff_is_exact_after_reverts_deletions_a_resize_and_a_rebuild() -> CheckResult {
    for seed in 0..4 {
        let mut simulation = start_used_volume(build_small_config(seed))?;
        for name in ["a", "b", "c", "d", "e", "f"] {
            create_snapshot(&mut simulation, name)?;
            match name {
                "a" => simulation.cluster.wipe_disk(REPLICAS[0])?,
                "b" => {
                    let size_bytes = Some(6 * STRIPE_BYTES);
                    let update = UpdateVolumeRequest { size_bytes, ..Default::default() };
                    let action = VolumeAction::Update(update);
                    simulation.execute_command(AdminRequest::Volume(VOLUME, action))?;
                }
                "c" => {
                    simulation.execute_snapshot_action("b", SnapshotAction::Detach)?;
                    simulation.execute_snapshot_action("b", SnapshotAction::Delete)?;
                }
                "d" => {
                    simulation
                        .execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
                    simulation.execute_snapshot_action("a", SnapshotAction::Revert)?;
                    simulation.restore_export(VOLUME)?;
                }
                _ => {}
            }
            simulation.run_requests(80)?;
            simulation.check_all_diffs()?;
        }
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(5 * SECOND)?;
        simulation.wait_for_members(&REPLICAS)?;
        simulation.reduce_members(&REPLICAS[..1])?;
        simulation.check_all_diffs()?;
    }
    Ok(())
}

#[test]
fn diff_of_a_clone_omits_what_it_has_inherited() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    let request = prepare_clone(&mut simulation)?;
    simulation.execute_command(request)?;
    simulation.restore_export(CLONE)?;
    let mut ids = Vec::new();
    for name in ["older", "newer"] {
        simulation.execute_requests(CLONE, View::Head, &[build_write(7)])?;
        simulation.execute_command(AdminRequest::Snapshot(
            CLONE,
            name.into(),
            SnapshotAction::Create,
        ))?;
        ids.push(SnapshotId(simulation.cluster.get_membership(CLONE).completed_intent.0));
    }
    let attach = SnapshotAction::Attach(AttachRequest::default());
    simulation.execute_command(AdminRequest::Snapshot(CLONE, "newer".into(), attach))?;
    assert_eq!(simulation.list_changes(CLONE, ids[0], ids[1])?, Ok(vec![build_range(7, 1, false)]));
    Ok(())
}

#[test]
fn another_member_answers_for_the_ranges_whose_index_one_has_lost() -> CheckResult {
    assert_reaches_path("comparison of snapshots received a lost range", || {
        let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
        let (older, newer, expected) = create_two_snapshots(&mut simulation)?;
        simulation.run_for(60 * SECOND)?;
        simulation.cluster.pause_node(NodeId::Manager);
        simulation.cluster.kill_node(REPLICAS[0])?;
        truncate_files(&mut simulation, FileKind::Index);
        simulation.cluster.start_node(REPLICAS[0]);
        assert_eq!(simulation.list_changes(VOLUME, older, newer)?, Ok(expected));
        Ok(())
    })
}

#[test]
fn range_that_every_member_has_lost_counts_as_changed() -> CheckResult {
    let mut simulation = start_single_copy(build_in_place_config(0))?;
    let (older, newer, written) = create_two_snapshots(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    truncate_files(&mut simulation, FileKind::Index);
    simulation.cluster.start_node(REPLICAS[0]);
    let ranges = simulation.list_changes(VOLUME, older, newer)?.unwrap();
    for offset in written.iter().map(|range| range.offset).chain([0]) {
        let listed = ranges.iter().find(|range| (range.offset..range.get_end()).contains(&offset));
        assert!(listed.is_some_and(|range| !range.is_zero), "offset {offset} is {listed:?}");
    }
    Ok(())
}

#[test]
fn diff_needs_one_member_of_protocol_6() -> CheckResult {
    let old_nodes = OldNodes(REPLICAS[..2].iter().map(|node| (*node, u32::MAX)).collect());
    let config = ClusterConfig { old_nodes, ..Default::default() };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    let (older, newer, expected) = create_two_snapshots(&mut simulation)?;
    // The diff shares its batch with reads, which any member can answer.
    simulation.workload.add_requests(200);
    assert_eq!(simulation.list_changes(VOLUME, older, newer)?, Ok(expected));
    simulation.reduce_members(&REPLICAS[..2])?;
    let result = simulation.list_changes(VOLUME, older, newer)?;
    assert_eq!(result, Err(OperationError::OutdatedReplicas));
    Ok(())
}

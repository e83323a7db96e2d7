//! Rebuilds under load and under faults, and the replacement of replicas.

use bytes::Bytes;
use pipevol_api::{ErrorCode, ManagerPolicy, UpdateVolumeRequest};
use pipevol_checker::Request;
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{
    Operation, OperationError, ReplicaState, ShardKey, View, VolumeEventKind, VolumeId,
};
use pipevol_store::disk::{FileId, FileKind};

use crate::support::*;

const TARGET: NodeId = REPLICAS[0];

/// Evicts [`TARGET`], and changes the volume without it.
fn start_degraded_volume(config: ClusterConfig) -> CheckResult<Simulation> {
    let mut simulation = start_used_volume(config)?;
    simulation.cluster.kill_node(TARGET)?;
    simulation.run_requests(60)?;
    Ok(simulation)
}

fn start_rebuild(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.start_node(TARGET);
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)
}

fn is_rebuilding(simulation: &Simulation) -> bool {
    simulation.get_replica_status(TARGET).state == ReplicaState::Rebuilding
}

#[test]
fn replica_that_missed_no_write_rejoins_an_idle_volume_once() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(30 * SECOND)?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.cluster.start_node(TARGET);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);
    assert_eq!(simulation.get_eviction_count(), 1);
    Ok(())
}

#[test]
fn target_alone_serves_sub_block_writes_that_raced_its_rebuild() -> CheckResult {
    let mut simulation = start_degraded_volume(build_small_config(0))?;
    simulation.workload.config =
        WorkloadConfig { unaligned_percent: 100, max_request_blocks: 1, ..Default::default() };
    start_rebuild(&mut simulation)?;
    assert_reaches_path("live mutation superseded a pending copy", || {
        while is_rebuilding(&simulation) {
            simulation.run_requests(30)?;
        }
        Ok(())
    })?;
    simulation.reduce_members(&[TARGET])?;
    simulation.check_recovery()
}

#[test]
fn target_that_starts_first_after_a_total_crash_is_never_a_source() -> CheckResult {
    let mut simulation = start_degraded_volume(build_small_config(0))?;
    simulation.write_stripes(2)?;
    start_rebuild(&mut simulation)?;
    simulation.run_requests(20)?;
    assert!(is_rebuilding(&simulation));
    simulation.kill_all_nodes()?;
    simulation.start_nodes(&[TARGET, NodeId::Manager, CONTROLLER]);
    simulation.assert_unavailable()?;
    simulation.check_recovery()
}

#[test]
fn disconnect_of_the_source_or_target_at_any_point_causes_no_hang() -> CheckResult {
    for node in [TARGET, REPLICAS[1]] {
        for step in 0.. {
            let mut simulation =
                start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
            simulation.cluster.kill_node(TARGET)?;
            simulation.run_requests(20)?;
            start_rebuild(&mut simulation)?;
            simulation.run_for(step * 150 * MICROSECOND)?;
            if !is_rebuilding(&simulation) {
                assert!(step > 10, "the rebuild took only {step} steps");
                break;
            }
            simulation.cluster.reset_links(node, || true);
            simulation.run_requests(5)?;
            simulation.wait_for_members(&REPLICAS)?;
            simulation.check_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn rebuild_that_fails_300_times_finishes_and_leaks_nothing() -> CheckResult {
    let mut config = build_small_config(0);
    config.shard_limits.scan_entry_count = 1;
    let mut simulation = start_degraded_volume(config)?;
    simulation.write_stripes(4)?;
    for failure_count in 0.. {
        assert!(failure_count < 2000, "the rebuild makes no progress");
        start_rebuild(&mut simulation)?;
        simulation.run_for(if failure_count < 300 {
            1200 * MICROSECOND
        } else {
            20 * MILLISECOND
        })?;
        simulation.cluster.reset_links(TARGET, || true);
        simulation.run_for(10 * MILLISECOND)?;
        if simulation.cluster.list_member_nodes(VOLUME) == REPLICAS {
            break;
        }
    }
    assert!(simulation.cluster.count_events(VolumeEventKind::RebuildFailed) >= 300);
    simulation.check_recovery()?;
    let size_bytes = VolumeConfig::default().size_bytes;
    let copied_bytes = simulation.get_replica_status(TARGET).statistics.copied_bytes;
    let used_bytes = simulation.cluster.get_disk(TARGET).files.get_used_bytes();
    assert!(
        copied_bytes < size_bytes * 3 / 2 && used_bytes < size_bytes * 3 / 2,
        "{copied_bytes}, {used_bytes}"
    );
    Ok(())
}

#[test]
fn snapshot_changes_reach_a_replica_that_is_away_or_rebuilding() -> CheckResult {
    let for_snapshot = |name: &str, action| AdminRequest::Snapshot(VOLUME, name.into(), action);
    let resize = UpdateVolumeRequest { size_bytes: Some(6 << 20), ..Default::default() };
    for is_away in [true, false] {
        let mut simulation = start_used_volume(build_small_config(0))?;
        simulation.workload.config.trim_weight = 30;
        simulation.execute_snapshot_action("first", SnapshotAction::Create)?;
        simulation.reduce_members(&REPLICAS[1..])?;
        simulation.write_stripes(2)?;
        if !is_away {
            let faults = NetworkFaults { delay: 5 * MILLISECOND, ..Default::default() };
            simulation.cluster.set_network_faults(TARGET, faults);
            start_rebuild(&mut simulation)?;
        }
        for requests in [
            vec![for_snapshot("second", SnapshotAction::Create)],
            vec![AdminRequest::Volume(VOLUME, VolumeAction::Update(resize.clone()))],
            vec![for_snapshot("third", SnapshotAction::Create)],
            vec![for_snapshot("first", SnapshotAction::Delete)],
            vec![
                AdminRequest::Volume(VOLUME, VolumeAction::Detach),
                for_snapshot("second", SnapshotAction::Revert),
                AdminRequest::for_attach(VOLUME, None),
            ],
        ] {
            requests.into_iter().try_for_each(|request| simulation.execute_command(request))?;
            simulation.run_requests(40)?;
        }
        assert_eq!(is_rebuilding(&simulation), !is_away);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn node_with_the_last_healthy_replica_cannot_be_removed_or_drained() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[..1])?;
    for action in [NodeAction::Drain, NodeAction::Remove] {
        let error =
            simulation.execute_admin_request(AdminRequest::Node(REPLICAS[0], action))?.unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    }
    simulation.check_recovery()?;
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Remove))?;
    simulation.reduce_members(&REPLICAS[1..])
}

#[test]
fn restarted_node_with_100_replicas_is_rebuilt_gradually() -> CheckResult {
    let config = ClusterConfig { inspection_probability: 0.0, ..Default::default() };
    // The least budget of a disk admits this many rebuilds with little data.
    let max_rebuild_count = 16;
    let volume = VolumeConfig { shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    (2..=100).try_for_each(|id| simulation.create_volume(VolumeId(id), volume))?;
    simulation.cluster.kill_node(TARGET)?;
    simulation.run_requests(500)?;
    simulation.run_for(2 * SECOND)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::ReplicaEvicted), 100);

    let first_index = simulation.cluster.list_completions().len();
    let deadline = simulation.cluster.get_time() + 30 * SECOND;
    simulation.cluster.start_node(TARGET);
    while simulation.cluster.count_events(VolumeEventKind::ReplicaJoined) < 100 {
        assert!(simulation.cluster.get_time() < deadline);
        simulation.workload.add_requests(1);
        simulation.run_for(MILLISECOND)?;
        let [started_count, joined_count] =
            [VolumeEventKind::RebuildStarted, VolumeEventKind::ReplicaJoined]
                .map(|kind| simulation.cluster.count_events(kind));
        assert!(started_count - joined_count <= max_rebuild_count);
    }
    let completions = &simulation.cluster.list_completions()[first_index..];
    let slow_count =
        completions.iter().filter(|completion| completion.latency > 2 * MILLISECOND).count();
    assert!(slow_count * 100 < completions.len(), "{slow_count} of {}", completions.len());
    Ok(())
}

#[test]
fn replaced_replica_is_deleted_only_once_the_volume_is_healthy_elsewhere() -> CheckResult {
    let manager_policy = ManagerPolicy { replacement_grace_ms: 2000, ..Default::default() };
    let config = ClusterConfig { replica_node_count: 4, manager_policy, ..Default::default() };
    let mut simulation = start_used_volume(config)?;
    let mut members = simulation.cluster.list_replica_nodes();
    let replaced_node = simulation.cluster.list_member_nodes(VOLUME)[0];
    members.retain(|node| *node != replaced_node);
    simulation.cluster.kill_node(replaced_node)?;
    simulation.wait_for_members(&members)?;
    simulation.execute_command(AdminRequest::Node(replaced_node, NodeAction::Cordon))?;

    simulation.cluster.kill_node(members[0])?;
    simulation.wait_for_members(&members[1..])?;
    simulation.cluster.start_node(replaced_node);
    simulation.run_for(20 * SECOND)?;
    assert_ne!(get_store_bytes(&simulation, replaced_node), 0);

    simulation.check_recovery()?;
    simulation.wait_until(5 * SECOND, "the deletion", |simulation| {
        get_store_bytes(simulation, replaced_node) == 0
    })
}

#[test]
fn rebuild_from_a_damaged_source_loses_only_the_damaged_block() -> CheckResult {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.write_stripes(1)?;
    let segment = FileId { kind: FileKind::Segment, number: 0 };
    let damage = Damage::FlipBit { bit_offset: 0 };
    simulation.cluster.damage_file(REPLICAS[2], FIRST_SHARD, segment, damage);
    simulation.cluster.set_errors_forbidden(false);
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    let reads = Vec::from_iter((0..256).map(build_read));
    let results = simulation.execute_requests(VOLUME, View::Head, &reads)?;
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 1);
    simulation.check_recovery()
}

/// [`TARGET`] is down, and its disk is full of data that the volume has trimmed since.
fn start_volume_with_obsolete_replica() -> CheckResult<Simulation> {
    let mut simulation = start_empty_volume(build_small_config(0), VolumeConfig::default())?;
    simulation.write_stripes(4)?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.cluster.limit_free_space(TARGET, Some(64 << 10));
    let length = VolumeConfig::default().size_bytes;
    simulation.execute_request(Request::Zero { offset: 0, length, is_durable: true })?.unwrap();
    simulation.run_for(30 * SECOND)?;
    Ok(simulation)
}

#[test]
fn stale_replica_that_fills_its_disk_is_emptied_and_rebuilt() -> CheckResult {
    let mut simulation = start_volume_with_obsolete_replica()?;
    simulation.cluster.start_node(TARGET);
    assert_reaches_path("stale replica on a full disk is emptied", || {
        simulation.wait_for_members(&REPLICAS)
    })?;
    simulation.check_recovery()
}

#[test]
fn idle_volume_retries_a_rebuild_once_the_disk_has_space() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.limit_free_space(TARGET, Some(8 << 20));
    simulation.cluster.start_node(TARGET);
    simulation.run_for(2 * SECOND)?;
    // Without new assignments, only a timer can start the retry.
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.limit_free_space(TARGET, None);
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    simulation.check_recovery()
}

#[test]
fn stale_replica_is_not_emptied_while_one_of_two_members_is_lost() -> CheckResult {
    let mut simulation = start_volume_with_obsolete_replica()?;
    simulation.cluster.set_commit_faults(CommitFaults {
        late_request_probability: 1.0,
        late_request_delay: 60 * SECOND,
        ..Default::default()
    });
    simulation.start_admin_request(AdminRequest::Node(REPLICAS[2], NodeAction::Remove));
    simulation.run_for(SECOND)?;
    simulation.cluster.start_node(TARGET);
    simulation.run_for(20 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    let used_bytes = simulation.cluster.get_disk(TARGET).files.get_used_bytes();
    assert!(used_bytes >= VolumeConfig::default().size_bytes, "{used_bytes}");
    Ok(())
}

/// Writes one buffer at each of `offsets`. The disks share the buffer, which saves memory.
fn write_unchecked(
    simulation: &mut Simulation,
    data: Bytes,
    offsets: impl Iterator<Item = u64>,
) -> CheckResult {
    let client = simulation.get_client();
    for (index, offset) in offsets.enumerate() {
        let operation = Operation::Write { offset, data: data.clone(), is_durable: false };
        simulation.cluster.submit_unchecked_operation(&client, operation);
        if index % 16 == 0 {
            simulation.wait_for_replies()?;
        }
    }
    simulation.wait_for_replies()
}

#[test]
fn replica_that_missed_100_mib_of_a_500_gb_volume_copies_that_much() -> CheckResult {
    const EXTENT_STRIDE_BYTES: u64 = 201 << 20;
    let config = ClusterConfig { inspection_probability: 0.0, ..Default::default() };
    let volume = VolumeConfig { size_bytes: 500_000_000_000, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    let offsets = (1..=2048).map(|index| index * EXTENT_STRIDE_BYTES);
    write_unchecked(&mut simulation, vec![1; 1 << 20].into(), offsets.clone())?;
    assert!(simulation.cluster.get_disk(TARGET).files.get_used_bytes() >= 2 << 30);
    simulation.cluster.kill_node(TARGET)?;
    write_unchecked(&mut simulation, vec![2; 64 << 10].into(), offsets.take(1600))?;

    let restarted_at = simulation.cluster.get_time();
    simulation.cluster.start_node(TARGET);
    simulation.wait_for_event(VolumeEventKind::ReplicaJoined)?;
    let duration = simulation.cluster.get_time() - restarted_at;
    assert!(duration < 3 * SECOND, "{duration:?}");
    assert_eq!(simulation.get_replica_status(TARGET).statistics.copied_bytes, 100 << 20);
    Ok(())
}

#[test]
fn snapshot_that_a_salvage_lost_is_removed_from_the_returning_replica() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.reduce_members(&[TARGET])?;
    simulation.execute_snapshot_action("lost", SnapshotAction::Create)?;
    simulation.run_requests(50)?;
    simulation.cluster.kill_node(TARGET)?;
    simulation.run_for(3 * SECOND)?;
    simulation.start_nodes(&REPLICAS[1..]);
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    let path = "rebuild target is in a later generation than the volume";
    assert_reaches_path(path, || simulation.check_recovery())?;
    simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
    simulation.check_recovery()
}

#[test]
fn reconciliation_survives_the_loss_of_a_source_with_an_uncommitted_snapshot() -> CheckResult {
    assert_reaches_path("takeover source is in an earlier generation than a member", || {
        for step in 0..20 {
            let mut simulation = start_used_volume(ClusterConfig::default())?;
            REPLICAS[1..].iter().for_each(|node| simulation.cluster.pause_node(*node));
            let create = AdminRequest::Snapshot(VOLUME, "new".into(), SnapshotAction::Create);
            simulation.start_admin_request(create);
            simulation.run_with_load(200 * MILLISECOND)?;
            simulation.kill_all_nodes()?;
            simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
            simulation.start_nodes(&REPLICAS);
            simulation.run_for(100 * MILLISECOND)?;
            // The source answers last, and one of its two targets never receives its catalog.
            simulation.cluster.pause_node(REPLICAS[0]);
            simulation.cluster.start_node(CONTROLLER);
            simulation.run_for(1500 * MILLISECOND)?;
            simulation.cluster.pause_node(REPLICAS[2]);
            simulation.cluster.start_node(REPLICAS[0]);
            simulation.run_for(2 * MILLISECOND + step * 300 * MICROSECOND)?;
            simulation.kill_all_nodes()?;
            simulation.cluster.wipe_disk(REPLICAS[0])?;
            simulation.check_recovery()?;
        }
        Ok(())
    })
}

#[test]
fn store_that_does_not_open_is_kept_while_the_members_lack_a_block() -> CheckResult {
    let segment = FileId { kind: FileKind::Segment, number: 0 };
    for damaged_members in [&REPLICAS[1..2], &REPLICAS[1..]] {
        let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
        simulation.cluster.set_errors_forbidden(false);
        simulation.write_stripes(1)?;
        simulation.reduce_members(&REPLICAS[1..])?;
        truncate_files(&mut simulation, FileKind::Manifest);
        for node in damaged_members {
            let damage = Damage::FlipBit { bit_offset: 0 };
            simulation.cluster.damage_file(*node, FIRST_SHARD, segment, damage);
        }
        let read_segment = |simulation: &Simulation| {
            simulation.cluster.get_disk(TARGET).files.read_file(FIRST_SHARD, segment)
        };
        let expected = read_segment(&simulation);
        simulation.cluster.start_node(TARGET);
        if damaged_members.len() == 2 {
            simulation.run_for(120 * SECOND)?;
            assert!(read_segment(&simulation) == expected, "the only intact copy was erased");
            assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
            simulation.write_stripes(1)?;
        }
        simulation.wait_until(200 * SECOND, "the rebuild", |simulation| {
            simulation.cluster.list_member_nodes(VOLUME) == REPLICAS
        })?;
        simulation.reduce_members(&[TARGET])?;
    }
    Ok(())
}

/// Block 0 is marked as lost on replica 1, the only member. [`TARGET`] is down, and has the returned
/// content of that block, which is the lost version unless `is_overwritten`.
fn start_volume_with_lost_block(is_overwritten: bool) -> CheckResult<(Simulation, Vec<u8>)> {
    let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
    simulation.reduce_members(&[TARGET, REPLICAS[2]])?;
    simulation.cluster.set_errors_forbidden(false);
    let expected = write_durable_block(&mut simulation)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.execute_request(build_write(if is_overwritten { 0 } else { 512 }))?.unwrap();
    let latest = simulation.read_block(0)?;
    simulation.run_for(SECOND)?;
    damage_block(&mut simulation, REPLICAS[2], &latest);

    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.wait_for_members(&REPLICAS[1..2])?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    Ok((simulation, expected))
}

#[test]
fn store_that_does_not_open_is_kept_while_every_member_marks_a_block_as_lost() -> CheckResult {
    let (mut simulation, _) = start_volume_with_lost_block(false)?;
    truncate_files(&mut simulation, FileKind::Manifest);
    simulation.cluster.start_node(TARGET);
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..2]);
    Ok(())
}

#[test]
fn stale_target_restores_a_lost_block_only_if_it_has_the_lost_version() -> CheckResult {
    for is_overwritten in [false, true] {
        let (mut simulation, expected) = start_volume_with_lost_block(is_overwritten)?;
        simulation.cluster.start_node(TARGET);
        if is_overwritten {
            simulation.run_for(20 * SECOND)?;
            assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..2]);
            simulation.execute_command(crate::erasure::build_acceptance(1))?;
        }
        simulation.wait_for_members(&REPLICAS[..2])?;
        if is_overwritten {
            assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
        } else {
            simulation.cluster.kill_node(TARGET)?;
            assert!(simulation.read_block(0)? == expected, "replica 1 was not repaired");
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn replaced_replica_restores_a_lost_block_before_its_store_is_deleted() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 4, ..build_in_place_config(0) };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let expected = write_durable_block(&mut simulation)?;
    simulation.reduce_members(&members[1..])?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.run_for(SECOND)?;
    for node in &members[1..] {
        damage_block(&mut simulation, *node, &expected);
    }
    simulation.run_for(300 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME).len(), 3);
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));

    simulation.cluster.start_node(members[0]);
    simulation.run_for(300 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

/// Flips one bit in each slot of the first shard that holds `block`.
pub fn damage_block(simulation: &mut Simulation, node: NodeId, block: &[u8]) {
    damage_shard_block(simulation, node, FIRST_SHARD, block)
}

pub fn damage_shard_block(simulation: &mut Simulation, node: NodeId, key: ShardKey, block: &[u8]) {
    let files = simulation.cluster.get_disk(node).files.clone();
    for info in files.list_files(key) {
        let bytes = files.read_file(key, info.file).unwrap_or_default();
        for (index, _) in (0..).zip(bytes.chunks(block.len())).filter(|(_, slot)| *slot == block) {
            let damage = Damage::FlipBit { bit_offset: index * BLOCK_BYTES * 8 };
            simulation.cluster.damage_file(node, key, info.file, damage);
        }
    }
}

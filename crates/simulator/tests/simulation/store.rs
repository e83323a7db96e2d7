//! Power loss, I/O errors, damage and full disks, and the loss of the manager's metadata.

use pipevol_api::UpdateVolumeRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{OperationError, VolumeEventKind, VolumeId};
use pipevol_store::disk::{FileInfo, FileKind};

use crate::support::*;

#[test]
fn power_loss_leaves_a_whole_version_no_older_than_the_last_flush() -> CheckResult {
    let mut rollback_count = 0;
    for config in (0..20).flat_map(list_small_configs) {
        let mut simulation = start_single_copy(config)?;
        for index in 0..40 {
            simulation
                .execute_request(if index == 10 { Request::Flush } else { build_write(0) })?
                .unwrap();
        }
        let latest = simulation.read_block(0)?;
        simulation.cut_all_power()?;
        simulation.cluster.remove_all_faults();
        rollback_count += usize::from(simulation.read_block(0)? != latest);
    }
    assert_ne!(rollback_count, 0);
    Ok(())
}

#[test]
fn store_opens_whole_after_a_fault_during_maintenance_and_again_during_recovery() -> CheckResult {
    let resize = UpdateVolumeRequest { size_bytes: Some(6 << 20), ..Default::default() };
    let io_errors = DiskFaults {
        write_error_probability: 0.3,
        sync_error_probability: 0.3,
        ..Default::default()
    };
    for config in (0..60).flat_map(list_small_configs) {
        let step = config.seed as u32;
        let mut simulation = start_single_copy(config)?;
        simulation.cluster.set_errors_forbidden(false);
        simulation.run_requests(40)?;
        simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
        simulation.start_admin_request(AdminRequest::Snapshot(
            VOLUME,
            "old".into(),
            SnapshotAction::Delete,
        ));
        simulation.start_admin_request(AdminRequest::Volume(
            VOLUME,
            VolumeAction::Update(resize.clone()),
        ));
        simulation.workload.config.queue_depth = 2;
        simulation.workload.add_requests(100);
        for delay in [step * 150 * MICROSECOND, step * 80 * MICROSECOND] {
            simulation.run_for(delay)?;
            if step.is_multiple_of(2) {
                simulation.cut_all_power()?;
            } else {
                simulation.cluster.set_disk_faults(REPLICAS[0], io_errors);
                simulation.run_for(MILLISECOND)?;
                simulation.kill_all_nodes()?;
            }
            simulation.cluster.remove_all_faults();
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

/// A single flip could hit a page that the store no longer uses.
fn damage_every_page(cluster: &mut Cluster, info: FileInfo, mut damage: Damage) {
    for _ in 0..info.size_bytes.div_ceil(BLOCK_BYTES) {
        cluster.damage_file(REPLICAS[0], FIRST_SHARD, info.file, damage);
        if let Damage::FlipBit { bit_offset } = &mut damage {
            *bit_offset += 8 * BLOCK_BYTES;
        }
    }
}

#[test]
fn damaged_file_is_detected_served_from_a_peer_and_repaired() -> CheckResult {
    let damages =
        [Damage::FlipBit { bit_offset: 200 }, Damage::Truncate { size_bytes: 20 }, Damage::Delete];
    for kind in [FileKind::Segment, FileKind::Index, FileKind::Log, FileKind::Manifest] {
        for (damage, config) in damages
            .into_iter()
            .flat_map(|damage| list_small_configs(0).map(|config| (damage, config)))
        {
            // The journal can have every record of the log.
            let needs_repair = !(config.store_tuning.uses_journal && kind == FileKind::Log);
            let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
            for request in (0..40).map(build_write).chain([Request::Flush]) {
                simulation.execute_request(request)?.unwrap();
            }
            simulation.cluster.kill_node(REPLICAS[0])?;
            let mut files = simulation.cluster.get_disk(REPLICAS[0]).files.list_files(FIRST_SHARD);
            files.retain(|info| info.file.kind == kind);
            assert!(!files.is_empty(), "the store has no {kind:?} file");
            for info in files {
                damage_every_page(&mut simulation.cluster, info, damage);
            }
            simulation.check_recovery()?;
            let repairs = [VolumeEventKind::CorruptionRepaired, VolumeEventKind::ReplicaJoined];
            assert!(
                !needs_repair
                    || repairs.iter().any(|event| simulation.cluster.count_events(*event) > 0),
                "{kind:?}, {damage:?}"
            );
            simulation.reduce_members(&REPLICAS[..1])?;
            (0..40).try_for_each(|block| simulation.read_block(block).map(drop))?;
        }
    }
    Ok(())
}

#[test]
fn replica_whose_index_is_unreadable_is_repaired_from_its_peers() -> CheckResult {
    let config = ClusterConfig { index_cache_bytes: 0, ..build_small_config(0) };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    simulation.write_stripes(4)?;
    let faults = DiskFaults { fails_index_reads: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    assert_reaches_path("store cannot read an index object, and keeps it until it can", || {
        simulation.run_with_load(40 * SECOND)
    })?;
    simulation.check_recovery()?;
    simulation.reduce_members(&REPLICAS[..1])
}

/// Writes block 0 and flushes, while the syncs of replica 0 fail. Later syncs succeed.
fn flush_with_failed_sync(simulation: &mut Simulation) -> CheckResult<Result<(), OperationError>> {
    simulation.execute_request(build_write(0))?.unwrap();
    simulation.cluster.set_disk_faults(
        REPLICAS[0],
        DiskFaults { sync_error_probability: 1.0, ..Default::default() },
    );
    simulation.submit_request(Request::Flush);
    simulation.run_for(5 * MILLISECOND)?;
    simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults::default());
    simulation.wait_for_replies()?;
    Ok(simulation.cluster.list_completions().last().unwrap().result.clone().map(drop))
}

#[test]
fn failed_sync_evicts_one_of_three_replicas() -> CheckResult {
    let mut simulation =
        start_used_volume(ClusterConfig { inspection_probability: 1.0, ..Default::default() })?;
    assert_eq!(flush_with_failed_sync(&mut simulation)?, Ok(()));
    assert_eq!(simulation.get_eviction_count(), 1);
    simulation.check_recovery()
}

#[test]
fn failed_sync_on_the_last_replica_loses_nothing_and_fails_nothing() -> CheckResult {
    assert_reaches_path(RESTORATION_PATH, || {
        (0..10)
            .flat_map(list_small_configs)
            .try_for_each(|config| assert_flush_is_durable(config, flush_with_failed_sync))
    })
}

fn assert_flush_is_durable(
    config: ClusterConfig,
    write_and_flush: impl FnOnce(&mut Simulation) -> CheckResult<Result<(), OperationError>>,
) -> CheckResult {
    let mut simulation = start_single_copy(config)?;
    assert_eq!(write_and_flush(&mut simulation)?, Ok(()));
    simulation.cut_all_power()?;
    simulation.cluster.remove_all_faults();
    assert_ne!(simulation.read_block(0)?, [0; BLOCK_BYTES as usize]);
    simulation.check_recovery()
}

/// Writes block 0 and flushes. Only one sync of replica 0 fails, so any retry would succeed.
fn flush_with_one_failed_sync(
    simulation: &mut Simulation,
    sync_index: u32,
) -> CheckResult<Result<(), OperationError>> {
    simulation.execute_request(build_write(0))?.unwrap();
    let faults = DiskFaults { failed_sync_index: Some(sync_index), ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    simulation.submit_request(Request::Flush);
    simulation.wait_for_replies()?;
    Ok(simulation.cluster.list_completions().last().unwrap().result.clone().map(drop))
}

#[test]
fn journal_sync_that_fails_once_evicts_its_replica() -> CheckResult {
    // A large commit syncs the segment that has its data beside its frame, in either order.
    for (block_count, sync_count) in [(1, 1), (32, 2)] {
        let mut failed_requests = String::new();
        for (seed, sync_index) in
            (0..10).flat_map(|seed| (0..sync_count).map(move |index| (seed, index)))
        {
            let config = ClusterConfig { seed, inspection_probability: 1.0, ..Default::default() };
            let mut simulation = start_used_volume(config)?;
            simulation.run_for(2 * SECOND)?;
            for block in 1..block_count {
                simulation.execute_request(build_write(block))?.unwrap();
            }
            let (sender, receiver) = std::sync::mpsc::channel();
            let sink = Box::new(move |line: &str| sender.send(line.to_owned()).unwrap());
            let flush = || flush_with_one_failed_sync(&mut simulation, sync_index);
            assert_eq!(record_events(Some(sink), flush).0?, Ok(()));
            let request = receiver.try_iter().find(|line| line.contains("failed: true")).unwrap();
            // No commit depends on a spare journal segment that is being created.
            let is_spare_segment =
                block_count > 1 && request.contains("Sync { file: FileId { kind: Journal");
            assert_eq!(
                simulation.get_eviction_count(),
                u64::from(!is_spare_segment),
                "{request:.300}"
            );
            failed_requests += &request;
            simulation.check_recovery()?;
        }
        assert!(failed_requests.contains("WriteDurably"));
        assert!(block_count == 1 || failed_requests.contains("kind: Segment"));
    }
    Ok(())
}

#[test]
fn sync_that_fails_once_is_never_retried_and_trusted() -> CheckResult {
    // Without a journal, a flush syncs the segment and both logs, and then both superblocks with the marker.
    for sync_index in 0..5 {
        for seed in 0..20 {
            let store_tuning = pipevol_store::StoreTuning::default().with_journal(false);
            let config = ClusterConfig {
                seed,
                store_tuning,
                inspection_probability: 1.0,
                ..Default::default()
            };
            let mut simulation = start_used_volume(config)?;
            assert_eq!(flush_with_one_failed_sync(&mut simulation, sync_index)?, Ok(()));
            assert_eq!(simulation.get_eviction_count(), 1);
        }
    }

    // The first flush of a volume also syncs the directory before the marker.
    const MARKER_SYNC_INDEX: u32 = 4;
    // Those syncs complete in random order, and only the segment's can lose the write.
    const SEED_COUNT: u64 = 100;
    for sync_index in 0..MARKER_SYNC_INDEX + 2 {
        let write_and_flush =
            |simulation: &mut _| flush_with_one_failed_sync(simulation, sync_index);
        let (result, path_counts) = record_events(None, || {
            (0..SEED_COUNT).try_for_each(|seed| {
                assert_flush_is_durable(build_in_place_config(seed), write_and_flush)
            })
        });
        result?;
        assert_eq!(path_counts["store failed"], SEED_COUNT);
        // The data is durable before the marker's sync starts.
        assert_eq!(path_counts.contains_key(RESTORATION_PATH), sync_index < MARKER_SYNC_INDEX);
    }
    Ok(())
}

#[test]
fn full_disks_refuse_only_writes_and_recover() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    simulation.cluster.limit_free_space(REPLICAS[0], Some(8 << 20));
    simulation.run_with_load(3 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);

    simulation.cluster.set_errors_forbidden(false);
    REPLICAS.into_iter().for_each(|node| simulation.cluster.limit_free_space(node, Some(8 << 20)));
    simulation.run_for(2 * SECOND)?;
    assert_eq!(simulation.execute_request(build_write(0))?, Err(OperationError::NoSpace));
    let trim = Request::Zero { offset: 0, length: 8 * BLOCK_BYTES, is_durable: false };
    for request in [build_read(0), trim, Request::Flush, build_read(0)] {
        simulation.execute_request(request)?.unwrap();
    }
    simulation.execute_snapshot_action("old", SnapshotAction::Delete)?;

    simulation.cluster.remove_all_faults();
    simulation.run_for(2 * SECOND)?;
    simulation.execute_request(build_write(0))?.unwrap();
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeFull), 1);
    simulation.check_recovery()
}

#[test]
fn host_space_returns_after_snapshot_deletion_and_trim() -> CheckResult {
    let size_bytes = VolumeConfig::default().size_bytes;
    // Each of two shards keeps two copies of its superblock, its manifest and its preallocated log.
    const EMPTY_REPLICA_BYTES: u64 = (2 * 2 * (4 + 4 + 64)) << 10;
    // Four marker files, the current segment and a spare one.
    const IDLE_JOURNAL_BYTES: u64 = (4 * 2 + 2 * 24) * BLOCK_BYTES;
    let get_used_bytes =
        |simulation: &Simulation| simulation.cluster.get_disk(REPLICAS[0]).files.get_used_bytes();
    let config = ClusterConfig { inspection_probability: 0.0, ..Default::default() };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    simulation.write_stripes(4)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    simulation.write_stripes(4)?;
    assert!(get_used_bytes(&simulation) >= 2 * size_bytes);

    simulation.execute_snapshot_action("old", SnapshotAction::Delete)?;
    simulation.wait_until(30 * SECOND, "the snapshot's space", |simulation| {
        get_used_bytes(simulation) < size_bytes * 5 / 4
    })?;
    simulation
        .execute_request(Request::Zero { offset: 0, length: size_bytes, is_durable: false })?
        .unwrap();
    simulation.wait_until(30 * SECOND, "the trimmed space", |simulation| {
        get_store_bytes(simulation, REPLICAS[0]) <= EMPTY_REPLICA_BYTES
            && get_journal_bytes(simulation, REPLICAS[0]) <= IDLE_JOURNAL_BYTES
    })?;
    simulation.check_recovery()
}

#[test]
fn unreadable_replica_does_not_affect_other_volumes_in_its_process() -> CheckResult {
    let other_volume = VolumeId(2);
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.create_volume(other_volume, VolumeConfig::default())?;
    simulation.run_requests(100)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    for info in simulation.cluster.get_disk(REPLICAS[0]).files.list_files(FIRST_SHARD) {
        simulation.cluster.damage_file(
            REPLICAS[0],
            FIRST_SHARD,
            info.file,
            Damage::Truncate { size_bytes: 7 },
        );
    }
    simulation.cluster.start_node(REPLICAS[0]);
    assert_reaches_path("store failed", || simulation.run_for(SECOND))?;
    simulation.run_requests(100)?;
    assert_eq!(simulation.get_eviction_count(), 1);
    assert_eq!(simulation.cluster.get_membership(other_volume).eviction_count, 0);
    simulation.check_recovery()
}

#[test]
fn deletion_of_an_unfinished_clone_does_not_fail_its_source() -> CheckResult {
    let clone = VolumeId(2);
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_snapshot_action("base", SnapshotAction::Create)?;
    // The disk is slow enough for the deletion order to arrive in the middle of the clone.
    let faults = DiskFaults { extra_latency: 400 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Cordon))?;
    simulation.start_admin_request(AdminRequest::for_clone(VOLUME, "base", clone));
    simulation.start_admin_request(AdminRequest::Volume(clone, VolumeAction::Update(update)));
    // As a learner, the slow replica executes the load beside its clone.
    let (result, path_counts) = record_events(None, || simulation.run_with_load(60 * SECOND));
    result?;
    assert!(path_counts.contains_key("manager ordered the deletion of a replica"));
    assert!(!path_counts.contains_key("store failed"));
    let directories = simulation.cluster.get_disk(REPLICAS[0]).files.list_directories();
    assert!(directories.iter().all(|key| key.volume == VOLUME), "{directories:?}");
    simulation.check_recovery()
}

#[test]
fn fua_write_that_power_loss_removes_before_its_sync_is_restored() -> CheckResult {
    let write_during_power_loss = |simulation: &mut Simulation| {
        let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
        simulation.cluster.set_disk_faults(REPLICAS[0], faults);
        simulation.submit_request(Request::Write {
            offset: 0,
            length: BLOCK_BYTES,
            is_durable: true,
        });
        simulation.run_for(10 * MILLISECOND)?;
        simulation.cluster.cut_power(REPLICAS[0])?;
        simulation.cluster.remove_all_faults();
        simulation.wait_for_replies()?;
        Ok(simulation.cluster.list_completions()[0].result.clone().map(drop))
    };
    assert_reaches_path(RESTORATION_PATH, || {
        (0..10)
            .flat_map(list_small_configs)
            .try_for_each(|config| assert_flush_is_durable(config, write_during_power_loss))
    })
}

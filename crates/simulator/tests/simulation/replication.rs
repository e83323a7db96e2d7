//! Failures of replicas, controllers, managers and the network.

use pipevol_checker::Request;
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::{
    OperationError, ShardIndex, ShardKey, VolumeEventKind, VolumeId, VolumeState,
};
use pipevol_replication::ShardLimits;
use pipevol_store::disk::{FileId, FileKind};
use pipevol_store::journal::JOURNAL_KEY;

use crate::support::*;

/// Applies `inject_fault` to one replica and then to a second, each time with a full pipeline.
fn fail_two_replicas_under_load(inject_fault: impl Fn(&mut Cluster, NodeId)) -> CheckResult {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.workload.config.queue_depth = 128;
    for index in 0..2 {
        simulation.workload.add_requests(1000);
        simulation.run_for(700 * MICROSECOND)?;
        assert_eq!(simulation.cluster.count_outstanding_requests(), 256);
        inject_fault(&mut simulation.cluster, REPLICAS[index]);
        simulation.wait_for_replies()?;
        assert_eq!(simulation.cluster.list_completions().len(), 1000 * (index + 1));
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[index + 1..]);
    }
    simulation.check_recovery()
}

#[test]
fn killed_replicas_cause_no_error_with_256_requests_in_flight() -> CheckResult {
    fail_two_replicas_under_load(|cluster, node| cluster.kill_node(node).unwrap())
}

#[test]
fn paused_replicas_cause_no_error_with_256_requests_in_flight() -> CheckResult {
    fail_two_replicas_under_load(Cluster::pause_node)
}

#[test]
fn cut_off_replicas_cause_no_error_with_256_requests_in_flight() -> CheckResult {
    fail_two_replicas_under_load(|cluster, node| drop(cluster.partition_network(&[node])))?;
    fail_two_replicas_under_load(|cluster, node| cluster.cut_one_way(CONTROLLER, node))?;
    fail_two_replicas_under_load(|cluster, node| cluster.cut_one_way(node, CONTROLLER))
}

#[test]
fn half_replicated_write_is_reconciled_before_the_first_read() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.pause_node(REPLICAS[1]);
    simulation.submit_request(build_write(0));
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    let violation = simulation.cluster.check_identical_replicas(VOLUME).unwrap_err();
    assert_eq!(violation.checker, CheckerKind::Identity);

    simulation.cluster.remove_all_faults();
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);
    simulation.cluster.check_identical_replicas(VOLUME)?;
    simulation.check_recovery()
}

/// Deletes a segment of replica 0, and damages the journal's copies of its blocks.
fn destroy_first_segment(cluster: &mut Cluster) {
    let segment = FileId { kind: FileKind::Segment, number: 0 };
    let disk = cluster.get_disk(REPLICAS[0]).files.clone();
    let slots = disk.read_file(FIRST_SHARD, segment).unwrap();
    cluster.damage_file(REPLICAS[0], FIRST_SHARD, segment, Damage::Delete);
    for file in disk.list_files(JOURNAL_KEY).into_iter().map(|info| info.file) {
        let bytes = disk.read_file(JOURNAL_KEY, file).unwrap();
        for (index, block) in (0..).zip(bytes.chunks(BLOCK_BYTES as usize)) {
            if slots.chunks(block.len()).any(|slot| slot == block) {
                let damage = Damage::FlipBit { bit_offset: 8 * index * BLOCK_BYTES };
                cluster.damage_file(REPLICAS[0], JOURNAL_KEY, file, damage);
            }
        }
    }
}

#[test]
fn damaged_half_replicated_write_does_not_destroy_the_acknowledged_version() -> CheckResult {
    for (uses_journal, is_other_shard_unproven) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let store_tuning = pipevol_store::StoreTuning::default().with_journal(uses_journal);
        let mut simulation =
            start_used_volume(ClusterConfig { store_tuning, ..Default::default() })?;
        let expected = simulation.read_block(0)?;
        REPLICAS[1..].iter().for_each(|node| simulation.cluster.pause_node(*node));
        simulation.submit_request(Request::Write {
            offset: 0,
            length: BLOCK_BYTES,
            is_durable: true,
        });
        simulation.run_for(WRITEBACK_TIME)?;
        simulation.kill_all_nodes()?;
        destroy_first_segment(&mut simulation.cluster);
        for node in REPLICAS.into_iter().filter(|_| is_other_shard_unproven) {
            simulation
                .cluster
                .delete_witness(node, ShardKey { shard: ShardIndex(1), ..FIRST_SHARD });
        }
        simulation.cluster.remove_all_faults();
        if is_other_shard_unproven {
            replace_revoked_export(&mut simulation)?;
        }
        assert_eq!(simulation.read_block(0)?, expected);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn takeover_serves_after_it_evicts_a_late_member_with_an_unacknowledged_write() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    for node in [REPLICAS[0], REPLICAS[2]] {
        simulation.cluster.cut_one_way(CONTROLLER, node);
    }
    simulation.submit_request(build_write(0));
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.pause_node(REPLICAS[1]);
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
    let owner = simulation.cluster.get_membership(VOLUME).owner;
    simulation.wait_until(10 * SECOND, "a new owner", |simulation| {
        simulation.cluster.get_membership(VOLUME).owner != owner
    })?;
    // The late member opens while its eviction is being committed.
    simulation.run_for(SECOND)?;
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(SECOND)?;
    simulation.cluster.start_node(NodeId::Manager);
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    simulation.check_recovery()
}

#[test]
fn deposed_controller_answers_no_read_and_no_flush() -> CheckResult {
    for (is_cut_off, is_paused) in [(true, false), (false, true), (true, true)] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        simulation.cluster.set_errors_forbidden(false);
        let old_client = simulation.get_client();
        simulation.read_block(0)?;
        if is_cut_off {
            simulation.cluster.partition_network(&[CONTROLLER, REPLICAS[0]]);
        }
        if is_paused {
            simulation.cluster.pause_node(CONTROLLER);
        }
        simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
        simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
        simulation.execute_request(build_write(0))?.unwrap();

        let ids = [build_read(0), Request::Flush]
            .map(|request| simulation.cluster.submit_request(&old_client, request));
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(35 * SECOND)?;
        let mut completions = simulation.cluster.list_completions().iter();
        assert!(
            completions
                .all(|completion| !ids.contains(&completion.id) || completion.result.is_err())
        );
        assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn stale_replicas_wait_for_the_last_survivor() -> CheckResult {
    for stale_nodes in [[REPLICAS[0], REPLICAS[1]], [REPLICAS[1], REPLICAS[0]]] {
        for restarts_controller in [false, true] {
            let mut simulation = start_used_volume(ClusterConfig::default())?;
            simulation.reduce_members(&REPLICAS[2..])?;
            simulation.run_requests(50)?;
            simulation.cluster.kill_node(REPLICAS[2])?;
            if restarts_controller {
                simulation.cluster.kill_node(CONTROLLER)?;
            }
            for node in stale_nodes {
                simulation.start_nodes(&[node, CONTROLLER]);
                simulation.assert_unavailable()?;
            }
            simulation.check_recovery()?;
        }
    }
    Ok(())
}

#[test]
fn requests_fail_at_the_io_timeout_until_a_salvage() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    let old_data = simulation.read_block(0)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.write_stripes(1)?;
    simulation.execute_snapshot_action("lost", SnapshotAction::Create)?;
    simulation.cluster.wipe_disk(REPLICAS[2])?;
    simulation.cluster.remove_all_faults();
    for request in [build_read(0), build_write(1)] {
        assert_eq!(simulation.execute_request(request)?, Err(OperationError::TimedOut));
    }
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    replace_revoked_export(&mut simulation)?;
    simulation.cluster.set_errors_forbidden(false);
    assert_eq!(simulation.read_block(0)?, old_data);
    simulation.check_recovery()?;

    let revert = AdminRequest::Snapshot(VOLUME, "lost".into(), SnapshotAction::Revert);
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    for request in [revert, AdminRequest::for_clone(VOLUME, "lost", VolumeId(2))] {
        let error = simulation.execute_admin_request(request)?.unwrap_err();
        assert!(error.message.contains("do not hold snapshot"), "{error}");
    }
    assert_eq!(simulation.get_state(), Some(VolumeState::Healthy));
    Ok(())
}

/// Cuts all power, destroys every disk but that of `survivor`, and reads all data.
fn recover_from_one_disk(mut simulation: Simulation, survivor: NodeId) -> CheckResult {
    let expected = simulation.read_block(0)?;
    simulation.cut_all_power()?;
    for node in REPLICAS.into_iter().filter(|node| *node != survivor) {
        simulation.cluster.wipe_disk(node)?;
    }
    simulation.cluster.remove_all_faults();
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}

#[test]
fn flushed_writes_survive_power_loss_and_the_loss_of_any_two_disks() -> CheckResult {
    for survivor in REPLICAS {
        recover_from_one_disk(start_used_volume(ClusterConfig::default())?, survivor)?;
    }
    Ok(())
}

#[test]
fn wiped_or_restored_disk_is_stale_until_rebuilt() -> CheckResult {
    for is_wiped in [true, false] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let image = simulation.cluster.get_disk(REPLICAS[0]).clone();
        simulation.run_requests(100)?;
        match is_wiped {
            true => simulation.cluster.wipe_disk(REPLICAS[0])?,
            false => simulation.cluster.restore_disk(REPLICAS[0], image)?,
        }
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
        simulation.run_requests(100)?;
        simulation.wait_for_members(&REPLICAS)?;
        simulation.reduce_members(&REPLICAS[..1])?;
    }
    Ok(())
}

#[test]
fn replicas_with_swapped_addresses_receive_only_their_own_data() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..2])?;
    simulation.run_requests(100)?;
    // The controller keeps dialing the old address of its only member, and finds a stale replica.
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.cluster.swap_addresses(REPLICAS[0], REPLICAS[1])?;
    let list_files = |simulation: &Simulation| {
        simulation.cluster.get_disk(REPLICAS[0]).files.list_files(FIRST_SHARD)
    };
    let stale_files = list_files(&simulation);
    simulation.start_nodes(&REPLICAS);
    simulation.submit_request(build_write(0));
    assert_reaches_path("connection reached a node without the replica's disk", || {
        simulation.assert_unavailable()
    })?;
    assert_eq!(list_files(&simulation), stale_files);
    simulation.check_recovery()
}

#[test]
fn takeover_dials_a_new_address_before_it_evicts_the_member() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let epoch = simulation.cluster.get_membership(VOLUME).epoch;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.swap_addresses(REPLICAS[0], REPLICAS[1])?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.wait_until(SECOND, "the takeover", |simulation| {
        simulation.cluster.get_membership(VOLUME).epoch > epoch
    })?;
    // This is after the last redial that precedes the takeover's timeout of 2 s.
    simulation.run_for(1800 * MILLISECOND)?;
    simulation.start_nodes(&REPLICAS[..2]);
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn no_write_is_acknowledged_until_the_eviction_is_known_to_be_committed() -> CheckResult {
    for is_reply_lost in [true, false] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        if is_reply_lost {
            simulation.cluster.set_commit_faults(CommitFaults {
                lost_reply_probability: 1.0,
                ..Default::default()
            });
        } else {
            simulation.cluster.pause_node(NodeId::Manager);
        }
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.submit_request(build_write(0));
        simulation.run_for(SECOND)?;
        simulation.cluster.kill_node(NodeId::Manager)?;
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.get_eviction_count(), u64::from(is_reply_lost));
        assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn replica_whose_join_commits_late_has_every_flushed_write() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    let (late_request_probability, late_request_delay) = (1.0, 3 * SECOND);
    simulation.cluster.set_commit_faults(CommitFaults {
        late_request_probability,
        late_request_delay,
        ..Default::default()
    });
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_with_load(2 * SECOND)?;
    simulation.execute_request(Request::Flush)?.unwrap();
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);

    // The controller cannot exclude the join, so it acknowledges nothing without the replica.
    let cuts = simulation.cluster.partition_network(&REPLICAS[..1]);
    simulation.submit_request(build_write(1));
    simulation.wait_for_members(&REPLICAS)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.remove_cuts(&cuts);
    recover_from_one_disk(simulation, REPLICAS[0])
}

#[test]
fn acknowledged_write_survives_a_replica_that_kept_only_its_successor() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(100))?.unwrap();
    simulation.execute_request(build_write(101))?.unwrap();
    let expected = simulation.read_block(100)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.run_for(WRITEBACK_TIME)?;
    // Every unsynced sector reaches the disk, except for one of the first write.
    let disk = simulation.cluster.get_disk(REPLICAS[0]).files.clone();
    let mut torn_count = 0;
    for file in disk.list_files(FIRST_SHARD).into_iter().map(|info| info.file) {
        let bytes = disk.read_file(FIRST_SHARD, file).unwrap();
        let slot = bytes.chunks(expected.len()).position(|slot| slot == expected);
        torn_count += usize::from(slot.is_some());
        let bit_offset = 8 * slot.map_or(bytes.len(), |slot| slot * expected.len()) as u64;
        simulation.cluster.damage_file(
            REPLICAS[0],
            FIRST_SHARD,
            file,
            Damage::FlipBit { bit_offset },
        );
    }
    assert_eq!(torn_count, 1);
    simulation.cluster.cut_power(REPLICAS[0])?;
    simulation.cluster.partition_network(&REPLICAS[1..]);
    simulation.start_nodes(&[REPLICAS[0], CONTROLLER]);
    simulation.assert_unavailable()?;
    simulation.cluster.remove_all_faults();
    assert_eq!(simulation.read_block(100)?, expected);
    simulation.check_recovery()
}

#[test]
fn old_image_that_starts_first_never_displaces_its_peers() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let image = simulation.cluster.get_disk(REPLICAS[0]).clone();
    simulation.run_requests(100)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_disk(REPLICAS[0], image)?;
    simulation.start_nodes(&[REPLICAS[0], NodeId::Manager, CONTROLLER]);
    simulation.assert_unavailable()?;
    simulation.check_recovery()
}

#[test]
fn stall_of_every_member_evicts_none() -> CheckResult {
    for (seconds, pauses_processes) in
        [1, 7, 12].into_iter().flat_map(|seconds| [(seconds, false), (seconds, true)])
    {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        for node in REPLICAS {
            match pauses_processes {
                true => simulation.cluster.pause_node(node),
                false => simulation.cluster.set_disk_faults(
                    node,
                    DiskFaults { stalls_all_requests: true, ..Default::default() },
                ),
            }
        }
        simulation.submit_request(build_write(0));
        simulation.run_for(seconds * SECOND)?;
        for node in REPLICAS {
            simulation.cluster.start_node(node);
            simulation.cluster.set_disk_faults(node, DiskFaults::default());
            simulation.run_for(100 * MILLISECOND)?;
        }
        simulation.wait_for_replies()?;
        assert_eq!(
            simulation.get_eviction_count(),
            0,
            "{seconds} s, pauses_processes: {pauses_processes}"
        );
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn hung_disk_is_evicted_from_a_set_of_two_within_seconds() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.cluster.set_disk_faults(
        REPLICAS[1],
        DiskFaults { stalls_all_requests: true, ..Default::default() },
    );
    simulation.run_with_load(6 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[2..]);
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    simulation.check_recovery()
}

#[test]
fn replica_that_stops_cleanly_while_cut_off_receives_the_missed_writes() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.partition_network(&REPLICAS[..1]);
    simulation.cluster.restart_node(REPLICAS[0])?;
    simulation.run_requests(100)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    simulation.check_recovery()?;
    simulation.reduce_members(&REPLICAS[..1])
}

#[test]
fn slow_replica_has_bounded_lag_and_causes_no_eviction_loop() -> CheckResult {
    for (extra_latency, max_eviction_count) in [(900 * MICROSECOND, 0), (300 * MILLISECOND, 8)] {
        let shard_limits = ShardLimits { max_mutation_count: 32, ..Default::default() };
        let mut simulation = start_used_volume(ClusterConfig {
            shard_limits,
            inspection_probability: 0.0,
            ..Default::default()
        })?;
        simulation.workload.config =
            WorkloadConfig { queue_depth: 128, unaligned_percent: 0, ..Default::default() };
        simulation
            .cluster
            .set_disk_faults(REPLICAS[0], DiskFaults { extra_latency, ..Default::default() });
        simulation.workload.add_requests(500);
        for _ in 0..900 {
            simulation.workload.add_requests(2);
            simulation.run_for(200 * MILLISECOND)?;
            let is_member = simulation.cluster.list_member_nodes(VOLUME) == REPLICAS;
            assert!(
                !is_member
                    || simulation.get_replica_status(REPLICAS[0]).statistics.lag_count <= 2 * 32
            );
        }
        assert!(
            simulation.get_eviction_count() <= max_eviction_count,
            "{}",
            simulation.get_eviction_count()
        );
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn flapping_link_causes_no_eviction_loop() -> CheckResult {
    let mut simulation =
        start_used_volume(ClusterConfig { inspection_probability: 0.0, ..Default::default() })?;
    for _ in 0..30 {
        let cuts = simulation.cluster.partition_network(&REPLICAS[..1]);
        simulation.run_with_load(SECOND)?;
        simulation.cluster.remove_cuts(&cuts);
        simulation.run_for(3 * SECOND)?;
    }
    assert!(
        (1..=5).contains(&simulation.get_eviction_count()),
        "{}",
        simulation.get_eviction_count()
    );
    simulation.check_recovery()
}

#[test]
fn rolling_restarts_under_load_converge_to_healthy() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    for stop_node in [Cluster::restart_node, Cluster::kill_node] {
        for node in simulation.cluster.list_nodes() {
            simulation.workload.add_requests(50);
            simulation.run_for(300 * MICROSECOND)?;
            stop_node(&mut simulation.cluster, node)?;
            simulation.run_with_load(300 * MILLISECOND)?;
            simulation.cluster.start_node(node);
            simulation.run_with_load(SECOND)?;
        }
    }
    let is_healthy =
        |simulation: &mut Simulation| simulation.get_state() == Some(VolumeState::Healthy);
    simulation.wait_until(5 * SECOND, "a healthy volume", is_healthy)?;
    simulation.check_recovery()
}

#[test]
fn reads_and_flushes_succeed_with_a_round_trip_above_one_second() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.run_for(2 * SECOND)?;
    for request in [build_read(0), build_write(1), Request::Flush] {
        simulation.submit_request(request);
    }
    // The directions open in turn, so each round trip to this member takes 1.2 s or more.
    for _ in 0..5 {
        for (from, to) in [(CONTROLLER, REPLICAS[1]), (REPLICAS[1], CONTROLLER)] {
            simulation.cluster.cut_one_way(from, to);
            simulation.cluster.remove_cuts(&[(to, from)]);
            simulation.run_for(1400 * MILLISECOND)?;
        }
    }
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    simulation.check_recovery()
}

#[test]
fn clone_starts_without_a_member_that_died_before_its_first_takeover() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let request = prepare_clone(&mut simulation)?;
    // This node has no volume, so it receives the clone.
    simulation.cluster.pause_node(OTHER_CONTROLLER);
    simulation.start_admin_request(request);
    simulation.run_for(SECOND)?;
    let record = &simulation.cluster.get_metadata()[&format!("volumes/{CLONE}")];
    assert!(record.contains(r#""clone_source":null"#), "the clone is incomplete");
    assert_eq!(simulation.cluster.get_volume_status(CLONE), None);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.get_volume_status(CLONE).unwrap().state, VolumeState::Degraded);
    simulation.check_recovery()
}

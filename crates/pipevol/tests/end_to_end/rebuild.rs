//! Online rebuild.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use pipevol::block_on;
use pipevol_api::CreateVolumeRequest;
use pipevol_protocol::{ReplicaState, VolumeEventKind, VolumeState};

use crate::harness::*;

const DATA: Range<u64> = LOAD_BYTES..36 * MIB;

/// Returns a volume whose replica-3 has received part of its data, from sources with slow disks.
fn start_slow_rebuild(cluster: &TestCluster) -> (TestVolume<'_>, Load) {
    let volume = cluster.create_named_volume("db", "--size 36M --shards 2");
    write_pattern(&volume.uri, DATA, Pattern(1));
    volume.assert_converged();
    let load = volume.start_load();
    cluster.wipe_node("replica-3");
    cluster.run_command("fault set replica-1 --latency 50ms");
    cluster.run_command("fault set replica-2 --latency 50ms");
    cluster.start_nodes(&["replica-3"]).unwrap();
    wait_until(
        || volume.get_info().replicas,
        |replicas| replicas.iter().any(|replica| replica.rebuild_percent.is_some()),
    );
    (volume, load)
}

fn clear_source_faults(cluster: &TestCluster) {
    cluster.run_command("fault clear replica-1");
    cluster.run_command("fault clear replica-2");
}

#[track_caller]
fn assert_target_is_complete(cluster: &TestCluster, volume: &TestVolume) {
    volume.assert_converged();
    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    volume.assert_content();
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn returning_replica_copies_only_the_writes_that_it_missed() {
    const MISSED_BYTES: u64 = 8 * MIB;
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 500GB");
    let offsets = (1..=32).map(|index| index * 14_001 * MIB);
    for offset in offsets.clone() {
        write_pattern(&volume.uri, offset..offset + 8 * MIB, Pattern(1));
    }
    volume.wait_for_state(VolumeState::Healthy);
    cluster.kill_node("replica-3").unwrap();
    for offset in offsets.clone() {
        write_pattern(&volume.uri, offset..offset + MISSED_BYTES / 32, Pattern(2));
    }
    volume.wait_for_eviction("replica-3");
    let earlier_bytes = volume.get_replica_statistics("replica-3").copied_bytes;
    cluster.start_stopped_nodes();
    volume.assert_converged();

    let copied_bytes = wait_until(
        || volume.get_replica_statistics("replica-3").copied_bytes - earlier_bytes,
        |copied_bytes| *copied_bytes >= MISSED_BYTES,
    );
    assert!(copied_bytes <= MISSED_BYTES * 11 / 10, "copied {copied_bytes} bytes");
    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    for offset in offsets {
        assert_pattern(&volume.uri, offset..offset + MISSED_BYTES / 32, Pattern(2));
    }
}

#[test]
fn target_alone_serves_the_writes_made_during_its_rebuild() {
    let cluster = TestCluster::start();
    let (volume, load) = start_slow_rebuild(&cluster);
    cluster.run_command("fault set replica-1 --latency 5ms");
    cluster.run_command("fault set replica-2 --latency 5ms");
    cluster.run_command("volume wait db");
    load.stop_without_errors();
    assert_target_is_complete(&cluster, &volume);
}

#[test]
fn unfinished_target_is_never_a_source() {
    let cluster = TestCluster::start();
    let (volume, load) = start_slow_rebuild(&cluster);
    cluster.kill_all_nodes().unwrap();
    load.0.abort().unwrap();
    cluster.run_command("up --detach --only manager-1,controller-1,replica-3");
    volume.assert_waits_for_node("replica-1");
    assert_eq!(volume.list_nodes(ReplicaState::Healthy), REPLICAS[..2]);
    cluster.start_stopped_nodes();
    assert_target_is_complete(&cluster, &volume);
}

#[test]
fn rebuild_survives_restarts_of_its_sources_and_its_target() {
    let cluster = TestCluster::start();
    let (volume, load) = start_slow_rebuild(&cluster);
    for node in REPLICAS.into_iter().rev() {
        cluster.kill_node(node).unwrap();
        cluster.start_stopped_nodes();
    }
    load.stop_without_errors();
    assert_target_is_complete(&cluster, &volume);
}

#[test]
fn rebuild_resumes_after_each_link_reset() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let (volume, load) = start_slow_rebuild(&cluster);
    load.0.stop().unwrap();
    // No connection lasts for a whole rebuild.
    for threshold_bytes in [6, 12, 18, 24].map(|size| size * MIB) {
        wait_until(|| volume.measure_replica_bytes("replica-3"), |size| *size >= threshold_bytes);
        cluster.get_network().reset("controller-1", "replica-3");
    }
    clear_source_faults(&cluster);
    assert_target_is_complete(&cluster, &volume);
    cluster.wait_for_event(VolumeEventKind::RebuildFailed);
    let copied_bytes = volume.get_replica_statistics("replica-3").copied_bytes;
    assert!(copied_bytes <= DATA.end * 5 / 4, "copied {copied_bytes} bytes");
}

#[test]
fn rebuild_includes_snapshots_reverts_trims_and_growth() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 16M --shards 2");
    let uri = &volume.uri;
    for number in 1..=2 {
        write_pattern(uri, 4 * MIB..8 * MIB, Pattern(number));
        cluster.run_command(&format!("snapshot create db@s{number}"));
    }
    volume.assert_converged();
    cluster.kill_node("replica-3").unwrap();
    write_pattern(uri, 4 * MIB..6 * MIB, Pattern(3));
    for arguments in [
        "snapshot create db@s3",
        "snapshot delete db@s2 --yes",
        "volume detach db",
        "snapshot revert db@s1 --yes",
        "volume resize db --size 32M",
        "volume attach db",
        "fault set replica-1 --latency 20ms",
        "fault set replica-2 --latency 20ms",
    ] {
        cluster.run_command(arguments);
    }
    build_qemu_io_command(uri, &["discard 6M 2M"]).expect_success();
    write_pattern(uri, 30 * MIB..32 * MIB, Pattern(4));
    cluster.start_stopped_nodes();
    cluster.wait_for_event(VolumeEventKind::RebuildStarted);
    cluster.run_command("snapshot create db@s4");
    cluster.run_command("snapshot delete db@s1 --yes");
    clear_source_faults(&cluster);
    volume.assert_converged();

    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    let third = cluster.run_command("snapshot attach db@s3");
    assert_pattern(&third, 4 * MIB..6 * MIB, Pattern(3));
    assert_pattern(&third, 6 * MIB..8 * MIB, Pattern(2));
    for uri in [uri, &cluster.run_command("snapshot attach db@s4")] {
        assert_pattern(uri, 4 * MIB..6 * MIB, Pattern(1));
        assert_pattern(uri, 6 * MIB..8 * MIB, Pattern::ZEROS);
        assert_pattern(uri, 30 * MIB..32 * MIB, Pattern(4));
    }
}

#[test]
fn rebuilds_of_a_hundred_replicas_are_admitted_gradually() {
    const VOLUME_COUNT: usize = 100;
    let cluster = TestCluster::start();
    let create_volume = |index| {
        let request = CreateVolumeRequest {
            name: format!("volume-{index}"),
            size_bytes: 500 << 30,
            shard_count: Some(1),
            ..CreateVolumeRequest::default()
        };
        block_on(cluster.client.create_volume(&request)).unwrap();
    };
    std::thread::scope(|scope| {
        for first_index in 0..10 {
            scope.spawn(move || (first_index..VOLUME_COUNT).step_by(10).for_each(create_volume));
        }
    });
    let count_replicas = |state| {
        let volumes = block_on(cluster.client.list_volumes()).unwrap();
        let replicas = volumes.iter().flat_map(|volume| &volume.replicas);
        replicas.filter(|replica| replica.node == "replica-3" && replica.state == state).count()
    };
    // An overloaded host can evict both other replicas, and a last member never becomes stale.
    wait_until(
        || block_on(cluster.client.get_status()).unwrap().volumes,
        |counts| counts.healthy == VOLUME_COUNT,
    );
    cluster.kill_node("replica-3").unwrap();
    wait_until(|| count_replicas(ReplicaState::Stale), |count| *count == VOLUME_COUNT);
    cluster.start_stopped_nodes();
    // After a timeout, the time since the last change tells a slow host from a stalled rebuild.
    let (mut last_count, mut changed_at) = (0, Instant::now());
    let measure_progress = || {
        let count = count_replicas(ReplicaState::Healthy);
        if count != last_count {
            (last_count, changed_at) = (count, Instant::now());
        }
        (count, changed_at.elapsed())
    };
    wait_until(measure_progress, |(count, _)| *count == VOLUME_COUNT);
    wait_until(
        || cluster.count_events(VolumeEventKind::ReplicaJoined),
        |count| *count >= VOLUME_COUNT,
    );

    // The least budget of a disk admits this many rebuilds without data.
    let limit = 16;
    let mut rebuilding = BTreeSet::new();
    for (kind, volume) in cluster.list_volume_events() {
        match kind {
            VolumeEventKind::RebuildStarted => rebuilding.insert(volume),
            _ => rebuilding.remove(&volume),
        };
        // The events also cover the other nodes, whose replicas an overloaded host can evict.
        assert!(rebuilding.len() <= 2 * limit, "{rebuilding:?}");
    }
}

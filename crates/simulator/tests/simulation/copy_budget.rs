//! Copies and checks get their share of links and disks, and read no more than they need.

use std::time::Duration;

use bytes::Bytes;
use pipevol_api::UpdateVolumeRequest;
use pipevol_manager::rules::{NodeAction, VolumeAction};
use pipevol_protocol::{Operation, ReplicaState, VolumeEventKind};

use crate::erasure::wait_for_deletion;
use crate::rebuild::damage_block;
use crate::support::*;

const VOLUME_MIB: u64 = 16;
pub const VOLUME_BLOCK_COUNT: u32 = VOLUME_MIB as u32 * 256;
/// 31 MiB/s.
pub const BLOCK_INTERVAL: Duration = Duration::from_micros(125);

/// Returns a full volume of one shard, its members, and a replica node without it.
pub fn start_full_volume(
    replica_count: u8,
    configure: impl FnOnce(&mut ClusterConfig),
) -> CheckResult<(Simulation, Vec<NodeId>, NodeId)> {
    let replica_node_count = usize::from(replica_count) + 1;
    let mut config =
        ClusterConfig { replica_node_count, inspection_probability: 0.0, ..Default::default() };
    config.shard_limits.scrub_interval = 3600 * SECOND;
    configure(&mut config);
    let size_bytes = VOLUME_MIB << 20;
    let volume = VolumeConfig { size_bytes, replica_count, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.write_stripes(VOLUME_MIB)?;
    simulation.run_for(2 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let mut nodes = simulation.cluster.list_replica_nodes().into_iter();
    let spare = nodes.find(|node| !members.contains(node)).unwrap();
    Ok((simulation, members, spare))
}

pub fn limit_link(simulation: &mut Simulation, node: NodeId, block_interval: Duration) {
    let faults = NetworkFaults { block_interval, ..Default::default() };
    simulation.cluster.set_network_faults(node, faults);
}

pub fn start_third_copy(simulation: &mut Simulation) -> CheckResult {
    let update = UpdateVolumeRequest { replica_count: Some(3), ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)
}

/// Keeps 32 writes in flight until the third copy joins or `timeout` ends. Returns the time and the write count.
fn write_until_join(
    simulation: &mut Simulation,
    timeout: Duration,
) -> CheckResult<(Duration, u32)> {
    let (client, data) = (simulation.get_client(), Bytes::from(vec![1; BLOCK_BYTES as usize]));
    let (started_at, mut write_count) = (simulation.cluster.get_time(), 0);
    while simulation.cluster.list_member_nodes(VOLUME).len() < 3
        && simulation.cluster.get_time() < started_at + timeout
    {
        for _ in simulation.cluster.count_outstanding_requests()..32 {
            let offset = u64::from(write_count % 64) * BLOCK_BYTES;
            let write = Operation::Write { offset, data: data.clone(), is_durable: false };
            simulation.cluster.submit_unchecked_operation(&client, write);
            write_count += 1;
        }
        simulation.run_for(MILLISECOND)?;
    }
    Ok((simulation.cluster.get_time() - started_at, write_count))
}

#[test]
fn rebuild_gets_a_fifth_of_links_that_its_client_saturates() -> CheckResult {
    for has_old_replicas in [false, true] {
        let (mut simulation, ..) = start_full_volume(2, |config| {
            config.shard_limits.max_target_lag_block_count = 2048;
            if has_old_replicas {
                config.old_nodes = OldNodes(REPLICAS.map(|node| (node, u32::MAX)).into());
            }
        })?;
        REPLICAS.into_iter().for_each(|node| limit_link(&mut simulation, node, BLOCK_INTERVAL));
        start_third_copy(&mut simulation)?;
        let (duration, write_count) = write_until_join(&mut simulation, 10 * SECOND)?;
        assert!(
            duration < BLOCK_INTERVAL * VOLUME_BLOCK_COUNT * 5,
            "the rebuild took {duration:?}"
        );
        assert!(BLOCK_INTERVAL * write_count > duration / 2, "only {write_count} writes completed");
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildStarted), 1);
    }
    Ok(())
}

#[test]
fn slow_target_leaves_the_client_over_half_of_its_rate() -> CheckResult {
    let (mut simulation, members, target) = start_full_volume(2, |_| {})?;
    members.into_iter().for_each(|node| limit_link(&mut simulation, node, BLOCK_INTERVAL));
    limit_link(&mut simulation, target, 10 * BLOCK_INTERVAL);
    start_third_copy(&mut simulation)?;
    let (duration, write_count) = write_until_join(&mut simulation, 2 * SECOND)?;
    assert!(
        BLOCK_INTERVAL * write_count > duration * 6 / 10,
        "only {write_count} writes completed"
    );
    Ok(())
}

/// The members' links have had a much shorter round trip, so their windows must first unlearn that.
#[test]
fn rebuild_fills_a_link_with_a_long_round_trip_beside_a_light_client() -> CheckResult {
    let (mut simulation, members, target) = start_full_volume(2, |_| {})?;
    let (constant_delay, block_interval) = (1500 * MICROSECOND, BLOCK_INTERVAL / 4);
    for node in REPLICAS {
        let faults = NetworkFaults { constant_delay, block_interval, ..Default::default() };
        simulation.cluster.set_network_faults(node, faults);
    }
    start_third_copy(&mut simulation)?;
    let mut times = Vec::new();
    for read_mib in [VOLUME_MIB * 3 / 4, VOLUME_MIB] {
        let get_bytes =
            |simulation: &Simulation, node| simulation.cluster.get_disk(node).read_data_bytes;
        while members.iter().map(|node| get_bytes(&simulation, *node)).sum::<u64>()
            < (read_mib << 20) - (64 << 10)
        {
            simulation.submit_request(build_write(0));
            simulation.run_for(2 * MILLISECOND)?;
        }
        times.push(simulation.cluster.get_time());
    }
    let (duration, link_time) = (times[1] - times[0], block_interval * VOLUME_BLOCK_COUNT / 4);
    assert!(
        duration < link_time * 5 / 4,
        "the last quarter took {duration:?}, and needs {link_time:?}"
    );
    simulation.wait_for_event(VolumeEventKind::ReplicaJoined)?;
    simulation.wait_for_replies()?;
    simulation.reduce_members(&[target])
}

#[test]
fn reported_progress_of_an_interrupted_rebuild_never_falls() -> CheckResult {
    let (mut simulation, _, target) =
        start_full_volume(2, |config| config.shard_limits.scan_entry_count = 64)?;
    limit_link(&mut simulation, target, 4 * BLOCK_INTERVAL);
    start_third_copy(&mut simulation)?;
    let (mut highest, mut reset_count) = ((0, 0), 0);
    while simulation.cluster.list_member_nodes(VOLUME).len() < 3 {
        let status = simulation.get_replica_status(target);
        if status.state == ReplicaState::Rebuilding {
            let progress =
                (status.rebuild_percent.unwrap(), status.statistics.rebuild_progress_bytes);
            assert!(
                progress.0 >= highest.0 && progress.1 >= highest.1,
                "{progress:?} follows {highest:?}"
            );
            highest = progress;
            if progress.0 >= 30 * (reset_count + 1) && reset_count < 2 {
                simulation.cluster.reset_links(target, || true);
                reset_count += 1;
            }
        }
        simulation.run_for(MILLISECOND)?;
    }
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildStarted), 3);
    Ok(())
}

fn wait_for_retirement(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_until(200 * SECOND, "the end of the old replica", |simulation| {
        let replicas = simulation.cluster.get_volume_status(VOLUME).unwrap().replicas;
        simulation.cluster.count_events(VolumeEventKind::ReplicaJoined) > 0 && replicas.len() == 3
    })
}

fn get_read_mib(simulation: &Simulation, node: NodeId) -> u64 {
    simulation.cluster.get_disk(node).read_data_bytes.div_ceil(1 << 20)
}

#[test]
fn replacement_of_a_dead_replica_reads_each_block_on_one_source_and_on_the_new_copy() -> CheckResult
{
    let (mut simulation, members, spare) = start_full_volume(3, |_| {})?;
    simulation.cluster.kill_node(members[0])?;
    wait_for_retirement(&mut simulation)?;
    let source_mib = [members[1], members[2]].map(|node| get_read_mib(&simulation, node));
    assert!(
        source_mib.iter().all(|mib| (VOLUME_MIB / 4..=VOLUME_MIB * 3 / 4).contains(mib)),
        "{source_mib:?}"
    );
    assert!(get_read_mib(&simulation, spare) >= VOLUME_MIB);

    simulation.cluster.start_node(members[0]);
    wait_for_deletion(&mut simulation, members[0])?;
    for (node, earlier_mib) in [members[1], members[2]].into_iter().zip(source_mib) {
        assert!(get_read_mib(&simulation, node) >= earlier_mib + VOLUME_MIB, "{node} was not read");
    }
    Ok(())
}

#[test]
fn replica_that_only_the_controller_cannot_reach_is_erased_after_all_members_were_read()
-> CheckResult {
    let (mut simulation, members, spare) = start_full_volume(3, |_| {})?;
    simulation.cluster.cut_one_way(CONTROLLER, members[0]);
    simulation.wait_for_event(VolumeEventKind::ReplicaEvicted)?;
    wait_for_deletion(&mut simulation, members[0])?;
    for node in [members[1], members[2], spare] {
        assert!(get_read_mib(&simulation, node) >= VOLUME_MIB, "{node} was not read in full");
    }
    Ok(())
}

#[test]
fn drain_reads_every_block_of_each_member_that_stays() -> CheckResult {
    let (mut simulation, members, spare) = start_full_volume(3, |_| {})?;
    simulation.execute_command(AdminRequest::Node(members[0], NodeAction::Drain))?;
    wait_for_retirement(&mut simulation)?;
    for node in [members[1], members[2], spare] {
        assert!(get_read_mib(&simulation, node) >= VOLUME_MIB, "{node} was not read in full");
    }
    assert!(get_read_mib(&simulation, members[0]) <= VOLUME_MIB / 2);
    Ok(())
}

#[test]
fn drain_restores_a_block_that_only_the_departing_member_has_intact() -> CheckResult {
    let (mut simulation, members, spare) = start_full_volume(3, |_| {})?;
    let expected = simulation.read_block(4000)?;
    let faults = DiskFaults { constant_latency: 100 * MILLISECOND, ..Default::default() };
    simulation.execute_command(AdminRequest::Node(members[0], NodeAction::Drain))?;
    simulation.wait_for_event(VolumeEventKind::ReplicaJoined)?;
    for node in [members[1], members[2], spare] {
        simulation.cluster.set_disk_faults(node, faults);
        damage_block(&mut simulation, node, &expected);
    }
    assert_reaches_path("check reads every member after a sign of damage", || {
        wait_for_retirement(&mut simulation)
    })?;
    assert!(simulation.read_block(4000)? == expected);
    Ok(())
}

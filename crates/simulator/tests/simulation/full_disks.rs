//! Disks that another program fills, and keeps full.

use std::time::Duration;

use pipevol_api::UpdateVolumeRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::OperationError;
use pipevol_replication::STRIPE_BYTES;

use crate::support::*;

const FIRST_WRITTEN_BLOCK: u64 = 2 * STRIPE_BYTES / BLOCK_BYTES;
const LAST_WRITTEN_BLOCK: u64 = 8 * STRIPE_BYTES / BLOCK_BYTES - 1;
const TRIM: Request = Request::Zero { offset: 0, length: 8 * BLOCK_BYTES, is_durable: false };

/// Has one flushed stripe and a snapshot. Each disk fills up after `available_mib` of a 6 MiB write.
fn start_volume_with_blocked_writes(available_mib: [u64; 3]) -> CheckResult<Simulation> {
    let volume = VolumeConfig { size_bytes: 8 * STRIPE_BYTES, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.write_stripes(1)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    block_write(&mut simulation, available_mib)?;
    Ok(simulation)
}

fn block_write(simulation: &mut Simulation, available_mib: [u64; 3]) -> CheckResult {
    for (node, mib) in REPLICAS.into_iter().zip(available_mib) {
        simulation.cluster.limit_free_space(node, Some(mib << 20));
    }
    let (offset, length) = (FIRST_WRITTEN_BLOCK * BLOCK_BYTES, 6 * STRIPE_BYTES);
    simulation.submit_request(Request::Write { offset, length, is_durable: false });
    simulation.run_for(50 * MILLISECOND)?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.fill_disk(node));
    simulation.run_for(2 * SECOND)?;
    assert_ne!(simulation.cluster.count_outstanding_requests(), 0, "no write waits for space");
    Ok(())
}

#[test]
fn trim_and_reads_of_its_range_pass_writes_that_wait_for_space() -> CheckResult {
    for available_mib in [[0, 0, 0], [0, 0, 20], [0, 3, 20]] {
        let mut simulation = start_volume_with_blocked_writes(available_mib)?;
        let eviction_count = simulation.get_eviction_count();
        simulation.execute_request(TRIM)?.expect("the trim succeeds");
        assert_eq!(simulation.read_block(0)?, [0; BLOCK_BYTES as usize]);
        simulation.execute_request(Request::Flush)?.expect("the flush succeeds");
        assert_eq!(simulation.execute_request(build_write(0))?, Err(OperationError::NoSpace));
        assert_eq!(simulation.get_eviction_count(), eviction_count, "{available_mib:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn snapshot_deletion_passes_writes_that_wait_for_space() -> CheckResult {
    let mut simulation = start_volume_with_blocked_writes([0; 3])?;
    simulation.execute_snapshot_action("old", SnapshotAction::Delete)?;
    simulation.check_recovery()
}

#[test]
fn blocked_trim_does_not_stall_other_reads_while_no_manager_leads() -> CheckResult {
    let mut simulation = start_volume_with_blocked_writes([0; 3])?;
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.submit_request(TRIM);
    simulation.run_for(5 * SECOND)?;
    let index = simulation.cluster.list_completions().len();
    let count_successes = |simulation: &Simulation| {
        let completions = simulation.cluster.list_completions()[index..].iter();
        completions.filter(|completion| completion.result.is_ok()).count()
    };
    simulation.submit_request(build_read(100));
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(count_successes(&simulation), 1, "the read stalls");
    simulation.cluster.start_node(NodeId::Manager);
    simulation
        .wait_until(10 * SECOND, "the trim", |simulation| count_successes(simulation) == 2)?;
    simulation.check_recovery()
}

#[test]
fn no_copy_is_retired_while_the_checkpoint_waits_for_space() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.fill_disk(node));
    let update = UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);
    simulation.cluster.remove_all_faults();
    simulation.wait_for_members(&REPLICAS[..1])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn member_that_fills_up_after_a_stall_is_evicted_before_any_write_fails() -> CheckResult {
    let volume = VolumeConfig { size_bytes: 8 * STRIPE_BYTES, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    [build_write(100), TRIM].into_iter().for_each(|request| simulation.submit_request(request));
    // Each period is too short for an eviction.
    for (delay_ms, available_bytes) in [(300, Some(0)), (200, None), (350, Some(0))] {
        simulation.run_for(delay_ms * MILLISECOND)?;
        simulation.cluster.limit_free_space(REPLICAS[0], available_bytes);
    }
    simulation.wait_for_replies()?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    Ok(())
}

/// Every disk fills up during an overwrite from the third stripe on. Also returns the last block's flushed content.
fn start_blocked_overwrite(
    seed: u64,
    available_mib: [u64; 3],
    idle_time: Duration,
) -> CheckResult<(Simulation, Vec<u8>)> {
    let volume =
        VolumeConfig { size_bytes: 8 * STRIPE_BYTES, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig { seed, ..Default::default() }, volume)?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.write_stripes(8)?;
    let flushed = simulation.read_block(LAST_WRITTEN_BLOCK)?;
    simulation.run_for(idle_time)?;
    if idle_time.is_zero() {
        // The store measures its free space between the frames, as one that is in use does.
        let faults = NetworkFaults { mutation_interval: MILLISECOND, ..Default::default() };
        simulation.cluster.set_network_faults(REPLICAS[0], faults);
    }
    block_write(&mut simulation, available_mib)?;
    Ok((simulation, flushed))
}

fn read_during_overwrite(seed: u64, available_mib: [u64; 3], idle_time: Duration) -> CheckResult {
    let (mut simulation, flushed) = start_blocked_overwrite(seed, available_mib, idle_time)?;
    for block in (FIRST_WRITTEN_BLOCK..).step_by(256).take(6) {
        let result = simulation.execute_request(build_read(block))?;
        assert!(result.is_ok(), "the read waits for the blocked write: {result:?}");
    }
    assert!(simulation.read_block(LAST_WRITTEN_BLOCK)? == flushed);
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn read_passes_a_write_that_waits_for_space() -> CheckResult {
    (0..12).try_for_each(|seed| read_during_overwrite(seed, [0, 40, 40], Duration::ZERO))
}

/// Open: see journal/bugs/trim-evicts-full-members.md. The idle store has an old figure of its free space.
#[test]
#[should_panic(expected = "the read waits for the blocked write")]
fn read_passes_a_write_that_every_member_has_admitted() {
    read_during_overwrite(0, [0, 40, 40], 15 * SECOND).unwrap();
}

/// Open: see journal/bugs/trim-evicts-full-members.md.
#[test]
#[should_panic(expected = "the trim has evicted a member")]
fn trim_behind_a_blocked_overwrite_evicts_no_member() {
    let (mut simulation, _) = start_blocked_overwrite(0, [0, 40, 40], Duration::ZERO).unwrap();
    simulation.execute_request(TRIM).unwrap().expect("the trim succeeds");
    assert_eq!(simulation.get_eviction_count(), 0, "the trim has evicted a member");
}

/// The checkers take a replaced disk for one with free space.
#[test]
fn replaced_disk_is_no_longer_filled_by_another_program() -> CheckResult {
    let mut simulation = crate::erasure::start_volume(2, 2)?;
    write_durable_block(&mut simulation)?;
    let image = simulation.cluster.save_disk_image(REPLICAS[0]);
    simulation.cluster.fill_disk(REPLICAS[0]);
    simulation.cluster.restore_disk(REPLICAS[0], image)?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(30 * SECOND)?;
    for block in 0..64 {
        simulation.execute_request(build_write(block))?.unwrap();
    }
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..2]);
    Ok(())
}

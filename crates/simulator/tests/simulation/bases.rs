//! Bases, the clones that share them, and the seeds from which those are rebuilt.

use pipevol_api::PageQuery;
use pipevol_manager::rules::{NodeAction, Records, VolumeAction};
use pipevol_protocol::{Output, ShardKey, View, VolumeId, VolumeState};
use pipevol_replication::STRIPE_BYTES;

use crate::old_metadata::{call_manager, recover_metadata};
use crate::rebuild::damage_shard_block;
use crate::support::*;

const SIBLING: VolumeId = VolumeId(3);
const SPARE: NodeId = NodeId::Replica(3);
const STRIPE_COUNT: u64 = 4;

/// Returns the content of block 0. [`CLONE`], [`SIBLING`] and their base are on [`REPLICAS`], and their source is deleted.
fn start_clones(seed: u64) -> CheckResult<(Simulation, Vec<u8>)> {
    let config = ClusterConfig { seed, replica_node_count: 4, ..Default::default() };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    simulation.execute_command(AdminRequest::Node(SPARE, NodeAction::Cordon))?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS);
    // The cluster reaches its feature level meanwhile.
    simulation.run_for(2 * SECOND)?;
    simulation.write_stripes(STRIPE_COUNT)?;
    let expected = simulation.read_block(0)?;
    let request = prepare_clone(&mut simulation)?;
    simulation.execute_command(request)?;
    simulation.run_for(2 * SECOND)?;
    simulation.execute_command(AdminRequest::for_clone(VOLUME, "old", SIBLING))?;
    for clone in [CLONE, SIBLING] {
        simulation.execute_command(AdminRequest::for_attach(clone, None))?;
    }
    delete_volume(&mut simulation, VOLUME)?;
    simulation.execute_command(AdminRequest::Node(SPARE, NodeAction::Uncordon))?;
    Ok((simulation, expected))
}

fn delete_volume(simulation: &mut Simulation, volume: VolumeId) -> CheckResult {
    simulation.execute_command(AdminRequest::Volume(volume, VolumeAction::Detach))?;
    simulation.execute_command(AdminRequest::Volume(volume, VolumeAction::Delete))
}

fn list_base_volumes(simulation: &mut Simulation) -> CheckResult<Vec<VolumeId>> {
    let page =
        call_manager(simulation, |manager, _| manager.list_base_volumes(&PageQuery::default()))?;
    Ok(page.items.into_iter().map(|volume| volume.id).collect())
}

fn read_first_block(simulation: &mut Simulation, volume: VolumeId) -> CheckResult<Vec<u8>> {
    match simulation.execute_requests(volume, View::Head, &[build_read(0)])?.pop() {
        Some(Ok(Output::Data(buffers))) => Ok(buffers.concat()),
        result => panic!("the read of {volume:?} returned {result:?}"),
    }
}

fn start_drain(simulation: &mut Simulation) -> CheckResult {
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Drain))
}

fn has_store(simulation: &Simulation, node: NodeId, volume: VolumeId) -> bool {
    simulation
        .cluster
        .get_disk(node)
        .files
        .list_directories()
        .iter()
        .any(|key| key.volume == volume)
}

/// Returns within 200 µs of the first directory of the seed of `volume` on [`SPARE`].
fn wait_for_seed(simulation: &mut Simulation, volume: VolumeId) -> CheckResult {
    let deadline = simulation.cluster.get_time() + 30 * SECOND;
    while !has_store(simulation, SPARE, volume) {
        assert!(simulation.cluster.get_time() < deadline, "{volume:?} has no seed within 30 s");
        simulation.run_for(200 * MICROSECOND)?;
    }
    Ok(())
}

fn wait_for_drain(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_until(120 * SECOND, "the drain", |simulation| {
        [CLONE, SIBLING].iter().all(|clone| !has_store(simulation, REPLICAS[0], *clone))
    })
}

/// Counts a block in a shared file once.
fn count_stored_copies(simulation: &Simulation, node: NodeId, block: &[u8]) -> usize {
    let files = &simulation.cluster.get_disk(node).files;
    let mut counts = std::collections::BTreeMap::new();
    for key in files.list_directories() {
        for info in files.list_files(key) {
            let bytes = files.read_file(key, info.file).unwrap_or_default();
            let count = bytes.chunks(block.len()).filter(|slot| *slot == block).count();
            if info.file.kind == pipevol_store::disk::FileKind::Segment {
                counts.insert(info.identity, count);
            }
        }
    }
    counts.values().sum()
}

#[test]
fn moved_and_rebuilt_clones_share_their_base_on_the_new_disk() -> CheckResult {
    for is_lost in [false, true] {
        let (mut simulation, block) = start_clones(0)?;
        simulation.run_requests(100)?;
        if is_lost {
            simulation.cluster.kill_node(REPLICAS[0])?;
            simulation.cluster.wipe_disk(REPLICAS[0])?;
        } else {
            start_drain(&mut simulation)?;
        }
        simulation.wait_until(120 * SECOND, "the new members", |simulation| {
            [CLONE, SIBLING]
                .iter()
                .all(|id| simulation.cluster.list_member_nodes(*id).contains(&SPARE))
        })?;
        assert_eq!(count_stored_copies(&simulation, SPARE, &block), 1);
        let max_bytes = 2 * STRIPE_COUNT * STRIPE_BYTES;
        for clone in [CLONE, SIBLING] {
            let replicas = simulation.cluster.get_volume_status(clone).unwrap().replicas;
            let copied_bytes = replicas.iter().map(|replica| replica.statistics.copied_bytes);
            assert!(copied_bytes.sum::<u64>() < max_bytes / 4, "{replicas:#?}");
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn damaged_shared_block_is_repaired_in_every_volume_that_refers_to_it() -> CheckResult {
    let (mut simulation, block) = start_clones(0)?;
    let base = list_base_volumes(&mut simulation)?[0];
    simulation.run_for(15 * SECOND)?;
    damage_shard_block(
        &mut simulation,
        REPLICAS[0],
        ShardKey { volume: base, ..FIRST_SHARD },
        &block,
    );
    assert_eq!(count_stored_copies(&simulation, REPLICAS[0], &block), 0);
    for volume in [base, CLONE, SIBLING] {
        let report = simulation.execute_admin_request(AdminRequest::Verify(volume))?.unwrap();
        assert_eq!(report.unwrap().mismatch_count, 1, "{volume:?}");
    }
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    for clone in [CLONE, SIBLING] {
        assert!(read_first_block(&mut simulation, clone)? == block);
    }
    simulation.check_recovery()
}

#[test]
fn damaged_block_of_a_seed_is_repaired_before_a_drain_erases_a_copy() -> CheckResult {
    let (mut simulation, block) = start_clones(0)?;
    start_drain(&mut simulation)?;
    wait_for_seed(&mut simulation, CLONE)?;
    let base = list_base_volumes(&mut simulation)?[0];
    damage_shard_block(&mut simulation, SPARE, ShardKey { volume: base, ..FIRST_SHARD }, &block);
    assert_eq!(count_stored_copies(&simulation, SPARE, &block), 0);
    wait_for_drain(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    assert!(read_first_block(&mut simulation, CLONE)? == block);
    simulation.check_recovery()
}

#[test]
fn seed_never_serves_the_base_in_place_of_a_clone() -> CheckResult {
    let (mut simulation, base_block) = start_clones(0)?;
    let write =
        pipevol_checker::Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true };
    simulation.execute_requests(CLONE, View::Head, &[write])?;
    start_drain(&mut simulation)?;
    wait_for_seed(&mut simulation, CLONE)?;
    for node in REPLICAS {
        simulation.cluster.pause_node(node);
    }
    simulation.run_for(20 * SECOND)?;
    let state = simulation.cluster.get_volume_status(CLONE).map(|status| status.state);
    assert_eq!(state, Some(VolumeState::Unavailable));
    simulation.start_salvage(CLONE);
    simulation.run_for(20 * SECOND)?;
    assert!(!simulation.cluster.list_member_nodes(CLONE).contains(&SPARE));
    simulation.check_recovery()?;
    assert!(read_first_block(&mut simulation, CLONE)? != base_block);
    Ok(())
}

#[test]
fn deletion_during_a_seed_leaves_no_store_and_harms_no_other_clone() -> CheckResult {
    for (index, delay_us) in (0..).zip([0, 1000, 3000, 10_000]) {
        for deletes_base in [false, true] {
            let (mut simulation, block) = start_clones(index)?;
            let base = list_base_volumes(&mut simulation)?[0];
            simulation.execute_command(AdminRequest::Volume(CLONE, VolumeAction::Detach))?;
            start_drain(&mut simulation)?;
            wait_for_seed(&mut simulation, CLONE)?;
            simulation.run_for(delay_us * MICROSECOND)?;
            let deleted = if deletes_base { base } else { CLONE };
            simulation.execute_command(AdminRequest::Volume(deleted, VolumeAction::Delete))?;
            wait_for_drain(&mut simulation)?;
            assert!(read_first_block(&mut simulation, SIBLING)? == block);
            simulation.check_recovery()?;
            for volume in simulation.list_volumes() {
                delete_volume(&mut simulation, volume)?;
            }
            simulation.run_for(20 * SECOND)?;
            let volumes = [base, CLONE, SIBLING];
            assert!(volumes.iter().all(|volume| !has_store(&simulation, SPARE, *volume)));
        }
    }
    Ok(())
}

#[test]
fn power_loss_during_a_seed_loses_no_write() -> CheckResult {
    for step in 0..12 {
        let (mut simulation, _) = start_clones(step.into())?;
        simulation.run_requests(50)?;
        start_drain(&mut simulation)?;
        wait_for_seed(&mut simulation, CLONE)?;
        simulation.run_for(step * 400 * MICROSECOND)?;
        simulation.cluster.cut_power(SPARE)?;
        simulation.cluster.start_node(SPARE);
        wait_for_drain(&mut simulation)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn recovery_from_empty_metadata_keeps_the_base_of_the_clones() -> CheckResult {
    for has_seed in [false, true] {
        let (mut simulation, block) = start_clones(0)?;
        let bases = list_base_volumes(&mut simulation)?;
        simulation.run_for(5 * SECOND)?;
        if has_seed {
            start_drain(&mut simulation)?;
            wait_for_seed(&mut simulation, CLONE)?;
        }
        simulation.cluster.restore_metadata(Records::new())?;
        simulation.cluster.start_node(NodeId::Manager);
        simulation.run_for(5 * SECOND)?;
        recover_metadata(&mut simulation, false)?;
        assert_eq!(list_base_volumes(&mut simulation)?, bases);
        start_drain(&mut simulation)?;
        wait_for_drain(&mut simulation)?;
        assert_eq!(count_stored_copies(&simulation, SPARE, &block), 1);
        simulation.check_recovery()?;
    }
    Ok(())
}

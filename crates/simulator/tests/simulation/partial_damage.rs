//! Damage in one shard of a replica does not keep its other shards from being used.

use pipevol_checker::Request;
use pipevol_protocol::{OperationError, ShardIndex, ShardKey, VolumeState};
use pipevol_replication::STRIPE_BYTES;
use pipevol_store::disk::{FileId, FileKind};

use crate::erasure::{build_acceptance, get_retention};
use crate::rebuild::{damage_block, damage_shard_block};
use crate::support::*;

const SECOND_SHARD: ShardKey = ShardKey { volume: VOLUME, shard: ShardIndex(1) };
const SECOND_SHARD_BLOCK: u64 = STRIPE_BYTES / BLOCK_BYTES;

/// Starts a volume with two replicas and two written shards. Also returns the nodes of its members.
fn start_two_shards(replica_node_count: usize) -> CheckResult<(Simulation, Vec<NodeId>)> {
    let config = ClusterConfig { replica_node_count, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 2, shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.write_stripes(2)?;
    simulation.run_for(60 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    Ok((simulation, members))
}

/// Inverts one bit in each copy of the superblock, so a second call undoes the first.
fn flip_superblock_bits(simulation: &mut Simulation, node: NodeId, key: ShardKey) {
    for number in [0, 3] {
        let file = FileId { kind: FileKind::Manifest, number };
        simulation.cluster.damage_file(node, key, file, Damage::FlipBit { bit_offset: 8 * 14 });
    }
}

#[test]
fn replica_that_joins_after_an_accepted_loss_restores_a_block_before_it_is_retired() -> CheckResult
{
    let (mut simulation, members) = start_two_shards(3)?;
    // This block is beyond the sample that a rebuild reads.
    let expected = simulation.read_block(200)?;
    simulation.cluster.kill_node(members[0])?;
    simulation.execute_request(build_write(SECOND_SHARD_BLOCK))?.unwrap();
    let newer = simulation.read_block(SECOND_SHARD_BLOCK)?;
    simulation.run_for(2 * SECOND)?;
    damage_block(&mut simulation, members[1], &expected);
    damage_shard_block(&mut simulation, members[1], SECOND_SHARD, &newer);
    simulation.run_for(300 * SECOND)?;
    simulation.cluster.start_node(members[0]);
    simulation.run_for(120 * SECOND)?;
    let loss = get_retention(&simulation).loss.unwrap();
    simulation.execute_command(build_acceptance(loss.block_count))?;
    simulation.run_for(100 * SECOND)?;
    assert_eq!(simulation.cluster.get_volume_status(VOLUME).unwrap().replicas.len(), 2);
    assert!(simulation.read_block(200)? == expected);
    Ok(())
}

#[test]
fn block_is_restored_from_an_evicted_replica_whose_other_store_does_not_open() -> CheckResult {
    // With a spare node, the replica has been replaced when it returns.
    for replica_node_count in [2, 3] {
        let (mut simulation, members) = start_two_shards(replica_node_count)?;
        let expected = simulation.read_block(200)?;
        simulation.cluster.kill_node(members[1])?;
        damage_block(&mut simulation, members[0], &expected);
        flip_superblock_bits(&mut simulation, members[1], SECOND_SHARD);
        simulation.run_for(300 * SECOND)?;
        simulation.cluster.start_node(members[1]);
        simulation.run_for(120 * SECOND)?;
        assert!(simulation.read_block(200)? == expected, "{replica_node_count} nodes");
    }
    Ok(())
}

#[test]
fn block_is_restored_from_an_evicted_replica_whose_other_store_has_truncated_manifests()
-> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count: 2, shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.cluster.set_errors_forbidden(false);
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    damage_block(&mut simulation, REPLICAS[0], &expected);
    let files = simulation.cluster.get_disk(REPLICAS[1]).files.list_files(SECOND_SHARD);
    for info in files.into_iter().filter(|info| info.file.kind == FileKind::Manifest) {
        let damage = Damage::Truncate { size_bytes: 20 };
        simulation.cluster.damage_file(REPLICAS[1], SECOND_SHARD, info.file, damage);
    }
    simulation.cluster.remove_all_faults();
    simulation.run_for(120 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

/// The members lack block 200 and [`SECOND_SHARD_BLOCK`]. Starts an evicted replica that has both, and whose
/// store of the second shard does not open. Also returns its node, and the data of those blocks.
fn start_replica_with_unopenable_lost_shard() -> CheckResult<(Simulation, NodeId, [Vec<u8>; 2])> {
    let (mut simulation, members) = start_two_shards(3)?;
    let expected = [simulation.read_block(200)?, simulation.read_block(SECOND_SHARD_BLOCK)?];
    simulation.cluster.kill_node(members[1])?;
    damage_block(&mut simulation, members[0], &expected[0]);
    damage_shard_block(&mut simulation, members[0], SECOND_SHARD, &expected[1]);
    flip_superblock_bits(&mut simulation, members[1], SECOND_SHARD);
    simulation.run_for(300 * SECOND)?;
    simulation.cluster.start_node(members[1]);
    simulation.run_for(120 * SECOND)?;
    Ok((simulation, members[1], expected))
}

#[test]
#[should_panic(expected = "returned Err(DataLost)")]
fn block_is_restored_while_the_members_also_lack_a_block_of_the_store_that_does_not_open() {
    let (mut simulation, _, expected) = start_replica_with_unopenable_lost_shard().unwrap();
    assert!(simulation.read_block(200).unwrap() == expected[0]);
}

#[test]
fn block_is_restored_once_the_lost_block_of_the_store_that_does_not_open_is_rewritten()
-> CheckResult {
    let (mut simulation, _, expected) = start_replica_with_unopenable_lost_shard()?;
    simulation.execute_request(build_write(SECOND_SHARD_BLOCK))?.unwrap();
    simulation.run_for(120 * SECOND)?;
    assert!(simulation.read_block(200)? == expected[0]);
    Ok(())
}

#[test]
fn store_that_does_not_open_is_erased_for_a_lost_block_of_its_shard_only_after_an_acceptance()
-> CheckResult {
    for accepts_loss in [false, true] {
        let (mut simulation, node, expected) = start_replica_with_unopenable_lost_shard()?;
        if accepts_loss {
            simulation.execute_command(build_acceptance(2))?;
        } else {
            flip_superblock_bits(&mut simulation, node, SECOND_SHARD);
        }
        simulation.run_for(120 * SECOND)?;
        assert_eq!(simulation.cluster.get_volume_status(VOLUME).unwrap().replicas.len(), 2);
        assert!(simulation.read_block(200)? == expected[0]);
        assert!(accepts_loss || simulation.read_block(SECOND_SHARD_BLOCK)? == expected[1]);
    }
    Ok(())
}

#[test]
fn takeover_copies_the_latest_writes_of_a_member_whose_other_store_does_not_open() -> CheckResult {
    let (mut simulation, members) = start_two_shards(2)?;
    let damaged = simulation.read_block(0)?;
    // Without a manager, the paused member is not evicted. A paused manager would get that commit later.
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.cluster.pause_node(members[0]);
    let offset = SECOND_SHARD_BLOCK * BLOCK_BYTES;
    simulation.submit_request(Request::Write { offset, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(60 * SECOND)?;
    simulation.cut_all_power()?;
    damage_block(&mut simulation, members[0], &damaged);
    flip_superblock_bits(&mut simulation, members[1], FIRST_SHARD);
    simulation.cluster.remove_all_faults();
    simulation.run_for(15 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[..1]);
    simulation.run_for(60 * SECOND)?;
    simulation.restore_export(VOLUME)?;
    simulation.read_block(SECOND_SHARD_BLOCK)?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));

    flip_superblock_bits(&mut simulation, members[1], FIRST_SHARD);
    simulation.wait_for_members(&members)?;
    assert!(simulation.read_block(0)? == damaged);
    Ok(())
}

#[test]
fn takeover_serves_once_the_damaged_store_of_either_member_opens_again() -> CheckResult {
    for repaired_indexes in [&[0][..], &[1], &[0, 1]] {
        let (mut simulation, members) = start_two_shards(2)?;
        let expected = [simulation.read_block(0)?, simulation.read_block(SECOND_SHARD_BLOCK)?];
        simulation.cut_all_power()?;
        let keys = [FIRST_SHARD, SECOND_SHARD];
        for (node, key) in members.iter().zip(keys) {
            flip_superblock_bits(&mut simulation, *node, key);
        }
        damage_block(&mut simulation, members[1], &expected[0]);
        simulation.cluster.remove_all_faults();
        simulation.run_for(8 * SECOND)?;
        // The repeated opens discard no result of an inspection, so the reason never changes.
        for _ in 0..3000 {
            simulation.run_for(10 * MILLISECOND)?;
            let reason = simulation.cluster.get_volume_status(VOLUME).unwrap().reason.unwrap();
            assert!(reason.contains("does not open"), "{reason}");
        }
        for &index in repaired_indexes {
            flip_superblock_bits(&mut simulation, members[index], keys[index]);
        }
        simulation.run_for(15 * SECOND)?;
        let status = simulation.cluster.get_volume_status(VOLUME).unwrap();
        assert_ne!(status.state, VolumeState::Unavailable, "{repaired_indexes:?}: {status:?}");
        simulation.restore_export(VOLUME)?;
        assert!(simulation.read_block(SECOND_SHARD_BLOCK)? == expected[1]);
        if !repaired_indexes.contains(&0) {
            assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
            flip_superblock_bits(&mut simulation, members[0], FIRST_SHARD);
        }
        simulation.wait_for_members(&members)?;
        assert!(simulation.read_block(0)? == expected[0]);
    }
    Ok(())
}

#[test]
fn store_that_does_not_open_is_kept_for_a_block_that_is_lost_during_the_check() -> CheckResult {
    let (mut simulation, members) = start_two_shards(2)?;
    let expected = simulation.read_block(0)?;
    simulation.cluster.kill_node(members[1])?;
    simulation.wait_for_members(&members[..1])?;
    flip_superblock_bits(&mut simulation, members[1], FIRST_SHARD);
    // The check then takes over 6 s, and has passed block 0 when that is damaged.
    let faults = NetworkFaults { store_request_delay: 200 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(members[0], faults);
    simulation.cluster.start_node(members[1]);
    assert_reaches_path("members are checked before a copy is erased", || {
        simulation.run_for(2 * SECOND)
    })?;
    damage_block(&mut simulation, members[0], &expected);
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    simulation.run_for(120 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[..1], "the store is erased");

    flip_superblock_bits(&mut simulation, members[1], FIRST_SHARD);
    simulation.cluster.remove_all_faults();
    simulation.wait_for_members(&members)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

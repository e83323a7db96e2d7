//! Recovery tells damage from a torn tail, and one bad copy of metadata loses nothing.

use pipevol_checker::Request;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{OperationError, ShardKey, VolumeEventKind, VolumeState};
use pipevol_store::disk::{FileId, FileKind};
use pipevol_store::journal::JOURNAL_KEY;

use crate::support::*;

/// Flips a bit in each copy of `bytes` in directory `key` of `node`. Returns the number of copies.
fn damage_block(cluster: &mut Cluster, node: NodeId, key: ShardKey, bytes: &[u8]) -> usize {
    let (disk, mut copy_count) = (cluster.get_disk(node).files.clone(), 0);
    for file in disk.list_files(key).into_iter().map(|info| info.file) {
        let contents = disk.read_file(key, file).unwrap();
        for (index, _) in (0..).zip(contents.chunks(bytes.len())).filter(|block| block.1 == bytes) {
            cluster.damage_file(
                node,
                key,
                file,
                Damage::FlipBit { bit_offset: 8 * index * BLOCK_BYTES },
            );
            copy_count += 1;
        }
    }
    copy_count
}

#[test]
fn different_damaged_unflushed_block_on_each_member_loses_no_write() -> CheckResult {
    for uses_journal in [false, true] {
        let store_tuning = pipevol_store::StoreTuning::default().with_journal(uses_journal);
        let mut simulation =
            start_used_volume(ClusterConfig { store_tuning, ..Default::default() })?;
        simulation.run_for(2 * SECOND)?;
        let mut expected = Vec::new();
        for block in 0..4 {
            simulation.execute_request(build_write(block))?.unwrap();
            expected.push(simulation.read_block(block)?);
        }
        simulation.run_for(WRITEBACK_TIME)?;
        simulation.kill_all_nodes()?;
        for (node, bytes) in REPLICAS.into_iter().zip(&expected) {
            assert_eq!(damage_block(&mut simulation.cluster, node, FIRST_SHARD, bytes), 1);
        }
        simulation.cluster.remove_all_faults();
        for (block, expected) in (0..).zip(expected) {
            assert!(simulation.read_block(block)? == expected, "block {block}");
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn damaged_block_that_only_the_source_has_delays_a_takeover_by_less_than_five_seconds()
-> CheckResult {
    let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    let images = REPLICAS.map(|node| (node, simulation.cluster.save_disk_image(node)));
    simulation.execute_request(build_write(1))?.unwrap();
    let bytes = simulation.read_block(1)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cut_all_power()?;
    for (node, image) in images.into_iter().skip(1) {
        simulation.cluster.restore_disk(node, image)?;
    }
    assert_eq!(damage_block(&mut simulation.cluster, REPLICAS[0], FIRST_SHARD, &bytes), 1);
    simulation.cluster.remove_all_faults();
    let started_at = simulation.cluster.get_time();
    assert!(simulation.read_block(0)? == expected);
    assert!(simulation.cluster.get_time() < started_at + 5 * SECOND);
    simulation.cluster.set_errors_forbidden(false);
    assert!(simulation.execute_request(build_read(1))?.is_err());
    Ok(())
}

#[test]
fn last_flush_of_a_sole_member_never_passes_for_a_torn_tail() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    // The first commit creates the journal's segment.
    write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.execute_request(build_write(0))?.unwrap();
    let bytes = simulation.read_block(0)?;
    simulation.execute_request(Request::Flush)?.unwrap();
    simulation.cut_all_power()?;
    assert_eq!(damage_block(&mut simulation.cluster, REPLICAS[0], JOURNAL_KEY, &bytes), 1);
    // The power loss may have kept the unsynced copy in the segment, which would serve the read.
    damage_block(&mut simulation.cluster, REPLICAS[0], FIRST_SHARD, &bytes);
    simulation.cluster.remove_all_faults();
    simulation.cluster.set_errors_forbidden(false);
    assert!(simulation.execute_request(build_read(0))?.is_err());
    Ok(())
}

#[test]
fn verify_repairs_one_copy_of_metadata_before_the_other_is_damaged() -> CheckResult {
    let superblocks = [0, 3].map(|number| FileId { kind: FileKind::Manifest, number });
    let logs = [0, 2].map(|number| FileId { kind: FileKind::Log, number });
    for [first, second] in [superblocks, logs] {
        let mut simulation = start_single_copy(ClusterConfig::default())?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.run_for(2 * SECOND)?;
        let damage = Damage::FlipBit { bit_offset: 8 * 14 };
        simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, first, damage);
        simulation.execute_command(AdminRequest::Verify(VOLUME))?;
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, second, damage);
        simulation.cluster.remove_all_faults();
        assert!(simulation.read_block(0)? == expected, "{first:?}");
    }
    Ok(())
}

#[test]
fn verify_and_the_scrub_repair_the_markers_of_the_journal() -> CheckResult {
    let damage_markers = |simulation: &mut Simulation, copy_index: u64| {
        for file in [0, 1, 2, 3].map(|number| FileId { kind: FileKind::Journal, number }) {
            let damage = Damage::FlipBit { bit_offset: 8 * (copy_index * BLOCK_BYTES + 14) };
            simulation.cluster.damage_file(REPLICAS[0], JOURNAL_KEY, file, damage);
        }
    };
    for uses_scrub in [false, true] {
        let mut simulation = start_single_copy(ClusterConfig::default())?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.run_for(60 * SECOND)?;
        damage_markers(&mut simulation, 0);
        match uses_scrub {
            true => simulation.run_for(60 * SECOND)?,
            false => simulation.execute_command(AdminRequest::Verify(VOLUME))?,
        }
        // After a process crash, the witness would replace the markers.
        simulation.cluster.cut_power(REPLICAS[0])?;
        damage_markers(&mut simulation, 1);
        simulation.cluster.remove_all_faults();
        assert!(simulation.read_block(0)? == expected, "uses_scrub: {uses_scrub}");
    }
    Ok(())
}

#[test]
fn old_image_with_a_witnessed_record_and_without_its_data_is_repaired() -> CheckResult {
    assert_reaches_path("disk has a witnessed record without its data", || {
        for step_count in 0..20 {
            let config =
                ClusterConfig { seed: step_count, has_staging_rings: false, ..Default::default() };
            let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
            simulation.submit_request(build_write(0));
            simulation.run_for(100 * MICROSECOND + step_count as u32 * 10 * MICROSECOND)?;
            let image = simulation.cluster.save_disk_image(REPLICAS[0]);
            simulation.wait_for_replies()?;
            let expected = simulation.read_block(0)?;
            simulation.cluster.restore_disk(REPLICAS[0], image)?;
            simulation.cluster.remove_all_faults();
            assert_eq!(simulation.read_block(0)?, expected);
            simulation.check_recovery()?;
        }
        Ok(())
    })
}

#[test]
fn failed_write_does_not_make_damage_pass_for_a_torn_tail() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    let mut expected = Vec::new();
    for (block, write_error_probability) in [(0, 0.0), (1, 0.0), (2, 1.0)] {
        let faults = DiskFaults { write_error_probability, ..Default::default() };
        simulation.cluster.set_disk_faults(REPLICAS[0], faults);
        simulation.execute_request(build_write(block))?.unwrap();
        expected.push(simulation.read_block(block)?);
        simulation.run_for(WRITEBACK_TIME)?;
    }
    simulation.kill_all_nodes()?;
    assert_eq!(damage_block(&mut simulation.cluster, REPLICAS[0], FIRST_SHARD, &expected[0]), 1);
    simulation.cluster.remove_all_faults();
    assert!([simulation.read_block(1)?, simulation.read_block(2)?] == expected[1..]);
    Ok(())
}

#[test]
fn blocks_of_a_failed_sync_whose_error_a_crash_has_lost_are_repaired() -> CheckResult {
    assert_reaches_path("disk has a witnessed record without its data", || {
        for seed in 0..40 {
            let config =
                ClusterConfig { thread_latency: 500 * MICROSECOND, ..build_in_place_config(seed) };
            let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
            simulation.execute_request(build_write(0))?.unwrap();
            simulation.run_for(2 * WRITEBACK_TIME)?;
            let faults = DiskFaults { sync_error_probability: 1.0, ..Default::default() };
            simulation.cluster.set_disk_faults(REPLICAS[0], faults);
            simulation.submit_request(Request::Flush);
            simulation.run_for(seed as u32 * 50 * MICROSECOND)?;
            simulation.cluster.kill_node(REPLICAS[0])?;
            simulation.check_recovery()?;
        }
        Ok(())
    })
}

#[test]
fn unreadable_sector_of_the_journal_loses_its_flushed_block_only_in_a_salvage() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    let older = write_durable_block(&mut simulation)?;
    for block in [1, 1, 2] {
        simulation.execute_request(build_write(block))?.unwrap();
        simulation.execute_request(Request::Flush)?.unwrap();
    }
    let flushed = simulation.read_block(2)?;
    simulation.cluster.cut_power(REPLICAS[0])?;
    let files = simulation.cluster.get_disk(REPLICAS[0]).files.clone();
    for file in files.list_files(JOURNAL_KEY).into_iter().map(|info| info.file) {
        let contents = files.read_file(JOURNAL_KEY, file).unwrap();
        if let Some(index) = contents.chunks(flushed.len()).position(|block| block == flushed) {
            let damage = Damage::BadSector { offset: index as u64 * BLOCK_BYTES };
            simulation.cluster.damage_file(REPLICAS[0], JOURNAL_KEY, file, damage);
        }
    }
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Unavailable));
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    assert!(simulation.read_block(0)? == older);
    simulation.cluster.set_errors_forbidden(false);
    assert_eq!(simulation.execute_request(build_read(2))?, Err(OperationError::DataLost));
    Ok(())
}

#[test]
fn takeover_serves_once_the_damaged_store_of_its_only_member_opens_again() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    // The second call undoes the first.
    let flip_superblock_bits = |simulation: &mut Simulation| {
        for file in [0, 3].map(|number| FileId { kind: FileKind::Manifest, number }) {
            let damage = Damage::FlipBit { bit_offset: 8 * 14 };
            simulation.cluster.damage_file(REPLICAS[0], FIRST_SHARD, file, damage);
        }
    };
    flip_superblock_bits(&mut simulation);
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(8 * SECOND)?;
    let event_count = simulation.cluster.count_events(VolumeEventKind::VolumeUnavailable);
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Unavailable));
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeUnavailable), event_count);
    flip_superblock_bits(&mut simulation);
    simulation.run_for(15 * SECOND)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Healthy));
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

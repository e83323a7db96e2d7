//! A store whose recent batches are only in the staging ring.

use std::time::Duration;

use pipevol_protocol::{BLOCK_SIZE, Content, Mutation, Position, Sequence, StoreRequest};

use super::driver::*;
use crate::disk::{DiskOperation, FileKind};
use crate::staging::StagedCopies;
use crate::{StoreOptions, WitnessId};

/// Returns whether the write is held.
fn write_block(driver: &mut Driver, block: u64, value: u64) -> bool {
    driver.apply_mutations([build_write(block, value)]);
    driver.store.get_progress().held == driver.store.get_state().position
}

#[test]
fn staged_write_is_held_and_read_without_the_device_and_survives_a_process_crash() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = |_| true;
    assert!(write_block(&mut driver, 0, 9));
    assert_eq!(driver.read_blocks(0..1), [get_content(9)]);
    let without_ring = StoreOptions { staging_ring: None, ..driver.options.clone() };
    let mut rebooted = Driver::open(driver.disk.clone(), without_ring).unwrap();
    assert_eq!(rebooted.read_blocks(0..1), [get_content(0)]);
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    assert_eq!(driver.read_blocks(0..1), [get_content(9)]);
    assert!(driver.options.staging_ring.unwrap().is_empty());
}

#[test]
fn stuck_writeback_is_backpressure() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = is_write;
    let held_count = (0..100).filter(|block| write_block(&mut driver, *block, *block)).count();
    assert!((10..60).contains(&held_count), "{held_count} writes were held");
    driver.is_stalled = |_| false;
    driver.wait_until_idle();
    assert_eq!(driver.read_blocks(0..100), Vec::from_iter((0..100).map(get_content)));
    assert!(driver.options.staging_ring.unwrap().is_empty());
}

/// It has just written 1,600 blocks to a disk with much free space, and its ring has `chunk_count` chunks.
fn open_busy_store(chunk_count: usize) -> Driver {
    let mut options = Driver::open_staging_store().options;
    (options.tuning.max_lookahead_slots, options.tuning.min_memtable_entries) = (256, 256);
    options.tuning.writeback_window_blocks = 32;
    let mut driver = Driver::open(Default::default(), options).unwrap();
    driver.set_available_bytes(1 << 30);
    (0..1600).for_each(|block| _ = write_block(&mut driver, block, 0));
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    let ring = driver.options.staging_ring.as_ref().unwrap();
    (0..chunk_count).for_each(|_| ring.resize_tiny(chunk_count));
    driver
}

#[test]
fn grown_ring_holds_a_long_backlog_through_a_crash_and_shrinks_only_once_it_is_written() {
    let mut driver = open_busy_store(64);
    driver.is_stalled = |_| true;
    let write_blocks = |driver: &mut Driver, first: u64| {
        driver.apply_mutations((first..first + 4).map(|block| build_write(block, block)));
        driver.store.get_progress().held == driver.store.get_state().position
    };
    assert!((0..200).step_by(4).all(|first| write_blocks(&mut driver, first)));
    let ring = driver.options.staging_ring.clone().unwrap();
    while ring.pop_chunk() {}
    assert!((13..=15).contains(&ring.count_chunks()), "{} chunks", ring.count_chunks());
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    assert_eq!(driver.read_blocks(0..200), Vec::from_iter((0..200).map(get_content)));
    let ring = driver.options.staging_ring.unwrap();
    while ring.pop_chunk() {}
    assert_eq!(ring.count_chunks(), 0);
}

/// Four writes, which follow `earlier_count` others that the store has not received yet.
fn copy_writes(driver: &Driver, earlier_count: u64) -> (StoreRequest, StagedCopies) {
    let first_sequence = Sequence(driver.store.get_state().position.sequence.0 + earlier_count + 1);
    let mutations = (earlier_count..).take(4).map(|block| build_write(block, 1 + block)).collect();
    driver.copy_request(StoreRequest::Mutate { first_sequence, mutations })
}

fn read_after_crash(driver: &Driver, block_count: u64) -> Vec<Option<Content>> {
    Driver::open(driver.disk.clone(), driver.options.clone()).unwrap().read_blocks(0..block_count)
}

#[test]
fn copies_from_any_order_are_staged_without_another_copy_and_only_once_the_store_has_them() {
    let mut driver = open_busy_store(64);
    driver.is_stalled = |_| true;
    let mut requests = [8, 4, 0].map(|earlier_count| copy_writes(&driver, earlier_count));
    requests.reverse();
    let ring = driver.options.staging_ring.clone().unwrap();
    let (staged_bytes, [first, second, dropped]) = (ring.get_staged_bytes(), requests);
    assert_eq!(read_after_crash(&driver, 12), [get_content(0); 12]);
    for (request, copies) in [first, second] {
        driver.store.handle_copied_request(driver.now, request, copies);
    }
    driver.complete_requests();
    assert_eq!(driver.store.get_progress().held, driver.store.get_state().position);
    assert_eq!(ring.get_staged_bytes(), staged_bytes);
    let expected = Vec::from_iter((1..=8).chain([0; 4]).map(get_content));
    assert_eq!(read_after_crash(&driver, 12), expected);
    drop(dropped);
    driver.is_stalled = |_| false;
    driver.wait_until_idle();
    while ring.pop_chunk() {}
    assert_eq!(ring.count_chunks(), 0);
}

#[test]
fn copy_in_replaced_memory_is_staged_again() {
    let mut driver = open_busy_store(64);
    driver.is_stalled = |_| true;
    let (request, copies) = copy_writes(&driver, 0);
    let ring = driver.options.staging_ring.clone().unwrap();
    ring.replace_memory(vec![vec![0; 20 * BLOCK_SIZE]; 64]);
    let staged_bytes = ring.get_staged_bytes();
    driver.store.handle_copied_request(driver.now, request, copies);
    driver.complete_requests();
    assert_eq!(ring.get_staged_bytes(), staged_bytes + 5 * BLOCK_SIZE as u64);
    assert_eq!(read_after_crash(&driver, 4), [1, 2, 3, 4].map(get_content));
}

#[test]
fn copies_leave_the_headroom_of_the_ring_to_the_stores() {
    let mut driver = Driver::open_staging_store();
    let _waiting = Vec::from_iter((0..100).map(|_| copy_writes(&driver, 0)));
    driver.is_stalled = |_| true;
    assert!(write_block(&mut driver, 0, 9));
}

#[test]
fn backlog_waits_in_the_store_and_is_reported_to_the_disk() {
    let mut driver = open_busy_store(64);
    driver.is_stalled = is_write;
    (0..200).for_each(|block| _ = write_block(&mut driver, block, block));
    let data_writes = driver.pending.iter().filter(|request| is_data_write(&request.operation));
    let write_count =
        data_writes.flat_map(|request| request.operation.list_writes()).count() as u64;
    assert!((1..=driver.options.tuning.writeback_window).contains(&write_count), "{write_count}");
    assert_eq!(driver.read_blocks(0..200), Vec::from_iter((0..200).map(get_content)));
    let budget = driver.options.maintenance_budget.clone();
    assert!(!budget.has_backlog(driver.now));
    driver.run_for(driver.options.tuning.sync_delay);
    assert!(budget.has_backlog(driver.now));
    driver.is_stalled = |_| false;
    driver.complete_requests();
    assert!(!budget.has_backlog(driver.now + Duration::from_secs(1)));
}

#[test]
fn long_runs_fill_the_window_and_an_old_backlog_stops_growing() {
    let mut driver = open_busy_store(64);
    driver.is_stalled = is_write;
    let write_run = |driver: &mut Driver, first: u64| {
        driver.apply_mutations((first..first + 16).map(|block| build_write(block, block)));
        driver.store.get_progress().held == driver.store.get_state().position
    };
    assert!((0..160).step_by(16).all(|first| write_run(&mut driver, first)));
    let data_writes = driver.pending.iter().filter(|request| is_data_write(&request.operation));
    let byte_count: usize =
        data_writes.map(|request| request.operation.count_written_bytes()).sum();
    let block_count = (byte_count / BLOCK_SIZE) as u64;
    assert_eq!(block_count, driver.options.tuning.writeback_window_blocks);
    driver.now += Duration::from_secs(2);
    driver.complete_requests();
    assert!(!write_run(&mut driver, 160));
}

#[test]
fn write_beyond_the_share_of_the_ring_waits_for_no_timer() {
    let mut driver = Driver::open_staging_store();
    let tuning = &mut driver.options.tuning;
    (tuning.writeback_blocks, tuning.record_writeback_blocks, tuning.sync_blocks) = (999, 999, 999);
    (tuning.min_memtable_entries, tuning.min_segment_slots) = (256, 256);
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    for first_block in (0..100).step_by(4) {
        driver
            .apply_mutations((first_block..first_block + 4).map(|block| build_write(block, block)));
        assert_eq!(driver.store.get_progress().held, driver.store.get_state().position);
    }
}

#[test]
fn every_held_write_can_be_flushed_on_a_disk_that_another_program_has_filled() {
    let mut driver = Driver::open_staging_store();
    driver.disk.set_capacity_bytes(driver.disk.get_used_bytes());
    let held_count = (1..100).take_while(|block| write_block(&mut driver, *block, *block)).count();
    assert!((1..99).contains(&held_count), "{held_count} writes were held");
    let held = driver.store.get_progress().held;
    driver.send_request(StoreRequest::Sync { through: held.sequence }).unwrap();
    assert_eq!(driver.store.get_progress().durable, held);
}

#[test]
fn ring_extends_neither_an_old_image_nor_a_store_that_was_opened_elsewhere() {
    let mut driver = Driver::open_staging_store();
    let (old_image, old_state) = (driver.disk.clone(), driver.store.get_state());
    assert!(write_block(&mut driver, 1, 1));
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    let synced_state = driver.store.get_state();
    assert!(write_block(&mut driver, 2, 2));
    let without_ring = StoreOptions { staging_ring: None, ..driver.options.clone() };
    let moved_disk = Driver::open(driver.disk, without_ring).unwrap().disk;
    for (disk, expected) in [(old_image, old_state), (moved_disk, synced_state)] {
        assert_eq!(Driver::open(disk, driver.options.clone()).unwrap().store.get_state(), expected);
    }
}

#[test]
fn bad_unflushed_block_is_damage_only_if_the_log_reaches_the_witness() {
    let mut driver = Driver::open_staging_store();
    assert!(write_block(&mut driver, 0, 8) && write_block(&mut driver, 1, 9));
    driver.run_for(driver.options.tuning.writeback_delay);
    let (file, bit_offset) = find_bytes(&driver.disk, KEY, &get_block(8).bytes);
    driver.disk.flip_bit(KEY, file, bit_offset);
    let held = driver.store.get_progress().held;
    let beyond = Position { sequence: Sequence(held.sequence.0 + 1), ..held };
    let id = driver.store.get_witness_id();
    for (witness, detects_cache_loss, is_damage) in [
        (Some((id, held)), true, true),
        (Some((id, held)), false, false),
        (Some((id, beyond)), true, false),
        (Some((WitnessId(!id.0), held)), true, false),
        (None, true, false),
    ] {
        let mut options = StoreOptions { witness, ..driver.options.clone() };
        options.tuning.detects_cache_loss = detects_cache_loss;
        let mut copy = Driver::open(driver.disk.clone(), options).unwrap();
        assert_eq!(copy.read_blocks(0..1), [get_content(0).filter(|_| !is_damage)]);
        assert_eq!(copy.read_blocks(1..2) == [get_content(9)], is_damage);
        assert_eq!(copy.store.get_progress().damage_count > 0, is_damage);
    }
}

#[test]
fn ring_does_not_extend_an_image_from_before_the_commit_of_a_checkpoint() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { file } if file.kind == FileKind::Index);
    assert_eq!(driver.send_request(StoreRequest::Checkpoint { tag: TAG }), Ok(None));
    let (old_image, old_state) = (driver.disk.clone(), driver.store.get_state());
    driver.is_stalled = |_| false;
    assert!(driver.take_reply().unwrap().is_some());
    driver.is_stalled = is_write;
    assert!(write_block(&mut driver, 1, 1));
    for (disk, expected) in [(old_image, old_state), (driver.disk, driver.store.get_state())] {
        assert_eq!(Driver::open(disk, driver.options.clone()).unwrap().store.get_state(), expected);
    }
}

#[test]
fn flush_does_not_trust_a_sync_beside_a_failed_one_of_the_same_segment() {
    let is_segment_sync = |operation: &DiskOperation| matches!(operation, DiskOperation::Sync { file } if file.kind == FileKind::Segment);
    let mut driver = Driver::open_staging_store();
    let durable = driver.store.get_progress().durable;
    driver.apply_mutations((1..9).map(|block| build_write(block, block)));
    driver.is_stalled = is_segment_sync;
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    let first_sync = driver.pending.pop().unwrap();
    let through = driver.store.get_progress().held.sequence;
    driver.send_request(StoreRequest::Sync { through }).unwrap();
    assert!(!driver.pending.is_empty(), "the commit syncs no segment");
    driver.is_stalled = |_| false;
    driver.complete_requests();
    assert_eq!(driver.store.get_progress().durable, durable);
    driver.is_failing = is_segment_sync;
    driver.complete_request(first_sync);
    assert!(driver.take_reply().is_err());
}

#[test]
fn space_returns_slowly_but_completely_while_another_store_has_a_backlog() {
    let release_times = [false, true].map(|has_backlog| {
        let mut driver = Driver::open_staging_store();
        driver.apply_mutations((0..160).map(|block| build_write(block, block)));
        driver.wait_until_idle();
        // A third of each segment stays, so that each needs its own holes.
        driver.apply_mutations((0..160).step_by(3).map(|block| Mutation::Trim(block..block + 2)));
        let start = driver.now;
        while driver.store.get_progress().space.used_bytes > 100 * BLOCK_SIZE as u64 {
            if has_backlog {
                driver
                    .options
                    .maintenance_budget
                    .record_backlog(driver.now + Duration::from_secs(1));
            }
            assert!(driver.fire_timeout(), "the store is idle and keeps its space");
            driver.complete_requests();
        }
        (driver.now - start).as_secs()
    });
    assert!(release_times[0] <= 1 && (5..15).contains(&release_times[1]), "{release_times:?}");
}

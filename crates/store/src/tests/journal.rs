//! A store whose recent batches are only in the disk's journal.

use pipevol_protocol::{Sequence, ShardKey, StoreError, StoreRequest, VolumeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use crate::StoreTuning;
use crate::disk::{DiskOperation, DiskRequestId, FileId, FileKind};
use crate::journal::JOURNAL_KEY;
use crate::journal::request::{Incarnation, JournalOperation, JournalRequest, NewEntry};
use crate::log::record::LogPosition;
use crate::memory_disk::MemoryDisk;

/// Block 0 has value 0, and the journal has a segment.
fn open_journaling_store() -> Driver {
    let options = build_options(StoreTuning::tiny().with_journal(true), 1 << 22);
    let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
    driver.apply_mutations([build_write(0, 0)]);
    driver.wait_until_idle();
    driver
}

/// Returns whether the write became durable.
fn commit_block(driver: &mut Driver, block: u64) -> bool {
    driver.apply_mutations([build_write(block, block)]);
    let through = driver.store.get_state().position.sequence;
    driver.send_request(StoreRequest::Sync { through }).unwrap();
    driver.store.get_progress().durable.sequence == through
}

fn is_store_change(operation: &DiskOperation) -> bool {
    matches!(operation, DiskOperation::Write { file, .. } | DiskOperation::Sync { file } if file.kind != FileKind::Journal)
}

/// Blocks 1 and 2 are flushed, and have a durable marker.
fn commit_to_journal_and_lose_power() -> Driver {
    let mut driver = open_journaling_store();
    driver.is_stalled = is_store_change;
    assert!(commit_block(&mut driver, 1) && commit_block(&mut driver, 2));
    assert_eq!(driver.read_blocks(0..3), [0, 1, 2].map(get_content));
    driver.fire_timeout();
    driver.complete_requests();
    driver.disk.lose_power(&mut SmallRng::seed_from_u64(0));
    driver
}

/// Returns the journal's file and the bit offset of `bytes`.
fn find_in_journal(disk: &MemoryDisk, bytes: &[u8]) -> (FileId, u64) {
    let find_in_file = |file| {
        let contents = disk.read_file(JOURNAL_KEY, file)?;
        Some((file, 8 * contents.windows(bytes.len()).position(|window| window == bytes)? as u64))
    };
    disk.list_files(JOURNAL_KEY).iter().find_map(|info| find_in_file(info.file)).unwrap()
}

#[test]
fn commit_is_one_write_to_the_journal() {
    let mut driver = open_journaling_store();
    driver.io_counts = Default::default();
    assert!(commit_block(&mut driver, 1));
    assert_eq!(driver.io_counts.map(|counts| counts.write_count), [0, 0, 0, 0, 1]);
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    assert!(!commit_block(&mut driver, 2));
}

#[test]
fn writes_continue_in_place_while_a_stalled_sync_keeps_the_journal_full() {
    let mut driver = open_journaling_store();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    (1..200).for_each(|block| driver.apply_mutations([build_write(block, block)]));
    assert_eq!(driver.store.get_progress().held.sequence, Sequence(200));
    driver.is_stalled = |_| false;
    driver.wait_until_idle();
    driver.disk.delete_directory(JOURNAL_KEY);
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    assert_eq!(driver.read_blocks(0..200), Vec::from_iter((0..200).map(get_content)));
}

#[test]
fn damaged_block_in_the_journal_loses_no_other_flushed_write() {
    let Driver { mut disk, options, .. } = commit_to_journal_and_lose_power();
    let (file, bit_offset) = find_in_journal(&disk, &get_block(1).bytes);
    disk.flip_bit(JOURNAL_KEY, file, bit_offset);
    let mut driver = Driver::open(disk, options).unwrap();
    assert_eq!(driver.read_blocks(0..3), [get_content(0), None, get_content(2)]);
    assert!(driver.store.get_progress().damage_count > 0);
}

#[test]
fn lost_frame_of_a_flushed_write_does_not_pass_for_a_torn_tail() {
    let Driver { disk, options, .. } = commit_to_journal_and_lose_power();
    let (file, bit_offset) = find_in_journal(&disk, &get_block(1).bytes);
    let mut disks = [disk.clone(), disk.clone(), disk];
    disks[0].flip_bit(JOURNAL_KEY, file, bit_offset - 8 * 4070);
    disks[1].truncate_file(JOURNAL_KEY, file, bit_offset / 8);
    disks[2].delete_file(JOURNAL_KEY, file);
    for disk in disks {
        assert!(matches!(Driver::open(disk, options.clone()), Err(StoreError::Damaged(_))));
    }
}

#[test]
fn store_opens_and_reads_while_its_journaled_blocks_lack_space() {
    let Driver { mut disk, options, .. } = commit_to_journal_and_lose_power();
    disk.set_capacity_bytes(disk.get_used_bytes());
    let mut driver = Driver::open(disk, options).unwrap();
    assert_eq!(driver.read_blocks(0..3), [0, 1, 2].map(get_content));
    assert!(driver.store.get_progress().space.is_full && !driver.store.has_blocked_change());
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    assert_eq!(driver.read_blocks(0..3), [0, 1, 2].map(get_content));
}

#[test]
fn store_writes_in_place_until_it_has_synced_what_a_failed_sync_of_another_dropped() {
    let mut driver = open_journaling_store();
    driver.apply_mutations([build_write(1, 1)]);
    driver.is_failing = |operation| matches!(operation, DiskOperation::Sync { .. });
    let key = ShardKey { volume: VolumeId(99), ..driver.options.key };
    let entry =
        NewEntry { position: LogPosition::at_start(0), record: vec![0].into(), data: Vec::new() };
    for operation in
        [JournalOperation::Append(entry), JournalOperation::Sync { end: LogPosition::at_start(1) }]
    {
        let request = JournalRequest { incarnation: Incarnation(1), operation };
        driver.journal.handle_request(DiskRequestId(u64::MAX), key, request);
        while let Some(request) = driver.journal.poll_disk_request(driver.now) {
            driver.complete_request(driver.disk.start_request(JOURNAL_KEY.shard, request));
        }
        assert!(driver.journal.poll_completion().is_some());
    }
    driver.is_failing = |_| false;
    for block in 2..5 {
        driver.io_counts = Default::default();
        driver.apply_mutations([build_write(block, block)]);
        assert_ne!(driver.io_counts[FileKind::Log as usize].write_count, 0);
    }
    driver.wait_until_idle();
    driver.is_stalled = is_store_change;
    assert!(commit_block(&mut driver, 5));
}

#[test]
fn store_opens_on_a_full_disk_after_earlier_opens_have_filled_the_journal() {
    let mut driver = open_journaling_store();
    driver.disk.set_capacity_bytes(driver.disk.get_used_bytes());
    assert!(commit_block(&mut driver, 1) && commit_block(&mut driver, 2));
    for seed in 0..100 {
        if seed >= 90 {
            driver.disk.lose_power(&mut SmallRng::seed_from_u64(seed));
        }
        driver = Driver::open(driver.disk, driver.options).unwrap();
        assert_eq!(driver.read_blocks(0..3), [0, 1, 2].map(get_content));
        assert!(driver.store.get_progress().space.is_full);
    }
}

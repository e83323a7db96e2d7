//! Files that another program deletes, truncates or replaces with old versions.

use pipevol_protocol::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use crate::disk::{DiskError, DiskOperation, DiskRequest, FileId, FileKind};
use crate::journal::JOURNAL_KEY;
use crate::log::record::get_log_files;
use crate::manifest::get_manifest_files;
use crate::memory_disk::MemoryDisk;
use crate::superblock::SUPERBLOCK_FILES;
use crate::{StoreOptions, StoreTuning};

fn open_empty_store() -> Driver {
    Driver::open(MemoryDisk::default(), build_options(StoreTuning::tiny(), 1 << 20)).unwrap()
}

fn write_and_sync(driver: &mut Driver, block: BlockIndex) {
    driver.apply_mutations([build_write(block, block)]);
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
}

fn get_allocated_bytes(driver: &Driver, file: FileId) -> u64 {
    driver.disk.list_files(KEY).iter().find(|info| info.file == file).unwrap().allocated_bytes
}

fn cut_power(driver: &Driver, seed: u64) -> Driver {
    let mut disk = driver.disk.clone();
    disk.lose_power(&mut SmallRng::seed_from_u64(seed));
    Driver::open(disk, StoreOptions { staging_ring: None, ..driver.options.clone() }).unwrap()
}

#[test]
fn blocks_that_are_synced_in_a_recreated_segment_survive_power_loss() {
    let mut driver = open_empty_store();
    write_and_sync(&mut driver, 0);
    driver.disk.delete_file(KEY, FileId { kind: FileKind::Segment, number: 0 });
    write_and_sync(&mut driver, 1);
    for seed in 0..20 {
        assert_eq!(cut_power(&driver, seed).read_blocks(1..2), [get_content(1)]);
    }
}

#[test]
fn failed_read_that_the_metadata_check_no_longer_needs_does_not_fail_the_store() {
    let mut driver = open_empty_store();
    write_and_sync(&mut driver, 0);
    driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Read { file, .. } if *file == get_manifest_files(1)[1]);
    get_manifest_files(1).into_iter().for_each(|file| driver.disk.delete_file(KEY, file));
    let scan = StoreRequest::Scan {
        tag: TAG,
        ranges: vec![ALL_BLOCKS],
        limit: 9,
        verifies_data: true,
        reuse: None,
    };
    driver.send_request(scan).unwrap();
    let read = driver.pending.pop().expect("the second copy is being read");
    driver.deliver_result(KEY, read.id, Err(DiskError::NotFound));
    driver.take_reply().unwrap();
    assert_eq!(driver.read_blocks(0..1), [get_content(0)]);
}

#[test]
fn truncated_log_gets_its_space_back_after_the_metadata_check() {
    let options = build_options(StoreTuning::default(), 1 << 20);
    let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
    // The next records fill only the last of these pages again.
    (0..300).for_each(|block| write_and_sync(&mut driver, block));
    let [truncated, intact] = get_log_files(0);
    driver.disk.truncate_file(KEY, truncated, 0);
    driver.scan_all().unwrap();
    driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    assert_eq!(get_allocated_bytes(&driver, truncated), get_allocated_bytes(&driver, intact));
}

#[test]
fn store_opens_on_a_full_disk_with_a_hole_at_the_end_of_one_log() {
    let options = build_options(StoreTuning::default(), 1 << 20);
    let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
    write_and_sync(&mut driver, 0);
    let punch = DiskOperation::PunchHole { file: get_log_files(0)[0], offset: 0, length: 4096 };
    driver
        .disk
        .execute_request(KEY.shard, DiskRequest::new(Default::default(), KEY.volume, punch))
        .unwrap();
    driver.disk.set_capacity_bytes(driver.disk.get_used_bytes());
    let mut driver = Driver::new(driver.disk, driver.options);
    driver.complete_requests();
    driver.run_for(std::time::Duration::from_secs(1));
    assert_eq!(driver.read_blocks(0..1), [get_content(0)]);
}

#[test]
fn checkpoint_request_leaves_no_dependence_on_a_deleted_journal_directory() {
    for can_write_markers in [true, false] {
        let mut driver = Driver::open_staging_store();
        driver.run_for(std::time::Duration::from_millis(20));
        driver.disk.delete_directory(JOURNAL_KEY);
        if !can_write_markers {
            driver.is_failing = |operation| matches!(operation, DiskOperation::WriteDurably { .. });
        }
        let reply = driver.send_request(StoreRequest::Checkpoint { tag: TAG });
        assert_eq!(reply, Ok(Some(StoreReply::Done)));
        assert!(!cut_power(&driver, 0).store.is_rolled_back());
    }
}

#[test]
fn journal_creates_its_deleted_directory_again() {
    let mut driver = Driver::open_staging_store();
    driver.run_for(std::time::Duration::from_millis(20));
    driver.disk.delete_directory(JOURNAL_KEY);
    driver.scan_all().unwrap();
    driver.run_for(std::time::Duration::from_secs(1));
    assert!(!cut_power(&driver, 0).store.is_rolled_back());
}

fn replace_file(disk: &mut MemoryDisk, source: &MemoryDisk, file: FileId) {
    disk.delete_file(KEY, file);
    if let Some(bytes) = source.read_file(KEY, file) {
        let write = DiskOperation::Write { file, offset: 0, buffers: [bytes].into() };
        disk.execute_request(KEY.shard, DiskRequest::new(Default::default(), KEY.volume, write))
            .unwrap();
    }
}

/// Returns a store that has committed one checkpoint and started the next, and its disk before both.
fn write_across_two_log_switches() -> (Driver, MemoryDisk) {
    let options = build_options(StoreTuning::default(), 1 << 20);
    let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
    write_and_sync(&mut driver, 0);
    let old_image = driver.disk.clone();
    driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    write_and_sync(&mut driver, 1);
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { file } if file.kind == FileKind::Index);
    assert_eq!(driver.send_request(StoreRequest::Checkpoint { tag: TAG }), Ok(None));
    (driver, old_image)
}

#[test]
fn backup_whose_logs_are_two_checkpoints_ahead_of_its_superblock_opens_at_a_prefix_as_stale() {
    let (mut driver, old_image) = write_across_two_log_switches();
    SUPERBLOCK_FILES.into_iter().for_each(|file| replace_file(&mut driver.disk, &old_image, file));
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    let write_count = driver.store.get_state().position.sequence.0;
    assert!(write_count > 0);
    assert_eq!(
        driver.read_blocks(0..write_count),
        Vec::from_iter((0..write_count).map(get_content))
    );
    assert!(driver.store.is_rolled_back());
}

#[test]
fn one_outdated_copy_of_the_superblock_loses_nothing() {
    for file in SUPERBLOCK_FILES {
        let (mut driver, old_image) = write_across_two_log_switches();
        replace_file(&mut driver.disk, &old_image, file);
        let mut driver = Driver::open(driver.disk, driver.options).unwrap();
        assert_eq!(driver.read_blocks(0..2), [0, 1].map(get_content));
        assert!(!driver.store.is_rolled_back());
    }
}

#[test]
fn log_that_loses_its_space_gets_it_back_without_a_metadata_check() {
    for is_deleted in [true, false] {
        let options = build_options(StoreTuning::default(), 1 << 20);
        let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
        let [damaged, intact] = get_log_files(0);
        if is_deleted {
            driver.disk.delete_file(KEY, damaged);
            write_and_sync(&mut driver, 0);
        } else {
            let punch = DiskOperation::PunchHole { file: damaged, offset: 8192, length: 8192 };
            driver
                .disk
                .execute_request(KEY.shard, DiskRequest::new(Default::default(), KEY.volume, punch))
                .unwrap();
            driver.wait_until_idle();
        }
        assert_eq!(get_allocated_bytes(&driver, damaged), get_allocated_bytes(&driver, intact));
    }
}

#[test]
fn first_superblock_from_before_the_creation_does_not_clear_the_store() {
    let mut unfinished = Driver::new(MemoryDisk::default(), build_options(StoreTuning::tiny(), 0));
    unfinished.is_stalled = DiskOperation::is_sync;
    unfinished.complete_requests();
    let mut driver = open_empty_store();
    write_and_sync(&mut driver, 0);
    replace_file(&mut driver.disk, &unfinished.disk, SUPERBLOCK_FILES[0]);
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    assert_eq!(driver.read_blocks(0..1), [get_content(0)]);
}

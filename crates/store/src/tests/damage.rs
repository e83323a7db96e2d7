//! Bit flips, truncation and deletion in the files of a store whose writes were all flushed.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering};

use pipevol_protocol::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use crate::disk::{DiskOperation, FileCopies, FileId, FileKind};
use crate::log::record::get_log_files;
use crate::manifest::get_manifest_files;
use crate::memory_disk::MemoryDisk;
use crate::superblock::SUPERBLOCK_FILES;
use crate::{Result, StoreEvent, StoreOptions, StoreTuning};

const BLOCK_COUNT: u64 = 40;

/// The store has a checkpoint and a log tail.
fn open_flushed() -> Driver {
    let mut driver =
        Driver::open(MemoryDisk::default(), build_options(StoreTuning::tiny(), 1 << 20)).unwrap();
    (0..BLOCK_COUNT).for_each(|block| driver.apply_mutations([build_write(block, block)]));
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    driver
}

fn is_damaged<T>(result: &Result<T>) -> bool {
    matches!(result, Err(StoreError::Damaged(_)))
}

#[test]
fn one_damaged_copy_of_metadata_loses_nothing_and_two_never_pass_for_another_state() {
    let mut driver = open_flushed();
    let expected = Ok((driver.store.get_state(), driver.scan_all().unwrap(), false));
    let mut detection_counts = [0; 2];
    let pairs = (0..2).flat_map(|number| [get_log_files(number), get_manifest_files(number)]);
    for files in pairs.chain([SUPERBLOCK_FILES]) {
        let mut check_damage = |first_index: usize, damage: &dyn Fn(&mut MemoryDisk, FileId)| {
            let mut disk = driver.disk.clone();
            let [one, both] = [first_index, 1 - first_index].map(|index| {
                damage(&mut disk, files[index]);
                let mut copy = Driver::open(disk.clone(), driver.options.clone())?;
                Ok((copy.store.get_state(), copy.scan_all()?, copy.store.is_rolled_back()))
            });
            let is_detected = is_damaged(&both) || matches!(both, Ok((.., true)));
            assert!(
                one == expected && (is_detected || both == expected),
                "{files:?}: {one:?} {both:?}"
            );
            detection_counts[files[0].kind as usize] += usize::from(is_detected);
        };
        (0..2).for_each(|index| check_damage(index, &|disk, file| disk.delete_file(KEY, file)));
        for offset in 0..driver.disk.read_file(KEY, files[0]).map_or(0, |bytes| bytes.len() as u64)
        {
            let index = offset as usize % 2;
            check_damage(index, &|disk, file| disk.flip_bit(KEY, file, offset * 8 + offset % 8));
            check_damage(1 - index, &|disk, file| disk.truncate_file(KEY, file, offset));
        }
    }
    assert!(detection_counts.iter().all(|count| *count > 100), "{detection_counts:?}");
}

#[test]
fn an_open_and_a_verifying_scan_each_repair_a_damaged_copy_of_metadata() {
    let list_files: [fn(u64) -> FileCopies; 3] =
        [get_log_files, get_manifest_files, |_| SUPERBLOCK_FILES];
    for (list_files, is_scan) in
        list_files.into_iter().flat_map(|list| [(list, false), (list, true)])
    {
        let mut driver = open_flushed();
        let expected = driver.scan_all();
        for index in 0..2 {
            let files = BTreeSet::from_iter((0..2).map(|number| list_files(number)[index]));
            files.into_iter().for_each(|file| driver.disk.flip_bit(KEY, file, 8 * 14));
            if is_scan && index == 0 {
                assert_eq!(driver.scan_all(), expected);
            } else {
                driver = Driver::open(driver.disk, driver.options).unwrap();
            }
        }
        assert_eq!((driver.scan_all(), driver.store.is_rolled_back()), (expected, false));
    }
}

#[test]
fn bad_sectors_in_one_copy_of_each_block_of_metadata_lose_nothing() {
    let mut flushed = open_flushed();
    let expected = flushed.scan_all();
    for (index, superblock) in SUPERBLOCK_FILES.into_iter().enumerate() {
        let mut disk = flushed.disk.clone();
        disk.add_bad_sector(KEY, superblock, 0);
        for number in 0..2 {
            disk.add_bad_sector(KEY, get_manifest_files(number)[index], 0);
            disk.add_bad_sector(KEY, get_log_files(number)[index], 0);
            disk.add_bad_sector(KEY, get_log_files(number)[1 - index], 4096);
        }
        // The first append to the next log fails the store, whose recovery then repairs that file too.
        for is_last_open in [false, true] {
            let mut driver = Driver::new(disk, flushed.options.clone());
            while driver.events.is_empty() && driver.run_step() {}
            assert_eq!(driver.events.pop_front(), Some(StoreEvent::Opened));
            driver.wait_until_idle();
            if is_last_open {
                assert_eq!((&driver.scan_all(), driver.store.is_rolled_back()), (&expected, false));
            }
            disk = driver.disk;
        }
    }
}

#[test]
fn an_interrupted_discard_leaves_a_damaged_or_an_empty_store() {
    let mut damaged = open_flushed();
    (0..2).flat_map(get_manifest_files).for_each(|file| damaged.disk.delete_file(KEY, file));
    for step_count in 0..40 {
        let options = StoreOptions { discards_damaged: true, ..damaged.options.clone() };
        let mut driver = Driver::new(damaged.disk.clone(), options);
        for _ in 0..step_count {
            driver.store.handle_timeout(driver.now);
            driver.collect_outputs();
            driver.pending.pop().into_iter().for_each(|request| driver.complete_request(request));
        }
        driver.disk.lose_power(&mut SmallRng::seed_from_u64(step_count));
        let result =
            Driver::open(driver.disk, damaged.options.clone()).and_then(|mut copy| copy.scan_all());
        assert!(result == Ok(Vec::new()) || (is_damaged(&result) && step_count < 20), "{result:?}");
    }
}

#[test]
fn damaged_data_is_never_zeros_and_can_be_repaired() {
    let mut driver = open_flushed();
    let expected = driver.read_blocks(0..BLOCK_COUNT);
    let [first, second, third] = driver.list_files(FileKind::Segment)[..] else { panic!() };
    driver.disk.flip_bit(KEY, first, 5);
    driver.disk.truncate_file(KEY, second, 10 * 4096 + 7);
    driver.disk.delete_file(KEY, third);
    let damaged_blocks: Vec<_> = [0].into_iter().chain(26..BLOCK_COUNT).collect();
    let mut driver = Driver::open(driver.disk, driver.options).unwrap();
    // The second pass follows writes that create the deleted file again, with a hole.
    for _ in 0..2 {
        let unreadable =
            (0..).zip(driver.read_blocks(0..BLOCK_COUNT)).filter(|block| block.1.is_none());
        assert!(unreadable.map(|block| block.0).eq(damaged_blocks.iter().copied()));
        let corrupt = driver.scan_all().unwrap().into_iter().filter(|entry| entry.is_corrupt);
        assert!(corrupt.map(|entry| entry.key.block).eq(damaged_blocks.iter().copied()));
        driver.apply_mutations((100..120).map(|block| build_write(block, block)));
        driver.wait_until_idle();
    }
    let to_version =
        |block| (VersionKey { block, generation: Generation(0) }, BlockRun::Data(get_block(block)));
    let versions = damaged_blocks.into_iter().map(to_version).collect();
    driver
        .send_request(StoreRequest::Repair {
            tag: TAG,
            token: FIRST_TOKEN,
            ranges: Vec::new(),
            versions,
        })
        .unwrap();
    assert_eq!(driver.read_blocks(0..BLOCK_COUNT), expected);
    for (damage_count, expected_count) in [(2, 1), (1, 0)] {
        driver.send_request(StoreRequest::ClearDamage { damage_count }).unwrap();
        assert_eq!(driver.store.get_progress().damage_count, expected_count);
    }
    driver.wait_until_idle();
    assert_eq!(
        Driver::open(driver.disk, driver.options).unwrap().store.get_progress().damage_count,
        0
    );
}

/// Sends `request`, and fails the disk requests that it causes first.
fn send_with_io_error(
    driver: &mut Driver,
    request: StoreRequest,
    seed: u64,
) -> Result<Option<StoreReply>> {
    driver.store.handle_request(driver.now, request);
    driver.collect_outputs();
    let mut random = SmallRng::seed_from_u64(seed);
    for pending in std::mem::take(&mut driver.pending) {
        assert!(matches!(
            pending.operation,
            DiskOperation::Read { .. } | DiskOperation::Sync { .. }
        ));
        driver.store.handle_disk_completion(
            driver.now,
            pending.id,
            driver.disk.fail_request(pending, &mut random),
        );
    }
    driver.take_reply()
}

#[test]
fn a_failed_data_read_affects_only_its_blocks() {
    let mut driver = open_flushed();
    let reply = send_with_io_error(
        &mut driver,
        StoreRequest::Read { tag: TAG, view: View::Head, range: 1..2 },
        0,
    );
    assert_eq!(reply, Ok(Some(StoreReply::Blocks([BlockRun::Absent(1)].into()))));
    assert_eq!(driver.read_blocks(1..2), [get_content(1)]);

    // A failed read of several blocks is repeated for each.
    let read = StoreRequest::Read { tag: TAG, view: View::Head, range: 1..3 };
    let reply = send_with_io_error(&mut driver, read, 0);
    let Ok(Some(StoreReply::Blocks(runs))) = reply else { panic!("{reply:?}") };
    let bytes = runs.iter().flat_map(|run| match run {
        BlockRun::Data(data) => data.bytes.clone(),
        _ => panic!("{run:?}"),
    });
    assert!(bytes.eq((1..3).flat_map(|block| get_block(block).bytes)));
}

#[test]
fn a_bad_sector_makes_only_its_own_block_unreadable() {
    let (mut driver, unreadable_block, corrupt_block) = (open_flushed(), 3, 5);
    let (file, bit_offset) = find_bytes(&driver.disk, KEY, &get_block(unreadable_block).bytes);
    driver.disk.add_bad_sector(KEY, file, bit_offset / 8);
    let expected =
        (0..BLOCK_COUNT).map(|block| get_content(block).filter(|_| block != unreadable_block));
    assert_eq!(driver.read_blocks(0..BLOCK_COUNT), Vec::from_iter(expected));

    // The kernel would merge concurrent reads, and fail them together.
    let read = StoreRequest::Read { tag: TAG, view: View::Head, range: 0..8 };
    driver.store.handle_request(driver.now, read);
    while driver.events.is_empty() && driver.run_step() {
        assert!(driver.pending.is_empty(), "{:?}", driver.pending);
    }

    // The page cache still has this block intact.
    let (file, bit_offset) = find_bytes(&driver.disk, KEY, &get_block(corrupt_block).bytes);
    driver.disk.flip_device_bit(KEY, file, bit_offset);
    let corrupt = driver.scan_all().unwrap().into_iter().filter(|entry| entry.is_corrupt);
    assert_eq!(
        Vec::from_iter(corrupt.map(|entry| (entry.key.block, entry.has_read_error))),
        [(unreadable_block, true), (corrupt_block, false)]
    );
}

#[test]
fn a_failed_sync_stops_the_store_and_recovery_ignores_the_page_cache() {
    let mut lost_count = 0;
    for seed in 0..20 {
        let mut driver = open_flushed();
        let durable = driver.store.get_progress().durable;
        driver.apply_mutations([build_write(0, 99)]);
        let result = send_with_io_error(&mut driver, StoreRequest::SyncAll { tag: TAG }, seed);
        assert!(matches!(result, Err(StoreError::Io(_))));
        assert_eq!(driver.send_request(StoreRequest::SyncAll { tag: TAG }), Ok(None));
        assert_eq!(driver.store.get_progress().durable, durable);

        let mut driver = Driver::open(driver.disk, driver.options).unwrap();
        let is_lost = driver.store.get_state().position == durable;
        driver.disk.lose_power(&mut SmallRng::seed_from_u64(seed));
        let mut driver = Driver::open(driver.disk, driver.options).unwrap();
        assert_eq!(driver.read_blocks(0..1), [get_content(if is_lost { 0 } else { 99 })]);
        lost_count += usize::from(is_lost);
    }
    assert!(lost_count > 0);
}

#[test]
fn an_unreadable_unflushed_block_is_a_torn_tail_only_if_the_error_persists_on_a_working_disk() {
    let mut written = open_flushed();
    written.apply_mutations([build_write(0, 99)]);
    for (is_persistent, is_whole_disk, expected_value) in
        [(true, false, 0), (false, false, 99), (true, true, 99)]
    {
        let mut driver = Driver::new(written.disk.clone(), written.options.clone());
        driver.is_failing = |operation| matches!(operation, DiskOperation::Read { file, .. } if file.kind == FileKind::Segment);
        driver.complete_requests();
        if !is_persistent {
            driver.is_failing = |_| false;
        } else if is_whole_disk {
            driver.is_failing = |operation| matches!(operation, DiskOperation::Read { .. });
        }
        driver.wait_until_idle();
        assert_eq!(driver.take_reply().is_err(), is_whole_disk);
        let mut driver = Driver::open(driver.disk, driver.options).unwrap();
        assert_eq!(driver.read_blocks(0..1), [get_content(expected_value)]);
    }
}

#[test]
fn damaged_first_superblock_of_an_unfinished_creation_is_no_store() {
    let options = build_options(StoreTuning::tiny(), 1 << 20);
    let mut driver = Driver::new(MemoryDisk::default(), options.clone());
    driver.is_stalled = DiskOperation::is_sync;
    driver.complete_requests();
    assert_eq!(driver.list_files(FileKind::Manifest), SUPERBLOCK_FILES[..1]);
    driver.disk.flip_bit(KEY, SUPERBLOCK_FILES[0], 8 * 14);
    assert_eq!(Driver::open(driver.disk, options).unwrap().scan_all(), Ok(Vec::new()));
}

#[test]
fn transient_read_errors_in_the_only_intact_log_lose_no_record() {
    static READ_COUNT: AtomicU32 = AtomicU32::new(0);
    let mut driver = open_flushed();
    driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    driver.apply_mutations([build_write(0, 1)]);
    (0..2).for_each(|number| driver.disk.truncate_file(KEY, get_log_files(number)[0], 0));
    let mut copy = Driver::new(driver.disk, driver.options);
    copy.is_failing = |operation| {
        matches!(operation, DiskOperation::Read { file, bypasses_cache: false, .. }
            if file.kind == FileKind::Log && file.number >= 2)
            && READ_COUNT.fetch_add(1, Ordering::Relaxed) < 3
    };
    copy.wait_until_idle();
    assert_eq!(copy.store.get_state(), driver.store.get_state());
}

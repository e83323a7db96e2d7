//! Scans of a source and its clone, which use each other's reads of their shared segments.

use pipevol_protocol::*;

use super::driver::*;
use super::index_damage::{BLOCK_COUNT, CREATE_SNAPSHOT, SNAPSHOT, open_indexed};
use crate::StoreOptions;
use crate::disk::FileKind;

const CLONE_KEY: ShardKey = ShardKey { volume: VolumeId(2), ..KEY };
const READ_LIMIT: u32 = 8;

/// They are in one process, and each has its own copy of one disk.
fn open_source_and_clone() -> [Driver; 2] {
    let mut source = open_indexed(1 << 20);
    source.apply_mutations([CREATE_SNAPSHOT]);
    let request = StoreRequest::Clone { tag: TAG, snapshot: SNAPSHOT, volume: CLONE_KEY.volume };
    source.send_request(request).unwrap();
    source.wait_until_idle();
    let options = StoreOptions { key: CLONE_KEY, ..source.options.clone() };
    let clone = Driver::open(source.disk.clone(), options).unwrap();
    [source, clone]
}

#[derive(Debug, Default, PartialEq)]
struct ScanCounts {
    read_block_count: u64,
    corrupt_count: usize,
    request_count: u64,
}

fn scan_blocks(driver: &mut Driver, scope: ReadScope, mut blocks: BlockRange) -> ScanCounts {
    let get_read_bytes = |driver: &Driver| driver.io_counts[FileKind::Segment as usize].read_bytes;
    let (earlier_bytes, mut counts) = (get_read_bytes(driver), ScanCounts::default());
    while !blocks.is_empty() {
        let reuse = Some(ReadReuse { scope, entry_limit: MAX_LIST_LENGTH });
        let ranges = vec![blocks.clone()];
        let request =
            StoreRequest::Scan { tag: TAG, ranges, limit: READ_LIMIT, verifies_data: true, reuse };
        let Ok(Some(StoreReply::Entries { entries, end, .. })) = driver.send_request(request)
        else {
            panic!("the scan of {blocks:?} returned no entries");
        };
        assert!(entries.iter().map(|entry| entry.key.block).eq(blocks.start..end.min(BLOCK_COUNT)));
        counts.corrupt_count += entries.iter().filter(|entry| entry.is_corrupt).count();
        (counts.request_count, blocks.start) = (counts.request_count + 1, end);
    }
    let read_block_count = (get_read_bytes(driver) - earlier_bytes) / BLOCK_SIZE as u64;
    ScanCounts { read_block_count, ..counts }
}

fn scan_all_blocks(driver: &mut Driver, scope: ReadScope) -> ScanCounts {
    scan_blocks(driver, scope, 0..BLOCK_LIMIT)
}

fn damage_last_block(drivers: &mut [Driver; 2]) {
    for driver in drivers {
        let (file, bit_offset) = find_bytes(&driver.disk, KEY, &get_block(BLOCK_COUNT - 1).bytes);
        driver.disk.flip_device_bit(KEY, file, bit_offset);
    }
}

#[test]
fn check_uses_the_reads_that_started_after_it() {
    let [mut source, mut clone] = open_source_and_clone();
    let scope = ReadScope::Check(1);
    scan_blocks(&mut clone, scope, 0..1);
    assert_eq!(scan_all_blocks(&mut source, scope).read_block_count, BLOCK_COUNT);
    let expected = ScanCounts { request_count: 1, ..ScanCounts::default() };
    assert_eq!(scan_blocks(&mut clone, scope, 1..BLOCK_LIMIT), expected);
}

#[test]
fn check_finds_damage_that_came_after_every_earlier_read() {
    let mut drivers = open_source_and_clone();
    drivers.iter_mut().for_each(|driver| _ = scan_all_blocks(driver, ReadScope::Check(1)));
    damage_last_block(&mut drivers);
    drivers.iter_mut().for_each(|driver| _ = scan_blocks(driver, ReadScope::Check(2), 0..1));
    for driver in &mut drivers {
        assert_eq!(scan_blocks(driver, ReadScope::Check(2), 1..BLOCK_LIMIT).corrupt_count, 1);
    }
}

#[test]
fn check_uses_no_read_of_a_file_whose_link_is_gone() {
    let [mut source, mut clone] = open_source_and_clone();
    let (file, _) = find_bytes(&clone.disk, CLONE_KEY, &get_block(BLOCK_COUNT - 1).bytes);
    clone.disk.delete_file(CLONE_KEY, file);
    scan_blocks(&mut clone, ReadScope::Check(1), 0..1);
    scan_all_blocks(&mut source, ReadScope::Check(1));
    assert!(scan_blocks(&mut clone, ReadScope::Check(1), 1..BLOCK_LIMIT).corrupt_count > 0);
}

#[test]
fn scrubs_read_each_shared_block_once_in_a_pass_and_both_find_its_damage() {
    let mut drivers = open_source_and_clone();
    for _ in 0..3 {
        let counts = drivers.each_mut().map(|driver| scan_all_blocks(driver, ReadScope::Scrub));
        assert_eq!(counts.map(|counts| counts.read_block_count), [BLOCK_COUNT, 0]);
    }
    damage_last_block(&mut drivers);
    for driver in &mut drivers {
        assert_eq!(scan_all_blocks(driver, ReadScope::Scrub).corrupt_count, 1);
    }
}

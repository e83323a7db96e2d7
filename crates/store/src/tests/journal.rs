//! A store whose recent batches are durable only through the disk's journal.

use std::time::{Duration, Instant};

use pipevol_protocol::{Sequence, StoreRequest};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use crate::StoreOptions;
use crate::disk::{DiskError, DiskOperation, DiskResult, FileId, FileInfo, FileKind};
use crate::journal::format::MARKER_FILE_COUNT;
use crate::journal::{BlockingDirectory, JOURNAL_KEY, Journal, JournalTuning};
use crate::memory_disk::{MemoryDisk, PendingRequest};

/// Returns whether the writes became durable.
fn commit_blocks(driver: &mut Driver, blocks: std::ops::Range<u64>) -> bool {
    driver.apply_mutations(blocks.map(|block| build_write(block, block)));
    let through = driver.store.get_state().position.sequence;
    driver.send_request(StoreRequest::Sync { through }).unwrap();
    driver.store.get_progress().durable.sequence == through
}

fn is_store_change(operation: &DiskOperation) -> bool {
    matches!(operation, DiskOperation::Write { file, .. } | DiskOperation::WriteRuns { file, .. } | DiskOperation::Sync { file } if file.kind != FileKind::Journal)
}

/// Blocks 1 and 2 are flushed. The power fails at once, or after both marker files are written.
fn commit_to_journal_and_lose_power(is_immediate: bool) -> (MemoryDisk, StoreOptions) {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = is_store_change;
    assert!(commit_blocks(&mut driver, 1..2) && commit_blocks(&mut driver, 2..3));
    if !is_immediate {
        driver.run_for(Duration::from_millis(20));
    }
    driver.disk.lose_power(&mut SmallRng::seed_from_u64(0));
    (driver.disk, StoreOptions { staging_ring: None, ..driver.options })
}

fn assert_has_flushed_blocks(driver: &mut Driver) {
    assert_eq!(driver.read_blocks(0..3), [0, 1, 2].map(get_content));
    assert!(!driver.store.is_rolled_back());
}

/// Returns the file and the bit offset of `bytes` in the journal.
fn find_in_journal(disk: &MemoryDisk, bytes: &[u8]) -> (FileId, u64) {
    find_bytes(disk, JOURNAL_KEY, bytes)
}

#[test]
fn small_commit_writes_only_a_frame_and_a_marker() {
    let mut driver = Driver::open_staging_store();
    driver.io_counts = Default::default();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    assert!(commit_blocks(&mut driver, 1..2));
    assert_eq!(driver.io_counts.map(|counts| counts.write_count), [0, 0, 0, 0, 3]);
    driver.is_stalled = DiskOperation::is_sync;
    assert!(!commit_blocks(&mut driver, 2..3));
}

#[test]
fn large_commit_writes_its_data_once_and_needs_one_round_of_syncs_before_its_marker() {
    let mut driver = Driver::open_staging_store();
    (driver.io_counts, driver.is_stalled) = (Default::default(), DiskOperation::is_sync);
    assert!(!commit_blocks(&mut driver, 1..8));
    for _ in 0..2 {
        assert!(driver.store.get_progress().durable < driver.store.get_state().position);
        for request in std::mem::take(&mut driver.pending) {
            driver.complete_request(request);
        }
        driver.collect_outputs();
    }
    assert_eq!(driver.store.get_progress().durable, driver.store.get_state().position);
    let [.., segment_bytes, journal_bytes] = driver.io_counts.map(|counts| counts.written_bytes);
    assert_eq!([segment_bytes, journal_bytes], [7 * 4096, 6 * 4096]);
}

/// Completes the requests that are pending now, and not those that they lead to.
fn complete_round(driver: &mut Driver) {
    for request in std::mem::take(&mut driver.pending) {
        driver.complete_request(request);
    }
    driver.collect_outputs();
}

fn is_durable(driver: &Driver) -> bool {
    driver.store.get_progress().durable == driver.store.get_state().position
}

fn assert_survives_power_loss(mut driver: Driver, blocks: std::ops::Range<u64>) {
    driver.disk.lose_power(&mut SmallRng::seed_from_u64(0));
    let options = StoreOptions { staging_ring: None, ..driver.options };
    let mut driver = Driver::open(driver.disk, options).unwrap();
    assert_eq!(driver.read_blocks(blocks.clone()), Vec::from_iter(blocks.map(get_content)));
}

#[test]
fn large_commit_copies_its_unwritten_blocks_to_the_journal_and_needs_two_rounds() {
    let mut driver = Driver::open_staging_store();
    driver.apply_mutations((1..9).map(|block| build_write(block, block)));
    driver.io_counts = Default::default();
    driver.is_stalled = |_| true;
    assert!(!commit_blocks(&mut driver, 9..11));
    complete_round(&mut driver);
    assert!(!is_durable(&driver));
    complete_round(&mut driver);
    assert!(is_durable(&driver));
    let [.., segment_bytes, journal_bytes] = driver.io_counts.map(|counts| counts.written_bytes);
    assert_eq!([segment_bytes, journal_bytes], [0, (2 + 2 + 4) * 4096]);
    assert_survives_power_loss(driver, 0..11);
}

#[test]
fn commit_writes_its_frame_beside_the_marker_of_its_predecessor() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = |_| true;
    assert!(!commit_blocks(&mut driver, 1..2));
    complete_round(&mut driver);
    assert!(!commit_blocks(&mut driver, 2..3));
    complete_round(&mut driver);
    assert!(!is_durable(&driver));
    complete_round(&mut driver);
    assert!(is_durable(&driver));
    assert_survives_power_loss(driver, 0..3);
}

#[test]
fn marker_waits_for_the_syncs_of_the_preceding_commit() {
    let mut driver = Driver::open_staging_store();
    let durable = driver.store.get_progress().durable;
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    assert!(!commit_blocks(&mut driver, 1..9));
    driver.io_counts = Default::default();
    assert!(!commit_blocks(&mut driver, 9..10));
    assert_eq!(driver.store.get_progress().durable, durable);
    assert_eq!(driver.io_counts[FileKind::Journal as usize].write_count, 1);
    driver.is_stalled = |_| false;
    driver.run_for(Duration::from_millis(1));
    driver.complete_requests();
    assert!(is_durable(&driver));
    assert_survives_power_loss(driver, 0..10);
}

/// The second commit is planned first, because the first one waits for its data. Both use a new segment.
#[test]
fn commit_does_not_leave_the_sync_of_a_new_segment_to_its_successor() {
    let new_segment = FileId { kind: FileKind::Segment, number: 2 };
    let mut driver = Driver::open_staging_store();
    assert!((1..21).all(|block| commit_blocks(&mut driver, block..block + 1)));
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    driver.is_stalled =
        |operation| is_store_change(operation) || matches!(operation, DiskOperation::SyncDirectory);
    (21..31).for_each(|block| driver.apply_mutations([build_write(block, block)]));
    assert!(!commit_blocks(&mut driver, 31..32));
    let flushed = driver.store.get_state().position;
    assert!(!commit_blocks(&mut driver, 32..33));

    let is_delayed = |request: &mut PendingRequest| match &request.operation {
        DiskOperation::WriteRuns { file, .. } => *file == new_segment,
        operation => operation.is_sync(),
    };
    let delayed_requests = Vec::from_iter(driver.pending.extract_if(.., is_delayed));
    driver.is_stalled = is_data_write;
    complete_round(&mut driver);
    driver.complete_requests();
    driver.run_for(Duration::from_millis(1));
    let has_new_segment = |seed| {
        let mut disk = driver.disk.clone();
        disk.lose_power(&mut SmallRng::seed_from_u64(seed));
        disk.list_files(KEY).iter().any(|info| info.file == new_segment && info.allocated_bytes > 0)
    };
    assert!(driver.store.get_progress().durable < flushed || (0..8).all(has_new_segment));

    driver.pending.extend(delayed_requests);
    driver.is_stalled = |_| false;
    driver.complete_requests();
    driver.run_for(Duration::from_millis(1));
    assert!(is_durable(&driver));
    assert_survives_power_loss(driver, 0..33);
}

#[test]
fn damaged_block_of_a_flush_never_passes_for_a_torn_tail() {
    for is_immediate in [false, true] {
        let (mut disk, options) = commit_to_journal_and_lose_power(is_immediate);
        let (file, bit_offset) = find_in_journal(&disk, &get_block(1).bytes);
        disk.flip_bit(JOURNAL_KEY, file, bit_offset);
        let mut driver = Driver::open(disk, options).unwrap();
        assert_eq!(driver.read_blocks(0..3), [get_content(0), None, get_content(2)]);
        assert!(driver.store.get_progress().damage_count > 0);
    }
}

#[test]
fn damaged_block_of_the_last_flush_is_detected_without_any_one_marker_file() {
    for number in 0..MARKER_FILE_COUNT {
        let (mut disk, options) = commit_to_journal_and_lose_power(true);
        let (file, bit_offset) = find_in_journal(&disk, &get_block(2).bytes);
        disk.flip_bit(JOURNAL_KEY, file, bit_offset);
        disk.delete_file(JOURNAL_KEY, FileId { number, ..file });
        let mut driver = Driver::open(disk, options).unwrap();
        assert_eq!(driver.read_blocks(0..3), [get_content(0), get_content(1), None]);
    }
}

#[test]
fn flush_whose_marker_cannot_be_written_is_marked_in_the_superblock() {
    let mut driver = Driver::open_staging_store();
    driver.is_failing = |operation| matches!(operation, DiskOperation::WriteDurably { file, .. } if file.number < 2);
    assert!(commit_blocks(&mut driver, 1..2) && commit_blocks(&mut driver, 2..3));
    driver.disk.lose_power(&mut SmallRng::seed_from_u64(0));
    driver.disk.delete_file(JOURNAL_KEY, find_in_journal(&driver.disk, &get_block(1).bytes).0);
    let options = StoreOptions { staging_ring: None, ..driver.options };
    assert_has_flushed_blocks(&mut Driver::open(driver.disk, options).unwrap());
}

#[test]
fn one_bad_copy_of_each_header_and_marker_loses_nothing() {
    for copy_index in 0..2 {
        let (mut disk, options) = commit_to_journal_and_lose_power(false);
        for block in 1..3 {
            let (file, bit_offset) = find_in_journal(&disk, &get_block(block).bytes);
            disk.flip_bit(JOURNAL_KEY, file, bit_offset - 8 * (4096 * (2 - copy_index) - 40));
        }
        for number in 0..MARKER_FILE_COUNT {
            let file = FileId { kind: FileKind::Journal, number };
            disk.flip_bit(JOURNAL_KEY, file, 8 * (4096 * copy_index + 22));
        }
        assert_has_flushed_blocks(&mut Driver::open(disk, options).unwrap());
    }
}

#[test]
fn store_that_lacks_flushed_records_opens_at_their_prefix_as_stale_until_a_reset() {
    let (disk, options) = commit_to_journal_and_lose_power(false);
    let (file, bit_offset) = find_in_journal(&disk, &get_block(1).bytes);
    let mut disks = [(); 5].map(|()| disk.clone());
    disks[0].truncate_file(JOURNAL_KEY, file, bit_offset / 8 - 2 * 4096);
    for number in 0..2 {
        disks[1 + number as usize].delete_file(JOURNAL_KEY, file);
        disks[1 + number as usize].delete_file(JOURNAL_KEY, FileId { number, ..file });
    }
    disks[3].delete_directory(JOURNAL_KEY);
    for info in disk.list_files(JOURNAL_KEY) {
        disks[4].truncate_file(JOURNAL_KEY, info.file, 0);
    }
    for disk in disks {
        let driver = Driver::open(disk, options.clone()).unwrap();
        let mut driver = Driver::open(driver.disk, driver.options).unwrap();
        assert!(driver.store.is_rolled_back());
        assert_eq!(driver.read_blocks(0..1), [get_content(0)]);
        driver.send_request(StoreRequest::Reset(driver.store.get_state().into())).unwrap();
        driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
        assert!(!Driver::open(driver.disk, driver.options).unwrap().store.is_rolled_back());
    }
}

#[test]
fn rolled_back_store_stays_stale_until_its_rebuild_ends() {
    let (mut disk, options) = commit_to_journal_and_lose_power(false);
    disk.delete_directory(JOURNAL_KEY);
    let mut driver = Driver::open(disk, options).unwrap();
    let mut state = driver.store.get_state();
    state.lineage.rebuild = Some(Default::default());
    let requests = [
        (StoreRequest::Reset(state.clone().into()), true),
        (StoreRequest::SetLineage(state.lineage), true),
        (StoreRequest::SetLineage(Default::default()), false),
    ];
    for (request, expected) in requests {
        driver.send_request(request).unwrap();
        driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
        driver = Driver::open(driver.disk, driver.options).unwrap();
        assert_eq!(driver.store.is_rolled_back(), expected);
    }
}

/// Fails every read from the first of `segment` on, until it has slept for `outage`.
struct FailingDirectory<'a> {
    disk: &'a mut MemoryDisk,
    segment: u64,
    has_started: bool,
    outage: Duration,
}

impl BlockingDirectory for FailingDirectory<'_> {
    fn list_journal_files(&mut self) -> Result<Vec<FileInfo>, DiskError> {
        self.disk.list_journal_files()
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult {
        if let DiskOperation::Read { file, .. } = operation {
            self.has_started |= file.number == self.segment;
            if self.has_started && !self.outage.is_zero() {
                return Err(DiskError::Device);
            }
        }
        self.disk.execute_operation(operation)
    }

    fn sleep(&mut self, duration: Duration) {
        self.outage = self.outage.saturating_sub(duration);
    }
}

#[test]
fn scan_outlasts_a_short_read_error_and_gives_nothing_up_in_a_long_one() {
    let (disk, options) = commit_to_journal_and_lose_power(false);
    for outage_ms in (100..2500).step_by(100) {
        let mut driver = Driver::new(disk.clone(), options.clone());
        for segment in [0, find_in_journal(&disk, &get_block(1).bytes).0.number] {
            let (outage, has_started) = (Duration::from_millis(outage_ms), false);
            let directory =
                &mut FailingDirectory { disk: &mut driver.disk, segment, has_started, outage };
            match Journal::recover(
                JournalTuning::tiny(),
                Instant::now(),
                0,
                &[KEY.volume],
                directory,
            ) {
                Ok(journal) => driver.journal = journal,
                Err(error) => assert!(error == DiskError::Device && outage_ms > 1000),
            }
        }
        driver.take_reply().unwrap();
        assert_has_flushed_blocks(&mut driver);
    }
}

#[test]
fn flushed_writes_in_unreadable_sectors_are_given_up_only_with_permission() {
    let (disk, options) = commit_to_journal_and_lose_power(false);
    let (file, bit_offset) = find_in_journal(&disk, &get_block(1).bytes);
    let data_offset = bit_offset / 8;
    for bad_offsets in [vec![data_offset], vec![data_offset - 4096, data_offset - 8192]] {
        let open_store = |accepts_loss| {
            let mut disk = disk.clone();
            bad_offsets.iter().for_each(|offset| disk.add_bad_sector(JOURNAL_KEY, file, *offset));
            let mut driver = Driver::new(disk, StoreOptions { accepts_loss, ..options.clone() });
            driver.wait_until_idle();
            driver
        };
        let mut refused = open_store(false);
        assert!(refused.take_reply().unwrap_err().to_string().contains(&file.to_file_name()));
        assert!(refused.disk.list_files(JOURNAL_KEY).iter().any(|info| info.file == file));
        for info in disk.list_files(KEY) {
            assert_eq!(refused.disk.read_file(KEY, info.file), disk.read_file(KEY, info.file));
        }
        let mut opened = open_store(true);
        assert_eq!(opened.read_blocks(0..1), [get_content(0)]);
        assert!(opened.store.is_rolled_back() || opened.read_blocks(1..2) == [None]);
    }
}

#[test]
fn flushed_block_behind_unreadable_headers_is_kept_although_the_log_has_its_record() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = is_data_write;
    assert!(commit_blocks(&mut driver, 1..2));
    driver.run_for(driver.options.tuning.writeback_delay * 2);
    let (file, bit_offset) = find_in_journal(&driver.disk, &get_block(1).bytes);
    for block_count in [1, 2] {
        driver.disk.add_bad_sector(JOURNAL_KEY, file, bit_offset / 8 - block_count * 4096);
    }
    let options = StoreOptions { staging_ring: None, ..driver.options };
    let error = Driver::open(driver.disk, options).err().expect("the store opened without block 1");
    assert!(error.to_string().contains(&file.to_file_name()));
}

/// Fails every operation on one file.
struct DirectoryWithBadFile<'a>(&'a mut MemoryDisk, FileId);

impl BlockingDirectory for DirectoryWithBadFile<'_> {
    fn list_journal_files(&mut self) -> Result<Vec<FileInfo>, DiskError> {
        self.0.list_journal_files()
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult {
        match operation {
            DiskOperation::Read { file, .. }
            | DiskOperation::Sync { file }
            | DiskOperation::DropCache { file }
                if file == self.1 =>
            {
                Err(DiskError::Device)
            }
            _ => self.0.execute_operation(operation),
        }
    }

    fn sleep(&mut self, _: Duration) {}
}

#[test]
fn file_that_does_not_open_stops_only_a_store_that_needs_it_and_loses_nothing() {
    let (crashed, options) = commit_to_journal_and_lose_power(false);
    let segment = find_in_journal(&crashed, &get_block(1).bytes).0;
    let synced = Driver::open(crashed.clone(), options.clone()).unwrap().disk;
    let marker = FileId { number: 0, ..segment };
    for (disk, file, is_needed) in
        [(&crashed, segment, true), (&crashed, marker, false), (&synced, segment, false)]
    {
        let mut driver = Driver::new(disk.clone(), options.clone());
        let directory = &mut DirectoryWithBadFile(&mut driver.disk, file);
        driver.journal =
            Journal::recover(JournalTuning::tiny(), driver.now, 0, &[KEY.volume], directory)
                .unwrap();
        let result = driver.take_reply();
        if is_needed {
            assert!(result.unwrap_err().to_string().contains(&file.to_file_name()));
            driver = Driver::open(driver.disk, driver.options).unwrap();
        }
        assert_has_flushed_blocks(&mut driver);
    }
}

#[test]
fn flushes_continue_in_the_files_of_a_store_whose_journal_cannot_grow() {
    let mut driver = Driver::open_staging_store();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Write { file, .. } if file.kind == FileKind::Journal);
    let first = driver.store.get_state().position.sequence;
    assert!((1..200).all(|block| commit_blocks(&mut driver, block..block + 1)));
    assert_eq!(driver.store.get_progress().durable.sequence, Sequence(first.0 + 199));
}

#[test]
fn store_with_journaled_blocks_opens_repeatedly_on_a_full_disk() {
    let (mut disk, options) = commit_to_journal_and_lose_power(false);
    disk.set_capacity_bytes(disk.get_used_bytes());
    for seed in 0..100 {
        let mut driver = Driver::open(disk, options.clone()).unwrap();
        assert_has_flushed_blocks(&mut driver);
        disk = driver.disk;
        disk.lose_power(&mut SmallRng::seed_from_u64(seed));
    }
}

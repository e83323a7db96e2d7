//! The space, memory and I/O bounds of the production tuning, counted in bytes and requests.

use std::time::Duration;

use pipevol_protocol::CatalogChange::{CreateSnapshot, DeleteSnapshot};
use pipevol_protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::driver::*;
use crate::disk::{DiskOperation, FileKind};
use crate::memory_disk::MemoryDisk;
use crate::staging::{CHUNK_BYTES, StagingRing};
use crate::{IndexCache, StoreOptions, StoreTuning};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// Two copies of the superblock, the manifest and the preallocated log.
const EMPTY_STORE_BYTES: u64 = (2 * (4 + 4 + 64)) << 10;
const JOURNAL_MARKER_BYTES: u64 = 4 * 2 * 4096;
const SNAPSHOT: SnapshotId = SnapshotId(1);

fn open_filled(size_bytes: u64, options: StoreOptions) -> Driver {
    let mut driver = Driver::open(MemoryDisk::default(), options).unwrap();
    write_sequentially(&mut driver, size_bytes);
    driver
}

fn get_default_options() -> StoreOptions {
    build_options(StoreTuning::default(), 256 * MIB)
}

fn write_sequentially(driver: &mut Driver, size_bytes: u64) {
    let data = BlockData::new(vec![1; MIB as usize].into());
    for first_block in (0..size_bytes / BLOCK_BYTES).step_by(data.checksums.len()) {
        driver.apply_mutations([Mutation::Write { first_block, data: data.clone() }]);
    }
}

/// Writes `total_bytes` in random blocks below `size_bytes`. `check` runs after each batch.
fn write_randomly(driver: &mut Driver, size_bytes: u64, total_bytes: u64, check: impl Fn(&Driver)) {
    let mut random = SmallRng::seed_from_u64(driver.store.get_state().position.sequence.0);
    for _ in 0..total_bytes / BLOCK_BYTES / 128 {
        driver.apply_mutations(
            (0..128)
                .map(|value| build_write(random.random_range(0..size_bytes / BLOCK_BYTES), value)),
        );
        assert_eq!(driver.store.get_progress().held, driver.store.get_state().position);
        check(driver);
    }
}

/// The index reads for each of many random reads below `size_bytes`.
fn measure_index_reads(driver: &mut Driver, size_bytes: u64) -> f64 {
    let mut random = SmallRng::seed_from_u64(1);
    driver.io_counts = Default::default();
    for _ in 0..2000 {
        let block = random.random_range(0..size_bytes / BLOCK_BYTES);
        assert!(matches!(driver.read_blocks(block..block + 1)[..], [Some(Content::Data(_))]));
    }
    driver.io_counts[FileKind::Index as usize].read_count as f64 / 2000.0
}

/// The disk requests of 1 MiB reads of the blocks below `size_bytes`.
fn count_scan_requests(driver: &mut Driver, size_bytes: u64) -> u64 {
    driver.io_counts = Default::default();
    for start in (0..size_bytes / BLOCK_BYTES).step_by(256) {
        let contents = driver.read_blocks(start..start + 256);
        assert!(contents.iter().all(|content| matches!(content, Some(Content::Data(_)))));
    }
    driver.io_counts[FileKind::Segment as usize].read_count
}

/// The same after a process crash, with an empty cache.
fn reopen_store(driver: Driver, budget_bytes: u64) -> Driver {
    Driver::open(
        driver.disk,
        StoreOptions { cache: IndexCache::new(budget_bytes), ..driver.options },
    )
    .unwrap()
}

#[test]
fn an_empty_store_costs_a_few_pages_and_no_timer() {
    let mut driver = open_filled(0, get_default_options());
    driver.apply_mutations([Mutation::Trim(ALL_BLOCKS)]);
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() <= EMPTY_STORE_BYTES + JOURNAL_MARKER_BYTES);
    assert!(driver.options.cache.get_used_bytes() <= BLOCK_BYTES);
    assert_eq!(
        driver.store.get_progress().space.used_bytes + JOURNAL_MARKER_BYTES,
        driver.disk.get_used_bytes()
    );
}

#[test]
fn five_random_overwrites_stay_within_the_space_bound_and_a_trim_returns_everything() {
    let mut driver = open_filled(GIB, get_default_options());
    let limit_bytes = GIB / 4 * 5 + 256 * MIB + 32 * MIB;
    write_randomly(&mut driver, GIB, 5 * GIB, |driver| {
        assert!(driver.disk.get_used_bytes() <= limit_bytes)
    });
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() <= GIB / 4 * 5);
    assert_eq!(
        driver.store.get_progress().space.used_bytes + JOURNAL_MARKER_BYTES,
        driver.disk.get_used_bytes()
    );
    let metadata =
        driver.disk.list_files(KEY).into_iter().filter(|info| info.file.kind != FileKind::Segment);
    assert!(metadata.map(|info| info.allocated_bytes).sum::<u64>() < GIB / 200);

    let trimmed_at = driver.now;
    driver.apply_mutations([Mutation::Trim(ALL_BLOCKS)]);
    driver.wait_until_idle();
    assert!(driver.now - trimmed_at < Duration::from_secs(15));
    assert!(driver.disk.get_used_bytes() <= EMPTY_STORE_BYTES + JOURNAL_MARKER_BYTES);
}

/// Returns the store of a 128 MiB volume after random overwrites, and their mean run length.
fn overwrite_on_disk(available_bytes: u64) -> (Driver, f64) {
    let tuning = StoreTuning {
        unlent_bytes: Some(GIB),
        spare_slots: 1024,
        min_segment_slots: 1024,
        max_reserve_slots: 256,
        ..StoreTuning::default()
    };
    let mut driver = open_filled(128 * MIB, build_options(tuning, 256 * MIB));
    driver.set_available_bytes(available_bytes);
    for _ in 0..2 {
        driver.io_counts = Default::default();
        write_randomly(&mut driver, 128 * MIB, 256 * MIB, |driver| {
            assert!(driver.disk.get_used_bytes() <= (2 * 128 + 16) * MIB);
        });
    }
    let write_count = driver.io_counts[FileKind::Segment as usize].write_count;
    (driver, (256 * MIB / BLOCK_BYTES) as f64 / write_count as f64)
}

#[test]
fn borrowed_space_lengthens_runs_and_returns_after_a_rest_or_when_the_disk_fills() {
    let (_, short_run_blocks) = overwrite_on_disk(GIB / 2);
    for is_recalled in [false, true] {
        let (mut driver, run_blocks) = overwrite_on_disk(2 * GIB);
        assert!(
            run_blocks > 1.4 * short_run_blocks,
            "runs of {run_blocks} against {short_run_blocks}"
        );
        driver.run_for(Duration::from_secs(60));
        assert!(driver.disk.get_used_bytes() > 200 * MIB);
        if is_recalled {
            driver.set_available_bytes(GIB / 2);
            driver.complete_requests();
        }
        driver.run_for(Duration::from_secs(if is_recalled { 1 } else { 600 }));
        assert!(driver.disk.get_used_bytes() <= 160 * MIB);
    }
}

#[test]
fn large_writes_borrow_empty_extents_of_an_aged_store_and_return_the_space() {
    // The disk's free space during the small and the large writes. In the last case the small ones take the whole loan.
    for (available_bytes, expected_requests) in [
        ([GIB / 2, GIB / 2], 10_000..32_768),
        ([GIB / 2, 2 * GIB], 128..5000),
        ([2 * GIB, 2 * GIB], 128..10_000),
    ] {
        let (mut driver, _) = overwrite_on_disk(available_bytes[0]);
        driver.run_for(if available_bytes[0] < GIB {
            Duration::from_secs(600)
        } else {
            Duration::ZERO
        });
        driver.set_available_bytes(available_bytes[1]);
        write_sequentially(&mut driver, 128 * MIB);
        assert!(driver.disk.get_used_bytes() <= (2 * 128 + 16) * MIB);
        let request_count = count_scan_requests(&mut driver, 128 * MIB);
        assert!(expected_requests.contains(&request_count), "{request_count} requests");
        driver.wait_until_idle();
        assert!(driver.disk.get_used_bytes() <= 160 * MIB);
    }
}

#[test]
fn scanned_data_is_defragmented_while_the_load_is_low_and_at_most_twice_for_each_scan() {
    let (mut driver, _) = overwrite_on_disk(2 * GIB);
    let count_rewritten_bytes = |driver: &mut Driver| {
        driver.io_counts = Default::default();
        driver.run_for(Duration::from_secs(60));
        assert!(driver.peak_used_bytes <= (2 * 128 + 16) * MIB);
        driver.io_counts[FileKind::Segment as usize].written_bytes
    };
    assert_eq!(count_rewritten_bytes(&mut driver), 0);
    let expected_entries = driver.scan_all();
    for _ in 0..3 {
        assert!(count_scan_requests(&mut driver, 128 * MIB) > 30_000);
        driver.run_for(driver.options.tuning.space_check_interval * 3 / 4);
        driver.now += driver.options.tuning.space_check_interval / 4;
    }
    assert_eq!(count_rewritten_bytes(&mut driver), 128 * MIB);
    assert_eq!(driver.scan_all(), expected_entries);
    assert!(driver.disk.get_used_bytes() < 132 * MIB);
    for is_rewritten in [true, false] {
        write_randomly(&mut driver, 128 * MIB, 64 * MIB, |_| {});
        assert_eq!(count_rewritten_bytes(&mut driver) > 0, is_rewritten);
    }
    count_scan_requests(&mut driver, 128 * MIB);
    count_rewritten_bytes(&mut driver);
    assert!(count_scan_requests(&mut driver, 128 * MIB) < 400);
}

#[test]
fn scattered_writes_take_little_more_than_their_size() {
    let mut driver = open_filled(0, get_default_options());
    write_randomly(&mut driver, 500_000_000_000, GIB, |driver| {
        assert!(driver.disk.get_used_bytes() < GIB + 32 * MIB);
    });
}

#[test]
fn snapshot_deletion_and_short_trims_return_space() {
    let mut driver = open_filled(256 * MIB, get_default_options());
    driver.apply_mutations([Mutation::ChangeCatalog(CreateSnapshot(SNAPSHOT))]);
    write_sequentially(&mut driver, 32 * MIB);
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() >= 288 * MIB);
    driver.apply_mutations([Mutation::ChangeCatalog(DeleteSnapshot(SNAPSHOT))]);
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() < 258 * MIB);
    driver.apply_mutations((0..4096).map(|index| Mutation::Trim(index * 16..index * 16 + 2)));
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() < 226 * MIB);
}

#[test]
fn an_index_of_ten_times_the_budget_stays_within_it() {
    let (size_bytes, budget_bytes) = (4 * GIB, 4 * GIB / BLOCK_BYTES * 16 / 10);
    let mut driver = open_filled(size_bytes, build_options(StoreTuning::default(), budget_bytes));
    driver.io_counts = Default::default();
    write_randomly(&mut driver, size_bytes, GIB, |driver| {
        assert!(driver.options.cache.get_used_bytes() <= budget_bytes);
    });
    let written_bytes: u64 = driver.io_counts.iter().map(|counts| counts.written_bytes).sum();
    assert!(written_bytes < GIB / 100 * 115, "{written_bytes} bytes were written");
    assert!(measure_index_reads(&mut reopen_store(driver, budget_bytes), size_bytes) < 1.1);
}

#[test]
fn a_read_takes_one_index_page_while_the_descriptors_fit_the_budget() {
    // That is the ratio of 12 TB to 1 GiB.
    let (size_bytes, budget_bytes) = (4 * GIB, MIB / 3);
    let mut driver = open_filled(size_bytes, get_default_options());
    for _ in 0..12 {
        write_randomly(&mut driver, size_bytes, 16 * MIB, |_| {});
        driver.store.handle_request(driver.now, StoreRequest::Checkpoint { tag: TAG });
        driver.run_for(Duration::from_secs(1));
        assert_eq!(driver.take_reply(), Ok(Some(StoreReply::Done)));
    }
    let read_count = measure_index_reads(&mut reopen_store(driver, budget_bytes), size_bytes);
    assert!(read_count < 1.15, "{read_count} index reads for each read");
}

#[test]
fn many_busy_stores_share_one_budget() {
    let options = build_options(StoreTuning::default(), 6 * MIB);
    let mut drivers: Vec<_> = (0..45).map(|_| open_filled(0, options.clone())).collect();
    for _ in 0..8 {
        for driver in &mut drivers {
            write_randomly(driver, MAX_VOLUME_BYTES, 2 * MIB, |driver| {
                assert!(driver.options.cache.get_used_bytes() <= 6 * MIB);
            });
        }
    }
}

#[test]
fn recovery_reads_no_more_at_ten_times_the_data() {
    for size_bytes in [256 * MIB, 2560 * MIB] {
        let mut driver = open_filled(size_bytes, get_default_options());
        write_randomly(&mut driver, size_bytes, 95 * MIB, |_| {});
        let state = driver.store.get_state();
        let driver = reopen_store(driver, 256 * MIB);
        assert_eq!(driver.store.get_state(), state);
        let [manifest, log, index, segment, _] = driver.io_counts.map(|counts| counts.read_bytes);
        assert!(
            manifest + log < 4 * MIB && index == 0 && segment <= 32 * MIB,
            "{:?}",
            driver.io_counts
        );
    }
}

#[test]
fn writes_continue_through_a_stalled_sync_and_the_reserve_returns() {
    let mut driver = open_filled(64 * MIB, get_default_options());
    driver.is_stalled =
        |operation| matches!(operation, DiskOperation::Sync { .. } | DiskOperation::SyncDirectory);
    let durable = driver.store.get_progress().durable;
    write_randomly(&mut driver, 64 * MIB, 1536 * MIB, |driver| {
        assert_eq!(driver.store.get_progress().durable, durable);
    });
    driver.is_stalled = |_| false;
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() <= 80 * MIB);
}

/// Overwrites a store of 64 MiB once, at a quarter of its data for each space check. Returns the releases in its segments.
fn overwrite_steadily(driver: &mut Driver) -> u64 {
    driver.io_counts = Default::default();
    for _ in 0..64 {
        write_randomly(driver, 64 * MIB, MIB, |_| {});
        driver.now += driver.options.tuning.space_check_interval / 16;
    }
    driver.io_counts[FileKind::Segment as usize].release_count
}

/// A store of 64 MiB with the proportions of a large one, on a disk with much free space.
fn open_scaled_store() -> Driver {
    let tuning = StoreTuning {
        spare_slots: 512,
        min_segment_slots: 512,
        max_reserve_slots: 128,
        min_memtable_entries: 512,
        ..StoreTuning::default()
    };
    let mut driver = open_filled(64 * MIB, build_options(tuning, 256 * MIB));
    driver.set_available_bytes(100 * GIB);
    driver
}

#[test]
fn reopened_store_keeps_the_space_that_it_had_allocated_ahead() {
    let mut driver = open_scaled_store();
    (0..3).for_each(|_| _ = overwrite_steadily(&mut driver));
    // A store does not report that space as used.
    let count_reserve_bytes = |driver: &Driver| {
        driver.disk.get_used_bytes() - driver.store.get_progress().space.used_bytes
    };
    let (used_bytes, reserve_bytes) = (driver.disk.get_used_bytes(), count_reserve_bytes(&driver));
    assert!(reserve_bytes >= 15 * MIB, "{reserve_bytes}");
    let mut driver = reopen_store(driver, 256 * MIB);
    assert!(count_reserve_bytes(&driver).abs_diff(reserve_bytes) <= MIB);
    // These writes raise the lookahead to its limit again.
    write_randomly(&mut driver, 64 * MIB, 16 * MIB, |_| {});
    assert!(driver.peak_used_bytes <= used_bytes + MIB, "{}", driver.peak_used_bytes);
    assert_eq!(driver.io_counts[FileKind::Segment as usize].release_count, 0);
    assert_eq!(overwrite_steadily(&mut driver), 0);
    let mut driver = reopen_store(driver, 256 * MIB);
    driver.wait_until_idle();
    assert!(driver.disk.get_used_bytes() <= 81 * MIB, "{}", driver.disk.get_used_bytes());
}

#[test]
fn busy_store_shrinks_after_a_stall_and_then_releases_nothing() {
    let mut driver = open_scaled_store();
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    overwrite_steadily(&mut driver);
    driver.is_stalled = |_| false;
    let release_counts = [(); 12].map(|()| overwrite_steadily(&mut driver));
    assert!(release_counts[0] > 0 && release_counts[8..] == [0; 4], "{release_counts:?}");
    // 1.25 times the data, twice the spare slots, the lookahead both allocated and used, and the metadata.
    assert!(driver.disk.get_used_bytes() <= (80 + 4 + 2 * 16 + 3) * MIB);
}

#[test]
fn memtable_covers_a_stall_as_long_as_the_staging_ring_does_whatever_the_budget() {
    let ring = StagingRing::open(vec![vec![0; CHUNK_BYTES]; 32], CHUNK_BYTES, DiskId(3));
    let options = build_options(StoreTuning::default(), 0);
    let mut driver = open_filled(64 * MIB, StoreOptions { staging_ring: Some(ring), ..options });
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    // This checks that each write is held.
    write_randomly(&mut driver, 64 * MIB, 48 * MIB, |_| {});
    write_sequentially(&mut driver, 256 * MIB);
    assert!(driver.store.get_progress().held < driver.store.get_state().position);
    assert!(driver.options.cache.get_used_bytes() <= 2 * MIB + MIB / 8);
}

#[test]
fn a_full_memtable_delays_writes_until_the_stall_ends() {
    let mut driver = open_filled(0, build_options(StoreTuning::default(), MIB));
    driver.is_stalled = |operation| matches!(operation, DiskOperation::Sync { .. });
    write_sequentially(&mut driver, 256 * MIB);
    assert!(driver.store.get_progress().held < driver.store.get_state().position);
    assert!(driver.options.cache.get_used_bytes() <= MIB);
    driver.is_stalled = |_| false;
    driver.complete_requests();
    assert_eq!(driver.store.get_progress().held, driver.store.get_state().position);
}

#[test]
fn snapshots_cost_one_log_record_and_do_not_slow_reads() {
    let mut driver = open_filled(256 * MIB, get_default_options());
    for id in 0..256 {
        driver.io_counts = Default::default();
        driver.apply_mutations([Mutation::ChangeCatalog(CreateSnapshot(SnapshotId(id)))]);
        assert_eq!(
            driver.io_counts.map(|counts| counts.write_count + counts.read_count),
            [0, 2, 0, 0, 0]
        );
        write_randomly(&mut driver, 256 * MIB, MIB, |_| {});
    }
    driver.wait_until_idle();
    assert!(measure_index_reads(&mut reopen_store(driver, MIB / 4), 256 * MIB) < 1.1);
}

#[test]
fn listing_changes_costs_what_differs() {
    let mut driver = open_filled(2 * GIB, get_default_options());
    driver.wait_until_idle();
    let since = driver.store.get_state().position.sequence;
    let count_listed = |driver: &mut Driver| match driver.send_request(StoreRequest::ListChanged {
        tag: TAG,
        since,
        range: ALL_BLOCKS,
    }) {
        Ok(Some(StoreReply::Ranges { ranges, .. })) => ranges.into_iter().flatten().count(),
        other => panic!("{other:?}"),
    };
    driver.apply_mutations((0..20).map(|index| build_write(index * 25_000, index)));
    assert_eq!(count_listed(&mut driver), 20);
    // Long trims force the changes into the bases, whose stamps cover a page each.
    driver.apply_mutations(
        (0..20).map(|index| Mutation::Trim(index * 25_000 + 9000..index * 25_000 + 9300)),
    );
    driver.wait_until_idle();
    assert!((20 * 301..=20 * 4 * 254).contains(&count_listed(&mut driver)));
}

#[test]
fn a_clone_copies_no_data_and_both_sides_return_shared_space() {
    let mut source = open_filled(256 * MIB, get_default_options());
    source.apply_mutations([Mutation::ChangeCatalog(CreateSnapshot(SNAPSHOT))]);
    let key = ShardKey { volume: VolumeId(2), ..KEY };
    let reply = source.send_request(StoreRequest::Clone {
        tag: TAG,
        snapshot: SNAPSHOT,
        volume: key.volume,
    });
    assert_eq!(reply, Ok(Some(StoreReply::Done)));
    source.wait_until_idle();
    assert!(source.disk.get_used_bytes() < 260 * MIB);
    assert_eq!(source.store.get_progress().space.shared_bytes, 256 * MIB);
    source.apply_mutations([Mutation::ChangeCatalog(DeleteSnapshot(SNAPSHOT))]);

    // Each side keeps one block in 512, so no segment becomes empty by itself.
    let trim_most_blocks = |driver: &mut Driver| {
        driver.apply_mutations(
            (0..128).map(|index| Mutation::Trim(index * 512 + 1..(index + 1) * 512)),
        );
        driver.wait_until_idle();
        assert_eq!(
            driver.scan_all().unwrap().iter().filter(|entry| !entry.is_corrupt).count(),
            128
        );
    };
    trim_most_blocks(&mut source);
    let mut clone = Driver::open(source.disk, StoreOptions { key, ..source.options }).unwrap();
    trim_most_blocks(&mut clone);
    assert!(clone.disk.get_used_bytes() < 2 * MIB);
    assert_eq!(clone.store.get_progress().space.shared_bytes, 0);
}

/// Returns the clone once it is idle, and the bytes that it has added to the disk.
fn open_clone(mut source: Driver, request: StoreRequest) -> (Driver, u64) {
    let key = ShardKey { volume: request.get_clone_target().unwrap().1, ..KEY };
    source.wait_until_idle();
    let initial_bytes = source.disk.get_used_bytes();
    assert_eq!(source.send_request(request), Ok(Some(StoreReply::Done)));
    source.wait_until_idle();
    let mut clone = Driver::open(source.disk, StoreOptions { key, ..source.options }).unwrap();
    clone.wait_until_idle();
    let added_bytes = clone.disk.get_used_bytes() - initial_bytes;
    (clone, added_bytes)
}

fn count_written_index_bytes(driver: &Driver) -> u64 {
    driver.io_counts[FileKind::Index as usize].written_bytes
}

/// 512 MiB with an index of 2 MiB. The head differs from the snapshot in 1 MiB at offset 100 MiB.
fn open_with_changed_snapshot() -> Driver {
    let mut driver = open_filled(512 * MIB, get_default_options());
    driver.apply_mutations([Mutation::ChangeCatalog(CreateSnapshot(SNAPSHOT))]);
    driver.apply_mutations((25_600..25_856).map(|block| build_write(block, block)));
    driver.wait_until_idle();
    driver
}

#[test]
fn clones_and_seeds_share_every_index_page_that_they_do_not_change() {
    let mut source = open_with_changed_snapshot();
    let expected = source.read_view(View::Snapshot(SNAPSHOT), 25_500..25_756);
    let request = StoreRequest::Clone { tag: TAG, snapshot: SNAPSHOT, volume: VolumeId(2) };
    let (mut base, added_bytes) = open_clone(source, request);
    assert!(added_bytes < EMPTY_STORE_BYTES + (64 << 10), "{added_bytes}");
    assert_eq!(base.read_blocks(25_500..25_756), expected);

    let request = StoreRequest::CloneHead { tag: TAG, volume: VolumeId(3), seed_lineage: None };
    let (clone, added_bytes) = open_clone(base, request);
    assert!(added_bytes <= EMPTY_STORE_BYTES, "{added_bytes}");
    assert_eq!(clone.io_counts[FileKind::Index as usize].read_count, 0);
    let state = clone.store.get_state();
    assert!(state.position > Position::default());

    let lineage = Lineage { rebuild: Some(RebuildMarker::default()), ..Lineage::default() };
    let seed_lineage = Some(lineage.clone().into());
    let request = StoreRequest::CloneHead { tag: TAG, volume: VolumeId(4), seed_lineage };
    let (mut seed, _) = open_clone(clone, request);
    let catalog = state.catalog.clone();
    assert_eq!(seed.store.get_state(), ShardState { catalog, lineage, ..ShardState::default() });
    assert_eq!(seed.store.get_fence(), Fence::default());
    // A rebuild gives it the catalog of a sibling clone, and stamps every block.
    let mut state = state;
    state.catalog.head = state.catalog.head.successor();
    state.catalog.branches[0].first = state.catalog.head;
    state.position.sequence.0 += 10;
    seed.send_request(StoreRequest::Reset(state.into())).unwrap();
    let (ranges, versions) = (vec![ALL_BLOCKS], Vec::new());
    seed.send_request(StoreRequest::Repair { tag: TAG, token: FIRST_TOKEN, ranges, versions })
        .unwrap();
    seed.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    seed.wait_until_idle();
    assert!(count_written_index_bytes(&seed) < 64 << 10, "{:?}", seed.io_counts);
    assert_eq!(seed.read_blocks(25_500..25_756), expected);
}

#[test]
fn clones_share_the_cached_pages_of_their_base() {
    let mut driver = open_filled(64 * MIB, get_default_options());
    let mut read_counts = Vec::new();
    for volume in [2, 3, 4].map(VolumeId) {
        (driver, _) =
            open_clone(driver, StoreRequest::CloneHead { tag: TAG, volume, seed_lineage: None });
        read_counts.push(measure_index_reads(&mut driver, 64 * MIB));
    }
    assert!(read_counts[0] > 0.0 && read_counts[1..] == [0.0; 2], "{read_counts:?}");
}

#[test]
fn snapshot_deletion_writes_only_the_index_pages_that_it_changes() {
    let mut driver = open_with_changed_snapshot();
    let expected = driver.read_blocks(25_500..25_756);
    driver.io_counts = Default::default();
    driver.apply_mutations([Mutation::ChangeCatalog(DeleteSnapshot(SNAPSHOT))]);
    driver.wait_until_idle();
    assert!(count_written_index_bytes(&driver) < 64 << 10, "{:?}", driver.io_counts);
    let mut driver = reopen_store(driver, 256 * MIB);
    assert_eq!(driver.read_blocks(25_500..25_756), expected);
    assert_eq!(driver.scan_all().unwrap().len() as u64, 512 * MIB / BLOCK_BYTES);
}

#[test]
fn a_full_store_finishes_its_writes_and_recovers_by_itself() {
    let mut driver = Driver::open(MemoryDisk::new(400 * MIB), get_default_options()).unwrap();
    let report_space = |driver: &mut Driver| {
        driver.set_available_bytes(driver.disk.get_available_bytes());
        driver.store.get_progress().space.is_full
    };
    assert!(!report_space(&mut driver));
    write_sequentially(&mut driver, 128 * MIB);
    driver.apply_mutations([Mutation::ChangeCatalog(CreateSnapshot(SNAPSHOT))]);
    // No further report arrives, so the store must count its own growth.
    while !driver.store.get_progress().space.is_full {
        write_randomly(&mut driver, MAX_VOLUME_BYTES, MIB, |_| {});
    }
    assert!(driver.disk.get_available_bytes() < 100 * MIB);
    write_sequentially(&mut driver, 64 * MIB);
    driver.wait_until_idle();
    assert!(report_space(&mut driver));
    assert!(matches!(driver.read_blocks(0..1)[..], [Some(Content::Data(_))]));
    driver.apply_mutations([
        Mutation::ChangeCatalog(DeleteSnapshot(SNAPSHOT)),
        Mutation::Trim(0..8192),
    ]);
    driver.wait_until_idle();
    assert!(!report_space(&mut driver));
}

#[test]
fn listing_answers_after_bounded_work_even_if_it_finds_nothing() {
    let tuning = StoreTuning { listing_steps: 2, ..StoreTuning::default() };
    let mut driver = open_filled(128 * MIB, build_options(tuning, 256 * MIB));
    let (tag, range) = (Tag(0), 0..128 * MIB / BLOCK_BYTES);
    driver.apply_mutations([Mutation::Trim(range.clone())]);
    for request in [
        StoreRequest::Scan {
            tag,
            ranges: vec![range.clone()],
            limit: 256,
            verifies_data: true,
            reuse: None,
        },
        StoreRequest::ListAllocated { tag, view: View::Head, range: range.clone() },
    ] {
        match driver.send_request(request).unwrap() {
            Some(StoreReply::Entries { end, .. } | StoreReply::Ranges { end, .. }) => {
                assert!((1..range.end / 2).contains(&end), "the listing ended at {end}");
            }
            reply => panic!("unexpected reply {reply:?}"),
        }
    }
    assert_eq!(driver.scan_all(), Ok(Vec::new()));
}

#[test]
fn short_listings_together_cover_every_block() {
    let tuning = StoreTuning { listing_steps: 1, ..StoreTuning::tiny() };
    let mut driver = Driver::open(MemoryDisk::default(), build_options(tuning, MIB)).unwrap();
    let expected_blocks: Vec<_> = (0..600).step_by(3).collect();
    driver.apply_mutations(expected_blocks.iter().map(|block| build_write(*block, 1)));
    let builders: [fn(Tag, BlockRange) -> StoreRequest; 3] = [
        |tag, range| StoreRequest::ListAllocated { tag, view: View::Head, range },
        |tag, range| StoreRequest::ListChanged { tag, since: Sequence(0), range },
        |tag, range| StoreRequest::Scan {
            tag,
            ranges: vec![range],
            limit: 999,
            verifies_data: false,
            reuse: None,
        },
    ];
    for build_request in builders {
        let (mut blocks, mut start, mut reply_count) = (Vec::new(), 0, 0);
        while start < 600 {
            let end = match driver.send_request(build_request(Tag(0), start..600)).unwrap() {
                Some(StoreReply::Ranges { ranges, end }) => {
                    blocks.extend(ranges.into_iter().flatten());
                    end
                }
                Some(StoreReply::Entries { entries, end, .. }) => {
                    blocks.extend(entries.iter().map(|entry| entry.key.block));
                    end
                }
                reply => panic!("unexpected reply {reply:?}"),
            };
            assert!(end > start);
            (start, reply_count) = (end, reply_count + 1);
        }
        assert!(reply_count > 1 && expected_blocks.iter().all(|block| blocks.contains(block)));
    }
}

#[test]
fn write_cancels_the_release_of_an_idle_store() {
    let size_bytes = 128 * MIB;
    let mut driver = open_filled(size_bytes, get_default_options());
    write_randomly(&mut driver, size_bytes, size_bytes, |_| {});
    driver.is_stalled = |operation| matches!(operation, DiskOperation::PunchHole { file, .. } if file.kind == FileKind::Segment);
    driver.wait_until_idle();
    assert!(!driver.pending.is_empty(), "the release did not start");
    driver.apply_mutations([build_write(0, 1)]);
    driver.is_stalled = |_| false;
    driver.complete_requests();
    assert!(driver.store.get_progress().space.used_bytes > size_bytes * 3 / 2);
}

#[test]
fn checkpoints_of_a_small_store_spread_over_two_fifths_of_its_writes() {
    let mut driver = open_filled(GIB, build_options(StoreTuning::default(), 256 * MIB));
    let (mut random, mut batch_costs_ns) = (SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..8192 {
        // 256,000 writes/s, so that few slices come from the clock.
        driver.now += std::time::Duration::from_micros(125);
        let work_ns = driver.store.get_paced_work_ns();
        driver.apply_mutations((0..32).map(|_| build_write(random.random_range(0..1 << 18), 0)));
        batch_costs_ns.push(driver.store.get_paced_work_ns() - work_ns);
    }
    // Each window is 4 ms, and the first half lets the rate settle.
    let windows = batch_costs_ns[4096..].chunks(32).map(|costs| costs.iter().sum::<u64>() / 1024);
    let mut block_costs_ns = Vec::from_iter(windows);
    block_costs_ns.sort_unstable();
    let mean_ns = block_costs_ns.iter().sum::<u64>() / 128;
    assert!(
        mean_ns > 200 && (mean_ns * 2..mean_ns * 3).contains(&block_costs_ns[127]),
        "{block_costs_ns:?}"
    );
}

#[test]
fn merges_whose_pages_miss_the_cache_do_not_share_one_slice() {
    let mut driver = open_filled(2 * GIB, build_options(StoreTuning::default(), 8 * MIB));
    write_randomly(&mut driver, 2 * GIB, GIB / 2, |_| {});
    driver.wait_until_idle();
    let peak_ns = driver.store.get_peak_slice_ns();
    assert!(peak_ns < 3 * driver.options.tuning.slice_ns, "{peak_ns} ns");
}

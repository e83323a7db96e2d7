//! Read errors on index objects, which must lose nothing once they end.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pipevol_protocol::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::crashes::{check_space_returns, choose_options};
use super::driver::*;
use super::index_damage::{
    BLOCK_COUNT, CREATE_SNAPSHOT, INDEX_FILE, SECOND_PAGE_BIT, SECOND_PAGE_BLOCKS, SNAPSHOT,
    is_second_page_read, open_indexed,
};
use super::model::Model;
use super::workload::Workload;
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::memory_disk::MemoryDisk;

thread_local! {
    /// Each file and page number whose reads fail.
    static BAD_PAGES: RefCell<BTreeSet<(FileId, u64)>> = RefCell::default();
}

fn is_bad_page_read(operation: &DiskOperation) -> bool {
    if let DiskOperation::Write { file, offset, buffers } = operation {
        // A device replaces a bad sector when it is written.
        let end = offset + buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        let pages = (*file, offset / 4096)..(*file, end / 4096);
        BAD_PAGES.with_borrow_mut(|bad_pages| bad_pages.retain(|page| !pages.contains(page)));
    }
    let DiskOperation::Read { file, offset, length, .. } = *operation else { return false };
    let mut pages = offset / 4096..(offset + length as u64).div_ceil(4096);
    BAD_PAGES.with_borrow(|bad_pages| pages.any(|page| bad_pages.contains(&(file, page))))
}

/// The reads that failed before the power loss still fail.
fn cut_power(mut driver: Driver, random: &mut SmallRng) -> Driver {
    driver.disk.lose_power(random);
    let mut reopened = Driver::new(driver.disk, driver.options);
    reopened.is_failing = driver.is_failing;
    reopened.take_reply().unwrap();
    reopened
}

fn cut_power_after_sync(mut driver: Driver, random: &mut SmallRng) -> Driver {
    driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
    cut_power(driver, random)
}

/// Returns a store whose checkpoint has dropped its unreadable second page.
fn open_with_retained_page() -> Driver {
    let mut driver = open_indexed(0);
    driver.is_failing = is_second_page_read;
    assert_eq!(driver.read_blocks(8..9), [None]);
    driver.wait_until_idle();
    driver
}

fn scan_until_final(driver: &mut Driver) -> FullScan {
    let mut scans = (0..20).map(|_| {
        driver.wait_until_idle();
        driver.scan_store().unwrap()
    });
    scans.find(|scan| scan.token.is_some()).expect("20 scans were provisional")
}

#[test]
fn range_returns_when_its_read_errors_end_also_after_restarts_and_in_a_clone() {
    let mut driver = open_with_retained_page();
    let range = LostRange {
        blocks: SECOND_PAGE_BLOCKS,
        stamp: Sequence(16),
        has_read_error: true,
        ..Default::default()
    };
    assert_eq!(scan_until_final(&mut driver).lost_ranges, [range]);
    driver.apply_mutations([build_write(9, 99), Mutation::Trim(12..40)]);
    // These writes would reuse any slot that was freed.
    driver.apply_mutations((100..400).map(|block| build_write(block, block)));
    driver.apply_mutations([CREATE_SNAPSHOT]);
    driver
        .send_request(StoreRequest::Clone { tag: TAG, snapshot: SNAPSHOT, volume: VolumeId(2) })
        .unwrap();
    driver.wait_until_idle();
    let mut expected = Vec::from_iter((0..BLOCK_COUNT).map(get_content));
    expected[12..40].fill(Some(Content::Zero));
    expected[9] = get_content(99);
    for volume in [KEY.volume, VolumeId(2)] {
        (driver.options.key.volume, driver.is_failing) = (volume, is_second_page_read);
        driver = cut_power(driver, &mut SmallRng::seed_from_u64(0));
        for _ in 0..8 {
            driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
        }
        assert_eq!(driver.read_blocks(8..11), [None, get_content(99), None]);
        driver.is_failing = |_| false;
        assert_eq!(driver.read_blocks(8..9), expected[8..9]);
        assert_eq!(scan_until_final(&mut driver).lost_ranges, []);
        assert_eq!(driver.read_blocks(0..BLOCK_COUNT), expected);
    }
}

#[test]
fn lost_range_that_a_controller_sets_ends_the_retention_unless_it_has_a_read_error() {
    for has_read_error in [false, true] {
        let mut driver = open_with_retained_page();
        let token = scan_until_final(&mut driver).token.unwrap();
        let range = LostRange { blocks: SECOND_PAGE_BLOCKS, has_read_error, ..Default::default() };
        driver
            .send_request(StoreRequest::SetLostRange { tag: TAG, token, range, is_lost: true })
            .unwrap();
        driver.is_failing = |_| false;
        let expected = if has_read_error { get_content(8) } else { Some(Content::Lost) };
        assert_eq!(driver.read_blocks(8..9), [expected]);
        check_space_returns(&mut driver);
    }
}

#[test]
fn retained_page_that_is_corrupt_becomes_a_permanent_loss() {
    let mut driver = open_with_retained_page();
    driver.disk.flip_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT);
    driver.is_failing = |_| false;
    let range = LostRange { blocks: SECOND_PAGE_BLOCKS, stamp: Sequence(16), ..Default::default() };
    assert_eq!(scan_until_final(&mut driver).lost_ranges, [range]);
    assert_eq!(driver.read_blocks(7..9), [get_content(7), Some(Content::Lost)]);
}

/// Makes some of the pages that have contents unreadable.
fn add_bad_pages(driver: &Driver, random: &mut SmallRng) {
    let probability = random.random_range(0.0..0.5);
    for file in driver.list_files(FileKind::Index) {
        let page_count = driver.disk.read_file(KEY, file).unwrap().len() as u64 / 4096;
        let pages = (0..page_count).filter(|_| random.random_bool(probability));
        BAD_PAGES.with_borrow_mut(|bad_pages| bad_pages.extend(pages.map(|page| (file, page))));
    }
}

fn apply_mutation(driver: &mut Driver, model: &mut Model, mutation: Mutation) {
    model.apply_mutation(&mutation);
    driver.apply_mutations([mutation]);
    // A full memtable waits for the checkpoint's retries.
    while driver.store.get_progress().held != model.state.position {
        assert!(driver.fire_timeout());
        driver.complete_requests();
    }
}

/// Each read must return the content of `model`, or an error.
fn check_reads(driver: &mut Driver, model: &Model, allows_errors: bool) {
    let snapshots = model.state.catalog.snapshots.iter().map(|(id, _)| View::Snapshot(*id));
    for view in [View::Head].into_iter().chain(snapshots) {
        for range in [3..4, 0..256] {
            for (block, content) in range.clone().zip(driver.read_view(view, range)) {
                let is_error = content.is_none_or(Content::is_lost);
                assert!(
                    content == model.read_block(view, block) || (is_error && allows_errors),
                    "block {block} of {view:?} is {content:?}"
                );
            }
        }
    }
}

#[test]
fn random_read_errors_lose_nothing_and_leak_no_space() {
    let seed_count =
        std::env::var("PIPEVOL_STORE_SEEDS").map_or(40, |count| count.parse().unwrap());
    let mut retained_count = 0;
    // In seed 708, a recount merges a partition again after a loss.
    for seed in (0..seed_count).chain([708]) {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut driver = Driver::open(MemoryDisk::default(), choose_options(random)).unwrap();
        let (mut workload, mut model) =
            (Workload::new(SmallRng::from_rng(random)), Model::default());
        driver.is_failing = is_bad_page_read;
        for _ in 0..5 {
            for _ in 0..random.random_range(1..6) {
                for _ in 0..random.random_range(1..20) {
                    apply_mutation(&mut driver, &mut model, workload.choose_mutation());
                }
                driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
                add_bad_pages(&driver, random);
                check_reads(&mut driver, &model, true);
                if random.random() {
                    (0..random.random_range(0..600)).for_each(|_| _ = driver.run_step());
                    driver = cut_power(driver, random);
                } else {
                    let ranges = scan_until_final(&mut driver).lost_ranges;
                    retained_count += u64::from(!ranges.is_empty());
                }
            }
            BAD_PAGES.take();
            check_reads(&mut driver, &model, false);
            let scan = scan_until_final(&mut driver);
            assert_eq!(scan.lost_ranges, []);
            // Replicas that list different versions would count as diverged.
            let mut expected = model.list_entries(&ALL_BLOCKS);
            scan.entries.iter().for_each(|entry| assert_eq!(Some(*entry), expected.next()));
            assert_eq!(expected.next(), None);
            driver.wait_until_idle();
        }
        check_space_returns(&mut driver);
    }
    assert!(retained_count > seed_count);
}

/// Repairs blocks 8 and 10 of a snapshot, and fails the reads of their page during the next checkpoint.
fn fail_reads_after_a_repair() -> Driver {
    fail_reads_after_changes([CREATE_SNAPSHOT])
}

/// As [`fail_reads_after_a_repair`], for the `mutations` that precede the repair.
fn fail_reads_after_changes(mutations: impl IntoIterator<Item = Mutation>) -> Driver {
    let mut driver = open_indexed(0);
    driver.apply_mutations(mutations);
    let build_version =
        |block| (VersionKey { block, generation: Generation(0) }, BlockRun::Data(get_block(block)));
    let (token, versions) = (FIRST_TOKEN, [8, 10].map(build_version).into());
    driver
        .send_request(StoreRequest::Repair { tag: TAG, token, ranges: Vec::new(), versions })
        .unwrap();
    driver.is_failing = is_second_page_read;
    driver.wait_until_idle();
    driver.is_failing = |_| false;
    driver
}

#[test]
fn read_errors_just_after_a_repair_lose_no_block_outside_its_span() {
    assert_eq!(
        fail_reads_after_a_repair().read_blocks(11..16),
        Vec::from_iter((11..16).map(get_content))
    );
}

#[test]
fn read_errors_just_after_a_repair_lose_no_block_inside_its_span() {
    assert_eq!(fail_reads_after_a_repair().read_blocks(9..10), [get_content(9)]);
}

#[test]
fn read_errors_just_after_a_repair_lose_no_repaired_block() {
    let mut driver = fail_reads_after_a_repair();
    assert_eq!(driver.read_blocks(8..9), [get_content(8)]);
    assert_eq!(scan_until_final(&mut driver).lost_ranges, []);
    check_space_returns(&mut driver);
}

#[test]
fn trim_that_a_repair_has_dropped_does_not_return_with_its_run() {
    let (mut driver, block) = (open_indexed(0), BLOCK_COUNT + 1);
    // A delta keeps this `Zero` version, although it hides nothing.
    driver.apply_mutations([CREATE_SNAPSHOT, Mutation::Trim(block..block + 1)]);
    driver.send_request(StoreRequest::Checkpoint { tag: TAG }).unwrap();
    let versions =
        vec![(VersionKey { block, generation: Generation(0) }, BlockRun::Data(get_block(7)))];
    let repair =
        StoreRequest::Repair { tag: TAG, token: FIRST_TOKEN, ranges: Vec::new(), versions };
    driver.send_request(repair).unwrap();
    assert_eq!(driver.read_blocks(block..block + 1), [get_content(7)]);
    driver.is_failing = |operation| matches!(operation, DiskOperation::Read { file, .. } if file.kind == FileKind::Index);
    driver.wait_until_idle();
    driver.is_failing = |_| false;
    assert_ne!(driver.read_blocks(block..block + 1), [Some(Content::Zero)]);
}

#[test]
fn read_errors_just_after_a_trim_and_a_repair_of_one_block_do_not_lose_it() {
    // The second trim is long enough to be a range change.
    for trim in [8..9, 8..14] {
        let mut driver = fail_reads_after_changes([CREATE_SNAPSHOT, Mutation::Trim(trim)]);
        for _ in 0..2 {
            assert_eq!(driver.read_view(View::Snapshot(SNAPSHOT), 8..9), [get_content(8)]);
            assert_eq!(driver.read_blocks(8..9), [Some(Content::Zero)]);
            driver = cut_power_after_sync(driver, &mut SmallRng::seed_from_u64(0));
        }
        assert_eq!(scan_until_final(&mut driver).lost_ranges, []);
        check_space_returns(&mut driver);
    }
}

/// Open: see `journal/bugs/index-read-error-becomes-loss.md`.
#[test]
#[should_panic(expected = "block 8 stays lost")]
fn repair_during_the_read_errors_of_a_checkpoint_is_not_lost() {
    let mut driver = open_indexed(0);
    driver.apply_mutations([CREATE_SNAPSHOT]);
    let build_repair = |block| {
        let version =
            (VersionKey { block, generation: Generation(0) }, BlockRun::Data(get_block(block)));
        StoreRequest::Repair {
            tag: TAG,
            token: FIRST_TOKEN,
            ranges: Vec::new(),
            versions: vec![version],
        }
    };
    // The checkpoint of the first repair must read the page, and retries that during the second.
    driver.send_request(build_repair(10)).unwrap();
    driver.is_failing = is_second_page_read;
    driver.store.handle_request(driver.now, StoreRequest::Checkpoint { tag: TAG });
    driver.complete_requests();
    driver.send_request(build_repair(8)).unwrap();
    driver.wait_until_idle();
    driver.is_failing = |_| false;
    let blocks = driver.read_view(View::Snapshot(SNAPSHOT), 8..9);
    assert_eq!(blocks, [get_content(8)], "block 8 stays lost");
}

/// Any repair, also one that adds or removes a version, meets read errors, and so do the restorations.
#[test]
fn random_read_errors_after_repairs_lose_only_trimmed_or_removed_blocks() {
    let seed_count =
        std::env::var("PIPEVOL_STORE_SEEDS").map_or(80, |count| count.parse().unwrap());
    // In seed 3267, a retained `Zero` version is no longer canonical at its restoration.
    for seed in (0..seed_count).chain([3267]) {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut driver = Driver::open(MemoryDisk::default(), choose_options(random)).unwrap();
        let (mut workload, mut model) =
            (Workload::new(SmallRng::from_rng(random)), Model::default());
        let (mut zeroed_ranges, mut repaired_blocks) = (Vec::new(), BTreeSet::new());
        let mut mutate =
            |driver: &mut Driver, model: &mut Model, zeroed_ranges: &mut Vec<_>, count| {
                for _ in 0..count {
                    let mutation = match workload.random.random_ratio(1, 8) {
                        true => Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(SnapshotId(
                            1000 + model.state.position.sequence.0,
                        ))),
                        false => workload.choose_mutation(),
                    };
                    if let Mutation::Trim(range) = &mutation {
                        zeroed_ranges.push(range.clone());
                    }
                    apply_mutation(driver, model, mutation);
                }
            };
        mutate(&mut driver, &mut model, &mut zeroed_ranges, random.random_range(5..60));
        let token = scan_until_final(&mut driver).token.unwrap();
        let keys =
            Vec::from_iter(model.versions.keys().copied().filter(|_| random.random_ratio(1, 6)));
        let versions = keys.into_iter().take(6).map(|mut key| {
            if random.random_ratio(1, 3) {
                key.generation = Generation(random.random_range(0..=model.state.catalog.head.0));
            }
            let run = match random.random_range(0..8) {
                0 => BlockRun::Absent(1),
                1 => BlockRun::Zero(1),
                _ => BlockRun::Data(get_block(random.random())),
            };
            zeroed_ranges
                .extend((!matches!(run, BlockRun::Data(_))).then_some(key.block..key.block + 1));
            repaired_blocks.insert(key.block);
            (key, run)
        });
        let repair = StoreRequest::Repair {
            tag: TAG,
            token,
            ranges: Vec::new(),
            versions: versions.collect(),
        };
        model.apply_request(&repair);
        driver.send_request(repair).unwrap();
        driver.is_failing = is_bad_page_read;
        for _ in 0..3 {
            add_bad_pages(&driver, random);
            driver = cut_power_after_sync(driver, random);
            mutate(&mut driver, &mut model, &mut zeroed_ranges, random.random_range(0..8));
            check_reads(&mut driver, &model, true);
            if random.random() {
                (0..random.random_range(0..600)).for_each(|_| _ = driver.run_step());
                driver = cut_power_after_sync(driver, random);
            }
            scan_until_final(&mut driver);
            BAD_PAGES.take();
            // These reads start a restoration, whose checkpoint meets the next errors.
            check_reads(&mut driver, &model, true);
            (0..random.random_range(0..300)).for_each(|_| _ = driver.run_step());
        }
        check_reads(&mut driver, &model, true);
        let scan = scan_until_final(&mut driver);
        let lost_blocks =
            BTreeSet::from_iter(scan.lost_ranges.iter().flat_map(|range| range.blocks.clone()));
        repaired_blocks.retain(|block| zeroed_ranges.iter().any(|range| range.contains(block)));
        assert!(lost_blocks.is_subset(&repaired_blocks), "{lost_blocks:?}");
        let is_intact = |entry: &ScanEntry| !lost_blocks.contains(&entry.key.block);
        let expected = Vec::from_iter(model.list_entries(&ALL_BLOCKS).filter(is_intact));
        assert_eq!(Vec::from_iter(scan.entries.into_iter().filter(is_intact)), expected);
        check_space_returns(&mut driver);
    }
}

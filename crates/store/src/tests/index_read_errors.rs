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
                    let mutation = workload.choose_mutation();
                    model.apply_mutation(&mutation);
                    driver.apply_mutations([mutation]);
                    // A full memtable waits for the checkpoint's retries.
                    while driver.store.get_progress().held != model.state.position {
                        assert!(driver.fire_timeout());
                        driver.complete_requests();
                    }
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
    let mut driver = open_indexed(0);
    driver.apply_mutations([CREATE_SNAPSHOT]);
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

/// See `journal/bugs/index-read-error-becomes-loss.md`.
#[test]
#[should_panic(expected = "block 8 stays lost")]
fn read_errors_just_after_a_repair_lose_no_repaired_block() {
    assert_eq!(
        fail_reads_after_a_repair().read_blocks(8..9),
        [get_content(8)],
        "block 8 stays lost"
    );
}

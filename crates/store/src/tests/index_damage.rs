//! Damaged index objects, and the lost ranges that they leave.

use pipevol_protocol::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::crashes::{build_tuning, check_space_returns, choose_options};
use super::driver::*;
use super::model::Model;
use super::workload::Workload;
use crate::StoreTuning;
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::envelope::Structure;
use crate::memory_disk::MemoryDisk;

pub const BLOCK_COUNT: u64 = 64;
pub const INDEX_FILE: FileId = FileId { kind: FileKind::Index, number: 0 };
pub const SECOND_PAGE_BLOCKS: BlockRange = 8..16;
pub const SECOND_PAGE_BIT: u64 = (4096 + 30) * 8;
pub const SNAPSHOT: SnapshotId = SnapshotId(1);
pub const CREATE_SNAPSHOT: Mutation =
    Mutation::ChangeCatalog(CatalogChange::CreateSnapshot(SNAPSHOT));

/// The index is one run of eight pages, at the start of its file.
pub fn open_indexed(budget_bytes: u64) -> Driver {
    let tuning = StoreTuning { min_memtable_entries: 256, ..build_tuning() };
    let mut driver =
        Driver::open(MemoryDisk::default(), build_options(tuning, budget_bytes)).unwrap();
    driver.apply_mutations((0..BLOCK_COUNT).map(|block| build_write(block, block)));
    driver.wait_until_idle();
    driver
}

fn cut_power(mut driver: Driver, random: &mut SmallRng) -> Driver {
    driver.disk.lose_power(random);
    Driver::open(driver.disk, driver.options).unwrap()
}

fn build_repair(token: RepairToken, key: VersionKey, run: BlockRun) -> StoreRequest {
    StoreRequest::Repair { tag: TAG, token, ranges: Vec::new(), versions: vec![(key, run)] }
}

pub fn is_second_page_read(operation: &DiskOperation) -> bool {
    matches!(*operation, DiskOperation::Read { file: INDEX_FILE, offset, length, .. } if (offset..offset + length as u64).contains(&4096))
}

#[test]
fn a_bad_page_loses_its_range_alone_before_and_after_the_checkpoint_and_in_a_clone() {
    let mut driver = open_indexed(0);
    let mut expected = driver.read_blocks(0..BLOCK_COUNT);
    driver.disk.flip_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT);
    driver.apply_mutations([build_write(9, 99), Mutation::Trim(12..16), CREATE_SNAPSHOT]);
    expected[8..12].fill(Some(Content::Lost));
    expected[12..16].fill(Some(Content::Zero));
    expected[9] = get_content(99);
    let provisional = driver.scan_store().unwrap();
    let range = LostRange { blocks: 8..12, stamp: Sequence(16), ..Default::default() };
    assert_eq!((&provisional.lost_ranges[..], provisional.token), (&[range][..], None));
    driver.wait_until_idle();
    let damage_count = driver.store.get_progress().damage_count;
    driver.send_request(StoreRequest::ClearDamage { damage_count }).unwrap();
    driver
        .send_request(StoreRequest::Clone { tag: TAG, snapshot: SNAPSHOT, volume: VolumeId(2) })
        .unwrap();
    for volume in [KEY.volume, VolumeId(2)] {
        driver.options.key.volume = volume;
        driver = cut_power(driver, &mut SmallRng::seed_from_u64(0));
        assert_eq!(driver.store.get_progress().damage_count, damage_count.max(1));
        let scan = driver.scan_store().unwrap();
        assert_eq!(scan.token, Some(FIRST_TOKEN));
        assert_eq!(FullScan { token: None, ..scan }, provisional);
        assert_eq!(driver.read_blocks(0..BLOCK_COUNT), expected);
    }
}

#[test]
fn a_repair_that_was_planned_before_a_loss_exposes_neither_an_old_version_nor_zeros() {
    let mut driver = open_indexed(0);
    driver.apply_mutations([CREATE_SNAPSHOT]);
    let repair = |token, block| {
        build_repair(
            token,
            VersionKey { block, generation: Generation(0) },
            BlockRun::Data(get_block(block)),
        )
    };
    driver.send_request(repair(FIRST_TOKEN, 8)).unwrap();
    driver.disk.flip_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT);
    assert_eq!(driver.read_blocks(8..11), [Some(Content::Lost); 3]);
    driver.wait_until_idle();
    let token = driver.scan_store().unwrap().token;
    let repaired = [Some(Content::Lost), get_content(9), Some(Content::Zero)];
    for (token, expected) in [(FIRST_TOKEN, [Some(Content::Lost); 3]), (token.unwrap(), repaired)] {
        driver.send_request(repair(token, 9)).unwrap();
        let range = LostRange { blocks: SECOND_PAGE_BLOCKS, ..Default::default() };
        driver
            .send_request(StoreRequest::SetLostRange { tag: TAG, token, range, is_lost: false })
            .unwrap();
        assert_eq!(driver.read_blocks(8..11), expected);
    }
}

#[test]
fn a_scrub_rewrites_a_page_that_is_bad_on_the_device_from_either_cache() {
    for uses_index_cache in [false, true] {
        let mut driver = open_indexed(u64::from(uses_index_cache) << 22);
        let expected = driver.scan_store();
        match uses_index_cache {
            true => driver.disk.flip_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT),
            false => driver.disk.flip_device_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT),
        }
        assert_eq!(driver.scan_store().unwrap().token, None);
        assert_eq!(driver.scan_store(), expected);
        let mut driver = cut_power(driver, &mut SmallRng::seed_from_u64(0));
        assert_eq!((driver.scan_store(), driver.store.get_progress().damage_count), (expected, 1));
    }
}

#[test]
fn a_read_error_loses_a_page_only_if_it_persists_on_a_working_disk() {
    for (is_persistent, is_whole_disk) in [(true, false), (false, false), (true, true)] {
        let mut driver = open_indexed(0);
        driver.is_failing = is_second_page_read;
        assert_eq!(driver.read_blocks(7..9), [get_content(7), None]);
        for _ in 0..50 {
            driver.fire_timeout();
            assert_eq!(driver.scan_store().unwrap().token, None);
        }
        if !is_persistent {
            driver.is_failing = |_| false;
        } else if is_whole_disk {
            driver.is_failing = |operation| matches!(operation, DiskOperation::Read { .. });
        }
        driver.wait_until_idle();
        assert_eq!(driver.take_reply().is_err(), is_whole_disk);
        let mut driver = cut_power(driver, &mut SmallRng::seed_from_u64(0));
        if is_persistent && !is_whole_disk {
            driver.is_failing = is_second_page_read;
        }
        let scan = driver.scan_store().unwrap();
        let expected = (is_persistent && !is_whole_disk).then_some(SECOND_PAGE_BLOCKS);
        assert!(scan.lost_ranges.into_iter().map(|range| range.blocks).eq(expected));
    }
}

#[test]
fn a_bad_delta_page_keeps_the_other_blocks_of_the_base_and_takes_its_stamp() {
    let mut driver = open_indexed(0);
    driver.apply_mutations([build_write(10, 99), build_write(12, 99), CREATE_SNAPSHOT]);
    let (ranges, versions) = (vec![SECOND_PAGE_BLOCKS], Vec::new());
    driver
        .send_request(StoreRequest::Repair { tag: TAG, token: FIRST_TOKEN, ranges, versions })
        .unwrap();
    let delta_offset = driver.disk.read_file(KEY, INDEX_FILE).unwrap().len() as u64 + 4096;
    driver.wait_until_idle();
    driver.disk.flip_bit(KEY, INDEX_FILE, (delta_offset + 30) * 8);
    assert_eq!(
        driver.read_blocks(10..13),
        [Some(Content::Lost), get_content(11), Some(Content::Lost)]
    );
    let expected =
        LostRange { blocks: 10..13, stamp: Sequence(BLOCK_COUNT + 3), ..Default::default() };
    assert_eq!(driver.scan_store().unwrap().lost_ranges, [expected]);
}

#[test]
fn second_damage_in_one_checkpoint_keeps_the_trims_in_the_first_lost_range() {
    let mut driver = open_indexed(0);
    let new_pages_offset = driver.disk.read_file(KEY, INDEX_FILE).unwrap().len();
    driver.apply_mutations([Mutation::Trim(9..10)]);
    driver.disk.flip_bit(KEY, INDEX_FILE, SECOND_PAGE_BIT);
    driver
        .store
        .handle_request(driver.now, StoreRequest::Read { tag: TAG, view: View::Head, range: 8..9 });
    while driver.store.get_progress().damage_count == 0 {
        assert!(driver.run_step());
    }
    // The checkpoint has written the new base, and is about to read it again for its recount.
    let bytes = driver.disk.read_file(KEY, INDEX_FILE).unwrap();
    let mut offsets = (new_pages_offset..bytes.len()).step_by(BLOCK_SIZE);
    let offset =
        offsets.rfind(|offset| Structure::EntryPage.parse_length(&bytes[*offset..]).is_some());
    driver.disk.flip_bit(KEY, INDEX_FILE, (offset.unwrap() as u64 + 30) * 8);
    driver.wait_until_idle();
    assert_eq!(driver.scan_store().unwrap().lost_ranges.len(), 2);
    assert_eq!(driver.read_blocks(8..10), [Some(Content::Lost), Some(Content::Zero)]);
}

#[test]
fn bad_bitmaps_lose_nothing() {
    let mut driver = open_indexed(0);
    let expected = driver.read_blocks(0..BLOCK_COUNT);
    let bytes = driver.disk.read_file(KEY, INDEX_FILE).unwrap();
    for (page, number) in bytes.chunks(BLOCK_SIZE).zip(0..) {
        if Structure::SlotBitmap.parse_length(page).is_some() {
            driver.disk.flip_bit(KEY, INDEX_FILE, (number * 4096 + 12) * 8);
        }
    }
    driver.apply_mutations(
        [Mutation::Trim(0..8)].into_iter().chain((0..8).map(|block| build_write(block, block))),
    );
    driver.wait_until_idle();
    driver.apply_mutations((100..300).map(|block| build_write(block, block)));
    assert_eq!(driver.store.get_progress().damage_count, 1);
    assert_eq!(driver.read_blocks(0..BLOCK_COUNT), expected);
    check_space_returns(&mut driver);
}

fn damage_index(mut driver: Driver, random: &mut SmallRng) -> Driver {
    let Some(&file) = driver.list_files(FileKind::Index).choose(random) else { return driver };
    let page_count = driver.disk.read_file(KEY, file).unwrap().len() / BLOCK_SIZE;
    let offset = (random.random_range(0..page_count.max(1)) * BLOCK_SIZE) as u64;
    match random.random_range(0..20) {
        0 => {
            driver.disk.delete_file(KEY, file);
            // The sync of a deleted file would fail.
            return cut_power(driver, random);
        }
        1 => driver.disk.truncate_file(KEY, file, offset + 9),
        _ => driver.disk.flip_bit(KEY, file, offset * 8 + random.random_range(0..160)),
    }
    driver
}

/// `model` has had no damage. Each read must return its content, or no content.
fn check_reads(driver: &mut Driver, model: &Model) {
    let snapshots = model.state.catalog.snapshots.iter().map(|(id, _)| View::Snapshot(*id));
    for view in [View::Head].into_iter().chain(snapshots) {
        for range in [0..256, 3..4, 5..6] {
            for (block, content) in range.clone().zip(driver.read_view(view, range)) {
                let allowed = [Some(Content::Lost), model.read_block(view, block)];
                assert!(allowed.contains(&content), "block {block} of {view:?} is {content:?}");
            }
        }
    }
}

/// Checks that a version is missing only in a lost range, and that a replica which stopped at the
/// range's stamp has the right content for it. `history` is indexed by sequence.
fn check_lost_ranges(scan: &FullScan, history: &[Model]) {
    let model = &history[history.len() - 1];
    let catalog = &model.state.catalog;
    for block in 0..256 {
        let lost = scan.lost_ranges.iter().find(|range| range.blocks.contains(&block));
        for view in catalog.iter_views() {
            let is_visible = |entry: &ScanEntry| {
                entry.key.block == block && catalog.is_ancestor(entry.key.generation, view)
            };
            let read =
                |model: &Model| model.list_entries(&(block..block + 1)).filter(is_visible).last();
            let stale = lost
                .filter(|range| !catalog.has_ancestor_in(view, range.trimmed_generations.clone()));
            let restored = (scan.entries.iter().copied().rfind(is_visible))
                .or_else(|| read(&history[stale?.stamp.0 as usize]));
            let [restored, expected] = [restored, read(model)]
                .map(|entry| entry.map_or(Content::Zero, |entry| entry.content));
            assert!(
                restored == expected || restored == Content::Lost,
                "block {block} in generation {view}: {lost:?}"
            );
        }
    }
}

#[test]
fn random_damage_never_gives_a_wrong_answer_and_leaks_no_space() {
    let seed_count =
        std::env::var("PIPEVOL_STORE_SEEDS").map_or(40, |count| count.parse().unwrap());
    let mut lost_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut driver = Driver::open(MemoryDisk::default(), choose_options(random)).unwrap();
        let (mut workload, mut model) =
            (Workload::new(SmallRng::from_rng(random)), Model::default());
        let mut history = vec![model.clone()];
        for _ in 0..25 {
            for _ in 0..random.random_range(1..20) {
                let mutation = workload.choose_mutation();
                model.apply_mutation(&mutation);
                history.push(model.clone());
                driver.apply_mutations([mutation]);
            }
            // A read repair, which restores one version and not the others of its block.
            if random.random()
                && let Some(entry) = Vec::from_iter(model.list_entries(&(0..256))).choose(random)
                && let scan = driver.scan_store().unwrap()
                && scan.entries.contains(entry)
                && let Some(value) =
                    (0..509).find(|value| get_content(*value) == Some(entry.content))
                && let Some(token) = scan.token
            {
                driver
                    .send_request(build_repair(token, entry.key, BlockRun::Data(get_block(value))))
                    .unwrap();
            }
            driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
            driver = damage_index(driver, random);
            if random.random() {
                // Power fails during the checkpoint that this scan causes.
                driver = cut_power(driver, random);
                let scan = StoreRequest::Scan {
                    tag: TAG,
                    ranges: vec![ALL_BLOCKS],
                    limit: 999,
                    verifies_data: false,
                    reuse: None,
                };
                driver.store.handle_request(driver.now, scan);
                (0..random.random_range(0..150)).for_each(|_| _ = driver.run_step());
                driver = cut_power(driver, random);
            }
            if random.random() {
                let since = Sequence(random.random_range(0..history.len() as u64));
                let request = StoreRequest::ListChanged { tag: TAG, since, range: ALL_BLOCKS };
                let reply = driver.send_request(request.clone()).unwrap().unwrap();
                assert!(model.allows_reply(&request, &reply), "{request:?} got {reply:?}");
            }
            if random.random() {
                check_reads(&mut driver, &model);
            }
            for _ in 0..random.random_range(0..3) {
                let scan = driver.scan_store().unwrap();
                check_lost_ranges(&scan, &history);
                lost_count += u64::from(!scan.lost_ranges.is_empty());
            }
        }
        check_space_returns(&mut driver);
        assert_eq!(driver.scan_store().unwrap().lost_ranges, []);
    }
    assert!(lost_count > seed_count);
}

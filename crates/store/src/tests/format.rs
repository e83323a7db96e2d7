//! Opens a stored copy of a small store, so that a change of the format cannot go unnoticed.
//! After raising the format version, run this test once with `PIPEVOL_WRITE_FIXTURE=1`.

use std::fmt::Display;
use std::fs;
use std::path::PathBuf;

use pipevol_protocol::CatalogChange::{CompleteIntent, CreateSnapshot, Revert};
use pipevol_protocol::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::driver::*;
use super::model::Model;
use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, FileId};
use crate::envelope::{FORMAT_VERSION, Structure};
use crate::journal::JOURNAL_KEY;
use crate::memory_disk::MemoryDisk;
use crate::superblock::{SUPERBLOCK_FILES, StoreStatus};
use crate::{Result, StoreEvent, StoreOptions, StoreTuning};

const CLONE_KEY: ShardKey = ShardKey { volume: VolumeId(2), ..KEY };

fn get_fixture_directory(name: impl Display) -> PathBuf {
    format!("{}/fixtures/version-{name}", env!("CARGO_MANIFEST_DIR")).into()
}

/// The batches end in a base run, a delta run and the log.
fn list_batches() -> [Vec<Mutation>; 3] {
    let change = Mutation::ChangeCatalog;
    [
        vec![build_write(0, 0), build_write(ALL_BLOCKS.end - 1, 1), Mutation::Trim(5..9)],
        vec![change(CreateSnapshot(SnapshotId(1))), build_write(0, 2)],
        vec![
            Mutation::Trim(0..7),
            change(CreateSnapshot(SnapshotId(2))),
            change(Revert(SnapshotId(1))),
            change(CompleteIntent(IntentId(3))),
            build_write(6, 3),
        ],
    ]
}

/// The other requests that follow a batch.
fn list_requests(batch_index: u64, version: u32) -> Vec<StoreRequest> {
    let (tag, token, mut requests) = (TAG, FIRST_TOKEN, Vec::new());
    if batch_index == 0 {
        let versions =
            vec![(VersionKey { block: 5, generation: Generation(0) }, BlockRun::Lost(4))];
        requests.push(StoreRequest::Repair { tag, token, ranges: Vec::new(), versions });
    }
    if version >= 3 {
        let range = LostRange {
            blocks: 100 + batch_index..200,
            stamp: Sequence(batch_index),
            trimmed_generations: vec![Generation(1)],
            has_read_error: false,
        };
        requests.push(StoreRequest::SetLostRange { tag, token, range, is_lost: true });
        requests
            .push(StoreRequest::SetRecordCopy(EncodedRecordCopy(batch_index.to_string().into())));
    }
    requests
}

fn open_store(disk: MemoryDisk) -> Result<Driver> {
    Driver::open(disk, build_options(StoreTuning::tiny(), 0))
}

fn write_fixture() {
    let mut driver = open_store(MemoryDisk::default()).unwrap();
    for (mutations, index) in list_batches().into_iter().zip(0..) {
        driver.wait_until_idle();
        driver.apply_mutations(mutations);
        for request in list_requests(index, FORMAT_VERSION) {
            driver.send_request(request).unwrap();
        }
    }
    let directory = get_fixture_directory(FORMAT_VERSION);
    fs::create_dir(&directory).unwrap();
    for info in driver.disk.list_files(KEY) {
        let path = directory.join(info.file.to_file_name());
        fs::write(path, driver.disk.read_file(KEY, info.file).unwrap()).unwrap();
    }
}

/// An empty file stands for a hard link to the file of `KEY`.
fn add_fixture(
    disk: &mut MemoryDisk,
    name: impl Display,
    volume: VolumeId,
    edit: impl Fn(FileId, &mut [u8]),
) {
    let creations = fs::read_dir(get_fixture_directory(name)).unwrap().flat_map(|entry| {
        let entry = entry.unwrap();
        let file = FileId::from_file_name(entry.file_name().to_str().unwrap()).unwrap();
        let mut bytes = fs::read(entry.path()).unwrap();
        edit(file, &mut bytes);
        let creation = match bytes.is_empty() {
            true => DiskOperation::Link { file, source: KEY.volume },
            false => DiskOperation::Write { file, offset: 0, buffers: [bytes.into()].into() },
        };
        [creation, DiskOperation::Sync { file }, DiskOperation::SyncDirectory]
    });
    for operation in [DiskOperation::List].into_iter().chain(creations) {
        let request = DiskRequest::new(DiskRequestId(0), volume, operation);
        disk.execute_request(KEY.shard, request).unwrap();
    }
}

fn load_fixture(name: impl Display, edit: impl Fn(FileId, &mut [u8])) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    add_fixture(&mut disk, name, KEY.volume, edit);
    disk
}

fn assert_matches_model(driver: &mut Driver, model: &Model) {
    assert_eq!((&driver.store.get_state(), driver.store.get_fence()), (&model.state, model.fence));
    assert_eq!(driver.store.get_record_copy(), model.record_copy);
    let scan = driver.scan_store().unwrap();
    assert_eq!(scan.entries, Vec::from_iter(model.list_entries(&ALL_BLOCKS)));
    assert_eq!(scan.lost_ranges, model.list_lost_ranges(&[ALL_BLOCKS]));
}

#[test]
fn the_fixture_of_each_version_opens_with_its_contents() {
    if std::env::var_os("PIPEVOL_WRITE_FIXTURE").is_some() {
        write_fixture();
    }
    for version in 2..=FORMAT_VERSION {
        let mut model = Model::default();
        for (mutations, index) in list_batches().into_iter().zip(0..) {
            mutations.iter().for_each(|mutation| model.apply_mutation(mutation));
            assert!(
                list_requests(index, version).iter().all(|request| model.apply_request(request))
            );
        }
        assert_matches_model(&mut open_store(load_fixture(version, |_, _| {})).unwrap(), &model);
    }
}

/// Its manifest has a fence and a lineage of epoch 2, and its log those of epoch 3.
fn build_source_model() -> Model {
    let mut model = Model::default();
    let position = |epoch, sequence| Position { epoch: Epoch(epoch), sequence: Sequence(sequence) };
    model.state.position = position(2, 2000);
    let snapshot = Mutation::ChangeCatalog(CreateSnapshot(SnapshotId(1)));
    for mutation in [build_write(0, 0), build_write(1, 1), snapshot, build_write(1, 2)] {
        model.apply_mutation(&mutation);
    }
    model.state.position = position(3, 3001);
    model.fence = Fence { epoch: Epoch(3), owner: OwnerId(u128::MAX - 5) };
    let marker = RebuildMarker {
        last_complete: position(1, 200),
        cursor: 500,
        earlier_cursors: vec![(600, position(1, 250))],
        first_incomplete_generation: Generation(1),
        has_diverged: true,
    };
    model.state.lineage = Lineage { epoch_ends: vec![position(2, 300)], rebuild: Some(marker) };
    model
}

#[test]
fn version_2_source_and_clone_survive_power_loss_at_each_step_of_their_upgrade() {
    let mut image = load_fixture("2-source", |_, _| {});
    add_fixture(&mut image, "2-clone", CLONE_KEY.volume, |_, _| {});
    let source = build_source_model();
    let mut clone = source.derive_clone(SnapshotId(1));
    clone.state.position = Position { epoch: Epoch(2), sequence: Sequence(2003) };
    clone.fence.epoch = Epoch(2);
    let get_options = |key| StoreOptions { key, ..build_options(StoreTuning::tiny(), 0) };
    for step_count in 0.. {
        let (mut disk, mut is_finished) = (image.clone(), true);
        for key in [KEY, CLONE_KEY] {
            let mut driver = Driver::new(disk, get_options(key));
            is_finished &= !(0..step_count).all(|_| driver.run_step());
            disk = driver.disk;
            disk.lose_power(&mut SmallRng::seed_from_u64(step_count));
            // Release 0.1.0 must refuse a store that may have accepted a request.
            if driver.events.contains(&StoreEvent::Opened) {
                let bytes = disk.read_file(key, SUPERBLOCK_FILES[0]).unwrap();
                assert_eq!(
                    Structure::Superblock.open_envelope(&bytes).unwrap().version,
                    FORMAT_VERSION
                );
            }
        }
        for (key, model) in [(KEY, &source), (CLONE_KEY, &clone)] {
            assert_matches_model(&mut Driver::open(disk.clone(), get_options(key)).unwrap(), model);
        }
        if is_finished {
            break;
        }
    }
}

/// Release 0.2.0 was killed after a flush of blocks 0 to 3 and a write of block 4. Only block 0 is in the
/// store's files. The journal's segment is cut to the frames of the others.
#[test]
fn crashed_version_4_store_keeps_its_journal_entries_through_power_loss_at_each_step_of_its_upgrade()
 {
    let key = ShardKey { volume: VolumeId(0xe290_0f07_9b7c_388a_5b0f_36ea_f1b8_f0d0), ..KEY };
    let options = StoreOptions { key, ..build_options(StoreTuning::tiny(), 0) };
    let mut image = MemoryDisk::default();
    add_fixture(&mut image, "4-crashed", key.volume, |_, _| {});
    add_fixture(&mut image, "4-journal", JOURNAL_KEY.volume, |_, _| {});
    for step_count in 0.. {
        let mut driver = Driver::new(image.clone(), options.clone());
        let is_finished = !(0..step_count).all(|_| driver.run_step());
        driver.disk.lose_power(&mut SmallRng::seed_from_u64(step_count));
        let mut driver = Driver::open(driver.disk, options.clone()).unwrap();
        assert_eq!(driver.read_blocks(0..5), [0, 1, 2, 3, 4].map(get_content));
        assert_eq!(
            (driver.store.is_rolled_back(), driver.store.get_progress().damage_count),
            (false, 0)
        );
        if is_finished {
            break;
        }
    }

    // The markers of version 4 show that flushed records are missing. The kill preceded this store's marker,
    // so another store's is given its key, its incarnation and a position above its superblock's.
    add_fixture(&mut image, "4-journal", JOURNAL_KEY.volume, |_, bytes| {
        let Some(length) = Structure::JournalMarkers.parse_length(bytes) else { return };
        let (covered, checksum) = bytes[..length].split_at_mut(length - 8);
        covered[22..54].copy_from_slice(format!("{:032x}", key.volume.0).as_bytes());
        covered[55..66].copy_from_slice(b"\x11\x0a\x23\xe1\x92\x12\x3d\xe9\x00\xcc\x2a");
        checksum.copy_from_slice(&Checksum::compute(covered).0.to_le_bytes());
    });
    let segment = image.list_files(JOURNAL_KEY).pop().unwrap().file;
    image.delete_file(JOURNAL_KEY, segment);
    let mut driver = Driver::open(image, options).unwrap();
    assert!(driver.store.is_rolled_back());
    assert_ne!(driver.read_blocks(1..2), [get_content(1)]);
}

fn load_with_edited_superblock(version: u32, edit: impl Fn(&mut [u8])) -> MemoryDisk {
    load_fixture(version, |file, bytes| {
        if file == SUPERBLOCK_FILES[0] {
            let length = Structure::Superblock.parse_length(bytes).unwrap();
            let (covered, checksum) = bytes[..length].split_at_mut(length - 8);
            edit(covered);
            checksum.copy_from_slice(&Checksum::compute(covered).0.to_le_bytes());
        }
    })
}

#[test]
fn version_2_store_that_recorded_index_damage_opens_and_asks_for_a_scrub() {
    // The status follows the header, the volume id and the shard.
    let disk =
        load_with_edited_superblock(2, |bytes| bytes[12 + 33 + 1] = StoreStatus::Damaged as u8);
    let mut driver = open_store(open_store(disk).unwrap().disk).unwrap();
    assert_eq!(driver.store.get_progress().damage_count, 1);
    assert_eq!(driver.read_blocks(6..7), [get_content(3)]);
}

#[test]
fn an_unknown_format_version_is_refused_and_never_discarded() {
    let disk = load_with_edited_superblock(FORMAT_VERSION, |bytes| bytes[4] += 1);
    let mut options = build_options(StoreTuning::tiny(), 0);
    options.discards_damaged = true;
    assert_eq!(
        Driver::open(disk, options).err(),
        Some(StoreError::UnknownFormat(FORMAT_VERSION + 1))
    );
}

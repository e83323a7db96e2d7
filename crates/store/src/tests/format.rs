//! Opens a stored copy of a small store, so that a change of the format cannot go unnoticed.
//! After an intended change, run this test once with `PIPEVOL_WRITE_FIXTURE=1`.

use std::fs;
use std::path::Path;

use pipevol_protocol::CatalogChange::{CompleteIntent, CreateSnapshot, Revert};
use pipevol_protocol::*;

use super::driver::*;
use super::model::Model;
use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, FileId};
use crate::envelope::Structure;
use crate::memory_disk::MemoryDisk;
use crate::superblock::SUPERBLOCK_FILE;
use crate::{Result, StoreTuning};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/version-2");

/// The batches end in a base run, a delta run and the log.
fn list_batches() -> [Vec<Mutation>; 3] {
    let change = Mutation::ChangeCatalog;
    [
        vec![build_write(0, 0), build_write(ALL_BLOCKS.end - 1, 1), Mutation::MarkLost(5..9)],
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

fn open_store(disk: MemoryDisk) -> Result<Driver> {
    Driver::open(disk, build_options(StoreTuning::tiny(), 0))
}

fn write_fixture() {
    let mut driver = open_store(MemoryDisk::default()).unwrap();
    for mutations in list_batches() {
        driver.wait_until_idle();
        driver.apply_mutations(mutations);
    }
    fs::remove_dir_all(FIXTURE_DIRECTORY).unwrap();
    fs::create_dir(FIXTURE_DIRECTORY).unwrap();
    for info in driver.disk.list_files(KEY) {
        let path = Path::new(FIXTURE_DIRECTORY).join(info.file.to_file_name());
        fs::write(path, driver.disk.read_file(KEY, info.file).unwrap()).unwrap();
    }
}

fn load_fixture(edit: impl Fn(FileId, &mut [u8])) -> MemoryDisk {
    let writes = fs::read_dir(FIXTURE_DIRECTORY).unwrap().map(|entry| {
        let entry = entry.unwrap();
        let file = FileId::from_file_name(entry.file_name().to_str().unwrap()).unwrap();
        let mut bytes = fs::read(entry.path()).unwrap();
        edit(file, &mut bytes);
        DiskOperation::Write { file, offset: 0, buffers: [bytes.into()].into() }
    });
    let mut disk = MemoryDisk::default();
    for operation in [DiskOperation::List].into_iter().chain(writes) {
        let request = DiskRequest { id: DiskRequestId(0), volume: KEY.volume, operation };
        disk.execute_request(KEY.shard, request).unwrap();
    }
    disk
}

#[test]
fn the_fixture_opens_with_its_contents() {
    if std::env::var_os("PIPEVOL_WRITE_FIXTURE").is_some() {
        write_fixture();
    }
    let mut model = Model::default();
    list_batches().iter().flatten().for_each(|mutation| model.apply_mutation(mutation));
    let mut driver = open_store(load_fixture(|_, _| {})).unwrap();
    assert_eq!(driver.store.get_state(), model.state);
    assert_eq!(driver.scan_all(), Ok(model.list_entries(&ALL_BLOCKS).collect()));
}

#[test]
fn an_unknown_format_version_is_refused_and_never_discarded() {
    let disk = load_fixture(|file, bytes| {
        if file == SUPERBLOCK_FILE {
            let length = Structure::Superblock.parse_length(bytes).unwrap();
            let (covered, checksum) = bytes[..length].split_at_mut(length - 8);
            covered[4] = 3;
            checksum.copy_from_slice(&Checksum::compute(covered).0.to_le_bytes());
        }
    });
    let mut options = build_options(StoreTuning::tiny(), 0);
    options.discards_damaged = true;
    assert_eq!(Driver::open(disk, options).err(), Some(StoreError::UnknownFormat(3)));
}

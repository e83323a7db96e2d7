//! Mutated requests, and mutated metadata whose checksums are all repaired. The store may refuse
//! either, or take it for other contents, but it must keep answering until it reports an error.

use std::collections::BTreeMap;
use std::ops::Range;

use pipevol_fuzz::{Case, run_cases};
use pipevol_protocol::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::driver::*;
use super::model::Model;
use super::workload::Workload;
use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, OpenedEnvelope, Structure, append_value, start_envelope};
use crate::memory_disk::MemoryDisk;
use crate::stored::StoredKey;
use crate::superblock::Superblock;
use crate::{Result, StoreTuning};

const STRUCTURES: [Structure; 6] = [
    Structure::EntryPage,
    Structure::RunDescriptor,
    Structure::SlotBitmap,
    Structure::Manifest,
    Structure::LogRecord,
    Structure::Superblock,
];

#[derive(Clone)]
struct Envelope {
    structure: Structure,
    file: FileId,
    range: Range<usize>,
    payload: Vec<u8>,
    checksum: Checksum,
}

impl Envelope {
    fn parse_at(file: FileId, bytes: &[u8], offset: usize) -> Option<Self> {
        STRUCTURES.into_iter().find_map(|structure| {
            let range = offset..offset + structure.parse_length(&bytes[offset..])?;
            let OpenedEnvelope { payload, checksum, .. } =
                structure.open_envelope(&bytes[offset..]).ok()?;
            Some(Self { structure, file, range, payload: payload.into(), checksum })
        })
    }

    /// Also updates the checksum.
    fn encode_bytes(&mut self) -> Vec<u8> {
        let mut bytes = start_envelope(HEADER_BYTES);
        bytes.extend(&self.payload);
        self.checksum = self.structure.seal_envelope(&mut bytes);
        bytes
    }
}

/// A store whose process was killed, and its envelopes in the order of their files and offsets.
#[derive(Clone)]
struct Image {
    disk: MemoryDisk,
    envelopes: Vec<Envelope>,
}

impl Image {
    fn generate(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut driver = open_store(MemoryDisk::default()).unwrap();
        send_requests(&mut driver, random, 60, Some).unwrap();
        let (disk, mut envelopes) = (driver.disk, Vec::new());
        for info in disk.list_files(KEY) {
            let (bytes, mut offset) = (disk.read_file(KEY, info.file).unwrap(), 0);
            while offset < bytes.len() {
                let envelope = Envelope::parse_at(info.file, &bytes, offset);
                let next_page = (offset + 1).next_multiple_of(BLOCK_SIZE);
                offset = envelope.as_ref().map_or(next_page, |envelope| envelope.range.end);
                envelopes.extend(envelope);
            }
        }
        Self { disk, envelopes }
    }

    fn mutate_structure(mut self, case: &mut Case, structures: &[Structure]) -> MemoryDisk {
        let candidates: Vec<_> = (0..self.envelopes.len())
            .filter(|index| structures.contains(&self.envelopes[*index].structure))
            .collect();
        let index = *candidates.choose(&mut case.random).unwrap();
        case.mutate_bytes(&mut self.envelopes[index].payload);
        let mut encodings = BTreeMap::new();
        self.repair_references(index, &mut encodings);
        // A record that changes its length moves the later ones.
        for (index, bytes) in encodings.into_iter().rev() {
            self.write_envelope(index, bytes);
        }
        self.disk
    }

    /// Encodes envelope `index`, and then each envelope that holds its old checksum.
    fn repair_references(&mut self, index: usize, encodings: &mut BTreeMap<usize, Vec<u8>>) {
        let envelope = &mut self.envelopes[index];
        let old_checksum = envelope.checksum.0.to_le_bytes();
        let bytes = envelope.encode_bytes();
        let new_checksum = envelope.checksum.0.to_le_bytes();
        let manifest_bytes = (envelope.structure == Structure::Manifest).then_some(bytes.len());
        encodings.insert(index, bytes);
        for referrer in (0..self.envelopes.len()).filter(|_| old_checksum != new_checksum) {
            let payload = &mut self.envelopes[referrer].payload;
            if let Some(offset) = payload.array_windows().position(|bytes| *bytes == old_checksum) {
                payload[offset..][..new_checksum.len()].copy_from_slice(&new_checksum);
                manifest_bytes.into_iter().for_each(|size| set_manifest_size(payload, size));
                self.repair_references(referrer, encodings);
            }
        }
    }

    fn write_envelope(&mut self, index: usize, mut bytes: Vec<u8>) {
        let Envelope { file, ref range, .. } = self.envelopes[index];
        if file.kind == FileKind::Log {
            bytes.extend(&self.disk.read_file(KEY, file).unwrap()[range.end..]);
        }
        let (offset, buffers) = (range.start as u64, [bytes.into()].into());
        let operation = DiskOperation::Write { file, offset, buffers };
        let request = DiskRequest::new(DiskRequestId(0), KEY.volume, operation);
        self.disk.execute_request(KEY.shard, request).unwrap();
    }
}

fn set_manifest_size(superblock_payload: &mut Vec<u8>, size_bytes: usize) {
    let mut fields: (StoredKey, Superblock) = postcard::from_bytes(superblock_payload).unwrap();
    fields.1.manifest.as_mut().unwrap().size_bytes = size_bytes as u64;
    superblock_payload.clear();
    append_value(superblock_payload, &fields);
}

fn open_store(disk: MemoryDisk) -> Result<Driver> {
    let tuning = StoreTuning::tiny();
    let mut driver = Driver::new(disk, build_options(tuning, 1 << 20));
    // A real disk allocates the whole length of a read, however short the file is.
    driver.is_stalled = |operation| match operation {
        DiskOperation::Read { length, .. } if *length > 64 << 20 => panic!("reads {length} bytes"),
        _ => false,
    };
    driver.take_reply().map(|_| driver)
}

/// `edit_request` may replace or drop each valid request.
fn send_requests(
    driver: &mut Driver,
    random: &mut SmallRng,
    request_count: u64,
    mut edit_request: impl FnMut(StoreRequest) -> Option<StoreRequest>,
) -> Result<()> {
    let mut workload = Workload::new(SmallRng::from_rng(random));
    for tag in (0..request_count).map(Tag) {
        let model = Model { state: driver.store.get_state(), ..Model::default() };
        // The store does not interpret the epoch, but the workload increments it.
        if model.state.position.epoch < Epoch(u64::MAX)
            && let Some(request) = edit_request(workload.generate_request(&model, tag))
        {
            driver.send_request(request)?;
        }
    }
    Ok(())
}

/// Reads the whole index, and lets the store merge it and release space.
fn exercise_store(mut driver: Driver, random: &mut SmallRng) -> Result<()> {
    driver.scan_all()?;
    send_requests(&mut driver, random, 12, Some)?;
    driver.wait_until_idle();
    driver.take_reply()?;
    driver.scan_all().map(drop)
}

fn run_store_cases(expected_outcomes: &str, run_case: impl Fn(&mut Case, Image) -> Result<()>) {
    let images: Vec<_> = (0..24).map(Image::generate).collect();
    run_cases(200, expected_outcomes, |case| {
        let image = images.choose(&mut case.random).unwrap().clone();
        match run_case(case, image) {
            Ok(()) => case.record_outcome("Served"),
            Err(error) => case.record_outcome(error),
        }
    });
}

fn check_mutated_structures(structures: &[Structure]) {
    run_store_cases("Served Damaged Malformed", |case, image| {
        let disk = image.mutate_structure(case, structures);
        let result = open_store(disk).and_then(|driver| exercise_store(driver, &mut case.random));
        // The store decodes a payload only after its checksum has passed.
        if result.as_ref().is_err_and(|error| error.to_string().contains("is malformed")) {
            case.record_outcome("Malformed");
        }
        result
    });
}

#[test]
fn mutated_superblock_is_contained() {
    check_mutated_structures(&[Structure::Superblock]);
}

#[test]
fn mutated_manifest_is_contained() {
    check_mutated_structures(&[Structure::Manifest]);
}

#[test]
fn mutated_log_record_is_contained() {
    check_mutated_structures(&[Structure::LogRecord]);
}

#[test]
fn mutated_index_object_is_contained() {
    run_store_cases("Served Lost", |case, image| {
        let structures = [Structure::EntryPage, Structure::RunDescriptor, Structure::SlotBitmap];
        let mut driver = open_store(image.mutate_structure(case, &structures)).unwrap();
        if driver.scan_store().unwrap().token.is_none() {
            case.record_outcome("Lost");
        }
        let result = exercise_store(driver, &mut case.random);
        assert!(!matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
        result
    });
}

/// Returns `None` if the frame decoder would refuse the result.
fn mutate_request(case: &mut Case, request: StoreRequest) -> Option<StoreRequest> {
    let mut bytes = postcard::to_stdvec(&request).unwrap();
    case.mutate_bytes(&mut bytes);
    let mut request = Request::Store(postcard::from_bytes(&bytes).ok()?);
    request.visit_data(|data| data.bytes = vec![0; data.checksums.len() * BLOCK_SIZE].into());
    if let Request::Store(request) = request { Some(request) } else { None }
}

#[test]
fn mutated_store_request_is_contained() {
    run_store_cases("Served InvalidRequest", |case, image| {
        let random = &mut SmallRng::seed_from_u64(case.random.random());
        let mut driver = open_store(image.disk).unwrap();
        let result = send_requests(&mut driver, random, 8, |request| mutate_request(case, request));
        // Recovery must accept whatever a request was allowed to store.
        let reopened = open_store(driver.disk).unwrap();
        let result = result.and(exercise_store(reopened, random));
        assert!(!matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
        result
    });
}

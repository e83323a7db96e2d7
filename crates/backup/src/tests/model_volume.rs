//! A volume with snapshots, in which a block is the number of the write that last changed it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use pipevol_protocol::{
    BLOCK_SIZE, ChangedRange, Diff, Extent, Operation, OperationError, OperationResult, Output,
    SnapshotId, SnapshotIdentity, VolumeId,
};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::{BLOCK_BYTES, SnapshotDescription, VolumeClient};

/// For each block that is not zero, the write that it has.
pub type Contents = BTreeMap<u64, u64>;

/// A listing ends after this many ranges, as that of a store does.
const MAX_RANGE_COUNT: usize = 50;
/// A write with this number stores zeros.
pub const ZERO_WRITE: u64 = 0;
/// The data of a write is incompressible in this many bytes at the start of each block.
pub const RANDOM_BYTES: usize = 256;

fn generate_block(block: u64, write: u64) -> Vec<u8> {
    let mut data = vec![0; BLOCK_SIZE];
    if write != ZERO_WRITE {
        SmallRng::seed_from_u64(block << 32 ^ write).fill_bytes(&mut data[..RANDOM_BYTES]);
        data[BLOCK_SIZE - 8..].copy_from_slice(&write.to_le_bytes());
    }
    data
}

struct Snapshot {
    identity: SnapshotIdentity,
    block_count: u64,
    blocks: Contents,
}

#[derive(Default)]
struct State {
    block_count: u64,
    head: Contents,
    snapshots: BTreeMap<SnapshotId, Snapshot>,
    last_number: u64,
    /// The reads that succeed before one times out.
    remaining_read_count: Option<u64>,
}

impl State {
    fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

#[derive(Clone)]
pub struct ModelVolume(Arc<Mutex<State>>);

impl ModelVolume {
    pub fn new(block_count: u64) -> Self {
        Self(Arc::new(Mutex::new(State { block_count, ..State::default() })))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn get_block_count(&self) -> u64 {
        self.lock().block_count
    }

    pub fn add_blocks(&self, count: u64) {
        self.lock().block_count += count;
    }

    pub fn write_blocks(&self, blocks: impl IntoIterator<Item = u64>) {
        let mut state = self.lock();
        let write = state.allocate_number();
        state.head.extend(blocks.into_iter().map(|block| (block, write)));
    }

    pub fn write_zeros(&self, blocks: Range<u64>) {
        self.lock().head.extend(blocks.map(|block| (block, ZERO_WRITE)));
    }

    pub fn trim_blocks(&self, blocks: Range<u64>) {
        self.lock().head.retain(|block, _| !blocks.contains(block));
    }

    pub fn fail_after_reads(&self, count: Option<u64>) {
        self.lock().remaining_read_count = count;
    }

    pub fn create_snapshot(&self) -> SnapshotId {
        let id = SnapshotId(self.lock().allocate_number());
        self.replace_snapshot(id);
        id
    }

    /// Gives `id` the contents of the head and a new identity, as a salvage can.
    pub fn replace_snapshot(&self, id: SnapshotId) {
        let state = &mut *self.lock();
        let identity = SnapshotIdentity(state.allocate_number().into());
        state.snapshots.insert(
            id,
            Snapshot { identity, block_count: state.block_count, blocks: state.head.clone() },
        );
    }

    pub fn delete_snapshot(&self, id: SnapshotId) {
        self.lock().snapshots.remove(&id);
    }

    pub fn revert_to_snapshot(&self, id: SnapshotId) {
        let state = &mut *self.lock();
        state.head = state.snapshots[&id].blocks.clone();
    }

    pub fn list_snapshots(&self) -> Vec<SnapshotId> {
        self.lock().snapshots.keys().copied().collect()
    }

    pub fn find_snapshot(&self, identity: SnapshotIdentity) -> Option<SnapshotId> {
        self.lock()
            .snapshots
            .iter()
            .find(|(_, other)| other.identity == identity)
            .map(|(id, _)| *id)
    }

    pub fn get_contents(&self, id: SnapshotId) -> Contents {
        let blocks = self.lock().snapshots[&id].blocks.clone();
        blocks.into_iter().filter(|(_, write)| *write != ZERO_WRITE).collect()
    }

    /// Also returns the identities of all snapshots, newest first.
    pub fn describe_snapshot(
        &self,
        id: SnapshotId,
    ) -> (SnapshotDescription, Vec<SnapshotIdentity>) {
        let snapshots = &self.lock().snapshots;
        let description = SnapshotDescription {
            is_encrypted: false,
            schedule: None,
            volume_id: VolumeId(1),
            volume: "db".into(),
            snapshot: format!("s{id}"),
            identity: snapshots[&id].identity,
            size_bytes: snapshots[&id].block_count * BLOCK_BYTES,
            created_at_ms: id.0,
        };
        (description, snapshots.values().rev().map(|snapshot| snapshot.identity).collect())
    }

    /// The client fails once its snapshot, or any other, has been replaced. A salvage ends every job.
    pub fn connect_client(&self, identity: SnapshotIdentity) -> SnapshotClient {
        let identities =
            self.lock().snapshots.iter().map(|(id, snapshot)| (*id, snapshot.identity)).collect();
        SnapshotClient { volume: self.clone(), identity, identities }
    }
}

pub struct SnapshotClient {
    volume: ModelVolume,
    identity: SnapshotIdentity,
    identities: BTreeMap<SnapshotId, SnapshotIdentity>,
}

impl VolumeClient for SnapshotClient {
    async fn execute_operation(&self, operation: Operation) -> OperationResult {
        let State { snapshots, remaining_read_count, .. } = &mut *self.volume.lock();
        let snapshot = snapshots.values().find(|snapshot| snapshot.identity == self.identity);
        let Snapshot { blocks, block_count, .. } = snapshot.ok_or(OperationError::DataLost)?;
        let to_blocks = |offset: u64, length: u64| {
            assert!(length > 0 && offset + length <= block_count * BLOCK_BYTES);
            offset / BLOCK_BYTES..(offset + length) / BLOCK_BYTES
        };
        Ok(match operation {
            Operation::Read { offset, length } => {
                assert!(length <= 1 << 20);
                if let Some(count) = remaining_read_count {
                    *count = count.checked_sub(1).ok_or(OperationError::TimedOut)?;
                }
                let read_block = |block| {
                    generate_block(block, blocks.get(&block).copied().unwrap_or(ZERO_WRITE))
                };
                Output::Data(
                    to_blocks(offset, length).map(|block| read_block(block).into()).collect(),
                )
            }
            Operation::BlockStatus { mut offset, length } => {
                let diff = compare_contents(&Contents::new(), blocks, to_blocks(offset, length));
                let mut extents = Vec::new();
                let ends = diff
                    .ranges
                    .iter()
                    .flat_map(|range| [(range.offset, false), (range.get_end(), true)]);
                for (end, is_allocated) in ends.chain([(diff.end, false)]) {
                    extents.extend(
                        (end > offset).then_some(Extent { length: end - offset, is_allocated }),
                    );
                    offset = end;
                }
                Output::Extents(extents)
            }
            Operation::Diff { offset, length, base, .. } => {
                let old = snapshots.get(&base).ok_or(OperationError::AbsentSnapshot)?;
                if self.identities.get(&base) != Some(&old.identity) {
                    return Err(OperationError::Revoked);
                }
                Output::Diff(
                    compare_contents(&old.blocks, blocks, to_blocks(offset, length)).into(),
                )
            }
            operation => panic!("a backup sent {operation:?}"),
        })
    }
}

fn compare_contents(old: &Contents, new: &Contents, range: Range<u64>) -> Diff {
    let list_changed = |first: &Contents, second: &Contents| {
        let changed =
            first.range(range.clone()).filter(|(block, write)| second.get(block) != Some(write));
        Vec::from_iter(changed.map(|(block, _)| *block).take(MAX_RANGE_COUNT + 1))
    };
    let mut blocks = [list_changed(old, new), list_changed(new, old)].concat();
    blocks.sort_unstable();
    blocks.dedup();
    let end = blocks.get(MAX_RANGE_COUNT).copied().unwrap_or(range.end) * BLOCK_BYTES;
    let build_range = |block: &u64| ChangedRange {
        offset: block * BLOCK_BYTES,
        length: BLOCK_BYTES,
        is_zero: !new.contains_key(block),
    };
    Diff {
        ranges: blocks.iter().take(MAX_RANGE_COUNT).map(build_range).collect(),
        end,
        allocation: None,
    }
}

/// Checks each block that it receives, byte for byte, against the write that the block names.
#[derive(Default)]
pub struct RestoredVolume {
    /// The flushed blocks, and those that a crash would lose.
    contents: Mutex<[Contents; 2]>,
}

impl RestoredVolume {
    pub fn get_flushed_contents(&self) -> Contents {
        self.contents.lock().unwrap()[0].clone()
    }

    pub fn lose_unflushed_writes(&self) {
        self.contents.lock().unwrap()[1].clear();
    }
}

impl VolumeClient for RestoredVolume {
    async fn execute_operation(&self, operation: Operation) -> OperationResult {
        let [flushed, unflushed] = &mut *self.contents.lock().unwrap();
        match operation {
            Operation::Write { offset, data, .. } => {
                assert!(data.len() <= 1 << 20);
                for (block, data) in (offset / BLOCK_BYTES..).zip(data.chunks(BLOCK_SIZE)) {
                    let write = u64::from_le_bytes(*data.last_chunk().unwrap());
                    assert!(
                        data == generate_block(block, write),
                        "block {block} has foreign bytes"
                    );
                    unflushed.insert(block, write);
                }
            }
            Operation::Flush => flushed.append(unflushed),
            operation => panic!("a restore sent {operation:?}"),
        }
        Ok(Output::Done)
    }
}

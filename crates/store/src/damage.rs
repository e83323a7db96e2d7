//! What queries have found wrong with the index, until a checkpoint has dealt with it.
//!
//! A query that cannot read an index object treats the object's range as lost, for its own answer only.
//! The next checkpoint reads the object again and rewrites its partition. Only a checkpoint records a
//! loss. After a read error it keeps the means to undo that: see [`crate::index::retained`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, Checksum, RepairToken};

use crate::Result;
use crate::context::Context;
use crate::directory::{ReadResult, ReadSource, build_io_error};
use crate::disk::DiskError;
use crate::index::Block;
use crate::log::record::LogOperation;
use crate::superblock::SUPERBLOCK_FILES;

/// A sector is bad after this many more failed reads, each of which follows a successful read of the
/// superblock. Random errors, at any rate, pass that test less than once in a million times.
pub const READ_RETRY_COUNT: usize = 10;
const MAX_INTACT_COPY_COUNT: usize = 256;

/// The parts of the index that the next checkpoint rewrites.
#[derive(Default)]
pub struct Suspects {
    /// One block of each partition.
    pub blocks: BTreeSet<Block>,
    pub has_bitmap: bool,
}

#[derive(Default)]
pub struct DamageTracker {
    pub suspects: Suspects,
    /// An object has failed verification, and the damage count does not include it yet.
    pub has_uncounted_damage: bool,
    /// A query has read retained runs, or has found them corrupt.
    pub needs_restoration: bool,
    /// The cached payloads of objects that are bad on the device, by checksum.
    intact_copies: BTreeMap<u64, Bytes>,
    token: RepairToken,
    /// A loss is in the log, and the index that has the damaged object is still the current one.
    has_uncommitted_loss: bool,
}

impl DamageTracker {
    pub fn needs_checkpoint(&self) -> bool {
        !self.suspects.blocks.is_empty() || self.suspects.has_bitmap
    }

    pub fn keep_intact_copy(&mut self, checksum: Checksum, payload: Bytes) {
        if self.intact_copies.len() < MAX_INTACT_COPY_COUNT {
            self.intact_copies.insert(checksum.0, payload);
        }
    }

    pub fn get_intact_copy(&self, checksum: Checksum) -> Option<Bytes> {
        self.intact_copies.get(&checksum.0).cloned()
    }

    /// Whether some object may be intact only in memory.
    pub fn has_pending_rewrite(&self) -> bool {
        !self.intact_copies.is_empty()
    }

    pub fn get_token(&self) -> Option<RepairToken> {
        (!self.has_uncommitted_loss).then_some(self.token)
    }

    pub fn invalidate_repairs(&mut self) {
        self.token = self.token.successor();
    }

    pub fn record_loss(&mut self) {
        self.invalidate_repairs();
        (self.has_uncommitted_loss, self.has_uncounted_damage) = (true, true);
    }

    pub fn finish_checkpoint(&mut self) {
        self.has_uncommitted_loss = false;
        if !self.needs_checkpoint() {
            self.intact_copies.clear();
        }
    }
}

pub fn increment_damage_count(context: &Context) {
    let count = context.contents.borrow().damage.count.saturating_add(1);
    context.execute_operation(&LogOperation::SetDamageCount(count));
}

/// Fails the store unless the device returns its superblock. Nothing is given up while a whole disk
/// is failing or absent, because it may return.
pub async fn probe_disk(context: &Context) -> Result<()> {
    let mut error = DiskError::NotFound;
    for file in SUPERBLOCK_FILES {
        match context.directory().start_read(file, 0, BLOCK_SIZE, ReadSource::Device).await {
            Ok(bytes) if bytes.is_empty() => {}
            Ok(_) => return Ok(()),
            // A second attempt would let random errors pass for a bad sector.
            Err(cause) => {
                error = cause;
                break;
            }
        }
    }
    Err(build_io_error("read superblock", &error))
}

/// Waits for `interval_count` retry intervals after a read has failed with `error`. Fails the store
/// unless a bad sector can explain the error.
pub async fn prepare_read_retry(
    context: &Context,
    error: &DiskError,
    interval_count: usize,
) -> Result<()> {
    if *error != DiskError::Device {
        return Err(build_io_error("read", error));
    }
    for _ in 0..interval_count {
        context.scheduler.wait_for_retry().await;
    }
    probe_disk(context).await
}

/// Repeats a read that failed. A sector that was being written when the power failed can stay
/// unreadable, and then gives `None`.
pub async fn retry_read<T>(
    context: &Context,
    mut result: ReadResult<T>,
    read_again: impl AsyncFn() -> ReadResult<T>,
) -> Result<Option<T>> {
    for _ in 0..READ_RETRY_COUNT {
        let Err(error) = &result else { break };
        prepare_read_retry(context, error, 1).await?;
        result = read_again().await;
    }
    Ok(result.ok())
}

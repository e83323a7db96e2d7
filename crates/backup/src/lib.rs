//! Incremental backups of snapshots in an object store. `docs/backup-format.md` describes the objects.
//!
//! A volume is divided into *regions*. A region's blocks are stored in *packs*, and its *index* names the pack of
//! each block. A backup's *table* names one index for each region, and shares the unchanged ones with its base.
//! An index has no offsets, so a pack can be replaced by a subset of its blocks while others read it.
//!
//! The object store must replace an object atomically, and create one only if it is absent on request. Reads and
//! listings must reflect every completed write.
//!
//! Transfers compress and encrypt on the runtime that polls them, so run them with [`spawn_transfer`].

mod buffers;
mod catalog;
mod collection;
mod download;
mod envelope;
mod error;
mod keys;
mod pack;
mod region;
mod repository;
mod runtime;
mod target;
#[cfg(test)]
mod tests;
mod upload;
mod volume;

pub use catalog::{BackupRecord, BackupSummary, SnapshotDescription};
pub use collection::CollectionReport;
pub use download::{RestoreProgress, VerificationReport};
pub use error::{BackupError, Result};
pub use repository::Repository;
pub use runtime::{Transfer, spawn_transfer};
pub use upload::{BackupProgress, TransferTotals};
pub use volume::VolumeClient;

const BLOCK_BYTES: u64 = pipevol_protocol::BLOCK_SIZE as u64;
/// The packs that a verification or a deletion has in memory.
const CONCURRENT_PACK_COUNT: usize = 8;
/// The same for a backup or a restore, whose packs spend half of their time on the volume's side.
const JOB_PACK_COUNT: usize = 2 * CONCURRENT_PACK_COUNT;
/// The requests for small objects that one operation has outstanding.
const CONCURRENT_REQUEST_COUNT: usize = 16;

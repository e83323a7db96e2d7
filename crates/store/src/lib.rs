//! On-disk layout of one replica shard, without I/O. `docs/format.md` describes the files.
//!
//! A write passes through `store`, `validation`, `admission` (which takes slots from
//! `space::slots`), `contents`, `log` and the disk's `staging` ring. Later, `log::writeback` copies it to
//! the store's files, `log::commit` makes it durable in the disk's `journal`, and `checkpoint` moves it into
//! the `index`.

mod admission;
mod cache;
mod checkpoint;
mod clone;
mod concurrent_syncs;
mod consistency;
mod contents;
mod context;
mod damage;
mod data;
mod directory;
pub mod disk;
mod envelope;
mod index;
mod inspection;
pub mod journal;
mod listing;
mod log;
mod maintenance;
mod manifest;
pub mod memory_disk;
mod metadata_check;
mod pacing;
mod query;
mod recovery;
mod restoration;
mod run_list;
mod scheduler;
mod shared_reads;
mod slot;
mod space;
pub mod staging;
mod store;
mod stored;
mod superblock;
mod tasks;
#[cfg(test)]
mod tests;
mod timers;
mod tuning;
mod validation;

pub use cache::IndexCache;
pub use envelope::FORMAT_VERSION;
pub use inspection::{Inspection, InspectionStep};
pub use pacing::MaintenanceBudget;
pub use space::budget::{SpaceBudget, SpaceMeasurement};
pub use store::{Store, StoreEvent, StoreOptions};
pub use superblock::WitnessId;
pub use tuning::StoreTuning;

type Result<T> = std::result::Result<T, pipevol_protocol::StoreError>;

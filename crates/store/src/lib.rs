//! On-disk layout of one replica shard, without I/O. `docs/format.md` describes the files.
//!
//! A write passes through `store`, `validation`, `admission` (which takes slots from
//! `space::slots`), `tables` and `log::writer`. Later, `checkpoint` moves it into the `index`.

mod admission;
mod cache;
mod checkpoint;
mod clone;
mod consistency;
mod context;
mod data;
mod directory;
pub mod disk;
mod envelope;
mod index;
mod listing;
mod log;
mod maintenance;
mod manifest;
pub mod memory_disk;
mod pacing;
mod query;
mod recovery;
mod scheduler;
mod slot;
mod space;
mod store;
mod superblock;
mod tables;
mod tasks;
#[cfg(test)]
mod tests;
mod timers;
mod tuning;
mod validation;

pub use cache::IndexCache;
pub use store::{Store, StoreEvent, StoreOptions};
pub use tuning::{FreeSpaceStrategy, StoreTuning};

type Result<T> = std::result::Result<T, pipevol_protocol::StoreError>;

//! On-disk layout of one replica shard, without I/O.

pub mod disk;
pub mod memory_disk;
mod store;

pub use store::*;

//! Tests of the whole store on a [`crate::memory_disk::MemoryDisk`], in virtual time.

mod crashes;
mod driver;
mod model;
mod workload;

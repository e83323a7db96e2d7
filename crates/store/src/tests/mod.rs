//! Tests of the whole store on a [`crate::memory_disk::MemoryDisk`], in virtual time.

mod bounds;
mod crashes;
mod damage;
mod driver;
mod format;
mod fuzz;
mod index_damage;
mod index_read_errors;
mod journal;
mod lost_files;
mod model;
mod requests;
mod shared_reads;
mod staging;
mod workload;

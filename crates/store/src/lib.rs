//! On-disk layout of one replica shard, without I/O.

pub mod disk;

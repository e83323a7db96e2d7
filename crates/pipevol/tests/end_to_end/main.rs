//! Tests of the `pipevol` binary on real processes, with real clients.
//!
//! The clusters keep their data in `TMPDIR`, so `TMPDIR=/dev/shm` runs the same tests on tmpfs.

mod abandoned_writes;
mod advice;
mod bench;
mod clients;
mod commands;
mod compatibility;
mod copied_metadata;
mod copies;
mod daemons;
mod damage;
mod deployment;
mod disk_ownership;
mod disks;
mod documented_proxy;
mod export_names;
mod fairness;
mod fleet;
mod harness;
mod host_mounts;
mod integrity;
mod journal;
mod listeners;
mod local_cluster;
mod managers;
mod monitoring;
mod nbd;
mod node_files;
mod overload;
mod rebuild;
mod recovery;
mod replaced_attach;
mod replica_faults;
mod rollback;
mod security;
mod small_requests;
mod snapshots;
mod soak;
mod space;
mod stage_latency;
mod takeover;
mod timeouts;
mod upgrade;
mod verification;
mod vhost_user;

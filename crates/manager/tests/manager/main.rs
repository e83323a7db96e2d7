//! Tests of the rules with simulated nodes, and of the daemon on both metadata stores.

mod agent;
mod capacity;
mod controller_moves;
mod copies;
mod daemon;
mod deletion_orders;
mod disk_origins;
mod disks;
mod enforcement;
mod etcd_cluster;
mod export_upgrades;
mod failed_exports;
mod fleet;
mod interrupted_snapshots;
mod joins;
mod maintenance;
mod metadata_damage;
mod metadata_store;
mod random_faults;
mod recovery;
mod recovery_evidence;
mod repair;
mod scale;
mod unlisted_controllers;
mod versions;
mod volume_commands;

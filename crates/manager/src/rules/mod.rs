//! The decisions of the leading manager, without I/O.
//!
//! [`Manager`] receives every input and passes it to a rule. Each part of the state has one owner, which
//! is a type with private fields, and the rules that change that part are in the owner's module:
//!
//! | Module | Owns |
//! |---|---|
//! | `nodes` | Nodes, credentials, sessions and disks |
//! | `volumes` | Volume records, memberships, exports and snapshots |
//! | `placement` | The order of disks and controller nodes by load |
//! | `repair` | The repair queue, rebuild admissions, grace periods and space reservations |
//! | `slowness` | The marks of slow disks and nodes, and the limit on slow evictions |
//! | `images` | Which volumes hold and share each base, and the replicas that await a seed |
//! | `tombstones` | The orders to delete stores |
//! | `recovery` | The nodes' evidence, and the volumes in recovery mode |
//! | `growth` | How fast the disks fill |
//! | `projects` | Projects, quotas and tokens |
//! | `feature_gate` | The feature level, which holds back what an older node would drop or misread |
//!
//! These owners call each other, and are the fields of `Cluster`. A feature that builds on them, such as
//! `queries` or `backups`, is a field of [`Manager`] instead, so that no rule of theirs can depend on it.

mod assignments;
mod backups;
mod cluster;
mod command_results;
mod commands;
mod descriptions;
mod encryption;
mod event_log;
mod feature_gate;
mod growth;
mod images;
mod manager;
mod migration;
mod nodes;
mod overview;
mod placement;
mod projects;
mod queries;
mod records;
mod recovery;
mod repair;
mod schedules;
mod slowness;
mod snapshot_groups;
mod stages;
mod stop_check;
mod term;
mod tombstones;
mod validation;
mod volumes;
mod warm_up;
mod write_queue;

pub use self::backups::{BackupOrigin, BackupPlan, RequestOrigin};
pub use self::commands::{
    Command, DiskAction, NodeAction, Operation, Outcome, ScheduleAction, SnapshotAction,
    VolumeAction,
};
pub use self::descriptions::Page;
pub use self::feature_gate::FEATURE_LEVEL_KEY;
pub use self::images::ImageAction;
pub use self::manager::Manager;
pub use self::nodes::SessionId;
pub use self::projects::{ProjectAction, TokenAction};
pub use self::records::{
    DecodeError, Records, build_recovery_writes, contains_volumes, prepare_restored_records,
};
pub use self::schedules::{ScheduledTask, select_expired_backups};
pub use self::term::ManagerOptions;
pub use self::write_queue::{MAX_BATCH_BYTES, MAX_BATCH_WRITES, WriteBatch, Writes, split_writes};

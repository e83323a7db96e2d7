//! Backup targets, and the jobs that controller nodes run on them.
//!
//! The targets hold the backups, so the metadata has no record of one. The server reads and writes the targets, and
//! these rules decide which job may run.

mod entry_points;
mod jobs;
mod requests;
mod targets;

use std::collections::BTreeMap;

use pipevol_protocol::JobId;

pub(super) use self::jobs::JobRecord;
pub use self::requests::{BackupOrigin, BackupPlan, RequestOrigin};
pub(super) use self::targets::TargetRecord;

#[derive(Default)]
pub struct Backups {
    targets: BTreeMap<String, TargetRecord>,
    jobs: BTreeMap<JobId, JobRecord>,
}

impl Backups {
    pub(super) fn load_target(&mut self, record: TargetRecord) {
        self.targets.insert(record.info.name.clone(), record);
    }

    pub(super) fn load_job(&mut self, record: JobRecord) {
        self.jobs.insert(record.info.id, record);
    }
}

//! Schedules, which take snapshots or backups of labelled volumes.
//!
//! A *run* has one *task* for each volume, or one for all if they are a group. The record lists the unfinished runs, but
//! not their tasks. A new leader derives those again, and each step of a task finds what an earlier attempt has done.
//! The server executes the tasks, because some steps access a backup target.

mod calendar;
mod commands;
mod entry_points;
mod retention;
mod runs;
mod tasks;

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::{RunResult, ScheduleSpec, get_project};
use pipevol_protocol::VolumeId;
use serde::{Deserialize, Serialize};

pub use self::retention::select_expired_backups;
use self::runs::Run;
pub use self::tasks::ScheduledTask;
use super::cluster::Cluster;
use super::records::{CreationOrder, StoredRecord};

#[derive(Serialize, Deserialize)]
pub(super) struct ScheduleRecord {
    spec: ScheduleSpec,
    creation_order: CreationOrder,
    /// Unix time. Each run that was due until then has started, or was reported as missed.
    scheduled_until_ms: u64,
    /// The unfinished runs, oldest first.
    runs: Vec<Run>,
    last_run: Option<RunResult>,
    last_manual_run: Option<RunResult>,
}

impl StoredRecord for ScheduleRecord {
    fn get_key(&self) -> String {
        format!("schedules/{}", self.spec.name)
    }
}

#[derive(Default)]
pub struct Schedules {
    records: BTreeMap<String, ScheduleRecord>,
    /// The volumes that have a running task of the named schedule.
    busy_volumes: BTreeSet<(String, VolumeId)>,
}

impl Schedules {
    pub(super) fn load_record(&mut self, record: ScheduleRecord) {
        self.records.insert(record.spec.name.clone(), record);
    }
}

/// In the order of their names.
fn select_volumes(cluster: &Cluster, spec: &ScheduleSpec) -> Vec<VolumeId> {
    let is_selected = |id: &VolumeId| {
        let record = &cluster.volumes[id].record;
        let labels = &record.labels;
        get_project(&record.name) == get_project(&spec.name)
            && spec.selector.iter().all(|(key, value)| labels.get(key) == Some(value))
    };
    cluster.volumes.get_ids_by_name().values().copied().filter(is_selected).collect()
}

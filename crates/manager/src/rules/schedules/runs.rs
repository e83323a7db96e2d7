//! Starts the runs that are due, spreads their tasks over time, and reports their results.

use std::collections::BTreeSet;
use std::time::Instant;

use pipevol_api::{EventKind, RunResult, ScheduleSpec};
use pipevol_protocol::{Checksum, VolumeId};
use serde::{Deserialize, Serialize};

use super::calendar::{Calendar, format_time};
use super::{ScheduleRecord, ScheduledTask, Schedules, select_volumes};
use crate::rules::cluster::Cluster;

/// The tasks of a run start within this time, and within half of the time until the next run.
const MAX_SPREAD_MS: u64 = 15 * 60_000;
/// The volumes that have a running task, of all schedules together.
const MAX_BUSY_VOLUME_COUNT: usize = 1024;
const MAX_REASON_LENGTH: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(super) struct Run {
    /// Unix time, as is `deadline_ms`.
    due_at_ms: u64,
    /// A task that has not started by then is missed. A manual run has none, and is not spread.
    deadline_ms: Option<u64>,
    /// Absent until the run is first polled in this term.
    #[serde(skip)]
    progress: Option<Progress>,
    /// An earlier term has started the run.
    #[serde(skip, default = "get_true")]
    is_resumed: bool,
}

fn get_true() -> bool {
    true
}

struct WaitingTask {
    volumes: Vec<VolumeId>,
    start_at_ms: u64,
    deadline_ms: Option<u64>,
}

struct Progress {
    waiting_tasks: Vec<WaitingTask>,
    running_count: usize,
    result: RunResult,
}

impl Run {
    pub fn new(due_at_ms: u64, deadline_ms: Option<u64>) -> Self {
        Self { due_at_ms, deadline_ms, progress: None, is_resumed: false }
    }

    pub fn is_manual(&self) -> bool {
        self.deadline_ms.is_none()
    }

    pub fn format_snapshot_name(&self, spec: &ScheduleSpec) -> String {
        let suffix = if self.is_manual() { "-manual" } else { "" };
        format!(
            "{}-{}{suffix}",
            pipevol_api::split_full_name(&spec.name).1,
            format_time(self.due_at_ms)
        )
    }

    fn has_running_task(&self) -> bool {
        self.progress.as_ref().is_some_and(|progress| progress.running_count > 0)
    }

    fn plan_tasks(&self, cluster: &Cluster, spec: &ScheduleSpec) -> Progress {
        let volumes = select_volumes(cluster, spec);
        let interval_ms = self.deadline_ms.map_or(0, |deadline_ms| deadline_ms - self.due_at_ms);
        let spread_ms = (interval_ms / 2).clamp(1, MAX_SPREAD_MS);
        let snapshot = self.format_snapshot_name(spec);
        let mut progress = Progress {
            waiting_tasks: Vec::new(),
            running_count: 0,
            result: RunResult { snapshot, due_at_ms: self.due_at_ms, ..Default::default() },
        };
        for volumes in volumes.chunks(if spec.is_group { volumes.len().max(1) } else { 1 }) {
            // A volume keeps its offset, so its runs are one interval apart.
            let offset_ms =
                Checksum::compute(format!("{} {}", spec.name, volumes[0]).as_bytes()).0 % spread_ms;
            let mut task = WaitingTask {
                volumes: volumes.into(),
                start_at_ms: if self.is_manual() { 0 } else { self.due_at_ms + offset_ms },
                deadline_ms: self.deadline_ms,
            };
            // An earlier leader may have started the task in time, and a later run may have followed it.
            let mut snapshots = cluster.volumes[&volumes[0]].record.snapshots.iter();
            match snapshots.rfind(|snapshot| snapshot.schedule.as_ref() == Some(&spec.name)) {
                Some(newest) if newest.name == progress.result.snapshot => task.deadline_ms = None,
                Some(newest)
                    if self.is_resumed
                        && newest.created_at_ms >= self.deadline_ms.unwrap_or(u64::MAX) =>
                {
                    progress.result.completed_count += volumes.len();
                    continue;
                }
                _ => {}
            }
            progress.waiting_tasks.push(task);
        }
        progress
    }

    fn start_tasks(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        spec: &ScheduleSpec,
        busy_volumes: &mut BTreeSet<(String, VolumeId)>,
    ) -> Vec<ScheduledTask> {
        let (mut started, time_ms) = (Vec::new(), cluster.term.get_unix_time_ms(now));
        let mut progress = self.progress.take().unwrap_or_else(|| self.plan_tasks(cluster, spec));
        let get_key = |id: &VolumeId| (spec.name.clone(), *id);
        for mut task in std::mem::take(&mut progress.waiting_tasks) {
            task.volumes.retain(|id| cluster.volumes.contains_key(id));
            if task.volumes.is_empty() {
                continue;
            }
            if task.deadline_ms.is_some_and(|deadline_ms| deadline_ms <= time_ms) {
                let cause = "it did not start before the next run was due, because an earlier one was unfinished or \
                    no manager was leading";
                progress.record_failure(cluster, now, &spec.name, &task.volumes, cause.into());
            } else if task.start_at_ms <= time_ms
                && busy_volumes.len() < MAX_BUSY_VOLUME_COUNT
                && !task.volumes.iter().any(|id| busy_volumes.contains(&get_key(id)))
            {
                busy_volumes.extend(task.volumes.iter().map(get_key));
                progress.running_count += 1;
                started.push(ScheduledTask::new(
                    cluster,
                    spec,
                    &progress.result.snapshot,
                    task.volumes,
                ));
            } else {
                progress.waiting_tasks.push(task);
            }
        }
        self.progress = Some(progress);
        started
    }
}

impl Progress {
    /// Only the first failure of a run is an event, because an outage of a target fails thousands of tasks.
    fn record_failure(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        schedule: &str,
        volumes: &[VolumeId],
        mut cause: String,
    ) {
        self.result.failed_count += volumes.len();
        if self.result.reason.is_none() {
            cause.truncate(cause.floor_char_boundary(MAX_REASON_LENGTH));
            let name = cluster.volumes.find_record(volumes[0]).map(|record| &record.name);
            let reason = format!("volume {}: {cause}", name.unwrap_or(&volumes[0].to_string()));
            let message = format!(
                "run {} of schedule {schedule} has failed for {reason}",
                self.result.snapshot
            );
            cluster.write_queue.start_group();
            cluster.record_event(
                now,
                EventKind::ScheduleRunFailed,
                Some(volumes[0]),
                None,
                message,
            );
            self.result.reason = Some(reason);
        }
    }
}

impl ScheduleRecord {
    /// Of several runs that are due, only the latest starts.
    fn start_due_run(&mut self, cluster: &mut Cluster, now: Instant) -> Option<()> {
        let (calendar, time_ms) =
            (Calendar::parse(&self.spec.cron).ok()?, cluster.term.get_unix_time_ms(now));
        // A clock that was once ahead must not suspend the schedule.
        self.scheduled_until_ms = self.scheduled_until_ms.min(time_ms);
        self.runs
            .retain(|run| run.due_at_ms <= time_ms || run.is_manual() || run.has_running_task());
        let first_ms = calendar
            .find_next_time(self.scheduled_until_ms)
            .filter(|first_ms| *first_ms <= time_ms)?;
        let due_at_ms = calendar.find_latest_time(time_ms)?;
        cluster.write_queue.start_group();
        if first_ms < due_at_ms {
            let message = format!(
                "schedule {} has missed its runs from {} until {}, because no manager was leading or the clock has changed",
                self.spec.name,
                format_time(first_ms),
                format_time(due_at_ms)
            );
            cluster.record_event(now, EventKind::ScheduleRunFailed, None, None, message);
        }
        self.scheduled_until_ms = due_at_ms;
        if !self.runs.iter().any(|run| run.due_at_ms == due_at_ms && !run.is_manual()) {
            self.runs.push(Run::new(
                due_at_ms,
                Some(calendar.find_next_time(due_at_ms).unwrap_or(u64::MAX)),
            ));
        }
        cluster.write_queue.put_record(self);
        Some(())
    }

    fn end_finished_runs(&mut self, cluster: &mut Cluster) {
        let is_finished = |run: &mut Run| {
            run.progress.as_ref().is_some_and(|progress| {
                progress.waiting_tasks.is_empty() && progress.running_count == 0
            })
        };
        for run in Vec::from_iter(self.runs.extract_if(.., is_finished)) {
            self.last_run = run.progress.as_ref().map(|progress| progress.result.clone());
            if run.is_manual() {
                self.last_manual_run.clone_from(&self.last_run);
            }
            cluster.write_queue.start_group();
            cluster.write_queue.put_record(self);
        }
    }

    pub(super) fn has_run(&self, snapshot: &str) -> bool {
        self.runs
            .iter()
            .filter_map(|run| run.progress.as_ref())
            .any(|progress| progress.result.snapshot == snapshot)
    }
}

impl Schedules {
    /// Returns the tasks that start now. Answer each with [`Self::finish_task`].
    pub fn poll_tasks(&mut self, cluster: &mut Cluster, now: Instant) -> Vec<ScheduledTask> {
        let mut tasks = Vec::new();
        for record in self.records.values_mut() {
            record.start_due_run(cluster, now);
            for run in &mut record.runs {
                tasks.extend(run.start_tasks(cluster, now, &record.spec, &mut self.busy_volumes));
            }
            record.end_finished_runs(cluster);
        }
        tasks
    }

    pub fn finish_task(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        task: &ScheduledTask,
        result: Result<(), String>,
    ) {
        for id in &task.volumes {
            self.busy_volumes.remove(&(task.schedule.clone(), *id));
        }
        let Some(record) = self.records.get_mut(&task.schedule) else { return };
        let mut runs = record.runs.iter_mut().filter_map(|run| run.progress.as_mut());
        let Some(progress) = runs.find(|progress| {
            progress.result.snapshot == task.get_snapshot_name() && progress.running_count > 0
        }) else {
            return;
        };
        progress.running_count -= 1;
        match result {
            Ok(()) => progress.result.completed_count += task.volumes.len(),
            Err(cause) => {
                progress.record_failure(cluster, now, &task.schedule, &task.volumes, cause)
            }
        }
        record.end_finished_runs(cluster);
    }
}

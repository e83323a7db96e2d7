//! The calls of the server. A task runs [`Manager::start_task_snapshots`], waits for [`Manager::get_task_snapshots`],
//! backs them up if it has a target, and then deletes what has expired.

use std::time::Instant;

use pipevol_api::{ApiError, ScheduleInfo, SnapshotInfo};
use pipevol_backup::BackupSummary;

use super::ScheduledTask;
use crate::rules::Manager;

impl Manager {
    pub fn list_schedules(&self) -> Vec<ScheduleInfo> {
        self.schedules.list_schedules(&self.cluster)
    }

    /// Call it at least once a second after the warm-up, and answer each task with [`Self::finish_task`].
    pub fn poll_tasks(&mut self, now: Instant) -> Vec<ScheduledTask> {
        self.schedules.poll_tasks(&mut self.cluster, now)
    }

    pub fn start_task_snapshots(
        &mut self,
        now: Instant,
        task: &ScheduledTask,
    ) -> Result<(), ApiError> {
        task.start_snapshots(&mut self.cluster, &mut self.snapshot_groups, now)
    }

    pub fn get_task_snapshots(&self, task: &ScheduledTask) -> Result<Vec<SnapshotInfo>, ApiError> {
        self.snapshot_groups.get_outcome(&self.cluster, &task.members)
    }

    pub fn discard_task_snapshots(
        &mut self,
        now: Instant,
        task: &ScheduledTask,
    ) -> Result<(), ApiError> {
        task.discard_snapshots(&mut self.cluster, &self.backups, now)
    }

    pub fn get_keep_count(
        &self,
        now: Instant,
        task: &ScheduledTask,
    ) -> Result<Option<usize>, ApiError> {
        self.schedules.get_keep_count(&self.cluster, now, task)
    }

    pub fn delete_expired_snapshots(
        &mut self,
        now: Instant,
        task: &ScheduledTask,
        stored_backups: &[BackupSummary],
    ) -> Result<(), ApiError> {
        self.schedules.delete_expired_snapshots(
            &mut self.cluster,
            &self.backups,
            now,
            task,
            stored_backups,
        )
    }

    pub fn finish_task(&mut self, now: Instant, task: &ScheduledTask, result: Result<(), String>) {
        self.schedules.finish_task(&mut self.cluster, now, task, result)
    }
}

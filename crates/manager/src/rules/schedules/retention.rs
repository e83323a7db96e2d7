//! Decides which backups of a schedule expire.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::BackupState;
use pipevol_backup::BackupSummary;
use pipevol_protocol::BackupId;

use super::ScheduledTask;

/// `backups` are all those of the task's volumes, listed after its own were complete.
///
/// A run counts only if it has a complete backup of every volume of the task, so partial runs never displace a whole one.
/// A run with a later time than the task's neither counts nor expires, because a clock may have been ahead.
pub fn select_expired_backups(
    task: &ScheduledTask,
    keep_count: usize,
    backups: &[BackupSummary],
) -> Vec<BackupId> {
    let scheduled = Vec::from_iter(backups.iter().filter_map(|backup| {
        let source = &backup.record.as_ref()?.source;
        (source.schedule.as_ref() == Some(&task.schedule)).then_some((backup, source))
    }));
    let complete = scheduled.iter().filter(|(backup, ..)| backup.state == BackupState::Complete);
    let mut runs = BTreeMap::<_, BTreeSet<_>>::new();
    for (_, source) in complete {
        runs.entry((source.created_at_ms, &*source.snapshot)).or_default().insert(source.volume_id);
    }
    let whole_runs =
        runs.iter().filter(|(_, volumes)| task.volumes.iter().all(|id| volumes.contains(id)));
    let mut kept_runs = whole_runs
        .map(|(run, _)| *run)
        .rev()
        .skip_while(|(_, snapshot)| *snapshot != task.get_snapshot_name());
    let Some((oldest_kept_ms, _)) = kept_runs.nth(keep_count - 1) else { return Vec::new() };
    let expired = scheduled.iter().filter(|(_, source)| source.created_at_ms < oldest_kept_ms);
    expired.map(|(backup, ..)| backup.id).collect()
}

#[cfg(test)]
mod tests {
    use pipevol_api::GroupMember;
    use pipevol_backup::{BackupRecord, SnapshotDescription};
    use pipevol_protocol::VolumeId;

    use super::*;

    /// Its id is ten times `run`, plus `volume`.
    fn build_backup(
        schedule: Option<&str>,
        run: u64,
        volume: u128,
        state: BackupState,
    ) -> BackupSummary {
        let id = BackupId(u128::from(run) * 10 + volume);
        let source = SnapshotDescription {
            volume_id: VolumeId(volume),
            snapshot: format!("run-{run}"),
            created_at_ms: run,
            schedule: schedule.map(String::from),
            ..Default::default()
        };
        BackupSummary {
            id,
            state,
            record: Some(BackupRecord { id, source, base: None }),
            totals: Default::default(),
        }
    }

    fn list_expired_ids(run: u64, keep_count: usize, backups: &[BackupSummary]) -> Vec<u128> {
        let members = vec![GroupMember { volume: "db".into(), snapshot: format!("run-{run}") }];
        let task = ScheduledTask {
            schedule: "daily".into(),
            target: None,
            volumes: vec![VolumeId(1), VolumeId(2)],
            members,
        };
        select_expired_backups(&task, keep_count, backups).iter().map(|id| id.0).collect()
    }

    fn build_whole_runs(runs: &[u64]) -> Vec<BackupSummary> {
        let build_run = |&run| {
            [1, 2].map(|volume| build_backup(Some("daily"), run, volume, BackupState::Complete))
        };
        runs.iter().flat_map(build_run).collect()
    }

    #[test]
    fn partial_runs_do_not_count_and_expire_with_older_ones() {
        let mut backups = build_whole_runs(&[1, 3, 6]);
        for (run, state) in
            [(2, BackupState::Incomplete), (4, BackupState::Incomplete), (5, BackupState::Damaged)]
        {
            backups.push(build_backup(Some("daily"), run, 1, BackupState::Complete));
            backups.push(build_backup(Some("daily"), run, 2, state));
        }
        // A repeated backup of one volume does not replace the other's.
        backups.push(build_backup(Some("daily"), 4, 1, BackupState::Complete));
        assert_eq!(list_expired_ids(6, 2, &backups), [11, 12, 21, 22]);
        assert!(list_expired_ids(6, 3, &backups).is_empty());
        assert!(list_expired_ids(5, 1, &backups).is_empty());
    }

    #[test]
    fn later_runs_and_other_backups_neither_count_nor_expire() {
        let mut backups = build_whole_runs(&[3, 4, 5, 8, 9]);
        backups.push(build_backup(None, 1, 1, BackupState::Complete));
        backups.push(build_backup(Some("weekly"), 2, 1, BackupState::Complete));
        assert_eq!(list_expired_ids(5, 2, &backups), [31, 32]);
    }
}

//! Creates, lists, starts and deletes schedules.

use std::time::Instant;

use pipevol_api::{
    ApiError, ErrorCode, MAX_NAME_LENGTH, ScheduleInfo, ScheduleSpec, format_labels, get_project,
    split_full_name, validate_full_name, validate_labels,
};
use pipevol_protocol::{FeatureLevel, MAX_SNAPSHOT_COUNT};

use super::calendar::Calendar;
use super::runs::Run;
use super::{ScheduleRecord, Schedules, select_volumes};
use crate::rules::backups::Backups;
use crate::rules::cluster::Cluster;
use crate::rules::commands::{Outcome, ScheduleAction};
use crate::rules::feature_gate::require_feature_level;
use crate::rules::volumes::get_creation_order;

const MAX_SCHEDULE_COUNT: usize = 256;
/// The name of a snapshot adds the time of its run.
const MAX_SCHEDULE_NAME_LENGTH: usize = MAX_NAME_LENGTH - "-20270110-023000-manual".len();
/// A run creates its snapshot before it deletes one.
const MAX_KEEP_COUNT: u32 = MAX_SNAPSHOT_COUNT as u32 - 1;

impl Schedules {
    pub fn execute_action(
        &mut self,
        cluster: &mut Cluster,
        backups: &Backups,
        now: Instant,
        name: &str,
        action: &ScheduleAction,
    ) -> Result<(), ApiError> {
        let time_ms = cluster.term.get_unix_time_ms(now);
        match action {
            ScheduleAction::Create(spec) => {
                self.validate_spec(cluster, backups, time_ms, spec)?;
                self.load_record(ScheduleRecord {
                    spec: spec.clone(),
                    scheduled_until_ms: time_ms,
                    runs: Vec::new(),
                    last_run: None,
                    last_manual_run: None,
                    creation_order: get_creation_order(&cluster.term, &cluster.write_queue),
                });
            }
            ScheduleAction::Run => {
                let run = self.find_record(name)?.plan_manual_run(cluster, time_ms)?;
                self.records.entry(name.into()).and_modify(|record| record.runs.push(run));
            }
            ScheduleAction::Delete => {
                cluster.write_queue.delete_record(self.find_record(name)?);
                self.records.remove(name);
                return Ok(());
            }
        }
        cluster.write_queue.put_record(&self.records[name]);
        Ok(())
    }

    pub fn get_outcome(
        &self,
        cluster: &Cluster,
        name: &str,
        action: &ScheduleAction,
    ) -> Result<Outcome, ApiError> {
        match action {
            ScheduleAction::Create(_) => {
                Ok(Outcome::Schedule(self.find_record(name)?.describe_schedule(cluster).into()))
            }
            ScheduleAction::Run => {
                let record = self.find_record(name)?;
                record.require_no_manual_run()?;
                let result = record.last_manual_run.clone().ok_or_else(|| {
                    ErrorCode::FailedPrecondition
                        .with_message(format!("schedule {name} was replaced during its run"))
                })?;
                match &result.reason {
                    None => Ok(Outcome::Run(result)),
                    Some(reason) => Err(ErrorCode::FailedPrecondition.with_message(format!(
                        "the run of schedule {name} has failed for {} of {} volumes: {reason}",
                        result.failed_count,
                        result.failed_count + result.completed_count
                    ))),
                }
            }
            ScheduleAction::Delete => Ok(Outcome::Done),
        }
    }

    pub fn list_schedules(&self, cluster: &Cluster) -> Vec<ScheduleInfo> {
        self.records.values().map(|record| record.describe_schedule(cluster)).collect()
    }

    pub fn count_project_schedules(&self, project: &str) -> usize {
        self.records.keys().filter(|name| get_project(name) == project).count()
    }

    pub fn require_unused_target(&self, target: &str) -> Result<(), ApiError> {
        let mut specs = self.records.values().map(|record| &record.spec);
        specs.find(|spec| spec.target.as_deref() == Some(target)).map_or(Ok(()), |spec| {
            Err(ErrorCode::FailedPrecondition.with_message(format!(
                "schedule {0} uses backup target {target}; run `pipevol schedule delete {0}` first",
                spec.name
            )))
        })
    }

    fn find_record(&self, name: &str) -> Result<&ScheduleRecord, ApiError> {
        self.records.get(name).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "schedule {name:?} does not exist; see `pipevol schedule list`"
            ))
        })
    }

    fn validate_spec(
        &self,
        cluster: &Cluster,
        backups: &Backups,
        time_ms: u64,
        ScheduleSpec { name, selector, cron, keep_count, target, .. }: &ScheduleSpec,
    ) -> Result<(), ApiError> {
        validate_full_name("schedule", name)?;
        validate_labels(selector)?;
        let calendar = Calendar::parse(cron)?;
        require_feature_level(cluster, FeatureLevel::V6, "create a schedule")?;
        target.iter().try_for_each(|target| backups.get_target_spec(cluster, target).map(drop))?;
        let (project, local_name) = split_full_name(name);
        cluster.projects.require_project(project)?;
        let problem = if local_name.len() > MAX_SCHEDULE_NAME_LENGTH {
            format!(
                "the name of a schedule may have {MAX_SCHEDULE_NAME_LENGTH} characters, not {}",
                local_name.len()
            )
        } else if selector.is_empty() {
            "the selector needs at least one label".into()
        } else if !(1..=MAX_KEEP_COUNT).contains(keep_count) {
            format!("the count to keep must be from 1 to {MAX_KEEP_COUNT}, not {keep_count}")
        } else if calendar.find_next_time(time_ms).is_none() {
            format!("the cron expression {cron:?} matches no date")
        } else if self.records.contains_key(name) {
            return Err(ErrorCode::AlreadyExists.with_message(format!(
                "schedule {name} already exists; to change it, delete it and create it again"
            )));
        } else if self.count_project_schedules(project) >= MAX_SCHEDULE_COUNT {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "project {project} has the maximum of {MAX_SCHEDULE_COUNT} schedules"
            )));
        } else {
            return Ok(());
        };
        Err(ErrorCode::InvalidArgument.with_message(problem))
    }
}

impl ScheduleRecord {
    fn describe_schedule(&self, cluster: &Cluster) -> ScheduleInfo {
        let calendar = Calendar::parse(&self.spec.cron).ok();
        ScheduleInfo {
            spec: self.spec.clone(),
            volume_count: select_volumes(cluster, &self.spec).len(),
            next_run_at_ms: calendar
                .and_then(|calendar| calendar.find_next_time(self.scheduled_until_ms)),
            is_running: !self.runs.is_empty(),
            last_run: self.last_run.clone(),
        }
    }

    fn require_no_manual_run(&self) -> Result<(), ApiError> {
        match self.runs.iter().any(Run::is_manual) {
            true => {
                Err(ErrorCode::Pending
                    .with_message(format!("schedule {} is running", self.spec.name)))
            }
            false => Ok(()),
        }
    }

    fn plan_manual_run(&self, cluster: &Cluster, time_ms: u64) -> Result<Run, ApiError> {
        self.require_no_manual_run()?;
        let volumes = select_volumes(cluster, &self.spec);
        if volumes.is_empty() {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "no volume has the labels {}; add them with `pipevol volume set NAME --label KEY=VALUE`",
                format_labels(&self.spec.selector)
            )));
        }
        // A second run with the same snapshot name would take the snapshots of the first for its own.
        let run = Run::new(time_ms, None);
        let name = run.format_snapshot_name(&self.spec);
        let mut snapshots = volumes.iter().flat_map(|id| &cluster.volumes[id].record.snapshots);
        if snapshots.any(|snapshot| snapshot.name == name) {
            return Err(ErrorCode::Pending.with_message("the schedule has just run"));
        }
        Ok(run)
    }
}

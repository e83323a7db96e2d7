//! Labels of volumes, and the schedules that select volumes by them.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, validate_name};

const MAX_LABEL_COUNT: usize = 32;

/// Each key and value follows the rules for names.
pub type Labels = BTreeMap<String, String>;

pub fn validate_labels(labels: &Labels) -> Result<(), ApiError> {
    if labels.len() > MAX_LABEL_COUNT {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "at most {MAX_LABEL_COUNT} labels are allowed, not {}",
            labels.len()
        )));
    }
    labels.iter().try_for_each(|(key, value)| {
        validate_name("label", key).and(validate_name("label value", value))
    })
}

/// Gives `KEY=VALUE,KEY=VALUE`.
pub fn format_labels(labels: &Labels) -> String {
    Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}"))).join(",")
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduleSpec {
    pub name: String,
    /// A run takes each volume that has all of these labels.
    pub selector: Labels,
    /// A cron expression in UTC, with five fields, or six if the first is the second.
    pub cron: String,
    /// The snapshots to keep of each volume, or the backups if there is a `target`.
    pub keep_count: u32,
    /// All volumes are one snapshot group.
    #[serde(default)]
    pub is_group: bool,
    pub target: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ScheduleInfo {
    #[serde(flatten)]
    pub spec: ScheduleSpec,
    /// The volumes that the selector matches now.
    pub volume_count: usize,
    /// Unix time.
    pub next_run_at_ms: Option<u64>,
    pub is_running: bool,
    /// The run that has ended last.
    pub last_run: Option<RunResult>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RunResult {
    /// The name of the run's snapshots.
    pub snapshot: String,
    /// Unix time at which the run was due.
    pub due_at_ms: u64,
    pub completed_count: usize,
    /// The volumes whose run has failed or was missed.
    pub failed_count: usize,
    /// The cause of the first failure.
    pub reason: Option<String>,
}

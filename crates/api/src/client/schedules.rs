//! The calls for schedules.

use std::time::Duration;

use reqwest::Method;

use crate::*;

impl Client {
    pub async fn create_schedule(&self, spec: &ScheduleSpec) -> Result<ScheduleInfo, ApiError> {
        self.send_json(Method::POST, "schedules", spec).await
    }

    pub async fn list_schedules(&self) -> Result<Vec<ScheduleInfo>, ApiError> {
        self.send_empty(Method::GET, "schedules").await
    }

    /// Runs the schedule now, and waits for as long as that takes. It fails if any volume does.
    pub async fn run_schedule(&self, schedule: &str) -> Result<RunResult, ApiError> {
        let path = format_schedule_path(schedule, "/run")?;
        self.clone().with_completion_timeout(Duration::MAX).send_empty(Method::POST, &path).await
    }

    /// Keeps its snapshots and backups.
    pub async fn delete_schedule(&self, schedule: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_schedule_path(schedule, "")?).await
    }
}

fn format_schedule_path(schedule: &str, suffix: &str) -> Result<String, ApiError> {
    validate_full_name("schedule", schedule)?;
    Ok(format!("schedules/{schedule}{suffix}"))
}

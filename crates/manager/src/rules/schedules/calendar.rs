//! The times of a cron expression, in UTC and as Unix milliseconds.

use chrono::{DateTime, Utc};
use croner::Cron;
use croner::parser::{CronParser, Year};
use pipevol_api::{ApiError, ErrorCode};

const MAX_EXPRESSION_LENGTH: usize = 256;

pub(super) struct Calendar(Cron);

impl Calendar {
    pub fn parse(expression: &str) -> Result<Self, ApiError> {
        let result = match expression.len() {
            ..=MAX_EXPRESSION_LENGTH => {
                let parser = CronParser::builder().year(Year::Disallowed).build();
                parser.parse(expression).map_err(|error| error.to_string())
            }
            length => {
                Err(format!("it has {length} bytes, and the maximum is {MAX_EXPRESSION_LENGTH}"))
            }
        };
        result.map(Self).map_err(|cause| {
            ErrorCode::InvalidArgument.with_message(format!(
                "invalid cron expression: {cause}; for example, \"30 2 * * *\" is 02:30 UTC each day"
            ))
        })
    }

    /// The first time after `time_ms`.
    pub fn find_next_time(&self, time_ms: u64) -> Option<u64> {
        self.0.find_next_occurrence(&convert_time(time_ms), false).ok().map(convert_date)
    }

    /// The last time that is not after `time_ms`.
    pub fn find_latest_time(&self, time_ms: u64) -> Option<u64> {
        self.0.find_previous_occurrence(&convert_time(time_ms), true).ok().map(convert_date)
    }
}

/// Gives `20270110-023000`, which is valid in a name.
pub(super) fn format_time(time_ms: u64) -> String {
    convert_time(time_ms).format("%Y%m%d-%H%M%S").to_string()
}

fn convert_time(time_ms: u64) -> DateTime<Utc> {
    DateTime::from_timestamp_secs((time_ms / 1000) as i64).unwrap_or_default()
}

fn convert_date(date: DateTime<Utc>) -> u64 {
    date.timestamp_millis().max(0) as u64
}

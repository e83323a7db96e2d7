//! Follows the drain of a node or a disk.

use std::time::Duration;

use anyhow::{Result, bail};
use pipevol_api::{ApiError, DrainProgress};

use super::Context;
use crate::terminal::{format_count, report_progress, show_bar, start_spinner};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// `subject` names what is drained, and `cancel_command` ends the drain.
pub async fn wait_for_drain(
    subject: &str,
    cancel_command: &str,
    get_progress: impl AsyncFn() -> Result<DrainProgress, ApiError>,
    context: &Context,
) -> Result<()> {
    let spinner = start_spinner(format!("Draining {subject}"));
    let mut progress = get_progress().await?;
    let mut total_count = 0;
    while progress.remaining_count > 0 {
        if let Some(reason) = progress.blocked_reason {
            bail!(
                "the drain of {subject} is blocked: {reason}\nIt continues by itself once that is \
                 resolved; `{cancel_command}` ends it."
            );
        }
        total_count = progress.remaining_count.max(total_count);
        show_bar(&spinner, total_count - progress.remaining_count, total_count);
        let remaining = format_count(progress.remaining_count, "volume");
        report_progress(&spinner, format!("Draining {subject}: {remaining} left"));
        tokio::time::sleep(POLL_INTERVAL).await;
        progress = get_progress().await?;
    }
    drop(spinner);
    context.print_change(&progress, &format!("Drained {subject}"))
}

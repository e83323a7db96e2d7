//! `pipevol schedule`.

use anyhow::Result;
use pipevol_api::{Client, RunResult, ScheduleInfo, ScheduleSpec, format_labels};

use super::Context;
use super::value_parsers::parse_label;
use crate::terminal::{Table, format_count, format_optional, format_time, show_progress};

/// Take snapshots or backups of labelled volumes at regular times
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  pipevol volume set db --label backup=nightly
  pipevol schedule create nightly --selector backup=nightly --cron \"30 2 * * *\" --keep 7 --target offsite")]
pub enum Command {
    /// Create a schedule
    #[command(after_help = "\
Examples:
  pipevol schedule create hourly --selector tier=gold --cron @hourly --keep 24
  pipevol schedule create shop --selector app=shop --cron \"30 2 * * *\" --keep 7 --group --target offsite")]
    Create {
        name: String,
        /// Take each volume that has this label; with several, each that has all
        #[arg(long, value_name = "KEY=VALUE", value_parser = parse_label, required = true)]
        selector: Vec<(String, String)>,
        /// Minute, hour, day, month and weekday, in UTC
        #[arg(long, value_name = "SPEC")]
        cron: String,
        /// Number of snapshots to keep of each volume, or of backups with --target
        #[arg(long, value_name = "N")]
        keep: u32,
        /// Take the snapshots of all volumes at one instant
        #[arg(long)]
        group: bool,
        /// Back up each snapshot to this target
        #[arg(long)]
        target: Option<String>,
    },
    /// List the schedules, and the result of each one's last run
    #[command(after_help = "Example:\n  pipevol schedule list")]
    List,
    /// Run a schedule now, wait for it, and print the name of its snapshots
    #[command(after_help = "Example:\n  pipevol schedule run nightly")]
    Run { name: String },
    /// Delete a schedule; its snapshots and backups are kept
    #[command(after_help = "Example:\n  pipevol schedule delete nightly")]
    Delete {
        name: String,
        /// Accepted like that of other deletions; this one loses nothing, and asks no question
        #[arg(long, short, hide = true)]
        yes: bool,
    },
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Create { name, selector, cron, keep, group, target } => {
            let selector = selector.into_iter().collect();
            let spec =
                ScheduleSpec { name, selector, cron, keep_count: keep, is_group: group, target };
            let schedule = client.create_schedule(&spec).await?;
            let message = format!(
                "Created schedule {}, which selects {} now; its first run is at {}",
                spec.name,
                format_count(schedule.volume_count, "volume"),
                format_optional(schedule.next_run_at_ms.map(format_time))
            );
            context.print_change(&schedule, &message)
        }
        Command::List => {
            context.print_result(client.list_schedules().await?.as_slice(), print_schedules)
        }
        Command::Run { name } => {
            let result =
                show_progress(format!("Running schedule {name}"), client.run_schedule(&name))
                    .await?;
            context.print_change(&result, &result.snapshot)
        }
        Command::Delete { name, .. } => {
            client.delete_schedule(&name).await?;
            context.print_message(&format!("Deleted schedule {name}"))
        }
    }
}

fn print_schedules(schedules: &[ScheduleInfo]) {
    let mut table = Table::new(&[
        "NAME", "SELECTOR", "VOLUMES", "CRON", "KEEP", "TARGET", "NEXT RUN", "LAST RUN",
    ]);
    for ScheduleInfo { spec, volume_count, next_run_at_ms, is_running, last_run } in schedules {
        let last_run = format_optional(last_run.as_ref().map(describe_run));
        table.add_row([
            spec.name.clone(),
            format_labels(&spec.selector),
            format!("{volume_count}{}", if spec.is_group { " (group)" } else { "" }),
            spec.cron.escape_debug().to_string(),
            spec.keep_count.to_string(),
            format_optional(spec.target.as_ref()),
            if *is_running {
                "running".into()
            } else {
                format_optional(next_run_at_ms.map(format_time))
            },
            last_run,
        ]);
    }
    table.print();
}

fn describe_run(RunResult { due_at_ms, failed_count, reason, .. }: &RunResult) -> String {
    let time = format_time(*due_at_ms);
    match reason {
        None => format!("{time}, complete"),
        Some(reason) => format!("{time}, {failed_count} failed; {reason}"),
    }
}

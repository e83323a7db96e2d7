//! `pipevol backup`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pipevol::units::format_size;
use pipevol_api::{
    ApiError, BackupInfo, Client, CreateBackupRequest, ErrorCode, FailureDomain, JobInfo, JobKind,
    JobState, JobStatus, RestoreRequest,
};
use pipevol_protocol::{BackupId, JobId};
use serde_json::json;

use super::snapshot::SnapshotName;
use super::value_parsers::build_variant_parser;
use super::{Context, backup_target};
use crate::terminal::{
    Confirmation, Table, format_optional, format_time, report_progress, show_progress,
    start_spinner,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(3);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Without a terminal, the progress is printed at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A job continues without a manager, so its command waits this long for one.
const MANAGER_TIMEOUT: Duration = Duration::from_secs(120);

/// Back up snapshots to S3 or a directory, and restore them
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  pipevol backup target add offsite s3://backups/cluster-1 --credentials-file credentials
  pipevol snapshot create db@nightly
  pipevol backup create db@nightly --target offsite")]
pub enum Command {
    #[command(subcommand)]
    Target(backup_target::Command),
    /// Back up snapshots, reading only what has changed since an earlier backup, and print the ids
    #[command(after_help = "Example:\n  pipevol backup create db@nightly --target offsite")]
    Create {
        #[arg(value_name = "VOLUME@SNAPSHOT", required = true)]
        snapshots: Vec<SnapshotName>,
        #[arg(long)]
        target: String,
        /// Read every allocated block, and share nothing with earlier backups
        #[arg(long)]
        full: bool,
        /// Return once the jobs have started
        #[arg(long)]
        no_wait: bool,
    },
    /// List the backups in a target, including those of other clusters
    #[command(after_help = "Example:\n  pipevol backup list --target offsite")]
    List {
        #[arg(long)]
        target: String,
    },
    /// Create a volume from a backup
    #[command(
        after_help = "Example:\n  pipevol backup restore 7c1e0b5a9d3f4e62a08b17c5d94e3f20 db --target offsite"
    )]
    Restore {
        id: BackupId,
        #[arg(value_name = "NEW_VOLUME")]
        volume: String,
        #[arg(long)]
        target: String,
        /// The number of copies [default: 3]
        #[arg(long, value_name = "N")]
        replicas: Option<u8>,
        /// What no two replicas may share [default: rack]
        #[arg(long, value_parser = build_variant_parser::<FailureDomain>(&["rack", "host"]))]
        failure_domain: Option<FailureDomain>,
        /// Return once the job has started
        #[arg(long)]
        no_wait: bool,
    },
    /// Read every object of a backup, and fail if one is missing or damaged
    #[command(
        after_help = "Example:\n  pipevol backup verify 7c1e0b5a9d3f4e62a08b17c5d94e3f20 --target offsite"
    )]
    Verify {
        id: BackupId,
        #[arg(long)]
        target: String,
    },
    /// Delete a backup, and release the space that no other backup needs
    #[command(
        after_help = "Example:\n  pipevol backup delete 7c1e0b5a9d3f4e62a08b17c5d94e3f20 --target offsite --yes"
    )]
    Delete {
        id: BackupId,
        #[arg(long)]
        target: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// List the running backups and restores, and those that have ended recently
    #[command(after_help = "Example:\n  pipevol backup jobs")]
    Jobs,
    /// Stop a running backup or restore
    #[command(after_help = "Example:\n  pipevol backup cancel 7c1e0b5a9d3f4e62a08b17c5d94e3f20")]
    Cancel { job: JobId },
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    match command {
        Command::Target(command) => backup_target::run(command, client, context).await,
        Command::Create { snapshots, target, full, no_wait } => {
            let mut jobs = Vec::new();
            for SnapshotName { volume, snapshot } in snapshots {
                let request = CreateBackupRequest { volume, snapshot, full };
                let job = client.start_backup(&target, &request).await?;
                eprintln!("Started backup {} of {}@{}", job.backup, job.volume, job.snapshot);
                jobs.push(job);
            }
            for job in jobs.iter_mut().filter(|_| !no_wait) {
                *job = wait_for_job(client, job.id).await?;
            }
            let describe_job = |JobInfo { backup, volume, snapshot, status, .. }: &JobInfo| {
                let JobStatus { read_bytes, uploaded_bytes, .. } = status;
                json!({ "id": backup, "volume": volume, "snapshot": snapshot, "read_bytes": read_bytes, "uploaded_bytes": uploaded_bytes })
            };
            let print_ids = |_: &_| jobs.iter().for_each(|job| println!("{}", job.backup));
            context.print_result(&Vec::from_iter(jobs.iter().map(describe_job)), print_ids)
        }
        Command::List { target } => {
            let mut backups =
                show_progress(format!("Listing {target}"), client.list_backups(&target)).await?;
            backups.sort_by(|first, second| {
                (&first.volume, first.created_at_ms).cmp(&(&second.volume, second.created_at_ms))
            });
            context.print_result(backups.as_slice(), print_backups)
        }
        Command::Restore { id, volume, target, replicas, failure_domain, no_wait } => {
            let request = RestoreRequest { volume, replica_count: replicas, failure_domain };
            let job = client.start_restore(&target, id, &request).await?;
            if no_wait {
                return context.print_change(&job, &format!("Started job {}", job.id));
            }
            let job = wait_for_job(client, job.id).await?;
            context.print_change(&job, &format!("Restored volume {}", job.volume))
        }
        Command::Verify { id, target } => {
            let report =
                show_progress(format!("Verifying backup {id}"), client.verify_backup(&target, id))
                    .await?;
            context.print_result(&report, |report| {
                println!("Read {} of intact data", format_size(report.verified_bytes))
            })?;
            let count = report.damaged_object_count;
            ensure!(
                count == 0,
                "backup {id} has {count} missing or damaged objects:\n{}",
                report.errors.join("\n")
            );
            Ok(())
        }
        Command::Delete { id, target, confirmation } => {
            confirmation.confirm(&format!(
                "Delete backup {id} from {target}? It can no longer be restored."
            ))?;
            let deletion =
                show_progress(format!("Deleting backup {id}"), client.delete_backup(&target, id))
                    .await?;
            context.print_change(
                &deletion,
                &format!(
                    "Deleted backup {id}, and released {}",
                    format_size(deletion.released_bytes)
                ),
            )
        }
        Command::Jobs => context.print_result(client.list_jobs().await?.as_slice(), print_jobs),
        Command::Cancel { job } => {
            let job = client.cancel_job(job).await?;
            ensure!(
                job.status.state != JobState::Completed,
                "job {} has already completed",
                job.id
            );
            context.print_change(&job, &format!("Cancelled job {}", job.id))
        }
    }
}

/// Fails if the job does. An interruption leaves it running.
async fn wait_for_job(client: &Client, id: JobId) -> Result<JobInfo> {
    let spinner = start_spinner("");
    let (mut answered_at, mut reported_at) = (Instant::now(), Instant::now());
    loop {
        match client.get_job(id).await {
            Ok(job) => {
                let subject = match job.kind {
                    JobKind::Backup => {
                        format!("backup {} of {}@{}", job.backup, job.volume, job.snapshot)
                    }
                    JobKind::Restore => format!("restore of volume {}", job.volume),
                };
                let reason = job.status.reason.as_deref().unwrap_or_default();
                match job.status.state {
                    JobState::Completed => return Ok(job),
                    JobState::Failed => bail!("the {subject} has failed: {reason}"),
                    JobState::Running
                        if spinner.is_hidden() && reported_at.elapsed() < PROGRESS_INTERVAL => {}
                    JobState::Running => {
                        let message =
                            format!("The {subject} is at {} {reason}", format_progress(&job));
                        report_progress(&spinner, message.trim_end().into());
                        reported_at = Instant::now();
                    }
                }
                answered_at = Instant::now();
            }
            Err(ApiError { code: ErrorCode::Unavailable, .. })
                if answered_at.elapsed() < MANAGER_TIMEOUT => {}
            Err(error) => bail!("cannot follow job {id}, which may still run: {error}"),
        }
        tokio::time::sleep((spinner.elapsed() / 100).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
            .await;
    }
}

fn format_progress(JobInfo { status, size_bytes, .. }: &JobInfo) -> String {
    let percent = status.completed_bytes * 100 / (*size_bytes).max(1);
    format!("{percent}% ({} copied)", format_size(status.read_bytes + status.written_bytes))
}

fn print_backups(backups: &[BackupInfo]) {
    let mut table = Table::new(&["ID", "SNAPSHOT", "CREATED", "STATE", "SIZE", "READ", "UPLOADED"]);
    for backup in backups {
        let (name, time) =
            (format!("{}@{}", backup.volume, backup.snapshot), format_time(backup.created_at_ms));
        let sizes = [backup.size_bytes, backup.read_bytes, backup.uploaded_bytes].map(format_size);
        table.add_row(
            [backup.id.to_string(), name, time, format_variant(backup.state)]
                .into_iter()
                .chain(sizes),
        );
    }
    table.print();
}

fn print_jobs(jobs: &[JobInfo]) {
    let mut table = Table::new(&["JOB", "KIND", "VOLUME", "TARGET", "STATE", "PROGRESS", "REASON"]);
    for job in jobs {
        table.add_row([
            job.id.to_string(),
            format_variant(job.kind),
            job.volume.clone(),
            job.target.clone(),
            format_variant(job.status.state),
            format_progress(job),
            format_optional(job.status.reason.as_ref()),
        ]);
    }
    table.print();
}

fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

//! Runs the backups and restores that the manager orders for one volume, and reports their status.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pipevol_api::{JobAction, JobOrder, JobState, JobStatus, NodeAgent, VolumeAssignment};
use pipevol_backup::{
    BackupError, BackupProgress, Repository, RestoreProgress, Transfer, spawn_transfer,
};
use pipevol_protocol::{ExportId, JobId, OperationError, View};
use tokio::sync::{Semaphore, watch};

use super::NodeContext;
use super::data_path::DataPath;
use super::job_throttle::{JobClient, JobThrottle, MemberResources, list_resources};

/// For the whole process. A running job holds about 500 MiB outside the memory budget.
static JOB_PERMITS: Semaphore = Semaphore::const_new(2);

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A job fails once its attempts have made no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

struct RunningJob {
    order: JobOrder,
    _task: Transfer<()>,
    _reporter: StatusReporter,
}

/// Dropping it cancels the jobs.
#[derive(Default)]
pub struct BackupJobs {
    jobs: BTreeMap<JobId, RunningJob>,
    members: watch::Sender<Vec<MemberResources>>,
}

impl BackupJobs {
    /// Call it before the volume's controller sees the assignment, which may start a salvage.
    pub fn retain_jobs(&mut self, orders: &[JobOrder]) {
        self.jobs.retain(|_, job| orders.iter().any(|order| is_same_run(&job.order, order)));
    }

    pub fn start_jobs(
        &mut self,
        context: &NodeContext,
        assignment: &VolumeAssignment,
        data_path: &mut DataPath,
    ) {
        self.members.send_replace(list_resources(assignment));
        for order in assignment.backup_jobs.iter() {
            if self.jobs.contains_key(&order.id) {
                continue;
            }
            let (view, export) = match order.action {
                JobAction::Backup { snapshot, .. } => {
                    (View::Snapshot(snapshot), ExportId::default())
                }
                JobAction::Restore { export, .. } => (View::Head, export),
            };
            let throttle = JobThrottle::new(&context.copy_budget, self.members.subscribe());
            let limit_bytes = throttle.limit_bytes.clone();
            let client =
                data_path.connect_local_client(view, export, order.size_bytes, Some(throttle));
            let client = client.map(|client| JobClient { client, limit_bytes });
            let reporter = StatusReporter::new(context.agent.clone(), order.id);
            let (agent, worker_order) = (context.agent.clone(), order.clone());
            let task = spawn_transfer(async move {
                let mut worker = Worker::new(agent, worker_order);
                let result = match client {
                    Ok(client) => {
                        worker.run(Arc::new(client)).await.map_err(|error| error.to_string())
                    }
                    Err(error) => Err(error.to_string()),
                };
                worker.report_result(result);
            });
            self.jobs.insert(
                order.id,
                RunningJob { order: order.clone(), _task: task, _reporter: reporter },
            );
        }
    }
}

/// A backup notices the deletion of its base by itself, and a restore knows its own progress.
fn is_same_run(running: &JobOrder, order: &JobOrder) -> bool {
    let get_export = |order: &JobOrder| match order.action {
        JobAction::Backup { .. } => None,
        JobAction::Restore { export, .. } => Some(export),
    };
    (running.id, &running.target, get_export(running))
        == (order.id, &order.target, get_export(order))
}

/// Keeps the job's entry in the node's report. A cancelled worker cannot bring the entry back.
struct StatusReporter(NodeAgent, JobId);

impl StatusReporter {
    fn new(agent: NodeAgent, id: JobId) -> Self {
        agent.update_report_lazily(|report| {
            drop(report.backup_jobs.insert(id, JobStatus::default()))
        });
        Self(agent, id)
    }
}

impl Drop for StatusReporter {
    fn drop(&mut self) {
        self.0.update_report_lazily(|report| drop(report.backup_jobs.remove(&self.1)));
    }
}

struct Worker {
    agent: NodeAgent,
    order: JobOrder,
    backup_progress: Arc<BackupProgress>,
    restore_progress: Arc<RestoreProgress>,
    reason: Option<String>,
}

impl Worker {
    fn new(agent: NodeAgent, order: JobOrder) -> Self {
        let restore_progress = Arc::<RestoreProgress>::default();
        if let JobAction::Restore { start_offset, .. } = order.action {
            restore_progress.durable_offset.store(start_offset, Relaxed);
        }
        Self { agent, order, backup_progress: Arc::default(), restore_progress, reason: None }
    }

    async fn run(&mut self, client: Arc<JobClient>) -> Result<(), BackupError> {
        self.reason = Some("it waits for other jobs on its node".into());
        let _permit = self.report_during(JOB_PERMITS.acquire()).await;
        let (mut delay, mut progressed_at, mut completed_bytes) =
            (MIN_RETRY_DELAY, Instant::now(), 0);
        loop {
            self.reason = None;
            let Err(error) = self.report_during(self.run_attempt(client.clone())).await else {
                return Ok(());
            };
            let reached_bytes = self.build_status().completed_bytes;
            if reached_bytes > completed_bytes {
                (delay, progressed_at, completed_bytes) =
                    (MIN_RETRY_DELAY, Instant::now(), reached_bytes);
            }
            // The manager replaces a restore's failed export.
            let is_revoked =
                matches!(error, BackupError::Volume { cause: OperationError::Revoked, .. });
            if !(error.is_transient() || is_revoked) || progressed_at.elapsed() >= STALL_TIMEOUT {
                return Err(error);
            }
            tracing::warn!(job = %self.order.id, %error, "retrying a backup job");
            self.reason = Some(format!("retrying: {error}"));
            self.report_during(tokio::time::sleep(delay)).await;
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
    }

    async fn run_attempt(&self, client: Arc<JobClient>) -> Result<(), BackupError> {
        let (repository, id) = (Repository::open(&self.order.target).await?, self.order.backup);
        match self.order.action {
            JobAction::Backup { base, .. } => {
                let progress = &self.backup_progress;
                let totals = repository.upload_backup(id, client, base, progress.clone()).await?;
                progress.completed_bytes.store(self.order.size_bytes, Relaxed);
                progress.read_bytes.store(totals.read_bytes, Relaxed);
                progress.uploaded_bytes.store(totals.uploaded_bytes, Relaxed);
                Ok(())
            }
            JobAction::Restore { .. } => {
                repository.restore_backup(id, client, self.restore_progress.clone()).await
            }
        }
    }

    async fn report_during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            match tokio::time::timeout(REPORT_INTERVAL, &mut work).await {
                Ok(output) => return output,
                Err(_) => self.agent.update_report_lazily(|report| {
                    report
                        .backup_jobs
                        .entry(self.order.id)
                        .and_modify(|status| *status = self.build_status());
                }),
            }
        }
    }

    fn report_result(&self, result: Result<(), String>) {
        let state = if result.is_ok() { JobState::Completed } else { JobState::Failed };
        let final_status = JobStatus { state, reason: result.err(), ..self.build_status() };
        self.agent.update_report(|report| {
            report.backup_jobs.entry(self.order.id).and_modify(|status| *status = final_status);
        });
    }

    fn build_status(&self) -> JobStatus {
        let Self { backup_progress: backup, restore_progress: restore, .. } = self;
        JobStatus {
            state: JobState::Running,
            completed_bytes: backup
                .completed_bytes
                .load(Relaxed)
                .max(restore.durable_offset.load(Relaxed)),
            read_bytes: backup.read_bytes.load(Relaxed),
            uploaded_bytes: backup.uploaded_bytes.load(Relaxed),
            written_bytes: restore.written_bytes.load(Relaxed),
            reason: self.reason.clone(),
        }
    }
}

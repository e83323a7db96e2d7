//! The disks that the node serves. It follows the manager's orders to add and remove them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use pipevol_api::{DiskAddition, NodeAgent, NodeReport};
use pipevol_protocol::DiskId;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::data_directory::DataDirectoryError;
use super::descriptor_budget::get_cached_file_limit;
use super::disk_health::{run_health_checks, run_witness_checks};
use super::disk_monitor::DiskMonitor;
use super::disk_opener::{DiskOpener, OpenedDisk};
use super::{SHUTDOWN_TIMEOUT, run_blocking};

const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct DiskSet {
    /// Notified after each measurement of any disk.
    pub space_measured: Arc<Notify>,
    /// Notified when a disk has lost or regained its staging ring.
    pub staging_changed: Arc<Notify>,
    /// What the staging rings may grow to together, and each disk's equal part of that.
    staging_budget_bytes: u64,
    max_ring_bytes: Arc<AtomicU64>,
    opener: Arc<DiskOpener>,
    agent: NodeAgent,
    disks: BTreeMap<DiskId, ServedDisk>,
    /// The listed additions. Each has been started.
    additions: Vec<DiskAddition>,
    changes: JoinSet<DiskChange>,
    closing_disks: Vec<DiskId>,
    /// The paths of removed disks, whose locks this process may still hold.
    closed_paths: BTreeSet<PathBuf>,
}

struct ServedDisk {
    monitor: Arc<DiskMonitor>,
    /// The measurements, and the checks of the health and the witnesses.
    tasks: JoinSet<()>,
}

pub(super) enum DiskChange {
    Added(OpenedDisk),
    Refused(DiskAddition, DataDirectoryError),
    Removed(DiskId, PathBuf),
}

impl DiskSet {
    pub fn new(opener: DiskOpener, agent: NodeAgent, staging_budget_bytes: u64) -> Self {
        Self {
            staging_budget_bytes,
            max_ring_bytes: Arc::default(),
            space_measured: Arc::default(),
            staging_changed: Arc::default(),
            opener: opener.into(),
            agent,
            disks: BTreeMap::new(),
            additions: Vec::new(),
            changes: JoinSet::new(),
            closing_disks: Vec::new(),
            closed_paths: BTreeSet::new(),
        }
    }

    pub fn find_disk(&self, id: DiskId) -> Option<&Arc<DiskMonitor>> {
        self.disks.get(&id).map(|disk| &disk.monitor)
    }

    pub fn iter_disks(&self) -> impl Iterator<Item = &Arc<DiskMonitor>> {
        self.disks.values().map(|disk| &disk.monitor)
    }

    pub fn lacks_staging_ring(&self) -> bool {
        self.iter_disks().any(|disk| disk.directory.witnesses.lacks_staging_ring())
    }

    pub fn insert_disk(&mut self, monitor: Arc<DiskMonitor>) {
        self.closed_paths.remove(&monitor.directory.path);
        let mut tasks = JoinSet::new();
        tasks.spawn(
            monitor.clone().run_measurements(self.agent.clone(), self.space_measured.clone()),
        );
        tasks.spawn(run_health_checks(monitor.clone(), self.agent.clone()));
        tasks.spawn(run_witness_checks(
            monitor.clone(),
            self.staging_changed.clone(),
            self.max_ring_bytes.clone(),
        ));
        self.disks.insert(monitor.directory.id, ServedDisk { monitor, tasks });
        self.max_ring_bytes
            .store(self.staging_budget_bytes / self.disks.len() as u64, Ordering::Relaxed);
        let file_count = get_cached_file_limit(self.disks.len());
        self.iter_disks().for_each(|monitor| monitor.directory.disk.set_max_open_files(file_count));
    }

    pub async fn stop_monitoring(&mut self) {
        for disk in self.disks.values_mut() {
            disk.tasks.shutdown().await;
        }
    }

    pub fn start_additions(&mut self, additions: &[DiskAddition]) {
        let started = std::mem::replace(&mut self.additions, additions.to_vec());
        self.agent.update_report_lazily(|report| {
            report.failed_disk_additions.retain(|(addition, _)| additions.contains(addition));
        });
        for addition in additions.iter().filter(|addition| !started.contains(addition)) {
            let (opener, addition) = (self.opener.clone(), addition.clone());
            let may_be_closing = self.closed_paths.contains(&addition.path);
            let deadline =
                Instant::now() + if may_be_closing { SHUTDOWN_TIMEOUT } else { Duration::ZERO };
            self.changes.spawn(add_disk(opener, addition, deadline));
        }
    }

    /// Closes the disk once `shutdown` has ended its shard tasks. A disk that is not open only leaves the list.
    pub fn start_removal(
        &mut self,
        id: DiskId,
        path: PathBuf,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) {
        let disk = self.disks.remove(&id);
        let is_path_reused = self.iter_disks().any(|other| other.directory.path == path);
        if self.closing_disks.contains(&id) || (is_path_reused && disk.is_none()) {
            return;
        }
        self.closing_disks.push(id);
        self.closed_paths.extend((disk.is_some() && !is_path_reused).then(|| path.clone()));
        let opener = self.opener.clone();
        self.changes.spawn(async move {
            let removed_path = path.clone();
            if !is_path_reused && let Err(error) = run_blocking(move || opener.remove_disk(id, &removed_path)).await {
                tracing::error!(?path, %error, "the removed disk will be opened again at the next start");
            }
            if tokio::time::timeout(SHUTDOWN_TIMEOUT, tokio::spawn(close_disk(disk, shutdown))).await.is_err() {
                tracing::warn!(?path, "the removed disk stays open until it responds");
            }
            DiskChange::Removed(id, path)
        });
    }

    /// Never completes while no change is running. Cancel safe.
    pub async fn join_next_change(&mut self) -> DiskChange {
        let Some(change) = self.changes.join_next().await else {
            return std::future::pending().await;
        };
        let change = change.expect("a disk change panicked");
        match &change {
            DiskChange::Added(_) => {}
            DiskChange::Refused(DiskAddition { path, .. }, error) => {
                tracing::warn!(?path, %error, "cannot add a disk")
            }
            DiskChange::Removed(id, path) => {
                tracing::info!(disk = %id, ?path, "removed a disk");
                self.closing_disks.retain(|closing| closing != id);
            }
        }
        change
    }
}

impl DiskChange {
    pub fn apply_to_report(&self, report: &mut NodeReport) {
        match self {
            Self::Added(disk) => {
                report.unopened_disks.retain(|(path, _)| *path != disk.monitor.directory.path);
                disk.add_to_report(report);
            }
            Self::Refused(addition, error) => {
                report.failed_disk_additions.push((addition.clone(), error.to_string()))
            }
            Self::Removed(id, removed_path) => {
                report.unopened_disks.retain(|(path, _)| path != removed_path);
                report.disks.retain(|disk| disk.id != *id);
                report.markers.get_or_insert_default().retain(|marker| marker.disk != Some(*id));
            }
        }
        report.configured_disk_count = Some(report.disks.len() + report.unopened_disks.len());
    }
}

/// Waits until `deadline` for the locks of the directory and of its witnesses.
async fn add_disk(
    opener: Arc<DiskOpener>,
    addition: DiskAddition,
    deadline: Instant,
) -> DiskChange {
    loop {
        let (opener, path) = (opener.clone(), addition.path.clone());
        let result = tokio::task::spawn_blocking(move || opener.add_disk(&path)).await;
        match result.expect("a disk addition panicked") {
            Ok(disk) => return DiskChange::Added(disk),
            Err(DataDirectoryError::Locked | DataDirectoryError::DuplicateDisk(_))
                if Instant::now() < deadline =>
            {
                tokio::time::sleep(LOCK_RETRY_INTERVAL).await
            }
            Err(error) => return DiskChange::Refused(addition, error),
        }
    }
}

async fn close_disk(disk: Option<ServedDisk>, shutdown: impl Future<Output = ()>) {
    shutdown.await;
    if let Some(mut disk) = disk {
        disk.tasks.shutdown().await;
        disk.monitor.directory.disk.stop_tasks().await;
    }
}

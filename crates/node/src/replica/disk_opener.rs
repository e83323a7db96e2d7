//! Opens the node's disks, and records which ones it has. Every method blocks.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use pipevol_api::{DiskReport, NodeReport, ReplicaConfig};
use pipevol_io::lock_mutex;
use pipevol_protocol::{DiskId, ShardKey};

use super::ReplicaError;
use super::data_directory::{DataDirectory, DataDirectoryError};
use super::disk_monitor::DiskMonitor;
use super::disk_paths::DiskPaths;
use super::witness_root::WitnessRoot;

pub(super) struct DiskOpener {
    config: ReplicaConfig,
    witness_root: WitnessRoot,
    paths: Mutex<DiskPaths>,
}

/// A disk and its contents when it was opened.
pub(super) struct OpenedDisk {
    pub monitor: Arc<DiskMonitor>,
    pub stores: Vec<ShardKey>,
    report: DiskReport,
}

impl OpenedDisk {
    pub fn add_to_report(&self, report: &mut NodeReport) {
        report.disks.push(self.report.clone());
        report.lacks_staging_ring |= self.monitor.directory.witnesses.lacks_staging_ring();
        report
            .markers
            .get_or_insert_default()
            .extend(self.monitor.directory.markers.list_evidence());
    }
}

#[derive(Default)]
pub(super) struct InitialDisks {
    pub opened: Vec<OpenedDisk>,
    pub unopened: Vec<(PathBuf, DataDirectoryError)>,
}

impl DiskOpener {
    pub fn new(config: &ReplicaConfig) -> Result<Self, ReplicaError> {
        let witness_root = WitnessRoot::new(config.witness_dir.clone());
        witness_root.remove_orphans().map_err(|cause| ReplicaError::WitnessDirectory {
            path: witness_root.path.clone(),
            cause,
        })?;
        Ok(Self { config: config.clone(), witness_root, paths: DiskPaths::load(config)?.into() })
    }

    /// A failed disk does not keep the node's other disks from serving. A misconfigured one does.
    pub fn open_listed_disks(&self) -> Result<InitialDisks, ReplicaError> {
        let mut disks = InitialDisks::default();
        for path in lock_mutex(&self.paths).list_paths() {
            match self.open_disk(&path) {
                Ok(disk) => disks.opened.push(disk),
                Err(cause) if cause.is_disk_failure() => disks.unopened.push((path, cause)),
                Err(cause) => return Err(ReplicaError::DataDirectory { path, cause }),
            }
        }
        match disks.unopened.pop_if(|_| disks.opened.is_empty()) {
            Some((path, cause)) => Err(ReplicaError::DataDirectory { path, cause }),
            None => Ok(disks),
        }
    }

    pub fn add_disk(&self, path: &Path) -> Result<OpenedDisk, DataDirectoryError> {
        DataDirectory::validate_added_path(path)?;
        let listed_paths = lock_mutex(&self.paths).list_paths();
        if let Some(parent) =
            listed_paths.into_iter().find(|listed| path != listed && path.starts_with(listed))
        {
            return Err(DataDirectoryError::Nested(parent));
        }
        let disk = self.open_disk(path)?;
        lock_mutex(&self.paths).record_addition(disk.report.id, path)?;
        Ok(disk)
    }

    pub fn remove_disk(&self, id: DiskId, path: &Path) -> io::Result<()> {
        lock_mutex(&self.paths).record_removal(id, path)
    }

    fn open_disk(&self, path: &Path) -> Result<OpenedDisk, DataDirectoryError> {
        let directory = DataDirectory::open(path, &self.config, &self.witness_root)?;
        let monitor = Arc::new(DiskMonitor::new(directory, self.config.capacity_bytes)?);
        let report = monitor.get_report();
        let stores =
            report.volumes.iter().flat_map(|id| monitor.directory.list_stores(*id)).collect();
        Ok(OpenedDisk { monitor, stores, report })
    }
}

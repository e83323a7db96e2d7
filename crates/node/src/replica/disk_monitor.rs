//! Measures one disk's free space and inventory, for its stores and for the manager.

use std::io;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pipevol_api::{DiskFault, DiskReport, EventKind, NodeAgent, NodeEvent, NodeReport};
use pipevol_io::{is_memory_file_system, lock_mutex};
use pipevol_protocol::VolumeId;
use pipevol_replication::DirectoryLocks;
use pipevol_replication::copy_budget::LoadMeter;
use pipevol_store::{MaintenanceBudget, SpaceBudget, StoreTuning};
use tokio::sync::Notify;

use super::data_directory::DataDirectory;
use super::mount_instance::find_mount_instance;
use super::run_blocking;
use super::space_reserve::update_reserve;

const IDLE_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The free space is measured again once the stores have written this fraction of it, so the value
/// is precise on a disk that is nearly full and cheap on one that is not.
const SPACE_TOLERANCE_DIVISOR: u64 = 16;
const MIN_SPACE_TOLERANCE_BYTES: u64 = 256 << 10;
/// Stores borrow no space while less than this fraction of the disk is free.
const UNLENT_CAPACITY_DIVISOR: u64 = 5;
/// With fewer free inodes the disk is full. Checkpoints and trims use the remaining ones.
const MIN_FREE_INODE_COUNT: u64 = 128;

pub(super) struct DiskMonitor {
    pub directory: DataDirectory,
    pub directory_locks: DirectoryLocks,
    pub maintenance_budget: MaintenanceBudget,
    pub load_meter: LoadMeter,
    pub space_budget: SpaceBudget,
    pub store_tuning: StoreTuning,
    capacity_limit_bytes: Option<u64>,
    /// What the stores may still write before the next measurement.
    write_budget_bytes: AtomicI64,
    measurement_requested: Notify,
    /// Locked during a measurement, so that an older one never replaces a newer one.
    report: Mutex<DiskReport>,
    /// Apart from `report`, because a measurement of a faulty disk may never end.
    fault: Mutex<Option<DiskFault>>,
}

impl DiskMonitor {
    pub fn new(directory: DataDirectory, capacity_limit_bytes: Option<u64>) -> io::Result<Self> {
        let report = measure_disk(&directory, capacity_limit_bytes)?;
        let mut store_tuning = StoreTuning::default().with_journal(directory.disk.uses_journal());
        let is_in_memory = is_memory_file_system(&directory.handle)?;
        store_tuning.detects_cache_loss =
            is_in_memory || find_mount_instance(&directory.handle).is_some();
        store_tuning.unlent_bytes =
            (!is_in_memory).then_some(report.capacity_bytes / UNLENT_CAPACITY_DIVISOR);
        let space_budget = SpaceBudget::default();
        space_budget.start_measurement().record_result(report.available_bytes);
        Ok(Self {
            store_tuning,
            directory,
            maintenance_budget: MaintenanceBudget::default(),
            load_meter: LoadMeter::default(),
            directory_locks: DirectoryLocks::default(),
            capacity_limit_bytes,
            space_budget,
            write_budget_bytes: (get_tolerance_bytes(report.available_bytes) as i64).into(),
            measurement_requested: Notify::new(),
            report: report.into(),
            fault: Mutex::default(),
        })
    }

    /// Blocks during a measurement.
    pub fn get_report(&self) -> DiskReport {
        self.report.lock().expect("a measurement panicked").clone()
    }

    pub fn get_fault(&self) -> Option<DiskFault> {
        lock_mutex(&self.fault).clone()
    }

    pub fn set_fault(&self, agent: &NodeAgent, fault: Option<DiskFault>) {
        let DataDirectory { id, path, .. } = &self.directory;
        match &fault {
            Some(fault) => tracing::error!(disk = %id, ?path, %fault, "a disk is unusable"),
            None => tracing::info!(disk = %id, ?path, "a disk has recovered"),
        }
        lock_mutex(&self.fault).clone_from(&fault);
        agent.update_report(|report| {
            if let Some(entry) = report.disks.iter_mut().find(|entry| entry.id == *id) {
                entry.fault = fault;
            }
        });
    }

    pub fn record_written_bytes(&self, byte_count: usize) {
        let budget_bytes = self.write_budget_bytes.fetch_sub(byte_count as i64, Ordering::Relaxed);
        if (0..byte_count as i64).contains(&budget_bytes) {
            self.request_measurement();
        }
    }

    pub fn request_measurement(&self) {
        self.measurement_requested.notify_one();
    }

    /// Notifies `space_measured` after each measurement.
    pub async fn run_measurements(self: Arc<Self>, agent: NodeAgent, space_measured: Arc<Notify>) {
        let mut has_failed = false;
        loop {
            let requested = self.measurement_requested.notified();
            let _ = tokio::time::timeout(IDLE_MEASUREMENT_INTERVAL, requested).await;
            let (monitor, reporter, started_at) = (self.clone(), agent.clone(), Instant::now());
            let result = run_blocking(move || monitor.refresh_report(&reporter)).await;
            // The health checks report a missing directory.
            if let (Err(error), false) = (&result, has_failed)
                && error.kind() != io::ErrorKind::NotFound
            {
                self.report_error(&agent, None, &format!("cannot read its usage: {error}"));
            }
            has_failed = result.is_err();
            space_measured.notify_one();
            // With a capacity limit, a measurement visits every file. This bounds its duty cycle.
            tokio::time::sleep(started_at.elapsed().min(IDLE_MEASUREMENT_INTERVAL)).await;
        }
    }

    /// Blocks.
    pub fn refresh_report(&self, agent: &NodeAgent) -> io::Result<()> {
        let mut report = self.report.lock().expect("a measurement panicked");
        let measurement = self.space_budget.start_measurement();
        let measured = measure_disk(&self.directory, self.capacity_limit_bytes)?;
        let budget_bytes = get_tolerance_bytes(measured.available_bytes) as i64;
        measurement.record_result(measured.available_bytes);
        self.write_budget_bytes.store(budget_bytes, Ordering::Relaxed);
        let previous = std::mem::replace(&mut *report, measured);
        let update = |node: &mut NodeReport| {
            let entries = node.disks.iter_mut().filter(|entry| entry.id == report.id);
            entries.for_each(|entry| {
                *entry = DiskReport { fault: entry.fault.take(), ..report.clone() }
            });
        };
        if previous.volumes == report.volumes {
            agent.update_report_lazily(update);
        } else {
            agent.update_report(update);
        }
        Ok(())
    }

    pub fn report_error(&self, agent: &NodeAgent, volume: Option<VolumeId>, cause: &str) {
        let message = format!("disk at {:?}: {cause}", self.directory.path);
        tracing::error!("{message}");
        agent.push_event(NodeEvent { kind: EventKind::DiskError, volume, message });
    }
}

fn get_tolerance_bytes(available_bytes: u64) -> u64 {
    (available_bytes / SPACE_TOLERANCE_DIVISOR).max(MIN_SPACE_TOLERANCE_BYTES)
}

fn measure_disk(directory: &DataDirectory, limit_bytes: Option<u64>) -> io::Result<DiskReport> {
    directory.check_presence()?;
    let statistics = rustix::fs::fstatvfs(&*directory.handle)?;
    // The blocks that the file system reserves for other users are not capacity.
    let used_block_count = statistics.f_blocks.saturating_sub(statistics.f_bfree);
    let mut capacity_bytes =
        (used_block_count + statistics.f_bavail).saturating_mul(statistics.f_frsize);
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let mut available_bytes = update_reserve(&directory.handle, capacity_bytes, free_bytes)?;
    if let Some(limit_bytes) = limit_bytes {
        let unused_bytes = limit_bytes.saturating_sub(directory.disk.measure_used_bytes()?);
        capacity_bytes = capacity_bytes.min(limit_bytes);
        available_bytes = available_bytes.min(unused_bytes);
    }
    // A file system without an inode limit reports a total of 0.
    let lacks_inodes = statistics.f_favail < MIN_FREE_INODE_COUNT.min(statistics.f_files / 8);
    Ok(DiskReport {
        id: directory.id,
        path: directory.path.clone(),
        capacity_bytes,
        available_bytes: if lacks_inodes { 0 } else { available_bytes },
        volumes: directory.disk.list_volumes()?,
        full_reserve_bytes: StoreTuning::default().full_reserve_bytes,
        lacks_inodes,
        lacks_witness: directory.witnesses.lacks_witness(),
        fault: None,
    })
}

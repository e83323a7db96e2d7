//! Detects that a disk is missing, read-only or failed, and that it has recovered.
//!
//! A failed request may concern one block, so it only causes a probe of the whole disk.
//! See journal/disk-states.md.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use pipevol_api::{DiskFault, NodeAgent};
use rustix::fs::StatVfsMountFlags;
use rustix::io::Errno;
use tokio::sync::Notify;

use super::data_directory::DataDirectory;
use super::disk_monitor::DiskMonitor;
use super::run_blocking;
use crate::ticks::sleep_until_tick;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The time between checks while they contradict the reported state.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);
/// The state changes after this many consecutive checks that contradict it.
const CONFIRMATION_COUNT: u32 = 5;
/// A probe costs a sync, so a disk without errors gets one only this often.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(60);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const WITNESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run_health_checks(monitor: Arc<DiskMonitor>, agent: NodeAgent) {
    let (mut probed_at, mut contradiction_count) = (Instant::now(), 0);
    loop {
        let is_confirming = contradiction_count > 0;
        match is_confirming {
            true => tokio::time::sleep(CONFIRMATION_INTERVAL).await,
            false => sleep_until_tick(CHECK_INTERVAL).await,
        }
        let needs_probe = monitor.directory.disk.take_recent_error()
            || is_confirming
            || monitor.get_fault().is_some()
            || probed_at.elapsed() >= IDLE_PROBE_INTERVAL;
        if needs_probe {
            probed_at = Instant::now();
        }
        let fault = check_with_timeout(&monitor, &agent, needs_probe)
            .await
            .err()
            .and_then(convert_to_fault);
        contradiction_count =
            if fault == monitor.get_fault() { 0 } else { contradiction_count + 1 };
        if contradiction_count == CONFIRMATION_COUNT {
            contradiction_count = 0;
            monitor.set_fault(&agent, fault);
        }
    }
}

/// Restores the disk's files in `witness_dir` if another program deletes them, and resizes its staging ring up to
/// `max_ring_bytes`. This is apart from the health checks, which a hung disk blocks.
pub(super) async fn run_witness_checks(
    monitor: Arc<DiskMonitor>,
    staging_changed: Arc<Notify>,
    max_ring_bytes: Arc<AtomicU64>,
) {
    let (mut has_failed, mut is_resizing, mut lacked_ring) = (false, false, None);
    loop {
        if !is_resizing {
            sleep_until_tick(if has_failed { CHECK_INTERVAL } else { WITNESS_CHECK_INTERVAL })
                .await;
        }
        let (disk, max_bytes) = (monitor.clone(), max_ring_bytes.load(Ordering::Relaxed));
        let check_files = move || {
            let DataDirectory { witnesses, path, .. } = &disk.directory;
            Ok((witnesses.restore_files(path), witnesses.resize_ring(max_bytes)))
        };
        let result;
        (result, is_resizing) =
            run_blocking(check_files).await.unwrap_or_else(|error| (Err(error), false));
        let lacks_ring = monitor.directory.witnesses.lacks_staging_ring();
        if lacked_ring.replace(lacks_ring) != Some(lacks_ring) {
            staging_changed.notify_one();
        }
        if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
            tracing::error!(disk = %monitor.directory.id, %error, "cannot restore the missing files in witness_dir");
        }
    }
}

/// Reports a fault at the timeout, and continues to wait, so that a hung disk blocks only one thread.
async fn check_with_timeout(
    monitor: &Arc<DiskMonitor>,
    agent: &NodeAgent,
    needs_probe: bool,
) -> io::Result<()> {
    let disk = monitor.clone();
    let mut check = std::pin::pin!(run_blocking(move || check_disk(&disk.directory, needs_probe)));
    if let Ok(result) = tokio::time::timeout(RESPONSE_TIMEOUT, &mut check).await {
        return result;
    }
    let cause = format!("it has not responded for {RESPONSE_TIMEOUT:?}");
    monitor.set_fault(agent, Some(DiskFault::Failed { cause }));
    check.await
}

fn check_disk(directory: &DataDirectory, needs_probe: bool) -> io::Result<()> {
    directory.check_presence()?;
    directory.disk.check_tasks()?;
    if rustix::fs::fstatvfs(&*directory.handle)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
        return Err(Errno::ROFS.into());
    }
    // Its error may be only a lack of space, which must not hide the result of the probe.
    let restoration = directory.restore_identity();
    if needs_probe { directory.disk.probe_device().and(restoration) } else { restoration }
}

/// Lack of space, descriptors or memory is no fault of the disk.
fn convert_to_fault(error: io::Error) -> Option<DiskFault> {
    match error.kind() {
        ErrorKind::NotFound => Some(DiskFault::Missing),
        ErrorKind::ReadOnlyFilesystem => Some(DiskFault::ReadOnly),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::OutOfMemory => None,
        _ if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => None,
        _ => Some(DiskFault::Failed { cause: format!("it returns errors: {error}") }),
    }
}

//! Tests whether a disk still stores data.

use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use bytes::Bytes;
use pipevol_store::disk::{DiskError, DiskResult};
use rustix::io::Errno;

use super::Disk;
use super::file::OpenFile;

const PROBE_FILE_NAME: &str = "health-probe";

impl Disk {
    pub(super) fn record_result(&self, result: &DiskResult) {
        if let Err(DiskError::Device | DiskError::Other(_)) = result {
            self.has_recent_error.store(true, Relaxed);
        }
    }

    /// Whether a request has failed since the previous call, other than for an absent file or lack of space.
    pub fn take_recent_error(&self) -> bool {
        self.has_recent_error.swap(false, Relaxed)
    }

    /// Writes and syncs a temporary file, subject to the injected faults. Blocks.
    pub fn write_probe_file(&self) -> io::Result<()> {
        if let Some(injector) = &self.fault_injector {
            injector.wait_while_stalled(true);
            if rand::random::<f64>() < injector.get_active_faults().faults.error_rate {
                return Err(Errno::IO.into());
            }
        }
        let path = self.directory.join(PROBE_FILE_NAME);
        let file = OpenFile::open(&path, true, false)?;
        file.write_all(0, &[Bytes::from_static(b"probe")])?;
        file.sync_data()?;
        fs::remove_file(path)
    }
}

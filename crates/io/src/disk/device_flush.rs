//! Lets the syncs of one commit round share one flush of the device's write cache. See `journal/flush-path.md`.
//!
//! On ext4, `fdatasync` writes the file's dirty pages, commits the changes of its extents, and flushes the device.
//! A direct file has no dirty pages. If its extents are the same as before its last sync, only the flush is left,
//! and the `fdatasync` of any regular file on the device performs that.

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};

use pipevol_files::DirectoryHandle;
use pipevol_store::disk::FileId;
use rustix::fs::{OFlags, fstatfs};

use super::Disk;
use super::extents::find_direct_device;
use super::file::OpenFile;
use super::queue::PendingRequest;
use crate::lock_mutex;

const EXT4_MAGIC: u32 = 0xef53;

pub(super) struct DeviceFlush {
    /// Empty and unnamed, so its sync waits for nothing but the device.
    proxy: File,
    device: (u32, u32),
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ticket_count: usize,
    is_running: bool,
    waiters: Vec<Waiter>,
}

struct Waiter {
    request: PendingRequest,
    id: FileId,
    file: Arc<OpenFile>,
}

/// Announces a request that is about to need a flush. No flush starts until it has joined or is dropped, so its
/// holder must not wait for one. Each store and the journal have a bounded number of such requests.
pub(super) struct FlushTicket(Arc<Disk>);

impl DeviceFlush {
    /// Returns `None` where a flush cannot be shared, or where a durable write needs none.
    pub fn create_if_useful(directory: &DirectoryHandle) -> Option<Self> {
        fstatfs(directory).ok().filter(|status| status.f_type as u32 == EXT4_MAGIC)?;
        let proxy = directory.open_file(".", OFlags::TMPFILE | OFlags::RDWR).ok()?;
        let device = find_direct_device(&proxy)?;
        let has_setting = |name, expected| {
            read_queue_setting(device, name).is_ok_and(|value| value.trim() == expected)
        };
        (has_setting("write_cache", "write back") && has_setting("fua", "0")).then(|| Self {
            proxy,
            device,
            state: Mutex::default(),
        })
    }

    pub fn get_device(&self) -> (u32, u32) {
        self.device
    }

    /// Blocks until no request is ready for a flush.
    fn flush_waiters(&self) {
        loop {
            let mut state = lock_mutex(&self.state);
            state.is_running = state.is_ready();
            if !state.is_running {
                return;
            }
            let waiters = std::mem::take(&mut state.waiters);
            drop(state);
            let result = self.proxy.sync_data();
            for Waiter { request, id, file } in waiters {
                request.finish_sync(id, file.record_sync_result(clone_result(&result)));
            }
        }
    }
}

impl State {
    fn is_ready(&self) -> bool {
        self.ticket_count == 0 && !self.waiters.is_empty()
    }
}

impl FlushTicket {
    /// Returns `None` if `disk` does not share its flushes.
    pub fn acquire(disk: &Arc<Disk>) -> Option<Self> {
        lock_mutex(&disk.device_flush.as_ref()?.state).ticket_count += 1;
        Some(Self(disk.clone()))
    }

    /// Completes `request` after a flush that starts later. [`OpenFile::start_shared_sync`] must have allowed it.
    pub fn join_flush(self, request: PendingRequest, id: FileId, file: Arc<OpenFile>) {
        lock_mutex(&get_device_flush(&self.0).state).waiters.push(Waiter { request, id, file });
    }
}

impl Drop for FlushTicket {
    fn drop(&mut self) {
        let mut state = lock_mutex(&get_device_flush(&self.0).state);
        state.ticket_count -= 1;
        if state.is_ready() && !std::mem::replace(&mut state.is_running, true) {
            drop(state);
            let disk = self.0.clone();
            self.0.workers.journal.spawn_job(move || get_device_flush(&disk).flush_waiters());
        }
    }
}

fn get_device_flush(disk: &Disk) -> &DeviceFlush {
    disk.device_flush.as_ref().expect("a ticket implies a shared flush")
}

/// A partition has the settings of its parent.
fn read_queue_setting((major, minor): (u32, u32), name: &str) -> io::Result<String> {
    let read =
        |queue| std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/{queue}/{name}"));
    read("queue").or_else(|_| read("../queue"))
}

fn clone_result(result: &io::Result<()>) -> io::Result<()> {
    let Err(error) = result else { return Ok(()) };
    Err(error.raw_os_error().map_or_else(|| error.kind().into(), io::Error::from_raw_os_error))
}

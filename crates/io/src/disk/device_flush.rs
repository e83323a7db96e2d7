//! Lets the syncs of one commit round share one flush of the device's write cache. See `journal/flush-path.md`.
//!
//! On ext4, `fdatasync` writes the file's dirty pages, commits the changes of its extents, and flushes the device.
//! A direct file has no dirty pages. If its extents are the same as before its last sync, only the flush is left,
//! and the `fdatasync` of any regular file on the device performs that.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use pipevol_files::DirectoryHandle;
use pipevol_store::disk::FileId;
use rustix::fs::{OFlags, fstatfs};

use super::extents::find_direct_device;
use super::file::OpenFile;
use super::queue::PendingRequest;
use crate::event_loop::{Mailbox, Task, Turn};

const EXT4_MAGIC: u32 = 0xef53;
/// Far less than the time that 2^31 journal commits take. See [`FlushTask::renew_proxy_if_due`].
const PROXY_RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct DeviceFlush {
    /// Unnamed and without data, so its sync waits for nothing but the device.
    proxy: File,
    pub device: (u32, u32),
    ticket_count: AtomicUsize,
}

pub(super) struct Waiter {
    request: PendingRequest,
    id: FileId,
    file: Arc<OpenFile>,
}

/// Blocks the journal's event loop in each flush, which saves two wake-ups in each round of a commit.
pub(super) struct FlushTask {
    flush: Arc<DeviceFlush>,
    waiters: Vec<Waiter>,
    renewed_at: Option<Instant>,
}

#[derive(Clone)]
pub(super) struct FlushHandle {
    pub flush: Arc<DeviceFlush>,
    /// `None` reports that the last ticket has ended.
    pub mailbox: Mailbox<Option<Waiter>>,
}

/// Announces a request that is about to need a flush. No flush starts until it has joined or is dropped, so its
/// holder must not wait for one. Each store and the journal have a bounded number of such requests.
pub(super) struct FlushTicket(FlushHandle);

impl DeviceFlush {
    /// Returns `None` where a flush cannot be shared, or where a durable write needs none.
    pub fn create_if_useful(directory: &DirectoryHandle) -> Option<Arc<Self>> {
        fstatfs(directory).ok().filter(|status| status.f_type as u32 == EXT4_MAGIC)?;
        let proxy = directory.open_file(".", OFlags::TMPFILE | OFlags::RDWR).ok()?;
        let device = find_direct_device(&proxy)?;
        let has_setting = |name, expected| {
            read_queue_setting(device, name).is_ok_and(|value| value.trim() == expected)
        };
        (has_setting("write_cache", "write back") && has_setting("fua", "0"))
            .then(|| Arc::new(Self { proxy, device, ticket_count: 0.into() }))
    }
}

impl FlushTask {
    pub fn new(flush: Arc<DeviceFlush>) -> Self {
        Self { flush, waiters: Vec::new(), renewed_at: None }
    }

    fn flush_device(&mut self, now: Instant) -> io::Result<()> {
        self.renew_proxy_if_due(now)?;
        self.flush.proxy.sync_data()
    }

    /// ext4 leaves the flush to the inode's last transaction if that seems uncommitted. Its id has 32 bits, so
    /// it seems so again after 2^31 commits, and older kernels then flush nothing. A new size gives the inode a new
    /// transaction. That is committed here, because its commit may flush only an external journal.
    fn renew_proxy_if_due(&mut self, now: Instant) -> io::Result<()> {
        if self.renewed_at.is_none_or(|time| time + PROXY_RENEWAL_INTERVAL <= now) {
            let proxy = &self.flush.proxy;
            proxy.set_len(proxy.metadata()?.len() ^ 1)?;
            proxy.sync_data()?;
            self.renewed_at = Some(now);
        }
        Ok(())
    }
}

impl Task for FlushTask {
    type Message = Option<Waiter>;

    fn handle_message(&mut self, _now: Instant, waiter: Option<Waiter>) {
        self.waiters.extend(waiter);
    }

    fn run_turn(&mut self) -> Turn {
        if !self.waiters.is_empty() && self.flush.ticket_count.load(Ordering::SeqCst) == 0 {
            let result = self.flush_device(Instant::now());
            for Waiter { request, id, file } in self.waiters.drain(..) {
                request.finish_sync(id, file.record_sync_result(clone_result(&result)));
            }
        }
        Turn::Wait(None)
    }
}

impl FlushHandle {
    pub fn acquire_ticket(&self) -> FlushTicket {
        self.flush.ticket_count.fetch_add(1, Ordering::SeqCst);
        FlushTicket(self.clone())
    }
}

impl FlushTicket {
    /// Completes `request` after a flush that starts later. [`OpenFile::start_shared_sync`] must have allowed it.
    pub fn join_flush(self, request: PendingRequest, id: FileId, file: Arc<OpenFile>) {
        self.0.mailbox.send(Some(Waiter { request, id, file }));
    }
}

impl Drop for FlushTicket {
    fn drop(&mut self) {
        if self.0.flush.ticket_count.fetch_sub(1, Ordering::SeqCst) == 1 {
            self.0.mailbox.send(None);
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_changes_its_size_at_the_first_flush_and_once_in_each_interval() {
        let proxy = tempfile::tempfile().unwrap();
        let flush = Arc::new(DeviceFlush { proxy, device: (0, 0), ticket_count: 0.into() });
        let (mut task, start) = (FlushTask::new(flush.clone()), Instant::now());
        let sizes = [0, 1, 2, 3, 4].map(|index| {
            task.flush_device(start + PROXY_RENEWAL_INTERVAL / 2 * index).unwrap();
            flush.proxy.metadata().unwrap().len()
        });
        assert_eq!(sizes, [1, 1, 0, 0, 1]);
    }
}

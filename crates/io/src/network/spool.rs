//! Memory for the long backlog of a connection, which one background thread maps, faults in and unmaps.
//!
//! A backlog that shares the buffers of its requests makes the thread that receives them fault in a new page for
//! each one, and the thread that drops it free each one. See `journal/learner-backlog.md`.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use memmap2::{Advice, MmapMut};

use crate::lock_mutex;

/// One huge page.
const PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4096;
/// They last for 50 ms at 80,000 writes/s. Each request for a page adds at most one.
const READY_PAGE_COUNT: usize = 8;
const READY_PAGE_LIFETIME: Duration = Duration::from_secs(5);

static READY_PAGES: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());
/// Without the thread, no page is ever ready.
static REQUESTS: LazyLock<Sender<Request>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel();
    let builder = std::thread::Builder::new().name("spool".into());
    if let Err(error) = builder.spawn(move || serve_requests(&requests)) {
        tracing::warn!(%error, "cannot start the thread that allocates memory for backlogs");
    }
    sender
});

enum Request {
    Refill,
    Release(MmapMut),
}

fn serve_requests(requests: &Receiver<Request>) {
    let is_short = || lock_mutex(&READY_PAGES).len() < READY_PAGE_COUNT;
    let receive_request = || {
        requests.recv_timeout(READY_PAGE_LIFETIME).or_else(|_| {
            let unused_pages = std::mem::take(&mut *lock_mutex(&READY_PAGES));
            drop(unused_pages);
            requests.recv()
        })
    };
    while let Ok(request) = receive_request() {
        if lock_mutex(&READY_PAGES).is_empty() {
            tracing::debug!("a connection's backlog has no spool page");
        }
        let page = match request {
            Request::Refill => is_short().then(map_page).flatten(),
            Request::Release(page) => is_short().then_some(page),
        };
        lock_mutex(&READY_PAGES).extend(page);
    }
}

fn map_page() -> Option<MmapMut> {
    let mut memory = MmapMut::map_anon(PAGE_BYTES).ok()?;
    // A kernel without transparent huge pages uses small ones.
    let _ = memory.advise(Advice::HugePage);
    // `MADV_POPULATE_WRITE` would hold the lock of the whole address space.
    memory.iter_mut().step_by(SMALL_PAGE_BYTES).for_each(|byte| *byte = 0);
    Some(memory)
}

/// A queue of bytes that is filled once.
pub(super) struct SpoolPage {
    /// Absent only while it is being dropped.
    memory: Option<MmapMut>,
    unsent: Range<usize>,
}

impl SpoolPage {
    /// Never waits. It returns `None` while the background thread is behind.
    pub fn acquire_page() -> Option<Self> {
        let _ = REQUESTS.send(Request::Refill);
        let memory = lock_mutex(&READY_PAGES).pop()?;
        Some(Self { memory: Some(memory), unsent: 0..0 })
    }

    pub fn is_full(&self) -> bool {
        self.unsent.end == PAGE_BYTES
    }

    /// Returns the part of `bytes` that does not fit.
    pub fn append_bytes<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let spare = &mut self.memory.as_deref_mut().unwrap_or_default()[self.unsent.end..];
        let (copied, remainder) = bytes.split_at(bytes.len().min(spare.len()));
        spare[..copied.len()].copy_from_slice(copied);
        self.unsent.end += copied.len();
        remainder
    }

    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.memory.as_deref().unwrap_or_default()[self.unsent.clone()]
    }

    /// Removes up to `byte_count` bytes from the front.
    pub fn discard_bytes(&mut self, byte_count: usize) {
        self.unsent.start = self.unsent.end.min(self.unsent.start + byte_count);
    }
}

impl Drop for SpoolPage {
    fn drop(&mut self) {
        if let Some(memory) = self.memory.take() {
            let _ = REQUESTS.send(Request::Release(memory));
        }
    }
}

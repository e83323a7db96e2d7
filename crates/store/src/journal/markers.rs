//! Decides when the durable markers are written, and to which file.

use std::time::{Duration, Instant};

use super::format::MARKER_FILE_COUNT;

/// The time from the write of one file to that of the other, for which no flush waits.
const WRITE_DELAY: Duration = Duration::from_millis(8);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// `T` identifies a request that waits for its marker.
pub struct MarkerSchedule<T> {
    pub next_file: u64,
    /// The last write failed.
    pub has_failed: bool,
    write_count: u64,
    /// Every file gets the latest markers, so that the loss of one rolls nothing back.
    outdated_file_count: u64,
    deadline: Option<Instant>,
    waiters: Vec<T>,
    /// Those of the write in flight, if there is one.
    covered_waiters: Option<Vec<T>>,
}

impl<T> MarkerSchedule<T> {
    pub fn new() -> Self {
        let (next_file, outdated_file_count, deadline, waiters, covered_waiters) =
            Default::default();
        Self {
            next_file,
            has_failed: false,
            write_count: 0,
            outdated_file_count,
            deadline,
            waiters,
            covered_waiters,
        }
    }

    pub fn record_change(&mut self) {
        self.outdated_file_count = MARKER_FILE_COUNT;
    }

    pub fn add_waiter(&mut self, now: Instant, waiter: T) {
        self.waiters.push(waiter);
        self.deadline = Some(now);
    }

    /// Changes with each write. It is absent while the files are being rewritten.
    pub fn get_idle_version(&self) -> Option<u64> {
        (self.deadline.is_none() && self.covered_waiters.is_none()).then_some(self.write_count)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline.filter(|_| self.covered_waiters.is_none())
    }

    /// Returns whether to write `next_file` now.
    pub fn poll_write(&mut self, now: Instant) -> bool {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.write_count += 1;
            self.outdated_file_count = self.outdated_file_count.saturating_sub(1);
            self.deadline = (self.outdated_file_count > 0).then(|| now + WRITE_DELAY);
            self.covered_waiters = Some(std::mem::take(&mut self.waiters));
        }
        is_due
    }

    /// Returns the waiters to answer. A failed write is repeated on the same file, so the other stays intact.
    pub fn finish_write(&mut self, now: Instant, is_success: bool) -> Vec<T> {
        let mut answered = self.covered_waiters.take().unwrap_or_default();
        self.has_failed = !is_success;
        if is_success {
            self.next_file = (self.next_file + 1) % MARKER_FILE_COUNT;
        } else {
            (self.outdated_file_count, self.deadline) =
                (MARKER_FILE_COUNT, Some(now + RETRY_DELAY));
            answered.append(&mut self.waiters);
        }
        answered
    }
}

//! Decides when the durable markers are written, and to which pair of files.

use std::time::{Duration, Instant};

use super::format::MARKER_PAIR_COUNT;

/// The time from the write of one pair to that of the other, for which no flush waits.
const WRITE_DELAY: Duration = Duration::from_millis(8);
/// The longest time for which a marker waits for those of other commits, whose frames are written already.
const BATCH_DELAY: Duration = Duration::from_micros(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// `T` identifies a request that waits for its marker.
pub struct MarkerSchedule<T> {
    pub next_pair: u64,
    /// The last write failed.
    pub has_failed: bool,
    /// The next writes that may create their files, and so must sync the directory.
    new_pair_count: u64,
    write_count: u64,
    /// The unfinished writes of the pair in flight, and whether one of its writes has failed.
    running_file_count: usize,
    has_file_error: bool,
    outdated_pair_count: u64,
    /// The commits whose frames were written since the last write started, and whose markers are still to come.
    expected_marker_count: usize,
    deadline: Option<Instant>,
    waiters: Vec<T>,
    /// Those of the write in flight, if there is one.
    covered_waiters: Option<Vec<T>>,
}

impl<T> MarkerSchedule<T> {
    pub fn new() -> Self {
        let (next_pair, outdated_pair_count, deadline, waiters, covered_waiters) =
            Default::default();
        Self {
            next_pair,
            has_failed: false,
            new_pair_count: 0,
            write_count: 0,
            running_file_count: 0,
            has_file_error: false,
            outdated_pair_count,
            expected_marker_count: 0,
            deadline,
            waiters,
            covered_waiters,
        }
    }

    pub fn record_change(&mut self) {
        self.outdated_pair_count = MARKER_PAIR_COUNT;
    }

    /// A deletion may have hit every file, and their directory.
    pub fn expect_deleted_files(&mut self) {
        (self.new_pair_count, self.outdated_pair_count) = (MARKER_PAIR_COUNT, MARKER_PAIR_COUNT);
    }

    pub fn may_create_files(&self) -> bool {
        self.new_pair_count > 0
    }

    pub fn add_waiter(&mut self, now: Instant, waiter: T) {
        self.waiters.push(waiter);
        self.deadline = Some(now);
    }

    /// A frame was written whose store sends its marker once its own files are synced.
    pub fn expect_marker(&mut self) {
        self.expected_marker_count += 1;
    }

    /// Adds the waiter of an expected marker. A write that started now would make the others wait for two.
    pub fn add_expected_waiter(&mut self, now: Instant, waiter: T) {
        self.expected_marker_count = self.expected_marker_count.saturating_sub(1);
        let deadline = if self.expected_marker_count > 0 { now + BATCH_DELAY } else { now };
        self.waiters.push(waiter);
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Changes with each write. It is absent while the files are being rewritten.
    pub fn get_idle_version(&self) -> Option<u64> {
        (self.deadline.is_none() && self.covered_waiters.is_none()).then_some(self.write_count)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline.filter(|_| self.covered_waiters.is_none())
    }

    /// Returns whether to write `next_pair` now.
    pub fn poll_write(&mut self, now: Instant) -> bool {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.write_count += 1;
            self.expected_marker_count = 0;
            (self.running_file_count, self.has_file_error) = (2, false);
            self.outdated_pair_count = self.outdated_pair_count.saturating_sub(1);
            self.deadline = (self.outdated_pair_count > 0).then(|| now + WRITE_DELAY);
            self.covered_waiters = Some(std::mem::take(&mut self.waiters));
        }
        is_due
    }

    /// Call it for each file. Returns the waiters to answer. A failed write is repeated on the same pair, so the other stays intact.
    pub fn finish_write(&mut self, now: Instant, is_file_written: bool) -> Vec<T> {
        self.has_file_error |= !is_file_written;
        self.running_file_count -= 1;
        if self.running_file_count > 0 {
            return Vec::new();
        }
        let is_success = !self.has_file_error;
        let mut answered = self.covered_waiters.take().unwrap_or_default();
        self.has_failed = !is_success;
        if is_success {
            self.new_pair_count = self.new_pair_count.saturating_sub(1);
            self.next_pair = (self.next_pair + 1) % MARKER_PAIR_COUNT;
        } else {
            self.deadline = Some(now + RETRY_DELAY);
            self.expect_deleted_files();
            answered.append(&mut self.waiters);
        }
        answered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_of_concurrent_commits_share_a_write_unless_one_is_late() {
        let now = Instant::now();
        for is_late in [false, true] {
            let mut schedule = MarkerSchedule::new();
            (0..2).for_each(|_| schedule.expect_marker());
            schedule.add_expected_waiter(now, 'a');
            assert!(!schedule.poll_write(now));
            if !is_late {
                schedule.add_expected_waiter(now, 'b');
            }
            assert!(schedule.poll_write(if is_late { now + BATCH_DELAY } else { now }));
            assert_eq!(schedule.finish_write(now, true), []);
            assert_eq!(schedule.finish_write(now, true).len(), if is_late { 1 } else { 2 });
        }
    }
}

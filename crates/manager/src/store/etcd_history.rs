//! Decides when to compact etcd, which by default keeps every old value until it exceeds its quota.

/// etcd keeps between one and two times this much of the latest writes, for the standbys' watches.
const COMPACTION_INTERVAL_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct HistoryTracker {
    interval_start_revision: Option<u64>,
    written_bytes: usize,
}

impl HistoryTracker {
    /// Returns the revision to compact to, if that is due.
    pub fn record_commit(&mut self, revision: u64, byte_count: usize) -> Option<u64> {
        self.interval_start_revision.get_or_insert(revision);
        self.written_bytes += byte_count;
        if self.written_bytes < COMPACTION_INTERVAL_BYTES {
            return None;
        }
        self.written_bytes = 0;
        self.interval_start_revision.replace(revision)
    }
}

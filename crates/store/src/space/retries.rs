//! Repeats the disk requests that fail because another program has filled the disk. To the rest of the
//! store, such a request is only slow. The same holds for a write to a file that another program has deleted.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use foldhash::fast::FixedState;

use crate::directory::DurableNames;
use crate::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileId, FileKind,
};
use crate::log::record::get_log_files;

/// A disk that has refused no request for this many retry intervals may hang.
const MAX_UNANSWERED_RETRY_COUNT: u32 = 10;

#[derive(Default)]
pub struct SpaceRetries {
    /// A copy of each unfinished request that may be repeated.
    requests: HashMap<DiskRequestId, DiskRequest, FixedState>,
    /// Those that have lacked space at least once.
    blocked: BTreeSet<DiskRequestId>,
    /// The blocked requests that are not in flight.
    waiting: VecDeque<DiskRequestId>,
    released_count: usize,
    unanswered_retry_count: u32,
    /// A copy of the log that has lost its reserve. Until its next allocation, a write to it that lacks
    /// space is skipped, which leaves the record in the other copy only.
    pub optional_file: Option<FileId>,
    /// The store is opening, so a copy of the log becomes optional if it alone lacks space.
    pub selects_optional_file: bool,
    /// The unfinished requests that create a deleted file again, and those of them that are not in flight.
    recreations: BTreeMap<DiskRequestId, FileId>,
    unsent_recreations: Vec<DiskRequestId>,
}

impl SpaceRetries {
    pub fn is_blocked(&self) -> bool {
        !self.blocked.is_empty()
    }

    /// Whether a request is blocked, and the disk still answers its retries.
    pub fn has_recent_refusal(&self) -> bool {
        self.is_blocked() && self.unanswered_retry_count <= MAX_UNANSWERED_RETRY_COUNT
    }

    pub fn iter_blocked(&self) -> impl Iterator<Item = DiskRequestId> {
        self.blocked.iter().copied()
    }

    pub fn record_request(&mut self, request: &DiskRequest) {
        // A repeated sync can succeed without the data of the one that failed. Writes do without
        // the reserve of slots.
        if !matches!(
            request.operation,
            DiskOperation::Read { .. }
                | DiskOperation::Sync { .. }
                | DiskOperation::SyncDirectory
                | DiskOperation::Journal(_)
                | DiskOperation::Allocate { file: FileId { kind: FileKind::Segment, .. }, .. }
        ) {
            self.requests.insert(request.id, request.clone());
        }
    }

    /// Returns `None` if the request will be repeated.
    pub fn filter_result(
        &mut self,
        id: DiskRequestId,
        result: DiskResult,
        names: &mut DurableNames,
    ) -> Option<DiskResult> {
        if matches!(result, Err(DiskError::NotFound))
            && let Some(request) = self.requests.get_mut(&id)
            && let Some(file) = request.operation.get_created_file()
            && std::mem::take(&mut request.requires_file)
        {
            tracing::debug!("store creates a deleted file again");
            names.remove_file(file);
            if file.kind == FileKind::Log {
                self.optional_file.get_or_insert(file);
            }
            self.recreations.insert(id, file);
            self.unsent_recreations.push(id);
            return None;
        }
        if matches!(result, Err(DiskError::NoSpace))
            && let Some(request) = self.requests.get(&id)
        {
            if let DiskOperation::Write { file, offset, .. } = request.operation {
                if self.selects_optional_file && self.is_other_log_written(file, offset) {
                    self.optional_file.get_or_insert(file);
                }
                if Some(file) == self.optional_file {
                    return self.filter_result(id, Ok(DiskOutput::Done), names);
                }
            }
            self.unanswered_retry_count = 0;
            self.blocked.insert(id);
            self.waiting.push_back(id);
            return None;
        }
        // A directory sync may have run before the creation.
        self.recreations.remove(&id).into_iter().for_each(|file| names.remove_file(file));
        self.requests.remove(&id);
        if self.blocked.remove(&id) {
            self.released_count = self.waiting.len();
        }
        Some(result)
    }

    /// Whether `file` is a log, and the write at `offset` of its other copy has finished.
    fn is_other_log_written(&self, file: FileId, offset: u64) -> bool {
        let is_other_write = |request: &DiskRequest| {
            matches!(request.operation, DiskOperation::Write { file: other, offset: start, .. }
                if other != file && get_log_files(file.number).contains(&other) && start == offset)
        };
        file.kind == FileKind::Log && !self.requests.values().any(is_other_write)
    }

    /// Repeats one request. If it succeeds, the others follow.
    pub fn start_retry(&mut self) {
        self.unanswered_retry_count = self.unanswered_retry_count.saturating_add(1);
        self.released_count = self.released_count.max(1).min(self.waiting.len());
    }

    pub fn poll_request(&mut self) -> Option<DiskRequest> {
        if let Some(id) = self.unsent_recreations.pop() {
            return self.requests.get(&id).cloned();
        }
        self.released_count = self.released_count.checked_sub(1)?;
        self.requests.get(&self.waiting.pop_front()?).cloned()
    }
}

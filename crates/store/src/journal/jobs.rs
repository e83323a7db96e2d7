//! Runs sequences of disk operations on the journal's directory.

use std::collections::{BTreeMap, VecDeque};

use super::JOURNAL_KEY;
use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, DiskResult};

/// `P` is the purpose of a job.
pub struct JobQueue<P> {
    /// By the request that is running, with the operations that follow it.
    jobs: BTreeMap<DiskRequestId, (P, std::vec::IntoIter<DiskOperation>)>,
    requests: VecDeque<DiskRequest>,
    last_id: DiskRequestId,
}

impl<P> JobQueue<P> {
    pub fn new() -> Self {
        Self { jobs: BTreeMap::new(), requests: VecDeque::new(), last_id: DiskRequestId(0) }
    }

    /// `operations` must not be empty. They run one after another, until one fails.
    pub fn start_job(&mut self, purpose: P, operations: Vec<DiskOperation>) {
        self.continue_job(purpose, operations.into_iter());
    }

    pub fn poll_request(&mut self) -> Option<DiskRequest> {
        self.requests.pop_front()
    }

    /// Returns the purpose of the job if `result` ends it.
    pub fn handle_completion(&mut self, id: DiskRequestId, result: &DiskResult) -> Option<P> {
        let (purpose, remaining) = self.jobs.remove(&id)?;
        if result.is_ok() { self.continue_job(purpose, remaining) } else { Some(purpose) }
    }

    fn continue_job(
        &mut self,
        purpose: P,
        mut remaining: std::vec::IntoIter<DiskOperation>,
    ) -> Option<P> {
        let Some(operation) = remaining.next() else { return Some(purpose) };
        self.last_id = self.last_id.successor();
        // A power loss would drop a file that is created again without a sync of its name.
        let requires_file =
            !remaining.as_slice().iter().any(|later| matches!(later, DiskOperation::SyncDirectory));
        let request = DiskRequest::new(self.last_id, JOURNAL_KEY.volume, operation);
        self.requests.push_back(DiskRequest { requires_file, ..request });
        self.jobs.insert(self.last_id, (purpose, remaining));
        None
    }
}

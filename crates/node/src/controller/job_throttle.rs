//! Keeps the transfers of a backup or a restore within the node's [`CopyBudget`], so that they yield to tenants.
//!
//! It runs on the event loop of the job's client. The job's own threads have a low priority and compress for tens
//! of milliseconds at a time, which the budget would take for a queue.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use pipevol_api::VolumeAssignment;
use pipevol_backup::VolumeClient;
use pipevol_protocol::{BLOCK_SIZE, Operation, OperationResult};
use pipevol_replication::copy_budget::{CopyAccount, CopyBudget, Resource};
use tokio::sync::watch;

use super::local_client::LocalClient;

/// A share is divided into this many transfers, so that their stages overlap.
const PIPELINE_DEPTH: u64 = 4;
const MIN_TRANSFER_BYTES: u64 = 64 << 10;

pub type MemberResources = [Resource; 2];

pub fn list_resources(assignment: &VolumeAssignment) -> Vec<MemberResources> {
    let replicas = assignment.spec.replicas.iter();
    let members =
        replicas.filter(|replica| assignment.membership.healthy_set.contains(&replica.disk));
    members.map(|replica| [Resource::Link(replica.address), Resource::Disk(replica.disk)]).collect()
}

pub struct JobThrottle {
    account: CopyAccount,
    members: watch::Receiver<Vec<MemberResources>>,
    /// The total length of the transfers that fill the account's latest share.
    pub limit_bytes: Arc<AtomicU64>,
}

#[derive(Default)]
pub struct Charge {
    resources: Vec<Resource>,
    bytes: u64,
    started_at: Option<Instant>,
}

impl JobThrottle {
    pub fn new(budget: &CopyBudget, members: watch::Receiver<Vec<MemberResources>>) -> Self {
        Self { account: budget.open_account(), members, limit_bytes: Arc::default() }
    }

    /// Returns `None` if `operation` must wait for [`Self::finish_transfer`]. A write goes to every member. Reads
    /// are spread over them, so each is charged its part.
    pub fn start_transfer(&mut self, now: Instant, operation: &Operation) -> Option<Charge> {
        let members = self.members.borrow();
        let (length, divisor) = match operation {
            Operation::Read { length, .. } => (*length, members.len().max(1) as u64),
            Operation::Write { data, .. } => (data.len() as u64, 1),
            // The latency of a listing or a flush says nothing about a queue.
            _ => return Some(Charge::default()),
        };
        let share = self.account.request_share(now, members.as_flattened());
        self.limit_bytes.store(share.limit_bytes.saturating_mul(divisor), Relaxed);
        let bytes = length.div_ceil(divisor);
        (share.free_bytes > 0).then(|| {
            self.account.start_transfer(now, members.as_flattened(), bytes);
            Charge { resources: members.concat(), bytes, started_at: Some(now) }
        })
    }

    pub fn finish_transfer(&mut self, now: Instant, charge: Charge, has_succeeded: bool) {
        let latency =
            charge.started_at.filter(|_| has_succeeded).map(|started_at| now - started_at);
        self.account.finish_transfer(now, &charge.resources, charge.bytes, latency);
    }
}

/// A [`LocalClient`] with a [`JobThrottle`], which has `limit_bytes`.
pub struct JobClient {
    pub client: LocalClient,
    pub limit_bytes: Arc<AtomicU64>,
}

impl VolumeClient for JobClient {
    async fn execute_operation(&self, operation: Operation) -> OperationResult {
        self.client.execute_operation(operation).await
    }

    fn get_transfer_block_count(&self) -> u64 {
        (self.limit_bytes.load(Relaxed) / PIPELINE_DEPTH).max(MIN_TRANSFER_BYTES)
            / BLOCK_SIZE as u64
    }
}

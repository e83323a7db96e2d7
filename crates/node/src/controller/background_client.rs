//! A [`LocalClient`] that keeps its transfers within the node's [`CopyBudget`], and so yields to tenants.

use std::sync::Mutex;
use std::time::Instant;

use pipevol_api::VolumeAssignment;
use pipevol_backup::VolumeClient;
use pipevol_io::lock_mutex;
use pipevol_protocol::{BLOCK_SIZE, Operation, OperationResult};
use pipevol_replication::copy_budget::{CopyAccount, CopyBudget, Resource};
use tokio::sync::{Notify, watch};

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

pub struct BackgroundClient {
    client: LocalClient,
    members: watch::Receiver<Vec<MemberResources>>,
    /// With the limit of its latest share.
    account: Mutex<(CopyAccount, u64)>,
    /// Its holder is the next to start a transfer.
    admission_lock: tokio::sync::Mutex<()>,
    transfer_finished: Notify,
}

/// Dropping it ends the charge.
struct Charge<'a> {
    client: &'a BackgroundClient,
    resources: Vec<Resource>,
    bytes: u64,
    started_at: Instant,
    has_succeeded: bool,
}

impl BackgroundClient {
    pub fn new(
        client: LocalClient,
        budget: &CopyBudget,
        members: watch::Receiver<Vec<MemberResources>>,
    ) -> Self {
        let (account, admission_lock, transfer_finished) =
            (Mutex::new((budget.open_account(), 0)), Default::default(), Notify::new());
        Self { client, members, account, admission_lock, transfer_finished }
    }

    /// A write goes to every member. Reads are spread over them, so each is charged its part.
    async fn start_transfer(&self, total_bytes: u64, is_read: bool) -> Charge<'_> {
        let _guard = self.admission_lock.lock().await;
        loop {
            let (now, resources) = (Instant::now(), self.members.borrow().concat());
            let member_count = if is_read { (resources.len() as u64 / 2).max(1) } else { 1 };
            {
                let (account, limit_bytes) = &mut *lock_mutex(&self.account);
                let share = account.request_share(now, &resources);
                *limit_bytes = share.limit_bytes;
                if share.free_bytes > 0 {
                    let bytes = total_bytes.div_ceil(member_count);
                    account.start_transfer(now, &resources, bytes);
                    return Charge {
                        client: self,
                        resources,
                        bytes,
                        started_at: now,
                        has_succeeded: false,
                    };
                }
            }
            self.transfer_finished.notified().await;
        }
    }
}

impl VolumeClient for BackgroundClient {
    async fn execute_operation(&self, operation: Operation) -> OperationResult {
        let mut charge = match &operation {
            Operation::Read { length, .. } => self.start_transfer(*length, true).await,
            Operation::Write { data, .. } => self.start_transfer(data.len() as u64, false).await,
            // The latency of a listing or a flush says nothing about a queue.
            _ => return self.client.execute_operation(operation).await,
        };
        let result = self.client.execute_operation(operation).await;
        charge.has_succeeded = result.is_ok();
        result
    }

    fn get_transfer_block_count(&self) -> u64 {
        (lock_mutex(&self.account).1 / PIPELINE_DEPTH).max(MIN_TRANSFER_BYTES) / BLOCK_SIZE as u64
    }
}

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let latency = self.has_succeeded.then(|| now - self.started_at);
        lock_mutex(&self.client.account).0.finish_transfer(
            now,
            &self.resources,
            self.bytes,
            latency,
        );
        self.client.transfer_finished.notify_one();
    }
}

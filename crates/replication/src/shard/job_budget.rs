//! Charges the queries of one job to the node's [`CopyBudget`], from each request to its reply.

use std::time::Instant;

use smallvec::SmallVec;

use super::replica_set::{QueryKey, ReplicaSet};
use crate::copy_budget::{CopyAccount, CopyBudget, Resource};
use crate::exchange::LinkId;
use crate::striping::BLOCK_BYTES;

/// A smaller transfer costs more in messages than it saves in queueing.
const MIN_TRANSFER_BLOCK_COUNT: u64 = 4;
/// A share is divided into this many transfers, so that their stages overlap.
pub(super) const PIPELINE_DEPTH: u64 = 4;

/// What the block data of a query passes through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DataPath {
    Disk,
    DiskAndLink,
}

type Resources = SmallVec<[Resource; 2]>;

/// A job's share of one replica's resources. See [`crate::copy_budget::Share`].
#[derive(Clone, Copy)]
pub(super) struct BlockShare {
    pub limit_block_count: u64,
    pub free_block_count: u64,
    min_transfer_block_count: u64,
}

impl BlockShare {
    /// The size of each of `transfer_count` transfers that fill the share.
    pub fn get_transfer_block_count(self, transfer_count: u64) -> u64 {
        // Each job may always have one transfer in flight, so many of them would exceed the window.
        let min_block_count = self.limit_block_count.min(self.min_transfer_block_count);
        (self.limit_block_count / transfer_count).max(min_block_count)
    }
}

struct Charge {
    query: QueryKey,
    resources: Resources,
    bytes: u64,
    started_at: Instant,
}

pub(super) struct JobBudget {
    account: CopyAccount,
    charges: Vec<Charge>,
    /// The blocks that the job has read and not yet sent to their target. Each advance counts them again.
    pub buffered_block_count: u64,
    /// The batches that the job's copies have started.
    pub batch_count: usize,
}

/// Empty if `link` has closed.
fn list_resources(replicas: &ReplicaSet, link: LinkId, path: DataPath) -> Resources {
    let Some(index) = replicas.find_by_link(link) else { return Resources::new() };
    let mut resources = Resources::from(replicas.peers[index].list_resources());
    resources
        .retain(|resource| path == DataPath::DiskAndLink || matches!(resource, Resource::Disk(_)));
    resources
}

impl JobBudget {
    pub fn new(budget: &CopyBudget) -> Self {
        Self {
            account: budget.open_account(),
            charges: Vec::new(),
            buffered_block_count: 0,
            batch_count: 0,
        }
    }

    /// See [`CopyAccount::request_share`]. A closed link has no limit, because its queries fail at once.
    pub fn request_share(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        link: LinkId,
        path: DataPath,
    ) -> BlockShare {
        let share = self.account.request_share(now, &list_resources(replicas, link, path));
        BlockShare {
            limit_block_count: share.limit_bytes.div_ceil(BLOCK_BYTES),
            free_block_count: share.free_bytes.div_ceil(BLOCK_BYTES),
            min_transfer_block_count: (share.min_transfer_bytes / BLOCK_BYTES)
                .max(MIN_TRANSFER_BLOCK_COUNT),
        }
    }

    /// A query without data costs as much as one block.
    pub fn charge_query(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        query: QueryKey,
        path: DataPath,
        block_count: u64,
    ) {
        let Some(link) = replicas.queries.get(query).map(|query| query.link) else { return };
        let (resources, bytes) =
            (list_resources(replicas, link, path), block_count.max(1) * BLOCK_BYTES);
        self.account.start_transfer(now, &resources, bytes);
        self.charges.push(Charge { query, resources, bytes, started_at: now });
    }

    /// Ends the charges of the answered and the interrupted queries. It must precede the job's polls for them.
    pub fn settle_charges(&mut self, now: Instant, replicas: &ReplicaSet) {
        self.buffered_block_count = 0;
        self.charges.retain(|charge| {
            let latency = match replicas.queries.get(charge.query) {
                Some(query) if query.reply.is_none() => return true,
                query => query.map(|_| now - charge.started_at),
            };
            self.account.finish_transfer(now, &charge.resources, charge.bytes, latency);
            false
        });
    }

    pub fn release_idle_shares(&mut self) {
        self.account.release_idle_shares();
    }

    /// Whether a link's window needs pings to measure its queue.
    pub fn has_link_transfer(&self) -> bool {
        let mut resources = self.charges.iter().flat_map(|charge| &charge.resources);
        resources.any(|resource| matches!(resource, Resource::Link(_)))
    }
}

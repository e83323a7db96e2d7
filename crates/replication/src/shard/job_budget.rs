//! Charges the queries of one job to the node's [`CopyBudget`], from each request to its reply.

use std::time::{Duration, Instant};

use smallvec::SmallVec;

use super::replica_set::{QueryKey, ReplicaSet};
use crate::copy_budget::{CopyAccount, CopyBudget, Resource};
use crate::exchange::LinkId;
use crate::striping::BLOCK_BYTES;

/// A smaller transfer costs more in messages than it saves in queueing.
const MIN_TRANSFER_BLOCK_COUNT: u64 = 4;
/// A share is divided into this many transfers, so that their stages overlap.
pub(super) const PIPELINE_DEPTH: u64 = 4;

/// A fetch is in flight for this many round trips: from the controller to the target, and from there to the source.
pub(super) const FETCH_ROUND_TRIP_COUNT: u64 = 2;

/// A scan of fewer blocks costs more in messages and index reads than in data. A job with a smaller share pauses
/// between its scans instead, so the jobs of a disk take turns.
const MIN_SCAN_BLOCK_COUNT: u64 = 32;
/// Bounds the pause that follows a stall.
const MAX_SCAN_PAUSE: Duration = Duration::from_millis(250);

/// What the block data of a query passes through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DataPath {
    Disk,
    Link,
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
    /// The bytes that the job's scans may have in flight on average, if that is less than one scan.
    mean_scan_bytes: Option<u64>,
    pub scans_paused_until: Option<Instant>,
}

/// Empty if `link` has closed.
fn list_resources(replicas: &ReplicaSet, link: LinkId, path: DataPath) -> Resources {
    let Some(index) = replicas.find_by_link(link) else { return Resources::new() };
    let mut resources = Resources::from(replicas.peers[index].list_resources());
    resources.retain(|resource| match resource {
        Resource::Disk(_) => path != DataPath::Link,
        Resource::Link(_) => path != DataPath::Disk,
    });
    resources
}

impl JobBudget {
    pub fn new(budget: &CopyBudget) -> Self {
        Self {
            account: budget.open_account(),
            charges: Vec::new(),
            buffered_block_count: 0,
            batch_count: 0,
            mean_scan_bytes: None,
            scans_paused_until: None,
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

    /// The size of the next scan, of which `shares` should each hold `scan_count`. It is `None` while the job must wait.
    pub fn size_scan(
        &mut self,
        now: Instant,
        shares: &[BlockShare],
        scan_count: u64,
    ) -> Option<u64> {
        let sizes = shares.iter().map(|share| share.get_transfer_block_count(scan_count));
        let limits =
            shares.iter().map(|share| share.limit_block_count.max(MIN_TRANSFER_BLOCK_COUNT));
        self.mean_scan_bytes = limits
            .min()
            .filter(|count| *count < MIN_SCAN_BLOCK_COUNT)
            .map(|count| count * BLOCK_BYTES);
        (self.scans_paused_until <= Some(now)
            && shares.iter().all(|share| share.free_block_count > 0))
        .then(|| sizes.min().unwrap_or(u64::MAX).max(MIN_SCAN_BLOCK_COUNT))
    }

    /// Charges `path` of the replica on `link`. A query without data costs as much as one block.
    pub fn charge_query(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        query: QueryKey,
        (link, path): (LinkId, DataPath),
        block_count: u64,
    ) {
        if !replicas.queries.contains_key(query) {
            return;
        }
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
            if let Some((latency, mean_bytes)) = latency.zip(self.mean_scan_bytes) {
                let factor = charge.bytes.saturating_sub(mean_bytes) as f64 / mean_bytes as f64;
                let pause = latency.mul_f64(factor).min(MAX_SCAN_PAUSE);
                self.scans_paused_until = self.scans_paused_until.max(Some(now + pause));
            }
            false
        });
    }

    pub fn release_idle_shares(&mut self) {
        self.account.release_idle_shares();
    }

    /// Whether the job may start a fetch to the replica on `target`. A window at its floor holds one transfer for
    /// each job, so the job may always have one for each round trip.
    pub fn permits_fetch(&mut self, now: Instant, replicas: &ReplicaSet, target: LinkId) -> bool {
        let resources = list_resources(replicas, target, DataPath::Link);
        let fetches = self.charges.iter().filter(|charge| charge.resources == resources);
        let fetch_count = fetches.count() as u64;
        self.request_share(now, replicas, target, DataPath::Link).free_block_count > 0
            || fetch_count < FETCH_ROUND_TRIP_COUNT
    }

    /// Whether a link's window needs pings to measure its queue.
    pub fn has_link_transfer(&self) -> bool {
        let mut resources = self.charges.iter().flat_map(|charge| &charge.resources);
        resources.any(|resource| matches!(resource, Resource::Link(_)))
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{DiskId, ShardIndex, ShardKey, StoreReply, StoreRequest, VolumeId};

    use super::*;
    use crate::shard::peer::Peer;
    use crate::shard::replica_set::QueryOwner;

    const LINK: LinkId = LinkId(1);

    /// Returns a replica, and `job_count` jobs that share the initial windows of its link and its disk.
    fn start_jobs(now: Instant, job_count: usize) -> (ReplicaSet, Vec<JobBudget>) {
        let mut replicas = ReplicaSet::new(ShardKey { volume: VolumeId(1), shard: ShardIndex(0) });
        let address = ([127, 0, 0, 1], 1).into();
        replicas.peers.push(Peer::new(DiskId(1), String::new(), address, Default::default(), now));
        replicas.dial_peer(now, 0, false, false);
        let budget = CopyBudget::default();
        let mut jobs = Vec::from_iter((0..job_count).map(|_| JobBudget::new(&budget)));
        jobs.iter_mut()
            .for_each(|job| _ = job.request_share(now, &replicas, LINK, DataPath::DiskAndLink));
        (replicas, jobs)
    }

    fn send_query(now: Instant, replicas: &mut ReplicaSet) -> QueryKey {
        replicas.send_query(now, LINK, QueryOwner::Probe, |tag| StoreRequest::SyncAll { tag })
    }

    #[test]
    fn job_with_a_small_share_pauses_between_scans_of_the_minimum_size() {
        // The disk's window has 256 blocks.
        for (job_count, expected_count, pause_ms) in
            [(1, 64, 0), (8, 32, 0), (32, 32, 3), (256, 32, 7)]
        {
            let start = Instant::now();
            let (mut replicas, mut jobs) = start_jobs(start, job_count);
            let job = &mut jobs[0];
            let shares = [job.request_share(start, &replicas, LINK, DataPath::Disk)];
            assert_eq!(job.size_scan(start, &shares, PIPELINE_DEPTH), Some(expected_count));
            let query = send_query(start, &mut replicas);
            job.charge_query(start, &replicas, query, (LINK, DataPath::Disk), expected_count);
            replicas.queries[query].reply = Some(Box::new(StoreReply::Done));
            let mut times = (1..).map(|ms| start + Duration::from_millis(ms)).peekable();
            job.settle_charges(*times.peek().unwrap(), &replicas);
            let is_permitted = |now| job.size_scan(now, &shares, PIPELINE_DEPTH).is_some();
            assert_eq!(times.position(is_permitted), Some(pause_ms), "{job_count} jobs");
        }
    }

    #[test]
    fn job_has_two_fetches_in_flight_although_one_fills_its_share() {
        let now = Instant::now();
        let (mut replicas, mut jobs) = start_jobs(now, 1);
        for is_permitted in [true, true, false] {
            assert_eq!(jobs[0].permits_fetch(now, &replicas, LINK), is_permitted);
            let query = send_query(now, &mut replicas);
            jobs[0].charge_query(now, &replicas, query, (LINK, DataPath::Link), 64);
        }
    }
}

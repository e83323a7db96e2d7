//! Closed-loop clients that send random requests through every open export.

use std::ops::Range;

use pipevol_checker::{Request, SECTOR_SIZE};
use pipevol_protocol::{BLOCK_SIZE, View};
use pipevol_replication::STRIPE_BYTES;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::cluster::{ClientInfo, Cluster};
use crate::message::NodeId;
use crate::random::Random;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
const MAX_REGION_COUNT: u64 = 8;

/// Requests stay in one small region around each stripe boundary, so that they overlap often and
/// span shards.
#[derive(Clone, Copy, Debug)]
pub struct WorkloadConfig {
    /// For each connection. An export starts with two.
    pub queue_depth: usize,
    /// The blocks of a region on each side of its boundary.
    pub region_radius_blocks: u64,
    pub max_request_blocks: u64,
    pub hot_block_percent: u32,
    /// Requests that start and end at any sector.
    pub unaligned_percent: u32,
    pub force_unit_access_percent: u32,
    pub read_weight: u32,
    pub write_weight: u32,
    pub trim_weight: u32,
    pub flush_weight: u32,
    pub block_status_weight: u32,
}

impl Default for WorkloadConfig {
    fn default() -> Self {
        Self {
            queue_depth: 8,
            region_radius_blocks: 16,
            max_request_blocks: 4,
            hot_block_percent: 20,
            unaligned_percent: 20,
            force_unit_access_percent: 2,
            read_weight: 30,
            write_weight: 60,
            trim_weight: 5,
            flush_weight: 2,
            block_status_weight: 3,
        }
    }
}

pub struct Workload {
    pub config: WorkloadConfig,
    /// The clients of every other node stay idle.
    pub only_node: Option<NodeId>,
    /// The requests that are still to be submitted.
    pub(crate) remaining_count: u64,
    seen_change_count: Option<u64>,
    random: Random,
}

impl Workload {
    pub(crate) fn new(config: WorkloadConfig, random: Random) -> Self {
        Self { config, only_node: None, remaining_count: 0, seen_change_count: None, random }
    }

    pub fn add_requests(&mut self, count: u64) {
        (self.remaining_count, self.seen_change_count) = (self.remaining_count + count, None);
    }

    /// The byte ranges that requests to a view of `size_bytes` use.
    pub(crate) fn iter_regions(&self, size_bytes: u64) -> impl Iterator<Item = Range<u64>> + use<> {
        let radius = self.config.region_radius_blocks * BLOCK_BYTES;
        let boundaries = (0..MAX_REGION_COUNT.min(size_bytes / STRIPE_BYTES + 1))
            .map(|index| index * STRIPE_BYTES);
        boundaries.map(move |offset| offset.saturating_sub(radius)..size_bytes.min(offset + radius))
    }

    pub(crate) fn submit_requests(&mut self, cluster: &mut Cluster) {
        let change_count = cluster.get_client_change_count();
        if self.seen_change_count.replace(change_count) == Some(change_count) {
            return;
        }
        while self.remaining_count > 0 {
            let clients = cluster
                .iter_clients()
                .filter(|client| self.only_node.is_none_or(|node| node == client.node));
            let ready = clients.filter(|client| client.outstanding_count < self.config.queue_depth);
            let Some(client) = ready.choose(&mut self.random) else { return };
            self.remaining_count -= 1;
            cluster.submit_request(&client, self.generate_request(&client));
        }
    }

    /// A deposed controller's queues are full of stalled requests, so it would get no further read.
    pub(crate) fn read_through_deposed_controllers(&mut self, cluster: &mut Cluster) {
        let is_deposed =
            |client: &ClientInfo| client.owner != cluster.get_membership(client.volume).owner;
        for client in Vec::from_iter(cluster.iter_clients().filter(is_deposed)) {
            let Range { start: offset, end } = self.generate_range(client.size_bytes);
            cluster.submit_request(&client, Request::Read { offset, length: end - offset });
        }
    }

    pub(crate) fn generate_request(&mut self, client: &ClientInfo) -> Request {
        let Range { start: offset, end } = self.generate_range(client.size_bytes);
        let (config, length) = (self.config, end - offset);
        let is_durable = self.random.random_ratio(config.force_unit_access_percent, 100);
        let is_head = client.view == View::Head;
        let choices = [
            (Request::Read { offset, length }, config.read_weight + u32::from(!is_head)),
            (Request::BlockStatus { offset, length }, config.block_status_weight),
            (Request::Write { offset, length, is_durable }, config.write_weight),
            (Request::Zero { offset, length, is_durable }, config.trim_weight),
            (Request::Flush, config.flush_weight),
        ];
        let choices = if is_head { &choices[..] } else { &choices[..2] };
        choices.choose_weighted(&mut self.random, |choice| choice.1).expect("a weight is above 0").0
    }

    fn generate_range(&mut self, size_bytes: u64) -> Range<u64> {
        let region = match self.random.random_ratio(self.config.hot_block_percent, 100) {
            true => STRIPE_BYTES - BLOCK_BYTES..STRIPE_BYTES + BLOCK_BYTES,
            false => {
                self.iter_regions(size_bytes).choose(&mut self.random).expect("a view has a region")
            }
        };
        let Self { config, random, .. } = self;
        let unit = if random.random_ratio(config.unaligned_percent, 100) {
            SECTOR_SIZE
        } else {
            BLOCK_BYTES
        };
        let max_block_count = if random.random_ratio(1, 3) { config.max_request_blocks } else { 1 };
        let offset = random.random_range(region.start / unit..region.end / unit) * unit;
        let length = random.random_range(1..=max_block_count * BLOCK_BYTES / unit) * unit;
        offset..region.end.min(offset + length)
    }
}

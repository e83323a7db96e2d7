//! Random faults of client connections.

use std::time::Duration;

use pipevol_checker::Request;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{FaultInjector, FaultKind, Repair};
use crate::cluster::{ClientInfo, Cluster, RequestQueue};
use crate::environment::Time;
use crate::random::RandomExt;
use crate::simulation::Simulation;

/// Shorter than the idle period that precedes the final comparison of the replicas.
const MAX_REQUEST_STALL: Duration = Duration::from_secs(2);
const MAX_CONNECTION_COUNT: usize = 8;

impl FaultInjector {
    pub(super) fn inject_connection_fault(&mut self, simulation: &mut Simulation, kind: FaultKind) {
        let Simulation { cluster, workload, .. } = simulation;
        let Some(client) = cluster.iter_clients().choose(&mut self.random) else { return };
        if kind == FaultKind::ExtraConnection {
            if cluster.iter_clients().count() < MAX_CONNECTION_COUNT {
                cluster.add_connection(&client);
            }
            return;
        }
        let [stall, close_delay] = [(); 2]
            .map(|()| self.random.sample_log_uniform(Duration::from_micros(10), MAX_REQUEST_STALL));
        let queue = self.random.choose_value(&[RequestQueue::Socket, RequestQueue::Shards]);
        cluster.stall_requests(&client, queue, stall);
        self.stalls_end_at = self.stalls_end_at.max(cluster.get_time() + stall);
        for _ in 0..self.random.random_range(1..=4) {
            cluster.submit_request(&client, workload.generate_request(&client));
        }
        if kind == FaultKind::AbandonedConnection {
            let now = cluster.get_time();
            let step = Repair::AbandonConnection { client, stall_ends_at: now + stall };
            self.repairs.push((now + close_delay.min(stall), step));
        }
    }

    /// Repeats the abandoned requests with new data, and reads their ranges after the stall.
    pub(super) fn replace_connection(
        &mut self,
        cluster: &mut Cluster,
        old: &ClientInfo,
        stall_ends_at: Time,
    ) {
        cluster.add_connection(old);
        let requests = cluster.abandon_connection(old);
        let others = cluster
            .iter_clients()
            .filter(|other| (other.owner, other.export) == (old.owner, old.export));
        let client = others.choose(&mut self.random).expect("a connection was added");
        let ranges = requests
            .iter()
            .map(|request| request.get_byte_range())
            .filter(|bytes| !bytes.is_empty());
        let reads = ranges
            .map(|bytes| Request::Read { offset: bytes.start, length: bytes.end - bytes.start });
        let read_at = stall_ends_at + self.sample_delay();
        self.repairs.push((read_at, Repair::SubmitRequests(client, reads.collect())));
        self.repairs.push((cluster.get_time(), Repair::SubmitRequests(client, requests)));
    }
}

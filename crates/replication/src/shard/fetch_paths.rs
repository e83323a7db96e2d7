//! Tracks the members from which the target of one rebuild can fetch blocks directly.
//!
//! A path is used once a fetch without keys has shown that it works. Until then, and after any failure, the
//! controller relays that member's blocks, so a copy never waits for a path. See `journal/direct-copies.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    FetchRequest, FetchSource, ProtocolVersion, Request, StoreReply, VersionKey,
};

use super::jobs::JobId;
use super::peer::{Peer, Role};
use super::replica_set::{QueryKey, QueryOutcome, QueryOwner, ReplicaSet};
use crate::exchange::LinkId;

/// The first probe can reach a member before the controller's permission does.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(20);
/// The delay doubles with each failure, up to 41 s.
const MAX_DOUBLING_COUNT: u32 = 11;

/// Fetches may start this much ahead of their pace, so that a short path needs no timer.
const MAX_BURST_DURATION: Duration = Duration::from_micros(250);

enum PathState {
    Unusable { probe_at: Instant },
    Probing(QueryKey),
    Usable,
}

struct Path {
    state: PathState,
    failure_count: u32,
}

impl Path {
    fn record_failure(&mut self, now: Instant) {
        let delay = MIN_PROBE_DELAY * (1 << self.failure_count.min(MAX_DOUBLING_COUNT));
        self.state = PathState::Unusable { probe_at: now + delay };
        self.failure_count += 1;
    }
}

#[derive(Default)]
pub(super) struct FetchPaths {
    /// By the link of the source.
    paths: BTreeMap<LinkId, Path>,
    pub pacer: FetchPacer,
}

/// Spreads the fetches of one window over their shortest latency. In a burst they would queue on the target's link,
/// and that queue would keep the window from growing while the link is half idle.
#[derive(Default)]
pub(super) struct FetchPacer {
    min_latency: Option<Duration>,
    next_fetch_at: Option<Instant>,
    /// Set if the pace has delayed a fetch.
    pub wake_time: Option<Instant>,
}

impl FetchPacer {
    pub fn permits_fetch(&mut self, now: Instant) -> bool {
        self.wake_time = self.next_fetch_at.filter(|time| now + MAX_BURST_DURATION < *time);
        self.wake_time.is_none()
    }

    /// The fetch takes `share_fraction` of the job's share of the target's link.
    pub fn record_start(&mut self, now: Instant, share_fraction: f64) {
        let interval = self.min_latency.unwrap_or_default().mul_f64(share_fraction.min(1.0));
        self.next_fetch_at = Some(self.next_fetch_at.unwrap_or(now).max(now) + interval);
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.min_latency = Some(self.min_latency.unwrap_or(latency).min(latency));
    }
}

/// Returns the peer's link if its version has fetches.
fn find_fetching_link(peer: &Peer) -> Option<LinkId> {
    peer.get_open_link().filter(|link| link.version >= ProtocolVersion::V6).map(|link| link.id)
}

fn find_fetching_peer(replicas: &ReplicaSet, link: LinkId) -> Option<&Peer> {
    replicas.peers.iter().find(|peer| find_fetching_link(peer) == Some(link))
}

impl FetchPaths {
    pub fn advance_probes(
        &mut self,
        now: Instant,
        replicas: &mut ReplicaSet,
        job: JobId,
        target: LinkId,
    ) {
        if find_fetching_peer(replicas, target).is_none() {
            return;
        }
        self.paths.retain(|source, _| replicas.find_by_link(*source).is_some());
        for source in replicas.iter_members().filter_map(find_fetching_link) {
            let state = PathState::Unusable { probe_at: now };
            self.paths.entry(source).or_insert(Path { state, failure_count: 0 });
        }
        for (&source, path) in &mut self.paths {
            match path.state {
                PathState::Unusable { probe_at } if probe_at <= now => {
                    let query = send_fetch(replicas, job, source, target, Vec::new());
                    path.state = PathState::Probing(query);
                }
                PathState::Probing(query) => match replicas.poll_queries(&[query]) {
                    QueryOutcome::Pending => {}
                    QueryOutcome::Answered(replies)
                        if matches!(replies[..], [StoreReply::Fetched(Some(_))]) =>
                    {
                        path.state = PathState::Usable
                    }
                    _ => path.record_failure(now),
                },
                PathState::Unusable { .. } | PathState::Usable => {}
            }
        }
    }

    pub fn is_usable(&self, source: LinkId) -> bool {
        self.paths.get(&source).is_some_and(|path| matches!(path.state, PathState::Usable))
    }

    /// The fetches in flight fail together, and count once.
    pub fn record_failure(&mut self, now: Instant, source: LinkId) {
        let path =
            self.paths.get_mut(&source).filter(|path| matches!(path.state, PathState::Usable));
        if let Some(path) = path {
            tracing::debug!("copy is relayed after a failed fetch");
            path.record_failure(now);
        }
    }
}

/// A late answer does not count against `target`, because the source or the path may be the cause.
pub(super) fn send_fetch(
    replicas: &mut ReplicaSet,
    job: JobId,
    source: LinkId,
    target: LinkId,
    keys: Vec<VersionKey>,
) -> QueryKey {
    let Some(Peer { disk, node, address, .. }) = find_fetching_peer(replicas, source) else {
        return QueryKey::default();
    };
    let source = FetchSource { disk: *disk, node: node.clone(), address: *address };
    replicas.send_untimed_query(target, QueryOwner::Job(job), |tag| {
        Request::Fetch(Box::new(FetchRequest { tag, source, keys }))
    })
}

/// Lets exactly the nodes of `targets` read from the members.
pub(super) fn announce_copy_readers(replicas: &mut ReplicaSet, targets: &[LinkId]) {
    for index in 0..replicas.peers.len() {
        let peer = &replicas.peers[index];
        let readers = if peer.role == Role::Member { targets } else { &[] };
        let link = peer.get_open_link().filter(|link| link.copy_readers != readers);
        let Some(id) = link.and(find_fetching_link(peer)) else { continue };
        let peers = readers.iter().filter_map(|target| find_fetching_peer(replicas, *target));
        let nodes = peers.map(|peer| peer.node.clone()).collect();
        replicas.outbox.send_request(id, Request::SetCopyReaders(nodes));
        replicas.peers[index].link.iter_mut().for_each(|link| link.copy_readers = readers.to_vec());
    }
}

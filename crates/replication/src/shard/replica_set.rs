//! The replicas of one shard: fan-out of mutations and syncs, and the table of tagged queries.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    DiskId, OpenRequest, ProtocolVersion, ReplicaStatistics, Request, Round, Sequence, ShardKey,
    StoreReply, StoreRequest, Tag,
};
use slotmap::{Key, SlotMap};
use smallvec::SmallVec;

use super::confirmation::RoundCounter;
use super::jobs::JobId;
use super::log::{MutationLog, count_data_blocks};
use super::outbox::{Outbox, ShardAction};
use super::peer::{LinkState, Peer, Role};
use super::reads::ReadKey;
use crate::exchange::{Failure, LinkId};
use crate::timing::CLONE_TIMEOUT;

slotmap::new_key_type! {
    /// Sent as the tag. It carries a generation, so a late or duplicate reply matches nothing.
    pub(super) struct QueryKey;
}

impl QueryKey {
    pub fn to_tag(self) -> Tag {
        Tag(self.data().as_ffi())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueryOwner {
    /// `block_count` is its charge to the read window of the link.
    Read {
        key: ReadKey,
        block_count: u64,
    },
    Job(JobId),
    /// A sync that shows that a member's disk works.
    Probe,
}

/// A tagged request to one replica.
pub(super) struct Query {
    pub link: LinkId,
    pub owner: QueryOwner,
    /// A missing reply counts against the replica from then on.
    pub expected_at: Option<Instant>,
    /// Kept here until the owning job polls for it.
    pub reply: Option<Box<StoreReply>>,
}

pub(super) enum QueryOutcome {
    Pending,
    /// A link closed before its reply was polled.
    Interrupted,
    Answered(Vec<StoreReply>),
}

pub(super) struct ReplicaSet {
    pub key: ShardKey,
    pub rounds: RoundCounter,
    pub peers: Vec<Peer>,
    pub queries: SlotMap<QueryKey, Query>,
    /// Counters that outlive a peer's eviction.
    pub statistics: BTreeMap<DiskId, ReplicaStatistics>,
    pub outbox: Outbox,
    /// When a member was last sent a request that changes its blocks outside the sequence.
    pub member_repaired_at: Option<Instant>,
    last_link: LinkId,
}

impl ReplicaSet {
    pub fn new(key: ShardKey) -> Self {
        let (rounds, peers, queries, statistics, outbox, last_link) = Default::default();
        Self {
            key,
            rounds,
            peers,
            queries,
            statistics,
            outbox,
            member_repaired_at: None,
            last_link,
        }
    }

    pub fn find_by_disk(&self, disk: DiskId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.disk == disk)
    }

    pub fn find_by_link(&self, id: LinkId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.link.as_ref().is_some_and(|link| link.id == id))
    }

    /// `connection` is the driver's name for a link.
    pub fn find_by_connection(&self, connection: LinkId) -> Option<usize> {
        let mut links = self.peers.iter().map(|peer| peer.link.as_ref());
        links.position(|link| link.is_some_and(|link| link.connection == connection))
    }

    pub fn get_link_mut(&mut self, id: LinkId) -> Option<&mut LinkState> {
        self.peers.iter_mut().filter_map(|peer| peer.link.as_mut()).find(|link| link.id == id)
    }

    pub fn record_read_reply(&mut self, id: LinkId, block_count: u64, latency: Duration) {
        let others =
            self.peers.iter().filter_map(Peer::get_member_link).filter(|link| link.id != id);
        let peer_latency = others.filter_map(|link| link.read_window.get_latency()).min();
        if let Some(link) = self.get_link_mut(id) {
            link.read_window.record_reply(block_count, latency, peer_latency);
        }
    }

    pub fn update_statistics(&mut self, link: LinkId, update: impl FnOnce(&mut ReplicaStatistics)) {
        if let Some(index) = self.find_by_link(link) {
            update(self.statistics.entry(self.peers[index].disk).or_default());
        }
    }

    /// The store on `link` lacks blocks that another may still return. Its damage count outlasts this controller.
    pub fn record_damage(&mut self, link: LinkId) {
        if self.find_by_link(link).is_some_and(|index| self.peers[index].damage_count == 0) {
            self.outbox.send_store_request(link, StoreRequest::RecordDamage);
        }
    }

    /// Tells the replica that the damage that it has reported is repaired as far as possible.
    pub fn clear_damage(&mut self, link: LinkId) {
        let damage_count =
            self.find_by_link(link).map_or(0, |index| self.peers[index].damage_count);
        if damage_count > 0 {
            self.outbox.send_store_request(link, StoreRequest::ClearDamage { damage_count });
        }
    }

    /// Returns whether the replica must be sent no repair: one that waited for space would hold back
    /// every trim. A scrub follows when it has space again.
    pub fn defer_repair_if_exhausted(&mut self, link: LinkId) -> bool {
        let Some(index) = self.find_by_link(link) else { return false };
        let peer = &mut self.peers[index];
        peer.has_deferred_repair = peer.lacks_repair_space;
        peer.has_deferred_repair
    }

    pub fn iter_required(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.is_required())
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.role == Role::Member)
    }

    /// The links of all members, or `None` while one of them is disconnected.
    pub fn list_member_links(&self) -> Option<Vec<LinkId>> {
        let links: Option<Vec<_>> =
            self.iter_members().map(|peer| Some(peer.get_open_link()?.id)).collect();
        links.filter(|links| !links.is_empty())
    }

    pub fn get_confirmed_round(&self) -> Round {
        self.iter_required().map(|peer| peer.confirmed_round).min().unwrap_or_default()
    }

    /// The number of failure domains of the members for which `is_included` returns true.
    pub fn count_member_copies(&self, is_included: impl Fn(&Peer) -> bool) -> usize {
        let copies = &self.outbox.policy.copies;
        copies.count_copies(|disk| {
            self.iter_members().any(|peer| peer.disk == disk && is_included(peer))
        })
    }

    /// Whether the members for which `is_included` returns true allow the eviction of a slow or full one.
    pub fn has_slow_eviction_quorum(&self, is_included: impl Fn(&Peer) -> bool) -> bool {
        self.count_member_copies(is_included) >= self.outbox.policy.min_member_count.max(2)
    }

    /// The highest sequence that two members, or the only one, have on stable storage. They must be in
    /// two failure domains, unless all members share one.
    pub fn get_redundant_sequence(&self) -> Sequence {
        let mut sequences: SmallVec<[_; 8]> =
            self.iter_members().map(|peer| peer.durable).collect();
        sequences.sort_unstable();
        sequences.truncate(sequences.len().saturating_sub(1).max(1));
        let needed_count = self.count_member_copies(|_| true).min(2);
        let is_redundant = |sequence: &Sequence| {
            self.count_member_copies(|peer| peer.durable >= *sequence) >= needed_count
        };
        sequences.into_iter().rfind(is_redundant).unwrap_or_default()
    }

    pub fn dial_peer(
        &mut self,
        now: Instant,
        index: usize,
        discards_damaged: bool,
        accepts_loss: bool,
    ) {
        self.last_link = self.last_link.successor();
        let (link, peer) = (self.last_link, &mut self.peers[index]);
        peer.link = Some(LinkState::new(link, now));
        let (disk, owner) = (peer.disk, self.outbox.fence.owner);
        self.outbox.actions.push_back(ShardAction::Connect { link, disk, address: peer.address });
        let request = OpenRequest {
            disk,
            key: self.key,
            owner,
            link_number: link.0,
            discards_damaged,
            accepts_loss,
            version: ProtocolVersion::LATEST,
        };
        self.outbox.send_request(link, Request::Open(request));
    }

    pub fn close_link(&mut self, index: usize) {
        if let Some(link) = self.peers[index].link.take() {
            self.peers[index].sent = self.peers[index].sent.max(link.sent);
            self.queries.retain(|_, query| query.link != link.id);
            self.outbox.renamed_links.retain(|(id, _)| *id != link.id);
            self.outbox.actions.push_back(ShardAction::Close { link: link.connection });
        }
    }

    /// Keeps the connection of a peer, while every read and job sees its link close.
    ///
    /// The old id may be the driver's name, so nothing must be sent to it. `send_query` ensures that.
    pub fn rename_link(&mut self, index: usize) {
        let link = self.peers[index].link.as_mut().expect("the peer has a link");
        self.queries.retain(|_, query| query.link != link.id);
        self.outbox.renamed_links.retain(|(id, _)| *id != link.id);
        self.last_link = self.last_link.successor();
        (link.id, link.read_window, link.pending_probe_at) =
            (self.last_link, Default::default(), None);
        self.outbox.renamed_links.push((link.id, link.connection));
    }

    /// Sends each replica the mutations that it has not been sent, in frames of about
    /// `frame_block_count` blocks, so that it can store one frame while the next is in transit.
    pub fn transmit_mutations(&mut self, now: Instant, log: &MutationLog, frame_block_count: u64) {
        for peer in self.peers.iter_mut().filter(|peer| peer.role >= Role::Target) {
            let Some(link) = peer.link.as_mut().filter(|link| link.is_open) else { continue };
            while link.sent < log.last_sequence() {
                let unsent_count = log.last_sequence().0 - link.sent.0;
                let mut mutations =
                    Vec::with_capacity(unsent_count.min(frame_block_count) as usize);
                let mut block_count = 0;
                for mutation in log.iter_after(link.sent) {
                    mutations.push(mutation.clone());
                    block_count += count_data_blocks(mutation).max(1);
                    if block_count >= frame_block_count {
                        break;
                    }
                }
                if link.unheld_frames.is_empty() {
                    link.write_progress_at = now;
                }
                let first_sequence = link.sent.successor();
                link.sent.0 += mutations.len() as u64;
                link.unheld_frames.push_back((link.sent, block_count));
                link.unheld_block_count += block_count;
                link.timed_write.get_or_insert((link.sent, now));
                self.outbox.send_store_request(
                    link.id,
                    StoreRequest::Mutate { first_sequence, mutations },
                );
            }
        }
    }

    /// Asks each required replica to sync through `through`, which it must have been sent, and to confirm
    /// the latest flush. A learner syncs too, so that it is measured as a member would be.
    pub fn request_syncs(&mut self, now: Instant, through: Sequence) {
        for peer in self.peers.iter_mut().filter(|peer| peer.role >= Role::Learner) {
            let Some(link) = peer.link.as_mut().filter(|link| link.is_open) else { continue };
            if peer.role != Role::Learner
                && let Some(flush) = self.rounds.find_new_flush(&link.rounds, peer.confirmed_round)
            {
                // The flush may be from an epoch that had a longer log.
                let flushed = flush.through.min(through);
                // Without a sync, a ping takes as few messages, and the failure detector times it.
                if flushed > peer.durable && link.version >= ProtocolVersion::V6 {
                    let round = self.rounds.close_round();
                    link.rounds.carried = round;
                    link.record_sync_request(now, flushed, peer.durable);
                    self.outbox.send_request(link.id, Request::Flush { through: flushed, round });
                } else {
                    link.rounds.pinged = flush.round;
                }
            }
            if link.record_sync_request(now, through, peer.durable) {
                self.outbox.send_store_request(link.id, StoreRequest::Sync { through });
            }
        }
    }

    pub fn handle_flushed(&mut self, index: usize, round: Round) -> Result<(), Failure> {
        let peer = &mut self.peers[index];
        if peer.link.as_ref().is_none_or(|link| round > link.rounds.carried) {
            return Err(Failure::InvalidResponse);
        }
        peer.confirmed_round = peer.confirmed_round.max(round);
        Ok(())
    }

    /// A query on a link that has closed is interrupted at once.
    pub fn send_query(
        &mut self,
        now: Instant,
        link: LinkId,
        owner: QueryOwner,
        build_request: impl FnOnce(Tag) -> StoreRequest,
    ) -> QueryKey {
        let Some(index) = self.find_by_link(link) else { return QueryKey::null() };
        self.queries.insert_with_key(|key| {
            let request = build_request(key.to_tag());
            if matches!(request, StoreRequest::Repair { .. } | StoreRequest::SetLostRange { .. })
                && self.peers[index].is_required()
            {
                self.member_repaired_at = Some(now);
            }
            let expected_at = match request {
                StoreRequest::Clone { .. } | StoreRequest::CloneHead { .. } => {
                    Some(now + CLONE_TIMEOUT)
                }
                // Its time grows with the store, and no client request waits for it.
                StoreRequest::GetUsage { .. } | StoreRequest::Checkpoint { .. } => None,
                _ => Some(now),
            };
            self.outbox.send_store_request(link, request);
            Query { link, owner, expected_at, reply: None }
        })
    }

    /// As [`Self::send_query`], for a request that is not for the store. A missing reply counts against no replica.
    pub fn send_untimed_query(
        &mut self,
        link: LinkId,
        owner: QueryOwner,
        build_request: impl FnOnce(Tag) -> Request,
    ) -> QueryKey {
        if self.find_by_link(link).is_none() {
            return QueryKey::null();
        }
        let key = self.queries.insert(Query { link, owner, expected_at: None, reply: None });
        self.outbox.send_request(link, build_request(key.to_tag()));
        key
    }

    /// Sends the same query on each of `links`, at the same point of the sequence.
    pub fn broadcast_query(
        &mut self,
        now: Instant,
        links: &[LinkId],
        job: JobId,
        build_request: impl Fn(Tag) -> StoreRequest,
    ) -> Vec<QueryKey> {
        let owner = QueryOwner::Job(job);
        links.iter().map(|link| self.send_query(now, *link, owner, &build_request)).collect()
    }

    pub fn cancel_queries(&mut self, job: JobId) {
        self.queries.retain(|_, query| query.owner != QueryOwner::Job(job));
    }

    /// Removes the queries from the table, unless the outcome is `Pending`.
    pub fn poll_queries(&mut self, keys: &[QueryKey]) -> QueryOutcome {
        let is_interrupted = keys.iter().any(|key| !self.queries.contains_key(*key));
        if !is_interrupted && keys.iter().any(|key| self.queries[*key].reply.is_none()) {
            return QueryOutcome::Pending;
        }
        let replies =
            keys.iter().filter_map(|key| Some(*self.queries.remove(*key)?.reply?)).collect();
        if is_interrupted { QueryOutcome::Interrupted } else { QueryOutcome::Answered(replies) }
    }
}

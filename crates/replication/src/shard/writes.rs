//! The write path of a shard: admission, merging of partial blocks, sequencing and commit.

use std::time::Instant;

use bytes::{Bytes, BytesMut};
use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockIndex, BlockRange, Mutation, OperationError, Round, Sequence, View,
};

use super::ShardController;
use super::log::{LogEntry, count_data_blocks, get_range};
use super::outbox::RequestKind;
use super::peer::{Peer, Role};
use super::reads::{ReadKey, Reader};
use super::repeat_guard::RepeatVerdict;
use super::write_fence::{QueuedChange, Verdict};
use crate::exchange::{Change, ClientId, ReadKind, ShardOutput, get_zeros};
use crate::timing::DEAD_TIMEOUT;

/// Partial writes that wait for the current contents of their block.
pub(super) struct PendingMerge {
    read: ReadKey,
    changes: Vec<QueuedChange>,
}

impl ShardController {
    /// Drops the unsequenced changes of a router that no longer exists.
    pub fn handle_client_closed(&mut self, client: ClientId) {
        self.has_input = true;
        self.retain_changes(|queued| queued.requester.client != client);
        self.write_fence.handle_client_closed(client);
        self.background_clients.remove_client(client);
    }

    /// `client` charges its requests for `view` to the copy budget, which needs the round trips of this shard's pings.
    pub fn add_background_client(&mut self, client: ClientId, view: View) {
        self.background_clients.add_client(client, view);
        self.background_clients.announce_views(&mut self.replicas);
    }

    pub(super) fn retain_changes(&mut self, is_kept: impl Fn(&QueuedChange) -> bool + Copy) {
        self.queued_changes.retain(is_kept);
        self.merges.retain(|_, merge| {
            merge.changes.retain(is_kept);
            if merge.changes.is_empty() {
                self.reads.cancel(merge.read);
            }
            !merge.changes.is_empty()
        });
        self.merging_change_count = self.merges.values().map(|merge| merge.changes.len()).sum();
        self.write_fence.retain_changes(is_kept);
        self.write_fence.retain_merges(|block| self.merges.contains_key(&block));
    }

    fn requeue_changes(&mut self, changes: Vec<QueuedChange>) {
        changes.into_iter().rev().for_each(|queued| self.queued_changes.push_front(queued));
    }

    pub(super) fn count_uncommitted_blocks(&self) -> u64 {
        self.log.data_block_count() + self.merging_change_count as u64
    }

    /// The most blocks that the send queue of a rebuild's target or a learner may hold. No commit waits for them.
    pub(super) fn count_target_lag_blocks(&self) -> u64 {
        let targets = self
            .replicas
            .peers
            .iter()
            .filter(|peer| matches!(peer.role, Role::Target | Role::Learner));
        targets.filter_map(|peer| Some(peer.link.as_ref()?.unheld_block_count)).max().unwrap_or(0)
    }

    /// Sequences queued changes, as far as the limits and the replicas' space allow.
    pub(super) fn admit_changes(&mut self, now: Instant) {
        self.queued_changes.record_commits(now, &self.log);
        let is_full = self.replicas.iter_required().any(|peer| peer.is_full);
        while self.log.entry_count() + self.merging_change_count < self.limits.max_mutation_count
            && self.count_uncommitted_blocks() < self.limits.max_block_count
            && self.durability.has_capacity(self.count_uncommitted_blocks())
            && self.durability.is_below_memory_limit(self.count_target_lag_blocks())
            && let Some(queued) =
                self.write_fence.poll_released(now).or_else(|| self.queued_changes.pop_front(now))
        {
            if now >= queued.requester.deadline {
                continue;
            }
            if self.replicas.outbox.is_revoked(&queued.requester) {
                self.replicas.outbox.send_reply(queued.requester, Err(OperationError::Revoked));
                continue;
            }
            if self.cipher.is_locked() {
                self.replicas.outbox.send_reply(queued.requester, Err(OperationError::MissingKey));
                continue;
            }
            if queued.requester.export != self.replicas.outbox.policy.writer_export {
                return self.queued_changes.push_front(queued);
            }
            match self.repeat_guard.check_write(queued.forwarded, || queued.get_block_range()) {
                RepeatVerdict::Admit => {}
                RepeatVerdict::Wait => {
                    self.queued_changes.push_front(queued);
                    return self.report_status(now);
                }
                RepeatVerdict::Refuse => {
                    tracing::debug!("repeat of a forwarded write is refused");
                    self.replicas
                        .outbox
                        .send_reply(queued.requester, Err(OperationError::TimedOut));
                    continue;
                }
            }
            if is_full
                && (self.lacks_log_space()
                    || !matches!(queued.change, Change::Whole(Mutation::Trim(_))))
            {
                if self.can_evict_full_member() || !self.has_connected_full_member(now) {
                    // The full replica is about to be evicted, or reports its space again when it returns.
                    return self.queued_changes.push_front(queued);
                }
                if self.has_exhausted_member()
                    || !matches!(queued.change, Change::Partial { is_trim_edge: true, .. })
                {
                    tracing::debug!("write refused for lack of space");
                    self.replicas.outbox.send_reply(queued.requester, Err(OperationError::NoSpace));
                    continue;
                }
            }
            self.admit_change(now, queued);
        }
    }

    /// A link stays open for a while after its ping has timed out, and its last space report is then outdated.
    fn has_connected_full_member(&self, now: Instant) -> bool {
        let full_peers = self.replicas.iter_required().filter(|peer| peer.is_full);
        full_peers
            .filter_map(Peer::get_open_link)
            .filter(|link| !link.has_late_answer)
            .any(|link| link.pending_ping.is_none_or(|ping| now < ping.sent_at + DEAD_TIMEOUT))
    }

    pub(super) fn can_evict_full_member(&self) -> bool {
        self.replicas
            .has_slow_eviction_quorum(|peer| peer.get_open_link().is_some() && !peer.is_full)
    }

    fn admit_change(&mut self, now: Instant, queued: QueuedChange) {
        match self.write_fence.check_change(now, queued) {
            Verdict::Admitted(queued) => match queued.change {
                Change::Whole(mutation) => {
                    let (requester, is_durable) = (Some(queued.requester), queued.is_durable);
                    let mutation = self.cipher.encrypt_mutation(mutation);
                    let block_count = count_data_blocks(&mutation);
                    let sequence =
                        self.sequence_mutation(LogEntry { mutation, requester, is_durable });
                    self.queued_changes.record_sequence(now, sequence, block_count);
                }
                Change::Partial { block, .. } => self.start_merge(block, queued),
            },
            Verdict::NeedsProof(requester, since) => {
                let output = ShardOutput::ProofNeeded { shard: self.replicas.key.shard, since };
                self.replicas.outbox.send_reply(requester, Ok(output));
            }
            Verdict::Superseded(requester, remainder) => {
                for mutation in remainder {
                    let mutation = self.cipher.encrypt_mutation(mutation);
                    self.sequence_mutation(mutation.into());
                }
                self.replicas.outbox.send_reply(requester, Err(OperationError::Revoked));
            }
        }
    }

    pub(super) fn sequence_mutation(&mut self, entry: LogEntry) -> Sequence {
        let sequence = self.log.last_sequence().successor();
        if let Mutation::ChangeCatalog(change) = entry.mutation {
            self.catalog.apply_change(change, sequence);
        }
        if !self.merges.is_empty() {
            self.requeue_merges(get_range(&entry.mutation));
        }
        self.write_fence.handle_mutation(get_range(&entry.mutation));
        self.jobs.observe_mutation(&entry.mutation, self.catalog.head);
        if entry.is_durable {
            self.durability.require_sync(sequence);
        }
        self.log.append(entry)
    }

    /// Call it before a member is removed. The mutations in flight precede the record copy of that removal
    /// on each link, so they wait for an empty trim that follows it. After a loss of the metadata, members
    /// that lack the copy then prove that no write was acknowledged without the removed one. Their flushes wait
    /// for the sync of that trim, so for them the proof outlasts a power loss.
    pub(super) fn sequence_removal_barrier(&mut self) {
        if self.log.entry_count() > 0 {
            if self.durability.durable().sequence >= self.removal_barrier {
                self.committed_before_removal = self.log.committed_sequence();
            }
            self.removal_barrier = self.sequence_mutation(Mutation::Trim(0..0).into());
            self.durability.require_sync(self.removal_barrier);
        }
    }

    /// Acknowledges the mutations that every required replica holds, and the finished flushes.
    pub(super) fn commit_mutations(&mut self, confirmed: Round) {
        let held = self.replicas.iter_required().map(|peer| peer.held).min().unwrap_or_default();
        let limit = self.unreleased_cut.map_or(held, |cut| held.min(cut));
        // A withheld write may be among the replayed ones, which no member is known to hold yet.
        let member_count =
            if held < self.replay_end { 0 } else { self.replicas.count_member_copies(|_| true) };
        self.replicas.outbox.set_member_count(member_count);
        while held >= self.removal_barrier
            && let Some(entry) = self.log.commit_next(limit)
        {
            let sequence = self.log.committed_sequence();
            self.durability.retain_mutation(sequence, entry.mutation);
            match entry.requester {
                Some(requester) if entry.is_durable => {
                    self.durability.add_waiter(sequence, requester, RequestKind::Write, Round(0));
                }
                Some(requester) => self.replicas.outbox.acknowledge(requester, RequestKind::Write),
                None => {}
            }
        }
        let durable = self.replicas.iter_required().map(|peer| peer.durable).min();
        let committed = self.log.committed_sequence();
        self.durability.release_mutations(self.replicas.get_redundant_sequence().min(committed));
        let mut durable = durable.unwrap_or_default().min(committed);
        if durable < self.removal_barrier {
            durable = durable.min(self.committed_before_removal);
        }
        self.durability.complete_waiters(durable, confirmed, &mut self.replicas.outbox);
    }

    fn start_merge(&mut self, block: BlockIndex, queued: QueuedChange) {
        let range = block..block + 1;
        let contents = match self.log.find_latest(&range) {
            Some((_, Mutation::Write { first_block, data })) => {
                Ok(data.slice_block((block - first_block) as usize).bytes)
            }
            Some((_, Mutation::Trim(_))) => Ok(get_zeros(BLOCK_SIZE)),
            Some(_) => Err(OperationError::DataLost),
            None => {
                let merge = self.merges.entry(block).or_insert_with(|| PendingMerge {
                    read: self.reads.insert(Reader::Merge, ReadKind::Data, View::Head, range),
                    changes: Vec::new(),
                });
                self.merging_change_count += 1;
                return merge.changes.push(queued);
            }
        };
        self.apply_partial_changes(block, contents, [queued]);
    }

    /// `contents` are current: a mutation of `block` would have cancelled their read.
    pub(super) fn finish_merge(
        &mut self,
        now: Instant,
        block: BlockIndex,
        contents: Result<Bytes, OperationError>,
    ) {
        let changes = self.merges.remove(&block).map_or_else(Vec::new, |merge| merge.changes);
        self.merging_change_count -= changes.len();
        self.apply_partial_changes(
            block,
            contents,
            changes.into_iter().filter(|queued| now < queued.requester.deadline),
        );
    }

    fn apply_partial_changes(
        &mut self,
        block: BlockIndex,
        stored: Result<Bytes, OperationError>,
        changes: impl IntoIterator<Item = QueuedChange>,
    ) {
        let mut contents = stored.and_then(|stored| self.cipher.decrypt_blocks(block, stored));
        for QueuedChange { requester, change, is_durable, .. } in changes {
            let Change::Partial { offset, bytes, is_trim_edge, .. } = change else { continue };
            match &mut contents {
                Ok(contents) => {
                    let mut merged = BytesMut::from(&contents[..]);
                    merged[offset..offset + bytes.len()].copy_from_slice(&bytes);
                    *contents = merged.freeze();
                    // A trim is admitted on full disks, so it must not allocate a block of zeros.
                    let mutation = if is_trim_edge && *contents == get_zeros(BLOCK_SIZE) {
                        Mutation::Trim(block..block + 1)
                    } else {
                        Mutation::Write {
                            first_block: block,
                            data: BlockData::new(contents.clone()),
                        }
                    };
                    let mutation = self.cipher.encrypt_mutation(mutation);
                    self.sequence_mutation(LogEntry {
                        mutation,
                        requester: Some(requester),
                        is_durable,
                    });
                }
                Err(error) => self.replicas.outbox.send_reply(requester, Err(*error)),
            }
        }
    }

    /// Cancels the merge reads in `range`, and returns their changes to the admission queue.
    pub(super) fn requeue_merges(&mut self, range: BlockRange) {
        for (_, merge) in Vec::from_iter(self.merges.extract_if(range, |_, _| true)) {
            tracing::debug!("partial write lost the read of its block");
            self.reads.cancel(merge.read);
            self.merging_change_count -= merge.changes.len();
            self.requeue_changes(merge.changes);
        }
    }
}

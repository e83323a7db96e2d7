//! Ends the writes, repairs and clones that wait for space on a full member. Trims, catalog changes, scans
//! and the reads of their blocks wait behind them.
//!
//! Mutations take effect in sequence order, so only a new epoch can do that. Its open drops the waiting
//! writes on each member, and its reconciliation undoes them on the members that had the space.

use std::time::{Duration, Instant};

use pipevol_protocol::{Mutation, OperationError, ShardState, SpaceShortage};

use super::peer::Peer;
use super::{Phase, ShardController};
use crate::exchange::Change;
use crate::lineage::get_rank;
use crate::timing::BLOCKED_WRITE_TIMEOUT;

fn is_write(mutation: &Mutation) -> bool {
    matches!(mutation, Mutation::Write { .. })
}

impl ShardController {
    /// Whether a change that a new epoch would drop has waited for space for `timeout`.
    pub(super) fn has_blocked_change(&self, now: Instant, timeout: Duration) -> bool {
        let committed = self.log.committed_sequence();
        let is_blocked = |peer: &Peer| {
            let link = peer.get_open_link().filter(|_| peer.held == committed);
            let Some((link, blocked_since)) = link.zip(peer.blocked_since) else { return false };
            // A new epoch repeats every mutation but the writes, and takes log space itself.
            let is_droppable = !peer.lacks_log_space
                || self.log.iter_after(committed).next().is_some_and(is_write);
            is_droppable && link.write_progress_at.max(blocked_since) + timeout <= now
        };
        self.phase == Phase::Serving
            // A new epoch would repeat the writes up to `replay_end`, which may be acknowledged.
            && committed >= self.replay_end
            && self.replicas.iter_required().any(is_blocked)
    }

    /// Sends the reads that overlap a blocked write to a member that has not stored it.
    pub(super) fn unblock_reads(&mut self, now: Instant) {
        let committed = self.log.committed_sequence();
        let is_blocked = |peer: &&Peer| peer.blocked_since.is_some() && peer.held == committed;
        let link = self.replicas.peers.iter().filter(is_blocked).find_map(Peer::get_member_link);
        if let Some(link) = link.map(|link| link.id).filter(|_| self.has_restored_writes()) {
            self.reads.bypass_blocked_writes(now, link, &mut self.replicas, &self.log);
        }
    }

    /// See [`crate::exchange::ShardStatus::has_blocked_trim`].
    pub(super) fn has_blocked_trim(&self, now: Instant) -> bool {
        let mut queued = self.queued_changes.iter().map(|queued| &queued.change);
        self.has_blocked_change(now, BLOCKED_WRITE_TIMEOUT)
            && (!self.log.iter_after(self.log.committed_sequence()).all(is_write)
                || queued.any(|change| matches!(change, Change::Whole(Mutation::Trim(_)))))
    }

    /// See [`crate::exchange::ShardStatus::lacks_undo_space`].
    pub(super) fn lacks_undo_space(&self) -> bool {
        let committed = self.log.committed_sequence();
        self.replicas.iter_required().any(|peer| peer.lacks_repair_space && peer.held > committed)
    }

    pub(super) fn has_exhausted_member(&self) -> bool {
        self.replicas.iter_members().any(|peer| peer.shortage >= SpaceShortage::Exhausted)
    }

    pub(super) fn lacks_log_space(&self) -> bool {
        self.replicas.iter_required().any(|peer| peer.lacks_log_space)
    }

    /// As [`Self::suspend`], but the unacknowledged writes fail, and the next epoch does not repeat them.
    pub(super) fn suspend_without_writes(&mut self) {
        let repeated_count = self.replay_end.0.saturating_sub(self.log.committed_sequence().0);
        let mut entries = std::mem::take(&mut self.log).into_entries().into_iter();
        self.replayed_entries.extend(entries.by_ref().take(repeated_count as usize));
        for entry in entries {
            if !is_write(&entry.mutation) {
                self.replayed_entries.push_back(entry);
            } else if let Some(requester) = entry.requester {
                self.replicas.outbox.send_reply(requester, Err(OperationError::NoSpace));
            }
        }
        self.has_dropped_writes = true;
        self.suspend();
    }

    /// Fails the unacknowledged writes of the previous epoch if new ones would fail too. Once repeated,
    /// they could wait for space and could not be dropped.
    pub(super) fn refuse_replayed_writes_if_full(&mut self) {
        if !self.replicas.iter_required().any(|peer| peer.is_full) || self.can_evict_full_member() {
            return;
        }
        for entry in std::mem::take(&mut self.replayed_entries) {
            match entry.requester {
                Some(requester) if is_write(&entry.mutation) => {
                    self.replicas.outbox.send_reply(requester, Err(OperationError::NoSpace));
                }
                _ => self.replayed_entries.push_back(entry),
            }
        }
    }

    /// The source that needs no dropped write copied to a full member: the lowest of `states` that has
    /// every acknowledged write.
    pub(super) fn find_lowest_source<'a>(
        &self,
        states: impl Iterator<Item = &'a ShardState>,
    ) -> Option<&'a ShardState> {
        let complete = states.filter(|state| state.lineage.rebuild.is_none());
        complete
            .filter(|state| self.durability.is_covered_by(get_rank(state)))
            .min_by_key(|state| get_rank(state))
    }
}

//! Lets a trim or a catalog change pass the sequenced writes that wait for space on a full member.
//!
//! Mutations take effect in sequence order, so only a new epoch can do that. Its open drops the waiting
//! writes on each member, and its reconciliation undoes them on the members that had the space.

use std::time::Instant;

use pipevol_protocol::{Mutation, OperationError, ShardState};

use super::peer::Peer;
use super::{Phase, ShardController};
use crate::exchange::Change;
use crate::lineage::get_rank;
use crate::timing::BLOCKED_WRITE_TIMEOUT;

fn is_write(mutation: &Mutation) -> bool {
    matches!(mutation, Mutation::Write { .. })
}

impl ShardController {
    /// See [`crate::exchange::ShardStatus::has_blocked_trim`].
    pub(super) fn has_blocked_trim(&self, now: Instant) -> bool {
        let committed = self.log.committed_sequence();
        let is_blocked = |peer: &Peer| {
            let link = peer.get_open_link().filter(|_| peer.is_full && peer.held == committed);
            // The delay of its eviction starts with the suspicion, however long the write has waited.
            link.zip(peer.suspicion.as_ref()).is_some_and(|(link, suspicion)| {
                link.write_progress_at.max(suspicion.since) + BLOCKED_WRITE_TIMEOUT <= now
            })
        };
        let mut mutations = self.log.iter_after(committed);
        let mut queued = self.queued_changes.iter().map(|queued| &queued.change);
        self.phase == Phase::Serving
            // A new epoch would repeat the writes up to `replay_end`, which may be acknowledged.
            && committed >= self.replay_end
            && self.replicas.iter_required().any(is_blocked)
            && mutations.next().is_some_and(is_write)
            && (!mutations.all(is_write)
                || queued.any(|change| matches!(change, Change::Whole(Mutation::Trim(_)))))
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

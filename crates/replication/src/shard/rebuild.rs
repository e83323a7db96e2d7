//! The steps of one rebuild in a shard: copy what differs, then check what the target has kept.
//!
//! Reading all of a large target would make each short outage as slow as a full copy. The check
//! therefore reads a sample, and everything once there is any sign of damage. A target whose index
//! contradicts the members is copied again, with a comparison of every block.

use std::time::Instant;

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, CatalogChange, Position, ShardState, StoreRequest,
};

use super::broadcast::Broadcast;
use super::chunk::{CheckPlanner, Planner};
use super::jobs::Purpose;
use super::peer::Role;
use super::slow_replicas::is_dispensable;
use super::traversal::Traversal;
use super::{Phase, ShardController};
use crate::exchange::{LinkId, Report};
use crate::lineage::{
    build_diverged_lineage, build_seed_lineage, find_exact_prefix, get_rank, plan_rebuild,
};
use crate::timing::{ACTIVE_CHECK_INTERVAL, SLOW_TIMEOUT};

/// The sample has as many versions as this many index scans: 16 MiB by default.
const SAMPLE_SCAN_COUNT: u64 = 2;
/// Writes slow down at this fraction of the lag at which a rebuild fails: 4 MiB by default.
const THROTTLED_LAG_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct TargetCheck {
    cursor: BlockIndex,
    /// The target's damage count when the check was at block 0.
    damage_count: u64,
    /// Absent once damage is known.
    remaining_version_count: Option<u64>,
    /// The check had scanned up to here when it counted the last of those. Its chunks end in any order.
    sample_end: Option<BlockIndex>,
    /// The next copy must not trust the target's position.
    has_diverged: bool,
}

impl ShardController {
    pub(super) fn start_rebuild(&mut self, now: Instant, index: usize) {
        let Some(mut state) = self.replicas.peers[index].opened_state.take() else { return };
        if state.catalog.head > self.catalog.head {
            tracing::debug!("rebuild target is in a later generation than the volume");
            self.change_catalog(CatalogChange::AdvanceHead(state.catalog.head));
        }
        // The copy writes none of the blocks that a seed shares with its base.
        let is_new =
            get_rank(&state) == Position::default() && state.lineage != build_seed_lineage();
        let scan_count = if is_new { 0 } else { SAMPLE_SCAN_COUNT };
        let remaining_version_count = Some(scan_count * u64::from(self.limits.scan_entry_count));
        let check = TargetCheck { remaining_version_count, ..TargetCheck::default() };
        let check = self.target_checks.entry(self.replicas.peers[index].disk).or_insert(check);
        if std::mem::take(&mut check.has_diverged) {
            state.lineage = build_diverged_lineage();
        }
        let cursors = self.rebuild_cursors.entry(self.replicas.peers[index].disk).or_default();
        match &state.lineage.rebuild {
            Some(marker) => {
                let earlier_cursors = marker.earlier_cursors.iter().map(|(end, _)| *end);
                cursors[0] = earlier_cursors.fold(cursors[0].max(marker.cursor), BlockIndex::max);
            }
            // The store has been emptied.
            None if get_rank(&state) == Position::default() => *cursors = [0; 2],
            None => {}
        }
        self.start_copy(now, index, &state);
    }

    /// Raises the [`crate::exchange::PeerStatus::rebuild_cursors`] of `target`.
    pub(super) fn record_rebuild_cursors(&mut self, target: LinkId, cursors: [BlockIndex; 2]) {
        if let Some(index) = self.replicas.find_by_link(target)
            && let Some(highest) = self.rebuild_cursors.get_mut(&self.replicas.peers[index].disk)
        {
            *highest = [highest[0].max(cursors[0]), highest[1].max(cursors[1])];
        }
    }

    /// Updates [`super::target_lag::TargetThrottle`], and returns whether writes may be admitted. A target without
    /// progress delays no write.
    pub(super) fn throttle_writes(&mut self, now: Instant) -> bool {
        let max_block_count = self.log.data_block_count()
            + self.limits.max_target_lag_block_count.div_ceil(THROTTLED_LAG_DIVISOR);
        let (mut has_lag, mut is_blocked) = (false, false);
        for peer in self.replicas.peers.iter().filter(|peer| !peer.is_required()) {
            if let Some(end) = peer.learner.as_ref().and_then(|learner| learner.find_pause_end(now))
            {
                self.check_timer.schedule_check(now, end - now);
                is_blocked = true;
            }
            let Some(link) = peer.get_open_link().filter(|_| peer.role == Role::Target) else {
                continue;
            };
            let stall = now - link.write_progress_at;
            if self.replicas.outbox.policy.accepted_slow_replicas.contains(&peer.disk) {
                // Nothing can replace it, so the client runs at its rate.
                let max_wait = link.min_round_trip.unwrap_or_default() + ACTIVE_CHECK_INTERVAL;
                let is_behind =
                    link.timed_write.is_some_and(|(_, sent_at)| sent_at + max_wait < now);
                is_blocked |= is_behind && stall < SLOW_TIMEOUT;
            } else if link.unheld_block_count > max_block_count
                && (!self.slow_replicas.get_history(peer.disk).is_outpaced
                    || !is_dispensable(&self.replicas, peer))
            {
                has_lag |= stall < ACTIVE_CHECK_INTERVAL;
            }
        }
        self.target_throttle.update_state(now, has_lag, self.log.entry_count() > 0);
        !is_blocked && !self.target_throttle.is_paused()
    }

    pub(super) fn start_copy(&mut self, now: Instant, index: usize, target_state: &ShardState) {
        let state = self.get_state();
        let plan = plan_rebuild(&state, target_state);
        self.reset_peer(index, Role::Target, ShardState { lineage: plan.clone(), ..state });
        if let Some(link) = &self.replicas.peers[index].link {
            let exact_prefix = find_exact_prefix(&plan);
            let traversal = Traversal::for_rebuild(now, link.id, plan, exact_prefix);
            self.jobs.start_traversal(Purpose::Rebuild(link.id), traversal);
        }
    }

    /// With `has_lost_data`, the target may have data that the members have lost.
    pub(super) fn finish_copy(&mut self, now: Instant, target: LinkId, has_lost_data: bool) {
        let Some(index) = self.replicas.find_by_link(target) else { return };
        self.replicas
            .outbox
            .send_store_request(target, StoreRequest::SetLineage(self.lineage.clone()));
        // The copy does not visit a lost range whose stamp the target has reached.
        let has_lost_data =
            has_lost_data || self.replicas.iter_members().any(|member| member.damage_count > 0);
        let peer = &mut self.replicas.peers[index];
        if self.phase != Phase::Serving {
            peer.role = Role::Member;
            if has_lost_data {
                self.jobs.request_urgent_scrub();
            }
            return self.sync_if_reconciled();
        }
        let check = self.target_checks.get_mut(&peer.disk).expect("a rebuild starts with a check");
        if has_lost_data {
            check.remaining_version_count = None;
        }
        if peer.damage_count != check.damage_count {
            (check.cursor, check.damage_count) = (0, peer.damage_count);
        }
        let planner = Planner::Check(CheckPlanner::for_repair().with_target(target));
        let traversal = Traversal::new(now, planner, check.cursor..BLOCK_LIMIT);
        self.jobs.start_traversal(Purpose::CheckTarget(target), traversal);
    }

    /// Returns whether the check has ended.
    pub(super) fn advance_target_check(
        &mut self,
        target: LinkId,
        traversal: &mut Traversal,
    ) -> bool {
        self.record_rebuild_cursors(target, [0, traversal.get_cursor()]);
        let Some(index) = self.replicas.find_by_link(target) else { return true };
        let peer = &self.replicas.peers[index];
        let check = self.target_checks.get_mut(&peer.disk).expect("a rebuild starts with a check");
        if traversal.results.has_diverged_target {
            tracing::debug!("rebuild target diverges from the members");
            *check = TargetCheck { has_diverged: true, ..TargetCheck::default() };
            // The attempt fails once the store is marked, so that no later takeover or salvage trusts its position.
            let request = StoreRequest::SetLineage(build_diverged_lineage());
            self.replicas.outbox.send_store_request(target, request);
            self.jobs.start_broadcast(Broadcast::SyncDiverged(target));
            return true;
        }
        check.cursor = traversal.get_cursor();
        let summary = &mut traversal.results.summary;
        let version_count = std::mem::take(&mut summary.version_count);
        let is_intact = summary.mismatch_count == 0 && peer.damage_count == 0;
        check.remaining_version_count = (check.remaining_version_count.filter(|_| is_intact))
            .map(|count| count.saturating_sub(version_count));
        let end = match check.remaining_version_count {
            Some(0) => *check.sample_end.get_or_insert(traversal.scanned_end),
            _ => BLOCK_LIMIT,
        };
        if check.cursor < end {
            return false;
        }
        let has_checked_damage = peer.damage_count == check.damage_count;
        self.target_checks.remove(&peer.disk);
        if summary.mismatch_count > 0 {
            tracing::debug!("rebuild found damage outside the ranges that it copied");
            self.replicas.outbox.send_report(Report::DamageFound(std::mem::take(summary)));
        }
        if has_checked_damage && !self.jobs.has_unread_ranges() {
            self.replicas.clear_damage(target);
        }
        self.jobs.start_broadcast(Broadcast::SyncRebuilt(target));
        true
    }
}

//! A replica that was evicted as slow, and still receives the live writes.
//!
//! A learner counts for nothing. Its link is the one on which it was a member, so its store has a prefix of the
//! shard's mutations, and is in the state of a target whose rebuild has finished. It joins as such a target does,
//! once it has been prompt for its probation. A closed link, too much lag or a missed repair ends that, and it
//! then needs a rebuild. See journal/learners.md.

use std::time::{Duration, Instant};

use pipevol_protocol::{Sequence, SlownessCause};

use super::ShardController;
use super::excess_latency::ExcessLatency;
use super::health::is_recent;
use super::peer::Role;
use super::slow_replicas::{SlowHistory, is_dispensable};
use crate::exchange::{AttemptId, AttemptStep, Failure};
use crate::timing::{BACKLOG_TIMEOUT, SILENCE_TIMEOUT};

/// A learner is prompt below these. A stall of 50 ms each second does not keep it out.
const MAX_WRITE_EXCESS: Duration = Duration::from_millis(60);
const MAX_LATE_PINGS_DURATION: Duration = Duration::from_millis(250);
/// The periods over which the change of a learner's lag is judged.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(300);
const PACING_PERIOD: Duration = Duration::from_secs(1);
/// Writes pause for the first third of each such cycle.
const PACING_CYCLE: Duration = Duration::from_millis(300);
/// A repair that began this long before an eviction has ended, or has sent another request.
const REPAIR_QUIET_PERIOD: Duration = Duration::from_secs(60);

/// A client that saturates the members leaves an equally fast learner no capacity to catch up.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CatchUp {
    Unassisted,
    /// It keeps up with the writes without gaining on them, so they slow down for it.
    Paced,
    /// That has not reduced its lag, or would not.
    Abandoned,
}

#[derive(Clone, Copy)]
struct Sequences {
    last: Sequence,
    committed: Sequence,
    /// By the learner.
    held: Sequence,
}

pub(super) struct Learner {
    started_at: Instant,
    /// The last check at which it was not prompt.
    late_at: Instant,
    catch_up: CatchUp,
    /// The start of the current period of lateness.
    period: Option<(Instant, Sequences)>,
    has_reported: bool,
}

impl Learner {
    fn new(now: Instant, is_outpaced: bool) -> Self {
        let catch_up = if is_outpaced { CatchUp::Abandoned } else { CatchUp::Unassisted };
        Self { started_at: now, late_at: now, catch_up, period: None, has_reported: false }
    }

    /// The end of the current pause of the writes. All shards get a learner at the same time, so they pause
    /// together. Otherwise one would fill the link while another waits.
    pub fn find_pause_end(&self, now: Instant) -> Option<Instant> {
        if self.catch_up != CatchUp::Paced || self.period.is_none() {
            return None;
        }
        let phase_ns = (now - self.started_at).as_nanos() % PACING_CYCLE.as_nanos();
        let remaining = (PACING_CYCLE / 3).saturating_sub(Duration::from_nanos(phase_ns as u64));
        (!remaining.is_zero()).then_some(now + remaining)
    }

    /// Returns whether it has passed its probation. With `has_slower_disk`, the writes do not pause for it, because
    /// it would fall behind again as a member.
    fn run_check(
        &mut self,
        now: Instant,
        latency: &ExcessLatency,
        sequences: Sequences,
        has_slower_disk: bool,
        history: &mut SlowHistory,
    ) -> bool {
        let has_late_pings =
            latency.late_pings_since.is_some_and(|since| since + MAX_LATE_PINGS_DURATION <= now);
        let (stall_limit, sync_limit) = latency.get_limits();
        let max_write_excess =
            if history.has_recent_cpu_shortage(now) { stall_limit / 2 } else { MAX_WRITE_EXCESS };
        let has_lag = has_late_pings || latency.excess.write > max_write_excess;
        let is_late = has_lag || latency.excess.sync > sync_limit / 2;
        if is_late {
            self.late_at = now;
            let cause = match latency.late_pings_since {
                Some(_) => SlownessCause::Link,
                None if has_lag && latency.is_cpu_saturated() => SlownessCause::Cpu,
                None => SlownessCause::Disk,
            };
            history.record_slowness(now, cause, latency.excess.find_longest());
        }
        // Beside members with idle time, or for a link that stalls, the load is not the cause of the lag.
        let is_loaded =
            sequences.committed < sequences.last && latency.excess.write_stall < SILENCE_TIMEOUT;
        let is_assistable = has_lag && !latency.is_silent && !has_slower_disk;
        if is_assistable && (is_loaded || self.catch_up == CatchUp::Paced) {
            self.update_catch_up(now, sequences);
        } else {
            self.period = None;
        }
        // Without pacing, the same load would make it fall behind again.
        let has_caught_up = self.catch_up == CatchUp::Paced && !is_late;
        !history.has_recent_symptom(now)
            && (has_caught_up || self.late_at + history.get_probation() <= now)
    }

    fn update_catch_up(&mut self, now: Instant, sequences: Sequences) {
        let (started_at, start) = *self.period.get_or_insert((now, sequences));
        let committed_count = sequences.committed.0.saturating_sub(start.committed.0);
        let held_count = sequences.held.0.saturating_sub(start.held.0);
        let Some(rate_percent) = (100 * held_count).checked_div(committed_count) else { return };
        match self.catch_up {
            CatchUp::Unassisted if started_at + OBSERVATION_PERIOD <= now => {
                if (80..110).contains(&rate_percent) {
                    tracing::debug!("writes slow down so that a learner catches up");
                    self.catch_up = CatchUp::Paced;
                }
            }
            CatchUp::Paced if started_at + PACING_PERIOD <= now => {
                if rate_percent < 105 {
                    self.catch_up = CatchUp::Abandoned;
                }
            }
            _ => return,
        }
        self.period = Some((now, sequences));
    }
}

impl ShardController {
    /// The commit that evicts the member at `index` as slow has succeeded. `attempt` names its return.
    pub(super) fn demote_member(&mut self, now: Instant, index: usize, attempt: AttemptId) {
        let has_damage = self.replicas.iter_members().any(|member| member.damage_count > 0)
            || is_recent(self.replicas.member_repaired_at, now, REPAIR_QUIET_PERIOD);
        let peer = &mut self.replicas.peers[index];
        (peer.role, peer.attempt, peer.suspicion) = (Role::Learner, attempt, None);
        let history = self.slow_replicas.get_history_mut(peer.disk);
        (history.needs_probation, history.eviction_count) = (true, history.eviction_count + 1);
        let Some(link) = peer.get_open_link().filter(|link| !link.is_stopping) else {
            return self.fail_link(now, index, Failure::Disconnected);
        };
        if has_damage {
            return self.fail_link(now, index, Failure::MissedRepair);
        }
        tracing::debug!(symptom = ?link.latency.symptom, "slow member becomes a learner");
        let ExcessLatency { late_pings_since, excess, .. } = link.latency;
        history.is_outpaced = excess.silence < SILENCE_TIMEOUT / 2
            && late_pings_since.is_some_and(|since| since + MAX_LATE_PINGS_DURATION <= now);
        peer.learner = Some(Learner::new(now, history.is_outpaced));
        self.replicas.rename_link(index);
    }

    /// The target at `index` is rebuilt and synced.
    pub(super) fn finish_rebuild(&mut self, now: Instant, index: usize) {
        let is_dispensable = is_dispensable(&self.replicas, &self.replicas.peers[index]);
        let peer = &mut self.replicas.peers[index];
        let history = self.slow_replicas.get_history(peer.disk);
        if !history.needs_probation || !is_dispensable {
            return self.report_step(index, AttemptStep::Rebuilt);
        }
        tracing::debug!("rebuilt replica is a learner until it is prompt");
        (peer.role, peer.learner) = (Role::Learner, Some(Learner::new(now, history.is_outpaced)));
    }

    /// Runs before each admission of writes, so that a learner's lag never delays one.
    pub(super) fn drop_failed_learners(&mut self, now: Instant) {
        for index in (0..self.replicas.peers.len()).rev() {
            let peer = &self.replicas.peers[index];
            let Some((learner, link)) = peer.learner.as_ref().zip(peer.link.as_ref()) else {
                continue;
            };
            let lag_block_count =
                link.unheld_block_count.saturating_sub(self.log.data_block_count());
            let exceeds_lag = peer.held < self.log.committed_sequence()
                && (lag_block_count > self.limits.max_learner_lag_block_count
                    || !self.durability.is_below_memory_limit(2 * link.unheld_block_count));
            if self.replicas.member_repaired_at >= Some(learner.started_at) {
                tracing::debug!("learner has missed a repair");
                // Otherwise continual repairs would never let it join.
                self.slow_replicas.end_probation(peer.disk);
                self.fail_link(now, index, Failure::MissedRepair);
            } else if exceeds_lag {
                tracing::debug!("learner exceeds its lag");
                let has_progress = learner.started_at + OBSERVATION_PERIOD <= now
                    && link.latency.excess.write_stall < SILENCE_TIMEOUT;
                self.slow_replicas.get_history_mut(peer.disk).is_outpaced |= has_progress;
                self.fail_link(now, index, Failure::Slow);
            }
        }
    }

    /// Runs at each check.
    pub(super) fn check_learners(&mut self, now: Instant) {
        let has_slow_member = self.replicas.iter_members().any(|member| member.has_slow_writeback);
        for index in (0..self.replicas.peers.len()).rev() {
            let is_needed = !is_dispensable(&self.replicas, &self.replicas.peers[index]);
            let peer = &mut self.replicas.peers[index];
            let Some((learner, link)) = peer.learner.as_mut().zip(peer.link.as_ref()) else {
                continue;
            };
            let history = self.slow_replicas.get_history_mut(peer.disk);
            let sequences = Sequences {
                last: self.log.last_sequence(),
                committed: self.log.committed_sequence(),
                held: peer.held,
            };
            let has_slower_disk = peer.has_slow_writeback && !has_slow_member;
            let has_passed =
                learner.run_check(now, &link.latency, sequences, has_slower_disk, history);
            // Lasting redundancy comes before latency, but the writes wait for its lag once it is promoted.
            let must_join = is_needed && !link.latency.is_silent;
            if must_join && link.latency.excess.write >= BACKLOG_TIMEOUT {
                self.fail_link(now, index, Failure::Slow);
            } else if (has_passed || must_join)
                && !std::mem::replace(&mut learner.has_reported, true)
            {
                tracing::debug!("learner is ready to join");
                self.report_status(now);
                self.report_step(index, AttemptStep::Rebuilt);
            }
        }
    }
}

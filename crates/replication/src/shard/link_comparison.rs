//! Tells a slow link from a queue that the shard's own writes cause.
//!
//! A client that keeps its queue full has all of that queue at the slowest member, even if that is only 1%
//! slower than the others. Its pings are then always late, and its eviction would gain nothing. So the shard lets
//! every queue drain, sends the waiting writes to all members at once, and compares the pings behind them.

use std::time::{Duration, Instant};

use super::excess_latency::{is_late_ping, select_reference};
use super::peer::Peer;
use super::replica_set::ReplicaSet;
use crate::exchange::LinkId;

/// A comparison starts when the pings of a link have been late for this long.
const LATE_PINGS_TIMEOUT: Duration = Duration::from_millis(600);
/// One comparison can be lost to a single delay of a thread.
const MIN_LOSS_COUNT: u32 = 2;
/// Such a delay can also hide a slow link, which would then be excused for [`QUEUEING_DELAY_LIFETIME`].
const MIN_WIN_COUNT: u32 = 4;
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after a link has kept up, twice its previous excess counts as a queue.
const QUEUEING_DELAY_LIFETIME: Duration = Duration::from_secs(30);
/// Fewer blocks in flight are no queue. A link that keeps up then has only met the other members' jitter.
const MIN_QUEUE_BLOCK_COUNT: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Draining,
    Measuring,
}

#[derive(Clone, Copy)]
struct Comparison {
    suspect: LinkId,
    /// The excess latency of its pings before the comparison, if it had a queue of writes.
    excess: Option<Duration>,
    step: Step,
    step_started_at: Instant,
    loss_count: u32,
    win_count: u32,
}

#[derive(Default)]
pub(super) struct LinkComparison(Option<Comparison>);

impl LinkComparison {
    /// No write is admitted meanwhile.
    pub fn is_draining(&self) -> bool {
        self.0.is_some_and(|comparison| comparison.step == Step::Draining)
    }

    /// During a comparison, returns whether a required link, whose latest answered ping was sent at
    /// `answered_ping_at`, needs another.
    pub fn needs_ping(&self, answered_ping_at: Instant) -> Option<bool> {
        let Comparison { step, step_started_at, .. } = self.0?;
        Some(step == Step::Measuring && answered_ping_at < step_started_at)
    }

    /// Runs at each check.
    pub fn start_if_due(&mut self, now: Instant, replicas: &mut ReplicaSet) {
        let required = replicas.peers.iter_mut().filter(|peer| peer.is_required());
        for link in required.filter_map(|peer| peer.link.as_mut()) {
            let latency = &mut link.latency;
            latency.queueing_delay.take_if(|(_, time)| *time + QUEUEING_DELAY_LIFETIME <= now);
            if latency.late_pings_since.is_some_and(|since| since + LATE_PINGS_TIMEOUT <= now)
                && latency.symptom.is_none()
            {
                self.0.get_or_insert(Comparison {
                    suspect: link.id,
                    excess: (link.unheld_block_count >= MIN_QUEUE_BLOCK_COUNT)
                        .then_some(latency.excess.ping),
                    step: Step::Draining,
                    step_started_at: now,
                    loss_count: 0,
                    win_count: 0,
                });
            }
        }
    }

    /// Runs before each admission of writes.
    pub fn advance(&mut self, now: Instant, replicas: &mut ReplicaSet, has_pending_writes: bool) {
        let Some(comparison) = &mut self.0 else { return };
        let links = || replicas.iter_required().filter_map(Peer::get_open_link);
        let Some(suspect) = links().find(|link| link.id == comparison.suspect) else {
            return self.0 = None;
        };
        let started_at = comparison.step_started_at;
        let mut is_slow = None;
        if comparison.step == Step::Draining {
            if !has_pending_writes && links().all(|link| link.pending_ping.is_none()) {
                (comparison.step, comparison.step_started_at) = (Step::Measuring, now);
                return;
            }
        } else if links().all(|link| link.id == suspect.id || link.answered_ping_at >= started_at) {
            let others = links().filter(|link| link.id != suspect.id);
            let reference =
                select_reference(others.map(|link| link.latency.latencies.ping), Duration::lt);
            let has_answered = suspect.answered_ping_at >= started_at;
            let wait = if has_answered { suspect.latency.latencies.ping } else { now - started_at };
            let excess = wait.saturating_sub(suspect.latency.distance.unwrap_or_default());
            let is_late = reference.is_some_and(|reference| is_late_ping(excess, reference));
            is_slow = (is_late || has_answered).then_some(is_late);
        }
        comparison.loss_count += u32::from(is_slow == Some(true));
        comparison.win_count += u32::from(is_slow == Some(false));
        if is_slow.is_some()
            && comparison.loss_count < MIN_LOSS_COUNT
            && comparison.win_count < MIN_WIN_COUNT
        {
            (comparison.step, comparison.step_started_at) = (Step::Draining, now);
        } else if is_slow.is_some() || started_at + STEP_TIMEOUT <= now {
            let link = replicas.get_link_mut(comparison.suspect).expect("the suspect has a link");
            if is_slow == Some(true) {
                tracing::debug!("link is slow, also from an empty queue");
                link.latency.has_slow_link = true;
            } else {
                tracing::debug!("late pings wait behind the shard's own writes");
                link.latency.queueing_delay = comparison.excess.map(|excess| (2 * excess, now));
                link.latency.reset_late_pings();
            }
            self.0 = None;
        }
    }
}

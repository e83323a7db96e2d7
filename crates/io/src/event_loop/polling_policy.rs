//! Decides how long an event loop polls before it sleeps. See `journal/speed.md`.
//!
//! Waking an idle core takes longer than a batch does, so a loop with frequent events polls while
//! a client waits for it, and yields to any runnable thread meanwhile. A thread that computes, such as a guest's, then keeps
//! the core for a whole time slice, whereas a sleeping loop would have preempted it.
//!
//! If a pool serves light volumes and its threads wait for cores, the polling of a busy volume
//! delays them. Its loops then sleep at once.
//! See `journal/task-migration.md`.
//!
//! All loops of a node poll within one [`PollingBudget`], except the stages of a busy pipeline.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::balancer::{Balancer, Load, PERCENT};
use super::contention::ContentionMeter;
use super::polling_budget::PollingBudget;
use super::pool::LoopIndex;

/// How long one call of `allow_polling` lasts.
const PERMISSION_DURATION: Duration = Duration::from_millis(50);
const POLL_DURATION: Duration = Duration::from_micros(100);
/// For a loop with this load from one volume, in a pool of this size. Otherwise it delays others.
const LONG_POLL_DURATION: Duration = Duration::from_micros(300);
const MIN_LONG_POLL_LOAD: Load = 10 * PERCENT;
const MIN_LONG_POLL_LOOP_COUNT: usize = 4;
/// A loop does not poll after a wait of this many poll durations.
const MAX_WAIT_FACTOR: u32 = 3;

/// A stage of a busy pipeline polls for any client, and through short pauses of the other stages. The kernel can
/// queue a thread that wakes behind another one for a whole tick, but leaves a running one on its core. See
/// `journal/slow-writes.md`.
const STAGE_POLL_DURATION: Duration = Duration::from_millis(1);

/// A longer yield gave away a time slice.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(1500);
/// Such yields may take one part in this many of the time, after an initial allowance.
const YIELD_BUDGET_DIVISOR: u32 = 250;
const YIELD_ALLOWANCE: Duration = Duration::from_millis(10);
/// Bounds the charge for one yield, during which the whole process may have been stopped.
const MAX_CHARGED_YIELD: Duration = Duration::from_millis(5);

/// The loop of one volume yields after it has run for this long. The kernel can wake another thread on its
/// core although others are idle, and would switch to it only at the next tick, which can be 4 ms away.
const YIELD_INTERVAL: Duration = Duration::from_micros(200);
/// A shorter wait probably returned without a sleep.
const MIN_SLEEP_DURATION: Duration = Duration::from_micros(20);

/// A shared loop with this load has an event about every 100 µs.
const MIN_CROWDED_LOAD: Load = 30 * PERCENT;
/// Those events also serve its timers, so it needs a timer's interrupt only this long after a deadline.
const CROWDED_TIMER_SLACK: Duration = Duration::from_micros(300);
/// Such a loop starts each wait with a sleep of this length that no event ends, so several events share a wake-up,
/// and their senders pay for none. See `journal/light-volumes.md`.
const COALESCING_DURATION: Duration = Duration::from_micros(50);

pub(super) struct PollingPolicy {
    budget: Arc<PollingBudget>,
    /// The polling that `budget` has not been charged for.
    uncharged_duration: Duration,
    is_within_budget: bool,
    contention_meter: ContentionMeter,
    is_contended: bool,
    /// The loop serves several volumes.
    is_shared: bool,
    /// See [`MIN_CROWDED_LOAD`].
    is_crowded: bool,
    /// See [`Balancer::is_busy_pipeline_stage`].
    is_stage: bool,
    /// The end of the last sleep or yield.
    running_since: Instant,
    poll_duration: Duration,
    allowed_until: Instant,
    last_wait: Duration,
    /// When the budget for long yields is full again.
    budget_refilled_at: Instant,
}

impl PollingPolicy {
    pub fn new(now: Instant, budget: Arc<PollingBudget>) -> Self {
        Self {
            budget,
            uncharged_duration: Duration::ZERO,
            is_within_budget: true,
            contention_meter: ContentionMeter::new(now),
            is_contended: false,
            is_shared: false,
            is_crowded: false,
            is_stage: false,
            running_since: now,
            poll_duration: POLL_DURATION,
            allowed_until: now,
            last_wait: Duration::MAX,
            budget_refilled_at: now,
        }
    }

    /// `index` is the calling thread's loop.
    pub fn record_load(&mut self, now: Instant, index: LoopIndex, balancer: &Balancer) {
        let (loops, load) = (&balancer.loops, &balancer.loops[index.0]);
        self.is_contended =
            balancer.has_light_volumes() && self.contention_meter.detect_contention(now);
        self.is_shared = load.is_shared();
        self.is_crowded = self.is_shared && load.total_load >= MIN_CROWDED_LOAD;
        self.is_stage = balancer.is_busy_pipeline_stage(index);
        self.is_within_budget =
            self.budget.charge_polling(now, std::mem::take(&mut self.uncharged_duration));
        let is_long = !self.is_shared
            && load.total_load >= MIN_LONG_POLL_LOAD
            && loops.len() >= MIN_LONG_POLL_LOOP_COUNT;
        self.poll_duration = match (is_long, self.is_stage) {
            (true, true) => STAGE_POLL_DURATION,
            (true, false) => LONG_POLL_DURATION,
            (false, _) => POLL_DURATION,
        };
    }

    pub fn get_timer_slack(&self) -> Duration {
        if self.is_crowded { CROWDED_TIMER_SLACK } else { Duration::ZERO }
    }

    /// Returns `None` if each event should wake the loop.
    pub fn get_coalescing_duration(&self, now: Instant) -> Option<Duration> {
        (self.is_crowded && !self.is_polling_allowed(now)).then_some(COALESCING_DURATION)
    }

    pub fn allow_polling(&mut self, now: Instant) {
        self.allowed_until = now + PERMISSION_DURATION;
    }

    pub fn is_polling_allowed(&self, now: Instant) -> bool {
        now < self.allowed_until
    }

    pub fn record_polling(&mut self, duration: Duration) {
        if !self.is_stage {
            // A longer poll has given its core to another thread.
            self.uncharged_duration += duration.min(self.poll_duration);
        }
    }

    pub fn record_wait(&mut self, started_at: Instant, duration: Duration) {
        self.last_wait = duration;
        if duration > MIN_SLEEP_DURATION {
            self.running_since = started_at + duration;
        }
    }

    pub fn record_yield(&mut self, now: Instant, duration: Duration) {
        self.running_since = now + duration;
        if duration > MAX_YIELD_DURATION {
            let refill_duration = YIELD_BUDGET_DIVISOR * duration.min(MAX_CHARGED_YIELD);
            self.budget_refilled_at = self.budget_refilled_at.max(now) + refill_duration;
        }
    }

    /// Returns `None` if the loop should sleep at once.
    pub fn get_poll_deadline(&self, now: Instant) -> Option<Instant> {
        let is_frequent = self.last_wait < MAX_WAIT_FACTOR * self.poll_duration;
        let is_polling = (self.is_stage || (self.is_polling_allowed(now) && self.is_within_budget))
            && is_frequent
            && !self.is_contended
            && self.has_yield_budget(now);
        is_polling.then(|| now + self.poll_duration)
    }

    /// A shared loop is light, or else every loop is saturated and a yield only costs throughput.
    pub fn is_yield_due(&self, now: Instant) -> bool {
        !self.is_shared && now >= self.running_since + YIELD_INTERVAL && self.has_yield_budget(now)
    }

    fn has_yield_budget(&self, now: Instant) -> bool {
        self.budget_refilled_at < now + YIELD_BUDGET_DIVISOR * YIELD_ALLOWANCE
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::VolumeId;

    use super::*;
    use crate::event_loop::balancer::{LoopLoad, TaskLoad};
    use crate::event_loop::pool::TaskId;

    fn create_policy(now: Instant) -> PollingPolicy {
        PollingPolicy::new(now, Arc::new(PollingBudget::new(now, 1)))
    }

    #[test]
    fn loop_stops_polling_while_its_node_exceeds_the_budget() {
        let now = Instant::now();
        let mut policy = create_policy(now);
        let balancer = Balancer::new(vec![Default::default()]);
        policy.record_wait(now, POLL_DURATION);
        (0..500).for_each(|_| policy.record_polling(POLL_DURATION));
        for (elapsed_ms, is_polling) in [(8, false), (16, false), (48, true)] {
            let now = now + Duration::from_millis(elapsed_ms);
            policy.allow_polling(now);
            policy.record_load(now, LoopIndex(0), &balancer);
            assert_eq!(policy.get_poll_deadline(now).is_some(), is_polling, "{elapsed_ms} ms");
        }
    }

    #[test]
    fn loop_polls_only_if_allowed_after_a_short_wait_and_while_few_yields_are_long() {
        let now = Instant::now();
        let mut policy = create_policy(now);
        policy.allow_polling(now);
        assert_eq!(policy.get_poll_deadline(now), None);
        policy.record_wait(now, POLL_DURATION);
        policy.record_yield(now, Duration::from_hours(1));
        assert_eq!(policy.get_poll_deadline(now), Some(now + POLL_DURATION));
        policy.record_yield(now, MAX_CHARGED_YIELD);
        assert_eq!(policy.get_poll_deadline(now), None);
        let later = now + Duration::from_secs(1);
        assert_eq!(policy.get_poll_deadline(later), None);
        policy.allow_polling(later);
        assert!(policy.get_poll_deadline(later).is_some());
    }

    #[test]
    fn only_a_stage_of_a_busy_pipeline_polls_without_permission() {
        // Each pair has the percentages of the last window and of the mean.
        let get_poll_duration = |loads: &[(Load, Load)]| {
            let now = Instant::now();
            let build_load = |&(percentage, mean_percentage): &(Load, Load)| {
                let load = percentage * PERCENT;
                let mut sum =
                    LoopLoad::new(&[TaskLoad { id: TaskId(1), volume: VolumeId(1), load }]);
                sum.mean_load = mean_percentage * PERCENT;
                sum
            };
            let mut policy = create_policy(now);
            policy.record_wait(now, STAGE_POLL_DURATION);
            policy.record_load(
                now,
                LoopIndex(0),
                &Balancer::new(loads.iter().map(build_load).collect()),
            );
            policy.get_poll_deadline(now).map(|deadline| deadline - now)
        };
        let (idle, light, busy) = ((0, 0), (40, 20), (60, 60));
        for stage in [
            &[busy, busy, busy, idle][..],
            &[light, light, light, busy],
            &[light, light, light, busy, busy],
        ] {
            assert_eq!(get_poll_duration(stage), Some(STAGE_POLL_DURATION), "{stage:?}");
        }
        for other in [
            &[busy, light, light, idle][..],
            &[(90, 90), (90, 90), idle, idle],
            &[light, light, light, (90, 35)],
            &[busy, light, light, light, light],
            &[(40, 2), busy, busy, busy],
        ] {
            assert_eq!(get_poll_duration(other), None, "{other:?}");
        }
    }

    #[test]
    fn only_a_busy_shared_loop_coalesces_events_and_not_while_a_client_waits() {
        let now = Instant::now();
        let build_policy =
            |loads: &[Load]| {
                let tasks = Vec::from_iter(loads.iter().enumerate().map(|(index, &load)| {
                    TaskLoad { id: TaskId(index), volume: VolumeId(index as u128), load }
                }));
                let mut policy = create_policy(now);
                policy.record_load(now, LoopIndex(0), &Balancer::new(vec![LoopLoad::new(&tasks)]));
                policy
            };
        for policy in [build_policy(&[70 * PERCENT]), build_policy(&[10 * PERCENT; 2])] {
            assert_eq!(policy.get_coalescing_duration(now), None);
            assert_eq!(policy.get_timer_slack(), Duration::ZERO);
        }
        let mut policy = build_policy(&[20 * PERCENT; 2]);
        assert_eq!(policy.get_coalescing_duration(now), Some(COALESCING_DURATION));
        assert_eq!(policy.get_timer_slack(), CROWDED_TIMER_SLACK);
        policy.allow_polling(now);
        assert_eq!(policy.get_coalescing_duration(now), None);
    }

    #[test]
    fn contended_loop_does_not_poll_and_yields_after_a_long_run() {
        let now = Instant::now();
        let mut policy = create_policy(now);
        policy.record_wait(now, POLL_DURATION);
        policy.allow_polling(now);
        let due_at = now + POLL_DURATION + YIELD_INTERVAL;
        policy.is_shared = true;
        assert!(!policy.is_yield_due(due_at));
        policy.is_shared = false;
        assert!(policy.is_yield_due(due_at));
        policy.is_contended = true;
        assert_eq!(policy.get_poll_deadline(now), None);
        assert!(!policy.is_yield_due(now + YIELD_INTERVAL) && policy.is_yield_due(due_at));
        policy.record_yield(due_at, Duration::ZERO);
        assert!(!policy.is_yield_due(due_at));
    }
}

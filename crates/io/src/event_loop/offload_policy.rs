//! Decides when a task moves its work on bytes to subtasks, which other event loops can run.
//!
//! The same work takes about half as much CPU time again on several cores, so only a task that
//! saturates its core has subtasks. See `journal/channels.md`.

use std::time::{Duration, Instant};

use super::Context;
use super::load_meter::compute_next_window;
use super::mean_load::MEAN_LOAD_DURATION;

const WINDOW_DURATION: Duration = Duration::from_millis(16);
/// A task starts to offload at this mean share of its time in its turns. A saturated task can stay
/// well below 1, because it also waits for the other saturated tasks of its volume.
const START_LOAD: f32 = 0.75;
/// A task starts at once at this share of one window.
const SATURATED_LOAD: f32 = 0.9;
/// It stops when the task and its subtasks stay below this many cores for the whole hold time, by default.
const DEFAULT_STOP_LOAD: f32 = 0.9;
const MIN_HOLD_DURATION: Duration = Duration::from_millis(200);
/// The hold time doubles up to this, whenever a stop is followed by a start within `RESTART_PERIOD`.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(12_800);
const RESTART_PERIOD: Duration = Duration::from_millis(500);

/// An instant, and the time in the turns of the task and its subtasks until then.
#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    busy_duration: Duration,
}

impl Sample {
    fn compute_load_since(&self, start: Self) -> f32 {
        (self.busy_duration - start.busy_duration).div_duration_f32(self.time - start.time)
    }
}

pub struct OffloadPolicy {
    stop_load: f32,
    /// Of the windows since the task last stopped offloading.
    mean_load: f32,
    window_start: Sample,
    window_duration: Duration,
    /// Present while the task offloads.
    hold_start: Option<Sample>,
    hold_duration: Duration,
    stopped_at: Option<Instant>,
}

impl OffloadPolicy {
    /// `now` must precede the task's first turn.
    pub fn new(now: Instant) -> Self {
        Self {
            stop_load: DEFAULT_STOP_LOAD,
            mean_load: 0.0,
            window_start: Sample { time: now, busy_duration: Duration::ZERO },
            window_duration: WINDOW_DURATION,
            hold_start: None,
            hold_duration: MIN_HOLD_DURATION,
            stopped_at: None,
        }
    }

    /// `stop_load` should be a little below the cores that the task needs with subtasks for the work at which
    /// it starts to offload. Otherwise a lower load keeps the subtasks of an earlier burst.
    pub fn with_stop_load(self, stop_load: f32) -> Self {
        Self { stop_load, ..self }
    }

    /// Call it in each turn. At the end of a window, it returns whether the task offloads in the next.
    pub fn poll_decision(&mut self, now: Instant, context: &Context) -> Option<bool> {
        (now >= self.window_start.time + self.window_duration).then(|| {
            let sample = Sample { time: now, busy_duration: context.get_busy_duration() };
            self.end_window(sample, || context.has_idle_loop(now))
        })
    }

    /// A task that does not offload needs no turn for this policy.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.hold_start.map(|_| self.window_start.time + WINDOW_DURATION)
    }

    fn end_window(&mut self, sample: Sample, has_idle_loop: impl FnOnce() -> bool) -> bool {
        let window_start = std::mem::replace(&mut self.window_start, sample);
        let load = sample.compute_load_since(window_start);
        let elapsed = sample.time - window_start.time;
        // The mean of a burst does not include the idle time before it.
        let is_burst = self.window_duration < WINDOW_DURATION;
        let weight = if is_burst { 1.0 } else { elapsed.div_duration_f32(MEAN_LOAD_DURATION) };
        self.mean_load += weight.min(1.0) * (load - self.mean_load);
        let is_busy = load >= SATURATED_LOAD || self.mean_load >= START_LOAD;
        match self.hold_start {
            None if is_busy && has_idle_loop() => {
                self.hold_duration = match self.stopped_at {
                    Some(stopped_at) if sample.time < stopped_at + RESTART_PERIOD => {
                        MAX_HOLD_DURATION.min(2 * self.hold_duration)
                    }
                    _ => MIN_HOLD_DURATION,
                };
                self.hold_start = Some(sample);
            }
            Some(start) if sample.time >= start.time + self.hold_duration => {
                self.hold_start =
                    (sample.compute_load_since(start) >= self.stop_load).then_some(sample);
                (self.stopped_at, self.mean_load) = (Some(sample.time), 0.0);
            }
            _ => {}
        }
        self.window_duration = match self.hold_start {
            Some(_) => WINDOW_DURATION,
            None => compute_next_window(elapsed.mul_f32(load), elapsed, WINDOW_DURATION),
        };
        self.hold_start.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the decision after each window. `loads` has the load without and with subtasks.
    fn run_windows(policy: &mut OffloadPolicy, loads: [f32; 2], window_count: usize) -> Vec<bool> {
        let end_window = |_| {
            let Sample { time, busy_duration } = policy.window_start;
            let added = WINDOW_DURATION.mul_f32(loads[usize::from(policy.hold_start.is_some())]);
            let sample =
                Sample { time: time + WINDOW_DURATION, busy_duration: busy_duration + added };
            policy.end_window(sample, || true)
        };
        (0..window_count).map(end_window).collect()
    }

    #[test]
    fn task_offloads_only_while_one_core_is_too_little() {
        let mut policy = OffloadPolicy::new(Instant::now());
        assert!(!run_windows(&mut policy, [0.7, 1.1], 100).contains(&true));
        assert_eq!(policy.poll_timeout(), None);
        assert!(!run_windows(&mut policy, [1.0, 2.5], 100).contains(&false));
        assert!(policy.poll_timeout().is_some());
        assert!(!run_windows(&mut policy, [0.5, 0.8], 100)[26..].contains(&true));
    }

    #[test]
    fn moderate_load_after_a_burst_stops_offloading_only_below_the_stop_load() {
        for (stop_load, is_offloading) in [(DEFAULT_STOP_LOAD, true), (1.05, false)] {
            let mut policy = OffloadPolicy::new(Instant::now()).with_stop_load(stop_load);
            run_windows(&mut policy, [1.0, 2.5], 100);
            let decisions = run_windows(&mut policy, [0.6, 0.95], 100);
            assert!(!decisions[26..].contains(&!is_offloading), "stop_load {stop_load}");
        }
    }

    #[test]
    fn one_busy_window_starts_offloading_only_if_it_saturates_the_task() {
        for (load, is_offloading) in [(0.85, false), (0.95, true)] {
            let mut policy = OffloadPolicy::new(Instant::now());
            run_windows(&mut policy, [0.55, 0.8], 100);
            assert_eq!(run_windows(&mut policy, [load, load], 1), [is_offloading]);
        }
    }

    #[test]
    fn burst_after_an_idle_time_starts_offloading_after_a_short_window() {
        let (start, short_window) = (Instant::now(), WINDOW_DURATION / 8);
        let mut policy = OffloadPolicy::new(start);
        let time = start + Duration::from_secs(1);
        assert!(!policy.end_window(Sample { time, busy_duration: Duration::ZERO }, || true));
        assert_eq!(policy.window_duration, short_window);
        let sample = Sample { time: time + short_window, busy_duration: short_window.mul_f32(0.8) };
        assert!(policy.end_window(sample, || true));
        assert_eq!(policy.window_duration, WINDOW_DURATION);
    }

    #[test]
    fn load_between_the_two_limits_seldom_stops_offloading() {
        let decisions = run_windows(&mut OffloadPolicy::new(Instant::now()), [0.8, 0.8], 2000);
        assert_eq!(decisions.windows(2).filter(|pair| pair == &[true, false]).count(), 7);
    }

    #[test]
    fn task_does_not_offload_without_an_idle_loop() {
        let now = Instant::now();
        let sample = Sample { time: now + WINDOW_DURATION, busy_duration: WINDOW_DURATION };
        assert!(!OffloadPolicy::new(now).end_window(sample, || false));
    }
}

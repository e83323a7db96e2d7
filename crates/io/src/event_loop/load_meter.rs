//! Measures the load of one event loop and of its tasks.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pipevol_protocol::VolumeId;

use super::MeanLoad;
use super::balancer::{FULL_LOAD, Load, LoopLoad, TaskLoad};
use super::pool::TaskId;
use crate::lock_mutex;

const WINDOW_DURATION: Duration = Duration::from_millis(8);
/// A burst on an idle volume has one core for this long.
const FIRST_WINDOW_DURATION: Duration = Duration::from_millis(2);
/// A window is idle if its turns take less than one part in this many of it.
const IDLE_DIVISOR: u32 = 25;
/// Tasks are packed by their load over a longer window, so that a short pause does not move them.
const PACKING_WINDOW_DURATION: Duration = Duration::from_millis(100);
/// On a shared loop, a short window has this fraction of a task's load, and the previous load has the rest. Otherwise
/// one pause makes a light volume look busy, and scatters the loop's volumes.
const SMOOTHING_DIVISOR: Load = 3;
/// A longer turn was probably preempted.
pub(super) const MAX_COUNTED_TURN: Duration = Duration::from_millis(2);

fn compute_load(busy: Duration, elapsed: Duration) -> Load {
    (FULL_LOAD as f32 * busy.div_duration_f32(elapsed)) as Load
}

/// Returns the length of the window after one with turns of `busy` in `elapsed`. It is short after an idle
/// window, and doubles up to `max_duration`.
pub(super) fn compute_next_window(
    busy: Duration,
    elapsed: Duration,
    max_duration: Duration,
) -> Duration {
    if IDLE_DIVISOR * busy < elapsed {
        FIRST_WINDOW_DURATION
    } else {
        max_duration.min(2 * elapsed)
    }
}

struct Window {
    started_at: Instant,
    task_durations: HashMap<(TaskId, VolumeId), Duration>,
}

impl Window {
    fn new(started_at: Instant) -> Self {
        Self { started_at, task_durations: HashMap::default() }
    }
}

pub(super) struct LoadSample {
    /// The tasks that had a turn.
    pub task_loads: Vec<TaskLoad>,
    pub allows_packing: bool,
    pub mean_load: Load,
}

pub(super) struct LoadMeter {
    window: Window,
    window_duration: Duration,
    packing_window: Window,
    previous_loads: HashMap<TaskId, Load>,
    mean_load: MeanLoad,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            window: Window::new(now),
            window_duration: WINDOW_DURATION,
            packing_window: Window::new(now),
            previous_loads: HashMap::default(),
            mean_load: MeanLoad::new(now),
        }
    }

    pub fn record_turn(&mut self, id: TaskId, volume: VolumeId, duration: Duration) {
        *self.window.task_durations.entry((id, volume)).or_default() +=
            duration.min(MAX_COUNTED_TURN);
    }

    pub fn remove_task(&mut self, id: TaskId, volume: VolumeId) {
        for window in [&mut self.window, &mut self.packing_window] {
            window.task_durations.remove(&(id, volume));
        }
    }

    /// Returns a sample if a window has ended.
    pub fn poll_sample(&mut self, now: Instant) -> Option<LoadSample> {
        if now < self.window.started_at + self.window_duration {
            return None;
        }
        let busy = self.window.task_durations.values().sum();
        self.mean_load.record_work(now, busy);
        self.window_duration =
            compute_next_window(busy, now - self.window.started_at, WINDOW_DURATION);
        let mut window = std::mem::replace(&mut self.window, Window::new(now));
        for (id, duration) in &window.task_durations {
            *self.packing_window.task_durations.entry(*id).or_default() += *duration;
        }
        let allows_packing = now >= self.packing_window.started_at + PACKING_WINDOW_DURATION;
        if allows_packing {
            window = std::mem::replace(&mut self.packing_window, Window::new(now));
        }
        let to_load = |duration| compute_load(duration, now - window.started_at);
        let mut task_loads: Vec<_> = (window.task_durations.iter())
            .map(|(&(id, volume), duration)| TaskLoad { id, volume, load: to_load(*duration) })
            .collect();
        if !allows_packing && LoopLoad::new(&task_loads).is_shared() {
            for TaskLoad { id, load, .. } in &mut task_loads {
                let previous_load = self.previous_loads.get(id).unwrap_or(load);
                *load = (*load + (SMOOTHING_DIVISOR - 1) * previous_load) / SMOOTHING_DIVISOR;
            }
        }
        self.previous_loads = task_loads.iter().map(|task| (task.id, task.load)).collect();
        let mean_load = (FULL_LOAD as f32 * self.mean_load.get_core_count()) as Load;
        Some(LoadSample { task_loads, allows_packing, mean_load })
    }
}

/// A loop's latest load and its time, for the other loops.
#[derive(Default)]
pub(super) struct PublishedLoad(Mutex<Option<(Instant, LoopLoad)>>);

impl PublishedLoad {
    /// Returns `None` if the loop has been asleep or blocked for several windows.
    pub fn get_load(&self, now: Instant) -> Option<LoopLoad> {
        let is_recent = |(time, _): &&(Instant, LoopLoad)| now < *time + 3 * WINDOW_DURATION;
        lock_mutex(&self.0).as_ref().filter(is_recent).map(|(_, load)| load.clone())
    }

    pub fn set_load(&self, now: Instant, load: LoopLoad) {
        *lock_mutex(&self.0) = Some((now, load));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::balancer::Balancer;
    use crate::event_loop::pool::LoopIndex;

    /// Returns the load of a task in a window with two long turns, after a window with a load of 125.
    fn measure_peak(has_neighbour: bool) -> Load {
        let start = Instant::now();
        let mut meter = LoadMeter::new(start);
        let mut measure_window = |index: u32, turns: [Duration; 2]| {
            turns.into_iter().for_each(|turn| meter.record_turn(TaskId(1), VolumeId(1), turn));
            if has_neighbour {
                meter.record_turn(TaskId(2), VolumeId(2), WINDOW_DURATION / 8);
            }
            let sample = meter.poll_sample(start + index * WINDOW_DURATION).unwrap();
            sample.task_loads.iter().find(|task| task.id == TaskId(1)).unwrap().load
        };
        measure_window(1, [WINDOW_DURATION / 16; 2]);
        measure_window(2, [MAX_COUNTED_TURN; 2])
    }

    #[test]
    fn peak_counts_in_full_only_on_a_loop_with_one_volume() {
        assert_eq!([false, true].map(measure_peak), [FULL_LOAD / 2, FULL_LOAD / 4]);
    }

    #[test]
    fn saturated_loop_sheds_tasks_however_many_it_has() {
        for task_count in [60, 600, 6000] {
            let start = Instant::now();
            let mut meter = LoadMeter::new(start);
            for index in 0..task_count {
                let (id, volume) = (TaskId(index as usize), VolumeId((index / 3).into()));
                meter.record_turn(id, volume, WINDOW_DURATION / task_count);
            }
            let tasks = meter.poll_sample(start + WINDOW_DURATION).unwrap().task_loads;
            let mut balancer = Balancer::new(vec![LoopLoad::new(&tasks), LoopLoad::default()]);
            let moves = balancer.plan_moves(LoopIndex(0), tasks, false);
            assert!(!moves.is_empty(), "{task_count} tasks");
        }
    }
}

//! Measures the load of one event loop and of its tasks.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pipevol_protocol::VolumeId;

use super::balancer::{FULL_LOAD, Load, LoopLoad, TaskLoad};
use super::pool::TaskId;
use crate::lock_mutex;

/// A burst on an idle volume has one core for this long.
const WINDOW_DURATION: Duration = Duration::from_millis(8);
/// Tasks are packed by their load over a longer window, so that a short pause does not move them.
const PACKING_WINDOW_DURATION: Duration = Duration::from_millis(100);
/// A longer turn was probably preempted.
pub(super) const MAX_COUNTED_TURN: Duration = Duration::from_millis(2);

fn compute_load(busy: Duration, elapsed: Duration) -> Load {
    (FULL_LOAD as f32 * busy.div_duration_f32(elapsed)) as Load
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
}

pub(super) struct LoadMeter {
    window: Window,
    packing_window: Window,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        Self { window: Window::new(now), packing_window: Window::new(now) }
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
        if now < self.window.started_at + WINDOW_DURATION {
            return None;
        }
        let mut window = std::mem::replace(&mut self.window, Window::new(now));
        for (id, duration) in &window.task_durations {
            *self.packing_window.task_durations.entry(*id).or_default() += *duration;
        }
        let allows_packing = now >= self.packing_window.started_at + PACKING_WINDOW_DURATION;
        if allows_packing {
            window = std::mem::replace(&mut self.packing_window, Window::new(now));
        }
        let to_load = |duration| compute_load(duration, now - window.started_at);
        let task_loads: Vec<_> = (window.task_durations.iter())
            .map(|(&(id, volume), duration)| TaskLoad { id, volume, load: to_load(*duration) })
            .collect();
        Some(LoadSample { task_loads, allows_packing })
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

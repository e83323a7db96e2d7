//! Decides which event loop runs each task.
//!
//! Tasks share the first loop that has capacity, so a request seldom has to wake a thread. A busy
//! loop keeps its heaviest task and sheds the others, so a busy volume gets several cores. Volumes
//! share a loop only at a low load, where none waits for another. See `journal/task-migration.md`.

use std::cmp::Reverse;

use foldhash::HashMap;
use pipevol_protocol::VolumeId;

use super::pool::{LoopIndex, TaskId};

/// The share of time that is spent in turns, in thousandths.
pub(super) type Load = u32;
pub(super) const FULL_LOAD: Load = 1000;

/// The gap between the two loads prevents oscillation.
struct Limits {
    /// A loop attracts tasks up to this load.
    packing_load: Load,
    /// A loop sheds tasks above this load.
    shedding_load: Load,
}

const ONE_VOLUME_LIMITS: Limits = Limits { packing_load: 700, shedding_load: 850 };
const SHARED_LIMITS: Limits = Limits { packing_load: 200, shedding_load: 300 };
/// Up to this load, such as that of their pings, other volumes do not make a loop shared.
const NEGLIGIBLE_LOAD: Load = 40;
/// A task moves between two busy loops only if the load beside it falls by this much.
const MIN_LOAD_REDUCTION: Load = 200;

#[derive(Clone, Copy)]
pub(super) struct TaskLoad {
    pub id: TaskId,
    pub volume: VolumeId,
    pub load: Load,
}

#[derive(Clone, Copy, Default)]
pub(super) struct LoopLoad {
    pub total_load: Load,
    /// The volume with the highest load.
    main_volume: Option<VolumeId>,
    /// The load of all volumes but `main_volume`.
    other_load: Load,
    /// The part of `other_load` from tasks whose own load is negligible.
    light_load: Load,
}

impl LoopLoad {
    /// `total_load` includes the pinned tasks, which `tasks` omits.
    pub fn new(total_load: Load, tasks: &[TaskLoad]) -> Self {
        let mut volume_loads = HashMap::<_, Load>::default();
        tasks.iter().for_each(|task| *volume_loads.entry(task.volume).or_default() += task.load);
        let main_volume = volume_loads.keys().copied().max_by_key(|volume| volume_loads[volume]);
        let other_tasks = tasks.iter().filter(|task| Some(task.volume) != main_volume);
        let other_loads = other_tasks.map(|task| task.load);
        let light_load = other_loads.clone().filter(|load| *load <= NEGLIGIBLE_LOAD).sum();
        Self { total_load, main_volume, other_load: other_loads.sum(), light_load }
    }

    pub fn is_shared(&self) -> bool {
        self.other_load > NEGLIGIBLE_LOAD
    }

    fn get_limits(&self, volume: VolumeId) -> Limits {
        let is_main = self.main_volume == Some(volume);
        let foreign_load = if is_main { self.other_load } else { self.total_load };
        if foreign_load <= NEGLIGIBLE_LOAD { ONE_VOLUME_LIMITS } else { SHARED_LIMITS }
    }

    fn has_capacity(&self, task: TaskLoad) -> bool {
        self.total_load + task.load <= self.get_limits(task.volume).packing_load
    }

    fn add_task(&mut self, task: TaskLoad) {
        if self.main_volume != Some(task.volume) {
            if task.load > self.total_load {
                (self.main_volume, self.other_load) = (Some(task.volume), self.total_load);
            } else {
                self.other_load += task.load;
            }
        }
        self.total_load += task.load;
    }

    fn remove_task(&mut self, task: TaskLoad) {
        self.total_load = self.total_load.saturating_sub(task.load);
        if self.main_volume != Some(task.volume) {
            self.other_load = self.other_load.saturating_sub(task.load);
        }
    }
}

/// Whether light volumes share these loops. Busy volumes have light tasks in some windows too, but
/// those are a small part of their load.
pub(super) fn has_light_volumes(loops: &[LoopLoad]) -> bool {
    let light_load: Load = loops.iter().map(|load| load.light_load).sum();
    let other_load: Load = loops.iter().map(|load| load.other_load).sum();
    light_load > NEGLIGIBLE_LOAD.max(other_load / 3)
}

/// The first loop with capacity for `task`, or else the least loaded one.
pub(super) fn select_loop(loops: &[LoopLoad], task: TaskLoad) -> LoopIndex {
    let least_loaded = || (0..loops.len()).min_by_key(|index| loops[*index].total_load);
    let index = loops.iter().position(|load| load.has_capacity(task)).or_else(least_loaded);
    LoopIndex(index.expect("a pool has at least one loop"))
}

/// Returns those `tasks` of loop `source` that leave it, and applies their moves to `loops`.
/// `allows_packing` also moves tasks from a loop that is not busy.
pub(super) fn plan_moves(
    LoopIndex(source): LoopIndex,
    mut tasks: Vec<TaskLoad>,
    loops: &mut [LoopLoad],
    allows_packing: bool,
) -> Vec<(TaskId, LoopIndex)> {
    tasks.sort_unstable_by_key(|task| (Reverse(task.load), task.id));
    let mut moves = Vec::new();
    for (rank, task) in tasks.into_iter().enumerate() {
        let source_load = loops[source].total_load;
        let destination = if source_load > loops[source].get_limits(task.volume).shedding_load {
            let LoopIndex(index) = select_loop(loops, task);
            let remaining_load = source_load.saturating_sub(task.load);
            let min_load = loops[index].total_load + MIN_LOAD_REDUCTION.min(remaining_load / 2);
            (rank > 0 && remaining_load > min_load).then_some(index)
        } else {
            loops[..source].iter().position(|load| allows_packing && load.has_capacity(task))
        };
        if let Some(index) = destination {
            loops[source].remove_task(task);
            loops[index].add_task(task);
            moves.push((task.id, LoopIndex(index)));
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `loops` lists the volume and load of each task. Returns the index within loop `source`, and
    /// the destination, of each task that moves.
    fn list_moves(source: usize, loops: &[&[(u8, Load)]]) -> Vec<(usize, usize)> {
        let list_tasks = |index: usize| -> Vec<_> {
            let build_task = |(id, &(volume, load)): (_, &(u8, _))| TaskLoad {
                id: TaskId(id),
                volume: VolumeId(volume.into()),
                load,
            };
            loops[index].iter().enumerate().map(build_task).collect()
        };
        let sum_tasks =
            |tasks: Vec<TaskLoad>| LoopLoad::new(tasks.iter().map(|task| task.load).sum(), &tasks);
        let mut loads: Vec<_> = (0..loops.len()).map(list_tasks).map(sum_tasks).collect();
        let moves = plan_moves(LoopIndex(source), list_tasks(source), &mut loads, true);
        moves.into_iter().map(|(id, destination)| (id.0, destination.0)).collect()
    }

    #[test]
    fn light_volumes_are_many_small_tasks_beside_the_main_volume() {
        let build_loop = |loads: &[Load]| {
            let build_task = |(volume, load): (u8, &Load)| TaskLoad {
                id: TaskId(volume.into()),
                volume: VolumeId(volume.into()),
                load: *load,
            };
            LoopLoad::new(loads.iter().sum(), &Vec::from_iter((1..).zip(loads).map(build_task)))
        };
        let (busy, light) = (build_loop(&[900]), build_loop(&[20; 4]));
        assert!(has_light_volumes(&[busy, light]));
        assert!(!has_light_volumes(&[busy, build_loop(&[1; 15])]));
        assert!(!has_light_volumes(&[light, build_loop(&[100; 3])]));
    }

    #[test]
    fn saturated_loop_keeps_its_heaviest_task() {
        assert_eq!(list_moves(0, &[&[(1, 300), (1, 400), (1, 300)], &[]]), [(0, 1)]);
        assert_eq!(list_moves(0, &[&[(1, 1000)], &[]]), []);
    }

    #[test]
    fn light_volumes_leave_a_busy_one_and_share_a_loop() {
        let mixed = [(1, 300), (1, 300), (2, 10), (3, 10)];
        assert_eq!(list_moves(0, &[&mixed, &[(1, 400)], &[(4, 100)], &[]]), [(2, 2), (3, 2)]);
    }

    #[test]
    fn task_returns_to_the_first_loop_with_capacity_for_its_volume() {
        assert_eq!(list_moves(2, &[&[(2, 200)], &[(1, 400)], &[(1, 200), (1, 150)]]), [(0, 1)]);
        assert_eq!(list_moves(0, &[&[(1, 200), (1, 100)], &[]]), []);
    }

    #[test]
    fn busy_loops_exchange_a_task_only_to_reduce_their_difference() {
        let busy = [(1, 500), (2, 300), (3, 200)];
        assert_eq!(list_moves(0, &[&busy, &[(4, 800)]]), []);
        assert_eq!(list_moves(0, &[&busy, &[(4, 550)]]), [(2, 1)]);
    }
}

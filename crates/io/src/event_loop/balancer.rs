//! Decides which event loop runs each task.
//!
//! Light tasks share the first loop that has capacity, so a request seldom has to wake a thread. A
//! busy loop keeps its heaviest task and sheds the others, so a busy volume gets several cores and
//! no light volume waits behind it. See `journal/task-migration.md`.

use std::cmp::Reverse;

use super::pool::{LoopIndex, TaskId};

/// The share of time that is spent in turns, in thousandths.
pub(super) type Load = u32;

/// A loop sheds tasks above this load.
const SHEDDING_LOAD: Load = 850;
/// A loop attracts tasks up to this load. The gap to `SHEDDING_LOAD` prevents oscillation.
const PACKING_LOAD: Load = 700;
/// A task moves between two busy loops only if the load beside it falls by this much.
const MIN_LOAD_REDUCTION: Load = 150;

/// The loop for a task with `task_load`: the first one with capacity, or else the least loaded.
pub(super) fn select_loop(loop_loads: &[Load], task_load: Load) -> LoopIndex {
    let least_loaded = || (0..loop_loads.len()).min_by_key(|index| loop_loads[*index]);
    let index = find_capacity(loop_loads, task_load).or_else(least_loaded);
    LoopIndex(index.expect("a pool has at least one loop"))
}

fn find_capacity(loop_loads: &[Load], task_load: Load) -> Option<usize> {
    loop_loads.iter().position(|load| load + task_load <= PACKING_LOAD)
}

/// Returns the tasks that leave loop `source`, and applies their moves to `loop_loads`.
/// `allows_packing` also moves tasks from a loop that is not busy.
pub(super) fn plan_moves(
    LoopIndex(source): LoopIndex,
    mut task_loads: Vec<(TaskId, Load)>,
    loop_loads: &mut [Load],
    allows_packing: bool,
) -> Vec<(TaskId, LoopIndex)> {
    task_loads.sort_unstable_by_key(|(id, load)| (Reverse(*load), *id));
    let mut moves = Vec::new();
    for (rank, (id, task_load)) in task_loads.into_iter().enumerate() {
        let remaining_load = loop_loads[source].saturating_sub(task_load);
        let destination = if loop_loads[source] > SHEDDING_LOAD {
            let LoopIndex(index) = select_loop(loop_loads, task_load);
            let min_load = loop_loads[index] + MIN_LOAD_REDUCTION.min(remaining_load / 2);
            (rank > 0 && remaining_load > min_load).then_some(index)
        } else {
            find_capacity(&loop_loads[..source], task_load).filter(|_| allows_packing)
        };
        if let Some(index) = destination {
            (loop_loads[source], loop_loads[index]) =
                (remaining_load, loop_loads[index] + task_load);
            moves.push((id, LoopIndex(index)));
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index in `task_loads` and the destination of each task that moves.
    fn list_moves(source: usize, task_loads: &[Load], loop_loads: &[Load]) -> Vec<(usize, usize)> {
        let task_loads = (0..).map(TaskId).zip(task_loads.iter().copied()).collect();
        let moves = plan_moves(LoopIndex(source), task_loads, &mut loop_loads.to_vec(), true);
        moves.into_iter().map(|(id, destination)| (id.0, destination.0)).collect()
    }

    #[test]
    fn saturated_loop_keeps_its_heaviest_task() {
        assert_eq!(list_moves(0, &[300, 400, 300], &[1000, 0, 0]), [(0, 1)]);
        assert_eq!(list_moves(0, &[1000], &[1000, 0]), []);
    }

    #[test]
    fn light_tasks_leave_a_heavy_task_and_share_one_loop() {
        assert_eq!(list_moves(0, &[900, 10, 10], &[920, 950, 100, 0]), [(1, 2), (2, 2)]);
    }

    #[test]
    fn light_tasks_return_to_the_first_loop_with_capacity() {
        assert_eq!(list_moves(2, &[200, 100], &[550, 0, 300]), [(0, 1), (1, 0)]);
        assert_eq!(list_moves(0, &[200, 100], &[300, 0, 0]), []);
    }

    #[test]
    fn busy_loops_exchange_a_task_only_to_reduce_their_difference() {
        assert_eq!(list_moves(0, &[400, 300, 200], &[900, 800]), []);
        assert_eq!(list_moves(0, &[500, 300, 200], &[1000, 600]), [(2, 1)]);
    }
}

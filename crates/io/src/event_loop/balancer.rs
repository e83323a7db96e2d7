//! Decides which event loop runs each task.
//!
//! Tasks share the first loop that has capacity, so a request seldom has to wake a thread. A busy
//! loop keeps its heaviest task and sheds the others, so a busy volume gets several cores. The tasks of a
//! light volume move together, and share their loop with other light volumes. Busy volumes leave that loop, even if
//! they must then share the others.
//!
//! The limits are high, because the same tasks cost less on a fuller loop: it sleeps less, and its batches
//! are larger. See `journal/task-migration.md` and `journal/wake-ups.md`.

use std::cmp::Reverse;

use foldhash::HashMap;
use pipevol_protocol::VolumeId;

use super::pool::{LoopIndex, TaskId};

/// The share of time that is spent in turns, in millionths. A loop's load is the sum of its tasks' truncated
/// loads, so the unit must be far below the load of one task among thousands.
pub(super) type Load = u32;
pub(super) const FULL_LOAD: Load = 1_000_000;
pub(super) const PERCENT: Load = FULL_LOAD / 100;

/// The gap between the two loads prevents oscillation.
struct Limits {
    /// A loop attracts tasks up to this load.
    packing_load: Load,
    /// A loop sheds tasks above this load, over a packing window.
    shedding_load: Load,
    /// The same over a short window, whose load varies more.
    peak_load: Load,
}

const ONE_VOLUME_LIMITS: Limits =
    Limits { packing_load: 75 * PERCENT, shedding_load: 88 * PERCENT, peak_load: 95 * PERCENT };
/// A heavy volume has a pipeline of several loops, and its requests wait in the queue of each. These limits
/// also apply while a client waits for each reply, because its rate then follows its latency.
const HEAVY_VOLUME_LIMITS: Limits =
    Limits { packing_load: 50 * PERCENT, shedding_load: 65 * PERCENT, peak_load: 70 * PERCENT };
const LIGHT_VOLUMES_LIMITS: Limits =
    Limits { packing_load: 70 * PERCENT, shedding_load: 85 * PERCENT, peak_load: 95 * PERCENT };
/// A busy volume has long turns, for which any other volume would wait.
const MIXED_LIMITS: Limits =
    Limits { packing_load: 20 * PERCENT, shedding_load: 30 * PERCENT, peak_load: 30 * PERCENT };
/// A volume is light up to this load, summed over all loops.
const MAX_LIGHT_LOAD: Load = 50 * PERCENT;
/// It is heavy above this one.
const MIN_HEAVY_LOAD: Load = 150 * PERCENT;
/// A heavy volume has little headroom once one in this many of its loops has the following mean load.
const STAGES_PER_BUSY_STAGE: usize = 4;
const MIN_BUSY_STAGE_LOAD: Load = 40 * PERCENT;
/// Its loops with less than this get only occasional work, such as the second channel of a link.
const MIN_STAGE_LOAD: Load = 10 * PERCENT;
/// A volume on fewer loops can still spread.
const MIN_STAGE_COUNT: usize = 3;
/// A node has many light volumes once their loads sum to this, or fill its loops, and until they fall to a third.
const MANY_LIGHT_VOLUMES_LOAD: Load = 120 * PERCENT;
/// Up to this load, such as that of their pings, other volumes do not make a loop shared.
const NEGLIGIBLE_LOAD: Load = 4 * PERCENT;
/// Light volumes can reserve one in this many loops.
const LOOPS_PER_RESERVED_LOOP: usize = 3;
/// A task moves between two busy loops only if the load beside it falls by this much.
const MIN_LOAD_REDUCTION: Load = 20 * PERCENT;

#[derive(Clone, Copy)]
pub(super) struct TaskLoad {
    pub id: TaskId,
    pub volume: VolumeId,
    pub load: Load,
}

#[derive(Clone, Copy)]
struct VolumeLoad {
    volume: VolumeId,
    load: Load,
}

#[derive(Clone, Default)]
pub(super) struct LoopLoad {
    pub total_load: Load,
    /// The [`super::MeanLoad`] of its turns, without the minimum load of subtasks.
    pub mean_load: Load,
    /// A client waits for each reply of one of its tasks.
    pub may_poll: bool,
    volumes: Vec<VolumeLoad>,
}

impl LoopLoad {
    pub const BLOCKED: Self =
        Self { total_load: FULL_LOAD, mean_load: FULL_LOAD, may_poll: false, volumes: Vec::new() };

    pub fn new(tasks: &[TaskLoad]) -> Self {
        let mut sum = Self::default();
        tasks
            .iter()
            .for_each(|&TaskLoad { volume, load, .. }| sum.add_load(VolumeLoad { volume, load }));
        Self { mean_load: sum.total_load, ..sum }
    }

    pub fn is_idle(&self) -> bool {
        self.total_load <= NEGLIGIBLE_LOAD
    }

    pub fn is_shared(&self) -> bool {
        has_several_loads(self.volumes.iter().map(|entry| entry.load))
    }

    fn find_load(&self, volume: VolumeId) -> Option<Load> {
        self.volumes.iter().find(|entry| entry.volume == volume).map(|entry| entry.load)
    }

    fn add_load(&mut self, added: VolumeLoad) {
        self.total_load += added.load;
        match self.volumes.iter_mut().find(|entry| entry.volume == added.volume) {
            Some(entry) => entry.load += added.load,
            None => self.volumes.push(added),
        }
    }

    fn subtract_load(&mut self, removed: VolumeLoad) {
        self.total_load = self.total_load.saturating_sub(removed.load);
        for entry in self.volumes.iter_mut().filter(|entry| entry.volume == removed.volume) {
            entry.load = entry.load.saturating_sub(removed.load);
        }
    }
}

/// Whether the loads other than the highest are not negligible.
fn has_several_loads(loads: impl Iterator<Item = Load> + Clone) -> bool {
    loads.clone().sum::<Load>() - loads.max().unwrap_or(0) > NEGLIGIBLE_LOAD
}

/// The loads of all loops of a pool, at one time.
pub(super) struct Balancer {
    pub loops: Vec<LoopLoad>,
    /// The sum over all loops.
    volume_loads: HashMap<VolumeId, Load>,
    /// The first loops that have light volumes. No other volume may use them.
    reserved_indexes: Vec<usize>,
}

impl Balancer {
    pub fn new(loops: Vec<LoopLoad>) -> Self {
        let mut volume_loads = HashMap::default();
        for entry in loops.iter().flat_map(|load| &load.volumes) {
            *volume_loads.entry(entry.volume).or_default() += entry.load;
        }
        let mut balancer = Self { loops, volume_loads, reserved_indexes: Vec::new() };
        balancer.reserved_indexes = (0..balancer.loops.len())
            .filter(|index| balancer.sum_light_loads(*index) > NEGLIGIBLE_LOAD)
            .take(balancer.loops.len() / LOOPS_PER_RESERVED_LOOP)
            .collect();
        balancer
    }

    fn sum_light_loads(&self, index: usize) -> Load {
        let light = self.loops[index].volumes.iter().filter(|entry| self.is_light(entry.volume));
        light.map(|entry| entry.load).sum()
    }

    fn is_excluded(&self, index: usize, volume: VolumeId) -> bool {
        !self.is_light(volume) && self.reserved_indexes.contains(&index)
    }

    fn is_light(&self, volume: VolumeId) -> bool {
        self.volume_loads.get(&volume).is_none_or(|load| *load <= MAX_LIGHT_LOAD)
    }

    fn is_heavy(&self, volume: VolumeId) -> bool {
        self.volume_loads.get(&volume).is_some_and(|load| *load > MIN_HEAVY_LOAD)
    }

    /// Whether the loop is one stage of a heavy volume that has little headroom. A pause of any such stage leaves
    /// a backlog.
    pub fn is_busy_pipeline_stage(&self, LoopIndex(index): LoopIndex) -> bool {
        let is_stage = |&VolumeLoad { volume, load }: &VolumeLoad| {
            load >= MIN_STAGE_LOAD && self.is_heavy(volume) && self.has_busy_stages(volume)
        };
        let load = &self.loops[index];
        load.mean_load >= MIN_STAGE_LOAD && load.volumes.iter().any(is_stage)
    }

    fn has_busy_stages(&self, volume: VolumeId) -> bool {
        let stages =
            self.loops.iter().filter(|load| load.find_load(volume) >= Some(MIN_STAGE_LOAD));
        let busy_count =
            stages.clone().filter(|load| load.mean_load >= MIN_BUSY_STAGE_LOAD).count();
        (MIN_STAGE_COUNT..=STAGES_PER_BUSY_STAGE * busy_count).contains(&stages.count())
    }

    pub fn has_light_volumes(&self) -> bool {
        let light = self.volume_loads.iter().filter(|(volume, _)| self.is_light(**volume));
        has_several_loads(light.map(|(_, load)| *load))
    }

    /// `previous` is the last result.
    pub fn has_many_light_volumes(&self, previous: bool) -> bool {
        let capacity = self.loops.len() as Load * LIGHT_VOLUMES_LIMITS.packing_load;
        let start_load = MANY_LIGHT_VOLUMES_LOAD.min(capacity);
        let light_load: Load =
            self.volume_loads.values().filter(|load| **load <= MAX_LIGHT_LOAD).sum();
        light_load > if previous { start_load / 3 } else { start_load }
    }

    fn get_limits(&self, index: usize, volume: VolumeId) -> Limits {
        let load = &self.loops[index];
        let mut active = load.volumes.iter().filter(|entry| entry.load > NEGLIGIBLE_LOAD);
        let own_load = load.find_load(volume).unwrap_or(0);
        let foreign_load = load.total_load.saturating_sub(own_load);
        if self.is_light(volume) && active.all(|entry| self.is_light(entry.volume)) {
            LIGHT_VOLUMES_LIMITS
        } else if foreign_load > NEGLIGIBLE_LOAD {
            MIXED_LIMITS
        } else if load.may_poll || self.is_heavy(volume) {
            HEAVY_VOLUME_LIMITS
        } else {
            ONE_VOLUME_LIMITS
        }
    }

    fn has_capacity(&self, index: usize, added: VolumeLoad) -> bool {
        self.loops[index].total_load + added.load
            <= self.get_limits(index, added.volume).packing_load
            && !self.is_excluded(index, added.volume)
    }

    /// The first loop with capacity for `added`, or else the least loaded one.
    fn select_destination(&self, added: VolumeLoad) -> usize {
        let mut indexes =
            (0..self.loops.len()).filter(|index| !self.is_excluded(*index, added.volume));
        let least_loaded = indexes.clone().min_by_key(|index| self.loops[*index].total_load);
        let index = indexes.find(|index| self.has_capacity(*index, added)).or(least_loaded);
        index.expect("a pool has at least one loop")
    }

    /// Returns the loop for a new task of `volume`, and adds the task's expected `load` to it.
    pub fn place_task(&mut self, volume: VolumeId, load: Load) -> LoopIndex {
        let added = VolumeLoad { volume, load };
        let index = self.select_destination(added);
        self.loops[index].add_load(added);
        LoopIndex(index)
    }

    /// The tasks of a light volume move together. The heaviest group is first.
    fn group_tasks(&self, mut tasks: Vec<TaskLoad>) -> Vec<(VolumeLoad, Vec<TaskId>)> {
        tasks.sort_unstable_by_key(|task| (task.volume, task.id));
        let is_grouped =
            |a: &TaskLoad, b: &TaskLoad| a.volume == b.volume && self.is_light(a.volume);
        let mut groups = Vec::from_iter(tasks.chunk_by(is_grouped).map(|tasks| {
            let (volume, load) = (tasks[0].volume, tasks.iter().map(|task| task.load).sum());
            (VolumeLoad { volume, load }, tasks.iter().map(|task| task.id).collect())
        }));
        groups.sort_by_key(|(group, _)| Reverse(group.load));
        groups
    }

    /// Returns those `tasks` of loop `source` that leave it, and applies their moves to `loops`.
    /// With `allows_packing`, their loads are those of a packing window, and they also leave a loop that is not busy.
    /// Those of a heavy volume stay, because each move delays its requests.
    pub fn plan_moves(
        &mut self,
        LoopIndex(source): LoopIndex,
        tasks: Vec<TaskLoad>,
        allows_packing: bool,
    ) -> Vec<(TaskId, LoopIndex)> {
        let mut moves = Vec::new();
        for (rank, (group, ids)) in self.group_tasks(tasks).into_iter().enumerate() {
            let source_load = self.loops[source].total_load;
            let limits = self.get_limits(source, group.volume);
            let max_load = if allows_packing { limits.shedding_load } else { limits.peak_load };
            let destination = if self.is_excluded(source, group.volume) {
                Some(self.select_destination(group))
            } else if source_load > max_load {
                let index = self.select_destination(group);
                let remaining_load = source_load.saturating_sub(group.load);
                let min_load =
                    self.loops[index].total_load + MIN_LOAD_REDUCTION.min(remaining_load / 2);
                (rank > 0 && remaining_load > min_load).then_some(index)
            } else if allows_packing && !self.is_heavy(group.volume) {
                self.find_sibling_loop(source, group.volume)
                    .or_else(|| (0..source).find(|index| self.has_capacity(*index, group)))
            } else {
                None
            };
            if let Some(index) = destination {
                self.loops[source].subtract_load(group);
                self.loops[index].add_load(group);
                moves.extend(ids.into_iter().map(|id| (id, LoopIndex(index))));
            }
        }
        moves
    }

    /// A loop before `source` that has other tasks of `volume` and keeps them, if the volume is light.
    fn find_sibling_loop(&self, source: usize, volume: VolumeId) -> Option<usize> {
        (0..source).filter(|_| self.is_light(volume)).find(|index| {
            let load = &self.loops[*index];
            load.find_load(volume).is_some()
                && load.total_load <= self.get_limits(*index, volume).shedding_load
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is the volume and the load of a task, in thousandths.
    fn build_tasks(pairs: &[(u8, Load)]) -> Vec<TaskLoad> {
        let build_task = |(id, &(volume, load)): (_, &(u8, _))| TaskLoad {
            id: TaskId(id),
            volume: VolumeId(volume.into()),
            load: load * PERCENT / 10,
        };
        pairs.iter().enumerate().map(build_task).collect()
    }

    fn build_balancer(loops: &[&[(u8, Load)]]) -> Balancer {
        Balancer::new(loops.iter().map(|pairs| LoopLoad::new(&build_tasks(pairs))).collect())
    }

    /// Returns the index within loop `source`, and the destination, of each task that moves.
    fn list_moves(source: usize, loops: &[&[(u8, Load)]]) -> Vec<(usize, usize)> {
        let moves =
            build_balancer(loops).plan_moves(LoopIndex(source), build_tasks(loops[source]), true);
        moves.into_iter().map(|(id, destination)| (id.0, destination.0)).collect()
    }

    #[test]
    fn busy_and_idle_volumes_are_not_light_ones() {
        let has_light_volumes =
            |load| build_balancer(&[&[(1, 900)], &[(2, load), (3, load)]]).has_light_volumes();
        assert_eq!([1, 100, 600].map(has_light_volumes), [false, true, false]);
        let build_volumes = |count, load| Vec::from_iter((1..=count).map(|volume| (volume, load)));
        assert!(build_balancer(&[&build_volumes(4, 20)]).has_light_volumes());
        assert!(!build_balancer(&[&build_volumes(15, 1)]).has_light_volumes());
    }

    #[test]
    fn many_light_volumes_start_at_a_higher_load_than_they_end() {
        let has_many = |load, previous| {
            let loops: [&[_]; 3] = [&[(1, 900)], &[(2, load), (3, load)], &[(4, load)]];
            build_balancer(&loops).has_many_light_volumes(previous)
        };
        assert_eq!([100, 200, 450].map(|load| has_many(load, false)), [false, false, true]);
        assert_eq!([100, 200, 450].map(|load| has_many(load, true)), [false, true, true]);
        assert!(build_balancer(&[&[(1, 400), (2, 400)]]).has_many_light_volumes(false));
    }

    #[test]
    fn tasks_of_a_light_volume_move_together_and_join_each_other() {
        let overloaded = [(1, 180), (1, 180), (2, 170), (2, 170), (3, 100), (3, 100)];
        assert_eq!(list_moves(0, &[&overloaded, &[]]), [(2, 1), (3, 1)]);
        assert_eq!(list_moves(1, &[&[(1, 480), (2, 200)], &[(2, 50), (3, 50)]]), [(0, 0)]);
    }

    #[test]
    fn saturated_loop_keeps_its_heaviest_task() {
        assert_eq!(list_moves(0, &[&[(1, 300), (1, 400), (1, 300)], &[]]), [(0, 1)]);
        assert_eq!(list_moves(0, &[&[(1, 1000)], &[]]), []);
    }

    #[test]
    fn short_peak_moves_a_task_only_if_it_saturates_the_loop() {
        let count_moves = |load, allows_packing| {
            let pairs = [(1, 500), (1, load)];
            let mut balancer = build_balancer(&[&pairs, &[]]);
            balancer.plan_moves(LoopIndex(0), build_tasks(&pairs), allows_packing).len()
        };
        assert_eq!([350, 420, 480].map(|load| count_moves(load, false)), [0, 0, 1]);
        assert_eq!([350, 420, 480].map(|load| count_moves(load, true)), [0, 1, 1]);
    }

    #[test]
    fn heavy_volume_spreads_at_a_lower_load() {
        let list_moves = |load| list_moves(0, &[&[(1, 450), (1, 350)], &[(1, load)], &[]]);
        assert_eq!([600, 800].map(list_moves), [vec![], vec![(1, 2)]]);
    }

    #[test]
    fn volume_whose_client_waits_for_each_reply_spreads_at_a_lower_load() {
        let count_moves = |may_poll| {
            let pairs = [(1, 450), (1, 350)];
            let mut balancer = build_balancer(&[&pairs, &[]]);
            balancer.loops[0].may_poll = may_poll;
            balancer.plan_moves(LoopIndex(0), build_tasks(&pairs), true).len()
        };
        assert_eq!([false, true].map(count_moves), [0, 1]);
    }

    #[test]
    fn subtasks_that_start_together_get_a_loop_each() {
        let mut balancer = build_balancer(&[&[(1, 900)], &[], &[], &[]]);
        assert_eq!([(); 3].map(|()| balancer.place_task(VolumeId(1), 40 * PERCENT).0), [1, 2, 3]);
    }

    #[test]
    fn light_volumes_leave_a_busy_one_and_share_a_loop() {
        let mixed = [(1, 300), (1, 300), (2, 10), (3, 10)];
        assert_eq!(list_moves(0, &[&mixed, &[(1, 400)], &[(4, 100)], &[]]), [(2, 2), (3, 2)]);
    }

    #[test]
    fn busy_volume_leaves_a_third_of_the_loops_to_light_ones() {
        let (busy, mixed): (&[_], &[_]) = (&[(1, 600)], &[(1, 450), (2, 100)]);
        assert_eq!(list_moves(0, &[mixed, busy, busy]), [(0, 1)]);
        assert_eq!(list_moves(0, &[mixed, busy]), []);
        let saturated = [(1, 600), (1, 400)];
        assert_eq!(list_moves(1, &[&[(2, 100)], &saturated, &saturated]), []);
    }

    #[test]
    fn task_returns_to_the_first_loop_with_capacity_for_its_volume() {
        assert_eq!(list_moves(2, &[&[(2, 200)], &[(1, 500)], &[(1, 200), (1, 150)]]), [(0, 1)]);
        assert_eq!(list_moves(0, &[&[(1, 200), (1, 100)], &[]]), []);
    }

    #[test]
    fn task_of_a_heavy_volume_stays_on_its_loop() {
        let list_moves = |load| list_moves(3, &[&[], &[(1, 600)], &[(1, load)], &[(1, 400)]]);
        assert_eq!([400, 600].map(list_moves), [vec![(0, 0)], vec![]]);
    }

    #[test]
    fn busy_loops_exchange_a_task_only_to_reduce_their_difference() {
        let busy = [(1, 500), (2, 300), (3, 200)];
        assert_eq!(list_moves(0, &[&busy, &[(4, 800)]]), []);
        assert_eq!(list_moves(0, &[&busy, &[(4, 550)]]), [(2, 1)]);
    }
}

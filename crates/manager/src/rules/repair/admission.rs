//! Admits rebuilds within the [`Budgets`] of their links and disks.
//!
//! A rebuild competes only with those that are at least as urgent, so it never waits for a less urgent one.
//! That one is paused instead, if the two exceed a budget.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, MAX_REPLICA_COUNT, VolumeId};

use super::budget::{Budgets, CopyPath, Resource};
use super::grace_period::has_exceeded_grace_period;
use super::rebuilds::{Admission, RebuildKey};
use super::replicas::list_surplus_replicas;
use super::reservations::lacks_rebuild_space;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::Disk;
use crate::rules::volumes;

/// An admitted rebuild that does not run for this long yields to the waiting ones.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// The priority of a move, and of a replica that is being replaced. Any other is its volume's count of copies.
const LOWEST_PRIORITY: usize = MAX_REPLICA_COUNT as usize;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Running,
    /// It is admitted and has not timed out.
    Starting,
    /// See [`super::Repair::ending_rebuilds`].
    Ending,
    Waiting,
    /// It waits after an admission that did not finish it.
    Retrying,
}

struct Candidate {
    key: RebuildKey,
    stage: Stage,
    /// A lower value is more urgent.
    priority: usize,
    active_at: Instant,
    missing_bytes: u64,
    charge_bytes: u64,
    path: CopyPath,
}

impl Candidate {
    fn new(cluster: &Cluster, key: RebuildKey, stage: Stage, active_at: Instant) -> Self {
        let (id, disk) = key;
        let record = &cluster.volumes[&id].record;
        let copy_count = volumes::count_copies(&cluster.disks, &cluster.placement, record);
        let is_urgent = copy_count < record.replica_count.into()
            && !has_exceeded_grace_period(cluster, id, disk);
        let backlog = cluster.repair.get_rebuild_backlog(key);
        // A target that keeps failing moves no data, and must not hold the budgets of its sources.
        let is_failing = stage != Stage::Running
            && cluster.repair.rebuilds.get(&key).is_some_and(|rebuild| rebuild.has_timed_out);
        Self {
            key,
            stage,
            priority: if is_urgent { copy_count } else { LOWEST_PRIORITY },
            active_at,
            missing_bytes: backlog.missing_bytes,
            charge_bytes: backlog.charge_bytes,
            path: match is_failing {
                true => CopyPath::for_target(cluster, disk),
                false => CopyPath::new(cluster, id, disk),
            },
        }
    }

    /// Short rebuilds end within seconds, so they go first. Among the long ones, the largest sets the total time.
    fn get_order(&self) -> impl Ord + use<> {
        let retry_time = (self.stage == Stage::Retrying).then_some(self.active_at);
        (self.stage, self.priority, retry_time, self.charge_bytes, Reverse(self.missing_bytes))
    }
}

/// The bytes that the rebuilds of each priority have taken from each budget.
#[derive(Default)]
struct Charges(BTreeMap<Resource, [u64; LOWEST_PRIORITY + 1]>);

impl Charges {
    fn add_rebuild(&mut self, candidate: &Candidate) {
        for (resource, bytes) in candidate.path.split_bytes(candidate.charge_bytes) {
            self.0.entry(resource).or_default()[candidate.priority] += bytes;
        }
    }

    /// The charges of the priorities below `end_priority`.
    fn sum_bytes(&self, resource: Resource, end_priority: usize) -> u64 {
        self.0.get(&resource).map_or(0, |charges| charges[..end_priority].iter().sum())
    }

    /// Any free part of a budget suffices, so that small rebuilds cannot starve a large one.
    fn is_exhausted(&self, budgets: &Budgets, resource: Resource, priority: usize) -> bool {
        self.sum_bytes(resource, priority + 1) >= budgets.get_budget_bytes(resource)
    }
}

/// Enforces [`pipevol_api::ManagerPolicy::max_rebuilds_per_node`].
struct NodeLimit<'a> {
    cluster: &'a Cluster,
    max_count: usize,
    /// By node name, and by whether the node is the target.
    counts: BTreeMap<(&'a str, bool), usize>,
}

impl<'a> NodeLimit<'a> {
    fn iter_keys(
        &self,
        (id, target): RebuildKey,
    ) -> impl Iterator<Item = (&'a str, bool)> + use<'a> {
        let cluster = self.cluster;
        let disks = cluster.volumes[&id].record.membership.healthy_set.iter().copied();
        let roles = disks.map(|disk| (disk, false)).chain([(target, true)]);
        roles.map(|(disk, is_target)| (cluster.disks[&disk].record.node.as_str(), is_target))
    }

    fn has_capacity(&self, key: RebuildKey) -> bool {
        self.iter_keys(key)
            .all(|key| self.counts.get(&key).is_none_or(|count| *count < self.max_count))
    }

    fn add_rebuild(&mut self, key: RebuildKey) {
        self.iter_keys(key).for_each(|key| *self.counts.entry(key).or_default() += 1);
    }
}

/// The admission and the new `active_at` of each rebuild that is not queued.
type Selection = BTreeMap<RebuildKey, (Admission, Instant)>;

pub(super) fn admit_rebuilds(cluster: &mut Cluster, now: Instant) {
    let mut ending = std::mem::take(&mut cluster.repair.ending_rebuilds);
    ending.retain(|&(id, disk), counter| {
        can_rebuild(cluster, id, disk) && {
            let volume = &cluster.volumes[&id];
            volume.is_rebuilding(disk)
                || !cluster.nodes[&volume.record.controller].has_applied(*counter)
        }
    });
    cluster.repair.ending_rebuilds = ending;
    for (&(id, disk), rebuild) in &mut cluster.repair.rebuilds {
        if cluster.volumes[&id].is_rebuilding(disk) {
            rebuild.active_at = now;
        } else if rebuild.admission == Admission::Admitted {
            rebuild.has_timed_out |= now - rebuild.active_at >= START_TIMEOUT;
        }
    }

    let mut selection = select_rebuilds(cluster, now);
    while withdraw_admissions(cluster, &selection) {
        selection = select_rebuilds(cluster, now);
    }
    for (key @ (id, disk), (admission, active_at)) in selection {
        cluster.repair.ending_rebuilds.remove(&key);
        let rebuild = cluster.repair.rebuilds.get_mut(&key).expect("a selected rebuild exists");
        rebuild.active_at = active_at;
        if std::mem::replace(&mut rebuild.admission, admission) != admission {
            volumes::clear_queued_flag(cluster, id, disk);
            volumes::notify_controller(cluster, id);
        }
    }
}

/// Returns whether any rebuild has returned to the queue.
fn withdraw_admissions(cluster: &mut Cluster, selection: &Selection) -> bool {
    let mut withdrawn = Vec::new();
    for (key, rebuild) in &mut cluster.repair.rebuilds {
        if rebuild.admission != Admission::Queued && !selection.contains_key(key) {
            rebuild.admission = Admission::Queued;
            withdrawn.push(*key);
        }
    }
    for &(id, disk) in &withdrawn {
        volumes::notify_controller(cluster, id);
        if can_rebuild(cluster, id, disk) {
            let counter = cluster.volumes[&id].assignments_counter;
            cluster.repair.ending_rebuilds.insert((id, disk), counter);
        }
    }
    !withdrawn.is_empty()
}

pub(super) fn can_rebuild(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    cluster.disks.get(&disk).is_some_and(Disk::is_usable)
        && cluster.volumes.get(&id).is_some_and(|volume| {
            volume.is_available()
                && !volume.record.awaits_seed(disk)
                && !list_surplus_replicas(cluster, &volume.record).contains(&disk)
        })
        && !cluster.recovery.is_recovering(id)
        && !lacks_rebuild_space(cluster, id, disk)
}

fn list_candidates(cluster: &Cluster, now: Instant) -> Vec<Candidate> {
    let mut stages = BTreeMap::from_iter(
        cluster.repair.ending_rebuilds.keys().map(|key| (*key, (Stage::Ending, now))),
    );
    for (key @ &(id, disk), rebuild) in &cluster.repair.rebuilds {
        let stage = match rebuild.admission {
            _ if !can_rebuild(cluster, id, disk) => continue,
            _ if cluster.volumes[&id].is_rebuilding(disk) => Stage::Running,
            _ if stages.contains_key(key) => continue,
            Admission::Admitted if now - rebuild.active_at < START_TIMEOUT => Stage::Starting,
            _ if rebuild.has_timed_out => Stage::Retrying,
            _ => Stage::Waiting,
        };
        stages.insert(*key, (stage, rebuild.active_at));
    }
    let mut candidates = Vec::from_iter(
        stages.into_iter().map(|(key, (stage, time))| Candidate::new(cluster, key, stage, time)),
    );
    candidates.sort_by_key(Candidate::get_order);
    candidates
}

fn select_rebuilds(cluster: &Cluster, now: Instant) -> Selection {
    let (budgets, mut charges) = (&cluster.repair.budgets, Charges::default());
    let max_count = cluster.term.get_policy().max_rebuilds_per_node;
    let mut node_limit =
        max_count.map(|max_count| NodeLimit { cluster, max_count, counts: BTreeMap::new() });
    let mut selection = Selection::new();
    for candidate in list_candidates(cluster, now) {
        let Candidate { key, stage, priority, active_at, .. } = candidate;
        let mut exhausted_resources = (candidate.path.iter_resources())
            .filter(|resource| charges.is_exhausted(budgets, *resource, priority));
        let entry = match stage {
            // The running rebuilds come first, so only one that moves data can pause another.
            Stage::Running
                if exhausted_resources
                    .any(|resource| charges.sum_bytes(resource, priority) > 0) =>
            {
                Some((Admission::Paused, active_at))
            }
            Stage::Running | Stage::Starting => Some((Admission::Admitted, active_at)),
            Stage::Ending => None,
            Stage::Waiting | Stage::Retrying
                if exhausted_resources.next().is_none()
                    && node_limit.as_ref().is_none_or(|limit| limit.has_capacity(key)) =>
            {
                Some((Admission::Admitted, now))
            }
            Stage::Waiting | Stage::Retrying => continue,
        };
        drop(exhausted_resources);
        // A paused rebuild counts until it has stopped. A controller of release 0.5.0 lets it finish.
        charges.add_rebuild(&candidate);
        node_limit.iter_mut().for_each(|limit| limit.add_rebuild(key));
        selection.extend(entry.map(|entry| (key, entry)));
    }
    selection
}

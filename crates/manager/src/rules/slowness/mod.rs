//! The disks and nodes that are slow, and what follows from that. See journal/slow-nodes.md.
//!
//! A marked disk or node is the last choice for a volume. Once it has been slow for the grace period, its
//! replicas are replaced. [`Slowness`] stores nothing but events, so a new leader times that period again.

mod diagnosis;
mod eviction_limit;
mod reachability;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_api::{EventKind, NodeRole, SlowResource};
use pipevol_protocol::{DiskId, FeatureLevel, VolumeId};

use self::diagnosis::{DiskVotes, Finding, Symptom, find_long_round_trip, locate_faults};
pub use self::eviction_limit::request_slow_eviction;
use self::eviction_limit::{EvictionLimit, forget_ended_evictions, record_eviction};
pub use self::reachability::is_reached_by_others;
use super::cluster::Cluster;
use super::term::SWEEP_INTERVAL;
use super::{placement, volumes};

/// A single pause evicts replicas too, and must not mark their node.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(5);
/// On a fleet of VMs, a shorter shortage of CPU time begins every few seconds.
const MIN_CPU_SHORTAGE_DURATION: Duration = Duration::from_secs(20);
/// Longer than the time for which a flapping replica appears healthy.
const RECOVERY_DURATION: Duration = Duration::from_secs(15);
/// Nothing tests a disk whose active replicas have left. Without this, rebalancing would fill it again at once.
const UNTESTED_MARK_LIFETIME: Duration = Duration::from_secs(3600);
/// Under overload, some disk is always the slowest. Replacing each in turn would only add load.
const MAX_REPLACED_NODE_PERCENT: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    ReplicaNode(String),
    Disk(DiskId),
    Controller(String),
}

impl Subject {
    /// Absent once the disk has no record.
    fn find_node_name<'a>(&'a self, cluster: &'a Cluster) -> Option<&'a str> {
        match self {
            Self::ReplicaNode(name) | Self::Controller(name) => Some(name),
            Self::Disk(disk) => Some(&cluster.disks.get(disk)?.record.node),
        }
    }

    fn list_disks(&self, cluster: &Cluster) -> Vec<DiskId> {
        match self {
            Self::ReplicaNode(name) => cluster.nodes[name].disks.iter().copied().collect(),
            Self::Disk(disk) => Vec::from_iter(cluster.disks.contains_key(disk).then_some(*disk)),
            Self::Controller(_) => Vec::new(),
        }
    }

    fn count_volumes(&self, cluster: &Cluster) -> usize {
        match self {
            Self::Controller(name) => cluster.nodes[name].volumes.len(),
            _ => self.list_disks(cluster).iter().map(|id| cluster.disks[id].volumes.len()).sum(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Suspected,
    Marked,
    Replacing,
}

struct Mark {
    stage: Stage,
    finding: Finding,
    since: Instant,
    found_at: Instant,
    /// The sweeps that found the subject slow.
    slow_duration: Duration,
}

#[derive(Default)]
pub struct Slowness {
    /// For each controller node, the replicas that it reports as slow.
    reported_replicas: BTreeMap<String, Vec<(VolumeId, DiskId)>>,
    /// The controller nodes whose latest report had long round trips.
    distant_controllers: BTreeSet<String>,
    marks: BTreeMap<Subject, Mark>,
    /// The stage of each disk that a mark covers, unless it is only suspected.
    disk_stages: BTreeMap<DiskId, Stage>,
    /// Those of them whose symptom is a late link.
    slow_link_disks: BTreeSet<DiskId>,
    eviction_limit: EvictionLimit,
}

impl Slowness {
    pub fn is_disk_slow(&self, disk: DiskId) -> bool {
        self.disk_stages.contains_key(&disk)
    }

    /// Whether the disk has been slow for the grace period, so that its replicas must move.
    pub fn is_disk_replaced(&self, disk: DiskId) -> bool {
        self.disk_stages.get(&disk) == Some(&Stage::Replacing)
    }

    pub fn has_slow_link(&self, disk: DiskId) -> bool {
        self.slow_link_disks.contains(&disk)
    }

    pub fn has_slow_disks(&self) -> bool {
        !self.disk_stages.is_empty()
    }

    pub fn is_controller_slow(&self, name: &str) -> bool {
        let mut marks = self.marks.iter().filter(|(_, mark)| mark.stage >= Stage::Marked);
        marks.any(|(subject, _)| matches!(subject, Subject::Controller(other) if other == name))
    }

    pub fn is_eviction_refused(&self, id: VolumeId, disk: DiskId) -> bool {
        self.eviction_limit.refused_replicas.contains(&(id, disk))
    }
}

/// Call this after the reports of the volumes of controller node `name` have changed.
pub fn index_reports(cluster: &mut Cluster, now: Instant, name: &str) {
    let mut replicas = Vec::new();
    for id in &cluster.nodes[name].volumes {
        let statuses =
            cluster.volumes[id].get_status().into_iter().flat_map(|status| &status.replicas);
        let slow = statuses.filter(|status| status.slowness.is_some());
        replicas.extend(slow.map(|status| (*id, status.disk)));
    }
    if replicas.is_empty() {
        cluster.slowness.reported_replicas.remove(name);
    } else {
        cluster.slowness.reported_replicas.insert(name.into(), replicas);
    }
    if find_long_round_trip(cluster, now, name).is_some() {
        cluster.slowness.distant_controllers.insert(name.into());
    }
}

/// Call this in each sweep, after the rebuilds have been timed.
pub fn update_marks(cluster: &mut Cluster, now: Instant) {
    let mut reported =
        Vec::from_iter(cluster.slowness.reported_replicas.values().flatten().copied());
    reported.retain(|(id, disk)| {
        cluster.volumes.find_record(*id).is_some_and(|record| record.is_placed(*disk))
    });
    reported.iter().for_each(|(id, disk)| record_eviction(cluster, *id, *disk));
    forget_ended_evictions(cluster);

    let distant = std::mem::take(&mut cluster.slowness.distant_controllers);
    let round_trips = BTreeMap::from_iter(distant.into_iter().filter_map(|name| {
        find_long_round_trip(cluster, now, &name).map(|round_trip| (name, round_trip))
    }));
    cluster.slowness.distant_controllers.extend(round_trips.keys().cloned());
    let suspects = reported.into_iter().chain(cluster.repair.iter_stalled_rebuilds());
    for (subject, finding) in locate_faults(cluster, now, suspects, &round_trips) {
        record_finding(cluster, now, subject, finding);
    }
    for subject in Vec::from_iter(cluster.slowness.marks.keys().cloned()) {
        if has_recovered(cluster, now, &subject) {
            remove_mark(cluster, now, &subject);
        } else {
            advance_mark(cluster, now, &subject);
        }
    }
    update_disk_stages(cluster);
}

/// One fault has one mark, so that of a node takes over those of its disks, and their findings.
fn record_finding(cluster: &mut Cluster, now: Instant, mut subject: Subject, finding: Finding) {
    let mut absorbed = Vec::new();
    match &subject {
        Subject::Disk(disk) => {
            let node = Subject::ReplicaNode(cluster.disks[disk].record.node.clone());
            if cluster.slowness.marks.get(&node).is_some_and(|mark| mark.stage >= Stage::Marked) {
                subject = node;
            }
        }
        Subject::ReplicaNode(name) => {
            let disks = cluster.nodes[name].disks.iter().map(|disk| Subject::Disk(*disk));
            absorbed.extend(disks.filter_map(|disk| cluster.slowness.marks.remove(&disk)));
        }
        Subject::Controller(_) => {}
    }
    let oldest = absorbed.into_iter().min_by_key(|mark| mark.since);
    let (stage, slow_duration) = (Stage::Suspected, SWEEP_INTERVAL);
    let mark = (cluster.slowness.marks.entry(subject)).or_insert(oldest.unwrap_or(Mark {
        stage,
        finding,
        since: now,
        found_at: now,
        slow_duration,
    }));
    mark.finding.symptom = finding.symptom;
    mark.finding.volume_count = mark.finding.volume_count.max(finding.volume_count);
    if std::mem::replace(&mut mark.found_at, now) != now {
        mark.slow_duration += SWEEP_INTERVAL;
    }
}

fn has_recovered(cluster: &Cluster, now: Instant, subject: &Subject) -> bool {
    let mark = &cluster.slowness.marks[subject];
    let is_prompt = |disk: &DiskId| {
        DiskVotes::collect(cluster, now, *disk, Some(mark.finding.symptom)).is_prompt()
    };
    let is_removed =
        subject.find_node_name(cluster).is_none_or(|name| cluster.nodes[name].record.is_removed());
    is_removed
        || now - mark.found_at >= UNTESTED_MARK_LIFETIME
        || (now - mark.found_at >= RECOVERY_DURATION
            && (mark.stage < Stage::Replacing || subject.list_disks(cluster).iter().any(is_prompt)))
}

fn advance_mark(cluster: &mut Cluster, now: Instant, subject: &Subject) {
    let mark = &cluster.slowness.marks[subject];
    let min_duration = match mark.finding.symptom {
        Symptom::CpuShortage(_) => MIN_CPU_SHORTAGE_DURATION,
        _ => MIN_SLOW_DURATION,
    };
    let stage = match mark.stage {
        Stage::Suspected if mark.slow_duration >= min_duration => Stage::Marked,
        Stage::Marked
            if mark.found_at == now
                && now - mark.since >= cluster.term.get_replacement_grace()
                && may_replace(cluster, subject) =>
        {
            Stage::Replacing
        }
        _ => return,
    };
    cluster.slowness.marks.get_mut(subject).expect("the subject has a mark").stage = stage;
    if stage == Stage::Marked {
        let SlowResource { reason, volume_count, .. } = describe_mark(cluster, subject);
        let message = format!("is slow, which affects {volume_count} volumes: {reason}");
        record_event(cluster, now, subject, EventKind::NodeSlow, message);
    }
}

fn may_replace(cluster: &Cluster, subject: &Subject) -> bool {
    let replacing =
        cluster.slowness.marks.iter().filter(|(_, mark)| mark.stage == Stage::Replacing);
    let subjects = replacing.map(|(subject, _)| subject).chain([subject]);
    let nodes = BTreeSet::from_iter(subjects.filter_map(|subject| subject.find_node_name(cluster)));
    !matches!(subject, Subject::Controller(_))
        && nodes.len() <= compute_node_limit(cluster, MAX_REPLACED_NODE_PERCENT)
}

fn compute_node_limit(cluster: &Cluster, percent: usize) -> usize {
    let records = cluster.nodes.values().map(|node| &node.record);
    let replica_nodes = records.filter(|node| node.role == NodeRole::Replica && !node.is_removed());
    (replica_nodes.count() * percent).div_ceil(100)
}

fn remove_mark(cluster: &mut Cluster, now: Instant, subject: &Subject) {
    let mark = cluster.slowness.marks.remove(subject).expect("the subject has a mark");
    if mark.stage >= Stage::Marked {
        let seconds = (mark.found_at - mark.since).as_secs();
        let message = format!("is no longer marked as slow, which it was for {seconds} s");
        record_event(cluster, now, subject, EventKind::NodeRecovered, message);
    }
}

/// The operator's statement that the node and its disks have been repaired.
pub fn clear_node_marks(cluster: &mut Cluster, now: Instant, name: &str) {
    let mut subjects = Vec::from_iter(cluster.slowness.marks.keys().cloned());
    subjects.retain(|subject| subject.find_node_name(cluster) == Some(name));
    subjects.iter().for_each(|subject| remove_mark(cluster, now, subject));
    update_disk_stages(cluster);
}

/// `predicate` continues the name of the subject.
fn record_event(
    cluster: &mut Cluster,
    now: Instant,
    subject: &Subject,
    kind: EventKind,
    predicate: String,
) {
    let Some(node) = subject.find_node_name(cluster).map(String::from) else { return };
    let message = match subject {
        Subject::Disk(disk) => {
            format!("disk {:?} of node {node} {predicate}", cluster.disks[disk].record.path)
        }
        _ => format!("node {node} {predicate}"),
    };
    // Release 0.5.0 cannot read an event of a new kind.
    let kind = match kind {
        _ if cluster.feature_gate.get_level() >= FeatureLevel::V6 => kind,
        EventKind::NodeSlow => EventKind::DiskError,
        _ => EventKind::NodeUp,
    };
    cluster.write_queue.start_group();
    cluster.record_event(now, kind, None, Some(&node), message);
    placement::rank_controller(cluster, &node);
}

fn update_disk_stages(cluster: &mut Cluster) {
    let marks = cluster.slowness.marks.iter().filter(|(_, mark)| mark.stage >= Stage::Marked);
    let stages = BTreeMap::from_iter(marks.flat_map(|(subject, mark)| {
        subject.list_disks(cluster).into_iter().map(|disk| (disk, mark.stage))
    }));
    let previous = std::mem::replace(&mut cluster.slowness.disk_stages, stages);
    let stages = &cluster.slowness.disk_stages;
    let changed =
        previous.keys().chain(stages.keys()).filter(|id| previous.get(id) != stages.get(id));
    for disk in changed.filter_map(|id| cluster.disks.get(id)) {
        disk.volumes.iter().for_each(|id| cluster.repair.queue_repair(&cluster.volumes, *id));
    }
    update_slow_links(cluster);
}

/// A controller whose link opened during the delay would take it for the distance of the node.
fn update_slow_links(cluster: &mut Cluster) {
    let marks = cluster.slowness.marks.iter().filter(|(_, mark)| {
        mark.stage >= Stage::Marked && matches!(mark.finding.symptom, Symptom::LateLink(_))
    });
    let disks = BTreeSet::from_iter(marks.flat_map(|(subject, _)| subject.list_disks(cluster)));
    let changed = &disks ^ &cluster.slowness.slow_link_disks;
    cluster.slowness.slow_link_disks = disks;
    let changed = changed.iter().filter_map(|id| cluster.disks.get(id));
    for id in Vec::from_iter(changed.flat_map(|disk| &disk.volumes).copied()) {
        volumes::notify_controller(cluster, id);
    }
}

pub fn list_slow_resources(cluster: &Cluster) -> Vec<SlowResource> {
    let marks = cluster.slowness.marks.iter().filter(|(subject, mark)| {
        mark.stage >= Stage::Marked && subject.find_node_name(cluster).is_some()
    });
    marks.map(|(subject, _)| describe_mark(cluster, subject)).collect()
}

fn describe_mark(cluster: &Cluster, subject: &Subject) -> SlowResource {
    let mark = &cluster.slowness.marks[subject];
    let node = subject.find_node_name(cluster).unwrap_or_default();
    let disks = subject.list_disks(cluster);
    let mut volumes = disks.iter().flat_map(|disk| &cluster.disks[disk].volumes);
    let consequence = match (subject, mark.stage) {
        (Subject::Controller(_), _) => "check its network and CPU".into(),
        (_, Stage::Suspected | Stage::Marked) => "it is the last choice for new replicas".into(),
        _ if volumes.any(|id| cluster.repair.get_placement_refusal(*id).is_some()) => {
            "no disk can replace it, so its replicas stay and delay their volumes".into()
        }
        _ => format!(
            "its replicas are replaced; once it is repaired, run `pipevol node uncordon {node}`"
        ),
    };
    SlowResource {
        node: node.into(),
        disk: matches!(subject, Subject::Disk(_))
            .then(|| cluster.disks[&disks[0]].record.path.clone()),
        reason: format!("{}; {consequence}", Symptom::describe(mark.finding.symptom, subject)),
        since: cluster.term.get_unix_time_ms(mark.since),
        volume_count: mark.finding.volume_count,
    }
}

//! Compares the controllers' reports, to tell a slow disk or node from a slow controller.
//!
//! A controller sees only that one of its replicas is late. If most controllers that use a disk agree, the fault
//! is there. If the others contradict one controller about several nodes, the fault is that controller's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, SlownessCause, Stage, VolumeId};

use super::Subject;
use crate::rules::cluster::Cluster;
use crate::rules::volumes::Volume;

/// A controller whose writes take less is never slow, whatever the others measure.
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(10);
const SLOW_ROUND_TRIP_FACTOR: u32 = 4;
/// For the longest request in a disk's report. Its percentiles follow a slowdown only after the report's 10 s.
const MIN_SLOW_DEVICE_LATENCY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Symptom {
    /// The manager reaches the disk, and its rebuilds fail or crawl.
    StalledRebuilds,
    /// Holds the excess latency.
    LateDisk(Duration),
    LateLink(Duration),
    /// The same, while the node reports that it lacks CPU time.
    CpuShortage(Duration),
    /// A controller's writes take this long on every replica.
    LongRoundTrips(Duration),
}

impl Symptom {
    pub fn describe(self, subject: &Subject) -> String {
        let (is_controller, format_time) =
            (matches!(subject, Subject::Controller(_)), |time: Duration| {
                format!("{} ms", time.as_millis().max(1))
            });
        match self {
            Self::LongRoundTrips(time) => format!(
                "its writes take {} on replicas that answer other controllers promptly",
                format_time(time)
            ),
            _ if is_controller => {
                "it finds several nodes slow or unreachable that answer other controllers promptly"
                    .into()
            }
            Self::StalledRebuilds => "its rebuilds fail or make almost no progress".into(),
            Self::LateDisk(time) => {
                format!(
                    "its disk I/O ends up to {} after that of other replicas",
                    format_time(time)
                )
            }
            Self::CpuShortage(time) => format!(
                "its host lacks CPU time, and it answers up to {} after other replicas",
                format_time(time)
            ),
            Self::LateLink(time) => {
                format!("it answers up to {} after other replicas", format_time(time))
            }
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Finding {
    pub symptom: Symptom,
    pub volume_count: usize,
}

/// What the reports say about one disk.
#[derive(Default)]
pub(super) struct DiskVotes<'a> {
    /// For each controller node, its volumes with a symptom on this disk, and those that show there is none.
    counts: BTreeMap<&'a str, (usize, usize)>,
    pub symptom: Option<Symptom>,
}

impl<'a> DiskVotes<'a> {
    /// An idle member shows that its controller reaches the disk, but not that the disk is fast.
    pub fn collect(
        cluster: &'a Cluster,
        now: Instant,
        disk: DiskId,
        known: Option<Symptom>,
    ) -> Self {
        let volumes = cluster.disks[&disk].volumes.iter().map(|id| &*cluster.volumes[id]);
        let volumes = volumes.filter(|volume| volume.is_available());
        let symptoms = volumes.clone().filter_map(|volume| find_symptom(cluster, volume, disk));
        let symptom = select_symptom(symptoms.collect(), has_slow_device(cluster, disk));
        let mut votes = Self { symptom, ..Self::default() };
        let counts_idle_members = votes.symptom.or(known) == Some(Symptom::StalledRebuilds);
        for volume in volumes {
            let has_symptom = find_symptom(cluster, volume, disk).is_some();
            let is_witness = volume.record.is_member(disk)
                && (counts_idle_members || measure_round_trip(now, volume, disk).is_some());
            if has_symptom || is_witness {
                let (slow_count, prompt_count) =
                    votes.counts.entry(&volume.record.controller).or_default();
                *(if has_symptom { slow_count } else { prompt_count }) += 1;
            }
        }
        votes
    }

    fn iter_accusers(&self) -> impl Iterator<Item = &'a str> {
        self.counts.iter().filter(|(_, (slow, prompt))| slow >= prompt).map(|(name, _)| *name)
    }

    fn is_slow(&self) -> bool {
        2 * self.iter_accusers().count() > self.counts.len()
    }

    pub fn is_prompt(&self) -> bool {
        !self.counts.is_empty() && !self.is_slow()
    }
}

/// The longest delay, with the cause that most volumes report. A link stops while its writes wait for a slow
/// device, so its pings are late too, and only the node's own measurement shows the cause then.
fn select_symptom(symptoms: Vec<Symptom>, has_slow_device: bool) -> Option<Symptom> {
    let delays = Vec::from_iter(symptoms.iter().filter_map(|symptom| match *symptom {
        Symptom::LateLink(delay) => Some((delay, SlownessCause::Link)),
        Symptom::LateDisk(delay) => Some((delay, SlownessCause::Disk)),
        Symptom::CpuShortage(delay) => Some((delay, SlownessCause::Cpu)),
        _ => None,
    }));
    let Some(delay) = delays.iter().map(|(delay, _)| *delay).max() else {
        return symptoms.first().copied();
    };
    let is_majority =
        |cause| 2 * delays.iter().filter(|(_, other)| *other == cause).count() > delays.len();
    Some(match () {
        _ if has_slow_device => Symptom::LateDisk(delay),
        _ if is_majority(SlownessCause::Cpu) => Symptom::CpuShortage(delay),
        _ if is_majority(SlownessCause::Link) => Symptom::LateLink(delay),
        _ => Symptom::LateDisk(delay),
    })
}

/// A pause of the whole host delays its device's requests too, but no longer than its timers.
fn has_slow_device(cluster: &Cluster, disk: DiskId) -> bool {
    let mut stages = cluster.get_disk_node(disk).session.iter().flat_map(|session| &session.stages);
    let timers = stages.clone().filter(|report| report.stage == Stage::LoopLag);
    let pause =
        Duration::from_micros(timers.map(|report| report.latency.max_us).max().unwrap_or(0));
    stages.any(|report| {
        report.scope.disk == Some(disk)
            && matches!(report.stage, Stage::DeviceRead | Stage::DeviceWrite | Stage::DeviceSync)
            && Duration::from_micros(report.latency.max_us) >= MIN_SLOW_DEVICE_LATENCY + pause
    })
}

fn find_symptom(cluster: &Cluster, volume: &Volume, disk: DiskId) -> Option<Symptom> {
    let Some(slowness) = volume.get_replica_status(disk)?.slowness else {
        let is_stalled = cluster.repair.is_rebuild_stalled(volume.record.id, disk);
        return (is_stalled && !volume.is_kept(disk)).then_some(Symptom::StalledRebuilds);
    };
    let excess_latency = Duration::from_micros(slowness.excess_latency_us);
    Some(match slowness.cause {
        SlownessCause::Link => Symptom::LateLink(excess_latency),
        SlownessCause::Disk => Symptom::LateDisk(excess_latency),
        SlownessCause::Cpu => Symptom::CpuShortage(excess_latency),
    })
}

/// The mean of the recent writes to the replica on `disk`.
fn measure_round_trip(now: Instant, volume: &Volume, disk: DiskId) -> Option<Duration> {
    let writes = volume.observation.as_ref()?.get_recent_activity(now)?.get_latencies(disk).write;
    (writes.counts != [0; 4]).then(|| Duration::from_micros(writes.get_mean_us()))
}

/// The shortest write latency of the controller's replicas on other hosts, if that is long for several volumes.
pub(super) fn find_long_round_trip(
    cluster: &Cluster,
    now: Instant,
    name: &str,
) -> Option<Duration> {
    let node = &cluster.nodes[name];
    let mut round_trips = Vec::new();
    for volume in node.volumes.iter().map(|id| &cluster.volumes[id]) {
        let members = volume.record.membership.healthy_set.iter().filter_map(|disk| {
            let round_trip = measure_round_trip(now, volume, *disk)?;
            let host = &cluster.get_disk_node(*disk).record.registration.host;
            (*host != node.record.registration.host).then_some(round_trip)
        });
        match members.min() {
            Some(round_trip) if round_trip < MIN_SLOW_ROUND_TRIP => return None,
            round_trip => round_trips.extend(round_trip),
        }
    }
    (round_trips.len() >= 2).then(|| round_trips.into_iter().min())?
}

/// The median write latency that other controllers measure on the disks that controller `name` uses.
fn measure_other_round_trip(cluster: &Cluster, now: Instant, name: &str) -> Option<Duration> {
    let records = cluster.nodes[name].volumes.iter().map(|id| &cluster.volumes[id].record);
    let disks = BTreeSet::from_iter(records.flat_map(|record| record.iter_disks()));
    let mut round_trips = Vec::from_iter(disks.into_iter().flat_map(|disk| {
        let volumes = cluster.disks[&disk].volumes.iter().map(|id| &cluster.volumes[id]);
        let others = volumes.filter(|volume| volume.record.controller != name);
        others.filter_map(move |volume| measure_round_trip(now, volume, disk))
    }));
    round_trips.sort_unstable();
    round_trips.get(round_trips.len() / 2).copied()
}

/// `suspects` has the replicas with a symptom, and `round_trips` the results of [`find_long_round_trip`].
pub(super) fn locate_faults(
    cluster: &Cluster,
    now: Instant,
    suspects: impl Iterator<Item = (VolumeId, DiskId)>,
    round_trips: &BTreeMap<String, Duration>,
) -> BTreeMap<Subject, Finding> {
    let mut findings = BTreeMap::new();
    // For each controller, the nodes about which the others contradict it.
    let mut contradictions = BTreeMap::<&str, BTreeSet<&str>>::new();
    let mut slow_disks = BTreeMap::<&str, Vec<(DiskId, Symptom)>>::new();
    for disk in BTreeSet::from_iter(suspects.map(|(_, disk)| disk)) {
        let Some(node) = cluster.disks.get(&disk).filter(|disk| disk.is_usable()) else { continue };
        let (node, votes) = (&node.record.node, DiskVotes::collect(cluster, now, disk, None));
        match votes.symptom {
            Some(symptom) if votes.is_slow() => {
                slow_disks.entry(node).or_default().push((disk, symptom));
            }
            None | Some(Symptom::LateDisk(_) | Symptom::CpuShortage(_)) => {}
            Some(_) => votes.iter_accusers().for_each(|controller| {
                contradictions.entry(controller).or_default().insert(node);
            }),
        }
    }
    let mut add_finding = |subject: Subject, symptom| {
        let volume_count = subject.count_volumes(cluster);
        findings.insert(subject, Finding { symptom, volume_count });
    };
    for (node, disks) in slow_disks {
        let symptom = disks.iter().map(|(_, symptom)| *symptom).max().expect("a disk was added");
        // One link serves all of a node's disks, and several disks rarely fail together.
        let is_node_slow = matches!(symptom, Symptom::LateLink(_) | Symptom::CpuShortage(_))
            || (disks.len() >= 2 && disks.len() == cluster.nodes[node].disks.len());
        if is_node_slow {
            add_finding(Subject::ReplicaNode(node.into()), symptom);
        } else {
            disks.into_iter().for_each(|(disk, symptom)| add_finding(Subject::Disk(disk), symptom));
        }
    }
    for (name, _) in contradictions.into_iter().filter(|(_, nodes)| nodes.len() >= 2) {
        add_finding(Subject::Controller(name.into()), Symptom::StalledRebuilds);
    }
    for (name, &round_trip) in round_trips {
        let others = measure_other_round_trip(cluster, now, name);
        if others.is_some_and(|others| others * SLOW_ROUND_TRIP_FACTOR <= round_trip) {
            add_finding(Subject::Controller(name.clone()), Symptom::LongRoundTrips(round_trip));
        }
    }
    findings
}

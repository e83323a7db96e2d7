//! The latest report about a volume, and the rates between its successive reports.

use std::time::{Duration, Instant};

use pipevol_api::{IoCounters, IoRates, VolumeReport};
use pipevol_protocol::{DiskId, ReplicaLatencies};

const MIN_RATE_INTERVAL: Duration = Duration::from_millis(900);
/// A node omits a volume while its counters are constant, so older rates mean an idle volume.
const MAX_RATE_AGE: Duration = Duration::from_millis(2500);

pub struct Observation {
    pub report: VolumeReport,
    /// The end of the interval of `activity`, and the counters at that time.
    sampled_at: Instant,
    sampled_counters: IoCounters,
    sampled_latencies: Vec<(DiskId, ReplicaLatencies)>,
    activity: Activity,
}

#[derive(Default)]
pub struct Activity {
    pub rates: IoRates,
    latencies: Vec<(DiskId, ReplicaLatencies)>,
}

impl Activity {
    pub fn get_latencies(&self, disk: DiskId) -> ReplicaLatencies {
        find_latencies(&self.latencies, disk)
    }
}

impl Observation {
    pub fn new(now: Instant, previous: Option<Self>, report: VolumeReport) -> Self {
        let Some(previous) = previous else {
            return Self {
                sampled_at: now,
                sampled_counters: report.counters.clone(),
                sampled_latencies: iter_latencies(&report).collect(),
                activity: Activity::default(),
                report,
            };
        };
        let mut observation = Self { report, ..previous };
        observation.sample_counters(now);
        observation
    }

    /// Call this after the report has changed.
    pub fn sample_counters(&mut self, now: Instant) {
        let interval = now - self.sampled_at;
        if interval < MIN_RATE_INTERVAL {
            return;
        }
        let subtract_sample = |(disk, total): (DiskId, ReplicaLatencies)| {
            let earlier = find_latencies(&self.sampled_latencies, disk);
            (disk, total.combine_with(earlier, u64::saturating_sub))
        };
        self.activity = Activity {
            rates: self.report.counters.compute_rates(&self.sampled_counters, interval),
            latencies: iter_latencies(&self.report).map(subtract_sample).collect(),
        };
        self.sampled_at = now;
        self.sampled_counters = self.report.counters.clone();
        self.sampled_latencies = iter_latencies(&self.report).collect();
    }

    pub fn get_recent_activity(&self, now: Instant) -> Option<&Activity> {
        (now - self.sampled_at < MAX_RATE_AGE).then_some(&self.activity)
    }
}

fn find_latencies(entries: &[(DiskId, ReplicaLatencies)], disk: DiskId) -> ReplicaLatencies {
    entries.iter().find(|entry| entry.0 == disk).map(|entry| entry.1).unwrap_or_default()
}

fn iter_latencies(report: &VolumeReport) -> impl Iterator<Item = (DiskId, ReplicaLatencies)> {
    report.status.replicas.iter().map(|replica| (replica.disk, replica.statistics.latencies))
}

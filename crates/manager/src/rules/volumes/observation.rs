//! The latest report about a volume, and the rates between its successive reports.

use std::time::{Duration, Instant};

use pipevol_api::{IoCounters, IoRates, VolumeReport};
use pipevol_protocol::{DiskId, ReplicaLatencies};

const MIN_RATE_INTERVAL: Duration = Duration::from_millis(900);
/// A node sends no report while its counters are constant, so older rates mean an idle volume.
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
        let replicas = report.status.replicas.iter();
        let latencies = replicas.map(|replica| (replica.disk, replica.statistics.latencies));
        let activity = match previous {
            Some(previous) if now - previous.sampled_at < MIN_RATE_INTERVAL => {
                return Self { report, ..previous };
            }
            Some(Self { sampled_at, sampled_counters, sampled_latencies, .. }) => {
                let subtract_sample = |(disk, total): (DiskId, ReplicaLatencies)| {
                    let earlier = find_latencies(&sampled_latencies, disk);
                    (disk, total.combine_with(earlier, u64::saturating_sub))
                };
                Activity {
                    rates: report.counters.compute_rates(&sampled_counters, now - sampled_at),
                    latencies: latencies.clone().map(subtract_sample).collect(),
                }
            }
            None => Activity::default(),
        };
        Self {
            sampled_at: now,
            sampled_counters: report.counters.clone(),
            sampled_latencies: latencies.collect(),
            activity,
            report,
        }
    }

    pub fn get_recent_activity(&self, now: Instant) -> Option<&Activity> {
        (now - self.sampled_at < MAX_RATE_AGE).then_some(&self.activity)
    }
}

fn find_latencies(entries: &[(DiskId, ReplicaLatencies)], disk: DiskId) -> ReplicaLatencies {
    entries.iter().find(|entry| entry.0 == disk).map(|entry| entry.1).unwrap_or_default()
}

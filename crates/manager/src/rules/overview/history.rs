//! One sample a minute of each volume's requests, for the last hour.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_api::{IoCounters, OperationRates, OperationSample, VolumeSample, rank_latencies};
use pipevol_protocol::{DiskId, ReplicaLatencies, VolumeId};

use crate::rules::cluster::Cluster;
use crate::rules::volumes::Volume;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
const HISTORY_DURATION_MS: u64 = 3_600_000;

#[derive(Default)]
pub struct Histories(BTreeMap<VolumeId, History>);

struct History {
    /// The start of the current interval, and the counters then.
    sampled_at: Instant,
    counters: IoCounters,
    latencies: Vec<(DiskId, ReplicaLatencies)>,
    samples: VecDeque<VolumeSample>,
}

impl History {
    fn start_interval(
        now: Instant,
        volume: &Volume,
        samples: VecDeque<VolumeSample>,
    ) -> Option<Self> {
        let counters = volume.observation.as_ref()?.report.counters.clone();
        Some(Self {
            sampled_at: now,
            counters,
            latencies: iter_latencies(volume).collect(),
            samples,
        })
    }

    /// Returns `None` for an interval without requests.
    fn measure_interval(
        &self,
        cluster: &Cluster,
        now: Instant,
        volume: &Volume,
    ) -> Option<VolumeSample> {
        let counters = &volume.observation.as_ref()?.report.counters;
        let count_requests = |counters: &IoCounters| {
            counters.read.request_count
                + counters.write.request_count
                + counters.flush.request_count
        };
        // The counters restart with the controller.
        let earlier = if count_requests(counters) < count_requests(&self.counters) {
            &IoCounters::default()
        } else {
            &self.counters
        };
        if count_requests(counters) == count_requests(earlier) {
            return None;
        }
        // The rates over one second are the counts.
        let totals = counters.compute_rates(earlier, Duration::from_secs(1));
        let [read, write, flush] = [totals.read, totals.write, totals.flush].map(|rates| {
            let OperationRates {
                requests_per_second, mean_latency_us, p99_latency_bound_us, ..
            } = rates;
            let [request_count, mean_latency_us, p99_latency_bound_us] =
                [requests_per_second, mean_latency_us, p99_latency_bound_us]
                    .map(|value| value.try_into().unwrap_or(u32::MAX));
            OperationSample { request_count, mean_latency_us, p99_latency_bound_us }
        });
        let latencies = iter_latencies(volume).map(|(disk, total)| {
            let earlier = self.latencies.iter().find(|entry| entry.0 == disk).map(|entry| entry.1);
            (disk, total.combine_with(earlier.unwrap_or_default(), u64::saturating_sub))
        });
        let slowest = latencies
            .filter(|entry| entry.1 != ReplicaLatencies::default())
            .max_by_key(|entry| rank_latencies(entry.1));
        Some(VolumeSample {
            time_ms: cluster.term.get_unix_time_ms(now),
            duration_ms: (now - self.sampled_at).as_millis().try_into().unwrap_or(u32::MAX),
            read,
            write,
            flush,
            slowest_node: slowest.map(|(disk, _)| cluster.disks[&disk].record.node.clone()),
        })
    }
}

fn iter_latencies(volume: &Volume) -> impl Iterator<Item = (DiskId, ReplicaLatencies)> {
    volume
        .record
        .iter_disks()
        .filter_map(|disk| Some((disk, volume.get_replica_status(disk)?.statistics.latencies)))
}

impl Histories {
    pub fn sample_volumes(&mut self, cluster: &Cluster, now: Instant) {
        if self.0.len() > cluster.volumes.len() {
            self.0.retain(|id, _| cluster.volumes.contains_key(id));
        }
        for (id, volume) in
            cluster.volumes.iter().filter(|(_, volume)| volume.observation.is_some())
        {
            let samples = match self.0.get_mut(id) {
                Some(history) if now - history.sampled_at < SAMPLE_INTERVAL => continue,
                Some(history) => {
                    let sample = history.measure_interval(cluster, now, volume);
                    let mut samples = std::mem::take(&mut history.samples);
                    samples.retain(|sample| is_recent(cluster, now, sample));
                    samples.extend(sample);
                    samples
                }
                None => VecDeque::new(),
            };
            self.0.extend(
                History::start_interval(now, volume, samples).map(|history| (*id, history)),
            );
        }
    }

    /// The last sample is that of the unfinished interval.
    pub fn list_samples(
        &self,
        cluster: &Cluster,
        now: Instant,
        volume: &Volume,
    ) -> Vec<VolumeSample> {
        let Some(history) = self.0.get(&volume.record.id) else { return Vec::new() };
        let samples =
            history.samples.iter().filter(|sample| is_recent(cluster, now, sample)).cloned();
        samples.chain(history.measure_interval(cluster, now, volume)).collect()
    }
}

fn is_recent(cluster: &Cluster, now: Instant, sample: &VolumeSample) -> bool {
    sample.time_ms + HISTORY_DURATION_MS > cluster.term.get_unix_time_ms(now)
}

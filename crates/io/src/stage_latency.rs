//! Collects the latency samples of a process, by stage. See `journal/stage-latency.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pipevol_protocol::{LatencySummary, Stage, StageReport, StageScope};

use crate::lock_mutex;

/// A window consists of this many intervals.
const INTERVAL_COUNT: usize = 10;

/// In microseconds.
type Histogram = hdrhistogram::Histogram<u32>;
type StageKey = (StageScope, Stage);

/// It has 16 buckets for each power of two, and grows as needed.
fn create_histogram() -> Histogram {
    Histogram::new(1).expect("one significant digit is a valid precision")
}

/// Takes one lock for each sample, so it suits batches and sampled requests.
#[derive(Clone, Default)]
pub struct LatencyRecorder(Arc<Mutex<Option<Histogram>>>);

impl LatencyRecorder {
    pub fn record_sample(&self, latency: Duration) {
        let mut histogram = lock_mutex(&self.0);
        let histogram = histogram.get_or_insert_with(create_histogram);
        histogram.record(latency.as_micros() as u64).expect("the histogram grows as needed");
    }
}

/// The recorders of a process. Those with the same scope and stage are summed.
#[derive(Clone, Default)]
pub struct StageRegistry(Arc<Mutex<Vec<(StageKey, LatencyRecorder)>>>);

impl StageRegistry {
    /// `recorder` is removed once its other clones have been dropped.
    pub fn add_recorder(&self, scope: StageScope, stage: Stage, recorder: &LatencyRecorder) {
        lock_mutex(&self.0).push(((scope, stage), recorder.clone()));
    }

    pub fn create_recorder(&self, scope: StageScope, stage: Stage) -> LatencyRecorder {
        let recorder = LatencyRecorder::default();
        self.add_recorder(scope, stage, &recorder);
        recorder
    }

    fn take_samples(&self) -> Vec<(StageKey, Histogram)> {
        let mut samples = Vec::new();
        lock_mutex(&self.0).retain(|(key, LatencyRecorder(histogram))| {
            let is_in_use = Arc::strong_count(histogram) > 1;
            samples.extend(lock_mutex(histogram).take().map(|histogram| (*key, histogram)));
            is_in_use
        });
        samples
    }
}

/// The recent samples of a [`StageRegistry`].
#[derive(Default)]
pub struct StageWindow {
    intervals: VecDeque<Vec<(StageKey, Histogram)>>,
}

impl StageWindow {
    /// The time between calls of `collect_interval`.
    pub const INTERVAL: Duration = Duration::from_secs(1);

    pub fn collect_interval(&mut self, registry: &StageRegistry) {
        self.intervals.push_front(registry.take_samples());
        self.intervals.truncate(INTERVAL_COUNT);
    }

    /// The count of the samples of `stage`, and their mean if each counts as at most `max_sample`.
    pub fn compute_capped_mean(&self, stage: Stage, max_sample: Duration) -> (u64, Duration) {
        let samples = self.intervals.iter().flatten().filter(|((_, other), _)| *other == stage);
        let (mut count, mut total_us) = (0, 0);
        for bucket in samples.flat_map(|(_, histogram)| histogram.iter_recorded()) {
            let sample_us = bucket.value_iterated_to().min(max_sample.as_micros() as u64);
            count += u64::from(bucket.count_at_value());
            total_us += u64::from(bucket.count_at_value()) * sample_us;
        }
        (count, Duration::from_micros(total_us / count.max(1)))
    }

    /// Omits idle volumes, and is empty for an idle node, whose heartbeats then need no report.
    pub fn build_reports(&self) -> Vec<StageReport> {
        let samples = self.intervals.iter().flatten();
        let busy_volumes: BTreeSet<_> = (samples.clone())
            .filter(|((_, stage), _)| !stage.is_sampled_while_idle())
            .flat_map(|((scope, _), _)| [scope.volume, None])
            .collect();
        let mut totals = BTreeMap::new();
        for (key, histogram) in samples.filter(|(key, _)| busy_volumes.contains(&key.0.volume)) {
            *totals.entry(*key).or_insert_with(create_histogram) += histogram;
        }
        let build_report = |((scope, stage), histogram): (_, Histogram)| {
            let latency = LatencySummary {
                sample_count: histogram.len(),
                p50_us: histogram.value_at_quantile(0.5),
                p99_us: histogram.value_at_quantile(0.99),
                max_us: histogram.max(),
            };
            StageReport { scope, stage, latency }
        };
        totals.into_iter().map(build_report).collect()
    }
}

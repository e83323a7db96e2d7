//! Measurements and their summary.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use super::LoadOptions;

const MAX_LATENCY_NS: u64 = 3_600_000_000_000;
const TIMELINE_INTERVAL_COUNT: usize = 100;

#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    /// With the size that the load used.
    pub options: LoadOptions,
    /// The start of the measured interval.
    pub start_unix_seconds: f64,
    /// The sequential writes that filled the range.
    pub prefill: Option<Box<LoadReport>>,
    /// Reads and writes per second.
    pub iops: f64,
    /// The same for each hundredth of the measured time.
    pub iops_timeline: Vec<u64>,
    pub read: Option<RequestSummary>,
    pub write: Option<RequestSummary>,
    pub flush: Option<RequestSummary>,
    /// The time from the schedule of an open-loop read or write to its submission, which is part of
    /// its latency.
    pub send_delay: Option<RequestSummary>,
    /// For the reads and writes that were scheduled in each histogram interval, pairs of a latency
    /// in microseconds, rounded up by at most 1%, and a request count.
    pub latency_histograms: Vec<Vec<(u64, u64)>>,
    pub histogram_interval_seconds: Option<f64>,
    /// Open-loop requests that were overdue at the end, because the queue was full.
    pub unsent_count: u64,
    /// Reads of content from before the run. There are none with a prefill or a data seed.
    pub unchecked_read_count: u64,
    /// Written ranges that were read back and checked after the run.
    pub read_back_count: usize,
    /// CPU time per read or write.
    pub client_cpu_us_per_request: Option<f64>,
    pub server_cpu_us_per_request: Option<f64>,
}

/// Rates count the requests that completed in the measured interval. Latencies also include the
/// requests that were outstanding at its end.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RequestSummary {
    pub count: u64,
    pub iops: f64,
    pub bytes_per_second: f64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

pub(super) struct Series {
    count: u64,
    latencies_ns: Histogram<u64>,
}

impl Default for Series {
    fn default() -> Self {
        let histogram = Histogram::new_with_max(MAX_LATENCY_NS, 3);
        Self { count: 0, latencies_ns: histogram.expect("the bounds are valid") }
    }
}

impl Series {
    pub fn record_request(&mut self, latency: Duration, is_in_interval: bool) {
        self.count += u64::from(is_in_interval);
        self.latencies_ns.saturating_record(latency.as_nanos() as u64);
    }

    fn add_series(&mut self, other: &Self) {
        self.count += other.count;
        self.latencies_ns += &other.latencies_ns;
    }

    fn summarize(&self, duration: Duration, request_bytes: u64) -> Option<RequestSummary> {
        let get_quantile_ms = |quantile| self.latencies_ns.value_at_quantile(quantile) as f64 / 1e6;
        let iops = self.count as f64 / duration.as_secs_f64();
        (!self.latencies_ns.is_empty()).then(|| RequestSummary {
            count: self.count,
            iops,
            bytes_per_second: iops * request_bytes as f64,
            mean_ms: self.latencies_ns.mean() / 1e6,
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            p999_ms: get_quantile_ms(0.999),
            max_ms: get_quantile_ms(1.0),
        })
    }
}

/// The completed reads and writes in each interval.
pub(super) struct Timeline([u64; TIMELINE_INTERVAL_COUNT]);

impl Default for Timeline {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Timeline {
    /// `fraction` is the share of the measured time that has elapsed.
    pub fn record_requests(&mut self, fraction: f64, request_count: u64) {
        if let Some(count) = self.0.get_mut((fraction * TIMELINE_INTERVAL_COUNT as f64) as usize) {
            *count += request_count;
        }
    }
}

/// Latencies in microseconds, by the index of an interval.
#[derive(Default)]
pub(super) struct IntervalHistograms(Vec<Histogram<u64>>);

impl IntervalHistograms {
    pub fn record_request(&mut self, index: usize, latency: Duration) {
        *self.get_histogram(index) += latency.as_micros() as u64;
    }

    fn get_histogram(&mut self, index: usize) -> &mut Histogram<u64> {
        if index >= self.0.len() {
            self.0.resize_with(index + 1, || Histogram::new(2).expect("the precision is valid"));
        }
        &mut self.0[index]
    }

    fn list_buckets(&self) -> Vec<Vec<(u64, u64)>> {
        let list_pairs = |histogram: &Histogram<u64>| {
            let buckets = histogram.iter_recorded();
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
        };
        self.0.iter().map(list_pairs).collect()
    }
}

#[derive(Default)]
pub(super) struct Measurements {
    pub start_unix_time: Duration,
    pub read: Series,
    pub write: Series,
    pub flush: Series,
    pub send_delay: Series,
    pub histograms: IntervalHistograms,
    pub timeline: Timeline,
    pub unsent_count: u64,
    pub unchecked_read_count: u64,
    pub client_cpu_time: Duration,
    pub server_cpu_time: Option<Duration>,
}

impl Measurements {
    pub fn add_connection(&mut self, other: &Self) {
        self.read.add_series(&other.read);
        self.write.add_series(&other.write);
        self.flush.add_series(&other.flush);
        self.send_delay.add_series(&other.send_delay);
        for (index, histogram) in other.histograms.0.iter().enumerate() {
            *self.histograms.get_histogram(index) += histogram;
        }
        std::iter::zip(&mut self.timeline.0, other.timeline.0)
            .for_each(|(sum, count)| *sum += count);
        self.unsent_count += other.unsent_count;
        self.unchecked_read_count += other.unchecked_read_count;
    }

    pub fn build_report(&self, options: LoadOptions, read_back_count: usize) -> LoadReport {
        let request_count = self.read.count + self.write.count;
        let divide_cpu_time = |time: Duration| {
            (request_count > 0).then(|| time.as_secs_f64() * 1e6 / request_count as f64)
        };
        let interval_s = options.duration.as_secs_f64() / TIMELINE_INTERVAL_COUNT as f64;
        LoadReport {
            options,
            start_unix_seconds: self.start_unix_time.as_secs_f64(),
            prefill: None,
            iops: request_count as f64 / options.duration.as_secs_f64(),
            iops_timeline: self.timeline.0.map(|count| (count as f64 / interval_s) as u64).into(),
            read: self.read.summarize(options.duration, options.request_bytes),
            write: self.write.summarize(options.duration, options.request_bytes),
            flush: self.flush.summarize(options.duration, 0),
            send_delay: self.send_delay.summarize(options.duration, options.request_bytes),
            latency_histograms: self.histograms.list_buckets(),
            histogram_interval_seconds: options
                .histogram_interval
                .as_ref()
                .map(Duration::as_secs_f64),
            unsent_count: self.unsent_count,
            unchecked_read_count: self.unchecked_read_count,
            read_back_count,
            client_cpu_us_per_request: divide_cpu_time(self.client_cpu_time),
            server_cpu_us_per_request: self.server_cpu_time.and_then(divide_cpu_time),
        }
    }
}

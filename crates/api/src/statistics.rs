//! Counters of a volume's client requests, the rates derived from them, and latency by stage.

use std::time::Duration;

use pipevol_protocol::{DiskId, LatencySummary, Stage};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub const LATENCY_BUCKET_COUNT: usize = 27;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OperationCounters {
    /// Completed requests, failed ones included.
    pub request_count: u64,
    pub error_count: u64,
    pub total_bytes: u64,
    pub total_latency_us: u64,
    /// Element `i` counts the latencies below 2^i µs that no earlier element counts. Trailing
    /// zeros are omitted.
    pub latency_buckets: Vec<u64>,
}

impl OperationCounters {
    pub fn record_request(&mut self, length_bytes: u64, latency: Duration, is_error: bool) {
        let latency_us = latency.as_micros() as u64;
        let bit_count = (u64::BITS - latency_us.leading_zeros()) as usize;
        self.add_to_bucket(bit_count.min(LATENCY_BUCKET_COUNT - 1), 1);
        self.request_count += 1;
        self.error_count += u64::from(is_error);
        self.total_bytes += length_bytes;
        self.total_latency_us += latency_us;
    }

    pub fn add_counters(&mut self, other: &Self) {
        self.request_count += other.request_count;
        self.error_count += other.error_count;
        self.total_bytes += other.total_bytes;
        self.total_latency_us += other.total_latency_us;
        for (index, count) in other.latency_buckets.iter().enumerate() {
            self.add_to_bucket(index, *count);
        }
    }

    fn add_to_bucket(&mut self, index: usize, count: u64) {
        if self.latency_buckets.len() <= index {
            self.latency_buckets.resize(index + 1, 0);
        }
        self.latency_buckets[index] += count;
    }

    fn compute_rates(&self, earlier: &Self, interval: Duration) -> OperationRates {
        let request_count = self.request_count.saturating_sub(earlier.request_count);
        let latency_us = self.total_latency_us.saturating_sub(earlier.total_latency_us);
        let get_rate = |count: u64| (count as f64 / interval.as_secs_f64()).round() as u64;
        let mut slower_count = 0u64;
        let bucket_count = self.latency_buckets.len().min(LATENCY_BUCKET_COUNT);
        let p99_index = (0..bucket_count).rev().find(|index| {
            let earlier_count = earlier.latency_buckets.get(*index).copied().unwrap_or(0);
            slower_count += self.latency_buckets[*index].saturating_sub(earlier_count);
            slower_count > request_count / 100
        });
        OperationRates {
            requests_per_second: get_rate(request_count),
            bytes_per_second: get_rate(self.total_bytes.saturating_sub(earlier.total_bytes)),
            mean_latency_us: latency_us.checked_div(request_count).unwrap_or(0),
            p99_latency_bound_us: p99_index.map_or(0, |index| 1 << index),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IoCounters {
    pub read: OperationCounters,
    pub write: OperationCounters,
    pub flush: OperationCounters,
    /// Trim and write-zeroes.
    pub trim: OperationCounters,
    pub inflight_count: u64,
}

impl IoCounters {
    pub fn add_counters(&mut self, other: &Self) {
        self.read.add_counters(&other.read);
        self.write.add_counters(&other.write);
        self.flush.add_counters(&other.flush);
        self.trim.add_counters(&other.trim);
        self.inflight_count += other.inflight_count;
    }

    /// The rates over the `interval` since the counters were `earlier`.
    pub fn compute_rates(&self, earlier: &Self, interval: Duration) -> IoRates {
        IoRates {
            read: self.read.compute_rates(&earlier.read, interval),
            write: self.write.compute_rates(&earlier.write, interval),
            flush: self.flush.compute_rates(&earlier.flush, interval),
            trim: self.trim.compute_rates(&earlier.trim, interval),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OperationRates {
    pub requests_per_second: u64,
    pub bytes_per_second: u64,
    pub mean_latency_us: u64,
    /// The lowest power of two above the 99th percentile.
    pub p99_latency_bound_us: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IoRates {
    pub read: OperationRates,
    pub write: OperationRates,
    pub flush: OperationRates,
    pub trim: OperationRates,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StageInfo {
    pub stage: Stage,
    /// For a link or a round trip, the replica's node.
    pub node: String,
    /// Absent for a disk or an event loop, whose samples are from all its volumes.
    pub volume: Option<String>,
    pub disk: Option<DiskId>,
    pub event_loop: Option<usize>,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_cover_only_the_interval() {
        let mut counters = OperationCounters::default();
        counters.record_request(4096, Duration::from_secs(3600), true);
        let earlier = counters.clone();
        for latency_us in [100; 196].into_iter().chain([1500; 4]) {
            counters.record_request(4096, Duration::from_micros(latency_us), false);
        }
        let expected = OperationRates {
            requests_per_second: 100,
            bytes_per_second: 409_600,
            mean_latency_us: 128,
            p99_latency_bound_us: 2048,
        };
        assert_eq!(counters.compute_rates(&earlier, Duration::from_secs(2)), expected);
    }
}

//! What load to generate.

use std::time::Duration;

use pipevol_checker::SECTOR_SIZE;
use pipevol_protocol::MAX_PAYLOAD_BYTES;
use serde::{Serialize, Serializer};

use super::LoadError;
use crate::Export;

const MAX_CONNECTION_COUNT: usize = 256;
const MAX_QUEUE_DEPTH: usize = 65_536;
const MAX_OUTSTANDING_BYTES: u64 = 1 << 30;
const MAX_RATE: u64 = 100_000_000;
const MAX_HISTOGRAM_COUNT: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Distribution {
    Uniform,
    /// With exponent 0.99, as in YCSB. The busiest addresses are scattered over the range.
    Zipf,
    /// Each connection starts at its own offset.
    Sequential,
    /// Every request has offset 0.
    HotBlock,
}

/// How a write reaches stable storage before it counts as complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Durability {
    None,
    Fua,
    /// A flush follows each write on its connection, and the latency covers both.
    Flush,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LoadOptions {
    /// The start of the load's range. A multiple of the request size.
    pub offset_bytes: u64,
    /// The range has at most this many bytes.
    pub size_bytes: u64,
    pub request_bytes: u64,
    pub distribution: Distribution,
    pub read_percent: u32,
    pub durability: Durability,
    /// Each connection has its own thread.
    pub connection_count: usize,
    /// The limit on outstanding requests over all connections.
    pub queue_depth: usize,
    /// Requests per second in an open loop, or `None` for a closed loop.
    pub rate: Option<u64>,
    /// Flushes per second, in an open loop on an additional connection.
    pub flush_rate: Option<u64>,
    /// Whether to write the whole range first.
    pub prefills: bool,
    /// Runs with the same seed can check each other's data. Without a prefill, it declares that
    /// such runs have written the whole range.
    pub data_seed: Option<u64>,
    #[serde(rename = "warmup_seconds", serialize_with = "serialize_seconds")]
    pub warmup: Duration,
    #[serde(rename = "duration_seconds", serialize_with = "serialize_seconds")]
    pub duration: Duration,
    /// How long the load continues after the measurement.
    #[serde(rename = "cooldown_seconds", serialize_with = "serialize_seconds")]
    pub cooldown: Duration,
    /// The length of the intervals of [`super::LoadReport::latency_histograms`].
    #[serde(skip)]
    pub histogram_interval: Option<Duration>,
}

fn serialize_seconds<S: Serializer>(value: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(value.as_secs_f64())
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            offset_bytes: 0,
            size_bytes: 1 << 30,
            request_bytes: 4096,
            distribution: Distribution::Uniform,
            read_percent: 0,
            durability: Durability::None,
            connection_count: 1,
            queue_depth: 64,
            rate: None,
            flush_rate: None,
            prefills: true,
            data_seed: None,
            warmup: Duration::from_secs(3),
            duration: Duration::from_secs(10),
            cooldown: Duration::ZERO,
            histogram_interval: None,
        }
    }
}

impl LoadOptions {
    pub fn validate(&self) -> Result<(), LoadError> {
        let max_depth = MAX_OUTSTANDING_BYTES / self.request_bytes.max(1);
        let connection_count = self.connection_count as u64;
        let duration_ms = self.duration.as_millis() as u64;
        let limits = [
            ("request size in bytes", self.request_bytes, SECTOR_SIZE..=MAX_PAYLOAD_BYTES),
            ("size in bytes", self.size_bytes, self.request_bytes..=i64::MAX as u64),
            ("read percentage", self.read_percent.into(), 0..=100),
            ("connection count", connection_count, 1..=MAX_CONNECTION_COUNT as u64),
            (
                "queue depth over all connections",
                self.queue_depth as u64,
                connection_count..=max_depth.min(MAX_QUEUE_DEPTH as u64),
            ),
            ("rate", self.rate.unwrap_or(1), 1..=MAX_RATE),
            ("flush rate", self.flush_rate.unwrap_or(1), 1..=MAX_RATE),
            ("duration in milliseconds", duration_ms, 1..=u32::MAX.into()),
            ("cooldown in seconds", self.cooldown.as_secs(), 0..=u32::MAX.into()),
            (
                "histogram interval in milliseconds",
                self.histogram_interval.unwrap_or(self.duration).as_millis() as u64,
                duration_ms.div_ceil(MAX_HISTOGRAM_COUNT)..=duration_ms,
            ),
        ];
        match limits.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(LoadError::OutOfRange { name, value, range }),
            None if !self.request_bytes.is_multiple_of(SECTOR_SIZE) => {
                Err(LoadError::UnalignedRequest(self.request_bytes))
            }
            None if !self.offset_bytes.is_multiple_of(self.request_bytes) => {
                Err(LoadError::UnalignedOffset(self.offset_bytes))
            }
            None => Ok(()),
        }
    }

    /// Limits the range to whole requests within `export`, and checks that it supports the load.
    pub(super) fn fit_export(mut self, export: Export) -> Result<Self, LoadError> {
        self.size_bytes = self.size_bytes.min(export.size_bytes.saturating_sub(self.offset_bytes));
        self.validate()?;
        self.size_bytes -= self.size_bytes % self.request_bytes;
        let needs_flush = self.flush_rate.is_some() || self.durability == Durability::Flush;
        if export.is_read_only && self.has_writes() {
            Err(LoadError::Unsupported("writes"))
        } else if needs_flush && !export.supports_flush {
            Err(LoadError::Unsupported("flushes"))
        } else if self.durability == Durability::Fua && !export.supports_force_unit_access {
            Err(LoadError::Unsupported("FUA"))
        } else {
            Ok(self)
        }
    }

    pub fn has_writes(&self) -> bool {
        self.prefills || self.read_percent < 100
    }

    /// A unit is an aligned range of the request size.
    pub(super) fn get_unit_count(&self) -> u64 {
        self.size_bytes / self.request_bytes
    }
}

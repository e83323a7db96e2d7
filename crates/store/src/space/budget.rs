//! The free space of one disk, less the growth that its stores have admitted since it was measured.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Shared by the stores of one disk. A store *charges* its growth before it starts the disk request, and
/// *settles* the charge once that request has ended, after which a measurement includes it.
#[derive(Clone, Debug, Default)]
pub struct SpaceBudget(Arc<Counters>);

#[derive(Debug)]
struct Counters {
    charged_bytes: AtomicU64,
    settled_bytes: AtomicU64,
    /// The value of `charged_bytes` at which the disk has no free space.
    limit_bytes: AtomicU64,
    unlink_count: AtomicU64,
}

impl Default for Counters {
    fn default() -> Self {
        let (charged_bytes, settled_bytes, unlink_count) = Default::default();
        Self { charged_bytes, settled_bytes, limit_bytes: u64::MAX.into(), unlink_count }
    }
}

/// A measurement of the free space that has started.
pub struct SpaceMeasurement<'a> {
    budget: &'a SpaceBudget,
    settled_bytes: u64,
}

impl SpaceMeasurement<'_> {
    /// [`crate::Store::handle_space_change`] must follow for each store of the disk.
    pub fn record_result(self, available_bytes: u64) {
        let limit_bytes = available_bytes.saturating_add(self.settled_bytes).min(u64::MAX - 1);
        self.budget.0.limit_bytes.store(limit_bytes, Relaxed);
    }
}

impl SpaceBudget {
    /// Call this before reading the file system's usage.
    pub fn start_measurement(&self) -> SpaceMeasurement<'_> {
        SpaceMeasurement { budget: self, settled_bytes: self.0.settled_bytes.load(Relaxed) }
    }

    /// Tells the stores that the other links of their shared files may be gone.
    pub fn record_unlink(&self) {
        self.0.unlink_count.fetch_add(1, Relaxed);
    }

    pub(super) fn get_unlink_count(&self) -> u64 {
        self.0.unlink_count.load(Relaxed)
    }

    /// Absent before the first measurement.
    pub(super) fn get_available_bytes(&self) -> Option<u64> {
        let limit_bytes = Some(self.0.limit_bytes.load(Relaxed)).filter(|bytes| *bytes < u64::MAX);
        Some(limit_bytes?.saturating_sub(self.0.charged_bytes.load(Relaxed)))
    }
}

/// Bytes that are charged to a budget and not settled. Dropping it settles them.
pub struct SpaceCharge {
    pub budget: SpaceBudget,
    byte_count: u64,
}

impl SpaceCharge {
    pub fn new(budget: SpaceBudget) -> Self {
        Self { budget, byte_count: 0 }
    }

    pub fn add_bytes(&mut self, byte_count: u64) {
        if byte_count > 0 {
            self.byte_count += byte_count;
            self.budget.0.charged_bytes.fetch_add(byte_count, Relaxed);
        }
    }

    /// Settles what exceeds `max_bytes`.
    pub fn settle_excess(&mut self, max_bytes: u64) {
        if self.byte_count > max_bytes {
            self.budget.0.settled_bytes.fetch_add(self.byte_count - max_bytes, Relaxed);
            self.byte_count = max_bytes;
        }
    }
}

impl Drop for SpaceCharge {
    fn drop(&mut self) {
        self.settle_excess(0);
    }
}

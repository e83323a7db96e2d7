//! Measures what tenants and copies move through one link or disk of a replica node.
//!
//! A controller sees only its own volumes. From these totals it derives its part of the share that copies
//! are guaranteed, so the parts of all controllers add up to that share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pipevol_protocol::ResourceLoad;

const DECAY_TIME: Duration = Duration::from_millis(250);
/// A tenant counts as active for this long after a request.
pub(super) const TENANT_ACTIVITY_PERIOD: Duration = Duration::from_millis(250);

/// An exponentially weighted mean, in bytes per second.
#[derive(Clone, Copy, Default)]
pub(super) struct MeanRate {
    rate: f64,
    updated_at: Option<Instant>,
}

impl MeanRate {
    pub fn record_bytes(&mut self, now: Instant, bytes: u64) {
        self.rate = self.get_rate(now) + bytes as f64 / DECAY_TIME.as_secs_f64();
        self.updated_at = self.updated_at.max(Some(now));
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        let elapsed = now - self.updated_at.unwrap_or(now);
        self.rate * (-elapsed.div_duration_f64(DECAY_TIME)).exp()
    }
}

/// Shared by the replicas that use one link or disk.
#[derive(Clone, Default)]
pub struct LoadMeter(Arc<Mutex<[MeanRate; 2]>>);

impl LoadMeter {
    /// Returns the load that includes these bytes.
    pub(crate) fn record_bytes(
        &self,
        now: Instant,
        tenant_bytes: u64,
        copy_bytes: u64,
    ) -> ResourceLoad {
        let [tenants, copies] = &mut *self.0.lock();
        if tenant_bytes > 0 {
            tenants.record_bytes(now, tenant_bytes);
        }
        copies.record_bytes(now, copy_bytes);
        ResourceLoad {
            tenant_bytes_per_second: tenants.get_rate(now) as u64,
            copy_bytes_per_second: copies.get_rate(now) as u64,
            has_active_tenant: tenants
                .updated_at
                .is_some_and(|at| now < at + TENANT_ACTIVITY_PERIOD),
        }
    }
}

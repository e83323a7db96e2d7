//! Sizes the window of one link or disk by the queueing delay that tenants would meet there.
//!
//! By Little's law, a window that has `delay` of queueing in a transfer's `latency` leaves a queue of
//! `target` once it is multiplied by `(latency - delay + target) / latency`. That needs no estimate of
//! the capacity, and controller nodes that share the resource aim at the same queue.

use std::time::{Duration, Instant};

use pipevol_protocol::ResourceLoad;

use super::Resource;
use super::jitter::Jitter;
use super::load_meter::{MeanRate, TENANT_ACTIVITY_PERIOD};

const MIN_WINDOW_BYTES: f64 = 32_768.0;
/// Fills 25 Gbit/s at a round trip of 2.5 ms.
const MAX_WINDOW_BYTES: f64 = 8_388_608.0;
/// An interval also lasts for two transfers, so that it shows the effect of the previous change.
const MIN_INTERVAL: Duration = Duration::from_millis(10);
/// While the queue is under half of its target, a window grows by at least this part in an interval, and by as much
/// more in each further one. A fetch takes two round trips, so its window is larger and its intervals are longer.
const GROWTH_STEP: f64 = 0.125;
const MAX_GROWTH_STEP_COUNT: u32 = 4;
/// The floor, as a part of the tenants' rate. On a saturated resource, copies get a quarter.
const TENANT_RATE_FRACTION: f64 = 1.0 / 3.0;
/// The floor without known tenants, in bytes per second.
const MIN_RATE: f64 = 8_388_608.0;
/// A floor is a rate times the latency. Above these latencies, it would only lengthen the queue.
const MAX_TENANT_FLOOR_LATENCY: Duration = Duration::from_millis(250);
const MAX_CONSTANT_FLOOR_LATENCY: Duration = Duration::from_millis(25);
/// The floor has a transfer of [`Jitter::get_transfer_bytes`] for each account, up to this many.
const MAX_JITTER_TRANSFER_COUNT: u64 = 4;
const LOAD_REPORT_LIFETIME: Duration = Duration::from_secs(1);
const PEAK_RATE_DECAY_TIME: Duration = Duration::from_secs(2);
/// With this part of a resource's copies, a controller node cannot mistake the others' for ambient delay.
const DOMINANT_COPY_FRACTION: f64 = 0.7;
const MAX_AMBIENT_DELAY: Duration = Duration::from_millis(25);
/// Only an empty queue shows the ambient delay, so a window that meets any delay drains this often.
const AMBIENT_DELAY_LIFETIME: Duration = Duration::from_secs(1);
/// Tenants are judged by their tail latency, and a copy's bursts hardly move the median.
const PING_PERCENTILE: usize = 85;
/// Bounds the memory of an interval in which no transfer completes.
const MAX_PING_COUNT: usize = 256;
/// The target delay is this many times longer while neither node has a tenant, as in the restore of a cluster.
const IDLE_TARGET_FACTOR: u32 = 4;

struct Tuning {
    initial_bytes: f64,
    /// The target is half of the base latency plus a quarter of the ambient delay, and at least this.
    min_target_delay: Duration,
    /// Replaces [`MAX_AMBIENT_DELAY`] beside other controllers' copies. Each would otherwise take the others'
    /// queue for ambient delay, and add its own target to it.
    max_shared_ambient_delay: Duration,
}

/// Every write of a tenant waits in this queue.
const LINK_TUNING: Tuning = Tuning {
    initial_bytes: 262_144.0,
    min_target_delay: Duration::from_micros(500),
    max_shared_ambient_delay: Duration::from_millis(2),
};
/// Writes are acknowledged from the staging ring, so only reads and flushes wait in this queue.
const DISK_TUNING: Tuning = Tuning {
    initial_bytes: 1_048_576.0,
    min_target_delay: Duration::from_millis(2),
    max_shared_ambient_delay: Duration::from_millis(10),
};

/// The measurements since the last change of the window.
struct Interval {
    started_at: Instant,
    transferred_bytes: u64,
    transfer_count: u32,
    total_latency: Duration,
    round_trips: Vec<Duration>,
    has_refused_transfer: bool,
}

impl Interval {
    fn new(started_at: Instant) -> Self {
        let (transferred_bytes, transfer_count, total_latency, round_trips, has_refused_transfer) =
            Default::default();
        Self {
            started_at,
            transferred_bytes,
            transfer_count,
            total_latency,
            round_trips,
            has_refused_transfer,
        }
    }
}

/// The steps of a measurement of the ambient delay. Draining and measuring each take one interval.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Normal,
    Draining,
    Measuring,
    /// A whole window at once would queue for a round trip, so each completed transfer returns its bytes.
    Refilling {
        limit_bytes: f64,
    },
}

pub(super) struct Window {
    pub account_count: u64,
    resource: Resource,
    limit_bytes: f64,
    floor_bytes: f64,
    is_at_floor: bool,
    /// The consecutive intervals in which it has refused a transfer without a queue.
    growth_step_count: u32,
    phase: Phase,
    interval: Interval,
    /// The lowest probe latency. The probes are the pings of a link, and the transfers of a disk.
    base_latency: Duration,
    /// The delay above `base_latency` that remains at the floor, such as waits for a core.
    ambient_delay: Duration,
    ambient_delay_expires_at: Instant,
    pub jitter: Jitter,
    /// In bytes per second.
    peak_rate: f64,
    /// Of this controller node alone.
    pub tenant_rate: MeanRate,
    /// This controller node has had no recent tenant from then on.
    idle_since: Instant,
    copy_rate: MeanRate,
    /// With its time of arrival. A replica of protocol 5 reports none.
    pub reported_load: Option<(Instant, ResourceLoad)>,
}

fn get_tuning(resource: Resource) -> &'static Tuning {
    match resource {
        Resource::Link(_) => &LINK_TUNING,
        Resource::Disk(_) => &DISK_TUNING,
    }
}

impl Window {
    pub fn new(now: Instant, resource: Resource) -> Self {
        Self {
            account_count: 0,
            resource,
            limit_bytes: get_tuning(resource).initial_bytes,
            floor_bytes: MIN_WINDOW_BYTES,
            is_at_floor: false,
            growth_step_count: 0,
            phase: Phase::Normal,
            interval: Interval::new(now),
            base_latency: Duration::MAX,
            ambient_delay: Duration::ZERO,
            ambient_delay_expires_at: now,
            jitter: Jitter::default(),
            peak_rate: 0.0,
            tenant_rate: MeanRate::default(),
            idle_since: now,
            copy_rate: MeanRate::default(),
            reported_load: None,
        }
    }

    /// Returns the positive share of an account that has `inflight_bytes`, and a further transfer to start.
    pub fn request_share(&mut self, inflight_bytes: u64) -> u64 {
        let limit_bytes = match self.phase {
            Phase::Normal => self.limit_bytes,
            Phase::Draining | Phase::Measuring => self.floor_bytes,
            Phase::Refilling { limit_bytes } => limit_bytes.min(self.limit_bytes),
        };
        let share_bytes = (limit_bytes as u64).div_ceil(self.account_count);
        self.interval.has_refused_transfer |= inflight_bytes >= share_bytes;
        share_bytes
    }

    pub fn record_tenant_request(&mut self, now: Instant) {
        self.idle_since = now + TENANT_ACTIVITY_PERIOD;
    }

    pub fn record_ping(&mut self, round_trip: Duration, min_round_trip: Duration) {
        self.base_latency = self.base_latency.min(min_round_trip);
        self.jitter.record_probe(round_trip.saturating_sub(self.base_latency));
        if self.interval.round_trips.len() < MAX_PING_COUNT {
            self.interval.round_trips.push(round_trip);
        }
    }

    pub fn record_transfer(&mut self, now: Instant, bytes: u64, latency: Duration) {
        self.copy_rate.record_bytes(now, bytes);
        if let Resource::Disk(_) = self.resource {
            self.jitter.record_probe(latency.saturating_sub(self.base_latency));
        }
        if let Phase::Refilling { limit_bytes } = &mut self.phase {
            *limit_bytes += bytes as f64;
        }
        let interval = &mut self.interval;
        interval.transferred_bytes += bytes;
        interval.transfer_count += 1;
        interval.total_latency += latency;
        let latency =
            (interval.total_latency / interval.transfer_count).max(Duration::from_micros(1));
        if now < interval.started_at + MIN_INTERVAL.max(2 * latency) {
            return;
        }
        let probe_latency = match self.resource {
            Resource::Disk(_) => latency,
            Resource::Link(_) if interval.round_trips.is_empty() => return,
            Resource::Link(_) => {
                let index = interval.round_trips.len() * PING_PERCENTILE / 100;
                *interval.round_trips.select_nth_unstable(index).1
            }
        };
        let interval = std::mem::replace(interval, Interval::new(now));
        self.base_latency = self.base_latency.min(probe_latency);
        let delay = probe_latency - self.base_latency;
        let had_full_window = self.phase == Phase::Normal;
        self.update_ambient_delay(now, delay);
        if had_full_window {
            self.resize_window(now, &interval, latency, delay.saturating_sub(self.ambient_delay));
        }
    }

    /// `delay` is the part of the transfers' mean `latency` that a smaller window would remove.
    fn resize_window(
        &mut self,
        now: Instant,
        interval: &Interval,
        latency: Duration,
        delay: Duration,
    ) {
        let target_delay =
            (self.base_latency / 2 + self.ambient_delay / 4).max(self.get_min_target_delay(now));
        let mut factor = (latency.saturating_sub(delay) + target_delay).div_duration_f64(latency);
        if delay < target_delay / 2 && interval.has_refused_transfer {
            self.growth_step_count = MAX_GROWTH_STEP_COUNT.min(self.growth_step_count + 1);
            factor = factor.max(1.0 + GROWTH_STEP * f64::from(self.growth_step_count));
        } else {
            self.growth_step_count = 0;
        }
        let max_factor = if interval.has_refused_transfer { 2.0 } else { 1.0 };
        let limit_bytes = self.limit_bytes * factor.clamp(0.5, max_factor);

        let elapsed = now - interval.started_at;
        self.peak_rate = (self.peak_rate * (-elapsed.div_duration_f64(PEAK_RATE_DECAY_TIME)).exp())
            .max(interval.transferred_bytes as f64 / elapsed.as_secs_f64());
        self.floor_bytes = self.compute_floor_bytes(now, latency).min(MAX_WINDOW_BYTES);
        self.is_at_floor = limit_bytes < self.floor_bytes;
        // The resource has recently passed this many bytes in half of the target, so they cannot exceed it.
        let harmless_bytes = self.peak_rate * target_delay.as_secs_f64() / 2.0;
        self.limit_bytes =
            limit_bytes.max(self.floor_bytes).max(harmless_bytes).min(MAX_WINDOW_BYTES);
    }

    fn update_ambient_delay(&mut self, now: Instant, delay: Duration) {
        let tuning = get_tuning(self.resource);
        let is_shared = (self.get_reported_load(now))
            .is_some_and(|(_, own_fraction)| own_fraction < DOMINANT_COPY_FRACTION);
        if std::mem::take(&mut self.is_at_floor) || self.phase == Phase::Measuring {
            let max_delay =
                if is_shared { tuning.max_shared_ambient_delay } else { MAX_AMBIENT_DELAY };
            // The transfers at the floor cause a little of it.
            self.ambient_delay = delay.saturating_sub(tuning.min_target_delay / 2).min(max_delay);
            self.ambient_delay_expires_at = now + AMBIENT_DELAY_LIFETIME;
        } else {
            self.ambient_delay -= self.ambient_delay.saturating_sub(delay) / 8;
        }
        // Draining shows nothing new while other controllers keep the queue.
        let relevant_delay =
            if is_shared { self.ambient_delay } else { self.ambient_delay.max(delay) };
        let is_outdated =
            relevant_delay > self.get_min_target_delay(now) && self.ambient_delay_expires_at <= now;
        self.phase = match self.phase {
            Phase::Normal if is_outdated => Phase::Draining,
            Phase::Draining => Phase::Measuring,
            Phase::Measuring => Phase::Refilling { limit_bytes: self.floor_bytes },
            Phase::Refilling { limit_bytes } if limit_bytes >= self.limit_bytes => Phase::Normal,
            phase => phase,
        };
    }

    fn get_min_target_delay(&self, now: Instant) -> Duration {
        let is_idle = self.idle_since <= now
            && self.get_reported_load(now).is_some_and(|(load, _)| !load.has_active_tenant);
        get_tuning(self.resource).min_target_delay * if is_idle { IDLE_TARGET_FACTOR } else { 1 }
    }

    fn compute_floor_bytes(&self, now: Instant, latency: Duration) -> f64 {
        let floors = [
            (
                self.get_tenant_rate(now) * TENANT_RATE_FRACTION,
                latency.min(MAX_TENANT_FLOOR_LATENCY),
            ),
            (MIN_RATE, latency.min(MAX_CONSTANT_FLOOR_LATENCY)),
        ];
        let transfer_count = self.account_count.min(MAX_JITTER_TRANSFER_COUNT);
        let jitter_bytes = (transfer_count * self.jitter.get_transfer_bytes()) as f64;
        floors
            .map(|(rate, time)| rate * time.as_secs_f64())
            .into_iter()
            .fold(MIN_WINDOW_BYTES.max(jitter_bytes), f64::max)
    }

    /// The tenants' traffic that this node's copies may claim a fraction of. All controllers that copy
    /// divide the reported traffic by their present rates.
    fn get_tenant_rate(&self, now: Instant) -> f64 {
        match self.get_reported_load(now) {
            Some((load, own_fraction)) => load.tenant_bytes_per_second as f64 * own_fraction,
            None => self.tenant_rate.get_rate(now),
        }
    }

    /// Returns a recent report, and this node's fraction of the copies in it.
    fn get_reported_load(&self, now: Instant) -> Option<(ResourceLoad, f64)> {
        let (_, load) =
            self.reported_load.filter(|(time, _)| now < *time + LOAD_REPORT_LIFETIME)?;
        let own_fraction = self.copy_rate.get_rate(now) / load.copy_bytes_per_second.max(1) as f64;
        Some((load, own_fraction.min(1.0)))
    }
}

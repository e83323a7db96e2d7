//! Measures how long requests wait for one replica after the other members have answered.
//!
//! That is the replica's *excess latency*. Each limit on it also rises with the other members' own latency, so a
//! delay that they share, or a machine whose cores are oversubscribed, makes no replica slow. See
//! journal/excess-latency.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pipevol_protocol::{CpuShortage, Sequence, SlownessCause};

use crate::timing::{
    BACKLOG_TIMEOUT, CPU_SHORTAGE_SYNC_TIMEOUT, CPU_SHORTAGE_TIMEOUT, SILENCE_TIMEOUT,
    SLOW_SYNC_TIMEOUT, SLOW_TIMEOUT,
};

/// No limit is below this multiple of the other members' latency.
const PEER_LATENCY_FACTOR: u32 = 4;
/// A ping is late above this time, and above this multiple of the other members' round trip.
const MIN_LATE_PING: Duration = Duration::from_millis(5);
const LATE_PING_FACTOR: u32 = 3;
/// A replica that requests have awaited for this long is pinged and checked at short intervals.
pub(super) const AWAITED_THRESHOLD: Duration = Duration::from_millis(10);
/// Earlier peaks raise no limit above 1 s.
const MAX_PEAK: Duration = Duration::from_millis(250);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);
/// The resolution of a [`Lag`], and a bound on its memory.
const MIN_MARK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_MARK_COUNT: usize = 1024;

/// The sequences that the other members have reached and this replica has not, and when they did.
#[derive(Default)]
pub(super) struct Lag(VecDeque<(Sequence, Instant)>);

impl Lag {
    pub fn record_sequences(&mut self, now: Instant, own: Sequence, others: Sequence) {
        while self.0.pop_front_if(|(sequence, _)| *sequence <= own).is_some() {}
        let is_new = self.0.back().is_none_or(|(sequence, marked_at)| {
            *sequence < others && *marked_at + MIN_MARK_INTERVAL <= now
        });
        if own < others && is_new && self.0.len() < MAX_MARK_COUNT {
            self.0.push_back((others, now));
        }
    }

    fn get_start(&self) -> Option<Instant> {
        self.0.front().map(|(_, marked_at)| *marked_at)
    }
}

/// The latest latencies of a replica.
#[derive(Clone, Copy, Default)]
pub(super) struct Latencies {
    pub ping: Duration,
    /// The lowest of the last few pings.
    pub standing_ping: Duration,
    pub write: Duration,
    pub sync: Duration,
    /// The highest of `ping` and `write`, which decays.
    pub peak: Duration,
}

/// The current excess latencies of a replica, beyond the usual round trip of its link.
#[derive(Clone, Copy, Default)]
pub(super) struct Excess {
    /// Of the longest request, since the replica last sent anything.
    pub silence: Duration,
    /// Of the pending ping, or else of the latest one.
    pub ping: Duration,
    pub write: Duration,
    /// Of the longest write, since the replica last completed one.
    pub write_stall: Duration,
    pub sync: Duration,
}

impl Excess {
    pub fn find_longest(&self) -> Duration {
        self.ping.max(self.write).max(self.sync)
    }
}

/// The limit that a slow replica exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Symptom {
    /// Its process is paused, or its link loses packets.
    Silence,
    LatePing,
    WriteStall,
    /// Its pings stay late, also from an empty queue. See [`super::link_comparison`].
    SlowLink,
    WriteBacklog,
    LateSync,
}

impl Symptom {
    /// Whether a pause of the whole node, or a queue for its cores, can cause it.
    pub fn may_be_cpu_shortage(self) -> bool {
        !matches!(self, Self::WriteBacklog | Self::LateSync)
    }

    pub fn get_cause(self) -> SlownessCause {
        match self {
            Self::Silence | Self::LatePing | Self::SlowLink => SlownessCause::Link,
            Self::WriteStall | Self::WriteBacklog | Self::LateSync => SlownessCause::Disk,
        }
    }
}

/// What a check knows beside the measure of one link.
pub(super) struct CheckInput {
    pub now: Instant,
    /// The controller has run on time since then.
    pub punctual_since: Instant,
    pub pending_ping_at: Option<Instant>,
    pub write_progress_at: Instant,
    /// Those of the other members, including their current waits.
    pub reference: Latencies,
    pub tolerates_short_silence: bool,
    /// Only two members need the syncs that no client awaits.
    pub is_sync_awaited: bool,
}

pub(super) struct ExcessLatency {
    pub writes: Lag,
    pub syncs: Lag,
    /// When the other members had responded since the pending ping was sent.
    pub ping_awaited_since: Option<Instant>,
    pub last_response_at: Instant,
    pub latencies: Latencies,
    /// The newest is first.
    recent_pings: [Duration; 4],
    /// As of the last check. See [`super::distance`].
    pub distance: Option<Duration>,
    pub excess: Excess,
    pub symptom: Option<Symptom>,
    /// The silence exceeds its limit, whether or not that is tolerated.
    pub is_silent: bool,
    /// Every check since then has found a late ping.
    pub late_pings_since: Option<Instant>,
    /// Since then, the link has lost a comparison.
    pub has_slow_link: bool,
    /// Pings up to this excess wait behind the shard's own writes, as a comparison has shown at this time.
    pub queueing_delay: Option<(Duration, Instant)>,
    pub cpu_shortage: CpuShortage,
}

/// Whether a ping with `excess` is late beside the other members' `reference_round_trip`.
pub(super) fn is_late_ping(excess: Duration, reference_round_trip: Duration) -> bool {
    excess > MIN_LATE_PING.max(LATE_PING_FACTOR * reference_round_trip)
}

impl ExcessLatency {
    pub fn new(now: Instant) -> Self {
        Self {
            writes: Lag::default(),
            syncs: Lag::default(),
            ping_awaited_since: None,
            last_response_at: now,
            latencies: Latencies::default(),
            recent_pings: [Duration::MAX; 4],
            distance: None,
            excess: Excess::default(),
            symptom: None,
            is_silent: false,
            late_pings_since: None,
            has_slow_link: false,
            queueing_delay: None,
            cpu_shortage: CpuShortage::None,
        }
    }

    pub fn record_ping(&mut self, round_trip: Duration) {
        (self.latencies.ping, self.ping_awaited_since) = (round_trip, None);
        self.recent_pings.rotate_right(1);
        self.recent_pings[0] = round_trip;
        self.latencies.standing_ping =
            self.recent_pings.into_iter().fold(round_trip, Duration::min);
        self.record_peak(round_trip);
    }

    pub fn record_write(&mut self, latency: Duration) {
        self.latencies.write = latency;
        self.record_peak(latency);
    }

    pub fn record_peak(&mut self, delay: Duration) {
        self.latencies.peak = self.latencies.peak.max(delay.min(MAX_PEAK));
    }

    pub fn decay_peak(&mut self, elapsed: Duration) {
        // The first-order approximation of 2^-x, which is the same on every platform.
        let divisor = 1.0 + std::f64::consts::LN_2 * elapsed.div_duration_f64(PEAK_HALF_LIFE);
        self.latencies.peak = self.latencies.peak.div_f64(divisor);
    }

    pub fn lacks_cpu(&self) -> bool {
        self.cpu_shortage != CpuShortage::None
    }

    /// Its late pings then show no fault of the link.
    pub fn is_cpu_saturated(&self) -> bool {
        self.cpu_shortage == CpuShortage::Saturated
    }

    /// Whether it needs frequent pings. Those would take the remaining CPU time of a saturated node.
    pub fn is_awaited(&self) -> bool {
        !self.is_cpu_saturated()
            && (self.excess.find_longest() >= AWAITED_THRESHOLD || self.late_pings_since.is_some())
    }

    /// The limits for a stall of its pings or writes, and for a sync.
    pub fn get_limits(&self) -> (Duration, Duration) {
        match self.lacks_cpu() {
            true => (CPU_SHORTAGE_TIMEOUT, CPU_SHORTAGE_SYNC_TIMEOUT),
            false => (SLOW_TIMEOUT, SLOW_SYNC_TIMEOUT),
        }
    }

    /// The excess that each of its last few pings had, if that is late beside `reference`.
    pub fn find_standing_delay(&self, reference: &Latencies) -> Option<Duration> {
        let excess = self.latencies.standing_ping.saturating_sub(self.distance?);
        is_late_ping(excess, reference.standing_ping).then_some(excess)
    }

    pub fn reset_late_pings(&mut self) {
        (self.late_pings_since, self.has_slow_link) = (None, false);
    }

    /// Updates `excess` and `symptom`.
    pub fn run_check(&mut self, input: &CheckInput) {
        let &CheckInput { now, pending_ping_at, reference, .. } = input;
        let distance = self.distance.unwrap_or_default();
        let measure = |start: Option<Instant>| {
            (now - start.unwrap_or(now).max(input.punctual_since)).saturating_sub(distance)
        };
        let (write_start, sync_start) = (self.writes.get_start(), self.syncs.get_start());
        let first_start =
            [write_start, sync_start, self.ping_awaited_since].into_iter().flatten().min();
        let pending_ping = measure(pending_ping_at);
        self.excess = Excess {
            silence: measure(first_start.map(|start| start.max(self.last_response_at))),
            ping: pending_ping.max(self.latencies.ping.saturating_sub(distance)),
            write: measure(write_start),
            write_stall: measure(write_start.map(|start| start.max(input.write_progress_at))),
            sync: measure(sync_start),
        };
        let Excess { silence, ping, write, write_stall, sync } = self.excess;

        let queueing_delay = self.queueing_delay.map_or(Duration::ZERO, |(delay, _)| delay);
        // Every one of its pings must be late, so one late ping of another member must not excuse them all.
        if is_late_ping(ping, reference.standing_ping)
            && ping > queueing_delay
            && !self.is_cpu_saturated()
        {
            self.late_pings_since.get_or_insert(now);
        } else {
            self.reset_late_pings();
        }
        let exceeds =
            |excess, limit: Duration, latency| excess >= limit.max(PEER_LATENCY_FACTOR * latency);
        // The latency of the others' last write is current only while they have completed one that it has not.
        let write_latency = write_start.map_or(Duration::ZERO, |_| reference.write);
        let peer_latency = reference.peak.max(reference.ping).max(write_latency);
        // A replica that only waits for its disk answers this ping.
        self.is_silent =
            pending_ping >= AWAITED_THRESHOLD && exceeds(silence, SILENCE_TIMEOUT, peer_latency);
        // Until its first answer, the length of a link is unknown.
        let is_tolerated = input.tolerates_short_silence || self.distance.is_none();
        let (stall_limit, sync_limit) = self.get_limits();
        let symptoms = [
            (Symptom::Silence, self.is_silent && (!is_tolerated || silence >= stall_limit)),
            (
                Symptom::LatePing,
                exceeds(measure(self.ping_awaited_since), stall_limit, peer_latency),
            ),
            (Symptom::WriteStall, exceeds(write_stall, stall_limit, peer_latency)),
            (Symptom::SlowLink, self.has_slow_link),
            (Symptom::WriteBacklog, exceeds(write, BACKLOG_TIMEOUT, reference.write)),
            (Symptom::LateSync, input.is_sync_awaited && exceeds(sync, sync_limit, reference.sync)),
        ];
        self.symptom = symptoms.into_iter().find_map(|(symptom, holds)| holds.then_some(symptom));
    }
}

/// Of the values of the other members, the one that two of them have reached, or the only one. A slow member is
/// evicted only while two others remain. With `is_better`, the first argument is the faster member's.
pub(super) fn select_reference<T: Copy>(
    values: impl IntoIterator<Item = T>,
    is_better: impl Fn(&T, &T) -> bool,
) -> Option<T> {
    let (mut best, mut second) = (None, None);
    for mut value in values {
        if best.is_none_or(|best| is_better(&value, &best)) {
            let Some(previous) = best.replace(value) else { continue };
            value = previous;
        }
        if second.is_none_or(|second| is_better(&value, &second)) {
            second = Some(value);
        }
    }
    second.or(best)
}

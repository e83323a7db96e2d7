//! The part of a link's round trip that is its usual length, and so no excess latency.
//!
//! The shortest round trip of one connection would include a delay that it had when it opened. See
//! journal/excess-latency.md.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pipevol_protocol::Checksum;

/// The manager marks a node after 5 s of complaints, so a measurement that is older by this time precedes the delay.
const MARK_DELAY: Duration = Duration::from_secs(10);

/// A rack's entry lasts this long after the last link that had its round trip.
const RACK_ENTRY_LIFETIME: Duration = Duration::from_secs(10);

/// The shortest round trip from one controller node to each rack, and when a link last had it.
///
/// The nodes of a rack are equally far away. So one of them shows the delay of another, even if that has always had it.
#[derive(Clone, Default)]
pub struct RackDistances(Arc<Mutex<BTreeMap<u64, RackEntry>>>);

#[derive(Clone, Copy)]
struct RackEntry {
    round_trip: Duration,
    node: SocketAddr,
    seen_at: Instant,
}

impl RackDistances {
    /// Returns the shortest round trip to `rack`. The earlier links of `node` do not count, since it may have moved.
    pub(super) fn record_link(
        &self,
        now: Instant,
        rack: Checksum,
        node: SocketAddr,
        round_trip: Duration,
    ) -> Duration {
        let (racks, own) = (&mut *self.0.lock(), RackEntry { round_trip, node, seen_at: now });
        let entry = racks.entry(rack.0).or_insert(own);
        if round_trip <= entry.round_trip
            || entry.node == node
            || entry.seen_at + RACK_ENTRY_LIFETIME <= now
        {
            *entry = own;
        }
        entry.round_trip
    }
}

/// It outlives the links to one process.
#[derive(Clone, Copy, Default)]
pub(super) struct Distance {
    /// The shortest round trip, and the time of the first.
    measurement: Option<(Duration, Instant)>,
    /// Since then, other controllers have found the link slow.
    marked_at: Option<Instant>,
}

impl Distance {
    /// Returns the usual round trip, once the current link has `min_round_trip`. `is_marked` is
    /// [`pipevol_protocol::ReplicaSpec::has_slow_link`], and `reference` the round trip of the other members.
    pub fn update_estimate(
        &mut self,
        now: Instant,
        min_round_trip: Option<Duration>,
        is_marked: bool,
        reference: Duration,
    ) -> Option<Duration> {
        self.marked_at = is_marked.then(|| self.marked_at.unwrap_or(now));
        let (shortest, measured_at) = self.measurement.get_or_insert((min_round_trip?, now));
        *shortest = (*shortest).min(min_round_trip?);
        let may_include_delay = self.marked_at.is_some_and(|at| at < *measured_at + MARK_DELAY);
        Some(if may_include_delay { reference.min(*shortest) } else { *shortest })
    }
}

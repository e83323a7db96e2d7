//! Delays the optional moves of a volume whose move has stalled.
//!
//! The cause may be the volume itself, as when each copy retries an unreadable block. The loads that selected it
//! have not changed, so the next sweep would select it again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::VolumeId;

const MIN_DELAY: Duration = Duration::from_secs(5 * 60);
const MAX_DELAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct MoveBackoff {
    /// The time of each volume's latest stall, and the delay after it.
    stalls: BTreeMap<VolumeId, (Instant, Duration)>,
}

impl MoveBackoff {
    /// Doubles the delay, unless the previous one has yet to end: the targets of one move count once.
    pub fn record_stall(&mut self, now: Instant, id: VolumeId) {
        let delay = match self.stalls.get(&id) {
            Some(&(_, delay)) if self.is_delayed(now, id) => delay,
            Some(&(_, delay)) => (2 * delay).min(MAX_DELAY),
            None => MIN_DELAY,
        };
        self.stalls.insert(id, (now, delay));
    }

    pub fn is_delayed(&self, now: Instant, id: VolumeId) -> bool {
        self.stalls.get(&id).is_some_and(|&(stalled_at, delay)| now < stalled_at + delay)
    }

    /// Call this once a move of the volume has finished, or the volume is deleted.
    pub fn forget_volume(&mut self, id: VolumeId) {
        self.stalls.remove(&id);
    }
}

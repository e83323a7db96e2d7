//! Decides when a link opens and leaves its channels, and whether they take turns.

use std::time::{Duration, Instant};

use pipevol_io::MeanLoad;

/// One subtask would be three quarters busy at 256,000 writes/s.
const OFFLOADED_CHANNEL_COUNT: usize = 2;
/// The channels outlast a shorter pause of the load.
const LINGER_DURATION: Duration = Duration::from_secs(1);
/// The least time between two attempts. A replica's node may refuse channels, for lack of descriptors.
const DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// The channels take turns while their subtasks together have this share of a core. Taking turns adds a few percent
/// to that load, so the decision does not oscillate.
const MIN_ALTERNATING_LOAD: f32 = 0.88;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelChange {
    Open { added_count: usize },
    LeaveAll,
}

pub struct ChannelPolicy {
    min_channel_count: usize,
    needed_until: Instant,
    next_dial_at: Instant,
    mean_load: MeanLoad,
}

impl ChannelPolicy {
    pub fn new(now: Instant, min_channel_count: usize) -> Self {
        Self {
            min_channel_count,
            needed_until: now,
            next_dial_at: now,
            mean_load: MeanLoad::new(now),
        }
    }

    /// `busy_duration` is the time that the link's subtasks have worked since the previous call.
    pub fn record_load(&mut self, now: Instant, busy_duration: Duration) {
        self.mean_load.record_work(now, busy_duration);
    }

    /// Whether the further channels take only the backlog of the first. Configured channels always take turns,
    /// because a network that limits each connection leaves its backlog in the socket.
    pub fn prefers_first_channel(&self) -> bool {
        self.min_channel_count == 0 && self.mean_load.get_core_count() < MIN_ALTERNATING_LOAD
    }

    /// `is_offloaded`: the link has subtasks. `channel_count` includes the channels that are joining.
    pub fn plan_change(
        &mut self,
        now: Instant,
        is_offloaded: bool,
        channel_count: usize,
    ) -> Option<ChannelChange> {
        let mut expected_count = self.min_channel_count;
        if is_offloaded {
            expected_count = expected_count.max(OFFLOADED_CHANNEL_COUNT);
            self.needed_until = now + LINGER_DURATION;
        }
        if channel_count < expected_count && now >= self.next_dial_at {
            Some(ChannelChange::Open { added_count: expected_count - channel_count })
        } else if channel_count > expected_count && now >= self.needed_until {
            Some(ChannelChange::LeaveAll)
        } else {
            None
        }
    }

    pub fn record_dial(&mut self, now: Instant) {
        self.next_dial_at = now + DIAL_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::ChannelChange::*;
    use super::*;

    #[test]
    fn link_has_channels_while_it_is_offloaded_and_shortly_afterwards() {
        let now = Instant::now();
        let mut policy = ChannelPolicy::new(now, 0);
        assert_eq!(policy.plan_change(now, false, 0), None);
        assert_eq!(policy.plan_change(now, true, 0), Some(Open { added_count: 2 }));
        assert_eq!(policy.plan_change(now + LINGER_DURATION / 2, false, 2), None);
        assert_eq!(policy.plan_change(now + LINGER_DURATION, false, 2), Some(LeaveAll));
    }

    #[test]
    fn channels_take_turns_while_one_would_be_saturated_or_if_they_are_configured() {
        const WINDOW: Duration = Duration::from_millis(16);
        let mut now = Instant::now();
        assert!(!ChannelPolicy::new(now, 2).prefers_first_channel());
        let mut policy = ChannelPolicy::new(now, 0);
        for (load, window_count, expected) in
            [(0.7, 50, true), (1.0, 1, true), (1.0, 3, false), (0.7, 2, true)]
        {
            for _ in 0..window_count {
                now += WINDOW;
                policy.record_load(now, WINDOW.mul_f32(load));
            }
            assert_eq!(policy.prefers_first_channel(), expected, "{window_count} at {load}");
        }
    }

    #[test]
    fn missing_channel_is_dialed_again_after_an_interval() {
        let now = Instant::now();
        let mut policy = ChannelPolicy::new(now, 3);
        policy.record_dial(now);
        assert_eq!(policy.plan_change(now + DIAL_INTERVAL / 2, false, 2), None);
        let later = now + DIAL_INTERVAL;
        assert_eq!(policy.plan_change(later, false, 2), Some(Open { added_count: 1 }));
        assert_eq!(policy.plan_change(later, false, 3), None);
    }
}

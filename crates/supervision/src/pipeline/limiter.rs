//! Enforces a volume's limits across all of its connections, which are admitted in FIFO order.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::{Duration, Instant};

use pipevol_api::VolumeLimits;
use pipevol_replication::ClientId;

use super::lock_mutex;

/// Unused rate accumulates for this long, so that a late timer does not lower the rate.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// A volume without limits has no limiter, so its requests take no shared lock.
#[derive(Clone)]
pub struct VolumeLimiter {
    pub limits: VolumeLimits,
    state: Arc<Mutex<LimiterState>>,
}

struct LimiterState {
    /// When the request rate and the byte rate allow the next request.
    allowed_at: [Instant; 2],
    inflight_count: usize,
    /// At most one entry for each connection.
    waiters: VecDeque<(ClientId, Waker)>,
}

impl VolumeLimiter {
    pub fn new(limits: VolumeLimits, now: Instant) -> Option<Self> {
        let state =
            LimiterState { allowed_at: [now; 2], inflight_count: 0, waiters: VecDeque::new() };
        (limits != VolumeLimits::default()).then(|| Self { limits, state: Arc::new(state.into()) })
    }
}

impl PartialEq for VolumeLimiter {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.state, &other.state)
    }
}

impl LimiterState {
    fn wake_first_waiter(&self) {
        if let Some((_, waker)) = self.waiters.front() {
            waker.wake_by_ref();
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Granted,
    /// Ask again for the same request when woken, and no later than the instant.
    Deferred(Option<Instant>),
}

/// One connection's use of a [`VolumeLimiter`].
pub struct ClientLimiter {
    volume: VolumeLimiter,
    client: ClientId,
    waker: Waker,
    inflight_count: usize,
    /// The volume's count then omits `inflight_count`.
    is_unresponsive: bool,
}

impl ClientLimiter {
    pub fn new(
        volume: VolumeLimiter,
        client: ClientId,
        waker: Waker,
        inflight_count: usize,
    ) -> Self {
        lock_mutex(&volume.state).inflight_count += inflight_count;
        Self { volume, client, waker, inflight_count, is_unresponsive: false }
    }

    /// The requests of a connection that may be dead count only against that connection.
    pub fn set_unresponsive(&mut self, is_unresponsive: bool) {
        if std::mem::replace(&mut self.is_unresponsive, is_unresponsive) != is_unresponsive {
            let mut state = lock_mutex(&self.volume.state);
            match is_unresponsive {
                true => state.inflight_count -= self.inflight_count,
                false => state.inflight_count += self.inflight_count,
            }
            state.wake_first_waiter();
        }
    }

    /// A request is charged after its admission, so any length passes any limit. One that `is_urgent`
    /// is charged without waiting.
    pub fn admit_request(
        &mut self,
        now: Instant,
        payload_bytes: u64,
        is_urgent: bool,
    ) -> Admission {
        let VolumeLimits { max_iops, max_bandwidth_bytes, max_inflight } = self.volume.limits;
        let is_full = |count: usize| max_inflight.is_some_and(|limit| count >= limit as usize);
        if self.is_unresponsive && is_full(self.inflight_count) {
            self.withdraw_request();
            return Admission::Deferred(None);
        }
        let mut state = lock_mutex(&self.volume.state);
        if state.waiters.iter().all(|(client, _)| *client != self.client) {
            state.waiters.push_back((self.client, self.waker.clone()));
        }
        if !is_urgent && (is_full(state.inflight_count) || state.waiters[0].0 != self.client) {
            return Admission::Deferred(None);
        }
        let retry_at = state.allowed_at.into_iter().max().filter(|allowed_at| now < *allowed_at);
        if !is_urgent && retry_at.is_some() {
            return Admission::Deferred(retry_at);
        }
        let charges = [(1, max_iops), (payload_bytes, max_bandwidth_bytes)];
        for (allowed_at, (amount, limit)) in state.allowed_at.iter_mut().zip(charges) {
            let cost = limit.map(|limit| Duration::from_secs_f64(amount as f64 / limit as f64));
            let credit = (now - *allowed_at).min(BURST_DURATION);
            *allowed_at = now - credit + cost.unwrap_or_default();
        }
        self.inflight_count += 1;
        state.inflight_count += usize::from(!self.is_unresponsive);
        state.waiters.retain(|(client, _)| *client != self.client);
        state.wake_first_waiter();
        Admission::Granted
    }

    /// The deferred request, if there is one, will not ask again.
    pub fn withdraw_request(&mut self) {
        let mut state = lock_mutex(&self.volume.state);
        state.waiters.retain(|(client, _)| *client != self.client);
        state.wake_first_waiter();
    }

    pub fn release_requests(&mut self, request_count: usize) {
        let mut state = lock_mutex(&self.volume.state);
        self.inflight_count -= request_count;
        if !self.is_unresponsive {
            state.inflight_count -= request_count;
        }
        state.wake_first_waiter();
    }
}

impl Drop for ClientLimiter {
    fn drop(&mut self) {
        self.withdraw_request();
        self.release_requests(self.inflight_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_clients(limits: VolumeLimits, now: Instant) -> [ClientLimiter; 2] {
        let volume = VolumeLimiter::new(limits, now).unwrap();
        [1, 2].map(|id| ClientLimiter::new(volume.clone(), ClientId(id), Waker::noop().clone(), 0))
    }

    #[test]
    fn connections_share_the_stricter_rate_equally() {
        let limits = VolumeLimits {
            max_iops: Some(1000),
            max_bandwidth_bytes: Some(2000),
            max_inflight: None,
        };
        for (payload_bytes, expected) in [(1, 500), (20, 50)] {
            let start = Instant::now();
            let mut clients = create_clients(limits, start).map(|client| (client, 0_u32));
            for now in (0..10_000).map(|step| start + Duration::from_micros(100 * step)) {
                for (client, request_count) in &mut clients {
                    while client.admit_request(now, payload_bytes, false) == Admission::Granted {
                        *request_count += 1;
                    }
                }
            }
            let counts = clients.map(|(_, request_count)| request_count);
            assert_eq!(counts[0] + counts[1], 2 * expected);
            assert!(counts[0].abs_diff(expected) <= 1, "{counts:?}");
        }
    }

    #[test]
    fn released_slot_goes_to_the_first_waiter() {
        let now = Instant::now();
        let limits = VolumeLimits { max_inflight: Some(1), ..VolumeLimits::default() };
        let [mut first, mut second] = create_clients(limits, now);
        assert_eq!(first.admit_request(now, 0, false), Admission::Granted);
        assert_eq!(second.admit_request(now, 0, false), Admission::Deferred(None));
        first.release_requests(1);
        assert_eq!(first.admit_request(now, 0, false), Admission::Deferred(None));
        assert_eq!(second.admit_request(now, 0, false), Admission::Granted);
        drop(second);
        assert_eq!(first.admit_request(now, 0, false), Admission::Granted);
    }
}

//! Charges one connection's requests and unsent replies to the node's memory budget.
//!
//! A small request is admitted while the connection is below its limit. A large one needs a reservation
//! first, and stays in the socket until it has one.

use std::task::Waker;
use std::time::{Duration, Instant};

use super::memory_budget::MemoryAccount;

/// A connection can exceed its limit by one request of this size.
const MAX_UNRESERVED_BYTES: u64 = 1 << 20;
const RESERVATION_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct ClientMemory {
    account: MemoryAccount,
    /// The payloads of the outstanding requests.
    request_bytes: u64,
    unsent_bytes: u64,
    reservation: Reservation,
    stall: Option<Stall>,
    next_check_at: Option<Instant>,
}

/// For the payload of the next request, in bytes.
#[derive(Clone, Copy, PartialEq)]
enum Reservation {
    Absent,
    Waiting(u64),
    Granted(u64),
}

/// A period in which the connection holds memory that only its client can release.
struct Stall {
    started_at: Instant,
    /// The unsent bytes and the socket's queues. A change ends the period.
    buffered_bytes: (u64, SocketQueues),
}

#[derive(Clone, Copy, PartialEq)]
pub struct SocketQueues {
    pub unparsed_bytes: usize,
    /// The kernel's send queue, if an unsent reply or a write waits for its delivery. Otherwise 0.
    pub awaited_bytes: u64,
}

impl ClientMemory {
    pub fn new(account: MemoryAccount) -> Self {
        Self {
            account,
            request_bytes: 0,
            unsent_bytes: 0,
            reservation: Reservation::Absent,
            stall: None,
            next_check_at: None,
        }
    }

    /// See [`MemoryAccount::set_waker`].
    pub fn set_waker(&mut self, waker: Waker) {
        self.account.set_waker(waker);
    }

    /// Whether a connection that holds `used_bytes` may read another request.
    #[inline]
    pub fn has_capacity(&self, used_bytes: u64) -> bool {
        match self.reservation {
            Reservation::Absent => self.account.is_below_limit(used_bytes),
            Reservation::Waiting(_) => false,
            Reservation::Granted(_) => true,
        }
    }

    /// Returns whether the next request, which has `payload_bytes`, may be received.
    #[inline]
    pub fn reserve_payload(&mut self, payload_bytes: u64) -> bool {
        if payload_bytes <= MAX_UNRESERVED_BYTES
            || self.reservation == Reservation::Granted(payload_bytes)
        {
            return true;
        }
        let is_granted =
            self.account.request_usage(self.request_bytes + self.unsent_bytes + payload_bytes);
        let build_reservation =
            if is_granted { Reservation::Granted } else { Reservation::Waiting };
        self.reservation = build_reservation(payload_bytes);
        is_granted
    }

    /// The next request has been received.
    #[inline]
    pub fn end_reservation(&mut self) {
        self.reservation = Reservation::Absent;
    }

    /// Takes effect in [`Self::update_usage`].
    #[inline]
    pub fn set_request_bytes(&mut self, request_bytes: u64) {
        self.request_bytes = request_bytes;
    }

    /// Call it after requests were submitted or completed, and after replies were sent.
    pub fn update_usage(&mut self, unsent_bytes: usize) {
        self.unsent_bytes = unsent_bytes as u64;
        let used_bytes = self.request_bytes + self.unsent_bytes;
        match self.reservation {
            Reservation::Absent => self.account.set_usage(used_bytes),
            Reservation::Granted(bytes) => self.account.set_usage(used_bytes + bytes),
            Reservation::Waiting(bytes) => {
                self.account.set_usage(used_bytes);
                self.reserve_payload(bytes);
            }
        }
    }

    /// Returns whether the connection must close: another one of its volume waits for memory, and this
    /// client has neither read a reply nor continued its request for `timeout`.
    pub fn check_stall(&mut self, now: Instant, queues: SocketQueues, timeout: Duration) -> bool {
        let is_waiting = matches!(self.reservation, Reservation::Waiting(_));
        let depends_on_client = self.account.has_charge()
            && (self.unsent_bytes > 0
                || queues.awaited_bytes > 0
                || matches!(self.reservation, Reservation::Granted(_)));
        let interval = if is_waiting { RESERVATION_RETRY_INTERVAL } else { STALL_CHECK_INTERVAL };
        self.next_check_at = (is_waiting || depends_on_client).then(|| now + interval);
        let buffered_bytes = (self.unsent_bytes, queues);
        self.stall.take_if(|stall| !depends_on_client || stall.buffered_bytes != buffered_bytes);
        depends_on_client && {
            let stall = self.stall.get_or_insert(Stall { started_at: now, buffered_bytes });
            stall.started_at + timeout <= now && self.account.has_other_waiter()
        }
    }

    /// When to call [`Self::update_usage`] and [`Self::check_stall`] again.
    #[inline]
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_check_at
    }
}

#[cfg(test)]
mod tests {
    use super::super::memory_budget::{MemoryBudget, MemoryShare};
    use super::*;

    const MIB: u64 = 1 << 20;
    const EMPTY: SocketQueues = SocketQueues { unparsed_bytes: 0, awaited_bytes: 0 };
    const TIMEOUT: Duration = Duration::from_secs(15);

    #[test]
    fn stalled_connection_closes_only_when_another_waits_for_its_memory() {
        let share = MemoryShare::new(&MemoryBudget::new(64 * MIB).clients);
        let [mut stalled, mut active] =
            [(); 2].map(|()| ClientMemory::new(MemoryAccount::new(&share)));
        let start = Instant::now();
        stalled.update_usage(20 << 20);
        assert!(!stalled.reserve_payload(8 * MIB));
        assert!(!stalled.check_stall(start, EMPTY, TIMEOUT));
        assert!(!stalled.check_stall(start + TIMEOUT, EMPTY, TIMEOUT));

        assert!(active.has_capacity(MIB) && active.reserve_payload(MIB));
        assert!(!active.reserve_payload(8 * MIB) && !active.has_capacity(0));
        assert!(stalled.check_stall(start + TIMEOUT, EMPTY, TIMEOUT));
        stalled.update_usage(19 << 20);
        assert!(!stalled.check_stall(start + TIMEOUT, EMPTY, TIMEOUT));

        drop(stalled);
        active.update_usage(0);
        assert!(active.has_capacity(0) && active.reserve_payload(8 * MIB));
    }

    #[test]
    fn connection_whose_write_awaits_an_acknowledgement_counts_as_stalled() {
        let share = MemoryShare::new(&MemoryBudget::new(64 * MIB).clients);
        let [mut stalled, mut active] =
            [(); 2].map(|()| ClientMemory::new(MemoryAccount::new(&share)));
        stalled.set_request_bytes(20 * MIB);
        stalled.update_usage(0);
        assert!(!active.reserve_payload(8 * MIB));
        let start = Instant::now();
        for (awaited_bytes, expected) in [(0, false), (2, true)] {
            let queues = SocketQueues { awaited_bytes, ..EMPTY };
            assert!(!stalled.check_stall(start, queues, TIMEOUT));
            assert_eq!(stalled.check_stall(start + TIMEOUT, queues, TIMEOUT), expected);
        }
    }
}

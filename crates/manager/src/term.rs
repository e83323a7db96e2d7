//! Drives the rules during one term of leadership: group commit, timers and wake-ups.
//!
//! One lock protects the rules. Commits and the metadata store take it directly, because clients' writes wait for
//! them. All frequent other calls first pass through a queue. See journal/manager-overload.md.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pipevol_api::{ApiError, ErrorCode, get_unix_time_ms};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout_at};

use crate::leader_record::FencedWriter;
use crate::lease_release::{LeaseRelease, RELEASE_DURATION};
use crate::rules::Manager;
use crate::store::StoreError;

/// A leader on a shared store answers only for this long after it sent its latest transaction.
pub const LEASE_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// With more writes than this waiting for the store, requests are refused.
const MAX_QUEUED_WRITES: u64 = 100_000;
const MIN_POLL_DELAY: Duration = Duration::from_millis(2);
const MAX_POLL_DELAY: Duration = Duration::from_millis(50);
/// The queued calls that may hold or await the lock. With one, the lock would be free while the next is woken.
const MAX_DEQUEUED_CALL_COUNT: usize = 3;

pub struct Term {
    rules: Mutex<Manager>,
    /// Unlike the lock, it is fair and blocks no thread.
    call_queue: Semaphore,
    /// Wakes a node's poll for assignments.
    node_signals: Mutex<HashMap<String, Arc<Notify>>>,
    /// A copy, because every response lists them.
    standby_addresses: Mutex<Vec<SocketAddr>>,
    progress: watch::Sender<StoreProgress>,
    writes_queued: Notify,
    timeout_advanced: Notify,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreProgress {
    pub write_count: u64,
    pub transaction_count: u64,
    pub written_bytes: u64,
    /// Absent if no other manager can use the store.
    lease_start: Option<Instant>,
    has_ended: bool,
}

impl StoreProgress {
    pub fn is_leading(&self) -> bool {
        !self.has_ended && self.lease_start.is_none_or(|start| start.elapsed() < LEASE_DURATION)
    }
}

/// Checks `token` before each `call`, because a request can wait for minutes, and its token may be revoked meanwhile.
pub fn guard_call<T>(
    token: Option<&pipevol_api::TokenClaims>,
    mut call: impl FnMut(&mut Manager, Instant) -> Result<T, ApiError>,
) -> impl FnMut(&mut Manager, Instant) -> Result<T, ApiError> {
    move |rules, now| {
        token.iter().try_for_each(|claims| rules.check_token(now, claims).map(drop))?;
        call(rules, now)
    }
}

impl Term {
    pub fn new(rules: Manager, lease_start: Option<Instant>) -> Self {
        Self {
            standby_addresses: rules.list_standby_addresses().into(),
            rules: rules.into(),
            call_queue: Semaphore::new(MAX_DEQUEUED_CALL_COUNT),
            node_signals: Mutex::default(),
            progress: watch::Sender::new(StoreProgress { lease_start, ..StoreProgress::default() }),
            writes_queued: Notify::new(),
            timeout_advanced: Notify::new(),
        }
    }

    pub fn get_progress(&self) -> StoreProgress {
        *self.progress.borrow()
    }

    /// Calls the rules after the queued calls, and returns the result once every change that it may reflect is stored.
    pub async fn call_rules<T>(
        &self,
        call: impl FnOnce(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let called = self.queue_update(|rules, now| self.call_if_leading(rules, now, call));
        let (result, write_count) = called.await??;
        self.wait_until_stored(write_count).await.and(result)
    }

    /// As [`Self::call_rules`], but ahead of the queued calls.
    pub async fn call_rules_urgently<T>(
        &self,
        call: impl FnOnce(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let (result, write_count) =
            self.update_rules(|rules, now| self.call_if_leading(rules, now, call))??;
        self.wait_until_stored(write_count).await.and(result)
    }

    /// Returns the result of `call`, and the write count that must be stored before it is used.
    fn call_if_leading<T>(
        &self,
        rules: &mut Manager,
        now: Instant,
        call: impl FnOnce(&mut Manager, Instant) -> T,
    ) -> Result<(T, u64), ApiError> {
        let progress = self.get_progress();
        if !progress.is_leading()
            || rules.get_write_count() - progress.write_count > MAX_QUEUED_WRITES
        {
            return Err(create_unavailable_error());
        }
        Ok((call(rules, now), rules.get_write_count()))
    }

    /// As [`Self::update_rules`], after the queued calls.
    pub async fn queue_update<T>(
        &self,
        update: impl FnOnce(&mut Manager, Instant) -> T,
    ) -> Result<T, ApiError> {
        let _permit = self.call_queue.acquire().await;
        self.update_rules(update)
    }

    /// Repeats [`Self::call_rules`] while it gives [`ErrorCode::Pending`], for up to `max_wait`.
    /// Polling keeps the cost of a heartbeat independent of the number of waiting requests.
    pub async fn poll_rules<T>(
        &self,
        max_wait: Duration,
        mut call: impl FnMut(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let started_at = Instant::now();
        loop {
            let result = self
                .call_rules(|rules, now| rules.require_warmed_up().and_then(|()| call(rules, now)));
            match result.await {
                Err(ApiError { code: ErrorCode::Pending, .. })
                    if started_at.elapsed() < max_wait => {}
                result => return result,
            }
            sleep((started_at.elapsed() / 8).clamp(MIN_POLL_DELAY, MAX_POLL_DELAY)).await;
        }
    }

    /// Calls the rules without waiting for the queue or the store, so the result must promise no durability.
    pub fn update_rules<T>(
        &self,
        update: impl FnOnce(&mut Manager, Instant) -> T,
    ) -> Result<T, ApiError> {
        // A panic in the rules poisons the lock. That ends the term, and the next one starts again from the store.
        let rules = &mut *self.rules.lock().map_err(|_| create_unavailable_error())?;
        let (write_count, timeout_at) = (rules.get_write_count(), rules.poll_timeout());
        let result = update(rules, Instant::now());
        if rules.get_write_count() > write_count {
            *lock_mutex(&self.standby_addresses) = rules.list_standby_addresses();
            self.writes_queued.notify_one();
        }
        if rules.poll_timeout() < timeout_at {
            self.timeout_advanced.notify_one();
        }
        while let Some(name) = rules.poll_changed_node() {
            lock_mutex(&self.node_signals).get(&name).inspect(|signal| signal.notify_waiters());
        }
        Ok(result)
    }

    /// The result may not be stored yet, which is harmless for a hint about where to connect.
    pub fn list_standby_addresses(&self) -> Vec<SocketAddr> {
        lock_mutex(&self.standby_addresses).clone()
    }

    pub fn get_node_signal(&self, name: &str) -> Arc<Notify> {
        lock_mutex(&self.node_signals).entry(name.into()).or_default().clone()
    }

    /// Runs until the leadership is lost. The writes that arrive during one transaction share the
    /// next, and each transaction renews the lease.
    pub async fn store_writes(&self, writer: &mut FencedWriter) -> Result<(), StoreError> {
        let poll_batch =
            |rules: &mut Manager, _| (rules.poll_write_batch(), rules.are_records_checked());
        let mut release = LeaseRelease::new(Instant::now());
        while let Ok((batch, are_records_checked)) = self.update_rules(poll_batch) {
            // The recoveries that the check has started must be stored first.
            if batch.is_none() {
                writer.set_records_checked(are_records_checked);
            }
            if batch.is_none() && self.wait_for_writes().await {
                continue;
            }
            let batch = batch.unwrap_or_default();
            let size_bytes = batch.get_size_bytes() as u64;
            let Some(sent_at) = writer.commit_writes(batch.writes).await? else { break };
            if !self.get_progress().is_leading() {
                release.record_lease_gap(Instant::now());
            }
            self.progress.send_modify(|progress| {
                progress.write_count = progress.write_count.max(batch.write_count);
                progress.transaction_count += 1;
                progress.written_bytes += size_bytes;
                progress.lease_start = progress.lease_start.and(Some(sent_at));
            });
            let poll_release =
                |rules: &mut Manager, now| release.poll_release(now, || rules.may_be_isolated());
            if self.get_progress().lease_start.is_some()
                && self.update_rules(poll_release).is_ok_and(|is_due| is_due)
            {
                tracing::warn!("most nodes do not reach this leader; letting a standby take over");
                sleep(RELEASE_DURATION).await;
            }
        }
        Ok(())
    }

    /// The timer waits in the same queue as the heartbeats. The sweep deducts its own delay from each node's silence,
    /// so a backlog of this manager marks no node as down.
    pub async fn run_timer(&self) {
        let handle_timeout = |rules: &mut Manager, now| {
            rules.set_wall_clock(now, get_unix_time_ms());
            // Without a lease heartbeats are refused, so their absence says nothing about nodes.
            if !self.get_progress().is_leading() {
                return now + RENEWAL_INTERVAL;
            }
            rules.handle_timeout(now);
            rules.poll_timeout()
        };
        while let Ok(deadline) = self.queue_update(handle_timeout).await {
            let _ = timeout_at(deadline.into(), self.timeout_advanced.notified()).await;
            tokio::task::yield_now().await;
        }
    }

    /// Fails all waiting and later requests.
    pub fn end_requests(&self) {
        self.progress.send_modify(|progress| progress.has_ended = true);
        lock_mutex(&self.node_signals).values().for_each(|signal| signal.notify_waiters());
    }

    /// Returns `false` if the lease must be renewed first.
    async fn wait_for_writes(&self) -> bool {
        let queued = self.writes_queued.notified();
        let Some(lease_start) = self.get_progress().lease_start else {
            queued.await;
            return true;
        };
        timeout_at((lease_start + RENEWAL_INTERVAL).into(), queued).await.is_ok()
    }

    async fn wait_until_stored(&self, write_count: u64) -> Result<(), ApiError> {
        let mut receiver = self.progress.subscribe();
        let stored =
            receiver.wait_for(|progress| progress.has_ended || progress.write_count >= write_count);
        let is_stored = stored.await.is_ok_and(|progress| progress.write_count >= write_count);
        is_stored.then_some(()).ok_or_else(create_unavailable_error)
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no rule runs under this lock")
}

fn create_unavailable_error() -> ApiError {
    ErrorCode::Unavailable
        .with_message("this manager has lost its leadership or the metadata store")
}

//! Bounds the request data that the volumes of a controller node keep in memory.
//!
//! Memory cannot be taken back from a stalled client or replica. A volume may therefore use only as much
//! of a pool as stays free: one volume gets half, and N that grow together get 1 / (N + 1) each.
//! Each account has a minimum outside the pool, and each volume may always have one request, so none
//! can stop another. See journal/memory-budget.md.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use super::lock_mutex;

/// Each account may use this much outside the budget, so no volume stops another's ordinary requests.
const MIN_ACCOUNT_BYTES: u64 = 2 << 20;
/// The limit while another account of the volume waits. One more unreserved request adds no charge.
const YIELDING_ACCOUNT_BYTES: u64 = MIN_ACCOUNT_BYTES / 4;
/// Usage is charged in these steps, so that a request seldom writes to shared memory.
const CHARGE_STEP_BYTES: u64 = 1 << 20;

/// Has two pools of equal size, so that stalled syncs block no read, and unread replies no write.
pub struct MemoryBudget {
    /// The payloads of outstanding requests, and unsent replies.
    pub clients: Arc<MemoryPool>,
    /// The writes that shards keep until they are synced.
    pub shards: Arc<MemoryPool>,
}

impl MemoryBudget {
    pub fn new(budget_bytes: u64) -> Self {
        let create_pool =
            || Arc::new(MemoryPool { size_bytes: budget_bytes / 2, ..MemoryPool::default() });
        Self { clients: create_pool(), shards: create_pool() }
    }

    /// The highest usage of the two pools since the previous call.
    pub fn take_peak_bytes(&self) -> u64 {
        self.clients.take_peak_bytes() + self.shards.take_peak_bytes()
    }
}

#[derive(Default)]
pub struct MemoryPool {
    size_bytes: u64,
    used_bytes: AtomicU64,
    peak_bytes: AtomicU64,
}

impl MemoryPool {
    /// The highest usage since the previous call.
    fn take_peak_bytes(&self) -> u64 {
        let used_bytes = self.used_bytes.load(Relaxed);
        self.peak_bytes.swap(used_bytes, Relaxed).max(used_bytes)
    }
}

/// One volume's use of a pool.
pub struct MemoryShare {
    pool: Arc<MemoryPool>,
    used_bytes: AtomicU64,
    /// The accounts whose latest request was refused, in order of arrival. The address of a waker identifies one.
    waiters: Mutex<VecDeque<Arc<Waker>>>,
    /// The length of `waiters`.
    waiter_count: AtomicU64,
}

impl MemoryShare {
    pub fn new(pool: &Arc<MemoryPool>) -> Arc<Self> {
        Arc::new(Self {
            pool: pool.clone(),
            used_bytes: 0.into(),
            waiters: Mutex::default(),
            waiter_count: 0.into(),
        })
    }
}

/// One connection's or shard's use of a share. Accounts on different threads can claim the same free
/// bytes, so each thread can exceed a limit by one turn's requests.
pub struct MemoryAccount {
    share: Arc<MemoryShare>,
    charged_bytes: u64,
    is_waiting: bool,
    waker: Arc<Waker>,
}

impl MemoryAccount {
    pub fn new(share: &Arc<MemoryShare>) -> Self {
        Self {
            share: share.clone(),
            charged_bytes: 0,
            is_waiting: false,
            waker: Waker::noop().clone().into(),
        }
    }

    /// `waker` is woken when this account becomes the first waiter. Call it before the first request.
    pub fn set_waker(&mut self, waker: Waker) {
        self.waker = waker.into();
    }

    /// The most that this account may use now. It is below the usage after other volumes have grown.
    pub fn get_limit_bytes(&self) -> u64 {
        let MemoryShare { pool, used_bytes, .. } = &*self.share;
        let free_bytes = pool.size_bytes.saturating_sub(pool.used_bytes.load(Relaxed));
        // Each further byte raises the share's usage and lowers the free bytes.
        let doubled_bytes = 2 * self.charged_bytes + free_bytes;
        MIN_ACCOUNT_BYTES + doubled_bytes.saturating_sub(used_bytes.load(Relaxed)) / 2
    }

    /// Reads no shared memory while `used_bytes` is below [`YIELDING_ACCOUNT_BYTES`].
    #[inline]
    pub fn is_below_limit(&self, used_bytes: u64) -> bool {
        used_bytes < YIELDING_ACCOUNT_BYTES
            || (!self.has_other_waiter() && used_bytes < self.get_limit_bytes())
    }

    pub fn has_charge(&self) -> bool {
        self.charged_bytes > 0
    }

    /// Whether another account of the volume waits for memory.
    pub fn has_other_waiter(&self) -> bool {
        self.share.waiter_count.load(Relaxed) > u64::from(self.is_waiting)
    }

    /// Sets the usage if no other account has waited longer, and `used_bytes` is within the limit or the
    /// volume has no charge. Otherwise the account waits, once its own client has released its charge.
    pub fn request_usage(&mut self, used_bytes: u64) -> bool {
        let mut waiters = lock_mutex(&self.share.waiters);
        let is_granted = waiters.front().is_none_or(|first| Arc::ptr_eq(first, &self.waker))
            && (used_bytes <= self.get_limit_bytes() || self.share.used_bytes.load(Relaxed) == 0);
        if is_granted {
            drop(waiters);
            self.set_usage(used_bytes);
            self.withdraw_request();
        } else if !self.has_charge() && !std::mem::replace(&mut self.is_waiting, true) {
            waiters.push_back(self.waker.clone());
            self.share.waiter_count.fetch_add(1, Relaxed);
        }
        is_granted
    }

    fn withdraw_request(&mut self) {
        if std::mem::take(&mut self.is_waiting) {
            let mut waiters = lock_mutex(&self.share.waiters);
            waiters.retain(|waker| !Arc::ptr_eq(waker, &self.waker));
            self.share.waiter_count.fetch_sub(1, Relaxed);
            if let Some(first) = waiters.front() {
                first.wake_by_ref();
            }
        }
    }

    pub fn set_usage(&mut self, used_bytes: u64) {
        let charged_bytes =
            used_bytes.saturating_sub(MIN_ACCOUNT_BYTES).next_multiple_of(CHARGE_STEP_BYTES);
        let change = charged_bytes.wrapping_sub(self.charged_bytes);
        if change != 0 {
            self.charged_bytes = charged_bytes;
            let MemoryShare { pool, used_bytes, .. } = &*self.share;
            used_bytes.fetch_add(change, Relaxed);
            let pool_bytes = pool.used_bytes.fetch_add(change, Relaxed).wrapping_add(change);
            pool.peak_bytes.fetch_max(pool_bytes, Relaxed);
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.set_usage(0);
        self.withdraw_request();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Sets each account's usage to its limit, until the limits settle. Returns the charges in MiB.
    fn fill_accounts(accounts: &mut [MemoryAccount]) -> Vec<u64> {
        for _ in 0..20 {
            for account in &mut *accounts {
                account.set_usage(account.get_limit_bytes() / MIB * MIB);
            }
        }
        accounts.iter().map(|account| account.charged_bytes / MIB).collect()
    }

    #[test]
    fn connections_of_one_volume_get_half_of_the_pool_together() {
        let pool = MemoryBudget::new(800 * MIB).clients;
        let share = MemoryShare::new(&pool);
        let mut accounts = Vec::from_iter((0..60).map(|_| MemoryAccount::new(&share)));
        assert_eq!(fill_accounts(&mut accounts).iter().sum::<u64>(), 200);
        assert!(!accounts[59].request_usage(4 * MIB));
        assert!(accounts[59].request_usage(MIN_ACCOUNT_BYTES));
        assert!(MemoryAccount::new(&MemoryShare::new(&pool)).request_usage(100 * MIB));
        drop(accounts);
        assert_eq!(pool.used_bytes.load(Relaxed), 0);
    }

    #[test]
    fn volume_gets_one_request_of_any_size_from_an_exhausted_pool() {
        let pool = MemoryBudget::new(64 * MIB).clients;
        let mut stalled = MemoryAccount::new(&MemoryShare::new(&pool));
        stalled.set_usage(64 * MIB);
        let share = MemoryShare::new(&pool);
        let mut accounts = [(); 2].map(|()| MemoryAccount::new(&share));
        assert_eq!(
            accounts.each_mut().map(|account| account.request_usage(32 * MIB)),
            [true, false]
        );
    }

    #[test]
    fn busy_volumes_converge_to_equal_shares() {
        let pool = MemoryBudget::new(800 * MIB).shards;
        let mut accounts = [(); 3].map(|()| MemoryAccount::new(&MemoryShare::new(&pool)));
        let charges = fill_accounts(&mut accounts);
        assert!(charges.iter().all(|charge| charge.abs_diff(100) <= 1), "{charges:?}");
    }
}

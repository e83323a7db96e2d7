//! Bounds the bytes of background work that a controller node has in flight on each link and disk.
//!
//! Rebuilds, moves, checks and scrubs each hold a [`CopyAccount`]. The accounts that use a [`Resource`]
//! share its window equally. An account may always have one transfer in flight, so none waits for
//! another, and the budget needs no timer and no wake-up. See journal/copy-budget.md.

mod jitter;
mod load_meter;
mod window;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pipevol_protocol::{DiskId, ResourceLoad};

pub use self::load_meter::LoadMeter;
use self::window::Window;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    /// The network path to the replica node at this address, with the event loops at both ends.
    Link(SocketAddr),
    Disk(DiskId),
}

/// Shared by the shards of one controller node. It has a window only for a resource with an account.
#[derive(Clone, Default)]
pub struct CopyBudget(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    windows: BTreeMap<Resource, Window>,
    /// A new window starts with this knowledge, so that a short job on an idle node is fast.
    tenant_request_at: Option<Instant>,
}

impl CopyBudget {
    pub fn open_account(&self) -> CopyAccount {
        CopyAccount { budget: self.clone(), inflight_bytes: BTreeMap::new() }
    }

    /// A ping has passed the queues of the link to `address`. `min_round_trip` is its connection's shortest.
    pub fn record_ping(&self, address: SocketAddr, round_trip: Duration, min_round_trip: Duration) {
        if let Some(window) = self.0.lock().windows.get_mut(&Resource::Link(address)) {
            window.record_ping(round_trip, min_round_trip);
        }
    }

    /// A replica node has reported the traffic of all controllers on these resources.
    pub fn record_loads(
        &self,
        now: Instant,
        loads: impl IntoIterator<Item = (Resource, ResourceLoad)>,
    ) {
        let windows = &mut self.0.lock().windows;
        for (resource, load) in loads {
            if let Some(window) = windows.get_mut(&resource) {
                window.reported_load = Some((now, load));
            }
        }
    }

    /// A tenant of this node is active. All of its links pass through one network interface.
    pub fn record_tenant_request(&self, now: Instant) {
        let state = &mut *self.0.lock();
        state.tenant_request_at = Some(now);
        state.windows.values_mut().for_each(|window| window.record_tenant_request(now));
    }

    /// This node's tenants have moved `bytes` on each of `resources`, which raises the floors of their windows.
    pub fn record_tenant_bytes(&self, now: Instant, resources: &[Resource], bytes: u64) {
        let windows = &mut self.0.lock().windows;
        for resource in resources {
            if let Some(window) = windows.get_mut(resource) {
                window.tenant_rate.record_bytes(now, bytes);
            }
        }
    }
}

/// One job's use of the budget. Dropping it leaves its shares to the other accounts.
pub struct CopyAccount {
    budget: CopyBudget,
    /// Has an entry for each window that counts this account.
    inflight_bytes: BTreeMap<Resource, u64>,
}

/// What an account may have in flight on the resources of one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The smallest share among those resources.
    pub limit_bytes: u64,
    /// The least unused part of a share. While it is positive, a transfer of any size may start.
    pub free_bytes: u64,
    /// A smaller transfer would not shorten the tenants' waits. It may exceed `limit_bytes`.
    pub min_transfer_bytes: u64,
}

impl CopyAccount {
    /// Call this only with a transfer to start: a window grows only while it has refused one.
    pub fn request_share(&mut self, now: Instant, resources: &[Resource]) -> Share {
        let mut share =
            Share { limit_bytes: u64::MAX, free_bytes: u64::MAX, min_transfer_bytes: 0 };
        self.update_windows(now, resources, |window, inflight_bytes| {
            let limit_bytes = window.request_share(*inflight_bytes);
            share.limit_bytes = share.limit_bytes.min(limit_bytes);
            share.free_bytes = share.free_bytes.min(limit_bytes.saturating_sub(*inflight_bytes));
            share.min_transfer_bytes =
                share.min_transfer_bytes.max(window.jitter.get_transfer_bytes());
        });
        share
    }

    pub fn start_transfer(&mut self, now: Instant, resources: &[Resource], bytes: u64) {
        self.update_windows(now, resources, |_, inflight_bytes| *inflight_bytes += bytes);
    }

    /// `latency` is the time since [`Self::start_transfer`], or `None` for an interrupted transfer.
    pub fn finish_transfer(
        &mut self,
        now: Instant,
        resources: &[Resource],
        bytes: u64,
        latency: Option<Duration>,
    ) {
        self.update_windows(now, resources, |window, inflight_bytes| {
            *inflight_bytes -= bytes;
            if let Some(latency) = latency {
                window.record_transfer(now, bytes, latency);
            }
        });
    }

    /// Gives up the share of each resource on which nothing is in flight.
    pub fn release_idle_shares(&mut self) {
        self.release_shares(|inflight_bytes| inflight_bytes == 0);
    }

    fn release_shares(&mut self, is_released: impl Fn(u64) -> bool) {
        for (resource, _) in self.inflight_bytes.extract_if(.., |_, bytes| is_released(*bytes)) {
            let windows = &mut self.budget.0.lock().windows;
            let window = windows.get_mut(&resource).expect("the window counts this account");
            window.account_count -= 1;
            if window.account_count == 0 {
                windows.remove(&resource);
            }
        }
    }

    fn update_windows(
        &mut self,
        now: Instant,
        resources: &[Resource],
        mut update: impl FnMut(&mut Window, &mut u64),
    ) {
        let State { windows, tenant_request_at } = &mut *self.budget.0.lock();
        for &resource in resources {
            let window = windows.entry(resource).or_insert_with(|| {
                let mut window = Window::new(now, resource);
                tenant_request_at.inspect(|request_at| window.record_tenant_request(*request_at));
                window
            });
            let inflight_bytes = self.inflight_bytes.entry(resource).or_insert_with(|| {
                window.account_count += 1;
                0
            });
            update(window, inflight_bytes);
        }
    }
}

impl Drop for CopyAccount {
    fn drop(&mut self) {
        self.release_shares(|_| true);
    }
}

#[cfg(test)]
mod tests;

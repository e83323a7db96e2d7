//! The connections of one export that have completed their handshake, and what the kernel knows
//! about the end of each.

use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use pipevol_io::lock_mutex;
use pipevol_supervision::pipeline::SocketState;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{Shutdown, shutdown};
use smallvec::SmallVec;

const PREDECESSOR_POLL_INTERVAL: Duration = Duration::from_millis(1);

struct Member {
    socket: Arc<dyn AsFd + Send + Sync>,
    state: Mutex<SocketState>,
}

#[derive(Clone)]
pub struct ConnectionSet {
    /// Oldest first.
    members: Arc<RwLock<Vec<Arc<Member>>>>,
    is_single_connection: bool,
    /// The `open_at` of the latest connection that was added, which may have ended since.
    latest_open_at: Arc<Mutex<Option<Instant>>>,
}

impl ConnectionSet {
    pub fn new(is_single_connection: bool) -> Self {
        Self { members: Arc::default(), is_single_connection, latest_open_at: Arc::default() }
    }

    /// The client must not have closed `socket` before `open_at`.
    ///
    /// A single-connection export returns `None` if it has served a later connection, since the client
    /// may have abandoned this one for it.
    pub fn add_connection(
        &self,
        socket: Arc<dyn AsFd + Send + Sync>,
        open_at: Instant,
    ) -> Option<ConnectionHandle> {
        let state = SocketState {
            open_at,
            input_ended_before: None,
            has_hang_up: false,
            is_displaced: false,
        };
        let member = Arc::new(Member { socket, state: state.into() });
        let mut members = self.members.write().unwrap_or_else(PoisonError::into_inner);
        let mut latest_open_at = lock_mutex(&self.latest_open_at);
        if self.is_single_connection && Some(open_at) < *latest_open_at {
            tracing::debug!("refused a client: a later connection has completed its handshake");
            return None;
        }
        *latest_open_at = Some(open_at);
        for predecessor in members.iter().filter(|_| self.is_single_connection) {
            lock_mutex(&predecessor.state).is_displaced = true;
            // Wakes the task that reads the socket. A socket that was reset reports an error, and
            // still wakes it.
            let _ = shutdown(&predecessor.socket, Shutdown::Read);
        }
        members.push(member.clone());
        poll_members(&members);
        Some(ConnectionHandle { set: self.clone(), member })
    }

    /// Updates the state of every connection, with one system call.
    pub fn poll_sockets(&self) {
        poll_members(&self.lock_members());
    }

    fn lock_members(&self) -> RwLockReadGuard<'_, Vec<Arc<Member>>> {
        self.members.read().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Drop it only after the pipelines of its connection, which withdraw their unsequenced writes.
pub struct ConnectionHandle {
    pub set: ConnectionSet,
    member: Arc<Member>,
}

impl ConnectionHandle {
    pub fn is_only_connection(&self) -> bool {
        self.set.lock_members().len() == 1
    }

    /// As of the latest poll by any connection.
    pub fn get_state(&self) -> SocketState {
        *lock_mutex(&self.member.state)
    }

    pub fn poll_socket(&self) -> SocketState {
        poll_members(std::slice::from_ref(&self.member));
        self.get_state()
    }

    /// Waits until the earlier connections that satisfy `is_awaited` have ended.
    pub async fn wait_for_predecessors(&self, is_awaited: impl Fn(&SocketState) -> bool) {
        let has_predecessor = || {
            (self.set.lock_members().iter())
                .take_while(|member| !Arc::ptr_eq(member, &self.member))
                .any(|member| is_awaited(&lock_mutex(&member.state)))
        };
        while has_predecessor() {
            tokio::time::sleep(PREDECESSOR_POLL_INTERVAL).await;
        }
    }
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        let mut members = self.set.members.write().unwrap_or_else(PoisonError::into_inner);
        members.retain(|member| !Arc::ptr_eq(member, &self.member));
    }
}

fn poll_members(members: &[Arc<Member>]) {
    let mut descriptors: SmallVec<[_; 16]> =
        members.iter().map(|member| PollFd::new(&member.socket, PollFlags::RDHUP)).collect();
    let started_at = Instant::now();
    if poll(&mut descriptors, Some(&Timespec::default())).is_err() {
        return;
    }
    for (member, descriptor) in members.iter().zip(&descriptors) {
        let (mut state, events) = (lock_mutex(&member.state), descriptor.revents());
        if events.contains(PollFlags::RDHUP) {
            state.input_ended_before.get_or_insert_with(Instant::now);
        }
        if events.contains(PollFlags::HUP) {
            state.has_hang_up = true;
        } else {
            state.open_at = state.open_at.max(started_at);
        }
    }
}

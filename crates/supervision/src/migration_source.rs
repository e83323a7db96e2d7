//! Decides when the source of a live migration has lost its last client to the destination.

use std::time::{Duration, Instant};

/// After a restart during a migration, the source's client has this long to connect again. QEMU waits up
/// to 16 s between its attempts.
const RECONNECT_GRACE_PERIOD: Duration = Duration::from_secs(30);

/// The clients of the head. A local vhost-user client counts while it is connected, and a forwarded one
/// while it runs a queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeadClients {
    pub has_local: bool,
    pub has_forwarded: bool,
}

#[derive(Default)]
pub(crate) struct MigrationSource {
    pub reconnect_deadline: Option<Instant>,
}

impl MigrationSource {
    pub fn await_reconnect(&mut self, now: Instant) {
        self.reconnect_deadline = Some(now + RECONNECT_GRACE_PERIOD);
    }

    pub fn is_unused(&mut self, now: Instant, clients: HeadClients) -> bool {
        self.reconnect_deadline.take_if(|deadline| clients.has_local || *deadline <= now);
        clients.has_forwarded && !clients.has_local && self.reconnect_deadline.is_none()
    }
}

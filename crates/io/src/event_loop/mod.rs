//! The threads of the data path. Each runs many [`Task`]s, and is their single owner.

mod balancer;
mod contention;
mod context;
mod load_meter;
mod mailbox;
mod mean_load;
mod offload_policy;
mod poller;
mod polling_budget;
mod polling_policy;
mod pool;
mod scheduler;
mod sources;
mod time_slice;
mod timers;

use std::time::Instant;

pub use context::Context;
pub use mailbox::Mailbox;
pub use mean_load::MeanLoad;
pub use offload_policy::OffloadPolicy;
pub(crate) use pool::DedicatedLoop;
pub use pool::EventLoopPool;
pub use sources::Registration;

/// A state machine and its sockets.
///
/// A task gets a turn after it is spawned, when a message arrives, when one of its sockets becomes
/// ready, and at its deadline. It may also get spurious turns. A turn handles every queued message
/// and then calls `run_turn`. A panic drops the task and closes its mailbox; other tasks continue.
/// Between two turns, a task can move to another thread.
pub trait Task: Send + 'static {
    type Message: Send + 'static;

    /// `now` was read after `message` was sent.
    fn handle_message(&mut self, now: Instant, message: Self::Message);

    /// Does a bounded amount of work, such as one read from each socket.
    fn run_turn(&mut self) -> Turn;
}

/// When a task needs its next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// At the next event, and no later than the deadline.
    Wait(Option<Instant>),
    /// After the other ready tasks. Readiness is edge-triggered, so a task must yield if it intends
    /// to read from a socket that is still readable.
    Yield,
    /// Never: drop the task.
    Exit,
}

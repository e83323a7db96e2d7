//! Bounds the handshakes that a listener runs at once.

use std::collections::VecDeque;
use std::task::{Context, Poll};

use tokio::task::{AbortHandle, JoinSet};

/// Running handshakes. One beyond the limit ends the oldest, so idle sockets lock nobody out.
pub struct HandshakeSet<T> {
    tasks: JoinSet<Option<T>>,
    /// Oldest first.
    pending: VecDeque<AbortHandle>,
    max_pending_count: usize,
}

impl<T: Send + 'static> HandshakeSet<T> {
    pub fn new(max_pending_count: usize) -> Self {
        Self { tasks: JoinSet::new(), pending: VecDeque::new(), max_pending_count }
    }

    pub fn start_handshake(&mut self, handshake: impl Future<Output = Option<T>> + Send + 'static) {
        self.pending.retain(|task| !task.is_finished());
        if self.pending.len() == self.max_pending_count
            && let Some(oldest) = self.pending.pop_front()
        {
            oldest.abort();
        }
        self.pending.push_back(self.tasks.spawn(handshake));
    }

    /// Whether [`Self::poll_completed`] has seen the end of every handshake.
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Skips failed handshakes. Poll again after [`Self::start_handshake`].
    pub fn poll_completed(&mut self, context: &mut Context<'_>) -> Poll<T> {
        while let Poll::Ready(Some(result)) = self.tasks.poll_join_next(context) {
            if let Ok(Some(completed)) = result {
                return Poll::Ready(completed);
            }
        }
        Poll::Pending
    }
}

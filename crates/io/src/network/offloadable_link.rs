//! A link that its owner serves in its own turns, or leaves to a subtask while it is busy.
//!
//! The connection stays the same, so frames keep their order and the peer notices nothing. See
//! `journal/channels.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pipevol_protocol::{Frame, Message};

use super::link_task::{LinkTask, MessageHook, Queues, SharedLink};
use super::{Link, LinkError};
use crate::{Context, lock_mutex};

/// Its owner uses it as a [`Link`]. It sends messages of type `S`, and receives those of type `R`.
pub struct OffloadableLink<S, R> {
    context: Context,
    location: Location<S, R>,
    /// Only a subtask calls it.
    pub hook: Option<MessageHook<R>>,
    /// Received by a subtask, and older than any frame in the link.
    incoming: VecDeque<Frame<R>>,
    /// It follows the frames in `incoming`.
    error: Option<LinkError>,
}

enum Location<S, R> {
    Owner(Link),
    Subtask(Subtask<S, R>),
    /// After an error.
    Closed,
}

struct Subtask<S, R> {
    context: Context,
    shared: Arc<SharedLink<S, R>>,
    /// The frames of this turn, and their block data.
    outgoing: Vec<Frame<S>>,
    outgoing_bytes: usize,
}

impl<S, R> Subtask<S, R> {
    fn count_queued_bytes(&self, queues: &Queues<S, R>) -> usize {
        self.outgoing_bytes + queues.outgoing_bytes + queues.unsent_bytes
    }

    /// Waits for the end of the task's turn, if one is running.
    fn take_link(&self) -> Option<Link> {
        lock_mutex(&self.shared.link).take()
    }

    /// Returns whether the task has had a turn since the previous call, and gives it one.
    fn check_progress(&self) -> bool {
        let has_had_turn = std::mem::take(&mut lock_mutex(&self.shared.queues).has_had_turn);
        self.context.get_waker().wake_by_ref();
        has_had_turn
    }
}

impl<S, R> Drop for Subtask<S, R> {
    fn drop(&mut self) {
        drop(self.take_link());
        self.context.get_waker().wake_by_ref();
    }
}

impl<S: Message + Send + 'static, R: Message + Send + 'static> OffloadableLink<S, R> {
    /// `link` belongs to the task of `context`.
    pub fn new(context: &Context, link: Link) -> Self {
        Self {
            context: context.clone(),
            location: Location::Owner(link),
            hook: None,
            incoming: VecDeque::new(),
            error: None,
        }
    }

    /// Call it with each decision of an [`crate::OffloadPolicy`], before `receive`. With `false`, the
    /// owner has the link afterwards.
    ///
    /// The owner also takes the link from a subtask that has had no turn since the previous call.
    /// A delay of that task's event loop would otherwise pass for one of the peer.
    pub fn set_offloaded(&mut self, is_offloaded: bool) {
        let result = match std::mem::replace(&mut self.location, Location::Closed) {
            Location::Owner(link) if is_offloaded => self.start_subtask(link),
            Location::Subtask(task) if !(is_offloaded && task.check_progress()) => {
                self.stop_subtask(task)
            }
            location => Ok(location),
        };
        match result {
            Ok(location) => self.location = location,
            Err(error) => self.error = Some(error),
        }
    }

    pub fn is_offloaded(&self) -> bool {
        matches!(self.location, Location::Subtask(_))
    }

    /// The time that the subtask has worked since the previous call.
    pub fn take_busy_duration(&mut self) -> Duration {
        let Location::Subtask(task) = &self.location else { return Duration::ZERO };
        std::mem::take(&mut lock_mutex(&task.shared.queues).busy_duration)
    }

    fn start_subtask(&self, link: Link) -> Result<Location<S, R>, LinkError> {
        let shared = Arc::new(SharedLink { link: None.into(), queues: Default::default() });
        lock_mutex(&shared.queues).unsent_bytes = link.queued_bytes();
        let (mut link, mut task_context) = (Some(link), None);
        let spawned = self.context.spawn_subtask(|context| {
            link.iter_mut().try_for_each(|link| link.move_to_task(context))?;
            (*lock_mutex(&shared.link), task_context) = (link.take(), Some(context.clone()));
            Ok(LinkTask::new(shared.clone(), &self.context, self.hook.clone()))
        });
        if let Some(mut link) = link {
            tracing::debug!(error = ?spawned.err(), "a link stays with its owner");
            link.move_to_task(&self.context)?;
            return Ok(Location::Owner(link));
        }
        let context = task_context.expect("the task has the link");
        Ok(Location::Subtask(Subtask { context, shared, outgoing: Vec::new(), outgoing_bytes: 0 }))
    }

    fn stop_subtask(&mut self, mut task: Subtask<S, R>) -> Result<Location<S, R>, LinkError> {
        let mut link = task.take_link().expect("only the owner takes the link");
        let mut queues = std::mem::take(&mut *lock_mutex(&task.shared.queues));
        self.incoming.append(&mut queues.incoming);
        queues.error.map_or(Ok(()), Err)?;
        if task.shared.link.is_poisoned() {
            return Err(io::Error::other("the task of the link has panicked").into());
        }
        let frames = queues.outgoing.into_iter().chain(task.outgoing.drain(..));
        frames.for_each(|frame| link.queue_frame(frame));
        link.move_to_task(&self.context)?;
        Ok(Location::Owner(link))
    }

    /// Whether `receive` and `poll_frame` have work that no further event announces.
    pub fn is_readable(&self) -> bool {
        !self.incoming.is_empty()
            || match &self.location {
                Location::Owner(link) => link.is_readable(),
                Location::Subtask(task) => {
                    let queues = lock_mutex(&task.shared.queues);
                    !queues.incoming.is_empty() || queues.error.is_some()
                }
                Location::Closed => true,
            }
    }

    /// The bytes that wait for the socket, including those that a subtask is encrypting.
    pub fn get_queued_bytes(&self) -> usize {
        match &self.location {
            Location::Owner(link) => link.queued_bytes(),
            Location::Subtask(task) => task.count_queued_bytes(&lock_mutex(&task.shared.queues)),
            Location::Closed => 0,
        }
    }

    /// Whether at least `limit_bytes` wait for the socket. The owner then gets a turn when some are sent.
    pub fn has_queued_bytes(&self, limit_bytes: usize) -> bool {
        match &self.location {
            Location::Owner(link) => link.queued_bytes() >= limit_bytes,
            Location::Subtask(task) => {
                let mut queues = lock_mutex(&task.shared.queues);
                let queued_bytes = task.count_queued_bytes(&queues);
                queues.is_owner_blocked |= queued_bytes >= limit_bytes;
                queued_bytes >= limit_bytes && queues.error.is_none()
            }
            Location::Closed => false,
        }
    }

    /// Makes at most one bounded read, or takes the bounded input of the subtask.
    pub fn receive(&mut self) -> Result<(), LinkError> {
        match &mut self.location {
            _ if !self.incoming.is_empty() => {}
            Location::Owner(link) => _ = link.receive()?,
            Location::Subtask(task) => {
                let mut queues = lock_mutex(&task.shared.queues);
                std::mem::swap(&mut self.incoming, &mut queues.incoming);
                queues.received_bytes = 0;
                let is_task_blocked = std::mem::take(&mut queues.is_task_blocked);
                self.error = queues.error.take();
                drop(queues);
                if self.error.is_some() {
                    self.location = Location::Closed;
                } else if is_task_blocked {
                    task.context.get_waker().wake_by_ref();
                }
            }
            Location::Closed => {}
        }
        Ok(())
    }

    /// Returns the next frame, or an error of the subtask after the frames that preceded it.
    pub fn poll_frame(&mut self) -> Result<Option<Frame<R>>, LinkError> {
        match (self.incoming.pop_front(), &mut self.location) {
            (None, Location::Owner(link)) => link.poll_frame(),
            (None, Location::Closed) => self.error.take().map_or(Ok(None), Err),
            (frame, _) => Ok(frame),
        }
    }

    pub fn queue_frame(&mut self, mut frame: Frame<S>) {
        match &mut self.location {
            Location::Owner(link) => link.queue_frame(frame),
            Location::Subtask(task) => {
                frame.message.visit_data(|data| task.outgoing_bytes += data.bytes.len());
                task.outgoing.push(frame);
            }
            Location::Closed => {}
        }
    }

    /// Sends the queued frames until the socket is full, or passes them to the subtask.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        while self.send_batch()? {}
        Ok(())
    }

    /// As `flush`, with at most one bounded write. The owner must yield if it returns true.
    pub fn send_batch(&mut self) -> Result<bool, LinkError> {
        match &mut self.location {
            Location::Owner(link) => return link.send_batch(),
            Location::Subtask(task) if !task.outgoing.is_empty() => {
                let mut queues = lock_mutex(&task.shared.queues);
                queues.outgoing.append(&mut task.outgoing);
                queues.outgoing_bytes += std::mem::take(&mut task.outgoing_bytes);
                drop(queues);
                task.context.get_waker().wake_by_ref();
            }
            Location::Subtask(_) | Location::Closed => {}
        }
        Ok(false)
    }
}

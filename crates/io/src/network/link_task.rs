//! A subtask that encodes, encrypts, sends, receives, decrypts and decodes the frames of one link.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::{Duration, Instant};

use pipevol_protocol::{Frame, Message};

use super::{Link, LinkError};
use crate::{Context, Task, Turn, lock_mutex};

/// The task does not read while it has received this much since its owner last took the frames.
const MAX_RECEIVED_BYTES: usize = 1 << 20;

/// Further work on each received message, while its bytes are in the cache of the subtask's CPU.
pub type MessageHook<R> = Arc<dyn Fn(&mut R) + Send + Sync>;

/// `S` is the message that the owner sends, and `R` the one that it receives.
pub(super) struct SharedLink<S, R> {
    /// Locked for each whole turn of the task, so whoever takes it finds every frame in `queues`.
    pub link: Mutex<Option<Link>>,
    pub queues: Mutex<Queues<S, R>>,
}

pub(super) struct Queues<S, R> {
    pub outgoing: Vec<Frame<S>>,
    /// The block data in `outgoing`.
    pub outgoing_bytes: usize,
    /// What the task has taken from `outgoing`, and not sent.
    pub unsent_bytes: usize,
    /// The owner needs a turn when `unsent_bytes` falls.
    pub is_owner_blocked: bool,
    pub incoming: VecDeque<Frame<R>>,
    pub received_bytes: usize,
    /// The task needs a turn when `received_bytes` is reset.
    pub is_task_blocked: bool,
    /// It follows the frames in `incoming`.
    pub error: Option<LinkError>,
    pub has_had_turn: bool,
    /// The time in the task's transfers, since the owner last took it.
    pub busy_duration: Duration,
}

impl<S, R> Default for Queues<S, R> {
    fn default() -> Self {
        Self {
            outgoing: Vec::new(),
            outgoing_bytes: 0,
            unsent_bytes: 0,
            is_owner_blocked: false,
            incoming: VecDeque::new(),
            received_bytes: 0,
            is_task_blocked: false,
            error: None,
            has_had_turn: false,
            busy_duration: Duration::ZERO,
        }
    }
}

/// It ends after an error, or once the owner has taken the link.
pub(super) struct LinkTask<S, R> {
    shared: Arc<SharedLink<S, R>>,
    owner: Waker,
    hook: Option<MessageHook<R>>,
    outgoing: Vec<Frame<S>>,
    incoming: VecDeque<Frame<R>>,
}

impl<S: Message + Send + 'static, R: Message + Send + 'static> LinkTask<S, R> {
    pub fn new(
        shared: Arc<SharedLink<S, R>>,
        owner: &Context,
        hook: Option<MessageHook<R>>,
    ) -> Self {
        let owner = owner.get_waker().clone();
        Self { shared, owner, hook, outgoing: Vec::new(), incoming: VecDeque::new() }
    }

    /// Makes at most one bounded write and one bounded read. Returns the length of the read.
    fn transfer_frames(&mut self, link: &mut Link, may_receive: bool) -> Result<usize, LinkError> {
        self.outgoing.drain(..).for_each(|frame| link.queue_frame(frame));
        // A peer that refuses a link closes it, so its last frame must be read although the send fails.
        let send_result = link.send_batch();
        let received_bytes = if may_receive { link.receive()? } else { 0 };
        while let Some(mut frame) = link.poll_frame()? {
            self.hook.iter().for_each(|hook| hook(&mut frame.message));
            self.incoming.push_back(frame);
        }
        send_result.map(|_| received_bytes)
    }
}

impl<S: Message + Send + 'static, R: Message + Send + 'static> Task for LinkTask<S, R> {
    type Message = ();

    fn handle_message(&mut self, _now: Instant, (): ()) {}

    fn run_turn(&mut self) -> Turn {
        let shared = self.shared.clone();
        let mut link = lock_mutex(&shared.link);
        let Some(link) = link.as_mut() else { return Turn::Exit };

        let mut queues = lock_mutex(&shared.queues);
        std::mem::swap(&mut queues.outgoing, &mut self.outgoing);
        queues.unsent_bytes += std::mem::take(&mut queues.outgoing_bytes);
        let may_receive = queues.received_bytes < MAX_RECEIVED_BYTES;
        (queues.is_task_blocked, queues.has_had_turn) = (!may_receive, true);
        drop(queues);

        let started_at = Instant::now();
        let result = self.transfer_frames(link, may_receive);
        let busy_duration = started_at.elapsed();

        let mut queues = lock_mutex(&shared.queues);
        queues.busy_duration += busy_duration;
        let previous_bytes = std::mem::replace(&mut queues.unsent_bytes, link.queued_bytes());
        let is_unblocked =
            queues.unsent_bytes < previous_bytes && std::mem::take(&mut queues.is_owner_blocked);
        let needs_owner = is_unblocked || !self.incoming.is_empty() || result.is_err();
        queues.incoming.append(&mut self.incoming);
        // The start of a frame does not wake the owner, which is the only one to reset the count.
        if !queues.incoming.is_empty() {
            queues.received_bytes += result.as_ref().unwrap_or(&0);
        }
        queues.error = result.err();
        let turn = match queues.error {
            Some(_) => Turn::Exit,
            None if link.can_send() || (may_receive && link.is_readable()) => Turn::Yield,
            None => Turn::Wait(None),
        };
        drop(queues);
        if needs_owner {
            self.owner.wake_by_ref();
        }
        turn
    }
}

/// A panic, or a failure to poll the socket, can lose frames. The link must not continue after that.
impl<S, R> Drop for LinkTask<S, R> {
    fn drop(&mut self) {
        if lock_mutex(&self.shared.link).is_some() {
            let create_error = || io::Error::other("the task of the link has ended").into();
            lock_mutex(&self.shared.queues).error.get_or_insert_with(create_error);
            self.owner.wake_by_ref();
        }
    }
}

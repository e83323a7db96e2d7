//! The data path of a replica: moves frames and disk requests in and out of one `ReplicaShard`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_io::{
    Context, DiskQueue, Link, LinkError, LinkStream, MessageHook, OffloadPolicy, Task, Turn,
    lock_mutex,
};
use pipevol_protocol::{
    DiskId, Epoch, Frame, JoinRequest, Message, Request, Response, ShardKey, StageScope,
    StoreRequest, StoreSummary,
};
use pipevol_replication::channels::ChannelError;
use pipevol_replication::{
    LinkId, ReceivedRequest, ReplicaAction, ReplicaShard, ReplicaShardConfig,
};
use tokio::sync::mpsc;

use super::copy_connections::{CopyConnections, SourceDialer};
use super::disk_monitor::DiskMonitor;
use super::witness_directory::SharedWitness;
use crate::link_connections::{ChannelPermit, LinkConnections, LinkFailure};
use crate::link_timer::LinkTimer;

const MAX_FRAMES_PER_TURN: usize = 128;
/// Above what one read returns. A link's subtask can have received several times as many.
const MAX_BLOCKS_PER_TURN: u64 = 96;
/// On tmpfs every request completes at once, so background work could otherwise prolong one turn.
const MAX_DISK_ROUNDS_PER_TURN: usize = 2;
/// A link is not read while this much waits for its peer.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// For this long after a write, a completed writeback waits for the turn of the next one.
const WRITEBACK_DEFERRAL: Duration = Duration::from_millis(4);
/// A store that takes 0.6 cores alone takes 0.9 to 1 with its subtasks. See `journal/cpu-time.md`.
const OFFLOAD_STOP_LOAD: f32 = 1.05;
/// How long a closed link may take to send its last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A store sends one summary for each commit. It is absent if the store did not open.
pub(super) type SummarySender = mpsc::UnboundedSender<(DiskId, ShardKey, Option<StoreSummary>)>;

pub(super) enum ShardMessage {
    /// A new link with its `Open` frame.
    AddLink(LinkStream, Box<Frame<Request>>),
    AddChannel(Box<JoiningChannel>),
    /// A copy link from the replica node of this name.
    AddReader(LinkStream, String),
    /// Read the disk's free space and injected faults again.
    Refresh,
    Inspect,
    CloseLinks,
    AnnounceStop,
    Stop,
}

/// A new connection whose first frame is a `JoinChannel`.
pub(super) struct JoiningChannel {
    pub stream: LinkStream,
    pub epoch: Epoch,
    pub request: JoinRequest,
    pub permit: ChannelPermit,
}

pub(super) struct ShardTask {
    key: ShardKey,
    shard: ReplicaShard,
    links: BTreeMap<LinkId, LinkEntry>,
    last_link_id: LinkId,
    copy_connections: CopyConnections,
    witness: SharedWitness,
    disk_queue: DiskQueue,
    offload_policy: OffloadPolicy,
    /// Copies the blocks of a request to the staging ring.
    staging_hook: Option<MessageHook<ReceivedRequest>>,
    monitor: Arc<DiskMonitor>,
    summaries: SummarySender,
    context: Context,
}

struct LinkEntry {
    link: LinkConnections<Response, ReceivedRequest>,
    timer: LinkTimer,
    last_write_at: Option<Instant>,
    /// Set once the shard has closed the link.
    close_deadline: Option<Instant>,
}

impl LinkEntry {
    fn has_input(&self) -> bool {
        self.link.is_readable()
            && self.close_deadline.is_none()
            && !self.link.has_queued_bytes(MAX_QUEUED_BYTES)
    }

    fn deliver_frames(
        &mut self,
        id: LinkId,
        shard: &mut ReplicaShard,
        mut allow_polling: impl FnMut(),
    ) -> Result<(), LinkFailure> {
        self.link.receive();
        let now = Instant::now();
        let (mut frame_count, mut block_count) = (0, 0);
        while frame_count < MAX_FRAMES_PER_TURN && block_count < MAX_BLOCKS_PER_TURN {
            let Some(mut frame) = self.link.poll_frame()? else { return Ok(()) };
            frame_count += 1;
            frame.message.visit_data(|data| block_count += data.block_count());
            self.timer.record_request(now, frame.epoch, frame.message.get_request());
            match frame.message.get_request() {
                // The link's grant covers only the epoch of its first frame.
                Request::Open(_) => {
                    let error = io::Error::other("the controller sent a second Open");
                    return Err(LinkFailure::Connection(error.into()));
                }
                Request::AllowPolling => allow_polling(),
                Request::Store(StoreRequest::Mutate { .. }) => {
                    self.last_write_at = Some(now);
                    shard.handle_verified_request(now, id, frame);
                }
                _ => shard.handle_verified_request(now, id, frame),
            }
        }
        Ok(())
    }
}

impl ShardTask {
    /// `guard` is dropped once the task has ended and none of its disk requests is running.
    pub fn new(
        context: &Context,
        config: ReplicaShardConfig,
        monitor: Arc<DiskMonitor>,
        witness: SharedWitness,
        summaries: SummarySender,
        dialer: SourceDialer,
        guard: impl Send + Sync + 'static,
    ) -> io::Result<Self> {
        let staging_hook = (config.staging_ring.clone()).map(|ring| {
            Arc::new(move |request: &mut ReceivedRequest| request.copy_blocks(&ring)) as _
        });
        Ok(Self {
            staging_hook,
            disk_queue: DiskQueue::new(context, monitor.directory.disk.clone(), config.key, guard)?,
            offload_policy: OffloadPolicy::new(Instant::now()).with_stop_load(OFFLOAD_STOP_LOAD),
            key: config.key,
            copy_connections: CopyConnections::new(context, dialer, config.key),
            shard: ReplicaShard::new(config),
            summaries,
            links: BTreeMap::new(),
            last_link_id: LinkId::default(),
            witness,
            monitor,
            context: context.clone(),
        })
    }

    fn add_link(&mut self, now: Instant, stream: LinkStream, frame: Frame<Request>) {
        let link = match Link::new(&self.context, stream) {
            Ok(link) => {
                LinkConnections::new(&self.context, link).with_hook(self.staging_hook.clone())
            }
            Err(error) => return tracing::warn!(%error, "cannot register a link"),
        };
        self.last_link_id = self.last_link_id.successor();
        let scope = StageScope::for_replica(self.key.volume, self.monitor.directory.id);
        let timer = LinkTimer::for_replica(&self.context, scope);
        let entry = LinkEntry { link, timer, last_write_at: None, close_deadline: None };
        self.links.insert(self.last_link_id, entry);
        self.shard.handle_space_change(now);
        self.shard.handle_request(now, self.last_link_id, frame);
    }

    fn add_channel(&mut self, JoiningChannel { stream, epoch, request, permit }: JoiningChannel) {
        let id = self.shard.find_channel_link(epoch, &request);
        let Some(entry) = id.and_then(|id| self.links.get_mut(&id)) else { return };
        match Link::new(&self.context, stream) {
            Ok(channel) => entry.link.accept_channel(permit, channel),
            Err(error) => tracing::warn!(%error, "cannot register a channel"),
        }
    }

    fn update_subtasks(&mut self, now: Instant) {
        let Some(is_saturated) = self.offload_policy.poll_decision(now, &self.context) else {
            return;
        };
        let mut is_offloaded = self.copy_connections.set_offloaded(is_saturated);
        for entry in self.links.values_mut().filter(|entry| entry.close_deadline.is_none()) {
            is_offloaded |= entry.link.set_offloaded(is_saturated);
        }
        self.disk_queue.set_offloaded(&self.context, is_offloaded);
    }

    fn receive_requests(&mut self) {
        let mut allow_polling = || {
            self.context.allow_polling();
            self.disk_queue.allow_polling();
        };
        self.links.retain(|id, entry| {
            !entry.has_input() || {
                let result = entry.deliver_frames(*id, &mut self.shard, &mut allow_polling);
                check_link_result(&mut self.shard, *id, result)
            }
        });
    }

    fn execute_actions(&mut self, now: Instant) {
        let mut written_bytes = 0;
        while let Some(action) = self.shard.poll_action(now) {
            match action {
                ReplicaAction::Disk(request) => {
                    written_bytes += request.operation.count_written_bytes();
                    self.disk_queue.submit_request(now, request);
                }
                ReplicaAction::RecordWitness(position) => {
                    lock_mutex(&self.witness).store_witness(position);
                }
                ReplicaAction::PublishSummary(summary) => {
                    let _ =
                        self.summaries.send((self.monitor.directory.id, self.key, summary.ok()));
                }
                ReplicaAction::Copy(action) => self.copy_connections.execute_action(action),
                ReplicaAction::Send { link, frame } => self.queue_response(link, frame),
                ReplicaAction::Close { link } => {
                    if let Some(entry) = self.links.get_mut(&link) {
                        entry.close_deadline = Some(now + CLOSE_TIMEOUT);
                        entry.link.start_closing();
                    }
                }
            }
        }
        if written_bytes > 0 {
            self.monitor.record_written_bytes(written_bytes);
        }
    }

    fn queue_response(&mut self, link: LinkId, frame: Frame<Response>) {
        if matches!(frame.message, Response::Opened(_)) {
            // The store may be new to the inventory.
            self.monitor.request_measurement();
        }
        if let Some(entry) = self.links.get_mut(&link) {
            entry.timer.record_response(&frame);
            entry.link.queue_frame(frame);
        }
    }

    fn send_responses(&mut self, now: Instant) {
        self.links.retain(|_, LinkEntry { link, close_deadline, .. }| {
            link.flush();
            close_deadline.is_none_or(|deadline| now < deadline && link.has_queued_bytes(1))
        });
    }

    fn advance_shard(&mut self, now: Instant) {
        self.disk_queue.handle_timeout(now);
        self.execute_actions(now);
        for _ in 0..MAX_DISK_ROUNDS_PER_TURN {
            if !self.disk_queue.has_completions() {
                break;
            }
            for (id, result) in self.disk_queue.drain_completions() {
                self.shard.handle_disk_completion(now, id, result);
            }
            self.execute_actions(now);
        }
        self.send_responses(now);
        self.copy_connections.send_frames();
        self.disk_queue.defer_writeback(self.find_writeback_deadline(now));
        self.disk_queue.finish_turn();
    }

    /// Returns `None` if a response may be waiting for the writeback, or if no further write is expected.
    fn find_writeback_deadline(&self, now: Instant) -> Option<Instant> {
        let LinkEntry { timer, last_write_at, .. } = self.links.values().next_back()?;
        let is_awaited = timer.has_unanswered_write()
            || (timer.has_unanswered_sync() && !self.disk_queue.has_running_commit());
        Some((*last_write_at)? + WRITEBACK_DEFERRAL)
            .filter(|deadline| now < *deadline && !is_awaited)
    }

    fn schedule_next_turn(&self, now: Instant) -> Turn {
        if self.shard.is_stopped() {
            return Turn::Exit;
        }
        if self.disk_queue.has_completions()
            || self.links.values().any(LinkEntry::has_input)
            || self.copy_connections.needs_turn()
        {
            return Turn::Yield;
        }
        let close_deadlines = self.links.values().map(|entry| entry.close_deadline);
        let deadlines = [
            self.shard.poll_timeout(),
            self.disk_queue.poll_timeout(now),
            self.offload_policy.poll_timeout(),
        ];
        Turn::Wait(close_deadlines.chain(deadlines).flatten().min())
    }
}

/// Returns whether the link is still usable, and tells `shard` if it is not.
fn check_link_result(
    shard: &mut ReplicaShard,
    id: LinkId,
    result: Result<(), LinkFailure>,
) -> bool {
    match result {
        Ok(()) => return true,
        Err(
            error @ (LinkFailure::Connection(LinkError::Io(_))
            | LinkFailure::Channels(ChannelError::Closed(_))),
        ) => tracing::debug!(%error, "a link was closed"),
        Err(error) => tracing::warn!(%error, "closing a link"),
    }
    shard.handle_link_closed(id);
    false
}

impl Task for ShardTask {
    type Message = ShardMessage;

    fn handle_message(&mut self, now: Instant, message: ShardMessage) {
        match message {
            ShardMessage::AddLink(stream, frame) => self.add_link(now, stream, *frame),
            ShardMessage::AddChannel(channel) => self.add_channel(*channel),
            ShardMessage::AddReader(stream, node) => {
                self.copy_connections.add_reader(&mut self.shard, stream, &node)
            }
            ShardMessage::Refresh => self.shard.handle_space_change(now),
            ShardMessage::Inspect => self.shard.inspect_store(now),
            ShardMessage::CloseLinks => {
                std::mem::take(&mut self.links)
                    .into_keys()
                    .for_each(|id| self.shard.handle_link_closed(id));
            }
            ShardMessage::AnnounceStop => self.shard.announce_stop(now),
            ShardMessage::Stop => self.shard.stop(now),
        }
    }

    fn run_turn(&mut self) -> Turn {
        self.update_subtasks(Instant::now());
        self.receive_requests();
        let now = Instant::now();
        self.copy_connections.receive_frames(now, &mut self.shard);
        self.advance_shard(now);
        // The responses have left, so they wait for no slice of background work.
        let now = Instant::now();
        let is_timeout_due = self.shard.poll_timeout().is_some_and(|deadline| deadline <= now);
        if is_timeout_due {
            self.shard.handle_timeout(now);
        }
        if is_timeout_due || self.disk_queue.has_completions() {
            self.advance_shard(now);
        }
        self.schedule_next_turn(now)
    }
}

//! What a shard knows about one replica.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    DiskId, Progress, ProtocolVersion, ReplicaLatencies, Round, Sequence, ShardState,
    SpaceShortage, View,
};

use super::confirmation::LinkRounds;
use super::excess_latency::ExcessLatency;
use super::failure_detector::{FailureDetector, WaitKind, Waits};
use super::learner::Learner;
use super::read_window::ReadWindow;
use crate::copy_budget::Resource;
use crate::exchange::{AttemptId, Failure, LinkId};
use crate::timing::{
    COPY_PING_DELAY_FACTOR, COPY_PING_INTERVAL, DEAD_TIMEOUT, MIN_REDIAL_INTERVAL, SLOW_TIMEOUT,
};

/// A replica passes through these roles in order. Only one that has been slow is a learner, also after being a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// Opened, and sent no mutations.
    Candidate,
    /// Receives mutations during its rebuild, and counts for nothing.
    Target,
    /// Has a prefix of the mutations, receives the others, and counts for nothing. See [`super::learner`].
    Learner,
    /// Required for acknowledgements and reads, and not yet flushed.
    Promoting,
    /// Its join may have been committed, so only the volume controller can drop it.
    Joining,
    /// In the committed healthy set. Only members serve reads.
    Member,
}

pub(super) struct Peer {
    pub disk: DiskId,
    /// The name of its node.
    pub node: String,
    pub address: SocketAddr,
    pub attempt: AttemptId,
    pub role: Role,
    pub link: Option<LinkState>,
    /// Present in [`Role::Learner`].
    pub learner: Option<Learner>,
    /// The state that a candidate opened with.
    pub opened_state: Option<ShardState>,
    /// The last sequence that was sent on any closed link.
    pub sent: Sequence,
    pub held: Sequence,
    pub durable: Sequence,
    pub is_full: bool,
    pub shortage: SpaceShortage,
    /// Since when `shortage` is [`SpaceShortage::BlockedChange`].
    pub blocked_since: Option<Instant>,
    pub lacks_log_space: bool,
    pub lacks_repair_space: bool,
    pub has_deferred_repair: bool,
    /// See [`pipevol_protocol::LoadReport::has_disk_backlog`].
    pub has_disk_backlog: bool,
    /// See [`Progress::has_slow_writeback`].
    pub has_slow_writeback: bool,
    pub used_bytes: u64,
    pub shared_bytes: u64,
    pub latencies: ReplicaLatencies,
    /// The latest round that it has answered.
    pub confirmed_round: Round,
    pub damage_count: u64,
    /// See [`crate::exchange::Command::PermitLostMarks`].
    pub permits_lost_marks: bool,
    pub suspicion: Option<Suspicion>,
    pub detector: FailureDetector,
    pub redial_at: Instant,
    pub redial_interval: Duration,
}

/// A failure of a replica that the shard cannot drop by itself.
pub(super) struct Suspicion {
    pub failure: Failure,
    pub since: Instant,
    pub reported_at: Option<Instant>,
}

/// The state of one connection.
pub(super) struct LinkState {
    /// Names it within the shard. See [`super::replica_set::ReplicaSet::rename_link`].
    pub id: LinkId,
    /// The driver's name for it.
    pub connection: LinkId,
    pub dialed_at: Instant,
    pub is_open: bool,
    /// See [`pipevol_protocol::Response::Stopping`].
    pub is_stopping: bool,
    /// Send only what this version has. It is the oldest one until the link is open.
    pub version: ProtocolVersion,
    pub sent: Sequence,
    pub sync_requested: Sequence,
    /// The last sequence and the block count of each frame that the replica does not hold yet.
    pub unheld_frames: VecDeque<(Sequence, u64)>,
    pub unheld_block_count: u64,
    /// The blocks of the mutations that became held since the last check.
    pub written_block_count: u64,
    /// When the pending writes, and the pending sync, began or last made progress.
    pub write_progress_at: Instant,
    pub sync_progress_at: Instant,
    /// When writes last made progress while a ping was late, or while the device was slow.
    pub congested_progress_at: Option<Instant>,
    /// As of the last check.
    pub waits: Waits,
    pub latency: ExcessLatency,
    /// The sequence and the send time of the write, and of the sync, that is being timed.
    pub timed_write: Option<(Sequence, Instant)>,
    pub timed_sync: Option<(Sequence, Instant)>,
    pub rounds: LinkRounds,
    pub pending_ping: Option<Ping>,
    /// When the latest answered ping was sent.
    pub answered_ping_at: Instant,
    /// That ping had timed out. Its answer can precede what the replica has to report from its absence.
    pub has_late_answer: bool,
    /// The shortest time from a ping to its answer.
    pub min_round_trip: Option<Duration>,
    /// When the pending disk probe, and the latest answered one, were sent.
    pub pending_probe_at: Option<Instant>,
    pub answered_probe_at: Option<Instant>,
    pub read_window: ReadWindow,
    /// As the replica was last told.
    pub background_views: Vec<View>,
    /// The links of the targets that may read from the replica, as it was last told.
    pub copy_readers: Vec<LinkId>,
    /// When the reply to the oldest pending query was due, as of the last check.
    pub oldest_query_at: Option<Instant>,
    /// When the oldest pending query was last answered. Answers to later ones do not hide one that hangs.
    pub query_progress_at: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct Ping {
    pub sent_at: Instant,
    pub round: Round,
}

impl LinkState {
    pub fn new(id: LinkId, now: Instant) -> Self {
        Self {
            id,
            connection: id,
            dialed_at: now,
            is_open: false,
            is_stopping: false,
            version: ProtocolVersion::OLDEST,
            sent: Sequence(0),
            sync_requested: Sequence(0),
            unheld_frames: VecDeque::new(),
            unheld_block_count: 0,
            written_block_count: 0,
            write_progress_at: now,
            sync_progress_at: now,
            congested_progress_at: None,
            waits: Waits::default(),
            latency: ExcessLatency::new(now),
            timed_write: None,
            timed_sync: None,
            rounds: LinkRounds::default(),
            pending_ping: None,
            answered_ping_at: now,
            has_late_answer: false,
            min_round_trip: None,
            pending_probe_at: None,
            answered_probe_at: None,
            read_window: ReadWindow::default(),
            background_views: Vec::new(),
            copy_readers: Vec::new(),
            oldest_query_at: None,
            query_progress_at: now,
        }
    }

    pub fn get_copy_ping_interval(&self) -> Duration {
        let delay =
            self.latency.latencies.ping.saturating_sub(self.min_round_trip.unwrap_or_default());
        COPY_PING_INTERVAL.max(COPY_PING_DELAY_FACTOR * delay)
    }

    /// Returns whether the replica, whose `durable` position this is, had yet to be asked for `through`.
    pub fn record_sync_request(
        &mut self,
        now: Instant,
        through: Sequence,
        durable: Sequence,
    ) -> bool {
        let is_new = through > self.sync_requested.max(durable);
        if is_new {
            if self.sync_requested <= durable {
                self.sync_progress_at = now;
            }
            self.sync_requested = through;
            self.timed_sync.get_or_insert((through, now));
        }
        is_new
    }
}

impl Peer {
    pub fn new(
        disk: DiskId,
        node: String,
        address: SocketAddr,
        attempt: AttemptId,
        now: Instant,
    ) -> Self {
        Self {
            disk,
            node,
            address,
            attempt,
            role: Role::Candidate,
            link: None,
            learner: None,
            opened_state: None,
            sent: Sequence(0),
            held: Sequence(0),
            durable: Sequence(0),
            is_full: false,
            shortage: SpaceShortage::None,
            blocked_since: None,
            lacks_log_space: false,
            lacks_repair_space: false,
            has_deferred_repair: false,
            has_disk_backlog: false,
            has_slow_writeback: false,
            used_bytes: 0,
            shared_bytes: 0,
            latencies: ReplicaLatencies::default(),
            confirmed_round: Round(0),
            damage_count: 0,
            permits_lost_marks: false,
            suspicion: None,
            detector: FailureDetector::default(),
            redial_at: now,
            redial_interval: MIN_REDIAL_INTERVAL,
        }
    }

    /// Whether writes, flushes and reads need this replica.
    pub fn is_required(&self) -> bool {
        self.role >= Role::Promoting
    }

    /// What a transfer to or from this replica is charged to.
    pub fn list_resources(&self) -> [Resource; 2] {
        [Resource::Link(self.address), Resource::Disk(self.disk)]
    }

    pub fn get_open_link(&self) -> Option<&LinkState> {
        self.link.as_ref().filter(|link| link.is_open)
    }

    /// The link of a replica that may serve reads.
    pub fn get_member_link(&self) -> Option<&LinkState> {
        self.get_open_link().filter(|_| self.role == Role::Member)
    }

    pub fn is_waiting_for_space(&self) -> bool {
        self.shortage >= SpaceShortage::BlockedRequest
    }

    pub fn has_stalled_disk(&self) -> bool {
        // A ping to a paused process can be somewhat younger than its oldest request.
        let answers_pings =
            |link: &LinkState| link.waits.get_duration(WaitKind::Link) < DEAD_TIMEOUT / 2;
        self.suspicion.as_ref().is_some_and(|suspicion| suspicion.failure == Failure::Unresponsive)
            && self.get_open_link().is_some_and(answers_pings)
    }

    /// `progress` must hold only positions of the current epoch, or zero sequences.
    pub fn record_progress(&mut self, now: Instant, progress: Progress) {
        let Some(link) = &mut self.link else { return };
        if progress.held.sequence > self.held {
            link.write_progress_at = now;
            let is_ping_late =
                link.pending_ping.is_some_and(|ping| ping.sent_at + SLOW_TIMEOUT <= now);
            if is_ping_late || progress.has_slow_writeback {
                link.congested_progress_at = Some(now);
            }
        }
        if progress.durable.sequence > self.durable {
            link.sync_progress_at = now;
        }
        (self.held, self.durable) = (progress.held.sequence, progress.durable.sequence);
        (self.is_full, self.used_bytes) = (progress.space.is_full, progress.space.used_bytes);
        self.shared_bytes = progress.space.shared_bytes;
        (self.shortage, self.lacks_log_space) =
            (progress.space.shortage, progress.space.lacks_log_space);
        self.lacks_repair_space = progress.space.lacks_repair_space;
        self.blocked_since = (self.shortage == SpaceShortage::BlockedChange)
            .then(|| self.blocked_since.unwrap_or(now));
        self.damage_count = progress.damage_count;
        self.has_slow_writeback = progress.has_slow_writeback;
        if let Some((_, sent_at)) = link.timed_write.take_if(|(last, _)| *last <= self.held) {
            self.latencies.write.record_sample(now - sent_at);
            link.latency.record_write(now - sent_at);
        }
        if let Some((_, sent_at)) = link.timed_sync.take_if(|(last, _)| *last <= self.durable) {
            self.latencies.sync.record_sample(now - sent_at);
            link.latency.latencies.sync = now - sent_at;
        }
        while let Some((_, count)) = link.unheld_frames.pop_front_if(|(last, _)| *last <= self.held)
        {
            link.unheld_block_count -= count;
            link.written_block_count += count;
        }
    }

    pub fn record_failure(&mut self, now: Instant, failure: Failure) {
        match &mut self.suspicion {
            Some(suspicion) => suspicion.failure = failure,
            None => self.suspicion = Some(Suspicion { failure, since: now, reported_at: None }),
        }
    }
}

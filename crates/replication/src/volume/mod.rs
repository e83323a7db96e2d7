//! The owner of a volume's epoch and healthy set. It directs the shards, and is off the data path.
//!
//! Each input updates the state and then calls `advance`, which derives the next step from the
//! state alone.

mod attempt;
mod committer;
mod healthy_set;
mod intents;
mod queries;
mod selection;
mod status;
mod takeover;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_protocol::{
    CommitOutcome, CommitRequest, DiskId, Epoch, Membership, OwnerId, Position, ReplicaSpec,
    SetVersion, ShardIndex, SnapshotId, VerifyReport, VolumeEvent, VolumeEventKind, VolumeSpec,
};
pub use queries::VerifyError;

use self::attempt::ReplicaTracker;
use self::committer::{Committer, Settlement};
use self::intents::RunningIntent;
use self::queries::Aggregates;
use self::selection::SelectionError;
use self::takeover::Reconciliation;
use crate::exchange::{AttemptId, Command, Report, ShardCommand, ShardReport, ShardStatus};
use crate::striping::{BLOCK_BYTES, Striping};
use crate::timing::MIN_REDIAL_INTERVAL;

/// How long a stopping controller waits for its last sync and its last commit.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum VolumeAction {
    Command {
        shard: ShardIndex,
        command: ShardCommand,
    },
    /// Answer exactly once, through [`VolumeController::handle_commit_result`].
    Commit(CommitRequest),
    Event(VolumeEvent),
    Verified {
        id: u64,
        result: Result<VerifyReport, VerifyError>,
    },
    /// For each snapshot, the bytes that only it holds on one replica.
    Usage {
        id: u64,
        snapshots: Vec<(SnapshotId, u64)>,
    },
    /// The last action. Deliver the preceding commands, then drop the shards and their clients.
    Stopped,
}

enum Phase {
    Acquiring { start_at: Instant },
    Fencing { started_at: Instant, error: Option<SelectionError> },
    Reconciling(Reconciliation),
    Serving,
    Stopping { deadline: Instant, report_count: u16 },
    Stopped,
}

pub struct VolumeController {
    spec: VolumeSpec,
    phase: Phase,
    committer: Committer,
    last_proposal_at: Instant,
    /// The manager's copy of the membership is delayed or was restored. A commit brings it up to date.
    may_have_old_record: bool,
    /// The shards hold state that is valid only while no other owner has intervened.
    has_served: bool,
    /// A salvage has selected its members, so it continues even if a new leader does not know of it.
    is_salvaging: bool,
    has_full_member: bool,
    /// The highest epoch that a replica has seen and the metadata store has not.
    unexplained_fence: Option<Epoch>,
    /// A stored version below this one shows that the metadata store was rolled back.
    known_set_version: SetVersion,
    /// For each shard, the members that the current takeover failed to copy from.
    unreadable_sources: BTreeMap<ShardIndex, Vec<DiskId>>,
    /// Committed with the next epoch, so that a rollback stays detected if this process restarts.
    uncommitted_watermarks: Option<Vec<Position>>,
    trackers: BTreeMap<DiskId, ReplicaTracker>,
    last_attempt: AttemptId,
    shard_statuses: Vec<ShardStatus>,
    intent: Option<RunningIntent>,
    verifications: Aggregates<VerifyReport>,
    usage_queries: Aggregates<BTreeMap<SnapshotId, u64>>,
    damage_event_times: BTreeMap<VolumeEventKind, Instant>,
    has_reported_outage: bool,
    wake_time: Option<Instant>,
    actions: VecDeque<VolumeAction>,
}

impl VolumeController {
    /// `owner` must be random. `membership` may be out of date. `known_set_version` is one that this
    /// node has seen committed, possibly before it restarted.
    pub fn new(
        owner: OwnerId,
        spec: VolumeSpec,
        membership: Membership,
        known_set_version: SetVersion,
        now: Instant,
    ) -> Self {
        let mut controller = Self {
            phase: Phase::Acquiring { start_at: now },
            committer: Committer::new(spec.id, owner, membership),
            last_proposal_at: now,
            may_have_old_record: false,
            has_served: false,
            is_salvaging: false,
            has_full_member: false,
            unexplained_fence: None,
            known_set_version,
            unreadable_sources: BTreeMap::new(),
            uncommitted_watermarks: None,
            trackers: BTreeMap::new(),
            last_attempt: AttemptId(0),
            shard_statuses: vec![ShardStatus::default(); spec.shard_count.into()],
            intent: None,
            verifications: BTreeMap::new(),
            usage_queries: BTreeMap::new(),
            damage_event_times: BTreeMap::new(),
            has_reported_outage: false,
            wake_time: None,
            actions: VecDeque::new(),
            spec,
        };
        controller.advance(now);
        controller
    }

    pub fn handle_spec(&mut self, now: Instant, mut spec: VolumeSpec) {
        for &ReplicaSpec { disk, address, .. } in &spec.replicas {
            if self.find_replica(disk).is_some_and(|old| old.address != address) {
                self.broadcast_command(Command::SetAddress { disk, address });
                self.redial_replica(disk);
            }
        }
        if spec.salvage_count > self.spec.salvage_count
            && matches!(self.phase, Phase::Fencing { .. })
        {
            // The operator may have started replicas since their last attempts failed.
            self.restart_takeover(now);
        }
        if self.is_salvaging {
            spec.salvage_count = spec.salvage_count.max(self.spec.salvage_count);
        }
        self.spec = spec;
        self.advance(now);
    }

    /// Compares the manager's copy of the membership, which may be delayed, with this one.
    pub fn handle_recorded_membership(&mut self, now: Instant, recorded: &Membership) {
        let own = &self.committer.membership;
        self.may_have_old_record = recorded.revision < own.revision || recorded.is_restored;
        if self.has_served && recorded.owner != own.owner && recorded.epoch > own.epoch {
            self.relinquish_volume();
        }
        self.advance(now);
    }

    /// `None` means that the request failed or timed out, so its effect is unknown.
    pub fn handle_commit_result(&mut self, now: Instant, result: Option<CommitOutcome>) {
        match self.committer.handle_result(now, result) {
            None => self.remove_unplaced_members(),
            Some(_) if matches!(self.phase, Phase::Stopped) => {}
            Some(Settlement::Advanced { previous }) => {
                self.clear_completed_intent();
                self.apply_membership(now, &previous);
                if self.committer.membership.epoch > previous.epoch {
                    self.begin_epoch(now);
                }
            }
            Some(Settlement::Conflict) if !self.has_served => {
                self.unexplained_fence.take_if(|fence| *fence <= self.committer.membership.epoch);
                self.restart_takeover(now + MIN_REDIAL_INTERVAL);
            }
            Some(Settlement::Conflict | Settlement::NotAssigned) => self.relinquish_volume(),
        }
        self.advance(now);
    }

    pub fn handle_report(&mut self, now: Instant, shard: ShardIndex, report: ShardReport) {
        if report.epoch != self.committer.membership.epoch {
            return;
        }
        let shard_count = self.spec.shard_count;
        match (*report.report, &mut self.phase, &mut self.intent) {
            (_, Phase::Acquiring { .. } | Phase::Stopped, _) => {}
            (Report::Status(status), ..) => self.shard_statuses[usize::from(shard.0)] = status,
            (Report::Stopped, Phase::Stopping { report_count, .. }, _) => *report_count += 1,
            (_, Phase::Stopping { .. }, _) => {}
            (Report::Attempt { disk, attempt, step }, ..) => {
                self.handle_attempt_step(now, shard, disk, attempt, step);
            }
            (Report::MemberFailed { disk, failure, responsive }, Phase::Serving, _) => {
                self.handle_member_failure(now, disk, failure, &responsive);
            }
            (Report::Reconciled { lost_write_count }, Phase::Reconciling(reconciliation), _) => {
                reconciliation.report_count += 1;
                reconciliation.lost_write_count += lost_write_count;
            }
            (Report::SourcesUnreadable(sources), Phase::Reconciling(_), _) => {
                self.handle_unreadable_sources(now, shard, sources);
            }
            (Report::CutSequenced, _, Some(intent)) => {
                intent.sequenced_count += 1;
                if intent.sequenced_count == shard_count {
                    self.broadcast_command(Command::ReleaseCut);
                }
            }
            (Report::IntentDurable, _, Some(intent)) => intent.durable_count += 1,
            (Report::Verified { id, summary }, ..) => self.handle_verified(shard, id, summary),
            (Report::Usage { id, snapshots }, ..) => self.handle_usage(id, snapshots),
            (Report::DamageFound(summary), ..) => self.handle_damage(now, shard, &summary),
            _ => {}
        }
        self.advance(now);
    }

    /// Syncs, records the watermarks and releases the leases, as far as that is quickly possible.
    pub fn stop(&mut self, now: Instant) {
        match self.phase {
            Phase::Serving => {
                self.broadcast_command(Command::Stop);
                self.phase = Phase::Stopping { deadline: now + STOP_TIMEOUT, report_count: 0 };
            }
            Phase::Stopping { .. } => {}
            _ => self.finish_stop(),
        }
        self.advance(now);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.advance(now);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.wake_time
    }

    pub fn poll_action(&mut self) -> Option<VolumeAction> {
        self.actions.pop_front()
    }

    fn advance(&mut self, now: Instant) {
        self.wake_time = None;
        match self.phase {
            Phase::Acquiring { start_at } => {
                if self.committer.is_idle() && self.check_deadline(now, start_at) {
                    self.acquire_epoch(now);
                }
            }
            Phase::Fencing { started_at, .. } => self.advance_fencing(now, started_at),
            Phase::Reconciling(_) => self.advance_reconciliation(now),
            Phase::Stopping { deadline, report_count } => {
                self.advance_stop(now, deadline, report_count)
            }
            Phase::Serving | Phase::Stopped => {}
        }
        match self.phase {
            Phase::Serving => {
                self.start_queued_queries();
                self.advance_serving(now);
            }
            Phase::Stopped => return self.fail_queries("the controller has stopped"),
            _ => {}
        }
        self.report_outage();
        self.actions.extend(self.committer.poll_request(now).map(VolumeAction::Commit));
        if let Some(retry_at) = self.committer.poll_timeout() {
            self.check_deadline(now, retry_at);
        }
    }

    /// Returns whether `deadline` has passed, and otherwise sets a timer for it.
    fn check_deadline(&mut self, now: Instant, deadline: Instant) -> bool {
        if now < deadline {
            self.wake_time = Some(self.wake_time.map_or(deadline, |time| time.min(deadline)));
        }
        deadline <= now
    }

    fn report_outage(&mut self) {
        let outage = self.describe_outage();
        let was_reported = std::mem::replace(&mut self.has_reported_outage, outage.is_some());
        if let Some(reason) = outage {
            self.fail_queries(&reason);
            if !was_reported {
                self.emit_event(VolumeEventKind::VolumeUnavailable, reason);
            }
        }
    }

    fn advance_stop(&mut self, now: Instant, deadline: Instant, report_count: u16) {
        let is_synced = report_count == self.spec.shard_count && self.committer.is_idle();
        if is_synced && self.committer.membership.watermarks != self.list_watermarks() {
            self.propose_change(now, |_| {});
        }
        let is_done = is_synced && self.committer.is_idle();
        if is_done || self.committer.is_failing() || self.check_deadline(now, deadline) {
            self.finish_stop();
        }
    }

    fn relinquish_volume(&mut self) {
        if self.has_served && !matches!(self.phase, Phase::Stopping { .. } | Phase::Stopped) {
            let message = "this controller has stopped serving, because the volume was deleted or attached elsewhere";
            self.emit_event(VolumeEventKind::OwnershipLost, message.to_owned());
        }
        self.finish_stop();
    }

    fn finish_stop(&mut self) {
        if !matches!(self.phase, Phase::Stopped) {
            self.suspend_shards();
            self.phase = Phase::Stopped;
            self.actions.push_back(VolumeAction::Stopped);
        }
    }

    fn suspend_shards(&mut self) {
        self.broadcast_command(Command::Suspend);
        self.fail_queries("its controller is restarting; try again");
        self.intent = None;
        self.shard_statuses.fill(ShardStatus::default());
        for tracker in self.trackers.values_mut() {
            (tracker.attempt, tracker.last_failure, tracker.retry_at) = (None, None, None);
        }
    }

    /// Proposes `update` together with the current watermarks.
    fn propose_change(&mut self, now: Instant, update: impl FnOnce(&mut Membership)) {
        let watermarks = self.list_watermarks();
        (self.last_proposal_at, self.may_have_old_record) = (now, false);
        self.committer.propose(now, |membership| {
            (membership.watermarks, membership.is_restored) = (watermarks, false);
            update(membership);
        });
    }

    fn list_watermarks(&self) -> Vec<Position> {
        self.shard_statuses.iter().map(|status| status.durable).collect()
    }

    fn find_replica(&self, disk: DiskId) -> Option<&ReplicaSpec> {
        self.spec.replicas.iter().find(|replica| replica.disk == disk)
    }

    fn get_striping(&self) -> Striping {
        Striping { shard_count: self.spec.shard_count }
    }

    fn count_shard_blocks(&self, shard: ShardIndex) -> u64 {
        self.get_striping().to_shard_offset(shard, self.spec.size_bytes) / BLOCK_BYTES
    }

    fn send_command(&mut self, shard: ShardIndex, command: Command) {
        self.actions.push_back(VolumeAction::Command { shard, command: ShardCommand(command) });
    }

    fn broadcast_command(&mut self, command: Command) {
        self.get_striping()
            .iter_shards()
            .for_each(|shard| self.send_command(shard, command.clone()));
    }

    fn emit_event(&mut self, kind: VolumeEventKind, message: String) {
        self.actions.push_back(VolumeAction::Event(VolumeEvent { kind, message }));
    }
}

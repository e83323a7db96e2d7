//! Opens a replica on every shard, and follows it until it is a serving member.

use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, Refusal, ReplicaSpec, ShardIndex, VolumeEventKind};

use super::{Phase, VolumeController};
use crate::exchange::{AttemptId, AttemptStep, Command, Failure, OpenedSummary};
use crate::timing::{MAX_REDIAL_INTERVAL, compute_retry_delay};

/// Each `-ing` stage ends when every shard has reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Opening,
    Opened,
    Rebuilding,
    Rebuilt,
    Promoting,
    Promoted,
}

pub(super) struct Attempt {
    id: AttemptId,
    pub stage: Stage,
    pub stage_started_at: Instant,
    report_count: u16,
    pub summaries: Vec<(ShardIndex, OpenedSummary)>,
    pub foreign_lease_expiry: Instant,
}

impl Attempt {
    pub fn enter_stage(&mut self, now: Instant, stage: Stage) {
        (self.stage, self.stage_started_at, self.report_count) = (stage, now, 0);
    }
}

#[derive(Default)]
pub(super) struct ReplicaTracker {
    pub attempt: Option<Attempt>,
    pub last_failure: Option<Failure>,
    pub failure_count: u32,
    pub retry_at: Option<Instant>,
    /// Evictions that followed soon after a join.
    pub flap_count: u32,
    /// Evictions for an unreadable index since the store was last discarded.
    pub index_failure_count: u32,
    pub joined_at: Option<Instant>,
}

impl VolumeController {
    pub(super) fn get_tracker(&mut self, disk: DiskId) -> &mut ReplicaTracker {
        self.trackers.entry(disk).or_default()
    }

    pub(super) fn get_attempt(&self, disk: DiskId) -> Option<&Attempt> {
        self.trackers.get(&disk)?.attempt.as_ref()
    }

    pub(super) fn open_replica_if_due(
        &mut self,
        now: Instant,
        replica: &ReplicaSpec,
        discards_damaged: bool,
    ) {
        let ReplicaSpec { disk, address, .. } = *replica;
        let retry_at = self.get_tracker(disk).retry_at.unwrap_or(now);
        if self.get_attempt(disk).is_some() || !self.check_deadline(now, retry_at) {
            return;
        }
        self.last_attempt = self.last_attempt.successor();
        let attempt = self.last_attempt;
        self.get_tracker(disk).attempt = Some(Attempt {
            id: attempt,
            stage: Stage::Opening,
            stage_started_at: now,
            report_count: 0,
            summaries: Vec::new(),
            foreign_lease_expiry: now,
        });
        self.broadcast_command(Command::Open { disk, address, attempt, discards_damaged });
    }

    /// Ends the backoff and any connection attempt of a replica whose address has changed.
    pub(super) fn redial_replica(&mut self, disk: DiskId) {
        if self.get_attempt(disk).is_some_and(|attempt| attempt.stage == Stage::Opening) {
            self.cancel_attempt(disk);
        }
        let is_fencing = matches!(self.phase, Phase::Fencing { .. });
        let tracker = self.get_tracker(disk);
        (tracker.retry_at, tracker.failure_count) = (None, 0);
        // A salvage waits for an answer from the new address.
        tracker.last_failure.take_if(|_| is_fencing);
    }

    pub(super) fn cancel_attempt(&mut self, disk: DiskId) {
        if self.get_tracker(disk).attempt.take().is_some() {
            self.broadcast_command(Command::Close(disk));
        }
    }

    pub(super) fn handle_attempt_step(
        &mut self,
        now: Instant,
        shard: ShardIndex,
        disk: DiskId,
        id: AttemptId,
        step: AttemptStep,
    ) {
        let attempt = self.trackers.get_mut(&disk).and_then(|tracker| tracker.attempt.as_mut());
        let Some(attempt) = attempt.filter(|attempt| attempt.id == id) else { return };
        let next_stage = match step {
            AttemptStep::Failed(failure) => return self.fail_attempt(now, disk, failure),
            AttemptStep::Opened(summary) => {
                attempt.foreign_lease_expiry =
                    attempt.foreign_lease_expiry.max(now + summary.foreign_lease);
                attempt.summaries.push((shard, summary));
                attempt.summaries.sort_by_key(|(shard, _)| *shard);
                Stage::Opened
            }
            AttemptStep::Rebuilt => Stage::Rebuilt,
            AttemptStep::Promoted => Stage::Promoted,
        };
        attempt.report_count += 1;
        if attempt.report_count == self.spec.shard_count {
            attempt.enter_stage(now, next_stage);
        }
    }

    pub(super) fn fail_attempt(&mut self, now: Instant, disk: DiskId, failure: Failure) {
        let was_rebuilding =
            self.get_attempt(disk).is_some_and(|attempt| attempt.stage >= Stage::Rebuilding);
        self.cancel_attempt(disk);
        let tracker = self.get_tracker(disk);
        let interval = match failure {
            Failure::Full => Duration::from_secs(5),
            _ => compute_retry_delay(tracker.failure_count),
        };
        tracker.retry_at = Some(now + interval);
        tracker.failure_count = tracker.failure_count.saturating_add(1);
        tracker.last_failure = Some(failure.clone());
        self.check_deadline(now, now + interval);
        if was_rebuilding {
            let message = format!(
                "the rebuild on {} stopped because {failure}; it will resume",
                self.get_node_name(disk)
            );
            self.emit_event(VolumeEventKind::RebuildFailed, message);
        }
        match (failure, &self.phase) {
            (Failure::Refused(Refusal::Fenced(epoch)), _) => self.handle_higher_fence(now, epoch),
            (_, Phase::Reconciling(_)) => self.restart_takeover(now + MAX_REDIAL_INTERVAL / 4),
            _ => {}
        }
    }
}

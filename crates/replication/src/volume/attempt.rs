//! Opens a replica on every shard, and follows it until it is a serving member.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BlockRange, DiskId, RecordStamp, Refusal, ReplicaSpec, ShardIndex, StoreError, VolumeEventKind,
};

use super::context::VolumeContext;
use crate::exchange::{AttemptId, AttemptStep, Command, Failure, OpenedSummary};
use crate::timing::compute_retry_delay;

/// A replica is unreachable once this many connections have failed.
const MIN_UNREACHABLE_FAILURE_COUNT: u32 = 4;
pub(super) const MAX_FLAP_COUNT: u32 = 7;
const INSPECTION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A store can be damaged only for a while, as by read errors in its journal or until its files are put back.
const DAMAGED_STORE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Each `-ing` stage ends when every shard has reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Opening,
    Opened,
    /// It was evicted as slow, and keeps its links. This replaces the two stages before it, and the next.
    Learning,
    Rebuilding,
    Rebuilt,
    Promoting,
    Promoted,
}

/// The state of a [`Command::Inspect`].
#[derive(Default)]
struct Inspection {
    /// The last result.
    unreadable_ranges: Option<Vec<BlockRange>>,
    /// A read error may be transient. Absent while the inspection runs, and if the store is intact.
    retry_at: Option<Instant>,
}

pub(super) struct Attempt {
    id: AttemptId,
    pub stage: Stage,
    pub stage_started_at: Instant,
    report_count: u16,
    /// The damaged stores are opening again. Their last report restarts [`Stage::Opened`].
    is_reopening: bool,
    /// For each shard. A store is absent until it has opened, and if it is damaged.
    pub stores: Vec<Option<OpenedSummary>>,
    inspections: BTreeMap<ShardIndex, Inspection>,
    pub has_failed_inspection: bool,
}

impl Attempt {
    pub fn has_damaged_store(&self) -> bool {
        self.stores.iter().any(Option::is_none)
    }

    pub fn enter_stage(&mut self, now: Instant, stage: Stage) {
        (self.stage, self.stage_started_at, self.report_count) = (stage, now, 0);
        self.is_reopening = false;
    }
}

#[derive(Default)]
pub(super) struct ReplicaTracker {
    pub attempt: Option<Attempt>,
    pub last_failure: Option<Failure>,
    pub failure_count: u32,
    /// See [`AttemptStep::Late`]. It holds for the rest of a takeover's epoch.
    pub is_late: bool,
    pub retry_at: Option<Instant>,
    /// Evictions that followed soon after a join, and attempts that could not keep up with the writes.
    pub flap_count: u32,
    /// A commit that the replica knew of and the membership did not. Its data may be the only copy
    /// of another history, so it is not rebuilt.
    pub unrecorded_stamp: Option<RecordStamp>,
    pub joined_at: Option<Instant>,
    /// It was working when a delayed commit removed it from the healthy set.
    pub was_removed_late: bool,
}

impl ReplicaTracker {
    /// Whether nothing shows yet that a delay in opening is the replica's fault. A controller that lacks
    /// CPU time opens its links seconds apart, and lets some handshakes time out. Equally slow disks let every
    /// open time out.
    pub fn may_open_soon(&self) -> bool {
        !self.is_late
            && match self.last_failure {
                None => self.attempt.is_some(),
                Some(Failure::Disconnected | Failure::Unresponsive) => {
                    self.failure_count < MIN_UNREACHABLE_FAILURE_COUNT
                }
                Some(_) => false,
            }
    }

    /// See [`Failure::HasLostBlocks`].
    pub fn has_lost_blocks(&self) -> bool {
        self.last_failure == Some(Failure::HasLostBlocks)
    }

    /// Whether the replica last failed because the metadata of one of its stores is damaged.
    pub fn has_damaged_store(&self) -> bool {
        matches!(self.last_failure, Some(Failure::Refused(Refusal::Store(StoreError::Damaged(_)))))
    }
}

impl VolumeContext {
    pub fn get_tracker(&mut self, disk: DiskId) -> &mut ReplicaTracker {
        self.trackers.entry(disk).or_default()
    }

    pub fn get_attempt(&self, disk: DiskId) -> Option<&Attempt> {
        self.trackers.get(&disk)?.attempt.as_ref()
    }

    pub fn open_replica_if_due(
        &mut self,
        now: Instant,
        replica: &ReplicaSpec,
        discards_damaged: impl Fn(ShardIndex) -> bool,
    ) {
        let disk = replica.disk;
        let retry_at = self.get_tracker(disk).retry_at.unwrap_or(now);
        if self.get_attempt(disk).is_some() || !self.check_deadline(now, retry_at) {
            return;
        }
        let attempt = self.start_attempt(now, disk, Stage::Opening);
        for shard in self.get_striping().iter_shards() {
            self.open_store(replica, shard, attempt, discards_damaged(shard));
        }
    }

    pub fn start_attempt(&mut self, now: Instant, disk: DiskId, stage: Stage) -> AttemptId {
        self.last_attempt = self.last_attempt.successor();
        let id = self.last_attempt;
        self.get_tracker(disk).attempt = Some(Attempt {
            id,
            stage,
            stage_started_at: now,
            report_count: 0,
            is_reopening: false,
            stores: vec![None; self.spec.shard_count.into()],
            inspections: BTreeMap::new(),
            has_failed_inspection: false,
        });
        id
    }

    /// No link remains to a damaged store, so nothing else would show a takeover that it opens again. The
    /// other stores of its replica stay open, and keep their inspections.
    pub fn reopen_damaged_stores(&mut self, now: Instant) {
        for replica in self.spec.replicas.clone() {
            let Some(attempt) = self.get_attempt(replica.disk).filter(|attempt| {
                attempt.stage == Stage::Opened
                    && attempt.has_damaged_store()
                    && !attempt.is_reopening
            }) else {
                continue;
            };
            let (id, retry_at) = (attempt.id, attempt.stage_started_at + DAMAGED_STORE_RETRY_DELAY);
            let mut shards = Vec::from_iter(self.get_striping().iter_shards());
            shards.retain(|shard| attempt.stores[usize::from(shard.0)].is_none());
            let opened_count = self.spec.shard_count - shards.len() as u16;
            if self.check_deadline(now, retry_at)
                && let Some(attempt) = &mut self.get_tracker(replica.disk).attempt
            {
                tracing::debug!("takeover opens a damaged store again");
                (attempt.is_reopening, attempt.report_count) = (true, opened_count);
                shards.into_iter().for_each(|shard| self.open_store(&replica, shard, id, false));
            }
        }
    }

    fn open_store(
        &mut self,
        &ReplicaSpec { disk, ref node, address, .. }: &ReplicaSpec,
        shard: ShardIndex,
        attempt: AttemptId,
        discards_damaged: bool,
    ) {
        let accepts_loss = self.spec.salvage_count > self.committer.membership.salvage_count;
        self.send_command(
            shard,
            Command::Open {
                disk,
                node: node.clone(),
                address,
                attempt,
                discards_damaged,
                accepts_loss,
            },
        );
    }

    /// Returns the unreadable blocks of the opened store of `shard` on `disk`, once all of it was read.
    /// This starts the read, and repeats it while there are any.
    pub fn inspect_store(
        &mut self,
        now: Instant,
        disk: DiskId,
        shard: ShardIndex,
    ) -> Option<Vec<BlockRange>> {
        let inspections = &mut self.get_tracker(disk).attempt.as_mut()?.inspections;
        let is_new = !inspections.contains_key(&shard);
        let inspection = inspections.entry(shard).or_default();
        let is_due = inspection.retry_at.take_if(|retry_at| *retry_at <= now).is_some();
        let (ranges, retry_at) = (inspection.unreadable_ranges.clone(), inspection.retry_at);
        if is_new || is_due {
            self.send_command(shard, Command::Inspect(disk));
        } else if let Some(retry_at) = retry_at {
            self.check_deadline(now, retry_at);
        }
        ranges
    }

    /// Ends the backoff and any connection attempt of a replica whose address has changed.
    pub fn redial_replica(&mut self, disk: DiskId) {
        if self.get_attempt(disk).is_some_and(|attempt| attempt.stage == Stage::Opening) {
            self.cancel_attempt(disk);
        }

        let tracker = self.get_tracker(disk);
        (tracker.retry_at, tracker.failure_count, tracker.is_late) = (None, 0, false);
        // A salvage waits for an answer from the new address.
        tracker.last_failure = None;
    }

    pub fn cancel_attempt(&mut self, disk: DiskId) {
        if self.get_tracker(disk).attempt.take().is_some() {
            self.broadcast_command(Command::Close(disk));
        }
    }

    /// Returns whether the attempt has failed.
    pub fn handle_attempt_step(
        &mut self,
        now: Instant,
        shard: ShardIndex,
        disk: DiskId,
        id: AttemptId,
        step: AttemptStep,
    ) -> bool {
        let attempt = self.trackers.get_mut(&disk).and_then(|tracker| tracker.attempt.as_mut());
        let Some(attempt) = attempt.filter(|attempt| attempt.id == id) else { return false };
        let mut known_stamps = Vec::new();
        let next_stage = match step {
            AttemptStep::Failed(failure) => {
                self.fail_attempt(now, disk, failure);
                return true;
            }
            AttemptStep::Opened(store) => {
                attempt.stores[usize::from(shard.0)] = store;
                known_stamps.extend(store.iter().flat_map(|store| store.known_stamps));
                Stage::Opened
            }
            AttemptStep::Late => {
                self.get_tracker(disk).is_late = true;
                return false;
            }
            AttemptStep::Inspected { unreadable_ranges } => {
                let is_damaged = !unreadable_ranges.is_empty();
                let retry_at = is_damaged.then_some(now + INSPECTION_RETRY_DELAY);
                let unreadable_ranges = Some(unreadable_ranges);
                attempt.inspections.insert(shard, Inspection { unreadable_ranges, retry_at });
                attempt.has_failed_inspection |= is_damaged;
                return false;
            }
            AttemptStep::Rebuilt => Stage::Rebuilt,
            AttemptStep::Promoted => Stage::Promoted,
        };
        attempt.report_count += 1;
        if attempt.report_count == self.spec.shard_count {
            attempt.enter_stage(now, next_stage);
        }
        known_stamps.into_iter().for_each(|stamp| self.check_stamp(disk, stamp));
        false
    }

    fn check_stamp(&mut self, disk: DiskId, stamp: RecordStamp) {
        if !self.committer.membership.supersedes(stamp) {
            tracing::debug!("replica knows of a commit that the membership lacks");
            self.get_tracker(disk).unrecorded_stamp = Some(stamp);
        }
    }

    pub fn fail_attempt(&mut self, now: Instant, disk: DiskId, failure: Failure) {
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
        tracker.flap_count +=
            u32::from(failure == Failure::Slow && tracker.flap_count < MAX_FLAP_COUNT);
        tracker.last_failure = Some(failure.clone());
        self.check_deadline(now, now + interval);
        if was_rebuilding {
            let message = format!(
                "the rebuild on {} stopped because {failure}; it will resume",
                self.get_node_name(disk)
            );
            self.emit_event(VolumeEventKind::RebuildFailed, message);
        }
        if let Failure::Refused(Refusal::Fenced(epoch)) = failure {
            self.check_stamp(disk, epoch.into());
        }
    }
}

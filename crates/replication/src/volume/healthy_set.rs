//! Evictions, rebuilds and joins of a serving volume.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    DiskId, Membership, Refusal, ReplicaDirective, ReplicaSpec, StoreError, VolumeEventKind,
    VolumeState,
};

use super::attempt::{Attempt, Stage};
use super::status::describe_full_disk;
use super::{Phase, VolumeController};
use crate::exchange::{Command, Failure};

/// Each such period in the healthy set cancels one flap.
const FLAP_DECAY_PERIOD: Duration = Duration::from_secs(15);
const MAX_FLAP_COUNT: u32 = 7;
const MIN_DISCARD_GAIN_BYTES: u64 = 16 << 10;
/// An incremental rebuild does not read the whole index, so it leaves a bad sector there in use.
const MAX_INDEX_FAILURE_COUNT: u32 = 2;
const WATERMARK_INTERVAL: Duration = Duration::from_secs(30);
/// For old metadata, and for the last copy, whose old image only the watermark can expose.
const URGENT_WATERMARK_INTERVAL: Duration = Duration::from_secs(1);

/// How long a replica must stay connected before its rebuild: zero after two flaps, then 2 to 32 s.
fn get_rebuild_delay(flap_count: u32) -> Duration {
    if flap_count <= 2 { Duration::ZERO } else { Duration::from_secs(1 << (flap_count - 2)) }
}

impl VolumeController {
    pub(super) fn handle_member_failure(
        &mut self,
        now: Instant,
        disk: DiskId,
        failure: Failure,
        responsive: &[DiskId],
    ) {
        if !self.committer.may_be_member(disk) {
            if self.get_attempt(disk).is_some_and(|attempt| attempt.stage >= Stage::Promoting) {
                tracing::debug!("replica failed between its promotion and its join");
                self.fail_attempt(now, disk, failure);
            }
            return;
        }
        let is_new =
            self.get_tracker(disk).last_failure.replace(failure.clone()).as_ref() != Some(&failure);
        // The report is from one shard, and a survivor must hold the writes of all.
        let is_survivor = |disk: &&DiskId| {
            self.committer.is_member(**disk)
                && !matches!(
                    self.find_failure(**disk),
                    Some(Failure::Regressed | Failure::Refused(_))
                )
        };
        let survivor_count = responsive.iter().filter(is_survivor).count();
        let needed_count = if matches!(failure, Failure::Slow | Failure::Full) { 2 } else { 1 };
        match failure {
            Failure::Refused(Refusal::Fenced(epoch)) => self.handle_higher_fence(now, epoch),
            // The shard repeats its report once the set has changed.
            _ if !self.committer.is_idle() => {}
            _ if survivor_count >= needed_count => self.propose_removal(now, disk, true),
            Failure::Regressed | Failure::Refused(Refusal::Store(StoreError::Damaged(_)))
                if survivor_count == 0 =>
            {
                tracing::debug!("controller takes over from itself");
                self.restart_takeover(now);
            }
            Failure::Refused(Refusal::Store(error)) if is_new => {
                let node = self.get_node_name(disk);
                let message = format!(
                    "the replica on {node} recovers as from power loss: {error}; check its disk"
                );
                self.emit_event(VolumeEventKind::VolumeUnavailable, message);
            }
            _ => {}
        }
    }

    /// Emits one event for each period in which a member is full and too few others remain to evict it.
    fn report_full_member(&mut self) {
        let members = self.committer.membership.healthy_set.iter().copied();
        let is_full = |disk: &DiskId| matches!(self.find_failure(*disk), Some(Failure::Full));
        let full_member = members.clone().find(is_full);
        let full_member = full_member.filter(|_| members.filter(|disk| !is_full(disk)).count() < 2);
        let was_full = std::mem::replace(&mut self.has_full_member, full_member.is_some());
        if let Some(disk) = full_member.filter(|_| !was_full) {
            let message = describe_full_disk(&self.get_node_name(disk));
            self.emit_event(VolumeEventKind::VolumeFull, message);
        }
    }

    pub(super) fn advance_serving(&mut self, now: Instant) {
        self.report_full_member();
        let tracked = self.trackers.keys().copied();
        let unplaced: Vec<_> = tracked.filter(|disk| self.find_replica(*disk).is_none()).collect();
        for disk in unplaced {
            if !self.committer.may_be_member(disk) {
                self.cancel_attempt(disk);
                self.trackers.remove(&disk);
            }
        }
        for replica in self.spec.replicas.clone() {
            if !self.committer.may_be_member(replica.disk) {
                self.advance_rebuild(now, &replica);
            } else if self.committer.is_idle() {
                self.remove_if_directed(now, &replica);
            }
        }
        self.advance_intent(now);
        if !self.committer.is_idle() {
            return;
        }
        let (membership, salvage_count) = (&self.committer.membership, self.spec.salvage_count);
        if salvage_count > membership.salvage_count {
            if self.get_status().state == VolumeState::Unavailable {
                return self.restart_takeover(now);
            }
            self.propose_change(now, |membership| membership.salvage_count = salvage_count);
        } else if self.may_have_old_record || membership.watermarks != self.list_watermarks() {
            let is_urgent = self.may_have_old_record || membership.healthy_set.len() == 1;
            let interval = if is_urgent { URGENT_WATERMARK_INTERVAL } else { WATERMARK_INTERVAL };
            if self.check_deadline(now, self.last_proposal_at + interval) {
                self.propose_change(now, |_| {});
            }
        }
    }

    /// Acts on a committed change of the healthy set.
    pub(super) fn apply_membership(&mut self, now: Instant, previous: &Membership) {
        let Membership { healthy_set, set_version, eviction_count, .. } =
            self.committer.membership.clone();
        for disk in previous.healthy_set.iter().filter(|disk| !healthy_set.contains(disk)) {
            self.record_removal(now, *disk, eviction_count > previous.eviction_count);
        }
        if !matches!(self.phase, Phase::Serving) {
            return;
        }
        for disk in healthy_set.iter().filter(|disk| !previous.healthy_set.contains(disk)) {
            let tracker = self.get_tracker(*disk);
            (tracker.attempt, tracker.last_failure, tracker.joined_at) = (None, None, Some(now));
            let message =
                format!("the replica on {} is rebuilt and healthy", self.get_node_name(*disk));
            self.emit_event(VolumeEventKind::ReplicaJoined, message);
        }
        self.broadcast_command(Command::SetMembers(healthy_set, set_version));
    }

    fn record_removal(&mut self, now: Instant, disk: DiskId, is_eviction: bool) {
        let node = self.get_node_name(disk);
        if !is_eviction {
            let message = format!("the replica on {node} is retired");
            return self.emit_event(VolumeEventKind::ReplicaRetired, message);
        }
        let tracker = self.get_tracker(disk);
        let healthy_time = tracker.joined_at.map_or(Duration::MAX, |joined_at| now - joined_at);
        let decay_count = healthy_time.div_duration_f32(FLAP_DECAY_PERIOD) as u32;
        tracker.flap_count =
            (tracker.flap_count.saturating_sub(decay_count) + 1).min(MAX_FLAP_COUNT);
        tracker.failure_count = 0;
        let failure = tracker.last_failure.get_or_insert(Failure::Disconnected);
        if let Failure::Refused(Refusal::Store(StoreError::UnreadableIndex(_))) = failure {
            tracker.index_failure_count += 1;
        }
        let message = format!(
            "the replica on {node} was evicted because {failure}; it will be rebuilt or replaced"
        );
        self.emit_event(VolumeEventKind::ReplicaEvicted, message);
    }

    fn propose_removal(&mut self, now: Instant, disk: DiskId, is_eviction: bool) {
        self.propose_change(now, |membership| {
            membership.healthy_set.retain(|member| *member != disk);
            assert!(!membership.healthy_set.is_empty(), "the last member is never removed");
            membership.eviction_count += u64::from(is_eviction);
        });
    }

    /// Old metadata lacks the replicas that were placed since. The manager refuses every set that
    /// includes one, which would block all later evictions and intents.
    pub(super) fn remove_unplaced_members(&mut self) {
        let working_disks = Vec::from_iter(self.iter_working_members().map(|member| member.disk));
        if let (Phase::Serving, Some(members)) = (&self.phase, self.committer.get_refused_set_mut())
            && members.iter().any(|disk| working_disks.contains(disk))
        {
            members.retain(|disk| self.spec.replicas.iter().any(|replica| replica.disk == *disk));
        }
    }

    fn remove_if_directed(&mut self, now: Instant, member: &ReplicaSpec) {
        let needed_count = match member.directive {
            ReplicaDirective::Retiring => usize::from(self.spec.replica_count).max(1),
            ReplicaDirective::Lost => 1,
            ReplicaDirective::Active
            | ReplicaDirective::RebuildDeferred
            | ReplicaDirective::Orphan => return,
        };
        let remaining =
            self.iter_working_members().filter(|other| other.directive != member.directive);
        if remaining.count() >= needed_count {
            self.propose_removal(now, member.disk, member.directive == ReplicaDirective::Lost);
        }
    }

    /// A stale replica gets no trims, so its own obsolete data can keep its disk full. Emptying it
    /// helps if two members show that the volume has become smaller.
    fn is_discard_useful(&self, attempt: &Attempt) -> bool {
        let stale_bytes: u64 =
            attempt.summaries.iter().map(|(_, summary)| summary.used_bytes).sum();
        self.may_discard_replica(|member| {
            let used_bytes = self.get_replica_status(member).statistics.used_bytes;
            used_bytes + MIN_DISCARD_GAIN_BYTES < stale_bytes / 10 * 9
        })
    }

    /// A stale copy is kept unless two members pass `is_counted`, and no proposal may remove one.
    fn may_discard_replica(&self, is_counted: impl Fn(DiskId) -> bool) -> bool {
        let members = self.iter_working_members().filter(|member| is_counted(member.disk));
        self.committer.is_idle() && members.count() >= 2
    }

    fn discard_replica(&mut self, now: Instant, disk: DiskId) {
        self.get_tracker(disk).index_failure_count = 0;
        self.broadcast_command(Command::Discard(disk));
        self.fail_attempt(now, disk, Failure::Refused(Refusal::Store(StoreError::Discarded)));
    }

    fn iter_working_members(&self) -> impl Iterator<Item = &ReplicaSpec> {
        self.spec.replicas.iter().filter(|replica| {
            replica.directive != ReplicaDirective::Lost
                && self.committer.is_member(replica.disk)
                && self.find_failure(replica.disk).is_none()
        })
    }

    fn advance_rebuild(&mut self, now: Instant, replica: &ReplicaSpec) {
        let disk = replica.disk;
        match replica.directive {
            ReplicaDirective::Retiring | ReplicaDirective::Lost | ReplicaDirective::Orphan => {
                return self.cancel_attempt(disk);
            }
            ReplicaDirective::Active => self.open_replica_if_due(now, replica, true),
            ReplicaDirective::RebuildDeferred => {}
        }
        let rebuild_delay = get_rebuild_delay(self.get_tracker(disk).flap_count);
        let Some(attempt) = self.get_attempt(disk) else { return };
        let rebuild_at = attempt.stage_started_at + rebuild_delay;
        let (stage, command) = match attempt.stage {
            Stage::Opened if attempt.summaries.iter().any(|(_, summary)| summary.is_full) => {
                if self.is_discard_useful(attempt) {
                    tracing::debug!("stale replica on a full disk is emptied");
                    return self.discard_replica(now, disk);
                }
                return self.fail_attempt(now, disk, Failure::Full);
            }
            // The manager withdraws an admission that is not used in time, and admits another.
            Stage::Opened if replica.directive == ReplicaDirective::RebuildDeferred => return,
            Stage::Opened
                if self.trackers[&disk].index_failure_count >= MAX_INDEX_FAILURE_COUNT
                    && self.may_discard_replica(|_| true) =>
            {
                tracing::debug!("stale replica with an unreadable index is emptied");
                return self.discard_replica(now, disk);
            }
            // A rebuild can start with a catalog change, which would stall I/O behind a clone.
            Stage::Opened if self.intent.is_none() => (Stage::Rebuilding, Command::Rebuild(disk)),
            // Every member that completes an intent must have executed it.
            Stage::Rebuilt if self.intent.is_none() && !self.committer.is_failing() => {
                (Stage::Promoting, Command::Promote(disk))
            }
            Stage::Promoted if self.committer.is_idle() => {
                return self.propose_change(now, |membership| membership.healthy_set.push(disk));
            }
            _ => return,
        };
        if stage == Stage::Rebuilding {
            if !self.check_deadline(now, rebuild_at) {
                return;
            }
            self.emit_event(
                VolumeEventKind::RebuildStarted,
                format!("rebuilding the replica on {}", replica.node),
            );
        }
        if let Some(attempt) = &mut self.get_tracker(disk).attempt {
            attempt.enter_stage(now, stage);
        }
        self.broadcast_command(command);
    }
}

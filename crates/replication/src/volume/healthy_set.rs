//! Evictions, rebuilds and joins of a serving volume.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    DiskId, Membership, Refusal, ReplicaDirective, ReplicaSpec, StoreError, VolumeEventKind,
    VolumeState,
};

use super::attempt::{Attempt, MAX_FLAP_COUNT, Stage};
use super::status::describe_full_disk;
use super::{Phase, VolumeController};
use crate::exchange::{Command, Failure};

/// Each such period in the healthy set cancels one flap.
const FLAP_DECAY_PERIOD: Duration = Duration::from_secs(15);
const MIN_DISCARD_GAIN_BYTES: u64 = 16 << 10;
const SCRUB_CURSOR_INTERVAL: Duration = Duration::from_secs(600);
const WATERMARK_INTERVAL: Duration = Duration::from_secs(30);
/// For the last copy, whose old image only the watermark can expose after a reboot.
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
        if !self.context.committer.may_be_member(disk) {
            if self
                .context
                .get_attempt(disk)
                .is_some_and(|attempt| attempt.stage >= Stage::Promoting)
            {
                tracing::debug!("replica failed between its promotion and its join");
                self.context.fail_attempt(now, disk, failure);
            }
            return;
        }
        let is_new = self.context.get_tracker(disk).last_failure.replace(failure.clone()).as_ref()
            != Some(&failure);
        // The report is from one shard, and a survivor must hold the writes of all.
        let is_survivor = |disk: &&DiskId| {
            self.context.committer.is_member(**disk)
                && !matches!(
                    self.find_failure(**disk),
                    Some(Failure::Regressed | Failure::Refused(_))
                )
        };
        let survivors = Vec::from_iter(responsive.iter().filter(is_survivor).copied());
        let survivor_count = self.context.spec.count_copies(&survivors);
        let needed_count = if matches!(failure, Failure::Slow | Failure::Full) {
            self.get_slow_eviction_quorum()
        } else {
            1
        };
        match failure {
            Failure::Refused(Refusal::Fenced(_)) => self.relinquish_volume(),
            // The shard repeats its report once the set has changed.
            _ if !self.context.committer.is_idle() => {}
            Failure::Slow
                if self.context.find_replica(disk).is_some_and(|spec| spec.accepts_slowness) =>
            {
                tracing::debug!("slow member stays, because the manager accepts its slowness");
            }
            _ if survivor_count >= needed_count && !self.is_removable(disk) => {
                tracing::debug!("eviction waits for another member to sync");
            }
            _ if survivor_count >= needed_count => {
                self.propose_removal(now, disk, true);
                if failure == Failure::Slow {
                    self.context.committer.mark_slow_eviction();
                }
            }
            Failure::Regressed | Failure::Refused(Refusal::Store(StoreError::Damaged(_)))
                if survivor_count == 0 =>
            {
                self.take_over_again(now)
            }
            Failure::Refused(Refusal::Store(StoreError::Io(_)))
                if survivor_count == 0 && self.record_clone_error(now) =>
            {
                self.take_over_again(now)
            }
            Failure::Refused(Refusal::Store(error)) if is_new => {
                let node = self.context.get_node_name(disk);
                let message = format!(
                    "the replica on {node} has failed and opens again: {error}; check its disk"
                );
                self.context.emit_event(VolumeEventKind::VolumeUnavailable, message);
            }
            _ => {}
        }
    }

    /// Whether, in every shard, another member has synced the writes that the shard no longer keeps.
    /// Otherwise a power loss on the remaining members would lose those writes.
    pub(super) fn is_removable(&self, disk: DiskId) -> bool {
        self.context.shard_statuses.iter().all(|status| {
            let is_current =
                status.members.iter().all(|other| self.context.committer.is_member(*other));
            is_current && status.sole_durable_member != Some(disk)
        })
    }

    /// How many members must remain when one that still answers is evicted.
    pub(super) fn get_slow_eviction_quorum(&self) -> usize {
        usize::from(self.context.spec.min_replica_count).max(2)
    }

    /// Emits one event for each period in which a member is full and too few others remain to evict it.
    fn report_full_member(&mut self) {
        let members = self.context.committer.membership.healthy_set.iter().copied();
        let is_full = |disk: &DiskId| matches!(self.find_failure(*disk), Some(Failure::Full));
        let full_member = members.clone().find(is_full);
        let full_member = full_member.filter(|_| {
            let others = Vec::from_iter(members.filter(|disk| !is_full(disk)));
            self.context.spec.count_copies(&others) < self.get_slow_eviction_quorum()
        });
        let was_full = std::mem::replace(&mut self.has_full_member, full_member.is_some());
        if was_full && full_member.is_none() {
            self.erasure_guard.reset_backoff();
        }
        if let Some(disk) = full_member.filter(|_| !was_full) {
            let message = describe_full_disk(&self.context.get_node_name(disk));
            self.context.emit_event(VolumeEventKind::VolumeFull, message);
        }
    }

    pub(super) fn advance_serving(&mut self, now: Instant) {
        self.report_full_member();
        self.withdraw_obsolete_removal(now);
        self.update_writer(now);
        self.erasure_guard.expire_checks(&mut self.context);
        let tracked = self.context.trackers.keys().copied();
        let unplaced: Vec<_> =
            tracked.filter(|disk| self.context.find_replica(*disk).is_none()).collect();
        for disk in unplaced {
            if !self.context.committer.may_be_member(disk) {
                self.context.cancel_attempt(disk);
                self.context.trackers.remove(&disk);
            }
        }
        for replica in self.context.spec.replicas.clone() {
            if !self.context.committer.may_be_member(replica.disk) {
                self.advance_rebuild(now, &replica);
            } else if self.context.committer.is_idle() {
                self.remove_if_directed(now, &replica);
            }
        }
        self.advance_intent(now);
        let statuses = self.context.shard_statuses.iter();
        let may_evict = statuses.clone().any(|status| status.lacks_undo_space);
        let has_blocked_change = (statuses.clone())
            .any(|status| status.has_blocked_trim || (status.has_blocked_change && !may_evict));
        self.has_probed_manager &= has_blocked_change;
        if !self.context.committer.is_idle() {
            return;
        }
        if self.take_wrong_removal(now) {
            tracing::debug!("late commit has kept only dead members");
            self.take_over_again(now);
            return self.advance(now);
        }
        if has_blocked_change {
            return self.drop_blocked_writes(now);
        }
        let (membership, salvage_count) =
            (&self.context.committer.membership, self.context.spec.salvage_count);
        if salvage_count > membership.salvage_count {
            if self.get_status().state == VolumeState::Unavailable {
                self.take_over_again(now);
                return self.advance(now);
            }
            self.propose_change(now, |membership| membership.salvage_count = salvage_count);
        } else if let Some(interval) = self.get_progress_commit_interval()
            && self.context.check_deadline(now, self.context.committer.last_proposal_at + interval)
        {
            self.propose_change(now, |_| {});
        }
    }

    /// A takeover stalls every read until a manager answers, so a commit must succeed first.
    fn drop_blocked_writes(&mut self, now: Instant) {
        self.has_probed_manager = !self.has_probed_manager;
        if self.has_probed_manager {
            return self.propose_change(now, |_| {});
        }
        tracing::debug!("new epoch drops the writes that wait for space");
        self.blocked_intent = self.intent.as_ref().map(|intent| intent.id);
        self.context.broadcast_command(Command::SuspendWithoutWrites);
        self.take_over_again(now);
        self.advance(now);
    }

    /// Absent if the committed watermarks and scrub cursors are current.
    pub(super) fn get_progress_commit_interval(&self) -> Option<Duration> {
        let membership = &self.context.committer.membership;
        let recorded_cursors = membership.scrub_cursors.iter().chain(std::iter::repeat(&0));
        if membership.watermarks == self.context.list_watermarks() {
            let mut pairs = self.context.list_scrub_cursors().into_iter().zip(recorded_cursors);
            pairs.any(|(cursor, recorded)| cursor != *recorded).then_some(SCRUB_CURSOR_INTERVAL)
        } else if self.context.spec.count_copies(&membership.healthy_set) <= 1 {
            Some(URGENT_WATERMARK_INTERVAL)
        } else {
            Some(WATERMARK_INTERVAL)
        }
    }

    /// Acts on a committed change of the healthy set.
    pub(super) fn apply_membership(&mut self, now: Instant, previous: &Membership) {
        self.report_lost_writes(previous);
        let Membership { healthy_set, eviction_count, .. } =
            self.context.committer.membership.clone();
        for disk in previous.healthy_set.iter().filter(|disk| !healthy_set.contains(disk)) {
            self.erasure_guard.forget_member(*disk);
            self.record_removal(now, *disk, eviction_count > previous.eviction_count);
        }
        if !matches!(self.phase, Phase::Serving) {
            return;
        }
        self.record_late_removal(now, previous);
        for disk in healthy_set.iter().filter(|disk| !previous.healthy_set.contains(disk)) {
            self.erasure_guard.handle_join(*disk);
            let tracker = self.context.get_tracker(*disk);
            (tracker.attempt, tracker.last_failure, tracker.joined_at) = (None, None, Some(now));
            let message = format!(
                "the replica on {} is rebuilt and healthy",
                self.context.get_node_name(*disk)
            );
            self.context.emit_event(VolumeEventKind::ReplicaJoined, message);
        }
        let mut removed = previous.healthy_set.iter().filter(|disk| !healthy_set.contains(disk));
        let slow_member = removed.find(|disk| {
            eviction_count > previous.eviction_count
                && self.context.get_tracker(**disk).last_failure == Some(Failure::Slow)
        });
        let learner =
            slow_member.map(|&disk| (disk, self.context.start_attempt(now, disk, Stage::Learning)));
        self.context.broadcast_command(Command::SetMembers { members: healthy_set, learner });
    }

    fn record_removal(&mut self, now: Instant, disk: DiskId, is_eviction: bool) {
        let node = self.context.get_node_name(disk);
        if !is_eviction {
            let message = format!("the replica on {node} is retired");
            return self.context.emit_event(VolumeEventKind::ReplicaRetired, message);
        }
        let tracker = self.context.get_tracker(disk);
        let healthy_time = tracker.joined_at.map_or(Duration::MAX, |joined_at| now - joined_at);
        let decay_count = healthy_time.div_duration_f32(FLAP_DECAY_PERIOD) as u32;
        // A slow member has a probation instead.
        let added_count = u32::from(tracker.last_failure != Some(Failure::Slow));
        tracker.flap_count =
            (tracker.flap_count.saturating_sub(decay_count) + added_count).min(MAX_FLAP_COUNT);
        tracker.failure_count = 0;
        let failure = tracker.last_failure.get_or_insert(Failure::Disconnected);

        let outlook = match failure {
            Failure::Slow => "it joins again once it is prompt, or is replaced",
            _ => "it will be rebuilt or replaced",
        };
        let message = format!("the replica on {node} was evicted because {failure}; {outlook}");
        self.context.emit_event(VolumeEventKind::ReplicaEvicted, message);
    }

    fn propose_removal(&mut self, now: Instant, disk: DiskId, is_eviction: bool) {
        self.propose_change(now, |membership| {
            membership.healthy_set.retain(|member| *member != disk);
            assert!(!membership.healthy_set.is_empty(), "the last member is never removed");
            membership.eviction_count += u64::from(is_eviction);
        });
    }

    fn remove_if_directed(&mut self, now: Instant, member: &ReplicaSpec) {
        let needed_count = match member.directive {
            ReplicaDirective::Retiring => usize::from(self.context.spec.replica_count).max(1),
            ReplicaDirective::Lost | ReplicaDirective::Replaced => 1,
            ReplicaDirective::Active | ReplicaDirective::RebuildDeferred => return,
        };
        let remaining =
            self.iter_working_members().filter(|other| other.directive != member.directive);
        let remaining = Vec::from_iter(remaining.map(|other| other.disk));
        let is_lost = member.directive.is_lost();
        // The manager places a clone on the disks that its source has when the clone completes.
        let is_cloning = self.intent.as_ref().is_some_and(|intent| intent.is_clone);
        if self.context.spec.count_copies(&remaining) >= needed_count
            && (is_lost || !is_cloning)
            && self.is_removable(member.disk)
            && (is_lost
                || (self.erasure_guard.permits_erasure(
                    now,
                    &mut self.context,
                    member.disk,
                    &remaining,
                ) && self.context.check_spec_is_current(now)))
        {
            self.propose_removal(now, member.disk, is_lost);
        }
    }

    /// A stale replica gets no trims, so its own obsolete data can keep its disk full. Emptying it
    /// helps if two members show that the volume has become smaller.
    fn is_discard_useful(&self, attempt: &Attempt) -> bool {
        let stale_bytes: u64 = attempt.stores.iter().flatten().map(|store| store.used_bytes).sum();
        let smaller_members = self.iter_working_members().filter(|member| {
            let used_bytes = self.get_replica_status(member.disk).statistics.used_bytes;
            used_bytes + MIN_DISCARD_GAIN_BYTES < stale_bytes / 10 * 9
        });
        let smaller_members = Vec::from_iter(smaller_members.map(|member| member.disk));
        // A proposal may remove one of them.
        self.context.committer.is_idle() && self.context.spec.count_copies(&smaller_members) >= 2
    }

    fn handle_full_target(&mut self, now: Instant, disk: DiskId) {
        let members = Vec::from_iter(self.iter_working_members().map(|member| member.disk));
        let is_useful =
            self.context.get_attempt(disk).is_some_and(|attempt| self.is_discard_useful(attempt));
        if !is_useful
            || !self.erasure_guard.permits_target_erasure(now, &mut self.context, disk, &members)
        {
            return self.context.fail_attempt(now, disk, Failure::Full);
        }
        tracing::debug!("stale replica on a full disk is emptied");
        self.context.broadcast_command(Command::Discard(disk));
        self.context.fail_attempt(
            now,
            disk,
            Failure::Refused(Refusal::Store(StoreError::Discarded)),
        );
    }

    /// A full member has every write, and serves reads.
    pub(super) fn iter_working_members(&self) -> impl Iterator<Item = &ReplicaSpec> {
        self.context.spec.replicas.iter().filter(|replica| {
            !replica.directive.is_lost()
                && self.context.committer.is_member(replica.disk)
                && matches!(self.find_failure(replica.disk), None | Some(Failure::Full))
        })
    }

    /// A store that does not open may still have the only intact copy of a block in its files.
    pub(super) fn open_target(&mut self, now: Instant, replica: &ReplicaSpec) {
        let members = Vec::from_iter(self.iter_working_members().map(|member| member.disk));
        let tracker = self.context.get_tracker(replica.disk);
        let (is_damaged, has_lost_blocks) =
            (tracker.has_damaged_store(), tracker.has_lost_blocks());
        let may_erase = tracker.attempt.is_none()
            && (is_damaged || has_lost_blocks)
            && self.erasure_guard.permits_target_erasure(
                now,
                &mut self.context,
                replica.disk,
                &members,
            );
        if has_lost_blocks && !may_erase {
            return;
        }
        // The rebuild needs every store, and can then restore what the members lack in the other shards.
        self.context.open_replica_if_due(now, replica, |shard| {
            is_damaged && (may_erase || self.erasure_guard.permits_store_erasure(shard, &members))
        });
    }

    fn advance_rebuild(&mut self, now: Instant, replica: &ReplicaSpec) {
        if self.check_unreached_member(now, replica) {
            return;
        }
        let disk = replica.disk;
        match replica.directive {
            ReplicaDirective::Retiring
                if self.erasure_guard.needs_comparison(&self.context, disk) =>
            {
                self.open_target(now, replica)
            }
            ReplicaDirective::Retiring | ReplicaDirective::Lost | ReplicaDirective::Replaced => {
                return self.context.cancel_attempt(disk);
            }
            ReplicaDirective::Active => self.open_target(now, replica),
            ReplicaDirective::RebuildDeferred => {}
        }
        let (spec, membership) = (&self.context.spec, &self.context.committer.membership);
        // Writes wait below the minimum, so another eviction costs no more than the delay.
        let rebuild_delay =
            if spec.count_copies(&membership.healthy_set) < spec.min_replica_count.into() {
                Duration::ZERO
            } else {
                get_rebuild_delay(self.context.get_tracker(disk).flap_count)
            };
        let Some(attempt) = self.context.get_attempt(disk) else { return };
        let rebuild_at = attempt.stage_started_at + rebuild_delay;
        let (stage, command) = match attempt.stage {
            _ if self.context.has_unrecorded_stamp(disk) => return,
            Stage::Opened if attempt.stores.iter().flatten().any(|store| store.is_full) => {
                return self.handle_full_target(now, disk);
            }
            // Another link had started to open the store without discarding it.
            Stage::Opened if attempt.has_damaged_store() => {
                return self.context.fail_attempt(now, disk, Failure::Regressed);
            }
            // The manager withdraws an admission that is not used in time, and admits another.
            Stage::Opened if replica.directive == ReplicaDirective::RebuildDeferred => return,
            // The target keeps its cursor, so the next admission resumes the copy.
            Stage::Rebuilding
                if replica.is_rebuild_paused
                    && replica.directive == ReplicaDirective::RebuildDeferred =>
            {
                tracing::debug!("rebuild is paused for a more urgent one");
                return self.context.cancel_attempt(disk);
            }
            // The target would become incomplete, and no source could complete it.
            Stage::Opened if self.get_status().outage.is_some() => return,
            // A rebuild can start with a catalog change, which would stall I/O behind a clone.
            Stage::Opened if self.intent.is_none() => (Stage::Rebuilding, Command::Rebuild(disk)),
            // Every member that completes an intent must have executed it.
            Stage::Rebuilt if self.intent.is_none() && !self.context.committer.is_failing() => {
                (Stage::Promoting, Command::Promote(disk))
            }
            Stage::Promoted if self.context.committer.is_idle() => {
                return self.propose_change(now, |membership| membership.healthy_set.push(disk));
            }
            _ => return,
        };
        if stage == Stage::Rebuilding {
            if !self.context.check_deadline(now, rebuild_at) {
                return;
            }
            if self.erasure_guard.has_accepted_loss(&self.context) {
                self.context.broadcast_command(Command::PermitLostMarks(disk));
            }
            self.context.emit_event(
                VolumeEventKind::RebuildStarted,
                format!("rebuilding the replica on {}", replica.node),
            );
        }
        if let Some(attempt) = &mut self.context.get_tracker(disk).attempt {
            attempt.enter_stage(now, stage);
        }
        self.context.broadcast_command(command);
    }
}

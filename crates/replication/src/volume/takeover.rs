//! Takeover: commit the owner, fence, wait out the old lease, commit the healthy set, reconcile,
//! commit the watermarks, serve. A controller also takes over from itself when no member holds
//! every acknowledged write.

use std::time::Instant;

use pipevol_protocol::{
    Continuity, DiskId, Epoch, Fence, Membership, Refusal, ReplicaDirective, ShardIndex,
    StoreError, VolumeEventKind,
};

use super::attempt::Stage;
use super::selection::{
    Observation, ObservedReplica, SelectionError, find_latest_set_version, select_healthy_set,
    select_salvage_set,
};
use super::{Phase, VolumeController};
use crate::exchange::{Command, Failure, ReconcilePlan};
use crate::timing::{MAX_REDIAL_INTERVAL, TAKEOVER_MEMBER_TIMEOUT, TAKEOVER_STALE_TIMEOUT};

#[derive(Default)]
pub(super) struct Reconciliation {
    pub report_count: u16,
    pub lost_write_count: usize,
    is_salvage: bool,
}

impl VolumeController {
    pub(super) fn restart_takeover(&mut self, start_at: Instant) {
        tracing::debug!("takeover restarts");
        if matches!(self.phase, Phase::Serving) {
            self.uncommitted_watermarks = Some(self.list_watermarks());
        }
        self.suspend_shards();
        self.phase = Phase::Acquiring { start_at };
    }

    /// A replica has seen `epoch` from another owner. If the volume is still assigned here and the
    /// record has no such owner, the metadata is old, and the new epoch must exceed that one.
    pub(super) fn handle_higher_fence(&mut self, now: Instant, epoch: Epoch) {
        if self.has_served {
            return self.relinquish_volume();
        }
        tracing::debug!("takeover found a higher fence");
        self.unexplained_fence = self.unexplained_fence.max(Some(epoch));
        self.restart_takeover(now + MAX_REDIAL_INTERVAL);
    }

    /// If another member holds every acknowledged write, the unreadable version was never
    /// acknowledged. Marking it as lost would destroy that member's intact, older version.
    pub(super) fn handle_unreadable_sources(
        &mut self,
        now: Instant,
        shard: ShardIndex,
        mut sources: Vec<DiskId>,
    ) {
        sources.extend(self.unreadable_sources.get(&shard).into_iter().flatten());
        if self.has_other_proven_member(shard, &sources) {
            tracing::debug!("takeover drops a source with an unreadable, unacknowledged write");
            self.unreadable_sources.insert(shard, sources);
            self.restart_takeover(now);
        }
    }

    fn has_other_proven_member(&self, shard: ShardIndex, excluded: &[DiskId]) -> bool {
        // A member of an old or salvaged healthy set may have missed acknowledged writes.
        if self.committer.membership.is_restored || self.is_salvage_pending() {
            return false;
        }
        let members = self.committer.membership.healthy_set.iter();
        let others = members.filter(|disk| !excluded.contains(disk));
        let attempts = others.filter_map(|disk| self.get_attempt(*disk));
        attempts
            .flat_map(|attempt| &attempt.summaries)
            .any(|(index, summary)| *index == shard && summary.continuity > Continuity::Unproven)
    }

    fn is_salvage_pending(&self) -> bool {
        self.spec.salvage_count > self.committer.membership.salvage_count
    }

    pub(super) fn acquire_epoch(&mut self, now: Instant) {
        let (owner, fence) = (self.committer.owner, self.unexplained_fence.unwrap_or_default());
        let watermarks = self.uncommitted_watermarks.clone();
        self.committer.propose(now, |membership| {
            if self.unexplained_fence.is_some() || membership.set_version < self.known_set_version {
                tracing::debug!("takeover marks the membership as old");
                membership.is_restored = true;
                membership.set_version = membership.set_version.max(self.known_set_version);
            }
            (membership.epoch, membership.owner) = (membership.epoch.max(fence).successor(), owner);
            if let Some(watermarks) = watermarks {
                membership.watermarks = watermarks;
            }
        });
    }

    pub(super) fn begin_epoch(&mut self, now: Instant) {
        let fence = Fence { epoch: self.committer.membership.epoch, owner: self.committer.owner };
        self.uncommitted_watermarks = None;
        self.broadcast_command(Command::BeginEpoch(fence));
        self.phase = Phase::Fencing { started_at: now, error: None };
    }

    pub(super) fn advance_fencing(&mut self, now: Instant, started_at: Instant) {
        let mut has_every_answer = true;
        for replica in self.spec.replicas.clone() {
            if replica.directive != ReplicaDirective::Lost {
                self.open_replica_if_due(now, &replica, false);
                has_every_answer &= self.get_tracker(replica.disk).last_failure.is_some()
                    || self
                        .get_attempt(replica.disk)
                        .is_some_and(|attempt| attempt.stage == Stage::Opened);
            }
        }
        let attempts = self.trackers.values().filter_map(|tracker| tracker.attempt.as_ref());
        let lease_expiry = attempts.map(|attempt| attempt.foreign_lease_expiry).max();
        if self.committer.is_idle()
            && (has_every_answer || self.check_deadline(now, started_at + TAKEOVER_STALE_TIMEOUT))
            && self.check_deadline(now, lease_expiry.unwrap_or(now))
        {
            self.select_members(now, started_at, has_every_answer);
        }
    }

    fn select_members(&mut self, now: Instant, started_at: Instant, has_every_answer: bool) {
        let may_salvage = self.is_salvage_pending();
        let mut replicas = self.observe_replicas();
        let Membership { set_version, is_restored, watermarks, .. } =
            self.committer.membership.clone();
        let latest_version = find_latest_set_version(&replicas);
        if latest_version > set_version {
            tracing::debug!("takeover found a replica that is newer than the membership");
            // The record keeps this evidence if that replica or this process stops.
            return self.committer.propose(now, |membership| {
                (membership.is_restored, membership.set_version) = (true, latest_version);
            });
        }
        replicas.retain(|replica| is_restored || !replica.is_orphan);
        let unreached =
            replicas.iter().filter(|replica| matches!(replica.observation, Observation::Unreached));
        let selection = if is_restored && unreached.clone().next().is_some() {
            Err(SelectionError::Unreached(unreached.clone().map(|replica| replica.disk).collect()))
        } else {
            select_healthy_set(&replicas, &watermarks)
        };
        // A member that is absent or empty may have been replaced by an orphan.
        let keeps_members = selection.as_ref().is_ok_and(|selected| {
            self.committer.membership.healthy_set.iter().all(|member| selected.contains(member))
        });
        if (is_restored || !keeps_members) && !self.spec.has_report_timeout_elapsed {
            return;
        }
        let is_incomplete =
            selection.is_err() || unreached.clone().any(|replica| replica.is_member);
        if is_incomplete && !self.check_deadline(now, started_at + TAKEOVER_MEMBER_TIMEOUT) {
            return;
        }
        match selection {
            Ok(healthy_set) => self.adopt_healthy_set(now, healthy_set, may_salvage),
            // A replica that is still opening may be the newest.
            Err(_) if may_salvage && has_every_answer => self.execute_salvage(now, &replicas),
            Err(error) => self.phase = Phase::Fencing { started_at, error: Some(error) },
        }
    }

    /// A salvage that finds no data ends, since it would otherwise select the first replica that
    /// returns, however old that is.
    fn execute_salvage(&mut self, now: Instant, replicas: &[ObservedReplica]) {
        let salvage_set = select_salvage_set(replicas, self.spec.shard_count.into());
        self.is_salvaging = !salvage_set.is_empty();
        if self.is_salvaging {
            return self.adopt_healthy_set(now, salvage_set, true);
        }
        let message = "the salvage failed, because no reachable replica has data; start every \
                       replica that still exists, and salvage again";
        self.emit_event(VolumeEventKind::VolumeUnavailable, message.to_owned());
        let salvage_count = self.spec.salvage_count;
        self.committer.propose(now, |membership| membership.salvage_count = salvage_count);
    }

    fn observe_replicas(&self) -> Vec<ObservedReplica> {
        let observe = |disk, directive| match self.trackers.get(&disk) {
            Some(tracker)
                if let Some(attempt) = &tracker.attempt
                    && attempt.stage == Stage::Opened =>
            {
                Observation::Opened(attempt.summaries.iter().map(|(_, summary)| *summary).collect())
            }
            Some(tracker)
                if let Some(Failure::Refused(Refusal::Store(StoreError::Damaged(_)))) =
                    tracker.last_failure =>
            {
                Observation::Empty
            }
            _ if directive == ReplicaDirective::Lost => Observation::Empty,
            _ => Observation::Unreached,
        };
        let listed = self.spec.replicas.iter().map(|replica| (replica.disk, replica.directive));
        // The specification can be older than the membership.
        let members = self.committer.membership.healthy_set.iter();
        let unlisted = members.filter(|disk| self.find_replica(**disk).is_none());
        listed
            .chain(unlisted.map(|disk| (*disk, ReplicaDirective::Active)))
            .map(|(disk, directive)| ObservedReplica {
                disk,
                is_member: self.committer.is_member(disk),
                is_orphan: directive == ReplicaDirective::Orphan && !self.committer.is_member(disk),
                observation: observe(disk, directive),
            })
            .collect()
    }

    /// Reconciles `healthy_set` if it is the committed one. Otherwise commits it, after which the
    /// selection is made again.
    fn adopt_healthy_set(&mut self, now: Instant, healthy_set: Vec<DiskId>, is_salvage: bool) {
        let committed_set = self.committer.membership.healthy_set.clone();
        let omitted: Vec<_> =
            committed_set.iter().filter(|disk| !healthy_set.contains(disk)).collect();
        if !omitted.is_empty() || healthy_set.len() != committed_set.len() {
            if healthy_set.iter().any(|disk| !committed_set.contains(disk)) {
                tracing::debug!("takeover adopts a replica from outside the healthy set");
            }
            for disk in &omitted {
                let tracker = self.get_tracker(**disk);
                if tracker.attempt.as_ref().is_some_and(|attempt| attempt.stage == Stage::Opened) {
                    tracing::debug!("takeover evicts a member that it reached");
                    tracker.last_failure = Some(Failure::Regressed);
                } else {
                    tracing::debug!("takeover evicts an unreached or empty member");
                }
            }
            return self.committer.propose(now, |membership| {
                membership.eviction_count += omitted.len() as u64;
                membership.healthy_set = healthy_set;
            });
        }
        for (_, tracker) in self.trackers.iter_mut().filter(|(disk, _)| !healthy_set.contains(disk))
        {
            tracker.attempt = None;
        }
        for shard in self.get_striping().iter_shards() {
            let Membership { set_version, watermarks, completed_intent, .. } =
                &self.committer.membership;
            let unreadable = self.unreadable_sources.get(&shard);
            let excluded = unreadable.filter(|disks| self.has_other_proven_member(shard, disks));
            let plan = ReconcilePlan {
                members: healthy_set.clone(),
                set_version: *set_version,
                excluded_sources: excluded.cloned().unwrap_or_default(),
                watermark: watermarks.get(usize::from(shard.0)).copied().unwrap_or_default(),
                completed_intent: *completed_intent,
            };
            self.send_command(shard, Command::Reconcile(plan));
        }
        self.phase = Phase::Reconciling(Reconciliation { is_salvage, ..Default::default() });
    }

    pub(super) fn advance_reconciliation(&mut self, now: Instant) {
        let Phase::Reconciling(Reconciliation { report_count, lost_write_count, is_salvage }) =
            self.phase
        else {
            return;
        };
        if report_count < self.spec.shard_count || !self.committer.is_idle() {
            return;
        }
        if self.committer.membership.watermarks != self.list_watermarks() {
            let salvage_count = self.spec.salvage_count;
            let intents = self.shard_statuses.iter().map(|status| status.completed_intent);
            let recorded_intent = intents.min().unwrap_or_default();
            return self.propose_change(now, |membership| {
                membership.salvage_count = membership.salvage_count.max(salvage_count);
                if recorded_intent > membership.completed_intent {
                    tracing::debug!("takeover commits an intent that the replicas have completed");
                    membership.completed_intent = recorded_intent;
                }
            });
        }

        (self.phase, self.has_served, self.unexplained_fence) = (Phase::Serving, true, None);
        self.is_salvaging = false;
        self.unreadable_sources.clear();
        for disk in self.committer.membership.healthy_set.clone() {
            let tracker = self.get_tracker(disk);
            (tracker.attempt, tracker.last_failure) = (None, None);
        }
        for shard in self.get_striping().iter_shards() {
            // A random start lets the scrub cover the volume even if controllers restart often.
            let scrub_start =
                (self.committer.owner.0 % u128::from(self.count_shard_blocks(shard).max(1))) as u64;
            self.send_command(
                shard,
                Command::Serve { scrub_start, shard_count: self.spec.shard_count },
            );
        }
        let membership = &self.committer.membership;
        let nodes = self.join_node_names(&membership.healthy_set);
        let message = format!("serving in epoch {} from {nodes}", membership.epoch);
        self.emit_event(VolumeEventKind::TakeoverCompleted, message);
        if is_salvage {
            let message = format!(
                "salvaged from {nodes}; recent writes and snapshots may be missing, so check the data"
            );
            self.emit_event(VolumeEventKind::VolumeSalvaged, message);
        }
        if lost_write_count > 0 {
            let message = format!(
                "every healthy replica lost {lost_write_count} unflushed writes; the next flush fails, \
                 and their blocks return I/O errors until they are written again"
            );
            self.emit_event(VolumeEventKind::DataLost, message);
        }
    }
}

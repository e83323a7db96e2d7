//! Describes a volume to operators.

use std::collections::BTreeSet;

use pipevol_protocol::{
    DiskId, Refusal, ReplicaDirective, ReplicaOutage, ReplicaOutageKind, ReplicaSpec, ReplicaState,
    ReplicaStatistics, ReplicaStatus, ShardIndex, Slowness, SlownessCause, StoreError, VolumeState,
    VolumeStatus,
};

use super::attempt::{ReplicaTracker, Stage};
use super::selection::{SelectionError, is_current};
use super::{Phase, VolumeController};
use crate::exchange::{Failure, PeerStatus};

const RECOVERY_ADVICE: &str =
    "the metadata is older than the volume; start every node, and see `pipevol metadata recover`";

pub(super) fn describe_full_disk(node: &str) -> String {
    format!("the disk on {node} is full, so writes fail; free space, trim, or delete snapshots")
}

impl VolumeController {
    pub fn get_status(&self) -> VolumeStatus {
        let (state, reason) = match (self.describe_outage(), &self.phase) {
            (Some(reason), _) => (VolumeState::Unavailable, Some(reason)),
            (None, Phase::Serving) => match self.describe_degradation() {
                Some(reason) => (VolumeState::Degraded, Some(reason)),
                None => (VolumeState::Healthy, None),
            },
            (None, Phase::Stopping { .. } | Phase::Stopped) => {
                (VolumeState::Unavailable, Some("the controller is stopping".to_owned()))
            }
            (None, _) => {
                let reason = "the controller is taking over, which takes a few seconds";
                (VolumeState::Unavailable, Some(reason.to_owned()))
            }
        };
        let replicas =
            self.context.spec.replicas.iter().map(|replica| self.get_replica_status(replica.disk));
        let snapshots = self.context.shard_statuses.iter().flat_map(|status| &status.snapshots);
        VolumeStatus {
            state,
            reason,
            lacks_only_space: state == VolumeState::Degraded && self.has_all_copies(),
            has_fenced_member: self.has_fenced_member(),
            outage: self.find_replica_outage(),
            revision: self.context.committer.membership.revision,
            unrecorded_stamp: self.context.find_unrecorded_stamp(),
            replicas: replicas.collect(),
            snapshots: BTreeSet::from_iter(snapshots.copied()).into_iter().collect(),
            group_progress: self.get_group_progress(),
            retention: self
                .get_lost_write_retention()
                .or_else(|| self.erasure_guard.get_retention(&self.context)),
        }
    }

    fn has_fenced_member(&self) -> bool {
        let is_opened = |disk: &DiskId| {
            self.context.get_attempt(*disk).is_some_and(|attempt| attempt.stage == Stage::Opened)
        };
        matches!(self.phase, Phase::TakingOver(_))
            && self.context.committer.membership.healthy_set.iter().any(is_opened)
    }

    /// Why requests stall until something outside this controller changes.
    pub(super) fn describe_outage(&self) -> Option<String> {
        if let Some(outage) = self.find_replica_outage() {
            return Some(self.describe_replica_outage(&outage));
        }
        let members = &self.context.committer.membership.healthy_set;
        let needs_manager = match &self.phase {
            Phase::TakingOver(_) if self.context.find_unrecorded_stamp().is_some() => {
                return Some(RECOVERY_ADVICE.to_owned());
            }
            Phase::TakingOver(takeover) => match takeover.get_error() {
                Some(SelectionError::DamagedSources(disks)) => {
                    return Some(format!(
                        "a store on {} does not open, and its files may have the only intact copy \
                         of some blocks; copy that data directory, and then `pipevol volume \
                         salvage` replaces the store, after which those blocks read EIO",
                        self.context.join_node_names(disks)
                    ));
                }
                Some(SelectionError::ProtectedSources(disks)) => {
                    return Some(format!(
                        "the replica on {} has the latest writes of one shard, and the only readable \
                         versions of some blocks of another; copy that data directory, and then \
                         `pipevol volume salvage` overwrites them, after which those blocks read EIO",
                        self.context.join_node_names(disks)
                    ));
                }
                Some(SelectionError::UnopenedCandidates(disks)) => {
                    return Some(format!(
                        "the salvage waits for {}, which may have the newest data, and continues \
                         when that replica opens; to give it up, stop its node and salvage again",
                        self.describe_failures(disks)
                    ));
                }
                _ => true,
            },
            Phase::Serving if members.iter().all(|disk| self.is_member_dead(*disk)) => {
                return Some(format!(
                    "disk I/O stalls on {}, so flushes wait, and other requests may; no data is \
                     lost. Check those disks, and erase nothing; the volume resumes by itself",
                    self.context.join_node_names(&self.list_stalled_members())
                ));
            }
            Phase::Serving => members.iter().any(|disk| self.is_member_dead(*disk)),
            Phase::Stopping { .. } | Phase::Stopped => false,
        };
        if needs_manager && self.context.committer.is_deferred() {
            return Some(self.describe_deferral());
        }
        let reason = if self.context.committer.is_recovering() {
            RECOVERY_ADVICE
        } else {
            "the controller cannot commit the healthy set; check the managers"
        };
        (needs_manager && self.context.committer.is_failing()).then(|| reason.to_owned())
    }

    fn find_replica_outage(&self) -> Option<ReplicaOutage> {
        let membership = &self.context.committer.membership;
        let members = &membership.healthy_set;
        let has_flushed_writes = |disk: &DiskId| {
            self.context.get_attempt(*disk).is_some_and(|attempt| attempt.stage == Stage::Opened)
                && !self.has_lost_data(*disk)
        };
        let (kind, disks) = match &self.phase {
            Phase::TakingOver(_) if self.context.find_unrecorded_stamp().is_some() => return None,
            Phase::TakingOver(takeover) => match takeover.get_error()? {
                // An awaited replica may belong to a later healthy set than the members.
                SelectionError::Unreached(disks)
                    if members.iter().any(has_flushed_writes)
                        && !disks.iter().any(|disk| membership.awaited_replicas.contains(disk)) =>
                {
                    (ReplicaOutageKind::UnflushedWritesUnreached, disks)
                }
                SelectionError::Unreached(disks) => {
                    (ReplicaOutageKind::FlushedWritesUnreached, disks)
                }
                SelectionError::NoCurrentMember => (ReplicaOutageKind::NoCurrentMember, members),
                SelectionError::DamagedSources(_)
                | SelectionError::ProtectedSources(_)
                | SelectionError::UnopenedCandidates(_) => {
                    return None;
                }
            },
            Phase::Serving
                if members.iter().all(|disk| self.is_member_dead(*disk))
                    && self.list_stalled_members().is_empty() =>
            {
                (ReplicaOutageKind::FlushedWritesUnreached, members)
            }
            _ => return None,
        };
        Some(ReplicaOutage { kind, disks: disks.clone() })
    }

    fn describe_replica_outage(&self, ReplicaOutage { kind, disks }: &ReplicaOutage) -> String {
        let causes = self.describe_failures(disks);
        match kind {
            ReplicaOutageKind::UnflushedWritesUnreached => {
                format!("flushed data is not at risk, but unflushed writes may be only on {causes}")
            }
            ReplicaOutageKind::FlushedWritesUnreached => {
                format!("flushed data is at risk: the latest writes may be only on {causes}")
            }
            ReplicaOutageKind::NoCurrentMember => format!(
                "flushed data is at risk: the data on {} is missing, damaged or old",
                self.context.join_node_names(disks)
            ),
        }
    }

    /// The members whose only failure is that their disk I/O makes no progress.
    pub(super) fn list_stalled_members(&self) -> Vec<DiskId> {
        let mut members = self.context.committer.membership.healthy_set.clone();
        members.retain(|disk| {
            let mut peers = self.iter_peer_statuses(*disk);
            self.is_member_dead(*disk)
                && peers.all(|(_, peer)| peer.failure.is_none() || peer.has_stalled_disk)
        });
        members
    }

    fn is_member_dead(&self, disk: DiskId) -> bool {
        !matches!(self.find_failure(disk), None | Some(Failure::Slow | Failure::Full))
    }

    fn has_all_copies(&self) -> bool {
        let members = &self.context.committer.membership.healthy_set;
        self.context.spec.count_copies(members) >= self.context.spec.replica_count.into()
            && self.iter_working_members().count() == members.len()
    }

    fn describe_degradation(&self) -> Option<String> {
        let members = &self.context.committer.membership.healthy_set;
        let copy_count = self.context.spec.count_copies(members);
        let is_short = copy_count < self.context.spec.replica_count.into();
        let replicas = self.context.spec.replicas.iter();
        let causes: Vec<_> = replicas
            .filter_map(|replica| {
                match (members.contains(&replica.disk), self.find_failure(replica.disk)) {
                    (true, Some(Failure::Full)) => Some(describe_full_disk(&replica.node)),
                    (true, Some(_)) => {
                        Some(format!("check {}", self.describe_failure(replica.disk)))
                    }
                    (false, _) if is_short => Some(self.describe_stale_replica(replica)),
                    _ => None,
                }
            })
            .collect();
        let mut summary = format!(
            "{} of {} replicas are in the healthy set",
            copy_count, self.context.spec.replica_count
        );
        if copy_count < members.len() {
            summary += " (not counting those that are removed or share a failure domain)";
        }
        let min_replica_count = self.context.spec.min_replica_count;
        if copy_count < min_replica_count.into() {
            summary += &format!(", so writes wait until {min_replica_count} are (--min-replicas)");
        }
        (is_short || !causes.is_empty()).then(|| [&[summary], &causes[..]].concat().join("; "))
    }

    fn describe_stale_replica(&self, replica: &ReplicaSpec) -> String {
        let node = &replica.node;
        match (
            self.context.get_attempt(replica.disk).map(|attempt| attempt.stage),
            replica.directive,
        ) {
            _ if self.context.has_unrecorded_stamp(replica.disk) => {
                format!("the replica on {node} is kept unchanged, because {RECOVERY_ADVICE}")
            }
            _ if self.has_lost_writes(replica.disk) => {
                format!("the replica on {node} is not overwritten")
            }
            (Some(Stage::Learning), _) => {
                format!("{node} is too slow, and joins again once it is prompt")
            }
            (Some(stage), _) if stage >= Stage::Rebuilding => format!("{node} is rebuilding"),
            _ if self
                .context
                .trackers
                .get(&replica.disk)
                .is_some_and(ReplicaTracker::has_lost_blocks) =>
            {
                format!("{} is not overwritten", self.describe_failure(replica.disk))
            }
            (Some(Stage::Opened), ReplicaDirective::Active) => {
                format!("{node} has failed repeatedly, and is rebuilt once it stays connected")
            }
            (_, ReplicaDirective::RebuildDeferred) => {
                format!("the replica on {node} is stale")
            }
            (
                _,
                ReplicaDirective::Lost | ReplicaDirective::Replaced | ReplicaDirective::Retiring,
            ) => {
                format!("the old replica on {node} is being replaced")
            }
            _ if self
                .context
                .trackers
                .get(&replica.disk)
                .is_some_and(ReplicaTracker::has_damaged_store) =>
            {
                format!(
                    "{} is erased and rebuilt once a check finds every block intact on the other replicas",
                    self.describe_failure(replica.disk)
                )
            }
            _ => format!(
                "{} is rebuilt when it recovers, so check that node",
                self.describe_failure(replica.disk)
            ),
        }
    }

    fn describe_failures(&self, disks: &[DiskId]) -> String {
        Vec::from_iter(disks.iter().map(|disk| self.describe_failure(*disk))).join(", ")
    }

    fn describe_failure(&self, disk: DiskId) -> String {
        let failure = self
            .find_failure(disk)
            .or_else(|| self.context.trackers.get(&disk)?.last_failure.as_ref());
        format!(
            "{} ({})",
            self.context.get_node_name(disk),
            failure.unwrap_or(&Failure::Disconnected)
        )
    }

    /// A current failure of a member, in any shard.
    pub(super) fn find_failure(&self, disk: DiskId) -> Option<&Failure> {
        self.iter_peer_statuses(disk).find_map(|(_, peer)| peer.failure.as_ref())
    }

    /// Whether `member` is known to be empty, damaged or rolled back. It stays a member while no other is current.
    fn has_lost_data(&self, member: DiskId) -> bool {
        let watermarks = &self.context.committer.membership.watermarks;
        match self.context.get_attempt(member).filter(|attempt| attempt.stage == Stage::Opened) {
            Some(attempt) => attempt.stores.iter().enumerate().any(|(index, store)| {
                store.is_none_or(|store| !is_current(&store, watermarks.get(index)))
            }),
            None => matches!(
                self.find_failure(member),
                Some(Failure::Regressed | Failure::Refused(Refusal::Store(StoreError::Damaged(_))))
            ),
        }
    }

    fn iter_peer_statuses(&self, disk: DiskId) -> impl Iterator<Item = (ShardIndex, &PeerStatus)> {
        let statuses = self.context.get_striping().iter_shards().zip(&self.context.shard_statuses);
        statuses.filter_map(move |(shard, status)| {
            Some((shard, status.peers.iter().find(|peer| peer.disk == disk)?))
        })
    }

    pub(super) fn get_replica_status(&self, disk: DiskId) -> ReplicaStatus {
        let mut statistics = ReplicaStatistics::default();
        let mut rebuilt_block_count = 0;
        for (shard, peer) in self.iter_peer_statuses(disk) {
            statistics.used_bytes += peer.statistics.used_bytes;
            statistics.shared_bytes += peer.statistics.shared_bytes;
            statistics.lag_count += peer.statistics.lag_count;
            statistics.copied_bytes += peer.statistics.copied_bytes;
            statistics.checksum_error_count += peer.statistics.checksum_error_count;
            statistics.latencies =
                statistics.latencies.combine_with(peer.statistics.latencies, u64::saturating_add);
            let [copied_count, checked_count] = peer
                .rebuild_cursors
                .map(|cursor| cursor.min(self.context.count_shard_blocks(shard)));
            rebuilt_block_count += copied_count;
            statistics.rebuild_progress_bytes +=
                (copied_count + checked_count) * crate::striping::BLOCK_BYTES;
        }
        let (state, rebuild_percent) = match self.context.get_attempt(disk) {
            _ if self.context.committer.is_member(disk) => (
                if self.has_lost_data(disk) { ReplicaState::Stale } else { ReplicaState::Healthy },
                None,
            ),
            Some(attempt) if attempt.stage >= Stage::Rebuilding => {
                let percent = rebuilt_block_count * crate::striping::BLOCK_BYTES * 100
                    / self.context.spec.size_bytes.max(1);
                (ReplicaState::Rebuilding, Some(percent.min(99) as u8))
            }
            _ => (ReplicaState::Stale, None),
        };
        let is_erasable = self.erasable_replicas.contains(&disk);
        let is_removable = self.removable_replicas.contains(&disk);
        let slowness = self.find_slowness(disk, state);
        ReplicaStatus {
            disk,
            state,
            rebuild_percent,
            is_erasable,
            is_removable,
            slowness,
            statistics,
        }
    }

    /// A replica that could not keep up as a learner or a target is not measured between its attempts.
    fn find_slowness(&self, disk: DiskId, state: ReplicaState) -> Option<Slowness> {
        let measured = self.iter_peer_statuses(disk).filter_map(|(_, peer)| peer.slowness);
        let tracker = self.context.trackers.get(&disk).filter(|_| state == ReplicaState::Stale);
        let has_failed = tracker.is_some_and(|tracker| {
            tracker.last_failure == Some(Failure::Slow) && tracker.failure_count > 0
        });
        measured.max_by_key(|slowness| slowness.excess_latency_us).or(has_failed.then_some(
            Slowness {
                cause: SlownessCause::Link,
                excess_latency_us: crate::timing::SLOW_TIMEOUT.as_micros() as u64,
            },
        ))
    }
}

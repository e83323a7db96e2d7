//! Takeover: commit the owner, fence, commit the healthy set, reconcile, commit the watermarks.
//!
//! A controller also takes over from itself when no member holds every acknowledged write. A takeover
//! trusts the metadata. It stops when it meets a commit that the metadata lacks, and the manager
//! recovers the record.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{
    CatalogChange, Checksum, Continuity, DiskId, FeatureLevel, Fence, Intent, IntentAction,
    MAX_HISTORY_LENGTH, Membership, Position, ShardIndex, UnreachedMember, VolumeEventKind,
};

use super::attempt::{ReplicaTracker, Stage};
use super::context::VolumeContext;
use super::selection::{
    ObservedReplica, SelectionError, is_current, is_proven_member, is_unwritten,
};
use super::verdict::{Decision, Evidence, SalvageRequest, SalvageStep, Verdict, decide_takeover};
use crate::exchange::{Command, Failure, OpenedSummary, ReconcilePlan, ShardStatus};
use crate::timing::{MAX_REDIAL_INTERVAL, TAKEOVER_MEMBER_TIMEOUT, TAKEOVER_STALE_TIMEOUT};

/// A member that has failed this many reconciliations is treated as unreached.
const MAX_RECONCILIATION_FAILURE_COUNT: u32 = 2;
const RECONCILIATION_RETRY_DELAY: Duration = Duration::from_secs(20);

enum Step {
    Acquiring {
        start_at: Instant,
    },
    Fencing {
        started_at: Instant,
        error: Option<SelectionError>,
    },
    /// With `is_partial`, the shards with a damaged store are left out, and the takeover then restarts.
    Reconciling {
        report_count: u16,
        is_partial: bool,
    },
}

pub(super) struct Takeover {
    step: Step,
    /// How far this controller had flushed each shard, if it takes over from itself. They are committed
    /// with the epoch, so that a rollback stays detected if this process restarts.
    own_watermarks: Option<Vec<Position>>,
    /// The salvage that has selected its members. It continues even if a new leader does not know of it.
    salvage_count: Option<u64>,
    /// A shard could not restore a write that this controller has acknowledged.
    has_lost_writes: bool,
    /// The latest proposal of the reconciliation's result fails the head's exports.
    fails_exports: bool,
    /// For each shard, the members that a reconciliation failed to copy from.
    unreadable_sources: BTreeMap<ShardIndex, Vec<DiskId>>,
    /// The damaged stores of selected members, which are discarded and replaced by copies.
    replaced_stores: BTreeSet<(DiskId, ShardIndex)>,
    /// The members are identical in every shard without a damaged store.
    has_partial_reconciliation: bool,
    /// See [`ObservedReplica::is_blocked`].
    blocked_replicas: BTreeMap<DiskId, Failure>,
    /// Present after a [`SelectionError::ProtectedSources`], whose read errors may be transient.
    reconcile_at: Option<Instant>,
    reconciliation_failure_counts: BTreeMap<DiskId, u32>,
    /// See [`Evidence::unproven_members`].
    unproven_members: Vec<DiskId>,
    /// See [`Decision::proven_ranks`].
    proven_ranks: Option<Vec<Position>>,
    /// [`TAKEOVER_MEMBER_TIMEOUT`] restarts only once, so that a flapping member can still serve.
    has_restarted_timeout: bool,
}

impl Takeover {
    pub fn new(start_at: Instant, own_watermarks: Option<Vec<Position>>) -> Self {
        let (salvage_count, unreadable_sources, replaced_stores) = Default::default();
        Self {
            step: Step::Acquiring { start_at },
            own_watermarks,
            salvage_count,
            has_lost_writes: false,
            fails_exports: false,
            has_restarted_timeout: false,
            unreadable_sources,
            replaced_stores,
            has_partial_reconciliation: false,
            blocked_replicas: BTreeMap::new(),
            reconcile_at: None,
            reconciliation_failure_counts: BTreeMap::new(),
            unproven_members: Vec::new(),
            proven_ranks: None,
        }
    }

    /// The shards then hold state that is valid only while no other owner has intervened.
    pub fn has_served(&self) -> bool {
        self.own_watermarks.is_some()
    }

    pub fn has_epoch(&self) -> bool {
        !matches!(self.step, Step::Acquiring { .. })
    }

    pub fn get_error(&self) -> Option<&SelectionError> {
        if let Step::Fencing { error, .. } = &self.step { error.as_ref() } else { None }
    }

    /// Starts again with a new epoch.
    pub fn restart(&mut self, context: &mut VolumeContext, start_at: Instant) {
        tracing::debug!("takeover restarts");
        context.broadcast_command(Command::Suspend);
        context.shard_statuses.fill(ShardStatus::default());
        for tracker in context.trackers.values_mut() {
            (tracker.attempt, tracker.last_failure, tracker.retry_at) = (None, None, None);
            tracker.is_late = false;
        }
        self.replaced_stores.clear();
        self.unproven_members.clear();
        self.proven_ranks = None;
        self.step = Step::Acquiring { start_at };
    }

    pub fn handle_new_epoch(&mut self, now: Instant, context: &mut VolumeContext) {
        let Membership { epoch, owner, .. } = context.committer.membership;
        context.broadcast_command(Command::BeginEpoch(Fence { epoch, owner }));
        self.step = Step::Fencing { started_at: now, error: None };
    }

    /// The operator may have started replicas since their last attempts failed.
    pub fn handle_salvage_request(&mut self, now: Instant, context: &mut VolumeContext) {
        if matches!(self.step, Step::Fencing { .. }) {
            self.restart(context, now);
        }
    }

    /// The members that lag in `shard` may have the last flushed version of a block that the source cannot
    /// read. They leave the healthy set, and the erasure guard then decides on their rebuilds.
    pub fn handle_lost_blocks(
        &mut self,
        now: Instant,
        context: &VolumeContext,
        shard: ShardIndex,
        target: DiskId,
    ) {
        let get_rank =
            |disk: &DiskId| Some(context.get_attempt(*disk)?.stores[usize::from(shard.0)]?.rank);
        let members = context.committer.membership.healthy_set.iter();
        let best_rank = members.clone().filter_map(get_rank).max();
        let is_repeated = self.blocked_replicas.get(&target) == Some(&Failure::HasLostBlocks);
        self.reconcile_at = is_repeated.then_some(now + RECONCILIATION_RETRY_DELAY);
        let lagging = members.filter(|disk| **disk == target || get_rank(disk) < best_rank);
        self.blocked_replicas.extend(lagging.map(|disk| (*disk, Failure::HasLostBlocks)));
    }

    pub fn handle_failed_attempt(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        disk: DiskId,
    ) {
        if matches!(self.step, Step::Reconciling { .. }) {
            *self.reconciliation_failure_counts.entry(disk).or_default() += 1;
            let full = context
                .trackers
                .iter()
                .filter(|(_, tracker)| tracker.last_failure == Some(Failure::Full));
            self.blocked_replicas.extend(full.map(|(disk, _)| (*disk, Failure::Full)));
            self.restart(context, now + MAX_REDIAL_INTERVAL / 4);
        }
    }

    pub fn handle_reconciled_shard(&mut self, has_lost_writes: bool) {
        if let Step::Reconciling { report_count, .. } = &mut self.step {
            *report_count += 1;
        }
        self.has_lost_writes |= has_lost_writes;
    }

    /// If another member holds every acknowledged write, the unreadable version was never
    /// acknowledged. Marking it as lost would destroy that member's intact, older version.
    pub fn handle_unreadable_sources(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        shard: ShardIndex,
        mut sources: Vec<DiskId>,
    ) {
        sources.extend(self.unreadable_sources.get(&shard).into_iter().flatten());
        if matches!(self.step, Step::Reconciling { .. })
            && self.has_other_proven_member(context, shard, &sources)
        {
            tracing::debug!("takeover drops a source with an unreadable, unacknowledged write");
            self.unreadable_sources.insert(shard, sources);
            self.restart(context, now);
        }
    }

    /// Returns whether the volume may serve.
    pub fn advance(&mut self, now: Instant, context: &mut VolumeContext) -> bool {
        match self.step {
            _ if context.find_unrecorded_stamp().is_some() => {
                tracing::debug!("takeover waits for newer metadata")
            }
            _ if !context.check_spec_is_current(now) => {}
            Step::Fencing { started_at, .. } => self.advance_fencing(now, context, started_at),
            _ if !context.committer.is_idle() => {}
            Step::Acquiring { start_at } if context.check_deadline(now, start_at) => {
                self.propose_epoch(now, context)
            }
            Step::Reconciling { report_count, is_partial }
                if report_count == context.spec.shard_count =>
            {
                if !is_partial {
                    return self.finish(now, context);
                }
                self.has_partial_reconciliation = true;
                self.restart(context, now);
                return self.advance(now, context);
            }
            Step::Acquiring { .. } | Step::Reconciling { .. } => {}
        }
        false
    }

    fn propose_epoch(&self, now: Instant, context: &mut VolumeContext) {
        let owner = context.committer.owner;
        let random_id = Checksum::compute(&owner.0.to_le_bytes()).0 as u32;
        context.committer.propose(now, |membership| {
            membership.begin_epoch(membership.epoch.successor(random_id), owner);
            for (watermark, own) in
                membership.watermarks.iter_mut().zip(self.own_watermarks.iter().flatten())
            {
                *watermark = (*watermark).max(*own);
            }
        });
    }

    fn advance_fencing(&mut self, now: Instant, context: &mut VolumeContext, started_at: Instant) {
        let mut has_every_answer = true;
        for replica in context.spec.replicas.clone() {
            if !replica.directive.is_lost() {
                context.open_replica_if_due(now, &replica, |shard| {
                    self.replaced_stores.contains(&(replica.disk, shard))
                });
                has_every_answer &= context.get_tracker(replica.disk).last_failure.is_some()
                    || context
                        .get_attempt(replica.disk)
                        .is_some_and(|attempt| attempt.stage == Stage::Opened);
            }
        }
        if context.committer.is_idle()
            && (has_every_answer
                || has_predecessors_members(context)
                || context.check_deadline(now, started_at + TAKEOVER_STALE_TIMEOUT))
        {
            let has_timeout_ended = started_at + TAKEOVER_MEMBER_TIMEOUT <= now;
            let evidence = self.collect_evidence(context, has_timeout_ended, has_every_answer);
            let decision = decide_takeover(&evidence);
            self.execute_decision(now, context, started_at, decision);
        }
    }

    fn collect_evidence<'a>(
        &'a self,
        context: &'a VolumeContext,
        has_member_timeout_ended: bool,
        has_every_answer: bool,
    ) -> Evidence<'a> {
        let (VolumeContext { spec, trackers, .. }, membership) =
            (context, &context.committer.membership);
        let replicas = observe_replicas(context, &self.blocked_replicas);
        let may_open_soon = |replica: &ObservedReplica| {
            replica.is_member
                && replica.stores.is_none()
                && trackers.get(&replica.disk).is_some_and(ReplicaTracker::may_open_soon)
        };
        let mut failing = Vec::from_iter(&self.reconciliation_failure_counts);
        failing.retain(|(_, count)| **count >= MAX_RECONCILIATION_FAILURE_COUNT);
        failing.sort_by_key(|(_, count)| Reverse(**count));
        let creates_snapshot = |Intent { id, action }: &Intent| {
            *id > membership.completed_intent
                && matches!(action, IntentAction::ChangeCatalog(CatalogChange::CreateSnapshot(_)))
        };
        let build_salvage_request = || SalvageRequest {
            candidates: &spec.salvage_candidates,
            min_export: (context.may_have_salvaged_client() && !context.needs_operator_detach())
                .then(|| context.get_failing_min_export()),
            unfinished_snapshot: spec.intent.filter(creates_snapshot).map(|intent| intent.id),
        };
        Evidence {
            membership,
            shard_count: spec.shard_count.into(),
            feature_level: spec.feature_level,
            has_served: self.has_served(),
            failing_members: failing.into_iter().map(|(disk, _)| *disk).collect(),
            has_opening_member: replicas.iter().any(may_open_soon),
            replicas,
            has_member_timeout_ended,
            may_restart_timeout: !self.has_restarted_timeout
                && matches!(self.get_error(), Some(SelectionError::Unreached(_))),
            unrecorded_writer: context.get_unrecorded_writer(),
            unproven_members: &self.unproven_members,
            proven_ranks: self.proven_ranks.clone(),
            salvage: (self.is_salvage_pending(context) && has_every_answer)
                .then(build_salvage_request),
        }
    }

    fn execute_decision(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        mut started_at: Instant,
        Decision { verdict, restarts_timeout, proven_ranks }: Decision,
    ) {
        self.proven_ranks = proven_ranks;
        if restarts_timeout {
            (started_at, self.has_restarted_timeout) = (now, true);
            self.step = Step::Fencing { started_at, error: None };
        }
        match verdict {
            Verdict::AwaitMemberTimeout => {
                context.check_deadline(now, started_at + TAKEOVER_MEMBER_TIMEOUT);
            }
            Verdict::AwaitOpeningMember => self.step = Step::Fencing { started_at, error: None },
            Verdict::RecordPossibleLoss(writer) => {
                tracing::debug!("no member proves that it has every acknowledged write");
                self.unproven_members.clone_from(&context.committer.membership.healthy_set);
                context.committer.propose(now, |membership| {
                    (membership.writer, membership.may_lack_writes) = (Some(writer), true)
                })
            }
            Verdict::RefuteLoss => {
                tracing::debug!("late member proves that it has every acknowledged write");
                context.committer.propose(now, |membership| membership.may_lack_writes = false)
            }
            Verdict::ConfirmRecoveredSet => {
                tracing::debug!("members prove that the recovered healthy set is current");
                context.committer.propose(now, |membership| membership.awaited_replicas.clear())
            }
            Verdict::RecordFlushBounds(bounds) => {
                tracing::debug!("members prove how far the recovered volume was flushed");
                context.committer.propose(now, |membership| membership.flush_bounds = bounds)
            }
            Verdict::Adopt(healthy_set) => self.adopt_healthy_set(now, context, healthy_set),
            Verdict::Salvage(step) => self.execute_salvage(now, context, step),
            Verdict::Unavailable(error) => {
                if !matches!(error, SelectionError::UnopenedCandidates(_)) {
                    context.reopen_damaged_stores(now);
                }
                self.step = Step::Fencing { started_at, error: Some(error) };
            }
        }
    }

    fn execute_salvage(&mut self, now: Instant, context: &mut VolumeContext, step: SalvageStep) {
        let salvage_count = self.get_salvage_count(context);
        self.salvage_count = (step != SalvageStep::Abort).then_some(salvage_count);
        match step {
            SalvageStep::FailExports(min_export) => {
                context.committer.propose(now, |membership| membership.fail_exports(min_export))
            }
            SalvageStep::CancelSnapshot(id) => {
                tracing::debug!("salvage cancels an unfinished snapshot");
                context.committer.propose(now, |membership| {
                    (membership.completed_intent, membership.failed_intent) = (id, id);
                })
            }
            SalvageStep::Adopt(healthy_set) => self.adopt_healthy_set(now, context, healthy_set),
            SalvageStep::Abort => {
                let message = "the salvage failed, because no reachable replica has data; start \
                               every replica that still exists, and salvage again";
                context.emit_event(VolumeEventKind::VolumeUnavailable, message.to_owned());
                context
                    .committer
                    .propose(now, |membership| membership.salvage_count = salvage_count)
            }
        }
    }

    /// Reconciles `selected` if it is the committed set. Otherwise commits it, after which the
    /// selection is made again.
    fn adopt_healthy_set(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        selected: BTreeSet<DiskId>,
    ) {
        let committed =
            BTreeSet::from_iter(context.committer.membership.healthy_set.iter().copied());
        if selected != committed {
            let is_salvage = self.salvage_count.is_some();
            return propose_healthy_set(now, context, &committed, &selected, is_salvage, |disk| {
                if let Some(failure) = self.blocked_replicas.get(disk) {
                    failure.clone()
                } else if self.reconciliation_failure_counts.contains_key(disk) {
                    Failure::Unresponsive
                } else {
                    Failure::Regressed
                }
            });
        }
        if self.salvage_count.is_some() {
            // This precedes the reconciliation, which replaces the positions of the sources.
            let mut listed = context.committer.membership.clone();
            listed.record_salvaged_replicas(
                context.spec.replicas.iter().map(|replica| replica.disk),
                &list_source_positions(context, &selected),
            );
            if listed != context.committer.membership {
                return context.committer.propose(now, |membership| {
                    membership.unreached_members = listed.unreached_members
                });
            }
        }
        let damaged = list_damaged_stores(context);
        if damaged.is_empty() {
            return self.start_reconciliation(now, context, &BTreeSet::new());
        }
        let disks = BTreeSet::from_iter(damaged.iter().map(|(disk, _)| *disk));
        // A store that does not open may still have the only intact copy of a block in its files.
        let shards = BTreeSet::from_iter(damaged.iter().map(|(_, shard)| *shard));
        let is_salvage = self.is_salvage_pending(context);
        let inspected = shards.iter().filter(|_| !is_salvage);
        let results = Vec::from_iter(inspected.map(|shard| inspect_sources(now, context, *shard)));
        // Once another member has the latest writes of the other shards, the damaged one can be evicted and kept.
        if results.contains(&Some(false)) && disks != selected && !self.has_partial_reconciliation {
            tracing::debug!("takeover reconciles only the shards without a damaged store");
            return self.start_reconciliation(now, context, &shards);
        }
        if results.iter().any(|result| *result != Some(true)) {
            let mut attempts = selected.iter().filter_map(|disk| context.get_attempt(*disk));
            if let Step::Fencing { error, .. } = &mut self.step {
                *error = (attempts.any(|attempt| attempt.has_failed_inspection))
                    .then(|| SelectionError::DamagedSources(Vec::from_iter(disks)));
            }
            return context.reopen_damaged_stores(now);
        }
        tracing::debug!("takeover replaces the damaged stores of a member");
        self.replaced_stores = damaged;
        disks.into_iter().for_each(|disk| context.cancel_attempt(disk));
        self.step = Step::Fencing { started_at: now, error: None };
        self.advance_fencing(now, context, now);
    }

    fn start_reconciliation(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        skipped_shards: &BTreeSet<ShardIndex>,
    ) {
        let protected =
            self.blocked_replicas.iter().filter(|(_, failure)| **failure == Failure::HasLostBlocks);
        let (members, evicted): (Vec<_>, Vec<_>) =
            protected.map(|(disk, _)| *disk).partition(|disk| context.committer.is_member(*disk));
        // A lagging member that another shard needs is overwritten only if an evicted one keeps its versions.
        let is_opened = |disk: &DiskId| {
            context.get_attempt(*disk).is_some_and(|attempt| !attempt.has_damaged_store())
        };
        let overwritten = if self.is_salvage_pending(context) {
            context.committer.membership.healthy_set.clone()
        } else if members.is_empty() || evicted.iter().any(is_opened) {
            members
        } else if context.check_deadline(now, self.reconcile_at.unwrap_or(now)) {
            Vec::new()
        } else {
            if let Step::Fencing { error, .. } = &mut self.step {
                *error = Some(SelectionError::ProtectedSources(members));
            }
            return;
        };
        overwritten
            .into_iter()
            .for_each(|disk| context.broadcast_command(Command::PermitLostMarks(disk)));
        for (_, tracker) in
            context.trackers.iter_mut().filter(|(disk, _)| !context.committer.is_member(**disk))
        {
            tracker.attempt = None;
        }
        for shard in
            context.get_striping().iter_shards().filter(|shard| !skipped_shards.contains(shard))
        {
            let membership = &context.committer.membership;
            let unreadable = self.unreadable_sources.get(&shard);
            let excluded =
                unreadable.filter(|disks| self.has_other_proven_member(context, shard, disks));
            let plan = ReconcilePlan {
                members: membership.healthy_set.clone(),
                excluded_sources: excluded.cloned().unwrap_or_default(),
                watermark: membership
                    .watermarks
                    .get(usize::from(shard.0))
                    .copied()
                    .unwrap_or_default(),
                completed_intent: membership.completed_intent,
                failed_intent: membership.failed_intent,
            };
            context.send_command(shard, Command::Reconcile(plan));
        }
        let report_count = skipped_shards.len() as u16;
        self.step = Step::Reconciling { report_count, is_partial: report_count > 0 };
    }

    /// Returns whether the result of the reconciliation is committed.
    fn finish(&mut self, now: Instant, context: &mut VolumeContext) -> bool {
        let (watermarks, salvage_count) =
            (context.list_watermarks(), self.get_salvage_count(context));
        if context.committer.membership.watermarks == watermarks {
            self.emit_events(context);
            return true;
        }
        let recorded_intent =
            context.shard_statuses.iter().map(|status| status.completed_intent).min();
        let writer = context.get_expected_writer();
        let judges_writer = !self.has_served() && !context.spec.is_repair_owner;
        let may_have_lost_writes = judges_writer
            && context.committer.membership.may_lack_writes
            && context.may_have_unsynced_client();
        // A salvage has already failed the export.
        self.fails_exports =
            (self.has_lost_writes || may_have_lost_writes) && self.salvage_count.is_none();
        let min_export = self.fails_exports.then(|| context.get_failing_min_export());
        let has_only_unflushed_loss = context.spec.feature_level >= FeatureLevel::V6
            && context.spec.get_export_range().is_some()
            && !context.needs_operator_detach();
        context.committer.propose(now, |membership| {
            membership.watermarks = watermarks;
            if judges_writer {
                (membership.writer, membership.may_lack_writes) = (writer, false);
            }
            membership.awaited_replicas.clear();
            membership.flush_bounds.clear();
            membership.salvage_count = membership.salvage_count.max(salvage_count);
            if let Some(min_export) = min_export {
                membership.fail_exports(min_export);
                membership.has_only_unflushed_loss = has_only_unflushed_loss;
            }
            if let Some(intent) =
                recorded_intent.filter(|intent| *intent > membership.completed_intent)
            {
                tracing::debug!("takeover commits an intent that the replicas have completed");
                membership.completed_intent = intent;
            }
        });
        false
    }

    fn emit_events(&self, context: &mut VolumeContext) {
        let membership = &context.committer.membership;
        let nodes = context.join_node_names(&membership.healthy_set);
        let message = format!("serving in epoch {} from {nodes}", membership.epoch);
        context.emit_event(VolumeEventKind::TakeoverCompleted, message);
        if self.salvage_count.is_some() {
            let message = format!(
                "salvaged from {nodes}; recent writes and snapshots may be missing, so check the data"
            );
            context.emit_event(VolumeEventKind::VolumeSalvaged, message);
        }
        if self.fails_exports {
            let message = "unflushed writes may be lost, and the flushed data is intact; the export fails every \
                           request until you stop its client, detach the volume and attach it again";
            context.emit_event(VolumeEventKind::DataLost, message.to_owned());
        }
    }

    fn has_other_proven_member(
        &self,
        context: &VolumeContext,
        shard: ShardIndex,
        excluded: &[DiskId],
    ) -> bool {
        let others =
            context.committer.membership.healthy_set.iter().filter(|disk| !excluded.contains(disk));
        let mut stores =
            others.filter_map(|disk| context.get_attempt(*disk)?.stores[usize::from(shard.0)]);
        let Membership { watermarks, awaited_replicas, flush_bounds, .. } =
            &context.committer.membership;
        let bound = flush_bounds.get(usize::from(shard.0));
        // A member of a salvaged healthy set may have missed acknowledged writes.
        !self.is_salvage_pending(context)
            && stores.any(|store| {
                !store.lacks_released_writes
                    && (self.has_served()
                        || is_proven_member(&store, !awaited_replicas.is_empty())
                        || (bound.is_some() && is_current(&store, bound))
                        || (is_unwritten(watermarks)
                            && is_current(&store, watermarks.get(usize::from(shard.0)))))
            })
    }

    fn get_salvage_count(&self, context: &VolumeContext) -> u64 {
        context.spec.salvage_count.max(self.salvage_count.unwrap_or(0))
    }

    fn is_salvage_pending(&self, context: &VolumeContext) -> bool {
        self.get_salvage_count(context) > context.committer.membership.salvage_count
    }
}

/// Whether every member that the predecessor has just synced is open, and has not restarted. A stale replica
/// then knows of no later history, and the predecessor's clients need not wait for its answer.
fn has_predecessors_members(context: &VolumeContext) -> bool {
    let membership = &context.committer.membership;
    let is_continuous = |store: &Option<OpenedSummary>| {
        store.is_some_and(|store| store.continuity == Continuity::Uninterrupted)
    };
    context.host.predecessor_epoch == Some(membership.get_served_stamp().epoch)
        && membership.healthy_set.iter().all(|disk| {
            context.get_attempt(*disk).is_some_and(|attempt| {
                attempt.stage == Stage::Opened && attempt.stores.iter().all(is_continuous)
            })
        })
}

/// For each shard, the highest rank of the `selected` replicas.
fn list_source_positions(context: &VolumeContext, selected: &BTreeSet<DiskId>) -> Vec<Position> {
    let positions = (0..context.spec.shard_count.into()).map(|index: usize| {
        let stores = selected.iter().filter_map(|disk| context.get_attempt(*disk)?.stores[index]);
        stores.map(|store| store.rank).max().unwrap_or_default()
    });
    positions.collect()
}

fn list_damaged_stores(context: &VolumeContext) -> BTreeSet<(DiskId, ShardIndex)> {
    let mut damaged = BTreeSet::new();
    for &disk in &context.committer.membership.healthy_set {
        let stores = context.get_attempt(disk).into_iter().flat_map(|attempt| &attempt.stores);
        let shards = context.get_striping().iter_shards().zip(stores);
        damaged.extend(shards.filter(|(_, store)| store.is_none()).map(|(shard, _)| (disk, shard)));
    }
    damaged
}

/// Returns whether each block of `shard` was read intact on a member that has every flushed write, or
/// `None` while a running inspection can change that.
fn inspect_sources(now: Instant, context: &mut VolumeContext, shard: ShardIndex) -> Option<bool> {
    let members = context.committer.membership.healthy_set.iter();
    let stores = Vec::from_iter(members.filter_map(|&disk| {
        Some((disk, context.get_attempt(disk)?.stores[usize::from(shard.0)]?))
    }));
    let best_rank = stores.iter().map(|(_, store)| store.rank).max();
    let watermark = context.committer.membership.watermarks.get(usize::from(shard.0)).copied();
    let results = Vec::from_iter(stores.into_iter().filter_map(|(disk, store)| {
        // An unproven store may be an old image.
        let is_awaited = context.committer.membership.awaited_replicas.contains(&disk);
        let is_proven =
            is_proven_member(&store, is_awaited) && is_current(&store, watermark.as_ref());
        (is_proven || Some(store.rank) == best_rank)
            .then(|| context.inspect_store(now, disk, shard))
    }));
    let is_complete = results.iter().all(Option::is_some);
    let common_ranges = results.into_iter().flatten().reduce(|left, right| {
        let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
        let ranges =
            pairs.map(|(left, right)| left.start.max(right.start)..left.end.min(right.end));
        ranges.filter(|range| !range.is_empty()).collect()
    });
    common_ranges.map(|ranges| ranges.is_empty()).filter(|is_intact| *is_intact || is_complete)
}

fn observe_replicas(
    context: &VolumeContext,
    blocked: &BTreeMap<DiskId, Failure>,
) -> Vec<ObservedReplica> {
    // The specification can be older than the membership.
    let members = context.committer.membership.healthy_set.iter().copied();
    let disks = BTreeSet::from_iter(
        context.spec.replicas.iter().map(|replica| replica.disk).chain(members),
    );
    let observe_replica = |disk| {
        let is_lost = context.find_replica(disk).is_some_and(|replica| replica.directive.is_lost());
        let stores = match context.get_attempt(disk) {
            Some(attempt) if attempt.stage == Stage::Opened => Some(attempt.stores.clone()),
            _ => is_lost.then(|| vec![None; context.spec.shard_count.into()]),
        };
        let is_awaited = context.committer.membership.awaited_replicas.contains(&disk);
        ObservedReplica {
            disk,
            is_member: context.committer.is_member(disk),
            was_removed_late: context
                .trackers
                .get(&disk)
                .is_some_and(|tracker| tracker.was_removed_late),
            is_awaited,
            is_blocked: blocked.contains_key(&disk),
            is_protected: blocked.get(&disk) == Some(&Failure::HasLostBlocks),
            stores,
        }
    };
    disks.into_iter().map(observe_replica).collect()
}

fn propose_healthy_set(
    now: Instant,
    context: &mut VolumeContext,
    committed: &BTreeSet<DiskId>,
    selected: &BTreeSet<DiskId>,
    is_salvage: bool,
    get_failure: impl Fn(&DiskId) -> Failure,
) {
    if !selected.is_subset(committed) {
        tracing::debug!("takeover adopts a replica from outside the healthy set");
    }
    let source_positions = list_source_positions(context, selected);
    let mut unreached = context.committer.membership.unreached_members.clone();
    unreached
        .retain(|member| !selected.contains(&member.disk) && !committed.contains(&member.disk));
    for disk in committed.difference(selected) {
        let tracker = context.get_tracker(*disk);
        if tracker.attempt.as_ref().is_some_and(|attempt| attempt.stage == Stage::Opened) {
            tracing::debug!("takeover evicts a member that it reached");
            tracker.last_failure = Some(get_failure(disk));
        } else {
            tracing::debug!("takeover evicts an unreached or empty member");
            unreached.push(UnreachedMember::new(*disk, source_positions.clone()));
        }
    }
    context.committer.propose(now, |membership| {
        membership.unreached_members =
            unreached.split_off(unreached.len().saturating_sub(MAX_HISTORY_LENGTH));
        membership.eviction_count += committed.difference(selected).count() as u64;
        membership.healthy_set.retain(|disk| selected.contains(disk));
        membership.healthy_set.extend(selected.difference(committed));
        // After this commit, an ordinary takeover can continue from `selected`.
        if is_salvage {
            let replicas = context.spec.replicas.iter().map(|replica| replica.disk);
            membership.record_salvaged_replicas(replicas, &source_positions);
        }
    });
}

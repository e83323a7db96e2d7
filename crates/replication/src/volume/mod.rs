//! The owner of a volume's epoch and healthy set. It directs the shards, and is off the data path.
//!
//! Each input updates the state and then calls `advance`, which derives the next step from the
//! state alone.

mod attempt;
mod clone_guard;
mod committer;
mod context;
mod erasure_guard;
mod group_cut;
mod healthy_set;
mod intents;
mod late_removal;
mod partition_guard;
mod queries;
mod selection;
mod status;
mod sync_request;
mod takeover;
mod unreached_members;
mod verdict;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    CatalogChange, CommitOutcome, CommitRequest, DiskId, EncodedRecordCopy, ExportId, IntentAction,
    IntentId, Membership, OwnerId, RecordCopy, ReplicaDirective, ReplicaSpec, ShardIndex,
    SnapshotId, VerifyReport, VolumeEvent, VolumeEventKind, VolumeSpec, WriteGeneration,
};
pub use queries::VerifyError;
pub use sync_request::SyncProgress;
pub use writer::HostEvidence;

use self::clone_guard::CloneGuard;
use self::committer::{Committer, Settlement};
use self::context::VolumeContext;
use self::erasure_guard::ErasureGuard;
use self::intents::RunningIntent;
use self::partition_guard::PartitionGuard;
use self::queries::{Aggregates, Verification};
use self::sync_request::SyncRequest;
use self::takeover::Takeover;
use crate::exchange::{
    AttemptStep, Check, ClientPolicy, Command, Failure, Report, ShardCommand, ShardReport,
};
use crate::timing::{DEAD_TIMEOUT, MIN_REDIAL_INTERVAL};

/// How long a stopping controller waits for its last sync and its last commit.
const STOP_TIMEOUT: Duration = DEAD_TIMEOUT;
/// The same in a handover, whose clients wait meanwhile, and whose writes are already synced.
const HANDOVER_STOP_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub enum VolumeAction {
    Command {
        shard: ShardIndex,
        command: ShardCommand,
    },
    /// Answer exactly once, through [`VolumeController::handle_commit_result`].
    Commit(Box<CommitRequest>),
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
    TakingOver(Box<Takeover>),
    Serving,
    Stopping { deadline: Instant, report_count: u16, is_handover: bool },
    Stopped,
}

pub struct VolumeController {
    context: VolumeContext,
    phase: Phase,
    /// What the shards were last sent.
    policy: ClientPolicy,
    record_copy: Arc<RecordCopy>,
    erasure_guard: ErasureGuard,
    clone_guard: CloneGuard,
    partition_guard: PartitionGuard,
    erasable_replicas: Vec<DiskId>,
    /// See [`pipevol_protocol::ReplicaStatus::is_removable`].
    removable_replicas: Vec<DiskId>,
    intent: Option<RunningIntent>,
    sync_request: SyncRequest,
    verifications: Aggregates<Verification>,
    usage_queries: Aggregates<BTreeMap<SnapshotId, u64>>,
    damage_event_times: BTreeMap<VolumeEventKind, Instant>,
    has_reported_outage: bool,
    has_full_member: bool,
    /// A commit was proposed since a shard first reported a blocked change.
    has_probed_manager: bool,
    /// When a commit that had waited last removed a working member.
    late_removal_at: Option<Instant>,
    /// The intent that was running when a new epoch last dropped such changes.
    blocked_intent: Option<IntentId>,
    clone_errors: Option<intents::CloneErrors>,
}

impl VolumeController {
    /// `owner` must be random. `membership` may be out of date.
    pub fn new(
        owner: OwnerId,
        spec: VolumeSpec,
        membership: Membership,
        host: HostEvidence,
        now: Instant,
    ) -> Self {
        let committer = Committer::new(&spec, owner, membership, now);
        let mut controller = Self {
            context: VolumeContext::new(spec, committer, host),
            phase: Phase::TakingOver(Takeover::new(now, None).into()),
            // As in a new shard.
            policy: ClientPolicy {
                encryption: Some(pipevol_protocol::Encryption::Locked),
                ..Default::default()
            },
            record_copy: Arc::default(),
            erasable_replicas: Vec::new(),
            removable_replicas: Vec::new(),
            erasure_guard: ErasureGuard::default(),
            clone_guard: CloneGuard::default(),
            partition_guard: PartitionGuard::default(),
            intent: None,
            sync_request: SyncRequest::default(),
            verifications: BTreeMap::new(),
            usage_queries: BTreeMap::new(),
            damage_event_times: BTreeMap::new(),
            has_reported_outage: false,
            has_full_member: false,
            has_probed_manager: false,
            late_removal_at: None,
            blocked_intent: None,
            clone_errors: None,
        };
        controller.advance(now);
        controller
    }

    pub fn handle_spec(&mut self, now: Instant, mut spec: VolumeSpec) {
        // A salvage that has selected its members continues under a new leader, which lists no candidates.
        if spec.salvage_count == 0 {
            spec.salvage_candidates = std::mem::take(&mut self.context.spec.salvage_candidates);
            spec.salvaged_export = self.context.spec.salvaged_export;
        }
        for &ReplicaSpec { disk, ref node, address, .. } in &spec.replicas {
            if self.context.find_replica(disk).is_some_and(|old| old.address != address) {
                let node = node.clone();
                self.context.broadcast_command(Command::SetAddress { disk, node, address });
                self.context.redial_replica(disk);
            }
        }
        // A store that returns, or becomes surplus, is judged by a check that starts afterwards.
        let is_present = |replica: &ReplicaSpec| !replica.directive.is_lost();
        let mut present = spec.replicas.iter().filter(|replica| is_present(replica));
        if spec.replica_count < self.context.spec.replica_count
            || present
                .any(|replica| !self.context.find_replica(replica.disk).is_some_and(is_present))
        {
            self.erasure_guard.end_operation(&mut self.context);
        }
        if spec.salvage_count > self.context.spec.salvage_count
            && let Phase::TakingOver(takeover) = &mut self.phase
        {
            takeover.handle_salvage_request(now, &mut self.context);
        }
        // A recovered record can have an export that old metadata had fenced. A successor serves it.
        if spec.head_export != self.context.spec.head_export
            && spec.head_export.is_some_and(|export| export < self.policy.min_export)
        {
            self.relinquish_volume();
        }
        // Only the takeover of a new owner judges the writer.
        if spec.is_repair_owner != self.context.spec.is_repair_owner {
            self.finish_stop();
        }
        self.context.committer.set_spec_version(spec.description.version);
        self.context.spec = spec;
        self.advance(now);
    }

    /// Compares the manager's copy of the membership, which may be delayed, with this one.
    pub fn handle_recorded_membership(&mut self, now: Instant, recorded: &Membership) {
        let own = &self.context.committer.membership;
        let is_newer = recorded.get_stamp() > own.get_stamp()
            && recorded.supersedes(own.get_stamp())
            && recorded.owner != self.context.committer.owner;
        let is_idle = self.context.committer.is_idle();
        match (self.has_served(), &mut self.phase) {
            (true, _) if is_newer => self.relinquish_volume(),
            (false, Phase::TakingOver(takeover)) if is_newer && is_idle => {
                self.context.committer.membership = recorded.clone();
                takeover.restart(&mut self.context, now);
            }
            _ => {}
        }
        self.advance(now);
    }

    /// `None` means that the request failed or timed out, so its effect is unknown.
    pub fn handle_commit_result(&mut self, now: Instant, result: Option<CommitOutcome>) {
        match (self.context.committer.handle_result(now, result), &mut self.phase) {
            (None, _) | (_, Phase::Stopped) => {}
            (Some(Settlement::Advanced { previous }), phase) => {
                if let Phase::TakingOver(takeover) = phase
                    && self.context.committer.membership.epoch > previous.epoch
                {
                    takeover.handle_new_epoch(now, &mut self.context);
                }
                self.clear_completed_intent();
                // A member that is about to be removed may still be reachable, and learns of its removal.
                self.configure_shards();
                self.apply_membership(now, &previous);
            }
            (Some(Settlement::Conflict), Phase::TakingOver(takeover)) if !takeover.has_served() => {
                takeover.restart(&mut self.context, now + MIN_REDIAL_INTERVAL)
            }
            (Some(Settlement::Conflict | Settlement::NotAssigned), _) => self.relinquish_volume(),
        }
        self.advance(now);
    }

    pub fn handle_report(&mut self, now: Instant, shard: ShardIndex, report: ShardReport) {
        if report.epoch != self.context.committer.membership.epoch {
            return;
        }
        let shard_count = self.context.spec.shard_count;
        match (*report.report, &mut self.phase, &mut self.intent) {
            (_, Phase::Stopped, _) => {}
            (_, Phase::TakingOver(takeover), _) if !takeover.has_epoch() => {}
            (Report::Status(status), ..) => {
                self.context.shard_statuses[usize::from(shard.0)] = status
            }
            (Report::Stopped, Phase::Stopping { report_count, .. }, _) => *report_count += 1,
            (_, Phase::Stopping { .. }, _) => {}
            (Report::Attempt { disk, attempt, step }, phase, _) => {
                if matches!(step, AttemptStep::Failed(Failure::HasLostBlocks)) {
                    self.erasure_guard.handle_lost_blocks(disk);
                    if let Phase::TakingOver(takeover) = phase {
                        takeover.handle_lost_blocks(now, &self.context, shard, disk);
                    }
                }
                if self.context.handle_attempt_step(now, shard, disk, attempt, step)
                    && let Phase::TakingOver(takeover) = phase
                {
                    takeover.handle_failed_attempt(now, &mut self.context, disk);
                }
            }
            (Report::MemberFailed { disk, failure, responsive }, Phase::Serving, _) => {
                self.handle_member_failure(now, disk, failure, &responsive);
            }
            (Report::Reconciled { has_lost_writes }, Phase::TakingOver(takeover), _) => {
                takeover.handle_reconciled_shard(has_lost_writes)
            }
            (Report::SourcesUnreadable(sources), Phase::TakingOver(takeover), _) => {
                takeover.handle_unreadable_sources(now, &mut self.context, shard, sources)
            }
            (Report::CutSequenced, _, Some(intent)) => {
                intent.sequenced_count += 1;
                if intent.sequenced_count == shard_count && !intent.group_cut.is_held() {
                    self.context.broadcast_command(Command::ReleaseCut);
                }
            }
            (Report::Synced(id), ..) => self.sync_request.handle_synced_shard(id),
            (Report::IntentDurable, _, Some(intent)) => intent.durable_count += 1,
            (Report::Checked { check: Check::BeforeErasure(id), summary }, ..) => {
                let lost_offsets = self.to_volume_offsets(shard, &summary.lost_blocks);
                self.erasure_guard.handle_result(
                    now,
                    id,
                    shard,
                    &summary,
                    lost_offsets,
                    shard_count,
                );
                if summary.mismatch_count > 0 {
                    self.handle_damage(now, shard, &summary);
                }
            }
            (Report::Checked { check: Check::BeforeClone(id), summary }, ..) => {
                self.clone_guard.handle_result(id, &summary)
            }
            (Report::Checked { check: Check::Verify(id), summary }, ..) => {
                self.handle_verified(shard, id, summary)
            }
            (Report::Usage { id, snapshots }, ..) => self.handle_usage(id, snapshots),
            (Report::DamageFound(summary), ..) => {
                if summary.lost_block_count > 0 {
                    self.erasure_guard.handle_reported_loss(shard);
                }
                self.handle_damage(now, shard, &summary);
            }
            _ => {}
        }
        self.advance(now);
    }

    /// Syncs and records the watermarks, as far as that is quickly possible.
    pub fn stop(&mut self, now: Instant) {
        self.begin_stop(now, false);
    }

    /// Commits nothing, because the successor runs on this node and gets [`Self::get_synced_record`].
    pub fn stop_for_handover(&mut self, now: Instant) {
        self.begin_stop(now, true);
    }

    fn begin_stop(&mut self, now: Instant, is_handover: bool) {
        match self.phase {
            Phase::Serving => {
                self.context.broadcast_command(Command::Stop);
                let deadline = now + if is_handover { HANDOVER_STOP_TIMEOUT } else { STOP_TIMEOUT };
                self.phase = Phase::Stopping { deadline, report_count: 0, is_handover };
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
        self.context.wake_time
    }

    pub fn poll_action(&mut self) -> Option<VolumeAction> {
        self.context.actions.pop_front()
    }

    /// What this controller knows of the record, for a manager with old metadata.
    pub fn get_record_copy(&self) -> &Arc<RecordCopy> {
        &self.record_copy
    }

    /// The manager must end it, so that a client of a migration's source can write.
    pub fn find_blocking_generation(&self) -> Option<WriteGeneration> {
        let generations =
            self.context.shard_statuses.iter().map(|status| status.blocking_generation);
        generations.flatten().max().filter(|generation| *generation >= self.policy.write_generation)
    }

    fn advance(&mut self, now: Instant) {
        self.context.wake_time = None;
        self.configure_shards();
        self.advance_group_cut(now);
        match self.phase {
            Phase::TakingOver(ref mut takeover) => {
                if takeover.advance(now, &mut self.context) {
                    self.start_serving();
                }
            }
            Phase::Stopping { deadline, report_count, is_handover } => {
                self.advance_stop(now, deadline, report_count, is_handover)
            }
            Phase::Serving | Phase::Stopped => {}
        }
        match self.phase {
            Phase::Serving => {
                self.start_queued_queries();
                self.advance_sync(now);
                self.advance_serving(now);
            }
            Phase::Stopped => return self.fail_queries("the controller has stopped"),
            _ => {}
        }
        self.update_erasable_replicas(now);
        self.review_eviction_to_one_copy(now);
        self.report_outage();
        self.context.actions.extend(
            self.context.committer.poll_request(now).map(Box::new).map(VolumeAction::Commit),
        );
        if let Some(retry_at) = self.context.committer.poll_timeout() {
            self.context.check_deadline(now, retry_at);
        }
    }

    /// Whether this controller has completed a takeover, or has stopped.
    pub fn has_served(&self) -> bool {
        !matches!(&self.phase, Phase::TakingOver(takeover) if !takeover.has_served())
    }

    /// No client may write after a revert that its export preceded, or beside the export's successor.
    fn configure_shards(&mut self) {
        let (spec, membership) = (&self.context.spec, &self.context.committer.membership);
        let revert = spec.intent.filter(|intent| {
            matches!(intent.action, IntentAction::ChangeCatalog(CatalogChange::Revert(_)))
        });
        let bounds = [
            spec.head_export,
            revert.map(|intent| ExportId(intent.id.0)),
            Some(membership.min_export),
            self.context.has_failed_export().then(|| self.context.get_failing_min_export()),
        ];
        let policy = ClientPolicy {
            min_export: bounds.into_iter().flatten().fold(self.policy.min_export, Ord::max),
            writer_export: membership.writer.map(|writer| writer.export),
            write_generation: spec.write_generation.unwrap_or_default(),
            is_migrating: spec.is_migrating,
            min_member_count: spec.min_replica_count.into(),
            copies: spec.get_copy_counter(),
            encryption: spec.encryption,
            accepted_slow_replicas: (spec.replicas.iter())
                .filter_map(|replica| replica.accepts_slowness.then_some(replica.disk))
                .collect(),
            slow_links: (spec.replicas.iter())
                .filter_map(|replica| replica.has_slow_link.then_some(replica.disk))
                .collect(),
        };
        if (membership, &spec.description)
            != (&self.record_copy.membership, &self.record_copy.description)
        {
            let copy = RecordCopy {
                membership: membership.clone(),
                description: spec.description.clone(),
                is_removal_notice: false,
                has_removal_barrier: membership.awaited_replicas.is_empty(),
            };
            let previous_members = self.record_copy.membership.healthy_set.iter();
            let removed = previous_members.filter(|disk| !membership.healthy_set.contains(disk));
            let encode_notice =
                || EncodedRecordCopy::new(&RecordCopy { is_removal_notice: true, ..copy.clone() });
            let removal_notices = removed.map(|disk| (*disk, encode_notice())).collect();
            self.context.broadcast_command(Command::SetRecordCopy {
                copy: EncodedRecordCopy::new(&copy),
                removal_notices,
            });
            self.record_copy = Arc::new(copy);
        }
        if self.policy != policy {
            self.policy = policy.clone();
            self.context.broadcast_command(Command::Configure(policy));
        }
    }

    /// The manager deletes the store of a retiring replica that has left the healthy set.
    fn update_erasable_replicas(&mut self, now: Instant) {
        let VolumeContext { spec, committer, .. } = &self.context;
        let retired = spec.replicas.iter().filter(|replica| {
            replica.directive == ReplicaDirective::Retiring
                && !committer.may_be_member(replica.disk)
                && committer.membership.find_unreached_member(replica.disk).is_none()
                && matches!(self.phase, Phase::Serving)
        });
        let retired = Vec::from_iter(retired.map(|replica| replica.disk));
        let members = committer.membership.healthy_set.clone();
        (self.erasable_replicas, self.removable_replicas) = Default::default();
        for disk in retired {
            let is_erasable =
                self.erasure_guard.permits_erasure(now, &mut self.context, disk, &members);
            if self.erasure_guard.permits_removal(&self.context, disk, &members)
                && !self.erasure_guard.needs_comparison(&self.context, disk)
            {
                self.removable_replicas.push(disk);
                self.erasable_replicas.extend(is_erasable.then_some(disk));
            }
        }
    }

    fn start_serving(&mut self) {
        self.phase = Phase::Serving;
        for disk in self.context.committer.membership.healthy_set.clone() {
            let tracker = self.context.get_tracker(disk);
            (tracker.attempt, tracker.last_failure) = (None, None);
        }
        for (index, shard) in self.context.get_striping().iter_shards().enumerate() {
            let scrub_start =
                self.context.committer.membership.scrub_cursors.get(index).copied().unwrap_or(0);
            self.context.shard_statuses[index].scrub_cursor = scrub_start;
            self.context.send_command(
                shard,
                Command::Serve { scrub_start, shard_count: self.context.spec.shard_count },
            );
        }
    }

    fn take_over_again(&mut self, now: Instant) {
        tracing::debug!("controller takes over from itself");
        let mut takeover = Takeover::new(now, Some(self.context.list_watermarks()));
        self.erasure_guard.end_operation(&mut self.context);
        self.cancel_clone_check();
        takeover.restart(&mut self.context, now);
        self.fail_queries("its controller is restarting; try again");
        (self.phase, self.intent) = (Phase::TakingOver(takeover.into()), None);
    }

    fn report_outage(&mut self) {
        let outage = self.describe_outage();
        let was_reported = std::mem::replace(&mut self.has_reported_outage, outage.is_some());
        if let Some(reason) = outage {
            self.fail_queries(&reason);
            if !was_reported {
                self.context.emit_event(VolumeEventKind::VolumeUnavailable, reason);
            }
        }
    }

    fn advance_stop(
        &mut self,
        now: Instant,
        deadline: Instant,
        report_count: u16,
        is_handover: bool,
    ) {
        let is_synced = report_count == self.context.spec.shard_count;
        if is_synced {
            let epoch = self.context.committer.membership.epoch;
            self.context.host.synced_epoch = (!self.context.spec.is_repair_owner).then_some(epoch);
        }
        if is_synced && !is_handover {
            self.commit_clean_stop(now);
        }
        let committer = &self.context.committer;
        let is_done = is_synced && (is_handover || committer.is_idle() || committer.is_failing());
        if is_done || self.context.check_deadline(now, deadline) {
            self.finish_stop();
        }
    }

    fn relinquish_volume(&mut self) {
        if self.has_served() && !matches!(self.phase, Phase::Stopping { .. } | Phase::Stopped) {
            let message = "this controller has stopped serving, because the volume was deleted or attached elsewhere";
            self.context.emit_event(VolumeEventKind::OwnershipLost, message.to_owned());
        }
        self.finish_stop();
    }

    fn finish_stop(&mut self) {
        if !matches!(self.phase, Phase::Stopped) {
            self.context.broadcast_command(Command::Suspend);
            self.phase = Phase::Stopped;
            self.context.actions.push_back(VolumeAction::Stopped);
        }
    }

    /// Proposes `update` together with the current watermarks and scrub cursors.
    fn propose_change(&mut self, now: Instant, update: impl FnOnce(&mut Membership)) {
        let progress = (self.context.list_watermarks(), self.context.list_scrub_cursors());
        self.context.committer.propose(now, |membership| {
            (membership.watermarks, membership.scrub_cursors) = progress;
            update(membership);
        });
    }
}

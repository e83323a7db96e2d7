//! One run of one volume's controller: applies its assignments in a safe order, and builds its report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use pipevol_api::{
    Evidence, EvidenceKind, MigrationReport, MigrationRole, Query, QueryKind, QueryResult,
    VolumeAssignment, VolumeReport,
};
use pipevol_protocol::{CommitRequest, ExportId, OwnerId, ShardIndex, VolumeEvent, WriterState};
use pipevol_replication::{
    HostEvidence, ShardCommand, SyncProgress, VolumeAction, VolumeController,
};

use crate::migration_source::MigrationSource;
use crate::{HandoverObstacle, HandoverStep, HeadClients};

/// The exports and settings are those of [`VolumeDriver::get_assignment`].
pub enum DriverAction {
    /// Close every other export, and drain its clients.
    RetainExports,
    /// Open the exports, and give the size and limits to their clients.
    OpenExports,
    /// Pause every client, later ones too, and answer with [`VolumeDriver::handle_drained_clients`].
    PauseClients,
    ResumeClients,
    Command {
        shard: ShardIndex,
        command: ShardCommand,
    },
    /// See [`VolumeAction::Commit`].
    Commit(Box<CommitRequest>),
    Event(VolumeEvent),
    /// The report has a new query result.
    QueryFinished,
    /// See [`VolumeAction::Stopped`].
    Stopped {
        was_requested: bool,
    },
}

pub struct VolumeDriver {
    owner: OwnerId,
    host: HostEvidence,
    assignment: VolumeAssignment,
    controller: Option<VolumeController>,
    /// `None` while the query runs.
    query_results: BTreeMap<u64, Option<QueryResult>>,
    has_pending_update: bool,
    is_stopping: bool,
    handover_step: Option<HandoverStep>,
    /// The clients are paused, and have not answered all of their requests.
    awaits_drain: bool,
    migration_source: MigrationSource,
    /// The backlog is being synced, after which the controller stops for the move to the destination.
    is_moving: bool,
    actions: VecDeque<DriverAction>,
}

impl VolumeDriver {
    /// `owner` must be random. `assignment` may come from a cache, so the controller starts only
    /// with the first update.
    pub fn new(owner: OwnerId, assignment: VolumeAssignment, host: HostEvidence) -> Self {
        let (controller, query_results, has_pending_update, is_stopping, actions) =
            Default::default();
        Self {
            owner,
            host,
            assignment,
            controller,
            query_results,
            has_pending_update,
            is_stopping,
            handover_step: None,
            awaits_drain: false,
            migration_source: MigrationSource::default(),
            is_moving: false,
            actions,
        }
    }

    pub fn get_assignment(&self) -> &VolumeAssignment {
        &self.assignment
    }

    pub fn get_controller(&self) -> Option<&VolumeController> {
        self.controller.as_ref()
    }

    /// Takes the shards' reports and the results of commits.
    pub fn get_controller_mut(&mut self) -> Option<&mut VolumeController> {
        self.controller.as_mut()
    }

    /// `None` stops the controller, whatever follows.
    pub fn handle_update(&mut self, assignment: Option<VolumeAssignment>) {
        // A task that has not forwarded from its start has clients that use its shards.
        let can_apply = |assignment: &VolumeAssignment| {
            assignment.get_forward_target().is_none()
                || self.assignment.get_forward_target().is_some()
        };
        match assignment.filter(|assignment| !self.is_stopping && can_apply(assignment)) {
            Some(assignment) => {
                let membership = &assignment.membership;
                if self.assignment.get_forward_target().is_some()
                    && membership.writer.is_some_and(|writer| writer.state == WriterState::Synced)
                {
                    self.host.predecessor_epoch = Some(membership.epoch);
                }
                self.assignment = assignment;
            }
            None => {
                self.is_stopping = true;
                self.assignment.exports.clear();
                self.assignment.backup_jobs.clear();
                self.assignment.migration = None;
            }
        }
        self.has_pending_update = true;
        self.actions.push_back(DriverAction::RetainExports);
    }

    /// `None` cancels the handover. Before [`HandoverStep::Stop`], which ends in [`DriverAction::Stopped`],
    /// the caller takes the exports and their connections.
    pub fn set_handover_step(&mut self, now: Instant, step: Option<HandoverStep>) {
        let previous_step = std::mem::replace(&mut self.handover_step, step);
        self.awaits_drain = step == Some(HandoverStep::Pause);
        match step {
            None if previous_step == Some(HandoverStep::Pause) => {
                self.actions.push_back(DriverAction::ResumeClients)
            }
            None => {}
            Some(HandoverStep::Sync | HandoverStep::Commit) => self.start_sync(now),
            Some(HandoverStep::Pause) => self.actions.push_back(DriverAction::PauseClients),
            Some(HandoverStep::Stop) => {
                (self.is_stopping, self.has_pending_update) = (true, false);
                match &mut self.controller {
                    Some(controller) => controller.stop_for_handover(now),
                    None => self.actions.push_back(DriverAction::Stopped { was_requested: true }),
                }
            }
        }
    }

    /// Every client is paused and has no outstanding request, so the sync that starts now is the last.
    pub fn handle_drained_clients(&mut self, now: Instant) {
        if std::mem::take(&mut self.awaits_drain) {
            self.start_sync(now);
        }
    }

    fn start_sync(&mut self, now: Instant) {
        if let Some((controller, step)) = self.controller.as_mut().zip(self.handover_step) {
            controller.start_sync(now, step == HandoverStep::Commit);
        }
    }

    /// Returns `None` once the volume has completed the current step.
    pub fn find_handover_obstacle(&self, has_clients: bool) -> Option<HandoverObstacle> {
        if self.has_pending_update || self.is_stopping || self.is_moving {
            return Some(HandoverObstacle::Changing);
        }
        if self.assignment.get_forward_target().is_some() {
            return self.awaits_drain.then_some(HandoverObstacle::Draining);
        }
        let controller = self.controller.as_ref();
        // That write needs an assignment, which a node does not apply while its clients are paused.
        if controller.and_then(VolumeController::find_blocking_generation).is_some() {
            return Some(HandoverObstacle::Committing);
        }
        let progress =
            controller.map_or(SyncProgress::NotServing(None), VolumeController::get_sync_progress);
        // Only a controller that has served can keep a write that a client relies on.
        let is_in_use = !self.assignment.exports.is_empty()
            && (has_clients || controller.is_some_and(VolumeController::has_served));
        match progress {
            _ if self.awaits_drain => Some(HandoverObstacle::Draining),
            SyncProgress::NotServing(reason) => {
                is_in_use.then_some(HandoverObstacle::NotServing(reason))
            }
            SyncProgress::Syncing => Some(HandoverObstacle::Syncing),
            SyncProgress::Committing => Some(HandoverObstacle::Committing),
            SyncProgress::Done => None,
        }
    }

    /// The export of node `name` whose links this controller serves.
    pub fn find_forwarded_export(&self, name: &str) -> Option<ExportId> {
        match &self.assignment.migration {
            Some(MigrationRole::Source { destination, export, .. }) if destination == name => {
                // Before the update is applied, the clients would get the previous size and limits.
                (!self.has_pending_update && self.controller.is_some()).then_some(*export)
            }
            _ => None,
        }
    }

    /// Call it after each change of `clients`.
    pub fn build_source_report(
        &mut self,
        now: Instant,
        clients: HeadClients,
    ) -> Option<MigrationReport> {
        let is_unused = self.migration_source.is_unused(now, clients);
        let export = self.assignment.get_forwarded_export()?;
        if let Some(generation) =
            self.controller.as_ref().and_then(VolumeController::find_blocking_generation)
        {
            return Some(MigrationReport::LocalWriteWaits(export, generation));
        }
        // The connections that a handover has taken are still clients.
        (is_unused && self.handover_step.is_none())
            .then_some(MigrationReport::SourceIsUnused(export))
    }

    /// Whether the controller stops, or has stopped, so that its volume moves to the destination.
    pub fn is_moving(&self) -> bool {
        self.is_moving
    }

    pub fn has_applied_updates(&self) -> bool {
        !self.has_pending_update && !self.is_stopping
    }

    /// When [`Self::poll_action`] must be called again.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.controller
            .as_ref()?
            .poll_timeout()
            .into_iter()
            .chain(self.migration_source.reconnect_deadline)
            .min()
    }

    /// `is_draining` says that a client of a closed export remains. An update waits for it, because
    /// the new specification may hold a revert, which no write of that client may follow.
    pub fn poll_action(&mut self, now: Instant, is_draining: bool) -> Option<DriverAction> {
        if self.is_moving
            && !self.is_stopping
            && self
                .controller
                .as_ref()
                .is_some_and(|controller| controller.get_sync_progress() == SyncProgress::Done)
        {
            self.handle_update(None);
        }
        if self.actions.is_empty() && !is_draining && std::mem::take(&mut self.has_pending_update) {
            self.apply_update(now);
        }
        self.collect_actions(now);
        self.actions.pop_front()
    }

    /// The caller adds the counters and the exports.
    pub fn build_report(&self) -> Option<VolumeReport> {
        let controller = self.controller.as_ref()?;
        let (status, copy) = (controller.get_status(), controller.get_record_copy().clone());
        let is_serving = controller.has_served() && !self.is_stopping;
        let kind = if is_serving { EvidenceKind::Controller } else { EvidenceKind::Assignment };
        let evidence = Evidence::from_copy(self.assignment.spec.id, None, kind, Some(copy));
        let results =
            self.query_results.iter().filter_map(|(id, result)| Some((*id, result.clone()?)));
        Some(VolumeReport {
            evidence: Some(Evidence { observed_stamp: status.unrecorded_stamp, ..evidence }),
            status,
            counters: Default::default(),
            exports: Vec::new(),
            query_results: results.collect(),
        })
    }

    fn apply_update(&mut self, now: Instant) {
        match &mut self.controller {
            None if !self.is_stopping && self.assignment.get_forward_target().is_some() => {
                self.actions.push_back(DriverAction::OpenExports)
            }
            _ if !self.is_stopping => self.apply_assignment(now),
            Some(controller) => controller.stop(now),
            None => self.actions.push_back(DriverAction::Stopped { was_requested: true }),
        }
    }

    fn apply_assignment(&mut self, now: Instant) {
        let is_first_update = self.controller.is_none();
        let VolumeAssignment { spec, membership, queries, .. } = &self.assignment;
        let controller = self.controller.get_or_insert_with(|| {
            VolumeController::new(self.owner, spec.clone(), membership.clone(), self.host, now)
        });
        controller.handle_spec(now, spec.clone());
        controller.handle_recorded_membership(now, membership);
        self.query_results.retain(|id, _| queries.iter().any(|query| query.id == *id));
        controller.retain_queries(|id| self.query_results.contains_key(&id));
        for &Query { id, kind } in queries {
            self.query_results.entry(id).or_insert_with(|| {
                match kind {
                    QueryKind::Verify => controller.start_verify(now, id),
                    QueryKind::Usage => controller.start_usage_query(now, id),
                    // The caller answers it, as a client of the snapshot.
                    QueryKind::Diff(_) => {}
                }
                None
            });
        }
        let migration = &self.assignment.migration;
        let is_committed =
            matches!(migration, Some(MigrationRole::Source { is_committed: true, .. }));
        if !std::mem::replace(&mut self.is_moving, is_committed) && is_committed {
            controller.start_sync(now, false);
        }
        if is_first_update && migration.is_some() {
            self.migration_source.await_reconnect(now);
        }
        if is_first_update && !self.awaits_drain {
            self.start_sync(now);
        }
        // The stores must receive a new size before any write beyond the old one.
        self.collect_actions(now);
        if !self.is_stopping {
            self.actions.push_back(DriverAction::OpenExports);
        }
    }

    fn collect_actions(&mut self, now: Instant) {
        let Some(controller) = &mut self.controller else { return };
        if self.actions.is_empty()
            && controller.poll_timeout().is_some_and(|deadline| deadline <= now)
        {
            controller.handle_timeout(now);
        }
        let mut finish_query = |id, result| {
            self.query_results.entry(id).and_modify(|entry| *entry = Some(result));
            DriverAction::QueryFinished
        };
        while let Some(action) = controller.poll_action() {
            self.actions.push_back(match action {
                VolumeAction::Command { shard, command } => {
                    DriverAction::Command { shard, command }
                }
                VolumeAction::Commit(request) => DriverAction::Commit(request),
                VolumeAction::Event(event) => DriverAction::Event(event),
                VolumeAction::Verified { id, result: Ok(report) } => {
                    finish_query(id, QueryResult::Verified(report))
                }
                VolumeAction::Verified { id, result: Err(error) } => {
                    finish_query(id, QueryResult::Failed(error.to_string()))
                }
                VolumeAction::Usage { id, snapshots } => {
                    finish_query(id, QueryResult::Usage(snapshots))
                }
                VolumeAction::Stopped => {
                    self.assignment.exports.clear();
                    DriverAction::Stopped {
                        was_requested: std::mem::replace(&mut self.is_stopping, true),
                    }
                }
            });
        }
    }
}

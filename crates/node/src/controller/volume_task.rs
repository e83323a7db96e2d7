//! One run of one volume's controller: connects its [`VolumeDriver`] to the manager, the
//! shards and the exports.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{EventKind, MigrationReport, NodeEvent, VolumeAssignment, VolumeReport};
use pipevol_io::LinkStream;
use pipevol_protocol::{CommitOutcome, ExportId, OwnerId, RecordCopy, VolumeEvent};
use pipevol_replication::HostEvidence;
use pipevol_supervision::{DriverAction, HandoverObstacle, HandoverStep, VolumeDriver};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::NodeContext;
use super::assignment_cache::strip_replication_state;
use super::backup_jobs::BackupJobs;
use super::data_path::{DataPath, DataPathEvent};
use super::diff_queries::DiffQueries;
use super::export::ExportSet;
use super::handover::StepOrder;
use super::handshake_runtime::get_handshake_runtime;
use super::inheritance::{InheritedExport, InheritedVolume};
use super::supervisor::VersionGuard;
use crate::ticks::find_next_tick;

/// The manager derives rates from the counters in successive heartbeats, so they must be recent.
const BUSY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a handover waits for the clients that are still in their handshake, before it closes them.
const HANDSHAKE_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum VolumeInput {
    Update(VolumeUpdate),
    /// `None` cancels the handover.
    Handover(Option<StepOrder>),
    /// A controller node asks to forward a client of its export.
    Link {
        node: String,
        export: ExportId,
        stream: LinkStream,
    },
}

pub struct VolumeUpdate {
    /// `None` stops the task, whatever follows.
    pub assignment: Option<VolumeAssignment>,
    pub guard: Option<Arc<VersionGuard>>,
}

pub enum StopCause {
    Requested {
        synced_record: Option<Arc<RecordCopy>>,
    },
    HandedOver(Box<InheritedVolume>),
    /// The volume moves to the destination of its migration, unless the manager has missed this stop.
    Migrated,
    Failed(FailureCause),
}

#[derive(Debug)]
pub enum FailureCause {
    OwnershipLost,
    ShardFailed,
}

pub struct VolumeTask {
    context: Arc<NodeContext>,
    driver: VolumeDriver,
    exports: ExportSet,
    data_path: DataPath,
    diffs: DiffQueries,
    backup_jobs: BackupJobs,
    commits: JoinSet<Option<CommitOutcome>>,
    next_report_at: Option<Instant>,
    guards: Vec<Arc<VersionGuard>>,
    updates: mpsc::UnboundedReceiver<VolumeInput>,
    handover_order: Option<StepOrder>,
    handshake_deadline: Option<Instant>,
    migration_report: Option<MigrationReport>,
    /// Present from the last step of a handover, if the volume has exports.
    inheritance: Option<Box<InheritedVolume>>,
}

impl VolumeTask {
    /// Starts the shards and opens the exports. Requests wait until a takeover has completed.
    pub fn new(
        context: Arc<NodeContext>,
        assignment: VolumeAssignment,
        host: HostEvidence,
        inherited_exports: Vec<InheritedExport>,
        updates: mpsc::UnboundedReceiver<VolumeInput>,
    ) -> io::Result<Self> {
        let data_path = DataPath::start(&context, &assignment)?;
        let mut exports = ExportSet::new(
            context.socket_dir.clone(),
            context.credential.clone(),
            assignment.spec.id,
        );
        exports.open_exports(&assignment, inherited_exports);
        Ok(Self {
            context,
            driver: VolumeDriver::new(OwnerId(rand::random()), assignment, host),
            exports,
            data_path,
            diffs: DiffQueries::default(),
            backup_jobs: BackupJobs::default(),
            commits: JoinSet::new(),
            next_report_at: None,
            guards: Vec::new(),
            updates,
            handover_order: None,
            handshake_deadline: None,
            migration_report: None,
            inheritance: None,
        })
    }

    pub async fn run(mut self) -> StopCause {
        loop {
            if let ControlFlow::Break(cause) = self.run_step().await {
                return cause;
            }
        }
    }

    async fn run_step(&mut self) -> ControlFlow<StopCause> {
        self.handle_next_event().await?;
        let now = Instant::now();

        self.execute_actions(now)?;
        if self.data_path.is_drained() {
            self.driver.handle_drained_clients(now);
            self.execute_actions(now)?;
        }
        self.publish_obstacle(now);
        self.publish_migration_report(now);
        self.publish_report(now);
        if self.driver.has_applied_updates() {
            self.guards.clear();
        }
        ControlFlow::Continue(())
    }

    async fn handle_next_event(&mut self) -> ControlFlow<StopCause> {
        let deadline = [self.driver.poll_timeout(), self.next_report_at, self.handshake_deadline];
        let deadline = deadline.into_iter().flatten().min();
        let sleep = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into());
        tokio::select! {
            Some(input) = self.updates.recv() => match input {
                VolumeInput::Update(update) => {
                    self.guards.extend(update.guard);
                    self.driver.handle_update(update.assignment);
                }
                VolumeInput::Handover(order) => self.begin_handover_step(order).await,
                VolumeInput::Link { node, export, stream } => {
                    if self.driver.find_forwarded_export(&node) == Some(export)
                        && let Some(client) = self.exports.admit_link(stream, export)
                    {
                        self.data_path.add_client(client);
                    }
                }
            },
            client = self.exports.wait_for_client() => {
                client.into_iter().for_each(|client| self.data_path.add_client(client));
            }
            event = self.data_path.wait_for_event() => match (event, self.driver.get_controller_mut()) {
                (DataPathEvent::Report(shard, report), Some(controller)) => {
                    controller.handle_report(Instant::now(), shard, report);
                }
                (DataPathEvent::ShardFailed, _) => {
                    return ControlFlow::Break(self.build_stop_cause(Err(FailureCause::ShardFailed)));
                }
                _ => {}
            },
            Some(result) = self.commits.join_next() => {
                let controller = self.driver.get_controller_mut().expect("only a controller commits");
                controller.handle_commit_result(Instant::now(), result.ok().flatten());
            }
            () = self.diffs.wait_for_result() => {}
            () = sleep, if deadline.is_some() => {}
        }
        ControlFlow::Continue(())
    }

    async fn begin_handover_step(&mut self, order: Option<StepOrder>) {
        let step = order.as_ref().map(|order| order.step);
        self.handover_order = order;
        self.exports.set_accepting(step.is_none());
        self.handshake_deadline =
            (step == Some(HandoverStep::Sync)).then(|| Instant::now() + HANDSHAKE_GRACE_PERIOD);
        if step == Some(HandoverStep::Stop) && !self.driver.get_assignment().exports.is_empty() {
            let nbd_connections = self.data_path.detach_nbd_connections().await;
            self.inheritance = Some(Box::new(InheritedVolume {
                assignment: strip_replication_state(self.driver.get_assignment()),
                synced_epoch: None,
                exports: self.exports.detach_exports(nbd_connections).await,
            }));
        }
        self.driver.set_handover_step(Instant::now(), step);
    }

    fn publish_obstacle(&mut self, now: Instant) {
        self.handshake_deadline.take_if(|deadline| *deadline <= now);
        let Some(order) = &self.handover_order else { return };
        let awaits_handshake = self.handshake_deadline.is_some() && self.exports.has_handshakes();
        let obstacle = (self.driver.find_handover_obstacle(self.data_path.has_clients()))
            .or(awaits_handshake.then_some(HandoverObstacle::Changing));
        let VolumeAssignment { name, spec, .. } = self.driver.get_assignment();
        order.obstacles.send_if_modified(|obstacles| match obstacle {
            Some(obstacle) => obstacles.insert(spec.id, (name.clone(), obstacle)).is_none(),
            None => obstacles.remove(&spec.id).is_some(),
        });
    }

    fn publish_migration_report(&mut self, now: Instant) {
        let mut clients = self.data_path.get_head_clients();
        clients.has_local |= self.exports.has_idle_head_connection();
        let report = match self.driver.get_assignment().get_forward_target() {
            Some(_) => (self.exports.list_reports().pop())
                .map(|export| MigrationReport::Destination(export.id, export.state)),
            None => self.driver.build_source_report(now, clients),
        };
        if self.migration_report != report {
            self.migration_report.clone_from(&report);
            let volume = self.driver.get_assignment().spec.id;
            self.context.agent.update_report(|node| {
                node.migrations.remove(&volume);
                node.migrations.extend(report.map(|report| (volume, report)));
            });
        }
    }

    /// Connections that are already detached go to the next process, however the controller has ended.
    fn build_stop_cause(&mut self, result: Result<(), FailureCause>) -> StopCause {
        let synced_record =
            self.driver.get_controller().and_then(|controller| controller.get_synced_record());
        match (self.inheritance.take(), result) {
            (Some(mut volume), _) => {
                volume.synced_epoch = synced_record.map(|record| record.membership.epoch);
                StopCause::HandedOver(volume)
            }
            (None, Ok(())) if self.driver.is_moving() => StopCause::Migrated,
            (None, Ok(())) => StopCause::Requested { synced_record },
            (None, Err(cause)) => StopCause::Failed(cause),
        }
    }

    fn execute_actions(&mut self, now: Instant) -> ControlFlow<StopCause> {
        while let Some(action) = self.driver.poll_action(now, self.data_path.is_draining()) {
            let assignment = self.driver.get_assignment();
            match action {
                DriverAction::RetainExports => {
                    self.data_path.authorization.set_replicas(&assignment.spec.replicas);
                    self.backup_jobs.retain_jobs(&assignment.backup_jobs);
                    self.exports.retain_exports(&assignment.exports);
                    self.data_path.retain_clients(assignment);
                }
                DriverAction::OpenExports => {
                    self.data_path.configure_clients(assignment);
                    self.exports.open_exports(assignment, Vec::new());
                    self.diffs.apply_queries(&assignment.queries, &mut self.data_path);
                    self.backup_jobs.start_jobs(&self.context, assignment, &mut self.data_path);
                }
                DriverAction::PauseClients => self.data_path.set_paused(true),
                DriverAction::ResumeClients => self.data_path.set_paused(false),
                DriverAction::Command { shard, command } => {
                    self.data_path.send_command(shard, command)
                }
                DriverAction::Commit(request) => {
                    let agent = self.context.agent.clone();
                    let authorization = self.data_path.authorization.clone();
                    let commit = async move {
                        let reply = agent.commit_membership(&request).await?;
                        if let Some(grant) = reply.grant {
                            authorization.set_grant(grant);
                        }
                        Some(reply.outcome)
                    };
                    self.commits.spawn_on(commit, get_handshake_runtime());
                }
                DriverAction::Event(VolumeEvent { kind, message }) => {
                    tracing::info!(?kind, "{message}");
                    let volume = Some(assignment.spec.id);
                    self.context.agent.push_event(NodeEvent {
                        kind: EventKind::Volume(kind),
                        volume,
                        message,
                    });
                }
                DriverAction::QueryFinished => {}
                DriverAction::Stopped { was_requested } => {
                    let result = was_requested.then_some(()).ok_or(FailureCause::OwnershipLost);
                    return ControlFlow::Break(self.build_stop_cause(result));
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn publish_report(&mut self, now: Instant) {
        let Some(mut report) = self.driver.build_report() else { return };
        report.query_results.extend(self.diffs.iter_results());
        let report = VolumeReport {
            counters: self.data_path.sum_counters(),
            exports: self.exports.list_reports(),
            ..report
        };
        let mut previous = None;
        self.context.agent.update_report_lazily(|node| {
            previous = node.volumes.insert(self.driver.get_assignment().spec.id, report.clone());
        });
        let previous_progress =
            previous.as_ref().and_then(|previous| previous.status.group_progress);
        if report.status.group_progress.is_some_and(|progress| Some(progress) != previous_progress)
        {
            self.context.agent.send_report_now();
        } else if previous.as_ref().is_none_or(|previous| is_urgent_change(previous, &report)) {
            self.context.agent.update_report(|_| {});
        }
        let is_busy = previous.is_some_and(|previous| previous.counters != report.counters);
        let interval = if is_busy { BUSY_REPORT_INTERVAL } else { IDLE_REPORT_INTERVAL };
        let pending_at = self.next_report_at.filter(|report_at| !is_busy && now < *report_at);
        self.next_report_at = self
            .data_path
            .has_clients()
            .then(|| pending_at.unwrap_or_else(|| find_next_tick(now, interval)));
    }
}

impl Drop for VolumeTask {
    fn drop(&mut self) {
        let volume = self.driver.get_assignment().spec.id;
        self.context.agent.update_report(|node| {
            node.volumes.remove(&volume);
            node.migrations.remove(&volume);
        });
    }
}

/// Whether more than counters and rebuild progress changed.
fn is_urgent_change(old: &VolumeReport, new: &VolumeReport) -> bool {
    let [old, new] = [old, new].map(|VolumeReport { status, exports, query_results, .. }| {
        let replicas: Vec<_> = status
            .replicas
            .iter()
            .map(|replica| (replica.disk, replica.state, replica.is_erasable, replica.is_removable))
            .collect();
        let reasons = (&status.reason, &status.retention);
        (status.state, reasons, status.revision, replicas, exports, query_results)
    });
    old != new
}

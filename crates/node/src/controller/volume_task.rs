//! One run of one volume's controller: connects its [`VolumeController`] to the manager, the
//! shards and the exports.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{
    EventKind, NodeEvent, Query, QueryKind, QueryResult, VolumeAssignment, VolumeReport,
};
use pipevol_protocol::{CommitOutcome, OwnerId, RecordStamp, VolumeEvent};
use pipevol_replication::{VolumeAction, VolumeController};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::NodeContext;
use super::data_path::{DataPath, DataPathEvent};
use super::export::ExportSet;
use super::supervisor::VersionGuard;

/// The manager derives rates from the counters in successive heartbeats, so they must be recent.
const BUSY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_REPORT_INTERVAL: Duration = Duration::from_millis(500);

pub struct VolumeUpdate {
    /// `None` stops the task, whatever follows.
    pub assignment: Option<VolumeAssignment>,
    pub guard: Option<Arc<VersionGuard>>,
}

#[derive(Debug)]
pub enum StopCause {
    Requested,
    OwnershipLost,
    ShardFailed,
}

pub struct VolumeTask {
    context: Arc<NodeContext>,
    assignment: VolumeAssignment,
    known_stamp: RecordStamp,
    /// `None` until the first update, because the initial assignment may come from the cache.
    controller: Option<VolumeController>,
    exports: ExportSet,
    data_path: DataPath,
    commits: JoinSet<Option<CommitOutcome>>,
    /// `None` while the query runs.
    query_results: BTreeMap<u64, Option<QueryResult>>,
    next_report_at: Option<Instant>,
    has_pending_update: bool,
    is_stopping: bool,
    guards: Vec<Arc<VersionGuard>>,
    updates: mpsc::UnboundedReceiver<VolumeUpdate>,
}

impl VolumeTask {
    /// Starts the shards and opens the exports. Requests wait until a takeover has completed.
    pub fn new(
        context: Arc<NodeContext>,
        assignment: VolumeAssignment,
        known_stamp: RecordStamp,
        updates: mpsc::UnboundedReceiver<VolumeUpdate>,
    ) -> io::Result<Self> {
        let data_path = DataPath::start(&context, &assignment)?;
        let mut exports = ExportSet::new(
            context.socket_dir.clone(),
            context.credential.clone(),
            assignment.spec.id,
        );
        exports.open_exports(&assignment);
        Ok(Self {
            context,
            assignment,
            known_stamp,
            controller: None,
            exports,
            data_path,
            commits: JoinSet::new(),
            query_results: BTreeMap::new(),
            next_report_at: None,
            has_pending_update: false,
            is_stopping: false,
            guards: Vec::new(),
            updates,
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
        // The new specification may hold a revert, which no client write may follow.
        if self.has_pending_update && !self.data_path.is_draining() {
            self.has_pending_update = false;
            self.apply_update(now)?;
        }
        self.execute_actions(now)?;
        self.publish_report(now);
        if !self.has_pending_update && !self.is_stopping {
            self.guards.clear();
        }
        ControlFlow::Continue(())
    }

    async fn handle_next_event(&mut self) -> ControlFlow<StopCause> {
        let timeout = self.controller.as_ref().and_then(VolumeController::poll_timeout);
        let deadline = timeout.into_iter().chain(self.next_report_at).min();
        let sleep = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into());
        tokio::select! {
            Some(update) = self.updates.recv() => self.accept_update(update),
            client = self.exports.wait_for_client() => {
                client.into_iter().for_each(|client| self.data_path.add_client(client));
            }
            event = self.data_path.wait_for_event() => match (event, &mut self.controller) {
                (DataPathEvent::Report(shard, report), Some(controller)) => {
                    controller.handle_report(Instant::now(), shard, report);
                }
                (DataPathEvent::ShardFailed, _) => return ControlFlow::Break(StopCause::ShardFailed),
                _ => {}
            },
            Some(result) = self.commits.join_next() => {
                let controller = self.controller.as_mut().expect("only a controller commits");
                controller.handle_commit_result(Instant::now(), result.ok().flatten());
            }
            () = sleep, if deadline.is_some() => {}
        }
        ControlFlow::Continue(())
    }

    /// Closes the removed exports. The rest of the update waits until their clients have drained.
    fn accept_update(&mut self, update: VolumeUpdate) {
        self.guards.extend(update.guard);
        self.has_pending_update = true;
        match update.assignment {
            Some(mut assignment) if !self.is_stopping => {
                // Restored metadata can be older than a resize, and a volume must not shrink.
                assignment.spec.size_bytes =
                    assignment.spec.size_bytes.max(self.assignment.spec.size_bytes);
                self.assignment = assignment;
            }
            _ => {
                self.is_stopping = true;
                self.assignment.exports.clear();
            }
        }
        self.exports.retain_exports(&self.assignment.exports);
        self.data_path.retain_clients(&self.assignment.exports);
    }

    fn apply_update(&mut self, now: Instant) -> ControlFlow<StopCause> {
        match &mut self.controller {
            _ if !self.is_stopping => self.apply_assignment(now),
            Some(controller) => controller.stop(now),
            None => return ControlFlow::Break(StopCause::Requested),
        }
        ControlFlow::Continue(())
    }

    fn apply_assignment(&mut self, now: Instant) {
        self.data_path.configure_clients(&self.assignment);
        self.exports.open_exports(&self.assignment);

        let VolumeAssignment { spec, membership, queries, .. } = &self.assignment;
        let controller = self.controller.get_or_insert_with(|| {
            let owner = OwnerId(rand::random());
            VolumeController::new(owner, spec.clone(), membership.clone(), self.known_stamp, now)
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
                }
                None
            });
        }
    }

    fn execute_actions(&mut self, now: Instant) -> ControlFlow<StopCause> {
        let Some(controller) = &mut self.controller else { return ControlFlow::Continue(()) };
        if controller.poll_timeout().is_some_and(|deadline| deadline <= now) {
            controller.handle_timeout(now);
        }
        while let Some(action) = controller.poll_action() {
            match action {
                VolumeAction::Command { shard, command } => {
                    self.data_path.send_command(shard, command)
                }
                VolumeAction::Commit(request) => {
                    let agent = self.context.agent.clone();
                    let authorization = self.data_path.authorization.clone();
                    self.commits.spawn(async move {
                        let reply = agent.commit_membership(&request).await?;
                        if let Some(grant) = reply.grant {
                            authorization.set_grant(grant);
                        }
                        Some(reply.outcome)
                    });
                }
                VolumeAction::Event(VolumeEvent { kind, message }) => {
                    tracing::info!(?kind, "{message}");
                    let volume = Some(self.assignment.spec.id);
                    self.context.agent.push_event(NodeEvent {
                        kind: EventKind::Volume(kind),
                        volume,
                        message,
                    });
                }
                VolumeAction::Verified { id, result } => {
                    let result = match result {
                        Ok(report) => QueryResult::Verified(report),
                        Err(error) => QueryResult::Failed(error.to_string()),
                    };
                    self.query_results.entry(id).and_modify(|entry| *entry = Some(result));
                }
                VolumeAction::Usage { id, snapshots } => {
                    let result = QueryResult::Usage(snapshots);
                    self.query_results.entry(id).and_modify(|entry| *entry = Some(result));
                }
                VolumeAction::Stopped if self.is_stopping => {
                    return ControlFlow::Break(StopCause::Requested);
                }
                VolumeAction::Stopped => return ControlFlow::Break(StopCause::OwnershipLost),
            }
        }
        ControlFlow::Continue(())
    }

    fn publish_report(&mut self, now: Instant) {
        let Some(controller) = &self.controller else { return };
        let query_results = self.query_results.iter();
        let report = VolumeReport {
            status: controller.get_status(),
            size_bytes: self.assignment.spec.size_bytes,
            counters: self.data_path.sum_counters(),
            exports: self.exports.list_reports(),
            query_results: query_results
                .filter_map(|(id, result)| Some((*id, result.clone()?)))
                .collect(),
        };
        let mut previous = None;
        self.context.agent.update_report_lazily(|node| {
            previous = node.volumes.insert(self.assignment.spec.id, report.clone());
        });
        if previous.as_ref().is_none_or(|previous| is_urgent_change(previous, &report)) {
            self.context.agent.update_report(|_| {});
        }
        let is_busy = previous.is_some_and(|previous| previous.counters != report.counters);
        let interval = if is_busy { BUSY_REPORT_INTERVAL } else { IDLE_REPORT_INTERVAL };
        let pending_at = self.next_report_at.filter(|report_at| !is_busy && now < *report_at);
        self.next_report_at =
            self.data_path.has_clients().then(|| pending_at.unwrap_or(now + interval));
    }
}

impl Drop for VolumeTask {
    fn drop(&mut self) {
        self.context
            .agent
            .update_report(|node| drop(node.volumes.remove(&self.assignment.spec.id)));
    }
}

/// Whether more than counters and rebuild progress changed.
fn is_urgent_change(old: &VolumeReport, new: &VolumeReport) -> bool {
    let [old, new] = [old, new].map(|VolumeReport { status, exports, query_results, .. }| {
        let replicas: Vec<_> =
            status.replicas.iter().map(|replica| (replica.disk, replica.state)).collect();
        (status.state, &status.reason, status.revision, replicas, exports, query_results)
    });
    old != new
}

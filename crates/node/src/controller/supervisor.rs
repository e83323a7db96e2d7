//! Keeps one task running for each assigned volume.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pipevol_api::{Assignments, AssignmentsVersion, Claims, NodeAgent, Subject, VolumeAssignment};
use pipevol_io::{AcceptedLink, LinkListener, lock_mutex, reap_address_space_holder};
use pipevol_protocol::{Epoch, ForwardRequest, VolumeId};
use pipevol_replication::HostEvidence;
use pipevol_supervision::{AssignmentTracker, HandoverObstacle, is_cache_confirmed};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tracing::Instrument;

use super::NodeContext;
use super::assignment_cache::AssignmentCache;
use super::handover::StepOrder;
use super::inheritance::{Inheritance, InheritedExport, InheritedVolume};
use super::volume_task::{StopCause, VolumeInput, VolumeTask, VolumeUpdate};

/// Limits the rate of takeover attempts when a volume stops while it is still assigned.
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// The unreported versions in the order of their arrival, each with whether it is applied.
type PendingVersions = Arc<Mutex<VecDeque<(AssignmentsVersion, bool)>>>;

/// Each volume that `version` changes holds a reference until it has applied it, so a volume that
/// is draining does not delay the updates of the others. A version is reported as applied once its
/// guard and all earlier ones are dropped.
pub struct VersionGuard {
    agent: NodeAgent,
    version: AssignmentsVersion,
    pending_versions: PendingVersions,
}

impl Drop for VersionGuard {
    fn drop(&mut self) {
        let mut pending = lock_mutex(&self.pending_versions);
        if let Some(entry) = pending.iter_mut().find(|entry| **entry == (self.version, false)) {
            entry.1 = true;
        }
        while let Some((version, _)) = pending.pop_front_if(|(_, is_applied)| *is_applied) {
            self.agent.update_report(|report| report.applied_version = version);
        }
    }
}

pub struct Supervisor {
    context: Arc<NodeContext>,
    cache: AssignmentCache,
    tracker: AssignmentTracker,
    /// The cached assignments of the tasks that have had none from a manager.
    unconfirmed_volumes: BTreeMap<VolumeId, VolumeAssignment>,
    pending_versions: PendingVersions,
    /// One entry for each element of `tasks`.
    volumes: BTreeMap<VolumeId, mpsc::UnboundedSender<VolumeInput>>,
    tasks: JoinSet<(VolumeId, Option<StopCause>)>,
    assignments: watch::Receiver<Option<Arc<Assignments>>>,
    handover_order: Option<StepOrder>,
    /// For the destinations of migrations.
    listener: Option<LinkListener<ForwardRequest>>,
}

impl Supervisor {
    /// The cached exports are listening when this returns.
    pub fn start(context: NodeContext, cache: AssignmentCache, inheritance: Inheritance) -> Self {
        let cached_volumes = cache.list_volumes().to_vec();
        let mut supervisor = Self {
            assignments: context.agent.subscribe_assignments(),
            context: Arc::new(context),
            tracker: AssignmentTracker::new(cache.get_markers().clone()),
            cache,
            unconfirmed_volumes: BTreeMap::new(),
            pending_versions: Arc::default(),
            volumes: BTreeMap::new(),
            tasks: JoinSet::new(),
            handover_order: None,
            listener: None,
        };
        supervisor.adopt_volumes(inheritance);
        for cached in cached_volumes {
            if !supervisor.volumes.contains_key(&cached.spec.id) {
                supervisor.start_volume(&cached, Vec::new(), None);
                supervisor.unconfirmed_volumes.insert(cached.spec.id, cached);
            }
        }
        supervisor
    }

    pub fn set_listener(&mut self, listener: LinkListener<ForwardRequest>) {
        self.listener = Some(listener);
    }

    /// No volume may be running. `inheritance` is from the previous process, or from this one if its
    /// successor did not start.
    pub fn adopt_volumes(&mut self, inheritance: Inheritance) {
        inheritance.holder_pid.into_iter().for_each(reap_address_space_holder);
        for InheritedVolume { assignment, synced_epoch, exports } in inheritance.volumes {
            let volume = assignment.spec.id;
            synced_epoch.into_iter().for_each(|epoch| self.cache.set_synced_epoch(volume, epoch));
            self.start_volume(&assignment, exports, synced_epoch);
            self.unconfirmed_volumes.insert(volume, assignment);
        }
        for (volume, assignment) in self.tracker.get_assignments().clone() {
            self.send_update(volume, VolumeUpdate { assignment: Some(assignment), guard: None });
        }
    }

    /// It never returns in the middle of an update.
    pub async fn follow_assignments_during(&mut self, future: impl Future<Output = ()>) {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                () = &mut future => return,
                Ok(()) = self.assignments.changed() => {
                    let Some(assignments) = self.assignments.borrow_and_update().clone() else { continue };
                    self.apply_assignments(assignments).await;
                }
                () = self.cache.wait_for_retry() => {
                    self.cache.write_file().await;
                    self.report_cache_state();
                }
                Some(Ok((volume, _))) = self.tasks.join_next() => self.handle_task_exit(volume),
                Some(link) = async { Some(self.listener.as_mut()?.accept_link().await) } => self.route_link(link),
            }
        }
    }

    /// The destination dials again, so a link that precedes its assignment is only closed.
    fn route_link(&self, link: AcceptedLink<ForwardRequest>) {
        if let Some(Claims { subject: Subject::Node(node), .. }) =
            Claims::from_certificate(&link.certificate)
            && !self.context.agent.get_assignments().permissions.is_revoked(&node)
            && let ForwardRequest::Open { volume, export } = link.first_frame.message
            && let Some(task) = self.volumes.get(&volume)
        {
            let _ = task.send(VolumeInput::Link { node: node.name, export, stream: link.stream });
        }
    }

    /// Also applies to the volumes that start later. `None` cancels the handover.
    pub fn set_handover_step(&mut self, order: Option<StepOrder>) {
        self.handover_order = order;
        self.volumes.keys().for_each(|volume| self.send_handover_step(*volume));
    }

    fn send_handover_step(&self, volume: VolumeId) {
        if let Some(order) = &self.handover_order {
            let assignment = self.tracker.get_assignments().get(&volume);
            let name = assignment.map_or(volume.to_string(), |assignment| assignment.name.clone());
            order.obstacles.send_modify(|obstacles| {
                obstacles.insert(volume, (name, HandoverObstacle::Changing));
            });
        }
        let _ = self.volumes[&volume].send(VolumeInput::Handover(self.handover_order.clone()));
    }

    /// Waits for the end of every task, after the last step of a handover.
    pub async fn collect_inheritance(&mut self) -> Inheritance {
        let mut inheritance = Inheritance::default();
        while let Some(exit) = self.tasks.join_next().await {
            if let Ok((_, Some(StopCause::HandedOver(volume)))) = exit {
                inheritance.volumes.push(*volume);
            }
        }
        (self.volumes, self.unconfirmed_volumes, self.handover_order) = Default::default();
        inheritance
    }

    pub async fn stop_volumes(mut self) {
        for volume in self.volumes.values() {
            let _ =
                volume.send(VolumeInput::Update(VolumeUpdate { assignment: None, guard: None }));
        }
        let exits = self.tasks.join_all().await.into_iter();
        let records = exits.filter_map(|(volume, cause)| match cause? {
            StopCause::Requested { synced_record } => Some((volume, synced_record?)),
            _ => None,
        });
        self.cache.store_clean_stops(records).await;
    }

    async fn apply_assignments(&mut self, assignments: Arc<Assignments>) {
        let updates = self.tracker.apply_assignments(&assignments, self.volumes.keys().copied());
        let markers = self.tracker.get_markers().list_evidence(None);
        self.context.agent.update_report_lazily(|report| report.markers = Some(markers));
        // An export is reported only once it would return after a restart.
        self.cache.store_volumes(&self.tracker, &assignments).await;
        self.report_cache_state();
        let (version, pending_versions) = (assignments.version, self.pending_versions.clone());
        lock_mutex(&pending_versions).push_back((version, false));
        let agent = self.context.agent.clone();
        let guard = Arc::new(VersionGuard { agent, version, pending_versions });
        for (volume, assignment) in updates {
            self.send_update(volume, VolumeUpdate { assignment, guard: Some(guard.clone()) });
        }
    }

    fn report_cache_state(&self) {
        let is_outdated = self.cache.has_outdated_exports();
        self.context.agent.update_report_lazily(|report| report.has_outdated_cache = is_outdated);
    }

    fn handle_task_exit(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
        self.unconfirmed_volumes.remove(&volume);
        if let Some(order) = &self.handover_order {
            order.obstacles.send_modify(|obstacles| drop(obstacles.remove(&volume)));
        }
        if let Some(assignment) = self.tracker.get_assignments().get(&volume) {
            self.send_update(
                volume,
                VolumeUpdate { assignment: Some(assignment.clone()), guard: None },
            );
        }
    }

    fn send_update(&mut self, volume: VolumeId, mut update: VolumeUpdate) {
        if let Some(cached) = self.unconfirmed_volumes.remove(&volume)
            && update
                .assignment
                .take_if(|assigned| !is_cache_confirmed(&cached, assigned))
                .is_some()
        {
            tracing::warn!(
                volume = cached.name,
                "restarting a volume whose cached assignment was wrong"
            );
        }
        let is_new = !self.volumes.contains_key(&volume);
        if let (Some(assignment), true) = (&update.assignment, is_new) {
            self.start_volume(assignment, Vec::new(), None);
        }
        // If the task has ended, `handle_task_exit` updates its successor.
        let _ = self.volumes[&volume].send(VolumeInput::Update(update));
        if self.handover_order.is_some() && is_new {
            self.send_handover_step(volume);
        }
    }

    fn start_volume(
        &mut self,
        assignment: &VolumeAssignment,
        exports: Vec<InheritedExport>,
        predecessor_epoch: Option<Epoch>,
    ) {
        let volume = assignment.spec.id;
        let _span = tracing::info_span!("volume", name = assignment.name).entered();
        let (sender, updates) = mpsc::unbounded_channel();

        let synced_epoch = self.cache.find_synced_epoch(volume);
        let host = HostEvidence { boot_id: self.context.boot_id, synced_epoch, predecessor_epoch };
        let task =
            VolumeTask::new(self.context.clone(), assignment.clone(), host, exports, updates);
        self.volumes.insert(volume, sender);
        self.tasks.spawn(supervise_volume(volume, task).in_current_span());
    }
}

/// Returns when `task` has ended, even by a panic, and a successor may start.
async fn supervise_volume(
    volume: VolumeId,
    task: io::Result<VolumeTask>,
) -> (VolumeId, Option<StopCause>) {
    let result = match task {
        Ok(task) => tokio::spawn(task.run().in_current_span()).await.map_err(io::Error::other),
        Err(error) => Err(error),
    };
    match result {
        Ok(StopCause::Migrated) => tracing::info!("stopped for the move to another node"),
        Ok(StopCause::Failed(cause)) => tracing::warn!(?cause, "the volume's controller stopped"),
        Ok(cause) => return (volume, Some(cause)),
        Err(error) => tracing::error!(%error, "the volume's controller failed"),
    }
    tokio::time::sleep(RESTART_DELAY).await;
    (volume, None)
}

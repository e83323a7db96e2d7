//! Keeps one task running for each assigned volume.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{Assignments, AssignmentsVersion, NodeAgent, VolumeAssignment};
use pipevol_protocol::VolumeId;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::NodeContext;
use super::assignment_cache::AssignmentCache;
use super::volume_task::{StopCause, VolumeTask, VolumeUpdate};

/// Limits the rate of takeover attempts when a volume stops while it is still assigned.
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// Reports `version` as applied when it is dropped. Each volume holds a reference until it has
/// applied that version, so a volume that is draining does not delay the updates of the others.
pub struct VersionGuard {
    agent: NodeAgent,
    version: AssignmentsVersion,
}

impl Drop for VersionGuard {
    fn drop(&mut self) {
        self.agent.update_report(|report| report.applied_version = self.version);
    }
}

pub struct Supervisor {
    context: Arc<NodeContext>,
    cache: AssignmentCache,
    /// Empty until a manager has answered.
    assignments: Arc<Assignments>,
    /// One entry for each element of `tasks`.
    volumes: BTreeMap<VolumeId, mpsc::UnboundedSender<VolumeUpdate>>,
    tasks: JoinSet<VolumeId>,
}

impl Supervisor {
    /// The cached exports are listening when this returns.
    pub fn start(context: NodeContext, cache: AssignmentCache) -> Self {
        let cached_volumes = cache.list_volumes().to_vec();
        let mut supervisor = Self {
            context: Arc::new(context),
            cache,
            assignments: Arc::default(),
            volumes: BTreeMap::new(),
            tasks: JoinSet::new(),
        };
        cached_volumes.iter().for_each(|assignment| supervisor.start_volume(assignment));
        supervisor
    }

    pub async fn follow_assignments(&mut self) {
        let mut receiver = self.context.agent.subscribe_assignments();
        loop {
            tokio::select! {
                Ok(()) = receiver.changed() => {
                    let Some(assignments) = receiver.borrow_and_update().clone() else { continue };
                    self.apply_assignments(assignments).await;
                }
                Some(Ok(volume)) = self.tasks.join_next() => self.handle_task_exit(volume),
            }
        }
    }

    pub async fn stop_volumes(self) {
        for volume in self.volumes.values() {
            let _ = volume.send(VolumeUpdate { assignment: None, guard: None });
        }
        self.tasks.join_all().await;
    }

    async fn apply_assignments(&mut self, assignments: Arc<Assignments>) {
        // An export is reported only once it would return after a restart.
        self.cache.store_volumes(&assignments.volumes).await;
        for assignment in &assignments.volumes {
            if !self.volumes.contains_key(&assignment.spec.id) {
                self.start_volume(assignment);
            }
        }
        let agent = self.context.agent.clone();
        let guard = Arc::new(VersionGuard { agent, version: assignments.version });
        self.assignments = assignments;
        self.volumes.keys().for_each(|volume| self.send_update(*volume, Some(guard.clone())));
    }

    fn handle_task_exit(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
        if let Some(assignment) = self.find_assignment(volume) {
            self.start_volume(&assignment);
            self.send_update(volume, None);
        }
    }

    fn find_assignment(&self, volume: VolumeId) -> Option<VolumeAssignment> {
        self.assignments.volumes.iter().find(|assignment| assignment.spec.id == volume).cloned()
    }

    fn send_update(&self, volume: VolumeId, guard: Option<Arc<VersionGuard>>) {
        let update = VolumeUpdate { assignment: self.find_assignment(volume), guard };
        // If the task has ended, `handle_task_exit` gives its successor the latest assignment.
        let _ = self.volumes[&volume].send(update);
    }

    fn start_volume(&mut self, assignment: &VolumeAssignment) {
        let volume = assignment.spec.id;
        let _span = tracing::info_span!("volume", name = assignment.name).entered();
        let (sender, updates) = mpsc::unbounded_channel();
        let revision = self.cache.get_known_revision(volume);
        let task = VolumeTask::new(self.context.clone(), assignment.clone(), revision, updates);
        self.volumes.insert(volume, sender);
        self.tasks.spawn(supervise_volume(volume, task).in_current_span());
    }
}

/// Returns when `task` has ended, even by a panic, and a successor may start.
async fn supervise_volume(volume: VolumeId, task: io::Result<VolumeTask>) -> VolumeId {
    let result = match task {
        Ok(task) => tokio::spawn(task.run().in_current_span()).await.map_err(io::Error::other),
        Err(error) => Err(error),
    };
    match result {
        Ok(StopCause::Requested) => return volume,
        Ok(cause) => tracing::warn!(?cause, "the volume's controller stopped"),
        Err(error) => tracing::error!(%error, "the volume's controller failed"),
    }
    tokio::time::sleep(RESTART_DELAY).await;
    volume
}

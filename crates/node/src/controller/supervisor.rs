//! Keeps one task running for each assigned volume.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pipevol_api::{Assignments, AssignmentsVersion, NodeAgent, VolumeAssignment};
use pipevol_io::lock_mutex;
use pipevol_protocol::{RecordCopy, VolumeId};
use pipevol_replication::HostEvidence;
use pipevol_supervision::AssignmentTracker;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::NodeContext;
use super::assignment_cache::{AssignmentCache, is_cache_confirmed};
use super::volume_task::{StopCause, VolumeTask, VolumeUpdate};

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
    volumes: BTreeMap<VolumeId, mpsc::UnboundedSender<VolumeUpdate>>,
    tasks: JoinSet<(VolumeId, Option<Arc<RecordCopy>>)>,
}

impl Supervisor {
    /// The cached exports are listening when this returns.
    pub fn start(context: NodeContext, cache: AssignmentCache) -> Self {
        let cached_volumes = cache.list_volumes().to_vec();
        let mut supervisor = Self {
            context: Arc::new(context),
            tracker: AssignmentTracker::new(cache.get_markers().clone()),
            cache,
            unconfirmed_volumes: cached_volumes
                .iter()
                .map(|cached| (cached.spec.id, cached.clone()))
                .collect(),
            pending_versions: Arc::default(),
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
                () = self.cache.wait_for_retry() => {
                    self.cache.write_file().await;
                    self.report_cache_state();
                }
                Some(Ok((volume, _))) = self.tasks.join_next() => self.handle_task_exit(volume),
            }
        }
    }

    pub async fn stop_volumes(mut self) {
        for volume in self.volumes.values() {
            let _ = volume.send(VolumeUpdate { assignment: None, guard: None });
        }
        let exits = self.tasks.join_all().await.into_iter();
        self.cache
            .store_clean_stops(exits.filter_map(|(volume, copy)| Some((volume, copy?))))
            .await;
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
        if let (Some(assignment), false) = (&update.assignment, self.volumes.contains_key(&volume))
        {
            self.start_volume(assignment);
        }
        // If the task has ended, `handle_task_exit` updates its successor.
        let _ = self.volumes[&volume].send(update);
    }

    fn start_volume(&mut self, assignment: &VolumeAssignment) {
        let volume = assignment.spec.id;
        let _span = tracing::info_span!("volume", name = assignment.name).entered();
        let (sender, updates) = mpsc::unbounded_channel();

        let synced_epoch = self.cache.find_synced_epoch(volume);
        let host = HostEvidence { boot_id: self.context.boot_id, synced_epoch };
        let task = VolumeTask::new(self.context.clone(), assignment.clone(), host, updates);
        self.volumes.insert(volume, sender);
        self.tasks.spawn(supervise_volume(volume, task).in_current_span());
    }
}

/// Returns when `task` has ended, even by a panic, and a successor may start. The record is that of a clean stop.
async fn supervise_volume(
    volume: VolumeId,
    task: io::Result<VolumeTask>,
) -> (VolumeId, Option<Arc<RecordCopy>>) {
    let result = match task {
        Ok(task) => tokio::spawn(task.run().in_current_span()).await.map_err(io::Error::other),
        Err(error) => Err(error),
    };
    match result {
        Ok(StopCause::Requested { synced_record }) => return (volume, synced_record),
        Ok(cause) => tracing::warn!(?cause, "the volume's controller stopped"),
        Err(error) => tracing::error!(%error, "the volume's controller failed"),
    }
    tokio::time::sleep(RESTART_DELAY).await;
    (volume, None)
}

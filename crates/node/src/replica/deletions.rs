//! Executes a manager's orders to delete replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{NodeAgent, ReplicaDeletion, VolumeMarker};
use pipevol_protocol::{DiskId, VolumeId};
use tokio::task::JoinSet;

use super::disk_monitor::DiskMonitor;
use super::run_blocking;

/// An order for a live volume expires if a hung disk delays the start of its execution for this long.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn is_volume_live(order: &ReplicaDeletion) -> bool {
    matches!(order.marker, Some(VolumeMarker::Departure(_)))
}

#[derive(Default)]
pub(super) struct RunningDeletions {
    orders: BTreeSet<(DiskId, VolumeId)>,
    /// The replicas whose last attempt did not delete them.
    attempted_replicas: BTreeSet<(DiskId, VolumeId)>,
    /// Each returns its replica, and whether that is deleted.
    tasks: JoinSet<((DiskId, VolumeId), bool)>,
}

impl RunningDeletions {
    pub fn contains(&self, disk: DiskId, volume: VolumeId) -> bool {
        self.orders.contains(&(disk, volume))
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    /// Deletes the replica once `shutdown` has ended its shard tasks.
    pub fn start_deletion(
        &mut self,
        order: ReplicaDeletion,
        monitor: Arc<DiskMonitor>,
        agent: NodeAgent,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) {
        let replica = (order.disk, order.volume);
        self.orders.insert(replica);
        let deadline = is_volume_live(&order).then(|| Instant::now() + ORDER_TIMEOUT);
        // A slow disk would spend each order's time on the marker, which the earlier attempt has written.
        let defers_marker = deadline.is_some() && !self.attempted_replicas.insert(replica);
        self.tasks.spawn(async move {
            shutdown.await;
            (replica, delete_replica(monitor, order, deadline, defers_marker, agent).await)
        });
    }

    /// Returns the replica, unless its deletion failed. Never completes while no deletion is running.
    /// Cancelling it loses no result.
    pub async fn join_next(&mut self) -> Option<(DiskId, VolumeId)> {
        let Some(result) = self.tasks.join_next().await else {
            return std::future::pending().await;
        };
        let (replica, is_deleted) = result.expect("a deletion task panicked");
        self.orders.remove(&replica);
        if is_deleted {
            self.attempted_replicas.remove(&replica);
        }
        is_deleted.then_some(replica)
    }

    pub async fn join_all(&mut self) {
        while self.tasks.join_next().await.is_some() {}
        self.orders.clear();
    }
}

/// After a failure the volume stays in the inventory, so the manager keeps its order.
async fn delete_replica(
    monitor: Arc<DiskMonitor>,
    order: ReplicaDeletion,
    deadline: Option<Instant>,
    defers_marker: bool,
    agent: NodeAgent,
) -> bool {
    let ReplicaDeletion { volume, marker, .. } = order;
    let Some(_locks) = monitor.directory_locks.try_lock_for_deletion(volume) else {
        tracing::info!(%volume, "deferred a deletion until the clone has been created");
        return false;
    };
    let (disk, reporter) = (monitor.clone(), agent.clone());
    let deleted = run_blocking(move || {
        let store_marker =
            |marker: &_| disk.directory.markers.store_marker(volume, marker, &reporter);
        let unstored_marker = marker.filter(|marker| defers_marker || !store_marker(marker));
        if deadline.is_some_and(|deadline| deadline < Instant::now()) {
            tracing::info!(%volume, "a deletion order expired, and waits for the manager to repeat it");
            return Ok(false);
        }
        disk.directory.witnesses.delete_volume(volume)?;
        disk.directory.disk.delete_volume(volume)?;
        disk.space_budget.record_unlink();
        // A full disk has room for the marker now.
        unstored_marker.as_ref().map(store_marker);
        disk.refresh_report(&reporter).map(|()| true)
    });
    let result = deleted.await;
    match &result {
        Ok(false) => {}
        Ok(true) => tracing::info!(%volume, disk = %monitor.directory.id, "deleted a replica"),
        Err(error) => {
            monitor.report_error(
                &agent,
                Some(volume),
                &format!("cannot delete a replica: {error}"),
            );
        }
    }
    // Stores that were full can continue.
    monitor.request_measurement();
    result.unwrap_or(false)
}

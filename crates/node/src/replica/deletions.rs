//! Executes a manager's orders to delete replicas.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{NodeAgent, ReplicaDeletion, VolumeMarker};
use pipevol_protocol::{DiskId, VolumeId};
use tokio::task::JoinSet;

use super::disk_monitor::DiskMonitor;
use super::run_blocking;

/// The manager's confirmation of an order for a live volume is valid for this long after it was requested.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a deletion waits for a device that has a backlog of writes.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(15);
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn is_volume_live(order: &ReplicaDeletion) -> bool {
    matches!(order.marker, Some(VolumeMarker::Departure(_)))
}

#[derive(Default)]
pub(super) struct RunningDeletions {
    orders: BTreeSet<(DiskId, VolumeId)>,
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
        self.tasks.spawn(async move {
            shutdown.await;
            (replica, delete_replica(monitor, order, agent).await)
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
    agent: NodeAgent,
) -> bool {
    let volume = order.volume;
    let Some(_locks) = monitor.directory_locks.try_lock_for_deletion(volume) else {
        tracing::info!(%volume, "deferred a deletion until the clone has been created");
        return false;
    };
    let result = execute_order(monitor.clone(), order, agent.clone()).await;
    match &result {
        Ok(false) => {
            tracing::info!(%volume, "kept a replica, because the manager has not confirmed its deletion")
        }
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

/// An order can wait for any time in a socket or behind a slow disk, while a live volume loses its members.
/// So the manager confirms it after every wait that precedes the deletion.
async fn execute_order(
    monitor: Arc<DiskMonitor>,
    order: ReplicaDeletion,
    agent: NodeAgent,
) -> io::Result<bool> {
    let volume = order.volume;
    let store_marker = {
        let (monitor, agent, marker) = (monitor.clone(), agent.clone(), order.marker.clone());
        move || {
            marker.is_none_or(|marker| {
                monitor.directory.markers.store_marker(volume, &marker, &agent)
            })
        }
    };
    let first_attempt = store_marker.clone();
    let has_marker = run_blocking(move || Ok(first_attempt())).await?;
    wait_for_end_of_backlog(&monitor).await;
    let deadline = is_volume_live(&order).then(|| Instant::now() + CONFIRMATION_TIMEOUT);
    if deadline.is_some() && !agent.confirm_deletion(&order, CONFIRMATION_TIMEOUT).await {
        return Ok(false);
    }
    run_blocking(move || {
        if deadline.is_some_and(|deadline| deadline < Instant::now()) {
            return Ok(false);
        }
        monitor.directory.witnesses.delete_volume(volume)?;
        monitor.directory.disk.delete_volume(volume)?;
        monitor.space_budget.record_unlink();
        // A full disk has room for the marker now.
        if !has_marker {
            store_marker();
        }
        monitor.refresh_report(&agent).map(|()| true)
    })
    .await
}

/// The file system's discards for a deleted replica would lengthen the backlog.
async fn wait_for_end_of_backlog(monitor: &DiskMonitor) {
    let deadline = Instant::now() + MAX_BACKLOG_DELAY;
    while monitor.maintenance_budget.has_backlog(Instant::now()) && Instant::now() < deadline {
        tokio::time::sleep(BACKLOG_CHECK_INTERVAL).await;
    }
}

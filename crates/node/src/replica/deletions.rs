//! Executes a manager's orders to delete replicas.

use std::collections::BTreeSet;
use std::sync::Arc;

use pipevol_api::{NodeAgent, ReplicaDeletion};
use pipevol_protocol::VolumeId;
use tokio::task::JoinSet;

use super::disk_monitor::DiskMonitor;
use super::run_blocking;

#[derive(Default)]
pub(super) struct RunningDeletions {
    orders: BTreeSet<ReplicaDeletion>,
    tasks: JoinSet<ReplicaDeletion>,
}

impl RunningDeletions {
    pub fn contains(&self, order: &ReplicaDeletion) -> bool {
        self.orders.contains(order)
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
        self.orders.insert(order);
        self.tasks.spawn(async move {
            shutdown.await;
            delete_replica(monitor, order.volume, agent).await;
            order
        });
    }

    /// Never completes while no deletion is running. Cancelling it loses no result.
    pub async fn join_next(&mut self) {
        let Some(result) = self.tasks.join_next().await else {
            return std::future::pending().await;
        };
        self.orders.remove(&result.expect("a deletion task panicked"));
    }

    pub async fn join_all(&mut self) {
        while self.tasks.join_next().await.is_some() {}
        self.orders.clear();
    }
}

/// After a failure the volume stays in the inventory, so the manager keeps its order.
async fn delete_replica(monitor: Arc<DiskMonitor>, volume: VolumeId, agent: NodeAgent) {
    let Some(_locks) = monitor.directory_locks.try_lock_for_deletion(volume) else {
        return tracing::info!(%volume, "deferred a deletion until the clone has been created");
    };
    let (disk, reporter) = (monitor.clone(), agent.clone());
    let deleted = run_blocking(move || {
        disk.directory.witnesses.delete_volume(volume)?;
        disk.directory.disk.delete_volume(volume)?;
        disk.refresh_report(&reporter)
    });
    match deleted.await {
        Ok(()) => tracing::info!(%volume, disk = %monitor.directory.id, "deleted a replica"),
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
}

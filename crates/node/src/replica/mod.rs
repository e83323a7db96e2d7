//! The replica daemon: hosts every replica on this node's disks.
//!
//! Tokio accepts links and follows the manager's assignments. Each link then moves to the event
//! loop of its store's [`shard_task::ShardTask`], which is the whole data path.

mod data_directory;
mod deletions;
mod descriptor_budget;
mod disk_monitor;
mod host;
mod link_authorization;
mod marker_file;
mod shard_task;
mod space_reserve;
mod staging_file;
mod witness;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{
    ApiError, EventKind, NodeAgent, NodeEvent, NodeReport, NodeRole, ReplicaConfig, TlsCredential,
    allow_role,
};
use pipevol_io::LinkListener;
use pipevol_supervision::StoreInventory;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use self::data_directory::{DataDirectory, DataDirectoryError};
use self::disk_monitor::DiskMonitor;
use self::host::ReplicaHost;
use self::witness::WitnessRoot;
use crate::health::{HealthListenError, start_health_server};

const DELETION_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error(transparent)]
    Config(#[from] ApiError),
    #[error("data_dirs must list at least one directory")]
    NoDataDirectory,
    #[error("cannot use data directory {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: DataDirectoryError },
    #[error("cannot use witness directory {path}: {cause}; set witness_dir to another directory")]
    WitnessDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    HealthListen(#[from] HealthListenError),
    #[error("a disk did not finish its requests within {SHUTDOWN_TIMEOUT:?} of the shutdown")]
    ShutdownTimeout,
}

/// Serves until `shutdown` completes, then syncs and closes every store.
pub async fn run_replica(config: ReplicaConfig, shutdown: impl Future) -> Result<(), ReplicaError> {
    config.node.validate()?;
    let (disks, disk_errors) = open_disks(&config)?;
    let address = config.node.listen;
    let credential = TlsCredential::load(&config.cluster.credential_file)?;
    let tls = credential.build_server_config(allow_role(NodeRole::Controller));
    let mut listener = LinkListener::bind(address, tls, config.cluster.encrypt_loopback)
        .map_err(|cause| ReplicaError::Listen { address, cause })?;
    let inventory = StoreInventory::new(disks.iter().flat_map(|disk| {
        let keys = disk
            .get_report()
            .volumes
            .into_iter()
            .flat_map(|volume| disk.directory.list_stores(volume));
        keys.map(|key| (disk.directory.id, key))
    }));
    let mut report = NodeReport {
        markers: Some(
            disks.iter().flat_map(|disk| disk.directory.markers.list_evidence()).collect(),
        ),
        allows_fault_injection: config.fault_injection,
        lacks_staging_ring: disks.iter().any(|disk| disk.directory.staging.is_none()),
        configured_disk_count: Some(config.data_dirs.len()),
        store_limit: Some(descriptor_budget::get_store_limit()),
        disks: disks.iter().map(|disk| disk.get_report()).collect(),
        ..NodeReport::default()
    };
    inventory.fill_report(&mut report);
    let agent =
        NodeAgent::start(&config.node, &config.cluster, &credential, &config.data_dirs[0], report)?;
    for error in disk_errors {
        tracing::error!(%error, "continuing without a disk");
        let message = format!("{error}; the node continues without this disk");
        agent.push_event(NodeEvent { kind: EventKind::DiskError, volume: None, message });
    }
    let _health_server = start_health_server(config.health_listen, &agent).await?;
    tracing::info!(%address, "replica node is listening");

    let space_measured = Arc::new(Notify::new());
    let mut monitors = JoinSet::new();
    for disk in &disks {
        monitors.spawn(disk.clone().run_measurements(agent.clone(), space_measured.clone()));
    }
    let mut assignments = agent.subscribe_assignments();
    let mut host = ReplicaHost::new(&config, disks, agent, credential, inventory);
    let _stage_reporter = host.start_stage_reporter();
    let mut retry_timer = tokio::time::interval(DELETION_RETRY_INTERVAL);
    let mut shutdown = std::pin::pin!(shutdown);
    loop {
        tokio::select! {
            _ = &mut shutdown => break,
            link = listener.accept_link() => host.route_link(link),
            Ok(()) = assignments.changed() => {
                let latest = assignments.borrow_and_update().clone();
                host.apply_assignments(latest.unwrap_or_default());
            }
            () = host.report_next_change() => {}
            _ = retry_timer.tick() => host.start_deletions(),
            () = space_measured.notified() => host.refresh_shards(),
        }
    }
    drop(listener);
    monitors.shutdown().await;
    host.stop_shards(SHUTDOWN_TIMEOUT).await
}

/// A failed disk does not keep the node's other disks from serving. A misconfigured one does.
fn open_disks(
    config: &ReplicaConfig,
) -> Result<(Vec<Arc<DiskMonitor>>, Vec<ReplicaError>), ReplicaError> {
    let path = config.witness_dir.clone().unwrap_or_else(WitnessRoot::get_default_path);
    let witness_root =
        WitnessRoot::open(&path).map_err(|cause| ReplicaError::WitnessDirectory { path, cause })?;
    let (mut disks, mut errors) = (Vec::new(), Vec::new());
    for path in &config.data_dirs {
        let directory = DataDirectory::open(path, config, &witness_root);
        let add_path = |cause| ReplicaError::DataDirectory { path: path.clone(), cause };
        match directory
            .and_then(|directory| Ok(DiskMonitor::new(directory, config.capacity_bytes)?))
        {
            Ok(disk) => disks.push(Arc::new(disk)),
            Err(cause) if cause.is_disk_failure() => errors.push(add_path(cause)),
            Err(cause) => return Err(add_path(cause)),
        }
    }
    if disks.is_empty() {
        return Err(errors.pop().unwrap_or(ReplicaError::NoDataDirectory));
    }
    Ok((disks, errors))
}

/// Runs blocking file system calls off the async threads.
async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(function).await?
}

//! The replica daemon: hosts every replica on this node's disks.
//!
//! Tokio accepts links and follows the manager's assignments. Each link then moves to the event
//! loop of its store's [`shard_task::ShardTask`], which is the whole data path.

mod copy_connections;
mod cpu_shortage;
mod data_directory;
mod deletions;
mod descriptor_budget;
mod disk_health;
mod disk_monitor;
mod disk_opener;
mod disk_paths;
mod disk_set;
mod host;
mod link_authorization;
mod marker_file;
mod mount_instance;
mod shard_task;
mod space_reserve;
mod staging_file;
mod witness;
mod witness_directory;
mod witness_root;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use pipevol_api::{
    ApiError, EventKind, NodeAgent, NodeEvent, NodeReport, NodeRole, Registration, ReplicaConfig,
    ShutdownTrigger, Subject, TlsCredential, allow_role,
};
use pipevol_io::LinkListener;
use pipevol_supervision::StoreInventory;

use self::data_directory::DataDirectoryError;
use self::disk_opener::{DiskOpener, InitialDisks};
use self::disk_set::DiskSet;
use self::host::ReplicaHost;
use crate::health::{HealthListenError, start_health_server};
use crate::memory_size::compute_buffer_share_bytes;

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
    #[error(
        "cannot use {path}, which lists the added and removed disks: {cause}; list every disk in data_dirs, and delete the file"
    )]
    DiskList { path: PathBuf, cause: io::Error },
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
pub async fn run_replica(
    config: ReplicaConfig,
    shutdown: impl ShutdownTrigger,
) -> Result<(), ReplicaError> {
    config.node.validate()?;
    let data_dir = config.data_dirs.first().ok_or(ReplicaError::NoDataDirectory)?;
    let opener = DiskOpener::new(&config)?;
    let disks = opener.open_listed_disks()?;
    let address = config.node.listen;
    let credential = TlsCredential::load(&config.cluster.credential_file)?;
    let tls = credential.build_server_config(|subject: &Subject| {
        allow_role(NodeRole::Controller)(subject) || allow_role(NodeRole::Replica)(subject)
    });
    let mut listener = LinkListener::bind(address, tls, config.cluster.encrypt_loopback)
        .map_err(|cause| ReplicaError::Listen { address, cause })?;
    let inventory = StoreInventory::new(
        disks
            .opened
            .iter()
            .flat_map(|disk| disk.stores.iter().map(|key| (disk.monitor.directory.id, *key))),
    );
    let mut report = build_initial_report(&config, &disks);
    inventory.fill_report(&mut report);
    let registration = Registration::for_current_process(config.cluster.id, &config.node, data_dir);
    let agent = NodeAgent::start(&config.node, &config.cluster, &credential, registration, report)?;
    for (path, cause) in disks.unopened {
        let error = ReplicaError::DataDirectory { path, cause };
        tracing::error!(%error, "continuing without a disk");
        let message = format!("{error}; the node continues without this disk");
        agent.push_event(NodeEvent { kind: EventKind::DiskError, volume: None, message });
    }
    let _health_server = start_health_server(config.health_listen, &agent).await?;
    tracing::info!(%address, "replica node is listening");

    let staging_budget_bytes =
        config.staging_budget_bytes.unwrap_or_else(compute_buffer_share_bytes);
    let disk_set = DiskSet::new(opener, agent.clone(), staging_budget_bytes);
    let space_measured = disk_set.space_measured.clone();
    let staging_changed = disk_set.staging_changed.clone();
    let mut shutdown = std::pin::pin!(shutdown.wait_for_shutdown(agent.to_receiver()));
    let mut assignments = agent.subscribe_assignments();
    let mut host = ReplicaHost::new(&config, disk_set, agent, credential, inventory);
    disks.opened.into_iter().for_each(|disk| host.serve_disk(disk));
    let _reporters = host.start_reporters();
    let mut retry_timer = tokio::time::interval(DELETION_RETRY_INTERVAL);
    loop {
        tokio::select! {
            _ = &mut shutdown => break,
            link = listener.accept_link() => host.route_link(link),
            Ok(()) = assignments.changed() => {
                let latest = assignments.borrow_and_update().clone();
                host.apply_assignments(latest.unwrap_or_default());
            }
            () = host.report_next_change() => {}
            _ = retry_timer.tick() => host.start_deletions(true),
            () = staging_changed.notified() => host.report_staging_state(),
            () = space_measured.notified() => host.refresh_shards(),
        }
    }
    drop(listener);
    host.stop_shards(SHUTDOWN_TIMEOUT).await
}

fn build_initial_report(config: &ReplicaConfig, disks: &InitialDisks) -> NodeReport {
    let errors = disks.unopened.iter().map(|(path, error)| (path.clone(), error.to_string()));
    let mut report = NodeReport {
        markers: Some(Vec::new()),
        allows_fault_injection: config.fault_injection,
        configured_disk_count: Some(disks.opened.len() + disks.unopened.len()),
        unopened_disks: errors.collect(),
        supports_disk_changes: true,
        store_limit: Some(descriptor_budget::get_store_limit()),
        ..NodeReport::default()
    };
    disks.opened.iter().for_each(|disk| disk.add_to_report(&mut report));
    report
}

/// Runs blocking file system calls off the async threads.
async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(function).await?
}

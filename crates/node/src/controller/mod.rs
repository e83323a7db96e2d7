//! The controller daemon.
//!
//! The data path runs on the event loops: a request passes from [`nbd_task`] or
//! [`vhost_queue_task`] through [`pipeline`] to [`shard_task`]. Everything else runs on Tokio:
//! [`supervisor`] follows the assignments and runs one [`volume_task`] for each volume, which owns
//! that volume's [`export`]s and [`data_path`]. [`handover`] passes them all to the next process.

mod assignment_cache;
mod backup_jobs;
mod batch_timer;
mod channel_policy;
mod connection_set;
mod data_path;
mod descriptor_budget;
mod diff_queries;
mod export;
mod forward_link;
mod forwarded_task;
mod handover;
mod handshake_runtime;
mod inheritance;
mod job_throttle;
mod link_authorization;
mod listener;
mod local_client;
mod memory_release;
mod nbd_negotiation;
mod nbd_prover;
mod nbd_task;
mod pipeline;
mod replica_link;
mod shard_task;
mod supervisor;
mod vhost_queue_task;
mod vhost_server;
mod volume_task;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{
    ApiError, ControllerConfig, NodeAgent, NodeReport, NodeRole, Registration, TlsCredential,
    allow_role,
};
use pipevol_files::claim_inheritance;
use pipevol_io::{EventLoopPool, LinkConnector, LinkListener};
use pipevol_protocol::{BootId, Checksum};
use pipevol_replication::channels::MAX_CHANNEL_COUNT;
use pipevol_replication::{CopyBudget, RackDistances, ShardLimits};
use pipevol_supervision::pipeline::MemoryBudget;

use self::assignment_cache::AssignmentCache;
pub use self::handover::ProcessReplacer;
use self::handover::serve_volumes;
use self::handshake_runtime::get_handshake_runtime;
pub use self::inheritance::HANDOVER_FORMAT;
use self::inheritance::Inheritance;
use self::listener::SocketDirectory;
use self::memory_release::{compute_default_budget_bytes, release_memory_after_bursts};
use self::replica_link::LinkSettings;
use self::supervisor::Supervisor;
use crate::descriptor_limit::create_channel_permits;
use crate::directory::{compute_lock_id, lock_directory};
use crate::health::{HealthListenError, start_health_server};
use crate::stage_reporter::start_stage_reporter;

const KERNEL_BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Debug, thiserror::Error)]
pub enum ControllerError {
    #[error(transparent)]
    Config(#[from] ApiError),
    #[error("cannot use directory {path}: {cause}")]
    Directory { path: PathBuf, cause: io::Error },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot read what the previous process has passed on: {0}")]
    Inheritance(io::Error),
    #[error(transparent)]
    HealthListen(#[from] HealthListenError),
}

/// What the volumes of one process share.
struct NodeContext {
    agent: NodeAgent,
    boot_id: Option<BootId>,
    event_loops: Arc<EventLoopPool>,
    credential: TlsCredential,
    link_settings: LinkSettings,
    memory_budget: Arc<MemoryBudget>,
    copy_budget: CopyBudget,
    rack_distances: RackDistances,
    shard_limits: ShardLimits,
    socket_dir: SocketDirectory,
}

/// Runs until `shutdown` completes and every volume has drained and stopped.
pub async fn run_controller(
    config: ControllerConfig,
    shutdown: impl Future<Output = ()>,
    replacer: &mut impl ProcessReplacer,
) -> Result<(), ControllerError> {
    let inheritance = replacer.take_inheritance().map(|text| claim_inheritance(&text)).transpose();
    let inheritance: Option<Inheritance> = inheritance.map_err(ControllerError::Inheritance)?;
    let ControllerConfig { data_dir, socket_dir, node, cluster, .. } = &config;
    let data_lock = lock_directory(data_dir, "lock")
        .map_err(|cause| ControllerError::Directory { path: data_dir.clone(), cause })?;
    let socket_dir = SocketDirectory::open(socket_dir, config.socket_group_access)
        .map_err(|cause| ControllerError::Directory { path: socket_dir.clone(), cause })?;

    let mut shard_limits = ShardLimits::default();
    if let Some(interval_ms) = config.scrub_interval_ms {
        shard_limits.scrub_interval = Duration::from_millis(interval_ms);
    }
    let credential = TlsCredential::load(&cluster.credential_file)?;
    let cache = AssignmentCache::load(data_dir, cluster.id);
    let event_loops = EventLoopPool::new(config.event_loop_count);
    let report = NodeReport {
        store_limit: Some(descriptor_budget::get_store_limit(event_loops.get_loop_count())),
        markers: Some(cache.get_markers().list_evidence(None)),
        ..NodeReport::default()
    };
    let memory_budget = Arc::new(MemoryBudget::new(
        config.memory_budget_bytes.unwrap_or_else(compute_default_budget_bytes),
    ));
    let boot_id =
        read_boot_id(config.boot_id_file.as_deref().unwrap_or(KERNEL_BOOT_ID_FILE.as_ref()));
    let registration = Registration {
        lock_id: Some(compute_lock_id(&data_lock, boot_id)),
        ..Registration::for_current_process(cluster.id, node, data_dir)
    };
    let context = NodeContext {
        agent: NodeAgent::start(node, cluster, &credential, registration, report)?,
        event_loops: event_loops.into(),
        link_settings: LinkSettings {
            connector: LinkConnector::with_runtime(
                cluster.encrypt_loopback,
                get_handshake_runtime().clone(),
            ),
            channel_permits: create_channel_permits(),
            min_channel_count: config.min_channel_count.unwrap_or(0).min(MAX_CHANNEL_COUNT),
        },
        boot_id,
        credential,
        memory_budget: memory_budget.clone(),
        copy_budget: CopyBudget::default(),
        rack_distances: RackDistances::default(),
        shard_limits,
        socket_dir,
    };
    if inheritance.is_some() {
        // The clients of every volume wait for its takeover's commit.
        context.agent.start_commit_burst();
    }
    let _health_server = start_health_server(config.health_listen, &context.agent).await?;
    let _stage_reporter =
        start_stage_reporter(context.event_loops.get_stage_registry(), &context.agent, |_| {});
    let agent = context.agent.clone();
    let tls = context.credential.build_server_config(allow_role(NodeRole::Controller));
    let mut supervisor = Supervisor::start(context, cache, inheritance.unwrap_or_default());
    // A successful connection to this address means that the cached exports are listening.
    let address = node.listen;
    let result = match LinkListener::bind(address, tls, cluster.encrypt_loopback) {
        Ok(listener) => {
            tracing::info!(%address, "controller is ready");
            supervisor.set_listener(listener);
            tokio::select! {
                biased;
                () = shutdown => Ok(()),
                never = serve_volumes(&mut supervisor, &agent, replacer) => match never {},
                () = release_memory_after_bursts(&memory_budget) => Ok(()),
            }
        }
        Err(cause) => Err(ControllerError::Listen { address, cause }),
    };
    supervisor.stop_volumes().await;
    result
}

fn read_boot_id(path: &Path) -> Option<BootId> {
    let contents = std::fs::read(path).inspect_err(|error| {
        tracing::warn!(?path, %error, "no boot id: every client counts as remote after a power loss")
    });
    Some(BootId(Checksum::compute(&contents.ok()?).0.into()))
}

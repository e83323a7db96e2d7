//! Placement and repair rules, metadata store and HTTP API.
//!
//! One manager leads at a time. It holds the cluster in memory ([`rules`]), and every transaction
//! that it sends to the [`store`] is a compare-and-swap on one leader record. The others follow
//! the store, and answer that they are standbys.

mod certificate;
mod copy_detection;
mod election;
mod leader_record;
mod lease_release;
mod restore;
pub mod rules;
mod schedule_runner;
mod server;
pub mod store;
mod target_access;
mod term;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{ApiError, ManagerConfig, ShutdownTrigger};
use pipevol_protocol::ClusterId;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::election::Candidate;
pub use self::restore::restore_backup;
use self::server::Server;
use self::store::{MetadataStore, StoreError};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum ManagerError {
    #[error("invalid manager config: {0}")]
    Config(ApiError),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
    #[error("cannot record the identity of the metadata store in {path:?}: {cause}")]
    Identity { path: std::path::PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Decode(#[from] rules::DecodeError),
    #[error("the metadata belongs to cluster {found}, and the config names cluster {expected}")]
    ForeignCluster { found: ClusterId, expected: ClusterId },
    #[error("metadata format version {0} is not supported by this release")]
    UnknownFormat(u32),
    #[error("a restore into the metadata store is unfinished; run the restore again")]
    UnfinishedRestore,
    #[error("the metadata store already holds volumes; restore only into an empty store")]
    StoreNotEmpty,
    #[error("a manager wrote to the metadata store during the restore; stop all managers first")]
    ConcurrentRestore,
}

/// Serves the API until `shutdown` completes, then resigns and answers the open requests.
pub async fn run_manager(
    config: ManagerConfig,
    shutdown: impl ShutdownTrigger,
) -> Result<(), ManagerError> {
    config.validate().map_err(ManagerError::Config)?;
    let store = Arc::new(MetadataStore::open(&config)?);
    copy_detection::check_store_identity(&config, &store).await?;
    let address = config.node.listen;
    let listener =
        server::bind_listener(address).map_err(|cause| ManagerError::Listen { address, cause })?;
    let credential = certificate::issue_own_credential(&config).map_err(ManagerError::Config)?;
    let node_refused_at = watch::Sender::new(None);
    let mut candidate = Candidate::new(
        config.clone(),
        store.clone(),
        credential.clone(),
        node_refused_at.subscribe(),
    );
    let open_requests = watch::Sender::new(());
    let server = Server {
        config: config.clone(),
        store,
        current_term: candidate.subscribe_term(),
        agent: candidate.subscribe_agent(),
        open_requests: open_requests.clone(),
        node_refused_at,
        long_requests: server::LongRequests::default(),
    };
    // On a task of its own, a burst of connections cannot delay the renewal of the lease.
    let mut server_task = JoinSet::new();
    server_task.spawn(server.serve_connections(listener, credential.clone()));
    let shutdown = shutdown.wait_for_shutdown(candidate.subscribe_agent());
    let result = tokio::select! {
        biased;
        Err(error) = candidate.run_elections() => Err(error),
        Err(error) = certificate::run_renewals(&config, &credential) => {
            Err(ManagerError::Config(error))
        }
        Some(Err(error)) = server_task.join_next() => std::panic::resume_unwind(error.into_panic()),
        _ = shutdown => Ok(()),
    };
    candidate.resign_leadership().await;
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, open_requests.closed()).await;
    server_task.shutdown().await;
    result
}

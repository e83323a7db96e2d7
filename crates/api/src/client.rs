//! The administrator's client.

mod backups;
mod images;
mod projects;
mod schedules;

use std::path::Path;
use std::time::{Duration, Instant};

use pipevol_protocol::VerifyReport;
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::transport::{RESPONSE_TIMEOUT, Reply, Transport};
use crate::*;

const DEFAULT_COMPLETION_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers the election of another leader.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// Covers the restart of a cluster's only manager.
const RESTART_TIMEOUT: Duration = Duration::from_secs(2);

/// Each call fails over between managers under one request id, so it takes effect at most once,
/// and returns when its effect is complete.
#[derive(Clone, Debug)]
pub struct Client {
    transport: Transport,
    completion_timeout: Duration,
}

impl Client {
    pub fn new(config: &ClientConfig) -> Result<Self, ApiError> {
        let pem = config.tls_credential.as_ref().map(Secret::expose);
        let credential = pem.map(TlsCredential::from_pem).transpose()?;
        let (managers, token) = (&config.managers, Some(config.token.clone()));
        // A certificate is not sent with a project's token, which needs none.
        let transport = match config.token.find_ca_fingerprint() {
            Some(fingerprint) => Transport::with_tls_config(
                managers,
                token,
                crate::tls::build_joining_config(fingerprint),
            )?,
            None => Transport::new(managers, token, credential.as_ref())?,
        };
        Ok(Self { transport, completion_timeout: DEFAULT_COMPLETION_TIMEOUT })
    }

    /// Also uses the managers that a leader names, and caches them beside `config_path`.
    #[must_use]
    pub fn with_discovery(self, config_path: &Path) -> Self {
        self.transport.enable_discovery(config_path);
        self
    }

    /// Sets how long a call waits before it fails with [`ErrorCode::Pending`]. A request that the
    /// manager has recorded by then continues in the cluster.
    #[must_use]
    pub fn with_completion_timeout(self, completion_timeout: Duration) -> Self {
        Self { completion_timeout, ..self }
    }

    pub async fn get_status(&self) -> Result<ClusterStatus, ApiError> {
        self.send_empty(Method::GET, "status").await
    }

    /// In ascending order of id.
    pub async fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ApiError> {
        Ok(self.send_request(Method::GET, "events", |request| request.query(query)).await?.body)
    }

    pub async fn create_volume(
        &self,
        request: &CreateVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        self.send_json(Method::POST, "volumes", request).await
    }

    pub async fn list_volumes(&self) -> Result<Vec<VolumeInfo>, ApiError> {
        self.list_pages("volumes").await
    }

    pub async fn get_volume_page(&self, query: &PageQuery) -> Result<Page<VolumeInfo>, ApiError> {
        self.get_page("volumes", query).await
    }

    pub async fn get_volume(&self, volume: &str) -> Result<VolumeInfo, ApiError> {
        self.send_empty(Method::GET, &format_volume_path(volume, "")?).await
    }

    pub async fn get_volume_statistics(&self, volume: &str) -> Result<VolumeStatistics, ApiError> {
        self.send_empty(Method::GET, &format_volume_path(volume, "/stats")?).await
    }

    pub async fn list_volume_statistics(&self) -> Result<Vec<VolumeStatistics>, ApiError> {
        self.list_pages("stats").await
    }

    /// Resizes a volume or changes its settings.
    pub async fn update_volume(
        &self,
        volume: &str,
        request: &UpdateVolumeRequest,
    ) -> Result<VolumeInfo, ApiError> {
        self.send_json(Method::PATCH, &format_volume_path(volume, "")?, request).await
    }

    /// Deletes a detached volume and its snapshots.
    pub async fn delete_volume(&self, volume: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_volume_path(volume, "")?).await
    }

    pub async fn attach_volume(
        &self,
        volume: &str,
        request: &AttachRequest,
    ) -> Result<Attachment, ApiError> {
        self.send_json(Method::POST, &format_volume_path(volume, "/attach")?, request).await
    }

    /// Returns once the destination of the volume's migration serves as its controller.
    pub async fn commit_migration(&self, volume: &str) -> Result<Attachment, ApiError> {
        self.send_empty(Method::POST, &format_volume_path(volume, "/migration/commit")?).await
    }

    pub async fn abort_migration(&self, volume: &str) -> Result<(), ApiError> {
        self.send_empty(Method::POST, &format_volume_path(volume, "/migration/abort")?).await
    }

    pub async fn detach_volume(&self, volume: &str) -> Result<(), ApiError> {
        self.send_empty(Method::POST, &format_volume_path(volume, "/detach")?).await
    }

    /// Detaches the volume only if it still has that export.
    pub async fn detach_export(&self, volume: &str, export_id: u64) -> Result<(), ApiError> {
        let request = DetachRequest { export_id: Some(export_id) };
        self.send_json(Method::POST, &format_volume_path(volume, "/detach")?, &request).await
    }

    /// Returns once the export is fenced.
    pub async fn release_volume(
        &self,
        volume: &str,
        request: &ReleaseRequest,
    ) -> Result<(), ApiError> {
        self.send_json(Method::POST, &format_volume_path(volume, "/release")?, request).await
    }

    /// Waits for as long as the volume's controller works on the comparison.
    pub async fn verify_volume(&self, volume: &str) -> Result<VerifyReport, ApiError> {
        let client = self.clone().with_completion_timeout(Duration::MAX);
        client.send_empty(Method::POST, &format_volume_path(volume, "/verify")?).await
    }

    pub async fn accept_loss(
        &self,
        volume: &str,
        request: &crate::AcceptLossRequest,
    ) -> Result<(), ApiError> {
        self.send_json(Method::POST, &format_volume_path(volume, "/accept-loss")?, request).await
    }

    pub async fn salvage_volume(&self, volume: &str) -> Result<VolumeInfo, ApiError> {
        self.send_empty(Method::POST, &format_volume_path(volume, "/salvage")?).await
    }

    pub async fn create_snapshot(
        &self,
        volume: &str,
        snapshot: &str,
    ) -> Result<SnapshotInfo, ApiError> {
        let request = NameRequest { name: snapshot.into() };
        self.send_json(Method::POST, &format_volume_path(volume, "/snapshots")?, &request).await
    }

    /// Returns the snapshots in the order of the request.
    pub async fn create_snapshot_group(
        &self,
        request: &CreateGroupRequest,
    ) -> Result<Vec<SnapshotInfo>, ApiError> {
        self.send_json(Method::POST, "snapshot-groups", request).await
    }

    /// Oldest first.
    pub async fn list_snapshots(&self, volume: &str) -> Result<Vec<SnapshotInfo>, ApiError> {
        self.send_empty(Method::GET, &format_volume_path(volume, "/snapshots")?).await
    }

    pub async fn get_snapshot_page(
        &self,
        query: &SnapshotQuery,
    ) -> Result<Page<VolumeSnapshot>, ApiError> {
        self.get_page("snapshots", query).await
    }

    /// One page of the ranges in which `snapshot` differs from `query.base`.
    pub async fn get_diff_page(
        &self,
        volume: &str,
        snapshot: &str,
        query: &DiffQuery,
    ) -> Result<DiffPage, ApiError> {
        let path = format_snapshot_path(volume, snapshot, "/diff")?;
        Ok(self.send_request(Method::GET, &path, |request| request.query(query)).await?.body)
    }

    pub async fn delete_snapshot(&self, volume: &str, snapshot: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_snapshot_path(volume, snapshot, "")?).await
    }

    pub async fn revert_snapshot(&self, volume: &str, snapshot: &str) -> Result<(), ApiError> {
        self.send_empty(Method::POST, &format_snapshot_path(volume, snapshot, "/revert")?).await
    }

    pub async fn attach_snapshot(
        &self,
        volume: &str,
        snapshot: &str,
        request: &AttachRequest,
    ) -> Result<Attachment, ApiError> {
        let path = format_snapshot_path(volume, snapshot, "/attach")?;
        self.send_json(Method::POST, &path, request).await
    }

    pub async fn detach_snapshot(&self, volume: &str, snapshot: &str) -> Result<(), ApiError> {
        self.send_empty(Method::POST, &format_snapshot_path(volume, snapshot, "/detach")?).await
    }

    pub async fn clone_snapshot(
        &self,
        volume: &str,
        snapshot: &str,
        clone_name: &str,
    ) -> Result<VolumeInfo, ApiError> {
        let path = format_snapshot_path(volume, snapshot, "/clone")?;
        self.send_json(Method::POST, &path, &NameRequest { name: clone_name.into() }).await
    }

    pub async fn list_nodes(&self) -> Result<Vec<NodeInfo>, ApiError> {
        self.list_pages("nodes").await
    }

    pub async fn get_node(&self, node: &str) -> Result<NodeInfo, ApiError> {
        self.send_empty(Method::GET, &format_node_path(node, "")?).await
    }

    pub async fn list_node_attachments(&self, node: &str) -> Result<NodeAttachments, ApiError> {
        self.send_empty(Method::GET, &format_node_path(node, "/attachments")?).await
    }

    pub async fn create_plugin_credential(&self, node: &str) -> Result<PluginCredential, ApiError> {
        self.send_empty(Method::POST, &format_node_path(node, "/plugin-credentials")?).await
    }

    pub async fn cordon_node(&self, node: &str) -> Result<NodeInfo, ApiError> {
        self.send_empty(Method::POST, &format_node_path(node, "/cordon")?).await
    }

    /// Returns once the node can serve none of its former exports. They may still be starting elsewhere.
    pub async fn evacuate_node(
        &self,
        node: &str,
        request: &crate::EvacuateRequest,
    ) -> Result<(), ApiError> {
        self.send_json(Method::POST, &format_node_path(node, "/evacuate")?, request).await
    }

    /// Replaces any earlier maintenance period of the node.
    pub async fn start_maintenance(
        &self,
        node: &str,
        duration_ms: u64,
    ) -> Result<NodeInfo, ApiError> {
        let path = format_node_path(node, "/maintenance")?;
        self.send_json(Method::POST, &path, &MaintenanceRequest { duration_ms }).await
    }

    /// Also ends a drain and a maintenance period.
    pub async fn uncordon_node(&self, node: &str) -> Result<NodeInfo, ApiError> {
        self.send_empty(Method::POST, &format_node_path(node, "/uncordon")?).await
    }

    /// Starts a drain. Follow it with [`Self::get_drain_progress`].
    pub async fn drain_node(&self, node: &str) -> Result<DrainProgress, ApiError> {
        self.send_empty(Method::POST, &format_node_path(node, "/drain")?).await
    }

    pub async fn get_drain_progress(&self, node: &str) -> Result<DrainProgress, ApiError> {
        self.send_empty(Method::GET, &format_node_path(node, "/drain")?).await
    }

    pub async fn check_stop(&self, nodes: &[String]) -> Result<StopCheck, ApiError> {
        nodes.iter().try_for_each(|node| validate_name("node", node))?;
        let query = StopQuery { nodes: nodes.join(",") };
        Ok(self
            .send_request(Method::GET, "stop-check", |request| request.query(&query))
            .await?
            .body)
    }

    /// Returns once a new process of the node serves. The node may be the only manager.
    pub async fn restart_node(&self, node: &str) -> Result<NodeInfo, ApiError> {
        let (path, timeout) = (format_node_path(node, "/restart")?, self.completion_timeout);
        Ok(self
            .send_request_with_timeout(Method::POST, &path, timeout, |request| request)
            .await?
            .body)
    }

    pub async fn remove_node(&self, node: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_node_path(node, "")?).await
    }

    /// Returns once the node serves the disk. For a disk that it already serves, this ends a drain.
    pub async fn add_disk(&self, node: &str, disk: &DiskPath) -> Result<DiskInfo, ApiError> {
        self.send_json(Method::POST, &format_node_path(node, "/disks")?, disk).await
    }

    /// Starts a drain. Follow it with [`Self::get_disk_drain_progress`].
    pub async fn drain_disk(&self, node: &str, disk: &DiskPath) -> Result<DrainProgress, ApiError> {
        self.send_json(Method::POST, &format_node_path(node, "/disks/drain")?, disk).await
    }

    pub async fn get_disk_drain_progress(
        &self,
        node: &str,
        disk: &DiskPath,
    ) -> Result<DrainProgress, ApiError> {
        let path = format_node_path(node, "/disks/drain")?;
        Ok(self.send_request(Method::GET, &path, |request| request.query(disk)).await?.body)
    }

    pub async fn remove_disk(&self, node: &str, disk: &DiskPath) -> Result<(), ApiError> {
        self.send_json(Method::POST, &format_node_path(node, "/disks/remove")?, disk).await
    }

    /// Declares that every earlier host of the controller node has stopped for good.
    pub async fn confirm_host(&self, node: &str) -> Result<(), ApiError> {
        self.send_empty(Method::POST, &format_node_path(node, "/confirm-host")?).await
    }

    /// Orders the deletion of the stores in [`DiskInfo::orphans`].
    pub async fn delete_orphans(&self, node: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_node_path(node, "/orphans")?).await
    }

    /// Returns once the node has applied `faults`. The default settings clear all faults.
    pub async fn set_faults(&self, node: &str, faults: &FaultSettings) -> Result<(), ApiError> {
        self.send_json(Method::PUT, &format_node_path(node, "/faults")?, faults).await
    }

    pub async fn create_join_token(
        &self,
        request: &JoinTokenRequest,
    ) -> Result<JoinToken, ApiError> {
        self.send_json(Method::POST, "join-tokens", request).await
    }

    pub async fn create_backup(&self) -> Result<MetadataBackup, ApiError> {
        let configure = |request: RequestBuilder| request.timeout(DEFAULT_COMPLETION_TIMEOUT);
        Ok(self.send_request(Method::GET, "backup", configure).await?.body)
    }

    pub async fn get_recovery_plan(&self, query: &RecoveryQuery) -> Result<RecoveryPlan, ApiError> {
        Ok(self.send_request(Method::GET, "recovery", |request| request.query(query)).await?.body)
    }

    /// Returns the plan for the volumes that stay in recovery mode.
    pub async fn recover_metadata(
        &self,
        request: &RecoverRequest,
    ) -> Result<RecoveryPlan, ApiError> {
        self.send_json(Method::POST, "recovery", request).await
    }

    /// For a client with a node's credential: whether that node was removed from the cluster.
    pub async fn is_credential_revoked(&self) -> bool {
        // The heartbeat belongs to no registration, so it changes nothing.
        let result =
            self.send_json::<()>(Method::POST, "agent/heartbeat", &Heartbeat::default()).await;
        result.is_err_and(|error| error.code == ErrorCode::Unauthenticated)
    }

    async fn list_pages<T: DeserializeOwned>(&self, path: &str) -> Result<Vec<T>, ApiError> {
        let mut items = Vec::new();
        let mut query = PageQuery::default();
        loop {
            let page = self.get_page::<T>(path, &query).await?;
            items.extend(page.items);
            query.after = page.next_after;
            if query.after.is_none() {
                return Ok(items);
            }
        }
    }

    async fn get_page<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<Page<T>, ApiError> {
        let reply = self.send_request(Method::GET, path, |request| request.query(query)).await?;
        Ok(Page { items: reply.body, next_after: reply.next_after })
    }

    async fn send_empty<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
    ) -> Result<T, ApiError> {
        Ok(self.send_request(method, path, |request| request).await?.body)
    }

    async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ApiError> {
        Ok(self.send_request(method, path, |request| request.json(body)).await?.body)
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Reply<T>, ApiError> {
        let has_standby = self.transport.get_manager_count() > 1;
        let timeout = if has_standby { FAILOVER_TIMEOUT } else { RESTART_TIMEOUT };
        self.send_request_with_timeout(method, path, timeout, configure).await
    }

    /// `timeout` is how long no manager may be available.
    async fn send_request_with_timeout<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        timeout: Duration,
        configure: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Reply<T>, ApiError> {
        let request_id = format!("{:032x}", rand::random::<u128>());
        let configure = |request: RequestBuilder| {
            let request = request.header(REQUEST_ID_HEADER, &request_id);
            configure(request.timeout(MAX_SERVER_WAIT + RESPONSE_TIMEOUT))
        };
        let started_at = Instant::now();
        loop {
            match self.transport.send_request(method.clone(), path, timeout, &configure).await {
                Err(ApiError { code: ErrorCode::Pending, .. })
                    if started_at.elapsed() < self.completion_timeout => {}
                result => return result,
            }
        }
    }
}

fn format_volume_path(volume: &str, suffix: &str) -> Result<String, ApiError> {
    validate_full_name("volume", volume)?;
    Ok(format!("volumes/{volume}{suffix}"))
}

fn format_snapshot_path(volume: &str, snapshot: &str, suffix: &str) -> Result<String, ApiError> {
    validate_name("snapshot", snapshot)?;
    format_volume_path(volume, &format!("/snapshots/{snapshot}{suffix}"))
}

fn format_node_path(node: &str, suffix: &str) -> Result<String, ApiError> {
    validate_name("node", node)?;
    Ok(format!("nodes/{node}{suffix}"))
}

//! A daemon's connection to the managers: registration, heartbeats, assignments, commits and
//! certificate renewal.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pipevol_files::replace_private_file;
use pipevol_protocol::{ClusterId, CommitRequest, FeatureLevel, PROTOCOL_VERSIONS};
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use crate::backoff::{self, Backoff};
use crate::permissions::PermissionFile;
use crate::transport::{RESPONSE_TIMEOUT, Transport};
use crate::*;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a manager holds a poll for assignments that have not changed.
pub const ASSIGNMENTS_POLL_WAIT: Duration = Duration::from_secs(20);
/// Changes within this interval share a heartbeat.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
/// Each concurrent commit takes a connection to the manager.
const MAX_CONCURRENT_COMMITS: usize = 4;
const BURST_COMMIT_COUNT: u32 = 12;
const COMMIT_BURST_DURATION: Duration = Duration::from_secs(1);
/// Below [`RESPONSE_TIMEOUT`], so that the controller gets the result.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// While no manager answers, the oldest events beyond this count are dropped.
const MAX_QUEUED_EVENTS: usize = 4096;

/// Keeps a node registered and its report current until the last clone is dropped. The methods
/// that are not `async` never wait for I/O, and work on any thread.
#[derive(Clone)]
pub struct NodeAgent {
    shared: Arc<Shared>,
    _tasks: Arc<JoinSet<()>>,
}

struct Shared {
    transport: Transport,
    registration: Registration,
    outbox: Mutex<Outbox>,
    outbox_changed: Notify,
    report_awaited: Notify,
    assignments: watch::Sender<Option<Arc<Assignments>>>,
    is_registered: AtomicBool,
    commit_permits: Semaphore,
    /// All volumes share it, so that the retries during an outage do not grow with their count.
    commit_backoff: Mutex<Backoff>,
    /// Absent on a manager.
    permission_file: Option<tokio::sync::Mutex<PermissionFile>>,
    initial_assignments: Arc<Assignments>,
}

#[derive(Default)]
struct Outbox {
    report: NodeReport,
    sequence: u64,
    first_event_index: u64,
    events: VecDeque<NodeEvent>,
}

impl Registration {
    pub fn for_current_process(cluster_id: ClusterId, node: &NodeConfig, data_dir: &Path) -> Self {
        Self {
            cluster_id,
            incarnation: rand::random(),
            host: node.host.clone(),
            rack: node.rack.clone(),
            address: node.get_advertised_address(),
            pid: std::process::id(),
            data_dir: data_dir.into(),
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            lock_id: None,
            master_key_ids: Vec::new(),
            is_returning: false,
            feature_level: FeatureLevel::LATEST,
        }
    }
}

impl NodeAgent {
    /// Spawns the agent on the current Tokio runtime, and does not wait for a manager.
    pub fn start(
        node: &NodeConfig,
        cluster: &ClusterConfig,
        credential: &TlsCredential,
        registration: Registration,
        report: NodeReport,
    ) -> Result<Self, ApiError> {
        node.validate()?;
        let transport = Transport::new(&cluster.managers, cluster.token.clone(), Some(credential))?;
        transport.enable_discovery(&cluster.credential_file);
        let report =
            NodeReport { certificate_expires_at_ms: credential.get_expiry_time_ms(), ..report };

        let holder = format!("{} {}", cluster.id, credential.format_subject());
        let permission_file = Some(PermissionFile::load(&cluster.credential_file, holder));
        let (shared, mut tasks) = Shared::start(transport, registration, report, permission_file);
        let path = cluster.credential_file.clone();
        tasks.spawn(shared.clone().run_renewals(credential.clone(), path));
        Ok(Self { shared, _tasks: Arc::new(tasks) })
    }

    /// Starts an agent that does not renew `credential`.
    pub fn start_with_registration(
        managers: &[String],
        credential: &TlsCredential,
        registration: Registration,
    ) -> Result<Self, ApiError> {
        let transport = Transport::new(managers, None, Some(credential))?;
        let (shared, tasks) = Shared::start(transport, registration, NodeReport::default(), None);
        Ok(Self { shared, _tasks: Arc::new(tasks) })
    }

    /// The latest assignments, or `None` until a manager has answered. After applying them, set
    /// [`NodeReport::applied_version`].
    pub fn subscribe_assignments(&self) -> watch::Receiver<Option<Arc<Assignments>>> {
        let mut receiver = self.shared.assignments.subscribe();
        if receiver.borrow().is_some() {
            receiver.mark_changed();
        }
        receiver
    }

    /// The latest assignments. Until a manager has answered, they hold only the stored permissions.
    pub fn get_assignments(&self) -> Arc<Assignments> {
        let latest = self.shared.assignments.borrow().clone();
        latest.unwrap_or_else(|| self.shared.initial_assignments.clone())
    }

    /// Changes the report and sends it at once.
    pub fn update_report(&self, update: impl FnOnce(&mut NodeReport)) {
        self.update_report_lazily(update);
        self.shared.outbox_changed.notify_one();
    }

    /// Sends the report without [`MIN_HEARTBEAT_INTERVAL`], because clients' writes wait for it.
    pub fn send_report_now(&self) {
        self.shared.report_awaited.notify_one();
    }

    /// Changes the report that the next heartbeat carries. This suits counters and free space.
    pub fn update_report_lazily(&self, update: impl FnOnce(&mut NodeReport)) {
        update(&mut self.shared.lock_outbox().report);
    }

    pub fn push_event(&self, event: NodeEvent) {
        let mut outbox = self.shared.lock_outbox();
        if outbox.events.len() == MAX_QUEUED_EVENTS {
            outbox.events.pop_front();
            outbox.first_event_index += 1;
        }
        outbox.events.push_back(event);
        self.shared.outbox_changed.notify_one();
    }

    /// Whether a manager acknowledged the latest heartbeat.
    pub fn is_registered(&self) -> bool {
        self.shared.is_registered.load(Ordering::Relaxed)
    }

    /// Whether the leader still gives `order`, at some time during this call.
    pub async fn confirm_deletion(
        &self,
        order: &ReplicaDeletion,
        response_timeout: Duration,
    ) -> bool {
        let transport = self.shared.transport.restrict_to_leader();
        let path = "agent/confirm-deletion";
        let result = self.shared.post_json_with(&transport, path, order, response_timeout).await;
        result
            .inspect_err(|error| tracing::debug!(%error, "cannot confirm a deletion"))
            .unwrap_or(false)
    }

    /// Allows [`BURST_COMMIT_COUNT`] more concurrent commits for [`COMMIT_BURST_DURATION`]. Call this only if a
    /// manager has just answered, because the ordinary limit protects managers that recover from an outage.
    pub fn start_commit_burst(&self) {
        let shared = self.shared.clone();
        shared.commit_permits.add_permits(BURST_COMMIT_COUNT as usize);
        tokio::spawn(async move {
            sleep(COMMIT_BURST_DURATION).await;
            let permits = shared.commit_permits.acquire_many(BURST_COMMIT_COUNT).await;
            permits.expect("nothing closes the semaphore").forget();
        });
    }

    /// Tries each manager at most once. `None` means that the commit may or may not take effect.
    pub async fn commit_membership(&self, request: &CommitRequest) -> Option<CommitReply> {
        let _permit = self.shared.commit_permits.acquire().await;
        let lock_backoff = || self.shared.commit_backoff.lock().expect("no panic occurs under it");
        if lock_backoff().is_waiting(Instant::now()) {
            return None;
        }
        let result = self.shared.post_json("agent/commit", request, RESPONSE_TIMEOUT).await;
        // Any other error concerns one volume, and must not delay the others.
        if let Err(ApiError { code: ErrorCode::Unavailable, .. }) = result {
            lock_backoff().record_failure(Instant::now());
        } else {
            *lock_backoff() = Backoff::default();
        }
        result.inspect_err(|error| tracing::debug!(%error, "membership commit failed")).ok()
    }

    /// Managers only.
    pub async fn forward_commit(&self, commit: &ForwardedCommit) -> Result<CommitReply, ApiError> {
        self.shared.post_json("agent/forwarded-commit", commit, FORWARDING_TIMEOUT).await
    }
}

impl Shared {
    fn start(
        transport: Transport,
        registration: Registration,
        report: NodeReport,
        permission_file: Option<PermissionFile>,
    ) -> (Arc<Self>, JoinSet<()>) {
        let permissions = permission_file.as_ref().map(PermissionFile::get_permissions);
        let permissions = permissions.cloned().unwrap_or_default();
        let mut report = NodeReport {
            software_version: Some(env!("CARGO_PKG_VERSION").into()),
            protocol_versions: Some(PROTOCOL_VERSIONS),
            ..report
        };
        permissions.fill_report(&mut report);
        let shared = Arc::new(Self {
            permission_file: permission_file.map(Into::into),
            initial_assignments: Assignments { permissions, ..Assignments::default() }.into(),
            transport,
            registration,
            outbox: Mutex::new(Outbox { report, ..Outbox::default() }),
            outbox_changed: Notify::new(),
            report_awaited: Notify::new(),
            assignments: watch::Sender::new(None),
            is_registered: AtomicBool::new(false),
            commit_permits: Semaphore::new(MAX_CONCURRENT_COMMITS),
            commit_backoff: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().run_sessions());
        (shared, tasks)
    }

    fn lock_outbox(&self) -> MutexGuard<'_, Outbox> {
        self.outbox.lock().expect("a report update panicked")
    }

    async fn run_sessions(self: Arc<Self>) {
        let mut backoff = Backoff::default();
        let mut logged_cause = None;
        loop {
            let mut registration = self.registration.clone();
            if let Some(file) = &self.permission_file {
                registration.is_returning = !file.lock().await.get_permissions().disks.is_empty();
            }
            let registered = self.post_json("agent/register", &registration, RESPONSE_TIMEOUT);
            let error = match registered.await {
                Ok(()) => {
                    tracing::info!("registered with the manager");
                    logged_cause = None;
                    tokio::select! {
                        error = self.send_heartbeats() => error,
                        error = self.poll_assignments() => error,
                    }
                }
                Err(error) => error,
            };
            // A session that ends before its first heartbeat is one more failure.
            if self.is_registered.swap(false, Ordering::Relaxed) {
                backoff = Backoff::default();
            }
            let cause = (error.code, self.is_certificate_expired());
            if logged_cause.replace(cause) != Some(cause) {
                tracing::warn!(%error, "not registered with a manager; retrying");
            }
            sleep_until(backoff.record_failure(Instant::now()).into()).await;
        }
    }

    fn is_certificate_expired(&self) -> bool {
        let expires_at_ms = self.lock_outbox().report.certificate_expires_at_ms;
        expires_at_ms.is_some_and(|time_ms| time_ms < get_unix_time_ms())
    }

    /// An expired certificate fails the TLS handshake, so every manager appears to be unavailable.
    fn explain_error(&self, error: ApiError) -> ApiError {
        if error.code != ErrorCode::Unavailable || !self.is_certificate_expired() {
            return error;
        }
        error.code.with_message(
            "this node's certificate has expired; check the clock, or repeat `pipevol node join` \
             with a token from `pipevol cluster token --node NAME`",
        )
    }

    async fn run_renewals(self: Arc<Self>, credential: TlsCredential, path: PathBuf) {
        let mut has_failed = false;
        loop {
            let result = self.renew_certificate(&credential, path.clone()).await;
            if let Err(error) = &result
                && !has_failed
            {
                tracing::warn!(%error, "cannot renew the certificate; retrying");
            }
            has_failed = result.is_err();
            sleep(result.unwrap_or(RENEWAL_RETRY_DELAY)).await;
        }
    }

    /// Returns the time until the next renewal.
    async fn renew_certificate(
        &self,
        credential: &TlsCredential,
        path: PathBuf,
    ) -> Result<Duration, Box<dyn std::error::Error + Send + Sync>> {
        let renewal: Renewal = self.post_json("agent/renew", &(), RESPONSE_TIMEOUT).await?;
        let pem = renewal.credential.format_pem();
        if credential.is_backdated_renewal(&TlsCredential::from_pem(&pem)?) {
            tracing::warn!(
                "keeping the certificate, because its renewal would expire sooner; check the manager's clock"
            );
            return Ok(renewal.get_delay());
        }
        credential.replace_certificate(&pem)?;
        tokio::task::spawn_blocking(move || replace_private_file(&path, pem)).await??;
        // Reported only once it is stored, because a restart loads the stored one.
        self.lock_outbox().report.certificate_expires_at_ms = credential.get_expiry_time_ms();
        Ok(renewal.get_delay())
    }

    async fn send_heartbeats(&self) -> ApiError {
        let mut encoder = ReportEncoder::default();
        loop {
            let heartbeat = self.build_heartbeat(&mut encoder);
            // A report without a disk lets the manager give that disk to another node.
            self.store_permissions(None).await;
            let sent = self.post_json::<()>("agent/heartbeat", &heartbeat, RESPONSE_TIMEOUT);
            let result = sent.await;
            self.is_registered.store(result.is_ok(), Ordering::Relaxed);
            match result {
                Ok(()) => {}
                // Ending the session would close the poll, which the manager takes for a crash.
                Err(ApiError { code: ErrorCode::Unavailable, .. }) => {
                    // The manager may have applied the unanswered report.
                    encoder = ReportEncoder::default();
                    sleep(backoff::MAX_DELAY).await;
                    continue;
                }
                Err(error) => return error,
            }
            self.discard_events(heartbeat.first_event_index + heartbeat.events.len() as u64);

            let wait_for_change = async {
                sleep(MIN_HEARTBEAT_INTERVAL).await;
                let _ = timeout(HEARTBEAT_INTERVAL, self.outbox_changed.notified()).await;
            };
            tokio::select! {
                () = wait_for_change => {}
                () = self.report_awaited.notified() => {}
            }
        }
    }

    fn build_heartbeat(&self, encoder: &mut ReportEncoder) -> Heartbeat {
        let assignments = self.assignments.borrow().clone().unwrap_or_default();
        let mut outbox = self.lock_outbox();
        outbox.sequence += 1;
        Heartbeat {
            incarnation: self.registration.incarnation,
            sequence: outbox.sequence,
            first_event_index: outbox.first_event_index,
            events: outbox.events.iter().take(MAX_HEARTBEAT_EVENTS).cloned().collect(),
            ..encoder.encode_report(outbox.report.clone(), &assignments)
        }
    }

    /// Adds the stored revocations to `assigned`.
    async fn store_permissions(&self, assigned: Option<&mut Assignments>) {
        let Some(file) = &self.permission_file else { return };
        let update = |permissions: &mut Permissions| {
            let report = &mut self.lock_outbox().report;
            if let Some(Assignments { permissions: assigned, volumes, .. }) = assigned {
                permissions.export_names.record_exports(volumes);
                permissions.apply_assigned(assigned);
                assigned.revocations.clone_from(&permissions.revocations);
                permissions.fill_report(report);
            }
            permissions.disks.retain(|id| report.disks.iter().any(|disk| disk.id == *id));
        };
        file.lock().await.update_permissions(update).await;
    }

    fn discard_events(&self, end_index: u64) {
        let mut outbox = self.lock_outbox();
        while outbox.first_event_index < end_index {
            outbox.events.pop_front();
            outbox.first_event_index += 1;
        }
    }

    async fn poll_assignments(&self) -> ApiError {
        // Heartbeats detect a lost manager, so this only has to detect a lost connection.
        let poll_timeout = ASSIGNMENTS_POLL_WAIT + 3 * RESPONSE_TIMEOUT;
        // A paused standby would hold a poll for that long, while heartbeats keep the session alive.
        let transport = self.transport.restrict_to_leader();
        loop {
            let version = self.assignments.borrow().as_ref().map(|current| current.version);
            let version = version.unwrap_or_default();
            let path = "agent/assignments";
            match self.post_json_with::<Assignments>(&transport, path, &version, poll_timeout).await
            {
                Ok(mut assignments) => {
                    self.store_permissions(Some(&mut assignments)).await;
                    self.assignments.send_replace(Some(Arc::new(assignments)));
                    if self
                        .assignments
                        .borrow()
                        .as_ref()
                        .is_some_and(|new| !new.requested_copies.is_empty())
                    {
                        self.outbox_changed.notify_one();
                    }
                }
                Err(ApiError { code: ErrorCode::Pending, .. }) => {}
                Err(error) => return error,
            }
        }
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        response_timeout: Duration,
    ) -> Result<T, ApiError> {
        self.post_json_with(&self.transport, path, body, response_timeout).await
    }

    async fn post_json_with<T: DeserializeOwned>(
        &self,
        transport: &Transport,
        path: &str,
        body: &impl Serialize,
        response_timeout: Duration,
    ) -> Result<T, ApiError> {
        let configure = |request: RequestBuilder| request.json(body).timeout(response_timeout);
        let sent = transport.send_request(Method::POST, path, Duration::ZERO, configure);
        Ok(sent.await.map_err(|error| self.explain_error(error))?.body)
    }
}

//! A replica daemon between a scripted manager and a scripted controller.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::routing::post;
use axum::{Json, Router};
use pipevol_api::{
    Assignments, AssignmentsVersion, CertificateAuthority, ClusterConfig, Grant, Heartbeat,
    IssuedCredential, NodeConfig, NodeIdentity, NodeReport, NodeRole, ReplicaConfig, Subject,
    TlsCredential, allow_role,
};
use pipevol_io::{EventLoopPool, Link, LinkConnector, LinkTarget, Mailbox, Task, Turn};
use pipevol_node::{ReplicaError, run_replica};
use pipevol_protocol::{ClusterId, Epoch, Frame, Request, Response, VolumeId};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

type DaemonHandle = JoinHandle<Result<(), ReplicaError>>;

pub struct Fixture {
    pub config: ReplicaConfig,
    pub authority: CertificateAuthority,
    assignments: watch::Sender<Assignments>,
    report: watch::Sender<NodeReport>,
    /// The manager's answer when the daemon asks it to confirm a deletion.
    pub confirms_deletions: Arc<AtomicBool>,
    daemon: Option<(oneshot::Sender<()>, DaemonHandle)>,
    controller_loops: EventLoopPool,
    /// Bound without listening, so that no other test gets the daemon's port.
    _port_reservation: TcpSocket,
    _directories: [TempDir; 2],
}

impl Fixture {
    /// The first disk is on tmpfs, and the second on a device.
    pub async fn new() -> Self {
        let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
        let manager = TcpListener::bind(any_port).await.unwrap();
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).unwrap();
        reservation.bind(any_port).unwrap();
        let directories = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")]
            .map(|path| tempfile::tempdir_in(path).unwrap());
        let authority = CertificateAuthority::generate();
        let credential_file = directories[0].path().join("replica.pem");
        let credential = issue_credential(&authority, build_identity(NodeRole::Replica), None);
        std::fs::write(&credential_file, credential.format_pem()).unwrap();
        let cluster = ClusterConfig {
            id: ClusterId(1),
            managers: vec![format!("http://{}", manager.local_addr().unwrap())],
            credential_file,
            token: None,
            encrypt_loopback: false,
        };
        let node = NodeConfig::new("replica-1", reservation.local_addr().unwrap());
        let data_dirs = directories.iter().map(|directory| directory.path().join("disk")).collect();
        let mut config = ReplicaConfig::new(node, cluster, data_dirs);
        config.witness_dir = Some(directories[0].path().join("witness"));
        config.event_loop_count = Some(2);
        let (assignments, report, confirms_deletions) = Default::default();
        let router = build_manager(&assignments, &report, &confirms_deletions);
        tokio::spawn(axum::serve(manager, router).into_future());
        Self {
            config,
            authority,
            assignments,
            report,
            confirms_deletions,
            daemon: None,
            controller_loops: EventLoopPool::new(Some(1)),
            _port_reservation: reservation,
            _directories: directories,
        }
    }

    fn spawn_daemon(&mut self, config: ReplicaConfig) {
        let (sender, shutdown) = oneshot::channel();
        self.daemon = Some((sender, tokio::spawn(run_replica(config, shutdown))));
    }

    /// Returns the socket of a manager that never answers.
    pub async fn start_daemon_without_manager(&mut self) -> TcpListener {
        let manager = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = self.config.clone();
        config.cluster.managers = vec![format!("http://{}", manager.local_addr().unwrap())];
        self.spawn_daemon(config);
        timeout(TEST_TIMEOUT, manager.accept()).await.unwrap().unwrap();
        manager
    }

    pub async fn start_daemon(&mut self) -> NodeReport {
        self.spawn_daemon(self.config.clone());
        let disks = self.change_assignments(|_| {}).await.disks;
        let disks = disks.iter().map(|disk| disk.id).collect();
        self.change_assignments(|assignments| assignments.permissions.disks = disks).await
    }

    pub async fn stop_daemon(&mut self) {
        let (sender, daemon) = self.daemon.take().unwrap();
        drop(sender);
        daemon.await.unwrap().unwrap();
    }

    /// Returns the first report that has the change applied.
    pub async fn change_assignments(&self, change: impl FnOnce(&mut Assignments)) -> NodeReport {
        self.assignments.send_modify(|assignments| {
            assignments.version.counter += 1;
            change(assignments);
        });
        let version = self.assignments.borrow().version;
        self.wait_for_report(|report| report.applied_version == version).await
    }

    pub async fn wait_for_report(&self, predicate: impl FnMut(&NodeReport) -> bool) -> NodeReport {
        let mut reports = self.report.subscribe();
        timeout(TEST_TIMEOUT, reports.wait_for(predicate)).await.unwrap().unwrap().clone()
    }

    pub fn sign_grant(&self, volume: VolumeId, epoch: Epoch) -> Vec<u8> {
        let controller = &build_identity(NodeRole::Controller);
        self.authority.sign_grant(&Grant { controller, volume, epoch }).unwrap()
    }

    pub fn connect_link(&self, config: rustls::ClientConfig, grant: Vec<u8>) -> TestLink {
        let tls = config.into();
        let connector = LinkConnector::new(false);
        let (address, (sender, responses)) = (self.config.node.listen, mpsc::unbounded_channel());
        let requests =
            self.controller_loops.spawn_task(pipevol_protocol::VolumeId(0), |context, _| {
                let link = connector.connect(context, LinkTarget { address, tls, grant });
                Ok(LinkTask { link, responses: sender })
            });
        TestLink { requests: requests.unwrap(), responses }
    }
}

pub fn build_tls_config(credential: &IssuedCredential) -> rustls::ClientConfig {
    let credential = TlsCredential::from_pem(&credential.format_pem()).unwrap();
    credential.build_client_config(allow_role(NodeRole::Replica))
}

pub fn build_identity(role: NodeRole) -> NodeIdentity {
    NodeIdentity { role, name: format!("{role}-1"), serial: 1 }
}

pub fn issue_credential(
    authority: &CertificateAuthority,
    identity: NodeIdentity,
    lifetime: Option<Duration>,
) -> IssuedCredential {
    authority.issue_credential(&Subject::Node(identity).into(), lifetime).unwrap()
}

fn build_manager(
    assignments: &watch::Sender<Assignments>,
    report: &watch::Sender<NodeReport>,
    confirms_deletions: &Arc<AtomicBool>,
) -> Router {
    let is_confirmed = confirms_deletions.clone();
    let confirm_deletion =
        move |_: String| async move { Json(is_confirmed.load(Ordering::Relaxed)) };
    let (mut assignments, report) = (assignments.subscribe(), report.clone());
    let handle_heartbeat = move |Json(heartbeat): Json<Heartbeat>| async move {
        if let Some(latest) = heartbeat.report {
            report.send_replace(latest);
        }
        Json(())
    };
    let handle_poll = move |Json(known): Json<AssignmentsVersion>| async move {
        Json(assignments.wait_for(|latest| latest.version != known).await.ok().as_deref().cloned())
    };
    Router::new()
        .route("/v1/agent/register", post(|_: String| async { Json(()) }))
        .route("/v1/agent/heartbeat", post(handle_heartbeat))
        .route("/v1/agent/assignments", post(handle_poll))
        .route("/v1/agent/confirm-deletion", post(confirm_deletion))
}

pub struct TestLink {
    requests: Mailbox<Request>,
    responses: mpsc::UnboundedReceiver<Response>,
}

impl TestLink {
    pub fn send_request(&self, request: Request) {
        self.requests.send(request);
    }

    /// Skips the responses that fail `predicate`. Returns `None` once the link has closed.
    pub async fn find_response(
        &mut self,
        predicate: impl Fn(&Response) -> bool,
    ) -> Option<Response> {
        loop {
            let response = timeout(TEST_TIMEOUT, self.responses.recv()).await.unwrap();
            if response.as_ref().is_none_or(&predicate) {
                return response;
            }
        }
    }
}

struct LinkTask {
    link: Link,
    responses: mpsc::UnboundedSender<Response>,
}

impl Task for LinkTask {
    type Message = Request;

    fn handle_message(&mut self, _now: Instant, message: Request) {
        self.link.queue_frame(Frame::new(Epoch(1), message));
    }

    fn run_turn(&mut self) -> Turn {
        let result = self.link.receive().and_then(|_| self.link.flush());
        while let Some(frame) = self.link.poll_frame().unwrap() {
            let _ = self.responses.send(frame.message);
        }
        match result {
            Err(_) => Turn::Exit,
            Ok(()) if self.link.is_readable() => Turn::Yield,
            Ok(()) => Turn::Wait(None),
        }
    }
}

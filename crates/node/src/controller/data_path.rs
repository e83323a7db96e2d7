//! Starts, configures and stops the event loop tasks of one volume.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{ExportSpec, IoCounters, VolumeAssignment};
use pipevol_io::{EventLoopPool, Link, Mailbox};
use pipevol_protocol::{ExportId, ShardIndex, ShardKey, View, VolumeId};
use pipevol_replication::{ClientId, ShardCommand, ShardReport};
use pipevol_supervision::HeadClients;
use pipevol_supervision::pipeline::{
    ClientMemory, ClientSettings, MemoryAccount, MemoryShare, PipelineConfig, SharedCounters,
    VolumeLimiter, WriteOrder,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::JoinSet;

use super::NodeContext;
use super::export::{ClientTransport, NegotiatedClient};
use super::forward_link::ForwardConnector;
use super::forwarded_task::ForwardedTask;
use super::inheritance::InheritedNbdConnection;
use super::job_throttle::JobThrottle;
use super::link_authorization::LinkAuthorization;
use super::local_client::LocalClient;
use super::nbd_task::NbdTask;
use super::pipeline::{ClientInput, create_pipeline};
use super::replica_link::LinkDialer;
use super::shard_task::{ShardConfig, ShardInput, ShardTask};
use super::vhost_queue_task::{CopyPause, VhostQueueTask};

/// How long a client of a removed export has to receive its outstanding replies.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

pub enum DataPathEvent {
    Report(ShardIndex, ShardReport),
    ClientClosed,
    ClientDrained,
    ShardFailed,
}

struct ClientHandle {
    mailbox: Mailbox<ClientInput>,
    export: ExportSpec,
    /// The destination's export, if a migration forwards this client.
    forwarded_export: Option<ExportId>,
    counters: SharedCounters,
    is_draining: bool,
    _permit: OwnedSemaphorePermit,
}

impl ClientHandle {
    /// Any change of a specification reopens its export, which then knows no earlier connection.
    fn close_if_removed(
        &mut self,
        exports: &[ExportSpec],
        forwarded_export: Option<ExportId>,
        deadline: Instant,
    ) {
        let is_aborted =
            self.forwarded_export.is_some() && self.forwarded_export != forwarded_export;
        if !self.is_draining && (is_aborted || !exports.contains(&self.export)) {
            self.is_draining = true;
            self.mailbox.send(ClientInput::Close { deadline });
        }
    }
}

/// Dropping it ends every task, after the messages that were already sent.
pub struct DataPath {
    pub authorization: LinkAuthorization,
    volume: VolumeId,
    started_at: Instant,
    connector: ForwardConnector,
    shards: Vec<Mailbox<ShardInput>>,
    event_loops: Arc<EventLoopPool>,
    shard_exits: JoinSet<()>,
    /// A shard sends a bounded number of reports for each command and each timer interval.
    reports: mpsc::UnboundedReceiver<(ShardIndex, ShardReport)>,
    clients: BTreeMap<ClientId, ClientHandle>,
    client_exits: JoinSet<ClientId>,
    is_paused: bool,
    /// One for each paused client that has outstanding requests.
    drains: JoinSet<()>,
    last_client: ClientId,
    settings: ClientSettings,
    client_memory: Arc<MemoryShare>,
    write_order: WriteOrder,
    copy_pause: CopyPause,
    closed_client_counters: IoCounters,
}

impl DataPath {
    pub fn start(context: &NodeContext, assignment: &VolumeAssignment) -> io::Result<Self> {
        let (report_sender, reports) = mpsc::unbounded_channel();
        let mut data_path = Self {
            authorization: LinkAuthorization::new(context),
            volume: assignment.spec.id,
            started_at: Instant::now(),
            connector: ForwardConnector {
                connector: context.link_settings.connector.clone(),
                credential: context.credential.clone(),
                agent: context.agent.clone(),
            },
            shards: Vec::new(),
            event_loops: context.event_loops.clone(),
            shard_exits: JoinSet::new(),
            reports,
            clients: BTreeMap::new(),
            client_exits: JoinSet::new(),
            is_paused: false,
            drains: JoinSet::new(),
            last_client: ClientId::default(),
            settings: build_settings(assignment, None),
            client_memory: MemoryShare::new(&context.memory_budget.clients),
            write_order: WriteOrder::default(),
            copy_pause: CopyPause::default(),
            closed_client_counters: IoCounters::default(),
        };
        let shard_memory = MemoryShare::new(&context.memory_budget.shards);
        for index in 0..assignment.spec.shard_count {
            let authorization = data_path.authorization.clone();
            let config = ShardConfig {
                key: ShardKey { volume: assignment.spec.id, shard: ShardIndex(index) },
                limits: context.shard_limits,
                copy_budget: context.copy_budget.clone(),
                rack_distances: context.rack_distances.clone(),
                memory: MemoryAccount::new(&shard_memory),
                dialer: LinkDialer {
                    volume: data_path.volume,
                    settings: context.link_settings.clone(),
                    build_target: Box::new(move |disk, address| {
                        authorization.build_target(disk, address)
                    }),
                },
                reports: report_sender.clone(),
            };
            let mailbox = context
                .event_loops
                .spawn_task(data_path.volume, |context, _| Ok(ShardTask::new(context, config)))?;
            data_path.shards.push(mailbox.clone());
            data_path.shard_exits.spawn(async move { mailbox.wait_closed().await });
        }
        Ok(data_path)
    }

    /// Cancel safe.
    pub async fn wait_for_event(&mut self) -> DataPathEvent {
        tokio::select! {
            Some((shard, report)) = self.reports.recv() => DataPathEvent::Report(shard, report),
            Some(Ok(client)) = self.client_exits.join_next() => {
                let handle = self.clients.remove(&client).expect("a client exits once");
                self.closed_client_counters.add_counters(&handle.counters.lock());
                self.closed_client_counters.inflight_count = 0;
                DataPathEvent::ClientClosed
            }
            Some(_) = self.drains.join_next() => DataPathEvent::ClientDrained,
            _ = self.shard_exits.join_next() => DataPathEvent::ShardFailed,
        }
    }

    pub fn send_command(&self, shard: ShardIndex, command: ShardCommand) {
        self.shards[usize::from(shard.0)].send(ShardInput::Command(command));
    }

    pub fn add_client(&mut self, negotiated: NegotiatedClient) {
        let NegotiatedClient { export, transport, open_at, permit } = negotiated;
        let (open_at, forwarded_export) = match transport {
            ClientTransport::Forwarded(_, export) => (self.started_at, Some(export)),
            _ => (open_at, None),
        };
        self.last_client = self.last_client.successor();
        let (client, counters) = (self.last_client, SharedCounters::default());
        let config = PipelineConfig {
            client,
            export: export.id,
            open_at,
            view: export.view,
            snapshot_size_bytes: export.snapshot_size_bytes,
            settings: self.settings.clone(),
            shard_count: self.shards.len() as u16,
            counters: counters.clone(),
            memory: ClientMemory::new(MemoryAccount::new(&self.client_memory)),
            write_order: self.write_order.clone(),
            is_paused: self.is_paused,
        };
        let span = tracing::Span::current();
        let spawned = match transport {
            ClientTransport::Nbd(stream, session, connection) => {
                self.event_loops.spawn_task(self.volume, |context, mailbox| {
                    let pipeline = create_pipeline(
                        context,
                        mailbox,
                        self.volume,
                        &self.shards,
                        &self.connector,
                        config,
                    );
                    NbdTask::new(context, stream, session, connection, open_at, pipeline, span)
                })
            }
            ClientTransport::Forwarded(stream, _) => {
                self.event_loops.spawn_task(self.volume, |context, mailbox| {
                    let pipeline = create_pipeline(
                        context,
                        mailbox,
                        self.volume,
                        &self.shards,
                        &self.connector,
                        config,
                    );
                    Ok(ForwardedTask::new(Link::new(context, stream)?, open_at, pipeline))
                })
            }
            ClientTransport::VhostQueue(queue, connection) => {
                self.event_loops.spawn_task(self.volume, |context, mailbox| {
                    VhostQueueTask::new(
                        context,
                        queue,
                        connection,
                        create_pipeline(
                            context,
                            mailbox,
                            self.volume,
                            &self.shards,
                            &self.connector,
                            config,
                        ),
                        self.copy_pause.clone(),
                        span,
                    )
                })
            }
        };
        let mailbox = match spawned {
            Ok(mailbox) => mailbox,
            Err(error) => return tracing::warn!(%error, "cannot serve a client"),
        };
        let handle = ClientHandle {
            mailbox: mailbox.clone(),
            export,
            forwarded_export,
            counters,
            is_draining: false,
            _permit: permit,
        };
        self.clients.insert(client, handle);
        self.client_exits.spawn(async move {
            mailbox.wait_closed().await;
            client
        });
    }

    /// The client is outside the volume's limits and counters. `export` matters only for the head.
    pub fn connect_local_client(
        &mut self,
        view: View,
        export: ExportId,
        size_bytes: u64,
        throttle: Option<JobThrottle>,
    ) -> io::Result<LocalClient> {
        self.last_client = self.last_client.successor();
        let config = PipelineConfig {
            client: self.last_client,
            export,
            open_at: Instant::now(),
            view,
            snapshot_size_bytes: Some(size_bytes),
            settings: ClientSettings { limiter: None, ..self.settings.clone() },
            shard_count: self.shards.len() as u16,
            counters: SharedCounters::default(),
            memory: ClientMemory::new(MemoryAccount::new(&self.client_memory)),
            write_order: self.write_order.clone(),
            is_paused: false,
        };
        let mut client = None;
        self.event_loops.spawn_task(self.volume, |context, mailbox| {
            let pipeline = create_pipeline(
                context,
                mailbox,
                self.volume,
                &self.shards,
                &self.connector,
                config,
            );
            let (handle, task) = LocalClient::new(context, pipeline, throttle);
            client = Some(handle);
            Ok(task)
        })?;
        for shard in self.shards.iter() {
            shard.send(ShardInput::AddBackgroundClient(self.last_client, view));
        }
        Ok(client.expect("the task was built"))
    }

    pub fn configure_clients(&mut self, assignment: &VolumeAssignment) {
        let settings = build_settings(assignment, self.settings.limiter.clone());
        if settings != self.settings {
            for client in self.clients.values() {
                client.mailbox.send(ClientInput::Configure(settings.clone()));
            }
            self.settings = settings;
        }
    }

    /// Drains and closes the clients of every export and migration that `assignment` lacks.
    pub fn retain_clients(&mut self, assignment: &VolumeAssignment) {
        let forwarded_export = assignment.get_forwarded_export();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        self.clients.values_mut().for_each(|client| {
            client.close_if_removed(&assignment.exports, forwarded_export, deadline)
        });
    }

    /// Applies to the clients of the exports, also to later ones. Local clients end with the volume's stop.
    pub fn set_paused(&mut self, is_paused: bool) {
        (self.is_paused, self.drains) = (is_paused, JoinSet::new());
        for client in self.clients.values() {
            client.mailbox.send(if is_paused {
                let (sender, receiver) = oneshot::channel();
                self.drains.spawn(async { drop(receiver.await) });
                ClientInput::Pause(sender)
            } else {
                ClientInput::Resume
            });
        }
    }

    /// Whether the clients are paused, and have no outstanding request.
    pub fn is_drained(&self) -> bool {
        self.is_paused && self.drains.is_empty()
    }

    /// The clients must be drained.
    pub async fn detach_nbd_connections(&mut self) -> Vec<(ExportId, InheritedNbdConnection)> {
        let receivers = Vec::from_iter(self.clients.values().map(|client| {
            let (sender, receiver) = oneshot::channel();
            client.mailbox.send(ClientInput::Detach(sender));
            (client.export.id, receiver)
        }));
        let mut connections = Vec::new();
        for (export, receiver) in receivers {
            connections.extend(receiver.await.map(|connection| (export, connection)));
        }
        connections
    }

    pub fn is_draining(&self) -> bool {
        self.clients.values().any(|client| client.is_draining)
    }

    pub fn get_head_clients(&self) -> HeadClients {
        let clients = self
            .clients
            .values()
            .filter(|client| client.export.view == View::Head && !client.is_draining);
        HeadClients {
            has_local: clients.clone().any(|client| client.forwarded_export.is_none()),
            has_forwarded: clients.clone().any(|client| client.forwarded_export.is_some()),
        }
    }

    pub fn has_clients(&self) -> bool {
        !self.clients.is_empty()
    }

    pub fn sum_counters(&self) -> IoCounters {
        let mut total = self.closed_client_counters.clone();
        self.clients.values().for_each(|client| total.add_counters(&client.counters.lock()));
        total
    }
}

impl Drop for DataPath {
    fn drop(&mut self) {
        let deadline = Instant::now();
        self.clients
            .values()
            .for_each(|client| client.mailbox.send(ClientInput::Close { deadline }));
        self.shards.iter().for_each(|shard| shard.send(ShardInput::Exit));
    }
}

/// Keeps `limiter` if the limits have not changed.
fn build_settings(assignment: &VolumeAssignment, limiter: Option<VolumeLimiter>) -> ClientSettings {
    let limiter = limiter.filter(|limiter| limiter.limits == assignment.limits);
    ClientSettings {
        size_bytes: assignment.spec.size_bytes,
        io_timeout: Duration::from_millis(assignment.spec.io_timeout_ms),
        forward_target: assignment.get_forward_target().cloned(),
        limiter: limiter.or_else(|| VolumeLimiter::new(assignment.limits, Instant::now())),
    }
}

#[cfg(test)]
mod tests {
    use pipevol_api::Frontend;
    use pipevol_io::{Task, Turn};
    use tokio::sync::Semaphore;

    use super::*;

    /// Exits at [`ClientInput::Close`].
    struct IdleClient(Turn);

    impl Task for IdleClient {
        type Message = ClientInput;

        fn handle_message(&mut self, _now: Instant, message: ClientInput) {
            if let ClientInput::Close { .. } = message {
                self.0 = Turn::Exit;
            }
        }

        fn run_turn(&mut self) -> Turn {
            self.0
        }
    }

    #[tokio::test]
    async fn client_is_closed_when_its_export_changes_under_the_same_id() {
        let export = ExportSpec {
            id: ExportId(1),
            name: "db".into(),
            view: View::Head,
            snapshot_size_bytes: None,
            frontend: Frontend::Nbd,
            listen: None,
            requires_tls: false,
            is_single_connection: true,
            ambiguous_names: Vec::new(),
        };
        let event_loops = EventLoopPool::new(Some(1));
        let mailbox = event_loops.spawn_task(VolumeId(1), |_, _| Ok(IdleClient(Turn::Wait(None))));
        let mut client = ClientHandle {
            mailbox: mailbox.unwrap(),
            export: export.clone(),
            forwarded_export: None,
            counters: SharedCounters::default(),
            is_draining: false,
            _permit: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(),
        };
        client.close_if_removed(std::slice::from_ref(&export), None, Instant::now());
        assert!(!client.is_draining);
        let renamed = ExportSpec { ambiguous_names: vec![String::new()], ..export };
        client.close_if_removed(&[renamed], None, Instant::now());
        assert!(client.is_draining);
        client.mailbox.wait_closed().await;
    }
}

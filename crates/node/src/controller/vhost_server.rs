//! The control connections of one vhost-user-blk export. Each queue that they start becomes a client
//! of the data path, like an NBD connection.
//!
//! Each connection has a thread, because closing a descriptor that a client has passed can block. So
//! can closing its socket while that holds unread descriptors.

use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use pipevol_api::ExportSpec;
use pipevol_files::InheritedFile;
use pipevol_frontend::vhost_user::{
    self, Device, InheritedDevice, MAX_QUEUE_COUNT, MappingQuota, MessageReader, ProtocolError,
};
use pipevol_protocol::View;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout, timeout_at};
use tracing::Instrument;

use super::connection_set::{ConnectionHandle, ConnectionSet};
use super::export::{ClientTransport, NegotiatedClient, acquire_permit};
use super::inheritance::{InheritedVhostConnection, log_lost_socket};

/// QEMU 7.2.0 handles an announcement even while it waits for a reply, and then confuses the
/// two replies. An announcement therefore waits until the connection has been idle for this long.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(500);
/// How long a removed memory region may take to be replaced, before requests that use it fail.
const MEMORY_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a new queue waits for a stopped one to release its permit.
const QUEUE_PERMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a handover waits for a connection that is in the middle of a message, before it closes that.
const DETACH_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks a connection to end, and to send its state.
type DetachRequest = oneshot::Sender<InheritedVhostConnection>;

/// Dropping it closes each connection once the data path has drained its queues.
pub struct VhostServer {
    export: ExportHandle,
    volume_size_bytes: watch::Sender<u64>,
    /// Bounded by the queue permits.
    started_queues: mpsc::UnboundedReceiver<NegotiatedClient>,
    connection_permits: Arc<Semaphore>,
    mapping_quota: MappingQuota,
    /// Completes when the socket of the latest refused connection is closed.
    pending_close: Option<oneshot::Receiver<()>>,
    detach_senders: Vec<oneshot::Sender<DetachRequest>>,
}

/// What the connections of one export share.
#[derive(Clone)]
struct ExportHandle {
    spec: ExportSpec,
    volume_size_bytes: watch::Receiver<u64>,
    connections: ConnectionSet,
    queue_permits: Arc<Semaphore>,
    started_queues: mpsc::UnboundedSender<NegotiatedClient>,
}

impl VhostServer {
    pub fn new(spec: ExportSpec, connection_permits: Arc<Semaphore>) -> Self {
        let (volume_size_bytes, size_receiver) = watch::channel(0);
        let (queue_sender, started_queues) = mpsc::unbounded_channel();
        let export = ExportHandle {
            connections: ConnectionSet::new(spec.is_single_connection),
            spec,
            volume_size_bytes: size_receiver,
            queue_permits: Arc::new(Semaphore::new(MAX_QUEUE_COUNT)),
            started_queues: queue_sender,
        };
        Self {
            export,
            volume_size_bytes,
            started_queues,
            connection_permits,
            mapping_quota: MappingQuota::default(),
            pending_close: None,
            detach_senders: Vec::new(),
        }
    }

    pub fn set_volume_size(&self, size_bytes: u64) {
        self.volume_size_bytes
            .send_if_modified(|current| std::mem::replace(current, size_bytes) != size_bytes);
    }

    pub fn poll_started_queue(&mut self, context: &mut Context<'_>) -> Poll<NegotiatedClient> {
        self.started_queues.poll_recv(context).map(|queue| queue.expect("the server has a sender"))
    }

    /// Ready when [`Self::add_connection`] may be called, which bounds the number of threads.
    pub fn poll_capacity(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(pending_close) = &mut self.pending_close {
            let _ = ready!(Pin::new(pending_close).poll(context));
            self.pending_close = None;
        }
        Poll::Ready(())
    }

    pub fn has_connections(&self) -> bool {
        self.detach_senders.iter().any(|sender| !sender.is_closed())
    }

    /// The queues must be drained.
    pub async fn detach_connections(mut self) -> Vec<InheritedVhostConnection> {
        let receivers = Vec::from_iter(self.detach_senders.drain(..).filter_map(|connection| {
            let (sender, receiver) = oneshot::channel();
            connection.send(sender).ok().map(|()| receiver)
        }));
        let (deadline, mut connections) = (Instant::now() + DETACH_TIMEOUT, Vec::new());
        for receiver in receivers {
            let result = timeout_at(deadline.into(), receiver).await.map_err(io::Error::from);
            connections.extend(log_lost_socket(result).and_then(Result::ok));
        }
        connections
    }

    pub fn adopt_connection(&mut self, inherited: InheritedVhostConnection) {
        let InheritedVhostConnection { socket, device, message } = inherited;
        if let Some(socket) = log_lost_socket(UnixStream::from_std(OwnedFd::from(socket.0).into()))
        {
            self.start_connection(socket, message.into(), Some(device));
        }
    }

    pub fn add_connection(&mut self, socket: UnixStream) {
        self.start_connection(socket, MessageReader::default(), None);
    }

    fn start_connection(
        &mut self,
        socket: UnixStream,
        reader: MessageReader,
        inherited: Option<InheritedDevice>,
    ) {
        let Some(permit) = acquire_permit(self.connection_permits.clone()) else {
            let (sender, receiver) = oneshot::channel();
            self.pending_close = Some(receiver);
            return spawn_thread(move || drop((socket, sender)));
        };
        let mut export = self.export.clone();
        let mut device = Device::new(vhost_user::Export {
            size_bytes: export.get_size(),
            name: export.spec.name.clone(),
            is_read_only: export.spec.view != View::Head,
        });
        device.set_mapping_quota(self.mapping_quota.clone());
        let (detach_sender, detach_request) = oneshot::channel();
        self.detach_senders.retain(|sender| !sender.is_closed());
        self.detach_senders.push(detach_sender);
        let (socket, handle) = (socket.into(), None);
        let connection =
            Connection { device, socket, reader, handle, export, detach_request, _permit: permit };
        let (runtime, task) =
            (tokio::runtime::Handle::current(), connection.run(inherited).in_current_span());
        spawn_thread(move || runtime.block_on(task));
    }
}

fn spawn_thread(function: impl FnOnce() + Send + 'static) {
    if let Err(error) = std::thread::Builder::new().name("vhost-control".into()).spawn(function) {
        tracing::warn!(%error, "cannot start the thread of a vhost-user connection");
    }
}

impl ExportHandle {
    fn get_size(&mut self) -> u64 {
        self.spec.snapshot_size_bytes.unwrap_or(*self.volume_size_bytes.borrow_and_update())
    }
}

struct Connection {
    /// Dropped before `socket`, so that a client that sees the close can reuse its memory.
    device: Device,
    socket: Arc<UnixStream>,
    reader: MessageReader,
    /// Present once the client has configured a queue, which completes its handshake.
    handle: Option<Arc<ConnectionHandle>>,
    export: ExportHandle,
    detach_request: oneshot::Receiver<DetachRequest>,
    _permit: OwnedSemaphorePermit,
}

impl Connection {
    async fn run(mut self, inherited: Option<InheritedDevice>) {
        if let Err(error) = self.serve_client(inherited).await
            && !is_closed(&self.socket)
        {
            tracing::warn!(%error, "closing a vhost-user connection");
        }
        self.device.abort_queues().await;
    }

    async fn serve_client(
        &mut self,
        inherited: Option<InheritedDevice>,
    ) -> Result<(), ProtocolError> {
        if let Some(inherited) = inherited {
            self.device.resume_device(inherited)?;
            self.start_queues().await?;
        }
        loop {
            let message = tokio::select! {
                message = read_socket(&self.socket, || self.reader.receive_message(&self.socket)) => message?,
                Ok(sender) = &mut self.detach_request, if !self.detach_request.is_terminated() => {
                    let _ = sender.send(self.suspend_connection()?);
                    return Ok(());
                }
                result = self.export.volume_size_bytes.changed() => {
                    if result.is_err() {
                        return Ok(self.drain_queues().await?);
                    }
                    self.device.set_size(self.export.get_size());
                    continue;
                }
                () = sleep(ANNOUNCEMENT_DELAY), if self.device.needs_size_announcement() => {
                    self.device.announce_size()?;
                    continue;
                }
                () = sleep(MEMORY_CHANGE_TIMEOUT), if self.device.is_memory_changing() => {
                    self.device.set_memory_changing(false);
                    continue;
                }
            };
            let reply = tokio::select! {
                biased;
                reply = self.device.handle_message(message) => reply?,
                result = wait_for_close(&self.socket) => return Ok(result?),
            };
            self.start_queues().await?;
            reply.iter().try_for_each(|reply| reply.send_to_socket(&self.socket))?;
            tokio::task::yield_now().await;
        }
    }

    fn suspend_connection(&mut self) -> io::Result<InheritedVhostConnection> {
        Ok(InheritedVhostConnection {
            socket: InheritedFile::duplicate_descriptor(&self.socket)?,
            device: self.device.suspend_device()?,
            message: std::mem::take(&mut self.reader).into(),
        })
    }

    /// The export has been removed.
    async fn drain_queues(&self) -> io::Result<()> {
        tokio::select! {
            () = self.device.drain_queues() => Ok(()),
            result = wait_for_close(&self.socket) => result,
        }
    }

    /// This connection may resubmit the requests of a closed one, so it waits until the queues of that
    /// one have stopped and withdrawn their unsequenced writes.
    async fn complete_handshake(&mut self, open_at: Instant) -> io::Result<Arc<ConnectionHandle>> {
        if self.handle.is_none() {
            self.handle =
                self.export.connections.add_connection(self.socket.clone(), open_at).map(Arc::new);
        }
        let handle = self.handle.clone().ok_or(io::ErrorKind::ConnectionAborted)?;
        handle.wait_for_predecessors(|state| state.input_ended_before.is_some()).await;
        Ok(handle)
    }

    async fn start_queues(&mut self) -> Result<(), ProtocolError> {
        if !self.device.can_start_queue() {
            return Ok(());
        }
        let open_at = Instant::now();
        if is_closed(&self.socket) {
            return Err(io::Error::from(io::ErrorKind::ConnectionAborted).into());
        }
        let handle = self.complete_handshake(open_at).await?;
        for queue in self.device.start_queues()? {
            let permit = self.export.queue_permits.clone().acquire_owned();
            let Ok(Ok(permit)) = timeout(QUEUE_PERMIT_TIMEOUT, permit).await else {
                let message = format!("the export already runs {MAX_QUEUE_COUNT} queues");
                return Err(io::Error::other(message).into());
            };
            let (export, transport) =
                (self.export.spec.clone(), ClientTransport::VhostQueue(queue, handle.clone()));
            let client = NegotiatedClient { export, transport, open_at, permit };
            // Without a receiver, this connection is about to close.
            let _ = self.export.started_queues.send(client);
        }
        Ok(())
    }
}

/// Calls `read` before it waits, because `wait_for_close` consumes readiness without reading.
async fn read_socket<T>(
    socket: &UnixStream,
    mut read: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    match read() {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
        result => return result,
    }
    socket.async_io(Interest::READABLE, read).await
}

async fn wait_for_close(socket: &UnixStream) -> io::Result<()> {
    let check_closed = || is_closed(socket).then_some(()).ok_or(io::ErrorKind::WouldBlock.into());
    read_socket(socket, check_closed).await
}

/// Whether the client has closed the connection, even if unread messages remain.
fn is_closed(socket: &UnixStream) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

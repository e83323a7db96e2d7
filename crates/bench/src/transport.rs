//! A pipelined connection to a block device, independent of its protocol.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use crate::nbd::NbdConnection;
use crate::vhost_user::VhostUserConnection;

/// Twice the default I/O timeout of a volume.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a client thread checks whether it should stop.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const SEQUENTIAL_REQUEST_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(
        "invalid URI {0:?}: expected nbd://HOST[:PORT]/NAME, nbd+unix:///NAME?socket=PATH, \
         nbds://HOST[:PORT]/NAME?tls-certificates=DIR[&tls-hostname=NAME], or the absolute path of \
         a vhost-user-blk socket"
    )]
    InvalidUri(String),
    #[error("TLS failed: {0}")]
    Tls(String),
    #[error("the server refused the export: {0}")]
    Refused(String),
    #[error("the server violated the protocol: {0}")]
    Protocol(String),
    #[error("the server closed the connection")]
    Closed,
    #[error("the server did not answer within {0:?}")]
    TimedOut(Duration),
    #[error(
        "{:?} of {} bytes at offset {} failed: {}",
        command.kind, command.length, command.offset, io::Error::from_raw_os_error(*errno as i32)
    )]
    Failed { command: Command, errno: u32 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    Read,
    Write,
    Flush,
    Trim,
    WriteZeroes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command {
    pub kind: CommandKind,
    pub offset: u64,
    pub length: u32,
    /// Force unit access.
    pub is_durable: bool,
}

impl Command {
    pub const FLUSH: Self = Self::new(CommandKind::Flush, 0, 0);

    pub const fn new(kind: CommandKind, offset: u64, length: u32) -> Self {
        Self { kind, offset, length, is_durable: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Export {
    pub size_bytes: u64,
    pub is_read_only: bool,
    pub supports_flush: bool,
    pub supports_force_unit_access: bool,
}

pub struct Completion<'a, T> {
    pub command: Command,
    pub context: T,
    /// The data of a read, or [`ClientError::Failed`].
    pub result: Result<&'a [u8], ClientError>,
}

/// `T` is the caller's context for one command. The caller bounds the outstanding commands.
pub trait Transport<T>: Send {
    fn get_export(&self) -> Export;

    fn get_outstanding_count(&self) -> usize;

    /// The socket that carries the commands, if one does.
    fn get_socket(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// The bytes of queued commands that wait for space in a socket.
    fn get_unsent_bytes(&self) -> usize {
        0
    }

    /// Queues `command`, and returns the buffer that the caller must fill with a write's data.
    fn submit_command(&mut self, command: Command, context: T) -> &mut [u8];

    /// Sends queued commands, and waits at most `timeout` for progress in either direction.
    fn transfer_data(&mut self, timeout: Duration) -> Result<(), ClientError>;

    /// As `transfer_data`, but it does not wait if it has sent everything.
    fn drain_output(&mut self, _timeout: Duration) -> Result<(), ClientError> {
        self.transfer_data(Duration::ZERO)
    }

    /// Does not block. A second reply to one command is a [`ClientError::Protocol`].
    fn poll_completion(&mut self) -> Result<Option<Completion<'_, T>>, ClientError>;
}

/// `uri` is an NBD URI, or the absolute path of a vhost-user-blk socket.
pub fn connect<T: Send + 'static>(uri: &str) -> Result<Box<dyn Transport<T>>, ClientError> {
    connect_with_timeout(uri, REPLY_TIMEOUT)
}

pub(crate) fn connect_with_timeout<T: Send + 'static>(
    uri: &str,
    timeout: Duration,
) -> Result<Box<dyn Transport<T>>, ClientError> {
    if uri.starts_with('/') {
        return Ok(Box::new(VhostUserConnection::connect(uri, timeout)?));
    }
    Ok(Box::new(NbdConnection::connect(uri, timeout)?))
}

/// Calls `submit` for each item, with at most `queue_depth` commands outstanding, and returns once
/// `complete` has accepted every completion.
pub(crate) fn run_pipeline<T, I, E: From<ClientError>>(
    transport: &mut dyn Transport<T>,
    queue_depth: usize,
    items: impl IntoIterator<Item = I>,
    mut submit: impl FnMut(&mut dyn Transport<T>, I),
    mut complete: impl FnMut(Completion<T>) -> Result<(), E>,
) -> Result<(), E> {
    let mut items = items.into_iter().fuse();
    let mut progressed_at = Instant::now();
    loop {
        let free_count = queue_depth.saturating_sub(transport.get_outstanding_count());
        items.by_ref().take(free_count).for_each(|item| submit(transport, item));
        if transport.get_outstanding_count() == 0 {
            return Ok(());
        }
        let timeout = REPLY_TIMEOUT.checked_sub(progressed_at.elapsed());
        transport.transfer_data(timeout.ok_or(ClientError::TimedOut(REPLY_TIMEOUT))?)?;
        while let Some(completion) = transport.poll_completion()? {
            complete(completion)?;
            progressed_at = Instant::now();
        }
    }
}

/// Commands of at most 1 MiB that cover the first `size_bytes` of a device.
pub(crate) fn iter_sequential(kind: CommandKind, size_bytes: u64) -> impl Iterator<Item = Command> {
    (0..size_bytes).step_by(SEQUENTIAL_REQUEST_BYTES as usize).map(move |offset| {
        Command::new(kind, offset, (size_bytes - offset).min(SEQUENTIAL_REQUEST_BYTES) as u32)
    })
}

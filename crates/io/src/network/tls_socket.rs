//! A TLS connection on Tokio, from its handshake until it moves to an event loop.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, ServerConfig, pki_types::CertificateDer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::stream::{SocketProgress, Stream};
use super::tls_records::{
    HEADER_BYTES, MAX_RECORD_BYTES, RecordLayer, create_tls_error, parse_record_length,
};

/// Bounds the memory of a peer that has not authenticated.
const MAX_HANDSHAKE_BYTES: usize = 2 * MAX_RECORD_BYTES;

/// Its configuration must allow only AES-128-GCM, enable secret extraction and send no tickets.
pub struct TlsSocket {
    socket: TcpStream,
    records: Box<RecordLayer>,
}

impl TlsSocket {
    pub async fn connect(mut socket: TcpStream, config: Arc<ClientConfig>) -> io::Result<Self> {
        let server_name = socket.peer_addr()?.ip().into();
        let mut connection =
            UnbufferedClientConnection::new(config, server_name).map_err(create_tls_error)?;
        run_handshake(&mut socket, &mut connection, |side, input| side.process_tls_records(input))
            .await?;
        let keys = connection.dangerous_into_kernel_connection().map_err(create_tls_error)?;
        Ok(Self { socket, records: RecordLayer::new(keys)? })
    }

    /// Also returns the client's verified certificate, which `config` must require.
    pub async fn accept(
        mut socket: TcpStream,
        config: Arc<ServerConfig>,
    ) -> io::Result<(Self, CertificateDer<'static>)> {
        let mut connection = UnbufferedServerConnection::new(config).map_err(create_tls_error)?;
        run_handshake(&mut socket, &mut connection, |side, input| side.process_tls_records(input))
            .await?;
        let certificate = connection.peer_certificates().and_then(|chain| chain.first().cloned());
        let certificate = certificate.ok_or_else(|| create_tls_error("no client certificate"))?;
        let keys = connection.dangerous_into_kernel_connection().map_err(create_tls_error)?;
        Ok((Self { socket, records: RecordLayer::new(keys)? }, certificate))
    }

    pub fn into_stream(self) -> io::Result<Stream> {
        Ok(Stream::from_tcp(self.socket)?.with_record_layer(self.records))
    }

    /// Both sides must have read every record, and agreed to continue without encryption.
    pub(super) fn into_plaintext_socket(self) -> TcpStream {
        self.socket
    }
}

/// rustls defines this method separately for each side.
type ProcessRecords<Side> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Side>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Side>;

async fn run_handshake<Side>(
    socket: &mut TcpStream,
    connection: &mut UnbufferedConnectionCommon<Side>,
    process_records: ProcessRecords<Side>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut input = Vec::new();
    loop {
        let mut output = Vec::new();
        let is_complete = advance_handshake(connection, process_records, &mut input, &mut output);
        let written = socket.write_all(&output).await;
        if is_complete? || written.is_err() {
            return written;
        }
        read_record(socket, &mut input).await?;
    }
}

/// Returns whether the handshake is complete. After an error, `output` holds the alert.
fn advance_handshake<Side>(
    connection: &mut UnbufferedConnectionCommon<Side>,
    process_records: ProcessRecords<Side>,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    let error = loop {
        let UnbufferedStatus { discard, state } = process_records(connection, input);
        let mut needs_input = false;
        match state {
            Ok(ConnectionState::EncodeTlsData(record)) => append_record(record, output)?,
            Ok(ConnectionState::TransmitTlsData(transmission)) => transmission.done(),
            Ok(ConnectionState::BlockedHandshake) => needs_input = true,
            Ok(ConnectionState::WriteTraffic(_)) => return Ok(true),
            Ok(_) => return Err(create_tls_error("the peer ended the TLS handshake")),
            Err(error) => break error,
        }
        input.drain(..discard);
        if needs_input {
            return Ok(false);
        }
    };
    while connection.wants_write()
        && let Ok(ConnectionState::EncodeTlsData(alert)) =
            process_records(connection, &mut []).state
    {
        append_record(alert, output)?;
    }
    Err(create_tls_error(error))
}

fn append_record<Side>(
    mut record: EncodeTlsData<'_, Side>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let mut buffer = [0; MAX_RECORD_BYTES];
    let length = record.encode(&mut buffer).map_err(create_tls_error)?;
    output.extend_from_slice(&buffer[..length]);
    Ok(())
}

/// Reads no byte past the record, so all records after the handshake reach the [`RecordLayer`].
async fn read_record(socket: &mut TcpStream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let (start, record_bytes) = (input.len(), parse_record_length(header)?);
    if start + record_bytes > MAX_HANDSHAKE_BYTES {
        return Err(create_tls_error("a TLS handshake message is too long"));
    }
    input.extend_from_slice(&header);
    input.resize(start + record_bytes, 0);
    socket.read_exact(&mut input[start + HEADER_BYTES..]).await.map(drop)
}

/// Readiness is cleared only by a transfer of nothing, so buffered plaintext is never overlooked.
fn poll_transfer(
    socket: &TcpStream,
    context: &mut Context<'_>,
    interest: Interest,
    mut transfer: impl FnMut() -> io::Result<SocketProgress>,
) -> Poll<io::Result<usize>> {
    loop {
        match interest.is_readable() {
            true => ready!(socket.poll_read_ready(context))?,
            false => ready!(socket.poll_write_ready(context))?,
        }
        let result = socket.try_io(interest, || match transfer()? {
            SocketProgress { byte_count: 0, is_exhausted: true } => {
                Err(io::ErrorKind::WouldBlock.into())
            }
            SocketProgress { byte_count, .. } => Ok(byte_count),
        });
        match result {
            Ok(0) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

impl AsyncRead for TlsSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, records } = self.get_mut();
        let limit_bytes = output.remaining();
        if limit_bytes > 0 {
            let mut buffer = BytesMut::with_capacity(limit_bytes);
            let receive = || records.receive(socket.as_fd(), &mut buffer, limit_bytes);
            ready!(poll_transfer(socket, context, Interest::READABLE, receive))?;
            output.put_slice(&buffer);
        }
        Poll::Ready(Ok(()))
    }
}

/// A write that is pending must be repeated with the same bytes, as `write_all` does.
impl AsyncWrite for TlsSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let Self { socket, records } = self.get_mut();
        let send = || records.send(socket.as_fd(), &[IoSlice::new(bytes)]);
        poll_transfer(socket, context, Interest::WRITABLE, send)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(context)
    }
}

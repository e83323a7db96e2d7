//! Runs the handshake of one NBD connection on Tokio.

use std::io;
use std::sync::Arc;

use pipevol_frontend::nbd::{self, Handshake, HandshakeStep, Transmission};
use pipevol_io::{Stream, TlsSocket};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::listener::ClientSocket;

/// A Unix socket does not grow its buffer, and the default holds only about 50 read replies.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;

pub async fn negotiate_stream(
    socket: ClientSocket,
    export: nbd::Export,
    tls: Option<Arc<ServerConfig>>,
) -> io::Result<(Transmission, Stream)> {
    let mut greeting = Vec::new();
    let handshake = &mut Handshake::new(export, &mut greeting);
    let (step, stream) = match (socket, tls) {
        (ClientSocket::Unix(mut socket), _) => {
            rustix::net::sockopt::set_socket_send_buffer_size(&socket, UNIX_SEND_BUFFER_BYTES)?;
            (exchange_options(&mut socket, handshake, greeting).await?, Stream::from_unix(socket)?)
        }
        (ClientSocket::Tcp(mut socket), None) => {
            (exchange_options(&mut socket, handshake, greeting).await?, Stream::from_tcp(socket)?)
        }
        (ClientSocket::Tcp(mut socket), Some(config)) => {
            handshake.require_tls();
            if exchange_options(&mut socket, handshake, greeting).await? != HandshakeStep::StartTls
            {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            let (mut socket, _) = TlsSocket::accept(socket, config).await?;
            (exchange_options(&mut socket, handshake, Vec::new()).await?, socket.into_stream()?)
        }
    };
    match step {
        HandshakeStep::Transmit(transmission) => Ok((transmission, stream)),
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

/// Sends `output` first. Never consumes a byte past the last option, so pipelined requests stay in
/// the stream, and plaintext that follows `NBD_OPT_STARTTLS` never counts as encrypted.
async fn exchange_options(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    handshake: &mut Handshake,
    mut output: Vec<u8>,
) -> io::Result<HandshakeStep> {
    let mut step = HandshakeStep::Continue;
    loop {
        socket.write_all(&std::mem::take(&mut output)).await?;
        if step != HandshakeStep::Continue {
            return Ok(step);
        }
        let message = read_message(socket, handshake).await?;
        step = handshake.handle_message(&message, &mut output).map_err(io::Error::other)?;
    }
}

async fn read_message(
    socket: &mut (impl AsyncRead + Unpin),
    handshake: &Handshake,
) -> io::Result<Vec<u8>> {
    let mut message = Vec::new();
    loop {
        let received_bytes = message.len();
        message.resize(handshake.parse_message_length(&message).map_err(io::Error::other)?, 0);
        if message.len() == received_bytes {
            return Ok(message);
        }
        socket.read_exact(&mut message[received_bytes..]).await?;
    }
}

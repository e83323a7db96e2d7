//! Authentication and version negotiation of a link.
//!
//! Every link starts with a mutual TLS handshake. Within TLS, the controller and then the replica
//! send one hello, with little-endian integers:
//!
//! ```text
//! lowest version (2) | highest version (2) | requires encryption (1) | grant length (1) | grant
//! ```
//!
//! The frames that follow have the highest common version, and are plaintext if neither side requires encryption.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use pipevol_protocol::{
    FRAME_HEADER_SIZE, Frame, FrameError, Message, PROTOCOL_VERSIONS, ProtocolVersion, Request,
    parse_frame_length,
};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::stream::create_link_socket;
use super::{Stream, TlsSocket};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FIRST_FRAME_BYTES: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    /// A TLS error has the kind `InvalidData`.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the handshake did not finish within {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    #[error("no common protocol version: this node supports {local:?}, and the peer {peer:?}")]
    Version { local: RangeInclusive<u16>, peer: RangeInclusive<u16> },
    #[error("invalid first frame: {0}")]
    FirstFrame(#[from] FrameError),
}

pub struct LinkTarget {
    pub address: SocketAddr,
    /// Accepts only the expected replica node.
    pub tls: Arc<ClientConfig>,
    /// The controller's permission to open the volume, of at most 255 bytes.
    pub grant: Vec<u8>,
}

/// A connection whose handshake is complete.
pub struct LinkStream {
    pub(super) stream: Stream,
    pub(super) version: ProtocolVersion,
}

/// A link whose peer is authenticated. The receiver decides whether it is authorized.
pub struct AcceptedLink<M = Request> {
    pub stream: LinkStream,
    pub certificate: CertificateDer<'static>,
    pub grant: Vec<u8>,
    pub first_frame: Frame<M>,
}

struct Hello {
    versions: RangeInclusive<u16>,
    requires_encryption: bool,
    grant: Vec<u8>,
}

impl Hello {
    fn new(peer: SocketAddr, encrypts_loopback: bool, grant: Vec<u8>) -> Self {
        let requires_encryption = encrypts_loopback || !peer.ip().to_canonical().is_loopback();
        Self { versions: PROTOCOL_VERSIONS, requires_encryption, grant }
    }

    async fn write_to(&self, socket: &mut TlsSocket) -> io::Result<()> {
        let mut bytes = Vec::new();
        bytes.put_u16_le(*self.versions.start());
        bytes.put_u16_le(*self.versions.end());
        bytes.put_u8(self.requires_encryption.into());
        bytes.put_u8(self.grant.len().try_into().map_err(io::Error::other)?);
        bytes.put_slice(&self.grant);
        socket.write_all(&bytes).await
    }

    async fn read_from(socket: &mut TlsSocket) -> io::Result<Self> {
        let versions = socket.read_u16_le().await?..=socket.read_u16_le().await?;
        let requires_encryption = socket.read_u8().await? != 0;
        let mut grant = vec![0; socket.read_u8().await?.into()];
        socket.read_exact(&mut grant).await?;
        Ok(Self { versions, requires_encryption, grant })
    }

    /// Returns the version of the link, and whether it stays encrypted.
    fn negotiate_with(&self, other: &Self) -> Result<(ProtocolVersion, bool), HandshakeError> {
        let (local, peer) = (self.versions.clone(), other.versions.clone());
        let version = *local.end().min(peer.end());
        if version < *local.start().max(peer.start()) {
            return Err(HandshakeError::Version { local, peer });
        }
        Ok((ProtocolVersion(version), self.requires_encryption || other.requires_encryption))
    }
}

pub(super) async fn connect_stream(
    LinkTarget { address, tls, grant }: LinkTarget,
    encrypts_loopback: bool,
) -> Result<LinkStream, HandshakeError> {
    run_with_timeout(async {
        let socket = create_link_socket(address)?.connect(address).await?;
        let mut socket = TlsSocket::connect(socket, tls).await?;
        let hello = Hello::new(address, encrypts_loopback, grant);
        hello.write_to(&mut socket).await?;
        let (version, is_encrypted) =
            hello.negotiate_with(&Hello::read_from(&mut socket).await?)?;
        let stream = match is_encrypted {
            true => socket.into_stream()?,
            false => Stream::from_tcp(socket.into_plaintext_socket())?,
        };
        Ok(LinkStream { stream, version })
    })
    .await
}

pub(super) async fn accept_stream<M: Message>(
    socket: TcpStream,
    tls: Arc<ServerConfig>,
    encrypts_loopback: bool,
) -> Result<AcceptedLink<M>, HandshakeError> {
    run_with_timeout(async {
        let hello = Hello::new(socket.peer_addr()?, encrypts_loopback, Vec::new());
        let (mut socket, certificate) = TlsSocket::accept(socket, tls).await?;
        let peer_hello = Hello::read_from(&mut socket).await?;
        hello.write_to(&mut socket).await?;
        let (version, is_encrypted) = hello.negotiate_with(&peer_hello)?;
        let (first_frame, stream) = if is_encrypted {
            (read_first_frame(&mut socket, version).await?, socket.into_stream()?)
        } else {
            let mut socket = socket.into_plaintext_socket();
            (read_first_frame(&mut socket, version).await?, Stream::from_tcp(socket)?)
        };
        let stream = LinkStream { stream, version };
        Ok(AcceptedLink { stream, certificate, grant: peer_hello.grant, first_frame })
    })
    .await
}

async fn run_with_timeout<T>(
    handshake: impl Future<Output = Result<T, HandshakeError>>,
) -> Result<T, HandshakeError> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| HandshakeError::Timeout)?
}

/// Consumes no byte past the frame, because the rest of the stream belongs to an event loop.
async fn read_first_frame<M: Message>(
    socket: &mut (impl AsyncRead + Unpin),
    version: ProtocolVersion,
) -> Result<Frame<M>, HandshakeError> {
    let mut frame = vec![0; FRAME_HEADER_SIZE];
    socket.read_exact(&mut frame).await?;
    let frame_bytes = parse_frame_length(&frame)?.filter(|length| *length <= MAX_FIRST_FRAME_BYTES);
    frame.resize(frame_bytes.ok_or(FrameError::Length)?, 0);
    socket.read_exact(&mut frame[FRAME_HEADER_SIZE..]).await?;
    Ok(Frame::decode(version, frame.into())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_hello(peer: &str, encrypts_loopback: bool) -> Hello {
        Hello::new(peer.parse().unwrap(), encrypts_loopback, Vec::new())
    }

    #[test]
    fn link_has_the_highest_common_version() {
        let local = Hello { versions: 2..=3, ..build_hello("127.0.0.1:1", false) };
        for (versions, expected) in
            [(1..=1, None), (1..=2, Some(2)), (2..=9, Some(3)), (4..=9, None)]
        {
            let peer = Hello { versions, ..build_hello("127.0.0.1:1", false) };
            for result in [local.negotiate_with(&peer), peer.negotiate_with(&local)] {
                assert_eq!(result.ok().map(|(version, _)| version.0), expected);
            }
        }
    }

    #[test]
    fn link_is_plaintext_only_if_both_sides_see_a_loopback_peer_and_allow_it() {
        let local = build_hello("127.0.0.1:1", false);
        for (address, encrypts_loopback, is_encrypted) in [
            ("127.0.0.2:1", false, false),
            ("[::1]:1", false, false),
            ("127.0.0.1:1", true, true),
            ("192.0.2.1:1", false, true),
        ] {
            let peer = build_hello(address, encrypts_loopback);
            assert_eq!(local.negotiate_with(&peer).unwrap().1, is_encrypted, "{address}");
            assert_eq!(peer.negotiate_with(&local).unwrap().1, is_encrypted, "{address}");
        }
    }
}

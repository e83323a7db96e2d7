//! Version negotiation and mutual authentication of a link.
//!
//! ```text
//! both:       magic (8) | lowest version (2) | highest version (2) | cluster id (16) | nonce (32)
//! controller: HMAC-SHA256(secret, "controller" | controller's hello | replica's hello)
//! replica:    HMAC-SHA256(secret, "replica" | controller's hello | replica's hello)
//! ```
//!
//! Integers are little-endian. The replica sends its proof only after it has verified the
//! controller's. The proofs cover both hellos, so neither a replay nor a downgrade passes.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Buf, BufMut};
use pipevol_protocol::{ClusterId, FrameError, PROTOCOL_VERSIONS};
use ring::hmac;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Stream;

const HELLO_MAGIC: [u8; 8] = *b"PVOLLINK";
const HELLO_BYTES: usize = 60;
const PROOF_BYTES: usize = 32;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0} is not a loopback address, and this release cannot encrypt links between hosts")]
    NotLoopback(SocketAddr),
    #[error("the handshake did not finish within {HANDSHAKE_TIMEOUT:?}")]
    Timeout,
    #[error("the peer does not speak the pipevol link protocol")]
    Magic,
    #[error("no common protocol version: this node supports {local:?}, and the peer {peer:?}")]
    Version { local: RangeInclusive<u16>, peer: RangeInclusive<u16> },
    #[error("the peer belongs to cluster {peer}, and this node to cluster {local}")]
    Cluster { local: ClusterId, peer: ClusterId },
    #[error("authentication failed: check that both nodes have the same link_secret")]
    Authentication,
    #[error("invalid first frame: {0}")]
    FirstFrame(#[from] FrameError),
}

#[derive(Clone)]
pub struct LinkCredentials {
    cluster: ClusterId,
    key: hmac::Key,
    versions: RangeInclusive<u16>,
}

impl LinkCredentials {
    pub fn new(cluster: ClusterId, link_secret: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, link_secret.as_bytes());
        Self { cluster, key, versions: PROTOCOL_VERSIONS }
    }

    /// Returns this node's hello and the peer's.
    async fn exchange_hellos(
        &self,
        socket: &mut TcpStream,
    ) -> Result<[Vec<u8>; 2], HandshakeError> {
        let mut hello = HELLO_MAGIC.to_vec();
        hello.put_u16_le(*self.versions.start());
        hello.put_u16_le(*self.versions.end());
        hello.put_u128_le(self.cluster.0);
        hello.put_slice(&rand::random::<[u8; 32]>());
        socket.set_nodelay(true)?;
        socket.write_all(&hello).await?;
        let mut peer_hello = vec![0; HELLO_BYTES];
        socket.read_exact(&mut peer_hello).await?;
        self.check_hello(&peer_hello)?;
        Ok([hello, peer_hello])
    }

    fn check_hello(&self, hello: &[u8]) -> Result<(), HandshakeError> {
        let mut fields = hello.strip_prefix(&HELLO_MAGIC).ok_or(HandshakeError::Magic)?;
        let (local, peer) = (self.versions.clone(), fields.get_u16_le()..=fields.get_u16_le());
        if local.start().max(peer.start()) > local.end().min(peer.end()) {
            return Err(HandshakeError::Version { local, peer });
        }
        let (local, peer) = (self.cluster, ClusterId(fields.get_u128_le()));
        if local != peer {
            return Err(HandshakeError::Cluster { local, peer });
        }
        Ok(())
    }

    async fn send_proof(&self, socket: &mut TcpStream, transcript: &[u8]) -> io::Result<()> {
        socket.write_all(hmac::sign(&self.key, transcript).as_ref()).await
    }

    async fn verify_proof(
        &self,
        socket: &mut TcpStream,
        transcript: &[u8],
    ) -> Result<(), HandshakeError> {
        let mut proof = [0; PROOF_BYTES];
        socket.read_exact(&mut proof).await?;
        if hmac::verify(&self.key, transcript, &proof).is_err() {
            // An invalid proof in return lets the peer tell a wrong secret from a lost connection.
            let _ = socket.write_all(&[0; PROOF_BYTES]).await;
            return Err(HandshakeError::Authentication);
        }
        Ok(())
    }

    pub(super) async fn authenticate_controller(
        &self,
        socket: &mut TcpStream,
    ) -> Result<(), HandshakeError> {
        let [replica_hello, controller_hello] = self.exchange_hellos(socket).await?;
        let [controller, replica] = build_transcripts(&controller_hello, &replica_hello);
        self.verify_proof(socket, &controller).await?;
        Ok(self.send_proof(socket, &replica).await?)
    }

    async fn authenticate_replica(&self, socket: &mut TcpStream) -> Result<(), HandshakeError> {
        let [controller_hello, replica_hello] = self.exchange_hellos(socket).await?;
        let [controller, replica] = build_transcripts(&controller_hello, &replica_hello);
        self.send_proof(socket, &controller).await?;
        self.verify_proof(socket, &replica).await
    }
}

/// Returns the bytes that the controller signs, and those that the replica signs.
fn build_transcripts(controller_hello: &[u8], replica_hello: &[u8]) -> [Vec<u8>; 2] {
    ["controller", "replica"]
        .map(|role| [role.as_bytes(), controller_hello, replica_hello].concat())
}

pub(super) fn require_loopback(address: SocketAddr) -> Result<(), HandshakeError> {
    address.ip().is_loopback().then_some(()).ok_or(HandshakeError::NotLoopback(address))
}

pub(super) async fn run_with_timeout<T>(
    handshake: impl Future<Output = Result<T, HandshakeError>>,
) -> Result<T, HandshakeError> {
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| HandshakeError::Timeout)?
}

pub(super) async fn connect_stream(
    address: SocketAddr,
    credentials: LinkCredentials,
) -> Result<Stream, HandshakeError> {
    require_loopback(address)?;
    run_with_timeout(async {
        let mut socket = TcpStream::connect(address).await?;
        credentials.authenticate_replica(&mut socket).await?;
        Ok(Stream::from_tcp(socket)?)
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the results of the controller and of the replica.
    async fn run_handshake(controller: LinkCredentials) -> [Result<(), HandshakeError>; 2] {
        let replica =
            LinkCredentials { versions: 2..=3, ..LinkCredentials::new(ClusterId(1), "a") };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (connected, accepted) =
            tokio::join!(connect_stream(listener.local_addr().unwrap(), controller), async {
                replica.authenticate_controller(&mut listener.accept().await?.0).await
            },);
        [connected.map(drop), accepted]
    }

    fn build_credentials(
        cluster: u128,
        secret: &str,
        versions: RangeInclusive<u16>,
    ) -> LinkCredentials {
        LinkCredentials { versions, ..LinkCredentials::new(ClusterId(cluster), secret) }
    }

    #[tokio::test]
    async fn version_ranges_must_overlap() {
        for (versions, overlaps) in [(1..=1, false), (1..=2, true), (3..=9, true), (4..=9, false)] {
            for result in run_handshake(build_credentials(1, "a", versions)).await {
                assert_eq!(result.is_ok(), overlaps);
                assert!(matches!(result, Ok(()) | Err(HandshakeError::Version { .. })));
            }
        }
    }

    #[tokio::test]
    async fn both_sides_name_a_foreign_cluster_or_a_wrong_secret() {
        for result in run_handshake(build_credentials(2, "a", 2..=3)).await {
            assert!(matches!(result, Err(HandshakeError::Cluster { .. })), "{result:?}");
        }
        for result in run_handshake(build_credentials(1, "b", 2..=3)).await {
            assert!(matches!(result, Err(HandshakeError::Authentication)), "{result:?}");
        }
    }

    #[tokio::test]
    async fn server_that_echoes_the_proof_is_refused() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let credentials = build_credentials(1, "a", 1..=1);
        let (result, _) =
            tokio::join!(connect_stream(listener.local_addr().unwrap(), credentials), async {
                let (mut reader, mut writer) = listener.accept().await?.0.into_split();
                tokio::io::copy(&mut reader, &mut writer).await
            });
        assert!(matches!(result, Err(HandshakeError::Authentication)), "{result:?}");
    }

    #[test]
    fn only_loopback_addresses_are_allowed() {
        let is_allowed = |address: &str| require_loopback(address.parse().unwrap()).is_ok();
        assert!(is_allowed("127.0.0.2:1") && is_allowed("[::1]:1"));
        assert!(!is_allowed("0.0.0.0:1") && !is_allowed("192.0.2.1:1"));
    }
}

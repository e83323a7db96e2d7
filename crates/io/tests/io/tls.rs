//! The record layer against that of rustls.

use std::io::{ErrorKind, Write};
use std::sync::{Arc, LazyLock};

use pipevol_io::TlsSocket;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::cipher_suite;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::build_pattern;

pub type Configs = (Arc<ClientConfig>, Arc<ServerConfig>);

pub static CONFIGS: LazyLock<Configs> =
    LazyLock::new(|| build_configs(cipher_suite::TLS13_AES_128_GCM_SHA256));
pub static TLS12_CONFIGS: LazyLock<Configs> =
    LazyLock::new(|| build_configs(cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256));

/// Both sides have the same self-signed certificate.
fn build_configs(cipher_suite: rustls::SupportedCipherSuite) -> Configs {
    let cipher_suites = vec![cipher_suite];
    #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider();
    let provider = Arc::new(CryptoProvider { cipher_suites, ..provider });
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let parameters = rcgen::CertificateParams::new(["127.0.0.1".to_string()]).unwrap();
    let chain = vec![parameters.self_signed(&key).unwrap().der().clone()];
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let mut roots = RootCertStore::empty();
    roots.add(chain[0].clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots.clone());
    let mut client = client.with_client_auth_cert(chain.clone(), key.clone_key()).unwrap();
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
        .build()
        .unwrap();
    let server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_client_cert_verifier(verifier);
    let mut server = server.with_single_cert(chain, key).unwrap();
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    server.send_tls13_tickets = 0;
    (client.into(), server.into())
}

pub async fn connect_rustls_client(configs: &Configs) -> (TlsSocket, TlsStream<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let client = TcpStream::connect(address).await.unwrap();
    client.set_nodelay(true).unwrap();
    let (server, _) = listener.accept().await.unwrap();
    let (server, client) = tokio::join!(
        TlsSocket::accept(server, configs.1.clone()),
        TlsConnector::from(configs.0.clone()).connect(address.ip().into(), client),
    );
    (server.unwrap().0, client.unwrap())
}

pub fn seal_record(client: &mut TlsStream<TcpStream>, plaintext: &[u8]) -> Vec<u8> {
    let (connection, mut record) = (client.get_mut().1, Vec::new());
    connection.writer().write_all(plaintext).unwrap();
    connection.write_tls(&mut record).unwrap();
    record
}

#[tokio::test]
async fn both_directions_continue_after_each_key_update() {
    let (mut server, mut client) = connect_rustls_client(&CONFIGS).await;
    for value in 0..5 {
        client.get_mut().1.refresh_traffic_keys().unwrap();
        client.write_u64(value).await.unwrap();
        client.flush().await.unwrap();
        assert_eq!(server.read_u64().await.unwrap(), value);
        server.write_u64(value).await.unwrap();
        // Each record adds 22 bytes, and a key update has 5.
        assert_eq!(client.get_ref().0.peek(&mut [0; 100]).await.unwrap(), 2 * 22 + 5 + 8);
        assert_eq!(client.read_u64().await.unwrap(), value);
    }
}

#[tokio::test]
async fn records_may_arrive_one_byte_at_a_time() {
    let (mut server, mut client) = connect_rustls_client(&CONFIGS).await;
    let (sent, mut received) = (build_pattern(0, 60), [0; 60]);
    let bytes: Vec<u8> = sent.chunks(20).flat_map(|part| seal_record(&mut client, part)).collect();
    let send_bytes = async {
        for byte in bytes {
            client.get_mut().0.write_u8(byte).await.unwrap();
            tokio::task::yield_now().await;
        }
    };
    tokio::join!(server.read_exact(&mut received), send_bytes).0.unwrap();
    assert_eq!(received[..], sent);
}

#[tokio::test]
async fn modified_replayed_and_oversized_records_end_the_stream() {
    let damaged_indexes = [None, Some(0), Some(2), Some(3), Some(5), Some(22)];
    let cases =
        [&*CONFIGS, &TLS12_CONFIGS].map(|configs| damaged_indexes.map(|index| (configs, index)));
    for (configs, damaged_index) in cases.concat() {
        let (mut server, mut client) = connect_rustls_client(configs).await;
        let mut records = [1, 2, 3].map(|byte| seal_record(&mut client, &[byte]));
        match damaged_index {
            Some(index) => records[1][index] ^= 0x80,
            None => records[1] = records[0].clone(),
        }
        client.get_mut().0.write_all(&records[0]).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 1);
        client.get_mut().0.write_all(&records[1..].concat()).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(server.read_u8().await.is_err());
    }
}

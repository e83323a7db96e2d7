//! Mutated TLS records and link handshakes, over loopback connections.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use pipevol_fuzz::{Case, run_cases};
use pipevol_io::{LinkListener, TlsSocket};
use pipevol_protocol::{Epoch, Frame, ProtocolVersion, Request};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustls::{ClientConnection, ConnectionTrafficSecrets};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

use crate::build_pattern;
use crate::tls::{self, CONFIGS, TLS12_CONFIGS, connect_rustls_client};

const APPLICATION_DATA: u8 = 23;
/// A key update, `close_notify`, a fatal alert and a record without a content type.
const CONTROL_RECORDS: [&[u8]; 4] = [&[24, 0, 0, 1, 1, 22], &[1, 0, 21], &[2, 40, 21], &[]];

fn build_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

/// Unlike rustls, it seals any content type and any padding.
fn seal_record(secrets: &ConnectionTrafficSecrets, sequence: u64, mut inner: Vec<u8>) -> Vec<u8> {
    let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { unreachable!() };
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
    let mut nonce: [u8; 12] = iv.as_ref().try_into().unwrap();
    nonce[11] ^= u8::try_from(sequence).unwrap();
    let [high, low] = (inner.len() as u16 + 16).to_be_bytes();
    let header = [APPLICATION_DATA, 3, 3, high, low];
    key.seal_in_place_append_tag(
        Nonce::assume_unique_for_key(nonce),
        Aad::from(header),
        &mut inner,
    )
    .unwrap();
    [&header[..], &inner].concat()
}

/// Returns the content, the content type and the padding of one record.
fn generate_inner_plaintext(case: &mut Case) -> Vec<u8> {
    let [content_bytes, padding_bytes] = [[0, 40, 1 << 14], [0, 0, 200]].map(|limits| {
        let limit = *limits.choose(&mut case.random).unwrap();
        case.random.random_range(0..=limit)
    });
    let mut inner = match CONTROL_RECORDS.get(case.random.random_range(0..60)) {
        Some(record) => record.to_vec(),
        None => [build_pattern(content_bytes, content_bytes), vec![APPLICATION_DATA]].concat(),
    };
    if case.random.random_ratio(1, 10) {
        case.mutate_bytes(&mut inner);
    }
    inner.resize(inner.len() + padding_bytes, 0);
    inner
}

/// A sealed record, and its content if that is application data.
type Record = (Vec<u8>, Option<Vec<u8>>);

fn generate_record(case: &mut Case, secrets: &ConnectionTrafficSecrets, sequence: u64) -> Record {
    let inner = generate_inner_plaintext(case);
    let type_index = inner.iter().rposition(|byte| *byte != 0);
    let type_index = type_index.filter(|index| inner[*index] == APPLICATION_DATA);
    let data = type_index.map(|index| inner[..index].to_vec());
    (seal_record(secrets, sequence, inner), data)
}

/// Sends `bytes`, and waits until the peer closes the connection, which it may do at any point.
async fn send_and_close(mut socket: impl AsyncRead + AsyncWrite + Unpin, bytes: &[u8]) {
    let _ = socket.write_all(bytes).await;
    let _ = socket.shutdown().await;
    let _ = socket.read_to_end(&mut Vec::new()).await;
}

async fn receive_all(case: &mut Case, mut socket: TlsSocket) -> Vec<u8> {
    let mut received = Vec::new();
    loop {
        // The record layer decrypts in place only if the buffer has space for a whole record.
        let mut buffer = vec![0; *[1, 700, 17_000, 40_000].choose(&mut case.random).unwrap()];
        match socket.read(&mut buffer).await {
            Ok(length) => received.extend_from_slice(&buffer[..length]),
            Err(error) => {
                case.record_outcome(error.kind());
                return received;
            }
        }
    }
}

/// Only the data before the first damaged or control record may arrive. The client never changes its
/// key, so even a valid key update ends the data.
async fn check_records(
    case: &mut Case,
    server: TlsSocket,
    client: TcpStream,
    records: Vec<Record>,
) {
    let mut sent_records: Vec<_> = records.iter().map(|record| record.0.clone()).collect();
    if let Some(record) = sent_records.get_mut(case.random.random_range(0..2 * records.len())) {
        case.mutate_bytes(record);
    }
    let stream = sent_records.concat();
    let mut remainder = &stream[..];
    let contents = records.into_iter().map_while(|(record, data)| {
        remainder = remainder.strip_prefix(&record[..])?;
        data
    });
    let expected = contents.collect::<Vec<_>>().concat();
    let (received, ()) = tokio::join!(receive_all(case, server), send_and_close(client, &stream));
    // An error discards the data that arrived in the same read.
    assert!(expected.starts_with(&received));
    case.record_outcome(if received == expected { "Complete" } else { "Prefix" });
}

#[test]
fn tls13_delivers_only_intact_application_data() {
    let runtime = build_runtime();
    run_cases(50, "Complete InvalidData UnexpectedEof", |case| {
        let (server, client) = runtime.block_on(connect_rustls_client(&CONFIGS));
        let (client, connection) = client.into_inner();
        let (_, secrets) = connection.dangerous_extract_secrets().unwrap().tx;
        let records = (0..8).map(|sequence| generate_record(case, &secrets, sequence)).collect();
        runtime.block_on(check_records(case, server, client, records));
    });
}

#[test]
fn tls12_delivers_only_intact_application_data() {
    let runtime = build_runtime();
    run_cases(50, "Complete InvalidData UnexpectedEof", |case| {
        let (server, mut client) = runtime.block_on(connect_rustls_client(&TLS12_CONFIGS));
        let contents = [1, 1 << 14, 2, 40].map(|length| build_pattern(length, length));
        let records = contents.map(|data| (tls::seal_record(&mut client, &data), Some(data)));
        runtime.block_on(check_records(case, server, client.into_inner().0, records.into()));
    });
}

/// Returns the first frame, if `listener` accepts a link before `client` sees a close.
async fn accept_first_frame(
    listener: &mut LinkListener,
    client: impl Future<Output = ()>,
) -> Option<Frame<Request>> {
    tokio::select! {
        link = listener.accept_link() => Some(link.first_frame),
        () = client => None,
    }
}

fn bind_listener(runtime: &Runtime) -> LinkListener {
    let _guard = runtime.enter();
    LinkListener::bind(([127, 0, 0, 1], 0).into(), CONFIGS.1.clone(), true).unwrap()
}

#[test]
fn mutated_client_hello_is_never_accepted() {
    let runtime = build_runtime();
    let mut listener = bind_listener(&runtime);
    let (address, mut valid_hello) = (listener.get_address().unwrap(), Vec::new());
    let mut connection = ClientConnection::new(CONFIGS.0.clone(), address.ip().into()).unwrap();
    connection.write_tls(&mut valid_hello).unwrap();
    run_cases(200, "", |case| {
        let mut hello = valid_hello.repeat(case.random.random_range(1..3));
        case.mutate_bytes(&mut hello);
        let socket = runtime.block_on(TcpStream::connect(address)).unwrap();
        let client = send_and_close(socket, &hello);
        assert_eq!(runtime.block_on(accept_first_frame(&mut listener, client)), None);
    });
}

#[test]
fn mutated_link_hello_never_changes_the_first_frame() {
    let runtime = build_runtime();
    let mut listener = bind_listener(&runtime);
    let address = listener.get_address().unwrap();
    let expected = Frame::new(Epoch(1), Request::Confirm);
    let mut valid_bytes = b"\0\0\x09\0\x01\x05grant".to_vec();
    expected.clone().encode(ProtocolVersion::LATEST, &mut valid_bytes, &mut Vec::new());
    run_cases(80, "Some None", |case| {
        let mut bytes = valid_bytes.clone();
        case.mutate_bytes(&mut bytes);
        let socket = runtime.block_on(TcpStream::connect(address)).unwrap();
        let connection = TlsSocket::connect(socket, CONFIGS.0.clone());
        let client = async { send_and_close(connection.await.unwrap(), &bytes).await };
        let frame = runtime.block_on(accept_first_frame(&mut listener, client));
        assert!(frame.as_ref().is_none_or(|frame| *frame == expected), "{frame:?}");
        case.record_outcome(frame);
    });
}

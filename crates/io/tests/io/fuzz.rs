//! Mutated TLS records and link handshakes, over loopback connections.

use pipevol_fuzz::{Case, run_cases};
use pipevol_io::{LinkListener, TlsSocket};
use pipevol_protocol::{Epoch, Frame, Request};
use rand::Rng;
use rand::seq::IndexedRandom;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{ClientConnection, ConnectionTrafficSecrets};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

use crate::build_pattern;
use crate::tls::{CONFIGS, connect_rustls_client};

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

/// Returns a stream, and the data that precedes its first damaged or control record. The sender never
/// changes its key, so even a valid key update ends the data.
fn generate_stream(case: &mut Case, secrets: &ConnectionTrafficSecrets) -> (Vec<u8>, Vec<u8>) {
    let inners: Vec<_> = (0..8).map(|_| generate_inner_plaintext(case)).collect();
    let seal_inner = |(sequence, inner)| seal_record(secrets, sequence, inner);
    let records: Vec<_> = (0..).zip(inners.clone()).map(seal_inner).collect();
    let mut sent_records = records.clone();
    if let Some(record) = sent_records.get_mut(case.random.random_range(0..16)) {
        case.mutate_bytes(record);
    }
    let stream = sent_records.concat();
    let mut remainder = &stream[..];
    let contents = records.iter().zip(&inners).map_while(|(record, inner)| {
        remainder = remainder.strip_prefix(&record[..])?;
        let type_index = inner.iter().rposition(|byte| *byte != 0)?;
        (inner[type_index] == APPLICATION_DATA).then_some(&inner[..type_index])
    });
    let expected = contents.collect::<Vec<_>>().concat();
    (stream, expected)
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

#[test]
fn record_layer_delivers_only_intact_application_data() {
    let runtime = build_runtime();
    run_cases(80, "Complete InvalidData UnexpectedEof", |case| {
        let (server, client) = runtime.block_on(connect_rustls_client());
        let (socket, connection) = client.into_inner();
        let (_, secrets) = connection.dangerous_extract_secrets().unwrap().tx;
        let (stream, expected) = generate_stream(case, &secrets);
        let exchange =
            async { tokio::join!(receive_all(case, server), send_and_close(socket, &stream)).0 };
        let received = runtime.block_on(exchange);
        // An error discards the data that arrived in the same read.
        assert!(expected.starts_with(&received));
        case.record_outcome(if received == expected { "Complete" } else { "Prefix" });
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
    let expected = Frame { epoch: Epoch(1), message: Request::Confirm };
    let mut valid_bytes = b"\0\0\x09\0\x01\x05grant".to_vec();
    expected.clone().encode(&mut valid_bytes, &mut Vec::new());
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

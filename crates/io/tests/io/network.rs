use std::io::ErrorKind;
use std::net::SocketAddr;

use bytes::{Buf, Bytes};
use pipevol_io::{
    AcceptedLink, Connection, Context, EventLoopPool, Link, LinkConnector, LinkError, LinkListener,
    LinkTarget, Mailbox, Stream, Turn,
};
use pipevol_protocol::{
    BLOCK_SIZE, BlockData, Epoch, Frame, MAX_FRAME_BLOCKS, Mutation, Request, Sequence,
    StoreRequest,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::tls::{CONFIGS, TLS12_CONFIGS, connect_rustls_client};
use crate::{build_pattern, probe_loop, receive_value, spawn_task};

fn encode_message(seed: usize, length: usize) -> Vec<u8> {
    [(length as u32).to_be_bytes().to_vec(), build_pattern(seed, length)].concat()
}

fn poll_message(connection: &mut Connection) -> Option<Bytes> {
    let length = connection.input.peek_bytes().try_get_u32().ok()? as usize;
    if connection.input.peek_bytes().len() < 4 + length {
        connection.input.reserve_message(4 + length);
        return None;
    }
    connection.input.skip_bytes(4);
    Some(connection.input.take_bytes(length))
}

/// Handles length-prefixed messages until the end of the stream, then closes it.
fn spawn_server(
    pool: &EventLoopPool,
    stream: Stream,
    mut handle_message: impl FnMut(&mut Connection, Bytes) + Send + 'static,
) {
    spawn_task(pool, |context| {
        let mut connection = Connection::new(context, stream).unwrap();
        move |_: Vec<()>| {
            let error = connection.receive().err().map(|error| error.kind());
            while let Some(message) = poll_message(&mut connection) {
                handle_message(&mut connection, message);
            }
            connection.flush().unwrap();
            match error {
                Some(ErrorKind::UnexpectedEof) if connection.output.queued_bytes() == 0 => {
                    connection.shut_down_output().unwrap();
                    Turn::Exit
                }
                None if connection.is_readable() => Turn::Yield,
                _ => Turn::Wait(None),
            }
        }
    });
}

/// Writes everything before it reads, so the server's socket fills up.
async fn check_echo(stream: Stream, mut client: impl AsyncRead + AsyncWrite + Unpin) {
    let pool = EventLoopPool::new(Some(1));
    spawn_server(&pool, stream, |connection, message| {
        connection.output.push_slice(&(message.len() as u32).to_be_bytes());
        connection.output.push_bytes(message);
    });
    let mut random = SmallRng::seed_from_u64(1);
    let messages = (0..6000).map(|index| match index {
        3000 => encode_message(index, 32 << 20),
        _ if index % 500 == 0 => encode_message(index, random.random_range(0..2 << 20)),
        _ => encode_message(index, random.random_range(0..[200, 9000][index % 2])),
    });
    let sent = messages.collect::<Vec<_>>().concat();
    client.write_all(&sent).await.unwrap();
    client.shutdown().await.unwrap();
    let mut received = Vec::with_capacity(sent.len());
    // rustls reports a close without `close_notify` as an error.
    client.read_to_end(&mut received).await.unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn unix_connection_echoes_messages_of_every_size() {
    let (server, client) = UnixStream::pair().unwrap();
    check_echo(Stream::from_unix(server).unwrap(), client).await;
}

#[tokio::test]
async fn tcp_connection_echoes_messages_of_every_size() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    check_echo(Stream::from_tcp(listener.accept().await.unwrap().0).unwrap(), client).await;
}

#[tokio::test]
async fn tls_connection_echoes_messages_of_every_size() {
    for configs in [&CONFIGS, &TLS12_CONFIGS] {
        let (server, client) = connect_rustls_client(configs).await;
        check_echo(server.into_stream().unwrap(), client).await;
    }
}

#[tokio::test]
async fn long_lived_small_messages_pin_a_bounded_number_of_buffers() {
    let pool = EventLoopPool::new(Some(1));
    let (server, mut client) = UnixStream::pair().unwrap();
    let (sender, mut receiver) = unbounded_channel();
    spawn_server(&pool, Stream::from_unix(server).unwrap(), move |_, message| {
        if message.len() == 8 {
            sender.send(message).unwrap();
        }
    });
    let (filler, mut retained) = (encode_message(0, 1 << 20), Vec::new());
    for index in 0..100 {
        client.write_all(&[&filler[..], &encode_message(index, 8)].concat()).await.unwrap();
        retained.push(receiver.recv().await.unwrap());
    }
    assert!(retained.iter().enumerate().all(|(index, bytes)| *bytes == build_pattern(index, 8)));
    let shared_count = retained.iter().filter(|bytes| !bytes.is_unique()).count();
    assert!((1..=32).contains(&shared_count), "{shared_count} messages share a pooled buffer");
}

pub fn bind_listener(encrypts_loopback: bool) -> (LinkListener, SocketAddr) {
    let listener =
        LinkListener::bind("127.0.0.1:0".parse().unwrap(), CONFIGS.1.clone(), encrypts_loopback)
            .unwrap();
    let address = listener.get_address().unwrap();
    (listener, address)
}

type LinkDriver = (Mailbox<Frame<Request>>, UnboundedReceiver<Result<Frame<Request>, LinkError>>);

/// Sends the frames from the mailbox, and passes received frames and the first error to the channel.
fn spawn_link(
    pool: &EventLoopPool,
    create_link: impl FnOnce(&Context) -> Link + Send + 'static,
) -> LinkDriver {
    let (sender, receiver) = unbounded_channel();
    let mailbox = spawn_task(pool, |context| {
        let mut link = create_link(context);
        move |frames: Vec<Frame<Request>>| {
            frames.into_iter().for_each(|frame| link.queue_frame(frame));
            let result = link.receive().and_then(|_| link.flush());
            while let Some(frame) = link.poll_frame().unwrap() {
                sender.send(Ok(frame)).unwrap();
            }
            match result.map_err(|error| drop(sender.send(Err(error)))) {
                Err(()) => Turn::Exit,
                Ok(()) if link.is_readable() => Turn::Yield,
                Ok(()) => Turn::Wait(None),
            }
        }
    });
    (mailbox, receiver)
}

fn connect_link(pool: &EventLoopPool, address: SocketAddr) -> LinkDriver {
    let connector = LinkConnector::new(false);
    let target = LinkTarget { address, tls: CONFIGS.0.clone(), grant: b"grant".into() };
    spawn_link(pool, move |context| connector.connect(context, target))
}

pub fn build_frame(block_count: usize) -> Frame<Request> {
    let data = BlockData::new(build_pattern(block_count, block_count * BLOCK_SIZE).into());
    let mutations = vec![Mutation::Write { first_block: 0, data }];
    let request = StoreRequest::Mutate { first_sequence: Sequence(1), mutations };
    Frame::new(Epoch(1), Request::Store(request))
}

#[tokio::test]
async fn link_delivers_frames_queued_before_its_handshake_and_then_the_close() {
    check_link_delivery(false).await;
    check_link_delivery(true).await;
}

async fn check_link_delivery(encrypts_loopback: bool) {
    let [controller_pool, replica_pool] = [(); 2].map(|()| EventLoopPool::new(Some(1)));
    let (mut listener, address) = bind_listener(encrypts_loopback);
    let (mailbox, _responses) = connect_link(&controller_pool, address);
    mailbox.send(build_frame(0));
    let frames = [1, 64, 64, 64, 64, 64, 0, 256, MAX_FRAME_BLOCKS as usize, 3].map(build_frame);
    mailbox.send_batch(&mut frames.to_vec());
    let AcceptedLink { stream, first_frame, grant, .. } = listener.accept_link().await;
    assert_eq!(grant, b"grant");
    assert_eq!(first_frame, build_frame(0));
    let (_, mut requests) =
        spawn_link(&replica_pool, |context| Link::new(context, stream).unwrap());
    for frame in frames {
        assert_eq!(requests.recv().await.unwrap().unwrap(), frame);
    }
    drop(controller_pool);
    assert!(matches!(requests.recv().await, Some(Err(LinkError::Io(_)))));
}

#[tokio::test]
async fn link_with_an_oversized_first_frame_is_never_accepted() {
    let pool = EventLoopPool::new(Some(1));
    let (mut listener, address) = bind_listener(true);
    let (mailbox, mut responses) = connect_link(&pool, address);
    mailbox.send(build_frame(2));
    tokio::select! {
        _ = listener.accept_link() => panic!("the link was accepted"),
        result = responses.recv() => assert!(matches!(result, Some(Err(LinkError::Io(_))))),
    }
}

#[tokio::test]
async fn idle_and_garbage_connections_are_closed_and_do_not_block_a_controller() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let pool = EventLoopPool::new(Some(1));
    let (mut listener, address) = bind_listener(false);
    let accepted = tokio::spawn(async move { (listener.accept_link().await, listener) });
    let mut sockets = Vec::new();
    for _ in 0..600 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    sockets[599].write_all(&[0xff; 5]).await.unwrap();
    let (mailbox, _responses) = connect_link(&pool, address);
    mailbox.send(build_frame(0));
    let (_link, mut listener) = accepted.await.unwrap();
    tokio::spawn(async move { listener.accept_link().await });
    for mut socket in sockets {
        let received_bytes = socket.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(received_bytes, 0);
    }
}

#[tokio::test]
async fn input_without_read_events_gives_no_turn_until_they_are_enabled() {
    let pool = EventLoopPool::new(Some(1));
    let (mut client, server) = UnixStream::pair().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    // A message enables or disables the read events. Any other turn reads.
    let mailbox = spawn_task(&pool, |context| {
        let mut connection = Connection::new(context, Stream::from_unix(server).unwrap()).unwrap();
        move |messages: Vec<Option<bool>>| {
            match messages.last() {
                Some(&Some(is_enabled)) => connection.set_read_events(is_enabled).unwrap(),
                _ => drop(connection.receive()),
            }
            let _ = sender.send(connection.input.peek_bytes().len());
            Turn::Wait(None)
        }
    });
    assert_eq!(receive_value(&receiver), 0);
    mailbox.send(Some(false));
    assert_eq!(receive_value(&receiver), 0);
    for (message, expected_lengths) in [(None, &[1][..]), (Some(true), &[1, 2])] {
        client.write_all(&[0]).await.unwrap();
        receive_value(&probe_loop(&pool));
        receive_value(&probe_loop(&pool));
        assert!(receiver.try_recv().is_err(), "the input gave the task a turn");
        mailbox.send(message);
        expected_lengths.iter().for_each(|length| assert_eq!(receive_value(&receiver), *length));
    }
}

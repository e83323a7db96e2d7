//! Both ends of a link over TLS. The test supplies the decisions of the offload policy, and their times.

use std::sync::Mutex;
use std::time::Duration;

use pipevol_api::{CertificateAuthority, NodeIdentity, NodeRole, Subject, TlsCredential};
use pipevol_io::{EventLoopPool, LinkListener, Task, Turn, lock_mutex};
use pipevol_protocol::{
    BLOCK_SIZE, BlockData, Continuity, Epoch, Frame, Mutation, OpenRequest, OpenedShard, OwnerId,
    ProtocolVersion, Sequence, ShardIndex, ShardKey, StoreRequest, VerifiedRequest,
};
use pipevol_replication::channels::MAX_CHANNEL_COUNT;

use super::*;

const VOLUME: VolumeId = VolumeId(1);
const DISK: DiskId = DiskId(2);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const WRITE_BLOCK_COUNT: usize = 32;

struct LinkEnds {
    context: Context,
    dialer: LinkDialer,
    controller: ReplicaLink,
    replica: Option<LinkConnections<Response, VerifiedRequest>>,
    is_opened: bool,
    sent: Vec<Request>,
    received: Vec<Request>,
}

impl LinkEnds {
    fn queue_writes(&mut self, write_count: usize) {
        for _ in 0..write_count {
            let number = self.sent.len() as u64;
            let data = BlockData::new(vec![number as u8; WRITE_BLOCK_COUNT * BLOCK_SIZE].into());
            let mutations = vec![Mutation::Write { first_block: number, data }];
            let request = Request::Store(StoreRequest::Mutate {
                first_sequence: Sequence(number),
                mutations,
            });
            self.controller.connections.queue_frame(Frame::new(Epoch(1), request.clone()));
            self.sent.push(request);
        }
    }

    fn set_offloaded(&mut self, now: Instant, is_offloaded: bool) {
        self.controller.set_offloaded(now, &self.context, &self.dialer, is_offloaded);
        self.replica.as_mut().unwrap().set_offloaded(is_offloaded);
    }

    fn count_channels(&self) -> [usize; 2] {
        let replica_count = self.replica.as_ref().map_or(0, LinkConnections::get_channel_count);
        [self.controller.connections.get_channel_count(), replica_count]
    }
}

/// Moves the frames of both ends.
struct TransferTask(Arc<Mutex<LinkEnds>>);

impl Task for TransferTask {
    type Message = ();

    fn handle_message(&mut self, _now: Instant, (): ()) {}

    fn run_turn(&mut self) -> Turn {
        let LinkEnds { controller, replica, is_opened, received, .. } = &mut *lock_mutex(&self.0);
        controller.connections.receive();
        while let Some(frame) = controller.connections.poll_frame().unwrap() {
            *is_opened |= matches!(frame.message, Response::Opened(_));
        }
        controller.connections.flush();
        let mut is_readable = controller.connections.is_readable();
        if let Some(replica) = replica {
            replica.receive();
            while let Some(frame) = replica.poll_frame().unwrap() {
                received.push(frame.message.get_request().clone());
            }
            replica.flush();
            is_readable |= replica.is_readable();
        }
        if is_readable { Turn::Yield } else { Turn::Wait(None) }
    }
}

fn update_ends<T>(ends: &Mutex<LinkEnds>, update: impl FnOnce(&mut LinkEnds) -> T) -> T {
    let ends = &mut *lock_mutex(ends);
    ends.context.get_waker().wake_by_ref();
    update(ends)
}

async fn wait_until(ends: &Mutex<LinkEnds>, condition: impl Fn(&LinkEnds) -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition(&lock_mutex(ends)) {
        assert!(Instant::now() < deadline, "the condition was false for {TEST_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn open_link(pool: &EventLoopPool) -> (Arc<Mutex<LinkEnds>>, LinkListener) {
    let node = NodeIdentity { role: NodeRole::Replica, name: "node".into(), serial: 1 };
    let issued =
        CertificateAuthority::generate().issue_credential(&Subject::Node(node).into(), None);
    let credential = TlsCredential::from_pem(&issued.unwrap().format_pem()).unwrap();
    let tls = Arc::new(credential.build_client_config(|_: &Subject| true));
    let server_config = credential.build_server_config(|_: &Subject| true);
    let mut listener =
        LinkListener::bind("127.0.0.1:0".parse().unwrap(), server_config, true).unwrap();
    let settings = LinkSettings {
        connector: LinkConnector::new(true),
        channel_permits: Semaphore::new(MAX_CHANNEL_COUNT).into(),
        min_channel_count: 0,
    };
    let build_target =
        Box::new(move |_, address| LinkTarget { address, tls: tls.clone(), grant: Vec::new() });
    let (dialer, mut ends) = (LinkDialer { volume: VOLUME, settings, build_target }, None);
    let spawned = pool.spawn_task(VOLUME, |context, _| {
        let address = listener.get_address()?;
        let created = LinkEnds {
            context: context.clone(),
            controller: ReplicaLink::new(context, &dialer, LinkId::default(), DISK, address),
            dialer,
            replica: None,
            is_opened: false,
            sent: Vec::new(),
            received: Vec::new(),
        };
        Ok(TransferTask(ends.insert(Arc::new(Mutex::new(created))).clone()))
    });
    let ends = spawned.map(|_| ends.unwrap()).unwrap();

    let request = Request::Open(OpenRequest {
        disk: DISK,
        key: ShardKey { volume: VOLUME, shard: ShardIndex(0) },
        owner: OwnerId(3),
        link_number: 1,
        discards_damaged: false,
        accepts_loss: false,
        version: ProtocolVersion::LATEST,
    });
    update_ends(&ends, |ends| {
        ends.controller.connections.queue_frame(Frame::new(Epoch(1), request))
    });
    let stream = listener.accept_link().await.stream;
    let opened = OpenedShard {
        state: Default::default(),
        continuity: Continuity::Uninterrupted,
        is_proven_target: false,
        space: Default::default(),
        damage_count: 0,
        known_stamps: Default::default(),
        version: ProtocolVersion::LATEST,
        has_removal_barrier: false,
    };
    update_ends(&ends, |LinkEnds { context, replica, .. }| {
        let link = LinkConnections::new(context, Link::new(context, stream).unwrap());
        replica.insert(link).queue_frame(Frame::new(Epoch(1), Response::Opened(opened.into())));
    });
    wait_until(&ends, |ends| ends.is_opened).await;
    (ends, listener)
}

#[tokio::test]
async fn link_has_channels_while_its_shard_offloads_and_delivers_every_write_in_order() {
    let pool = EventLoopPool::new(Some(4));
    let (ends, mut listener) = open_link(&pool).await;
    let now = Instant::now();
    update_ends(&ends, |ends| {
        ends.set_offloaded(now, true);
        assert_eq!(ends.count_channels(), [0, 0], "a link without data has no channel");
        ends.queue_writes(8);
        ends.set_offloaded(now, true);
        assert_eq!(ends.count_channels(), [2, 0]);
    });
    for _ in 0..2 {
        let accepted = tokio::time::timeout(TEST_TIMEOUT, listener.accept_link()).await.unwrap();
        assert!(matches!(accepted.first_frame.message, Request::JoinChannel(_)));
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        update_ends(&ends, |LinkEnds { context, replica, .. }| {
            let channel = Link::new(context, accepted.stream).unwrap();
            replica.as_mut().unwrap().accept_channel(permit, channel);
        });
    }
    for is_offloaded in [true, true, true, false] {
        wait_until(&ends, |ends| ends.received.len() == ends.sent.len()).await;
        update_ends(&ends, |ends| {
            ends.set_offloaded(now, is_offloaded);
            // These exceed the backlog at which the second channel takes writes.
            ends.queue_writes(24);
            assert_eq!(ends.count_channels(), [2, 2]);
        });
    }
    // A channel that is still joining leaves at a later decision.
    let deadline = Instant::now() + TEST_TIMEOUT;
    while update_ends(&ends, |ends| ends.count_channels()) != [0, 0] {
        assert!(Instant::now() < deadline, "the link kept a channel for {TEST_TIMEOUT:?}");
        update_ends(&ends, |ends| ends.set_offloaded(now + Duration::from_secs(1), false));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    update_ends(&ends, |ends| ends.queue_writes(1));
    wait_until(&ends, |ends| {
        ends.received.len() == ends.sent.len()
            && ends.dialer.settings.channel_permits.available_permits() == MAX_CHANNEL_COUNT
    })
    .await;
    update_ends(&ends, |ends| assert!(ends.received == ends.sent));
}

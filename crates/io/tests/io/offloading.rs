//! Links and writes that move between a task and its subtasks.

use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use pipevol_io::{
    Context, EventLoopPool, Link, LinkConnector, LinkError, LinkTarget, Mailbox, OffloadPolicy,
    OffloadableLink, Turn,
};
use pipevol_protocol::{Epoch, Frame, Request};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc::unbounded_channel;
use tokio::sync::oneshot;

use crate::network::{bind_listener, build_frame};
use crate::tls::CONFIGS;
use crate::{TEST_TIMEOUT, receive_value, spawn_task};

type TestLink = OffloadableLink<Request, Request>;
type Condition = Box<dyn FnMut(&mut Owner) -> bool + Send>;
type Command = Box<dyn FnOnce(&mut Owner) + Send>;

/// The state of a task that has one link.
struct Owner {
    link: TestLink,
    is_reading: bool,
    received: Vec<Frame<Request>>,
    error: Option<LinkError>,
    /// Runs in each turn, until it returns true.
    condition: Option<Condition>,
}

impl Owner {
    fn transfer_frames(&mut self) -> Result<(), LinkError> {
        if self.is_reading {
            self.link.receive()?;
            while let Some(frame) = self.link.poll_frame()? {
                self.received.push(frame);
            }
        }
        self.link.flush()
    }
}

struct Endpoint {
    mailbox: Mailbox<Command>,
    _pool: EventLoopPool,
}

impl Endpoint {
    fn start(create_link: impl FnOnce(&Context) -> Link) -> Self {
        let pool = EventLoopPool::new(Some(2));
        let mailbox = spawn_task(&pool, |context| {
            let link = OffloadableLink::new(context, create_link(context));
            let mut owner =
                Owner { link, is_reading: true, received: vec![], error: None, condition: None };
            move |commands: Vec<Command>| {
                commands.into_iter().for_each(|command| command(&mut owner));
                if owner.error.is_none() {
                    owner.error = owner.transfer_frames().err();
                }
                if let Some(mut condition) = owner.condition.take() {
                    owner.condition = (!condition(&mut owner)).then_some(condition);
                }
                match owner.error.is_none() && owner.is_reading && owner.link.is_readable() {
                    true => Turn::Yield,
                    false => Turn::Wait(None),
                }
            }
        });
        Self { mailbox, _pool: pool }
    }

    async fn run_command<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Owner) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.mailbox.send(Box::new(|owner| drop(sender.send(command(owner)))));
        receiver.await.unwrap()
    }

    /// It gives the task no turn after the first, so a missing wake-up fails it.
    async fn wait_until(&self, mut condition: impl FnMut(&mut Owner) -> bool + Send + 'static) {
        let (sender, mut receiver) = unbounded_channel();
        let report = move |owner: &mut Owner| condition(owner) && sender.send(()).is_ok();
        self.mailbox.send(Box::new(|owner| owner.condition = Some(Box::new(report))));
        tokio::time::timeout(TEST_TIMEOUT, receiver.recv()).await.unwrap();
    }

    /// Sends enough data to qualify, and starts the subtask.
    async fn offload_link(&self) {
        self.run_command(|owner| {
            owner.link.queue_frame(build_frame(256));
            owner.link.set_offloaded(true);
            assert!(owner.link.is_offloaded());
        })
        .await;
    }
}

async fn connect_endpoints() -> [Endpoint; 2] {
    let (mut listener, address) = bind_listener(true);
    let target = LinkTarget { address, tls: CONFIGS.0.clone(), grant: Vec::new() };
    let client = Endpoint::start(|context| LinkConnector::new(true).connect(context, target));
    client.run_command(|owner| owner.link.queue_frame(build_frame(0))).await;
    let stream = listener.accept_link().await.stream;
    let server = Endpoint::start(|context| Link::new(context, stream).unwrap());
    [client, server]
}

fn build_numbered_frame(number: usize) -> Frame<Request> {
    Frame { epoch: Epoch(number as u64), ..build_frame([0, 1, 130, 7, 300][number % 5]) }
}

#[tokio::test]
async fn frames_keep_their_order_while_both_ends_start_and_stop_subtasks() {
    const FRAME_COUNT: usize = 300;
    let endpoints = connect_endpoints().await;
    let (mut random, mut change_count) = (SmallRng::seed_from_u64(1), 0);
    for number in 0..FRAME_COUNT {
        for endpoint in &endpoints {
            let decision = random.random_bool(0.5).then(|| random.random_bool(0.7));
            let has_changed = endpoint.run_command(move |owner| {
                let was_offloaded = owner.link.is_offloaded();
                owner.link.queue_frame(build_numbered_frame(number));
                decision.into_iter().for_each(|decision| owner.link.set_offloaded(decision));
                was_offloaded != owner.link.is_offloaded()
            });
            change_count += usize::from(has_changed.await);
        }
    }
    assert!(change_count >= 40, "the links moved {change_count} times");
    for endpoint in &endpoints {
        endpoint.wait_until(|owner| owner.received.len() == FRAME_COUNT).await;
        let received = endpoint.run_command(|owner| std::mem::take(&mut owner.received)).await;
        assert!(received.into_iter().eq((0..FRAME_COUNT).map(build_numbered_frame)));
    }
}

#[tokio::test]
async fn subtask_reports_a_close_after_the_frames_before_it() {
    let [client, server] = connect_endpoints().await;
    server.offload_link().await;
    client.wait_until(|owner| owner.received.len() == 1).await;
    server.run_command(|owner| owner.is_reading = false).await;
    client.run_command(|owner| owner.link.queue_frame(build_frame(1))).await;
    drop(client);
    server.wait_until(|owner| owner.link.is_readable()).await;
    server.run_command(|owner| owner.is_reading = true).await;
    server.wait_until(|owner| owner.error.is_some()).await;
    assert_eq!(server.run_command(|owner| owner.received.clone()).await, [build_frame(1)]);
}

#[tokio::test]
async fn owner_that_does_not_read_blocks_its_peer_until_it_reads_again() {
    const QUEUE_LIMIT_BYTES: usize = 16 << 20;
    let [client, server] = connect_endpoints().await;
    server.offload_link().await;
    client.offload_link().await;
    server.wait_until(|owner| owner.received.len() == 1).await;
    server.run_command(|owner| owner.is_reading = false).await;
    // The frames share one buffer, and exceed what the kernel buffers by more than the limit.
    let frames = vec![build_frame(256); 96];
    client.run_command(|owner| frames.into_iter().for_each(|f| owner.link.queue_frame(f))).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(client.run_command(|owner| owner.link.has_queued_bytes(QUEUE_LIMIT_BYTES)).await);
    let resume_reading = server.run_command(|owner| owner.is_reading = true);
    tokio::join!(client.wait_until(|owner| !owner.link.has_queued_bytes(1)), resume_reading);
    server.wait_until(|owner| owner.received.len() == 97).await;
}

#[tokio::test]
async fn owner_takes_the_link_from_a_subtask_that_gets_no_turn() {
    let [client, server] = connect_endpoints().await;
    client.offload_link().await;
    server.wait_until(|owner| owner.received.len() == 1).await;
    // The subtask of an idle pool starts on the owner's loop, so it has no turn during this command.
    client
        .run_command(|owner| {
            owner.link.queue_frame(build_frame(1));
            let deadline = Instant::now() + TEST_TIMEOUT;
            while owner.link.is_offloaded() && Instant::now() < deadline {
                owner.link.set_offloaded(true);
            }
            assert!(!owner.link.is_offloaded());
        })
        .await;
    server.wait_until(|owner| owner.received.last() == Some(&build_frame(1))).await;
}

#[test]
fn saturated_task_offloads_until_it_is_idle() {
    let (pool, (sender, decisions)) = (EventLoopPool::new(Some(2)), channel());
    spawn_task(&pool, |context| {
        let (context, mut policy) = (context.clone(), OffloadPolicy::new(Instant::now()));
        let mut has_offloaded = false;
        move |_: Vec<()>| match policy.poll_decision(Instant::now(), &context) {
            Some(is_offloading) if is_offloading != has_offloaded => {
                has_offloaded = true;
                sender.send(is_offloading).unwrap();
                if is_offloading { Turn::Wait(policy.poll_timeout()) } else { Turn::Exit }
            }
            _ if has_offloaded => Turn::Wait(policy.poll_timeout()),
            _ => {
                std::thread::sleep(Duration::from_millis(1));
                Turn::Yield
            }
        }
    });
    assert!(receive_value(&decisions));
    assert!(!receive_value(&decisions));
}

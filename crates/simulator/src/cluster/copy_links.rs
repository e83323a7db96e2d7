//! The connections between the replicas of one shard, over which the target of a rebuild fetches blocks.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    CopyReply, DiskId, Epoch, Frame, HashedReply, Message as _, Request, ShardKey,
};
use pipevol_replication::{CopyAction, CopyInput, CopyLinkId, ReplicaShard};
use rand::Rng;

use super::Context;
use crate::environment::Turn;
use crate::message::{Endpoint, Message, Route};
use crate::random::RandomExt;

/// Beyond the timeout of a fetch.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(3);

/// The route to the peer of each link of one process.
#[derive(Default)]
pub(super) struct CopyLinks(BTreeMap<(ShardKey, CopyLinkId), Route>);

/// See [`super::ClusterConfig::copy_fault_probability`].
fn send_reply(
    Context { config, environment, .. }: &mut Context,
    route: Route,
    mut reply: CopyReply,
) {
    let (random, probability) = (&mut environment.random, config.copy_fault_probability);
    if probability == 0.0 || !random.random_bool(probability) {
        return environment.send_message(route, Message::CopyReply(reply));
    }
    match random.random_range(0..3) {
        0 => {
            let delay = random.sample_log_uniform(config.network_latency, MAX_REPLY_DELAY);
            environment.send_delayed_message(route, Message::CopyReply(reply), delay);
        }
        1 => {
            reply.visit_data(|data| {
                let mut bytes = data.bytes.to_vec();
                bytes[random.random_range(0..data.bytes.len())] ^= 1;
                data.bytes = bytes.into();
            });
            environment.send_message(route, Message::CopyReply(reply));
        }
        _ => {
            for route in [route, route.to_reverse()] {
                environment.send_message(route, Message::ConnectionClosed);
            }
        }
    }
}

impl CopyLinks {
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        self.0.values().copied()
    }

    /// `turn` comes from another replica node. `shard` is that of `key` on `disk`, if it runs and may serve.
    pub fn deliver_messages(
        &mut self,
        context: &mut Context,
        now: Instant,
        (disk, key): (DiskId, ShardKey),
        shard: Option<&mut ReplicaShard>,
        turn: Turn,
    ) {
        let Some(shard) = shard else { return context.refuse_connection(&turn) };
        let route = turn.route.to_reverse();
        let link = match turn.messages.first() {
            Some(Message::Request(frame)) => (frame.message == Request::OpenReader { disk, key })
                .then(|| shard.accept_reader(&route.to.node.to_string()))
                .flatten(),
            _ => self.0.iter().find(|(_, other)| **other == route).map(|((_, link), _)| *link),
        };
        let Some(link) = link else { return context.refuse_connection(&turn) };
        self.0.insert((key, link), route);
        for message in turn.messages {
            let input = match message {
                Message::Request(_) => continue,
                Message::CopyRead(read) => CopyInput::Read(read),
                Message::CopyReply(reply) => CopyInput::Reply(HashedReply::new(reply)),
                Message::ConnectionClosed => {
                    self.0.remove(&(key, link));
                    CopyInput::Closed
                }
                message => unreachable!("a copy link received {message:?}"),
            };
            shard.handle_copy_input(now, link, input);
        }
    }

    pub fn execute_action(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        key: ShardKey,
        action: CopyAction,
    ) {
        let (route, message) = match action {
            CopyAction::Connect { link, source } => {
                let to = Endpoint { node: context.listeners[&source.address], ..from };
                let route = Route::new(context.environment.allocate_id(), from, to);
                self.0.insert((key, link), route);
                // The TLS handshake fails, so no frame reaches that node.
                if to.node.to_string() != source.node {
                    return context
                        .environment
                        .send_message(route.to_reverse(), Message::ConnectionClosed);
                }
                let request = Request::OpenReader { disk: source.disk, key };
                (Some(route), Message::Request(Frame::new(Epoch::default(), request)))
            }
            CopyAction::SendRead { link, read } => {
                (self.0.get(&(key, link)).copied(), Message::CopyRead(read))
            }
            CopyAction::SendReply { link, reply } => {
                let Some(&route) = self.0.get(&(key, link)) else { return };
                return send_reply(context, route, reply);
            }
            CopyAction::Close { link } => (self.0.remove(&(key, link)), Message::ConnectionClosed),
        };
        if let Some(route) = route {
            context.environment.send_message(route, message);
        }
    }

    pub fn drop_links(&mut self, context: &mut Context, is_dropped: impl Fn(Endpoint) -> bool) {
        for (_, route) in self.0.extract_if(.., |_, route| is_dropped(route.from)) {
            context.environment.send_message(route, Message::ConnectionClosed);
        }
    }
}

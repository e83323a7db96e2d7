//! Drives one [`ShardController`] and its links.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use pipevol_protocol::{DiskId, OwnerId, Request, ShardKey, StoreRequest};
use pipevol_replication::{CopyBudget, LinkId, ShardAction, ShardController, ShardLimits};

use super::Context;
use crate::checkers::{CheckResult, LinkKey};
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

pub(super) struct ShardTask {
    endpoint: Endpoint,
    owner: OwnerId,
    key: ShardKey,
    pub controller: ShardController,
    links: BTreeMap<LinkId, (DiskId, Route)>,
}

impl ShardTask {
    pub fn new(
        node: NodeId,
        owner: OwnerId,
        key: ShardKey,
        limits: ShardLimits,
        budget: CopyBudget,
    ) -> Self {
        let endpoint = Endpoint { node, machine: Machine::Shard(owner, key.shard) };
        let controller = ShardController::new(key, limits, budget);
        Self { endpoint, owner, key, controller, links: BTreeMap::new() }
    }

    pub fn iter_links(&self) -> impl Iterator<Item = Route> {
        self.links.values().map(|(_, route)| *route)
    }

    /// Returns `Break` once the shard has exited.
    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult<ControlFlow<()>> {
        let now = context.environment.read_clock(self.endpoint.node);
        let link = LinkId(turn.route.connection);
        let mut is_exiting = false;
        for message in turn.messages {
            match message {
                Message::ShardRequest(request) => self.controller.handle_request(now, request),
                Message::ShardCommand(command) => self.controller.handle_command(now, command),
                Message::ShardExit => is_exiting = true,
                Message::Response(frame) => {
                    if let Some(&(disk, route)) = self.links.get(&link) {
                        let link_key = LinkKey::new(disk, self.key, frame.epoch, route);
                        context.checkers.observe_received_response(link_key, &frame.message)?;
                        self.controller.handle_response(now, link, frame);
                    }
                }
                Message::ConnectionClosed => {
                    if self.links.remove(&link).is_some() {
                        self.controller.handle_link_closed(now, link);
                    }
                }
                message => unreachable!("a shard received {message:?}"),
            }
        }
        if self.controller.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.controller.handle_timeout(now);
        }
        while let Some(action) = self.controller.poll_action(now) {
            self.execute_action(context, action)?;
        }
        if is_exiting {
            for route in self.iter_links() {
                context.environment.send_message(route, Message::ConnectionClosed);
            }
            return Ok(ControlFlow::Break(()));
        }
        context.environment.set_timer(self.endpoint, self.controller.poll_timeout());
        Ok(ControlFlow::Continue(()))
    }

    fn execute_action(&mut self, context: &mut Context, action: ShardAction) -> CheckResult {
        let Endpoint { node, machine } = self.endpoint;
        let (route, message) = match action {
            ShardAction::Connect { link, disk, address } => {
                let machine = Machine::Store(self.key.volume, self.key.shard);
                let to = Endpoint { node: context.listeners[&address], machine };
                self.links
                    .insert(link, (disk, Route { connection: link.0, from: self.endpoint, to }));
                return Ok(());
            }
            ShardAction::Send { link, frame } => {
                let Some(&(disk, route)) = self.links.get(&link) else { return Ok(()) };
                let link_key = LinkKey::new(disk, self.key, frame.epoch, route);
                context.checkers.observe_request(link_key, &frame.message)?;
                context.transition_count += u64::from(is_transition(&frame.message));
                (route, Message::Request(frame))
            }
            ShardAction::Close { link } => {
                let Some((_, route)) = self.links.remove(&link) else { return Ok(()) };
                (route, Message::ConnectionClosed)
            }
            ShardAction::Reply(reply) => {
                let router = Machine::Router(self.owner, reply.client);
                (Route::for_machines(node, machine, router), Message::ShardReply(reply))
            }
            ShardAction::Report(report) => {
                let volume = Machine::Volume(self.owner);
                (Route::for_machines(node, machine, volume), Message::ShardReport(report))
            }
        };
        context.environment.send_message(route, message);
        Ok(())
    }
}

/// Whether `request` starts a reconciliation, a rebuild, a join or an intent.
fn is_transition(request: &Request) -> bool {
    match request {
        Request::Confirm | Request::Store(StoreRequest::Reset(_)) => true,
        Request::Store(request) if request.get_clone_target().is_some() => true,
        Request::Store(StoreRequest::Mutate { mutations, .. }) => mutations
            .iter()
            .any(|mutation| matches!(mutation, pipevol_protocol::Mutation::ChangeCatalog(_))),
        _ => false,
    }
}

//! Drives one [`ShardController`] and its links.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Instant;

use pipevol_protocol::{DiskId, Message as _, OwnerId, Request, Response, ShardKey, StoreRequest};
use pipevol_replication::{
    CopyBudget, LinkId, RackDistances, ShardAction, ShardController, ShardLimits,
};

use super::Context;
use super::link_end::{LinkEnd, LinkInput};
use crate::checkers::{CheckResult, LinkKey};
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

pub(super) struct ShardTask {
    endpoint: Endpoint,
    owner: OwnerId,
    key: ShardKey,
    pub controller: ShardController,
    links: BTreeMap<LinkId, (DiskId, LinkEnd<Request, Response>)>,
}

impl ShardTask {
    pub fn new(
        node: NodeId,
        owner: OwnerId,
        key: ShardKey,
        limits: ShardLimits,
        budget: CopyBudget,
        rack_distances: RackDistances,
    ) -> Self {
        let endpoint = Endpoint { node, machine: Machine::Shard(owner, key.shard) };
        let controller = ShardController::new(key, limits, budget, rack_distances);
        Self { endpoint, owner, key, controller, links: BTreeMap::new() }
    }

    /// The route of each connection.
    pub fn iter_links(&self) -> impl Iterator<Item = Route> {
        self.links.values().flat_map(|(_, end)| end.iter_routes())
    }

    /// Returns `Break` once the shard has exited.
    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult<ControlFlow<()>> {
        let now = context.environment.read_clock(self.endpoint.node);
        let mut is_exiting = false;
        for message in turn.messages {
            match message {
                Message::ShardRequest(request) => self.controller.handle_request(now, request),
                Message::ShardCommand(command) => self.controller.handle_command(now, command),
                Message::ShardExit => is_exiting = true,
                Message::Response(frame) => self.receive_input(turn.route, LinkInput::Frame(frame)),
                Message::ConnectionClosed => self.receive_input(turn.route, LinkInput::Closed),
                message => unreachable!("a shard received {message:?}"),
            }
        }
        self.deliver_responses(context, now)?;
        if self.controller.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.controller.handle_timeout(now);
        }
        while let Some(action) = self.controller.poll_action(now) {
            self.execute_action(context, action)?;
        }
        if is_exiting {
            self.links.values_mut().for_each(|(_, end)| end.drop_connections(context));
            return Ok(ControlFlow::Break(()));
        }
        context.environment.set_timer(self.endpoint, self.controller.poll_timeout());
        Ok(ControlFlow::Continue(()))
    }

    fn receive_input(&mut self, route: Route, input: LinkInput<Response>) {
        if let Some((_, end)) = self.links.get_mut(&LinkId(route.connection)) {
            end.receive_input(route, input);
        }
    }

    fn deliver_responses(&mut self, context: &mut Context, now: Instant) -> CheckResult {
        let mut closed_link = None;
        for (&link, (disk, end)) in &mut self.links {
            end.change_channels(context);
            while let Some(input) = end.poll_input(context)? {
                let LinkInput::Frame(frame) = input else {
                    closed_link = Some(link);
                    self.controller.handle_link_closed(now, link);
                    break;
                };
                let link_key = LinkKey::new(*disk, self.key, frame.epoch, end.route);
                context.checkers.observe_received_response(link_key, &frame.message)?;
                self.controller.handle_response(now, link, frame);
            }
        }
        // A turn has the input of one connection.
        self.links.retain(|link, _| Some(*link) != closed_link);
        Ok(())
    }

    fn execute_action(&mut self, context: &mut Context, action: ShardAction) -> CheckResult {
        let Endpoint { node, machine } = self.endpoint;
        let (route, message) = match action {
            ShardAction::Connect { link, disk, address } => {
                let machine = Machine::Store(self.key.volume, self.key.shard);
                let to = Endpoint { node: context.listeners[&address], machine };
                let end = LinkEnd::new(context, Route::new(link.0, self.endpoint, to));
                self.links.insert(link, (disk, end));
                return Ok(());
            }
            ShardAction::Send { link, mut frame } => {
                let Some((disk, end)) = self.links.get_mut(&link) else { return Ok(()) };
                let link_key = LinkKey::new(*disk, self.key, frame.epoch, end.route);
                context.checkers.observe_request(link_key, &frame.message)?;
                context.transition_count += u64::from(is_transition(&frame.message));
                if let Request::Store(StoreRequest::Repair { .. }) = frame.message {
                    let block_count = &mut context.relayed_block_count;
                    frame.message.visit_data(|data| *block_count += data.block_count());
                }
                let faults = context.environment.get_host(end.route.to.node).network_faults;
                let is_copy =
                    matches!(frame.message, Request::Store(StoreRequest::SetRecordCopy(_)));
                if !(is_copy && faults.drops_record_copies) {
                    end.send_frame(context, frame);
                }
                return Ok(());
            }
            ShardAction::Close { link } => {
                self.links.remove(&link).into_iter().for_each(|(_, end)| end.close_link(context));
                return Ok(());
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

//! Runs one [`ShardController`] and its links on an event loop.

use std::time::Instant;

use pipevol_io::{
    Context, LinkConnector, LinkError, Mailbox, OffloadPolicy, OffloadableLink, Task, Turn,
};
use pipevol_protocol::{Epoch, Frame, Request, Response, ShardIndex, ShardKey, StageScope};
use pipevol_replication::{
    ClientId, CopyBudget, LinkId, ShardAction, ShardCommand, ShardController, ShardLimits,
    ShardReport, ShardRequest,
};
use pipevol_supervision::pipeline::{MemoryAccount, PollingScope};
use tokio::sync::mpsc;

use super::link_authorization::LinkAuthorization;
use super::pipeline::ClientInput;
use crate::link_timer::LinkTimer;

pub enum ShardInput {
    Request(ShardRequest),
    Command(ShardCommand),
    AddClient(ClientId, Mailbox<ClientInput>),
    RemoveClient(ClientId),
    /// See [`ShardController::add_background_client`].
    MeasureLinks(ClientId),
    /// A client's rate depends on the latency of its requests.
    AllowPolling(PollingScope),
    Exit,
}

pub struct ShardConfig {
    pub key: ShardKey,
    pub limits: ShardLimits,
    pub copy_budget: CopyBudget,
    pub memory: MemoryAccount,
    pub connector: LinkConnector,
    pub authorization: LinkAuthorization,
    pub reports: mpsc::UnboundedSender<(ShardIndex, ShardReport)>,
}

struct ClientRoute {
    id: ClientId,
    mailbox: Mailbox<ClientInput>,
    replies: Vec<ClientInput>,
}

struct ReplicaLink {
    id: LinkId,
    link: OffloadableLink<Request, Response>,
    timer: LinkTimer,
}

pub struct ShardTask {
    context: Context,
    config: ShardConfig,
    controller: ShardController,
    links: Vec<ReplicaLink>,
    offload_policy: OffloadPolicy,
    /// Sorted by id.
    clients: Vec<ClientRoute>,
    is_exiting: bool,
}

impl Task for ShardTask {
    type Message = ShardInput;

    fn handle_message(&mut self, now: Instant, message: ShardInput) {
        match message {
            ShardInput::Request(request) => self.controller.handle_request(now, request),
            ShardInput::Command(command) => self.controller.handle_command(now, command),
            ShardInput::AddClient(id, mailbox) => {
                let index = self.clients.partition_point(|client| client.id < id);
                self.clients.insert(index, ClientRoute { id, mailbox, replies: Vec::new() });
            }
            ShardInput::RemoveClient(id) => {
                self.clients.retain(|client| client.id != id);
                self.controller.handle_client_closed(id);
            }
            ShardInput::AllowPolling(PollingScope::Controller) => self.context.allow_polling(),
            ShardInput::AllowPolling(PollingScope::AllNodes) => {
                self.offload_policy.record_full_queue(now);
                self.context.allow_polling();
                for ReplicaLink { link, .. } in &mut self.links {
                    link.queue_frame(Frame::new(Epoch::default(), Request::AllowPolling));
                }
            }
            ShardInput::MeasureLinks(id) => self.controller.add_background_client(id),
            ShardInput::Exit => {
                self.is_exiting = true;
                // The last turn sends what the sockets accept.
                self.links.iter_mut().for_each(|entry| entry.link.set_offloaded(false));
            }
        }
    }

    fn run_turn(&mut self) -> Turn {
        if let Some(is_offloaded) = self.offload_policy.poll_decision(Instant::now(), &self.context)
        {
            self.links.iter_mut().for_each(|entry| entry.link.set_offloaded(is_offloaded));
        }
        self.visit_links(|_, entry| entry.link.receive());
        // The write fence needs an instant after the requests of this turn arrived.
        let now = Instant::now();
        self.visit_links(|controller, ReplicaLink { id, link, timer }| {
            while let Some(frame) = link.poll_frame()? {
                timer.record_response(&frame);
                controller.handle_response(now, *id, frame);
            }
            Ok(())
        });
        if self.controller.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.controller.handle_timeout(now);
        }
        self.controller.set_memory_limit(self.config.memory.get_limit_bytes());
        while let Some(action) = self.controller.poll_action(now) {
            self.execute_action(now, action);
        }
        self.config.memory.set_usage(self.controller.get_memory_bytes());
        // Replies leave first, so that other event loops send them during the calls below.
        self.clients.iter_mut().for_each(|client| client.mailbox.send_batch(&mut client.replies));
        let link_count = self.links.len();
        // One bounded write for each link, so that a deep queue delays no other volume for long.
        let mut can_send_more = false;
        self.visit_links(|_, entry| {
            entry.link.send_batch().map(|can_send| can_send_more |= can_send)
        });

        if self.is_exiting {
            Turn::Exit
        } else if can_send_more
            || self.links.len() < link_count
            || self.links.iter().any(|entry| entry.link.is_readable())
        {
            Turn::Yield
        } else {
            let deadlines = [self.controller.poll_timeout(), self.offload_policy.poll_timeout()];
            Turn::Wait(deadlines.into_iter().flatten().min())
        }
    }
}

impl ShardTask {
    pub fn new(context: &Context, config: ShardConfig) -> Self {
        Self {
            context: context.clone(),
            controller: ShardController::new(config.key, config.limits, config.copy_budget.clone()),
            config,
            links: Vec::new(),
            offload_policy: OffloadPolicy::new(Instant::now()),
            clients: Vec::new(),
            is_exiting: false,
        }
    }

    /// Closes each link for which `visitor` fails.
    fn visit_links(
        &mut self,
        mut visitor: impl FnMut(&mut ShardController, &mut ReplicaLink) -> Result<(), LinkError>,
    ) {
        self.links.retain_mut(|entry| {
            let Err(error) = visitor(&mut self.controller, entry) else { return true };
            tracing::debug!(key = ?self.config.key, %error, "replica link closed");
            self.controller.handle_link_closed(Instant::now(), entry.id);
            false
        });
    }

    fn execute_action(&mut self, now: Instant, action: ShardAction) {
        match action {
            ShardAction::Reply(reply) => {
                if let Ok(index) =
                    self.clients.binary_search_by_key(&reply.client, |client| client.id)
                {
                    self.clients[index].replies.push(ClientInput::Reply(reply));
                }
            }
            ShardAction::Send { link, frame } => {
                if let Some(entry) = self.links.iter_mut().find(|entry| entry.id == link) {
                    entry.timer.record_request(now, &frame);
                    entry.link.queue_frame(frame);
                }
            }
            ShardAction::Connect { link, disk, address } => {
                let target = self.config.authorization.build_target(disk, address);
                let scope = StageScope::for_replica(self.config.key.volume, disk);
                let connecting = self.config.connector.connect(&self.context, target);
                self.links.push(ReplicaLink {
                    id: link,
                    link: OffloadableLink::new(&self.context, connecting),
                    timer: LinkTimer::for_controller(&self.context, scope),
                });
            }
            ShardAction::Close { link } => {
                for mut entry in self.links.extract_if(.., |entry| entry.id == link) {
                    entry.link.set_offloaded(false);
                    let _ = entry.link.flush();
                }
            }
            ShardAction::Report(report) => {
                // The receiver is dropped only after it has sent `Exit`.
                let _ = self.config.reports.send((self.config.key.shard, report));
            }
        }
    }
}

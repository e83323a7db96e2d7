//! Runs one [`ShardController`] and its links on an event loop.

use std::time::Instant;

use pipevol_io::{Context, Mailbox, OffloadPolicy, Task, Turn};
use pipevol_protocol::{Epoch, Frame, Request, ShardIndex, ShardKey, View};
use pipevol_replication::{
    BatchMerger, ClientId, CopyBudget, RackDistances, ShardAction, ShardCommand, ShardController,
    ShardLimits, ShardReport, ShardRequest,
};
use pipevol_supervision::pipeline::MemoryAccount;
use tokio::sync::mpsc;

use super::pipeline::ClientInput;
use super::replica_link::{LinkDialer, ReplicaLink};

pub enum ShardInput {
    Request(ShardRequest),
    Command(ShardCommand),
    AddClient(ClientId, Mailbox<ClientInput>),
    RemoveClient(ClientId),
    /// See [`ShardController::add_background_client`].
    AddBackgroundClient(ClientId, View),
    /// A client's rate depends on the latency of its requests.
    AllowPolling,
    Exit,
}

pub struct ShardConfig {
    pub key: ShardKey,
    pub limits: ShardLimits,
    pub copy_budget: CopyBudget,
    pub rack_distances: RackDistances,
    pub memory: MemoryAccount,
    pub dialer: LinkDialer,
    pub reports: mpsc::UnboundedSender<(ShardIndex, ShardReport)>,
}

struct ClientRoute {
    id: ClientId,
    mailbox: Mailbox<ClientInput>,
    replies: Vec<ClientInput>,
}

pub struct ShardTask {
    context: Context,
    config: ShardConfig,
    merger: BatchMerger,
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
        if !matches!(message, ShardInput::Request(_)) {
            let requests = self.merger.take_all_requests(now);
            requests.for_each(|request| self.controller.handle_request(now, request));
        }
        match message {
            ShardInput::Request(request) => self.merger.queue_request(now, request),
            ShardInput::Command(command) => self.controller.handle_command(now, command),
            ShardInput::AddClient(id, mailbox) => {
                let index = self.clients.partition_point(|client| client.id < id);
                self.clients.insert(index, ClientRoute { id, mailbox, replies: Vec::new() });
            }
            ShardInput::RemoveClient(id) => {
                self.clients.retain(|client| client.id != id);
                self.controller.handle_client_closed(id);
            }
            ShardInput::AllowPolling => {
                self.context.allow_polling();
                self.merger.suspend_merging(now);
                for ReplicaLink { connections, .. } in &mut self.links {
                    connections.queue_frame(Frame::new(Epoch::default(), Request::AllowPolling));
                }
            }
            ShardInput::AddBackgroundClient(id, view) => {
                self.controller.add_background_client(id, view)
            }
            ShardInput::Exit => self.is_exiting = true,
        }
    }

    fn run_turn(&mut self) -> Turn {
        self.update_subtasks(Instant::now());
        self.links.iter_mut().for_each(|link| link.connections.receive());
        // The write fence needs an instant after the requests of this turn arrived.
        let now = Instant::now();
        self.deliver_responses(now);
        if self.controller.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.controller.handle_timeout(now);
        }
        self.controller.set_memory_limit(self.config.memory.get_limit_bytes());
        self.advance_controller(now);
        // A reply can have ended the hold.
        if self.merger.poll_timeout().is_some() {
            self.advance_controller(now);
        }
        self.config.memory.set_usage(self.controller.get_memory_bytes());
        // Replies leave first, so that other event loops send them during the calls below.
        self.clients.iter_mut().for_each(|client| client.mailbox.send_batch(&mut client.replies));
        if self.is_exiting {
            // The last turn sends what the sockets accept.
            self.links.iter_mut().for_each(|link| link.connections.start_closing());
        }
        // One bounded write for each link, so that a deep queue delays no other volume for long.
        let mut can_send_more = false;
        self.links.iter_mut().for_each(|link| can_send_more |= link.connections.send_batch());

        if self.is_exiting {
            Turn::Exit
        } else if can_send_more || self.links.iter().any(|link| link.connections.is_readable()) {
            Turn::Yield
        } else {
            let deadlines = [
                self.merger.poll_timeout(),
                self.controller.poll_timeout(),
                self.offload_policy.poll_timeout(),
            ];
            Turn::Wait(deadlines.into_iter().flatten().min())
        }
    }
}

impl ShardTask {
    pub fn new(context: &Context, config: ShardConfig) -> Self {
        Self {
            context: context.clone(),
            merger: BatchMerger::new(Instant::now()),
            controller: ShardController::new(
                config.key,
                config.limits,
                config.copy_budget.clone(),
                config.rack_distances.clone(),
            ),
            config,
            links: Vec::new(),
            offload_policy: OffloadPolicy::new(Instant::now()),
            clients: Vec::new(),
            is_exiting: false,
        }
    }

    fn advance_controller(&mut self, now: Instant) {
        let requests = self.merger.take_due_requests(now);
        requests.for_each(|request| self.controller.handle_request(now, request));
        while let Some(action) = self.controller.poll_action(now) {
            self.execute_action(now, action);
        }
    }

    fn update_subtasks(&mut self, now: Instant) {
        let Some(is_offloaded) = self.offload_policy.poll_decision(now, &self.context) else {
            return;
        };
        for link in &mut self.links {
            link.set_offloaded(now, &self.context, &self.config.dialer, is_offloaded);
        }
    }

    /// Drops each link that has failed.
    fn deliver_responses(&mut self, now: Instant) {
        self.links.retain_mut(|ReplicaLink { id, connections, timer, .. }| {
            loop {
                match connections.poll_frame() {
                    Ok(Some(frame)) => {
                        timer.record_response(&frame);
                        self.controller.handle_response(now, *id, frame);
                    }
                    Ok(None) => return true,
                    Err(error) => {
                        tracing::debug!(key = ?self.config.key, %error, "replica link closed");
                        self.controller.handle_link_closed(now, *id);
                        return false;
                    }
                }
            }
        });
    }

    fn execute_action(&mut self, now: Instant, action: ShardAction) {
        match action {
            ShardAction::Reply(reply) => {
                self.merger.handle_reply(&reply);
                if let Ok(index) =
                    self.clients.binary_search_by_key(&reply.client, |client| client.id)
                {
                    self.clients[index].replies.push(ClientInput::Reply(reply));
                }
            }
            ShardAction::Send { link, frame } => {
                if let Some(entry) = self.links.iter_mut().find(|entry| entry.id == link) {
                    entry.timer.record_request(now, frame.epoch, &frame.message);
                    entry.connections.queue_frame(frame);
                }
            }
            ShardAction::Connect { link, disk, address } => {
                let dialer = &self.config.dialer;
                self.links.push(ReplicaLink::new(&self.context, dialer, link, disk, address));
            }
            ShardAction::Close { link } => {
                for mut entry in self.links.extract_if(.., |entry| entry.id == link) {
                    entry.connections.start_closing();
                    entry.connections.flush();
                }
            }
            ShardAction::Report(report) => {
                // The receiver is dropped only after it has sent `Exit`.
                let _ = self.config.reports.send((self.config.key.shard, report));
            }
        }
    }
}

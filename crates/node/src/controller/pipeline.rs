//! Connects a client's sans-IO pipeline to the mailboxes of its shards.

use std::time::Instant;

use pipevol_io::{Context, Mailbox};
use pipevol_protocol::{ShardIndex, VolumeId};
use pipevol_replication::{ClientId, ShardReply, ShardRequest};
use pipevol_supervision::pipeline::{
    self, ClientSettings, ForwardLink, PipelineConfig, PipelineOutput,
};
use tokio::sync::oneshot;

use super::batch_timer::BatchTimer;
use super::forward_link::{ForwardConnector, OwnerLink};
use super::inheritance::InheritedNbdConnection;
use super::shard_task::ShardInput;

/// `C` is what the frontend needs to reply to a request.
pub type Pipeline<C> = pipeline::Pipeline<C, ShardMailboxes>;

pub enum ClientInput {
    Reply(ShardReply),
    Configure(ClientSettings),
    /// See [`Pipeline::set_close_deadline`].
    Close {
        deadline: Instant,
    },
    /// See [`Pipeline::set_paused`]. The sender is dropped once the client has no outstanding request.
    Pause(oneshot::Sender<()>),
    Resume,
    /// A paused NBD connection without TLS ends its task, and sends its state. Any other client ignores it.
    Detach(oneshot::Sender<InheritedNbdConnection>),
}

impl ClientInput {
    pub fn apply_to_pipeline<C>(self, pipeline: &mut Pipeline<C>) {
        match self {
            Self::Reply(reply) => pipeline.handle_reply(reply),
            Self::Configure(settings) => pipeline.set_settings(settings),
            Self::Close { deadline } => pipeline.set_close_deadline(deadline),
            Self::Pause(drain_signal) => {
                pipeline.get_output().drain_signal = Some(drain_signal);
                pipeline.set_paused(true);
            }
            Self::Resume => pipeline.set_paused(false),
            Self::Detach(_) => {}
        }
    }
}

/// The shards know the client until this is dropped.
pub struct ShardMailboxes {
    client: ClientId,
    context: Context,
    /// Each with the requests that the batcher holds.
    shards: Vec<(Mailbox<ShardInput>, Vec<ShardInput>)>,
    owner_link: OwnerLink,
    batch_timer: BatchTimer,
    drain_signal: Option<oneshot::Sender<()>>,
}

pub fn create_pipeline<C>(
    context: &Context,
    mailbox: &Mailbox<ClientInput>,
    volume: VolumeId,
    shards: &[Mailbox<ShardInput>],
    connector: &ForwardConnector,
    config: PipelineConfig,
) -> Pipeline<C> {
    for shard in shards {
        shard.send(ShardInput::AddClient(config.client, mailbox.clone()));
    }
    let output = ShardMailboxes {
        client: config.client,
        context: context.clone(),
        shards: shards.iter().map(|shard| (shard.clone(), Vec::new())).collect(),
        owner_link: OwnerLink::new(connector.clone(), context, volume, config.export),
        batch_timer: BatchTimer::new(context, volume),
        drain_signal: None,
    };
    Pipeline::new(Instant::now(), config, output, context.get_waker().clone())
}

impl PipelineOutput for ShardMailboxes {
    fn get_forward_link(&mut self) -> &mut impl ForwardLink {
        &mut self.owner_link
    }

    fn queue_request(&mut self, shard: ShardIndex, request: ShardRequest) {
        self.shards[usize::from(shard.0)].1.push(ShardInput::Request(request));
    }

    fn send_batches(&mut self) {
        self.batch_timer.record_dispatch();
        self.shards.iter_mut().for_each(|(shard, batch)| shard.send_batch(batch));
    }

    fn allow_polling(&mut self) {
        self.context.allow_polling();
        self.shards.iter_mut().for_each(|(_, batch)| batch.push(ShardInput::AllowPolling));
    }

    fn has_many_light_volumes(&self) -> bool {
        self.context.has_many_light_volumes()
    }

    fn record_admission(&mut self, now: Instant, received_at: Instant) {
        self.batch_timer.record_admission(now, received_at);
    }

    fn report_drained(&mut self) {
        self.drain_signal = None;
    }
}

impl Drop for ShardMailboxes {
    fn drop(&mut self) {
        for (shard, _) in &self.shards {
            shard.send(ShardInput::RemoveClient(self.client));
        }
    }
}

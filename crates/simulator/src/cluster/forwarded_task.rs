//! The owner's end of one link from the destination of a migration.

use std::time::{Duration, Instant};

use pipevol_api::VolumeAssignment;
use pipevol_protocol::{ExportId, Tag};
use pipevol_supervision::pipeline::{ForwardedClient, Pipeline};

use super::pipeline_output::{PendingOutput, build_settings, create_pipeline};
use super::{ClientInfo, Context};
use crate::environment::Time;
use crate::message::{Message, Route};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct ForwardedTask {
    /// Has the head's export.
    pub info: ClientInfo,
    pub forwarded_export: ExportId,
    /// From the destination.
    pub route: Route,
    pub pipeline: Pipeline<Tag, PendingOutput>,
    client: ForwardedClient,
}

impl ForwardedTask {
    /// `started_at` is the start of the volume's task.
    pub fn new(
        now: Instant,
        started_at: Instant,
        info: ClientInfo,
        (route, forwarded_export): (Route, ExportId),
        assignment: &VolumeAssignment,
    ) -> Self {
        let settings = build_settings(assignment, info.size_bytes);
        let pipeline = create_pipeline(
            now,
            &info,
            started_at,
            assignment.spec.shard_count,
            settings,
            Default::default(),
        );
        Self { info, forwarded_export, route, pipeline, client: ForwardedClient::new(started_at) }
    }

    pub fn is_draining(&self) -> bool {
        self.pipeline.get_close_deadline().is_some()
    }

    pub fn begin_drain(&mut self, context: &mut Context) {
        let now = context.environment.read_clock(self.info.node);
        if !self.is_draining() {
            self.pipeline.set_close_deadline(now + DRAIN_TIMEOUT);
        }
        context.environment.set_timer(self.info.get_endpoint(), Some(now));
    }

    /// Returns whether the link stays open.
    pub fn run_turn(&mut self, context: &mut Context, messages: Vec<Message>) -> bool {
        let now = context.environment.read_clock(self.info.node);
        let mut is_open = true;
        for message in messages {
            match message {
                Message::ShardReply(reply) => self.pipeline.handle_reply(reply),
                Message::ForwardRequest(request) => {
                    is_open &= self.client.handle_request(request).is_ok()
                }
                _ => is_open = false,
            }
        }
        if is_open {
            self.client.advance(now, &mut self.pipeline, 0, |response| {
                let message =
                    Message::ForwardResponse((self.info.owner, self.info.export), response);
                context.environment.send_message(self.route.to_reverse(), message);
            });
            self.pipeline.get_output().send_messages(context, &self.info, Time::ZERO);
            context.environment.set_timer(self.info.get_endpoint(), self.pipeline.poll_timeout());
        }
        let close_deadline = self.pipeline.get_close_deadline();
        is_open && close_deadline.is_none_or(|deadline| now < deadline && !self.pipeline.is_empty())
    }
}

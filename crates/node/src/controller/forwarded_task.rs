//! Runs the owner's end of one link from the destination of a migration, on an event loop.

use std::time::Instant;

use pipevol_io::{Link, Task, Turn};
use pipevol_protocol::{Epoch, Frame, Tag};
use pipevol_supervision::pipeline::{ForwardedClient, LinkClosed};

use super::pipeline::{ClientInput, Pipeline};

pub struct ForwardedTask {
    link: Link,
    client: ForwardedClient,
    pipeline: Pipeline<Tag>,
    /// Every reply is sent, and the destination closes the link next.
    is_shut_down: bool,
}

impl Task for ForwardedTask {
    type Message = ClientInput;

    fn handle_message(&mut self, _now: Instant, message: ClientInput) {
        message.apply_to_pipeline(&mut self.pipeline);
    }

    fn run_turn(&mut self) -> Turn {
        // The destination sends its unanswered requests again, so none needs to complete without the link.
        self.serve_link().unwrap_or(Turn::Exit)
    }
}

impl ForwardedTask {
    /// See [`ForwardedClient::new`] for `open_at`.
    pub fn new(link: Link, open_at: Instant, pipeline: Pipeline<Tag>) -> Self {
        Self { link, client: ForwardedClient::new(open_at), pipeline, is_shut_down: false }
    }

    fn serve_link(&mut self) -> Result<Turn, LinkClosed> {
        let Self { link, client, pipeline, .. } = self;
        link.receive().map_err(|_| LinkClosed)?;
        while let Some(frame) = link.poll_frame().map_err(|_| LinkClosed)? {
            client.handle_request(frame.message)?;
        }
        let (now, unsent_bytes) = (Instant::now(), link.queued_bytes());
        client.advance(now, pipeline, unsent_bytes, |response| {
            link.queue_frame(Frame::new(Epoch::default(), response));
        });
        link.flush().map_err(|_| LinkClosed)?;
        // A close with unread input resets the link, which discards the replies that are still undelivered.
        let is_drained = pipeline.is_empty() && link.queued_bytes() == 0;
        let close_deadline = pipeline.get_close_deadline();
        if close_deadline.is_some_and(|deadline| deadline <= now) {
            return Ok(Turn::Exit);
        }
        if close_deadline.is_some()
            && is_drained
            && !std::mem::replace(&mut self.is_shut_down, true)
        {
            link.shut_down_output().map_err(|_| LinkClosed)?;
        }
        let has_work = link.is_readable() || link.queued_bytes() < unsent_bytes;
        Ok(if has_work { Turn::Yield } else { Turn::Wait(pipeline.poll_timeout()) })
    }
}

//! Samples the time from a request to its response, at either end of a link.

use std::time::Instant;

use pipevol_io::{Context, LatencyRecorder};
use pipevol_protocol::{
    Epoch, Frame, Position, Request, Response, Sequence, Stage, StageScope, StoreRequest,
    StoreResponse,
};

/// Times one write, one sync and one ping at a time, and reads the clock only for those.
pub struct LinkTimer {
    write: PositionTimer,
    sync: PositionTimer,
    /// Absent on a replica, which answers a ping at once.
    ping_recorder: Option<LatencyRecorder>,
    ping_sent_at: Option<Instant>,
}

impl LinkTimer {
    pub fn for_controller(context: &Context, scope: StageScope) -> Self {
        Self {
            ping_recorder: Some(context.create_recorder(scope, Stage::Link)),
            ..Self::new(context, scope, [Stage::WriteRoundTrip, Stage::SyncRoundTrip])
        }
    }

    pub fn for_replica(context: &Context, scope: StageScope) -> Self {
        Self::new(context, scope, [Stage::ReplicaWrite, Stage::ReplicaSync])
    }

    fn new(context: &Context, scope: StageScope, stages: [Stage; 2]) -> Self {
        let [write, sync] = stages.map(|stage| PositionTimer {
            recorder: context.create_recorder(scope, stage),
            requested: Position::default(),
            reached: Position::default(),
            sample: None,
        });
        Self { write, sync, ping_recorder: None, ping_sent_at: None }
    }

    pub fn has_unanswered_write(&self) -> bool {
        self.write.requested > self.write.reached
    }

    pub fn has_unanswered_sync(&self) -> bool {
        self.sync.requested > self.sync.reached
    }

    pub fn record_request(&mut self, now: Instant, epoch: Epoch, request: &Request) {
        let to_position = |sequence| Position { epoch, sequence };
        match request {
            Request::Ping => self.ping_sent_at = Some(now),
            Request::Store(StoreRequest::Mutate { first_sequence, mutations }) => {
                let last_index = mutations.len().saturating_sub(1) as u64;
                let last_sequence = Sequence(first_sequence.0.saturating_add(last_index));
                self.write.start_sample(now, to_position(last_sequence));
            }
            Request::Store(StoreRequest::Sync { through }) | Request::Flush { through, .. } => {
                self.sync.start_sample(now, to_position(*through));
            }
            _ => {}
        }
    }

    pub fn record_response(&mut self, frame: &Frame<Response>) {
        match &frame.message {
            Response::Pong => {
                if let Some((recorder, sent_at)) =
                    self.ping_recorder.as_ref().zip(self.ping_sent_at.take())
                {
                    recorder.record_sample(sent_at.elapsed());
                }
            }
            Response::Store(StoreResponse::Progress(progress)) => {
                self.write.record_progress(progress.held);
                self.sync.record_progress(progress.durable);
            }
            _ => {}
        }
    }
}

/// Measures how long a cumulative position takes to reach a requested one.
struct PositionTimer {
    recorder: LatencyRecorder,
    requested: Position,
    reached: Position,
    sample: Option<(Position, Instant)>,
}

impl PositionTimer {
    /// A request for a position that was already reported may get no response, so it is not timed.
    fn start_sample(&mut self, now: Instant, requested: Position) {
        self.requested = self.requested.max(requested);
        if requested > self.reached {
            self.sample.get_or_insert((requested, now));
        }
    }

    fn record_progress(&mut self, reached: Position) {
        self.reached = reached;
        if let Some((_, started_at)) = self.sample.take_if(|(requested, _)| *requested <= reached) {
            self.recorder.record_sample(started_at.elapsed());
        }
    }
}

//! Samples how long a connection's requests wait before they leave for the shards.

use std::time::{Duration, Instant};

use pipevol_io::{Context, LatencyRecorder};
use pipevol_protocol::{Stage, StageScope, VolumeId};

/// Records one sample of each stage for each batch.
pub struct BatchTimer {
    admission_recorder: LatencyRecorder,
    batching_recorder: LatencyRecorder,
    first_admitted_at: Option<Instant>,
    max_admission_wait: Duration,
}

impl BatchTimer {
    pub fn new(context: &Context, volume: VolumeId) -> Self {
        let scope = StageScope { volume: Some(volume), ..StageScope::default() };
        Self {
            admission_recorder: context.create_recorder(scope, Stage::Admission),
            batching_recorder: context.create_recorder(scope, Stage::Batching),
            first_admitted_at: None,
            max_admission_wait: Duration::ZERO,
        }
    }

    pub fn record_admission(&mut self, now: Instant, received_at: Instant) {
        self.first_admitted_at.get_or_insert(now);
        self.max_admission_wait = self.max_admission_wait.max(now - received_at);
    }

    pub fn record_dispatch(&mut self) {
        if let Some(admitted_at) = self.first_admitted_at.take() {
            self.admission_recorder.record_sample(std::mem::take(&mut self.max_admission_wait));
            self.batching_recorder.record_sample(admitted_at.elapsed());
        }
    }
}

//! Samples the latency of disk requests, injected faults included.

use std::time::{Duration, Instant};

use pipevol_protocol::{Stage, StageScope};
use pipevol_store::disk::{DiskOperation, DiskRequest, DiskRequestId};

use crate::{LatencyRecorder, StageRegistry};

const STAGES: [Stage; 4] =
    [Stage::DeviceRead, Stage::DeviceWrite, Stage::DeviceSync, Stage::DeviceAllocation];

/// A timed writeback must wake its store, which the others need not.
const WRITEBACK_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// One for each of `STAGES`, shared by the queues of a disk.
#[derive(Default)]
pub struct DiskRecorders([LatencyRecorder; STAGES.len()]);

impl DiskRecorders {
    pub fn register_stages(&self, registry: &StageRegistry, scope: StageScope) {
        for (stage, recorder) in STAGES.into_iter().zip(&self.0) {
            registry.add_recorder(scope, stage, recorder);
        }
    }
}

/// For each stage of one queue, times the requests of one turn at a time.
#[derive(Default)]
pub(super) struct RequestTimer {
    samples: [Option<Sample>; STAGES.len()],
    /// The turn and the last request of the latest timed writeback.
    writeback: Option<(Instant, DiskRequestId)>,
}

/// Lasts from the submission of a turn's first request until its last request has completed.
struct Sample {
    turn_time: Instant,
    started_at: Instant,
    last_id: DiskRequestId,
}

impl RequestTimer {
    pub fn record_submission(&mut self, turn_time: Instant, request: &DiskRequest) {
        let stage = get_stage(&request.operation);
        let Some(index) = STAGES.iter().position(|other| Some(*other) == stage) else { return };
        let last_id = request.id;
        let is_writeback = matches!(request.operation, DiskOperation::WriteRuns { .. });
        let is_recent =
            |(time, _)| time < turn_time && turn_time < time + WRITEBACK_SAMPLE_INTERVAL;
        if is_writeback && self.writeback.is_some_and(is_recent) {
            return;
        }
        let sample = self.samples[index].get_or_insert_with(|| Sample {
            turn_time,
            started_at: Instant::now(),
            last_id,
        });
        if sample.turn_time == turn_time {
            sample.last_id = last_id;
            self.writeback = is_writeback.then_some((turn_time, last_id)).or(self.writeback);
        }
    }

    pub fn is_timing_writeback(&self) -> bool {
        let mut ids = self.samples.iter().flatten().map(|sample| sample.last_id);
        self.writeback.is_some_and(|(_, timed_id)| ids.any(|id| id == timed_id))
    }

    pub fn record_completion(&mut self, id: DiskRequestId, recorders: &DiskRecorders) {
        for (sample, recorder) in self.samples.iter_mut().zip(&recorders.0) {
            if let Some(sample) = sample.take_if(|sample| sample.last_id == id) {
                recorder.record_sample(sample.started_at.elapsed());
            }
        }
    }
}

fn get_stage(operation: &DiskOperation) -> Option<Stage> {
    match operation {
        DiskOperation::Read { .. } => Some(Stage::DeviceRead),
        DiskOperation::Write { .. } | DiskOperation::WriteRuns { .. } => Some(Stage::DeviceWrite),
        DiskOperation::Allocate { .. }
        | DiskOperation::PunchHole { .. }
        | DiskOperation::Remove { .. } => Some(Stage::DeviceAllocation),
        _ => operation.is_sync().then_some(Stage::DeviceSync),
    }
}

//! Samples the latency of disk requests, injected faults included.

use std::time::Instant;

use pipevol_protocol::{Stage, StageScope};
use pipevol_store::disk::{DiskOperation, DiskRequest, DiskRequestId};

use crate::{LatencyRecorder, StageRegistry};

const STAGES: [Stage; 4] =
    [Stage::DeviceRead, Stage::DeviceWrite, Stage::DeviceSync, Stage::DeviceAllocation];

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
pub(super) struct RequestTimer([Option<Sample>; STAGES.len()]);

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
        let sample = self.0[index].get_or_insert_with(|| Sample {
            turn_time,
            started_at: Instant::now(),
            last_id,
        });
        if sample.turn_time == turn_time {
            sample.last_id = last_id;
        }
    }

    pub fn record_completion(&mut self, id: DiskRequestId, recorders: &DiskRecorders) {
        for (sample, recorder) in self.0.iter_mut().zip(&recorders.0) {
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

//! Runs the inspections of a store that is not open, beside the disk requests of any later store.

use pipevol_protocol::{Position, ShardKey};
use pipevol_store::disk::{DiskRequest, DiskRequestId, DiskResult};
use pipevol_store::{Inspection, InspectionStep};

use super::ReplicaAction;

/// A store counts its requests from zero, and never reaches this id.
const FIRST_REQUEST_ID: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct Inspector {
    /// With its own id of the latest request.
    running: Option<(Inspection, DiskRequestId)>,
    started_request_count: u64,
    completed_request_count: u64,
}

impl Inspector {
    pub fn is_own_request(id: DiskRequestId) -> bool {
        id.0 >= FIRST_REQUEST_ID
    }

    pub fn has_pending_request(&self) -> bool {
        self.completed_request_count < self.started_request_count
    }

    pub fn start_inspection(
        &mut self,
        key: ShardKey,
        durable_witness: Position,
    ) -> Option<ReplicaAction> {
        self.running
            .is_none()
            .then(|| self.advance_inspection(Inspection::new(key, durable_witness)))
    }

    pub fn cancel_inspection(&mut self) {
        self.running = None;
    }

    pub fn handle_disk_completion(
        &mut self,
        id: DiskRequestId,
        result: DiskResult,
    ) -> Option<ReplicaAction> {
        self.completed_request_count += 1;
        let is_latest = id == self.get_latest_request_id();
        let (mut inspection, own_id) = self.running.take_if(|_| is_latest)?;
        inspection.handle_disk_completion(own_id, result);
        Some(self.advance_inspection(inspection))
    }

    fn get_latest_request_id(&self) -> DiskRequestId {
        DiskRequestId(FIRST_REQUEST_ID + self.started_request_count)
    }

    fn advance_inspection(&mut self, mut inspection: Inspection) -> ReplicaAction {
        match inspection.advance() {
            InspectionStep::Finished(result) => ReplicaAction::PublishSummary(result),
            InspectionStep::Request(request) => {
                self.running = Some((inspection, request.id));
                self.started_request_count += 1;
                ReplicaAction::Disk(DiskRequest { id: self.get_latest_request_id(), ..request })
            }
        }
    }
}

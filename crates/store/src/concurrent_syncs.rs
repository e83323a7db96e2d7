//! Withholds the success of a sync until the concurrent syncs of its file have succeeded too.
//!
//! The kernel reports a writeback error to only one of the syncs on a descriptor. The others succeed without the data.

use pipevol_protocol::VolumeId;

use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, FileId};

#[derive(Default)]
pub struct ConcurrentSyncs {
    in_flight: Vec<(DiskRequestId, (VolumeId, FileId))>,
    /// The syncs that have succeeded, each with the concurrent ones that are still in flight.
    withheld: Vec<(DiskRequestId, Vec<DiskRequestId>)>,
}

impl ConcurrentSyncs {
    pub fn record_request(&mut self, request: &DiskRequest) {
        if let DiskOperation::Sync { file } = request.operation {
            self.in_flight.push((request.id, (request.volume, file)));
        }
    }

    pub fn contains_request(&self, id: DiskRequestId) -> bool {
        self.in_flight.iter().any(|sync| sync.0 == id)
    }

    /// Returns the syncs whose success is now certain.
    pub fn record_success(&mut self, id: DiskRequestId) -> Vec<DiskRequestId> {
        let file = self.in_flight.extract_if(.., |sync| sync.0 == id).next().map(|sync| sync.1);
        let concurrent = self.in_flight.iter().filter(|sync| Some(sync.1) == file);
        self.withheld.push((id, concurrent.map(|sync| sync.0).collect()));
        let certain = self.withheld.extract_if(.., |(_, awaited)| {
            awaited.retain(|other| *other != id);
            awaited.is_empty()
        });
        certain.map(|sync| sync.0).collect()
    }
}

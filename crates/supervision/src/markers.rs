//! The bounded memory that a disk or a controller node has of its volumes.

use std::collections::VecDeque;
use std::sync::Arc;

use pipevol_api::{Evidence, MAX_MARKER_COUNT, VolumeMarker};
use pipevol_protocol::{DiskId, RecordCopy, VolumeId};
use serde::{Deserialize, Serialize};

/// In the order of their last change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeMarkers(VecDeque<(VolumeId, VolumeMarker)>);

impl VolumeMarkers {
    pub fn set_marker(&mut self, volume: VolumeId, marker: VolumeMarker) {
        if self.find_marker(volume) == Some(&marker) {
            return;
        }
        self.0.retain(|(other, _)| *other != volume);
        self.0.push_back((volume, marker));
        if self.0.len() > MAX_MARKER_COUNT {
            let has_left = |(_, marker): &(_, _)| {
                !matches!(marker, VolumeMarker::Assignment(_) | VolumeMarker::CleanStop(_))
            };
            self.0.iter().position(has_left).and_then(|index| self.0.remove(index));
        }
    }

    /// `copy` is the last one of a controller that has synced and stopped.
    pub fn record_clean_stop(&mut self, volume: VolumeId, copy: Arc<RecordCopy>) {
        if let Some(VolumeMarker::Assignment(assigned)) = self.find_marker(volume)
            && !assigned.get_version().is_unrecorded(&copy.membership, copy.description.version)
        {
            self.set_marker(volume, VolumeMarker::CleanStop(copy));
        }
    }

    pub fn list_evidence(&self, disk: Option<DiskId>) -> Vec<Evidence> {
        self.0.iter().map(|(volume, marker)| marker.to_evidence(*volume, disk)).collect()
    }

    pub(crate) fn find_marker(&self, volume: VolumeId) -> Option<&VolumeMarker> {
        self.0.iter().find(|(other, _)| *other == volume).map(|(_, marker)| marker)
    }

    pub(crate) fn end_assignments(&mut self, has_ended: impl Fn(VolumeId) -> bool) {
        for (volume, marker) in &mut self.0 {
            if let VolumeMarker::Assignment(copy) | VolumeMarker::CleanStop(copy) = marker
                && has_ended(*volume)
            {
                *marker = VolumeMarker::for_departure(&copy.membership);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_marker_of_a_volume_that_has_left_is_dropped() {
        let mut markers = VolumeMarkers::default();
        markers.set_marker(VolumeId(0), VolumeMarker::Assignment(Default::default()));
        for id in 1..=MAX_MARKER_COUNT as u128 {
            markers.set_marker(VolumeId(id), VolumeMarker::Deletion(Default::default()));
        }
        let are_kept = [0, 1, 2].map(|id| markers.find_marker(VolumeId(id)).is_some());
        assert_eq!((are_kept, markers.0.len()), ([true, false, true], MAX_MARKER_COUNT));
    }
}

//! The markers of the replicas that were deleted from one disk.

use std::sync::{Arc, Mutex};

use pipevol_api::{Evidence, NodeAgent, VolumeMarker};
use pipevol_files::{DirectoryHandle, encode_checked_json, load_checked_json};
use pipevol_io::{ignore_not_found, lock_mutex};
use pipevol_protocol::{DiskId, VolumeId};
use pipevol_supervision::VolumeMarkers;

const FILE_NAME: &str = "markers.json";

/// Markers matter only to old metadata, so a failure to read or write them is only logged.
pub(super) struct MarkerFile {
    disk: DiskId,
    directory: Arc<DirectoryHandle>,
    /// Locked during a write, so that an older version never replaces a newer one.
    markers: Mutex<VolumeMarkers>,
}

impl MarkerFile {
    pub fn load(directory: Arc<DirectoryHandle>, disk: DiskId) -> Self {
        let path = directory.get_path().join(FILE_NAME);
        let markers = directory.read_file(FILE_NAME).and_then(|bytes| {
            load_checked_json(&bytes, |upgraded| directory.replace_file(FILE_NAME, upgraded))
        });
        let markers = ignore_not_found(markers).inspect_err(
            |error| tracing::warn!(?path, %error, "ignoring the markers of deleted replicas"),
        );
        Self { disk, markers: Mutex::new(markers.ok().flatten().unwrap_or_default()), directory }
    }

    /// Blocks during a write.
    pub fn list_evidence(&self) -> Vec<Evidence> {
        lock_mutex(&self.markers).list_evidence(Some(self.disk))
    }

    /// Reports the marker, and returns whether it is stored. Blocks.
    pub fn store_marker(&self, volume: VolumeId, marker: &VolumeMarker, agent: &NodeAgent) -> bool {
        let mut markers = lock_mutex(&self.markers);
        markers.set_marker(volume, marker.clone());
        agent.update_report_lazily(|report| {
            let entries = report.markers.get_or_insert_default();
            entries.retain(|entry| entry.disk != Some(self.disk));
            entries.extend(markers.list_evidence(Some(self.disk)));
        });
        let result = self.directory.replace_file(FILE_NAME, &encode_checked_json(&*markers));
        result.inspect_err(|error| tracing::warn!(%volume, %error, "cannot store a marker")).is_ok()
    }
}

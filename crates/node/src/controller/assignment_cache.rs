//! What this node keeps on disk: its exports, so that they listen after a restart without a manager,
//! the markers of its volumes, which expose old metadata, and their clean stops.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_api::{Assignments, VolumeAssignment};
use pipevol_files::replace_private_file;
use pipevol_protocol::{ClusterId, Epoch, Membership, VolumeId, VolumeSpec};
use pipevol_supervision::{AssignmentTracker, VolumeMarkers};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "exports.json";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct CacheContents {
    cluster_id: ClusterId,
    volumes: Vec<VolumeAssignment>,
    #[serde(default)]
    markers: VolumeMarkers,
    /// See [`pipevol_replication::HostEvidence::synced_epoch`].
    #[serde(default)]
    synced_epochs: BTreeMap<VolumeId, Epoch>,
}

/// No acknowledged write depends on the cache, so a failure to read or write it is only logged.
pub struct AssignmentCache {
    path: PathBuf,
    contents: CacheContents,
}

impl AssignmentCache {
    pub fn load(data_dir: &Path, cluster_id: ClusterId) -> Self {
        let path = data_dir.join(FILE_NAME);
        let contents = read_contents(&path, cluster_id).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(?path, %error, "ignoring the cached exports");
            }
            CacheContents { cluster_id, ..Default::default() }
        });
        Self { path, contents }
    }

    /// The attached volumes, without their replication state.
    pub fn list_volumes(&self) -> &[VolumeAssignment] {
        &self.contents.volumes
    }

    pub fn get_markers(&self) -> &VolumeMarkers {
        &self.contents.markers
    }

    pub fn find_synced_epoch(&self, volume: VolumeId) -> Option<Epoch> {
        self.contents.synced_epochs.get(&volume).copied()
    }

    pub async fn store_synced_epochs(&mut self, epochs: impl Iterator<Item = (VolumeId, Epoch)>) {
        let mut contents = self.contents.clone();
        contents.synced_epochs.extend(epochs);
        let is_attached = |id| contents.volumes.iter().any(|volume| volume.spec.id == id);
        contents.synced_epochs.retain(|volume, _| is_attached(*volume));
        self.write_contents(contents).await;
    }

    pub async fn store_volumes(&mut self, tracker: &AssignmentTracker, assignments: &Assignments) {
        let attached =
            tracker.get_assignments().values().filter(|volume| !volume.exports.is_empty());
        // The manager sends no assignment for a volume in recovery mode.
        let frozen = self.contents.volumes.iter().filter(|volume| {
            assignments.is_frozen(volume.spec.id)
                && !tracker.get_assignments().contains_key(&volume.spec.id)
        });
        let contents = CacheContents {
            cluster_id: self.contents.cluster_id,
            volumes: attached.chain(frozen).map(strip_replication_state).collect(),
            markers: tracker.get_markers().clone(),
            synced_epochs: self.contents.synced_epochs.clone(),
        };
        self.write_contents(contents).await;
    }

    async fn write_contents(&mut self, contents: CacheContents) {
        if contents == self.contents {
            return;
        }
        let bytes = serde_json::to_vec(&contents).expect("assignments have a JSON encoding");
        let path = self.path.clone();
        let written = tokio::task::spawn_blocking(move || replace_private_file(&path, bytes));
        match written.await.map_err(io::Error::other).flatten() {
            Ok(()) => self.contents = contents,
            Err(error) => tracing::error!(path = ?self.path, %error, "cannot cache the exports"),
        }
    }
}

fn read_contents(path: &Path, cluster_id: ClusterId) -> io::Result<CacheContents> {
    let contents: CacheContents = serde_json::from_slice(&fs::read(path)?)?;
    if contents.cluster_id != cluster_id {
        return Err(io::Error::other(format!("they belong to cluster {}", contents.cluster_id)));
    }
    Ok(contents)
}

/// A takeover needs a manager anyway, and without this state a commit does not rewrite the file.
fn strip_replication_state(volume: &VolumeAssignment) -> VolumeAssignment {
    VolumeAssignment {
        spec: VolumeSpec {
            replicas: Vec::new(),
            intent: None,
            salvage_count: 0,
            salvage_candidates: Vec::new(),
            description: Default::default(),
            ..volume.spec
        },
        membership: Membership::default(),
        queries: Vec::new(),
        ..volume.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exports_of_release_0_1_0_load() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.1.0");
        let cache =
            AssignmentCache::load(&directory, "23f22e70aaafefafb8dd7b45cb5009da".parse().unwrap());
        assert_eq!(cache.list_volumes()[0].exports[0].name, "db");
    }
}

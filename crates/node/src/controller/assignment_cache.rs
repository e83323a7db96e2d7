//! What this node keeps on disk: its exports, so that they listen after a restart without a manager,
//! the markers of its volumes, which expose old metadata, and their clean stops.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use pipevol_api::{Assignments, VolumeAssignment};
use pipevol_files::{encode_checked_json, load_checked_json, replace_private_file, sync_directory};
use pipevol_io::ignore_not_found;
use pipevol_protocol::{
    ClusterId, Encryption, Epoch, Membership, RecordCopy, VolumeId, VolumeSpec,
};
use pipevol_supervision::{AssignmentTracker, VolumeMarkers};
use serde::{Deserialize, Serialize};
use tokio::time::{Duration, Instant, sleep_until};

const FILE_NAME: &str = "exports.json";
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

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

/// No acknowledged write depends on the cache. A damaged file is ignored, and a failed write is repeated.
pub struct AssignmentCache {
    path: PathBuf,
    contents: CacheContents,
    /// The file may have other volumes than `contents`.
    has_outdated_exports: bool,
    /// Present if the last write failed.
    retry_at: Option<Instant>,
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
        Self { path, contents, has_outdated_exports: false, retry_at: None }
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

    /// The file gets it with its next change, so that no client of a handover waits for this disk.
    pub fn set_synced_epoch(&mut self, volume: VolumeId, epoch: Epoch) {
        self.contents.synced_epochs.insert(volume, epoch);
    }

    pub async fn store_clean_stops(
        &mut self,
        records: impl Iterator<Item = (VolumeId, Arc<RecordCopy>)>,
    ) {
        let mut contents = self.contents.clone();
        for (volume, copy) in records {
            contents.synced_epochs.insert(volume, copy.membership.epoch);
            contents.markers.record_clean_stop(volume, copy);
        }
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

    /// Whether a restart would load other exports than the current ones.
    pub fn has_outdated_exports(&self) -> bool {
        self.has_outdated_exports
    }

    /// Completes when a failed write is due for [`Self::write_file`]. Cancel safe.
    pub async fn wait_for_retry(&self) {
        match self.retry_at {
            Some(retry_at) => sleep_until(retry_at).await,
            None => std::future::pending().await,
        }
    }

    pub async fn write_file(&mut self) {
        let (path, bytes) = (self.path.clone(), encode_checked_json(&self.contents));
        let mut is_outdated = self.has_outdated_exports;
        let written = tokio::task::spawn_blocking(move || {
            (replace_cache_file(&path, &bytes, &mut is_outdated), is_outdated)
        });
        let result = written.await.map_err(io::Error::other).and_then(|(result, is_outdated)| {
            self.has_outdated_exports = is_outdated;
            result
        });
        match result {
            Ok(()) => (self.retry_at, self.has_outdated_exports) = (None, false),
            Err(error) => {
                if self.retry_at.replace(Instant::now() + WRITE_RETRY_INTERVAL).is_none() {
                    tracing::error!(path = ?self.path, %error, "cannot cache the exports");
                }
            }
        }
    }

    async fn write_contents(&mut self, contents: CacheContents) {
        if contents != self.contents || self.retry_at.is_some() {
            self.has_outdated_exports |= contents.volumes != self.contents.volumes;
            self.contents = contents;
            self.write_file().await;
        }
    }
}

/// A file with outdated exports would give clients an old size after a restart, so it is deleted if it cannot
/// be replaced. On a full disk, that also frees the space for its successor.
fn replace_cache_file(path: &Path, bytes: &[u8], is_outdated: &mut bool) -> io::Result<()> {
    match replace_private_file(path, bytes) {
        Err(_) if *is_outdated => {
            ignore_not_found(fs::remove_file(path))?;
            sync_directory(&path.with_file_name("."))?;
            *is_outdated = false;
            replace_private_file(path, bytes)
        }
        result => result,
    }
}

fn read_contents(path: &Path, cluster_id: ClusterId) -> io::Result<CacheContents> {
    let contents: CacheContents =
        load_checked_json(&fs::read(path)?, |upgraded| replace_private_file(path, upgraded))?;
    if contents.cluster_id != cluster_id {
        return Err(io::Error::other(format!("they belong to cluster {}", contents.cluster_id)));
    }
    Ok(contents)
}

/// A takeover needs a manager anyway, and without this state a commit does not rewrite the file.
/// The key of an encrypted volume comes from that manager too.
pub fn strip_replication_state(volume: &VolumeAssignment) -> VolumeAssignment {
    VolumeAssignment {
        spec: VolumeSpec {
            replicas: Vec::new(),
            intent: None,
            group_step: None,
            encryption: volume.spec.encryption.map(|_| Encryption::Locked),
            salvage_count: 0,
            salvage_candidates: Vec::new(),
            salvaged_export: None,
            is_clone_deleted: false,
            accepted_loss: None,
            description: Default::default(),
            ..volume.spec
        },
        membership: Membership::default(),
        queries: Vec::new(),
        backup_jobs: Vec::new(),
        ..volume.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exports_of_release_0_1_0_load() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.1.0");
        let directory = tempfile::tempdir().unwrap();
        fs::copy(fixture.join(FILE_NAME), directory.path().join(FILE_NAME)).unwrap();
        let cache = AssignmentCache::load(
            directory.path(),
            "23f22e70aaafefafb8dd7b45cb5009da".parse().unwrap(),
        );
        assert_eq!(cache.list_volumes()[0].exports[0].name, "db");
    }
}

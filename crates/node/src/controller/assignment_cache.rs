//! What this node keeps on disk: its exports, so that they listen after a restart without a manager,
//! and the set versions that it has seen, which expose a rollback of the metadata store.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_api::VolumeAssignment;
use pipevol_files::replace_private_file;
use pipevol_protocol::{ClusterId, Membership, RecordStamp, VolumeId, VolumeSpec};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "exports.json";
/// Beyond this, the versions of volumes that are no longer assigned are dropped.
const MAX_VERSION_COUNT: usize = 1024;

#[derive(PartialEq, Serialize, Deserialize)]
struct CacheContents {
    cluster_id: ClusterId,
    volumes: Vec<VolumeAssignment>,
    #[serde(default)]
    stamps: BTreeMap<VolumeId, RecordStamp>,
}

/// The managers hold the same data, so a failure to read or write the cache is only logged.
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
            CacheContents { cluster_id, volumes: Vec::new(), stamps: BTreeMap::new() }
        });
        Self { path, contents }
    }

    /// The attached volumes, without their replication state.
    pub fn list_volumes(&self) -> &[VolumeAssignment] {
        &self.contents.volumes
    }

    pub fn get_known_stamp(&self, volume: VolumeId) -> RecordStamp {
        self.contents.stamps.get(&volume).copied().unwrap_or_default()
    }

    pub async fn store_volumes(&mut self, volumes: &[VolumeAssignment]) {
        let attached = volumes.iter().filter(|volume| !volume.exports.is_empty());
        let mut contents = CacheContents {
            cluster_id: self.contents.cluster_id,
            volumes: attached.map(strip_replication_state).collect(),
            stamps: volumes
                .iter()
                .map(|volume| (volume.spec.id, self.select_newer_version(volume)))
                .collect(),
        };
        // Old metadata can assign a volume to this node again.
        for (volume, version) in &self.contents.stamps {
            if contents.stamps.len() < MAX_VERSION_COUNT && *version > RecordStamp::default() {
                contents.stamps.entry(*volume).or_insert(*version);
            }
        }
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

    fn select_newer_version(&self, volume: &VolumeAssignment) -> RecordStamp {
        self.get_known_stamp(volume.spec.id).max(volume.membership.get_stamp())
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
            has_report_timeout_elapsed: false,
            intent: None,
            salvage_count: 0,
            description: Default::default(),
            ..volume.spec
        },
        membership: Membership::default(),
        queries: Vec::new(),
        ..volume.clone()
    }
}

//! One disk's directory: its lock, its identity and its stores.
//!
//! ```text
//! identity.0, identity.1   magic (8) | version (4) | cluster id (16) | disk id (16) | XXH3-64 (8)
//! markers.json
//! volumes/<volume id>/<shard>/
//! ```
//!
//! Integers are little-endian. Every replica on the disk is named by its id, so the identity is
//! stored twice, and either copy repairs the other.
//!
//! The version covers the whole disk. A release takes journal frames of a later store format for torn ones, and
//! overwrites them, so the version must rise with the store format.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, BufMut};
use pipevol_api::{DiskEngineName, ReplicaConfig};
use pipevol_files::{DirectoryHandle, create_private_directory};
use pipevol_io::{Disk, DiskEngine, DiskOptions, ignore_not_found};
use pipevol_protocol::{
    Checksum, ClusterId, DiskId, MAX_SHARD_COUNT, ShardIndex, ShardKey, VolumeId,
};
use rustix::fs::OFlags;

use super::descriptor_budget::get_cached_file_limit;
use super::marker_file::MarkerFile;
use super::witness_directory::WitnessDirectory;
use super::witness_root::WitnessRoot;
use crate::directory::try_lock_file;

const IDENTITY_FILE_NAMES: [&str; 2] = ["identity.0", "identity.1"];
const IDENTITY_MAGIC: [u8; 8] = *b"PVOLDISK";
/// The version that is written. Disks of version 1 have store formats up to 6.
const IDENTITY_VERSION: u32 = 2;
const _: () = assert!(pipevol_store::FORMAT_VERSION == 7, "raise IDENTITY_VERSION too");
const VOLUMES_DIRECTORY_NAME: &str = "volumes";

#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is locked: another process is using it, or data_dirs lists it twice")]
    Locked,
    #[error("it holds disk {0}, and a copy of that disk is already in use on this host")]
    DuplicateDisk(DiskId),
    #[error("it belongs to cluster {found}, and this node to cluster {expected}")]
    ForeignCluster { found: ClusterId, expected: ClusterId },
    #[error("its format version {0} is not supported by this release")]
    UnknownFormat(u32),
    #[error(
        "it holds volumes, but both identity files are missing or damaged; restore one of them. Keep \
         the directory until every volume is healthy, because it may hold the only current copies"
    )]
    IdentityLost,
    #[error("its parent directory does not exist; check the path and the mount")]
    ParentMissing,
    #[error("it holds other files; use an empty directory")]
    NotEmpty,
    #[error("it is inside the data directory {0:?}")]
    Nested(PathBuf),
}

impl DataDirectoryError {
    pub(super) fn is_disk_failure(&self) -> bool {
        matches!(self, Self::Io(_) | Self::IdentityLost)
    }
}

pub(super) struct DataDirectory {
    pub id: DiskId,
    cluster: ClusterId,
    /// Another disk may be mounted there by now, so file operations use `handle`.
    pub path: PathBuf,
    /// It is locked.
    pub handle: Arc<DirectoryHandle>,
    pub disk: Arc<Disk>,
    pub witnesses: WitnessDirectory,
    pub markers: MarkerFile,
}

impl DataDirectory {
    pub fn open(
        path: &Path,
        config: &ReplicaConfig,
        witness_root: &WitnessRoot,
    ) -> Result<Self, DataDirectoryError> {
        let path = std::path::absolute(path)?;
        create_private_directory(&path)?;
        let handle = Arc::new(DirectoryHandle::open(&path)?);
        if !try_lock_file(handle.as_file())? {
            return Err(DataDirectoryError::Locked);
        }
        let id = load_or_create_identity(&handle, config.cluster.id)?;
        let witness_handle =
            witness_root.lock_directory(id, &path)?.ok_or(DataDirectoryError::DuplicateDisk(id))?;
        let disk = Disk::open(
            handle.create_directory(VOLUMES_DIRECTORY_NAME)?,
            build_disk_options(config),
        )?;
        let (engine, direct_io) = (disk.get_engine(), disk.uses_direct_io());
        tracing::info!(disk = %id, ?path, ?engine, direct_io, "opened a disk");
        let markers = MarkerFile::load(handle.clone(), id);
        // The previous process's writes from the ring have ended, because the disk is open.
        let witnesses =
            WitnessDirectory::open(witness_root.clone(), witness_handle, id, config.staging_bytes);
        Ok(Self { id, cluster: config.cluster.id, path, handle, disk, witnesses, markers })
    }

    /// Accepts a data directory, an empty directory, and a new one whose parent exists.
    pub fn validate_added_path(path: &Path) -> Result<(), DataDirectoryError> {
        let Some(entries) = ignore_not_found(fs::read_dir(path))? else {
            return path
                .parent()
                .is_some_and(Path::is_dir)
                .then_some(())
                .ok_or(DataDirectoryError::ParentMissing);
        };
        let has_identity = IDENTITY_FILE_NAMES.iter().any(|name| path.join(name).exists());
        let is_empty = entries.flatten().all(|entry| entry.file_name() == "lost+found");
        (has_identity || is_empty).then_some(()).ok_or(DataDirectoryError::NotEmpty)
    }

    /// The id of the disk at `path`, if an identity file is readable. Changes nothing. Blocks.
    pub fn read_disk_id(path: &Path) -> Option<DiskId> {
        let read_copy = |name| decode_identity(&fs::read(path.join(name)).ok()?).ok()?;
        IDENTITY_FILE_NAMES.into_iter().find_map(read_copy).map(|(_, id)| id)
    }

    /// Gives `NotFound` if `path` no longer leads to the directory that was opened. Blocks.
    pub fn check_presence(&self) -> io::Result<()> {
        self.handle.check_presence().and_then(|()| self.disk.check_presence())
    }

    /// Rewrites each identity file that is missing or damaged, without which the disk would not open again. Blocks.
    pub fn restore_identity(&self) -> io::Result<()> {
        restore_identity_files(&self.handle, (self.cluster, self.id))
    }

    /// Blocks. An unreadable directory counts as empty, since its stores would not open.
    pub fn list_stores(&self, volume: VolumeId) -> Vec<ShardKey> {
        let path = Path::new(VOLUMES_DIRECTORY_NAME).join(volume.to_string());
        let names = self.handle.list_directory(path).unwrap_or_default();
        let shards = names.iter().filter_map(|name| name.to_str()?.parse().ok());
        shards
            .filter(|shard| *shard < MAX_SHARD_COUNT)
            .map(|shard| ShardKey { volume, shard: ShardIndex(shard) })
            .collect()
    }
}

fn build_disk_options(config: &ReplicaConfig) -> DiskOptions {
    DiskOptions {
        engine: config.disk_engine.map(|name| match name {
            DiskEngineName::Inline => DiskEngine::Inline,
            DiskEngineName::IoUring => DiskEngine::IoUring,
            DiskEngineName::Threads => DiskEngine::Threads,
        }),
        uses_direct_io: config.direct_io,
        uses_journal: config.journal,
        max_open_files: get_cached_file_limit(config.data_dirs.len()),
        allows_fault_injection: config.fault_injection,
    }
}

fn load_or_create_identity(
    directory: &DirectoryHandle,
    expected: ClusterId,
) -> Result<DiskId, DataDirectoryError> {
    let contents = IDENTITY_FILE_NAMES.map(|name| directory.read_file(name).unwrap_or_default());
    let copies = [decode_identity(&contents[0])?, decode_identity(&contents[1])?];
    let identity = match copies[0].or(copies[1]) {
        Some((found, _)) if found != expected => {
            return Err(DataDirectoryError::ForeignCluster { found, expected });
        }
        Some(identity) => identity,
        None if has_volumes(directory)? => return Err(DataDirectoryError::IdentityLost),
        None => (expected, DiskId(rand::random())),
    };
    let encoded = encode_identity(IDENTITY_VERSION, identity);
    for (name, copy) in IDENTITY_FILE_NAMES.into_iter().zip(copies) {
        if copy != Some(identity) {
            directory.replace_file(name, &encoded)?;
        }
    }
    for ((name, copy), bytes) in IDENTITY_FILE_NAMES.into_iter().zip(copies).zip(contents) {
        if copy == Some(identity) {
            upgrade_identity_file(directory, name, &bytes, &encoded)?;
        }
    }
    // An earlier process may have been killed before it synced the names.
    directory.sync_directory(".")?;
    Ok(identity.1)
}

/// Writes in place, because a full disk has to open. The other copy is intact meanwhile.
fn upgrade_identity_file(
    directory: &DirectoryHandle,
    name: &str,
    stored: &[u8],
    encoded: &[u8],
) -> io::Result<()> {
    let file = directory.open_file(name, OFlags::WRONLY)?;
    if stored != encoded {
        file.write_all_at(encoded, 0)?;
    }
    // An earlier process may have been killed between this write and its sync.
    file.sync_data()
}

/// A directory without volumes may be in the middle of a deliberate wipe, and opens without its identity.
fn restore_identity_files(
    directory: &DirectoryHandle,
    identity: (ClusterId, DiskId),
) -> io::Result<()> {
    for name in IDENTITY_FILE_NAMES {
        let bytes = directory.read_file(name).unwrap_or_default();
        if matches!(decode_identity(&bytes), Ok(None)) && has_volumes(directory)? {
            directory.replace_file(name, &encode_identity(IDENTITY_VERSION, identity))?;
            tracing::warn!(disk = %identity.1, name, "restored a missing or damaged identity file");
        }
    }
    Ok(())
}

fn has_volumes(directory: &DirectoryHandle) -> io::Result<bool> {
    let names = ignore_not_found(directory.list_directory(VOLUMES_DIRECTORY_NAME))?;
    Ok(names.is_some_and(|names| !names.is_empty()))
}

fn encode_identity(version: u32, (cluster, disk): (ClusterId, DiskId)) -> Vec<u8> {
    let mut bytes = IDENTITY_MAGIC.to_vec();
    bytes.put_u32_le(version);
    bytes.put_u128_le(cluster.0);
    bytes.put_u128_le(disk.0);
    bytes.put_u64_le(Checksum::compute(&bytes).0);
    bytes
}

/// Returns `None` if `bytes` are damaged.
fn decode_identity(bytes: &[u8]) -> Result<Option<(ClusterId, DiskId)>, DataDirectoryError> {
    let fields = bytes
        .split_last_chunk()
        .filter(|(body, checksum)| Checksum::compute(body).0 == u64::from_le_bytes(**checksum))
        .and_then(|(body, _)| body.strip_prefix(&IDENTITY_MAGIC));
    let mut fields = fields.unwrap_or_default();
    match (fields.try_get_u32_le(), fields.try_get_u128_le(), fields.try_get_u128_le()) {
        (Ok(1..=IDENTITY_VERSION), Ok(cluster), Ok(disk)) => {
            Ok(Some((ClusterId(cluster), DiskId(disk))))
        }
        (Ok(1..=IDENTITY_VERSION) | Err(_), ..) => Ok(None),
        (Ok(version), ..) => Err(DataDirectoryError::UnknownFormat(version)),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    fn load_identity(path: &Path) -> Result<DiskId, DataDirectoryError> {
        load_or_create_identity(&DirectoryHandle::open(path)?, CLUSTER)
    }

    #[test]
    fn any_flipped_bit_or_truncation_is_damage() {
        let encoded = encode_identity(IDENTITY_VERSION, (CLUSTER, DiskId(9)));
        assert_eq!(decode_identity(&encoded).unwrap(), Some((CLUSTER, DiskId(9))));
        for bit in 0..encoded.len() * 8 {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_identity(&damaged).unwrap(), None);
            assert_eq!(decode_identity(&encoded[..bit / 8]).unwrap(), None);
        }
    }

    #[test]
    fn unknown_version_is_refused_by_number() {
        let error = decode_identity(&encode_identity(3, (CLUSTER, DiskId(9)))).unwrap_err();
        assert!(matches!(error, DataDirectoryError::UnknownFormat(3)));
    }

    #[test]
    fn version_1_is_upgraded_without_a_new_file() {
        let directory = tempfile::tempdir().unwrap();
        let paths = IDENTITY_FILE_NAMES.map(|name| directory.path().join(name));
        let identity = (CLUSTER, DiskId(9));
        // The second case is an interrupted upgrade.
        for versions in [[1, 1], [2, 1]] {
            let inodes = [0, 1].map(|index| {
                fs::write(&paths[index], encode_identity(versions[index], identity)).unwrap();
                paths[index].metadata().unwrap().ino()
            });
            assert_eq!(load_identity(directory.path()).unwrap(), DiskId(9));
            for (path, inode) in paths.iter().zip(inodes) {
                assert_eq!(fs::read(path).unwrap(), encode_identity(2, identity));
                assert_eq!(path.metadata().unwrap().ino(), inode);
            }
        }
    }

    #[test]
    fn either_copy_repairs_the_other() {
        let directory = tempfile::tempdir().unwrap();
        let id = load_identity(directory.path()).unwrap();
        for name in IDENTITY_FILE_NAMES.repeat(2) {
            fs::write(directory.path().join(name), b"damaged").unwrap();
            assert_eq!(load_identity(directory.path()).unwrap(), id);
        }
    }

    #[test]
    fn open_disk_restores_its_deleted_identity() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let id = load_identity(path).unwrap();
        fs::create_dir_all(path.join("volumes/1")).unwrap();
        IDENTITY_FILE_NAMES.iter().for_each(|name| fs::remove_file(path.join(name)).unwrap());
        restore_identity_files(&DirectoryHandle::open(path).unwrap(), (CLUSTER, id)).unwrap();
        assert_eq!(load_identity(path).unwrap(), id);
    }

    #[test]
    fn lost_identity_is_replaced_only_on_an_empty_disk() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let id = load_identity(path).unwrap();
        IDENTITY_FILE_NAMES.iter().for_each(|name| fs::remove_file(path.join(name)).unwrap());
        fs::create_dir_all(path.join("volumes/1")).unwrap();
        let error = load_identity(path).unwrap_err();
        assert!(matches!(error, DataDirectoryError::IdentityLost));
        fs::remove_dir(path.join("volumes/1")).unwrap();
        assert_ne!(load_identity(path).unwrap(), id);
    }

    #[test]
    fn fuzzed_identity_with_a_valid_checksum_is_refused_or_round_trips() {
        pipevol_fuzz::run_cases(5000, "Decoded Damaged UnknownFormat", |case| {
            let mut body = encode_identity(IDENTITY_VERSION, (CLUSTER, DiskId(9)));
            let body_bytes = body.len() - size_of::<Checksum>();
            body.truncate(body_bytes);
            case.mutate_bytes(&mut body);
            match decode_identity(&[&body[..], &Checksum::compute(&body).0.to_le_bytes()].concat())
            {
                Ok(Some(identity)) => {
                    let mut encodings =
                        (1..=IDENTITY_VERSION).map(|version| encode_identity(version, identity));
                    assert!(encodings.any(|encoded| body.starts_with(&encoded[..body_bytes])));
                    case.record_outcome("Decoded");
                }
                Ok(None) => case.record_outcome("Damaged"),
                Err(error) => case.record_outcome(error),
            }
        });
    }
}

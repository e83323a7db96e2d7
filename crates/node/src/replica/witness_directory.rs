//! One disk's files in `witness_dir`: its staging ring and the witnesses of its stores.
//!
//! A mapping keeps working after another program has deleted its file, as logind does at a logout, but no
//! later process would find it. [`WitnessDirectory::restore_files`] moves the contents to new files.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};

use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_io::lock_mutex;
use pipevol_protocol::{DiskId, ShardKey, VolumeId};
use pipevol_replication::Witness;
use pipevol_store::staging::StagingRing;

use super::staging_file::{STAGING_FILE_NAME, StagingFile};
use super::witness::WitnessFile;
use super::witness_root::WitnessRoot;

/// Only its store's task and the periodic check of its file take the lock.
pub(super) type SharedWitness = Arc<Mutex<WitnessFile>>;

/// Dropping it deletes the ring's file, unless that has entries.
pub(super) struct WitnessDirectory {
    /// Without it, writes are acknowledged from the device.
    pub staging_ring: Option<StagingRing>,
    root: WitnessRoot,
    disk: DiskId,
    files: Mutex<MappedFiles>,
}

struct MappedFiles {
    /// It is locked.
    directory: DirectoryHandle,
    staging: Option<StagingFile>,
    witnesses: BTreeMap<ShardKey, Weak<Mutex<WitnessFile>>>,
}

impl WitnessDirectory {
    /// `directory` is the result of [`WitnessRoot::lock_directory`].
    pub fn open(
        root: WitnessRoot,
        directory: DirectoryHandle,
        disk: DiskId,
        staging_bytes: u64,
    ) -> Self {
        let staging = StagingFile::open(&directory, disk, staging_bytes).inspect_err(|error| {
            tracing::warn!(path = ?directory.get_path(), %error, "cannot create the staging ring")
        });
        let files = MappedFiles { directory, staging: staging.ok(), witnesses: BTreeMap::new() };
        let staging_ring = files.staging.as_ref().map(|staging| staging.ring.clone());
        Self { staging_ring, root, disk, files: files.into() }
    }

    pub fn lacks_staging_ring(&self) -> bool {
        self.staging_ring.as_ref().is_none_or(StagingRing::is_suspended)
    }

    /// Returns `None` if the store has to run without a witness, as when tmpfs is full.
    pub fn open_witness(&self, key: ShardKey) -> io::Result<Option<SharedWitness>> {
        let mut files = lock_mutex(&self.files);
        match open_witness_file(&files.directory, key) {
            Ok(witness) => {
                let witness = Arc::new(Mutex::new(witness));
                files.witnesses.insert(key, Arc::downgrade(&witness));
                Ok(Some(witness))
            }
            Err(error) => {
                let path = files.directory.get_path().join(format_witness_name(key));
                tracing::warn!(?path, %error, "no witness: a crash will count as a power loss");
                files.directory.remove_file(format_witness_name(key)).map(|()| None)
            }
        }
    }

    /// The stores of `volume` must be closed.
    pub fn delete_volume(&self, volume: VolumeId) -> io::Result<()> {
        let mut files = lock_mutex(&self.files);
        files.witnesses.retain(|key, _| key.volume != volume);
        files.directory.remove_tree(volume.to_string())?;
        self.staging_ring.iter().for_each(|ring| ring.remove_volume(volume));
        Ok(())
    }

    /// Replaces each mapped file that a later process would not find. The ring takes no entry while its file
    /// cannot be replaced.
    pub fn restore_files(&self, data_directory: &Path) -> io::Result<()> {
        let MappedFiles { directory, staging, witnesses } = &mut *lock_mutex(&self.files);
        if directory.check_presence().is_err() {
            self.staging_ring.iter().for_each(StagingRing::suspend_staging);
            *directory = (self.root.lock_directory(self.disk, data_directory)?)
                .ok_or_else(|| io::Error::other("a copy of the disk is in use on this host"))?;
        }
        let staging_result = match staging {
            Some(staging)
                if staging.ring.is_suspended()
                    || !has_inode(directory, STAGING_FILE_NAME, staging.inode) =>
            {
                staging.replace_file(directory).inspect(|()| {
                    tracing::warn!(path = ?directory.get_path(), "restored a deleted staging ring");
                })
            }
            _ => Ok(()),
        };
        for (key, witness) in witnesses {
            witness
                .upgrade()
                .map_or(Ok(()), |witness| restore_witness(directory, *key, &witness))?;
        }
        staging_result
    }
}

impl Drop for WitnessDirectory {
    fn drop(&mut self) {
        if self.staging_ring.as_ref().is_some_and(StagingRing::is_empty) {
            let _ = lock_mutex(&self.files).directory.remove_file(STAGING_FILE_NAME);
        }
    }
}

fn format_witness_name(key: ShardKey) -> String {
    format!("{}/{}", key.volume, key.shard)
}

fn has_inode(directory: &DirectoryHandle, name: &str, expected: InodeId) -> bool {
    directory.stat_file(name).is_ok_and(|status| InodeId::from(status) == expected)
}

fn open_witness_file(directory: &DirectoryHandle, key: ShardKey) -> io::Result<WitnessFile> {
    directory.create_directory(key.volume.to_string())?;
    WitnessFile::open(directory, format_witness_name(key))
}

fn restore_witness(
    directory: &DirectoryHandle,
    key: ShardKey,
    witness: &SharedWitness,
) -> io::Result<()> {
    let (name, inode) = (format_witness_name(key), lock_mutex(witness).inode);
    if has_inode(directory, &name, inode) {
        return Ok(());
    }
    directory.remove_file(&name)?;
    let mut replacement = open_witness_file(directory, key)?;
    tracing::warn!(path = ?directory.get_path().join(name), "restoring a deleted witness");
    let mut current = lock_mutex(witness);
    replacement.copy_record(&current);
    // The previous file may only have been moved, and must not return with an outdated position.
    std::mem::replace(&mut *current, replacement).store_witness(Witness::default());
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use pipevol_protocol::ShardIndex;

    use super::super::witness::tests::WITNESS;
    use super::*;

    const KEY: ShardKey = ShardKey { volume: VolumeId(1), shard: ShardIndex(2) };

    fn open_root(parent: &Path) -> WitnessRoot {
        let root = WitnessRoot::new(Some(parent.join("root")));
        root.remove_orphans().unwrap();
        root
    }

    fn open_directory(parent: &Path, data_directory: &Path) -> WitnessDirectory {
        let root = open_root(parent);
        let directory = root.lock_directory(DiskId(5), data_directory).unwrap().unwrap();
        WitnessDirectory::open(root, directory, DiskId(5), 8 << 20)
    }

    fn load_witness(parent: &Path) -> Witness {
        lock_mutex(&open_directory(parent, parent).open_witness(KEY).unwrap().unwrap())
            .load_witness()
    }

    fn store_witness(directory: &WitnessDirectory, witness: Witness) {
        lock_mutex(&directory.open_witness(KEY).unwrap().unwrap()).store_witness(witness);
    }

    #[test]
    fn last_position_survives_until_the_volume_is_deleted() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let parent = directory.path();
        assert_eq!(load_witness(parent), Witness::default());
        for position in [WITNESS, Witness { held: None, ..WITNESS }, Witness::default(), WITNESS] {
            store_witness(&open_directory(parent, parent), position);
            assert_eq!(load_witness(parent), position);
        }
        open_directory(parent, parent).delete_volume(KEY.volume).unwrap();
        assert_eq!(load_witness(parent), Witness::default());
    }

    #[test]
    fn restored_witness_keeps_its_mount_instance() {
        for (mount_instance, expected) in [(1, WITNESS), (2, Witness { held: None, ..WITNESS })] {
            let parent = tempfile::tempdir_in("/dev/shm").unwrap();
            let directory = open_directory(parent.path(), parent.path());
            let witness = directory.open_witness(KEY).unwrap().unwrap();
            lock_mutex(&witness).set_mount_instance(NonZeroU64::new(1));
            lock_mutex(&witness).store_witness(WITNESS);
            std::fs::remove_dir_all(parent.path().join("root")).unwrap();
            directory.restore_files(parent.path()).unwrap();
            drop(witness);

            let reopened = directory.open_witness(KEY).unwrap().unwrap();
            lock_mutex(&reopened).set_mount_instance(NonZeroU64::new(mount_instance));
            assert_eq!(lock_mutex(&reopened).load_witness(), expected);
        }
    }

    #[test]
    fn witnesses_of_a_deleted_data_directory_are_removed_unless_they_are_locked() {
        for (is_locked, expected) in [(true, WITNESS), (false, Witness::default())] {
            let parent = tempfile::tempdir_in("/dev/shm").unwrap();
            let data_directory = parent.path().join("absent");
            let directory = open_directory(parent.path(), &data_directory);
            store_witness(&directory, WITNESS);
            let lock = is_locked.then_some(directory);
            open_root(parent.path());
            drop(lock);
            std::fs::create_dir(data_directory).unwrap();
            assert_eq!(load_witness(parent.path()), expected);
        }
    }
}

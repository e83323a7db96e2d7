//! One disk's files in `witness_dir`: its staging ring and the witnesses of its stores.
//!
//! A mapping keeps working after another program has deleted its file, as logind does at a logout, but no
//! later process would find it. [`WitnessDirectory::restore_files`] moves the contents to new files.
//!
//! The ring only saves time, while a store without its witness loses unflushed writes in a crash. So on a
//! full tmpfs the ring gives its space to the witnesses.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_io::lock_mutex;
use pipevol_protocol::{DiskId, ShardKey, VolumeId};
use pipevol_replication::Witness;
use pipevol_store::staging::{RingSizer, StagingRing};

use super::staging_file::{MIN_STAGING_BYTES, STAGING_FILE_NAME, StagingFile, get_size_bytes};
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
    min_staging_bytes: u64,
    /// A store's witness has no file that a later process would find.
    lacks_witness: AtomicBool,
    files: Mutex<MappedFiles>,
}

struct MappedFiles {
    /// It is locked.
    directory: DirectoryHandle,
    staging: Option<StagingFile>,
    sizer: RingSizer,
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
        let staging = StagingFile::open(&directory, disk).inspect_err(|error| {
            tracing::warn!(path = ?directory.get_path(), %error, "cannot open the staging ring")
        });
        let (staging, sizer) = (staging.ok(), RingSizer::new(Instant::now()));
        let witnesses = Self {
            staging_ring: staging.as_ref().map(|staging| staging.ring.clone()),
            root,
            disk,
            min_staging_bytes: staging_bytes.max(MIN_STAGING_BYTES),
            lacks_witness: false.into(),
            files: MappedFiles { directory, staging, sizer, witnesses: BTreeMap::new() }.into(),
        };
        while witnesses.resize_ring(0) {}
        witnesses
    }

    pub fn lacks_staging_ring(&self) -> bool {
        (self.staging_ring.as_ref())
            .is_none_or(|ring| ring.is_suspended() || get_size_bytes(ring) < MIN_STAGING_BYTES)
    }

    pub fn lacks_witness(&self) -> bool {
        self.lacks_witness.load(Relaxed)
    }

    /// Moves the ring's size toward that for its load, up to `max_bytes`. Returns whether another call would continue.
    pub fn resize_ring(&self, max_bytes: u64) -> bool {
        let MappedFiles { staging, sizer, .. } = &mut *lock_mutex(&self.files);
        let Some(staging) = staging.as_mut().filter(|staging| !staging.ring.is_suspended()) else {
            return false;
        };
        let load_bytes = sizer.compute_size_bytes(Instant::now(), staging.ring.get_staged_bytes());
        let result = staging.resize_file(load_bytes.min(max_bytes).max(self.min_staging_bytes));
        result
            .inspect_err(|error| tracing::debug!(%error, "cannot resize the staging ring"))
            .is_ok_and(|continues| continues)
    }

    /// Without space for its file, the witness is anonymous until [`Self::restore_files`] finds some.
    pub fn open_witness(&self, key: ShardKey) -> io::Result<SharedWitness> {
        let mut files = lock_mutex(&self.files);
        let witness = files.open_witness_file(key).or_else(|error| {
            let path = files.directory.get_path().join(format_witness_name(key));
            tracing::warn!(?path, %error, "no witness: a crash will count as a power loss");
            files.directory.remove_file(format_witness_name(key))?;
            self.lacks_witness.store(true, Relaxed);
            WitnessFile::create_anonymous()
        })?;
        let witness = Arc::new(Mutex::new(witness));
        files.witnesses.insert(key, Arc::downgrade(&witness));
        Ok(witness)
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
        let files = &mut *lock_mutex(&self.files);
        let MappedFiles { directory, staging, .. } = files;
        if directory.check_presence().is_err() {
            self.staging_ring.iter().for_each(StagingRing::suspend_staging);
            self.lacks_witness.store(true, Relaxed);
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
        let witness_result = files.witnesses.clone().into_iter().try_for_each(|(key, witness)| {
            witness.upgrade().map_or(Ok(()), |witness| files.restore_witness(key, &witness))
        });
        self.lacks_witness.store(witness_result.is_err(), Relaxed);
        witness_result.and(staging_result)
    }
}

impl MappedFiles {
    fn open_witness_file(&mut self, key: ShardKey) -> io::Result<WitnessFile> {
        self.directory.create_directory(key.volume.to_string())?;
        let name = format_witness_name(key);
        loop {
            match (WitnessFile::open(&self.directory, &name), &mut self.staging) {
                // Without the file, the tmpfs lacks inodes, of which the ring frees none.
                (Err(error), Some(staging))
                    if error.kind() == io::ErrorKind::StorageFull
                        && self.directory.stat_file(&name).is_ok() =>
                {
                    staging.release_chunk()?.then_some(()).ok_or(error)?;
                }
                (result, _) => return result,
            }
        }
    }

    fn restore_witness(&mut self, key: ShardKey, witness: &SharedWitness) -> io::Result<()> {
        let (name, inode) = (format_witness_name(key), lock_mutex(witness).inode);
        if inode.is_some_and(|inode| has_inode(&self.directory, &name, inode)) {
            return Ok(());
        }
        self.directory.remove_file(&name)?;
        let mut replacement = self.open_witness_file(key)?;
        tracing::warn!(path = ?self.directory.get_path().join(name), "restoring a missing witness");
        let mut current = lock_mutex(witness);
        replacement.copy_record(&current);
        // The previous file may only have been moved, and must not return with an outdated position.
        std::mem::replace(&mut *current, replacement).store_witness(Witness::default());
        Ok(())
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
        lock_mutex(&open_directory(parent, parent).open_witness(KEY).unwrap()).load_witness()
    }

    fn store_witness(directory: &WitnessDirectory, witness: Witness) {
        lock_mutex(&directory.open_witness(KEY).unwrap()).store_witness(witness);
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
            let witness = directory.open_witness(KEY).unwrap();
            lock_mutex(&witness).set_mount_instance(NonZeroU64::new(1));
            lock_mutex(&witness).store_witness(WITNESS);
            std::fs::remove_dir_all(parent.path().join("root")).unwrap();
            directory.restore_files(parent.path()).unwrap();
            drop(witness);

            let reopened = directory.open_witness(KEY).unwrap();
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

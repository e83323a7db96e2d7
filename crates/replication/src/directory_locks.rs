//! Gives each store directory one writer: its own store, the source that clones into it, or its
//! deletion.
//!
//! The controllers cannot ensure this. A replica that was evicted from the source may still execute
//! its `Clone` when the manager places a replica of the finished clone on the same disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use pipevol_protocol::{MAX_SHARD_COUNT, ShardIndex, ShardKey, VolumeId};

/// One for each disk, shared by its [`crate::ReplicaShard`]s.
#[derive(Clone, Default)]
pub struct DirectoryLocks(Arc<Mutex<BTreeMap<ShardKey, Weak<VolumeId>>>>);

/// Names the writer. A directory is free once every lock on it is dropped.
pub type DirectoryLock = Arc<VolumeId>;

impl DirectoryLocks {
    /// Locks every directory of `volume`, whose own stores the caller stops. Returns `None` while a
    /// source clones into one: removing its files would fail the source's store.
    pub fn try_lock_for_deletion(&self, volume: VolumeId) -> Option<Vec<DirectoryLock>> {
        let keys = (0..MAX_SHARD_COUNT).map(|index| ShardKey { volume, shard: ShardIndex(index) });
        keys.map(|key| self.try_lock(key, volume)).collect()
    }

    /// Returns `None` if a volume other than `writer` has locked `directory`.
    pub(crate) fn try_lock(&self, directory: ShardKey, writer: VolumeId) -> Option<DirectoryLock> {
        let mut locks = self.0.lock().expect("no code panics under this mutex");
        if let Some(lock) = locks.get(&directory).and_then(Weak::upgrade) {
            return (*lock == writer).then_some(lock);
        }
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = Arc::new(writer);
        locks.insert(directory, Arc::downgrade(&lock));
        Some(lock)
    }
}

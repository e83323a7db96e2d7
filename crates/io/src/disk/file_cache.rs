//! Bounds the open files of one disk.
//!
//! Each store indexes its own entries, so a hit takes no lock that event loops share. Eviction uses
//! the second-chance algorithm.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use super::file::OpenFile;
use crate::lock_mutex;

#[derive(Clone)]
pub(super) struct CachedFile(Arc<Mutex<Option<Arc<OpenFile>>>>);

impl CachedFile {
    /// Returns `None` once the file has been evicted.
    pub fn get_file(&self) -> Option<Arc<OpenFile>> {
        let file = lock_mutex(&self.0).clone()?;
        file.is_referenced.store(true, Ordering::Relaxed);
        Some(file)
    }
}

pub(super) struct FileCache {
    files: Mutex<VecDeque<CachedFile>>,
    max_file_count: AtomicUsize,
}

impl FileCache {
    pub fn new(max_file_count: usize) -> Self {
        Self { files: Mutex::default(), max_file_count: max_file_count.into() }
    }

    pub fn set_max_file_count(&self, file_count: usize) {
        self.max_file_count.store(file_count, Ordering::Relaxed);
    }

    /// Exceeds the limit only by files that are in use or dirty. Once a dirty file is closed, the
    /// kernel may forget its writeback error, and the next sync would succeed.
    pub fn insert_file(&self, file: Arc<OpenFile>) -> CachedFile {
        // These close after the lock has been released.
        let mut evicted = Vec::new();
        let mut files = lock_mutex(&self.files);
        for _ in 0..2 * files.len() {
            let is_full = files.len() >= self.max_file_count.load(Ordering::Relaxed);
            let Some(candidate) = files.pop_front_if(|_| is_full) else { break };
            let file = lock_mutex(&candidate.0).take_if(|file| {
                let was_referenced = file.is_referenced.swap(false, Ordering::Relaxed);
                !was_referenced && Arc::get_mut(file).is_some_and(|file| !file.is_dirty())
            });
            match file {
                Some(file) => evicted.push(file),
                None => files.push_back(candidate),
            }
        }
        let cached = CachedFile(Arc::new(Mutex::new(Some(file))));
        files.push_back(cached.clone());
        cached
    }

    /// Each file closes once it is no longer in use.
    pub fn remove_files(&self, removed: impl IntoIterator<Item = CachedFile>) {
        let take_file = |cached: CachedFile| lock_mutex(&cached.0).take();
        if removed.into_iter().filter_map(take_file).count() > 0 {
            lock_mutex(&self.files).retain(|cached| lock_mutex(&cached.0).is_some());
        }
    }
}

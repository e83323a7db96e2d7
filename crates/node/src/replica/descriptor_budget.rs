//! Divides the process's file descriptors. One half is for the disks' file caches and for channels, and the
//! other for links and for the files that a store opens briefly.

use pipevol_api::StoreLimit;

use crate::descriptor_limit::{get_channel_limit, get_descriptor_limit};

/// For all disks together.
const MAX_CACHED_FILE_COUNT: u64 = 1 << 16;
/// For event loops, listeners, locks and connections to managers.
const BASE_DESCRIPTOR_COUNT: u64 = 64;
/// Two links during a takeover, a directory and an uncached file.
const DESCRIPTORS_PER_STORE: u64 = 4;

/// The size of each disk's file cache.
pub(super) fn get_cached_file_limit(disk_count: usize) -> usize {
    let file_count = get_descriptor_limit() / 2 - get_channel_limit();
    MAX_CACHED_FILE_COUNT.min(file_count) as usize / disk_count.max(1)
}

/// The manager places no replica beyond this limit.
pub(super) fn get_store_limit() -> StoreLimit {
    let max_descriptor_count = get_descriptor_limit();
    let spare_count = (max_descriptor_count / 2).saturating_sub(BASE_DESCRIPTOR_COUNT);
    StoreLimit { max_store_count: spare_count / DESCRIPTORS_PER_STORE, max_descriptor_count }
}

//! The default size of the buffers with which a node rides out slow disks.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const MEMORY_DIVISOR: u64 = 16;
pub const MIN_INDEX_CACHE_BYTES: u64 = 1 << 30;
/// The run descriptors of aged data take a 20,000th of its size. They then fit beside the memtables, which
/// may take half of the cache.
const DATA_BYTES_PER_CACHE_BYTE: u64 = 8192;

/// The default size of a replica node's index cache, for disks of `capacity_bytes` in total.
pub fn compute_index_cache_bytes(capacity_bytes: u64, buffer_share_bytes: u64) -> u64 {
    (capacity_bytes / DATA_BYTES_PER_CACHE_BYTE).min(buffer_share_bytes).max(MIN_INDEX_CACHE_BYTES)
}

/// A fixed fraction of the host's memory, or of the limit of this process's cgroup if that is lower.
pub fn compute_buffer_share_bytes() -> u64 {
    let Ok(mut system) = System::new() else { return 0 };
    let pid = Pid::from_u32(std::process::id());
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[pid]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    limits.map_or(system.total_memory(), |limits| limits.total_memory) / MEMORY_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_cache_follows_the_capacity_within_its_bounds() {
        for (capacity_tib, share_gib, expected_gib) in
            [(1, 8, 1), (24, 8, 3), (24, 2, 2), (24, 0, 1)]
        {
            let cache_bytes = compute_index_cache_bytes(capacity_tib << 40, share_gib << 30);
            assert_eq!(cache_bytes, expected_gib << 30);
        }
    }
}

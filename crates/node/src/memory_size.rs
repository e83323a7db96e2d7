//! The default size of the buffers with which a node rides out slow disks.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

const MEMORY_DIVISOR: u64 = 16;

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

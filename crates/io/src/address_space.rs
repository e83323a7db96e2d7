//! Keeps the teardown of a process's memory out of its `execve`.
//!
//! The kernel frees every page table and page of an address space when its last user leaves it. That grows with
//! the buffers and the guest memory that a controller has touched, and its clients wait for it. See
//! journal/handover.md.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_uint, c_void};
use std::io::{self, Read};

use rustix::process::{Pid, WaitOptions, waitpid};

const STACK_BYTES: usize = 64 << 10;
/// The successor serves long before this.
const HOLD_DURATION: libc::timespec = libc::timespec { tv_sec: 1, tv_nsec: 0 };

/// Starts a child that shares this address space for one second, and returns its process id for
/// [`reap_address_space_holder`]. The child has closed its copy of every descriptor by then.
pub fn hold_address_space() -> io::Result<i32> {
    let (mut reader, writer) = io::pipe()?;
    // It is never freed, because only the child's end would make that safe.
    let stack = vec![0u128; STACK_BYTES / size_of::<u128>()].leak().as_mut_ptr_range().end;
    let flags = libc::CLONE_VM | libc::SIGCHLD;
    // SAFETY: `stack` is the aligned end of memory that nothing else uses. `run_holder` touches no other memory,
    // except that a failed call sets this thread's `errno`, which the read below does not depend on.
    let pid = unsafe { libc::clone(run_holder, stack.cast(), flags, std::ptr::null_mut()) };
    if pid < 0 {
        return Err(io::Error::last_os_error());
    }
    drop(writer);
    // A listener or a lock that the child still had would stop the successor.
    reader.read_to_end(&mut Vec::new())?;
    Ok(pid)
}

extern "C" fn run_holder(_: *mut c_void) -> c_int {
    // SAFETY: the child has its own table of descriptors, and uses none. Both calls take no lock.
    unsafe {
        if libc::syscall(libc::SYS_close_range, 0, c_uint::MAX, 0) == 0 {
            libc::syscall(libc::SYS_nanosleep, &HOLD_DURATION, std::ptr::null_mut::<c_void>());
        }
    }
    0
}

/// Collects the exit status in the background. `pid` is from this process, or from before its `execve`.
pub fn reap_address_space_holder(pid: i32) {
    let pid = Pid::from_raw(pid.max(0));
    // Without a thread, only a zombie remains.
    let _ = std::thread::Builder::new()
        .spawn(move || pid.map(|pid| waitpid(Some(pid), WaitOptions::empty()).map(drop)));
}

//! The time slice of an event loop's thread. See `journal/task-migration.md`.

#![allow(unsafe_code)]

use std::io;

/// The kernel's minimum. The default is up to 3 ms.
const TIME_SLICE_NS: u64 = 100_000;
const CALLING_THREAD: libc::c_long = 0;
const NO_FLAGS: libc::c_long = 0;

fn get_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: every field is an integer.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let (size_bytes, pointer) = (size_of_val(&attributes), &raw mut attributes);
    // SAFETY: the kernel writes at most `size_bytes` to `pointer`.
    let status = unsafe {
        libc::syscall(libc::SYS_sched_getattr, CALLING_THREAD, pointer, size_bytes, NO_FLAGS)
    };
    if status == 0 { Ok(attributes) } else { Err(io::Error::last_os_error()) }
}

/// Lets the calling thread preempt others when it wakes, and others preempt it sooner. Its policy,
/// nice value and share of the CPU stay the same. Linux before 6.12 ignores the request.
pub(super) fn shorten_time_slice() -> io::Result<()> {
    let attributes = libc::sched_attr { sched_runtime: TIME_SLICE_NS, ..get_attributes()? };
    // SAFETY: the kernel reads `attributes.size` bytes, which is the number that it wrote.
    let status = unsafe {
        libc::syscall(libc::SYS_sched_setattr, CALLING_THREAD, &raw const attributes, NO_FLAGS)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_time_slice_keeps_the_nice_value() {
        let thread = std::thread::spawn(|| {
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19).unwrap();
            let initial = get_attributes().unwrap();
            shorten_time_slice().unwrap();
            (initial, get_attributes().unwrap())
        });
        let (initial, changed) = thread.join().unwrap();
        // Linux before 6.12 always reports zero.
        let expected_ns = initial.sched_runtime.min(TIME_SLICE_NS);
        assert_eq!((changed.sched_nice, changed.sched_runtime), (19, expected_ns));
    }
}

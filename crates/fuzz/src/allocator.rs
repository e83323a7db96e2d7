//! Limits the heap growth of a running case. Without it, Linux would grant a huge allocation that is
//! never touched.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use crate::{RUNNING_SEED, report_failure};

#[global_allocator]
static ALLOCATOR: LimitedAllocator = LimitedAllocator;

thread_local! {
    static AVAILABLE_BYTES: Cell<isize> = const { Cell::new(0) };
}

pub fn set_available_bytes(byte_count: isize) {
    AVAILABLE_BYTES.set(byte_count);
}

/// Fails instead of calling `allocate` if `growth_bytes` exceeds the limit of a running case.
fn charge_allocation(growth_bytes: isize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    AVAILABLE_BYTES.set(AVAILABLE_BYTES.get().saturating_sub(growth_bytes));
    if AVAILABLE_BYTES.get() < 0
        && let Some(seed) = RUNNING_SEED.take()
    {
        report_failure(seed, "exceeded its heap limit");
        return std::ptr::null_mut();
    }
    allocate()
}

struct LimitedAllocator;

// SAFETY: each method either fails or passes its arguments to `System`.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller meets the same contract.
        charge_allocation(layout.size() as isize, || unsafe { System.alloc(layout) })
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let growth_bytes = size as isize - layout.size() as isize;
        // SAFETY: the caller meets the same contract.
        charge_allocation(growth_bytes, || unsafe { System.realloc(pointer, layout, size) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        AVAILABLE_BYTES.set(AVAILABLE_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

//! Where a direct file's blocks are on the device, from the `FS_IOC_FIEMAP` ioctl.

#![allow(unsafe_code)]

use std::fs::File;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// A longer list takes about as long to read as a sync takes.
const MAX_EXTENT_COUNT: usize = 256;
const FS_IOC_FIEMAP: Opcode = opcode::read_write::<RequestHeader>(b'f', 11);
const FIEMAP_EXTENT_LAST: u32 = 0x1;
const FIEMAP_EXTENT_UNWRITTEN: u32 = 0x800;

/// `struct fiemap`, without its extents.
#[repr(C)]
#[derive(Default)]
struct RequestHeader {
    start: u64,
    length: u64,
    flags: u32,
    mapped_count: u32,
    capacity: u32,
    reserved: u32,
}

/// `struct fiemap_extent`.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Extent {
    file_offset: u64,
    device_offset: u64,
    length: u64,
    reserved: [u64; 2],
    flags: u32,
    padding: [u32; 3],
}

#[repr(C)]
struct Request {
    header: RequestHeader,
    extents: [Extent; MAX_EXTENT_COUNT],
}

/// Returns `None` if the extents are unknown or too many, or if one is delayed, shared, encrypted or inline.
pub(super) fn list_extents(file: &File) -> Option<Vec<Extent>> {
    let capacity = MAX_EXTENT_COUNT as u32;
    let mut request = Request {
        header: RequestHeader { length: u64::MAX, capacity, ..RequestHeader::default() },
        extents: [Extent::default(); MAX_EXTENT_COUNT],
    };
    // SAFETY: `Request` has the layout of a `struct fiemap` with `capacity` extents, and the kernel writes no more.
    unsafe { ioctl(file, Updater::<FS_IOC_FIEMAP, _>::new(&mut request)) }.ok()?;
    let extents = request.extents.get(..request.header.mapped_count as usize)?;
    let is_plain =
        |extent: &Extent| extent.flags & !(FIEMAP_EXTENT_LAST | FIEMAP_EXTENT_UNWRITTEN) == 0;
    (extents.len() < MAX_EXTENT_COUNT && extents.iter().all(is_plain)).then(|| extents.to_vec())
}

/// Returns the major and minor number of the device that direct writes to `file` go to. It is `None` where ext4
/// buffers such writes, as with `data=journal`, and before Linux 6.1, which does not report that.
pub(super) fn find_direct_device(file: &File) -> Option<(u32, u32)> {
    let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    (status.stx_mask & StatxFlags::DIOALIGN.bits() != 0 && status.stx_dio_offset_align > 0)
        .then_some((status.stx_dev_major, status.stx_dev_minor))
}

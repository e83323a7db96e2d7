//! Memory that a client shares. No other module holds a pointer into it.
//!
//! An access raises SIGBUS if the client has truncated the file. The signal handler then sets the
//! client's [`FaultFlag`] and replaces the mapping with private zero pages, so that the access
//! completes. Callers check the flag before they act on what they have read or written.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering, fence};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

use bytes::BytesMut;
use pipevol_files::InheritedFile;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use serde::{Deserialize, Serialize};
use vm_memory::{
    AtomicAccess, ByteValued, Bytes, FileOffset, MmapRegion, VolatileMemory, VolatileSlice,
};

use super::memory::{MAX_MEMORY_BYTES, MAX_REGION_COUNT};
use super::{ProtocolError, QueueError, check_value};

/// Half of a 47-bit address space, so that clients cannot make an allocation fail.
const MAX_PROCESS_MAPPED_BYTES: u64 = 64 << 40;
/// The second half of the process's limit is reserved for the exports that map at most this much.
const MAX_RESERVED_EXPORT_BYTES: u64 = 256 << 30;
/// The memory of the largest guest, with each of its regions rounded to pages of 1 GiB.
const MAX_EXPORT_MAPPED_BYTES: u64 = MAX_MEMORY_BYTES + ((MAX_REGION_COUNT as u64) << 30);

/// The length and the flag of each mapping, by address. No thread accesses a mapping while it holds
/// this lock, so the handler of a fault can take it.
static MAPPINGS: Mutex<BTreeMap<usize, (usize, FaultFlag)>> = Mutex::new(BTreeMap::new());

/// The mappings that a handover has passed on. Unmapping them would prolong its pause.
static INHERITED_MAPPINGS: Mutex<Vec<Arc<Mapping>>> = Mutex::new(Vec::new());

/// Call it if the process continues after [`super::Device::suspend_device`].
pub fn release_inherited_mappings() {
    INHERITED_MAPPINGS.lock().unwrap_or_else(PoisonError::into_inner).clear();
}

fn lock_mappings() -> MutexGuard<'static, BTreeMap<usize, (usize, FaultFlag)>> {
    MAPPINGS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Clone, Default)]
pub(super) struct FaultFlag(Arc<AtomicBool>);

impl FaultFlag {
    /// Succeeds only if every earlier access of this thread reached the client's memory.
    #[inline]
    pub fn check_accesses(&self) -> Result<(), QueueError> {
        fence(Ordering::AcqRel);
        if self.0.load(Ordering::SeqCst) { Err(QueueError::MemoryFault) } else { Ok(()) }
    }
}

/// The bytes that all connections of one export have mapped.
#[derive(Clone, Default)]
pub struct MappingQuota(Arc<AtomicU64>);

struct Mapping(MmapRegion, MappingQuota);

impl Drop for Mapping {
    fn drop(&mut self) {
        lock_mappings().remove(&self.0.as_ptr().addr());
        self.1.0.fetch_sub(self.0.size() as u64, Ordering::Relaxed);
    }
}

/// A range of a mapped file. An access that is out of range or misaligned panics.
#[derive(Clone)]
pub(super) struct SharedMemory {
    mapping: Arc<Mapping>,
    start: usize,
    length: usize,
}

/// The arguments with which the next process maps the same range.
#[derive(Serialize, Deserialize)]
pub(super) struct InheritedMapping {
    pub file: InheritedFile,
    pub offset: u64,
    pub length: u64,
}

impl InheritedMapping {
    pub fn map_again(
        self,
        fault: &FaultFlag,
        quota: &MappingQuota,
    ) -> Result<SharedMemory, ProtocolError> {
        SharedMemory::map_file(self.file.0, self.offset, self.length, fault, quota)
    }
}

impl SharedMemory {
    pub fn to_inherited(&self) -> io::Result<InheritedMapping> {
        let source = self.mapping.0.file_offset().expect("the mapping has a file");
        INHERITED_MAPPINGS
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .push(self.mapping.clone());
        Ok(InheritedMapping {
            file: InheritedFile::duplicate_descriptor(source.file())?,
            offset: source.start() + self.start as u64,
            length: self.length as u64,
        })
    }

    pub fn map_file(
        file: File,
        offset: u64,
        length: u64,
        fault: &FaultFlag,
        quota: &MappingQuota,
    ) -> Result<Self, ProtocolError> {
        // Only tmpfs and hugetlbfs have seals. A page fault on any other file could block the thread.
        rustix::fs::fcntl_get_seals(&file).map_err(|_| {
            io::Error::other("shared memory must be a memfd, or a file on tmpfs or hugetlbfs")
        })?;
        let metadata = file.metadata()?;
        let end = offset.saturating_add(length);
        check_value("end offset in a shared memory file", end, end <= metadata.len())?;
        // The block size of these file systems is their page size.
        let start = offset % metadata.blksize();
        let mapped_bytes = (start + length).next_multiple_of(metadata.blksize());

        install_fault_handler();
        let mut mappings = lock_mappings();
        let export_bytes = quota.0.load(Ordering::Relaxed) + mapped_bytes;
        let is_within_quota = export_bytes <= MAX_EXPORT_MAPPED_BYTES;
        check_value(
            "total bytes of the memory of this export's clients",
            export_bytes,
            is_within_quota,
        )?;
        let total_bytes = mappings.values().fold(mapped_bytes, |sum, entry| sum + entry.0 as u64);
        let is_within_limit = total_bytes <= MAX_PROCESS_MAPPED_BYTES / 2
            || (total_bytes <= MAX_PROCESS_MAPPED_BYTES
                && export_bytes <= MAX_RESERVED_EXPORT_BYTES);
        check_value("total bytes of all clients' memory", total_bytes, is_within_limit)?;
        let region =
            MmapRegion::from_file(FileOffset::new(file, offset - start), mapped_bytes as usize)
                .map_err(io::Error::other)?;
        exclude_from_core_dumps(region.as_ptr().cast(), region.size()).map_err(io::Error::from)?;
        mappings.insert(region.as_ptr().addr(), (region.size(), fault.clone()));
        quota.0.fetch_add(region.size() as u64, Ordering::Relaxed);
        let mapping = Arc::new(Mapping(region, quota.clone()));
        Ok(Self { mapping, start: start as usize, length: length as usize })
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns `None` if the range is out of bounds or its address is not a multiple of `alignment`.
    pub fn slice_range(&self, offset: usize, length: usize, alignment: usize) -> Option<Self> {
        let start = self.start + offset;
        (offset + length <= self.length && start.is_multiple_of(alignment)).then(|| Self {
            mapping: self.mapping.clone(),
            start,
            length,
        })
    }

    #[inline]
    fn get_slice(&self, offset: usize, length: usize) -> VolatileSlice<'_> {
        assert!(offset + length <= self.length, "the access exceeds the shared memory");
        self.mapping.0.get_slice(self.start + offset, length).expect("the range is mapped")
    }

    #[inline]
    pub fn load_value<T: AtomicAccess>(&self, offset: usize) -> T {
        let slice = self.get_slice(offset, size_of::<T>());
        slice.load(0, Ordering::Acquire).expect("the offset is aligned")
    }

    /// Stores take effect in program order, for the client and for the next process after a crash.
    #[inline]
    pub fn store_value<T: AtomicAccess>(&self, offset: usize, value: T) {
        let slice = self.get_slice(offset, size_of::<T>());
        slice.store(value, 0, Ordering::Release).expect("the offset is aligned");
    }

    /// Takes effect after every earlier store, and keeps the bits that the client clears meanwhile.
    pub fn set_bits(&self, offset: usize, mask: u8) {
        let slice = self.get_slice(offset, 1);
        let byte = slice.get_atomic_ref::<AtomicU8>(0).expect("a byte is aligned");
        byte.fetch_or(mask, Ordering::SeqCst);
    }

    /// Reads at any alignment.
    #[inline]
    pub fn read_object<T: ByteValued>(&self, offset: usize) -> T {
        self.get_slice(offset, size_of::<T>()).get_ref(0).expect("the object fits").load()
    }

    #[inline]
    pub fn read_bytes(&self, offset: usize, output: &mut [u8]) {
        self.get_slice(offset, output.len()).copy_to(output);
    }

    #[inline]
    pub fn write_bytes(&self, offset: usize, bytes: &[u8]) {
        self.get_slice(offset, bytes.len()).copy_from(bytes);
    }

    /// As `read_bytes`, without initializing the destination first.
    #[inline]
    pub fn append_bytes(&self, offset: usize, length: usize, output: &mut BytesMut) {
        let source = self.get_slice(offset, length).ptr_guard();
        let spare = &mut output.spare_capacity_mut()[..length];
        // SAFETY: both ranges have `length` bytes, the private `output` cannot overlap the mapping,
        // and the copy initializes the bytes that `set_len` adds.
        unsafe {
            std::ptr::copy_nonoverlapping(source.as_ptr(), spare.as_mut_ptr().cast(), length);
            output.set_len(output.len() + length);
        }
    }
}

fn install_fault_handler() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        // SAFETY: zeros are a valid `sigaction`, and the handler has the signature of `SA_SIGINFO`.
        let result = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle_fault as *const () as libc::sighandler_t;
            action.sa_flags = libc::SA_SIGINFO;
            libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut())
        };
        assert_eq!(result, 0, "cannot install the SIGBUS handler");
    });
}

extern "C" fn handle_fault(signal: libc::c_int, info: &libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel sets `si_addr` for `BUS_ADRERR`.
    if info.si_code == libc::BUS_ADRERR && replace_mapping(unsafe { info.si_addr() }) {
        return;
    }
    // SAFETY: both calls are async-signal-safe. The process ends when this handler returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Returns whether `address` is now accessible.
fn replace_mapping(address: *mut libc::c_void) -> bool {
    let mappings = lock_mappings();
    let entry = mappings.range(..=address.addr()).next_back();
    let Some((&start, (length, fault))) =
        entry.filter(|(start, (length, _))| address.addr() - **start < *length)
    else {
        return false;
    };
    fault.0.store(true, Ordering::SeqCst);
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
    // SAFETY: the lock keeps the range mapped, and its contents may change at any time anyway.
    unsafe { mmap_anonymous(address.with_addr(start), *length, protection, flags) }
        .and_then(|address| exclude_from_core_dumps(address, *length))
        .is_ok()
}

fn exclude_from_core_dumps(address: *mut libc::c_void, length: usize) -> rustix::io::Result<()> {
    // SAFETY: this advice changes neither the contents nor the protection of any memory.
    unsafe { madvise(address, length, Advice::LinuxDontDump) }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    fn map_for_new_export(length: u64) -> Option<SharedMemory> {
        let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(length).unwrap();
        SharedMemory::map_file(file, 0, length, &FaultFlag::default(), &MappingQuota::default())
            .ok()
    }

    #[test]
    fn large_guests_leave_address_space_for_smaller_ones() {
        let map_until_refused =
            |length| Vec::from_iter(std::iter::from_fn(|| map_for_new_export(length)));
        let large_guests = map_until_refused(MAX_MEMORY_BYTES);
        let small_guests = map_until_refused(MAX_RESERVED_EXPORT_BYTES);
        assert_eq!((large_guests.len(), small_guests.len()), (8, 128));
    }
}

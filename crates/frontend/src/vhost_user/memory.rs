//! The guest's physical address space, and buffers that are scattered over it.

use std::fs::File;
use std::io;

use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::ByteValued;

use super::dirty_log::DirtyLog;
use super::mapping::{FaultFlag, InheritedMapping, MappingQuota, SharedMemory};
use super::{ProtocolError, check_value};

pub(super) const MAX_REGION_COUNT: usize = 256;
pub(super) const MAX_MEMORY_BYTES: u64 = 4 << 40;

#[derive(Clone)]
struct Region {
    guest_address: u64,
    /// The region's address in the client process, by which the client locates the rings.
    client_address: u64,
    memory: SharedMemory,
}

#[derive(Clone, Default)]
pub(super) struct GuestMemory {
    /// Sorted by guest address.
    regions: Vec<Region>,
    pub fault: FaultFlag,
    pub quota: MappingQuota,
    /// Present in the memory of a queue while the client logs its writes.
    pub dirty_log: Option<DirtyLog>,
}

/// A range within one region of a [`GuestMemory`].
#[derive(Clone, Copy)]
pub(super) struct GuestRange {
    region_index: u32,
    pub length: u32,
    offset: usize,
}

#[derive(Default)]
pub(super) struct ScatterList {
    pub ranges: SmallVec<[GuestRange; 2]>,
    pub length_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct InheritedRegion {
    guest_address: u64,
    client_address: u64,
    mapping: InheritedMapping,
}

impl GuestMemory {
    pub fn list_inherited_regions(&self) -> io::Result<Vec<InheritedRegion>> {
        let to_inherited = |&Region { guest_address, client_address, ref memory }| {
            Ok(InheritedRegion { guest_address, client_address, mapping: memory.to_inherited()? })
        };
        self.regions.iter().map(to_inherited).collect()
    }

    pub fn adopt_region(&mut self, inherited: InheritedRegion) -> Result<(), ProtocolError> {
        let InheritedRegion { guest_address, client_address, mapping } = inherited;
        let region = VhostUserMemoryRegion::new(
            guest_address,
            mapping.length,
            client_address,
            mapping.offset,
        );
        self.add_region(&region, mapping.file.0)
    }

    pub fn add_region(
        &mut self,
        region: &VhostUserMemoryRegion,
        file: File,
    ) -> Result<(), ProtocolError> {
        let VhostUserMemoryRegion { guest_phys_addr, memory_size, user_addr, mmap_offset } =
            *region;
        let count = self.regions.len() + 1;
        check_value("memory region count", count as u64, count <= MAX_REGION_COUNT)?;
        let lengths = self.regions.iter().map(|region| region.memory.get_length() as u64);
        let total_bytes = memory_size.saturating_add(lengths.sum());
        check_value("guest memory size in bytes", total_bytes, total_bytes <= MAX_MEMORY_BYTES)?;
        self.regions.push(Region {
            guest_address: guest_phys_addr,
            client_address: user_addr,
            memory: SharedMemory::map_file(
                file,
                mmap_offset,
                memory_size,
                &self.fault,
                &self.quota,
            )?,
        });
        self.regions.sort_by_key(|region| region.guest_address);
        Ok(())
    }

    pub fn remove_region(&mut self, removed: &VhostUserMemoryRegion) {
        let addresses = (removed.guest_phys_addr, removed.user_addr);
        self.regions.retain(|region| (region.guest_address, region.client_address) != addresses);
    }

    pub fn clear_regions(&mut self) {
        self.regions.clear();
    }

    /// Returns the guest address.
    pub fn translate_client_address(&self, address: u64) -> Option<u64> {
        self.regions.iter().find_map(|region| {
            let offset = address.checked_sub(region.client_address)?;
            let is_inside = offset < region.memory.get_length() as u64;
            region.guest_address.checked_add(offset).filter(|_| is_inside)
        })
    }

    /// Returns the longest prefix of the range that lies in one region.
    #[inline]
    pub fn find_range(&self, address: u64, length: u32) -> Option<GuestRange> {
        let end_index = self.regions.partition_point(|region| region.guest_address <= address);
        let region = self.regions[..end_index].last()?;
        let offset = (address - region.guest_address) as usize;
        let length = region.memory.get_length().checked_sub(offset)?.min(length as usize) as u32;
        (length > 0).then_some(GuestRange { region_index: end_index as u32 - 1, length, offset })
    }

    #[inline]
    fn get_region(&self, range: &GuestRange) -> &SharedMemory {
        &self.regions[range.region_index as usize].memory
    }

    pub fn slice_range(
        &self,
        address: u64,
        length: usize,
        alignment: usize,
    ) -> Option<SharedMemory> {
        let range = self.find_range(address, 1)?;
        self.get_region(&range).slice_range(range.offset, length, alignment)
    }

    #[inline]
    pub fn read_object<T: ByteValued>(&self, address: u64) -> Option<T> {
        let length = size_of::<T>() as u32;
        let range = self.find_range(address, length)?;
        (range.length == length).then(|| self.get_region(&range).read_object(range.offset))
    }

    /// Returns the `N` bytes at `offset` in `list`.
    #[inline]
    pub fn read_array<const N: usize>(&self, list: &ScatterList, offset: usize) -> Option<[u8; N]> {
        let (mut array, mut filled_bytes) = ([0; N], 0);
        for (region, offset, length) in self.iter_ranges(&list.ranges, offset) {
            let end = N.min(filled_bytes + length);
            region.read_bytes(offset, &mut array[filled_bytes..end]);
            if end == N {
                return Some(array);
            }
            filled_bytes = end;
        }
        None
    }

    /// Appends everything from `offset` in `list` to the spare capacity of `output`.
    #[inline]
    pub fn append_bytes(&self, list: &ScatterList, offset: usize, output: &mut BytesMut) {
        for (region, offset, length) in self.iter_ranges(&list.ranges, offset) {
            region.append_bytes(offset, length, output);
        }
    }

    /// Writes as much of the concatenated `buffers` as fits, and returns that length.
    #[inline]
    pub fn write_buffers(&self, ranges: &[GuestRange], buffers: &[impl AsRef<[u8]>]) -> usize {
        let written_bytes = self.copy_buffers(ranges, buffers);
        if let Some(log) = &self.dirty_log {
            for range in ranges {
                let region = &self.regions[range.region_index as usize];
                log.mark_range(region.guest_address + range.offset as u64, range.length as usize);
            }
        }
        written_bytes
    }

    #[inline]
    fn copy_buffers(&self, ranges: &[GuestRange], buffers: &[impl AsRef<[u8]>]) -> usize {
        let mut buffers = buffers.iter();
        let (mut buffer, mut written_bytes) = (&[][..], 0);
        for (region, mut offset, length) in self.iter_ranges(ranges, 0) {
            let end = offset + length;
            while offset < end {
                if buffer.is_empty() {
                    let Some(next) = buffers.next() else { return written_bytes };
                    buffer = next.as_ref();
                }
                let chunk;
                (chunk, buffer) = buffer.split_at(buffer.len().min(end - offset));
                region.write_bytes(offset, chunk);
                offset += chunk.len();
                written_bytes += chunk.len();
            }
        }
        written_bytes
    }

    /// Yields the region, the offset and the length of each part after the first `skipped_bytes`.
    #[inline]
    fn iter_ranges(
        &self,
        ranges: &[GuestRange],
        mut skipped_bytes: usize,
    ) -> impl Iterator<Item = (&SharedMemory, usize, usize)> {
        ranges.iter().filter_map(move |range| {
            let start = skipped_bytes.min(range.length as usize);
            skipped_bytes -= start;
            let length = range.length as usize - start;
            (length > 0).then(|| (self.get_region(range), range.offset + start, length))
        })
    }
}

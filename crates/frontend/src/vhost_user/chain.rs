//! Reads one descriptor chain, in bounded time and memory.

use virtio_queue::desc::split::Descriptor;

use super::QueueError;
use super::memory::{GuestMemory, GuestRange, ScatterList};

/// The limit of QEMU's own devices.
const MAX_DESCRIPTOR_COUNT: usize = 1024;
const DESCRIPTOR_BYTES: u32 = size_of::<Descriptor>() as u32;

#[derive(Clone, Copy)]
pub(super) struct DescriptorTable {
    pub address: u64,
    pub entry_count: u32,
}

impl DescriptorTable {
    #[inline]
    fn read_descriptor(self, memory: &GuestMemory, index: u16) -> Option<Descriptor> {
        let index = Some(u32::from(index)).filter(|index| *index < self.entry_count)?;
        memory.read_object(self.address.checked_add((index * DESCRIPTOR_BYTES).into())?)
    }
}

/// The buffers of a request, without its status byte. Descriptor boundaries have no meaning.
#[derive(Default)]
pub(super) struct Chain {
    pub readable: ScatterList,
    pub writable: ScatterList,
    /// A buffer is outside guest memory, or a readable one follows a writable one.
    pub is_malformed: bool,
    pub descriptor_count: usize,
}

impl Chain {
    /// Also returns the status byte, which is the last byte of the chain.
    #[inline]
    pub fn read_descriptors(
        memory: &GuestMemory,
        mut table: DescriptorTable,
        head: u16,
    ) -> Result<(Self, GuestRange), QueueError> {
        let (mut chain, mut index, mut is_indirect) = (Self::default(), head, false);
        // The descriptor of an indirect table does not count.
        for _ in 0..=MAX_DESCRIPTOR_COUNT {
            let Some(descriptor) = table.read_descriptor(memory, index) else {
                return Err(QueueError::DescriptorIndex(index));
            };
            chain.descriptor_count += 1;
            let (address, length) = (descriptor.addr().0, descriptor.len());
            if descriptor.refers_to_indirect_table() {
                if is_indirect {
                    return Err(QueueError::NestedIndirectTable);
                }
                table = DescriptorTable { address, entry_count: length / DESCRIPTOR_BYTES };
                (index, is_indirect) = (0, true);
            } else if descriptor.has_next() {
                chain.add_buffer(memory, address, length, descriptor.is_write_only());
                index = descriptor.next();
            } else {
                let Some(status) = find_status(memory, &descriptor) else {
                    return Err(QueueError::MissingStatus);
                };
                chain.add_buffer(memory, address, length - 1, true);
                return Ok((chain, status));
            }
        }
        Err(QueueError::ChainLength(MAX_DESCRIPTOR_COUNT))
    }

    #[inline]
    fn add_buffer(&mut self, memory: &GuestMemory, address: u64, length: u32, is_writable: bool) {
        self.is_malformed |= !is_writable && self.writable.length_bytes > 0;
        let list = if is_writable { &mut self.writable } else { &mut self.readable };
        let mut added_bytes = 0;
        while added_bytes < length
            && list.ranges.len() < MAX_DESCRIPTOR_COUNT
            && let Some(address) = address.checked_add(added_bytes.into())
            && let Some(range) = memory.find_range(address, length - added_bytes)
        {
            list.ranges.push(range);
            added_bytes += range.length;
        }
        list.length_bytes += u64::from(added_bytes);
        self.is_malformed |= added_bytes < length;
    }
}

#[inline]
fn find_status(memory: &GuestMemory, last: &Descriptor) -> Option<GuestRange> {
    let offset = last.len().checked_sub(1).filter(|_| last.is_write_only())?;
    memory.find_range(last.addr().0.checked_add(offset.into())?, 1)
}

//! The available and used rings of a split virtqueue, and their notification suppression.
//!
//! Each ring is a 16-bit flags field, a 16-bit index, the entries, and a 16-bit event index. Every
//! access to an index can move a cache line between two cores, so there is one for each batch.
//!
//! The used ring's event index equals the used index only if the completed requests are exactly those
//! before that index in the available ring. It does so whenever no request is outstanding. The field
//! belongs to the device and outlives the process, so a restarted queue can continue from it.

use std::sync::atomic::{Ordering, fence};

use virtio_bindings::virtio_ring::{VRING_AVAIL_F_NO_INTERRUPT, VRING_USED_F_NO_NOTIFY};
use vm_memory::AtomicAccess;

use super::dirty_log::DirtyLog;
use super::mapping::SharedMemory;
use super::memory::GuestMemory;
use super::{ProtocolError, QueueError};

const FLAGS_OFFSET: usize = 0;
const INDEX_OFFSET: usize = 2;
const ENTRIES_OFFSET: usize = 4;
const AVAILABLE_ENTRY_BYTES: usize = 2;
const USED_ENTRY_BYTES: usize = 8;

/// Guest addresses.
#[derive(Clone, Copy)]
pub(super) struct RingLayout {
    /// A power of two.
    pub size: u16,
    pub descriptor_address: u64,
    pub available_address: u64,
    pub used_address: u64,
    /// The address under which writes to the used ring are logged, if the client asks for that.
    pub log_address: Option<u64>,
}

pub(super) struct Rings {
    available: SharedMemory,
    used: SharedMemory,
    used_log: Option<(DirtyLog, u64)>,
    size: u16,
    has_event_index: bool,
    next_available: u16,
    /// The guest's index when it was last read.
    available_end: u16,
    next_used: u16,
    /// The used index that the guest sees.
    published_used: u16,
    /// The event index in the used ring.
    kick_index: u16,
    /// The guest may be notifying for each request.
    expects_kicks: bool,
}

impl Rings {
    pub fn new(
        memory: &GuestMemory,
        RingLayout { size, available_address, used_address, log_address, .. }: RingLayout,
        has_event_index: bool,
    ) -> Result<Self, ProtocolError> {
        let map_ring = |address, entry_bytes, alignment| {
            let length = ENTRIES_OFFSET + usize::from(size) * entry_bytes + size_of::<u16>();
            let error = ProtocolError::InvalidValue { name: "ring address", value: address };
            memory.slice_range(address, length, alignment).ok_or(error)
        };
        let used = map_ring(used_address, USED_ENTRY_BYTES, align_of::<u32>())?;
        let next_used = load_field(&used, INDEX_OFFSET);
        Ok(Self {
            available: map_ring(available_address, AVAILABLE_ENTRY_BYTES, align_of::<u16>())?,
            kick_index: load_field(&used, locate_event_index(&used)),
            used,
            used_log: memory.dirty_log.clone().zip(log_address),
            size,
            has_event_index,
            next_available: next_used,
            available_end: next_used,
            next_used,
            published_used: next_used,
            expects_kicks: true,
        })
    }

    pub fn get_next_available(&self) -> u16 {
        self.next_available
    }

    pub fn set_next_available(&mut self, index: u16) {
        (self.next_available, self.available_end) = (index, index);
    }

    pub fn get_published_used(&self) -> u16 {
        self.published_used
    }

    /// Whether the used index is known to be the index of the first incomplete request.
    pub fn can_resume_at_used_index(&self) -> bool {
        self.kick_index == self.published_used
    }

    #[inline]
    fn store_used<T: AtomicAccess>(&self, offset: usize, value: T) {
        self.used.store_value(offset, value);
        if let Some((log, address)) = &self.used_log {
            log.mark_range(address.saturating_add(offset as u64), size_of::<T>());
        }
    }

    fn set_kick_index(&mut self, index: u16) {
        self.kick_index = index;
        self.store_used(locate_event_index(&self.used), index.to_le());
    }

    #[inline]
    fn locate_entry(&self, index: u16, entry_bytes: usize) -> usize {
        ENTRIES_OFFSET + usize::from(index & (self.size - 1)) * entry_bytes
    }

    #[inline]
    pub fn count_available(&mut self) -> u16 {
        if self.next_available == self.available_end {
            self.available_end = load_field(&self.available, INDEX_OFFSET);
        }
        self.available_end.wrapping_sub(self.next_available)
    }

    /// Returns the head of the next descriptor chain, which is less than the queue size.
    #[inline]
    pub fn pop_available(&mut self) -> Result<Option<u16>, QueueError> {
        match self.count_available() {
            0 => return Ok(None),
            count if count > self.size => return Err(QueueError::AvailableCount(count)),
            _ => {}
        }
        // An event index suppresses kicks by staying behind.
        if std::mem::take(&mut self.expects_kicks) && !self.has_event_index {
            self.store_used(FLAGS_OFFSET, (VRING_USED_F_NO_NOTIFY as u16).to_le());
        }
        let offset = self.locate_entry(self.next_available, AVAILABLE_ENTRY_BYTES);
        let head = load_field(&self.available, offset);
        if head >= self.size {
            return Err(QueueError::DescriptorIndex(head));
        }
        self.next_available = self.next_available.wrapping_add(1);
        Ok(Some(head))
    }

    /// Returns true if the ring is empty and the guest will kick for its next request.
    pub fn enable_kicks_if_empty(&mut self) -> bool {
        if self.count_available() > 0 {
            return false;
        }
        if self.has_event_index {
            self.set_kick_index(self.next_available);
        } else {
            self.store_used(FLAGS_OFFSET, 0_u16);
        }
        self.expects_kicks = true;
        // Either the guest sees that store, or this side sees the guest's request.
        fence(Ordering::SeqCst);
        self.count_available() == 0
    }

    #[inline]
    pub fn push_used(&mut self, head: u16, written_bytes: u32) {
        let offset = self.locate_entry(self.next_used, USED_ENTRY_BYTES);
        self.store_used(offset, u32::from(head).to_le());
        self.store_used(offset + size_of::<u32>(), written_bytes.to_le());
        self.next_used = self.next_used.wrapping_add(1);
    }

    /// Shows the pushed entries to the guest, and returns whether it expects an interrupt for them.
    pub fn publish_used(&mut self) -> bool {
        if self.next_used == self.next_available {
            self.set_kick_index(self.next_used);
        } else if self.next_used == self.kick_index {
            self.set_kick_index(self.published_used.wrapping_sub(1));
        }
        self.store_used(INDEX_OFFSET, self.next_used.to_le());
        let first = std::mem::replace(&mut self.published_used, self.next_used);
        // Either the guest sees the new index, or this side sees that the guest waits.
        fence(Ordering::SeqCst);
        if self.has_event_index {
            let event_index = load_field(&self.available, locate_event_index(&self.available));
            event_index.wrapping_sub(first) < self.next_used.wrapping_sub(first)
        } else {
            load_field(&self.available, FLAGS_OFFSET) & VRING_AVAIL_F_NO_INTERRUPT as u16 == 0
        }
    }
}

#[inline]
fn load_field(ring: &SharedMemory, offset: usize) -> u16 {
    u16::from_le(ring.load_value(offset))
}

fn locate_event_index(ring: &SharedMemory) -> usize {
    ring.get_length() - size_of::<u16>()
}

//! Records which requests are outstanding, in memory that the client keeps across a reconnect.
//!
//! Requests complete in any order, so the rings alone do not tell a restarted controller which ones
//! to execute again. The layout and the order of the stores are those of "Inflight I/O tracking" in
//! the vhost-user specification.

use std::fs::File;
use std::io;

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::VhostUserInflight;

use super::mapping::{FaultFlag, InheritedMapping, MappingQuota, SharedMemory};
use super::{ProtocolError, check_value};

/// `QueueRegionSplit`. Version 0 means that the log is not in use.
const VERSION_OFFSET: usize = 8;
const ENTRY_COUNT_OFFSET: usize = 10;
const LAST_BATCH_HEAD_OFFSET: usize = 12;
const USED_INDEX_OFFSET: usize = 14;
const HEADER_BYTES: usize = 16;
/// `DescStateSplit`.
const IS_INFLIGHT_OFFSET: usize = 0;
const NEXT_OFFSET: usize = 6;
const COUNTER_OFFSET: usize = 8;
const ENTRY_BYTES: usize = 16;

const VERSION: u16 = 1;
const CACHE_LINE_BYTES: usize = 64;

/// The logs of all queues.
pub(super) struct InflightRegion {
    memory: SharedMemory,
    max_queue_size: u16,
}

#[derive(Serialize, Deserialize)]
pub(super) struct InheritedInflightRegion {
    mapping: InheritedMapping,
    max_queue_size: u16,
}

impl InflightRegion {
    pub fn to_inherited(&self) -> io::Result<InheritedInflightRegion> {
        Ok(InheritedInflightRegion {
            mapping: self.memory.to_inherited()?,
            max_queue_size: self.max_queue_size,
        })
    }

    pub fn from_inherited(
        InheritedInflightRegion { mapping, max_queue_size }: InheritedInflightRegion,
        fault: &FaultFlag,
        quota: &MappingQuota,
    ) -> Result<Self, ProtocolError> {
        Ok(Self { memory: mapping.map_again(fault, quota)?, max_queue_size })
    }

    /// Also sets the size and the offset in `layout`.
    pub fn create_file(layout: &mut VhostUserInflight) -> io::Result<File> {
        let log_bytes = compute_log_bytes(layout.queue_size) as u64;
        (layout.mmap_offset, layout.mmap_size) = (0, u64::from(layout.num_queues) * log_bytes);
        let file = File::from(memfd_create("pipevol-inflight", MemfdFlags::CLOEXEC)?);
        file.set_len(layout.mmap_size)?;
        Ok(file)
    }

    pub fn map_file(
        layout: VhostUserInflight,
        file: File,
        fault: &FaultFlag,
        quota: &MappingQuota,
    ) -> Result<Self, ProtocolError> {
        let (size_bytes, log_bytes) = (layout.mmap_size, compute_log_bytes(layout.queue_size));
        let expected_bytes = u64::from(layout.num_queues) * log_bytes as u64;
        check_value("size of the inflight region", size_bytes, size_bytes == expected_bytes)?;
        let memory = SharedMemory::map_file(file, layout.mmap_offset, size_bytes, fault, quota)?;
        Ok(Self { memory, max_queue_size: layout.queue_size })
    }

    pub fn open_log(
        &self,
        queue_index: usize,
        queue_size: u16,
    ) -> Result<InflightLog, ProtocolError> {
        let fits = queue_size <= self.max_queue_size;
        check_value("queue size for the inflight region", queue_size, fits)?;
        let log_bytes = compute_log_bytes(self.max_queue_size);
        let memory = self.memory.slice_range(queue_index * log_bytes, log_bytes, size_of::<u64>());
        let memory = memory.ok_or(ProtocolError::InvalidValue {
            name: "queue index for the inflight region",
            value: queue_index as u64,
        })?;
        Ok(InflightLog { memory, queue_size, next_counter: 0 })
    }
}

fn compute_log_bytes(queue_size: u16) -> usize {
    (HEADER_BYTES + usize::from(queue_size) * ENTRY_BYTES).next_multiple_of(CACHE_LINE_BYTES)
}

/// One entry for each descriptor of a queue.
pub(super) struct InflightLog {
    memory: SharedMemory,
    /// A power of two.
    queue_size: u16,
    next_counter: u64,
}

impl InflightLog {
    /// The mask keeps a `head` from a corrupted log in bounds.
    #[inline]
    fn locate_field(&self, head: u16, field_offset: usize) -> usize {
        HEADER_BYTES + usize::from(head & (self.queue_size - 1)) * ENTRY_BYTES + field_offset
    }

    /// Returns the heads of the outstanding requests, oldest first, or `None` if the log was not in
    /// use. `used_index` is the index in the used ring.
    pub fn recover_requests(&mut self, used_index: u16) -> Option<Vec<u16>> {
        if self.memory.load_value::<u16>(VERSION_OFFSET) == 0 {
            self.memory.store_value(ENTRY_COUNT_OFFSET, self.queue_size);
            self.memory.store_value(USED_INDEX_OFFSET, used_index);
            self.memory.store_value(VERSION_OFFSET, VERSION);
            return None;
        }
        self.remove_published(used_index);
        let mut requests: Vec<(u64, u16)> = (0..self.queue_size)
            .filter(|head| {
                self.memory.load_value::<u8>(self.locate_field(*head, IS_INFLIGHT_OFFSET)) != 0
            })
            .map(|head| (self.memory.load_value(self.locate_field(head, COUNTER_OFFSET)), head))
            .collect();
        requests.sort_unstable();
        self.next_counter = requests.last().map_or(0, |(counter, _)| counter.wrapping_add(1));
        Some(requests.into_iter().map(|(_, head)| head).collect())
    }

    #[inline]
    pub fn record_request(&mut self, head: u16) {
        self.memory.store_value(self.locate_field(head, COUNTER_OFFSET), self.next_counter);
        self.memory.store_value(self.locate_field(head, IS_INFLIGHT_OFFSET), 1_u8);
        self.next_counter = self.next_counter.wrapping_add(1);
    }

    /// Undoes the latest [`Self::record_request`].
    pub fn remove_request(&self, head: u16) {
        self.memory.store_value(self.locate_field(head, IS_INFLIGHT_OFFSET), 0_u8);
    }

    /// Adds `head` to the batch that the next update of the used index publishes.
    #[inline]
    pub fn record_completion(&self, head: u16) {
        let next: u16 = self.memory.load_value(LAST_BATCH_HEAD_OFFSET);
        self.memory.store_value(self.locate_field(head, NEXT_OFFSET), next);
        self.memory.store_value(LAST_BATCH_HEAD_OFFSET, head);
    }

    /// Removes the batch that advanced the used ring to `used_index`. A restart can repeat it.
    pub fn remove_published(&self, used_index: u16) {
        let batch_size = used_index.wrapping_sub(self.memory.load_value(USED_INDEX_OFFSET));
        let mut head = self.memory.load_value(LAST_BATCH_HEAD_OFFSET);
        for _ in 0..batch_size.min(self.queue_size) {
            self.memory.store_value(self.locate_field(head, IS_INFLIGHT_OFFSET), 0_u8);
            head = self.memory.load_value(self.locate_field(head, NEXT_OFFSET));
        }
        self.memory.store_value(USED_INDEX_OFFSET, used_index);
    }

    /// No request may be outstanding. The client can then reset the rings and keep the log.
    pub fn mark_unused(&self) {
        self.memory.store_value(VERSION_OFFSET, 0_u16);
    }
}

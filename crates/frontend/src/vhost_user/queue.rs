//! One running request queue: descriptor chains become operations, and results become used entries.

use std::sync::Arc;

use pipevol_protocol::{Operation, OperationResult, Output};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

use super::block::{BlockRequest, PayloadAllocator, Serial, Status, decode_request};
use super::chain::{Chain, DescriptorTable};
use super::inflight::InflightLog;
use super::memory::{GuestMemory, GuestRange, ScatterList};
use super::notifier::Notifier;
use super::ring::{RingLayout, Rings};
use super::{ProtocolError, QueueError};

pub enum GuestRequest {
    /// Execute the operation, then call [`Queue::complete_request`] once.
    Operation(ReplyContext, Operation),
    /// The request was invalid or needs no volume, and is already complete.
    Answered,
}

/// What a completion needs from its request.
pub struct ReplyContext {
    head: u16,
    output: ScatterList,
    status: GuestRange,
}

/// What the client can change without stopping the queue.
#[derive(Clone, Default)]
pub(super) struct QueueSettings {
    pub is_enabled: bool,
    /// See [`super::Device::is_memory_changing`].
    pub is_memory_changing: bool,
    pub call_notifier: Option<Arc<Notifier>>,
    pub error_notifier: Option<Arc<Notifier>>,
}

pub(super) struct QueueConfig {
    pub memory: GuestMemory,
    pub layout: RingLayout,
    pub next_available: u16,
    pub inflight: Option<InflightLog>,
    pub features: u64,
    pub serial: Serial,
    pub settings: QueueSettings,
}

pub struct Queue {
    memory: GuestMemory,
    descriptors: DescriptorTable,
    rings: Rings,
    inflight: Option<InflightLog>,
    /// The heads of the requests that an earlier connection took and did not complete.
    recovered_heads: std::vec::IntoIter<u16>,
    is_last_request_recovered: bool,
    last_descriptor_count: usize,
    outstanding_count: usize,
    has_unpublished_completions: bool,
    /// The last interrupt may have been lost with a process or with an eventfd.
    needs_interrupt: bool,
    is_write_through: bool,
    serial: Serial,
    settings: QueueSettings,
}

impl Queue {
    pub(super) fn new(config: QueueConfig) -> Result<Self, ProtocolError> {
        let QueueConfig { memory, layout, mut inflight, features, serial, settings, .. } = config;
        let mut rings = Rings::new(&memory, layout, features & 1 << VIRTIO_RING_F_EVENT_IDX != 0)?;
        let used_index = rings.get_published_used();
        let recovered_heads = inflight.as_mut().and_then(|log| log.recover_requests(used_index));
        // After a disconnect, the client does not know how many requests were taken. QEMU
        // then passes the used index, and cloud-hypervisor the available index.
        rings.set_next_available(match &recovered_heads {
            Some(heads) => used_index.wrapping_add(heads.len() as u16),
            None if rings.can_resume_at_used_index() => used_index,
            None => config.next_available,
        });
        let address = layout.descriptor_address;
        Ok(Self {
            memory,
            descriptors: DescriptorTable { address, entry_count: layout.size.into() },
            rings,
            inflight,
            recovered_heads: recovered_heads.unwrap_or_default().into_iter(),
            is_last_request_recovered: false,
            last_descriptor_count: 0,
            outstanding_count: 0,
            has_unpublished_completions: false,
            needs_interrupt: true,
            is_write_through: features & 1 << VIRTIO_BLK_F_FLUSH == 0,
            serial,
            settings,
        })
    }

    /// The data of a write is a private copy, which the guest can no longer change.
    #[inline]
    pub fn take_request(
        &mut self,
        allocator: &impl PayloadAllocator,
    ) -> Result<Option<GuestRequest>, QueueError> {
        let Some(head) = self.take_head()? else { return Ok(None) };
        let (chain, status) = Chain::read_descriptors(&self.memory, self.descriptors, head)?;
        let request = decode_request(&self.memory, &chain, self.is_write_through, allocator);
        self.memory.fault.check_accesses()?;
        self.last_descriptor_count = chain.descriptor_count;
        self.outstanding_count += 1;
        let context = ReplyContext { head, output: chain.writable, status };
        match request {
            Ok(BlockRequest::Operation(operation)) => {
                return Ok(Some(GuestRequest::Operation(context, operation)));
            }
            Ok(BlockRequest::GetSerial) => self.push_output(&context, &[self.serial]),
            Err(status) => self.push_status(&context, status, 0),
        }
        Ok(Some(GuestRequest::Answered))
    }

    /// The length of the chain of the latest request that was taken.
    pub fn get_last_descriptor_count(&self) -> usize {
        self.last_descriptor_count
    }

    #[inline]
    fn take_head(&mut self) -> Result<Option<u16>, QueueError> {
        let recovered_head = self.recovered_heads.next();
        if recovered_head.is_some() || !self.settings.is_enabled {
            self.is_last_request_recovered |= recovered_head.is_some();
            return Ok(recovered_head);
        }
        let available_index = self.rings.get_next_available();
        let Some(head) = self.rings.pop_available()? else { return Ok(None) };
        if self.settings.is_memory_changing && !self.is_chain_mapped(head) {
            // The request stays in the ring until the settings or the memory change again.
            self.rings.set_next_available(available_index);
            self.refuse_requests();
            return Ok(None);
        }
        if let Some(log) = &mut self.inflight {
            log.record_request(head);
        }
        self.is_last_request_recovered = false;
        Ok(Some(head))
    }

    /// Whether the queue takes new requests. Otherwise the client may be waiting for it to drain.
    pub fn is_enabled(&self) -> bool {
        self.settings.is_enabled
    }

    /// Returns the latest request to the available ring if it came from there, and `withdraw` cancels it.
    pub fn return_last_request(&mut self, withdraw: impl FnOnce() -> Option<ReplyContext>) {
        if !self.is_last_request_recovered
            && let Some(context) = withdraw()
        {
            if let Some(log) = &self.inflight {
                log.remove_request(context.head);
            }
            self.rings.set_next_available(self.rings.get_next_available().wrapping_sub(1));
            self.outstanding_count -= 1;
        }
    }

    #[cold]
    fn is_chain_mapped(&self, head: u16) -> bool {
        Chain::read_descriptors(&self.memory, self.descriptors, head)
            .is_ok_and(|(chain, _)| !chain.is_malformed)
    }

    /// The guest sees the result after the next `publish_completions`.
    #[inline]
    pub fn complete_request(&mut self, context: ReplyContext, result: OperationResult) {
        match result {
            Ok(Output::Data(buffers)) => self.push_output(&context, &buffers),
            Ok(_) => self.push_status(&context, Status::Ok, 0),
            Err(_) => self.push_status(&context, Status::IoError, 0),
        }
    }

    #[inline]
    fn push_output(&mut self, context: &ReplyContext, buffers: &[impl AsRef<[u8]>]) {
        let output_bytes = self.memory.write_buffers(&context.output.ranges, buffers);
        self.push_status(context, Status::Ok, output_bytes as u32);
    }

    #[inline]
    fn push_status(&mut self, context: &ReplyContext, status: Status, output_bytes: u32) {
        self.memory.write_buffers(&[context.status], &[[status as u8]]);
        self.rings.push_used(context.head, output_bytes + 1);
        if let Some(log) = &self.inflight {
            log.record_completion(context.head);
        }
        self.outstanding_count -= 1;
        self.has_unpublished_completions = true;
    }

    /// Updates the used index once, and sends at most one interrupt.
    pub fn publish_completions(&mut self) -> Result<(), QueueError> {
        self.memory.fault.check_accesses()?;
        if std::mem::take(&mut self.has_unpublished_completions) {
            self.needs_interrupt |= self.rings.publish_used();
            if let Some(log) = &self.inflight {
                log.remove_published(self.rings.get_published_used());
            }
        }
        match (std::mem::take(&mut self.needs_interrupt), &self.settings.call_notifier) {
            (true, Some(notifier)) => Ok(notifier.send_signal()?),
            _ => Ok(()),
        }
    }

    pub fn has_request(&mut self) -> bool {
        self.recovered_heads.len() > 0
            || (self.settings.is_enabled && self.rings.count_available() > 0)
    }

    /// Returns true if the caller can wait for the kick eventfd, and false if a request is ready.
    pub fn enable_kicks_if_empty(&mut self) -> bool {
        self.recovered_heads.len() == 0
            && (!self.settings.is_enabled || self.rings.enable_kicks_if_empty())
    }

    pub(super) fn apply_settings(&mut self, settings: QueueSettings) {
        (self.settings, self.needs_interrupt) = (settings, true);
    }

    pub(super) fn refuse_requests(&mut self) {
        self.settings.is_enabled = false;
    }

    pub(super) fn is_drained(&self) -> bool {
        self.outstanding_count + self.recovered_heads.len() == 0
            && !(self.has_unpublished_completions || self.needs_interrupt)
    }

    /// Returns the index at which another process can continue, if no request is outstanding. The log stays
    /// in use, because it may have requests to recover.
    pub(super) fn get_resume_index(&self) -> Option<u16> {
        (self.outstanding_count == 0 && !self.has_unpublished_completions)
            .then(|| self.rings.get_next_available())
    }

    /// Returns the index at which the queue would continue.
    pub(super) fn close_queue(self) -> u16 {
        if let Some(log) = &self.inflight {
            log.mark_unused();
        }
        self.rings.get_next_available()
    }

    /// As `close_queue`, but tells the client. Zeros from a truncated file look like a malformed
    /// ring, so it also returns the actual cause of `error`.
    pub(super) fn fail_queue(self, error: QueueError) -> (u16, QueueError) {
        if let Some(notifier) = &self.settings.error_notifier {
            // The caller reports `error`, whether or not the client learns of it.
            let _ = notifier.send_signal();
        }
        (self.rings.get_next_available(), self.memory.fault.check_accesses().err().unwrap_or(error))
    }
}

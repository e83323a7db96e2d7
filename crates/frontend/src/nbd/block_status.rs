//! The metadata contexts of a connection, and the payloads of their replies.

use pipevol_protocol::{Diff, Extent, Operation, Output, SnapshotId};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::wire::*;

pub(super) const ALLOCATION_CONTEXT_ID: u32 = 1;
pub(super) const BITMAP_CONTEXT_ID: u32 = 2;
/// A request for one extent examines this multiple of the previous extent's length, and at least
/// `MIN_EXTENT_SEARCH_BYTES`.
const EXTENT_SEARCH_FACTOR: u64 = 64;
const MIN_EXTENT_SEARCH_BYTES: u64 = 1 << 20;
/// Bounds a connection's cache to 256 KiB for each context.
const MAX_CACHED_EXTENT_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StatusContexts {
    pub has_allocation: bool,
    /// The snapshot that the selected dirty bitmap compares with.
    bitmap_base: Option<SnapshotId>,
    /// The length of the first extent in the latest reply.
    previous_extent_bytes: u64,
    /// Each context's latest answer to a request for one extent. It is empty without a bitmap, because
    /// only a bitmap proves that the export is a snapshot, whose answers never change.
    #[serde(skip)]
    cache: Vec<CachedExtents>,
    /// The export's size. The cache must not answer a request that ends above it.
    size_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct CachedExtents {
    context_id: u32,
    start: u64,
    /// The end offset and the flags of each extent.
    extents: Vec<(u64, u32)>,
}

impl CachedExtents {
    fn new(context_id: u32, start: u64, descriptors: &[BlockDescriptor]) -> Self {
        let extents = descriptors.iter().scan(start, |end, descriptor| {
            *end += u64::from(descriptor.length.get());
            Some((*end, descriptor.flags.get()))
        });
        Self { context_id, start, extents: extents.take(MAX_CACHED_EXTENT_COUNT).collect() }
    }

    fn encode_first_extent(&self, request: &RequestHeader) -> Option<Vec<u8>> {
        let offset = request.offset.get();
        let index = self.extents.partition_point(|&(end, _)| end <= offset);
        let &(end, flags) = self.extents.get(index).filter(|_| offset >= self.start)?;
        let length = (end - offset).min(request.length.get().into()) as u32;
        let descriptor = BlockDescriptor { length: length.into(), flags: flags.into() };
        Some(encode_payload(self.context_id, &[descriptor]))
    }
}

impl StatusContexts {
    pub fn select_bitmap(&mut self, base: SnapshotId, size_bytes: u64) {
        (self.bitmap_base, self.size_bytes) = (Some(base), size_bytes);
    }

    pub fn is_empty(&self) -> bool {
        !self.has_allocation && self.bitmap_base.is_none()
    }

    /// Returns the payload of each context's chunk, if the cache answers `request`.
    pub fn encode_cached_payloads(&self, request: &RequestHeader) -> Option<Vec<Vec<u8>>> {
        let end = request.offset.get().checked_add(request.length.get().into())?;
        if !is_single_extent(request) || self.cache.is_empty() || end > self.size_bytes {
            return None;
        }
        self.cache.iter().map(|extents| extents.encode_first_extent(request)).collect()
    }

    pub fn build_operation(&self, request: &RequestHeader) -> Operation {
        let (offset, mut length) = (request.offset.get(), u64::from(request.length.get()));
        // QEMU maps a volume one extent at a time, and each request covers 2 GiB. The replicas would
        // list thousands of extents for each, and without the cache only the first is used.
        if is_single_extent(request) && self.bitmap_base.is_none() {
            let search_bytes =
                self.previous_extent_bytes.next_power_of_two() * EXTENT_SEARCH_FACTOR;
            length = length.min(search_bytes.max(MIN_EXTENT_SEARCH_BYTES));
        }
        match self.bitmap_base {
            Some(base) => {
                Operation::Diff { offset, length, base, includes_allocation: self.has_allocation }
            }
            None => Operation::BlockStatus { offset, length },
        }
    }

    /// Returns the payload of each context's chunk. `status` is the result of `request`.
    pub fn encode_payloads(&mut self, request: &RequestHeader, status: Output) -> Vec<Vec<u8>> {
        let lists = match status {
            Output::Extents(extents) => vec![describe_allocation(&extents)],
            Output::Diff(diff) => {
                let allocation = diff.allocation.as_deref().map(describe_allocation);
                allocation.into_iter().chain([describe_diff(request.offset.get(), &diff)]).collect()
            }
            Output::Done | Output::Data(_) => unreachable!("the result is not a block status"),
        };
        if is_single_extent(request) && self.bitmap_base.is_some() {
            let start = request.offset.get();
            self.cache = Vec::from_iter(
                lists.iter().map(|(id, descriptors)| CachedExtents::new(*id, start, descriptors)),
            );
        }
        let encode_list = |(context_id, descriptors): (u32, Vec<BlockDescriptor>)| {
            self.previous_extent_bytes = descriptors[0].length.get().into();
            let count = if is_single_extent(request) { 1 } else { descriptors.len() };
            encode_payload(context_id, &descriptors[..count])
        };
        lists.into_iter().map(encode_list).collect()
    }
}

fn encode_payload(context_id: u32, descriptors: &[BlockDescriptor]) -> Vec<u8> {
    [&context_id.to_be_bytes(), descriptors.as_bytes()].concat()
}

fn is_single_extent(request: &RequestHeader) -> bool {
    request.flags.get() & CMD_FLAG_REQ_ONE != 0
}

fn describe_allocation(extents: &[Extent]) -> (u32, Vec<BlockDescriptor>) {
    let mut descriptors = Vec::new();
    for extent in extents {
        let flags = if extent.is_allocated { 0 } else { STATE_HOLE | STATE_ZERO };
        append_descriptor(&mut descriptors, extent.length, flags);
    }
    (ALLOCATION_CONTEXT_ID, descriptors)
}

fn describe_diff(mut offset: u64, diff: &Diff) -> (u32, Vec<BlockDescriptor>) {
    let mut descriptors = Vec::new();
    for range in &diff.ranges {
        append_descriptor(&mut descriptors, range.offset - offset, 0);
        append_descriptor(&mut descriptors, range.length, STATE_DIRTY);
        offset = range.get_end();
    }
    append_descriptor(&mut descriptors, diff.end - offset, 0);
    (BITMAP_CONTEXT_ID, descriptors)
}

fn append_descriptor(descriptors: &mut Vec<BlockDescriptor>, length: u64, flags: u32) {
    // An extent lies within its request, whose length has 32 bits.
    let length = length as u32;
    match descriptors.last_mut() {
        _ if length == 0 => {}
        Some(last) if last.flags == flags => last.length += length,
        _ => descriptors.push(BlockDescriptor { length: length.into(), flags: flags.into() }),
    }
}

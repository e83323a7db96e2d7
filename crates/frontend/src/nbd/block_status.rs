//! The metadata contexts of a connection, and the payloads of their replies.

use pipevol_protocol::{Diff, Extent, Operation, Output, SnapshotId};
use zerocopy::IntoBytes;

use super::wire::*;

pub(super) const ALLOCATION_CONTEXT_ID: u32 = 1;
pub(super) const BITMAP_CONTEXT_ID: u32 = 2;
/// A request for one extent examines this multiple of the previous extent's length, and at least
/// `MIN_EXTENT_SEARCH_BYTES`.
const EXTENT_SEARCH_FACTOR: u64 = 64;
const MIN_EXTENT_SEARCH_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct StatusContexts {
    pub has_allocation: bool,
    /// The snapshot that the selected dirty bitmap compares with.
    pub bitmap_base: Option<SnapshotId>,
    /// The length of the first extent in the latest reply.
    previous_extent_bytes: u64,
}

impl StatusContexts {
    pub fn is_empty(self) -> bool {
        !self.has_allocation && self.bitmap_base.is_none()
    }

    pub fn build_operation(self, request: &RequestHeader) -> Operation {
        let (offset, mut length) = (request.offset.get(), u64::from(request.length.get()));
        // QEMU maps a volume one extent at a time, and each request covers 2 GiB. The replicas would
        // list thousands of extents for each, of which the reply can hold only the first.
        if is_single_extent(request) {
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
        let encode_payload = |(context_id, descriptors): (u32, Vec<BlockDescriptor>)| {
            self.previous_extent_bytes = descriptors[0].length.get().into();
            let count = if is_single_extent(request) { 1 } else { descriptors.len() };
            [&context_id.to_be_bytes(), descriptors[..count].as_bytes()].concat()
        };
        lists.into_iter().map(encode_payload).collect()
    }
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

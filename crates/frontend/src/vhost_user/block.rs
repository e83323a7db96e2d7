//! The virtio block device: its features, configuration space and request format.

use std::mem::offset_of;

use bytes::{Bytes, BytesMut};
use pipevol_protocol::{BLOCK_SIZE, Checksum, MAX_PAYLOAD_BYTES, Operation};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};
use zerocopy::FromBytes;
use zerocopy::little_endian::{U32, U64};

use super::MAX_QUEUE_COUNT;
use super::chain::Chain;
use super::memory::GuestMemory;

const SECTOR_BYTES: u64 = 512;
const SECTORS_PER_BLOCK: u16 = (BLOCK_SIZE as u64 / SECTOR_BYTES) as u16;
/// With its header and status, a request then fits QEMU's default queue of 128 descriptors.
const MAX_SEGMENT_COUNT: u32 = 126;
/// Keeps every request within `MAX_PAYLOAD_BYTES`, for which virtio has no field.
const MAX_SEGMENT_BYTES: u32 = MAX_PAYLOAD_BYTES as u32 / MAX_SEGMENT_COUNT.next_power_of_two();
/// 1 GiB, because drivers keep the length in bytes in 32 bits.
const MAX_ZERO_SECTORS: u32 = 1 << 21;
const SERIAL_BYTES: usize = VIRTIO_BLK_ID_BYTES as usize;
const HEADER_BYTES: usize = size_of::<RequestHeader>();
const RANGE_BYTES: usize = size_of::<ZeroRange>();

pub(super) type Serial = [u8; SERIAL_BYTES];

#[derive(Clone, Debug)]
pub struct Export {
    pub name: String,
    pub size_bytes: u64,
    pub is_read_only: bool,
}

impl Export {
    /// Lacks `VIRTIO_BLK_F_CONFIG_WCE`: a restart would forget that the guest chose write-through.
    pub(super) fn get_features(&self) -> u64 {
        let common = [
            VIRTIO_F_VERSION_1,
            VIRTIO_RING_F_EVENT_IDX,
            VIRTIO_RING_F_INDIRECT_DESC,
            VIRTIO_BLK_F_SIZE_MAX,
            VIRTIO_BLK_F_SEG_MAX,
            VIRTIO_BLK_F_BLK_SIZE,
            VIRTIO_BLK_F_TOPOLOGY,
            VIRTIO_BLK_F_FLUSH,
            VIRTIO_BLK_F_MQ,
        ];
        let access: &[u32] = match self.is_read_only {
            true => &[VIRTIO_BLK_F_RO],
            false => &[VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES],
        };
        common.iter().chain(access).map(|bit| 1_u64 << bit).sum()
    }

    pub(super) fn encode_config(&self) -> Vec<u8> {
        let mut config = vec![0; size_of::<virtio_blk_config>()];
        macro_rules! set_fields {
            ($($field:ident: $value:expr,)*) => {$({
                let typed = virtio_blk_config { $field: $value, ..Default::default() };
                let bytes = { typed.$field }.to_le_bytes();
                let offset = offset_of!(virtio_blk_config, $field);
                config[offset..][..bytes.len()].copy_from_slice(&bytes);
            })*};
        }
        set_fields! {
            capacity: self.size_bytes / SECTOR_BYTES,
            size_max: MAX_SEGMENT_BYTES,
            seg_max: MAX_SEGMENT_COUNT,
            blk_size: SECTOR_BYTES as u32,
            physical_block_exp: SECTORS_PER_BLOCK.ilog2() as u8,
            min_io_size: SECTORS_PER_BLOCK,
            num_queues: MAX_QUEUE_COUNT as u16,
            max_discard_sectors: MAX_ZERO_SECTORS,
            max_discard_seg: 1,
            discard_sector_alignment: SECTORS_PER_BLOCK.into(),
            max_write_zeroes_sectors: MAX_ZERO_SECTORS,
            max_write_zeroes_seg: 1,
            write_zeroes_may_unmap: 1,
        }
        config
    }

    /// The name or, if that is too long, its prefix and its hash.
    pub(super) fn build_serial(&self) -> Serial {
        let mut serial = Serial::default();
        serial.iter_mut().zip(self.name.bytes()).for_each(|(output, byte)| *output = byte);
        if self.name.len() > SERIAL_BYTES {
            let suffix = format!("-{:08x}", Checksum::compute(self.name.as_bytes()).0 as u32);
            serial[SERIAL_BYTES - suffix.len()..].copy_from_slice(suffix.as_bytes());
        }
        serial
    }
}

/// Provides the private memory into which the data of a write is copied.
pub trait PayloadAllocator {
    /// A write of any other range fails without a copy.
    fn is_writable(&self, offset: u64, length: u64) -> bool;

    /// Passes `fill` an empty buffer with a capacity of at least `length`, and returns its contents.
    fn build_payload(&self, length: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes;
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Status {
    Ok = VIRTIO_BLK_S_OK as u8,
    IoError = VIRTIO_BLK_S_IOERR as u8,
    Unsupported = VIRTIO_BLK_S_UNSUPP as u8,
}

pub(super) enum BlockRequest {
    Operation(Operation),
    GetSerial,
}

#[derive(FromBytes)]
#[repr(C)]
struct RequestHeader {
    kind: U32,
    _reserved: U32,
    sector: U64,
}

#[derive(FromBytes)]
#[repr(C)]
struct ZeroRange {
    sector: U64,
    sector_count: U32,
    flags: U32,
}

/// `is_durable` applies to every mutation, since virtio has no force unit access.
#[inline]
pub(super) fn decode_request(
    memory: &GuestMemory,
    chain: &Chain,
    is_durable: bool,
    allocator: &impl PayloadAllocator,
) -> Result<BlockRequest, Status> {
    let header = memory.read_array::<HEADER_BYTES>(&chain.readable, 0);
    let header = header.filter(|_| !chain.is_malformed).ok_or(Status::IoError)?;
    let header: RequestHeader = zerocopy::transmute!(header);
    let input_bytes = chain.readable.length_bytes - HEADER_BYTES as u64;
    let operation = match (header.kind.get(), input_bytes, chain.writable.length_bytes) {
        (VIRTIO_BLK_T_IN, 0, length) => {
            Operation::Read { offset: validate_transfer(header.sector, length)?, length }
        }
        (VIRTIO_BLK_T_OUT, length, 0) => {
            let offset = validate_transfer(header.sector, length)?;
            if !allocator.is_writable(offset, length) {
                return Err(Status::IoError);
            }
            let data = allocator.build_payload(length as usize, |buffer| {
                memory.append_bytes(&chain.readable, HEADER_BYTES, buffer);
            });
            Operation::Write { offset, data, is_durable }
        }
        (VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT, ..) => return Err(Status::IoError),
        (kind @ (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES), ..) => {
            decode_zero_range(memory, chain, kind, is_durable)?
        }
        (VIRTIO_BLK_T_FLUSH, ..) => Operation::Flush,
        (VIRTIO_BLK_T_GET_ID, ..) => return Ok(BlockRequest::GetSerial),
        _ => return Err(Status::Unsupported),
    };
    Ok(BlockRequest::Operation(operation))
}

/// Returns the offset in bytes.
#[inline]
fn validate_transfer(sector: U64, length: u64) -> Result<u64, Status> {
    let is_valid = length <= MAX_PAYLOAD_BYTES && length.is_multiple_of(SECTOR_BYTES);
    sector.get().checked_mul(SECTOR_BYTES).filter(|_| is_valid).ok_or(Status::IoError)
}

fn decode_zero_range(
    memory: &GuestMemory,
    chain: &Chain,
    kind: u32,
    is_durable: bool,
) -> Result<Operation, Status> {
    let range = memory.read_array::<RANGE_BYTES>(&chain.readable, HEADER_BYTES);
    let range = range.ok_or(Status::IoError)?;
    let range: ZeroRange = zerocopy::transmute!(range);
    // The unmap flag has no effect: every write takes a new slot, so stored zeros reserve nothing.
    let known_flags =
        if kind == VIRTIO_BLK_T_DISCARD { 0 } else { VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP };
    let has_several_ranges = chain.readable.length_bytes > (HEADER_BYTES + RANGE_BYTES) as u64;
    if has_several_ranges || range.flags.get() & !known_flags != 0 {
        return Err(Status::Unsupported);
    }
    let offset = range.sector.get().checked_mul(SECTOR_BYTES).ok_or(Status::IoError)?;
    let length = u64::from(range.sector_count.get()) * SECTOR_BYTES;
    Ok(Operation::Zero { offset, length, is_durable })
}

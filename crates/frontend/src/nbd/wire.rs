//! NBD constants and fixed-size messages. The constants have the specification's names, without
//! the `NBD_` prefix.

use zerocopy::big_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub const DEFAULT_PORT: u16 = 10809;
/// The longest export name, metadata context name or error message.
pub const MAX_STRING_BYTES: usize = 4096;

pub const INIT_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
pub const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;

// Handshake flags.
pub const FLAG_FIXED_NEWSTYLE: u16 = 1 << 0;
pub const FLAG_NO_ZEROES: u16 = 1 << 1;

// Client flags.
pub const FLAG_C_FIXED_NEWSTYLE: u32 = 1 << 0;
pub const FLAG_C_NO_ZEROES: u32 = 1 << 1;

// Transmission flags.
pub const FLAG_HAS_FLAGS: u16 = 1 << 0;
pub const FLAG_READ_ONLY: u16 = 1 << 1;
pub const FLAG_SEND_FLUSH: u16 = 1 << 2;
pub const FLAG_SEND_FUA: u16 = 1 << 3;
pub const FLAG_SEND_TRIM: u16 = 1 << 5;
pub const FLAG_SEND_WRITE_ZEROES: u16 = 1 << 6;
pub const FLAG_SEND_DF: u16 = 1 << 7;
pub const FLAG_CAN_MULTI_CONN: u16 = 1 << 8;
pub const FLAG_SEND_FAST_ZERO: u16 = 1 << 11;

pub const OPT_EXPORT_NAME: u32 = 1;
pub const OPT_ABORT: u32 = 2;
pub const OPT_LIST: u32 = 3;
pub const OPT_STARTTLS: u32 = 5;
pub const OPT_INFO: u32 = 6;
pub const OPT_GO: u32 = 7;
pub const OPT_STRUCTURED_REPLY: u32 = 8;
pub const OPT_LIST_META_CONTEXT: u32 = 9;
pub const OPT_SET_META_CONTEXT: u32 = 10;

pub const REP_ACK: u32 = 1;
pub const REP_SERVER: u32 = 2;
pub const REP_INFO: u32 = 3;
pub const REP_META_CONTEXT: u32 = 4;
/// Set in every error reply type.
pub const REP_FLAG_ERROR: u32 = 1 << 31;
pub const REP_ERR_UNSUP: u32 = REP_FLAG_ERROR | 1;
pub const REP_ERR_INVALID: u32 = REP_FLAG_ERROR | 3;
pub const REP_ERR_TLS_REQD: u32 = REP_FLAG_ERROR | 5;
pub const REP_ERR_UNKNOWN: u32 = REP_FLAG_ERROR | 6;
pub const REP_ERR_TOO_BIG: u32 = REP_FLAG_ERROR | 9;

pub const INFO_EXPORT: u16 = 0;
pub const INFO_NAME: u16 = 1;
pub const INFO_DESCRIPTION: u16 = 2;
pub const INFO_BLOCK_SIZE: u16 = 3;

pub const CMD_READ: u16 = 0;
pub const CMD_WRITE: u16 = 1;
pub const CMD_DISC: u16 = 2;
pub const CMD_FLUSH: u16 = 3;
pub const CMD_TRIM: u16 = 4;
pub const CMD_WRITE_ZEROES: u16 = 6;
pub const CMD_BLOCK_STATUS: u16 = 7;

pub const CMD_FLAG_FUA: u16 = 1 << 0;
pub const CMD_FLAG_NO_HOLE: u16 = 1 << 1;
pub const CMD_FLAG_DF: u16 = 1 << 2;
pub const CMD_FLAG_REQ_ONE: u16 = 1 << 3;
pub const CMD_FLAG_FAST_ZERO: u16 = 1 << 4;

pub const REPLY_FLAG_DONE: u16 = 1 << 0;

pub const REPLY_TYPE_NONE: u16 = 0;
pub const REPLY_TYPE_OFFSET_DATA: u16 = 1;
pub const REPLY_TYPE_BLOCK_STATUS: u16 = 5;
/// Set in every error chunk type.
pub const REPLY_TYPE_FLAG_ERROR: u16 = 1 << 15;
pub const REPLY_TYPE_ERROR: u16 = REPLY_TYPE_FLAG_ERROR | 1;

pub const EPERM: u32 = 1;
pub const EIO: u32 = 5;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;
pub const EOVERFLOW: u32 = 75;

pub const BASE_ALLOCATION: &str = "base:allocation";
pub const STATE_HOLE: u32 = 1 << 0;
pub const STATE_ZERO: u32 = 1 << 1;

/// QEMU defines these contexts. The bitmap's name follows.
pub const DIRTY_BITMAP_PREFIX: &str = "qemu:dirty-bitmap:";
pub const STATE_DIRTY: u32 = 1 << 0;

/// Defines structs whose memory layout is their wire format.
macro_rules! define_messages {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        #[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
        #[repr(C)]
        $item
    )*};
}

define_messages! {
    /// The server's first message. The client answers with its 32-bit flags.
    pub struct Greeting {
        pub init_magic: U64,
        pub option_magic: U64,
        pub flags: U16,
    }

    /// Followed by `length` bytes of option data.
    pub struct OptionHeader {
        pub magic: U64,
        pub option: U32,
        pub length: U32,
    }

    /// Followed by `length` bytes of reply data.
    pub struct OptionReplyHeader {
        pub magic: U64,
        pub option: U32,
        pub reply_type: U32,
        pub length: U32,
    }

    /// The reply to [`OPT_EXPORT_NAME`], and the data after the 16-bit type [`INFO_EXPORT`].
    pub struct ExportInfo {
        pub size_bytes: U64,
        pub flags: U16,
    }

    /// The data after the 16-bit type [`INFO_BLOCK_SIZE`].
    pub struct BlockSizeInfo {
        pub minimum_bytes: U32,
        pub preferred_bytes: U32,
        pub max_payload_bytes: U32,
    }

    /// Followed by `length` bytes of data if the command is [`CMD_WRITE`].
    pub struct RequestHeader {
        pub magic: U32,
        pub flags: U16,
        pub command: U16,
        pub cookie: U64,
        pub offset: U64,
        pub length: U32,
    }

    /// Followed by the data of a successful [`CMD_READ`].
    pub struct SimpleReplyHeader {
        pub magic: U32,
        pub error: U32,
        pub cookie: U64,
    }

    /// One chunk of a structured reply, followed by `length` bytes of payload.
    pub struct ChunkHeader {
        pub magic: U32,
        pub flags: U16,
        pub reply_type: U16,
        pub cookie: U64,
        pub length: U32,
    }

    /// One extent in a [`REPLY_TYPE_BLOCK_STATUS`] chunk.
    pub struct BlockDescriptor {
        pub length: U32,
        pub flags: U32,
    }
}

impl OptionHeader {
    pub fn new(option: u32, length: u32) -> Self {
        Self { magic: OPTION_MAGIC.into(), option: option.into(), length: length.into() }
    }
}

impl RequestHeader {
    #[inline]
    pub fn new(command: u16, flags: u16, cookie: u64, offset: u64, length: u32) -> Self {
        Self {
            magic: REQUEST_MAGIC.into(),
            flags: flags.into(),
            command: command.into(),
            cookie: cookie.into(),
            offset: offset.into(),
            length: length.into(),
        }
    }
}

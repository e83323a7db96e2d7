//! The envelope of every stored structure: magic number, format version, payload length, payload
//! and checksum. Every future format keeps it, so a newer version can be told from damage.

use pipevol_protocol::{Checksum, StoreError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Result;
use crate::stored::version2;

/// The version that is written. A store can hold structures of every version that is read.
pub const FORMAT_VERSION: u32 = 7;
pub const HEADER_BYTES: usize = size_of::<Header>();
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<U64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Structure {
    Superblock,
    Manifest,
    LogRecord,
    RunDescriptor,
    EntryPage,
    SlotBitmap,
    JournalFrame,
    JournalMarkers,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    version: U32,
    payload_bytes: U32,
}

pub struct OpenedEnvelope<'a> {
    pub payload: &'a [u8],
    pub checksum: Checksum,
    pub version: u32,
}

impl Structure {
    fn get_magic(self) -> [u8; 4] {
        *match self {
            Self::Superblock => b"PVSB",
            Self::Manifest => b"PVMF",
            Self::LogRecord => b"PVLG",
            Self::RunDescriptor => b"PVRD",
            Self::EntryPage => b"PVEP",
            Self::SlotBitmap => b"PVBM",
            Self::JournalFrame => b"PVJF",
            Self::JournalMarkers => b"PVJM",
        }
    }

    pub fn build_damage_error(self, problem: &str) -> StoreError {
        StoreError::Damaged(format!("{self:?} {problem}"))
    }

    /// Completes the envelope in `buffer`, which came from [`start_envelope`].
    pub fn seal_envelope(self, buffer: &mut Vec<u8>) -> Checksum {
        let header = Header {
            magic: self.get_magic(),
            version: FORMAT_VERSION.into(),
            payload_bytes: ((buffer.len() - HEADER_BYTES) as u32).into(),
        };
        buffer[..HEADER_BYTES].copy_from_slice(header.as_bytes());
        let checksum = Checksum::compute(buffer);
        buffer.extend(checksum.0.to_le_bytes());
        checksum
    }

    /// The unverified length of the envelope that starts `bytes`, if its header is there.
    pub fn parse_length(self, bytes: &[u8]) -> Option<usize> {
        let (header, _) = Header::ref_from_prefix(bytes).ok()?;
        (header.magic == self.get_magic())
            .then(|| header.payload_bytes.get() as usize + OVERHEAD_BYTES)
    }

    /// Verifies the envelope that starts `bytes`.
    pub fn open_envelope(self, bytes: &[u8]) -> Result<OpenedEnvelope<'_>> {
        let (covered, stored) = self
            .parse_length(bytes)
            .and_then(|length| U64::read_from_suffix(bytes.get(..length)?).ok())
            .ok_or_else(|| self.build_damage_error("is missing or truncated"))?;
        let (header, payload) = Header::ref_from_prefix(covered).expect("the header was parsed");
        let (version, checksum) = (header.version.get(), Checksum::compute(covered));
        if checksum.0 != stored.get() {
            let problem = format!("of format version {version} fails its checksum");
            return Err(self.build_damage_error(&problem));
        }
        if !(version2::VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(StoreError::UnknownFormat(version));
        }
        Ok(OpenedEnvelope { payload, checksum, version })
    }

    /// Decodes one value from the start of `payload`, and advances `payload` past it.
    pub fn take_value<T: DeserializeOwned>(self, payload: &mut &[u8]) -> Result<T> {
        let (value, remainder) = postcard::take_from_bytes(payload)
            .map_err(|error| self.build_damage_error(&format!("is malformed: {error}")))?;
        *payload = remainder;
        Ok(value)
    }

    /// As [`Self::take_value`], for a last field that earlier format versions lack.
    pub fn take_added_value<T: DeserializeOwned + Default>(self, payload: &mut &[u8]) -> Result<T> {
        if payload.is_empty() { Ok(T::default()) } else { self.take_value(payload) }
    }
}

/// Returns a buffer to which the caller appends the payload.
pub fn start_envelope(capacity_bytes: usize) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(capacity_bytes);
    buffer.extend([0; HEADER_BYTES]);
    buffer
}

pub fn append_value(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("writing to a vector cannot fail");
}

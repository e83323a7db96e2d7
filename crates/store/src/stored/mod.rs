//! The disk encodings of the values that the protocol also sends.
//!
//! Nothing that a store persists is encoded by a `Serialize` implementation of `pipevol_protocol`,
//! so the format and the protocol change independently. A change here needs a new format version.

mod state;
pub mod version2;

use pipevol_protocol::{Checksum, Generation, Sequence, ShardIndex, ShardKey, VolumeId};
use serde::{Deserialize, Serialize};

pub use self::state::{StoredCatalogChange, StoredFence, StoredLineage, StoredState};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Checksum")]
pub struct StoredChecksum(#[serde(with = "postcard::fixint::le")] u64);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Generation")]
pub struct StoredGeneration(u32);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Sequence")]
pub struct StoredSequence(u64);

/// A random id, as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
struct StoredId(u128);

/// Each commit of the journal encodes the ids of all its stores, so this neither formats nor allocates.
impl Serialize for StoredId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let digits = self.0.to_be_bytes().map(|byte| {
            [byte >> 4, byte & 0xf].map(|digit| b"0123456789abcdef"[usize::from(digit)])
        });
        serializer.serialize_str(str::from_utf8(digits.as_flattened()).expect("digits are ASCII"))
    }
}

impl TryFrom<String> for StoredId {
    type Error = std::num::ParseIntError;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&digits, 16).map(Self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredKey {
    volume: StoredId,
    shard: u16,
}

impl From<ShardKey> for StoredKey {
    fn from(ShardKey { volume, shard }: ShardKey) -> Self {
        Self { volume: StoredId(volume.0), shard: shard.0 }
    }
}

impl From<StoredKey> for ShardKey {
    fn from(StoredKey { volume, shard }: StoredKey) -> Self {
        Self { volume: VolumeId(volume.0), shard: ShardIndex(shard) }
    }
}

impl std::fmt::Display for StoredKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "shard {} of volume {:032x}", self.shard, self.volume.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_is_encoded_as_a_string_of_32_lowercase_digits() {
        let encoded = postcard::to_allocvec(&StoredId(0x0123_4567_89ab_cdef_00f0)).unwrap();
        assert_eq!(encoded, b"\x200000000000000123456789abcdef00f0");
    }
}

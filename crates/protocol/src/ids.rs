//! Typed ids and counters.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Debug, thiserror::Error)]
#[error("invalid id {0:?}: expected 32 hexadecimal digits")]
pub struct ParseIdError(String);

/// Defines a random 128-bit id whose text form is 32 hexadecimal digits.
macro_rules! define_random_id {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, schemars::JsonSchema)]
        pub struct $name(#[schemars(with = "String")] pub u128);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({:x})", stringify!($name), self.0)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                match u128::from_str_radix(text, 16) {
                    Ok(value) if text.len() == 32 && !text.starts_with('+') => Ok(Self(value)),
                    _ => Err(ParseIdError(text.to_owned())),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    )*};
}

/// Defines an ordered integer id.
#[macro_export]
macro_rules! define_counter {
    ($($(#[$attribute:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl $name {
            #[must_use]
            pub const fn successor(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::std::fmt::Display::fmt(&self.0, formatter)
            }
        }
    )*};
}

define_random_id! {
    /// Generated once, when the cluster is initialized.
    ClusterId;
    /// Never reused, even when a volume's name is.
    VolumeId;

    /// Generated when a data directory is first used, so a wiped disk has a new id. A disk holds at
    /// most one replica of a volume, so within a volume this id also names the replica.
    DiskId;
    /// One run of one volume's controller.
    OwnerId;
    /// One run of a host's kernel.
    BootId;
    /// Proves that a manager has issued a value. Only managers can compute or verify it.
    AuthenticationTag;
    /// Stands for the contents of one snapshot. Unlike a [`SnapshotId`], it never stands for others, even after a
    /// salvage or a restore of the metadata.
    SnapshotIdentity;
    /// Its high half is the same for all backups of one volume.
    BackupId;
    /// Names a running backup, whose id it equals, or a running restore.
    JobId;
    /// Names the immutable contents of a cloned snapshot, wherever they are stored.
    BaseId;
}

define_counter! {
    /// One attachment of a volume. Exports, intents and snapshots share one sequence of ids.
    #[derive(Serialize, Deserialize)]
    ExportId(u64);
    /// Numbers the messages by which a shard learns that no other controller serves. The answer to one confirms
    /// the client requests of its round and of earlier ones.
    #[derive(Serialize, Deserialize)]
    Round(u64);
    /// Orders the mutations of one shard. It continues across epochs.
    #[derive(Serialize, Deserialize)]
    Sequence(u64);
    /// Version of a [`crate::Membership`], for compare-and-swap.
    #[derive(Serialize, Deserialize)]
    Revision(u64);
    /// Orders the intents of one volume, starting at 1.
    #[derive(Serialize, Deserialize)]
    IntentId(u64);
    /// Never reused within a volume.
    #[derive(Serialize, Deserialize)]
    SnapshotId(u64);
    /// The span of writes between two snapshots or reverts. See [`crate::Catalog`].
    #[derive(Serialize, Deserialize)]
    Generation(u32);
    /// Index of a shard within its volume.
    #[derive(Serialize, Deserialize)]
    ShardIndex(u16);
    /// Matches a response to its request. Never reused on a link.
    #[derive(Serialize, Deserialize)]
    Tag(u64);
}

/// One takeover of a volume: a number in the high 32 bits, and a random id in the low 32 bits.
///
/// The number orders the epochs of one history. Old metadata issues a number again, and the id then
/// distinguishes the two histories. The epochs of release 0.1.0 all have number 0, in order of id.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    pub const fn new(number: u32, random_id: u32) -> Self {
        Self((number as u64) << u32::BITS | random_id as u64)
    }

    pub const fn number(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    /// The same in every epoch of one owner.
    pub const fn random_id(self) -> u32 {
        self.0 as u32
    }

    #[must_use]
    pub const fn successor(self, random_id: u32) -> Self {
        Self::new(self.number().saturating_add(1), random_id)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.number(), self.random_id())
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Epoch({self})")
    }
}

/// The end of a replica's gap-free prefix of mutations in one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub sequence: Sequence,
}

/// Names one store on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardKey {
    pub volume: VolumeId,
    pub shard: ShardIndex,
}

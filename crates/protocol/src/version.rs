//! The versions of the data link's protocol, and what each of them can carry.
//!
//! A release speaks its own version and that of the previous release. Postcard is positional, so a
//! message may change in only two ways:
//!
//! - **A new variant** goes at the end of its enum, and [`Versioned`] names its version below. Send it
//!   only on a link of that version.
//! - **A new field** has `#[serde(default, with = "crate::since_v6")]`. An older link omits it, and
//!   the receiver gets its default, which must therefore mean what the previous release does.
//!
//! Each side of a link learns the version from [`OpenRequest::version`](crate::OpenRequest::version) or
//! [`OpenedShard::version`](crate::OpenedShard::version).

use std::cell::Cell;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, Mutation, Refusal, Request, Response, StoreError, StoreReply, StoreRequest,
    StoreResponse,
};

/// The protocol versions that this release speaks. A link uses the highest common one.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> =
    ProtocolVersion::OLDEST.0..=ProtocolVersion::LATEST.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// Release 0.5.0.
    pub const V5: Self = Self(5);
    /// Release 0.6.0.
    pub const V6: Self = Self(6);
    pub const OLDEST: Self = Self::V5;
    pub const LATEST: Self = Self::V6;

    /// Runs `codec` so that it encodes or decodes the fields of this version. Serde has no
    /// parameter that could carry the version to a nested field.
    pub(crate) fn run_codec<T>(self, codec: impl FnOnce() -> T) -> T {
        let previous = CODEC_VERSION.replace(self);
        let output = codec();
        CODEC_VERSION.set(previous);
        output
    }
}

/// What a peer speaks until it has stated another version.
impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::OLDEST
    }
}

thread_local! {
    static CODEC_VERSION: Cell<ProtocolVersion> = const { Cell::new(ProtocolVersion::LATEST) };
}

/// The encoding of a field that protocol 6 has added.
pub(crate) mod since_v6 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{CODEC_VERSION, ProtocolVersion};

    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if CODEC_VERSION.get() >= ProtocolVersion::V6 {
            value.serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if CODEC_VERSION.get() >= ProtocolVersion::V6 {
            T::deserialize(deserializer)
        } else {
            Ok(T::default())
        }
    }
}

/// A message, or a part of one. The matches have no wildcard, so that a new variant must be listed.
pub trait Versioned {
    /// The oldest protocol version that has every variant of this value.
    fn get_min_version(&self) -> ProtocolVersion;
}

fn find_min_version<'a, T: Versioned + 'a>(
    values: impl IntoIterator<Item = &'a T>,
) -> ProtocolVersion {
    values.into_iter().map(T::get_min_version).max().unwrap_or_default()
}

impl Versioned for Request {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Store(request) => request.get_min_version(),
            Self::Flush { .. }
            | Self::JoinChannel(_)
            | Self::LeaveChannel
            | Self::SetBackgroundViews(_)
            | Self::SetCopyReaders(_)
            | Self::OpenReader { .. }
            | Self::Fetch(_) => ProtocolVersion::V6,
            Self::Open(_) | Self::Ping | Self::Confirm | Self::AllowPolling => ProtocolVersion::V5,
        }
    }
}

impl Versioned for StoreRequest {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Mutate { mutations, .. } => find_min_version(mutations),
            Self::Repair { versions, .. } => find_min_version(versions.iter().map(|(_, run)| run)),
            Self::Sync { .. }
            | Self::SyncAll { .. }
            | Self::Read { .. }
            | Self::ListAllocated { .. }
            | Self::ListChanged { .. }
            | Self::Scan { .. }
            | Self::ReadVersions { .. }
            | Self::SetLostRange { .. }
            | Self::RecordDamage
            | Self::ClearDamage { .. }
            | Self::Reset(_)
            | Self::SetLineage(_)
            | Self::SetRecordCopy(_)
            | Self::SetFence(_)
            | Self::Clone { .. }
            | Self::GetUsage { .. }
            | Self::Discard
            | Self::Checkpoint { .. } => ProtocolVersion::V5,
            Self::ListDifferences { .. } | Self::CloneHead { .. } => ProtocolVersion::V6,
        }
    }
}

impl Versioned for Mutation {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Write { .. } | Self::Trim(_) | Self::ChangeCatalog(_) => ProtocolVersion::V5,
        }
    }
}

impl Versioned for BlockRun {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Data(_) | Self::Zero(_) | Self::Lost(_) | Self::Absent(_) | Self::LostData(_) => {
                ProtocolVersion::V5
            }
            Self::Fetched(_) => ProtocolVersion::V6,
        }
    }
}

impl Versioned for Response {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Refused(refusal) => refusal.get_min_version(),
            Self::Load(_)
            | Self::Flushed(_)
            | Self::Stopping
            | Self::CpuShortage(_)
            | Self::ChannelJoined
            | Self::LeaveChannel => ProtocolVersion::V6,
            Self::Store(StoreResponse::Reply { reply, .. }) => reply.get_min_version(),
            Self::Opened(_) | Self::Pong | Self::Store(StoreResponse::Progress(_)) => {
                ProtocolVersion::V5
            }
        }
    }
}

impl Versioned for StoreReply {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Blocks(runs) => find_min_version(runs),
            Self::Done
            | Self::Ranges { .. }
            | Self::Entries { .. }
            | Self::Usage(_)
            | Self::NoSpace => ProtocolVersion::V5,
            Self::Differences(_) | Self::Fetched(_) => ProtocolVersion::V6,
        }
    }
}

impl Versioned for Refusal {
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Fenced(_)
            | Self::UnknownDisk
            | Self::InvalidRequest(_)
            | Self::Store(
                StoreError::Io(_)
                | StoreError::Damaged(_)
                | StoreError::UnknownFormat(_)
                | StoreError::InvalidRequest(_)
                | StoreError::Discarded,
            ) => ProtocolVersion::V5,
        }
    }
}

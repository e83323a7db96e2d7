//! Messages with which the target of a rebuild reads blocks directly from a member. Since protocol 6.
//!
//! A *copy link* starts with [`crate::Request::OpenReader`], and then carries only [`CopyRead`] and
//! [`CopyReply`]. It changes no store. See `journal/direct-copies.md`.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::get_run_data;
use crate::{
    BlockData, BlockRun, Checksum, DiskId, Message, ProtocolVersion, Tag, VersionKey, Versioned,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchSource {
    pub disk: DiskId,
    /// The name that the node's certificate must have.
    pub node: String,
    pub address: SocketAddr,
}

/// See [`crate::Request::Fetch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchRequest {
    pub tag: Tag,
    pub source: FetchSource,
    pub keys: Vec<VersionKey>,
}

/// Consecutive blocks of an answered fetch. A repair has no effect unless the replica has them with these checksums.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchedRun {
    pub fetch: Tag,
    /// The index of the first block in the fetch's keys.
    pub offset: u32,
    pub checksums: Vec<Checksum>,
}

/// As [`crate::StoreRequest::ReadVersions`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRead {
    pub tag: Tag,
    pub keys: Vec<VersionKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReply {
    pub tag: Tag,
    pub runs: SmallVec<[BlockRun; 1]>,
}

/// A [`CopyReply`] whose checksums its receiver has computed from the bytes. It has the same encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HashedReply(CopyReply);

impl HashedReply {
    pub fn new(reply: CopyReply) -> Self {
        let mut hashed = Self(reply);
        hashed.finish_decoding();
        hashed
    }

    pub fn into_reply(self) -> CopyReply {
        self.0
    }
}

impl Versioned for CopyRead {
    fn get_min_version(&self) -> ProtocolVersion {
        ProtocolVersion::V6
    }
}

impl Versioned for CopyReply {
    fn get_min_version(&self) -> ProtocolVersion {
        ProtocolVersion::V6
    }
}

impl Versioned for HashedReply {
    fn get_min_version(&self) -> ProtocolVersion {
        self.0.get_min_version()
    }
}

impl Message for CopyRead {
    const MAX_BLOCK_COUNT: u64 = 0;

    fn visit_data(&mut self, _: impl FnMut(&mut BlockData)) {}
}

impl Message for CopyReply {
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData)) {
        self.runs.iter_mut().filter_map(get_run_data).for_each(visitor);
    }
}

impl Message for HashedReply {
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData)) {
        self.0.visit_data(visitor);
    }

    fn finish_decoding(&mut self) {
        self.visit_data(|data| *data = BlockData::new(std::mem::take(&mut data.bytes)));
    }
}

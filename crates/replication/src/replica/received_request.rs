//! A request with the work on its bytes that a link's subtask has done for the store.

use pipevol_protocol::{
    BlockData, Message, ProtocolVersion, Request, StoreRequest, VerifiedRequest, Versioned,
};
use pipevol_store::staging::{StagedCopies, StagingRing};
use serde::{Deserialize, Serialize};

use crate::channels::{ChannelSignal, ReceivedMessage};

/// Fewer blocks cost the store less than a batch of their own does.
const MIN_COPIED_BLOCKS: u64 = 4;

/// It has the encoding of a [`Request`].
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct ReceivedRequest {
    pub(super) request: VerifiedRequest,
    #[serde(skip)]
    pub(super) copies: StagedCopies,
}

impl ReceivedRequest {
    pub fn get_request(&self) -> &Request {
        self.request.get_request()
    }

    /// Spares the store the copy of the written blocks to `ring`, which must be that of its disk.
    pub fn copy_blocks(&mut self, ring: &StagingRing) {
        let mut block_count = 0;
        self.visit_data(|data| block_count += data.block_count());
        if block_count >= MIN_COPIED_BLOCKS
            && matches!(self.get_request(), Request::Store(StoreRequest::Mutate { .. }))
        {
            self.copies = ring.copy_blocks(&mut self.request);
        }
    }
}

impl From<VerifiedRequest> for ReceivedRequest {
    fn from(request: VerifiedRequest) -> Self {
        Self { request, copies: StagedCopies::default() }
    }
}

impl Versioned for ReceivedRequest {
    fn get_min_version(&self) -> ProtocolVersion {
        self.request.get_min_version()
    }
}

impl Message for ReceivedRequest {
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData)) {
        self.request.visit_data(visitor);
    }

    fn finish_decoding(&mut self) {
        self.request.finish_decoding();
    }
}

impl ReceivedMessage for ReceivedRequest {
    fn get_signal(&self) -> Option<ChannelSignal> {
        self.request.get_signal()
    }
}

//! A request that records the result of its blocks' checksum check.

use serde::{Deserialize, Serialize};

use crate::{BlockData, Message, ProtocolVersion, Request, Versioned};

/// It has the encoding of a [`Request`], and is verified by the task that decodes it. Only that check can mark
/// it as intact, so a replica cannot skip it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VerifiedRequest {
    request: Request,
    #[serde(skip)]
    is_intact: bool,
}

impl VerifiedRequest {
    pub fn verify_request(request: Request) -> Self {
        let mut verified = Self { request, is_intact: false };
        verified.finish_decoding();
        verified
    }

    pub fn get_request(&self) -> &Request {
        &self.request
    }

    /// Returns `None` if a block does not match its checksum.
    pub fn into_intact_request(self) -> Option<Request> {
        self.is_intact.then_some(self.request)
    }
}

impl Versioned for VerifiedRequest {
    fn get_min_version(&self) -> ProtocolVersion {
        self.request.get_min_version()
    }
}

impl Message for VerifiedRequest {
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData)) {
        self.request.visit_data(visitor);
    }

    fn finish_decoding(&mut self) {
        let mut is_intact = true;
        self.request.visit_data(|data| is_intact &= data.is_intact());
        self.is_intact = is_intact;
    }
}

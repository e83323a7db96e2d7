//! Authenticates the records that nodes keep for a manager whose metadata is old.

use pipevol_protocol::{AuthenticationTag, Membership, VolumeId};
use ring::hmac;
use serde::Serialize;

use crate::Revocation;

/// Every manager derives the same key from its config, so the key outlasts the metadata.
#[derive(Clone, Debug)]
pub struct RecordKey(hmac::Key);

impl RecordKey {
    pub fn new(secret: &[u8]) -> Self {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"pipevol record key"), secret);
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    /// The list of fields is fixed, so that a tag stays valid when the type gains a field.
    pub fn compute_membership_tag(
        &self,
        volume: VolumeId,
        membership: &Membership,
    ) -> AuthenticationTag {
        let Membership { epoch, revision, owner, history, healthy_set, watermarks, .. } =
            membership;
        let Membership { completed_intent, failed_intent, min_export, .. } = membership;
        let counts = (membership.eviction_count, membership.salvage_count);
        let commit = (epoch, revision, owner, history, healthy_set, watermarks);
        self.compute_tag(&(
            "membership",
            volume,
            commit,
            completed_intent,
            failed_intent,
            min_export,
            counts,
        ))
    }

    /// `json` names its volume and its version.
    pub fn compute_description_tag(&self, json: &str) -> AuthenticationTag {
        self.compute_tag(&("description", json))
    }

    pub fn issue_revocation(&self, name: &str, min_serial: u64) -> Revocation {
        Revocation { min_serial, tag: self.compute_tag(&("revocation", name, min_serial)) }
    }

    fn compute_tag(&self, fields: &impl Serialize) -> AuthenticationTag {
        let message = serde_json::to_vec(fields).expect("the fields have a JSON encoding");
        let tag = hmac::sign(&self.0, &message);
        AuthenticationTag(u128::from_le_bytes(
            *tag.as_ref().first_chunk().expect("the tag has 32 bytes"),
        ))
    }
}

//! Authenticates the records that nodes keep for a manager whose metadata is old.

use base64::prelude::{BASE64_STANDARD, Engine};
use pipevol_protocol::{AuthenticationTag, Membership, VolumeId};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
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

    /// Names the key without revealing it.
    pub fn compute_id(&self) -> AuthenticationTag {
        self.compute_tag(&"key id")
    }

    pub fn issue_revocation(&self, name: &str, min_serial: u64) -> Revocation {
        Revocation { min_serial, tag: self.compute_tag(&("revocation", name, min_serial)) }
    }

    /// Encrypts `text` for the metadata store. The result is deterministic, because the text determines its key.
    pub fn seal_secret(&self, text: &str) -> String {
        let (salt, mut sealed) = (self.compute_tag(&("secret salt", text)), Vec::from(text));
        let (cipher, nonce) = self.build_cipher(salt);
        cipher
            .seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed)
            .expect("the text is short");
        format!("{salt}:{}", BASE64_STANDARD.encode(sealed))
    }

    /// Returns `None` unless this key has sealed the text.
    pub fn open_secret(&self, sealed: &str) -> Option<String> {
        let (salt, encoded) = sealed.split_once(':')?;
        let (cipher, nonce) = self.build_cipher(salt.parse().ok()?);
        let mut bytes = BASE64_STANDARD.decode(encoded).ok()?;
        String::from_utf8(cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.into()).ok()
    }

    fn build_cipher(&self, salt: AuthenticationTag) -> (LessSafeKey, Nonce) {
        let key = hmac::sign(&self.0, format!("secret key {salt}").as_bytes());
        let key = UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("the tag has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }

    fn compute_tag(&self, fields: &impl Serialize) -> AuthenticationTag {
        let message = serde_json::to_vec(fields).expect("the fields have a JSON encoding");
        let tag = hmac::sign(&self.0, &message);
        AuthenticationTag(u128::from_le_bytes(
            *tag.as_ref().first_chunk().expect("the tag has 32 bytes"),
        ))
    }
}

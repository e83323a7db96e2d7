//! Wraps the keys of encrypted volumes with the master keys of a manager's config.

use pipevol_protocol::{AuthenticationTag, DataKey, VolumeId};
use ring::hmac;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{RecordKey, Secret};

pub const MIN_MASTER_KEY_LENGTH: usize = 32;

/// The only form in which a volume's key is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    pub master_key_id: AuthenticationTag,
    sealed: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct KeyRotation {
    /// Of the first master key.
    pub master_key_id: String,
    /// The encrypted volumes, whose keys it now wraps.
    pub volume_count: usize,
    /// The other master keys of the config, which wrap no key in the metadata.
    pub unused_key_count: usize,
}

#[derive(Clone, Debug)]
pub struct MasterKeys {
    /// The first one wraps.
    keys: Vec<(AuthenticationTag, RecordKey)>,
    generator: hmac::Key,
}

impl MasterKeys {
    /// New volumes' keys are derived from `seed`, which must be random and is never stored.
    pub fn new(secrets: &[Secret], seed: [u8; 32]) -> Self {
        let keys = secrets.iter().map(|secret| RecordKey::new(secret.expose().as_bytes()));
        Self {
            keys: keys.map(|key| (key.compute_id(), key)).collect(),
            generator: hmac::Key::new(hmac::HMAC_SHA512, &seed),
        }
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = AuthenticationTag> {
        self.keys.iter().map(|(id, _)| *id)
    }

    pub fn generate_key(&self, volume: VolumeId) -> DataKey {
        let tag = hmac::sign(&self.generator, &volume.0.to_le_bytes());
        DataKey(tag.as_ref().as_chunks().0.try_into().expect("the tag has 64 bytes"))
    }

    /// Returns `None` without a master key.
    pub fn wrap_key(&self, key: &DataKey) -> Option<WrappedKey> {
        let (id, master_key) = self.keys.first()?;
        let text = serde_json::to_string(key).expect("a key has a JSON encoding");
        Some(WrappedKey { master_key_id: *id, sealed: master_key.seal_secret(&text) })
    }

    /// The wrapping is authenticated, so another master key gives `None` and never a wrong key.
    pub fn unwrap_key(&self, WrappedKey { master_key_id, sealed }: &WrappedKey) -> Option<DataKey> {
        let (_, master_key) = self.keys.iter().find(|(id, _)| id == master_key_id)?;
        serde_json::from_str(&master_key.open_secret(sealed)?).ok()
    }
}

//! What a controller knows of an encrypted volume's key.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The two keys of AES-256-XTS. `Debug` does not print them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey(pub [[u8; 32]; 2]);

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DataKey")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Encryption {
    /// The sender lacks the key. The volume can be repaired, but its data cannot be read or written.
    Locked,
    Key(DataKey),
}

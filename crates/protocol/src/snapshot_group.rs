//! The exchange by which a manager takes one cut of several volumes.
//!
//! Each controller *holds* its cut: it acknowledges no later write. The manager releases the cuts once it has
//! seen all of them held. A controller that still holds its cut when that release arrives has held it at the
//! instant of the manager's decision, so the cuts of a group in which all do so match that instant.

use serde::{Deserialize, Serialize};

use crate::{Epoch, IntentId};

/// The manager's order for an intent that creates a snapshot of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupStep {
    /// The intent waits for the other volumes, and no write does.
    Prepare,
    Hold,
    /// Names the epoch whose hold the manager has seen. An epoch holds an intent's cut at most once.
    Release(Epoch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupProgress {
    Prepared(IntentId),
    /// Every shard has sequenced the cut, and holds it.
    Holding(IntentId, Epoch),
}

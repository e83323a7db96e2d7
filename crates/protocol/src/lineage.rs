//! Replication state that a store persists and does not interpret.

use serde::{Deserialize, Serialize};

use crate::{BlockIndex, EncodedRecordCopy, Epoch, Generation, OwnerId, Position};

/// The highest epoch that a replica has accepted, and the only owner that may use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    pub owner: OwnerId,
}

/// What a node reports about a store, so that the manager can detect old metadata and recover.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreSummary {
    pub fence_epoch: Epoch,
    pub record_copy: EncodedRecordCopy,
    /// The store has lost synced records, which may have included a later `record_copy`. Its own markers or its
    /// host's witness show that.
    pub is_rolled_back: bool,
    /// A controller has recently sent the store a request or a ping.
    pub has_live_link: bool,
}

/// Describes which mutations a store's contents derive from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The last included position of each recent epoch before the store's own, oldest first. Without
    /// `rebuild`, a last entry in the store's own epoch is a position that a client has flushed.
    pub epoch_ends: Vec<Position>,
    /// Present from the start of a rebuild to its end. The store's own position then says nothing
    /// about its contents.
    pub rebuild: Option<RebuildMarker>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildMarker {
    /// The store's position when it was last complete.
    pub last_complete: Position,
    /// Blocks below this index are identical to the source's at the store's position.
    pub cursor: BlockIndex,
    /// Progress of interrupted attempts: blocks below each index were identical at that position.
    pub earlier_cursors: Vec<(BlockIndex, Position)>,
    /// The snapshots from this generation on lack the blocks that are not copied yet.
    pub first_incomplete_generation: Generation,
    /// The store may hold mutations that are not in the volume's history.
    pub has_diverged: bool,
}

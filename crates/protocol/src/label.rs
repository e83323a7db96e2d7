//! Replication state that a store persists and does not interpret.

use serde::{Deserialize, Serialize};

use crate::{BlockIndex, Epoch, Generation, OwnerId, Position, Sequence, SetVersion};

/// The highest epoch that a replica has accepted, and the only owner that may use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    pub owner: OwnerId,
}

/// Describes which mutations a store's contents derive from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The last included position of each recent epoch before the store's own, oldest first.
    pub epoch_ends: Vec<Position>,
    /// Present from the start of a rebuild to its end. The store's own position then says nothing
    /// about its contents.
    pub rebuild: Option<RebuildMarker>,
    /// The latest version that the store was told of. A lower one in the metadata proves a rollback.
    pub set_version: SetVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedMarker", into = "EncodedMarker")]
pub struct RebuildMarker {
    /// The store's position when it was last complete.
    pub last_complete: Position,
    /// Blocks below this index are identical to the source's at the store's position.
    pub cursor: BlockIndex,
    /// Progress of interrupted attempts: blocks below each index were identical at that position.
    pub earlier_cursors: Vec<(BlockIndex, Position)>,
    /// The snapshots from this generation on lack the blocks that are not copied yet.
    pub first_incomplete_generation: Generation,
}

/// Version 1 of the store format and of the protocol has no field for the generation. It is encoded
/// as a last cursor in epoch 0 that covers no block, which earlier releases ignore.
type EncodedMarker = (Position, BlockIndex, Vec<(BlockIndex, Position)>);

impl From<RebuildMarker> for EncodedMarker {
    fn from(mut marker: RebuildMarker) -> Self {
        let sequence = Sequence(marker.first_incomplete_generation.0.into());
        marker.earlier_cursors.push((0, Position { epoch: Epoch(0), sequence }));
        (marker.last_complete, marker.cursor, marker.earlier_cursors)
    }
}

impl From<EncodedMarker> for RebuildMarker {
    fn from((last_complete, cursor, mut earlier_cursors): EncodedMarker) -> Self {
        let last_cursor = earlier_cursors.pop_if(|(_, position)| position.epoch == Epoch(0));
        let first_incomplete_generation =
            Generation(last_cursor.map_or(0, |(_, position)| position.sequence.0 as u32));
        Self { last_complete, cursor, earlier_cursors, first_incomplete_generation }
    }
}

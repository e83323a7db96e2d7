//! The block ranges in which versions may be missing. See `StoreRequest::SetLostRange`.

use std::ops::Range;

use pipevol_protocol::Sequence;
use serde::{Deserialize, Serialize};

use super::Block;
use crate::stored::StoredSequence;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostExtent {
    pub blocks: Range<Block>,
    #[serde(with = "StoredSequence")]
    pub stamp: Sequence,
    pub trimmed_generations: Vec<u32>,
}

/// Ascending, disjoint and not empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostRanges(Vec<LostExtent>);

/// What a store persists about its damage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DamageRecord {
    /// See `Progress::damage_count`.
    pub count: u64,
    pub lost_ranges: LostRanges,
}

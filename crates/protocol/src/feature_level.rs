//! What every node of a cluster understands.

use serde::{Deserialize, Serialize};

use crate::{Membership, ProtocolVersion, UnreachedMember, Writer};

/// The highest protocol version that every node of the cluster supports. Records, orders and events
/// that the previous release would drop or misread wait for the level of the release that adds them.
///
/// A data link has its own [`ProtocolVersion`], which may be higher.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, schemars::JsonSchema,
)]
pub struct FeatureLevel(pub u16);

impl FeatureLevel {
    /// Release 0.5.0.
    pub const V5: Self = Self(5);
    /// Release 0.6.0.
    pub const V6: Self = Self(6);
    pub const LATEST: Self = Self(ProtocolVersion::LATEST.0);
}

/// Release 0.5.0 states no level.
impl Default for FeatureLevel {
    fn default() -> Self {
        Self::V5
    }
}

impl std::fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Membership {
    /// The lowest level at which a controller keeps every value of this membership. A controller commits
    /// the whole membership, and so drops each field that it does not know.
    ///
    /// The patterns are exhaustive, so that a new field must be listed. If it has a value other than its
    /// default, return the level that adds it. A controller may set it only at that
    /// [`VolumeSpec::feature_level`](crate::VolumeSpec::feature_level).
    pub fn get_min_feature_level(&self) -> FeatureLevel {
        #[rustfmt::skip]
        let Self {
            tag: _, revision: _, epoch: _, owner: _, history: _, healthy_set: _, watermarks: _,
            eviction_count: _, completed_intent: _, failed_intent: _, no_space_intent: _,
            lost_block_intent: _, io_error_intent: _, salvage_count: _, min_export: _,
            scrub_cursors: _, awaited_replicas: _, may_lack_writes: _, accepted_loss_epoch: _,
            group_intent, has_only_unflushed_loss, flush_bounds, writer, unreached_members,
        } = self;
        let writer_level =
            writer.map(|Writer { export: _, client_boot_id: _, state: _ }| FeatureLevel::V5);
        let member_levels = unreached_members.iter().map(|member| {
            #[rustfmt::skip]
            let UnreachedMember {
                disk: _, lost_write_count: _, predates_salvage: _, source_positions: _,
                survives_recovery: _,
            } = member;
            FeatureLevel::V5
        });
        let group_level = group_intent.map(|_| FeatureLevel::V6);
        let loss_level = has_only_unflushed_loss.then_some(FeatureLevel::V6);
        let bound_level = flush_bounds.first().map(|_| FeatureLevel::V6);
        member_levels
            .chain(writer_level)
            .chain(group_level)
            .chain(loss_level)
            .chain(bound_level)
            .max()
            .unwrap_or_default()
    }
}

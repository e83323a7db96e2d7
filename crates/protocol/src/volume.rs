//! The part of a volume's record that only managers change.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    AuthenticationTag, CatalogChange, DiskId, DomainHashes, ExportId, IntentId, SnapshotId,
    VolumeId,
};

pub const MAX_VOLUME_BYTES: u64 = 4 << 40;
pub const MAX_SHARD_COUNT: u16 = 32;
pub const MAX_REPLICA_COUNT: u8 = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub id: VolumeId,
    /// A multiple of the block size. Stores are sparse and have no size, so growth changes only
    /// this field.
    pub size_bytes: u64,
    /// Fixed at creation.
    pub shard_count: u16,
    /// Present if the volume is encrypted, which is fixed at creation. A node must not store the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: Option<crate::Encryption>,
    pub io_timeout_ms: u64,
    /// The number of healthy replicas that the volume should have.
    pub replica_count: u8,
    /// Writes and flushes are not acknowledged while the healthy set has fewer [copies](Self::count_copies).
    #[serde(default)]
    pub min_replica_count: u8,
    #[serde(default)]
    pub head_export: Option<ExportId>,
    /// The first export of the head since its last detach, if a forced attach has replaced it or a
    /// metadata recovery has removed it.
    #[serde(default)]
    pub replaced_export: Option<ExportId>,
    /// The client of `head_export` runs on the controller's host.
    #[serde(default)]
    pub has_local_client: bool,
    /// A client of this export, or of an earlier one, may have migrated to another host. From feature level 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migrated_export: Option<ExportId>,
    /// That of the latest migration. From feature level 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_generation: Option<crate::WriteGeneration>,
    /// Another node forwards writes to this controller. From feature level 6 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_migrating: bool,
    /// The exports are on another node, which is down. This controller only repairs the volume, and leaves
    /// the writer and a possible loss for that node to judge.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repair_owner: bool,
    #[serde(default)]
    pub description: VolumeDescription,
    /// Every replica. The controller rebuilds the active ones that are outside the healthy set.
    /// A manager removes a replica from this list only while it is outside the healthy set.
    pub replicas: Vec<ReplicaSpec>,
    /// The oldest intent that is not complete.
    pub intent: Option<Intent>,
    /// Present while `intent` creates a snapshot of a running group. From feature level 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_step: Option<crate::GroupStep>,
    /// `intent` is the clone of a volume that has been deleted since, or a seed that no replica awaits, so its contents do not matter.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_clone_deleted: bool,
    /// While this exceeds [`crate::Membership::salvage_count`], a takeover accepts data loss and starts
    /// from the best replicas that it can reach.
    pub salvage_count: u64,
    /// The replicas that a pending salvage waits for: a running node had their stores at its request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub salvage_candidates: Vec<DiskId>,
    /// The first export of the head since its last detach, when the pending salvage was requested.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salvaged_export: Option<ExportId>,
    /// An operator permits erasures although the members lack exactly these blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_loss: Option<crate::BlockLoss>,
    /// The level of the cluster. It falls only with a restore of older metadata.
    #[serde(default)]
    pub feature_level: crate::FeatureLevel,
}

impl VolumeSpec {
    /// The ids of the head's exports since its last detach. One client can have used all of them.
    pub fn get_export_range(&self) -> Option<RangeInclusive<ExportId>> {
        let first_export = self.replaced_export.or(self.head_export)?;
        Some(first_export..=self.head_export.unwrap_or(first_export))
    }
}

/// What a manager needs, besides the membership, to create the volume's record again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeDescription {
    /// Increases with each change of `json`.
    pub version: u64,
    /// Only managers interpret it.
    pub json: String,
    #[serde(default)]
    pub tag: AuthenticationTag,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSpec {
    pub disk: DiskId,
    /// The node's name, for messages.
    pub node: String,
    pub address: SocketAddr,
    pub directive: ReplicaDirective,
    /// With [`ReplicaDirective::RebuildDeferred`]: a running copy stops, for that of a volume with fewer copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rebuild_paused: bool,
    /// The replica is not evicted as slow, and joins although it is slow. Either no disk can replace it, or
    /// too many nodes have been evicted as slow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_slowness: bool,
    /// Most controllers that use the node find that it answers later than it used to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_slow_link: bool,
    /// It has no rack if the volume's failure domain is the host.
    #[serde(default)]
    pub domains: DomainHashes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaDirective {
    /// Keep the replica in the healthy set, and rebuild it when it is outside.
    Active,
    /// As `Active`, but no rebuild may start yet, because the manager limits concurrent rebuilds.
    RebuildDeferred,
    /// Remove the replica from the healthy set once `replica_count` others are in it, and report
    /// when it is [erasable](crate::ReplicaStatus::is_erasable).
    Retiring,
    /// The disk was found empty or its node was removed, so a takeover does not wait for it.
    Lost,
    /// Both `Lost` and `Retiring`, and no member.
    Replaced,
}

impl ReplicaDirective {
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::Replaced)
    }
}

/// An operation that spans shards. It is complete once [`crate::Membership::completed_intent`] reaches
/// its id. Until then each new owner executes it again, unless every shard's
/// [`crate::Catalog::completed_intent`] has reached it. A clone does not advance that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    pub id: IntentId,
    pub action: IntentAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntentAction {
    /// No export of the head may exist while a revert is incomplete.
    ChangeCatalog(CatalogChange),
    /// Creates the stores of `volume` on the disks of the healthy set that completes the intent.
    Clone { snapshot: SnapshotId, volume: VolumeId },
    /// As `Clone`, for the head of a base volume, which never has an export. From feature level 6 on.
    CloneBase { volume: VolumeId },
    /// Gives `volume` a stale store on `disk` that shares the data of this base volume, so that its rebuild copies only
    /// what differs. It has no effect unless `disk` is a member without a store of `volume`. From feature level 6 on.
    Seed { volume: VolumeId, disk: DiskId },
    /// Changes no data. Like every intent, it completes once the members have synced the record that lists it, which
    /// here has the published name of `snapshot`. From feature level 6 on.
    SyncName { snapshot: SnapshotId },
}

impl IntentAction {
    /// The other volume whose stores this action creates.
    pub fn get_target(self) -> Option<VolumeId> {
        match self {
            Self::Seed { volume, .. } => Some(volume),
            _ => self.get_clone(),
        }
    }

    /// The volume that this action creates.
    pub fn get_clone(self) -> Option<VolumeId> {
        match self {
            Self::Clone { volume, .. } | Self::CloneBase { volume } => Some(volume),
            Self::ChangeCatalog(_) | Self::Seed { .. } | Self::SyncName { .. } => None,
        }
    }
}

//! What nodes know of the volumes' records. It exposes old metadata, and recovers it.

use std::sync::Arc;

use pipevol_protocol::{DiskId, RecordCopy, RecordStamp, RecordVersion, VolumeId};
use serde::{Deserialize, Serialize};

/// Beyond this, the oldest markers of volumes that have left are dropped.
pub const MAX_MARKER_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceKind {
    /// The stores of one replica.
    Store,
    /// The volume is assigned to this controller node, or its controller is taking over.
    Assignment,
    /// A running controller that has completed its takeover.
    Controller,
    /// The volume has left this disk or controller node.
    Departure,
    /// The volume was deleted.
    Deletion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub volume: VolumeId,
    /// Absent on a controller node.
    pub disk: Option<DiskId>,
    pub kind: EvidenceKind,
    /// The version of the node's copy of the record. It is the default if the node has none.
    pub version: RecordVersion,
    /// A commit that the node knows only by name: a store's fence, or what a controller has met.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed_stamp: Option<RecordStamp>,
    /// The number of the replica's stores that a controller has opened, and that are neither empty nor damaged.
    #[serde(default)]
    pub fenced_store_count: u16,
    /// The store received its copy as a member, and not as the target of a rebuild.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_member_copy: bool,
    /// See [`pipevol_protocol::StoreSummary::is_rolled_back`], for any shard. Release 0.5.0 does not report it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rolled_back: bool,
    /// See [`VolumeMarker::CleanStop`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_clean_stop: bool,
    /// Sent only while [`crate::Assignments::requested_copies`] lists the volume.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<Arc<RecordCopy>>,
}

impl Evidence {
    pub fn from_copy(
        volume: VolumeId,
        disk: Option<DiskId>,
        kind: EvidenceKind,
        copy: Option<Arc<RecordCopy>>,
    ) -> Self {
        let version = copy.as_deref().map(RecordCopy::get_version).unwrap_or_default();
        Self {
            volume,
            disk,
            kind,
            version,
            observed_stamp: None,
            fenced_store_count: 0,
            has_member_copy: (disk.zip(copy.as_ref())).is_some_and(|(disk, copy)| {
                copy.is_removal_notice || copy.membership.healthy_set.contains(&disk)
            }),
            is_rolled_back: false,
            is_clean_stop: false,
            copy,
        }
    }
}

/// What a disk or a controller node stores about a volume, also after the volume has left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VolumeMarker {
    Assignment(Arc<RecordCopy>),
    /// The volume is still assigned, and its controller has stopped. It acknowledged no write under a
    /// later membership than this one.
    CleanStop(Arc<RecordCopy>),
    /// The copy has no description.
    Departure(Arc<RecordCopy>),
    /// Holds the volume's last stamp.
    Deletion(RecordStamp),
}

impl VolumeMarker {
    pub fn for_departure(membership: &pipevol_protocol::Membership) -> Self {
        Self::Departure(RecordCopy { membership: membership.clone(), ..Default::default() }.into())
    }

    pub fn to_evidence(&self, volume: VolumeId, disk: Option<DiskId>) -> Evidence {
        let build =
            |kind, copy: Option<&Arc<_>>| Evidence::from_copy(volume, disk, kind, copy.cloned());
        match self {
            Self::Assignment(copy) => build(EvidenceKind::Assignment, Some(copy)),
            Self::CleanStop(copy) => {
                Evidence { is_clean_stop: true, ..build(EvidenceKind::Assignment, Some(copy)) }
            }
            Self::Departure(copy) => build(EvidenceKind::Departure, Some(copy)),
            &Self::Deletion(stamp) => Evidence {
                version: RecordVersion { stamp, description: 0 },
                ..build(EvidenceKind::Deletion, None)
            },
        }
    }
}

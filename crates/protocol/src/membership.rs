//! The part of a volume's record that its controller changes by compare-and-swap, and the copy of the
//! record that each store keeps.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AuthenticationTag, BlockIndex, BootId, DiskId, Epoch, ExportId, IntentId, OwnerId, Position,
    Revision, Sequence, VolumeDescription, VolumeId,
};

/// Bounds [`Membership::history`].
pub const MAX_HISTORY_LENGTH: usize = 32;

/// Names one committed [`Membership`] in any history of its volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordStamp {
    pub epoch: Epoch,
    pub revision: Revision,
}

impl From<Epoch> for RecordStamp {
    /// What a fence proves: that some membership of this epoch was committed.
    fn from(epoch: Epoch) -> Self {
        Self { epoch, revision: Revision(0) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// A manager sets it in each commit.
    #[serde(default)]
    pub tag: AuthenticationTag,
    pub revision: Revision,
    pub epoch: Epoch,
    pub owner: OwnerId,
    /// The last stamp of each recent epoch before this one, oldest first.
    #[serde(default)]
    pub history: Vec<RecordStamp>,
    /// Never empty.
    pub healthy_set: Vec<DiskId>,
    /// For each shard, a position that every member has had on stable storage. Empty until the
    /// first takeover of a new volume completes.
    pub watermarks: Vec<Position>,
    pub eviction_count: u64,
    pub completed_intent: IntentId,
    /// The latest intent that was completed without effect: a shard lacks its snapshot, or has no
    /// room for another.
    #[serde(default)]
    pub failed_intent: IntentId,
    /// It equals `failed_intent` if that was a clone for which a member had no space.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_space_intent: Option<IntentId>,
    /// It equals `failed_intent` if that was a clone of members that lack a block which a stale replica may have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_block_intent: Option<IntentId>,
    /// It equals `failed_intent` if that was a clone during which the last member kept failing with I/O errors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub io_error_intent: Option<IntentId>,
    /// The latest intent whose cut was held from its sequencing until its [`crate::GroupStep::Release`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_intent: Option<IntentId>,
    pub salvage_count: u64,
    /// An acknowledged write may be lost, so each export of the head with a lower id fails every request.
    /// So does each export that follows one of those without a detach.
    #[serde(default)]
    pub min_export: ExportId,
    /// Only unflushed writes are the cause of `min_export`, so an orchestrator's detach may end that failure.
    /// Otherwise the cause is another or unknown.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_only_unflushed_loss: bool,
    /// For each shard, the block at which the scrub continues.
    #[serde(default)]
    pub scrub_cursors: Vec<BlockIndex>,
    /// The replicas that the next takeover must reach. After a recovery, the last change of the healthy set
    /// may be known to no node, so only their positions show which are current.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_replicas: Vec<DiskId>,
    /// For each shard, a rank beyond which no write was flushed. Only that takeover has them, and its
    /// reconciliation overwrites their evidence. From feature level 6 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flush_bounds: Vec<Position>,
    /// The only export whose writes the controller admits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub writer: Option<Writer>,
    /// The members may lack acknowledged writes, whatever their continuity.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_writes: bool,
    /// Oldest first, and at most [`MAX_HISTORY_LENGTH`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreached_members: Vec<UnreachedMember>,
    /// The epoch of the latest recovery in which an operator has given up every other history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_loss_epoch: Option<Epoch>,
}

/// An export of the head whose client may have unflushed writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    pub export: ExportId,
    /// Present if the client runs on the controller's host, and so ends with this boot.
    pub client_boot_id: Option<BootId>,
    #[serde(default)]
    pub state: WriterState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriterState {
    #[default]
    Active,
    /// Its controller has stopped, and every member has its writes on stable storage.
    Synced,
    /// It may have written in an epoch whose commits a metadata recovery lacks, so no clean stop covers it.
    Unknown,
}

/// A replica that a takeover has evicted without seeing its position. It is not erased until that is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreachedMember {
    pub disk: DiskId,
    /// Not zero once it has returned with flushed mutations that the volume lacks.
    pub lost_write_count: u64,
    /// A salvage or a lossy recovery has continued without it. Then every mutation that the volume lacks counts,
    /// flushed or not, and its return fails no export, because that loss has been reported.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub predates_salvage: bool,
    /// For each shard, the lowest position from which the volume has continued without it. Unlike
    /// [`Membership::history`], it outlasts any number of takeovers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_positions: Vec<Position>,
    /// Its writes count although the recovery of [`Membership::accepted_loss_epoch`] has cleared the history.
    /// That recovery either lacked its report, or found it in the history that continues.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub survives_recovery: bool,
}

impl UnreachedMember {
    pub fn new(disk: DiskId, source_positions: Vec<Position>) -> Self {
        Self {
            disk,
            lost_write_count: 0,
            predates_salvage: false,
            source_positions,
            survives_recovery: false,
        }
    }
}

impl Membership {
    /// Fails the exports below `min_export` until an operator's detach.
    pub fn fail_exports(&mut self, min_export: ExportId) {
        (self.min_export, self.has_only_unflushed_loss) = (self.min_export.max(min_export), false);
    }

    pub fn find_unreached_member(&self, disk: DiskId) -> Option<&UnreachedMember> {
        self.unreached_members.iter().find(|member| member.disk == disk)
    }

    /// Lists those of `replicas` that are no members, so that each is compared before it is overwritten.
    pub fn add_unreached_members(
        &mut self,
        replicas: impl Iterator<Item = DiskId>,
        source_positions: &[Position],
    ) {
        for disk in replicas {
            if !self.healthy_set.contains(&disk) && self.find_unreached_member(disk).is_none() {
                self.unreached_members.push(UnreachedMember::new(disk, source_positions.to_vec()));
            }
        }
        self.unreached_members
            .drain(..self.unreached_members.len().saturating_sub(MAX_HISTORY_LENGTH));
    }

    /// Lists the `replicas` that a salvage has not selected.
    pub fn record_salvaged_replicas(
        &mut self,
        replicas: impl Iterator<Item = DiskId>,
        source_positions: &[Position],
    ) {
        self.add_unreached_members(replicas, source_positions);
        for member in &mut self.unreached_members {
            member.predates_salvage = true;
            for (position, source) in member.source_positions.iter_mut().zip(source_positions) {
                *position = (*position).min(*source);
            }
        }
    }

    /// Whether only the bound on the history, and no accepted loss, can have removed `epoch` from it.
    pub fn has_forgotten(&self, epoch: Epoch) -> bool {
        self.history.len() == MAX_HISTORY_LENGTH
            && epoch < self.history[0].epoch
            && Some(epoch) >= self.accepted_loss_epoch
    }

    pub fn for_new_volume(healthy_set: Vec<DiskId>) -> Self {
        Self { healthy_set, ..Self::default() }
    }

    /// The watermarks exclude an empty store from being the source of a clone's first takeover.
    /// `epoch` is the source's, which the clone's epochs continue.
    pub fn for_clone(healthy_set: Vec<DiskId>, shard_count: u16, epoch: Epoch) -> Self {
        let watermark = Position { epoch: Epoch(0), sequence: Sequence(1) };
        let watermarks = vec![watermark; shard_count.into()];
        Self { epoch, healthy_set, watermarks, ..Self::default() }
    }

    pub fn get_stamp(&self) -> RecordStamp {
        RecordStamp { epoch: self.epoch, revision: self.revision }
    }

    /// The last commit of the last epoch that served. No write was acknowledged under a later one.
    pub fn get_served_stamp(&self) -> RecordStamp {
        let epoch = self.watermarks.first().copied().unwrap_or_default().epoch;
        self.iter_epoch_ends().find(|end| end.epoch == epoch).unwrap_or(epoch.into())
    }

    /// Whether this membership is, or derives from, the one that `stamp` names. If the metadata
    /// store's membership does not, the metadata is old. An epoch before the history is superseded.
    pub fn supersedes(&self, stamp: RecordStamp) -> bool {
        let first_epoch = self.history.first().map_or(self.epoch, |first| first.epoch);
        stamp.epoch < first_epoch
            || self
                .iter_epoch_ends()
                .any(|end| end.epoch == stamp.epoch && end.revision >= stamp.revision)
    }

    /// Whether `epoch` is later than the last one that served, but is not in this history.
    pub fn has_abandoned(&self, epoch: Epoch) -> bool {
        epoch > self.get_served_stamp().epoch
            && self.history.len() < MAX_HISTORY_LENGTH
            && self.iter_epoch_ends().all(|end| end.epoch != epoch)
    }

    pub fn begin_epoch(&mut self, epoch: Epoch, owner: OwnerId) {
        self.history.push(self.get_stamp());
        self.history.drain(..self.history.len().saturating_sub(MAX_HISTORY_LENGTH));
        (self.epoch, self.owner) = (epoch, owner);
    }

    /// The history, followed by this membership's own stamp.
    pub fn iter_epoch_ends(&self) -> impl Iterator<Item = RecordStamp> {
        self.history.iter().copied().chain([self.get_stamp()])
    }
}

/// Compare-and-swap on a volume's membership. It is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRequest {
    pub volume: VolumeId,
    pub expected: RecordStamp,
    /// Its revision is above that of `expected`.
    pub membership: Membership,
    /// The [`VolumeDescription::version`] of the specification from which `membership` was derived.
    pub spec_version: u64,
    /// The highest level that the controller supports.
    #[serde(default)]
    pub feature_level: crate::FeatureLevel,
    /// The commit removes a member that still answers. The manager may refuse that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_slow_eviction: bool,
    /// The commit leaves one copy, because the controller cannot reach these members. While other controllers
    /// reach one of them, the outcome is [`CommitOutcome::Deferred`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreachable_members: Vec<DiskId>,
}

impl CommitRequest {
    /// Whether this commit, which replaces `current`, is valid only for the current specification: it
    /// belongs to a takeover, retires a member, or decides which export may write. An eviction never waits for an assignment.
    pub fn needs_current_spec(&self, current: &Membership) -> bool {
        let get_exports = |membership: &Membership| {
            let loss = (membership.min_export, membership.has_only_unflushed_loss);
            (membership.writer.map(|writer| writer.export), loss)
        };
        let is_retirement = self.membership.healthy_set.len() < current.healthy_set.len()
            && self.membership.eviction_count == current.eviction_count;
        self.membership.epoch != current.get_served_stamp().epoch
            || is_retirement
            || get_exports(&self.membership) != get_exports(current)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum CommitOutcome {
    /// The stored membership after the compare-and-swap, whether or not it swapped.
    Current(Membership),
    /// The volume does not exist or is assigned to another controller node. Nothing was swapped.
    NotAssigned,
    /// The volume is in recovery mode, which does not allow this commit yet. Nothing was swapped.
    Recovering,
    /// The commit needs a later `spec_version`. No copy of the request has swapped or ever will.
    Outdated,
    /// See [`CommitRequest::unreachable_members`]. Nothing was swapped.
    Deferred,
}

/// What a store knows of its volume's record. It is written only after the commit that it describes,
/// and is enough to create the record again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordCopy {
    pub membership: Membership,
    pub description: VolumeDescription,
    /// The store received this copy as a member that `membership` removes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removal_notice: bool,
    /// No later membership has served this store's volume with it, unless the store has lost that record. The controller
    /// acknowledges no write without a removed member before the others hold the copy of that removal, and flushes none
    /// before they have synced it. Release 0.5.0 did both. A recovered membership that is not confirmed lacks this too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_removal_barrier: bool,
}

impl RecordCopy {
    pub fn get_version(&self) -> RecordVersion {
        RecordVersion { stamp: self.membership.get_stamp(), description: self.description.version }
    }
}

/// Orders the [`RecordCopy`]s of one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordVersion {
    pub stamp: RecordStamp,
    /// See [`VolumeDescription::version`].
    pub description: u64,
}

impl RecordVersion {
    /// Whether a record with `membership` and `description_version` lacks this version, and so is old.
    pub fn is_unrecorded(self, membership: &Membership, description_version: u64) -> bool {
        !membership.supersedes(self.stamp) || self.description > description_version
    }
}

/// A [`RecordCopy`] as JSON, so that it can gain a field without a new frame or store format. It is
/// empty in a store that has received none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedRecordCopy(pub Bytes);

impl EncodedRecordCopy {
    pub const MAX_BYTES: usize = 1 << 20;

    pub fn new(copy: &RecordCopy) -> Self {
        Self(serde_json::to_vec(copy).expect("a record copy has a JSON encoding").into())
    }

    pub fn decode(&self) -> Option<RecordCopy> {
        serde_json::from_slice(&self.0).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_over(membership: &mut Membership, random_id: u32) {
        membership.begin_epoch(membership.epoch.successor(random_id), OwnerId(1));
        membership.revision = membership.revision.successor();
    }

    #[test]
    fn restored_record_never_catches_up_with_another_history() {
        let mut original = Membership::default();
        take_over(&mut original, 5);
        let mut restored = original.clone();
        original.revision = original.revision.successor();
        let eviction = original.get_stamp();
        take_over(&mut original, 6);
        for _ in 0..10 {
            take_over(&mut restored, 7);
            assert!(!restored.supersedes(eviction));
            assert!(!restored.supersedes(original.epoch.into()));
        }
        assert!(original.supersedes(eviction) && original.supersedes(original.get_stamp()));
    }

    #[test]
    fn history_is_bounded_and_supersedes_what_it_has_dropped() {
        let mut membership = Membership::default();
        take_over(&mut membership, 9);
        let first = membership.get_stamp();
        (0..100).for_each(|_| take_over(&mut membership, 1));
        assert_eq!(membership.history.len(), MAX_HISTORY_LENGTH);
        assert!(membership.supersedes(first));
    }
}

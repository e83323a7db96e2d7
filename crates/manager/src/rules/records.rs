//! What the metadata store holds: one JSON value for each node, revocation, disk, recovery, tombstone
//! and event. A volume has three, so that a commit rewrites neither its settings nor its snapshot list.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;

use pipevol_api::{
    Event, ExportSpec, FailureDomain, FaultSettings, Labels, NodeRole, RecordKey, Registration,
    RestartOrder, VolumeLimits,
};
use pipevol_protocol::{
    BaseId, CatalogChange, DiskId, ExportId, Intent, IntentAction, IntentId, Membership,
    RecordStamp, Revision, SnapshotId, View, VolumeDescription, VolumeId,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::backups::{JobRecord, TargetRecord};
use super::feature_gate::{FEATURE_LEVEL_KEY, FeatureLevelRecord};
use super::images::BaseContents;
use super::migration::migrate_records;
use super::schedules::ScheduleRecord;
use super::volumes::ExportPortRecord;
use super::write_queue::{WriteQueue, Writes};

/// The keys and values of the metadata store.
pub type Records = BTreeMap<String, String>;

#[derive(Debug, thiserror::Error)]
#[error("metadata record {key:?} is invalid: {reason}")]
pub struct DecodeError {
    pub key: String,
    pub reason: String,
}

pub(super) trait StoredRecord: Serialize {
    fn get_key(&self) -> String;

    fn encode_value(&self) -> String {
        serde_json::to_string(self).expect("records hold only values that arrived as JSON")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum NodeMode {
    Active,
    Cordoned,
    Draining,
    /// The record remains, because those of its disks refer to it.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct NodeRecord {
    pub name: String,
    pub role: NodeRole,
    pub mode: NodeMode,
    /// The highest credential serial that the node has registered with.
    pub serial: u64,
    /// The serial of the latest credential that replaces the node's own once it registers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacement_serial: Option<u64>,
    pub registration: Registration,
    pub faults: FaultSettings,
    /// The latest order to the process of `registration`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart: Option<RestartOrder>,
    /// It returned to metadata without its record and without volumes, and no recovery has run since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proves_metadata_loss: bool,
    /// Unix time. The leader removes it once it has passed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maintenance_ends_at_ms: Option<u64>,
    /// The volumes that this controller node had when one was taken from it in its absence. Its report of
    /// one that has been deleted since is no sign of old metadata.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_volumes: BTreeSet<VolumeId>,
    /// The volumes whose exports an earlier host of this controller node may still serve.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unfenced_volumes: BTreeSet<VolumeId>,
    /// `unfenced_volumes` may be incomplete, because the metadata may have been old when the host was replaced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_untracked_host: bool,
    /// See [`pipevol_api::ControllerHost::generation`].
    #[serde(default)]
    pub host_generation: u64,
}

impl NodeRecord {
    /// A serial above that of every credential of the node that is known.
    pub fn get_next_serial(&self) -> u64 {
        self.serial.max(self.replacement_serial.unwrap_or(0)) + 1
    }

    pub fn is_in_maintenance(&self) -> bool {
        self.maintenance_ends_at_ms.is_some()
    }

    pub fn is_removed(&self) -> bool {
        self.mode == NodeMode::Removed
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RevocationRecord {
    pub name: String,
    /// The node's credentials with a lower serial are revoked.
    pub min_serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DiskRecord {
    pub id: DiskId,
    pub node: String,
    pub path: PathBuf,
    /// Its path was found empty, or it or its node was removed. Cleared if the disk is reported again.
    pub is_lost: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retirement: Option<DiskRetirement>,
    /// An operator has removed the disk, and only `disk add` returns it to service on `node`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_removed: bool,
    /// Absent if the disk that `node` has under this id is known to be the original.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_origin: Option<UnconfirmedOrigin>,
    /// The volumes whose stores the disk had when it came into use without a permission, under restored
    /// metadata of release 0.1.0. An entry ends when its volume is recovered, or the original reports.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unverified_stores: BTreeSet<VolumeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum UnconfirmedOrigin {
    /// The record is from a backup or a copy of the metadata, and the disk may have moved since.
    Restored,
    /// The disk came into use without a current record or a stored permission, and has served no volume.
    Provisional,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum DiskRetirement {
    Draining,
    /// The disk is lost, and its node's reports of it are ignored. This ends once the node runs without it.
    Removing,
}

impl DiskRecord {
    pub fn is_restored(&self) -> bool {
        self.unconfirmed_origin == Some(UnconfirmedOrigin::Restored)
    }

    fn into_restored(self) -> Self {
        // A removed disk may have been added again.
        Self { unconfirmed_origin: Some(UnconfirmedOrigin::Restored), was_removed: false, ..self }
    }

    pub fn is_draining(&self) -> bool {
        self.retirement == Some(DiskRetirement::Draining)
    }

    pub fn is_removing(&self) -> bool {
        self.retirement == Some(DiskRetirement::Removing)
    }
}

/// The only thing that allows a store to be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TombstoneRecord {
    pub disk: DiskId,
    pub volume: VolumeId,
    pub created_at_ms: u64,
    /// The node may have received the order, in this term or an earlier one.
    pub was_ordered: bool,
    #[serde(default)]
    pub cause: DeletionCause,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum DeletionCause {
    /// The volume continues on other disks.
    #[default]
    Surplus,
    /// Holds the last stamp of the volume.
    DeletedVolume(RecordStamp),
    /// The store of a clone that was never completed.
    UnfinishedClone,
    /// An operator deletes a store that the metadata does not list.
    Orphan,
}

/// Puts a volume in recovery mode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecoveryRecord {
    pub volume: VolumeId,
    /// The volume's record is from a backup, so only an operator ends the mode.
    pub is_restored: bool,
    /// The newest commit that a node has reported, and that the volume's record and `adopted_membership` lack.
    pub newest_stamp: RecordStamp,
    /// What the serving controller has committed since the mode began.
    pub adopted_membership: Option<Membership>,
}

impl RecoveryRecord {
    pub fn for_restored_volume(volume: VolumeId) -> Self {
        Self { volume, is_restored: true, ..Self::default() }
    }
}

/// Increases with each volume that a cluster creates, even if a manager's clock goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CreationOrder {
    pub term: u64,
    pub write_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct VolumeRecord {
    pub id: VolumeId,
    /// The default for a volume that release 0.1.0 or 0.2.0 created.
    #[serde(default)]
    pub creation_order: CreationOrder,
    /// When a recovery last rewrote the record. Any record from before that may be old too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_order: Option<CreationOrder>,
    pub name: String,
    /// An administrator has created it for a project, and may name it without that prefix.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_alias: bool,
    /// The volume's former name, if a recovery could not tell which of several volumes had it last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ambiguous_name: Option<String>,
    /// A restore may overwrite and delete the volume. A recovery ends that, because the restore may have finished.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restoring: bool,
    pub size_bytes: u64,
    pub shard_count: u16,
    /// Present if the volume is encrypted. Its clones have the same key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrapped_key: Option<pipevol_api::WrappedKey>,
    /// The first `description_version` that has `wrapped_key`, if a rotation has replaced that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rotation_version: Option<u64>,
    pub replica_count: u8,
    #[serde(default = "get_default_min_replica_count")]
    pub min_replica_count: u8,
    pub io_timeout_ms: u64,
    pub failure_domain: FailureDomain,
    pub limits: VolumeLimits,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
    pub controller: String,
    /// Present while `controller` owns the volume only for its repair. `exports` are then on this node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub export_node: Option<String>,
    /// The controller nodes that may still serve an export that this record has taken from them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unfenced_nodes: BTreeSet<String>,
    /// In order of placement.
    pub replicas: Vec<ReplicaRecord>,
    /// The disks of removed replicas. Until such a store is deleted, a salvage can continue from it
    /// without the knowledge of any member.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_disks: BTreeSet<DiskId>,
    /// Increases with each change other than a commit.
    #[serde(default)]
    pub description_version: u64,
    /// Stored in a [`MembershipRecord`], as is `takeover_revision`.
    #[serde(skip)]
    pub membership: Membership,
    /// The revision that named the current owner. A status below it is from an earlier owner.
    #[serde(skip)]
    pub takeover_revision: Revision,
    /// The revision at which a commit was last refused for naming a replica that is not placed.
    pub refused_revision: Option<Revision>,
    /// The source of a clone whose stores do not exist yet. It has no replicas until they do.
    pub clone_source: Option<VolumeId>,
    /// The base that the volume was cloned from, or that it holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BaseId>,
    /// Present if it holds that base.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_contents: Option<BaseContents>,
    pub exports: Vec<ExportRecord>,
    /// The latest live migration, also after its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration: Option<MigrationRecord>,
    /// [`Self::get_first_export`], while the head has no export because a recovery or an orchestrator has removed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removed_export: Option<ExportId>,
    /// An orchestrator has removed the head's last export, so no client remains once that is fenced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_released: bool,
    /// Oldest first, including those that an intent is creating or deleting. Stored in a
    /// [`SnapshotListRecord`].
    #[serde(skip)]
    pub snapshots: Vec<SnapshotRecord>,
    /// The snapshots whose latest revert or clone failed because the replicas lack them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_snapshot_names: BTreeSet<String>,
    /// The latest reverts that the controller refused, oldest first. They outlast their snapshots.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub refused_reverts: VecDeque<IntentId>,
    pub intents: VecDeque<Intent>,
    /// Intents, snapshots and exports share one sequence of ids.
    pub last_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MigrationRecord {
    pub source: String,
    /// The head's export on `source`.
    pub source_export: ExportId,
    pub destination: String,
    /// It becomes the head's export when the volume moves.
    pub export: ExportRecord,
    pub state: MigrationState,
    #[serde(default)]
    pub generation: pipevol_protocol::WriteGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum MigrationState {
    Forwarding,
    Committed { unix_time_ms: u64 },
    Moved,
    Aborted { cause: String },
}

#[derive(Serialize, Deserialize)]
pub(super) struct MembershipRecord {
    id: VolumeId,
    membership: Membership,
    takeover_revision: Revision,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotListRecord {
    id: VolumeId,
    snapshots: Vec<SnapshotRecord>,
}

fn get_default_min_replica_count() -> u8 {
    1
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ReplicaRecord {
    pub disk: DiskId,
    /// Rebalancing has placed a replacement.
    pub is_moving: bool,
    /// It was placed without a store, and no rebuild has been admitted since, so it cannot have joined.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_queued: bool,
    /// It is queued, and hidden from the controller, whose `Open` would create an empty store in place of the seed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_seed: bool,
}

impl ReplicaRecord {
    pub fn new(disk: DiskId) -> Self {
        Self { disk, is_moving: false, is_queued: false, awaits_seed: false }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ExportRecord {
    pub spec: ExportSpec,
    /// Absent until the controller first reports that the export listens.
    pub uri: Option<String>,
    /// The view's first export since its last detach, if a forced attach has replaced or moved that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_export: Option<ExportId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SnapshotRecord {
    pub id: SnapshotId,
    pub name: String,
    pub created_at_ms: u64,
    /// Unknown for a recovered snapshot, which then has the volume's current size.
    pub size_bytes: Option<u64>,
    /// The epoch that completed the snapshot. Its id is random. Release 0.5.0 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub creation_epoch: Option<pipevol_protocol::Epoch>,
    /// Its group is incomplete, so it is not listed, and it is deleted unless that group completes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    /// It is provisional, and its controller has committed it as the [`Membership::group_intent`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_confirmed: bool,
    /// The schedule that has created it, and that may delete it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<String>,
}

impl VolumeRecord {
    /// The record without what a commit changes. Stores keep it, so its fields must stay decodable.
    pub fn encode_description(&self, key: &RecordKey) -> VolumeDescription {
        let json =
            serde_json::to_string(&(self, &self.snapshots)).expect("a record has a JSON encoding");
        let tag = key.compute_description_tag(&json);
        VolumeDescription { version: self.description_version, json, tag }
    }

    /// Returns `None` unless a manager has written `description` for the volume `id`.
    pub fn decode_description(
        key: &RecordKey,
        id: VolumeId,
        description: &VolumeDescription,
    ) -> Option<Self> {
        let VolumeDescription { version, json, tag } = description;
        let json = Some(json).filter(|json| key.compute_description_tag(json) == *tag)?;
        let (mut record, snapshots): (Self, _) = serde_json::from_str(json).ok()?;
        record.limit_old_tls_export(json);
        ((record.id, record.description_version) == (id, *version))
            .then_some(Self { snapshots, ..record })
    }

    pub fn to_membership_record(&self) -> MembershipRecord {
        let &Self { id, takeover_revision, .. } = self;
        MembershipRecord { id, membership: self.membership.clone(), takeover_revision }
    }

    pub fn to_snapshot_list_record(&self) -> SnapshotListRecord {
        SnapshotListRecord { id: self.id, snapshots: self.snapshots.clone() }
    }

    pub fn get_next_id(&self) -> u64 {
        self.last_id.max(self.membership.completed_intent.0).saturating_add(1)
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id = self.get_next_id();
        self.last_id
    }

    pub fn iter_disks(&self) -> impl DoubleEndedIterator<Item = DiskId> + '_ {
        self.replicas.iter().map(|replica| replica.disk)
    }

    /// See [`ReplicaRecord::is_queued`].
    pub fn is_replica_queued(&self, disk: DiskId) -> bool {
        self.replicas.iter().any(|replica| replica.disk == disk && replica.is_queued)
    }

    /// See [`ReplicaRecord::awaits_seed`].
    pub fn awaits_seed(&self, disk: DiskId) -> bool {
        self.replicas.iter().any(|replica| replica.disk == disk && replica.awaits_seed)
    }

    pub fn build_replica(&self, disk: DiskId, is_queued: bool) -> ReplicaRecord {
        let awaits_seed = is_queued && self.base.is_some();
        ReplicaRecord { is_queued, awaits_seed, ..ReplicaRecord::new(disk) }
    }

    pub fn has_moving_replica(&self) -> bool {
        self.replicas.iter().any(|replica| replica.is_moving)
    }

    pub fn is_replica_moving(&self, disk: DiskId) -> bool {
        self.replicas.iter().any(|replica| replica.disk == disk && replica.is_moving)
    }

    pub fn is_placed(&self, disk: DiskId) -> bool {
        self.iter_disks().any(|placed| placed == disk)
    }

    pub fn is_member(&self, disk: DiskId) -> bool {
        self.membership.healthy_set.contains(&disk)
    }

    pub fn get_export_node(&self) -> &String {
        self.export_node.as_ref().unwrap_or(&self.controller)
    }

    /// Whether a node other than `controller` may still serve an export.
    pub fn has_unfenced_predecessor(&self) -> bool {
        self.unfenced_nodes.iter().any(|name| *name != self.controller)
    }

    pub fn find_export(&self, view: View) -> Option<&ExportRecord> {
        self.exports.iter().find(|export| export.spec.view == view)
    }

    /// The first export of the head since an operator last detached it.
    pub fn get_first_export(&self) -> Option<ExportId> {
        self.find_export(View::Head).map(ExportRecord::get_first_id).or(self.removed_export)
    }

    /// Whether the head's exports fail every request until a detach. See [`Membership::min_export`].
    pub fn has_failed_export(&self) -> bool {
        self.get_first_export().is_some_and(|export| export < self.membership.min_export)
    }

    pub fn is_pending(&self, change: CatalogChange) -> bool {
        self.intents.iter().any(|intent| intent.action == IntentAction::ChangeCatalog(change))
    }

    pub fn iter_pending_clones(&self) -> impl Iterator<Item = VolumeId> + '_ {
        self.intents.iter().filter_map(|intent| intent.action.get_clone())
    }

    pub fn is_reverting(&self) -> bool {
        self.intents.iter().any(|intent| {
            matches!(intent.action, IntentAction::ChangeCatalog(CatalogChange::Revert(_)))
        })
    }
}

impl StoredRecord for NodeRecord {
    fn get_key(&self) -> String {
        format!("nodes/{}", self.name)
    }
}

impl StoredRecord for DiskRecord {
    fn get_key(&self) -> String {
        format!("disks/{}", self.id)
    }
}

impl StoredRecord for VolumeRecord {
    fn get_key(&self) -> String {
        format!("volumes/{}", self.id)
    }
}

impl StoredRecord for MembershipRecord {
    fn get_key(&self) -> String {
        format!("memberships/{}", self.id)
    }
}

impl StoredRecord for SnapshotListRecord {
    fn get_key(&self) -> String {
        format!("snapshots/{}", self.id)
    }
}

impl StoredRecord for RevocationRecord {
    fn get_key(&self) -> String {
        format!("revocations/{}", self.name)
    }
}

impl StoredRecord for RecoveryRecord {
    fn get_key(&self) -> String {
        format!("recoveries/{}", self.volume)
    }
}

impl StoredRecord for TombstoneRecord {
    fn get_key(&self) -> String {
        format!("tombstones/{}/{}", self.disk, self.volume)
    }
}

impl StoredRecord for Event {
    fn get_key(&self) -> String {
        format!("events/{:020}", self.id)
    }
}

pub(super) enum Record {
    Node(NodeRecord),
    Revocation(RevocationRecord),
    ExportPort(ExportPortRecord),
    Disk(DiskRecord),
    Volume(Box<VolumeRecord>),
    Recovery(RecoveryRecord),
    Tombstone(TombstoneRecord),
    FeatureLevel(FeatureLevelRecord),
    Event(Event),
    BackupTarget(TargetRecord),
    BackupJob(Box<JobRecord>),
    Schedule(Box<ScheduleRecord>),
    Project(super::projects::ProjectRecord),
    Token(pipevol_api::TokenInfo),
}

/// Decodes all records, and orders each after those that it refers to.
pub(super) fn decode_records(records: &Records) -> Result<Vec<Record>, DecodeError> {
    let (nodes, others): (Vec<_>, Vec<_>) =
        records.keys().partition(|key| key.starts_with("nodes/"));
    let mut node_names = BTreeSet::new();
    let mut disk_ids = BTreeSet::new();
    let mut decoded = Vec::with_capacity(records.len());
    for key in nodes.into_iter().chain(others) {
        let Some(record) = decode_record(records, key)? else { continue };
        let has_valid_references = match &record {
            Record::Node(node) => node_names.insert(node.name.clone()),
            Record::Disk(disk) => disk_ids.insert(disk.id) && node_names.contains(&disk.node),
            Record::Volume(volume) => {
                node_names.contains(&volume.controller)
                    && node_names.contains(volume.get_export_node())
                    && volume.iter_disks().all(|disk| disk_ids.contains(&disk))
                    && volume.membership.healthy_set.iter().all(|disk| volume.is_placed(*disk))
            }
            Record::Tombstone(tombstone) => disk_ids.contains(&tombstone.disk),
            Record::Revocation(_)
            | Record::ExportPort(_)
            | Record::Recovery(_)
            | Record::FeatureLevel(_)
            | Record::BackupTarget(_)
            | Record::BackupJob(_)
            | Record::Schedule(_)
            | Record::Project(_)
            | Record::Token(_)
            | Record::Event(_) => true,
        };
        if !has_valid_references {
            let reason = "it refers to a node or disk that has no record".into();
            return Err(DecodeError { key: key.clone(), reason });
        }
        decoded.push(record);
    }
    Ok(decoded)
}

pub(super) fn decode_value<T: DeserializeOwned>(
    records: &Records,
    key: &str,
) -> Result<T, DecodeError> {
    let create_error = |reason: String| DecodeError { key: key.into(), reason };
    let value = records.get(key).ok_or_else(|| create_error("it is missing".into()))?;
    serde_json::from_str(value).map_err(|error| create_error(error.to_string()))
}

/// Returns `None` for a value that is decoded with its volume.
fn decode_record(records: &Records, key: &str) -> Result<Option<Record>, DecodeError> {
    Ok(Some(match key.split('/').next() {
        Some("nodes") => Record::Node(decode_value(records, key)?),
        Some("revocations") => Record::Revocation(decode_value(records, key)?),
        Some("export-ports") => Record::ExportPort(decode_value(records, key)?),
        Some("disks") => Record::Disk(decode_value(records, key)?),
        Some("volumes") => Record::Volume(decode_volume(records, key)?.into()),
        Some("memberships" | "snapshots") => return Ok(None),
        Some("recoveries") => Record::Recovery(decode_value(records, key)?),
        Some("tombstones") => Record::Tombstone(decode_value(records, key)?),
        Some(FEATURE_LEVEL_KEY) => Record::FeatureLevel(decode_value(records, key)?),
        Some("backup-targets") => Record::BackupTarget(decode_value(records, key)?),
        Some("backup-jobs") => Record::BackupJob(decode_value(records, key)?),
        Some("schedules") => Record::Schedule(decode_value(records, key)?),
        Some("projects") => Record::Project(decode_value(records, key)?),
        Some("tokens") => Record::Token(decode_value(records, key)?),
        Some("events") => Record::Event(decode_value(records, key)?),
        _ => return Err(DecodeError { key: key.into(), reason: "unknown key prefix".into() }),
    }))
}

fn decode_volume(records: &Records, key: &str) -> Result<VolumeRecord, DecodeError> {
    let record: VolumeRecord = decode_value(records, key)?;
    let MembershipRecord { membership, takeover_revision, .. } =
        decode_value(records, &record.to_membership_record().get_key())?;
    let SnapshotListRecord { snapshots, .. } =
        decode_value(records, &record.to_snapshot_list_record().get_key())?;
    Ok(VolumeRecord { membership, takeover_revision, snapshots, ..record })
}

/// Validates a backup, and puts every volume in recovery mode. A clone that was unfinished is dropped:
/// if it has been used since, it is recovered from its stores.
pub fn prepare_restored_records(records: Records) -> Result<Records, DecodeError> {
    let mut records = migrate_records(&records, &mut WriteQueue::default())?.into_owned();
    let mut writes = WriteQueue::default();
    for record in decode_records(&records)? {
        match record {
            Record::Recovery(recovery) => writes.delete_record(&recovery),
            Record::Disk(disk) => {
                // A removed disk may have been added again.
                let retirement = disk.retirement.filter(|_| !disk.is_removing());
                writes.put_record(&DiskRecord { retirement, ..disk.into_restored() })
            }
            Record::Volume(volume) if volume.clone_source.is_some() => {
                writes.delete_volume(&volume)
            }
            Record::Volume(volume) => {
                writes.put_record(&RecoveryRecord::for_restored_volume(volume.id))
            }
            _ => {}
        }
    }
    writes.apply_to(&mut records);
    Ok(records)
}

/// The writes that put every volume in a recovery mode which ends once its members have reported.
pub fn build_recovery_writes(records: &Records) -> Result<Writes, DecodeError> {
    let mut writes = Writes::new();
    for record in decode_records(&*migrate_records(records, &mut WriteQueue::default())?)? {
        match record {
            Record::Disk(disk) => {
                writes.insert(disk.get_key(), Some(disk.into_restored().encode_value()));
            }
            Record::Volume(volume) if volume.clone_source.is_none() => {
                let recovery = RecoveryRecord { volume: volume.id, ..RecoveryRecord::default() };
                if !records.contains_key(&recovery.get_key()) {
                    writes.insert(recovery.get_key(), Some(recovery.encode_value()));
                }
            }
            _ => {}
        }
    }
    Ok(writes)
}

pub fn contains_volumes(records: &Records) -> bool {
    records.keys().any(|key| key.starts_with("volumes/"))
}

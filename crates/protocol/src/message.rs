//! Messages between a controller and a replica. One link serves one shard of one replica.
//!
//! Requests take effect in the order that they were sent; responses come in any order.
//! `version.rs` says how to add a variant or a field.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    BlockData, BlockIndex, BlockRange, Catalog, CatalogChange, Checksum, DifferenceList, DiskId,
    EncodedRecordCopy, Epoch, Fence, FetchRequest, FetchedRun, Generation, Lineage, OwnerId,
    Position, ProtocolVersion, RecordStamp, Round, Sequence, ShardKey, SnapshotId, Tag, View,
    VolumeId,
};

/// The most data blocks in one write mutation or one read.
pub const MAX_TRANSFER_BLOCKS: u64 = 256;
/// The most data blocks in one frame.
pub const MAX_FRAME_BLOCKS: u64 = 2048;
/// The most entries or ranges that a listing may ask for.
pub const MAX_LIST_LENGTH: u32 = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The first request on a link. It fences lower epochs, and creates the store if it is absent.
    Open(OpenRequest),
    /// Answered without disk I/O. A link has at most one outstanding.
    Ping,
    /// The controller has checked that this store holds every write that it has acknowledged.
    Confirm,
    Store(StoreRequest),
    /// A hint that a client waits for each reply, so that polling for requests pays. It needs no epoch.
    AllowPolling,
    /// As [`StoreRequest::Sync`], and also answered by `Flushed`, so that a flush needs no `Ping`.
    Flush {
        through: Sequence,
        round: Round,
    },
    /// The first request on a further connection of an open link. Answered by `ChannelJoined`. It never
    /// fences, and never replaces a link. Since protocol 6.
    JoinChannel(JoinRequest),
    /// The controller sends nothing more on this channel. Answered by `LeaveChannel`. Since protocol 6.
    LeaveChannel,
    /// The reads of these views, and the mutations if the head is among them, count as copies in a
    /// [`LoadReport`]. Since protocol 6.
    SetBackgroundViews(Vec<View>),
    /// Only the replica nodes with these names may send `OpenReader`, until this link closes. Since protocol 6.
    SetCopyReaders(Vec<String>),
    /// The first request of a copy link, which another replica dials. Not answered. Since protocol 6.
    OpenReader {
        disk: DiskId,
        key: ShardKey,
    },
    /// Reads versions from another replica, and keeps them in memory for a [`BlockRun::Fetched`]. Answered by
    /// [`StoreReply::Fetched`] within a bounded time. Since protocol 6.
    Fetch(Box<FetchRequest>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Opened(Box<OpenedShard>),
    Pong,
    /// The last response on a link.
    Refused(Refusal),
    Store(StoreResponse),
    /// Sent unprompted while the controller copies or checks data on this link. Since protocol 6.
    Load(LoadReport),
    /// The `Flush` of this round has arrived on an unfenced link. It is sent with the `Progress` that answers it.
    Flushed(Round),
    /// The node is about to stop. The replica serves until the controller closes the link, or for a
    /// bounded time. Since protocol 6.
    Stopping,
    /// The first response on a channel. Since protocol 6.
    ChannelJoined,
    /// The replica sends nothing more on this channel. Since protocol 6.
    LeaveChannel,
    /// It precedes a `Pong` if it has changed. Since protocol 6.
    CpuShortage(CpuShortage),
}

/// Whether a node's threads wait for CPU time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CpuShortage {
    #[default]
    None,
    /// They pause now and then, but the machine has idle time, in which its queues drain.
    Intermittent,
    /// It has almost none, so every message can be late.
    Saturated,
}

/// The recent traffic of all replicas on the sender's node, and on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    pub link: ResourceLoad,
    pub disk: ResourceLoad,
    /// Acknowledged writes have recently waited for the device.
    pub has_disk_backlog: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceLoad {
    pub tenant_bytes_per_second: u64,
    /// Of rebuilds, repairs, checks, backups and restores.
    pub copy_bytes_per_second: u64,
    pub has_active_tenant: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub disk: DiskId,
    pub key: ShardKey,
    pub owner: OwnerId,
    /// Increases with each link of the owner, so that a delayed request displaces no newer link.
    pub link_number: u64,
    /// Replace the store with an empty one if its metadata is damaged.
    pub discards_damaged: bool,
    /// Give up the flushed writes that only unreadable sectors of the journal have. `discards_damaged` implies it.
    pub accepts_loss: bool,
    /// The highest version of the controller.
    #[serde(default, with = "crate::since_v6")]
    pub version: ProtocolVersion,
}

/// Repeats the fields of the [`OpenRequest`] that identify its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    pub disk: DiskId,
    pub key: ShardKey,
    pub owner: OwnerId,
    pub link_number: u64,
}

impl From<&OpenRequest> for JoinRequest {
    fn from(&OpenRequest { disk, key, owner, link_number, .. }: &OpenRequest) -> Self {
        Self { disk, key, owner, link_number }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedShard {
    /// The store's state, all of it on stable storage.
    pub state: ShardState,
    pub continuity: Continuity,
    /// The store is in a rebuild that began since its host started. Had it joined since, it would be rolled back.
    pub is_proven_target: bool,
    pub space: SpaceReport,
    /// See [`Progress::damage_count`].
    pub damage_count: u64,
    /// The commits that the store knew of before this request: its fence and its record copy.
    pub known_stamps: [RecordStamp; 2],
    /// The version of the link: the highest that both sides speak.
    #[serde(default, with = "crate::since_v6")]
    pub version: ProtocolVersion,
    /// That of its record copy. See [`crate::RecordCopy::has_removal_barrier`].
    #[serde(default, with = "crate::since_v6")]
    pub has_removal_barrier: bool,
}

/// The persistent state of a store, apart from its blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardState {
    pub position: Position,
    pub catalog: Catalog,
    pub lineage: Lineage,
}

/// The evidence that a store still holds every write that it acknowledged since its last `Confirm`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Continuity {
    /// The store is stale: it is below the durable position that is kept in volatile memory, or has lost
    /// flushed records.
    RolledBack,
    /// Power loss, a failed sync, an old image or an empty disk cannot be excluded.
    Unproven,
    /// The process restarted, and the store reached the position kept in volatile memory.
    ProcessCrash,
    Uninterrupted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the replica is fenced at epoch {0}")]
    Fenced(Epoch),
    #[error("the node at this address does not have the replica's disk")]
    UnknownDisk,
    #[error("protocol violation: {0}")]
    InvalidRequest(String),
    #[error(transparent)]
    Store(StoreError),
}

/// A store accepts nothing after an error, and must be opened again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("disk I/O failed: {0}")]
    Io(String),
    #[error("store metadata is damaged: {0}")]
    Damaged(String),
    #[error("store format version {0} is not supported by this release")]
    UnknownFormat(u32),
    #[error("invalid store request: {0}")]
    InvalidRequest(String),
    #[error("its stale data was discarded for a full rebuild")]
    Discarded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    Write {
        first_block: BlockIndex,
        data: BlockData,
    },
    /// The range reads as zeros afterwards.
    Trim(BlockRange),
    ChangeCatalog(CatalogChange),
}

/// Requests that a store executes. A crash keeps a prefix of the requests that change the store,
/// and keeps or loses each mutation and each other request as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreRequest {
    /// Mutations with consecutive sequences. Answered by `Progress`.
    Mutate { first_sequence: Sequence, mutations: Vec<Mutation> },
    /// Answered by a `Progress` whose `durable` reaches `through`. Later requests pass it.
    Sync { through: Sequence },
    /// Answered by `Done` when every earlier request is on stable storage. Later requests pass it.
    SyncAll { tag: Tag },
    /// Answered by `Blocks`. Each block reflects every mutation that was held when the request
    /// arrived, and no mutation that arrived after it. An absent snapshot gives `Absent` blocks.
    Read { tag: Tag, view: View, range: BlockRange },
    /// Answered by `Ranges`: the blocks that may be non-zero in `view`.
    ListAllocated { tag: Tag, view: View, range: BlockRange },
    /// Answered by `Ranges` that cover every block with a change stamped above `since`, including
    /// blocks that are now empty. A mutation is stamped with its sequence.
    ListChanged { tag: Tag, since: Sequence, range: BlockRange },
    /// Answered by `Entries`: the canonical versions in `ranges` (ascending and disjoint), exactly
    /// as of this request. The answer stops at the first block boundary after `limit` entries, or
    /// earlier, after a bounded amount of work.
    ///
    /// A version is canonical if a view sees it, except that a `Zero` version is canonical only
    /// if it also has a canonical ancestor that is not `Zero`. Stores with the same mutations list
    /// the same entries, whenever their garbage collection ran.
    ///
    /// A verifying scan of all blocks also checks and repairs the superblock, the manifest and the log.
    Scan {
        tag: Tag,
        ranges: Vec<BlockRange>,
        limit: u32,
        verifies_data: bool,
        /// Only for a verifying scan.
        #[serde(default, with = "crate::since_v6")]
        reuse: Option<ReadReuse>,
    },
    /// Answered by `Blocks`, one block for each key.
    ReadVersions { tag: Tag, keys: Vec<VersionKey> },
    /// Sets or removes versions, and stamps `ranges` with the store's current sequence.
    /// Answered by `Done` when it is held. It ignores `versions` unless `token` is current.
    Repair {
        tag: Tag,
        token: RepairToken,
        ranges: Vec<BlockRange>,
        versions: Vec<(VersionKey, BlockRun)>,
    },
    /// Adds `range` to the store's *lost ranges*, or removes it, if `token` is current. It keeps the
    /// canonical versions, and stamps nothing. Answered by `Done` when it is held.
    ///
    /// In a lost range, versions may be missing: a view that finds none reads `Lost` instead of zeros,
    /// and a `Zero` version that prevents this is canonical. A store also adds the range of a damaged
    /// index object by itself. Each version there that a missing one could hide is dropped, or becomes
    /// `Lost`.
    SetLostRange { tag: Tag, token: RepairToken, range: LostRange, is_lost: bool },
    /// Increments [`Progress::damage_count`], so that a later controller repairs the store. Not answered.
    RecordDamage,
    /// Resets [`Progress::damage_count`] if it has this value and no range is lost. Not answered.
    ClearDamage { damage_count: u64 },
    /// Replaces the position, catalog and lineage, and keeps the blocks. Not answered.
    Reset(Box<ShardState>),
    /// Not answered.
    SetLineage(Lineage),
    /// Not answered. `Reset` keeps the copy, and a clone starts without one.
    SetRecordCopy(EncodedRecordCopy),
    /// Sent by the replica to its own store, never over a link. Not answered.
    SetFence(Fence),
    /// Creates the store of `volume` on the same disk, sharing the data of `snapshot`, unless that
    /// store exists. It has this store's position, and its catalog is [`Catalog::derive_clone`].
    /// Answered by `Done` when it is on stable storage.
    Clone { tag: Tag, snapshot: SnapshotId, volume: VolumeId },
    /// Answered by `Usage`.
    GetUsage { tag: Tag },
    /// Fails the store with [`StoreError::Discarded`]. The next open deletes its files.
    Discard,
    /// As `SyncAll`, but it also replaces the superblock, the manifest and the log, whose damage only
    /// a restart would find. Answered by `NoSpace` instead if the disk refuses a write for lack of space.
    Checkpoint { tag: Tag },
    /// Answered by `Differences`: the blocks in which `snapshot` has another version than `base`, or in which
    /// either is lost. It reads only the index. From protocol 6 on.
    ListDifferences { tag: Tag, base: SnapshotId, snapshot: SnapshotId, range: BlockRange },
    /// As `Clone`, for the head of a store that gets no writes. With `seed_lineage`, the new store has that lineage and
    /// neither a position nor a fence, so it is only a starting point for a rebuild. From protocol 6 on.
    CloneHead { tag: Tag, volume: VolumeId, seed_lineage: Option<Box<Lineage>> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreResponse {
    /// Cumulative acknowledgement, sent whenever one of its values changes.
    Progress(Progress),
    Reply {
        tag: Tag,
        reply: StoreReply,
    },
}

/// Lets a [`StoreRequest::Scan`] skip the shared blocks that another store on the disk has read intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReuse {
    pub scope: ReadScope,
    /// The answer may continue beyond the scan's `limit` up to this many entries, which costs no further read.
    pub entry_limit: u32,
}

/// Which reads count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadScope {
    /// Those that started after this store's first scan with this id in this epoch.
    Check(u64),
    /// Those of other stores since the start of this store's previous pass.
    Scrub,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreReply {
    Done,
    /// The data is as read from the disk, with its stored checksums. The receiver verifies them.
    Blocks(SmallVec<[BlockRun; 1]>),
    /// At most [`MAX_LIST_LENGTH`] ascending, disjoint ranges. They describe the requested range
    /// below `end`, which is above its start.
    Ranges {
        ranges: Vec<BlockRange>,
        end: BlockIndex,
    },
    /// In ascending key order. They describe the requested ranges below `end`.
    Entries {
        entries: Vec<ScanEntry>,
        /// Ascending and disjoint. See [`StoreRequest::SetLostRange`].
        lost_ranges: Vec<LostRange>,
        /// Absent if the answer is provisional: the store has yet to rewrite a bad index object, or to
        /// record its loss.
        token: Option<RepairToken>,
        end: BlockIndex,
    },
    /// For each snapshot, the bytes that deleting it would release.
    Usage(Vec<(SnapshotId, u64)>),
    /// The checkpoint is unfinished, and continues when the disk has space.
    NoSpace,
    /// Absent if one of the two snapshots does not exist.
    Differences(Option<DifferenceList>),
    /// For each key, the checksum of the bytes that have arrived, if any. Absent if the source has not answered.
    Fetched(Option<Vec<Option<Checksum>>>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Mutations up to here survive SIGKILL of the replica process.
    pub held: Position,
    /// Mutations up to here survive power loss.
    pub durable: Position,
    pub space: SpaceReport,
    /// Increases when the store finds a damaged index object, or a missing or short data file. It
    /// survives a restart, and is not zero while a range is lost.
    pub damage_count: u64,
    /// The device has recently completed writes of the store, but slowly. A sync or query waits in the same queue.
    pub has_slow_writeback: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    /// Host space that the store's files occupy.
    pub used_bytes: u64,
    /// The store should be sent no more writes.
    pub is_full: bool,
    pub shortage: SpaceShortage,
    /// The store should be sent no trim or catalog change either.
    pub lacks_log_space: bool,
    /// The disk's reserve for metadata is gone too, so a repair would wait for space.
    pub lacks_repair_space: bool,
    /// The part of `used_bytes` in data files that a clone or its source has too.
    #[serde(default, with = "crate::since_v6")]
    pub shared_bytes: u64,
}

/// How far a full store's lack of space has gone. Each level implies the previous ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceShortage {
    #[default]
    None,
    /// The disk has no space beyond its reserve for metadata.
    Exhausted,
    /// A request waits for space, so a late reply is no sign of a hung disk.
    BlockedRequest,
    /// A change or a clone waits for space, and the later changes with it. A new link drops them.
    BlockedChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionKey {
    pub block: BlockIndex,
    pub generation: Generation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data(Checksum),
    /// Trimmed. It hides the versions in ancestor generations.
    Zero,
    /// No good copy exists. Reads fail until the block is written or trimmed.
    Lost,
    /// As `Lost`, and any copy with this checksum can restore it.
    LostData(Checksum),
}

impl Content {
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::LostData(_))
    }

    /// What replaces this content if no copy of it is readable. Stores use checksum 0 for an unknown one.
    #[must_use]
    pub fn to_lost(self) -> Self {
        match self {
            Self::Data(checksum) | Self::LostData(checksum) if checksum.0 != 0 => {
                Self::LostData(checksum)
            }
            _ => Self::Lost,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanEntry {
    pub key: VersionKey,
    pub content: Content,
    /// The scan verified data, and this version's bytes are unreadable or fail their checksum.
    pub is_corrupt: bool,
    /// It is corrupt because the read of its block failed, so the stored bytes may still be intact.
    pub has_read_error: bool,
}

/// See [`StoreRequest::SetLostRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRange {
    pub blocks: BlockRange,
    /// No change with a higher stamp is missing.
    pub stamp: Sequence,
    /// All of `blocks` was trimmed in these generations, so a view that descends from one of them and
    /// finds no version reads zeros. The range stops being lost once every view does.
    pub trimmed_generations: Vec<Generation>,
    /// In a scan: the store keeps the index objects whose reads failed, and restores the range by itself
    /// once they succeed. In a request: it may continue to.
    pub has_read_error: bool,
}

crate::define_counter! {
    /// Changes when an open store loses or restores versions. A repair that was planned before the loss could
    /// otherwise expose an old version, or zeros, in their place.
    #[derive(Serialize, Deserialize)]
    RepairToken(u64);
}

/// Consecutive blocks of one kind. A `u32` is the block count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockRun {
    Data(BlockData),
    Zero(u32),
    /// See [`Content::Lost`].
    Lost(u32),
    /// In a reply: the version or view does not exist, or the disk could not read it.
    /// In a repair: remove the version.
    Absent(u32),
    /// One block, only in a repair. It reads as `Lost`. See [`Content::LostData`].
    LostData(Checksum),
    /// Only in a repair, whose runs of this kind must come from one fetch. The replica replaces it with `Data`
    /// before its store gets the repair. Since protocol 6.
    Fetched(FetchedRun),
}

impl BlockRun {
    pub fn block_count(&self) -> u64 {
        match self {
            Self::Data(data) => data.block_count(),
            Self::Zero(count) | Self::Lost(count) | Self::Absent(count) => u64::from(*count),
            Self::LostData(_) => 1,
            Self::Fetched(run) => run.checksums.len() as u64,
        }
    }
}

impl StoreRequest {
    /// The tag of a request that creates the store of another volume, and that volume.
    pub fn get_clone_target(&self) -> Option<(Tag, VolumeId)> {
        match self {
            Self::Clone { tag, volume, .. } | Self::CloneHead { tag, volume, .. } => {
                Some((*tag, *volume))
            }
            _ => None,
        }
    }

    /// The tag of a request that is answered by a [`StoreResponse::Reply`].
    pub fn get_tag_mut(&mut self) -> Option<&mut Tag> {
        match self {
            Self::SyncAll { tag }
            | Self::Checkpoint { tag }
            | Self::Read { tag, .. }
            | Self::ListAllocated { tag, .. }
            | Self::ListChanged { tag, .. }
            | Self::ListDifferences { tag, .. }
            | Self::Scan { tag, .. }
            | Self::ReadVersions { tag, .. }
            | Self::Repair { tag, .. }
            | Self::SetLostRange { tag, .. }
            | Self::Clone { tag, .. }
            | Self::CloneHead { tag, .. }
            | Self::GetUsage { tag } => Some(tag),
            Self::Mutate { .. }
            | Self::Sync { .. }
            | Self::Reset(_)
            | Self::SetLineage(_)
            | Self::SetRecordCopy(_)
            | Self::RecordDamage
            | Self::ClearDamage { .. }
            | Self::SetFence(_)
            | Self::Discard => None,
        }
    }
}

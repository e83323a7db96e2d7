//! Messages between the state machines of one controller. Drivers only carry them.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use pipevol_protocol::{
    BlockIndex, BlockRange, Continuity, CopyCounter, DifferenceList, DiskId, EncodedRecordCopy,
    Epoch, ExportId, Fence, ForwardedWrite, IntentAction, IntentId, Mutation, OperationError,
    Position, RecordStamp, Refusal, ReplicaStatistics, ShardIndex, Slowness, SnapshotId, View,
    WriteGeneration, define_counter,
};
use smallvec::SmallVec;

use crate::striping::STRIPE_BYTES;

define_counter! {
    /// Names one connection within one state machine, and is never reused there.
    LinkId(u64);
    /// Names a [`crate::RequestRouter`]. The driver chooses it, and never reuses it.
    ClientId(u64);
    /// Distinguishes successive attempts to open one replica.
    AttemptId(u64);
}

slotmap::new_key_type! {
    /// Carries a generation, so that a late reply matches nothing.
    pub(crate) struct RequestKey;
}

/// Returns `length` zero bytes, at most one stripe.
pub(crate) fn get_zeros(length: usize) -> Bytes {
    static ZEROS: std::sync::LazyLock<Vec<u8>> =
        std::sync::LazyLock::new(|| vec![0; STRIPE_BYTES as usize]);
    Bytes::from_static(&ZEROS[..length])
}

/// Identifies one part of a client request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub client: ClientId,
    /// Absent for a snapshot, whose export is never revoked.
    pub export: Option<ExportId>,
    pub request: RequestKey,
    pub part_index: u32,
    /// After this instant the router may have answered, so a shard drops the part unless it is sequenced.
    pub deadline: Instant,
}

impl Requester {
    pub fn into_reply(self, result: Result<ShardOutput, OperationError>) -> ShardReply {
        ShardReply {
            client: self.client,
            request: self.request,
            part_index: self.part_index,
            result,
        }
    }
}

#[derive(Debug)]
pub struct ShardRequest(pub(crate) ClientMessage);

#[derive(Debug)]
pub(crate) enum ClientMessage {
    Part(Requester, ShardOperation),
    /// Releases the client's changes that wait for a proof. Not answered.
    ProveOpen(ClientId, OpenProof),
    /// The router has moved the deadline of these requests, which are in ascending order. Not answered.
    ExtendDeadline(ClientId, Vec<RequestKey>, Instant),
}

#[derive(Debug)]
pub(crate) enum ShardOperation {
    Change {
        change: Change,
        is_durable: bool,
        proof: OpenProof,
        sent_before: Instant,
        forwarded: Option<ForwardedWrite>,
    },
    Read {
        kind: ReadKind,
        view: View,
        range: BlockRange,
    },
    /// A successor serves only once it has fenced a member in every shard. So one shard's confirmation round
    /// suffices, and a shard with neither that nor an unsynced write answers at once.
    Flush {
        needs_round: bool,
    },
}

/// The client had not closed its connection at `open_at`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenProof {
    pub open_at: Instant,
    /// The connection has closed since, so no later proof follows.
    pub is_final: bool,
}

#[derive(Debug)]
pub(crate) enum Change {
    Whole(Mutation),
    /// Replaces part of one block.
    Partial {
        block: BlockIndex,
        offset: usize,
        bytes: Bytes,
        /// It is an unaligned end of a trim, which may use the reserve of a full disk.
        is_trim_edge: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadKind {
    Data,
    Allocation,
    /// Compares the view, which is `snapshot`, with `base`.
    Differences {
        base: SnapshotId,
        snapshot: SnapshotId,
    },
}

#[derive(Debug)]
pub struct ShardReply {
    pub client: ClientId,
    pub(crate) request: RequestKey,
    pub(crate) part_index: u32,
    pub(crate) result: Result<ShardOutput, OperationError>,
}

#[derive(Debug)]
pub(crate) enum ShardOutput {
    Done,
    /// Not a result: the change waits for a proof that its connection is open after `since`.
    ProofNeeded {
        shard: ShardIndex,
        since: Instant,
    },

    Data(SmallVec<[Bytes; 1]>),
    Allocation {
        ranges: Vec<BlockRange>,
        end: BlockIndex,
    },
    Differences(DifferenceList),
}

/// From a [`crate::VolumeController`] to one of its shards.
#[derive(Clone, Debug)]
pub struct ShardCommand(pub(crate) Command);

#[derive(Clone, Debug)]
pub(crate) enum Command {
    /// Stop serving and close every link.
    Suspend,
    /// As `Suspend`, and fail the sequenced writes that are not acknowledged with `NoSpace`.
    SuspendWithoutWrites,
    BeginEpoch(Fence),
    /// Answered by `Opened`, or at any later time by `Failed`.
    Open {
        disk: DiskId,
        node: String,
        address: SocketAddr,
        attempt: AttemptId,
        discards_damaged: bool,
        accepts_loss: bool,
    },
    SetAddress {
        disk: DiskId,
        node: String,
        address: SocketAddr,
    },
    /// Only for a replica that is neither in the healthy set nor proposed for it.
    Close(DiskId),
    /// Read all data of this opened replica. Answered by `Inspected`.
    Inspect(DiskId),
    /// Make these opened replicas identical and durable. Answered by `Reconciled`.
    Reconcile(ReconcilePlan),
    Serve {
        scrub_start: BlockIndex,
        shard_count: u16,
    },
    /// The committed healthy set.
    SetMembers {
        members: Vec<DiskId>,
        /// The member that it has evicted as slow. Answered by `Rebuilt` once that may join again.
        learner: Option<(DiskId, AttemptId)>,
    },
    Configure(ClientPolicy),
    /// Send `copy` to every replica that receives mutations, now and later.
    SetRecordCopy {
        copy: EncodedRecordCopy,
        /// What the members that `copy` removes get instead, once.
        removal_notices: Vec<(DiskId, EncodedRecordCopy)>,
    },
    /// Empty this opened, stale replica. Not answered.
    Discard(DiskId),
    /// Let the copy to this opened replica replace data with lost marks. See [`Failure::HasLostBlocks`].
    PermitLostMarks(DiskId),
    /// Answered by `Rebuilt`.
    Rebuild(DiskId),
    /// Require the rebuilt replica for every acknowledgement and read. Answered by `Promoted`.
    Promote(DiskId),
    /// Answered by `IntentDurable`. A catalog change is first answered by `CutSequenced`, and no
    /// later mutation is acknowledged until `ReleaseCut`.
    ExecuteIntent(IntentAction),
    ReleaseCut,
    /// Record that this intent is durable on every shard. Answered by `IntentDurable`.
    CompleteIntent(IntentId),
    /// Answered by `Checked`. With `read_members`, the other members only compare their indexes, except
    /// in the ranges where any member shows damage.
    StartCheck {
        check: Check,
        read_members: Option<BTreeSet<DiskId>>,
    },
    CancelCheck(Check),
    QueryUsage(u64),
    /// Sync every sequenced mutation. Answered by `Synced`, unless another one replaces it.
    Sync(u64),
    /// Sync, then suspend. Answered by `Stopped`.
    Stop,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClientPolicy {
    /// The requests of earlier exports of the head fail.
    pub min_export: ExportId,
    /// The changes of any other export wait. See [`pipevol_protocol::Membership::writer`].
    pub writer_export: Option<ExportId>,
    pub write_generation: WriteGeneration,
    pub is_migrating: bool,
    /// With fewer copies among the members, no write or flush is acknowledged.
    pub min_member_count: usize,
    pub copies: CopyCounter,
    pub encryption: Option<pipevol_protocol::Encryption>,
    /// See [`pipevol_protocol::ReplicaSpec::accepts_slowness`].
    pub accepted_slow_replicas: Vec<DiskId>,
    /// See [`pipevol_protocol::ReplicaSpec::has_slow_link`].
    pub slow_links: Vec<DiskId>,
}

/// A comparison of all stored bytes of the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    /// Answers the query with this id, and changes nothing.
    Verify(u64),
    /// Repairs what it can, before a copy is erased.
    BeforeErasure(u64),
    /// Finds the blocks that a clone would lack, and changes nothing.
    BeforeClone(u64),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ReconcilePlan {
    pub members: Vec<DiskId>,
    /// Members that cannot read one of their unacknowledged writes, which is therefore undone.
    pub excluded_sources: Vec<DiskId>,
    /// Only a salvage starts below this position.
    pub watermark: Position,
    pub completed_intent: IntentId,
    pub failed_intent: IntentId,
}

/// From a shard to its [`crate::VolumeController`].
#[derive(Debug)]
pub struct ShardReport {
    pub(crate) epoch: Epoch,
    pub(crate) report: Box<Report>,
}

#[derive(Debug)]
pub(crate) enum Report {
    Attempt {
        disk: DiskId,
        attempt: AttemptId,
        step: AttemptStep,
    },
    /// Repeated while the failure lasts. `responsive` lists the other members that have answered
    /// since it began.
    MemberFailed {
        disk: DiskId,
        failure: Failure,
        responsive: Vec<DiskId>,
    },
    /// `has_lost_writes`: no member has some acknowledged write that the shard no longer keeps.
    Reconciled {
        has_lost_writes: bool,
    },
    /// None of these sources of a reconciliation can read a version that another member lacks.
    SourcesUnreadable(Vec<DiskId>),
    CutSequenced,
    IntentDurable,
    Checked {
        check: Check,
        summary: CheckSummary,
    },
    /// A scrub or a read found damaged blocks.
    DamageFound(CheckSummary),
    Usage {
        id: u64,
        snapshots: Vec<(SnapshotId, u64)>,
    },
    Status(ShardStatus),
    Synced(u64),
    Stopped,
}

#[derive(Debug)]
pub(crate) enum AttemptStep {
    /// Without a summary, the store's metadata is damaged.
    Opened(Option<OpenedSummary>),
    /// Other replicas have opened long ago. Repeated while the attempt continues.
    Late,
    Inspected {
        /// Ascending and disjoint.
        unreadable_ranges: Vec<BlockRange>,
    },
    Rebuilt,
    Promoted,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenedSummary {
    /// See [`crate::lineage::get_rank`].
    pub rank: Position,
    pub known_stamps: [RecordStamp; 2],
    pub is_complete: bool,
    /// See [`pipevol_protocol::OpenedShard::is_proven_target`].
    pub is_proven_target: bool,
    /// See [`pipevol_protocol::OpenedShard::has_removal_barrier`].
    pub has_removal_barrier: bool,
    pub is_full: bool,
    pub used_bytes: u64,
    /// The store lacks writes that this controller has seen on stable storage.
    pub lacks_durable_writes: bool,
    /// The store lacks acknowledged writes that this controller cannot send again.
    pub lacks_released_writes: bool,
    /// The store has every write that this controller acknowledged in its last epoch.
    pub has_acknowledged_writes: bool,
    /// The last position that the store has recorded as flushed by a client.
    pub flushed: Option<Position>,
    /// The flushed mutations that the store has, and the served history lacks.
    pub lost_write_count: u64,
    /// Its mutations that the history of a serving volume lacks, whether or not they were flushed.
    pub unshared_write_count: u64,
    pub continuity: Continuity,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    #[error("it is unreachable")]
    Disconnected,
    #[error("it made no progress for {} s", crate::timing::DEAD_TIMEOUT.as_secs())]
    Unresponsive,
    /// It still answers, so no request waits for its eviction.
    #[error("its node is stopping")]
    Stopping,
    #[error("it is too slow")]
    Slow,
    #[error("its disk is full")]
    Full,
    #[error("it may lack acknowledged writes after a reboot, a disk error or a restore")]
    Regressed,
    /// A copy to it has stopped before a lost mark would replace its data.
    #[error("it has versions of blocks that the members cannot read")]
    HasLostBlocks,
    #[error("its blocks differ from the members' outside the writes that it has missed")]
    Diverged,
    #[error("it has missed a repair of the members")]
    MissedRepair,
    #[error("it sent an invalid response")]
    InvalidResponse,
    #[error(transparent)]
    Refused(Refusal),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct CheckSummary {
    /// The members that every range was compared on. It is absent until the first comparison.
    pub compared_members: Option<BTreeSet<DiskId>>,
    pub version_count: u64,
    pub mismatch_count: u64,
    pub repaired_count: u64,
    /// The members that still lack data of which another has an intact copy, or have not synced their repairs.
    pub incomplete_members: BTreeSet<DiskId>,
    /// The blocks with a version that no member returned intact.
    pub lost_block_count: u64,
    /// The first few of them, in ascending order.
    pub lost_blocks: Vec<BlockIndex>,
    /// The members whose device failed the read of such a version, which may be intact there.
    pub unread_members: BTreeSet<DiskId>,
    /// The first few mismatches.
    pub mismatch_blocks: Vec<BlockIndex>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardStatus {
    /// On stable storage on every member.
    pub durable: Position,
    pub snapshots: Vec<SnapshotId>,
    pub completed_intent: IntentId,
    pub scrub_cursor: BlockIndex,
    pub members: Vec<DiskId>,
    /// The only member that has synced a write which the shard no longer keeps.
    pub sole_durable_member: Option<DiskId>,
    /// The shard serves, and the members hold every mutation that it kept from earlier epochs.
    pub has_restored_writes: bool,
    /// A write, a repair or a clone has waited too long for space on a member. A new epoch drops it.
    pub has_blocked_change: bool,
    /// A trim or a catalog change is behind such a change, whose timeout is then shorter.
    pub has_blocked_trim: bool,
    /// A write of this node's own client waits for the end of this generation.
    pub blocking_generation: Option<WriteGeneration>,
    /// A member holds an unacknowledged mutation and has no space to undo it, so that epoch may evict it.
    pub lacks_undo_space: bool,
    /// See [`pipevol_protocol::SpaceShortage::Exhausted`].
    pub has_exhausted_member: bool,
    /// See [`pipevol_protocol::SpaceReport::lacks_log_space`].
    pub lacks_log_space: bool,
    pub peers: Vec<PeerStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PeerStatus {
    pub disk: DiskId,
    pub failure: Option<Failure>,
    /// It is unresponsive although it answers pings.
    pub has_stalled_disk: bool,
    pub slowness: Option<Slowness>,
    /// The highest cursors of a rebuild's copy and of its check, over all attempts.
    pub rebuild_cursors: [BlockIndex; 2],
    pub statistics: ReplicaStatistics,
}

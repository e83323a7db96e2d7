//! The bounds of a check, and the rules that it can weaken.

/// Limits on one execution, which starts with any number of members in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args)]
pub struct Bounds {
    /// Replicas of the volume, in or outside the healthy set
    #[arg(long = "replicas", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub replica_count: u8,
    /// Shards of the volume
    #[arg(long = "shards", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub shard_count: u8,
    /// Writes over all controllers
    #[arg(long = "writes", default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=8))]
    pub write_count: u8,
    /// Evictions, joins, watermark commits and clean stops of serving controllers
    #[arg(long = "proposals", default_value_t = 1)]
    pub proposal_count: u8,
    /// Takeovers, by another controller or by the same one
    #[arg(long = "takeovers", default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=4))]
    pub takeover_count: u8,
    /// Crashes, power losses, wiped disks and restored images of replicas
    #[arg(long = "faults", default_value_t = 1)]
    pub fault_count: u8,
    /// Replacements of the metadata by a backup or by an unmarked copy
    #[arg(long = "restores", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=1))]
    pub restore_count: u8,
}

/// Each variant removes one rule, and has a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakness {
    /// Stop requiring a member as soon as its eviction is proposed
    EvictsBeforeCommit,
    /// Stop requiring a replica whose join has timed out
    AbandonsJoin,
    /// Propose a join before the replica has synced
    JoinsWithoutSync,
    /// Let a fenced controller keep its link
    KeepsFencedLink,
    /// Confirm a read with the answers of a majority of the members
    ConfirmsWithMajority,
    /// Confirm a read with a ping from before its arrival, as a lease does when its clock stops
    AcceptsEarlierPing,
    /// Do not send the retained writes again after a takeover
    SkipsRetainedWrites,
    /// Answer a read before the retained writes are on every member again
    ReadsDuringRestoration,
    /// Omit unreached members because the controller could send their writes again
    TrustsRetainedWrites,
    /// Keep serving an export that has lost a write
    SkipsRevocation,
    /// Evict the only member that has synced a released write
    EvictsSoleDurableMember,
    /// Accept a member that is below the durable position in its witness
    IgnoresDurableWitness,
    /// Give an epoch a number and no random id
    OmitsEpochId,
    /// Continue a takeover that meets a commit which the record lacks
    IgnoresNewerEvidence,
    /// Give a volume in recovery mode a new controller
    SkipsRecoveryMode,
    /// End recovery mode with the record of a controller that has a successor
    AdoptsSupersededController,
    /// Report no loss once the members of the newest known record have reported
    ExpectsOnlyKnownMembers,
    /// Omit unreached stale replicas in the first takeover after a recovery
    AwaitsOnlyKnownMembers,
    /// Omit unreached members in the first takeover after a recovery
    TrustsRewrittenMembers,
    /// Omit unreached members on the strength of any reached member
    TrustsRestartedReplica,
    /// Accept a member whose position is below the watermark
    IgnoresWatermark,
    /// Reconcile from a member that does not have the highest position
    IgnoresRank,
    /// Resume a member that may have been restored from an old image, without a commit
    ResumesUnprovenMember,
    /// Adopt a stale replica that is ahead in one shard and behind in another
    AdoptsPartlyAheadReplica,
    /// Keep the export when a new owner finds no member that proves its continuity
    IgnoresPossibleLoss,
    /// Confirm members without committing a possible loss, because the controller can restore their writes
    OwnerSkipsPossibleLoss,
    /// Withdraw a possible loss before the retained writes are on every member again
    ClearsLossBeforeRestoration,
    /// Let a replica that the takeover has adopted refute a possible loss
    AdoptedReplicaRefutesLoss,
    /// Let a member that an earlier epoch has confirmed refute a possible loss
    LaterEpochRefutesLoss,
    /// Record a clean stop before the members have synced
    StopsWithoutSync,
    /// Keep the record of a clean stop when the next controller serves
    KeepsCleanStop,
    /// Keep the export when a recovery gives up a replica
    RecoveryKeepsExport,
    /// Keep the record of a clean stop in a recovery, although a later epoch may have served
    RecoveryTrustsCleanStop,
    /// After a recovery, accept the continuity of one member as proof for all
    TrustsRecoveredMember,
    /// After a recovery, leave out the newest member because another one proves its continuity
    RecoveredMemberReplacesNewer,
    /// After a recovery, select a single member although a replica outside the recorded set is ahead of it
    SingleMemberReplacesAdopted,
    /// After a recovery, leave out a replica that is ahead in one shard and behind in another
    RecoveryOmitsPartlyAheadReplica,
    /// List no loss in a recovery for a placed replica whose disk has no store
    RecoveryIgnoresEmptyReplica,
    /// List no loss in a recovery for a replica that is below its witness
    RecoveryTrustsRolledBackReplica,
    /// After a recovery, require no continuity of a replica that may have joined
    IgnoresUnprovenSuccessor,
    /// Acknowledge a write without an evicted member before the others hold the record of that eviction
    AcknowledgesBeforeRecord,
}

//! The bounds of a check, and the rules that it can weaken.

/// Limits on one execution, which starts with one, two or three members in service.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Shards of the volume
    #[arg(long = "shards", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    pub shard_count: u8,
    /// Writes over all controllers
    #[arg(long = "writes", default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=8))]
    pub write_count: u8,
    /// Evictions, joins and watermark commits that serving controllers propose
    #[arg(long = "proposals", default_value_t = 1)]
    pub proposal_count: u8,
    /// Takeovers, by another controller or by the same one
    #[arg(long = "takeovers", default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=8))]
    pub takeover_count: u8,
    /// Crashes, power losses, wiped disks and restored images of replicas
    #[arg(long = "faults", default_value_t = 1)]
    pub fault_count: u8,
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
    /// Read under the lease of one member
    ReadsWithOneLease,
    /// Serve without waiting for the old controller's lease
    SkipsLeaseWait,
    /// Let a restarted replica assume that it granted no lease
    ForgetsLease,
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
}

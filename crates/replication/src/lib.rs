//! Controller and replica state machines, without I/O.
//!
//! A write passes through a [`RequestRouter`], a [`ShardController`] and one [`ReplicaShard`] for
//! each replica. A [`VolumeController`] owns the healthy set, and is off the data path.
//!
//! Each machine takes inputs and the time through `handle_*`, and returns outputs through
//! `poll_action`. A driver passes a batch of inputs, drains `poll_action`, and calls
//! `handle_timeout` at the instant that `poll_timeout` returns.

mod batch_merger;
pub mod channels;
pub mod copy_budget;
mod directory_locks;
mod exchange;
mod lineage;
mod read_results;
mod replica;
mod router;
mod shard;
mod striping;
pub mod timing;
mod volume;
mod xts;

pub use batch_merger::BatchMerger;
pub use copy_budget::CopyBudget;
pub use directory_locks::DirectoryLocks;
pub use exchange::{ClientId, LinkId, ShardCommand, ShardReply, ShardReport, ShardRequest};
pub use replica::{
    CopyAction, CopyInput, CopyLinkId, CpuMeter, LoadMeters, ReceivedRequest, ReplicaAction,
    ReplicaShard, ReplicaShardConfig, Witness,
};
pub use router::{RequestRouter, RouterAction, RouterConfig};
pub use shard::{RackDistances, ShardAction, ShardController, ShardLimits};
pub use striping::STRIPE_BYTES;
pub use volume::{HostEvidence, SyncProgress, VerifyError, VolumeAction, VolumeController};
pub use xts::{Direction, XtsContext};

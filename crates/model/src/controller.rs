//! The state of one run of a controller.

use crate::state::{Content, MAX_SHARD_COUNT, Record, Set};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Stopped,
    Fencing,
    Reconciling,
    /// The members are identical and confirmed, and the watermarks are not yet committed.
    Reconciled,
    Serving,
}

/// A compare-and-swap whose outcome the controller has not learned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub record: Record,
    pub is_stored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PendingWrite {
    pub id: u8,
    /// The replicas that have reported the write, whether or not they still hold it.
    pub holders: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Controller {
    pub phase: Phase,
    pub epoch: u8,
    /// The latest healthy set that the controller knows to be committed.
    pub members: Set,
    pub proposal: Option<Proposal>,
    pub links: Set,
    /// A lease never expires unless a takeover waits for it, which is the worst case.
    pub leases: Set,
    /// The acknowledged prefix. During reconciliation, the content that the epoch starts with.
    pub committed: Content,
    /// The prefix that every required replica has synced.
    pub durable: Content,
    pub pending: [Option<PendingWrite>; MAX_SHARD_COUNT],
}

impl Controller {
    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    pub fn has_pending_write(&self) -> bool {
        self.pending.iter().any(Option::is_some)
    }

    pub fn get_proposed_members(&self) -> Set {
        self.proposal.map_or(self.members, |proposal| proposal.record.members)
    }
}

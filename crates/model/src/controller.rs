//! The state of one run of a controller.

use crate::content::{Content, MAX_SHARD_COUNT, Positions};
use crate::metadata::Record;
use crate::set::Set;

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
    /// One new write, or all that a takeover sends again.
    pub ids: Set,
    /// The replicas that have reported the write, whether or not they still hold it.
    pub holders: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Controller {
    pub phase: Phase,
    /// The latest record that the controller knows to be committed.
    pub record: Record,
    pub proposal: Option<Proposal>,
    pub links: Set,
    /// The replicas that have answered a ping since any controller last acknowledged a write. A read that
    /// arrived then is owed the most.
    pub confirmed: Set,
    /// The acknowledged prefix. During reconciliation, the content that the epoch starts with.
    pub committed: Content,
    /// The replicas that have synced `committed`, until it is released.
    pub synced: Set,
    /// The prefix that the controller can no longer send again, and the replicas that have synced it.
    pub released: Content,
    pub released_holders: Set,
    /// What the controller had acknowledged before it took over from itself, until that is restored.
    pub previous: Content,
    /// The prefix that every required replica has synced.
    pub durable: Content,
    pub pending: [Option<PendingWrite>; MAX_SHARD_COUNT],
    /// The members that must report the record of a removal before a pending write is acknowledged.
    pub unrecorded_members: Set,
    /// The members for which this takeover has set [`Record::may_lack_writes`]. Only they can refute it.
    pub unproven_members: Set,
    /// No write beyond these positions was acknowledged, as fenced members have proven in this takeover.
    pub proven_ranks: Option<Positions>,
}

impl Controller {
    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    pub fn has_served(&self) -> bool {
        self.released != Content::default()
    }

    pub fn is_restoring(&self) -> bool {
        self.pending.iter().flatten().any(|write| self.previous.list_writes().includes(write.ids))
    }

    pub fn has_pending_write(&self) -> bool {
        self.pending.iter().any(Option::is_some)
    }

    pub fn get_proposed_members(&self) -> Set {
        self.proposal.map_or(self.record.members, |proposal| proposal.record.members)
    }
}

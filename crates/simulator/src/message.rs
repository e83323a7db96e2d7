//! The addresses of the simulated state machines, and the messages between them.

use std::fmt;
use std::time::Instant;

use pipevol_api::{Assignments, Heartbeat, NodeIdentity, NodeRole, Registration};
use pipevol_checker::OperationId;
use pipevol_protocol::{
    CommitOutcome, CommitRequest, CopyRead, CopyReply, ExportId, ForwardRequest, ForwardResponse,
    Frame, Operation, OwnerId, Request, Response, ShardIndex, VerifiedRequest, VolumeId,
};
use pipevol_replication::{ClientId, ShardCommand, ShardReply, ShardReport, ShardRequest};
use pipevol_store::disk::{DiskRequestId, DiskResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    Manager,
    Controller(usize),
    Replica(usize),
}

impl NodeId {
    pub(crate) fn to_identity(self) -> NodeIdentity {
        let role = match self {
            Self::Manager => NodeRole::Manager,
            Self::Controller(_) => NodeRole::Controller,
            Self::Replica(_) => NodeRole::Replica,
        };
        NodeIdentity { role, name: self.to_string(), serial: 1 }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manager => write!(formatter, "manager"),
            Self::Controller(index) => write!(formatter, "controller-{index}"),
            Self::Replica(index) => write!(formatter, "replica-{index}"),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Machine {
    /// The manager's rules, or a node's connection to the manager.
    Control,
    Volume(OwnerId),
    Shard(OwnerId, ShardIndex),
    Router(OwnerId, ClientId),
    Store(VolumeId, ShardIndex),
    /// Where the owner of a volume accepts the links of a migration.
    Forwarding(VolumeId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Endpoint {
    pub node: NodeId,
    pub machine: Machine,
}

impl Endpoint {
    pub const MANAGER: Self = Self::for_control(NodeId::Manager);

    pub const fn for_control(node: NodeId) -> Self {
        Self { node, machine: Machine::Control }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = self.node;
        match self.machine {
            Machine::Control => write!(formatter, "{node}"),
            Machine::Volume(owner) => write!(formatter, "{node}/owner-{}", owner.0),
            Machine::Shard(owner, shard) => write!(formatter, "{node}/shard-{}.{shard}", owner.0),
            Machine::Router(_, client) => write!(formatter, "{node}/client-{client}"),
            Machine::Forwarding(volume) => write!(formatter, "{node}/forwarding-{}", volume.0),
            Machine::Store(volume, shard) => write!(formatter, "{node}/store-{}.{shard}", volume.0),
        }
    }
}

/// Messages on one route arrive in order. Different routes are independent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    /// Distinguishes the connections between two endpoints.
    pub connection: u64,
    /// Distinguishes the connections of one link, whose first has 0.
    pub channel: u64,
    pub from: Endpoint,
    pub to: Endpoint,
}

impl Route {
    pub fn new(connection: u64, from: Endpoint, to: Endpoint) -> Self {
        Self { connection, channel: 0, from, to }
    }

    /// A route within one process.
    pub fn for_machines(node: NodeId, from: Machine, to: Machine) -> Self {
        let [from, to] = [from, to].map(|machine| Endpoint { node, machine });
        Self::new(0, from, to)
    }

    pub fn to_reverse(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

#[derive(Debug)]
pub(crate) enum Message {
    Request(Frame<Request>),
    Response(Frame<Response>),
    CopyRead(CopyRead),
    CopyReply(CopyReply),
    ConnectionClosed,
    DiskCompletion(DiskRequestId, DiskResult),

    Submit(OperationId, Operation),
    /// Bytes that the server sent to a TCP client at this instant.
    Probe(Instant),
    ProbeAcknowledged(Instant),
    ConnectionReset,
    ForwardRequest(ForwardRequest),
    /// With the controller and the export that have executed the request, for the checkers.
    ForwardResponse((OwnerId, ExportId), ForwardResponse),
    ShardRequest(ShardRequest),
    ShardReply(ShardReply),
    ShardCommand(ShardCommand),
    ShardReport(ShardReport),
    ShardExit,

    Registration(Box<Registration>),
    Registered,
    Heartbeat(Box<Heartbeat>),
    Assignments(Box<Assignments>),
    Commit(Box<CommitRequest>),
    CommitOutcome(Box<CommitOutcome>),
    BatchStored,
}

impl From<Frame<Request>> for Message {
    fn from(frame: Frame<Request>) -> Self {
        Self::Request(frame)
    }
}

impl From<Frame<VerifiedRequest>> for Message {
    fn from(frame: Frame<VerifiedRequest>) -> Self {
        Self::Request(frame.map_message(|request| request.get_request().clone()))
    }
}

impl From<Frame<Response>> for Message {
    fn from(frame: Frame<Response>) -> Self {
        Self::Response(frame)
    }
}

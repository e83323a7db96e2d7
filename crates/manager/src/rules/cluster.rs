//! The owners of the cluster's state.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, Event, EventKind};
use pipevol_protocol::{DiskId, VolumeId};

use super::event_log::EventLog;
use super::feature_gate::FeatureGate;
use super::growth::Growth;
use super::images::Images;
use super::nodes::{Disks, Node, Nodes};
use super::placement::Placement;
use super::projects::Projects;
use super::recovery::Recovery;
use super::repair::Repair;
use super::slowness::Slowness;
use super::term::{ManagerOptions, Term};
use super::tombstones::Tombstones;
use super::volumes::Volumes;
use super::warm_up::WarmUp;
use super::write_queue::WriteQueue;

/// Gives a rule access to the owners. Each keeps its fields private, so a rule reads any state through
/// `&Cluster`, but changes only that of its own module directly. It calls the owner of any other.
pub struct Cluster {
    pub term: Term,
    pub warm_up: WarmUp,
    pub write_queue: WriteQueue,
    pub event_log: EventLog,
    pub nodes: Nodes,
    pub disks: Disks,
    pub volumes: Volumes,
    pub placement: Placement,
    pub repair: Repair,
    pub slowness: Slowness,
    pub images: Images,
    pub tombstones: Tombstones,
    pub recovery: Recovery,
    pub growth: Growth,
    pub projects: Projects,
    pub feature_gate: FeatureGate,
}

impl Cluster {
    pub fn new(options: ManagerOptions, now: Instant) -> Self {
        Self {
            nodes: Nodes::new(options.name.clone()),
            term: Term::new(options, now),
            warm_up: WarmUp::default(),
            write_queue: WriteQueue::default(),
            event_log: EventLog::new(),
            disks: Disks::default(),
            volumes: Volumes::default(),
            placement: Placement::default(),
            repair: Repair::new(now),
            slowness: Slowness::default(),
            images: Images::default(),
            tombstones: Tombstones::default(),
            recovery: Recovery::default(),
            growth: Growth::default(),
            projects: Projects::default(),
            feature_gate: FeatureGate::default(),
        }
    }

    /// Whether the running nodes have had time to report what the records lack.
    pub fn are_records_checked(&self) -> bool {
        self.term.get_options().are_records_checked || !self.warm_up.is_active()
    }

    /// Gives [`ErrorCode::Pending`] while running nodes may appear to be down.
    pub fn require_warmed_up(&self) -> Result<(), ApiError> {
        match self.warm_up.is_active() {
            true => Err(ErrorCode::Pending.with_message("the manager is waiting for nodes")),
            false => Ok(()),
        }
    }

    /// Whether the volume's record may be old, so that nothing may be decided from it.
    pub fn is_record_suspect(&self, id: VolumeId) -> bool {
        self.recovery.is_recovering(id)
            || !(self.are_records_checked() || self.recovery.is_confirmed(self, id))
    }

    pub fn get_disk_node(&self, disk: DiskId) -> &Node {
        &self.nodes[&self.disks[&disk].record.node]
    }

    pub fn record_event(
        &mut self,
        now: Instant,
        kind: EventKind,
        volume: Option<VolumeId>,
        node: Option<&str>,
        message: String,
    ) {
        let event = self.build_event(now, kind, volume, node, message);
        self.event_log.append_event(event, &mut self.write_queue);
    }

    pub fn build_event(
        &self,
        now: Instant,
        kind: EventKind,
        volume: Option<VolumeId>,
        node: Option<&str>,
        message: String,
    ) -> Event {
        Event {
            id: self.event_log.get_next_id(),
            time_ms: self.term.get_unix_time_ms(now),
            kind,
            volume: volume.and_then(|id| Some(self.volumes.get(&id)?.record.name.clone())),
            node: node.map(String::from),
            message,
            actor: None,
            request_id: None,
            result_id: None,
        }
    }
}

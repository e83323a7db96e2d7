//! One node in memory: its stored record, its session and its indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pipevol_api::{ControllerHost, DuplicateDisk, NodeRole};
use pipevol_protocol::{DiskId, VolumeId};

use super::sessions::Session;
use super::versions::VersionRefusal;
use crate::rules::records::{NodeMode, NodeRecord};

pub struct Node {
    pub record: NodeRecord,
    pub session: Option<Session>,
    /// The latest processes that another one has replaced in this term, newest first.
    pub replaced_incarnations: Vec<u64>,
    /// The number of registrations in this term.
    pub session_count: u64,
    /// When the node last came up or went down, or the start of the term.
    pub state_changed_at: Instant,
    /// The number of events of the current incarnation that have been recorded.
    pub event_count: u64,
    pub assignments_counter: u64,
    /// The revision of the controller nodes' records at the last change of the assignments, and the first
    /// `assignments_counter` that had it.
    pub controllers_revision: (u64, u64),
    pub disks: BTreeSet<DiskId>,
    /// The ids of its last [duplicates](Self::list_duplicate_disks). Like its evidence, they outlast a session.
    pub unused_disks: BTreeSet<DiskId>,
    /// The volumes whose controller is on this node.
    pub volumes: BTreeSet<VolumeId>,
    /// The stores of `volumes`. The node has one link to each.
    pub linked_store_count: u64,
    /// The controller nodes that this node has reported with a newer serial than that of their record, if any.
    pub unlisted_controllers: BTreeMap<String, u64>,
    /// The hosts that this node has reported of the controller nodes that had no record then.
    pub unlisted_hosts: BTreeMap<String, ControllerHost>,
    /// The node has registered without a record, and has not reported those hosts yet.
    pub has_unseen_hosts: bool,
    /// As last reported in this term, also while the node is down.
    pub software_version: Option<String>,
    pub certificate_expires_at_ms: Option<u64>,
    pub refusal: Option<VersionRefusal>,
}

impl Node {
    pub fn new(record: NodeRecord, now: Instant) -> Self {
        Self {
            record,
            session: None,
            replaced_incarnations: Vec::new(),
            session_count: 0,
            state_changed_at: now,
            event_count: 0,
            assignments_counter: 0,
            controllers_revision: (0, 0),
            disks: BTreeSet::new(),
            unused_disks: BTreeSet::new(),
            volumes: BTreeSet::new(),
            linked_store_count: 0,
            unlisted_controllers: BTreeMap::new(),
            unlisted_hosts: BTreeMap::new(),
            has_unseen_hosts: false,
            software_version: None,
            certificate_expires_at_ms: None,
            refusal: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_reported)
    }

    pub fn has_inspected_stores(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_inspected_stores)
    }

    pub fn list_duplicate_disks(&self) -> &[DuplicateDisk] {
        self.session.as_ref().map_or(&[], |session| &session.duplicate_disks)
    }

    pub fn find_duplicate_disk(&self, id: DiskId) -> Option<&DuplicateDisk> {
        self.list_duplicate_disks().iter().find(|duplicate| duplicate.id == id)
    }

    pub fn accepts_volumes(&self) -> bool {
        self.is_up() && self.record.mode == NodeMode::Active && !self.record.is_in_maintenance()
    }

    /// Whether the assignments with `counter`, or later ones, are in effect on the node.
    pub fn has_applied(&self, counter: u64) -> bool {
        self.session.as_ref().is_some_and(|session| session.applied_counter >= Some(counter))
    }

    pub fn has_applied_all(&self) -> bool {
        self.has_applied(self.assignments_counter)
    }

    /// Whether another volume would take the file descriptors that the clients of its volumes need.
    pub fn is_at_link_limit(&self) -> bool {
        let limit = self.session.as_ref().and_then(|session| session.store_limit);
        self.record.role == NodeRole::Controller
            && limit.is_some_and(|limit| self.linked_store_count >= limit.max_store_count)
    }
}

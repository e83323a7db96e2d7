//! One volume in memory: its stored record, its latest report, and the requests that end with the term.

use std::cell::OnceCell;
use std::time::Instant;

use pipevol_api::{RecordKey, VolumeReport};
use pipevol_protocol::{
    BlockLoss, DiskId, ExportId, ReplicaState, ReplicaStatus, VolumeDescription, VolumeState,
    VolumeStatus,
};

use super::observation::Observation;
use crate::rules::records::VolumeRecord;

pub struct Volume {
    pub record: VolumeRecord,
    /// Every assignment to the volume's node repeats it.
    pub(super) description: OnceCell<VolumeDescription>,
    /// From the current session of the volume's controller node.
    pub observation: Option<Observation>,
    /// The space that a new replica needs. It is 0 until a member has reported in this term.
    pub data_bytes: u64,
    /// The part of that which is in no file of another volume, on the member that shares most.
    pub unshared_bytes: u64,
    /// The size of the files that this member shares.
    pub shared_bytes: u64,
    /// When the volume was last available, or last got a new chance to become so.
    pub last_available_at: Instant,
    /// The controller node's assignments counter at the volume's latest change.
    pub assignments_counter: u64,
    /// See [`pipevol_protocol::VolumeSpec::salvage_count`]. It is not stored, so that a salvage ends
    /// with its term, and old metadata cannot repeat one.
    pub salvage_count: u64,
    /// See [`pipevol_protocol::VolumeSpec::salvage_candidates`].
    pub salvage_candidates: Vec<DiskId>,
    /// See [`pipevol_protocol::VolumeSpec::salvaged_export`].
    pub salvaged_export: Option<ExportId>,
    /// See [`pipevol_protocol::VolumeSpec::accepted_loss`]. Like a salvage, it ends with the term.
    pub accepted_loss: Option<BlockLoss>,
    /// Why the latest attach failed.
    pub export_failure: Option<String>,
}

impl Volume {
    pub(super) fn new(record: VolumeRecord, now: Instant) -> Self {
        Self {
            salvage_count: 0,
            salvage_candidates: Vec::new(),
            salvaged_export: None,
            description: OnceCell::new(),
            record,
            observation: None,
            data_bytes: 0,
            unshared_bytes: 0,
            shared_bytes: 0,
            last_available_at: now,
            assignments_counter: 0,
            accepted_loss: None,
            export_failure: None,
        }
    }

    pub fn get_description(&self, key: &RecordKey) -> &VolumeDescription {
        self.description.get_or_init(|| self.record.encode_description(key))
    }

    /// The report of the current owner.
    pub fn get_report(&self) -> Option<&VolumeReport> {
        let report = &self.observation.as_ref()?.report;
        (report.status.revision >= self.record.takeover_revision).then_some(report)
    }

    pub fn get_status(&self) -> Option<&VolumeStatus> {
        Some(&self.get_report()?.status)
    }

    pub fn get_replica_status(&self, disk: DiskId) -> Option<&ReplicaStatus> {
        self.get_status()?.replicas.iter().find(|replica| replica.disk == disk)
    }

    pub fn is_available(&self) -> bool {
        self.get_status().is_some_and(|status| status.state != VolumeState::Unavailable)
    }

    /// Whether the current owner has fenced a member, without which no earlier one can serve.
    pub fn has_fenced_predecessors(&self) -> bool {
        self.is_available() || self.get_status().is_some_and(|status| status.has_fenced_member)
    }

    /// Whether the controller serves, and its status reflects the latest commit.
    pub fn is_serving_from_record(&self) -> bool {
        self.is_available()
            && self
                .get_status()
                .is_some_and(|status| status.revision == self.record.membership.revision)
    }

    /// Call this before a change that may make the volume unavailable.
    pub fn record_last_available_time(&mut self, now: Instant) {
        if self.is_available() {
            self.last_available_at = now;
        }
    }

    /// Keeps the previous value while no member reports its usage.
    pub fn update_data_bytes(&mut self) {
        let replicas = self.get_status().into_iter().flat_map(|status| &status.replicas);
        let members = replicas.filter(|replica| replica.state == ReplicaState::Healthy);
        let usages =
            members.map(|replica| &replica.statistics).filter(|usage| usage.used_bytes > 0);
        let used_bytes = usages.clone().map(|usage| usage.used_bytes).min();
        let shared_bytes = usages.clone().map(|usage| usage.shared_bytes).max();
        let unshared_bytes =
            usages.map(|usage| usage.used_bytes.saturating_sub(usage.shared_bytes)).min();
        // A store's usage includes borrowed space, which a copy does not need.
        let max_bytes =
            self.record.size_bytes.saturating_mul(self.record.snapshots.len() as u64 + 1);
        self.data_bytes = used_bytes.map_or(self.data_bytes, |bytes| bytes.min(max_bytes));
        self.unshared_bytes = unshared_bytes.unwrap_or(self.unshared_bytes).min(self.data_bytes);
        self.shared_bytes = shared_bytes.unwrap_or(self.shared_bytes);
    }
}

//! Refuses the requests that need current metadata.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeRole, RecoveryAction};
use pipevol_protocol::VolumeId;

use crate::rules::Manager;

pub(super) const RECOVERY_ADVICE: &str =
    "start every node, then run `pipevol metadata recover --skip-losses`";

impl Manager {
    /// A backup of incomplete metadata would replace a complete one in a rotation.
    pub fn validate_backup(&self, now: Instant) -> Result<(), ApiError> {
        if self.volumes.is_empty() || self.has_uninspected_stores() {
            self.require_reports(now)?;
        }
        let has_replica_node =
            self.nodes.values().any(|node| node.record.role == NodeRole::Replica);
        match self.recovery.records.len() {
            0 if !has_replica_node => Err(ErrorCode::FailedPrecondition.with_message(
                "cannot back up metadata that lists no replica node, because it may have been lost; \
                 keep the earlier backups, and start or join the replica nodes first",
            )),
            0 => self.require_recorded_nodes("back up incomplete metadata"),
            volume_count => Err(ErrorCode::FailedPrecondition.with_message(format!(
                "cannot back up old or incomplete metadata (volumes in recovery mode: {volume_count}); \
                 keep the earlier backups, {RECOVERY_ADVICE}"
            ))),
        }
    }

    /// Refuses a new volume while `name` may belong to one that the metadata lacks.
    pub(in crate::rules) fn require_known_names(
        &self,
        now: Instant,
        name: &str,
    ) -> Result<(), ApiError> {
        if self.has_uninspected_stores() || self.has_unrecorded_volumes() {
            self.require_reports(now)?;
        }
        let blocks_creation = |id: &VolumeId| {
            let assessment = self.recovery.assess_volume(self.get_view(), *id, None);
            // Only a manager can have issued a description, so a faulty node cannot invent one.
            assessment.description.is_some_and(|description| {
                (assessment.record.is_none() || assessment.is_restored())
                    && (description.name == name || !self.recovery.deferred_volumes.contains(id))
            })
        };
        if !self.recovery.records.keys().any(blocks_creation) {
            return self.require_recorded_nodes(&format!("create volume {name}"));
        }
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot create volume {name} in recovery mode, because a volume that the metadata lacks \
             may have that name; {RECOVERY_ADVICE}"
        )))
    }

    /// Refuses a request for a volume in recovery mode. One of which nothing is left can be removed.
    pub(in crate::rules) fn require_recovered(
        &self,
        now: Instant,
        id: VolumeId,
        is_removal: bool,
    ) -> Result<(), ApiError> {
        if !self.recovery.is_recovering(id) {
            return self.require_current_name(id);
        }
        let (volume, assessment) =
            (&self.volumes[&id], self.recovery.assess_volume(self.get_view(), id, None));
        if is_removal
            && assessment.get_action() == RecoveryAction::Wait
            && !self.recovery.is_serving(self.get_view(), id)
        {
            self.require_reports(now)?;
            return self.require_reporting_controllers(&assessment, "delete");
        }
        let may_end_soon = !assessment.needs_operator() && self.is_collecting_reports(now);
        let code = if may_end_soon { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        Err(code.with_message(format!(
            "volume {} accepts no request: {}",
            volume.record.name,
            self.explain_volume_state(volume)
        )))
    }

    /// Old metadata can list a deleted volume under the name of its successor.
    fn require_current_name(&self, id: VolumeId) -> Result<(), ApiError> {
        let name = &self.volumes[&id].record.name;
        if self.has_unrecorded_volumes()
            && let Some(renamings) = self.recovery.resolve_names(self.get_view(), None).get(name)
            && renamings.contains_key(&id)
        {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "a volume that the metadata lacks also has the name {name}; start every node, then \
                 see `pipevol metadata recover --dry-run`"
            )));
        }
        Ok(())
    }

    /// The nodes that have the volumes may all be down, or their disks unused.
    fn require_recorded_nodes(&self, action: &str) -> Result<(), ApiError> {
        if let Some(description) = self.find_unused_volume_disk() {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "cannot {action}, because the metadata may lack the volumes of a disk; {description}"
            )));
        }
        let Some(name) = self.get_view().iter_unrecorded_nodes().next() else { return Ok(()) };
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action} in recovery mode: the metadata had lost the record of node {name}, \
             and may lack volumes; {RECOVERY_ADVICE}"
        )))
    }

    /// Describes an unused disk that may hold a volume which the metadata lacks.
    fn find_unused_volume_disk(&self) -> Option<String> {
        let view = self.get_view();
        if let Some(description) = self.recovery.describe_unused_originals(view).pop() {
            return Some(description);
        }
        if self.volumes.is_empty() {
            return view.describe_unused_disks().next();
        }
        let is_unrecorded = |id: &VolumeId| {
            let assessment = self.recovery.assess_volume(view, *id, None);
            assessment.record.is_none()
                && !assessment.is_deleted()
                && assessment.duplicate_claims.iter().any(|claim| claim.has_record_copy())
        };
        let unrecorded = self.nodes.values().flat_map(|node| self.iter_unrecorded_disks(node));
        let id =
            unrecorded.flat_map(|report| report.volumes.iter().copied()).find(is_unrecorded)?;
        self.advise_on_unrecorded_store(id)
    }

    fn has_unrecorded_volumes(&self) -> bool {
        self.recovery.records.keys().any(|id| !self.volumes.contains_key(id))
    }

    /// Whether a node is still reading a store that the metadata does not place on it.
    fn has_uninspected_stores(&self) -> bool {
        let nodes = self.nodes.values().filter(|node| !node.has_inspected_stores());
        nodes
            .flat_map(|node| &node.disks)
            .any(|id| self.disks[id].iter_unplaced_stores().next().is_some())
    }
}

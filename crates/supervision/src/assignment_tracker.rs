//! Decides which of a manager's assignments a controller node follows.

use std::collections::BTreeMap;

use pipevol_api::{Assignments, VolumeAssignment, VolumeMarker};
use pipevol_protocol::{RecordCopy, VolumeId};

use crate::VolumeMarkers;

pub struct AssignmentTracker {
    markers: VolumeMarkers,
    assignments: BTreeMap<VolumeId, VolumeAssignment>,
}

impl AssignmentTracker {
    /// `markers` are the last [`Self::get_markers`] of the node's previous process.
    pub fn new(markers: VolumeMarkers) -> Self {
        Self { markers, assignments: BTreeMap::new() }
    }

    /// Store and report them before acting on an update.
    pub fn get_markers(&self) -> &VolumeMarkers {
        &self.markers
    }

    /// The volumes that must have a controller. It is empty until a manager has answered.
    pub fn get_assignments(&self) -> &BTreeMap<VolumeId, VolumeAssignment> {
        &self.assignments
    }

    /// Returns the assignments that have changed, and `None` for each of `running_volumes` that must stop.
    pub fn apply_assignments(
        &mut self,
        assignments: &Assignments,
        running_volumes: impl Iterator<Item = VolumeId>,
    ) -> BTreeMap<VolumeId, Option<VolumeAssignment>> {
        let listed =
            BTreeMap::from_iter(assignments.volumes.iter().map(|volume| (volume.spec.id, volume)));
        let has_ended = |volume| !listed.contains_key(&volume) && !assignments.is_frozen(volume);
        self.assignments.retain(|volume, _| !has_ended(*volume));
        self.markers.end_assignments(has_ended);
        let ended = running_volumes.filter(|volume| has_ended(*volume));
        let mut updates = BTreeMap::from_iter(ended.map(|volume| (volume, None)));
        for (volume, assignment) in listed {
            if self.assignments.get(&volume) != Some(assignment)
                && self.accept_assignment(assignment)
            {
                updates.insert(volume, Some(assignment.clone()));
            }
        }
        updates
    }

    /// A manager with old metadata can send an assignment before the report that contradicts it arrives.
    fn accept_assignment(&mut self, assignment: &VolumeAssignment) -> bool {
        let VolumeAssignment { spec, membership, .. } = assignment;
        let known =
            self.markers.find_marker(spec.id).map(|marker| marker.to_evidence(spec.id, None));
        if known
            .is_some_and(|known| known.version.is_unrecorded(membership, spec.description.version))
        {
            tracing::warn!(volume = assignment.name, "ignored an assignment from old metadata");
            return false;
        }
        self.assignments.insert(spec.id, assignment.clone());
        if assignment.get_forward_target().is_some() {
            self.markers.end_assignments(|volume| volume == spec.id);
            return true;
        }
        let copy = RecordCopy {
            membership: membership.clone(),
            description: spec.description.clone(),
            is_removal_notice: false,
            has_removal_barrier: false,
        };
        self.markers.set_marker(spec.id, VolumeMarker::Assignment(copy.into()));
        true
    }
}

/// Whether a task that was started from `cached` can continue with the manager's `assigned`. Its data path
/// keeps the shard count, and its clients keep their export's view and the size that they were told.
pub fn is_cache_confirmed(cached: &VolumeAssignment, assigned: &VolumeAssignment) -> bool {
    cached.spec.shard_count == assigned.spec.shard_count
        && cached.spec.size_bytes <= assigned.spec.size_bytes
        && cached.exports.iter().all(|export| {
            assigned.exports.iter().all(|other| other.id != export.id || other == export)
        })
}

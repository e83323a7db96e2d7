//! Starts and ends a salvage, which must have every copy that a running node holds to select from.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{DiskId, VolumeId};

use super::Manager;
use super::state::Volume;

impl Manager {
    pub(super) fn salvage_volume(&mut self, now: Instant, id: VolumeId) -> Result<(), ApiError> {
        let volume = &self.volumes[&id];
        let record = &volume.record;
        let unplaced_disks = self.plan_salvage(now, volume).map_err(|error| {
            error.code.with_message(format!("cannot salvage volume {}: {error}", record.name))
        })?;
        // A salvage can change a snapshot, and an unfinished clone would mix stores of both contents.
        for clone in Vec::from_iter(record.iter_pending_clones()) {
            if self.volumes.contains_key(&clone) {
                tracing::debug!("salvage cancels an unfinished clone");
                self.remove_volume(clone);
            }
        }
        for disk in unplaced_disks {
            self.place_replica(now, id, disk, "so that the salvage considers its old store");
        }
        let is_candidate =
            |disk: &DiskId| self.disks[disk].is_reachable() && self.disks[disk].reports_store(id);
        let candidates = self.volumes[&id].record.iter_disks().filter(is_candidate).collect();
        self.start_salvage(now, id, candidates);
        Ok(())
    }

    /// The takeover waits until each of `candidates` has opened.
    pub(super) fn start_salvage(&mut self, now: Instant, id: VolumeId, candidates: Vec<DiskId>) {
        let volume = self.get_volume_mut(id);
        volume.salvage_candidates = candidates;
        // An acceptance names only a count, which the losses of this salvage could match.
        volume.accepted_loss = None;
        volume.salvaged_export = volume.record.get_first_export();
        volume.last_available_at = now;
        volume.salvage_count = volume.record.membership.salvage_count + 1;
        self.notify_controller(id);
    }

    /// A replica that returns while a salvage waits may be the newest, so the salvage waits for it too.
    pub(super) fn add_salvage_candidate(&mut self, id: VolumeId, disk: DiskId) {
        let volume = &self.volumes[&id];
        if volume.salvage_count > volume.record.membership.salvage_count
            && self.disks[&disk].reports_store(id)
            && !volume.salvage_candidates.contains(&disk)
            && !self.recovery.is_recovering(id)
        {
            // The new version refuses the commit of a selection from the earlier candidates.
            self.update_volume(id, |_| {});
            self.get_volume_mut(id).salvage_candidates.push(disk);
            self.notify_controller(id);
        }
    }

    /// A salvage that has ended, or that the volume recovered without, must not let a later takeover
    /// lose data.
    pub(super) fn clear_ended_salvage(&mut self, id: VolumeId) {
        let volume = self.get_volume_mut(id);
        let has_ended = volume.salvage_count <= volume.record.membership.salvage_count;
        if volume.salvage_count > 0 && (has_ended || volume.is_available()) {
            volume.salvage_count = 0;
            volume.salvage_candidates.clear();
            volume.salvaged_export = None;
            self.notify_controller(id);
        }
    }

    /// Returns the disks that still have the store of a removed replica.
    fn plan_salvage(&self, now: Instant, volume: &Volume) -> Result<Vec<DiskId>, ApiError> {
        let record = &volume.record;
        let create_refusal =
            |problem: &str| Err(ErrorCode::FailedPrecondition.with_message(problem));
        if volume.is_available() {
            return create_refusal("a current replica serves, so it needs no salvage");
        }
        if volume.get_status().is_none() {
            let is_starting = self.nodes[&record.controller].session.is_some();
            let code = if is_starting { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
            return Err(code.with_message(self.explain_volume_state(volume)));
        }
        // A salvage may fence no member of the earlier controller.
        self.require_closed_exports(now, volume, Some(&record.controller))?;
        if let Some(advice) = record.iter_disks().find_map(|disk| self.advise_on_unused_disk(disk))
        {
            return create_refusal(&format!(
                "that would ignore a replica that still exists; {advice}"
            ));
        }
        if let Some(advice) = self.advise_on_unrecorded_store(record.id) {
            return create_refusal(&format!(
                "that would ignore a replica that still exists; {advice}"
            ));
        }
        let holders = self.disks.values().filter(|disk| disk.reports_store(record.id));
        let mut disks =
            Vec::from_iter(holders.map(|disk| disk.record.id).filter(|id| !record.is_placed(*id)));
        if disks.iter().any(|disk| self.is_withdrawing_deletion(*disk, record.id)) {
            return Err(ErrorCode::Pending
                .with_message("a node has not confirmed that it keeps a removed replica"));
        }
        disks.retain(|disk| !self.is_reuse_blocked(record, *disk));
        // Otherwise the first replica to return would win, however old it is.
        if disks.is_empty() && !record.iter_disks().any(|disk| self.disks[&disk].is_reachable()) {
            return create_refusal(
                "none of its replica nodes is up; start every one that still exists first",
            );
        }
        Ok(disks)
    }
}

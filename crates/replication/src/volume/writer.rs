//! Detects that acknowledged writes may have been lost together with the controller that kept them.
//!
//! An export is committed as the membership's writer before its first write. A takeover that cannot
//! prove that its members hold every acknowledged write commits `may_lack_writes` before it confirms
//! them, since confirmed members look complete to every later takeover. The owner that kept the
//! writes clears the flag once it has restored them. Any other owner fails the head's exports
//! until the next detach. The manager refuses each of these commits from an old specification.
//!
//! A [repair owner](pipevol_protocol::VolumeSpec::is_repair_owner) commits the flag too. It knows nothing of
//! the client, so it changes neither the flag nor the writer afterwards.

use std::sync::Arc;
use std::time::Instant;

use pipevol_protocol::{BootId, Epoch, ExportId, RecordCopy, Writer, WriterState};

use super::VolumeController;
use super::context::VolumeContext;

/// What a controller's host knows about the volume's earlier clients and controllers.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostEvidence {
    pub boot_id: Option<BootId>,
    /// The epoch of the last [`VolumeController::get_synced_record`] on this node.
    pub synced_epoch: Option<Epoch>,
    /// The previous owner has just passed the volume on, after it synced the members of this epoch.
    pub predecessor_epoch: Option<Epoch>,
}

impl VolumeContext {
    /// The writer that the membership must name before the head's export may write.
    pub fn get_expected_writer(&self) -> Option<Writer> {
        let client_boot_id = self.host.boot_id.filter(|_| self.spec.has_local_client);
        Some(Writer { export: self.spec.head_export?, client_boot_id, state: WriterState::Active })
    }

    /// The writer to assume after an unclean stop of release 0.1.0 or 0.2.0, which record none.
    pub fn get_unrecorded_writer(&self) -> Option<Writer> {
        let export = *self.spec.get_export_range()?.end();
        Some(Writer { export, client_boot_id: None, state: WriterState::Unknown })
    }

    /// Whether a client of the head's export may still rely on writes that an earlier owner had not synced.
    /// It can follow a forced attach to a new export, so only a detach or a reboot of its host ends it. After
    /// a migration, the writer's boot id is not that of its host.
    pub fn may_have_unsynced_client(&self) -> bool {
        let served_epoch = self.committer.membership.get_served_stamp().epoch;
        self.find_attached_writer().is_some_and(|writer| {
            let has_unsynced_writes = match writer.state {
                WriterState::Active => self.host.synced_epoch != Some(served_epoch),
                WriterState::Synced => false,
                WriterState::Unknown => true,
            };
            let may_have_migrated = Some(writer.export) <= self.spec.migrated_export;
            let boot_ids =
                writer.client_boot_id.zip(self.host.boot_id).filter(|_| !may_have_migrated);
            has_unsynced_writes && boot_ids.is_none_or(|(old, new)| old == new)
        })
    }

    /// Whether a client of the head's export may have seen writes that the pending salvage gives up. The
    /// writer's boot id proves nothing: under old metadata, only the lost stores may know of a later writer.
    pub fn may_have_salvaged_client(&self) -> bool {
        let exports = self.spec.get_export_range().zip(self.spec.salvaged_export);
        exports.is_some_and(|(exports, salvaged)| *exports.start() <= salvaged)
            || self.find_attached_writer().is_some()
    }

    /// Whether the head's exports fail every request until the next detach.
    pub fn has_failed_export(&self) -> bool {
        let min_export = self.committer.membership.min_export;
        self.spec.get_export_range().is_some_and(|exports| *exports.start() < min_export)
    }

    /// Whether they do so until an operator's detach, which an orchestrator's cannot replace.
    pub fn needs_operator_detach(&self) -> bool {
        self.has_failed_export() && !self.committer.membership.has_only_unflushed_loss
    }

    /// The `min_export` that fails every export of the head so far.
    pub fn get_failing_min_export(&self) -> ExportId {
        self.spec.get_export_range().map(|exports| exports.end().successor()).unwrap_or_default()
    }

    /// The membership's writer, unless the head was detached since.
    fn find_attached_writer(&self) -> Option<Writer> {
        let exports = self.spec.get_export_range()?;
        self.committer.membership.writer.filter(|writer| exports.contains(&writer.export))
    }
}

impl VolumeController {
    /// After a stop that finished its sync: the last record of the epoch whose writes every member has on
    /// stable storage.
    pub fn get_synced_record(&self) -> Option<Arc<RecordCopy>> {
        let is_synced = self.context.host.synced_epoch == Some(self.record_copy.membership.epoch);
        is_synced.then(|| self.record_copy.clone())
    }

    /// Records that every member has synced every write, for a successor on another node.
    pub(super) fn commit_clean_stop(&mut self, now: Instant) {
        if self.context.spec.is_repair_owner {
            return;
        }
        let membership = &self.context.committer.membership;
        let writer =
            membership.writer.map(|writer| Writer { state: WriterState::Synced, ..writer });
        if self.context.committer.is_idle()
            && (writer != membership.writer || self.get_progress_commit_interval().is_some())
        {
            self.propose_change(now, |membership| membership.writer = writer);
        }
    }

    /// Commits a new export, and the end of a restoration.
    pub(super) fn update_writer(&mut self, now: Instant) {
        if self.context.spec.is_repair_owner {
            return;
        }
        let VolumeContext { committer, shard_statuses, .. } = &self.context;
        let recorded = (committer.membership.writer, committer.membership.may_lack_writes);
        let expected = (
            self.context.get_expected_writer().or(recorded.0),
            recorded.1 && !shard_statuses.iter().all(|status| status.has_restored_writes),
        );
        if expected != recorded && committer.is_idle() && self.context.check_spec_is_current(now) {
            self.propose_change(now, |membership| {
                (membership.writer, membership.may_lack_writes) = expected
            });
        }
    }
}

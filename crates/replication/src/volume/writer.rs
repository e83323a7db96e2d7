//! Detects that acknowledged writes may have been lost together with the controller that kept them.
//!
//! An export is committed as the membership's writer before its first write. A takeover that cannot
//! prove that its members hold every acknowledged write commits `may_lack_writes` before it confirms
//! them, since confirmed members look complete to every later takeover. The owner that kept the
//! writes clears the flag once it has restored them. Any other owner revokes the writer's export.

use std::time::Instant;

use pipevol_protocol::{BootId, Epoch, Writer};

use super::VolumeController;
use super::context::VolumeContext;

/// What a controller's host knows about the volume's earlier clients and controllers.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostEvidence {
    pub boot_id: Option<BootId>,
    /// The last [`VolumeController::get_synced_epoch`] on this node.
    pub synced_epoch: Option<Epoch>,
}

impl VolumeContext {
    /// The writer that the membership must name before the head's export may write.
    pub fn get_expected_writer(&self) -> Option<Writer> {
        let client_boot_id = self.host.boot_id.filter(|_| self.spec.has_local_client);
        Some(Writer { export: self.spec.head_export?, client_boot_id })
    }

    /// Whether a client of the head's export may still rely on writes that an earlier owner had not synced.
    pub fn may_have_unsynced_client(&self) -> bool {
        let membership = &self.committer.membership;
        let served_epoch = membership.get_served_stamp().epoch;
        // A recovery that may give up writes, synced ones included, clears the history.
        // A history that has overflowed since the served epoch cannot exclude one.
        let is_continued = membership.iter_epoch_ends().any(|end| end.epoch == served_epoch);
        let is_synced = is_continued && self.host.synced_epoch == Some(served_epoch);
        !is_synced && self.may_have_surviving_client()
    }

    /// Whether the writer's client may use the head's export. It can follow a forced attach to a new export,
    /// so only a detach or a reboot of its host shows that it has stopped.
    pub fn may_have_surviving_client(&self) -> bool {
        let (Some(writer), Some(head)) = (self.committer.membership.writer, self.spec.head_export)
        else {
            return false;
        };
        let has_rebooted =
            writer.client_boot_id.zip(self.host.boot_id).is_some_and(|(old, new)| old != new);
        (self.spec.replaced_export.unwrap_or(head)..=head).contains(&writer.export) && !has_rebooted
    }
}

impl VolumeController {
    /// After a stop that finished its sync: the epoch whose writes every member has on stable storage.
    pub fn get_synced_epoch(&self) -> Option<Epoch> {
        self.context.host.synced_epoch
    }

    /// Commits a new export, and the end of a restoration.
    pub(super) fn update_writer(&mut self, now: Instant) {
        let VolumeContext { committer, shard_statuses, .. } = &self.context;
        let recorded = (committer.membership.writer, committer.membership.may_lack_writes);
        let expected = (
            self.context.get_expected_writer().or(recorded.0),
            recorded.1 && !shard_statuses.iter().all(|status| status.has_restored_writes),
        );
        if expected != recorded && committer.is_idle() {
            self.propose_change(now, |membership| {
                (membership.writer, membership.may_lack_writes) = expected
            });
        }
    }
}

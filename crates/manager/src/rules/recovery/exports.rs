//! Decides what a recovery that starts a new epoch means for the client of the head's export.

use pipevol_protocol::{ExportId, View, Writer, WriterState};

use super::assessment::Assessment;
use crate::rules::records::VolumeRecord;

impl Assessment<'_> {
    /// Whether the history that continues may lack writes that a client of its export has seen. A serving
    /// controller's own history lacks none while one of its members remains.
    pub fn may_give_up_writes(&self) -> bool {
        self.find_serving_node().is_none()
            && (self.has_conflict() || !self.list_missing_members().is_empty())
    }

    pub fn has_conflict(&self) -> bool {
        self.has_fork()
            || !self.list_conflicting_nodes().is_empty()
            || self.iter_newer_duplicates().next().is_some()
            || self.iter_unpermitted_stores().next().is_some()
    }

    /// Fails the head's exports until a detach. The recorded writer may predate the writes that are given
    /// up, so neither its clean stop nor its boot id shows that their client has ended.
    pub fn fail_exports(&self, record: &mut VolumeRecord) {
        let was_attached = self.record.and_then(VolumeRecord::get_first_export).is_some();
        if record.get_first_export().is_none() && was_attached && self.has_conflict() {
            record.removed_export = Some(ExportId(record.allocate_id()));
        }
        if let Some(export) = get_last_export(record) {
            record.membership.fail_exports(export.successor());
        }
    }

    /// Replaces a writer whose successor's commit may have reached no node's disk.
    pub fn update_writer(&self, record: &mut VolumeRecord) {
        // A takeover syncs its members before it serves.
        let served_epoch = self.membership.get_served_stamp().epoch;
        let may_have_served_again =
            self.iter_stores().any(|claim| claim.evidence.version.stamp.epoch > served_epoch);
        let export = get_last_export(record);
        let is_recorded = record.membership.writer.map(|writer| writer.export) == export;
        let state = match may_have_served_again {
            true => WriterState::Unknown,
            // Release 0.1.0 records neither a writer nor a clean stop.
            false if is_recorded || self.lacks_record_copies() => return,
            false => WriterState::Active,
        };
        record.membership.writer =
            export.map(|export| Writer { export, client_boot_id: None, state });
    }
}

fn get_last_export(record: &VolumeRecord) -> Option<ExportId> {
    record.find_export(View::Head).map(|export| export.spec.id).or(record.removed_export)
}

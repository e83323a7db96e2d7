//! Ties a request to the volume, snapshot or export that it returns.
//!
//! An outcome is looked up by name. A request that waits, or is repeated, must not return a later object
//! of that name: a replaced attach would get the URI and a credential of its successor.

use pipevol_api::{ApiError, ErrorCode, Event};
use pipevol_protocol::View;

use super::{Command, Manager, Operation, SnapshotAction, VolumeAction};

impl Manager {
    /// Call directly after [`Self::handle_command`] has accepted `command`.
    pub fn get_accepted_result_id(&self, command: &Command) -> Option<String> {
        match self.find_audit_event(command) {
            Some(event) => event.result_id.clone(),
            None => self.find_result_id(&command.operation),
        }
    }

    /// Call before each [`Self::get_outcome`], with the value of [`Self::get_accepted_result_id`].
    pub fn require_same_result(
        &self,
        operation: &Operation,
        accepted_id: Option<&str>,
    ) -> Result<(), ApiError> {
        match accepted_id.zip(self.find_result_id(operation)) {
            Some((accepted_id, current_id)) if accepted_id != current_id => {
                Err(ErrorCode::FailedPrecondition.with_message(format!(
                    "a later request has replaced the result of this one ({operation}); see `pipevol events`"
                )))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn find_audit_event(&self, command: &Command) -> Option<&Event> {
        self.event_log.find_request(command.request_id.as_ref()?)
    }

    pub(super) fn find_result_id(&self, operation: &Operation) -> Option<String> {
        let find_record = |name: &str| Some(&self.find_volume(name).ok()?.record);
        let (record, id) = match operation {
            Operation::CreateVolume { request, .. } => (find_record(&request.name)?, 0),
            Operation::Snapshot { action: SnapshotAction::Clone { name, .. }, .. } => {
                (find_record(name)?, 0)
            }
            Operation::Volume { volume, action: VolumeAction::Attach(_) } => {
                let record = find_record(volume)?;
                (record, record.find_export(View::Head)?.spec.id.0)
            }
            Operation::Snapshot { volume, snapshot, action } => {
                let record = find_record(volume)?;
                let id = record.snapshots.iter().find(|other| other.name == *snapshot)?.id;
                match action {
                    SnapshotAction::Create => (record, id.0),
                    SnapshotAction::Attach(_) => {
                        (record, record.find_export(View::Snapshot(id))?.spec.id.0)
                    }
                    _ => return None,
                }
            }
            _ => return None,
        };
        Some(format!("{}/{id}", record.id))
    }
}

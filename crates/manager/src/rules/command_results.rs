//! Ties a request to the volume, snapshot or export that it returns.
//!
//! An outcome is looked up by name. A request that waits, or is repeated, must not return a later object
//! of that name: a replaced attach would get the URI and a credential of its successor. A revert is
//! identified by its intent, so that its result does not depend on its snapshot.

use pipevol_api::{ApiError, ErrorCode, Event};
use pipevol_protocol::View;

use super::cluster::Cluster;
use super::commands::{Command, Operation, SnapshotAction, VolumeAction};
use super::event_log::EventLog;
use super::records::VolumeRecord;
use super::recovery::Recovery;
use super::volumes::Volumes;

pub fn get_accepted_result_id(cluster: &Cluster, command: &Command) -> Option<String> {
    match find_audit_event(&cluster.event_log, command) {
        Some(event) => event.result_id.clone(),
        None => find_result_id(&cluster.volumes, &cluster.recovery, &command.operation),
    }
}

pub fn require_same_result(
    cluster: &Cluster,
    operation: &Operation,
    accepted_id: Option<&str>,
) -> Result<(), ApiError> {
    let Some(accepted_id) = accepted_id else { return Ok(()) };
    let is_replaced = match operation {
        Operation::Snapshot { volume, snapshot, action: SnapshotAction::Revert } => {
            let Ok(volume) = cluster.volumes.find_volume(&cluster.recovery, volume) else {
                return Ok(());
            };
            volume.record.require_unrefused_revert(snapshot, accepted_id)?;
            !accepted_id.starts_with(&format!("{}/", volume.record.id))
        }
        _ => find_result_id(&cluster.volumes, &cluster.recovery, operation)
            .is_some_and(|id| id != accepted_id),
    };
    if is_replaced {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "a later request has replaced the result of this one ({operation}); see `pipevol events`"
        )));
    }
    Ok(())
}

pub fn find_audit_event<'a>(event_log: &'a EventLog, command: &Command) -> Option<&'a Event> {
    event_log.find_request(command.request_id.as_ref()?)
}

pub fn find_result_id(
    volumes: &Volumes,
    recovery: &Recovery,
    operation: &Operation,
) -> Option<String> {
    let find_record = |name: &str| Some(&volumes.find_volume(recovery, name).ok()?.record);
    let (record, id) = match operation {
        Operation::CreateVolume { request, .. } => (find_record(&request.name)?, 0),
        Operation::Snapshot { action: SnapshotAction::Clone { name, .. }, .. } => {
            (find_record(name)?, 0)
        }
        Operation::Volume { volume, action: VolumeAction::Attach(request) } if request.migrate => {
            let record = find_record(volume)?;
            (record, record.migration.as_ref()?.export.spec.id.0)
        }
        Operation::Volume { volume, action: VolumeAction::Attach(_) } => {
            let record = find_record(volume)?;
            (record, record.find_export(View::Head)?.spec.id.0)
        }
        Operation::Volume { volume, action: VolumeAction::Update(_) | VolumeAction::Salvage } => {
            (find_record(volume)?, 0)
        }
        Operation::Snapshot { volume, snapshot, action } => {
            let record = find_record(volume)?;
            let id = record.snapshots.iter().find(|other| other.name == *snapshot)?.id;
            match action {
                SnapshotAction::Create => (record, id.0),
                SnapshotAction::Revert => (record, record.intents.back()?.id.0),
                SnapshotAction::Attach(_) => {
                    (record, record.find_export(View::Snapshot(id))?.spec.id.0)
                }
                _ => return None,
            }
        }
        _ => return None,
    };
    Some(record.format_result_id(id))
}

impl VolumeRecord {
    fn format_result_id(&self, id: u64) -> String {
        format!("{}/{id}", self.id)
    }

    fn require_unrefused_revert(&self, snapshot: &str, result_id: &str) -> Result<(), ApiError> {
        if !self.refused_reverts.iter().any(|id| self.format_result_id(id.0) == result_id) {
            return Ok(());
        }
        // Its advice to delete the snapshot does not apply to a later snapshot of that name.
        self.require_not_lost(snapshot)?;
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "the replicas do not hold snapshot {}@{snapshot} as it was at this request, so nothing \
             was changed; it was lost in a salvage or a recovery",
            self.name
        )))
    }
}

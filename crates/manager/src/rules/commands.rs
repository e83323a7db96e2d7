//! The requests of administrators that change the cluster.

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pipevol_api::{
    AcceptLossRequest, ApiError, AttachRequest, Attachment, CreateVolumeRequest, DiskInfo,
    DrainProgress, ErrorCode, Event, EventKind, FaultSettings, MaintenanceRequest, NodeInfo,
    REQUEST_ID_HEADER, RecoverRequest, RecoveryPlan, SnapshotInfo, UpdateVolumeRequest, VolumeInfo,
};
use pipevol_protocol::VolumeId;
use serde::Serialize;
use serde_json::Value;

use super::Manager;
use super::state::Volume;

/// A request waits for an unavailable volume for its I/O timeout, within these bounds.
const MIN_AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Command {
    /// An operation is executed once for each request id. Without one, it is executed each time.
    pub request_id: Option<String>,
    /// Who sent the request, for the audit trail.
    pub actor: String,
    pub operation: Operation,
}

#[derive(Clone, Debug)]
pub enum Operation {
    /// `id` is random.
    CreateVolume {
        id: VolumeId,
        request: CreateVolumeRequest,
    },
    Volume {
        volume: String,
        action: VolumeAction,
    },
    Snapshot {
        volume: String,
        snapshot: String,
        action: SnapshotAction,
    },
    Node {
        node: String,
        action: NodeAction,
    },
    Disk {
        node: String,
        path: PathBuf,
        action: DiskAction,
    },
    RecoverMetadata(RecoverRequest),
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum VolumeAction {
    Update(UpdateVolumeRequest),
    Attach(AttachRequest),
    Detach,
    Salvage,
    AcceptLoss(AcceptLossRequest),
    Delete,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum SnapshotAction {
    Create,
    Attach(AttachRequest),
    Detach,
    Revert,
    Clone {
        /// Random.
        #[serde(skip)]
        id: VolumeId,
        name: String,
    },
    Delete,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeAction {
    Cordon,
    Uncordon,
    StartMaintenance(MaintenanceRequest),
    Drain,
    Remove,
    DeleteOrphans,
    SetFaults(FaultSettings),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskAction {
    Add,
    Drain,
    Remove,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Outcome {
    Done,
    Volume(Box<VolumeInfo>),
    Attachment(Attachment),
    Snapshot(SnapshotInfo),
    Node(NodeInfo),
    Disk(DiskInfo),
    Drain(DrainProgress),
    Recovery(RecoveryPlan),
}

/// The text of the audit event, such as `volume db: update replica_count=2`. It omits random ids,
/// so it is the same each time that a request is repeated.
impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (subject, action) = match self {
            Self::CreateVolume { request, .. } => {
                (format!("volume {}", request.name), serde_json::json!({ "create": request }))
            }
            Self::Volume { volume, action } => {
                (format!("volume {volume}"), serde_json::json!(action))
            }
            Self::Snapshot { volume, snapshot, action } => {
                (format!("snapshot {volume}@{snapshot}"), serde_json::json!(action))
            }
            Self::Node { node, action } => (format!("node {node}"), serde_json::json!(action)),
            Self::Disk { node, path, action } => {
                (format!("disk {path:?} on node {node}"), serde_json::json!(action))
            }
            Self::RecoverMetadata(request) => {
                ("metadata".into(), serde_json::json!({ "recover": request }))
            }
        };
        write!(formatter, "{subject}: {}", action.as_str().unwrap_or_default())?;
        for (verb, parameters) in iter_fields(&action) {
            write!(formatter, "{verb}")?;
            iter_fields(parameters)
                .try_for_each(|(key, value)| write!(formatter, " {key}={value}"))?;
        }
        Ok(())
    }
}

fn iter_fields(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null())
}

impl Manager {
    /// Accepts a command, or changes nothing. After [`ErrorCode::Pending`], try again later.
    pub fn handle_command(&mut self, now: Instant, command: &Command) -> Result<(), ApiError> {
        let message = command.operation.to_string();
        match self.find_audit_event(command).map(|event| &event.message) {
            Some(executed) if *executed == message => return Ok(()),
            Some(executed) => {
                return Err(ErrorCode::InvalidArgument.with_message(format!("the {REQUEST_ID_HEADER} was used for another request ({executed}); use a new one")));
            }
            None => {}
        }
        self.require_warmed_up()?;
        self.write_queue.start_group();
        self.execute_operation(now, &command.operation).map_err(|error| match error.code {
            // The nodes of a new cluster may be about to register.
            ErrorCode::PlacementRefused if !self.warm_up.has_timed_out() => {
                ErrorCode::Pending.with_message(error.message)
            }
            _ => error,
        })?;
        let (volume, node) = match &command.operation {
            Operation::CreateVolume { request, .. } => (Some(request.name.clone()), None),
            Operation::Volume { volume, .. } | Operation::Snapshot { volume, .. } => {
                (Some(volume.clone()), None)
            }
            Operation::Node { node, .. } | Operation::Disk { node, .. } => {
                (None, Some(node.clone()))
            }
            Operation::RecoverMetadata(_) => (None, None),
        };
        let event = Event {
            volume,
            node,
            actor: Some(command.actor.clone()),
            request_id: command.request_id.clone(),
            result_id: self.find_result_id(&command.operation),
            ..self.build_event(now, EventKind::Audit, None, None, message)
        };
        self.event_log.append_event(event, &mut self.write_queue);
        Ok(())
    }

    /// The result of an accepted operation, or [`ErrorCode::Pending`] until its effect is complete.
    pub fn get_outcome(&self, now: Instant, operation: &Operation) -> Result<Outcome, ApiError> {
        self.require_warmed_up()?;
        match operation {
            Operation::CreateVolume { request, .. } => {
                self.get_creation_outcome(now, &request.name)
            }
            Operation::Volume { volume, action } => self.get_volume_outcome(now, volume, action),
            Operation::Snapshot { volume, snapshot, action } => {
                self.get_snapshot_outcome(now, volume, snapshot, action)
            }
            Operation::Node { node, action } => self.get_node_outcome(now, node, action),
            Operation::Disk { node, path, action } => self.get_disk_outcome(node, path, *action),
            Operation::RecoverMetadata(_) => {
                self.get_recovery_plan(now, None).map(Outcome::Recovery)
            }
        }
    }

    fn execute_operation(&mut self, now: Instant, operation: &Operation) -> Result<(), ApiError> {
        match operation {
            Operation::CreateVolume { id, request } => self.create_volume(now, *id, request),
            Operation::Volume { volume, action } => {
                let id = self.find_volume(volume)?.record.id;
                self.require_recovered(now, id, matches!(action, VolumeAction::Delete))?;
                self.execute_volume_action(now, id, action)
            }
            Operation::Snapshot { volume, snapshot, action } => {
                let id = self.find_volume(volume)?.record.id;
                self.require_recovered(now, id, false)?;
                self.execute_snapshot_action(now, id, snapshot, action)
            }
            Operation::Node { node, action } => self.execute_node_action(now, node, action),
            Operation::Disk { node, path, action } => {
                self.execute_disk_action(now, node, path, *action)
            }
            Operation::RecoverMetadata(request) => self.recover_metadata(now, request),
        }
    }

    /// Gives [`ErrorCode::Pending`] while running nodes may appear to be down.
    pub fn require_warmed_up(&self) -> Result<(), ApiError> {
        match self.is_warming_up() {
            true => Err(ErrorCode::Pending.with_message("the manager is waiting for nodes")),
            false => Ok(()),
        }
    }

    /// Gives [`ErrorCode::Pending`] while the volume may only be in a takeover.
    pub(super) fn require_available(&self, now: Instant, volume: &Volume) -> Result<(), ApiError> {
        if volume.is_available() {
            return Ok(());
        }
        let timeout = Duration::from_millis(volume.record.io_timeout_ms)
            .clamp(MIN_AVAILABILITY_TIMEOUT, MAX_AVAILABILITY_TIMEOUT);
        let is_recent = now - volume.last_available_at < timeout;
        let code = if is_recent { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        let reason = self.explain_volume_state(volume);
        Err(code.with_message(format!("volume {} is unavailable: {reason}", volume.record.name)))
    }
}

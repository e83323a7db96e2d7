//! The requests of administrators that change the cluster.

use std::fmt;
use std::path::PathBuf;
use std::time::Instant;

use pipevol_api::{
    AcceptLossRequest, ApiError, AttachRequest, Attachment, CreateGroupRequest,
    CreateVolumeRequest, DiskInfo, DrainProgress, ErrorCode, Event, EventKind, FaultSettings,
    ImageInfo, MaintenanceRequest, NodeInfo, REQUEST_ID_HEADER, RecoverRequest, RecoveryPlan,
    RunResult, ScheduleInfo, ScheduleSpec, SnapshotInfo, UpdateVolumeRequest, VolumeInfo,
};
use pipevol_protocol::VolumeId;
use serde::Serialize;
use serde_json::Value;

use super::images::{self, ImageAction};
use super::manager::Manager;
use super::nodes::{self};
use super::projects::{self, ProjectAction, TokenAction};
use super::recovery::{self};
use super::volumes::{self};
use super::{command_results, encryption};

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
    CreateSnapshotGroup(CreateGroupRequest),
    Schedule {
        schedule: String,
        action: ScheduleAction,
    },
    Image {
        image: String,
        action: ImageAction,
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
    Project {
        project: String,
        action: ProjectAction,
    },
    Token {
        token: String,
        action: TokenAction,
    },
    RotateKeys,
    RecoverMetadata(RecoverRequest),
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum VolumeAction {
    Update(UpdateVolumeRequest),
    Attach(AttachRequest),
    CommitMigration,
    AbortMigration,
    Detach,
    DetachExport { export_id: u64 },
    Release(pipevol_api::ReleaseRequest),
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
pub enum ScheduleAction {
    Create(ScheduleSpec),
    Run,
    Delete,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeAction {
    Cordon,
    Uncordon,
    StartMaintenance(MaintenanceRequest),
    Restart,
    Evacuate(pipevol_api::EvacuateRequest),
    Drain,
    Remove,
    ConfirmHost,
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
    Snapshots(Vec<SnapshotInfo>),
    Schedule(Box<ScheduleInfo>),
    Run(RunResult),
    Node(NodeInfo),
    Disk(DiskInfo),
    Image(ImageInfo),
    Drain(DrainProgress),
    Recovery(RecoveryPlan),
    Project(pipevol_api::ProjectInfo),
    Token(pipevol_api::TokenInfo),
    KeyRotation(pipevol_api::KeyRotation),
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
            Self::CreateSnapshotGroup(request) => {
                let members = request.members.iter();
                let names = members.map(|member| format!("{}@{}", member.volume, member.snapshot));
                (format!("snapshots {}", Vec::from_iter(names).join(" ")), "create".into())
            }
            Self::Schedule { schedule, action } => {
                (format!("schedule {schedule}"), serde_json::json!(action))
            }
            Self::Node { node, action } => (format!("node {node}"), serde_json::json!(action)),
            Self::Image { image, action } => (format!("image {image}"), serde_json::json!(action)),
            Self::Disk { node, path, action } => {
                (format!("disk {path:?} on node {node}"), serde_json::json!(action))
            }
            Self::Project { project, action } => {
                (format!("project {project}"), serde_json::json!(action))
            }
            Self::Token { token, action } => (format!("token {token}"), serde_json::json!(action)),
            Self::RotateKeys => ("keys".into(), "rotate".into()),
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
        match command_results::find_audit_event(&self.cluster.event_log, command)
            .map(|event| &event.message)
        {
            Some(executed) if *executed == message => return Ok(()),
            Some(executed) => {
                return Err(ErrorCode::InvalidArgument.with_message(format!("the {REQUEST_ID_HEADER} was used for another request ({executed}); use a new one")));
            }
            None => {}
        }
        self.cluster.require_warmed_up()?;
        self.cluster.write_queue.start_group();
        self.execute_operation(now, &command.operation).map_err(|error| match error.code {
            // The nodes of a new cluster may be about to register.
            ErrorCode::PlacementRefused if !self.cluster.warm_up.has_timed_out() => {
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
            Operation::CreateSnapshotGroup(_)
            | Operation::Image { .. }
            | Operation::Schedule { .. }
            | Operation::Project { .. }
            | Operation::Token { .. }
            | Operation::RotateKeys
            | Operation::RecoverMetadata(_) => (None, None),
        };
        let event = Event {
            volume,
            node,
            actor: Some(command.actor.clone()),
            request_id: command.request_id.clone(),
            result_id: command_results::find_result_id(
                &self.cluster.volumes,
                &self.cluster.recovery,
                &command.operation,
            ),
            ..self.cluster.build_event(now, EventKind::Audit, None, None, message)
        };
        self.cluster.event_log.append_event(event, &mut self.cluster.write_queue);
        Ok(())
    }

    /// The result of an accepted operation, or [`ErrorCode::Pending`] until its effect is complete.
    pub fn get_outcome(&self, now: Instant, operation: &Operation) -> Result<Outcome, ApiError> {
        self.cluster.require_warmed_up()?;
        match operation {
            Operation::CreateVolume { request, .. } => {
                images::require_unfailed_clone(&self.cluster, request)?;
                if let Some(source) = &request.snapshot {
                    volumes::require_unfailed_clone(
                        &self.cluster,
                        &source.volume,
                        &source.snapshot,
                        &request.name,
                    )?;
                }
                volumes::get_creation_outcome(&self.cluster, now, &request.name)
            }
            Operation::Volume { volume, action } => {
                volumes::get_volume_outcome(&self.cluster, now, volume, action)
            }
            Operation::Snapshot { volume, snapshot, action } => {
                volumes::get_snapshot_outcome(&self.cluster, now, volume, snapshot, action)
            }
            Operation::CreateSnapshotGroup(request) => self
                .snapshot_groups
                .get_outcome(&self.cluster, &request.members)
                .map(Outcome::Snapshots),
            Operation::Schedule { schedule, action } => {
                self.schedules.get_outcome(&self.cluster, schedule, action)
            }
            Operation::Node { node, action } => {
                nodes::get_node_outcome(&self.cluster, now, node, action)
            }
            Operation::Image { image, action } => {
                images::get_image_outcome(&self.cluster, now, image, action)
            }
            Operation::Disk { node, path, action } => {
                nodes::get_disk_outcome(&self.cluster, node, path, *action)
            }
            Operation::Project { project, action } => {
                projects::get_project_outcome(&self.cluster, project, action)
            }
            Operation::Token { token, action } => {
                projects::get_token_outcome(&self.cluster, token, action)
            }
            Operation::RotateKeys => {
                encryption::get_rotation_outcome(&self.cluster, now).map(Outcome::KeyRotation)
            }
            Operation::RecoverMetadata(_) => {
                recovery::get_recovery_plan(&self.cluster, now, None).map(Outcome::Recovery)
            }
        }
    }

    fn execute_operation(&mut self, now: Instant, operation: &Operation) -> Result<(), ApiError> {
        self.backups.check_operation(&self.cluster, operation)?;
        match operation {
            Operation::CreateVolume { id, request } => {
                volumes::create_volume(&mut self.cluster, now, *id, request)
            }
            Operation::Volume { volume, action } => {
                let id =
                    self.cluster.volumes.find_volume(&self.cluster.recovery, volume)?.record.id;
                recovery::require_recovered(
                    &self.cluster,
                    now,
                    id,
                    matches!(action, VolumeAction::Delete),
                )?;
                volumes::execute_volume_action(&mut self.cluster, now, id, action)
            }
            Operation::Snapshot { volume, snapshot, action } => {
                let id =
                    self.cluster.volumes.find_volume(&self.cluster.recovery, volume)?.record.id;
                recovery::require_recovered(&self.cluster, now, id, false)?;
                volumes::execute_snapshot_action(&mut self.cluster, now, id, snapshot, action)
            }
            Operation::CreateSnapshotGroup(request) => {
                self.snapshot_groups.create_group(&mut self.cluster, now, &request.members, None)
            }
            Operation::Schedule { schedule, action } => self.schedules.execute_action(
                &mut self.cluster,
                &self.backups,
                now,
                schedule,
                action,
            ),
            Operation::Node { node, action } => {
                nodes::execute_node_action(&mut self.cluster, now, node, action)
            }
            Operation::Image { image, action } => {
                images::execute_image_action(&mut self.cluster, now, image, action)
            }
            Operation::Disk { node, path, action } => {
                nodes::execute_disk_action(&mut self.cluster, now, node, path, *action)
            }
            Operation::Project { project, action } => projects::execute_project_action(
                &mut self.cluster,
                &self.schedules,
                project,
                action,
            ),
            Operation::Token { token, action } => {
                projects::execute_token_action(&mut self.cluster, now, token, action)
            }
            Operation::RotateKeys => encryption::rotate_keys(&mut self.cluster),
            Operation::RecoverMetadata(request) => {
                recovery::recover_metadata(&mut self.cluster, now, request)
            }
        }
    }
}

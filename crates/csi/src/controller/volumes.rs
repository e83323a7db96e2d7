//! The controller's calls on existing volumes.

use pipevol_api::{
    AttachRequest, Client, ErrorCode, Frontend, NodeRole, PageQuery, ReleaseRequest,
    UpdateVolumeRequest, VolumeInfo,
};
use pipevol_protocol::{ClusterId, VolumeState};
use tonic::{Code, Status};

use super::names::{
    format_page_token, is_clone_snapshot, is_valid_id, is_valid_name, parse_page_request,
};
use super::parameters::VolumeParameters;
use super::snapshots::list_matching_snapshots;
use crate::build_topology;
use crate::capability::{Capability, SizeRange};
use crate::errors::{CallResult, convert_api_error, create_missing_error, require_field};
use crate::proto::*;

const LOCAL_URI_PREFIX: &str = "nbd+unix:";

/// Returns `None` only if the volume is known not to exist.
pub async fn find_volume(client: &Client, name: &str) -> CallResult<Option<VolumeInfo>> {
    if !is_valid_id(name) {
        return Ok(None);
    }
    match client.get_volume(name).await {
        Err(error) if error.code == ErrorCode::NotFound => {
            // Old metadata lacks volumes that the nodes still have.
            match client.get_status().await.map_err(convert_api_error)?.recovering_volume_count {
                0 => Ok(None),
                _ => Err(Status::unavailable(error.message)),
            }
        }
        // The manager also accepts an alias of another project's volume, which is no id.
        result => result
            .map(|volume| Some(volume).filter(|volume| volume.name == name))
            .map_err(convert_api_error),
    }
}

pub async fn require_volume(client: &Client, name: &str) -> CallResult<VolumeInfo> {
    let volume = find_volume(client, require_field("volume_id", name)?).await?;
    volume.ok_or_else(|| Status::not_found(format!("volume {name:?} does not exist")))
}

pub fn build_volume(volume: &VolumeInfo, cluster_id: ClusterId) -> Volume {
    Volume {
        capacity_bytes: volume.size_bytes as i64,
        volume_id: volume.name.clone(),
        content_source: None,
        accessible_topology: vec![build_topology(cluster_id)],
    }
}

fn build_entry(volume: &VolumeInfo, cluster_id: ClusterId) -> VolumeEntry {
    let condition = VolumeCondition {
        abnormal: volume.state != VolumeState::Healthy,
        message: volume.reason.clone().unwrap_or_else(|| "the volume is healthy".into()),
    };
    let status = volume_entry::Status {
        published_node_ids: Vec::from_iter(volume.uri.is_some().then(|| volume.controller.clone())),
        volume_condition: Some(condition),
    };
    VolumeEntry { volume: Some(build_volume(volume, cluster_id)), status: Some(status) }
}

pub async fn describe_volume(client: &Client, request: &VolumeRequest) -> CallResult<VolumeEntry> {
    let volume = require_volume(client, &request.volume_id).await?;
    Ok(build_entry(&volume, client.get_status().await.map_err(convert_api_error)?.cluster_id))
}

pub async fn list_volumes(client: &Client, request: &ListRequest) -> CallResult<VolumeList> {
    let (after, limit) = parse_page_request(&request.starting_token, request.max_entries)?;
    let page = client
        .get_volume_page(&PageQuery { after, limit, project: None })
        .await
        .map_err(convert_api_error)?;
    let cluster_id = client.get_status().await.map_err(convert_api_error)?.cluster_id;
    let entries = page.items.iter().map(|volume| build_entry(volume, cluster_id)).collect();
    Ok(VolumeList { entries, next_token: format_page_token(page.next_after) })
}

pub async fn validate_capabilities(
    client: &Client,
    request: ValidateRequest,
) -> CallResult<ValidateResponse> {
    let ValidateRequest { volume_id, volume_capabilities, parameters } = request;
    let problem = match Capability::validate_list(&volume_capabilities, Code::FailedPrecondition) {
        Err(error) if error.code() == Code::InvalidArgument => return Err(error),
        result => result.and_then(|()| VolumeParameters::parse(&parameters)).err(),
    };
    require_volume(client, &volume_id).await?;
    Ok(match problem {
        Some(problem) => ValidateResponse { confirmed: None, message: problem.message().into() },
        None => ValidateResponse {
            confirmed: Some(validate_response::Confirmed { volume_capabilities, parameters }),
            message: String::new(),
        },
    })
}

/// A snapshot ends with its volume, so the specification forbids the deletion while there is one.
pub async fn delete_volume(client: Client, request: VolumeRequest) -> CallResult<Empty> {
    let Some(VolumeInfo { name, snapshot_count, .. }) =
        find_volume(&client, &request.volume_id).await?
    else {
        return Ok(Empty {});
    };
    let snapshots = list_matching_snapshots(&client, Some(&name), None).await?;
    if snapshot_count
        > snapshots.iter().filter(|entry| is_clone_snapshot(&entry.snapshot.name)).count()
    {
        return Err(Status::failed_precondition(format!(
            "volume {name} has snapshots, which its deletion would destroy; see `pipevol snapshot list {name}`"
        )));
    }
    client.delete_volume(&name).await.map_err(convert_api_error)?;
    Ok(Empty {})
}

pub async fn expand_volume(
    client: Client,
    request: ControllerExpandRequest,
) -> CallResult<ControllerExpandResponse> {
    let range = SizeRange::parse(Some(
        request.capacity_range.ok_or_else(|| create_missing_error("capacity_range"))?,
    ))?;
    Capability::validate_optional(request.volume_capability.as_ref())?;
    let volume = require_volume(&client, &request.volume_id).await?;
    // An unchanged size is sent too, because an earlier call may have recorded it without effect.
    let update = UpdateVolumeRequest {
        size_bytes: Some(volume.size_bytes.max(range.min_bytes)),
        ..Default::default()
    };
    let volume = client.update_volume(&volume.name, &update).await.map_err(convert_api_error)?;
    Ok(ControllerExpandResponse {
        capacity_bytes: volume.size_bytes as i64,
        node_expansion_required: true,
    })
}

/// The attach is never forced, so the manager refuses it while another node has the volume.
pub async fn publish_volume(
    client: Client,
    request: ControllerPublishRequest,
) -> CallResult<Empty> {
    let node = require_field("node_id", &request.node_id)?;
    Capability::parse(request.volume_capability.as_ref(), Code::InvalidArgument)?;
    let VolumeInfo { name, uri, controller, .. } =
        require_volume(&client, &request.volume_id).await?;
    if !is_valid_name(node)
        || client.get_node(node).await.map_err(convert_api_error)?.role != NodeRole::Controller
    {
        return Err(Status::not_found(format!("controller node {node:?} does not exist")));
    }
    match uri {
        Some(_) if controller != node => {
            return Err(Status::failed_precondition(format!(
                "volume {name} is published on node {controller}"
            )));
        }
        Some(uri) if !uri.starts_with(LOCAL_URI_PREFIX) => {
            return Err(Status::already_exists(format!(
                "volume {name} is attached on node {node} as {uri}, but a block device needs NBD on a Unix socket"
            )));
        }
        _ => {}
    }
    let attach = AttachRequest {
        node: Some(node.into()),
        frontend: Some(Frontend::Nbd),
        ..Default::default()
    };
    client.attach_volume(&name, &attach).await.map_err(convert_api_error)?;
    Ok(Empty {})
}

/// Succeeds once the node's export is fenced, whether or not that node runs.
pub async fn unpublish_volume(
    client: Client,
    request: ControllerUnpublishRequest,
) -> CallResult<Empty> {
    if let Some(volume) = find_volume(&client, &request.volume_id).await? {
        let release =
            ReleaseRequest { node: Some(request.node_id).filter(|node| !node.is_empty()) };
        client.release_volume(&volume.name, &release).await.map_err(convert_api_error)?;
    }
    Ok(Empty {})
}

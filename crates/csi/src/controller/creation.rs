//! Creates volumes: empty, or from an image, a snapshot or another volume.

use pipevol_api::{
    Client, DEFAULT_REPLICA_COUNT, ErrorCode, GroupMember, UpdateVolumeRequest, VolumeInfo,
};
use pipevol_protocol::ClusterId;
use tonic::{Code, Status};

use super::names::{compute_digest, derive_clone_snapshot_name, derive_name, is_valid_id};
use super::parameters::{VolumeParameters, iter_driver_parameters};
use super::snapshots::{delete_snapshot_if_present, find_snapshot};
use super::volumes::{build_volume, find_volume, require_volume};
use crate::TOPOLOGY_KEY;
use crate::capability::{Capability, SizeRange};
use crate::errors::{CallResult, convert_api_error, create_missing_error};
use crate::proto::content_source::Kind;
use crate::proto::{
    CapacityRequest, CapacityResponse, CreateVolumeRequest, CreateVolumeResponse, Topology, Volume,
};

const DEFAULT_SIZE_BYTES: u64 = 1 << 30;
/// It is stored with the volume in one step, and identifies the source and the parameters. So a repeated
/// call finds its own volume, and never takes over one that an operator has created.
const REQUEST_LABEL: &str = "csi-request";

pub async fn create_volume(
    client: Client,
    request: CreateVolumeRequest,
) -> CallResult<CreateVolumeResponse> {
    Capability::validate_list(&request.volume_capabilities, Code::InvalidArgument)?;
    let range = SizeRange::parse(request.capacity_range)?;
    let VolumeParameters { mut creation, limits } = VolumeParameters::parse(&request.parameters)?;
    let source = validate_source(&request, creation.image.is_some())?;
    let cluster_id = client.get_status().await.map_err(convert_api_error)?.cluster_id;
    let requisite =
        request.accessibility_requirements.as_ref().map_or(&[][..], |topology| &topology.requisite);
    if !requisite.is_empty()
        && !requisite.iter().any(|topology| includes_cluster(topology, cluster_id))
    {
        let message = format!("no requisite topology has {TOPOLOGY_KEY}={cluster_id}");
        return Err(Status::resource_exhausted(message));
    }
    creation.name += &derive_name(&request.name);
    creation.labels.insert(REQUEST_LABEL.into(), compute_request_digest(&request, source));
    let clone_snapshot = derive_clone_snapshot_name(&creation.name);
    let volume = match find_volume(&client, &creation.name).await? {
        Some(volume) => require_same_request(volume, &creation.labels[REQUEST_LABEL], range)?,
        None => {
            let source_bytes = get_source_size(&client, source, creation.image.as_deref()).await?;
            creation.size_bytes = choose_size(range, source_bytes)?;
            creation.snapshot = match source {
                Some(Kind::Snapshot(snapshot)) => super::names::parse_snapshot_id(&snapshot.id),
                Some(Kind::Volume(volume)) => {
                    Some(take_clone_snapshot(&client, &volume.id, &clone_snapshot).await?)
                }
                None => None,
            };
            match client.create_volume(&creation).await {
                Ok(volume) => volume,
                Err(error) => {
                    // An orchestrator may not repeat a call that has failed for good.
                    if let Some(Kind::Volume(volume)) = source
                        && !matches!(error.code, ErrorCode::Pending | ErrorCode::Unavailable)
                    {
                        delete_snapshot_if_present(&client, &volume.id, &clone_snapshot).await?;
                    }
                    return Err(convert_api_error(error));
                }
            }
        }
    };
    if let Some(Kind::Volume(source)) = source {
        delete_snapshot_if_present(&client, &source.id, &clone_snapshot).await?;
    }
    if limits != UpdateVolumeRequest::default() {
        client.update_volume(&volume.name, &limits).await.map_err(convert_api_error)?;
    }
    let volume = Volume {
        content_source: request.volume_content_source,
        ..build_volume(&volume, cluster_id)
    };
    Ok(CreateVolumeResponse { volume: Some(volume) })
}

/// The data that new volumes can hold with all their replicas. Volumes are thin, so their sizes may add up to more.
pub async fn get_capacity(
    client: &Client,
    request: &CapacityRequest,
) -> CallResult<CapacityResponse> {
    let parameters = VolumeParameters::parse(&request.parameters)?;
    let replica_count = parameters.creation.replica_count.unwrap_or(DEFAULT_REPLICA_COUNT);
    let status = client.get_status().await.map_err(convert_api_error)?;
    // Kubernetes asks with the access mode UNKNOWN, which excludes nothing.
    let mut capabilities = request
        .volume_capabilities
        .iter()
        .filter(|capability| capability.access_mode.is_some_and(|access| access.mode != 0));
    let is_possible = capabilities
        .all(|capability| Capability::validate_optional(Some(capability)).is_ok())
        && request
            .accessible_topology
            .iter()
            .all(|topology| includes_cluster(topology, status.cluster_id))
        && (1..=status.replicas.up).contains(&replica_count.into());
    let available_bytes =
        if is_possible { status.available_bytes / u64::from(replica_count) } else { 0 };
    Ok(CapacityResponse { available_capacity: available_bytes as i64 })
}

fn includes_cluster(topology: &Topology, cluster_id: ClusterId) -> bool {
    topology.segments.get(TOPOLOGY_KEY).is_none_or(|value| *value == cluster_id.to_string())
}

fn validate_source(request: &CreateVolumeRequest, has_image: bool) -> CallResult<Option<&Kind>> {
    if !request.mutable_parameters.is_empty() {
        return Err(Status::invalid_argument(
            "mutable_parameters are not supported; use `pipevol volume set`",
        ));
    }
    let Some(source) = &request.volume_content_source else { return Ok(None) };
    match source.kind.as_ref().ok_or_else(|| create_missing_error("volume_content_source.type"))? {
        Kind::Snapshot(reference) | Kind::Volume(reference) if reference.id.is_empty() => {
            Err(create_missing_error("volume_content_source.id"))
        }
        _ if has_image => Err(Status::invalid_argument(
            "the parameter \"image\" and volume_content_source exclude each other",
        )),
        kind => Ok(Some(kind)),
    }
}

fn compute_request_digest(request: &CreateVolumeRequest, source: Option<&Kind>) -> String {
    let source = source.map(|kind| match kind {
        Kind::Snapshot(snapshot) => ("snapshot", &snapshot.id),
        Kind::Volume(volume) => ("volume", &volume.id),
    });
    compute_digest(
        &serde_json::json!([source, Vec::from_iter(iter_driver_parameters(&request.parameters))])
            .to_string(),
    )
}

fn require_same_request(
    volume: VolumeInfo,
    request_digest: &str,
    range: SizeRange,
) -> CallResult<VolumeInfo> {
    let name = &volume.name;
    let difference = match volume.labels.get(REQUEST_LABEL) {
        None => "was not created by this driver".into(),
        Some(digest) if digest != request_digest => "has another source or other parameters".into(),
        _ if !(range.min_bytes..=range.max_bytes).contains(&volume.size_bytes) => {
            format!("has {} bytes, which is outside capacity_range", volume.size_bytes)
        }
        _ if volume.replicas.is_empty() => {
            return Err(Status::aborted(format!("volume {name} is still being cloned")));
        }
        _ => return Ok(volume),
    };
    Err(Status::already_exists(format!("volume {name} already exists, and {difference}")))
}

async fn get_source_size(
    client: &Client,
    source: Option<&Kind>,
    image: Option<&str>,
) -> CallResult<Option<u64>> {
    Ok(Some(match (source, image) {
        (Some(Kind::Volume(volume)), _) => require_volume(client, &volume.id).await?.size_bytes,
        (Some(Kind::Snapshot(snapshot)), _) => {
            let create_error =
                || Status::not_found(format!("snapshot {:?} does not exist", snapshot.id));
            find_snapshot(client, &snapshot.id).await?.ok_or_else(create_error)?.snapshot.size_bytes
        }
        (None, Some(image)) if is_valid_id(image) => {
            client.get_image(image).await.map_err(convert_api_error)?.size_bytes
        }
        (None, Some(image)) => {
            return Err(Status::not_found(format!("image {image:?} does not exist")));
        }
        (None, None) => return Ok(None),
    }))
}

fn choose_size(
    SizeRange { min_bytes, max_bytes }: SizeRange,
    source_bytes: Option<u64>,
) -> CallResult<u64> {
    match source_bytes {
        Some(size_bytes) if size_bytes > max_bytes => Err(Status::out_of_range(format!(
            "the source has {size_bytes} bytes, which is more than limit_bytes"
        ))),
        Some(size_bytes) => Ok(size_bytes.max(min_bytes)),
        None if min_bytes == 0 => Ok(DEFAULT_SIZE_BYTES.min(max_bytes)),
        None => Ok(min_bytes),
    }
}

/// One that an abandoned call has left may be of any age, so it is replaced.
async fn take_clone_snapshot(
    client: &Client,
    volume: &str,
    snapshot: &str,
) -> CallResult<GroupMember> {
    delete_snapshot_if_present(client, volume, snapshot).await?;
    super::snapshots::take_snapshot(client, volume, snapshot).await?;
    Ok(GroupMember { volume: volume.into(), snapshot: snapshot.into() })
}

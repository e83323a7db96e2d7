//! The controller's calls on snapshots.

use std::time::{Duration, SystemTime};

use pipevol_api::{Client, ErrorCode, SnapshotInfo, SnapshotQuery, VolumeSnapshot};
use tonic::Status;

use super::names::{
    derive_name, format_page_token, is_clone_snapshot, parse_page_request, parse_snapshot_id,
};
use super::parameters::iter_driver_parameters;
use super::volumes::{find_volume, require_volume};
use crate::errors::{CallResult, convert_api_error, require_field};
use crate::proto::*;

fn build_entry(VolumeSnapshot { volume, snapshot }: VolumeSnapshot) -> SnapshotEntry {
    let snapshot = Snapshot {
        size_bytes: snapshot.size_bytes as i64,
        snapshot_id: format!("{volume}@{}", snapshot.name),
        source_volume_id: volume,
        creation_time: Some(
            (SystemTime::UNIX_EPOCH + Duration::from_millis(snapshot.created_at_ms)).into(),
        ),
        ready_to_use: true,
    };
    SnapshotEntry { snapshot: Some(snapshot) }
}

/// Returns only the first page.
pub async fn list_matching_snapshots(
    client: &Client,
    volume: Option<&str>,
    name: Option<&str>,
) -> CallResult<Vec<VolumeSnapshot>> {
    let query = SnapshotQuery {
        volume: volume.map(String::from),
        name: name.map(String::from),
        ..Default::default()
    };
    Ok(client.get_snapshot_page(&query).await.map_err(convert_api_error)?.items)
}

pub async fn find_snapshot(client: &Client, id: &str) -> CallResult<Option<VolumeSnapshot>> {
    let Some(names) = parse_snapshot_id(id) else { return Ok(None) };
    Ok(list_matching_snapshots(client, Some(&names.volume), Some(&names.snapshot)).await?.pop())
}

/// The caller has found no snapshot of that name, so an existing one is being created or deleted.
pub async fn take_snapshot(client: &Client, volume: &str, name: &str) -> CallResult<SnapshotInfo> {
    client.create_snapshot(volume, name).await.map_err(|error| match error.code {
        ErrorCode::AlreadyExists => {
            Status::aborted(format!("an earlier request for {volume}@{name} is unfinished"))
        }
        _ => convert_api_error(error),
    })
}

pub async fn delete_snapshot_if_present(
    client: &Client,
    volume: &str,
    name: &str,
) -> CallResult<()> {
    match client.delete_snapshot(volume, name).await {
        Err(error) if error.code != ErrorCode::NotFound => Err(convert_api_error(error)),
        _ => Ok(()),
    }
}

pub async fn create_snapshot(
    client: Client,
    request: CreateSnapshotRequest,
) -> CallResult<SnapshotEntry> {
    let (volume, name) =
        (require_field("source_volume_id", &request.source_volume_id)?, derive_name(&request.name));
    if let Some((key, _)) = iter_driver_parameters(&request.parameters).next() {
        return Err(Status::invalid_argument(format!(
            "invalid parameter {key:?}: a snapshot has no parameters"
        )));
    }
    if let Some(existing) = list_matching_snapshots(&client, Some(volume), Some(&name)).await?.pop()
    {
        return Ok(build_entry(existing));
    }
    if let Some(other) = list_matching_snapshots(&client, None, Some(&name)).await?.first() {
        return Err(Status::already_exists(format!(
            "snapshot {name} already exists, for volume {}",
            other.volume
        )));
    }
    let source = require_volume(&client, volume).await?;
    if source.snapshot_count >= pipevol_protocol::MAX_SNAPSHOT_COUNT {
        let message =
            format!("volume {volume} has the maximum of {} snapshots", source.snapshot_count);
        return Err(Status::resource_exhausted(message));
    }
    let snapshot = take_snapshot(&client, volume, &name).await?;
    Ok(build_entry(VolumeSnapshot { volume: source.name, snapshot }))
}

pub async fn delete_snapshot(client: Client, request: DeleteSnapshotRequest) -> CallResult<Empty> {
    if let Some(names) = parse_snapshot_id(&request.snapshot_id)
        && find_volume(&client, &names.volume).await?.is_some()
    {
        delete_snapshot_if_present(&client, &names.volume, &names.snapshot).await?;
    }
    Ok(Empty {})
}

pub async fn list_snapshots(
    client: &Client,
    request: &ListSnapshotsRequest,
) -> CallResult<SnapshotList> {
    let (after, limit) = parse_page_request(&request.starting_token, request.max_entries)?;
    let volume = Some(request.source_volume_id.clone()).filter(|volume| !volume.is_empty());
    let (mut snapshots, next_after) = if request.snapshot_id.is_empty() {
        let query = SnapshotQuery { volume: volume.clone(), after, limit, ..Default::default() };
        let page = client.get_snapshot_page(&query).await.map_err(convert_api_error)?;
        (page.items, page.next_after)
    } else {
        (Vec::from_iter(find_snapshot(client, &request.snapshot_id).await?), None)
    };
    snapshots.retain(|entry| {
        !is_clone_snapshot(&entry.snapshot.name)
            && volume.as_ref().is_none_or(|volume| *volume == entry.volume)
    });
    Ok(SnapshotList {
        entries: snapshots.into_iter().map(build_entry).collect(),
        next_token: format_page_token(next_after),
    })
}

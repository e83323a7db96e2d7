//! Reports the usage and the health of a staged volume, and grows it.

use std::path::PathBuf;
use std::time::Duration;

use pipevol_mapping::{Device, Health};
use pipevol_protocol::VolumeState;
use tonic::Status;

use super::file_systems::grow_file_system;
use super::mounts::{DeviceMounts, MountTable};
use super::stage_record::StageRecord;
use super::{Host, parse_path};
use crate::capability::{Capability, SizeRange};
use crate::errors::{CallResult, convert_map_error, require_field};
use crate::proto::volume_usage::Unit;
use crate::proto::*;

/// The statistics need no manager, so they wait only briefly for its view of the volume.
const MANAGER_TIMEOUT: Duration = Duration::from_secs(2);

/// Succeeds if the volume is staged or published at `path`.
async fn require_volume_path(
    host: &Host,
    volume: &str,
    path: &str,
) -> CallResult<(Device, DeviceMounts, PathBuf)> {
    require_field("volume_path", path)?;
    let device = host.require_device(volume).await?;
    let (path, table) = (parse_path("volume_path", path)?, MountTable::load().await?);
    let mounts = table.list_device_mounts(&device.path)?;
    let is_staged_block = || {
        !table.is_mount_point(&path)
            && StageRecord::load(&path)
                .ok()
                .flatten()
                .is_some_and(|record| record.is_block && record.volume == volume)
    };
    if mounts.find_mount(&path).is_none() && !is_staged_block() {
        return Err(Status::not_found(format!("volume {volume} is not at {path:?}")));
    }
    Ok((device, mounts, path))
}

pub async fn get_volume_statistics(
    host: &Host,
    request: &PathRequest,
) -> CallResult<VolumeStatistics> {
    let (device, mounts, path) =
        require_volume_path(host, &request.volume_id, &request.path).await?;
    let usage = match mounts.file_systems.is_empty() {
        true => Ok(vec![VolumeUsage {
            total: device.size_bytes as i64,
            unit: Unit::Bytes.into(),
            ..Default::default()
        }]),
        false => rustix::fs::statvfs(&path).map(|statistics| {
            let build_usage =
                |unit: Unit, scale: u64, [total, free, available]: [u64; 3]| VolumeUsage {
                    available: (available * scale) as i64,
                    total: (total * scale) as i64,
                    used: ((total - free) * scale) as i64,
                    unit: unit.into(),
                };
            vec![
                build_usage(
                    Unit::Bytes,
                    statistics.f_frsize,
                    [statistics.f_blocks, statistics.f_bfree, statistics.f_bavail],
                ),
                build_usage(
                    Unit::Inodes,
                    1,
                    [statistics.f_files, statistics.f_ffree, statistics.f_favail],
                ),
            ]
        }),
    };
    let problem = match (device.health, &usage) {
        (Health::Failed { reason }, _) => Some(format!("the device has failed: {reason}")),
        (Health::Reconnecting { reason }, _) => {
            Some(format!("the device waits for its export: {reason}"))
        }
        (_, Err(error)) => Some(format!("the file system has failed: {error}")),
        _ if mounts.file_systems.iter().any(|mount| mount.has_become_read_only()) => {
            Some("the file system has become read-only after an error".into())
        }
        _ => {
            let attachment =
                tokio::time::timeout(MANAGER_TIMEOUT, host.require_attachment(&device.name)).await;
            let unhealthy = attachment
                .ok()
                .and_then(Result::ok)
                .filter(|volume| volume.state != VolumeState::Healthy);
            unhealthy.and_then(|volume| volume.reason)
        }
    };
    let condition = VolumeCondition {
        abnormal: problem.is_some(),
        message: problem.unwrap_or_else(|| "the device is connected".into()),
    };
    Ok(VolumeStatistics { usage: usage.unwrap_or_default(), volume_condition: Some(condition) })
}

pub async fn expand_volume(
    host: Host,
    request: NodeExpandRequest,
) -> CallResult<NodeExpandResponse> {
    let (volume, range) = (&request.volume_id, SizeRange::parse(request.capacity_range)?);
    Capability::validate_optional(request.volume_capability.as_ref())?;
    let (_, mounts, _) = require_volume_path(&host, volume, &request.volume_path).await?;
    let size_bytes = host.require_attachment(volume).await?.size_bytes;
    if size_bytes < range.min_bytes {
        return Err(Status::out_of_range(format!(
            "volume {volume} has only {size_bytes} bytes; call ControllerExpandVolume first"
        )));
    }
    let device = host.mapper.refresh_device(volume).await.map_err(convert_map_error)?;
    if device.size_bytes < size_bytes {
        return Err(Status::unavailable(format!(
            "the device of volume {volume} does not have its new size yet"
        )));
    }
    match mounts.file_systems.iter().find(|mount| !mount.is_read_only()) {
        Some(mount) => grow_file_system(&device, mount).await?,
        None if mounts.file_systems.is_empty() => {}
        None => {
            return Err(Status::failed_precondition(format!(
                "volume {volume} is mounted read-only, so it cannot grow"
            )));
        }
    }
    Ok(NodeExpandResponse { capacity_bytes: device.size_bytes as i64 })
}

//! Maps a volume, and formats and mounts it in its staging directory.

use std::path::Path;

use pipevol_mapping::{Device, Health, MapRequest};
use tonic::{Code, Status};

use super::file_systems::{
    Content, create_file_system, erase_file_system, grow_file_system, probe_device,
    set_device_read_only,
};
use super::mounts::{MountTable, create_mount, remove_mount};
use super::stage_record::StageRecord;
use super::{Host, parse_path};
use crate::capability::{Capability, FileSystem};
use crate::errors::{CallResult, convert_map_error};
use crate::proto::{Empty, PathRequest, StageRequest};

pub async fn stage_volume(host: Host, request: StageRequest) -> CallResult<Empty> {
    let (volume, directory) =
        (&request.volume_id, parse_path("staging_target_path", &request.staging_target_path)?);
    let capability =
        Capability::parse(request.volume_capability.as_ref(), Code::FailedPrecondition)?;
    if !MountTable::load().await?.is_mount_point(&directory) {
        let attachment = host.require_attachment(volume).await?;
        let mut record = begin_staging(&directory, volume, capability.is_block)?;
        let request = MapRequest { uri: attachment.uri, export_id: Some(attachment.export_id) };
        if host.find_device(volume).await?.is_some_and(|device| {
            matches!(device.health, Health::Failed { .. })
                || device.export_id != attachment.export_id
        }) {
            remove_device(&host, volume).await?;
        }
        let device = host.mapper.map_export(&request).await.map_err(convert_map_error)?;
        if capability.is_block {
            return Ok(Empty {});
        }
        let file_system =
            prepare_file_system(&device, &capability, &directory, &mut record).await?;
        let mut options = capability.mount_flags.clone();
        options.extend(capability.is_read_only.then(|| "ro".into()));
        // A clone has the UUID of its source.
        options.extend((file_system == FileSystem::Xfs).then(|| "nouuid".into()));
        create_mount(file_system.get_name(), &device.path, &directory, &options).await?;
    }
    finish_mount(&host, volume, &capability, &directory).await.map(|()| Empty {})
}

pub async fn unstage_volume(host: Host, request: PathRequest) -> CallResult<Empty> {
    let (volume, directory) =
        (&request.volume_id, parse_path("staging_target_path", &request.path)?);
    let (device, table) = (host.find_device(volume).await?, MountTable::load().await?);
    if table.is_mount_point(&directory) {
        let mounts =
            device.as_ref().map(|device| table.list_device_mounts(&device.path)).transpose()?;
        if mounts.unwrap_or_default().find_mount(&directory).is_none() {
            return Ok(Empty {});
        }
        remove_mount(&directory).await?;
    }
    let mut record = match StageRecord::load(&directory)? {
        Some(record) if record.volume == *volume => record,
        Some(_) => return Ok(Empty {}),
        None => return StageRecord::delete(&directory).map(|()| Empty {}),
    };
    if let Some(device) = device.filter(|device| !matches!(device.health, Health::Failed { .. })) {
        undo_formatting(&device, &directory, &mut record).await?;
    }
    remove_device(&host, volume).await?;
    StageRecord::delete(&directory).map(|()| Empty {})
}

fn begin_staging(directory: &Path, volume: &str, is_block: bool) -> CallResult<StageRecord> {
    match StageRecord::load(directory)? {
        Some(record) if (record.volume.as_str(), record.is_block) == (volume, is_block) => {
            Ok(record)
        }
        Some(_) => Err(create_conflict(directory)),
        None => {
            let record = StageRecord { volume: volume.into(), is_block, formatting_export: None };
            record.store(directory).map(|()| record)
        }
    }
}

/// Returns the device's file system, after creating it if the device is blank.
async fn prepare_file_system(
    device: &Device,
    capability: &Capability,
    directory: &Path,
    record: &mut StageRecord,
) -> CallResult<FileSystem> {
    let volume = &device.name;
    if let Some(mount) =
        MountTable::load().await?.list_device_mounts(&device.path)?.iter_mounts().next()
    {
        return Err(Status::failed_precondition(format!(
            "volume {volume} is already in use at {:?}",
            mount.target
        )));
    }
    undo_formatting(device, directory, record).await?;
    let create_refusal = |state: &str| {
        Err(Status::failed_precondition(format!(
            "volume {volume} {state}, so it is neither formatted nor mounted"
        )))
    };
    match (probe_device(device).await?, capability.file_system) {
        (Content::FileSystem(existing), Some(requested)) if existing != requested => {
            create_refusal(&format!(
                "has {} instead of {}",
                existing.get_name(),
                requested.get_name()
            ))
        }
        (Content::FileSystem(existing), _) => Ok(existing),
        (Content::Other(name), _) => create_refusal(&format!("has the signature {name:?}")),
        (Content::Unknown, _) => create_refusal("has data, but no complete file system"),
        (Content::Blank, _) if capability.is_read_only => {
            create_refusal("is blank and the request is read-only")
        }
        (Content::Blank, requested) => {
            record.formatting_export = Some((device.volume, device.export_id));
            record.store(directory)?;
            create_file_system(device, requested.unwrap_or_default()).await?;
            record.formatting_export = None;
            record.store(directory).map(|()| requested.unwrap_or_default())
        }
    }
}

/// An interrupted `mkfs` leaves a device that is neither blank nor mountable.
async fn undo_formatting(
    device: &Device,
    directory: &Path,
    record: &mut StageRecord,
) -> CallResult<()> {
    let Some(export) = record.formatting_export.take() else { return Ok(()) };
    if export == (device.volume, device.export_id)
        && probe_device(device).await? == Content::Unknown
    {
        erase_file_system(device).await?;
    }
    record.store(directory)
}

/// Checks the mount at `directory`, and grows its file system, which is too small in an enlarged clone.
async fn finish_mount(
    host: &Host,
    volume: &str,
    capability: &Capability,
    directory: &Path,
) -> CallResult<()> {
    let device = host.find_device(volume).await?.ok_or_else(|| create_conflict(directory))?;
    let mounts = MountTable::load().await?.list_device_mounts(&device.path)?;
    let mount = mounts.find_mount(directory).filter(|mount| {
        !capability.is_block
            && capability
                .file_system
                .is_none_or(|requested| requested.get_name() == mount.file_system_name)
            && capability.is_read_only == mount.is_read_only()
    });
    let mount = mount.ok_or_else(|| create_conflict(directory))?;
    require_working_device(&device)?;
    if mount.is_read_only() { Ok(()) } else { grow_file_system(&device, mount).await }
}

pub fn require_working_device(device: &Device) -> CallResult<()> {
    let Health::Failed { reason } = &device.health else { return Ok(()) };
    Err(Status::failed_precondition(format!(
        "the device of volume {} has failed: {reason}; stop every workload that uses it, so that it is unstaged",
        device.name
    )))
}

async fn remove_device(host: &Host, volume: &str) -> CallResult<()> {
    let Some(device) = host.find_device(volume).await? else { return Ok(()) };
    if let Some(mount) =
        MountTable::load().await?.list_device_mounts(&device.path)?.iter_mounts().next()
    {
        return Err(Status::failed_precondition(format!(
            "volume {volume} is still published at {:?}",
            mount.target
        )));
    }
    set_device_read_only(&device.path, false).await?;
    host.mapper.unmap_device(volume).await.map(drop).map_err(convert_map_error)
}

fn create_conflict(directory: &Path) -> Status {
    Status::already_exists(format!(
        "{directory:?} is staged for another volume or another volume_capability"
    ))
}

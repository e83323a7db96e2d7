//! Binds a staged file system or device to a workload's path.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tonic::{Code, Status};

use super::file_systems::set_device_read_only;
use super::mounts::{MountTable, create_mount, remove_mount};
use super::stage_record::StageRecord;
use super::staging::require_working_device;
use super::{Host, parse_path};
use crate::capability::Capability;
use crate::errors::{CallResult, create_internal_error};
use crate::proto::{Empty, NodePublishRequest, PathRequest};

pub async fn publish_volume(host: Host, request: NodePublishRequest) -> CallResult<Empty> {
    let (volume, target) = (&request.volume_id, parse_path("target_path", &request.target_path)?);
    let capability =
        Capability::parse(request.volume_capability.as_ref(), Code::FailedPrecondition)?;
    if request.staging_target_path.is_empty() {
        return Err(Status::failed_precondition(
            "staging_target_path is not set; call NodeStageVolume first",
        ));
    }
    let directory = parse_path("staging_target_path", &request.staging_target_path)?;
    let (device, table) = (host.require_device(volume).await?, MountTable::load().await?);
    let (mounts, is_read_only) =
        (table.list_device_mounts(&device.path)?, request.readonly || capability.is_read_only);
    let matching_mounts =
        if capability.is_block { &mounts.device_nodes } else { &mounts.file_systems };
    let mut matching_mounts = matching_mounts.iter().filter(|mount| {
        capability
            .file_system
            .is_none_or(|requested| requested.get_name() == mount.file_system_name)
    });
    if table.is_mount_point(&target) {
        return match matching_mounts
            .any(|mount| mount.target == target && mount.is_read_only() == is_read_only)
        {
            true => Ok(Empty {}),
            false => Err(Status::already_exists(format!(
                "{target:?} has another volume, volume_capability or readonly flag"
            ))),
        };
    }
    let is_staged = match capability.is_block {
        true => {
            !table.is_mount_point(&directory)
                && StageRecord::load(&directory)?
                    .is_some_and(|record| record.is_block && record.volume == *volume)
        }
        false => matching_mounts
            .any(|mount| mount.target == directory && (is_read_only || !mount.is_read_only())),
    };
    if !is_staged {
        return Err(Status::failed_precondition(format!(
            "volume {volume} is not staged at {directory:?} with this volume_capability"
        )));
    }
    require_working_device(&device)?;
    // A device is read-only for all of its users or for none.
    let conflict =
        mounts.iter_mounts().filter(|mount| !mount.has_mount_point(&directory)).find(|mount| {
            !capability.allows_several_targets
                || (capability.is_block && mount.is_read_only() != is_read_only)
        });
    if let Some(mount) = conflict {
        return Err(Status::failed_precondition(format!(
            "volume {volume} is already published at {:?}, and its access mode or readonly flag allows no other target",
            mount.target
        )));
    }
    if capability.is_block {
        set_device_read_only(&device.path, is_read_only).await?;
    }
    create_target(&target, capability.is_block)
        .map_err(|error| create_internal_error(format_args!("create {target:?}"), error))?;
    let mut options = [vec!["bind".into()], capability.mount_flags].concat();
    options.extend(is_read_only.then(|| "ro".into()));
    let source = if capability.is_block { &device.path } else { &directory };
    create_mount("none", source, &target, &options).await.map(|()| Empty {})
}

pub async fn unpublish_volume(host: Host, request: PathRequest) -> CallResult<Empty> {
    let (target, table) = (parse_path("target_path", &request.path)?, MountTable::load().await?);
    if table.is_mount_point(&target) {
        let device = host.require_device(&request.volume_id).await?;
        if table.list_device_mounts(&device.path)?.find_mount(&target).is_none() {
            return Err(Status::not_found(format!(
                "{target:?} is not a mount of volume {}",
                device.name
            )));
        }
        remove_mount(&target).await?;
    }
    delete_target(&target)
        .map_err(|error| create_internal_error(format_args!("delete {target:?}"), error))?;
    Ok(Empty {})
}

fn create_target(path: &Path, is_block: bool) -> io::Result<()> {
    path.parent().into_iter().try_for_each(fs::create_dir_all)?;
    if is_block {
        File::options().append(true).create(true).open(path).map(drop)
    } else {
        fs::create_dir_all(path)
    }
}

/// Deletes only an empty directory or file, as [`create_target`] makes them.
fn delete_target(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Ok(metadata) if metadata.is_file() && metadata.len() == 0 => fs::remove_file(path),
        _ => fs::remove_dir(path),
    }
}

//! The access modes, file systems and sizes that the driver supports.

use pipevol_protocol::{BLOCK_SIZE, MAX_VOLUME_BYTES};
use tonic::{Code, Status};

use crate::errors::{CallResult, create_missing_error};
use crate::proto::volume_capability::{AccessType, Mode};
use crate::proto::{CapacityRange, VolumeCapability};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FileSystem {
    #[default]
    Ext4,
    Xfs,
}

impl FileSystem {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        [Self::Ext4, Self::Xfs].into_iter().find(|file_system| file_system.get_name() == name)
    }
}

pub struct Capability {
    pub is_block: bool,
    /// Absent if any will do.
    pub file_system: Option<FileSystem>,
    /// They may hold secrets, so no message includes them.
    pub mount_flags: Vec<String>,
    pub is_read_only: bool,
    pub allows_several_targets: bool,
}

impl Capability {
    /// Each call has its own `unsupported_code` for a complete capability that the driver lacks.
    pub fn parse(
        capability: Option<&VolumeCapability>,
        unsupported_code: Code,
    ) -> CallResult<Self> {
        let capability = capability.ok_or_else(|| create_missing_error("volume_capability"))?;
        let access_type =
            capability.access_type.as_ref().ok_or_else(|| create_missing_error("access_type"))?;
        let mode =
            capability.access_mode.ok_or_else(|| create_missing_error("access_mode"))?.mode();
        if !matches!(
            mode,
            Mode::SingleNodeWriter
                | Mode::SingleNodeReaderOnly
                | Mode::SingleNodeSingleWriter
                | Mode::SingleNodeMultiWriter
        ) {
            let message = format!(
                "the access mode {} is not supported: a volume is on one node at a time",
                mode.as_str_name()
            );
            return Err(Status::new(unsupported_code, message));
        }
        let mount = match access_type {
            AccessType::Mount(mount) => mount.clone(),
            AccessType::Block(_) => Default::default(),
        };
        let file_system = FileSystem::parse_name(&mount.fs_type);
        if file_system.is_none() && !mount.fs_type.is_empty() {
            let message =
                format!("the file system {:?} is not supported: use ext4 or xfs", mount.fs_type);
            return Err(Status::new(unsupported_code, message));
        }
        let has_read_only_flag =
            mount.mount_flags.iter().flat_map(|flags| flags.split(',')).any(|flag| flag == "ro");
        Ok(Self {
            is_block: matches!(access_type, AccessType::Block(_)),
            file_system,
            mount_flags: mount.mount_flags,
            is_read_only: mode == Mode::SingleNodeReaderOnly || has_read_only_flag,
            allows_several_targets: mode == Mode::SingleNodeMultiWriter,
        })
    }

    /// Requires at least one capability.
    pub fn validate_list(
        capabilities: &[VolumeCapability],
        unsupported_code: Code,
    ) -> CallResult<()> {
        if capabilities.is_empty() {
            return Err(create_missing_error("volume_capabilities"));
        }
        capabilities
            .iter()
            .try_for_each(|capability| Self::parse(Some(capability), unsupported_code).map(drop))
    }

    /// For the calls in which the capability is optional.
    pub fn validate_optional(capability: Option<&VolumeCapability>) -> CallResult<()> {
        capability.map_or(Ok(()), |capability| {
            Self::parse(Some(capability), Code::InvalidArgument).map(drop)
        })
    }
}

/// The volume sizes within a [`CapacityRange`]. Both bounds are whole blocks.
#[derive(Clone, Copy, Debug)]
pub struct SizeRange {
    pub min_bytes: u64,
    pub max_bytes: u64,
}

impl SizeRange {
    pub fn parse(range: Option<CapacityRange>) -> CallResult<Self> {
        let CapacityRange { required_bytes, limit_bytes } = range.unwrap_or_default();
        let (Ok(required), Ok(limit)) = (u64::try_from(required_bytes), u64::try_from(limit_bytes))
        else {
            return Err(Status::invalid_argument(
                "required_bytes and limit_bytes must not be negative",
            ));
        };
        let block_bytes = BLOCK_SIZE as u64;
        let limit = if limit == 0 { MAX_VOLUME_BYTES } else { limit.min(MAX_VOLUME_BYTES) };
        let range = Self {
            min_bytes: required.next_multiple_of(block_bytes),
            max_bytes: limit - limit % block_bytes,
        };
        if range.min_bytes.max(block_bytes) > range.max_bytes {
            return Err(Status::out_of_range(format!(
                "no size has required_bytes {required_bytes} and limit_bytes {limit_bytes}: a volume has a \
                 multiple of {block_bytes} bytes, and at most {MAX_VOLUME_BYTES}"
            )));
        }
        Ok(range)
    }
}

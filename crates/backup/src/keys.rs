//! The names of the objects, relative to the target's prefix.

use std::fmt;

use object_store::path::Path;
use pipevol_protocol::{BackupId, Checksum, SnapshotIdentity, VolumeId};
use serde::{Deserialize, Serialize};

/// Groups the backups of one volume. Only they can share objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainId(u64);

impl ChainId {
    pub fn for_volume(volume: VolumeId) -> Self {
        Self(Checksum::compute(&volume.0.to_le_bytes()).0)
    }

    pub fn for_backup(id: BackupId) -> Self {
        Self((id.0 >> 64) as u64)
    }

    pub fn build_backup_id(self, number: u64) -> BackupId {
        BackupId(u128::from(self.0) << 64 | u128::from(number))
    }

    pub fn get_catalog_prefix(self) -> Path {
        get_catalog_root().join(self.to_string())
    }

    pub fn get_data_prefix(self) -> Path {
        Path::from(format!("data/{self}"))
    }

    /// Its contents change before each removal of a backup's record.
    pub fn get_version_key(self) -> Path {
        self.get_catalog_prefix().join("version")
    }

    pub fn get_region_prefix(self, region: usize) -> Path {
        self.get_data_prefix().join(region.to_string())
    }

    pub fn get_data_key(self, region: usize, name: DataName, kind: DataKind) -> Path {
        self.get_region_prefix(region).join(format!("{name}.{}", kind.get_extension()))
    }

    /// The object that names the latest backup of `snapshot`.
    pub fn get_snapshot_key(self, snapshot: SnapshotIdentity) -> Path {
        Path::from(format!("snapshots/{self}/{snapshot}"))
    }
}

impl fmt::Display for ChainId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

pub fn get_layout_key() -> Path {
    Path::from("pipevol-backups")
}

pub fn get_catalog_root() -> Path {
    Path::from("backups")
}

/// The objects of one backup in its chain's catalog, in the order of their removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatalogKind {
    Record,
    Manifest,
    Table,
    Checkpoint,
    DeletionMark,
}

impl CatalogKind {
    pub const ALL: [Self; 5] =
        [Self::Record, Self::Manifest, Self::Table, Self::Checkpoint, Self::DeletionMark];

    pub fn get_key(self, id: BackupId) -> Path {
        ChainId::for_backup(id).get_catalog_prefix().join(format!("{id}.{}", self.get_extension()))
    }

    pub fn parse_key(key: &Path) -> Option<(BackupId, Self)> {
        let id = key.filename()?.split_once('.')?.0.parse().ok()?;
        Some((id, Self::ALL.into_iter().find(|kind| kind.get_key(id) == *key)?))
    }

    fn get_extension(self) -> &'static str {
        match self {
            Self::Record => "record",
            Self::Manifest => "manifest",
            Self::Table => "table",
            Self::Checkpoint => "checkpoint",
            Self::DeletionMark => "deleted",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataKind {
    Index,
    Pack,
}

impl DataKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Index => "index",
            Self::Pack => "pack",
        }
    }
}

/// Names an index or a pack within its region. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DataName {
    /// The low half of the id of the backup that wrote the object.
    creator: u64,
    number: u64,
}

impl DataName {
    /// `number` is random.
    pub fn new(creator: BackupId, number: u64) -> Self {
        Self { creator: creator.0 as u64, number }
    }

    pub fn get_creator(self, chain: ChainId) -> BackupId {
        chain.build_backup_id(self.creator)
    }

    pub fn parse_key(key: &Path) -> Option<(Self, DataKind)> {
        let (stem, extension) = key.filename()?.split_once('.')?;
        let (creator, number) = stem.split_once('-')?;
        let parse_number = |text| u64::from_str_radix(text, 16).ok();
        let mut kinds = [DataKind::Index, DataKind::Pack].into_iter();
        let name = Self { creator: parse_number(creator)?, number: parse_number(number)? };
        Some((name, kinds.find(|kind| kind.get_extension() == extension)?))
    }
}

impl fmt::Display for DataName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.creator, self.number)
    }
}

//! Which backups exist: their start, their listing and their deletion.
//!
//! A backup's record is its first object, and its manifest the last. While it has only the record, it
//! *pins* its base: a deleted base keeps its objects until the backup has its own manifest.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use pipevol_api::BackupState;
use pipevol_protocol::{BackupId, MAX_VOLUME_BYTES, SnapshotIdentity, VolumeId};
use serde::{Deserialize, Serialize};

use crate::error::{allow_damage, allow_missing};
use crate::keys::{CatalogKind, ChainId, DataName, get_catalog_root};
use crate::{
    BLOCK_BYTES, BackupError, CONCURRENT_REQUEST_COUNT, Repository, Result, TransferTotals,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDescription {
    pub volume_id: VolumeId,
    pub volume: String,
    pub snapshot: String,
    pub identity: SnapshotIdentity,
    pub size_bytes: u64,
    /// Unix time.
    pub created_at_ms: u64,
    /// The schedule that has made the backup, and that may delete it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<String>,
    /// The volume is encrypted, so a restore is too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_encrypted: bool,
}

/// It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    pub id: BackupId,
    pub source: SnapshotDescription,
    /// The backup whose objects this one may share, and the snapshot of that backup.
    pub base: Option<(BackupId, SnapshotIdentity)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// A copy, so that a restore does not depend on the record.
    pub record: BackupRecord,
    pub totals: TransferTotals,
}

/// For each region, its index. A region of zeros has none.
pub(crate) type RegionTable = Vec<Option<DataName>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    pub id: BackupId,
    pub state: BackupState,
    /// Absent if neither the record nor the manifest is readable.
    pub record: Option<BackupRecord>,
    /// Zero without a manifest.
    pub totals: TransferTotals,
}

/// The objects of one backup that a listing has shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CatalogEntry {
    pub has_record: bool,
    pub has_manifest: bool,
    pub is_deleted: bool,
}

impl CatalogEntry {
    /// Whether its objects must be kept. That includes a deleted backup until it is retired.
    pub fn is_present(self) -> bool {
        self.has_record || self.has_manifest
    }
}

pub(crate) type Catalog = BTreeMap<BackupId, CatalogEntry>;

impl Repository {
    /// Writes the record of a new backup, which [`Self::upload_backup`] then completes. Its base is the backup of
    /// the first of `candidates` that has one. They are snapshots of the same volume.
    pub async fn start_backup(
        &self,
        source: SnapshotDescription,
        candidates: &[SnapshotIdentity],
    ) -> Result<BackupRecord> {
        let chain = ChainId::for_volume(source.volume_id);
        let find_backup = |identity| async move {
            let id = allow_damage(self.read_json(&chain.get_snapshot_key(identity)).await)?;
            Result::Ok(id.map(|id: BackupId| (id, identity)))
        };
        let mut bases =
            stream::iter(candidates.to_vec()).map(find_backup).buffered(CONCURRENT_REQUEST_COUNT);
        loop {
            let base = match bases.try_next().await? {
                Some(Some(base)) if self.is_usable_base(base, &source).await? => Some(base),
                Some(_) => continue,
                None => None,
            };
            let id = chain.build_backup_id(self.generate_number());
            let record = BackupRecord { id, source: source.clone(), base };
            self.write_json(&CatalogKind::Record.get_key(id), &record).await?;
            // A deletion that began before the record was written has not seen the pin.
            match base {
                Some(base) if !self.is_usable_base(base, &source).await? => {
                    self.delete_object(&CatalogKind::Record.get_key(id)).await?
                }
                _ => return Ok(record),
            }
        }
    }

    async fn is_usable_base(
        &self,
        (id, identity): (BackupId, SnapshotIdentity),
        source: &SnapshotDescription,
    ) -> Result<bool> {
        if !self.is_undeleted(id).await? {
            return Ok(false);
        }
        let manifest = allow_damage(self.read_manifest(id).await)?;
        Ok(manifest.is_some_and(
            |Manifest { record: BackupRecord { source: base, .. }, .. }| {
                (base.volume_id, base.identity) == (source.volume_id, identity)
                    && base.size_bytes <= source.size_bytes
            },
        ))
    }

    /// Whether the backup has a record and no deletion mark. The mark is removed last, so it is read first.
    pub(crate) async fn is_undeleted(&self, id: BackupId) -> Result<bool> {
        Ok(!self.has_object(&CatalogKind::DeletionMark.get_key(id)).await?
            && self.has_object(&CatalogKind::Record.get_key(id)).await?)
    }

    /// Fails unless the backup is complete.
    pub async fn get_backup(&self, id: BackupId) -> Result<BackupSummary> {
        if self.has_object(&CatalogKind::DeletionMark.get_key(id)).await? {
            return Err(BackupError::AbsentBackup(id));
        }
        match allow_missing(self.read_manifest(id).await)? {
            Some(Manifest { record, totals }) => {
                Ok(BackupSummary { id, state: BackupState::Complete, record: Some(record), totals })
            }
            None if self.is_undeleted(id).await? => Err(BackupError::IncompleteBackup(id)),
            None => Err(BackupError::AbsentBackup(id)),
        }
    }

    /// Up to `limit` backups whose ids are above `after`, in ascending order of id.
    pub async fn list_backups(
        &self,
        after: Option<BackupId>,
        limit: usize,
    ) -> Result<Vec<BackupSummary>> {
        let mut prefixes = self.list_directories(&get_catalog_root()).await?;
        let first_prefix = after.map(|id| ChainId::for_backup(id).get_catalog_prefix());
        prefixes.retain(|prefix| Some(prefix) >= first_prefix.as_ref());
        prefixes.sort();
        let list_chain = |prefix| async move { self.list_catalog(&prefix).await };
        let mut catalogs =
            stream::iter(prefixes).map(list_chain).buffered(CONCURRENT_REQUEST_COUNT);
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some(mut catalog) = catalogs.try_next().await?
        {
            catalog
                .retain(|id, entry| Some(*id) > after && entry.is_present() && !entry.is_deleted);
            entries.extend(catalog.into_iter().take(limit - entries.len()));
        }
        self.summarize_backups(entries).await
    }

    /// In ascending order of id.
    pub async fn list_volume_backups(&self, volume: VolumeId) -> Result<Vec<BackupSummary>> {
        let mut catalog =
            self.list_catalog(&ChainId::for_volume(volume).get_catalog_prefix()).await?;
        catalog.retain(|_, entry| entry.is_present() && !entry.is_deleted);
        let mut summaries = self.summarize_backups(catalog.into_iter().collect()).await?;
        // The id of a chain is shorter than that of its volume.
        summaries.retain(|summary| {
            summary.record.as_ref().is_some_and(|record| record.source.volume_id == volume)
        });
        Ok(summaries)
    }

    async fn summarize_backups(
        &self,
        entries: Vec<(BackupId, CatalogEntry)>,
    ) -> Result<Vec<BackupSummary>> {
        let summaries = stream::iter(entries).map(|(id, entry)| self.summarize_backup(id, entry));
        summaries.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    async fn summarize_backup(&self, id: BackupId, entry: CatalogEntry) -> Result<BackupSummary> {
        if entry.has_manifest
            && let Some(Manifest { record, totals }) = allow_damage(self.read_manifest(id).await)?
        {
            let state = if entry.has_record { BackupState::Complete } else { BackupState::Damaged };
            return Ok(BackupSummary { id, state, record: Some(record), totals });
        }
        let record = allow_damage(self.read_record(id).await)?;
        let is_damaged = entry.has_manifest || record.is_none();
        let state = if is_damaged { BackupState::Damaged } else { BackupState::Incomplete };
        Ok(BackupSummary { id, state, record, totals: TransferTotals::default() })
    }

    /// Removes the backup from all listings, and fails it if it is running. [`Self::collect_garbage`] then
    /// releases its space.
    pub async fn delete_backup(&self, id: BackupId) -> Result<()> {
        let catalog = self.list_catalog(&ChainId::for_backup(id).get_catalog_prefix()).await?;
        catalog.get(&id).ok_or(BackupError::AbsentBackup(id))?;
        self.write_json(&CatalogKind::DeletionMark.get_key(id), &()).await.map(drop)
    }

    /// Removes the catalog objects of each deleted backup that no running one pins.
    pub(crate) async fn retire_deleted_backups(&self, chain: ChainId) -> Result<()> {
        let mut retired = self.list_catalog(&chain.get_catalog_prefix()).await?;
        retired.retain(|_, entry| entry.is_deleted || !entry.is_present());
        if retired.is_empty() {
            return Ok(());
        }
        // This listing starts after each mark was seen. A backup that it misses therefore sees the mark.
        for (id, entry) in self.list_catalog(&chain.get_catalog_prefix()).await? {
            if entry.is_deleted || !entry.is_present() {
                continue;
            }
            // The first listing may have missed the record of a backup that was just starting.
            retired.remove(&id);
            if !entry.has_manifest
                && let Some(BackupRecord { base: Some((base, _)), .. }) =
                    allow_missing(self.read_record(id).await)?
            {
                retired.remove(&base);
            }
        }
        if !retired.is_empty() {
            self.write_json(&chain.get_version_key(), &self.generate_number()).await?;
        }
        let removals = stream::iter(retired.into_keys()).map(|id| self.remove_catalog_objects(id));
        removals.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    async fn remove_catalog_objects(&self, id: BackupId) -> Result<()> {
        if let Some(record) = allow_damage(self.read_record(id).await)? {
            let key = ChainId::for_backup(id).get_snapshot_key(record.source.identity);
            if allow_damage(self.read_json(&key).await)? == Some(id) {
                self.delete_object(&key).await?;
            }
        }
        for kind in CatalogKind::ALL {
            self.delete_object(&kind.get_key(id)).await?;
        }
        Ok(())
    }

    pub(crate) async fn list_catalog(&self, prefix: &Path) -> Result<Catalog> {
        let mut catalog = Catalog::new();
        let add_object = |key: &Path, _| {
            let Some((id, kind)) = CatalogKind::parse_key(key) else { return };
            let entry = catalog.entry(id).or_default();
            entry.has_record |= kind == CatalogKind::Record;
            entry.has_manifest |= kind == CatalogKind::Manifest;
            entry.is_deleted |= kind == CatalogKind::DeletionMark;
        };
        self.visit_objects(prefix, add_object).await?;
        Ok(catalog)
    }

    pub(crate) async fn read_record(&self, id: BackupId) -> Result<BackupRecord> {
        let key = CatalogKind::Record.get_key(id);
        let record = self.read_json(&key).await?;
        validate_record(&record, &key).map(|()| record)
    }

    pub(crate) async fn read_manifest(&self, id: BackupId) -> Result<Manifest> {
        let key = CatalogKind::Manifest.get_key(id);
        let manifest: Manifest = self.read_json(&key).await?;
        validate_record(&manifest.record, &key).map(|()| manifest)
    }

    pub(crate) async fn read_table(&self, id: BackupId) -> Result<RegionTable> {
        self.read_postcard(&CatalogKind::Table.get_key(id)).await
    }

    /// An object of a backup is also missing after its deletion, which is no damage. If that cannot be
    /// checked, the error says why.
    pub(crate) async fn explain_error(&self, id: BackupId, error: BackupError) -> BackupError {
        if !error.is_damage() {
            return error;
        }
        match self.get_backup(id).await {
            Err(other) if !other.is_damage() => other,
            _ => error,
        }
    }
}

fn validate_record(record: &BackupRecord, key: &Path) -> Result<()> {
    let size_bytes = record.source.size_bytes;
    if size_bytes > MAX_VOLUME_BYTES || !size_bytes.is_multiple_of(BLOCK_BYTES) {
        return Err(BackupError::for_damage(key, format!("its size_bytes is {size_bytes}")));
    }
    Ok(())
}

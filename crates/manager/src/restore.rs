//! Loads a backup into a metadata store.

use std::sync::Arc;

use pipevol_api::{ManagerConfig, MetadataBackup};

use crate::ManagerError;
use crate::leader_record::{FORMAT_VERSION, FencedWriter, Holder};
use crate::rules::{Records, Writes, contains_volumes, prepare_restored_records, split_writes};
use crate::store::{MetadataStore, verify_records};

/// Writes `backup` to the store that `config` names, which must hold no volume. The backup may
/// come from either kind of store. No manager starts on the store until the restore is complete,
/// and an interrupted restore can be repeated.
pub async fn restore_backup(
    config: &ManagerConfig,
    backup: MetadataBackup,
) -> Result<(), ManagerError> {
    if backup.cluster_id != config.cluster_id {
        return Err(ManagerError::ForeignCluster {
            found: backup.cluster_id,
            expected: config.cluster_id,
        });
    }
    if backup.format_version > FORMAT_VERSION {
        return Err(ManagerError::UnknownFormat(backup.format_version));
    }
    verify_records(&backup.records, backup.format_version)?;
    let restored = prepare_restored_records(backup.records)?;
    let store = Arc::new(MetadataStore::open(config)?);
    let existing = store.load_snapshot().await?.records;
    let mut writer = FencedWriter::new(store, config, &existing)?;
    if *writer.get_holder() != Holder::Restore && contains_volumes(&existing) {
        return Err(ManagerError::StoreNotEmpty);
    }
    let mut writes: Writes = existing.into_keys().map(|key| (key, None)).collect();
    writes.extend(restored.into_iter().map(|(key, value)| (key, Some(value))));
    writer.start_term(Holder::Restore);
    writer.set_records_checked(false);
    for batch in split_writes(writes) {
        writer.commit_writes(batch).await?.ok_or(ManagerError::ConcurrentRestore)?;
    }
    writer.start_term(Holder::Vacant);
    writer.commit_current_format(Records::new()).await?.ok_or(ManagerError::ConcurrentRestore)?;
    Ok(())
}

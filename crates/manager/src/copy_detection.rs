//! Notices that the files of the embedded store are a copy, and so may be old.
//!
//! A copy cannot keep a file's birth time or change time. An image of the whole file system does.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use pipevol_api::ManagerConfig;
use pipevol_files::replace_private_file;

use crate::ManagerError;
use crate::leader_record::{FencedWriter, Holder, LEADER_KEY};
use crate::rules::{build_recovery_writes, split_writes};
use crate::store::MetadataStore;

/// Puts every volume in recovery mode if the files are not those of the previous start.
pub async fn check_store_identity(
    config: &ManagerConfig,
    store: &Arc<MetadataStore>,
) -> Result<(), ManagerError> {
    let MetadataStore::Embedded(embedded) = &**store else { return Ok(()) };
    let path = embedded.get_path().with_extension("identity");
    let create_error = |cause| ManagerError::Identity { path: path.clone(), cause };
    let identity = read_identity(embedded.get_path()).map_err(create_error)?;
    match fs::read(&path) {
        Ok(recorded) if recorded == identity.as_bytes() => return Ok(()),
        // The store is new, or was written by release 0.4.0 or earlier.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        _ => {
            tracing::warn!(
                "the metadata's files were copied or replaced, so its volumes wait for their members"
            );
            start_recovery(config, store).await?;
        }
    }
    replace_private_file(&path, identity).map_err(create_error)
}

/// The database keeps its inode if it is overwritten in place. So the identity includes the change time
/// of a second file, which no manager writes again.
fn read_identity(database_path: &Path) -> io::Result<String> {
    let marker_path = database_path.with_extension("created");
    if !fs::exists(&marker_path)? {
        replace_private_file(&marker_path, "")?;
    }
    let (database, marker) = (fs::metadata(database_path)?, fs::metadata(marker_path)?);
    let birth_time =
        database.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let birth_time_ns = birth_time.unwrap_or_default().as_nanos();
    Ok(format!(
        "{} {birth_time_ns} {}.{:09}\n",
        database.ino(),
        marker.ctime(),
        marker.ctime_nsec()
    ))
}

async fn start_recovery(
    config: &ManagerConfig,
    store: &Arc<MetadataStore>,
) -> Result<(), ManagerError> {
    let mut records = store.load_snapshot().await?.records;
    let mut writer = FencedWriter::new(store.clone(), config, &records)?;
    if *writer.get_holder() == Holder::Restore {
        return Err(ManagerError::UnfinishedRestore);
    }
    records.remove(LEADER_KEY);
    let writes = writer.verify_records(&records).and_then(|()| build_recovery_writes(&records));
    for batch in split_writes(writes.map_err(|error| store.create_damage_error(error))?) {
        writer.commit_writes(batch).await?.ok_or(ManagerError::ConcurrentRestore)?;
    }
    Ok(())
}

//! Notices that the files of the embedded store are a copy, and so may be old.
//!
//! A copy cannot keep a file's birth time. An image of the whole file system does, and so does a `chown`.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use pipevol_api::ManagerConfig;
use pipevol_files::{replace_private_file, sync_directory};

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
    if is_copy(embedded.get_path(), &path).map_err(create_error)? {
        tracing::warn!(
            "the metadata's files were copied or replaced, so its volumes wait for their members"
        );
        start_recovery(config, store).await?;
    }
    record_identity(embedded.get_path(), &path).map_err(create_error)
}

/// The database keeps its inode if a copy overwrites it in place. So the identity also names its own
/// file, which is a new one at each start.
fn read_identity(database_path: &Path, identity_path: &Path) -> io::Result<String> {
    let describe_file = |path| {
        let metadata = fs::metadata(path)?;
        let birth_time =
            metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", metadata.ino(), birth_time.unwrap_or_default().as_nanos()))
    };
    [database_path, identity_path].into_iter().map(describe_file).collect()
}

fn is_copy(database_path: &Path, identity_path: &Path) -> io::Result<bool> {
    // The file is absent if the store is new, or was written by release 0.4.0 or earlier.
    Ok(fs::exists(identity_path)?
        && fs::read(identity_path)? != read_identity(database_path, identity_path)?.as_bytes())
}

fn record_identity(database_path: &Path, identity_path: &Path) -> io::Result<()> {
    let temporary_path = identity_path.with_added_extension("new");
    replace_private_file(&temporary_path, "")?;
    let mut file = fs::File::options().write(true).open(&temporary_path)?;
    file.write_all(read_identity(database_path, &temporary_path)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, identity_path)?;
    sync_directory(&identity_path.with_file_name("."))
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

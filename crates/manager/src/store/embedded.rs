//! The store of a single manager, in one redb file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use pipevol_files::{create_private_directory, sync_directory};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Snapshot, StoreError, Transaction, TransactionOutcome};

const FILE_NAME: &str = "metadata.redb";
const TABLE: TableDefinition<&str, &str> = TableDefinition::new("records");
/// The rules keep their own copy of every record, so the cache serves only writes.
const CACHE_BYTES: usize = 8 << 20;

pub struct EmbeddedStore {
    path: PathBuf,
    database: Arc<Database>,
}

impl EmbeddedStore {
    pub(super) fn open(directory: &Path) -> Result<Self, StoreError> {
        let path = directory.join(FILE_NAME);
        match open_database(directory, &path) {
            Ok(database) => Ok(Self { path, database: Arc::new(database) }),
            Err(redb::Error::DatabaseAlreadyOpen) => Err(StoreError::InUse(path)),
            Err(cause) => Err(convert_error(&path, cause)),
        }
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    pub(super) async fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        self.run_blocking(|database| {
            let mut snapshot = Snapshot::default();
            for entry in database.begin_read()?.open_table(TABLE)?.iter()? {
                let (key, value) = entry?;
                snapshot.records.insert(key.value().into(), value.value().into());
            }
            Ok(snapshot)
        })
        .await
    }

    pub(super) async fn commit_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<TransactionOutcome, StoreError> {
        self.run_blocking(move |database| {
            let writer = database.begin_write()?;
            let mut table = writer.open_table(TABLE)?;
            let current = table.get(transaction.guard_key)?.map(|value| value.value().to_owned());
            if current != transaction.expected_value {
                return Ok(TransactionOutcome::Conflict(current));
            }
            for (key, value) in &transaction.writes {
                match value {
                    Some(value) => table.insert(key.as_str(), value.as_str())?,
                    None => table.remove(key.as_str())?,
                };
            }
            drop(table);
            writer.commit()?;
            // After a crash, redb takes damage in its last commit for a torn write, and opens the
            // previous commit. With an empty last commit, that discards no acknowledged transaction.
            database.begin_write()?.commit()?;
            Ok(TransactionOutcome::Committed)
        })
        .await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, StoreError> {
        let database = self.database.clone();
        let result = tokio::task::spawn_blocking(move || operation(&database)).await;
        result
            .unwrap_or_else(|error| Err(std::io::Error::from(error).into()))
            .map_err(|cause| convert_error(&self.path, cause))
    }
}

fn convert_error(path: &Path, cause: redb::Error) -> StoreError {
    match cause {
        redb::Error::Corrupted(cause) => {
            StoreError::Damaged { location: path.display().to_string(), cause }
        }
        cause => StoreError::Embedded { path: path.into(), cause: cause.into() },
    }
}

fn open_database(directory: &Path, path: &Path) -> Result<Database, redb::Error> {
    create_private_directory(directory)?;
    let database = Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create(path)?;
    let writer = database.begin_write()?;
    writer.open_table(TABLE)?;
    writer.commit()?;
    sync_directory(directory)?;
    Ok(database)
}

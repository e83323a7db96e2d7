//! Tests on an object store in memory. The end-to-end tests use a directory and a real S3 server.

mod bounds;
mod damage;
mod faulty_store;
mod format;
mod model_volume;
mod random;
mod scenarios;

use std::sync::Arc;

use object_store::ObjectStore;
use pipevol_protocol::{BackupId, SnapshotId};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::faulty_store::FaultyStore;
use self::model_volume::{Contents, ModelVolume, RestoredVolume};
use crate::envelope::EncryptionKey;
use crate::repository::Layout;
use crate::*;

const TINY_LAYOUT: Layout = Layout { region_block_count: 32, pack_block_count: 8 };

/// Time advances only when every task waits, so a seed determines the whole run.
fn run_simulation<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

fn build_repository(store: Arc<dyn ObjectStore>, key: Option<&str>, layout: Layout) -> Repository {
    let encryption = key.map(|key| EncryptionKey::derive(key.as_bytes()));
    Repository::new(store, encryption, layout, StdRng::seed_from_u64(1))
}

#[derive(Clone)]
struct Fixture {
    store: FaultyStore,
    repository: Repository,
    volume: ModelVolume,
}

impl Fixture {
    fn new(seed: u64, key: Option<&str>, layout: Layout, block_count: u64) -> Self {
        let store = FaultyStore::new(seed);
        let repository = build_repository(Arc::new(store.clone()), key, layout);
        Self { store, repository, volume: ModelVolume::new(block_count) }
    }

    /// The newest snapshot with a backup is the base.
    async fn start_backup(&self, snapshot: SnapshotId) -> Result<BackupRecord> {
        let (source, candidates) = self.volume.describe_snapshot(snapshot);
        self.repository.start_backup(source, &candidates).await
    }

    async fn upload_backup(&self, record: &BackupRecord) -> Result<TransferTotals> {
        let client = self.volume.connect_client(record.source.identity);
        let base = record
            .base
            .and_then(|(_, identity)| Some((identity, self.volume.find_snapshot(identity)?)));
        self.repository.upload_backup(record.id, Arc::new(client), base, Arc::default()).await
    }

    /// Takes a snapshot, and backs it up.
    async fn create_backup(&self) -> (BackupId, Contents, TransferTotals) {
        let snapshot = self.volume.create_snapshot();
        let record = self.start_backup(snapshot).await.unwrap();
        let totals = self.upload_backup(&record).await.unwrap();
        (record.id, self.volume.get_contents(snapshot), totals)
    }

    async fn restore_backup(&self, id: BackupId) -> Result<Contents> {
        let volume = Arc::new(RestoredVolume::default());
        self.repository.restore_backup(id, volume.clone(), Arc::default()).await?;
        Ok(volume.get_flushed_contents())
    }

    async fn delete_and_collect(&self, id: BackupId) -> CollectionReport {
        self.repository.delete_backup(id).await.unwrap();
        self.repository.collect_garbage(id).await.unwrap()
    }
}

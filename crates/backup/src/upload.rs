//! Writes a backup: the packs and the index of each region, then the table, and the manifest last.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use pipevol_protocol::{BLOCK_SIZE, BackupId, ChangedRange, SnapshotId, SnapshotIdentity};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::Instant;

use crate::catalog::{Manifest, RegionTable};
use crate::error::{allow_damage, allow_missing};
use crate::keys::{CatalogKind, ChainId, DataKind, DataName};
use crate::pack::PackBuilder;
use crate::region::RegionIndex;
use crate::runtime::spawn_subtask;
use crate::volume::{list_allocated, list_changes, read_blocks};
use crate::{
    BLOCK_BYTES, BackupError, BackupRecord, CONCURRENT_PACK_COUNT, JOB_PACK_COUNT, Repository,
    Result, VolumeClient,
};

/// A region with few changes has one pack, so this many keep several connections busy.
const CONCURRENT_REGION_COUNT: usize = CONCURRENT_PACK_COUNT;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferTotals {
    /// From the snapshot.
    pub read_bytes: u64,
    /// The packs and the indexes, after compression.
    pub uploaded_bytes: u64,
}

/// Any thread may read it while the backup runs.
#[derive(Debug, Default)]
pub struct BackupProgress {
    /// The bytes of the snapshot that need no further work, whether or not they had changed.
    pub completed_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
    pub uploaded_bytes: AtomicU64,
}

/// The regions that are complete, which are the first ones.
#[derive(Default, Serialize, Deserialize)]
struct Checkpoint {
    table: RegionTable,
    totals: TransferTotals,
}

struct Upload<C> {
    repository: Repository,
    client: Arc<C>,
    record: BackupRecord,
    /// The snapshot of the base backup, and that backup's table.
    base: Option<(SnapshotId, RegionTable)>,
    progress: Arc<BackupProgress>,
    pack_permits: Arc<Semaphore>,
    /// One region at a time starts its packs, so that regions complete, and are checkpointed, one by one.
    submission_lock: Mutex<()>,
}

impl Repository {
    /// Completes the backup that [`Self::start_backup`] has started, from its last checkpoint. Several calls for
    /// one backup may overlap. `client` reads the backup's snapshot.
    ///
    /// `base_snapshot` is the id that a snapshot with the identity of the base has now. Without one, or once
    /// that snapshot is deleted, the remaining regions are read in full.
    pub async fn upload_backup<C: VolumeClient>(
        &self,
        id: BackupId,
        client: Arc<C>,
        base_snapshot: Option<(SnapshotIdentity, SnapshotId)>,
        progress: Arc<BackupProgress>,
    ) -> Result<TransferTotals> {
        let upload = async {
            self.require_undeleted(id).await?;
            if let Some(manifest) = allow_missing(self.read_manifest(id).await)? {
                return Ok(manifest.totals);
            }
            let record = self.read_record(id).await?;
            let base = match (record.base, base_snapshot) {
                (Some((base, expected)), Some((identity, snapshot))) if identity == expected => {
                    Some((snapshot, self.read_table(base).await?))
                }
                _ => None,
            };
            let pack_permits = Arc::new(Semaphore::new(JOB_PACK_COUNT));
            let (repository, submission_lock) = (self.clone(), Mutex::default());
            let upload = Upload {
                repository,
                client,
                record,
                base,
                progress,
                pack_permits,
                submission_lock,
            };
            Arc::new(upload).run().await
        };
        match upload.await {
            // Another call has finished, so the base is no longer pinned.
            Err(error) if error.is_damage() => match self.get_backup(id).await {
                Ok(summary) => Ok(summary.totals),
                Err(BackupError::IncompleteBackup(_)) => Err(error),
                Err(other) => Err(other),
            },
            result => result,
        }
    }

    async fn require_undeleted(&self, id: BackupId) -> Result<()> {
        self.is_undeleted(id).await?.then_some(()).ok_or(BackupError::AbsentBackup(id))
    }
}

impl<C: VolumeClient> Upload<C> {
    async fn run(self: Arc<Self>) -> Result<TransferTotals> {
        let Self { repository, record: BackupRecord { id, source, .. }, progress, .. } = &*self;
        let checkpoint_key = CatalogKind::Checkpoint.get_key(*id);
        let checkpoint = allow_damage(repository.read_postcard(&checkpoint_key).await)?;
        let mut checkpoint: Checkpoint = checkpoint.unwrap_or_default();
        let completed_bytes = checkpoint.table.len() as u64 * repository.layout.get_region_bytes();
        progress.completed_bytes.store(completed_bytes.min(source.size_bytes), Relaxed);
        progress.read_bytes.store(checkpoint.totals.read_bytes, Relaxed);
        progress.uploaded_bytes.store(checkpoint.totals.uploaded_bytes, Relaxed);

        let regions = checkpoint.table.len()..repository.layout.count_regions(source.size_bytes);
        let start_region = |region| spawn_subtask(self.clone().upload_region(region));
        let mut results = stream::iter(regions).map(start_region).buffered(CONCURRENT_REGION_COUNT);
        let mut checkpointed_at = Instant::now();
        while let Some((index, totals)) = results.try_next().await? {
            checkpoint.table.push(index);
            checkpoint.totals.read_bytes += totals.read_bytes;
            checkpoint.totals.uploaded_bytes += totals.uploaded_bytes;
            if checkpointed_at.elapsed() >= CHECKPOINT_INTERVAL {
                repository.require_undeleted(*id).await?;
                repository.write_postcard(&checkpoint_key, &checkpoint).await?;
                checkpointed_at = Instant::now();
            }
        }
        self.commit_backup(checkpoint).await
    }

    async fn commit_backup(
        &self,
        Checkpoint { table, totals }: Checkpoint,
    ) -> Result<TransferTotals> {
        let Self { repository, record: BackupRecord { id, source, .. }, .. } = self;
        // Another worker's table may use other objects. Once that has a manifest, only those are kept.
        let payload = postcard::to_stdvec(&table).expect("every length is known");
        if !repository.create_object(&CatalogKind::Table.get_key(*id), payload).await? {
            // S3 also reports a concurrent write, which may yet fail, as a conflict.
            repository.read_table(*id).await?;
        }
        repository.require_undeleted(*id).await?;
        repository.write_json(&self.get_chain().get_snapshot_key(source.identity), id).await?;
        let manifest = Manifest { record: self.record.clone(), totals };
        repository.write_json(&CatalogKind::Manifest.get_key(*id), &manifest).await?;
        // If the backup was deleted and retired meanwhile, the manifest has brought it back without its objects.
        if !repository.is_undeleted(*id).await? {
            repository.delete_backup(*id).await?;
            return Err(BackupError::AbsentBackup(*id));
        }
        repository.delete_object(&CatalogKind::Checkpoint.get_key(*id)).await?;
        Ok(totals)
    }

    /// Returns the region's entry in the table.
    async fn upload_region(
        self: Arc<Self>,
        region: usize,
    ) -> Result<(Option<DataName>, TransferTotals)> {
        let (repository, layout) = (&self.repository, self.repository.layout);
        let range = layout.get_region_range(region, self.record.source.size_bytes);
        let (base_index, changes) = self.list_region_changes(region).await?;
        if changes.is_empty() {
            self.progress.completed_bytes.fetch_add(range.end - range.start, Relaxed);
            return Ok((base_index, TransferTotals::default()));
        }
        let mut index = match base_index {
            Some(name) => repository.read_index(self.get_chain(), region, name).await?,
            None => RegionIndex::new_empty(layout.region_block_count),
        };
        let blocks = plan_blocks(&mut index, range.start, changes);
        let read_bytes = blocks.len() as u64 * BLOCK_BYTES;
        self.progress.completed_bytes.fetch_add(range.end - range.start - read_bytes, Relaxed);
        let mut uploaded_bytes = self.upload_packs(region, &blocks, &mut index).await?;
        let mut name = None;
        if let Some(stored) = index.to_stored() {
            let key = self.get_chain().get_data_key(
                region,
                *name.insert(self.generate_name()),
                DataKind::Index,
            );
            let index_bytes = repository.write_postcard(&key, &stored).await?;
            self.progress.uploaded_bytes.fetch_add(index_bytes, Relaxed);
            uploaded_bytes += index_bytes;
        }
        Ok((name, TransferTotals { read_bytes, uploaded_bytes }))
    }

    /// Returns the index that the changes apply to.
    async fn list_region_changes(
        &self,
        region: usize,
    ) -> Result<(Option<DataName>, Vec<ChangedRange>)> {
        let range = self.repository.layout.get_region_range(region, self.record.source.size_bytes);
        if let Some((snapshot, table)) = &self.base
            && let Some(changes) = list_changes(&*self.client, *snapshot, range.clone()).await?
        {
            return Ok((table.get(region).copied().flatten(), changes));
        }
        Ok((None, list_allocated(&*self.client, range).await?))
    }

    /// Adds the packs to `index`, and returns their total length.
    async fn upload_packs(
        self: &Arc<Self>,
        region: usize,
        blocks: &[u32],
        index: &mut RegionIndex,
    ) -> Result<u64> {
        let (mut tasks, mut packs) = (FuturesUnordered::new(), Vec::new());
        let submission_guard = self.submission_lock.lock().await;
        for chunk in blocks.chunks(self.repository.layout.pack_block_count as usize) {
            let permit = self.pack_permits.clone().acquire_owned().await;
            let upload = self.clone().upload_pack(region, chunk.to_vec());
            tasks.push(spawn_subtask(upload.inspect(|_| drop(permit))));
            while let Some(Some(result)) = tasks.next().now_or_never() {
                packs.push(result?);
            }
        }
        drop(submission_guard);
        packs.extend(tasks.try_collect::<Vec<_>>().await?);
        packs.iter().for_each(|(name, blocks, _)| index.add_pack(*name, blocks));
        Ok(packs.iter().map(|(_, _, object_bytes)| object_bytes).sum())
    }

    /// Returns the pack's name, blocks and length. It omits blocks of zeros, and writes no empty pack.
    async fn upload_pack(
        self: Arc<Self>,
        region: usize,
        blocks: Vec<u32>,
    ) -> Result<(DataName, Vec<u32>, u64)> {
        let region_offset = region as u64 * self.repository.layout.get_region_bytes();
        let mut builder = PackBuilder::with_capacity(&self.repository.buffers, blocks.len());
        let mut runs = pin!(read_blocks(&*self.client, region_offset, &blocks));
        while let Some((first_block, buffers)) = runs.try_next().await? {
            let contents = buffers.iter().flat_map(|buffer| buffer.chunks(BLOCK_SIZE));
            for (block, data) in
                (first_block..).zip(contents).filter(|(_, data)| *data != [0; BLOCK_SIZE])
            {
                builder.add_block(block, data);
            }
        }
        let read_bytes = blocks.len() as u64 * BLOCK_BYTES;
        self.progress.read_bytes.fetch_add(read_bytes, Relaxed);
        let ((payload, stored_blocks), name) = (builder.finish_payload(), self.generate_name());
        let mut object_bytes = 0;
        if !stored_blocks.is_empty() {
            let key = self.get_chain().get_data_key(region, name, DataKind::Pack);
            object_bytes = self.repository.write_object(&key, payload).await?;
        }
        self.progress.uploaded_bytes.fetch_add(object_bytes, Relaxed);
        self.progress.completed_bytes.fetch_add(read_bytes, Relaxed);
        Ok((name, stored_blocks, object_bytes))
    }

    fn get_chain(&self) -> ChainId {
        ChainId::for_backup(self.record.id)
    }

    fn generate_name(&self) -> DataName {
        DataName::new(self.record.id, self.repository.generate_number())
    }
}

/// Returns the ascending blocks to read, and removes them and the trimmed ones from `index`.
fn plan_blocks(
    index: &mut RegionIndex,
    region_offset: u64,
    changes: Vec<ChangedRange>,
) -> Vec<u32> {
    let to_block = |offset| ((offset - region_offset) / BLOCK_BYTES) as u32;
    let mut blocks = Vec::new();
    for change in changes {
        let changed = to_block(change.offset)..to_block(change.get_end());
        index.clear_blocks(changed.clone());
        blocks.extend(changed.filter(|_| !change.is_zero));
    }
    let copied = index.select_copied_blocks(blocks.len());
    index.clear_blocks(copied.iter().copied());
    blocks.extend(copied);
    blocks.sort_unstable();
    blocks
}

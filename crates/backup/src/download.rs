//! Reads a backup, to restore or to verify it. Neither needs another backup's catalog objects.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use pipevol_protocol::{BackupId, MAX_TRANSFER_BLOCKS};
use tokio::time::Instant;

use crate::catalog::RegionTable;
use crate::keys::{CatalogKind, ChainId, DataKind};
use crate::runtime::spawn_subtask;
use crate::volume::{flush_volume, split_into_runs, write_ranges};
use crate::{
    BLOCK_BYTES, BackupError, CONCURRENT_PACK_COUNT, JOB_PACK_COUNT, Repository, Result,
    VolumeClient,
};

const FLUSH_INTERVAL: Duration = Duration::from_secs(2);
const PREFETCHED_INDEX_COUNT: usize = 4;
const MAX_REPORTED_ERROR_COUNT: usize = 20;

/// Any thread may read it while the restore runs.
#[derive(Debug, Default)]
pub struct RestoreProgress {
    /// The volume is complete and flushed below this offset. A restore starts here.
    pub durable_offset: AtomicU64,
    pub written_bytes: AtomicU64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerificationReport {
    /// The volume's data that was read intact.
    pub verified_bytes: u64,
    pub damaged_object_count: u64,
    /// For the first few damaged objects.
    pub errors: Vec<BackupError>,
}

/// The blocks that a backup takes from one pack.
struct PackRead {
    key: Path,
    region_offset: u64,
    blocks: Vec<u32>,
}

impl Repository {
    /// Writes the backup to a volume of at least its size, and flushes it. The volume must be empty, apart from the
    /// writes of earlier calls for the same backup.
    pub async fn restore_backup<C: VolumeClient>(
        &self,
        id: BackupId,
        client: Arc<C>,
        progress: Arc<RestoreProgress>,
    ) -> Result<()> {
        let restore = async {
            let (size_bytes, table) = self.open_backup(id).await?;
            let first_region =
                progress.durable_offset.load(Relaxed) / self.layout.get_region_bytes();
            let restore_pack = |read: PackRead| {
                let (repository, client, progress) =
                    (self.clone(), client.clone(), progress.clone());
                spawn_subtask(async move {
                    write_ranges(
                        &*client,
                        repository.read_ranges(&read, client.get_transfer_block_count()).await?,
                    )
                    .await?;
                    progress.written_bytes.fetch_add(read.count_bytes(), Relaxed);
                    Result::Ok(read.region_offset)
                })
            };
            let reads = self.list_pack_reads(id, table, first_region as usize);
            let mut offsets = pin!(reads.map_ok(restore_pack).try_buffered(JOB_PACK_COUNT));
            let mut flushed_at = Instant::now();
            // Packs complete in order, so the regions before that of a pack are written.
            while let Some(offset) = offsets.try_next().await? {
                if offset > progress.durable_offset.load(Relaxed)
                    && flushed_at.elapsed() >= FLUSH_INTERVAL
                {
                    flush_volume(&*client, offset).await?;
                    progress.durable_offset.store(offset, Relaxed);
                    flushed_at = Instant::now();
                }
            }
            flush_volume(&*client, size_bytes).await?;
            progress.durable_offset.store(size_bytes, Relaxed);
            Ok(())
        };
        match restore.await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.explain_error(id, error).await),
        }
    }

    /// Reads every object that a restore would, and continues after damage.
    pub async fn verify_backup(&self, id: BackupId) -> Result<VerificationReport> {
        let mut report = VerificationReport::default();
        match self.open_backup(id).await {
            Ok((_, table)) => {
                report.add_result(self.read_record(id).await.map(|_| 0))?;
                let verify_pack = |read: Result<PackRead>| {
                    let repository = self.clone();
                    spawn_subtask(async move {
                        let read = read?;
                        repository
                            .read_ranges(&read, MAX_TRANSFER_BLOCKS)
                            .await
                            .map(|_| read.count_bytes())
                    })
                };
                let reads = self.list_pack_reads(id, table, 0);
                let mut results = pin!(reads.map(verify_pack).buffered(CONCURRENT_PACK_COUNT));
                while let Some(result) = results.next().await {
                    report.add_result(result)?;
                }
            }
            Err(error) => report.add_result(Err(error))?,
        }
        if let Some(first) = report.errors.first().cloned()
            && let error = self.explain_error(id, first).await
            && !error.is_damage()
        {
            return Err(error);
        }
        Ok(report)
    }

    /// Returns the size of the volume, and the table.
    async fn open_backup(&self, id: BackupId) -> Result<(u64, RegionTable)> {
        let record = self.get_backup(id).await?.record.expect("a complete backup has a record");
        let (size_bytes, table) = (record.source.size_bytes, self.read_table(id).await?);
        if table.len() != self.layout.count_regions(size_bytes) {
            let reason = format!("it has {} regions for {size_bytes} bytes", table.len());
            return Err(BackupError::for_damage(CatalogKind::Table.get_key(id), reason));
        }
        Ok((size_bytes, table))
    }

    /// Yields one error for each region whose index is unreadable.
    fn list_pack_reads(
        &self,
        id: BackupId,
        table: RegionTable,
        first_region: usize,
    ) -> impl Stream<Item = Result<PackRead>> + use<> {
        let (repository, chain) = (self.clone(), ChainId::for_backup(id));
        let regions = table.into_iter().enumerate().skip(first_region);
        let indexes = regions.filter_map(|(region, name)| Some((region, name?)));
        let load_region = move |(region, name)| {
            let repository = repository.clone();
            spawn_subtask(async move {
                let region_offset = region as u64 * repository.layout.get_region_bytes();
                let packs = repository.read_index(chain, region, name).await?.list_used_packs();
                let reads = packs.into_iter().map(move |(pack, blocks)| {
                    let key = chain.get_data_key(region, pack.name, DataKind::Pack);
                    Ok(PackRead { key, region_offset, blocks })
                });
                Result::Ok(stream::iter(reads))
            })
        };
        stream::iter(indexes).map(load_region).buffered(PREFETCHED_INDEX_COUNT).try_flatten()
    }

    /// Returns the offset in the volume and the data of each run.
    async fn read_ranges(
        &self,
        read: &PackRead,
        transfer_block_count: u64,
    ) -> Result<Vec<(u64, Bytes)>> {
        let pack = self.read_pack(&read.key).await?;
        let get_range = |(block, count)| {
            let offset = read.region_offset + u64::from(block) * BLOCK_BYTES;
            let data = pack.get_data(block, count).ok_or_else(|| {
                BackupError::for_damage(
                    &read.key,
                    format!("it lacks blocks from offset {offset} on"),
                )
            })?;
            Ok((offset, data))
        };
        split_into_runs(&read.blocks, transfer_block_count).into_iter().map(get_range).collect()
    }
}

impl PackRead {
    fn count_bytes(&self) -> u64 {
        self.blocks.len() as u64 * BLOCK_BYTES
    }
}

impl VerificationReport {
    /// Fails if the error of `result` says nothing about an object.
    fn add_result(&mut self, result: Result<u64>) -> Result<()> {
        match result {
            Ok(verified_bytes) => self.verified_bytes += verified_bytes,
            Err(error) if error.is_damage() => {
                self.damaged_object_count += 1;
                self.errors.extend((self.errors.len() < MAX_REPORTED_ERROR_COUNT).then_some(error));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

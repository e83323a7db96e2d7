//! Releases the space of deleted backups, without a lock.
//!
//! A backup uses its own objects, and part of what its base uses. An object whose creator is retired is
//! therefore used, now and later, only as far as a *root* uses it: a complete backup whose base is not listed.
//! What is unused stays unused, so collections may overlap, pause and stop anywhere.
//!
//! A listing is not atomic, and could miss both a retired backup and its new successor. Each retirement
//! therefore changes the chain's version first, and a region is judged only if the version is unchanged
//! from before the listing of the catalog until after that of the region.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use pipevol_protocol::BackupId;

use crate::catalog::{Catalog, Manifest};
use crate::error::{allow_damage, allow_missing};
use crate::keys::{CatalogKind, ChainId, DataKind, DataName};
use crate::pack::PackBuilder;
use crate::runtime::spawn_subtask;
use crate::{BackupError, CONCURRENT_PACK_COUNT, CONCURRENT_REQUEST_COUNT, Repository, Result};

/// These bound the memory: the roots' tables are read once for each batch of regions, and their indexes
/// once for each batch of a region's packs.
const REGION_BATCH_COUNT: usize = 256;
const PACK_BATCH_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CollectionReport {
    pub released_bytes: u64,
    pub deleted_object_count: u64,
    pub repacked_object_count: u64,
}

/// The backups of one chain, as of one listing.
struct ChainView {
    chain: ChainId,
    version: Option<u64>,
    catalog: Catalog,
    roots: Vec<BackupId>,
    /// For each unlisted creator so far, whether it has started since the listing.
    is_new: BTreeMap<BackupId, bool>,
}

/// The objects in one region whose creator is retired, with their lengths.
type Candidates = BTreeMap<(DataKind, DataName), u64>;

enum PackUsage {
    /// Ascending. They are less than half of what the pack was written with.
    Sparse(Vec<u32>),
    Dense,
}

impl Repository {
    /// Collects the backups of the same volume as `id`. It deletes the objects that none of them uses, and
    /// rewrites each pack of which they use less than half. A region with damage is left as it is, and the first
    /// such error is returned at the end.
    pub async fn collect_garbage(&self, id: BackupId) -> Result<CollectionReport> {
        let (chain, mut report) = (ChainId::for_backup(id), CollectionReport::default());
        let mut view = self.load_view(chain).await?;
        let directories = self.list_directories(&chain.get_data_prefix()).await?;
        let parse_region = |path: &Path| path.filename()?.parse().ok();
        let mut regions: BTreeSet<usize> = directories.iter().filter_map(parse_region).collect();
        let mut first_damage = None;
        while !regions.is_empty() {
            let batch = Vec::from_iter(regions.iter().copied().take(REGION_BATCH_COUNT));
            let indexes = self.list_root_indexes(&view, &batch).await;
            for (position, region) in batch.into_iter().enumerate() {
                let result = match &indexes {
                    Ok(indexes) => {
                        self.collect_region(&mut view, region, &indexes[position], &mut report)
                            .await
                    }
                    Err(error) => Err(error.clone()),
                };
                let is_view_current = match result {
                    Ok(is_view_current) => is_view_current,
                    // Another collection removes the objects of a root once that is retired.
                    Err(error) if error.is_damage() && self.is_outdated(&view).await? => false,
                    Err(error) if error.is_damage() && indexes.is_ok() => {
                        first_damage.get_or_insert(error);
                        true
                    }
                    Err(error) => return Err(error),
                };
                if !is_view_current {
                    view = self.load_view(chain).await?;
                    break;
                }
                regions.remove(&region);
            }
        }
        first_damage.map_or(Ok(report), Err)
    }

    async fn load_view(&self, chain: ChainId) -> Result<ChainView> {
        self.retire_deleted_backups(chain).await?;
        let version = self.read_version(chain).await?;
        let catalog = self.list_catalog(&chain.get_catalog_prefix()).await?;
        let is_complete = |id| catalog.get(&id).is_some_and(|entry| entry.has_manifest);
        // A manifest without a record may be from a paused worker, with another table than its successors used.
        let is_base = |id| is_complete(id) && catalog[&id].has_record;
        let select_root = |id| async move {
            let manifest = allow_damage(self.read_manifest(id).await)?;
            let base = manifest.and_then(|Manifest { record, .. }| record.base);
            Result::Ok((!base.is_some_and(|(base, _)| is_base(base))).then_some(id))
        };
        let complete = Vec::from_iter(catalog.keys().copied().filter(|id| is_complete(*id)));
        let roots = stream::iter(complete).map(select_root).buffered(CONCURRENT_REQUEST_COUNT);
        let roots = roots.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(ChainView { chain, version, catalog, roots, is_new: BTreeMap::new() })
    }

    async fn read_version(&self, chain: ChainId) -> Result<Option<u64>> {
        allow_missing(self.read_json(&chain.get_version_key()).await)
    }

    async fn is_outdated(&self, view: &ChainView) -> Result<bool> {
        Ok(self.list_catalog(&view.chain.get_catalog_prefix()).await? != view.catalog)
    }

    /// For each of `regions`, the indexes that the roots use.
    async fn list_root_indexes(
        &self,
        view: &ChainView,
        regions: &[usize],
    ) -> Result<Vec<BTreeSet<DataName>>> {
        let mut indexes = vec![BTreeSet::new(); regions.len()];
        let load_table = |id| async move {
            let (table, key) = (self.read_table(id).await?, CatalogKind::Record.get_key(id));
            // A paused worker can create another table once the backup is retired.
            match view.catalog[&id].has_record && !self.has_object(&key).await? {
                true => Err(BackupError::MissingObject(key.to_string())),
                false => Ok(table),
            }
        };
        let tables = stream::iter(view.roots.clone()).map(load_table);
        let mut tables = tables.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(table) = tables.try_next().await? {
            for (names, region) in indexes.iter_mut().zip(regions) {
                names.extend(table.get(*region).copied().flatten());
            }
        }
        Ok(indexes)
    }

    /// Returns false, and changes nothing, if a backup was retired since `view` was loaded.
    async fn collect_region(
        &self,
        view: &mut ChainView,
        region: usize,
        root_indexes: &BTreeSet<DataName>,
        report: &mut CollectionReport,
    ) -> Result<bool> {
        let (chain, mut candidates) = (view.chain, self.list_candidates(view, region).await?);
        candidates
            .retain(|(kind, name), _| *kind == DataKind::Pack || !root_indexes.contains(name));
        if candidates.is_empty() {
            return Ok(true);
        }
        if self.read_version(chain).await? != view.version {
            return Ok(false);
        }
        for batch in Vec::from_iter(candidates).chunks(PACK_BATCH_COUNT) {
            let names = batch.iter().map(|((_, name), _)| *name).collect();
            let mut usage = self.measure_usage(chain, region, root_indexes, &names).await?;
            let start_step = |((kind, name), object_bytes)| {
                let (repository, key) = (self.clone(), chain.get_data_key(region, name, kind));
                let usage = usage.remove(&name);
                spawn_subtask(
                    async move { repository.collect_object(key, object_bytes, usage).await },
                )
            };
            let mut steps = stream::iter(batch.to_vec())
                .map(start_step)
                .buffer_unordered(CONCURRENT_PACK_COUNT);
            while let Some(step) = steps.try_next().await? {
                report.released_bytes += step.released_bytes;
                report.deleted_object_count += step.deleted_object_count;
                report.repacked_object_count += step.repacked_object_count;
            }
        }
        Ok(true)
    }

    async fn list_candidates(&self, view: &mut ChainView, region: usize) -> Result<Candidates> {
        let (chain, mut candidates) = (view.chain, Candidates::new());
        let add_object = |key: &Path, object_bytes| {
            if let Some((name, kind)) = DataName::parse_key(key)
                && !view
                    .catalog
                    .get(&name.get_creator(chain))
                    .is_some_and(|entry| entry.is_present())
            {
                candidates.insert((kind, name), object_bytes);
            }
        };
        self.visit_objects(&chain.get_region_prefix(region), add_object).await?;
        let mut creators =
            BTreeSet::from_iter(candidates.keys().map(|(_, name)| name.get_creator(chain)));
        creators.retain(|id| !view.is_new.contains_key(id));
        let check_creator = |id| async move {
            Result::Ok((id, self.has_object(&CatalogKind::Record.get_key(id)).await?))
        };
        let checks =
            stream::iter(creators).map(check_creator).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        view.is_new.extend(checks.try_collect::<Vec<_>>().await?);
        candidates.retain(|(_, name), _| !view.is_new[&name.get_creator(chain)]);
        Ok(candidates)
    }

    /// What `indexes` use of the packs in `names`. An unused pack has no entry.
    async fn measure_usage(
        &self,
        chain: ChainId,
        region: usize,
        indexes: &BTreeSet<DataName>,
        names: &BTreeSet<DataName>,
    ) -> Result<BTreeMap<DataName, PackUsage>> {
        let mut usage = BTreeMap::new();
        let load_index = |name| {
            let repository = self.clone();
            spawn_subtask(async move {
                Result::Ok(repository.read_index(chain, region, name).await?.list_used_packs())
            })
        };
        let mut lists =
            stream::iter(indexes.clone()).map(load_index).buffer_unordered(CONCURRENT_PACK_COUNT);
        while let Some(packs) = lists.try_next().await? {
            for (pack, blocks) in packs.into_iter().filter(|(pack, _)| names.contains(&pack.name)) {
                let entry = usage.entry(pack.name).or_insert(PackUsage::Sparse(Vec::new()));
                if let PackUsage::Sparse(used) = entry {
                    used.extend(blocks);
                    used.sort();
                    used.dedup();
                    if 2 * used.len() >= pack.block_count as usize {
                        *entry = PackUsage::Dense;
                    }
                }
            }
        }
        Ok(usage)
    }

    async fn collect_object(
        &self,
        key: Path,
        object_bytes: u64,
        usage: Option<PackUsage>,
    ) -> Result<CollectionReport> {
        let mut report = CollectionReport::default();
        match usage {
            None => {
                self.delete_object(&key).await?;
                (report.released_bytes, report.deleted_object_count) = (object_bytes, 1);
            }
            Some(PackUsage::Sparse(used))
                if 2 * used.len() < self.count_pack_blocks(&key).await? =>
            {
                let new_bytes = self.repack_object(&key, &used).await?;
                (report.released_bytes, report.repacked_object_count) =
                    (object_bytes.saturating_sub(new_bytes), 1);
            }
            Some(_) => {}
        }
        Ok(report)
    }

    /// Returns the new length. A later collection may already have dropped some of `used`.
    async fn repack_object(&self, key: &Path, used: &[u32]) -> Result<u64> {
        let (pack, mut builder) =
            (self.read_pack(key).await?, PackBuilder::with_capacity(&self.buffers, used.len()));
        for (block, data) in
            used.iter().filter_map(|block| Some((*block, pack.get_data(*block, 1)?)))
        {
            builder.add_block(block, &data);
        }
        drop(pack);
        self.write_object(key, builder.finish_payload().0).await
    }
}

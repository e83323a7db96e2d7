//! Creates a clone: a checkpoint, hard links to its files, and a manifest with another catalog.
//! The clone's superblock is completed last. Both stores treat a file with several links as
//! read-only, so they need no other record of each other.

use std::cell::RefCell;
use std::rc::Rc;

use pipevol_protocol::{
    Checksum, Fence, Lineage, ShardKey, ShardState, SnapshotId, StoreError, StoreReply, VolumeId,
};

use crate::Result;
use crate::checkpoint::run_checkpoint;
use crate::context::{Context, Job};
use crate::directory::{AbsentFile, Directory};
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::index::{BLOCK_LIMIT, Index};
use crate::log::record::{LogPosition, get_log_files};
use crate::log::reserve::allocate_log;
use crate::log::sync::sync_all_batches;
use crate::manifest::{Manifest, StoreMetadata, get_manifest_files, write_manifest};
use crate::slot::build_file_id;
use crate::superblock::{SUPERBLOCK_FILES, StoreStatus, Superblock, clear_directory};

/// Returns `None` if `snapshot` does not exist. The clone keeps the source's epoch, because a
/// snapshot has one content within an epoch, and a salvage can give it another in the next.
pub fn derive_clone_state(source: &ShardState, snapshot: SnapshotId) -> Option<ShardState> {
    let catalog = source.catalog.derive_clone(snapshot)?;
    Some(ShardState { position: source.position, catalog, ..ShardState::default() })
}

/// See [`pipevol_protocol::StoreRequest::CloneHead`].
pub fn derive_head_clone_state(source: &ShardState, seed_lineage: Option<Lineage>) -> ShardState {
    let catalog = source.catalog.derive_head_clone();
    match seed_lineage {
        Some(lineage) => ShardState { catalog, lineage, ..ShardState::default() },
        None => ShardState { position: source.position, catalog, ..ShardState::default() },
    }
}

/// The source's snapshots must not change until this returns. Later writes are harmless: they go to
/// a generation that the clone does not descend from.
pub fn start_clone(
    context: &Rc<Context>,
    volume: VolumeId,
    state: Option<ShardState>,
) -> impl Future<Output = Result<StoreReply>> + use<> {
    context.maintenance.borrow_mut().clone_count += 1;
    let context = context.clone();
    async move { create_clone(&context, volume, state).await.map(|()| StoreReply::Done) }
}

async fn create_clone(
    context: &Context,
    volume: VolumeId,
    state: Option<ShardState>,
) -> Result<()> {
    context.scheduler.wait_until(|| !context.is_running(Job::Maintenance)).await;
    context.set_running(Job::Maintenance, true);
    let (key, durable_names) = (ShardKey { volume, ..context.key }, &RefCell::default());
    let directory =
        Directory { scheduler: &context.scheduler, volume, durable_names, has_bulk_reads: false };
    let files = directory.list_files().await?;
    // An earlier attempt may have ended before or in the sync of the superblock.
    let drop_caches = SUPERBLOCK_FILES.map(|file| DiskOperation::DropCache { file });
    directory.execute_all("drop cache", drop_caches, AbsentFile::Ignore).await?;
    match Superblock::read_from(directory, key, &files).await {
        Ok(None) => {
            let cause = "the snapshot to clone does not exist";
            let state = state.ok_or_else(|| StoreError::InvalidRequest(cause.to_owned()))?;
            clear_directory(directory, key, &files).await?;
            let superblock = populate_directory(context, directory, state).await?;
            superblock.write_durably(directory, key).await?;
        }
        Err(error @ StoreError::Io(_)) => return Err(error),
        Ok(Some(superblock)) => superblock.write_durably(directory, key).await?,
        // The clone exists. Any damage to it is not the source's.
        Err(_) => {}
    }
    context.maintenance.borrow_mut().clone_count -= 1;
    context.set_running(Job::Maintenance, false);
    Ok(())
}

async fn populate_directory(
    context: &Context,
    directory: Directory<'_>,
    state: ShardState,
) -> Result<Superblock> {
    if context.contents.borrow().frozen.is_some() {
        run_checkpoint(context).await?;
    }
    if !context.contents.borrow().active.borrow().is_empty()
        || context.damage.borrow().needs_checkpoint()
    {
        run_checkpoint(context).await?;
    }
    let source = context.contents.borrow().index.clone();
    let mut damage = (*context.contents.borrow().damage).clone();
    damage.normalize_range(&(0..BLOCK_LIMIT), &state.catalog);
    damage.retained.iter_mut().for_each(|runs| runs.log_number = 0);
    let files = mark_files_shared(context);
    // Neither the writeback nor a recovery may write to a file once it is linked.
    sync_all_batches(context).await;
    let links =
        files.into_iter().map(|file| DiskOperation::Link { file, source: context.key.volume });
    directory.execute_all("link file", links, AbsentFile::Ignore).await?;

    // The clone's first sweep drops the versions that it does not see.
    let hides_versions = !context.contents.borrow().metadata.state.catalog.snapshots.is_empty();
    let mut partitions = source.partitions.clone();
    for partition in &mut partitions {
        partition.needs_sweep |= hides_versions && !partition.runs.is_empty();
    }
    let (segments, used_pages) = (source.segments.clone(), source.used_pages.clone());
    // Every epoch of the clone must rank above the position that it starts from.
    let metadata = StoreMetadata {
        record_copy: Default::default(),
        fence: Fence { epoch: state.position.epoch, ..Fence::default() },
        state,
    };
    let index =
        Index { partitions, segments, used_pages, has_retained_space: source.has_retained_space };
    let manifest = write_manifest(directory, 0, &Manifest { metadata, damage, index }).await?;
    allocate_log(directory, LogPosition::at_start(0), context.tuning.log_reserve_bytes).await?;
    // The manifest's name is new, so this syncs the directory, with the links.
    directory.sync_files([get_manifest_files(0), get_log_files(0)].as_flattened()).await?;
    Ok(Superblock {
        status: StoreStatus::Complete,
        manifest: Some(manifest),
        log_checksum: Checksum::compute(&directory.volume.0.to_le_bytes()),
        ..Superblock::default()
    })
}

/// Stops all writes to the files of the committed index, and returns them.
fn mark_files_shared(context: &Context) -> Vec<FileId> {
    context.read_sessions.take();
    let mut files = Vec::new();
    let slots = &mut *context.slots.borrow_mut();
    for number in 0..slots.segments.len() {
        if slots.segments[number].committed.used_count > 0 {
            slots.set_shared(number, true);
            files.push(build_file_id(FileKind::Segment, number));
        }
    }
    slots.close_unwritable_segments();
    for (number, file) in context.pages.borrow_mut().files.iter_mut().enumerate() {
        if file.used.get_end() > 0 {
            file.is_shared = true;
            files.push(build_file_id(FileKind::Index, number));
        }
    }
    files
}

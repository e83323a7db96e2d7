//! Opens a store. It reads the superblock, the manifest, the log, its entries in the journal and the
//! staging ring, and the unsynced data, and no index page.

use std::collections::BTreeMap;

use pipevol_protocol::{Checksum, StoreError};

use crate::checkpoint::free_unused_space;
use crate::consistency::check_superblock;
use crate::contents::StoreContents;
use crate::context::Context;
use crate::damage::increment_damage_count;
use crate::disk::{FileInfo, FileKind};
use crate::journal::request::Incarnation;
use crate::log::record::LogOperation;
use crate::log::replay::{Replay, ReplayOutcome};
use crate::log::reserve::find_unreserved_copy;
use crate::log::sync::sync_all_batches;
use crate::maintenance::request_checkpoint;
use crate::manifest::read_manifest;
use crate::slot::{SLOT_BYTES, build_file_id};
use crate::space::release::observe_files;
use crate::space::reserve::restore_slot_reserve;
use crate::superblock::{SUPERBLOCK_FILES, StoreStatus, Superblock, clear_directory};
use crate::{Result, StoreOptions, WitnessId};

/// Returns once the recovered state is durable.
pub async fn open_store(context: &Context, options: StoreOptions) -> Result<()> {
    let (directory, mut outcome) = (context.directory(), ReplayOutcome::default());
    let files = directory.list_files().await?;
    let recovered = async {
        let superblock = Superblock::read_from(directory, context.key, &files).await?;
        if let Some(superblock) = &superblock {
            check_superblock(superblock)?;
            superblock.repair_copies(directory, context.key).await?;
            observe_files(context, &files).await;
            outcome = load_state(context, superblock, &files, &options).await?;
        }
        Ok(superblock)
    };
    let recovered = match recovered.await {
        Err(StoreError::Damaged(_)) if options.discards_damaged => {
            tracing::debug!("store discarded its damaged files");
            forget_state(context);
            None
        }
        result => result?,
    };
    if recovered.is_none() {
        clear_directory(directory, context.key, &files).await?;
    }
    let mut superblock = recovered.unwrap_or_else(|| {
        let log_checksum = Checksum(options.random_seed);
        context.log.borrow_mut().checksum = log_checksum;
        Superblock { log_checksum, ..Superblock::default() }
    });
    restore_slot_reserve(context);
    context.metadata_files.borrow_mut().extend_files(SUPERBLOCK_FILES, 1);
    if outcome.is_rolled_back {
        // The next record would hide the gap from a later recovery.
        let (volume, shard) = (context.key.volume, context.key.shard);
        tracing::warn!(%volume, %shard, "store has lost flushed records of its log or of the journal, and is stale");
        let durable_marker = superblock.durable_marker.min(context.log.borrow().appended.log);
        superblock = Superblock { is_rolled_back: true, durable_marker, ..superblock };
        superblock.write_durably(directory, context.key).await?;
    }
    let unreserved_copy = recovered.and_then(|_| find_unreserved_copy(context, &files));
    context.space_retries.borrow_mut().optional_file = unreserved_copy;
    context.space_retries.borrow_mut().selects_optional_file = recovered.is_some();
    start_incarnation(context, superblock, &options).await?;
    // No record may follow before the first is durable, or two recoveries could fork the chain after it.
    if outcome.has_damaged_block {
        increment_damage_count(context);
        sync_all_batches(context).await;
    }
    context.space_retries.borrow_mut().selects_optional_file = false;
    if outcome.has_single_copy || context.space_retries.borrow().optional_file.is_some() {
        tracing::debug!("store rewrites metadata of which one copy is bad");
        request_checkpoint(context);
    }
    Ok(())
}

/// Syncs the recovered log in the store's files. The superblock that commits this has a new incarnation,
/// which makes the store's entries in the journal and in the staging ring obsolete.
async fn start_incarnation(
    context: &Context,
    recovered: Superblock,
    options: &StoreOptions,
) -> Result<()> {
    let journal = recovered.load_journal_tail(context.directory()).await?.id;
    let seeds = [recovered.incarnation.0, options.random_seed].map(u64::to_le_bytes);
    let random_id = Checksum::compute(seeds.as_flattened()).0;
    let is_witnessed = options.find_witnessed_position(recovered.witness_id).is_some();
    let superblock = Superblock {
        status: StoreStatus::Complete,
        incarnation: Incarnation(random_id),
        witness_id: if is_witnessed { recovered.witness_id } else { WitnessId(random_id) },
        journal: journal.filter(|_| context.tuning.uses_journal),
        ..recovered
    };
    context.superblock.borrow_mut().current = superblock;
    context.execute_operation(&LogOperation::Open);
    if recovered.status == StoreStatus::Damaged {
        increment_damage_count(context);
    }
    sync_all_batches(context).await;
    superblock.load_journal_tail(context.directory()).await?;
    if let Some(ring) = options.staging_ring.clone() {
        let store = (context.key, superblock.incarnation);
        ring.load_entries(store);
        context.log.borrow_mut().staging = Some((ring, store));
    }
    Ok(())
}

async fn load_state(
    context: &Context,
    superblock: &Superblock,
    files: &[FileInfo],
    options: &StoreOptions,
) -> Result<ReplayOutcome> {
    let mut has_both_manifests = true;
    if let Some(reference) = superblock.manifest {
        let manifest;
        (manifest, has_both_manifests) =
            read_manifest(context.directory(), superblock.log_number, reference).await?;
        context.contents.replace(StoreContents::new(manifest, &context.cache));
        free_unused_space(context);
    }
    let ring = options.staging_ring.as_ref();
    let accepts_loss = options.accepts_loss || options.discards_damaged;
    let replay = Replay::apply_synced_records(context, *superblock, ring, accepts_loss).await?;
    let has_short_file = has_short_file(context, files);
    let mut outcome =
        replay.apply_tail(options.find_witnessed_position(superblock.witness_id)).await?;
    outcome.has_damaged_block |= has_short_file;
    outcome.has_single_copy |= !has_both_manifests;
    Ok(outcome)
}

/// Whether a file in the listing `files` ends before a slot or page that the store uses, or is absent.
fn has_short_file(context: &Context, files: &[FileInfo]) -> bool {
    let sizes = BTreeMap::from_iter(files.iter().map(|info| (info.file, info.size_bytes)));
    let is_short = |kind, number, slot_count: u32| {
        sizes.get(&build_file_id(kind, number)).copied().unwrap_or(0)
            < u64::from(slot_count) * SLOT_BYTES
    };
    let (slots, pages) = (context.slots.borrow(), context.pages.borrow());
    (slots.segments.iter().enumerate())
        .any(|(number, segment)| is_short(FileKind::Segment, number, segment.get_busy_end()))
        || (pages.files.iter().enumerate())
            .any(|(number, file)| is_short(FileKind::Index, number, file.used.get_end()))
}

fn forget_state(context: &Context) {
    context.contents.replace(StoreContents::new(Default::default(), &context.cache));
    context.log.take();
    context.slots.take();
    context.pages.take();
    context.maintenance.take();
    context.metadata_files.take();
    free_unused_space(context);
}

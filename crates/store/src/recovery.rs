//! Opens a store. It reads the superblock, the manifest, the log, its journal entries and the
//! unsynced data, and no index page.

use std::collections::BTreeMap;

use pipevol_protocol::{Checksum, StoreError};

use crate::Result;
use crate::checkpoint::free_unused_space;
use crate::consistency::check_superblock;
use crate::contents::StoreContents;
use crate::context::Context;
use crate::damage::increment_damage_count;
use crate::disk::{FileInfo, FileKind};
use crate::journal::request::Incarnation;
use crate::log::record::LogOperation;
use crate::log::replay::Replay;
use crate::log::sync::{request_full_sync, wait_until_durable};
use crate::manifest::read_manifest;
use crate::slot::{SLOT_BYTES, build_file_id};
use crate::space::release::observe_files;
use crate::superblock::{
    SUPERBLOCK_FILE, StoreStatus, Superblock, clear_directory, save_superblock,
};

/// Returns once the recovered state is durable.
pub async fn open_store(context: &Context, discards_damaged: bool, random_seed: u64) -> Result<()> {
    let files = context.directory().list_files().await?;
    let mut has_damage = false;
    let recovered = async {
        let superblock = Superblock::read_from(context.directory(), context.key, &files).await?;
        if let Some(superblock) = &superblock {
            check_superblock(superblock)?;
            observe_files(context, &files).await;
            has_damage = load_state(context, superblock, &files).await?;
        }
        Ok(superblock)
    };
    let recovered = match recovered.await {
        Err(StoreError::Damaged(_)) if discards_damaged => {
            tracing::debug!("store discarded its damaged files");
            forget_state(context);
            None
        }
        result => result?,
    };
    if recovered.is_none() {
        clear_directory(context.directory(), context.key, &files).await?;
        Superblock::default().load_journal_tail(context.directory()).await?;
    }
    let superblock = recovered.unwrap_or_else(|| {
        let log_checksum = Checksum(random_seed);
        context.log.borrow_mut().checksum = log_checksum;
        Superblock { log_checksum, ..Superblock::default() }
    });
    let incarnation = match superblock.incarnation {
        Incarnation(0) => Incarnation(random_seed.max(1)),
        incarnation => incarnation,
    };
    context.superblock.borrow_mut().current =
        Superblock { status: StoreStatus::Complete, incarnation, ..superblock };
    context.metadata_files.borrow_mut().extend_file(SUPERBLOCK_FILE, 1);
    // This allows the journal, which a full disk needs. Otherwise the sync below saves the superblock.
    if !context.writeback.borrow().is_empty() {
        save_superblock(context).await?;
    }
    context.execute_operation(&LogOperation::Open);
    if superblock.status == StoreStatus::Damaged {
        increment_damage_count(context);
    }
    wait_until_durable(context, request_full_sync(context)).await;
    // No record may follow before that one is durable, or two recoveries could fork the chain after it.
    if has_damage {
        increment_damage_count(context);
        wait_until_durable(context, request_full_sync(context)).await;
    }
    Ok(())
}

/// Returns whether data or index pages are known to be damaged.
async fn load_state(
    context: &Context,
    superblock: &Superblock,
    files: &[FileInfo],
) -> Result<bool> {
    if let Some(manifest) = superblock.manifest {
        let manifest = read_manifest(context.directory(), superblock.log_number, manifest).await?;
        context.contents.replace(StoreContents::new(manifest, &context.cache));
        free_unused_space(context);
    }
    let replay = Replay::apply_synced_records(context, *superblock).await?;
    let has_short_file = has_short_file(context, files);
    Ok(replay.apply_tail().await? || has_short_file)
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
    context.writeback.take();
    context.slots.take();
    context.pages.take();
    context.maintenance.take();
    context.metadata_files.take();
    free_unused_space(context);
}

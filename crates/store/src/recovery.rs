//! Opens a store. It reads the superblock, the manifest, the log and the unsynced data, and no
//! index page.

use std::collections::BTreeMap;

use pipevol_protocol::{Checksum, StoreError};

use crate::Result;
use crate::checkpoint::free_unused_space;
use crate::consistency::check_superblock;
use crate::contents::StoreContents;
use crate::context::Context;
use crate::damage::increment_damage_count;
use crate::disk::{FileInfo, FileKind};
use crate::log::record::LogOperation;
use crate::log::replay::replay_log;
use crate::log::sync::sync_all_batches;
use crate::manifest::read_manifest;
use crate::slot::{SLOT_BYTES, build_file_id};
use crate::space::release::observe_files;
use crate::superblock::{SUPERBLOCK_FILE, StoreStatus, Superblock, clear_directory};

/// Returns once the recovered state is durable.
pub async fn open_store(context: &Context, discards_damaged: bool, random_seed: u64) -> Result<()> {
    let files = context.directory().list_files().await?;
    let recovered = async {
        let superblock = Superblock::read_from(context.directory(), context.key, &files).await?;
        if let Some(superblock) = &superblock {
            check_superblock(superblock)?;
            observe_files(context, &files).await;
            load_state(context, superblock).await?;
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
    }
    let superblock = recovered.unwrap_or_else(|| {
        let log_checksum = Checksum(random_seed);
        context.log.borrow_mut().checksum = log_checksum;
        Superblock { log_checksum, ..Superblock::default() }
    });
    context.superblock.borrow_mut().current =
        Superblock { status: StoreStatus::Complete, ..superblock };
    context.metadata_files.borrow_mut().extend_file(SUPERBLOCK_FILE, 1);
    context.execute_operation(&LogOperation::Open);
    if superblock.status == StoreStatus::Damaged || has_short_file(context, &files) {
        increment_damage_count(context);
    }
    // This sync also saves the superblock.
    sync_all_batches(context).await;
    Ok(())
}

async fn load_state(context: &Context, superblock: &Superblock) -> Result<()> {
    if let Some(manifest) = superblock.manifest {
        let manifest = read_manifest(context.directory(), superblock.log_number, manifest).await?;
        context.contents.replace(StoreContents::new(manifest, &context.cache));
        free_unused_space(context);
    }
    replay_log(context, superblock).await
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

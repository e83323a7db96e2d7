//! Decides when to checkpoint and when to return space. One round runs at a time.

use std::rc::Rc;

use crate::Result;
use crate::checkpoint::run_checkpoint;
use crate::context::Context;
use crate::index::memtable::SweepScope;
use crate::log::record::get_log_files;
use crate::manifest::get_manifest_files;
use crate::restoration::restore_retained_runs;
use crate::space::monitor::Pressure;
use crate::space::release::{
    observe_files, release_index_pages, release_segment, remove_empty_segments,
};
use crate::space::reserve::{count_recent_blocks, release_slot_reserve};

/// While a checkpoint is stalled, the active memtable may grow to this multiple of its usual size.
const STALL_FACTOR: u64 = 8;
/// Above the size of an entry, so that a store's recent blocks fit a memtable with a margin.
const BYTES_PER_RECENT_BLOCK: u64 = 64;

/// Maintenance that is waiting for the next round.
#[derive(Default)]
pub struct PendingMaintenance {
    pub needs_space_check: bool,
    /// No request has changed the store for the idle delay.
    pub is_idle: bool,
    pub needs_sweep: bool,
    /// The current sweep lacked the space to move a block.
    pub has_skipped_relocation: bool,
    /// The unfinished clones. No round starts meanwhile.
    pub clone_count: usize,
    release_slot_count: u64,
    /// See [`crate::pacing::Pacer::pace_release`].
    pub is_release_deferred: bool,
    /// Checkpoints run until the superblock's log number reaches this one.
    min_log_number: u64,
}

impl PendingMaintenance {
    pub fn has_release_work(&self) -> bool {
        self.release_slot_count > 0 || (self.needs_space_check && self.is_idle)
    }

    /// That of an idle store releases space, and that of a busy one only counts it.
    fn is_space_check_due(&self) -> bool {
        self.needs_space_check && !(self.is_idle && self.is_release_deferred)
    }

    fn is_release_due(&self) -> bool {
        self.release_slot_count > 0 && !self.is_release_deferred
    }

    /// Cancels the release of spare slots, which the new writes would allocate again.
    pub fn end_idle_period(&mut self) {
        if std::mem::take(&mut self.is_idle) {
            self.release_slot_count = 0;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemtableLevel {
    Normal,
    NeedsCheckpoint,
    /// Changes must wait for the next checkpoint to start.
    Full,
}

pub fn get_memtable_level(context: &Context) -> MemtableLevel {
    let (contents, tuning) = (context.contents.borrow(), &context.tuning);
    let active = contents.active.borrow();
    let frozen_bytes =
        contents.frozen.as_ref().map_or(0, |frozen| frozen.memtable.borrow().get_memory_bytes());
    let active_bytes = active.get_memory_bytes();
    let limit_bytes = context.cache.get_memtable_limit_bytes(active_bytes + frozen_bytes);
    let log_bytes = context.log.borrow().appended.log.offset;
    let exceeds = |entry_limit: u64, limit_bytes: u64, factor: u64| {
        active.get_entry_count() >= factor * entry_limit
            || active_bytes >= limit_bytes
            || active.get_range_count() >= factor as usize * tuning.memtable_range_count
            || log_bytes >= factor * tuning.log_bytes
    };
    let load_bytes = compute_load_bytes(context);
    // A falling load starts a checkpoint, but stops no write.
    active.peak_load_bytes.update(|peak_bytes| peak_bytes.max(load_bytes));
    let full_bytes = limit_bytes.max(active.peak_load_bytes.get());
    if !exceeds(get_entry_limit(context), (limit_bytes / 4 * 3).max(load_bytes / 2), 1) {
        MemtableLevel::Normal
    } else if exceeds(tuning.max_memtable_entries, full_bytes, STALL_FACTOR) {
        MemtableLevel::Full
    } else {
        MemtableLevel::NeedsCheckpoint
    }
}

/// The memory that a memtable may take, whatever the store's share of the budget. A checkpoint waits for the
/// disk, so the memtable must cover as long a stall as the staging ring does. See `journal/large-volumes.md`.
fn compute_load_bytes(context: &Context) -> u64 {
    count_recent_blocks(context).min(context.log.borrow().ring_block_count) * BYTES_PER_RECENT_BLOCK
}

/// Each entry holds a replaced slot back until the checkpoint, so the limit follows the data.
fn get_entry_limit(context: &Context) -> u64 {
    let divisor = if context.get_pressure() == Pressure::Normal { 8 } else { 64 };
    let tuning = &context.tuning;
    (context.contents.borrow().indexed_blocks / divisor)
        .clamp(tuning.min_memtable_entries, tuning.max_memtable_entries)
}

pub fn needs_round(context: &Context) -> bool {
    let maintenance = context.maintenance.borrow();
    maintenance.clone_count == 0
        && (maintenance.is_space_check_due()
            || maintenance.is_release_due()
            || context.damage.borrow().needs_restoration
            || context.defragmenter.borrow().is_due
            || needs_checkpoint(context))
}

/// Asks for a checkpoint that makes the current log obsolete. Returns the number of the next log.
pub fn request_checkpoint(context: &Context) -> u64 {
    let log_number = context.log.borrow().appended.log.number + 1;
    context.maintenance.borrow_mut().min_log_number = log_number;
    log_number
}

/// Returns false, without waiting further, if a write lacks space before the checkpoint has finished.
pub async fn wait_for_checkpoint(context: &Context, log_number: u64) -> bool {
    let is_finished = || context.superblock.borrow().get_synced_log_number() >= log_number;
    context
        .scheduler
        .wait_until(|| is_finished() || context.space_retries.borrow().is_blocked())
        .await;
    is_finished()
}

fn needs_checkpoint(context: &Context) -> bool {
    let maintenance = context.maintenance.borrow();
    maintenance.needs_sweep
        || context.superblock.borrow().get_synced_log_number() < maintenance.min_log_number
        || context.damage.borrow().needs_checkpoint()
        || context.contents.borrow().frozen.is_some()
        || context.contents.borrow().has_unused_retained_space()
        || get_memtable_level(context) >= MemtableLevel::NeedsCheckpoint
}

/// A full store gets no writes, so it has no use for spare space either.
fn is_store_idle(context: &Context) -> bool {
    context.maintenance.borrow().is_idle || context.get_pressure() == Pressure::Full
}

pub async fn run_round(context: &Rc<Context>) -> Result<()> {
    if context.damage.borrow().needs_restoration && context.contents.borrow().frozen.is_none() {
        restore_retained_runs(context).await?;
    }
    let needs_space_check = context.maintenance.borrow().is_space_check_due();
    context.maintenance.borrow_mut().needs_space_check &= !needs_space_check;
    let may_release = context.maintenance.borrow().is_release_due();
    let is_idle = is_store_idle(context);
    if needs_space_check && is_idle {
        release_slot_reserve(context).await?;
        remove_inactive_files(context).await?;
    }
    if needs_checkpoint(context)
        || (needs_space_check && exceeds_checkpoint_threshold(context, is_idle))
    {
        run_checkpoint_with_sweep(context).await?;
    } else if context.defragmenter.borrow().is_due {
        defragment_regions(context).await?;
    }
    if needs_space_check {
        check_space(context, is_idle).await?;
    }
    if may_release {
        release_next_segment(context).await?;
    }
    Ok(())
}

/// A checkpoint costs a few pages for each partition that it touches, however few the entries.
fn exceeds_checkpoint_threshold(context: &Context, is_idle: bool) -> bool {
    let (contents, tuning) = (context.contents.borrow(), &context.tuning);
    let active = contents.active.borrow();
    let log_files = get_log_files(context.log.borrow().appended.log.number);
    let log_file_bytes = context.metadata_files.borrow().get_usage(log_files).size_bytes;
    let (min_trimmed_blocks, min_entries) = match is_idle {
        true => (0, contents.indexed_blocks / 256),
        false => (
            contents.indexed_blocks / 1024,
            get_entry_limit(context) / 8 + contents.indexed_blocks / 64,
        ),
    };
    active.sweep.is_some()
        || active.trimmed_blocks > min_trimmed_blocks
        || active.get_entry_count() > min_entries
        || (is_idle && log_file_bytes > tuning.log_bytes / 256)
}

async fn run_checkpoint_with_sweep(context: &Context) -> Result<()> {
    let was_sweeping = context.maintenance.borrow().needs_sweep;
    run_checkpoint(context).await?;
    let maintenance = &mut *context.maintenance.borrow_mut();
    if was_sweeping && !maintenance.needs_sweep {
        let could_copy = !std::mem::take(&mut maintenance.has_skipped_relocation);
        for segment in &mut context.slots.borrow_mut().segments {
            // No sweep moves a used slot that no entry refers to.
            let was_evacuated = std::mem::take(&mut segment.is_evacuating) && could_copy;
            segment.has_failed_evacuation |= was_evacuated && segment.committed.used_count > 0;
        }
        maintenance.needs_space_check = true;
    }
    Ok(())
}

async fn defragment_regions(context: &Context) -> Result<()> {
    let region_count = context.evaluate_space_policy(|policy| policy.count_rewritable_regions());
    if let Some(region_count @ 1..) = region_count {
        context.defragmenter.borrow_mut().select_regions(region_count);
        run_checkpoint_with_sweep(context).await?;
        context.defragmenter.borrow_mut().finish_regions(&context.tuning);
        remove_empty_segments(context, true).await?;
    } else if region_count.is_some() && release_sparsest_segment(context).await? {
        context.defragmenter.borrow_mut().continue_if_load_is_low(&context.tuning);
    } else {
        context.defragmenter.borrow_mut().cancel_candidates();
    }
    context.maintenance.borrow_mut().needs_space_check |= !context.defragmenter.borrow().is_due;
    Ok(())
}

/// Returns whether that has released any slot.
async fn release_sparsest_segment(context: &Context) -> Result<bool> {
    match context.evaluate_space_policy(|policy| policy.select_release(true)) {
        Some(number) => Ok(release_segment(context, number).await? > 0),
        None => Ok(false),
    }
}

/// Makes the next checkpoints merge every partition. Returns false if a sweep is unfinished.
fn start_sweep(context: &Context) -> bool {
    let (contents, mut maintenance) = (context.contents.borrow(), context.maintenance.borrow_mut());
    let can_start = !maintenance.needs_sweep && contents.frozen.is_none();
    if can_start {
        contents.active.borrow_mut().sweep = Some(SweepScope::All);
        maintenance.needs_sweep = true;
    }
    can_start
}

fn start_evacuation(context: &Context, victims: &[usize]) {
    if !victims.is_empty() && start_sweep(context) {
        tracing::debug!("store evacuates segments");
        let slots = &mut *context.slots.borrow_mut();
        victims.iter().for_each(|number| slots.segments[*number].is_evacuating = true);
        slots.close_unwritable_segments();
    }
}

async fn check_space(context: &Context, is_idle: bool) -> Result<()> {
    // Sizes are estimates and other links may be gone, so ask the host before acting on them.
    let has_work = context.evaluate_space_policy(|policy| {
        policy.count_excess_slots(is_idle) > 0 || !policy.list_shared_victims().is_empty()
    });
    if is_idle || has_work {
        observe_files(context, &context.directory().list_files().await?).await;
    }
    if is_idle {
        remove_inactive_files(context).await?;
    }
    remove_empty_segments(context, is_idle).await?;
    let used_page_count = context.pages.borrow().count_used_pages();
    let spare_page_limit = 2 * used_page_count + u64::from(context.tuning.index_file_pages / 64);
    let has_excess_pages = context.pages.borrow().count_spare_pages(false) > spare_page_limit;
    release_index_pages(context, is_idle || has_excess_pages).await?;

    let victims = context.evaluate_space_policy(|policy| policy.list_shared_victims());
    start_evacuation(context, &victims);
    if context.pages.borrow().count_spare_pages(true) > spare_page_limit && start_sweep(context) {
        context.pages.borrow_mut().mark_shared_files_swept();
    }
    let is_idle = is_idle && is_store_idle(context);
    let excess_count = context.evaluate_space_policy(|policy| policy.count_excess_slots(is_idle));
    context.maintenance.borrow_mut().release_slot_count = excess_count;
    Ok(())
}

/// Releases one segment in each round, so that a long release does not hold back checkpoints.
async fn release_next_segment(context: &Context) -> Result<()> {
    if context.maintenance.borrow().release_slot_count == 0 {
        return Ok(());
    }
    let is_idle = is_store_idle(context);
    match context.evaluate_space_policy(|policy| policy.select_release(is_idle)) {
        Some(number) => {
            let released_count = release_segment(context, number).await?.into();
            let slot_count = &mut context.maintenance.borrow_mut().release_slot_count;
            *slot_count = slot_count.saturating_sub(released_count);
        }
        None => {
            context.maintenance.borrow_mut().release_slot_count = 0;
            context.slots.borrow_mut().deleted_count = 0;
        }
    }
    Ok(())
}

/// Removes the log and the manifest that the next checkpoint would overwrite.
async fn remove_inactive_files(context: &Context) -> Result<()> {
    if context.contents.borrow().frozen.is_some() {
        return Ok(());
    }
    let next_number = context.log.borrow().appended.log.number + 1;
    let mut files = [get_log_files(next_number), get_manifest_files(next_number)].concat();
    files.retain(|file| context.metadata_files.borrow_mut().forget_file(*file));
    context.directory().remove_files(&files).await
}

//! A checkpoint merges the frozen memtable into a new index, in free pages, and commits it with
//! one write of the superblock. Readers use the previous index until then.

mod loss;
mod merge;
mod relocate;
mod usage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use self::loss::{UnreadPartition, undo_uncommitted_losses};
use self::usage::UsageDraft;
use crate::Result;
use crate::contents::FrozenState;
use crate::context::{Context, Job};
use crate::damage::increment_damage_count;
use crate::index::lost::LostRanges;
use crate::index::memtable::{Memtable, MemtableCut};
use crate::index::{Block, Index, Partition, StampedRange};
use crate::log::commit::wait_for_running_commits;
use crate::log::record::{LogOperation, LogPosition, get_log_files};
use crate::log::reserve::extend_log_reserve;
use crate::log::sync::{sync_all_batches, wait_until_written};
use crate::manifest::{Manifest, get_manifest_files, write_manifest};
use crate::scheduler::join_all;
use crate::slot::SLOT_BYTES;
use crate::superblock::save_superblock;

/// Merging several partitions at once hides the latency of the disk.
const CONCURRENT_MERGES: usize = 8;
/// The time to free an allocation that is not in the CPU's caches.
const DROP_COST_NS: usize = 500;

struct Checkpoint<'a> {
    context: &'a Context,
    memtable: MemtableCut,
    frozen: &'a FrozenState,
    /// The partitions of these blocks are rewritten.
    suspect_blocks: BTreeSet<Block>,
    /// What the merges have dropped, and the log does not record yet.
    damaged_ranges: RefCell<Vec<StampedRange>>,
    /// The same, for the damage that is a read error.
    unread_partitions: RefCell<Vec<UnreadPartition>>,
    /// The lost ranges that this checkpoint has logged. `frozen` lacks them.
    recorded_ranges: RefCell<LostRanges>,
    /// Retained runs need slots and pages that the new index does not refer to.
    has_retained_runs: Cell<bool>,
    /// The used slots and pages must be computed from the whole index.
    needs_recount: Cell<bool>,
    usage: RefCell<UsageDraft>,
    is_evacuating: bool,
    swept_partition_count: Cell<usize>,
    relocated_block_count: Cell<u64>,
}

/// Freezes the active memtable, unless recovery left a frozen one, and commits it.
pub async fn run_checkpoint(context: &Context) -> Result<()> {
    if context.contents.borrow().frozen.is_none() {
        let next_log = LogPosition::at_start(context.log.borrow().appended.log.number + 1);
        extend_log_reserve(context, next_log).await?;
        // After power loss, the store needs this reserve to open on a full disk.
        context.directory().sync_files(&get_log_files(next_log.number)).await?;
        context.execute_operation(&LogOperation::SwitchLog);
    }
    let frozen = context.contents.borrow().frozen.clone().expect("the memtable was just frozen");
    let log_sync = sync_all_batches(context);
    // An evacuation must not copy a slot whose write is still in flight.
    let last_batch = context.log.borrow().appended.batch;
    wait_until_written(context, last_batch).await;
    let index = build_index(context, &frozen).await?;

    let (directory, log_number) = (context.directory(), frozen.next_log_number);
    let next =
        Manifest { metadata: frozen.metadata.clone(), damage: (*frozen.damage).clone(), index };
    let manifest = write_manifest(directory, log_number, &next).await?;
    let mut files = context.pages.borrow().list_written_files();
    files.extend(get_manifest_files(log_number));
    context
        .metadata_files
        .borrow_mut()
        .extend_files(get_manifest_files(log_number), manifest.size_bytes);
    directory.sync_files(&files).await?;
    log_sync.await;
    {
        let superblock = &mut context.superblock.borrow_mut().current;
        superblock.manifest = Some(manifest);
        (superblock.log_number, superblock.log_checksum) = (log_number, frozen.log_checksum);
    }
    save_superblock(context).await?;

    let FrozenState { memtable, .. } = frozen;
    let previous = context.contents.borrow_mut().replace_index(next.index);
    context.damage.borrow_mut().finish_checkpoint();
    // A commit may still have to sync a segment that becomes empty.
    wait_for_running_commits(context).await;
    let has_no_reader = || Rc::strong_count(&previous) == 1 && !context.is_running(Job::Prefetch);
    context.scheduler.wait_until(has_no_reader).await;
    free_unused_space(context);
    drop_in_slices(context, previous, memtable).await;
    Ok(())
}

/// Those of a large store have thousands of allocations, which would take milliseconds to free at once.
async fn drop_in_slices(context: &Context, index: Rc<Index>, memtable: Rc<RefCell<Memtable>>) {
    let partitions = Rc::into_inner(index).into_iter().flat_map(|index| index.partitions);
    let memtable_steps = Rc::into_inner(memtable).map(|cell| cell.into_inner().into_drop_steps());
    for () in memtable_steps.into_iter().flatten().chain(partitions.map(drop)) {
        context.scheduler.charge_work(DROP_COST_NS).await;
    }
}

/// Lets the allocators reuse whatever the current index does not refer to.
pub fn free_unused_space(context: &Context) {
    let index = &context.contents.borrow().index;
    let (slots, pages) = (&mut *context.slots.borrow_mut(), &mut *context.pages.borrow_mut());
    for (number, usage) in index.segments.iter().enumerate() {
        slots.commit_usage(number, usage);
    }
    slots.delta_count = index.count_delta_entries();
    pages.commit_usage(&index.used_pages);
    context.space.borrow_mut().index_bytes = pages.count_used_pages() * SLOT_BYTES;
    context.maintenance.borrow_mut().needs_sweep = index.needs_sweep();
}

async fn build_index(context: &Context, frozen: &FrozenState) -> Result<Index> {
    let previous = context.contents.borrow().index.clone();
    let suspects = std::mem::take(&mut context.damage.borrow_mut().suspects);
    undo_uncommitted_losses(context, frozen.next_log_number);
    let has_retained_runs = !frozen.damage.retained.is_empty();
    let mut checkpoint = Checkpoint {
        context,
        memtable: MemtableCut::new(&frozen.memtable),
        frozen,
        suspect_blocks: suspects.blocks,
        damaged_ranges: RefCell::default(),
        unread_partitions: RefCell::default(),
        recorded_ranges: RefCell::default(),
        has_retained_runs: Cell::new(has_retained_runs),
        needs_recount: Cell::new(
            suspects.has_bitmap || (previous.has_retained_space && !has_retained_runs),
        ),
        usage: RefCell::new(UsageDraft::new(&context.slots.borrow())),
        is_evacuating: context.slots.borrow().segments.iter().any(|segment| segment.is_evacuating),
        swept_partition_count: Cell::new(0),
        relocated_block_count: Cell::new(0),
    };
    let garbage = std::mem::take(&mut frozen.memtable.borrow_mut().garbage);
    context.slots.borrow_mut().deleted_count += garbage.deleted_count;
    for slots in garbage.slots.chunks(4096) {
        checkpoint.usage.borrow_mut().free_slots(slots);
        context.scheduler.charge_work(5 * slots.len()).await;
    }

    let mut partitions = Vec::with_capacity(previous.partitions.len());
    for group in previous.partitions.chunks(CONCURRENT_MERGES) {
        let merges = group.iter().map(|partition| checkpoint.merge_partition(partition));
        for partition in join_all(merges).await?.into_iter().flatten() {
            append_partition(&mut partitions, partition);
        }
        // A long trim frees more slots than memory can list.
        if checkpoint.usage.borrow().get_freed_bytes() > context.cache.get_memtable_limit_bytes(0) {
            checkpoint.write_bitmaps().await?;
        }
    }
    if checkpoint.swept_partition_count.get() > 0 {
        checkpoint.usage.borrow_mut().move_shared_bitmaps(&context.pages.borrow());
    }
    checkpoint.write_bitmaps().await?;
    checkpoint.record_losses().await?;
    if checkpoint.needs_recount.get() {
        partitions = checkpoint.recount_usage(partitions).await?;
    }
    let has_damage = std::mem::take(&mut context.damage.borrow_mut().has_uncounted_damage);
    if has_damage {
        increment_damage_count(context);
    }
    // The index must not become durable before its lost ranges and its relocated blocks.
    if has_damage || checkpoint.relocated_block_count.get() > 0 {
        context.execute_operation(&LogOperation::Padding);
        sync_all_batches(context).await;
    }
    if has_damage {
        context.superblock.borrow_mut().current.min_log_end = context.log.borrow().file_synced.log;
    }
    let used_pages = context.pages.borrow().files.iter().map(|file| file.used.clone()).collect();
    let segments = checkpoint.usage.take().into_segments();
    Ok(Index {
        partitions,
        segments,
        used_pages,
        has_retained_space: checkpoint.has_retained_runs.get(),
    })
}

/// Joins adjacent empty partitions, so that a trimmed store has one again.
fn append_partition(partitions: &mut Vec<Partition>, partition: Partition) {
    match partitions.last_mut() {
        Some(last) if last.runs.is_empty() && partition.runs.is_empty() => {
            last.range.end = partition.range.end;
            last.floor_stamp = last.floor_stamp.max(partition.floor_stamp);
        }
        _ => partitions.push(partition),
    }
}

//! Executes requests in the order of their arrival. A change takes effect in memory at once and
//! joins the open batch; a query takes a cut and continues as a task.

use std::collections::VecDeque;
use std::rc::Rc;

use pipevol_protocol::{
    BLOCK_LIMIT, BLOCK_SIZE, BlockData, BlockRange, BlockRun, Lineage, LostRange, Mutation,
    StoreError, StoreReply, StoreRequest, Tag, VersionKey,
};
use smallvec::smallvec;

use crate::Result;
use crate::clone::{derive_clone_state, derive_head_clone_state, start_clone};
use crate::context::Context;
use crate::damage::increment_damage_count;
use crate::data::read_blocks;
use crate::index::Block;
use crate::index::entry::{Entry, Location};
use crate::index::lookup::find_cached_location;
use crate::index::lost::LostRanges;
use crate::log::record::{Locations, LogOperation};
use crate::log::reserve::{LogPressure, append_record_copy, get_log_pressure};
use crate::log::sync::{request_file_sync, wait_until_synced, wait_until_written};
use crate::maintenance::{
    MemtableLevel, get_memtable_level, request_checkpoint, wait_for_checkpoint,
};
use crate::metadata_check::{leave_damaged_journal, repair_metadata};
use crate::query::Cut;
use crate::shared_reads::ReadSession;
use crate::slot::Slot;
use crate::space::slots::MemtableKind;
use crate::superblock::SUPERBLOCK_FILES;
use crate::tasks::{Outcome, Tasks};
use crate::validation::clamp_range;

/// Far above what a controller keeps in flight.
const MAX_QUEUED_REQUESTS: usize = 1 << 17;
const MAX_TASKS: usize = 4096;
/// The estimated work of one call, after which the remaining requests wait for the next one.
const ADMISSION_NS: usize = 200_000;
/// The estimated work between two checks of the memtable's size.
const MUTATION_GROUP_NS: usize = 25_000;
/// About one group of one-block writes.
const PREFETCHED_MUTATIONS: usize = 256;

enum Queued {
    Mutations(std::vec::IntoIter<Mutation>),
    Other(StoreRequest),
}

/// Requests wait here only while the memtable or the disk is full, a clone is unfinished or a call ran long.
#[derive(Default)]
pub struct Admission {
    queue: VecDeque<Queued>,
    /// The last call stopped only because it ran long.
    pub is_deferred: bool,
    /// The next mutation would take space that is reserved for checkpoints or takeovers.
    pub lacks_space: bool,
}

impl Admission {
    pub fn enqueue_request(&mut self, request: StoreRequest) -> Result<()> {
        if self.queue.len() >= MAX_QUEUED_REQUESTS {
            let cause = format!("more than {MAX_QUEUED_REQUESTS} requests are outstanding");
            return Err(StoreError::InvalidRequest(cause));
        }
        self.queue.push_back(match request {
            StoreRequest::Mutate { mutations, .. } => Queued::Mutations(mutations.into_iter()),
            other => Queued::Other(other),
        });
        Ok(())
    }

    pub fn admit_requests(&mut self, context: &Rc<Context>, tasks: &mut Tasks) -> Result<()> {
        let mut cost_ns = append_record_copy(context);
        self.lacks_space = false;
        while cost_ns < ADMISSION_NS
            && let Some(queued) = self.queue.front_mut()
            && tasks.len() < MAX_TASKS
            && is_admissible(context, queued)?
        {
            if let Queued::Mutations(mutations) = queued {
                let writable_bytes = context.charge_growth();
                self.lacks_space = count_data_bytes(mutations.as_slice().first()) > writable_bytes
                    || context.log.borrow().pending_record_copy.is_some()
                    || get_log_pressure(context) == LogPressure::Full;
                if self.lacks_space {
                    break;
                }
                cost_ns += execute_mutations(context, mutations, writable_bytes);
                if mutations.len() > 0 {
                    continue;
                }
            }
            if let Some(Queued::Other(request)) = self.queue.pop_front() {
                cost_ns += execute_request(context, tasks, request);
            }
        }
        self.is_deferred = cost_ns >= ADMISSION_NS && !self.queue.is_empty();
        if self.lacks_space || (self.is_stalled() && context.space_retries.borrow().is_blocked()) {
            self.admit_reads(context, tasks);
        }
        Ok(())
    }

    pub fn is_stalled(&self) -> bool {
        !self.is_deferred && !self.queue.is_empty()
    }

    /// Lets reads pass changes that wait for space. A read need not reflect a change that is not held.
    /// Syncs of admitted mutations pass too.
    fn admit_reads(&mut self, context: &Rc<Context>, tasks: &mut Tasks) {
        let admitted = context.log.borrow().appended.position.sequence;
        let mut follows_reset = false;
        for queued in std::mem::take(&mut self.queue) {
            follows_reset |= matches!(queued, Queued::Other(StoreRequest::Reset(_)));
            match queued {
                Queued::Other(read @ StoreRequest::Read { .. })
                    if !follows_reset && tasks.len() < MAX_TASKS =>
                {
                    execute_request(context, tasks, read);
                }
                Queued::Other(sync @ StoreRequest::Sync { through })
                    if !follows_reset && through <= admitted =>
                {
                    execute_request(context, tasks, sync);
                }
                queued => self.queue.push_back(queued),
            }
        }
    }
}

fn is_admissible(context: &Context, queued: &Queued) -> Result<bool> {
    let may_change_snapshot = match queued {
        Queued::Mutations(mutations) => is_catalog_change(mutations.as_slice().first()),
        Queued::Other(
            StoreRequest::Reset(_)
            | StoreRequest::Repair { .. }
            | StoreRequest::SetLostRange { .. },
        ) => true,
        Queued::Other(StoreRequest::SetLineage(_)) => false,
        Queued::Other(_) => return Ok(true),
    };
    if context.slots.borrow().is_exhausted() {
        return Err(StoreError::Io("the store has no segment numbers left".to_owned()));
    }
    let awaits_clone = may_change_snapshot && context.maintenance.borrow().clone_count > 0;
    // Every read waits for a takeover, so its reset cannot wait for a checkpoint that lacks space.
    let is_urgent = matches!(queued, Queued::Other(StoreRequest::Reset(_)))
        && context.space_retries.borrow().is_blocked();
    Ok(!awaits_clone && (is_urgent || get_memtable_level(context) < MemtableLevel::Full))
}

fn count_data_bytes(mutation: Option<&Mutation>) -> u64 {
    if let Some(Mutation::Write { data, .. }) = mutation { data.bytes.len() as u64 } else { 0 }
}

fn is_catalog_change(mutation: Option<&Mutation>) -> bool {
    matches!(mutation, Some(Mutation::ChangeCatalog(_)))
}

fn prefetch_writes(context: &Context, mutations: &[Mutation]) {
    let blocks =
        mutations.iter().take(PREFETCHED_MUTATIONS).filter_map(|mutation| match mutation {
            Mutation::Write { first_block, .. } => Some(*first_block as Block),
            _ => None,
        });
    context.contents.borrow().active.borrow().prefetch_blocks(blocks);
}

/// Executes mutations until their admission needs another check. Returns the estimated time.
fn execute_mutations(
    context: &Context,
    mutations: &mut std::vec::IntoIter<Mutation>,
    writable_bytes: u64,
) -> usize {
    prefetch_writes(context, mutations.as_slice());
    let (mut cost_ns, mut data_bytes) = (0, 0);
    while let Some(mutation) = mutations.next() {
        data_bytes += count_data_bytes(Some(&mutation));
        cost_ns += context.execute_operation(&match mutation {
            Mutation::Write { first_block, data } => {
                context.space.borrow_mut().loan.record_write(data.block_count(), &context.tuning);
                context.log.borrow_mut().start_write(context, &data.bytes);
                context.defragmenter.borrow_mut().record_write(
                    first_block as Block,
                    data.block_count(),
                    &context.tuning,
                );
                let locations = write_data(context, data);
                LogOperation::Write { first_block: first_block as Block, locations }
            }
            Mutation::Trim(range) => LogOperation::Trim(clamp_range(&range)),
            Mutation::ChangeCatalog(change) => LogOperation::ChangeCatalog(change.into()),
        });
        let next = mutations.as_slice().first();
        if cost_ns >= MUTATION_GROUP_NS
            || is_catalog_change(next)
            || data_bytes + count_data_bytes(next) > writable_bytes
        {
            break;
        }
    }
    cost_ns
}

/// Returns the estimated time that it took.
fn execute_request(context: &Rc<Context>, tasks: &mut Tasks, request: StoreRequest) -> usize {
    /// Answers `$tag` with the result of `$reply`, which may use `$name`, from a new task.
    macro_rules! reply_later {
        ($tag:ident, $name:ident = $value:expr, $reply:expr) => {{
            let $name = $value;
            tasks.spawn_task(context, async move { Ok(Outcome::Reply($tag, $reply?)) });
        }};
    }
    let take_cut = || Cut::new(context);
    let is_current = |token| context.damage.borrow().get_token() == Some(token);
    let mut cost_ns = 1000;
    match request {
        StoreRequest::Mutate { .. } => unreachable!("mutations are queued separately"),
        StoreRequest::Discard => unreachable!("a discard is not queued"),
        StoreRequest::SetRecordCopy(copy) => {
            let has_changed = copy != context.contents.borrow().metadata.record_copy;
            context.log.borrow_mut().pending_record_copy = has_changed.then_some(copy.0);
            cost_ns += append_record_copy(context);
        }
        StoreRequest::RecordDamage => increment_damage_count(context),
        StoreRequest::ClearDamage { damage_count } => {
            let damage = context.contents.borrow().damage.clone();
            if damage_count > 0 && damage.count == damage_count && damage.lost_ranges.is_empty() {
                cost_ns += context.execute_operation(&LogOperation::SetDamageCount(0));
            }
        }
        StoreRequest::Sync { through } => context.log.borrow_mut().request_commit(through),
        StoreRequest::SyncAll { tag } => {
            let batch = request_file_sync(context);
            let is_synced = context.log.borrow().file_synced.batch >= batch;
            reply_later!(tag, context = context.clone(), {
                if is_synced {
                    // The controller takes the reply as evidence that the disk works now.
                    context.directory().sync_files(&SUPERBLOCK_FILES[..1]).await?;
                }
                wait_until_synced(&context, batch).await;
                Result::Ok(StoreReply::Done)
            });
        }
        StoreRequest::Checkpoint { tag } => {
            let (batch, log_number) = (request_file_sync(context), request_checkpoint(context));
            reply_later!(tag, context = context.clone(), {
                if wait_for_checkpoint(&context, log_number).await {
                    wait_until_synced(&context, batch).await;
                    leave_damaged_journal(&context).await;
                    Result::Ok(StoreReply::Done)
                } else {
                    Result::Ok(StoreReply::NoSpace)
                }
            });
        }
        StoreRequest::Read { tag, view, range } => {
            context.defragmenter.borrow_mut().record_read(range.end - range.start);
            if range.end - range.start == 1
                && let Some(location) = find_cached_location(context, view, range.start as Block)
            {
                // Like a cut, this reference keeps the slot from being reused.
                let index = context.contents.borrow().index.clone();
                reply_later!(tag, context = context.clone(), {
                    let runs = read_blocks(&context, &[location]).await;
                    drop(index);
                    Result::Ok(StoreReply::Blocks(runs))
                });
            } else {
                reply_later!(tag, cut = take_cut(), cut.read_view(view, range).await);
            }
        }
        StoreRequest::ListAllocated { tag, view, range } => {
            reply_later!(tag, cut = take_cut(), cut.list_allocated(view, range).await);
        }
        StoreRequest::ListDifferences { tag, base, snapshot, range } => {
            reply_later!(
                tag,
                cut = take_cut(),
                cut.list_differences([base, snapshot], range).await
            );
        }
        StoreRequest::ListChanged { tag, since, range } => {
            reply_later!(tag, cut = take_cut(), cut.list_changed(since, range).await);
        }
        StoreRequest::Scan { tag, ranges, limit, verifies_data, reuse } => {
            let starts_pass = verifies_data
                && ranges.first().is_some_and(|range| range.start == 0 && range.end >= BLOCK_LIMIT);
            let (shared, cut) = (context.clone(), take_cut());
            tasks.spawn_task(context, async move {
                let session = match reuse.filter(|_| verifies_data) {
                    Some(reuse) => ReadSession::open(&shared, reuse.scope, starts_pass).await,
                    None => None,
                };
                let reuse = session.as_deref().zip(reuse.map(|reuse| reuse.entry_limit));
                let reply = cut.scan_ranges(ranges, limit, verifies_data, reuse).await?;
                if starts_pass {
                    // A checkpoint waits for every cut.
                    drop(cut);
                    repair_metadata(&shared).await;
                }
                Ok(Outcome::Reply(tag, reply))
            });
        }
        StoreRequest::ReadVersions { tag, keys } => {
            reply_later!(tag, cut = take_cut(), cut.read_versions(keys).await);
        }
        StoreRequest::GetUsage { tag } => {
            reply_later!(tag, cut = take_cut(), cut.measure_usage().await)
        }
        StoreRequest::Repair { tag, token, ranges, versions } => {
            let versions = if is_current(token) { versions } else { Vec::new() };
            cost_ns += context.execute_operation(&write_repair(context, &ranges, versions));
            reply_when_written(context, tasks, tag);
        }
        StoreRequest::SetLostRange { tag, token, range, is_lost } => {
            if is_current(token) {
                cost_ns += set_lost_range(context, range, is_lost);
            }
            reply_when_written(context, tasks, tag);
        }
        StoreRequest::Reset(state) => {
            end_rollback_if_complete(context, &state.lineage);
            cost_ns += context.execute_operation(&LogOperation::Reset(Box::new((*state).into())))
        }
        StoreRequest::SetLineage(lineage) => {
            end_rollback_if_complete(context, &lineage);
            cost_ns +=
                context.execute_operation(&LogOperation::SetLineage(Box::new(lineage.into())));
        }
        StoreRequest::SetFence(fence) => {
            cost_ns += context.execute_operation(&LogOperation::SetFence(Box::new(fence.into())));
        }
        StoreRequest::Clone { tag, snapshot, volume } => {
            let state = derive_clone_state(&context.contents.borrow().metadata.state, snapshot);
            reply_later!(tag, clone = start_clone(context, volume, state), clone.await);
        }
        StoreRequest::CloneHead { tag, volume, seed_lineage } => {
            let source = context.contents.borrow().metadata.state.clone();
            let state = derive_head_clone_state(&source, seed_lineage.map(|lineage| *lineage));
            reply_later!(tag, clone = start_clone(context, volume, Some(state)), clone.await);
        }
    }
    cost_ns
}

/// The target of a takeover's copy stays a member, so it must open as stale until that copy ends.
fn end_rollback_if_complete(context: &Context, lineage: &Lineage) {
    context.superblock.borrow_mut().current.is_rolled_back &= lineage.rebuild.is_some();
}

/// A rebuild then advances at the rate of the device, and leaves the staging ring to tenants.
fn reply_when_written(context: &Rc<Context>, tasks: &mut Tasks, tag: Tag) {
    let (shared, batch) = (context.clone(), context.log.borrow().appended.batch);
    tasks.spawn_task(context, async move {
        wait_until_written(&shared, batch).await;
        Ok(Outcome::Reply(tag, StoreReply::Done))
    });
}

/// Returns the estimated time that it took.
fn set_lost_range(context: &Context, lost_range: LostRange, is_lost: bool) -> usize {
    let (range, mut lost_ranges) = (clamp_range(&lost_range.blocks), LostRanges::default());
    if is_lost {
        // An uncollected `Zero` version would become canonical.
        context.execute_operation(&LogOperation::Prune(range.clone()));
        let keeps_retained_runs = lost_range.has_read_error;
        lost_ranges = lost_range.into();
        if keeps_retained_runs {
            let operation = LogOperation::UpdateLostRanges { range, lost_ranges, added: None };
            return context.execute_operation(&operation);
        }
    }
    context.execute_operation(&LogOperation::ReplaceLostRanges { range, lost_ranges })
}

/// Allocates slots for `data`, and adds it to the open batch.
fn write_data(context: &Context, data: BlockData) -> Locations {
    let BlockData { checksums, mut bytes } = data;
    let (slots, log) = (&mut *context.slots.borrow_mut(), &mut *context.log.borrow_mut());
    let mut locations = Locations::with_capacity(checksums.len());
    while locations.len() < checksums.len() {
        let remaining = &checksums[locations.len()..];
        let (first, count) =
            slots.allocate_slots(remaining.len() as u32, MemtableKind::Active, &context.tuning);
        for (slot, &checksum) in (first.0..first.0 + count).zip(remaining) {
            locations.push(Location { slot: Slot(slot), checksum });
        }
        let offsets = first.offset()..first.offset() + count;
        let is_allocated = slots.segments[first.file_number()].is_allocated(&offsets);
        log.add_data(first, bytes.split_to(count as usize * BLOCK_SIZE), is_allocated);
    }
    locations
}

fn write_run(context: &Context, run: BlockRun) -> Locations {
    let block_count = run.block_count() as usize;
    let marker = match run {
        BlockRun::Data(data) => return write_data(context, data),
        BlockRun::LostData(checksum) => return smallvec![Location { slot: Slot::LOST, checksum }],
        BlockRun::Zero(_) => Slot::ZERO,
        BlockRun::Lost(_) => Slot::LOST,
        BlockRun::Absent(_) => Slot::ABSENT,
        BlockRun::Fetched(_) => unreachable!("validation refuses a fetched run"),
    };
    smallvec![Location::without_data(marker); block_count]
}

fn write_repair(
    context: &Context,
    ranges: &[BlockRange],
    versions: Vec<(VersionKey, BlockRun)>,
) -> LogOperation {
    let mut entries = Vec::with_capacity(versions.len());
    for (VersionKey { block, generation }, run) in versions {
        let blocks = (block as Block..).zip(write_run(context, run));
        entries.extend(blocks.map(|(block, location)| Entry { block, generation, location }));
    }
    LogOperation::Repair { ranges: ranges.iter().map(clamp_range).collect(), entries }
}

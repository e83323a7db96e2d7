//! Sends each sealed batch to the disk's journal, or straight to the store's files.

use super::record::get_log_file;
use super::writer::Route;
use crate::context::Context;
use crate::disk::{DiskError, DiskRequestId};
use crate::journal::request::{JournalOperation, NewEntry};
use crate::slot::SLOT_BYTES;
use crate::space::monitor::Pressure;

/// A store whose own files no longer sync releases no entry, so it must stop occupying the journal.
const MAX_PENDING_FILE_SYNC_COUNT: usize = 4;

pub fn seal_batch(context: &Context, switches_log: bool) {
    let is_journaled = select_journal(context);
    let (log, writeback) = (&mut *context.log.borrow_mut(), &mut *context.writeback.borrow_mut());
    let (position, volume) = (log.appended.log, context.key.volume);
    let record = log.seal_record(switches_log);
    let end_offset = position.offset + record.len() as u64;
    context.metadata_files.borrow_mut().extend_file(get_log_file(position.number), end_offset);
    let mut route = Route::InPlace;
    if is_journaled {
        let data = log.data.iter().map(|(_, bytes)| bytes.clone()).collect();
        let append = JournalOperation::Append(NewEntry { position, record: record.clone(), data });
        let request = context.superblock.borrow().current.build_journal_request(append);
        route = Route::Appending(context.scheduler.submit_request(volume, request));
        log.last_unreleased_batch = Some(log.appended.batch);
    }
    log.add_batch(route, (is_journaled && log.data.is_empty()).then(|| (position, record.clone())));
    log.data.drain(..).for_each(|(first, bytes)| writeback.add_data(first, bytes, is_journaled));
    writeback.add_record(position, record, log.appended);
    if !is_journaled {
        writeback.start_group(&context.scheduler, volume, true);
    }
}

fn select_journal(context: &Context) -> bool {
    let tuning = &context.tuning;
    // Recovery finds the entries by the incarnation in the superblock.
    if !tuning.uses_journal || !context.superblock.borrow().has_been_saved() {
        return false;
    }
    let data_bytes: usize = context.log.borrow().data.iter().map(|(_, bytes)| bytes.len()).sum();
    let (block_count, writeback) = (data_bytes as u64 / SLOT_BYTES, context.writeback.borrow());
    // An open or a trim must not wait for blocks that wait for space.
    if block_count == 0 && !writeback.is_empty() {
        return true;
    }
    block_count <= tuning.max_journaled_batch_blocks
        && !context.has_high_write_rate.get()
        && context.log.borrow().count_pending_file_syncs() <= MAX_PENDING_FILE_SYNC_COUNT
        && context.get_pressure() == Pressure::Normal
}

/// Returns false if request `id` is not an append. A batch that the journal has refused is written in place.
pub fn finish_append(context: &Context, id: DiskRequestId, error: Option<&DiskError>) -> bool {
    let (is_append, is_success) =
        (context.log.borrow_mut().finish_append(id, error), error.is_none());
    // Started now, a group does not delay the append at the device.
    if is_append
        && (!is_success
            || context.writeback.borrow().queued_block_count >= context.tuning.writeback_blocks)
    {
        start_writeback(context, !is_success);
    }
    is_append
}

pub fn advance_held(context: &Context) {
    let writeback = context.writeback.borrow();
    context.log.borrow_mut().advance_held(
        writeback.written.batch,
        writeback.get_block_limit(context.tuning.max_unwritten_blocks),
    );
}

pub fn start_writeback(context: &Context, includes_records: bool) {
    context.writeback.borrow_mut().start_group(
        &context.scheduler,
        context.key.volume,
        includes_records,
    );
}

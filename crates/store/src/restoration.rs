//! Moves the versions of retained runs back into the index, after a query has read those runs.

use std::rc::Rc;

use crate::Result;
use crate::context::Context;
use crate::index::{BLOCK_LIMIT, Block};
use crate::log::record::LogOperation;
use crate::log::reserve::{LogPressure, get_log_pressure};
use crate::maintenance::{MemtableLevel, get_memtable_level, request_checkpoint};
use crate::query::Cut;

/// A second attempt finds its index objects in the cache, so no change can interrupt it.
const MAX_ATTEMPT_COUNT: usize = 3;

/// No checkpoint may be unfinished. The next query asks again for any window that this skips.
pub async fn restore_retained_runs(context: &Rc<Context>) -> Result<()> {
    context.damage.borrow_mut().needs_restoration = false;
    let find_block = |start| context.contents.borrow().damage.find_retained_block(start);
    let mut end = 0;
    while let Some(start) = find_block(end) {
        if get_memtable_level(context) > MemtableLevel::Normal {
            context.damage.borrow_mut().needs_restoration = true;
            break;
        }
        end = restore_next_window(context, start).await?;
    }
    Ok(())
}

/// Returns the end of the window.
async fn restore_next_window(context: &Rc<Context>, start: Block) -> Result<Block> {
    let mut end = BLOCK_LIMIT;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let operation_count = context.log.borrow().operation_count;
        let (window, restoration) = Cut::new(context).read_restoration(start..end).await?;
        end = window.end;
        if !restoration.changes_store() || get_log_pressure(context) > LogPressure::Normal {
            break;
        }
        if context.log.borrow().operation_count > operation_count {
            continue;
        }
        let (entries, layer_count) = (restoration.entries, restoration.layer_count);
        let operation = LogOperation::RestoreVersions { range: start..end, layer_count, entries };
        let cost_ns = context.execute_operation(&operation) + window.estimate_cost_ns();
        if restoration.has_corrupt_layer {
            let (range, lost_ranges) = (start..end, window.lost_ranges);
            context.execute_operation(&LogOperation::ReplaceLostRanges { range, lost_ranges });
        }
        tracing::debug!("store restored a range from its retained runs");
        context.damage.borrow_mut().invalidate_repairs();
        request_checkpoint(context);
        context.scheduler.charge_work(cost_ns).await;
        break;
    }
    Ok(end)
}

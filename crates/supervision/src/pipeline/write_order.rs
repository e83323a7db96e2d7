//! Runs the overlapping writes of all connections of a migration's destination one after another.
//!
//! A forwarded write without an answer is sent again, and may then run twice. No client can tell that from one
//! run, unless an overlapping write takes effect in between. See journal/repeated-writes.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use super::lock_mutex;

struct OrderedWrite {
    bytes: Range<u64>,
    /// The earlier writes that overlap it.
    blocker_count: usize,
    waker: Waker,
}

#[derive(Default)]
struct WriteTable {
    /// In order of arrival.
    writes: BTreeMap<u64, OrderedWrite>,
    next_index: u64,
    has_ended_forwarding: bool,
}

/// One for each run of a volume's task, which all of its pipelines share.
#[derive(Clone, Default)]
pub struct WriteOrder(Arc<Mutex<WriteTable>>);

impl WriteOrder {
    /// `waker` is called when the last earlier write of `bytes` has dropped its ticket.
    pub(super) fn add_write(&self, bytes: Range<u64>, waker: &Waker) -> WriteTicket {
        let mut table = lock_mutex(&self.0);
        let earlier = table.writes.values();
        let blocker_count = earlier.filter(|write| overlaps(&write.bytes, &bytes)).count();
        let index = table.next_index;
        table.next_index += 1;
        table.writes.insert(index, OrderedWrite { bytes, blocker_count, waker: waker.clone() });
        WriteTicket { order: self.clone(), index }
    }

    /// This node owns the volume, so no pipeline may forward another write, even before it has learned that.
    /// Returns whether no write has a ticket, after which none needs one.
    pub(super) fn end_forwarding(&self) -> bool {
        let mut table = lock_mutex(&self.0);
        table.has_ended_forwarding = true;
        table.writes.is_empty()
    }
}

/// Keep it for as long as its write may be sent again, and until that repeat has ended.
pub struct WriteTicket {
    order: WriteOrder,
    index: u64,
}

impl WriteTicket {
    pub(super) fn may_start(&self, is_forwarded: bool) -> bool {
        let table = lock_mutex(&self.order.0);
        table.writes[&self.index].blocker_count == 0
            && !(is_forwarded && table.has_ended_forwarding)
    }
}

impl Drop for WriteTicket {
    fn drop(&mut self) {
        let mut table = lock_mutex(&self.order.0);
        let Some(ended) = table.writes.remove(&self.index) else { return };
        let later = table.writes.range_mut(self.index..).map(|(_, write)| write);
        for write in later.filter(|write| overlaps(&write.bytes, &ended.bytes)) {
            write.blocker_count -= 1;
            if write.blocker_count == 0 {
                write.waker.wake_by_ref();
            }
        }
    }
}

fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

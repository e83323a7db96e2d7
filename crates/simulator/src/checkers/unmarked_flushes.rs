//! Tracks the flushes that a store had reported, and whose durable marker its process did not sync.
//!
//! After a power loss, recovery cannot tell damage to their data from a torn tail.

use std::collections::BTreeMap;
use std::ops::Range;

use pipevol_protocol::{DiskId, Position, ShardKey};

use crate::environment::Time;

#[derive(Default)]
struct StoreReports {
    /// A marker covers this position, or should.
    marked: Position,
    /// The higher durable positions that the store has reported, with their times.
    unmarked: Vec<(Time, Position)>,
    has_process_ended: bool,
    has_lost_power: bool,
}

#[derive(Default)]
pub(crate) struct UnmarkedFlushes(BTreeMap<(DiskId, ShardKey), StoreReports>);

impl UnmarkedFlushes {
    /// With `needs_marker`, the store may report `durable` only after the sync of its marker.
    pub(super) fn record_report(
        &mut self,
        now: Time,
        store: (DiskId, ShardKey),
        durable: Position,
        needs_marker: bool,
    ) {
        let reports = self.0.entry(store).or_default();
        if durable <= reports.unmarked.last().map_or(reports.marked, |report| report.1) {
            return;
        }
        if needs_marker {
            *reports = StoreReports { marked: durable, ..Default::default() };
        } else {
            reports.unmarked.push((now, durable));
        }
    }

    /// The markers of the reports before `marked_until` are synced, or should be.
    pub fn record_process_end(&mut self, disk: DiskId, marked_until: Time) {
        for reports in self.iter_stores(disk).filter(|reports| !reports.has_process_ended) {
            let marked = reports.unmarked.extract_if(.., |(time, _)| *time < marked_until).last();
            reports.marked = marked.map_or(reports.marked, |report| report.1);
            reports.has_process_ended = true;
        }
    }

    pub(super) fn record_power_loss(&mut self, disk: DiskId) {
        self.iter_stores(disk).for_each(|reports| reports.has_lost_power = true);
    }

    pub(super) fn forget_disk(&mut self, disk: DiskId) {
        self.0.retain(|store, _| store.0 != disk);
    }

    /// Returns the positions below its last report at which damage can have made the store open.
    pub(super) fn record_opened(
        &mut self,
        store: (DiskId, ShardKey),
        position: Position,
    ) -> Option<Range<Position>> {
        let previous =
            self.0.insert(store, StoreReports { marked: position, ..Default::default() });
        let previous = previous.filter(|reports| reports.has_lost_power)?;
        Some(previous.marked..previous.unmarked.last()?.1)
    }

    fn iter_stores(&mut self, disk: DiskId) -> impl Iterator<Item = &mut StoreReports> {
        self.0.iter_mut().filter(move |(store, _)| store.0 == disk).map(|(_, reports)| reports)
    }
}

//! Old metadata excuses old data only if it is an unmarked copy, and no member has told the manager of
//! the newer history.

use std::collections::BTreeMap;

use pipevol_api::Heartbeat;
use pipevol_protocol::{DiskId, Membership, RecordStamp, VolumeId};

#[derive(Default)]
pub(crate) struct MetadataChecker {
    pub was_replaced: bool,
    pub may_be_unmarked: bool,
    /// The faults have ended, so an accepted loss excuses only what a fault has destroyed.
    pub has_every_report: bool,
    /// The stamps of the record copies that the running manager has been told of.
    reported_stamps: BTreeMap<(VolumeId, DiskId), RecordStamp>,
}

impl MetadataChecker {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let stores = heartbeat.report.iter().flat_map(|report| &report.stores);
        self.reported_stamps.extend(
            stores.filter_map(|store| Some(((store.volume, store.disk?), store.version.stamp))),
        );
    }

    pub fn forget_reports(&mut self) {
        self.reported_stamps.clear();
    }

    /// Whether `membership` starts a second history beside that of `previous`, without evidence.
    pub(super) fn is_excused_fork(
        &self,
        volume: VolumeId,
        previous: &Membership,
        membership: &Membership,
    ) -> bool {
        let mut stamps = previous
            .healthy_set
            .iter()
            .filter_map(|disk| self.reported_stamps.get(&(volume, *disk)));
        self.may_be_unmarked
            && !membership.supersedes(previous.get_served_stamp())
            && stamps.all(|stamp| membership.supersedes(*stamp))
    }
}

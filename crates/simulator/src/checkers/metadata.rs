//! Old metadata excuses old data only if it is an unmarked copy, and no member has told the manager of
//! the newer history.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::{Heartbeat, RecoveryAction, VolumeRecovery};
use pipevol_protocol::{DiskId, Membership, RecordStamp, VolumeId};

use crate::environment::Time;

#[derive(Default)]
pub(crate) struct MetadataChecker {
    pub was_replaced: bool,
    /// When the manager last had a volume in recovery mode.
    pub recovering_at: Time,
    pub may_be_unmarked: bool,
    /// The faults have ended, so an accepted loss excuses only what a fault has destroyed.
    pub has_every_report: bool,
    /// The stamps of the record copies that the running manager has been told of.
    reported_stamps: BTreeMap<(VolumeId, DiskId), RecordStamp>,
    /// The volumes for which an accepted plan has listed a loss, whether or not that excuses old data.
    pub volumes_with_listed_loss: BTreeSet<VolumeId>,
    /// The volumes that an accepted plan has given up entirely.
    pub removed_volumes: BTreeSet<VolumeId>,
    /// When an accepted plan last gave up each member.
    pub member_removal_times: BTreeMap<(VolumeId, DiskId), Time>,
}

impl MetadataChecker {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let stores = heartbeat.get_report().into_iter().flat_map(|report| &report.stores);
        self.reported_stamps.extend(
            stores.filter_map(|store| Some(((store.volume, store.disk?), store.version.stamp))),
        );
    }

    /// `disks` has the present disk of each replica node, by the node's name.
    pub(super) fn record_accepted_loss(
        &mut self,
        now: Time,
        recovery: &VolumeRecovery,
        disks: &BTreeMap<String, DiskId>,
    ) {
        if recovery.action == RecoveryAction::Remove {
            self.removed_volumes.insert(recovery.id);
        }
        let members = recovery.missing_members.iter().filter_map(|node| disks.get(node));
        self.member_removal_times.extend(members.map(|disk| ((recovery.id, *disk), now)));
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

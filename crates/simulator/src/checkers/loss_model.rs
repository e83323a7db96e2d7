//! Decides from the injected faults which losses the guarantees allow.
//!
//! A fault counts against a store until a controller confirms that store on a link that was opened
//! after the fault. Nothing is allowed while, in every shard, some member has no fault against it.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::Range;
use std::time::Duration;

use pipevol_protocol::{
    BlockIndex, Checksum, Continuity, DiskId, Membership, OpenedShard, OwnerId, Position, Request,
    Revision, ShardKey, StoreRequest, VolumeId,
};
use pipevol_store::disk::{FileId, FileKind};

use super::Invocation;
use super::observations::{LinkKey, Observations, get_complete_position, is_serving};
use crate::environment::Time;

/// What one shard has received, its volume controller knows after this long.
const REPORT_DELAY: Duration = Duration::from_millis(20);

/// The files of the journal below this number have its markers, and no data.
const MARKER_FILE_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) enum DiskFault {
    PowerLoss,
    FailedSync(ShardKey),
    /// The store has received the error of a sync of its directory or of the journal. That drops no data, but
    /// recovery then has no witness, and takes damage for a torn tail.
    EndedContinuity(ShardKey),
    Wipe,
    OldImage,
    /// In one copy of a superblock, a manifest, a log, a frame header or the markers. It loses nothing.
    DamagedCopy,
    /// In both copies, or in a whole file of the journal. It can lose the whole store.
    DamagedMetadata,
    DamagedIndex,
    DamagedData,
    ReadError,
    Full,
    SpaceFreed,
}

impl DiskFault {
    pub(super) fn loses_writes(self) -> bool {
        matches!(
            self,
            Self::PowerLoss
                | Self::FailedSync(_)
                | Self::Wipe
                | Self::OldImage
                | Self::DamagedMetadata
        )
    }
}

/// The acknowledged writes that a store may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    None,
    Unflushed,
    Flushed,
}

#[derive(Clone, Copy, Default)]
pub(super) struct DiskRecord {
    unsynced_lost_at: Option<Time>,
    pub rebooted_at: Option<Time>,
    pub replaced_at: Option<Time>,
    pub read_failed_at: Option<Time>,
    /// Damage can stay undetected for any time, so a confirmation does not clear it.
    pub has_damaged_metadata: bool,
    pub metadata_damaged_at: Option<Time>,
    /// Damage to at least one copy of some metadata. The sync of a deleted copy fails its store.
    pub has_damaged_copy: bool,
    /// In a segment or in the index.
    pub has_damaged_data: bool,
    pub has_damaged_index: bool,
    pub damaged_at: Option<Time>,
    pub first_filled_at: Option<Time>,
    /// The maximum while the disk is full.
    full_until: Option<Time>,
}

#[derive(Clone, Copy, Default)]
struct StoreRecord {
    sync_failed_at: Option<Time>,
    continuity_ended_at: Option<Time>,
    /// When the store sent the `Opened` that a controller last confirmed.
    confirmed_at: Option<Time>,
    /// When the store last proved that it had received a confirmation, which starts its witness.
    witnessed_at: Option<Time>,
    /// What it had on stable storage when its disk was last wiped or rolled back.
    destroyed_position: Position,
    /// When the store last opened at or above its watermark, without a witness.
    passed_watermark_at: Option<Time>,
    /// The store could not prove its continuity when it reopened, and is not confirmed again yet.
    /// A new store is never proven, so it does not count.
    is_unproven: bool,
}

#[derive(Clone, Copy, Default)]
struct OpenRecord {
    sent_at: Time,
    received_at: Option<Time>,
    rank: Position,
    is_confirmed: bool,
    has_ping_after_confirmation: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Allowances {
    /// Reads may return any version from the last flushed one on. Every member has lost unflushed
    /// writes, and no controller survives that can send them again.
    pub rollback: bool,
    /// No member was free of faults, so damage may have destroyed the last copy of some blocks.
    /// Each use of this also needs evidence for the block in question.
    pub unreadable_blocks: bool,
    /// Reads may return any earlier version: the volume was salvaged, or its only copy was rolled
    /// back, across a reboot, to a point above the watermark while no controller was alive. An old image
    /// does that.
    pub old_data: bool,
}

#[derive(Default)]
struct VolumeRecord {
    created_at: Time,
    clone_source: Option<VolumeId>,
    allowances: Allowances,
    /// Some cause of [`Allowances::old_data`] has left no evidence that a takeover could reach.
    has_undetectable_loss: bool,
    /// The end of the latest period in which every member of a shard lacked writes. Cleared once
    /// those are on stable storage again, or a new owner has served.
    unrestored_loss_until: Option<Time>,
    /// The current takeover has selected a source that lacks a write which a destroyed store had synced.
    has_destroyed_write: bool,
    /// When a takeover last added each disk to the healthy set without a rebuild.
    adoption_times: BTreeMap<DiskId, Time>,
}

#[derive(Default)]
pub(crate) struct LossModel {
    unwritten_blocks: BTreeMap<(DiskId, ShardKey), Vec<(BlockIndex, Checksum)>>,
    disks: BTreeMap<DiskId, DiskRecord>,
    stores: BTreeMap<(DiskId, ShardKey), StoreRecord>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
    opens: BTreeMap<LinkKey, OpenRecord>,
    damaged_files: BTreeMap<(DiskId, ShardKey, FileId), Time>,
    proposal_times: BTreeMap<(OwnerId, Revision), Time>,
}

impl LossModel {
    pub fn get_allowances(&self, volume: VolumeId) -> Allowances {
        self.volumes[&volume].allowances
    }

    pub fn record_salvage(&mut self, volume: VolumeId) {
        self.get_volume(volume).allowances.old_data = true;
    }

    pub(super) fn record_undetectable_fork(&mut self, volume: VolumeId) {
        self.record_salvage(volume);
        self.get_volume(volume).has_undetectable_loss = true;
    }

    /// Whether each loss so far must have failed the export of a surviving client.
    pub(super) fn must_report_losses(&self, volume: VolumeId) -> bool {
        !self.volumes[&volume].has_undetectable_loss
    }

    pub fn register_clone(&mut self, source: VolumeId, clone: VolumeId) {
        self.get_volume(clone).clone_source = Some(source);
    }

    /// Call this once `clone` exists.
    pub fn inherit_allowances(&mut self, clone: VolumeId) {
        let Some(source) = self.volumes[&clone].clone_source else { return };
        let inherited = self.get_allowances(source);
        let allowances = &mut self.get_volume(clone).allowances;
        allowances.unreadable_blocks |= inherited.unreadable_blocks;
        allowances.old_data |= inherited.old_data;
    }

    /// The members that certainly have every flushed write. Without one, a salvage may be needed.
    pub fn list_durable_members(
        &self,
        observations: &Observations,
        volume: VolumeId,
    ) -> Vec<DiskId> {
        let is_durable = |disk: &DiskId| {
            observations.iter_shards(volume).all(|key| self.get_loss(*disk, key) < Loss::Flushed)
        };
        observations.list_members(volume).iter().copied().filter(is_durable).collect()
    }

    /// Whether a controller has confirmed each member since its last fault. Damage or a failed sync of the
    /// journal does not always make it open the store again.
    pub fn are_members_confirmed(&self, observations: &Observations, volume: VolumeId) -> bool {
        observations.list_members(volume).iter().all(|disk| {
            let record = self.get_disk(*disk);
            record.has_damaged_metadata
                || record.has_damaged_data
                || observations
                    .iter_shards(volume)
                    .all(|key| self.get_loss(*disk, key) == Loss::None)
        })
    }

    /// Whether a recovery of `volume` may have to give something up, although every node runs.
    pub fn has_destroyed_evidence(&self, volume: VolumeId) -> bool {
        self.disks.values().any(|disk| disk.replaced_at.is_some() || disk.has_damaged_metadata)
            || self.get_allowances(volume).old_data
    }

    /// Whether any disk has been damaged, or has failed a read since `time`.
    pub fn has_unreadable_disk(&self, time: Time) -> bool {
        self.disks.values().any(|disk| disk.has_damaged_data || disk.read_failed_at >= Some(time))
    }

    /// Whether a controller has confirmed a link that the store opened within `times`.
    pub(super) fn has_confirmed_link(
        &self,
        disk: DiskId,
        key: ShardKey,
        times: Range<Time>,
    ) -> bool {
        let mut opens = self.opens.iter().filter(|(link, _)| (link.disk, link.key) == (disk, key));
        opens.any(|(_, open)| open.is_confirmed && times.contains(&open.sent_at))
    }

    pub(super) fn has_failed_sync(&self, disk: DiskId, key: ShardKey, times: Range<Time>) -> bool {
        self.get_store(disk, key).sync_failed_at.is_some_and(|time| times.contains(&time))
    }

    pub fn has_damaged_data(&self, disk: DiskId) -> bool {
        self.get_disk(disk).has_damaged_data
    }

    pub fn record_damaged_file(&mut self, now: Time, disk: DiskId, key: ShardKey, file: FileId) {
        self.damaged_files.insert((disk, key, file), now);
    }

    pub fn has_damaged_file(&self, disk: DiskId, key: ShardKey, file: FileId) -> bool {
        self.damaged_files.contains_key(&(disk, key, file))
    }

    /// The log of the store has a witnessed record of this version, whose data never reached the device.
    pub(super) fn record_unwritten_block(
        &mut self,
        now: Time,
        (disk, key): (DiskId, ShardKey),
        block: BlockIndex,
        checksum: Checksum,
    ) {
        self.unwritten_blocks.entry((disk, key)).or_default().push((block, checksum));
        self.disks.entry(disk).or_default().damaged_at = Some(now);
    }

    /// A clone inherits those of its source.
    pub(super) fn iter_unwritten_blocks(
        &self,
        disk: DiskId,
        key: ShardKey,
    ) -> impl Iterator<Item = (BlockIndex, Checksum)> {
        let volumes = successors(Some(key.volume), |volume| self.volumes.get(volume)?.clone_source);
        let stores = volumes.map(move |volume| (disk, ShardKey { volume, ..key }));
        stores.filter_map(|store| self.unwritten_blocks.get(&store)).flatten().copied()
    }

    pub(super) fn count_unwritten_blocks(
        &self,
        observations: &Observations,
        volume: VolumeId,
    ) -> u64 {
        let iter_blocks =
            |key| self.disks.keys().flat_map(move |disk| self.iter_unwritten_blocks(*disk, key));
        observations.iter_shards(volume).flat_map(iter_blocks).count() as u64
    }

    pub(super) fn may_have_damaged_store(&self, disk: DiskId, key: ShardKey) -> bool {
        self.has_damaged_data(disk) || self.iter_unwritten_blocks(disk, key).next().is_some()
    }

    pub(super) fn may_have_damaged_block(
        &self,
        disk: DiskId,
        key: ShardKey,
        block: BlockIndex,
    ) -> bool {
        self.has_damaged_data(disk)
            || self.iter_unwritten_blocks(disk, key).any(|(other, _)| other == block)
    }

    /// Whether a fault has hit a file that can have the data of the last records of the store. Its last
    /// confirmed open has put every earlier record below the marker.
    fn may_have_damaged_tail(&self, disk: DiskId, key: ShardKey) -> bool {
        self.damaged_files.iter().any(|(&(other_disk, other_key, file), damaged_at)| {
            other_disk == disk
                && Some(*damaged_at) >= self.get_store(disk, key).confirmed_at
                && ((file.kind == FileKind::Journal && file.number >= MARKER_FILE_COUNT)
                    || (other_key, file.kind) == (key, FileKind::Segment))
        })
    }

    pub(super) fn has_full_disk(&self, since: Time) -> bool {
        self.disks.values().any(|disk| disk.full_until >= Some(since))
    }

    pub(super) fn get_disk(&self, disk: DiskId) -> DiskRecord {
        self.disks.get(&disk).copied().unwrap_or_default()
    }

    pub(super) fn get_loss(&self, disk: DiskId, key: ShardKey) -> Loss {
        let (record, store) = (self.get_disk(disk), self.get_store(disk, key));
        let volume = &self.volumes[&key.volume];
        let confirmed_at = store.confirmed_at.or(Some(volume.created_at));
        let adopted_at = volume.adoption_times.get(&disk).copied();
        // The link that confirms an adopted replica was opened before the adoption.
        let is_adopted = adopted_at.is_some() && store.confirmed_at.is_none();
        if record.has_damaged_metadata || record.replaced_at >= confirmed_at || is_adopted {
            Loss::Flushed
        } else if record.unsynced_lost_at.max(store.sync_failed_at) >= confirmed_at
            || (store.continuity_ended_at >= confirmed_at && self.may_have_damaged_tail(disk, key))
        {
            Loss::Unflushed
        } else {
            Loss::None
        }
    }

    pub(super) fn register_volume(&mut self, now: Time, volume: VolumeId) {
        self.get_volume(volume).created_at = now;
    }

    pub(super) fn record_fault(
        &mut self,
        now: Time,
        observations: &Observations,
        disk: DiskId,
        fault: DiskFault,
    ) {
        let record = self.disks.entry(disk).or_default();
        match fault {
            DiskFault::PowerLoss => {
                (record.unsynced_lost_at, record.rebooted_at) = (Some(now), Some(now))
            }
            DiskFault::Wipe | DiskFault::OldImage => {
                record.full_until = record.full_until.min(Some(now));
                // An image can bring back damage that was repaired since.
                (record.replaced_at, record.damaged_at) =
                    (Some(now), record.damaged_at.and(Some(now)));
                for (_, key, progress) in
                    observations.iter_progress().filter(|store| store.0 == disk)
                {
                    self.stores.entry((disk, key)).or_default().destroyed_position =
                        progress.durable;
                }
            }
            DiskFault::DamagedCopy => record.has_damaged_copy = true,
            DiskFault::DamagedMetadata => {
                record.has_damaged_copy = true;
                (record.has_damaged_metadata, record.metadata_damaged_at) = (true, Some(now))
            }
            // Damage loses its own blocks, and no other write.
            DiskFault::DamagedData | DiskFault::DamagedIndex => {
                record.has_damaged_index |= matches!(fault, DiskFault::DamagedIndex);
                record.damaged_at = Some(now);
                record.has_damaged_data = true;
            }
            DiskFault::ReadError => record.read_failed_at = Some(now),
            DiskFault::Full => {
                record.first_filled_at.get_or_insert(now);
                record.full_until = Some(Time::MAX);
            }
            DiskFault::SpaceFreed => record.full_until = record.full_until.min(Some(now)),
            DiskFault::FailedSync(key) => {
                self.stores.entry((disk, key)).or_default().sync_failed_at = Some(now);
            }
            DiskFault::EndedContinuity(key) => {
                self.stores.entry((disk, key)).or_default().continuity_ended_at = Some(now);
            }
        }
    }

    pub(super) fn record_opened(
        &mut self,
        now: Time,
        observations: &Observations,
        link: LinkKey,
        opened: &OpenedShard,
    ) {
        let rank = get_complete_position(&opened.state);
        self.opens.insert(link, OpenRecord { sent_at: now, rank, ..Default::default() });
        let rebooted_at = self.get_disk(link.disk).rebooted_at;
        let membership = observations.get_membership(link.key.volume);
        let watermark =
            membership.and_then(|latest| latest.watermarks.get(link.key.shard.0 as usize));
        let store = self.stores.entry((link.disk, link.key)).or_default();
        store.is_unproven =
            opened.continuity == Continuity::Unproven && store.confirmed_at.is_some();
        if Some(&rank) >= watermark && store.witnessed_at <= rebooted_at {
            store.passed_watermark_at = Some(now);
        }
    }

    pub(super) fn record_opened_arrival(&mut self, now: Time, link: LinkKey) {
        self.opens.entry(link).and_modify(|open| open.received_at = Some(now));
    }

    pub(super) fn record_request(
        &mut self,
        observations: &Observations,
        link: LinkKey,
        request: &Request,
    ) {
        let Some(open) = self.opens.get_mut(&link) else { return };
        match request {
            Request::Confirm => {
                let store = self.stores.entry((link.disk, link.key)).or_default();
                store.confirmed_at = store.confirmed_at.max(Some(open.sent_at));
                (store.is_unproven, open.is_confirmed) = (false, true);
            }
            Request::Ping => open.has_ping_after_confirmation = open.is_confirmed,
            Request::Store(StoreRequest::Reset(state)) if state.lineage.rebuild.is_none() => {
                let source_rank = open.rank;
                let is_destroyed =
                    source_rank < self.find_destroyed_position(observations, link.key);
                self.get_volume(link.key.volume).has_destroyed_write |= is_destroyed;
            }
            _ => {}
        }
    }

    pub(super) fn record_pong(&mut self, now: Time, link: LinkKey) {
        if self.opens[&link].has_ping_after_confirmation {
            self.stores.entry((link.disk, link.key)).or_default().witnessed_at = Some(now);
        }
    }

    pub(super) fn take_destroyed_write_flag(&mut self, volume: VolumeId) -> bool {
        std::mem::take(&mut self.get_volume(volume).has_destroyed_write)
    }

    pub(super) fn record_proposal(&mut self, now: Time, membership: &Membership) {
        self.proposal_times.entry((membership.owner, membership.revision)).or_insert(now);
    }

    pub(super) fn record_adoption(&mut self, now: Time, volume: VolumeId, disk: DiskId) {
        self.get_volume(volume).adoption_times.insert(disk, now);
        let stores =
            self.stores.iter_mut().filter(|((id, key), _)| (*id, key.volume) == (disk, volume));
        stores.for_each(|(_, store)| store.confirmed_at = None);
    }

    pub(super) fn record_flush(&mut self, flush: &Invocation) {
        let volume = self.get_volume(flush.volume);
        if !volume.allowances.rollback {
            volume.unrestored_loss_until.take_if(|time| *time < flush.invoked_at);
        }
    }

    /// Whether the latest commit keeps only members that its controller knew to have restarted, and
    /// had not confirmed. A fault that merely races the commit excuses a loss; this does not.
    pub(super) fn is_informed_eviction(
        &self,
        observations: &Observations,
        volume: VolumeId,
    ) -> bool {
        let Some(membership) = observations.get_membership(volume) else { return false };
        let proposed_at =
            self.proposal_times.get(&(membership.owner, membership.revision)).copied();
        let is_known = |disk: DiskId, key: ShardKey| {
            let (record, store) = (self.get_disk(disk), self.get_store(disk, key));
            self.opens.iter().any(|(link, open)| {
                let store_failed_at = store.sync_failed_at.filter(|_| link.key == key);
                let failed_at =
                    record.unsynced_lost_at.max(record.replaced_at).max(store_failed_at);
                (link.disk, link.key.volume, link.epoch) == (disk, volume, membership.epoch)
                    && (store.confirmed_at..Some(open.sent_at)).contains(&failed_at)
                    && failed_at.is_some()
                    && open.received_at.is_some_and(|time| Some(time + REPORT_DELAY) < proposed_at)
            })
        };
        let members = &membership.healthy_set;
        observations.iter_shards(volume).any(|key| members.iter().all(|disk| is_known(*disk, key)))
    }

    /// `is_excused` says whether the event that led to this call may widen the allowances.
    pub(super) fn update_allowances(
        &mut self,
        now: Time,
        observations: &Observations,
        volume: VolumeId,
        is_excused: bool,
    ) {
        let Some(Membership { healthy_set, owner, .. }) = observations.get_membership(volume)
        else {
            return;
        };
        let mut commits = observations.list_commits(volume).iter();
        // An owner that returns after another has served has none of that one's writes.
        let last_served = commits.rfind(|(_, commit)| is_serving(commit));
        let has_served = last_served.is_some_and(|(_, commit)| commit.owner == *owner);
        let (mut lacks_writes, mut lacks_intact_copy, mut has_undetectable_image) =
            (false, false, false);
        for key in observations.iter_shards(volume) {
            let is_damaged = |disk: &DiskId| {
                self.may_have_damaged_store(*disk, key)
                    || self.get_loss(*disk, key) > Loss::None
                    || self.get_store(*disk, key).is_unproven
            };
            let passes_watermark = |disk: &DiskId| {
                let store = self.get_store(*disk, key);
                let replaced_at = self.get_disk(*disk).replaced_at;
                replaced_at.is_some()
                    && (store.confirmed_at..store.passed_watermark_at).contains(&replaced_at)
            };
            let loss = healthy_set.iter().map(|disk| self.get_loss(*disk, key)).min();
            lacks_writes |= loss > Some(Loss::None);
            lacks_intact_copy |= healthy_set.iter().all(is_damaged)
                && healthy_set.iter().any(|disk| self.may_have_damaged_store(*disk, key));
            has_undetectable_image |=
                loss == Some(Loss::Flushed) && healthy_set.iter().any(passes_watermark);
        }

        let VolumeRecord { allowances, unrestored_loss_until, has_undetectable_loss, .. } =
            self.get_volume(volume);
        if lacks_writes && is_excused {
            *unrestored_loss_until = Some(Time::MAX);
        } else if !lacks_writes {
            let has_rolled_back = allowances.rollback && has_served;
            *unrestored_loss_until =
                (*unrestored_loss_until).min(Some(now)).filter(|_| !has_rolled_back);
        }
        allowances.rollback = unrestored_loss_until.is_some() && !has_served;
        *has_undetectable_loss |= allowances.rollback && has_undetectable_image;
        allowances.old_data |= *has_undetectable_loss;
        allowances.unreadable_blocks |= lacks_intact_copy;
    }

    /// The highest position that a store had on stable storage and may have lost nevertheless.
    fn find_destroyed_position(&self, observations: &Observations, key: ShardKey) -> Position {
        let stores = observations.iter_progress().filter(|store| store.1 == key);
        let positions = stores.map(|(disk, _, progress)| match self.get_disk(disk) {
            record if record.has_damaged_metadata => progress.durable,
            _ => self.get_store(disk, key).destroyed_position,
        });
        positions.max().unwrap_or_default()
    }

    fn get_store(&self, disk: DiskId, key: ShardKey) -> StoreRecord {
        self.stores.get(&(disk, key)).copied().unwrap_or_default()
    }

    fn get_volume(&mut self, volume: VolumeId) -> &mut VolumeRecord {
        self.volumes.entry(volume).or_default()
    }
}

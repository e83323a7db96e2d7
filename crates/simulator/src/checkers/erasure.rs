//! Nothing is erased on trust. A repair gives up only what no member has intact, and a copy is retired,
//! emptied or deleted only if the members have each of its current, intact versions.

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_protocol::{
    BlockRange, BlockRun, Content, DiskId, Request, ScanEntry, ShardKey, StoreRequest, VersionKey,
    VolumeId, VolumeSpec,
};

use super::inspector::{Inspector, StoreScan};
use super::observations::LinkKey;
use super::{CheckResult, CheckerKind, Checkers};
use crate::environment::Time;

/// A disk whose reads fail for this long excuses a lost mark on another, but not its own erasure.
const READ_ERROR_PERIOD: Duration = Duration::from_secs(30);

/// What one request marks as lost.
#[derive(Debug)]
pub(super) enum LostMark {
    Versions(Vec<VersionKey>),
    Range(BlockRange),
}

impl LostMark {
    pub fn from_request(request: &Request) -> Option<Self> {
        match request {
            Request::Store(StoreRequest::Repair { versions, .. }) => {
                let lost = versions
                    .iter()
                    .filter(|(_, run)| matches!(run, BlockRun::Lost(_) | BlockRun::LostData(_)));
                let keys = Vec::from_iter(lost.map(|(key, _)| *key));
                (!keys.is_empty()).then_some(Self::Versions(keys))
            }
            Request::Store(StoreRequest::SetLostRange { range, is_lost: true, .. }) => {
                Some(Self::Range(range.blocks.clone()))
            }
            _ => None,
        }
    }
}

/// Damage that follows the start of a move, or of a lower replica count, can follow its check too.
#[derive(Default)]
pub(super) struct OperationTimes {
    /// Since when each volume has had more replicas than it needs.
    running: BTreeMap<VolumeId, Time>,
    /// The start of the last operation during which each replica was placed.
    pub by_replica: BTreeMap<(VolumeId, DiskId), Time>,
}

impl OperationTimes {
    pub fn record_spec(&mut self, now: Time, spec: &VolumeSpec) {
        if spec.replicas.len() <= spec.replica_count.into() {
            self.running.remove(&spec.id);
            return;
        }
        let started_at = *self.running.entry(spec.id).or_insert(now);
        self.by_replica
            .extend(spec.replicas.iter().map(|replica| ((spec.id, replica.disk), started_at)));
    }
}

pub(super) fn check_lost_mark(
    checkers: &Checkers,
    inspector: &Inspector,
    link: LinkKey,
    mark: &LostMark,
) -> CheckResult {
    for &disk in checkers.observations.list_members(link.key.volume) {
        let is_current = checkers.staleness.is_rebuilt(disk, link.key, link.epoch);
        let scan = (is_current && !has_read_errors(checkers, disk))
            .then(|| inspector.scan_store(disk, link.key));
        let Some(scan) = scan.and_then(Result::ok).filter(|scan| scan.position.epoch == link.epoch)
        else {
            continue;
        };
        let is_intact = match mark {
            LostMark::Versions(keys) => (keys.iter().filter_map(|key| scan.entries.get(key)))
                .any(|entry| has_intact_data(checkers, (disk, link.key), entry)),
            LostMark::Range(blocks) => !scan.is_lost(blocks.start) || !scan.is_lost(blocks.end - 1),
        };
        if is_intact {
            return report_violation(format!(
                "{mark:?} is marked as lost on {link:?}, and intact on {disk:?}"
            ));
        }
    }
    Ok(())
}

/// With `is_current`, the store was a member until now, so it also has what the members have lost. A stale
/// store has that only where a lost mark has the checksum of its version.
pub(super) fn check_departure(
    checkers: &Checkers,
    inspector: &Inspector,
    (volume, disk): (VolumeId, DiskId),
    started_at: Time,
    is_current: bool,
) -> CheckResult {
    let members = checkers.observations.list_members(volume);
    let records = members.iter().map(|member| checkers.losses.get_disk(*member));
    if has_lost_checked_member(checkers, (volume, disk), started_at)
        || records.clone().all(|record| record.damaged_at.is_none() && !record.has_damaged_copy)
        || records.clone().any(|record| record.damaged_at >= Some(started_at))
    {
        return Ok(());
    }
    tracing::debug!("copy is erased beside a member that has had damage");
    for key in checkers.observations.iter_shards(volume) {
        let Ok(departing) = inspector.scan_store(disk, key) else { continue };
        let scan_store = |disk: &DiskId| {
            inspector.scan_store(*disk, key).ok().filter(|scan| !scan.is_rolled_back)
        };
        let remaining = Vec::from_iter(members.iter().map(scan_store));
        // A store that does not open, or opens as stale, has no version. Only a fault during the operation
        // excuses that.
        let has_late_fault = remaining.iter().zip(records.clone()).any(|(scan, record)| {
            scan.is_none() && record.metadata_damaged_at.max(record.replaced_at) >= Some(started_at)
        });
        if has_late_fault {
            continue;
        }
        let is_needed = |entry: &&ScanEntry| {
            let lacks_entry = |scan: &StoreScan| match scan.entries.get(&entry.key) {
                Some(own) if !own.content.is_lost() => {
                    own.is_corrupt && own.content == entry.content
                }
                Some(own) => is_current || own.content == entry.content.to_lost(),
                None => {
                    is_current
                        && scan.position == departing.position
                        && scan.is_lost(entry.key.block)
                }
            };
            has_intact_data(checkers, (disk, key), entry)
                && remaining.iter().flatten().all(lacks_entry)
        };
        if let Some(entry) = departing.entries.values().find(is_needed) {
            return report_violation(format!(
                "{key:?} on {disk:?} is given up with the only intact copy of {entry:?}"
            ));
        }
    }
    Ok(())
}

/// The order to delete a removed replica can arrive after the member that was checked for it has been
/// evicted, wiped or rolled back. A planned retirement has its own check, and excuses nothing.
fn has_lost_checked_member(
    checkers: &Checkers,
    (volume, disk): (VolumeId, DiskId),
    started_at: Time,
) -> bool {
    let Checkers { observations, losses, .. } = checkers;
    let members = observations.list_members(volume);
    let is_replaced = |member: &DiskId| losses.get_disk(*member).replaced_at >= Some(started_at);
    let mut changes = observations.list_commits(volume).array_windows();
    observations.is_removed_replica(volume, disk)
        && (members.iter().any(is_replaced)
            || changes.any(|[(_, old), (time, new)]| {
                let is_evicted = |member: &DiskId| {
                    !new.healthy_set.contains(member)
                        && (!members.contains(member) || is_replaced(member))
                };
                *time >= started_at
                    && (new.eviction_count, new.epoch) != (old.eviction_count, old.epoch)
                    && !old.healthy_set.contains(&disk)
                    && old.healthy_set.iter().any(is_evicted)
            }))
}

/// `entry` is from a recovery, which can read a damaged slot that the running store could not: its replay
/// rewrites the slot, and the hole in a deleted or truncated segment that has grown again matches zeros.
fn has_intact_data(
    checkers: &Checkers,
    (disk, key): (DiskId, ShardKey),
    entry: &ScanEntry,
) -> bool {
    let Content::Data(checksum) = entry.content else { return false };
    !entry.is_corrupt && !checkers.unreadable.has_damaged_slot(key, entry.key.block, disk, checksum)
}

fn has_read_errors(checkers: &Checkers, disk: DiskId) -> bool {
    checkers.losses.get_disk(disk).read_failed_at
        >= Some(checkers.now.saturating_sub(READ_ERROR_PERIOD))
}

fn report_violation(message: String) -> CheckResult {
    CheckerKind::Erasure.report_violation(message)
}

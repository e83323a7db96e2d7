//! Bounds on the memberships and records that nodes send.

use std::collections::BTreeSet;

use pipevol_api::{ApiError, ErrorCode, validate_name};
use pipevol_protocol::{
    BLOCK_SIZE, CatalogChange, EncodedRecordCopy, IntentAction, MAX_HISTORY_LENGTH,
    MAX_SHARD_COUNT, MAX_SNAPSHOT_COUNT, Membership, RecordStamp, VolumeDescription, VolumeId,
};

use super::attachment::{MAX_EXPORTS_PER_VOLUME, validate_export};
use super::records::VolumeRecord;
use super::volume_commands::{validate_min_replica_count, validate_settings};

/// A counter below this cannot overflow.
pub(super) const MAX_COUNTER: u64 = 1 << 62;
/// A recovery can use the Unix time as an epoch number. This is in the year 2097.
const MAX_EPOCH_NUMBER: u32 = 0xf000_0000;
const MAX_UNRECORDED_EPOCH_COUNT: u32 = 1 << 16;
/// Far above the replicas that moves and failed replacements can add to a volume.
const MAX_PLACED_COUNT: usize = 64;

/// Whether a rewrite that supersedes `stamp` leaves enough epochs and revisions.
pub(super) fn is_plausible_stamp(stamp: RecordStamp, record: Option<&VolumeRecord>) -> bool {
    let recorded_number = record.map_or(0, |record| record.membership.epoch.number());
    let max_number =
        MAX_EPOCH_NUMBER.max(recorded_number.saturating_add(MAX_UNRECORDED_EPOCH_COUNT));
    stamp.epoch.number() <= max_number && stamp.revision.0 <= MAX_COUNTER
}

pub(super) fn validate_proposal(
    current: &Membership,
    proposal: &Membership,
    shard_count: u16,
) -> Result<(), ApiError> {
    let problem = if proposal.revision != current.revision.successor() {
        "revision must follow the expected revision"
    } else if !(current.epoch..=current.epoch.successor(u32::MAX)).contains(&proposal.epoch) {
        // With a lower one, a controller could keep a grant for an epoch that a later owner uses.
        "epoch must be the current one or the next"
    } else {
        return validate_membership(proposal, Some(shard_count));
    };
    Err(create_membership_error(problem))
}

pub(super) fn validate_membership(
    membership: &Membership,
    shard_count: Option<u16>,
) -> Result<(), ApiError> {
    let Membership { healthy_set: members, history, watermarks, scrub_cursors, .. } = membership;
    let counters = [
        membership.eviction_count,
        membership.salvage_count,
        membership.completed_intent.0,
        membership.min_export.0,
    ];
    let problem = if members.is_empty() || !is_bounded_set(members.iter(), MAX_PLACED_COUNT) {
        "healthy_set must be non-empty and without duplicates"
    } else if !is_bounded_set(membership.awaited_replicas.iter(), MAX_PLACED_COUNT) {
        "awaited_replicas must be without duplicates"
    } else if watermarks.len().max(scrub_cursors.len())
        > shard_count.unwrap_or(MAX_SHARD_COUNT).into()
    {
        "watermarks and scrub_cursors must have at most one entry for each shard"
    } else if history.len() > MAX_HISTORY_LENGTH
        || history
            .iter()
            .any(|end| end.epoch >= membership.epoch || end.revision > membership.revision)
    {
        "history must be a bounded list of earlier stamps"
    } else if counters.into_iter().any(|counter| counter > MAX_COUNTER) {
        "a counter is out of range"
    } else {
        return Ok(());
    };
    Err(create_membership_error(problem))
}

/// Returns `None` unless a manager could have written `description` for the volume `id`.
pub(super) fn decode_description(
    description: &VolumeDescription,
    id: VolumeId,
    recorded: Option<&VolumeRecord>,
) -> Option<VolumeRecord> {
    let json = Some(&description.json).filter(|json| json.len() <= EncodedRecordCopy::MAX_BYTES)?;
    let record: VolumeRecord = serde_json::from_str(json).ok()?;
    validate_settings(
        Some(record.size_bytes),
        Some(record.replica_count),
        Some(record.io_timeout_ms),
    )
    .ok()?;
    validate_min_replica_count(record.min_replica_count, record.replica_count).ok()?;
    record.exports.iter().try_for_each(|export| validate_export(&export.spec)).ok()?;
    let export_names = record.exports.iter().flat_map(|export| export.spec.name.splitn(2, '@'));
    let names = record.snapshots.iter().map(|snapshot| snapshot.name.as_str()).chain(export_names);
    names.chain([record.name.as_str()]).try_for_each(|name| validate_name("volume", name)).ok()?;
    let limits = [
        record.limits.max_iops,
        record.limits.max_bandwidth_bytes,
        record.limits.max_inflight.map(u64::from),
    ];
    let is_valid = (record.id, record.description_version) == (id, description.version)
        && (1..=MAX_SHARD_COUNT).contains(&record.shard_count)
        && recorded.is_none_or(|recorded| recorded.shard_count == record.shard_count)
        && record.size_bytes.is_multiple_of(BLOCK_SIZE as u64)
        && !limits.contains(&Some(0))
        && record.last_id <= MAX_COUNTER
        && is_bounded_set(record.iter_disks(), MAX_PLACED_COUNT)
        && is_bounded_set(
            record.exports.iter().map(|export| export.spec.view),
            MAX_EXPORTS_PER_VOLUME,
        )
        && is_bounded_set(record.snapshots.iter().map(|snapshot| snapshot.id), MAX_SNAPSHOT_COUNT)
        && record.snapshots.iter().all(|snapshot| snapshot.size_bytes <= Some(record.size_bytes))
        && record
            .exports
            .iter()
            .all(|export| export.spec.snapshot_size_bytes <= Some(record.size_bytes))
        && record.intents.iter().all(|intent| {
            !matches!(
                intent.action,
                IntentAction::ChangeCatalog(
                    CatalogChange::AdvanceHead(_) | CatalogChange::CompleteIntent(_)
                )
            )
        });
    is_valid.then_some(record)
}

fn is_bounded_set<T: Ord>(mut items: impl Iterator<Item = T>, max_count: usize) -> bool {
    let mut set = BTreeSet::new();
    items.all(|item| set.insert(item) && set.len() <= max_count)
}

fn create_membership_error(problem: &str) -> ApiError {
    ErrorCode::InvalidArgument.with_message(format!("invalid membership: {problem}"))
}

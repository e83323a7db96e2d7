//! Bounds on the stamps and memberships that nodes send.

use std::collections::BTreeSet;

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{MAX_HISTORY_LENGTH, Membership, RecordStamp};

use super::records::VolumeRecord;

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
        return validate_membership(proposal, shard_count);
    };
    Err(create_membership_error(problem))
}

fn validate_membership(membership: &Membership, shard_count: u16) -> Result<(), ApiError> {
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
    } else if membership.unreached_members.len() > MAX_HISTORY_LENGTH {
        "unreached_members must be a bounded list"
    } else if (membership.unreached_members.iter())
        .any(|member| member.source_positions.len() > shard_count.into())
    {
        "source_positions must have at most one entry for each shard"
    } else if watermarks.len().max(scrub_cursors.len()) > shard_count.into() {
        "watermarks and scrub_cursors must have at most one entry for each shard"
    } else if ![0, shard_count.into()].contains(&membership.flush_bounds.len()) {
        "flush_bounds must be empty, or have one entry for each shard"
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

fn is_bounded_set<T: Ord>(mut items: impl Iterator<Item = T>, max_count: usize) -> bool {
    let mut set = BTreeSet::new();
    items.all(|item| set.insert(item) && set.len() <= max_count)
}

fn create_membership_error(problem: &str) -> ApiError {
    ErrorCode::InvalidArgument.with_message(format!("invalid membership: {problem}"))
}

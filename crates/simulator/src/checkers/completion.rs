//! Every request is answered exactly once, within the I/O timeout, and fails only for a cause that
//! an injected fault explains.

use std::time::{Duration, Instant};

use pipevol_checker::{OperationId, Request};
use pipevol_protocol::{DiskId, Membership, OperationError, View, VolumeId};

use super::loss_model::Loss;
use super::observations::{BLOCK_BYTES, is_serving};
use super::{CheckResult, CheckerKind, Checkers, Invocation, Violation};
use crate::cluster::Cluster;

const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A partial write shares the read of its block with earlier ones, which may be this old.
const SHARED_READ_AGE: Duration = Duration::from_secs(10);
/// A volume that serves has recovered this long after the last fault, the last change of its members, and
/// recovery mode, which refuses commits.
const SETTLING_DURATION: Duration = Duration::from_secs(3);

/// `deadline` is absent if `id` is not outstanding. A paused process answers when it resumes.
pub(crate) fn check_reply_time(
    id: OperationId,
    now: Instant,
    deadline: Option<Instant>,
    resumed_at: Instant,
) -> CheckResult {
    let problem = match deadline.map(|deadline| now - deadline.max(resumed_at)) {
        Some(delay) if delay <= TIMER_TOLERANCE => return Ok(()),
        Some(delay) => format!("{delay:?} after its deadline"),
        None => "although it is not outstanding".to_owned(),
    };
    CheckerKind::Completion.report_violation(format!("operation {id} was answered {problem}"))
}

pub(crate) fn check_all_answered(checkers: &Checkers) -> CheckResult {
    let result = checkers.history.model.check_all_answered();
    result.or_else(|violation| CheckerKind::Completion.report_violation(violation.to_string()))
}

/// A wait can also end early, with requests that still have time. Only an overdue one is the cause.
pub(crate) fn explain_stall(cluster: &Cluster, violation: Violation) -> Violation {
    match cluster.find_overdue_operation() {
        Some(id) if violation.checker == CheckerKind::Progress => Violation {
            checker: CheckerKind::Completion,
            message: format!("operation {id} got no reply by its deadline: {}", violation.message),
        },
        _ => violation,
    }
}

/// Whether a fault, a recovery from one, or a lack of usable members can have delayed `invocation` until now.
/// The progress checker limits how long a volume may stay without such members.
fn may_time_out(checkers: &Checkers, invocation: &Invocation) -> bool {
    let Checkers { now, faults_end_at, observations, losses, metadata, .. } = checkers;
    let volume = invocation.volume;
    let commits = observations.list_commits(volume);
    let Some((_, membership)) = commits.last() else { return true };
    // A volume with one member commits its watermarks every second.
    let unchanged = commits.iter().rev().take_while(|(_, commit)| {
        (commit.epoch, &commit.healthy_set) == (membership.epoch, &membership.healthy_set)
            && is_serving(commit)
    });
    let changed_at = unchanged.last().map_or(*now, |(time, _)| *time);
    let durable_count = losses.list_durable_members(observations, volume).len();
    let min_count = usize::from(observations.get_assigned_min_replica_count(volume));
    now.saturating_sub(changed_at.max(*faults_end_at).max(metadata.recovering_at)) < SETTLING_DURATION
        || checkers.recent_replies.is_queued(*now, invocation)
        || needs_silent_member(checkers, volume, membership)
        || membership.owner != invocation.owner
        || durable_count < min_count
        // A read of such a block is retried, also for a partial write, and later requests can wait for that.
        || losses.get_allowances(volume).unreadable_blocks
}

/// Whether the link to a member has been silent since its power loss, and no other member could evict it.
fn needs_silent_member(checkers: &Checkers, volume: VolumeId, membership: &Membership) -> bool {
    let Checkers { now, observations, losses, silent_links, .. } = checkers;
    let is_unconfirmed = |disk: DiskId, key| losses.get_loss(disk, key) > Loss::None;
    let is_silent = |disk: DiskId, key| {
        let redialed_at = silent_links.get_redial_time(disk, key, membership.epoch);
        redialed_at.is_some_and(|time| *now < time + SETTLING_DURATION) && is_unconfirmed(disk, key)
    };
    let mut members = membership.healthy_set.iter().copied();
    members
        .clone()
        .all(|disk| observations.iter_shards(volume).any(|key| is_unconfirmed(disk, key)))
        && members.any(|disk| observations.iter_shards(volume).any(|key| is_silent(disk, key)))
}

pub(super) fn check_error(
    checkers: &Checkers,
    invocation: &Invocation,
    error: OperationError,
) -> CheckResult {
    let Checkers { observations, losses, unreadable, .. } = checkers;
    let allowances = losses.get_allowances(invocation.volume);
    let since = invocation.invoked_at.saturating_sub(SHARED_READ_AGE);
    let commits = observations.list_commits(invocation.volume);
    let first_index = commits.partition_point(|(time, _)| *time <= since).saturating_sub(1);
    let mut healthy_sets = commits[first_index..].iter().map(|(_, commit)| &commit.healthy_set);
    let is_unreadable = |disk: &DiskId| {
        let record = losses.get_disk(*disk);
        record.has_damaged_data || record.read_failed_at >= Some(since)
    };
    let bytes = invocation.request.get_byte_range();
    let has_no_copy = |block| {
        let (key, index) = observations.locate_block(invocation.volume, block);
        let has_failed = |disk: &DiskId| unreadable.has_failed(key, index, *disk, since);
        healthy_sets.clone().any(|members| members.iter().all(has_failed))
    };
    let has_unreadable_block =
        (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)).any(has_no_copy);
    // A node with an outdated assignment can still export a deleted snapshot.
    let is_deleted = matches!(invocation.view, View::Snapshot(id)
        if checkers.deletion_times.get(&(invocation.volume, id))
            .is_some_and(|time| *time < invocation.invoked_at));
    let may_be_given_up = allowances.old_data && checkers.history.may_need_lost_data(invocation);
    let is_explained = match (error, invocation.request) {
        (OperationError::TimedOut, _) => may_time_out(checkers, invocation),
        (OperationError::NoSpace, Request::Write { .. } | Request::Zero { .. }) => {
            losses.has_full_disk(since)
        }
        // It has passed the revocation checker.
        (OperationError::Revoked, _) => true,
        (OperationError::DataLost, Request::Flush) => false,
        (OperationError::DataLost, _) if may_be_given_up || is_deleted => true,
        (OperationError::DataLost, _) if has_unreadable_block => {
            allowances.unreadable_blocks
                || healthy_sets.any(|members| members.iter().all(is_unreadable))
        }
        _ => false,
    };
    if is_explained && !checkers.are_errors_forbidden {
        return Ok(());
    }
    CheckerKind::Completion
        .report_violation(format!("no fault explains {error:?} for {invocation:?}"))
}

//! Executes one intent at a time on every shard, and commits its completion.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    CatalogChange, GroupStep, Intent, IntentAction, IntentId, MAX_SNAPSHOT_COUNT, ReplicaDirective,
};

use super::attempt::Stage;
use super::clone_guard::CloneVerdict;
use super::group_cut::GroupCut;
use super::{Phase, VolumeController};
use crate::exchange::{Command, ShardStatus};

/// An error in a clone's directory fails the source's store, which then serves nothing. So a clone is given up
/// once the last member has failed during it for this long.
const CLONE_ERROR_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct CloneErrors {
    intent: IntentId,
    first_error_at: Instant,
    is_timed_out: bool,
}

/// What follows once the running step is durable on every shard.
#[derive(Clone, Copy)]
enum NextStep {
    /// The running step deletes what an earlier attempt has left.
    Restart,
    /// The replicas record the completion before the metadata store does. A clone is repeated instead,
    /// because a rebuild target would get that record without the clone's store.
    Record,
    Commit,
}

pub(super) struct RunningIntent {
    pub id: IntentId,
    pub is_clone: bool,
    next_step: NextStep,
    pub group_cut: GroupCut,
    pub sequenced_count: u16,
    pub durable_count: u16,
}

impl VolumeController {
    pub(super) fn advance_intent(&mut self, now: Instant) {
        debug_assert!(matches!(self.phase, Phase::Serving));
        let mut attempts =
            self.context.trackers.values().filter_map(|tracker| tracker.attempt.as_ref());
        let is_joining = attempts.any(|attempt| attempt.stage >= Stage::Promoting);
        // A member that is about to retire would keep a store of the clone that no record names.
        let committer = &self.context.committer;
        let may_retire_member = !committer.is_idle()
            && self.context.spec.replicas.iter().any(|replica| {
                replica.directive == ReplicaDirective::Retiring && committer.is_member(replica.disk)
            });
        match (&mut self.intent, self.context.spec.intent) {
            (None, Some(intent)) if intent.action.get_target().is_some() && may_retire_member => {}
            (None, Some(intent))
                if intent.id > self.context.committer.membership.completed_intent
                    && !is_joining
                    && self.context.spec.group_step != Some(GroupStep::Prepare) =>
            {
                self.start_intent(now, intent);
            }
            (Some(intent), _) if intent.group_cut.is_held() => {}
            (Some(intent), _) if intent.durable_count == self.context.spec.shard_count => {
                let RunningIntent { id, is_clone, group_cut, .. } = *intent;
                match std::mem::replace(&mut intent.next_step, NextStep::Commit) {
                    NextStep::Restart => {
                        self.intent = None;
                        self.advance_intent(now);
                    }
                    NextStep::Record => {
                        intent.durable_count = 0;
                        self.context.broadcast_command(Command::CompleteIntent(id));
                    }
                    NextStep::Commit if self.context.committer.is_idle() => {
                        if is_clone && self.judge_clone(id) != CloneVerdict::Permitted {
                            tracing::debug!("clone starts again after the eviction of a member");
                            self.intent = None;
                            return self.advance_intent(now);
                        }
                        self.propose_change(now, |membership| {
                            membership.completed_intent = id;
                            if group_cut == GroupCut::Confirmed {
                                membership.group_intent = Some(id);
                            }
                        });
                    }
                    NextStep::Commit => {}
                }
            }
            _ => {}
        }
    }

    /// Records an I/O error of the last member. Returns whether a takeover should abandon the running clone.
    pub(super) fn record_clone_error(&mut self, now: Instant) -> bool {
        let Some(RunningIntent { id: intent, is_clone: true, .. }) = self.intent else {
            return false;
        };
        self.clone_errors.take_if(|errors| errors.intent != intent);
        let errors = self.clone_errors.get_or_insert(CloneErrors {
            intent,
            first_error_at: now,
            is_timed_out: false,
        });
        errors.is_timed_out = errors.first_error_at + CLONE_ERROR_TIMEOUT <= now;
        errors.is_timed_out
    }

    fn start_intent(&mut self, now: Instant, Intent { id, action }: Intent) {
        let statuses = &self.context.shard_statuses;
        let is_clone = action.get_target().is_some();
        // A clone that waited for space would hold back the snapshot deletions that free some.
        let lacks_space = is_clone
            && (self.blocked_intent == Some(id)
                || statuses.iter().any(|status| status.has_exhausted_member));
        let space_reason = lacks_space.then_some("a member's disk has no free space");
        let has_io_error = (self.clone_errors.as_ref())
            .is_some_and(|errors| errors.intent == id && errors.is_timed_out);
        let error_reason = has_io_error.then_some("a member's disk returns errors");
        // No tombstone would cover such a store.
        let is_unused_seed =
            matches!(action, IntentAction::Seed { .. }) && self.context.spec.is_clone_deleted;
        let seed_reason = is_unused_seed.then_some("no replica awaits the seed");
        let reason = space_reason
            .or(error_reason)
            .or(seed_reason)
            .or_else(|| find_refusal_reason(statuses, action));
        let lacks_log_space = statuses.iter().any(|status| status.lacks_log_space);
        let verdict = (is_clone && reason.is_none()).then(|| self.judge_clone(id));
        let lacks_blocks = verdict == Some(CloneVerdict::Refused);
        match reason.or(lacks_blocks.then_some("no member can read some blocks")) {
            // A running intent would stop the rebuild that moves the member to another disk.
            None if lacks_log_space || verdict == Some(CloneVerdict::Checking) => {}
            None => {
                let (command, next_step) =
                    plan_first_step(&self.context.shard_statuses, id, action);
                // No other first step takes the snapshot's cut.
                let group_step =
                    self.context.spec.group_step.filter(|_| matches!(next_step, NextStep::Record));
                self.intent = Some(RunningIntent {
                    id,
                    is_clone,
                    next_step,
                    group_cut: GroupCut::new(now, group_step),
                    sequenced_count: 0,
                    durable_count: 0,
                });
                self.context.broadcast_command(command);
                self.advance_group_cut(now);
            }
            Some(reason) if self.context.committer.is_idle() => {
                tracing::warn!(volume = %self.context.spec.id, ?action, reason, "refused an intent");
                self.propose_change(now, |membership| {
                    (membership.completed_intent, membership.failed_intent) = (id, id);
                    membership.no_space_intent = lacks_space.then_some(id);
                    membership.io_error_intent = has_io_error.then_some(id);
                    membership.lost_block_intent = lacks_blocks.then_some(id);
                });
                self.cancel_clone_check();
            }
            Some(_) => {}
        }
    }

    pub(super) fn clear_completed_intent(&mut self) {
        self.intent
            .take_if(|intent| intent.id <= self.context.committer.membership.completed_intent);
    }
}

/// A snapshot that every shard has is not created again: an evicted replica may have recorded its
/// completion, and a salvage trusts that record. One that only some shards have is deleted first, so that
/// the shards never hold the cuts of different attempts.
fn plan_first_step(
    statuses: &[ShardStatus],
    id: IntentId,
    action: IntentAction,
) -> (Command, NextStep) {
    match action {
        IntentAction::ChangeCatalog(CatalogChange::CreateSnapshot(snapshot))
            if statuses.iter().any(|status| status.snapshots.contains(&snapshot)) =>
        {
            if statuses.iter().all(|status| status.snapshots.contains(&snapshot)) {
                return (Command::CompleteIntent(id), NextStep::Commit);
            }
            let deletion = IntentAction::ChangeCatalog(CatalogChange::DeleteSnapshot(snapshot));
            (Command::ExecuteIntent(deletion), NextStep::Restart)
        }
        IntentAction::ChangeCatalog(_) => (Command::ExecuteIntent(action), NextStep::Record),
        IntentAction::SyncName { .. } => (Command::CompleteIntent(id), NextStep::Commit),
        IntentAction::Clone { .. } | IntentAction::CloneBase { .. } | IntentAction::Seed { .. } => {
            (Command::ExecuteIntent(action), NextStep::Commit)
        }
    }
}

/// After a salvage or a metadata restore, the manager's list of snapshots can differ from the
/// catalogs. A store would fail on such a request, and again after each restart.
fn find_refusal_reason(statuses: &[ShardStatus], action: IntentAction) -> Option<&'static str> {
    let mut catalogs = statuses.iter().map(|status| &status.snapshots);
    match action {
        IntentAction::ChangeCatalog(CatalogChange::Revert(snapshot))
        | IntentAction::Clone { snapshot, .. } => {
            catalogs.any(|ids| !ids.contains(&snapshot)).then_some("a shard lacks the snapshot")
        }
        IntentAction::ChangeCatalog(CatalogChange::CreateSnapshot(snapshot)) => catalogs
            .any(|ids| ids.len() >= MAX_SNAPSHOT_COUNT && !ids.contains(&snapshot))
            .then_some("a shard has the maximum snapshot count"),
        IntentAction::ChangeCatalog(_)
        | IntentAction::CloneBase { .. }
        | IntentAction::Seed { .. }
        | IntentAction::SyncName { .. } => None,
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::SnapshotId;

    use super::*;

    #[test]
    fn one_shard_can_refuse_an_intent() {
        let statuses = [1, MAX_SNAPSHOT_COUNT as u64].map(|count| ShardStatus {
            snapshots: (1..=count).map(SnapshotId).collect(),
            ..Default::default()
        });
        let is_refused =
            |change| find_refusal_reason(&statuses, IntentAction::ChangeCatalog(change)).is_some();
        assert!(is_refused(CatalogChange::CreateSnapshot(SnapshotId(5000))));
        assert!(!is_refused(CatalogChange::CreateSnapshot(SnapshotId(2))));
        assert!(is_refused(CatalogChange::Revert(SnapshotId(2))));
        assert!(!is_refused(CatalogChange::Revert(SnapshotId(1))));
    }
}

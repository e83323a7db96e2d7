//! Checks a replica that a takeover has left out. If the members that it reached were restored together with
//! their memory, this replica is the only evidence of that, and has the only copy of flushed writes.
//! A replica that a salvage or a lossy recovery has left out is kept in the same way, for a later salvage.

use std::time::Instant;

use pipevol_protocol::{
    BlockLoss, DiskId, Membership, Position, ReplicaDirective, ReplicaSpec, Retention,
    UnreachedMember, VolumeEventKind,
};

use super::VolumeController;
use super::attempt::{Attempt, Stage};

fn to_loss(member: &UnreachedMember) -> Option<BlockLoss> {
    let block_count = member.lost_write_count;
    (block_count > 0).then_some(BlockLoss { block_count, offsets: Vec::new() })
}

/// Sequences of different histories have no order, so a later `position` counts as at least one mutation.
fn count_mutations_after(source: Position, position: Position) -> u64 {
    if position > source { position.sequence.0.saturating_sub(source.sequence.0).max(1) } else { 0 }
}

/// The mutations for which `member` is kept. `attempt` has opened its stores.
fn count_lost_writes(membership: &Membership, member: &UnreachedMember, attempt: &Attempt) -> u64 {
    let counts = attempt.stores.iter().enumerate().filter_map(|(index, store)| {
        let store = store.as_ref()?;
        let source = member.source_positions.get(index);
        // A recovery whose loss an operator has accepted clears the history.
        let is_counted = member.lost_write_count > 0
            || member.survives_recovery
            || membership.history.iter().any(|end| end.epoch == store.rank.epoch);
        match source.filter(|_| membership.has_forgotten(store.rank.epoch)) {
            // A lineage without the store's epoch leaves all its mutations unshared.
            Some(&source) if member.predates_salvage => {
                Some(count_mutations_after(source, store.rank).min(store.unshared_write_count))
            }
            Some(&source) => Some(count_mutations_after(source, store.flushed?)),
            None if member.predates_salvage => is_counted.then_some(store.unshared_write_count),
            None => is_counted.then_some(store.lost_write_count),
        }
    });
    counts.fold(0, u64::saturating_add)
}

impl VolumeController {
    /// Returns whether `replica` must stay unchanged for now.
    pub(super) fn check_unreached_member(&mut self, now: Instant, replica: &ReplicaSpec) -> bool {
        let (disk, membership) = (replica.disk, &self.context.committer.membership);
        let Some(member) = membership.find_unreached_member(disk).cloned() else { return false };
        let attempt =
            self.context.get_attempt(disk).filter(|attempt| attempt.stage == Stage::Opened);
        let lost_write_count = match (to_loss(&member), attempt) {
            (Some(loss), _) if Some(&loss) == self.context.spec.accepted_loss.as_ref() => 0,
            // A later salvage may have returned to some or all of its writes.
            (Some(_), Some(attempt)) if member.predates_salvage && !attempt.has_damaged_store() => {
                match count_lost_writes(membership, &member, attempt) {
                    count if count == member.lost_write_count => return true,
                    count => count,
                }
            }
            (Some(_), _) => {
                if member.predates_salvage && !replica.directive.is_lost() {
                    self.context.open_replica_if_due(now, replica, |_| false);
                }
                return true;
            }
            (None, Some(attempt)) => count_lost_writes(membership, &member, attempt),
            (None, None) if replica.directive == ReplicaDirective::Retiring => {
                self.open_target(now, replica);
                return true;
            }
            (None, None) => return false,
        };
        if self.context.committer.is_idle() && self.context.check_spec_is_current(now) {
            let min_export =
                (!member.predates_salvage).then(|| self.context.get_failing_min_export());
            self.propose_change(now, |membership| {
                membership.unreached_members.retain(|member| member.disk != disk);
                if lost_write_count > 0 {
                    tracing::debug!("replica returns with flushed writes that the volume lacks");
                    membership
                        .unreached_members
                        .push(UnreachedMember { lost_write_count, ..member });
                    min_export.into_iter().for_each(|export| membership.fail_exports(export));
                }
            });
        }
        true
    }

    pub(super) fn get_lost_write_retention(&self) -> Option<Retention> {
        let mut members = self.context.committer.membership.unreached_members.iter();
        members.find_map(|member| self.build_retention(member))
    }

    pub(super) fn report_lost_writes(&mut self, previous: &Membership) {
        let members = self.context.committer.membership.unreached_members.iter();
        let mut changed = members.filter(|member| !previous.unreached_members.contains(member));
        let retention =
            changed.find_map(|member| Some((member.clone(), self.build_retention(member)?)));
        let Some((member, Retention { reason, .. })) = retention else { return };
        let (kind, advice) = match member.predates_salvage {
            true => (VolumeEventKind::RebuildFailed, "see"),
            false => (
                VolumeEventKind::DataLost,
                "the export fails every request, so stop its client and see",
            ),
        };
        self.context.emit_event(kind, format!("{reason}; {advice} `pipevol volume show`"));
    }

    /// The record of a replica on a removed disk stays, but applies only if that disk returns.
    fn build_retention(&self, member: &UnreachedMember) -> Option<Retention> {
        let loss = to_loss(member)?;
        let replica = self
            .context
            .find_replica(member.disk)
            .filter(|replica| !replica.directive.is_lost())?;
        let writes = match member.predates_salvage {
            true if member.survives_recovery => "writes that a recovery or a salvage has given up",
            true => "writes that a salvage has given up",
            false => "flushed writes that the others have lost",
        };
        let reason = format!(
            "the replica on {} is kept, because it has {} {writes}",
            replica.node, loss.block_count
        );
        Some(Retention { disks: vec![member.disk], loss: Some(loss), reason })
    }

    pub(super) fn has_lost_writes(&self, disk: DiskId) -> bool {
        let member = self.context.committer.membership.find_unreached_member(disk);
        member.is_some_and(|member| self.build_retention(member).is_some())
    }
}

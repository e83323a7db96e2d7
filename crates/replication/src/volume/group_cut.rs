//! Holds the cut of a snapshot until the other volumes of its group have theirs.

use std::time::{Duration, Instant};

use pipevol_protocol::{GroupProgress, GroupStep};

use super::{Phase, VolumeController};
use crate::exchange::Command;

/// Bounds the pause of the volume's writes, whatever happens to the manager or the other volumes.
const HOLD_TIMEOUT: Duration = Duration::from_millis(40);

/// It belongs to a running intent, so it ends with the epoch, as the shards' holds do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GroupCut {
    Held {
        deadline: Instant,
    },
    /// The cut was held until the manager released it.
    Confirmed,
    /// The snapshot is completed like any other, and belongs to no group.
    Absent,
}

impl GroupCut {
    pub fn new(now: Instant, step: Option<GroupStep>) -> Self {
        match step {
            Some(GroupStep::Hold) => Self::Held { deadline: now + HOLD_TIMEOUT },
            _ => Self::Absent,
        }
    }

    pub fn is_held(self) -> bool {
        matches!(self, Self::Held { .. })
    }
}

impl VolumeController {
    pub(super) fn advance_group_cut(&mut self, now: Instant) {
        let Some(intent) = &mut self.intent else { return };
        let GroupCut::Held { deadline } = intent.group_cut else { return };
        let (spec, epoch) = (&self.context.spec, self.context.committer.membership.epoch);
        let is_sequenced = intent.sequenced_count == spec.shard_count;
        let is_current = spec.intent.is_some_and(|ordered| ordered.id == intent.id);
        intent.group_cut = match spec.group_step.filter(|_| is_current) {
            Some(GroupStep::Hold) if !self.context.check_deadline(now, deadline) => return,
            Some(GroupStep::Release(released)) if released == epoch && is_sequenced => {
                GroupCut::Confirmed
            }
            _ => {
                tracing::debug!("cut of a snapshot group is released without a confirmation");
                GroupCut::Absent
            }
        };
        if is_sequenced {
            self.context.broadcast_command(Command::ReleaseCut);
        }
    }

    /// Report each change at once, because writes wait for the manager's answer.
    pub fn get_group_progress(&self) -> Option<GroupProgress> {
        let (spec, epoch) = (&self.context.spec, self.context.committer.membership.epoch);
        match &self.intent {
            _ if !matches!(self.phase, Phase::Serving) => None,
            Some(intent) => (intent.group_cut.is_held()
                && intent.sequenced_count == spec.shard_count)
                .then_some(GroupProgress::Holding(intent.id, epoch)),
            None => {
                spec.group_step.and(spec.intent).map(|intent| GroupProgress::Prepared(intent.id))
            }
        }
    }
}

//! A read returns the latest acknowledged write to each block, or a concurrent one, and never a
//! torn block. Snapshots, reverts and clones hold the volume's contents at one instant.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_checker::{Checker, ReadAnomaly, Request, Violation};
use pipevol_protocol::{ExportId, OperationResult, OwnerId, VolumeId};

use super::loss_model::LossModel;
use super::observations::{BLOCK_BYTES, Observations};
use super::{CheckResult, CheckerKind, Invocation};
use crate::environment::Time;

/// The blocks that were written since the last loss. Old data is never allowed in these.
#[derive(Default)]
struct RewrittenBlocks {
    loss_ended_at: Time,
    /// By export, because a revert replaces both the export and the blocks.
    acknowledgement_times: BTreeMap<(ExportId, u64), Time>,
}

#[derive(Default)]
pub(crate) struct HistoryChecker {
    pub model: Checker,
    /// The controllers that may hold a mutation whose client has stopped waiting.
    unsettled_owners: BTreeSet<OwnerId>,
    rewritten_blocks: BTreeMap<VolumeId, RewrittenBlocks>,
}

impl HistoryChecker {
    pub(super) fn check_reply(
        &mut self,
        now: Time,
        observations: &Observations,
        losses: &LossModel,
        invocation: &Invocation,
        result: &OperationResult,
    ) -> CheckResult {
        let Invocation { id, owner, volume, export, request, invoked_at, .. } = *invocation;
        let allows_old_data = losses.get_allowances(volume).old_data;
        let is_owner =
            observations.get_membership(volume).is_some_and(|latest| latest.owner == owner);
        let RewrittenBlocks { loss_ended_at, acknowledgement_times } =
            self.rewritten_blocks.entry(volume).or_default();
        if let (Request::Write { offset, length, .. }, Ok(_)) = (request, result)
            && allows_old_data
            && is_owner
            && invoked_at > *loss_ended_at
        {
            for block in offset.div_ceil(BLOCK_BYTES)..(offset + length) / BLOCK_BYTES {
                acknowledgement_times.entry((export, block)).or_insert(now);
            }
        }
        let is_rewritten = |block| {
            is_owner
                && acknowledgement_times
                    .get(&(export, block))
                    .is_some_and(|time| *time < invoked_at)
        };
        let may_be_old = |block| allows_old_data && !is_rewritten(block);
        match self.model.complete_with_old_zeros(id, result, may_be_old) {
            Err(Violation::Read { anomaly, block, .. })
                if may_be_old(block)
                    && !matches!(
                        anomaly,
                        ReadAnomaly::Corrupt { .. } | ReadAnomaly::Misdirected { .. }
                    ) =>
            {
                Ok(())
            }
            Err(violation) => CheckerKind::History.report_violation(violation.to_string()),
            Ok(()) => Ok(()),
        }
    }

    pub(super) fn abandon_operation(&mut self, invocation: &Invocation) {
        self.model.abandon(invocation.id);
        self.unsettled_owners.insert(invocation.owner);
    }

    /// No mutation of an earlier controller may take effect from now on.
    pub(super) fn record_takeover(&mut self, volume: VolumeId, owner: OwnerId) {
        if self.unsettled_owners.insert(owner) {
            self.model.settle_mutations(volume);
        }
    }

    pub(super) fn forget_rewritten_blocks(&mut self, loss_ended_at: Time, volume: VolumeId) {
        self.rewritten_blocks
            .insert(volume, RewrittenBlocks { loss_ended_at, ..Default::default() });
    }

    /// Allows the loss of unflushed writes, until [`Self::apply_allowances`] finds no cause for it.
    pub(super) fn begin_rollback(&mut self, volume: VolumeId) {
        self.model.begin_power_loss(volume);
        self.forget_rewritten_blocks(Time::MAX, volume);
    }

    pub(super) fn apply_allowances(&mut self, now: Time, losses: &LossModel, volume: VolumeId) {
        if losses.get_allowances(volume).rollback {
            return self.begin_rollback(volume);
        }
        self.model.end_power_loss(volume);
        if self.rewritten_blocks.get(&volume).is_some_and(|blocks| blocks.loss_ended_at > now) {
            self.forget_rewritten_blocks(now, volume);
        }
    }
}

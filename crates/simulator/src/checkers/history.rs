//! A read returns the latest acknowledged write to each block, or a concurrent one, and never a
//! torn block. Snapshots, reverts and clones hold the volume's contents at one instant.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_checker::{Checker, Request};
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

impl RewrittenBlocks {
    fn is_rewritten(&self, invocation: &Invocation, block: u64) -> bool {
        let time = self.acknowledgement_times.get(&(invocation.export, block));
        time.is_some_and(|time| *time < invocation.invoked_at)
    }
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
        let blocks = &self.rewritten_blocks[&volume];
        let may_be_old =
            |block| allows_old_data && !(is_owner && blocks.is_rewritten(invocation, block));
        let result = self.model.complete_with_old_zeros(id, result, may_be_old);
        result.or_else(|violation| CheckerKind::History.report_violation(violation.to_string()))
    }

    /// Whether `invocation` overlaps the last loss, or needs a block that was not written since.
    pub(super) fn may_need_lost_data(&self, invocation: &Invocation) -> bool {
        let blocks = &self.rewritten_blocks[&invocation.volume];
        let bytes = invocation.request.get_byte_range();
        let is_replaced = |block| {
            matches!(invocation.request, Request::Write { .. } | Request::Zero { .. })
                && (bytes.start.div_ceil(BLOCK_BYTES)..bytes.end / BLOCK_BYTES).contains(&block)
        };
        invocation.invoked_at <= blocks.loss_ended_at
            || (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES))
                .any(|block| !is_replaced(block) && !blocks.is_rewritten(invocation, block))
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

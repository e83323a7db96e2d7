//! A read returns the latest acknowledged write to each block, or a concurrent one, and never a
//! torn block. Snapshots, reverts and clones hold the volume's contents at one instant.

use std::collections::BTreeSet;

use pipevol_checker::{Checker, ReadAnomaly, Violation};
use pipevol_protocol::{OperationResult, OwnerId, VolumeId};

use super::loss_model::LossModel;
use super::{CheckResult, CheckerKind, Invocation};

#[derive(Default)]
pub(crate) struct HistoryChecker {
    pub model: Checker,
    /// The controllers that may hold a mutation whose client has stopped waiting.
    unsettled_owners: BTreeSet<OwnerId>,
}

impl HistoryChecker {
    pub(super) fn check_reply(
        &mut self,
        losses: &LossModel,
        invocation: &Invocation,
        result: &OperationResult,
    ) -> CheckResult {
        match self.model.complete(invocation.id, result) {
            Err(Violation::Read { anomaly, .. })
                if losses.get_allowances(invocation.volume).old_data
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

    pub(super) fn apply_allowances(&mut self, losses: &LossModel, volume: VolumeId) {
        if losses.get_allowances(volume).rollback {
            self.model.begin_power_loss(volume);
        } else {
            self.model.end_power_loss(volume);
        }
    }
}

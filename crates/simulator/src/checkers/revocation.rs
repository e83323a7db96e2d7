//! An export is revoked only after a fault has destroyed a synced copy of a write that the controller
//! no longer keeps. From then on, none of its requests succeeds.

use std::collections::BTreeMap;

use pipevol_protocol::{ExportId, Membership, OperationError, OperationResult, View, VolumeId};

use super::observations::Observations;
use super::{CheckResult, CheckerKind, Invocation};
use crate::cluster::ClientInfo;

#[derive(Default)]
pub(super) struct RevocationChecker {
    /// For each volume, the open export of the head that last had a successful request.
    active_exports: BTreeMap<VolumeId, ExportId>,
}

impl RevocationChecker {
    pub fn check_reply(
        &mut self,
        observations: &Observations,
        invocation: &Invocation,
        result: &OperationResult,
    ) -> CheckResult {
        let is_head = invocation.view == View::Head;
        let commits = observations.list_commits(invocation.volume).iter().rev();
        let revocations =
            commits.take_while(|(_, commit)| is_head && invocation.export < commit.min_export);
        let problem = match (result, revocations.last()) {
            (Err(OperationError::Revoked), None) => "failed, although its export is not revoked",
            (Ok(_), Some((revoked_at, _))) if *revoked_at < invocation.invoked_at => {
                "succeeded on a revoked export"
            }
            (Ok(_), _) if is_head => {
                self.active_exports.insert(invocation.volume, invocation.export);
                return Ok(());
            }
            _ => return Ok(()),
        };
        CheckerKind::Revocation.report_violation(format!("{invocation:?} {problem}"))
    }

    pub fn record_closed_export(&mut self, client: &ClientInfo) {
        self.active_exports
            .retain(|volume, export| (*volume, *export) != (client.volume, client.export));
    }

    /// Whether a client that has used the volume can still do so under `membership`.
    pub fn has_active_export(&self, volume: VolumeId, membership: &Membership) -> bool {
        self.active_exports.get(&volume).is_some_and(|export| *export >= membership.min_export)
    }
}

//! The decision of a takeover whose replicas are fenced: one pure function from evidence to a verdict.
//!
//! It is made again after each answer and each commit, until its verdict is the committed healthy set.
//! `takeover.rs` collects the evidence and executes the verdict, and `selection.rs` compares the stores.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, ExportId, FeatureLevel, IntentId, Membership, Position, Writer};

use super::selection::{
    ObservedReplica, SelectionError, has_acknowledged_writes, has_unproven_successor,
    has_writes_after, is_recovered_set_current, list_flush_bounds, list_proven_ranks,
    reaches_ranks, select_healthy_set, select_salvage_set,
};

pub(super) struct Evidence<'a> {
    pub membership: &'a Membership,
    pub replicas: Vec<ObservedReplica>,
    pub shard_count: usize,
    pub feature_level: FeatureLevel,
    /// The controller takes over from itself, and so knows what it has acknowledged.
    pub has_served: bool,
    /// The members that open and then fail each reconciliation, by descending count of failures.
    pub failing_members: Vec<DiskId>,
    /// Nothing shows yet that an unreached member's delay is its own fault.
    pub has_opening_member: bool,
    pub has_member_timeout_ended: bool,
    /// The previous verdict was [`SelectionError::Unreached`], and the timeout has not restarted yet.
    pub may_restart_timeout: bool,
    /// The writer to assume if the membership has none, and the previous owner did not stop cleanly.
    pub unrecorded_writer: Option<Writer>,
    /// The members for which this epoch has set [`Membership::may_lack_writes`].
    pub unproven_members: &'a [DiskId],
    /// [`Decision::proven_ranks`] of the previous decision in this epoch.
    pub proven_ranks: Option<Vec<Position>>,
    /// Present once every replica has answered or failed, because one that is still opening may be the newest.
    pub salvage: Option<SalvageRequest<'a>>,
}

pub(super) struct SalvageRequest<'a> {
    /// See [`pipevol_protocol::VolumeSpec::salvage_candidates`].
    pub candidates: &'a [DiskId],
    /// The value that fails the head's exports, if they still serve a client that may have seen lost writes.
    pub min_export: Option<ExportId>,
    /// The creation of a snapshot that is not complete.
    pub unfinished_snapshot: Option<IntentId>,
}

pub(super) struct Decision {
    pub verdict: Verdict,
    pub restarts_timeout: bool,
    /// See [`list_proven_ranks`]. They outlast the eviction of the members that gave the proof.
    pub proven_ranks: Option<Vec<Position>>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    AwaitMemberTimeout,
    AwaitOpeningMember,
    /// Commit [`Membership::may_lack_writes`] for this writer, before the members are confirmed.
    RecordPossibleLoss(Writer),
    /// Clear [`Membership::may_lack_writes`].
    RefuteLoss,
    /// Clear [`Membership::awaited_replicas`].
    ConfirmRecoveredSet,
    /// Commit [`Membership::flush_bounds`], if only the flushed writes of that set are proven.
    RecordFlushBounds(Vec<Position>),
    /// Commit this healthy set, or reconcile it if it is the committed one.
    Adopt(BTreeSet<DiskId>),
    Salvage(SalvageStep),
    Unavailable(SelectionError),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SalvageStep {
    /// This precedes the reconciliation, after which a later takeover would see no loss.
    FailExports(ExportId),
    /// A replica that the salvage gives up may have recorded the creation as complete, and a later salvage
    /// can select it. Another attempt would give the snapshot other contents.
    CancelSnapshot(IntentId),
    Adopt(BTreeSet<DiskId>),
    /// No replica has data. The salvage would otherwise select the first one that returns, however old that is.
    Abort,
}

pub(super) fn decide_takeover(evidence: &Evidence) -> Decision {
    let selection = evidence.select_members(&evidence.replicas);
    let selection =
        selection.map(|selected| evidence.select_without_failing_members().unwrap_or(selected));
    let (is_proven, proven_ranks) = match &selection {
        Ok(selected) => evidence.check_proofs(selected),
        Err(_) => (false, evidence.proven_ranks.clone()),
    };
    // After a shared fault, the members return moments apart.
    let restarts_timeout = selection.is_ok() && evidence.may_restart_timeout;
    let is_unreached = |replica: &ObservedReplica| replica.is_member && replica.stores.is_none();
    let is_incomplete = selection.is_err() || evidence.replicas.iter().any(is_unreached);
    let verdict = match (selection, &evidence.salvage) {
        _ if is_incomplete && (restarts_timeout || !evidence.has_member_timeout_ended) => {
            Verdict::AwaitMemberTimeout
        }
        (Ok(_), _) if evidence.has_opening_member => Verdict::AwaitOpeningMember,
        (Ok(selected), _) => evidence.judge_selection(selected, is_proven),
        (Err(_), Some(request)) => evidence.judge_salvage(request),
        (Err(error), None) => Verdict::Unavailable(error),
    };
    Decision { verdict, restarts_timeout, proven_ranks }
}

impl Evidence<'_> {
    fn select_members(
        &self,
        replicas: &[ObservedReplica],
    ) -> Result<BTreeSet<DiskId>, SelectionError> {
        select_healthy_set(replicas, &self.membership.watermarks, self.shard_count, self.has_served)
    }

    /// Leaves out the failing members, as far as the others suffice.
    fn select_without_failing_members(&self) -> Option<BTreeSet<DiskId>> {
        let mut replicas = self.replicas.clone();
        let selections = self.failing_members.iter().map_while(|disk| {
            let index = replicas.iter().position(|replica| replica.disk == *disk)?;
            let stores = replicas[index].stores.take();
            self.select_members(&replicas).ok().or_else(|| {
                // Its positions can show that the rebooted members have every write that it has.
                (replicas[index].stores, replicas[index].is_blocked) = (stores, true);
                self.select_members(&replicas).ok().filter(|selected| !selected.contains(disk))
            })
        });
        selections.last()
    }

    /// Returns whether the `selected` replicas provably have every acknowledged write, and the proven ranks.
    fn check_proofs(&self, selected: &BTreeSet<DiskId>) -> (bool, Option<Vec<Position>>) {
        let Self { replicas, has_served, .. } = self;
        let Membership { healthy_set, awaited_replicas, watermarks, may_lack_writes, .. } =
            self.membership;
        // An adopted replica, or one that an earlier epoch has confirmed, looks complete but may lack writes.
        let members = if *may_lack_writes { self.unproven_members } else { healthy_set };
        let have_every_write = |disks: BTreeSet<DiskId>| {
            has_acknowledged_writes(replicas, &disks, watermarks, *has_served)
        };
        // After a recovery, a replica that has lost power may have forgotten the eviction of the others.
        let is_set_known = awaited_replicas.is_empty()
            || (members.iter().all(|disk| have_every_write([*disk].into()))
                && !has_unproven_successor(replicas, members));
        let proven_ranks = (is_set_known && !has_served && !may_lack_writes)
            .then(|| list_proven_ranks(replicas, watermarks).or_else(|| self.proven_ranks.clone()))
            .flatten();
        let selected_members = members.iter().copied().filter(|disk| selected.contains(disk));
        let is_proven = (is_set_known && have_every_write(selected_members.collect()))
            || proven_ranks.as_ref().is_some_and(|ranks| reaches_ranks(replicas, selected, ranks));
        (is_proven, proven_ranks)
    }

    fn judge_selection(&self, selected: BTreeSet<DiskId>, is_proven: bool) -> Verdict {
        let Membership { writer, may_lack_writes, awaited_replicas, watermarks, .. } =
            self.membership;
        if !awaited_replicas.is_empty() {
            if is_recovered_set_current(&self.replicas, self.membership) {
                return Verdict::ConfirmRecoveredSet;
            }
            if self.membership.flush_bounds.is_empty()
                && self.feature_level >= FeatureLevel::V6
                && let Some(bounds) = list_flush_bounds(&self.replicas, self.membership)
            {
                return Verdict::RecordFlushBounds(bounds);
            }
        }
        // The watermarks of a recovered record may precede a clean stop.
        let is_unclean = !self.has_served
            && awaited_replicas.is_empty()
            && has_writes_after(&self.replicas, watermarks);
        match writer.or(self.unrecorded_writer.filter(|_| is_unclean)) {
            Some(writer) if !may_lack_writes && !is_proven => Verdict::RecordPossibleLoss(writer),
            _ if *may_lack_writes && is_proven && !self.unproven_members.is_empty() => {
                Verdict::RefuteLoss
            }
            _ => Verdict::Adopt(selected),
        }
    }

    fn judge_salvage(&self, request: &SalvageRequest) -> Verdict {
        let mut unopened = request.candidates.to_vec();
        unopened.retain(|disk| {
            self.replicas.iter().any(|replica| replica.disk == *disk && replica.stores.is_none())
        });
        if !unopened.is_empty() {
            return Verdict::Unavailable(SelectionError::UnopenedCandidates(unopened));
        }
        let selected = select_salvage_set(&self.replicas, self.membership, self.shard_count);
        Verdict::Salvage(match (selected, request.min_export, request.unfinished_snapshot) {
            (None, ..) => SalvageStep::Abort,
            (_, Some(min_export), _) => SalvageStep::FailExports(min_export),
            (_, _, Some(intent)) => SalvageStep::CancelSnapshot(intent),
            (Some(selected), None, None) => SalvageStep::Adopt(selected),
        })
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{Continuity, Epoch, Sequence, WriterState};

    use super::*;
    use crate::volume::selection::tests::build_awaited_replica;

    const WRITER: Writer =
        Writer { export: ExportId(1), client_boot_id: None, state: WriterState::Active };
    const REBOOTED: Option<Continuity> = Some(Continuity::Unproven);
    const CRASHED: Option<Continuity> = Some(Continuity::ProcessCrash);
    const RUNNING: Option<Continuity> = Some(Continuity::Uninterrupted);

    fn build_membership() -> Membership {
        Membership {
            healthy_set: [0, 1, 2].map(DiskId).into(),
            watermarks: vec![Position { epoch: Epoch(1), sequence: Sequence(0) }],
            writer: Some(WRITER),
            ..Membership::default()
        }
    }

    /// Three members at one position, after the member timeout. One without a continuity is unreached.
    fn build_evidence(membership: &Membership, members: [Option<Continuity>; 3]) -> Evidence<'_> {
        let replicas = members.into_iter().zip(0..).map(|(continuity, index)| {
            let mut replica = build_awaited_replica(DiskId(index), 1);
            (replica.is_member, replica.is_awaited) = (true, false);
            replica.stores = replica.stores.zip(continuity).map(|(mut stores, continuity)| {
                stores[0].as_mut().unwrap().continuity = continuity;
                stores
            });
            replica
        });
        Evidence {
            membership,
            replicas: replicas.collect(),
            shard_count: 1,
            feature_level: FeatureLevel::LATEST,
            has_served: false,
            failing_members: Vec::new(),
            has_opening_member: false,
            has_member_timeout_ended: true,
            may_restart_timeout: false,
            unrecorded_writer: None,
            unproven_members: &[],
            proven_ranks: None,
            salvage: None,
        }
    }

    fn build_set(indexes: &[u128]) -> BTreeSet<DiskId> {
        indexes.iter().copied().map(DiskId).collect()
    }

    #[test]
    fn member_is_left_out_only_after_the_timeout_and_with_proof_of_continuity() {
        let membership = build_membership();
        let unreached = |indexes| {
            Verdict::Unavailable(SelectionError::Unreached(Vec::from_iter(build_set(indexes))))
        };
        for (members, expected) in [
            ([RUNNING, None, None], Verdict::Adopt(build_set(&[0]))),
            ([CRASHED, CRASHED, None], Verdict::Adopt(build_set(&[0, 1]))),
            ([CRASHED, REBOOTED, None], unreached(&[2])),
            ([CRASHED, None, None], unreached(&[1, 2])),
        ] {
            let evidence = build_evidence(&membership, members);
            assert_eq!(decide_takeover(&evidence).verdict, expected, "{members:?}");
            let evidence = Evidence { has_member_timeout_ended: false, ..evidence };
            assert_eq!(decide_takeover(&evidence).verdict, Verdict::AwaitMemberTimeout);
        }
    }

    #[test]
    fn possible_loss_is_recorded_first_and_refuted_only_within_its_epoch() {
        let mut membership = build_membership();
        let decision = decide_takeover(&build_evidence(&membership, [REBOOTED; 3]));
        assert_eq!(decision.verdict, Verdict::RecordPossibleLoss(WRITER));

        membership.may_lack_writes = true;
        let evidence = build_evidence(&membership, [REBOOTED, REBOOTED, RUNNING]);
        assert_eq!(decide_takeover(&evidence).verdict, Verdict::Adopt(build_set(&[0, 1, 2])));
        let evidence = Evidence { unproven_members: &membership.healthy_set, ..evidence };
        assert_eq!(decide_takeover(&evidence).verdict, Verdict::RefuteLoss);
    }

    #[test]
    fn salvage_fails_the_exports_before_it_adopts_a_replica() {
        let membership = build_membership();
        for (members, min_export, expected) in [
            ([REBOOTED, None, None], Some(ExportId(2)), SalvageStep::FailExports(ExportId(2))),
            ([REBOOTED, None, None], None, SalvageStep::Adopt(build_set(&[0]))),
            ([None; 3], Some(ExportId(2)), SalvageStep::Abort),
        ] {
            let request = SalvageRequest { candidates: &[], min_export, unfinished_snapshot: None };
            let evidence =
                Evidence { salvage: Some(request), ..build_evidence(&membership, members) };
            assert_eq!(decide_takeover(&evidence).verdict, Verdict::Salvage(expected));
        }
    }
}

//! Commits one membership change at a time, and settles it.
//!
//! A commit that timed out may still arrive. Only a later successful compare-and-swap excludes
//! that, so a proposal is abandoned only if the manager refuses every copy of it as outdated.

use std::time::Instant;

use pipevol_protocol::{
    CommitOutcome, CommitRequest, DiskId, FeatureLevel, Membership, OwnerId, VolumeId, VolumeSpec,
};

use crate::timing::{MAX_REDIAL_INTERVAL, compute_retry_delay};

#[expect(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub(super) enum Settlement {
    /// This owner's record has advanced from `previous`: to the proposal or, if the manager refused
    /// that, to a copy of `previous`.
    Advanced {
        previous: Membership,
    },
    /// Another owner has changed the record.
    Conflict,
    NotAssigned,
}

struct Proposal {
    request: CommitRequest,
    /// Absent while the request is in flight.
    send_at: Option<Instant>,
    failure_count: u32,
    is_recovering: bool,
    is_deferred: bool,
    proposed_set: Vec<DiskId>,
}

pub(super) struct Committer {
    volume: VolumeId,
    pub owner: OwnerId,
    /// The latest record known to be committed.
    pub membership: Membership,
    proposal: Option<Proposal>,
    pub last_proposal_at: Instant,
    /// See [`CommitRequest::spec_version`].
    spec_version: u64,
    /// The manager has a later specification, so no proposal that needs it is made before this time.
    pub outdated_until: Option<Instant>,
}

impl Committer {
    pub fn new(spec: &VolumeSpec, owner: OwnerId, membership: Membership, now: Instant) -> Self {
        Self {
            volume: spec.id,
            owner,
            membership,
            proposal: None,
            last_proposal_at: now,
            spec_version: spec.description.version,
            outdated_until: None,
        }
    }

    pub fn set_spec_version(&mut self, spec_version: u64) {
        if std::mem::replace(&mut self.spec_version, spec_version) != spec_version {
            self.outdated_until = None;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.proposal.is_none()
    }

    pub fn is_failing(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| proposal.failure_count > 0)
    }

    pub fn is_member(&self, disk: DiskId) -> bool {
        self.membership.healthy_set.contains(&disk)
    }

    /// Whether `disk` is in the union of the committed and the proposed set.
    pub fn may_be_member(&self, disk: DiskId) -> bool {
        let is_proposed = |proposal: &Proposal| proposal.proposed_set.contains(&disk);
        self.is_member(disk) || self.proposal.as_ref().is_some_and(is_proposed)
    }

    pub fn propose(&mut self, now: Instant, update: impl FnOnce(&mut Membership)) {
        assert!(self.is_idle(), "the previous proposal is not settled");
        let mut membership = self.membership.clone();
        update(&mut membership);
        self.last_proposal_at = now;
        let proposed_set = membership.healthy_set.clone();
        let request = self.build_request(membership);
        self.proposal = Some(Proposal {
            request,
            send_at: Some(now),
            failure_count: 0,
            is_recovering: false,
            is_deferred: false,
            proposed_set,
        });
    }

    /// Sets [`CommitRequest::is_slow_eviction`] in the proposal that was just made.
    pub fn mark_slow_eviction(&mut self) {
        if let Some(proposal) = &mut self.proposal {
            proposal.request.is_slow_eviction = true;
        }
    }

    /// The healthy set in the request, if that is due to be sent.
    pub fn find_due_healthy_set(&self, now: Instant) -> Option<&[DiskId]> {
        let proposal = self.proposal.as_ref()?;
        (proposal.send_at? <= now).then_some(&proposal.request.membership.healthy_set)
    }

    /// See [`CommitRequest::unreachable_members`].
    pub fn set_unreachable_members(&mut self, members: Vec<DiskId>) {
        if let Some(proposal) = &mut self.proposal {
            proposal.request.unreachable_members = members;
        }
    }

    pub fn list_unreachable_members(&self) -> &[DiskId] {
        self.proposal.as_ref().map_or(&[], |proposal| &proposal.request.unreachable_members)
    }

    /// Whether the manager's last answer was [`CommitOutcome::Deferred`], and it may give that answer again.
    pub fn is_deferred(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| proposal.is_deferred)
            && !self.list_unreachable_members().is_empty()
    }

    /// The member that the request removes, if it is due to be sent again.
    pub fn find_repeated_removal(&self, now: Instant) -> Option<DiskId> {
        let proposal = self.proposal.as_ref()?;
        let is_due = proposal.failure_count > 0 && proposal.send_at? <= now;
        let mut members = self.membership.healthy_set.iter().copied();
        members.find(|disk| is_due && !proposal.request.membership.healthy_set.contains(disk))
    }

    /// Sends an unchanged membership instead. An earlier request may still succeed, and either settles both.
    pub fn withdraw_proposal(&mut self) {
        let request = self.build_request(self.membership.clone());
        if let Some(proposal) = &mut self.proposal {
            proposal.request = request;
        }
    }

    /// Whether the commit waits for the manager to recover the record.
    pub fn is_recovering(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| proposal.is_recovering)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.proposal.as_ref()?.send_at
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<CommitRequest> {
        let proposal = self.proposal.as_mut()?;
        proposal.send_at.take_if(|send_at| *send_at <= now)?;
        Some(proposal.request.clone())
    }

    pub fn handle_result(
        &mut self,
        now: Instant,
        result: Option<CommitOutcome>,
    ) -> Option<Settlement> {
        let mut proposal = self.proposal.take()?;
        let is_owner = self.membership.owner == self.owner;
        proposal.is_recovering = result == Some(CommitOutcome::Recovering);
        proposal.is_deferred = result == Some(CommitOutcome::Deferred);
        match result {
            Some(CommitOutcome::Deferred) => {
                tracing::debug!("commit waits, because other controllers reach its removed member")
            }
            Some(CommitOutcome::Recovering) => {
                tracing::debug!("commit waits for the recovery of the record")
            }
            None => tracing::debug!("commit outcome is unknown"),
            Some(CommitOutcome::NotAssigned) => return Some(Settlement::NotAssigned),
            Some(CommitOutcome::Outdated) => {
                tracing::debug!("manager refused a proposal from an old specification");
                self.outdated_until = (proposal.request.spec_version == self.spec_version)
                    .then(|| now + MAX_REDIAL_INTERVAL);
                return None;
            }
            Some(CommitOutcome::Current(stored)) => {
                if stored.owner == self.owner && stored.revision > self.membership.revision {
                    let previous = std::mem::replace(&mut self.membership, stored);
                    return Some(Settlement::Advanced { previous });
                } else if is_owner && stored == self.membership {
                    tracing::debug!("manager refused a proposal");
                    proposal.request = self.build_request(stored);
                } else if is_owner && !stored.supersedes(self.membership.get_stamp()) {
                    tracing::debug!("metadata store has an old membership");
                } else {
                    tracing::debug!("commit conflicts with another owner");
                    self.membership = stored;
                    return Some(Settlement::Conflict);
                }
            }
        }
        proposal.send_at = Some(now + compute_retry_delay(proposal.failure_count));
        proposal.failure_count = proposal.failure_count.saturating_add(1);
        self.proposal = Some(proposal);
        None
    }

    fn build_request(&self, mut membership: Membership) -> CommitRequest {
        let expected = self.membership.get_stamp();
        membership.revision = expected.revision.successor();
        CommitRequest {
            volume: self.volume,
            expected,
            membership,
            spec_version: self.spec_version,
            feature_level: FeatureLevel::LATEST,
            is_slow_eviction: false,
            unreachable_members: Vec::new(),
        }
    }
}

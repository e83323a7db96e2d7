//! A replica that was cut off or is stale serves no read, is no source and joins no healthy set
//! until a rebuild has made it identical. A deposed controller, whose replicas are all stale by
//! then, answers no read.

use std::collections::BTreeMap;

use pipevol_protocol::{DiskId, Epoch, Request, ShardKey, StoreRequest, VolumeId};

use super::loss_model::LossModel;
use super::observations::{LinkKey, Observations, is_serving};
use super::{CheckResult, CheckerKind, Invocation};

/// The latest reconciliation or rebuild of one store in one epoch.
#[derive(Clone, Copy)]
struct Rebuild {
    /// The number of commits before its start. Only a later one makes the store a member.
    commit_count: usize,
    is_finished: bool,
}

#[derive(Default)]
pub(super) struct StalenessChecker {
    rebuilds: BTreeMap<(DiskId, ShardKey, Epoch), Rebuild>,
}

impl StalenessChecker {
    pub fn check_request(
        &mut self,
        observations: &Observations,
        link: LinkKey,
        request: &Request,
    ) -> CheckResult {
        if let Request::Fetch(fetch) = request
            && !self.is_rebuilt(fetch.source.disk, link.key, link.epoch)
        {
            return CheckerKind::Staleness
                .report_violation(format!("{fetch:?} names a stale replica: {link:?}"));
        }
        let Request::Store(request) = request else { return Ok(()) };
        let (store, commits) =
            ((link.disk, link.key, link.epoch), observations.list_commits(link.key.volume));
        let find_finished = || self.rebuilds.get(&store).filter(|rebuild| rebuild.is_finished);
        let is_allowed = match request {
            StoreRequest::Reset(state) => {
                let is_finished = state.lineage.rebuild.is_none();
                self.rebuilds.insert(store, Rebuild { commit_count: commits.len(), is_finished });
                true
            }
            StoreRequest::SetLineage(lineage) => {
                let is_finished = lineage.rebuild.is_none();
                self.rebuilds.entry(store).and_modify(|rebuild| rebuild.is_finished = is_finished);
                true
            }
            StoreRequest::ReadVersions { .. } => find_finished().is_some(),
            StoreRequest::Read { .. }
            | StoreRequest::ListAllocated { .. }
            | StoreRequest::ListDifferences { .. }
            | StoreRequest::Clone { .. }
            | StoreRequest::CloneHead { .. } => {
                let later_commits =
                    find_finished().map_or(&[][..], |rebuild| &commits[rebuild.commit_count..]);
                later_commits.iter().any(|(_, commit)| {
                    commit.epoch == link.epoch && commit.healthy_set.contains(&link.disk)
                })
            }
            _ => true,
        };
        if is_allowed {
            return Ok(());
        }
        CheckerKind::Staleness
            .report_violation(format!("{request:?} was sent to a stale replica: {link:?}"))
    }

    pub fn is_rebuilt(&self, disk: DiskId, key: ShardKey, epoch: Epoch) -> bool {
        self.rebuilds.get(&(disk, key, epoch)).is_some_and(|rebuild| rebuild.is_finished)
    }

    pub fn check_join(
        &self,
        observations: &Observations,
        volume: VolumeId,
        epoch: Epoch,
        disk: DiskId,
    ) -> CheckResult {
        if observations.iter_shards(volume).all(|key| self.is_rebuilt(disk, key, epoch)) {
            return Ok(());
        }
        CheckerKind::Staleness
            .report_violation(format!("{disk:?} joined {volume:?} before its rebuild ended"))
    }
}

/// Checks a request that has succeeded.
pub(super) fn check_read_owner(
    observations: &Observations,
    losses: &LossModel,
    invocation: &Invocation,
) -> CheckResult {
    use pipevol_checker::Request::{BlockStatus, Read};
    if !matches!(invocation.request, Read { .. } | BlockStatus { .. })
        || losses.get_allowances(invocation.volume).old_data
    {
        return Ok(());
    }
    let commits = observations.list_commits(invocation.volume).iter().rev();
    let mut later_commits = commits.take_while(|(_, commit)| commit.owner != invocation.owner);
    match later_commits.find(|(time, commit)| *time < invocation.invoked_at && is_serving(commit)) {
        Some((_, commit)) => CheckerKind::Staleness.report_violation(format!(
            "a deposed controller answered {invocation:?} after the takeover {commit:?}"
        )),
        None => Ok(()),
    }
}

//! Any node can report any volume. A claim counts only if its node has held that volume.

use pipevol_protocol::{Epoch, Membership};

use super::ClusterView;
use super::evidence::Claim;
use crate::rules::records::VolumeRecord;

pub(super) struct SortedClaims<'a> {
    /// The first `listed_count` are from the nodes that the record lists, or that their copies list.
    /// The nodes of the others know the random id of one of the volume's epochs.
    pub trusted: Vec<&'a Claim>,
    pub listed_count: usize,
    pub untrusted: Vec<&'a Claim>,
}

impl<'a> SortedClaims<'a> {
    /// Without a record, every claim is trusted and none is listed.
    pub fn new(
        view: ClusterView,
        record: Option<&VolumeRecord>,
        claims: Vec<&'a Claim>,
        preferred_node: Option<&str>,
    ) -> Self {
        let Some(record) = record else {
            return Self { trusted: claims, listed_count: 0, untrusted: Vec::new() };
        };
        let mut sorted = Self { trusted: Vec::new(), listed_count: 0, untrusted: claims };
        let source = record.clone_source.and_then(|id| view.find_record(id));
        sorted.extend_trust(|claim, _| {
            is_listed(claim, record, &record.membership)
                || claim.evidence.disk.is_some_and(|disk| {
                    view.tombstones.contains_key(&(disk, record.id))
                        || source.is_some_and(|source| source.is_placed(disk))
                })
        });
        sorted.listed_count = sorted.trusted.len();
        sorted.extend_trust(|claim, trusted| {
            let mut memberships = trusted
                .iter()
                .filter_map(|other| other.get_membership())
                .chain([&record.membership]);
            preferred_node == Some(&claim.node)
                || memberships.any(|membership| shares_epoch(claim, membership))
        });
        sorted
    }

    fn extend_trust(&mut self, is_trusted: impl Fn(&Claim, &[&Claim]) -> bool) {
        let is_listed_by =
            |claim: &Claim, other: &Claim| match (&other.description, other.get_membership()) {
                (Some(description), Some(membership)) => is_listed(claim, description, membership),
                (_, membership) => membership
                    .zip(claim.evidence.disk)
                    .is_some_and(|(membership, disk)| membership.healthy_set.contains(&disk)),
            };
        while let Some(index) = self.untrusted.iter().position(|claim| {
            is_trusted(claim, &self.trusted)
                || self.trusted.iter().any(|other| is_listed_by(claim, other))
        }) {
            self.trusted.push(self.untrusted.remove(index));
        }
    }
}

fn is_listed(claim: &Claim, description: &VolumeRecord, membership: &Membership) -> bool {
    match claim.evidence.disk {
        Some(disk) => description.is_placed(disk) || membership.healthy_set.contains(&disk),
        None => description.controller == claim.node,
    }
}

fn shares_epoch(claim: &Claim, membership: &Membership) -> bool {
    let own_ends = claim.get_membership().into_iter().flat_map(Membership::iter_epoch_ends);
    let mut own_epochs = own_ends.chain(claim.iter_stamps()).map(|stamp| stamp.epoch);
    let is_shared = |epoch: Epoch| membership.iter_epoch_ends().any(|end| end.epoch == epoch);
    own_epochs.any(|epoch| epoch.number() > 0 && is_shared(epoch))
}

//! Any node can report any volume. A claim counts if the record lists its node, or if it comes with a
//! newer record, which only a manager can have issued. That record lists further nodes.

use pipevol_protocol::Membership;

use super::evidence::Claim;
use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;

pub(super) struct SortedClaims<'a> {
    pub trusted: Vec<&'a Claim>,
    pub untrusted: Vec<&'a Claim>,
}

impl<'a> SortedClaims<'a> {
    /// Without a record, every claim is trusted.
    pub fn new(
        cluster: &Cluster,
        record: Option<&VolumeRecord>,
        mut untrusted: Vec<&'a Claim>,
        preferred_node: Option<&str>,
    ) -> Self {
        let Some(record) = record else {
            return Self { trusted: untrusted, untrusted: Vec::new() };
        };
        let source = record.clone_source.and_then(|id| cluster.volumes.find_record(id));
        let proofs = Vec::from_iter(
            untrusted.iter().copied().filter(|claim| claim.proves_newer_record(record)),
        );
        let is_trusted = |claim: &mut &Claim| {
            is_listed(claim, Some(record), Some(&record.membership))
                || claim
                    .evidence
                    .disk
                    .zip(source)
                    .is_some_and(|(disk, source)| source.is_placed(disk))
                || claim.proves_newer_record(record)
                || proofs.iter().any(|proof| {
                    is_listed(claim, proof.description.as_deref(), proof.get_membership())
                })
                || preferred_node == Some(&claim.node)
        };
        Self { trusted: untrusted.extract_if(.., is_trusted).collect(), untrusted }
    }
}

fn is_listed(
    claim: &Claim,
    description: Option<&VolumeRecord>,
    membership: Option<&Membership>,
) -> bool {
    match claim.evidence.disk {
        Some(disk) => {
            description.is_some_and(|description| description.is_placed(disk))
                || membership.is_some_and(|membership| membership.healthy_set.contains(&disk))
        }
        None => description.is_some_and(|description| description.controller == claim.node),
    }
}

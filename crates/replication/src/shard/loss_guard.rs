//! Lets a chunk mark data as lost only while its scans still show every copy.
//!
//! Several jobs can work on one range. Since a scan, another job may have restored the data, or a
//! replica that has it may have joined.

use pipevol_protocol::BlockRange;

use super::replica_set::ReplicaSet;
use crate::exchange::LinkId;

/// A request that gives a replica intact versions, or ends its lost range.
pub(super) struct Restoration {
    pub link: LinkId,
    pub blocks: BlockRange,
}

#[derive(Default)]
pub(super) struct LossGuard {
    /// The members and the target when the scan started.
    links: Vec<LinkId>,
    restored_ranges: Vec<BlockRange>,
}

impl LossGuard {
    pub fn new(links: Vec<LinkId>) -> Self {
        Self { links, restored_ranges: Vec::new() }
    }

    /// Returns whether `restoration` outdates the scans.
    pub fn observe_restoration(&mut self, restoration: &Restoration) -> bool {
        let is_scanned = self.links.contains(&restoration.link);
        self.restored_ranges.extend(is_scanned.then(|| restoration.blocks.clone()));
        is_scanned
    }

    pub fn permits_mark(&self, replicas: &ReplicaSet, blocks: &BlockRange) -> bool {
        let is_disjoint =
            |range: &BlockRange| range.end <= blocks.start || blocks.end <= range.start;
        self.restored_ranges.iter().all(is_disjoint)
            && replicas
                .iter_required()
                .all(|peer| peer.get_open_link().is_some_and(|link| self.links.contains(&link.id)))
    }
}

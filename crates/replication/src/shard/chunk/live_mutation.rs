//! Removes from a chunk's pending copies what a client has changed since their scan.

use pipevol_protocol::{BlockIndex, BlockRange, Content, Generation, Mutation, VersionKey};

use crate::shard::log::get_range;
use crate::shard::scan::Differences;

pub(super) struct LiveMutation {
    pub range: BlockRange,
    generation: Generation,
    kind: MutationKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MutationKind {
    Write,
    Trim,
    CatalogChange,
}

impl LiveMutation {
    pub fn new(mutation: &Mutation, generation: Generation) -> Self {
        let (range, kind) = match mutation {
            Mutation::Write { .. } => (get_range(mutation), MutationKind::Write),
            Mutation::Trim(_) => (get_range(mutation), MutationKind::Trim),
            Mutation::ChangeCatalog(_) => (0..BlockIndex::MAX, MutationKind::CatalogChange),
        };
        Self { range, generation, kind }
    }

    /// The target may discard a `Zero` while it lacks the older versions that the `Zero` must hide.
    /// Their copy therefore repeats the `Zero` of a trim. A catalog change can delete the last view
    /// of any version, so it excludes all of them.
    pub fn exclude_from(&self, differences: &mut Differences) {
        let to_key = |block| VersionKey { block, generation: Generation(0) };
        let keys = to_key(self.range.start)..to_key(self.range.end);
        let is_excluded = |key: &VersionKey, _: &mut _| {
            self.kind == MutationKind::CatalogChange || key.generation == self.generation
        };
        if differences.extract_if(keys.clone(), is_excluded).count() > 0 {
            tracing::debug!("live mutation superseded a pending copy");
        }
        if self.kind == MutationKind::Trim {
            for block in Vec::from_iter(differences.range(keys).map(|(key, _)| key.block)) {
                let key = VersionKey { block, generation: self.generation };
                differences.insert(key, Some(Content::Zero));
            }
        }
    }
}

//! The snapshots of a shard, as a tree of generations.

use serde::{Deserialize, Serialize};

use crate::{Generation, IntentId, Sequence, SnapshotId};

pub const MAX_SNAPSHOT_COUNT: usize = 1024;

/// A readable state of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum View {
    Head,
    Snapshot(SnapshotId),
}

/// Every change can be repeated after an interruption: creating an existing snapshot replaces it,
/// and naming an absent snapshot does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CatalogChange {
    CreateSnapshot(SnapshotId),
    DeleteSnapshot(SnapshotId),
    Revert(SnapshotId),
    /// Raises the head to a generation that a stale replica has used, so that a rebuild sees that
    /// replica's versions and removes them. Never part of an intent.
    AdvanceHead(Generation),
    /// Sets [`Catalog::completed_intent`]. Never part of an intent.
    CompleteIntent(IntentId),
}

/// A run of consecutive generations that a revert started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub first: Generation,
    pub parent: Generation,
}

/// A store keys each block version by `(block, generation)`, and writes go to `head`. The parent
/// of a generation is its predecessor, unless it is the first of a [`Branch`]. A view sees, for each
/// block, the version in the nearest ancestor of its generation, that generation included.
///
/// The catalog is a pure function of the sequenced changes, so the controller and every replica
/// compute the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// Always the highest generation.
    pub head: Generation,
    /// In ascending order of generation.
    pub snapshots: Vec<(SnapshotId, Generation)>,
    /// In ascending order. A branch that no view descends from is dropped, which is harmless:
    /// its generations then appear as descendants, never ancestors, of the preceding branch.
    pub branches: Vec<Branch>,
    /// The sequence of the latest change to the fields above.
    pub changed_at: Sequence,
    /// The latest intent that was durable on every shard. Once every shard records it, the
    /// intent is not executed again, even if old metadata lists it as pending.
    pub completed_intent: IntentId,
}

impl Catalog {
    pub fn get_generation(&self, view: View) -> Option<Generation> {
        match view {
            View::Head => Some(self.head),
            View::Snapshot(id) => {
                self.snapshots.iter().find(|snapshot| snapshot.0 == id).map(|snapshot| snapshot.1)
            }
        }
    }

    /// The generations of all snapshots and of the head, in ascending order.
    pub fn iter_views(&self) -> impl Iterator<Item = Generation> + '_ {
        self.snapshots.iter().map(|snapshot| snapshot.1).chain([self.head])
    }

    /// Whether `ancestor` is `descendant` or one of its ancestors.
    pub fn is_ancestor(&self, ancestor: Generation, mut descendant: Generation) -> bool {
        while ancestor <= descendant {
            match self.find_branch(descendant).map(|index| self.branches[index]) {
                Some(branch) if ancestor < branch.first => descendant = branch.parent,
                _ => return true,
            }
        }
        false
    }

    pub fn has_ancestor_in(
        &self,
        descendant: Generation,
        generations: impl IntoIterator<Item = Generation>,
    ) -> bool {
        generations.into_iter().any(|generation| self.is_ancestor(generation, descendant))
    }

    pub fn apply_change(&mut self, change: CatalogChange, sequence: Sequence) {
        match change {
            CatalogChange::CreateSnapshot(id) => {
                self.snapshots.retain(|snapshot| snapshot.0 != id);
                self.snapshots.push((id, self.head));
                self.head = self.head.successor();
            }
            CatalogChange::DeleteSnapshot(id) => self.snapshots.retain(|snapshot| snapshot.0 != id),
            CatalogChange::AdvanceHead(head) => self.head = self.head.max(head),
            CatalogChange::CompleteIntent(id) => {
                self.completed_intent = id;
                return;
            }
            CatalogChange::Revert(id) => {
                if let Some(parent) = self.get_generation(View::Snapshot(id)) {
                    self.head = self.head.successor();
                    self.branches.push(Branch { first: self.head, parent });
                }
            }
        }
        self.changed_at = sequence;
        self.prune_branches();
    }

    /// The catalog of a clone of `snapshot`: the same data, and no snapshots or intents.
    pub fn derive_clone(&self, snapshot: SnapshotId) -> Option<Self> {
        self.get_generation(View::Snapshot(snapshot))?;
        let mut catalog = self.clone();
        catalog.apply_change(CatalogChange::Revert(snapshot), Sequence(0));
        Some(catalog.derive_head_clone())
    }

    /// The same for a clone of the head, which continues its generation.
    #[must_use]
    pub fn derive_head_clone(&self) -> Self {
        let mut catalog =
            Self { head: self.head, branches: self.branches.clone(), ..Self::default() };
        catalog.prune_branches();
        catalog
    }

    pub fn find_branch(&self, generation: Generation) -> Option<usize> {
        self.branches.partition_point(|branch| branch.first <= generation).checked_sub(1)
    }

    fn prune_branches(&mut self) {
        let mut is_used = vec![false; self.branches.len()];
        for mut generation in self.iter_views() {
            while let Some(index) = self.find_branch(generation).filter(|index| !is_used[*index]) {
                is_used[index] = true;
                generation = self.branches[index].parent;
            }
        }
        let mut is_used = is_used.into_iter();
        self.branches.retain(|_| is_used.next() == Some(true));
    }
}

#[cfg(test)]
mod tests {
    use super::CatalogChange::*;
    use super::*;

    fn build_catalog(changes: &[CatalogChange]) -> Catalog {
        let mut catalog = Catalog::default();
        changes.iter().for_each(|change| catalog.apply_change(*change, Sequence(1)));
        catalog
    }

    fn list_head_ancestors(catalog: &Catalog) -> Vec<u32> {
        (0..10).filter(|value| catalog.is_ancestor(Generation(*value), catalog.head)).collect()
    }

    #[test]
    fn revert_hides_later_generations_and_keeps_their_snapshots() {
        let [first, second] = [SnapshotId(1), SnapshotId(2)];
        let catalog =
            build_catalog(&[CreateSnapshot(first), CreateSnapshot(second), Revert(first)]);
        assert_eq!(list_head_ancestors(&catalog), [0, 3]);
        assert_eq!(list_head_ancestors(&catalog.derive_clone(second).unwrap()), [0, 1, 4]);
    }

    #[test]
    fn repeated_reverts_do_not_grow_the_catalog() {
        let id = SnapshotId(1);
        let catalog = build_catalog(&[CreateSnapshot(id), Revert(id), Revert(id), Revert(id)]);
        assert_eq!(catalog.branches.len(), 1);
        assert_eq!(list_head_ancestors(&catalog), [0, 4]);
    }
}

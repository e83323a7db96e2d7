//! Decides which versions of a block the views of a catalog see, without visiting each view.
//!
//! The views that see a version are those that descend from its generation, less those that
//! descend from the versions directly below it in the generation tree.

use pipevol_protocol::{Catalog, Generation, SnapshotId};
use smallvec::SmallVec;

use super::entry::{Entry, Garbage};
use super::lost::{Loss, LostRanges};

/// A summary of a set of views. If the set has one member, `index_sum` identifies it.
#[derive(Clone, Copy, Default)]
struct ViewSet {
    count: u32,
    index_sum: u32,
}

/// A generation that is a view or the parent of a branch.
struct Anchor {
    generation: Generation,
    branch_start: Generation,
    descendants: ViewSet,
}

struct VersionNode {
    viewers: ViewSet,
    /// The index of the nearest ancestor among the block's versions.
    parent: Option<usize>,
}

pub struct Visibility {
    pub catalog: Catalog,
    /// In ascending order.
    anchors: Vec<Anchor>,
}

impl Visibility {
    pub fn new(catalog: Catalog) -> Self {
        let views: Vec<_> = catalog.iter_views().collect();
        let mut generations = views.clone();
        generations.extend(catalog.branches.iter().map(|branch| branch.parent));
        generations.sort();
        generations.dedup();
        let mut sets = vec![ViewSet::default(); generations.len()];
        let mut anchors = Vec::with_capacity(generations.len());
        for (index, generation) in generations.iter().copied().enumerate().rev() {
            let mut descendants = sets[index];
            if let Ok(view_index) = views.binary_search(&generation) {
                descendants.count += 1;
                descendants.index_sum += view_index as u32;
            }
            let branch = catalog.find_branch(generation).map(|index| &catalog.branches[index]);
            let branch_start = branch.map_or(Generation(0), |branch| branch.first);
            let parent = (index.checked_sub(1).filter(|lower| generations[*lower] >= branch_start))
                .or_else(|| generations.binary_search(&branch?.parent).ok());
            if let Some(parent) = parent {
                sets[parent].count += descendants.count;
                sets[parent].index_sum += descendants.index_sum;
            }
            anchors.push(Anchor { generation, branch_start, descendants });
        }
        anchors.reverse();
        Self { catalog, anchors }
    }

    /// The version that the view at `generation` sees.
    pub fn find_visible<'a>(
        &self,
        versions: &'a [Entry],
        generation: Generation,
    ) -> Option<&'a Entry> {
        versions.iter().rfind(|entry| self.catalog.is_ancestor(entry.generation, generation))
    }

    /// For each version with data that only one snapshot sees, that snapshot.
    pub fn iter_sole_viewers(&self, versions: &[Entry]) -> impl Iterator<Item = SnapshotId> {
        std::iter::zip(versions, self.build_tree(versions))
            .filter(|(entry, node)| entry.location.slot.has_data() && node.viewers.count == 1)
            .filter_map(|(_, node)| self.catalog.snapshots.get(node.viewers.index_sum as usize))
            .map(|snapshot| snapshot.0)
    }

    /// Keeps the canonical versions among `entries[start..]`, as `StoreRequest::Scan` defines them.
    pub fn retain_canonical(
        &self,
        entries: &mut Vec<Entry>,
        start: usize,
        lost_ranges: &LostRanges,
        garbage: &mut Garbage,
    ) {
        let start = start + self.count_only_versions(&entries[start..]);
        let (mut index, mut kept_end) = (start, start);
        while let Some(entry) = entries.get(index).copied() {
            let is_only_version =
                entries.get(index + 1).is_none_or(|next| next.block != entry.block);
            if is_only_version && !entry.is_zero() && self.has_descendant_view(entry.generation) {
                if kept_end < index {
                    entries[kept_end] = entry;
                }
                (index, kept_end) = (index + 1, kept_end + 1);
                continue;
            }
            let count =
                entries[index..].iter().take_while(|next| next.block == entry.block).count();
            let loss = lost_ranges.find_loss(entry.block);
            for is_canonical in self.classify_versions(&entries[index..index + count], loss) {
                if is_canonical {
                    entries[kept_end] = entries[index];
                    kept_end += 1;
                } else {
                    garbage.add_entry(&entries[index], true);
                }
                index += 1;
            }
        }
        entries.truncate(kept_end);
    }

    /// A lower bound of how many of the first `entries` are canonical and the only version of their block.
    fn count_only_versions(&self, entries: &[Entry]) -> usize {
        let (head, is_linear) = (self.catalog.head, self.catalog.branches.is_empty());
        let is_only_version = |pair: &&[Entry]| {
            pair[0].block != pair[1].block && !pair[0].is_zero() && pair[0].generation <= head
        };
        if is_linear { entries.windows(2).take_while(is_only_version).count() } else { 0 }
    }

    /// Whether each version of one block is canonical.
    fn classify_versions(&self, versions: &[Entry], loss: Option<&Loss>) -> SmallVec<[bool; 16]> {
        let mut is_canonical = SmallVec::new();
        // Whether the version or one of its ancestors is canonical and not `Zero`.
        let mut has_content = SmallVec::<[bool; 16]>::new();
        for (entry, node) in std::iter::zip(versions, self.build_tree(versions)) {
            let is_seen = node.viewers.count > 0;
            let inherits_content = node.parent.is_some_and(|parent| has_content[parent]);
            let hides_loss = loss.is_some_and(|loss| {
                self.catalog.iter_views().any(|view| {
                    loss.affects_view(view, &self.catalog)
                        && self.find_visible(versions, view) == Some(entry)
                })
            });
            is_canonical.push(is_seen && (hides_loss || inherits_content || !entry.is_zero()));
            has_content.push(inherits_content || (is_seen && !entry.is_zero()));
        }
        is_canonical
    }

    fn build_tree(&self, versions: &[Entry]) -> SmallVec<[VersionNode; 8]> {
        let mut nodes = SmallVec::<[VersionNode; 8]>::with_capacity(versions.len());
        for (index, entry) in versions.iter().enumerate() {
            let viewers = self.get_descendant_views(entry.generation);
            let parent = versions[..index]
                .iter()
                .rposition(|older| self.catalog.is_ancestor(older.generation, entry.generation));
            if let Some(parent) = parent {
                nodes[parent].viewers.count -= viewers.count;
                nodes[parent].viewers.index_sum -= viewers.index_sum;
            }
            nodes.push(VersionNode { viewers, parent });
        }
        nodes
    }

    fn has_descendant_view(&self, generation: Generation) -> bool {
        if self.catalog.branches.is_empty() {
            return generation <= self.catalog.head;
        }
        self.get_descendant_views(generation).count > 0
    }

    fn get_descendant_views(&self, generation: Generation) -> ViewSet {
        let index = self.anchors.partition_point(|anchor| anchor.generation < generation);
        let anchor = self.anchors.get(index).filter(|anchor| anchor.branch_start <= generation);
        anchor.map_or_else(ViewSet::default, |anchor| anchor.descendants)
    }
}

//! The store's contract, written as directly as possible.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_protocol::*;

use super::driver::{FIRST_TOKEN, list_contents};
use crate::StoreTuning;

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub state: ShardState,
    pub fence: Fence,
    pub record_copy: EncodedRecordCopy,
    /// Each value holds from its key up to the next. Its `blocks` are empty.
    pub losses: BTreeMap<BlockIndex, Option<LostRange>>,
    /// Only the canonical versions.
    pub versions: BTreeMap<VersionKey, Content>,
    /// The latest stamp of each changed block, and of the ends of each changed range.
    pub stamps: BTreeMap<BlockIndex, Sequence>,
}

fn to_keys(range: &BlockRange) -> std::ops::Range<VersionKey> {
    let to_key = |block| VersionKey { block, generation: Generation(0) };
    to_key(range.start)..to_key(range.end)
}

impl Model {
    pub fn apply_mutation(&mut self, mutation: &Mutation) {
        self.state.position.sequence.0 += 1;
        let generation = self.state.catalog.head;
        let to_key = |block| VersionKey { block, generation };
        match mutation {
            Mutation::Write { first_block, data } => {
                self.set_versions(to_key(*first_block), &BlockRun::Data(data.clone()));
                return self.drop_hidden_versions(*first_block..first_block + data.block_count());
            }
            Mutation::Trim(range) => {
                let mut blocks = self.list_blocks(range);
                if range.end - range.start <= StoreTuning::tiny().short_trim_blocks.into() {
                    blocks.extend(range.clone());
                } else {
                    for loss in self.split_losses(range).flatten() {
                        loss.trimmed_generations.push(generation);
                    }
                }
                for block in blocks {
                    self.set_versions(to_key(block), &BlockRun::Zero(1));
                }
                self.stamp_range(range);
            }
            Mutation::ChangeCatalog(change) => {
                self.state.catalog.apply_change(*change, self.state.position.sequence);
            }
        }
        self.drop_hidden_versions(0..u64::MAX);
    }

    /// Applies a request other than `Mutate`. Returns whether it changes a store.
    pub fn apply_request(&mut self, request: &StoreRequest) -> bool {
        match request {
            StoreRequest::Repair { ranges, versions, .. } => {
                versions.iter().for_each(|(key, run)| self.set_versions(*key, run));
                ranges.iter().for_each(|range| self.stamp_range(range));
            }
            StoreRequest::SetLostRange { range, is_lost, .. } => {
                let value = is_lost.then(|| LostRange { blocks: 0..0, ..range.clone() });
                self.split_losses(&range.blocks).for_each(|loss| *loss = value.clone());
            }
            StoreRequest::Reset(state) => self.state = (**state).clone(),
            StoreRequest::SetLineage(lineage) => self.state.lineage = lineage.clone(),
            StoreRequest::SetFence(fence) => self.fence = *fence,
            StoreRequest::SetRecordCopy(copy) => self.record_copy = copy.clone(),
            _ => return false,
        }
        self.drop_hidden_versions(0..u64::MAX);
        true
    }

    pub fn derive_clone(&self, snapshot: SnapshotId) -> Self {
        let mut clone = Self {
            versions: self.versions.clone(),
            losses: self.losses.clone(),
            ..Self::default()
        };
        clone.state.position = self.state.position;
        clone.fence.epoch = self.state.position.epoch;
        clone.state.catalog = self.state.catalog.derive_clone(snapshot).unwrap();
        clone.drop_hidden_versions(0..u64::MAX);
        clone
    }

    /// Whether `reply` is a right answer to `request`.
    pub fn allows_reply(&self, request: &StoreRequest, reply: &StoreReply) -> bool {
        match (request, reply) {
            (StoreRequest::Read { view, range, .. }, StoreReply::Blocks(runs)) => {
                range.clone().map(|block| self.read_block(*view, block)).eq(list_contents(runs))
            }
            (StoreRequest::ReadVersions { keys, .. }, StoreReply::Blocks(runs)) => {
                keys.iter().map(|key| self.versions.get(key).copied()).eq(list_contents(runs))
            }
            (
                StoreRequest::ListAllocated { view, range, .. },
                StoreReply::Ranges { ranges, end },
            ) => {
                let mut blocks = self.list_blocks(range);
                blocks.retain(|block| self.read_block(*view, *block) != Some(Content::Zero));
                let is_exact = match self.state.catalog.get_generation(*view) {
                    Some(view) => {
                        let lost = self
                            .list_lost_ranges(std::slice::from_ref(range))
                            .into_iter()
                            .map(|lost| lost.blocks);
                        let lost = lost.filter(|blocks| self.is_lost_in_view(blocks.start, view));
                        let mut parts = Vec::from_iter(
                            blocks.into_iter().map(|block| block..block + 1).chain(lost),
                        );
                        parts.sort_by_key(|part| part.start);
                        let mut expected = Vec::new();
                        parts.into_iter().for_each(|part| append_range(&mut expected, part));
                        *ranges == expected
                    }
                    None => ranges == std::slice::from_ref(range),
                };
                is_exact && *end == range.end
            }
            (
                StoreRequest::ListChanged { since, range, .. },
                StoreReply::Ranges { ranges, end },
            ) => {
                let mut changed = self.stamps.range(range.clone()).filter(|stamp| stamp.1 > since);
                changed.all(|(block, _)| ranges.iter().any(|listed| listed.contains(block)))
                    && ranges.is_sorted_by(|listed, next| listed.end <= next.start)
                    && ranges
                        .iter()
                        .all(|listed| range.start <= listed.start && listed.end <= range.end)
                    && *end == range.end
            }
            (
                StoreRequest::ListDifferences { base, snapshot, range, .. },
                StoreReply::Differences(list),
            ) => *list == self.list_differences([*base, *snapshot].map(View::Snapshot), range),
            (StoreRequest::Scan { ranges, limit, .. }, reply) => {
                *reply == self.scan(ranges, *limit)
            }
            (StoreRequest::GetUsage { .. }, StoreReply::Usage(usage)) => {
                let snapshots = self.state.catalog.snapshots.iter();
                snapshots.map(|(id, _)| (*id, self.measure_usage(*id))).eq(usage.iter().copied())
            }
            (
                StoreRequest::SyncAll { .. }
                | StoreRequest::Repair { .. }
                | StoreRequest::SetLostRange { .. }
                | StoreRequest::Clone { .. },
                StoreReply::Done,
            ) => true,
            _ => false,
        }
    }

    fn list_differences(&self, views: [View; 2], range: &BlockRange) -> Option<DifferenceList> {
        let [base, snapshot] = views.map(|view| self.state.catalog.get_generation(view));
        let generations = [base?, snapshot?];
        // All blocks between two boundaries read alike.
        let blocks = self.list_blocks(range).into_iter().flat_map(|block| [block, block + 1]);
        let losses = self.losses.range(range.clone()).map(|(block, _)| *block);
        let boundaries = BTreeSet::from_iter(blocks.chain(losses).chain([range.start, range.end]));
        let mut list = DifferenceList { ranges: Vec::new(), end: range.end };
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let contents = views.map(|view| self.read_block(view, start).unwrap());
            let keys = generations.map(|generation| self.find_visible(start, generation));
            let difference = match contents {
                _ if contents.iter().any(|content| content.is_lost()) => Difference::Lost,
                [Content::Zero, Content::Zero] => continue,
                [_, Content::Zero] => Difference::Zero,
                _ if keys[0] == keys[1] => continue,
                _ => Difference::Data,
            };
            list.append_range(start..end, difference);
        }
        Some(list)
    }

    pub fn list_entries(&self, range: &BlockRange) -> impl Iterator<Item = ScanEntry> + use<'_> {
        let versions = self.versions.range(to_keys(range));
        versions.map(|(&key, &content)| ScanEntry {
            key,
            content,
            is_corrupt: false,
            has_read_error: false,
        })
    }

    fn scan(&self, ranges: &[BlockRange], limit: u32) -> StoreReply {
        let mut entries: Vec<_> =
            ranges.iter().flat_map(|range| self.list_entries(range)).collect();
        let last = entries.get(limit as usize - 1);
        let end = last.map_or(ranges[ranges.len() - 1].end, |entry| entry.key.block + 1);
        entries.retain(|entry| entry.key.block < end);
        let listed = Vec::from_iter(ranges.iter().map(|range| range.start..range.end.min(end)));
        StoreReply::Entries {
            entries,
            lost_ranges: self.list_lost_ranges(&listed),
            token: Some(FIRST_TOKEN),
            end,
        }
    }

    pub fn list_lost_ranges(&self, ranges: &[BlockRange]) -> Vec<LostRange> {
        let mut listed = Vec::<LostRange>::new();
        for range in ranges {
            for ((start, loss), end) in self.losses.iter().zip(self.losses.keys().skip(1)) {
                let mut blocks = range.start.max(*start)..range.end.min(*end);
                let Some(loss) = loss.clone().filter(|_| !blocks.is_empty()) else { continue };
                let previous = listed.pop_if(|last| {
                    *last == LostRange { blocks: last.blocks.start..blocks.start, ..loss.clone() }
                });
                blocks.start = previous.map_or(blocks.start, |previous| previous.blocks.start);
                listed.push(LostRange { blocks, ..loss });
            }
        }
        listed
    }

    fn find_loss(&self, block: BlockIndex) -> Option<&LostRange> {
        self.losses.range(..=block).next_back()?.1.as_ref()
    }

    fn is_lost_in_view(&self, block: BlockIndex, view: Generation) -> bool {
        self.find_loss(block).is_some_and(|loss| {
            !self.state.catalog.has_ancestor_in(view, loss.trimmed_generations.clone())
        })
    }

    fn split_losses(&mut self, range: &BlockRange) -> impl Iterator<Item = &mut Option<LostRange>> {
        for block in [range.start, range.end] {
            self.losses.insert(block, self.find_loss(block).cloned());
        }
        self.losses.range_mut(range.clone()).map(|(_, loss)| loss)
    }

    fn measure_usage(&self, snapshot: SnapshotId) -> u64 {
        let count_data = |model: &Self| {
            model.versions.values().filter(|content| matches!(content, Content::Data(_))).count()
        };
        let mut without = self.clone();
        without.apply_mutation(&Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(snapshot)));
        ((count_data(self) - count_data(&without)) * BLOCK_SIZE) as u64
    }

    pub fn read_block(&self, view: View, block: BlockIndex) -> Option<Content> {
        let view = self.state.catalog.get_generation(view)?;
        let default = if self.is_lost_in_view(block, view) { Content::Lost } else { Content::Zero };
        Some(self.find_visible(block, view).map_or(default, |key| self.versions[&key]))
    }

    fn find_visible(&self, block: BlockIndex, view: Generation) -> Option<VersionKey> {
        let mut keys = self.versions.range(to_keys(&(block..block + 1))).map(|version| *version.0);
        keys.rfind(|key| self.state.catalog.is_ancestor(key.generation, view))
    }

    fn list_blocks(&self, range: &BlockRange) -> BTreeSet<BlockIndex> {
        self.list_entries(range).map(|entry| entry.key.block).collect()
    }

    fn set_versions(&mut self, first: VersionKey, run: &BlockRun) {
        for (block, content) in (first.block..).zip(list_contents(std::slice::from_ref(run))) {
            let key = VersionKey { block, ..first };
            self.versions.remove(&key);
            self.versions.extend(content.map(|content| (key, content)));
            self.stamp_range(&(block..block + 1));
        }
    }

    fn stamp_range(&mut self, range: &BlockRange) {
        self.stamps.extend(
            [range.start, range.end - 1].map(|block| (block, self.state.position.sequence)),
        );
    }

    fn drop_hidden_versions(&mut self, range: BlockRange) {
        let catalog = &self.state.catalog;
        for loss in self.losses.values_mut() {
            loss.take_if(|LostRange { trimmed_generations: trims, .. }| {
                let find_oldest = |view| {
                    trims.iter().copied().filter(|trim| catalog.is_ancestor(*trim, view)).min()
                };
                let oldest = BTreeSet::from_iter(catalog.iter_views().map(find_oldest));
                *trims = oldest.iter().copied().flatten().collect();
                !oldest.contains(&None)
            });
        }
        for block in self.list_blocks(&range) {
            let seen: Vec<_> =
                (catalog.iter_views().filter_map(|view| self.find_visible(block, view)))
                    .map(|key| (key.generation, self.versions[&key]))
                    .collect();
            let lost_views = catalog.iter_views().filter(|view| self.is_lost_in_view(block, *view));
            let needed =
                Vec::from_iter(lost_views.filter_map(|view| self.find_visible(block, view)));
            let is_hidden = |key: &VersionKey, content: &mut Content| {
                let is_content_ancestor = |(generation, content): &(Generation, Content)| {
                    *content != Content::Zero && catalog.is_ancestor(*generation, key.generation)
                };
                !seen.contains(&(key.generation, *content))
                    || !(seen.iter().any(is_content_ancestor) || needed.contains(key))
            };
            self.versions.extract_if(to_keys(&(block..block + 1)), is_hidden).for_each(drop);
        }
    }
}

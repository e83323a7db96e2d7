//! Compares two snapshots in the index. See `StoreRequest::ListDifferences`.

use std::ops::Range;

use pipevol_protocol::{
    BlockRange, Difference, DifferenceList, Generation, SnapshotId, StoreReply, View,
};

use super::Cut;
use crate::Result;
use crate::index::Block;
use crate::index::entry::{Entry, group_versions};
use crate::index::reader::ReadPolicy;
use crate::index::window::Window;
use crate::listing::StepBudget;
use crate::validation::clamp_range;

/// What a view reads in one block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum VisibleContent {
    Zero,
    /// The generation identifies the version. Equal checksums would not prove equal bytes, because a
    /// client can construct a collision.
    Data(Generation),
    Lost,
}

impl Cut {
    pub async fn list_differences(
        &self,
        snapshots: [SnapshotId; 2],
        requested: BlockRange,
    ) -> Result<StoreReply> {
        self.wait_until_held().await;
        let catalog = &self.visibility.catalog;
        let [Some(base), Some(snapshot)] =
            snapshots.map(|id| catalog.get_generation(View::Snapshot(id)))
        else {
            return Ok(StoreReply::Differences(None));
        };
        let (mut unlisted, mut list) = (clamp_range(&requested), DifferenceList::default());
        let mut budget = StepBudget::new(&self.context.tuning);
        while !unlisted.is_empty() && !list.is_full() && budget.consume_step() {
            let window = self.read_canonical_window(unlisted.clone(), ReadPolicy::Query).await?;
            self.compare_window(&window, unlisted.start, [base, snapshot], &mut list);
            unlisted.start = window.end;
        }
        list.set_end(if unlisted.is_empty() { requested.end } else { unlisted.start.into() });
        Ok(StoreReply::Differences(Some(list)))
    }

    /// `window` begins at `start`.
    fn compare_window(
        &self,
        window: &Window,
        mut start: Block,
        generations: [Generation; 2],
        list: &mut DifferenceList,
    ) {
        for versions in group_versions(&window.entries) {
            let block = versions[0].block;
            self.append_lost_ranges(window, start..block, generations, list);
            start = block + 1;
            let difference = match generations.map(|view| self.get_content(window, versions, view))
            {
                [VisibleContent::Lost, _] | [_, VisibleContent::Lost] => Difference::Lost,
                [old, new] if old == new => continue,
                [_, VisibleContent::Zero] => Difference::Zero,
                [_, VisibleContent::Data(_)] => Difference::Data,
            };
            list.append_range(block.into()..start.into(), difference);
        }
        self.append_lost_ranges(window, start..window.end, generations, list);
    }

    /// No block in `blocks` has a version.
    fn append_lost_ranges(
        &self,
        window: &Window,
        blocks: Range<Block>,
        generations: [Generation; 2],
        list: &mut DifferenceList,
    ) {
        for extent in window.lost_ranges.find_extents(&blocks) {
            let is_affected = |view| extent.loss.affects_view(view, &self.visibility.catalog);
            if generations.into_iter().any(is_affected) {
                let start = extent.blocks.start.max(blocks.start);
                let end = extent.blocks.end.min(blocks.end);
                list.append_range(start.into()..end.into(), Difference::Lost);
            }
        }
    }

    fn get_content(&self, window: &Window, versions: &[Entry], view: Generation) -> VisibleContent {
        match self.visibility.find_visible(versions, view) {
            Some(entry) if entry.location.slot.has_data() => VisibleContent::Data(entry.generation),
            Some(entry) if entry.is_zero() => VisibleContent::Zero,
            Some(_) => VisibleContent::Lost,
            None => match window.lost_ranges.find_loss(versions[0].block) {
                Some(loss) if loss.affects_view(view, &self.visibility.catalog) => {
                    VisibleContent::Lost
                }
                _ => VisibleContent::Zero,
            },
        }
    }
}

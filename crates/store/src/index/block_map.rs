//! An ordered map from blocks to record indexes: a B-tree of two levels, with its leaves in an
//! arena. A leaf is found without reading another one, so the cache misses of a batch can overlap.

use std::hint::black_box;
use std::ops::Range;

use smallvec::SmallVec;

use super::Block;
use super::arena::Arena;

/// A longer leaf takes more cache lines. A shorter one lengthens the root, which a split shifts.
const LEAF_LENGTH: usize = 48;
const ITEMS_PER_CACHE_LINE: usize = align_of::<Leaf>() / size_of::<Item>();
const UNUSED_ITEM: Item = Item { block: Block::MAX, value: 0 };

#[derive(Clone, Copy)]
pub struct Item {
    pub block: Block,
    pub value: u32,
}

/// Sorted by block, and padded with `UNUSED_ITEM`.
#[repr(align(64))]
struct Leaf([Item; LEAF_LENGTH]);

fn find_item_index(items: &[Item], block: Block) -> usize {
    items.partition_point(|item| item.block < block)
}

pub struct BlockMap {
    /// For each leaf, in ascending order, the highest block that it may hold and its index.
    root: Vec<Item>,
    leaves: Arena<Leaf>,
}

impl Default for BlockMap {
    fn default() -> Self {
        let mut leaves = Arena::default();
        let value = leaves.push(Leaf([UNUSED_ITEM; LEAF_LENGTH]));
        Self { root: vec![Item { block: Block::MAX, value }], leaves }
    }
}

impl BlockMap {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.root) + self.leaves.get_memory_bytes()
    }

    /// Each step frees one allocation.
    pub fn into_drop_steps(self) -> impl Iterator<Item = ()> {
        self.leaves.into_drop_steps()
    }

    pub fn get_value(&self, block: Block) -> Option<u32> {
        let Leaf(items) = self.find_leaf(block);
        let item = items.get(find_item_index(items, block))?;
        (item.block == block).then_some(item.value)
    }

    /// Returns the replaced value. `block` must be below `Block::MAX`.
    pub fn insert_value(&mut self, block: Block, value: u32) -> Option<u32> {
        loop {
            let root_index = find_item_index(&self.root, block);
            let Leaf(items) = &mut self.leaves[self.root[root_index].value];
            let index = find_item_index(items, block);
            if let Some(item) = items.get_mut(index).filter(|item| item.block == block) {
                return Some(std::mem::replace(&mut item.value, value));
            }
            if items[LEAF_LENGTH - 1].block == UNUSED_ITEM.block {
                items.copy_within(index..LEAF_LENGTH - 1, index + 1);
                items[index] = Item { block, value };
                return None;
            }
            // Ascending insertions leave full leaves.
            self.split_leaf(root_index, if index == LEAF_LENGTH { index } else { LEAF_LENGTH / 2 });
        }
    }

    /// Loads the leaves of `blocks` into the CPU cache.
    pub fn prefetch_leaves(&self, blocks: impl Iterator<Item = Block>) {
        // The searches come first, so that the loads are close enough for the CPU to overlap them.
        let leaves: SmallVec<[_; 64]> = blocks.map(|block| self.find_leaf(block)).collect();
        let items = leaves.iter().flat_map(|leaf| leaf.0.iter().step_by(ITEMS_PER_CACHE_LINE));
        black_box(items.fold(0, |union, item| union | item.block));
    }

    /// The items in `range` in ascending order, a leaf at a time.
    pub fn iter_slices(&self, range: &Range<Block>) -> impl Iterator<Item = &[Item]> {
        let children = &self.root[find_item_index(&self.root, range.start)..];
        children.iter().map_while(|child| {
            let Leaf(items) = &self.leaves[child.value];
            // Unlike those of a binary search, the cache misses of a count overlap.
            let count_below = |block| items.iter().filter(|item| item.block < block).count();
            let end = Some(count_below(range.end)).filter(|end| *end > 0)?;
            items.get(count_below(range.start)..end)
        })
    }

    fn find_leaf(&self, block: Block) -> &Leaf {
        &self.leaves[self.root[find_item_index(&self.root, block)].value]
    }

    /// Moves the items after the first `kept_count` to a new leaf.
    fn split_leaf(&mut self, root_index: usize, kept_count: usize) {
        let lower_index = self.root[root_index].value;
        let (kept, moved) = self.leaves[lower_index].0.split_at_mut(kept_count);
        let lower = Item { block: kept[kept_count - 1].block, value: lower_index };
        let mut upper = [UNUSED_ITEM; LEAF_LENGTH];
        upper[..moved.len()].swap_with_slice(moved);
        self.root[root_index].value = self.leaves.push(Leaf(upper));
        self.root.insert(root_index, lower);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_btree_map_in_any_insertion_order() {
        let mut random = SmallRng::seed_from_u64(1);
        let orders: [Vec<Block>; 4] = [
            (0..2000).collect(),
            (0..2000).rev().collect(),
            (0..LEAF_LENGTH as Block).chain((0..2000).rev()).collect(),
            (0..2000).map(|_| random.random_range(0..2000)).collect(),
        ];
        for blocks in orders {
            let (mut map, mut expected) = (BlockMap::default(), BTreeMap::new());
            for (block, value) in blocks.into_iter().zip(0..) {
                assert_eq!(map.insert_value(block, value), expected.insert(block, value));
                let start = random.random_range(0..2100);
                assert_eq!(map.get_value(start), expected.get(&start).copied());
                let range = start..start + random.random_range(0..150);
                let items = map.iter_slices(&range).flatten();
                let pairs = items.map(|item| (&item.block, &item.value));
                assert!(pairs.eq(expected.range(range.clone())), "range {range:?} differs");
            }
            assert!(map.get_memory_bytes() < 18 * expected.len());
        }
    }
}

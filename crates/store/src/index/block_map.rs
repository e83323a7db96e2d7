//! An ordered map from blocks to record indexes: a B-tree of two levels, with its leaves in an
//! arena. A leaf is found without reading another one, so the cache misses of a batch can overlap.

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;

use super::Block;
use super::arena::Arena;

/// A longer leaf takes more cache lines. A shorter one lengthens the root, which a split shifts.
const LEAF_LENGTH: usize = 47;
const ITEMS_PER_CACHE_LINE: usize = align_of::<Leaf>() / size_of::<Item>();
const UNUSED_ITEM: Item = Item { block: Block::MAX, value: 0 };

#[derive(Clone, Copy)]
pub struct Item {
    pub block: Block,
    pub value: u32,
}

#[repr(C, align(64))]
struct Leaf {
    /// The highest block that it may hold. Only a split changes its range, by lowering this.
    last_block: Block,
    length: u32,
    /// Sorted by block, and padded with `UNUSED_ITEM`.
    items: [Item; LEAF_LENGTH],
}

impl Leaf {
    fn new(last_block: Block) -> Self {
        Self { last_block, length: 0, items: [UNUSED_ITEM; LEAF_LENGTH] }
    }
}

fn find_item_index(items: &[Item], block: Block) -> usize {
    items.partition_point(|item| item.block < block)
}

pub struct BlockMap {
    /// For each leaf, in ascending order, the highest block that it may hold and its index.
    root: Vec<Item>,
    leaves: Arena<Leaf>,
    /// The next blocks to be inserted, each with the index of the leaf that it had at the prefetch.
    prefetched: VecDeque<Item>,
    /// The last inserted block with its leaf, which is usually that of the following block.
    last_insertion: Item,
}

impl Default for BlockMap {
    fn default() -> Self {
        let mut leaves = Arena::default();
        let value = leaves.push(Leaf::new(Block::MAX));
        let (prefetched, last_insertion) = (VecDeque::new(), Item { block: 0, value });
        Self { root: vec![Item { block: Block::MAX, value }], leaves, prefetched, last_insertion }
    }
}

impl BlockMap {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.root) + self.leaves.get_memory_bytes()
    }

    pub fn get_value(&self, block: Block) -> Option<u32> {
        let items = &self.leaves[self.find_leaf(block)].items;
        let item = items.get(find_item_index(items, block))?;
        (item.block == block).then_some(item.value)
    }

    /// Returns the replaced value. `block` must be below `Block::MAX`.
    pub fn insert_value(&mut self, block: Block, value: u32) -> Option<u32> {
        let prefetched = self.prefetched.pop_front_if(|item| item.block == block);
        let earlier = prefetched.or(Some(self.last_insertion).filter(|last| last.block <= block));
        let mut leaf_index = (earlier.map(|item| item.value))
            .filter(|index| block <= self.leaves[*index].last_block)
            .unwrap_or_else(|| self.find_leaf(block));
        loop {
            self.last_insertion = Item { block, value: leaf_index };
            let Leaf { length, items, .. } = &mut self.leaves[leaf_index];
            let index = find_item_index(items, block);
            if let Some(item) = items.get_mut(index).filter(|item| item.block == block) {
                return Some(std::mem::replace(&mut item.value, value));
            }
            if (*length as usize) < LEAF_LENGTH {
                items.copy_within(index..*length as usize, index + 1);
                (items[index], *length) = (Item { block, value }, *length + 1);
                return None;
            }
            // Ascending insertions leave full leaves.
            let kept_count = if index == LEAF_LENGTH { index } else { LEAF_LENGTH / 2 };
            self.split_leaf(find_item_index(&self.root, block), kept_count);
            leaf_index = self.find_leaf(block);
        }
    }

    /// Loads the leaves of `blocks` into the CPU cache. Their insertion in this order then searches no root.
    pub fn prefetch_leaves(&mut self, blocks: impl Iterator<Item = Block>) {
        // The searches come first, so that the loads are close enough for the CPU to overlap them.
        let mut prefetched = std::mem::take(&mut self.prefetched);
        prefetched.clear();
        prefetched.extend(blocks.map(|block| Item { block, value: 0 }));
        let searches = prefetched.make_contiguous();
        // All searches take each step together, which overlaps their cache misses in the root too.
        let mut length = self.root.len();
        while length > 1 {
            let half = length / 2;
            for Item { block, value: start } in &mut *searches {
                let is_above = self.root[*start as usize + half - 1].block < *block;
                *start += u32::from(is_above) * half as u32;
            }
            length -= half;
        }
        searches.iter_mut().for_each(|item| item.value = self.root[item.value as usize].value);
        let items = (searches.iter())
            .flat_map(|item| self.leaves[item.value].items.iter().step_by(ITEMS_PER_CACHE_LINE));
        black_box(items.fold(0, |union, item| union | item.block));
        self.prefetched = prefetched;
    }

    /// The items in `range` in ascending order, a leaf at a time.
    pub fn iter_slices(&self, range: &Range<Block>) -> impl Iterator<Item = &[Item]> {
        let children = &self.root[find_item_index(&self.root, range.start)..];
        children.iter().map_while(|child| {
            let Leaf { last_block, length, items } = &self.leaves[child.value];
            let items = &items[..*length as usize];
            // Unlike those of a binary search, the cache misses of a count overlap.
            let count_below = |block| items.iter().filter(|item| item.block < block).count();
            let end = if *last_block < range.end { items.len() } else { count_below(range.end) };
            let is_cut = items.first().filter(|_| end > 0)?.block < range.start;
            items.get(if is_cut { count_below(range.start) } else { 0 }..end)
        })
    }

    fn find_leaf(&self, block: Block) -> u32 {
        self.root[find_item_index(&self.root, block)].value
    }

    /// Moves the items after the first `kept_count` to a new leaf.
    fn split_leaf(&mut self, root_index: usize, kept_count: usize) {
        let lower_index = self.root[root_index].value;
        let lower = &mut self.leaves[lower_index];
        let mut upper = Leaf::new(lower.last_block);
        let (kept, moved) = lower.items.split_at_mut(kept_count);
        upper.items[..moved.len()].swap_with_slice(moved);
        (lower.length, upper.length) = (kept_count as u32, moved.len() as u32);
        lower.last_block = kept[kept_count - 1].block;
        let child = Item { block: lower.last_block, value: lower_index };
        self.root[root_index].value = self.leaves.push(upper);
        self.root.insert(root_index, child);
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
            for (&block, value) in blocks.iter().zip(0..) {
                // Some insertions are not announced, and the leaves of others split before them.
                if random.random_ratio(1, 100) {
                    let next_blocks = &blocks[value as usize..];
                    map.prefetch_leaves(next_blocks.iter().copied().skip(1).take(150));
                }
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

//! An ordered map from blocks to 23-bit values: a 16-way radix trie in an arena. Unlike a hash
//! table or a B-tree, it needs no rehash, no sort and no node-by-node drop.

use std::ops::Range;

use smallvec::SmallVec;

use super::Block;
use super::arena::Arena;

const DIGIT_BITS: u32 = 4;
const FANOUT: usize = 1 << DIGIT_BITS;
const EMPTY: u32 = u32::MAX;
/// Set in a child that is not a node. A leaf sits as near to the root as its block is unique.
const LEAF_FLAG: u32 = 1 << 31;
/// A leaf holds its value and these low bits of its block. With its path, they usually give the
/// whole block, which saves an insertion one cache miss.
const SUFFIX_BITS: u32 = 8;
const MAX_VALUE: u32 = (LEAF_FLAG >> SUFFIX_BITS) - 2;

pub type Values = SmallVec<[u32; 8]>;

fn get_digit(block: Block, shift: u32) -> usize {
    (block >> shift) as usize % FANOUT
}

fn get_value(leaf: u32) -> u32 {
    (leaf & !LEAF_FLAG) >> SUFFIX_BITS
}

#[derive(Default)]
pub struct Trie {
    nodes: Arena<[u32; FANOUT]>,
    root: u32,
    root_shift: u32,
}

impl Trie {
    pub fn get_memory_bytes(&self) -> usize {
        self.nodes.get_memory_bytes()
    }

    /// Returns the replaced value. `get_block` gives the block of a value in the trie.
    pub fn insert(
        &mut self,
        block: Block,
        value: u32,
        get_block: impl Fn(u32) -> Block,
    ) -> Option<u32> {
        assert!(value <= MAX_VALUE, "admission bounds a memtable far below {MAX_VALUE} entries");
        if self.nodes.len() == 0 {
            self.add_node(0, EMPTY);
        }
        while (block >> self.root_shift) as usize >= FANOUT {
            self.root = self.add_node(0, self.root);
            self.root_shift += DIGIT_BITS;
        }
        let leaf = LEAF_FLAG | value << SUFFIX_BITS | (block % (1 << SUFFIX_BITS));
        let (mut node, mut shift) = (self.root, self.root_shift);
        loop {
            let digit = get_digit(block, shift);
            let mut child = self.nodes[node][digit];
            if child == EMPTY {
                self.nodes[node][digit] = leaf;
                return None;
            }
            if child & LEAF_FLAG != 0 {
                // Only the bits below `shift` can differ.
                let other = if shift <= SUFFIX_BITS { child } else { get_block(get_value(child)) };
                if (other ^ block).trailing_zeros() >= shift {
                    self.nodes[node][digit] = leaf;
                    return Some(get_value(child));
                }
                child = self.add_node(get_digit(other, shift - DIGIT_BITS), child);
                self.nodes[node][digit] = child;
            }
            (node, shift) = (child, shift - DIGIT_BITS);
        }
    }

    /// The first `limit` values in `range`, by ascending block. At each end of `range`, one of
    /// them may lie outside it.
    pub fn list_values(&self, range: &Range<Block>, limit: usize) -> Values {
        let mut values = Values::new();
        if self.nodes.len() > 0 && !range.is_empty() {
            self.collect_values(
                self.root,
                self.root_shift,
                range.start,
                range.end - 1,
                limit,
                &mut values,
            );
        }
        values
    }

    /// `first` and `last` are relative to the first block under `node`.
    fn collect_values(
        &self,
        node: u32,
        shift: u32,
        first: Block,
        last: Block,
        limit: usize,
        values: &mut Values,
    ) {
        let children = &self.nodes[node];
        // A mask of the children avoids an unpredictable branch for each of them.
        let mut digits =
            (0..FANOUT).fold(0, |mask, digit| mask | u32::from(children[digit] != EMPTY) << digit);
        digits &= u32::MAX << (first >> shift).min(FANOUT as u32);
        digits &= (2 << (last >> shift).min(FANOUT as u32)) - 1;
        while digits != 0 && values.len() < limit {
            let digit = digits.trailing_zeros();
            digits &= digits - 1;
            let (child, start) = (children[digit as usize % FANOUT], digit << shift);
            if child & LEAF_FLAG != 0 {
                values.push(get_value(child));
            } else {
                let (first, last) = (first.saturating_sub(start), last - start);
                self.collect_values(child, shift - DIGIT_BITS, first, last, limit, values);
            }
        }
    }

    fn add_node(&mut self, digit: usize, child: u32) -> u32 {
        let mut children = [EMPTY; FANOUT];
        children[digit] = child;
        self.nodes.push(children)
    }
}

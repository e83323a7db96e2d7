//! An ordered map from blocks to 31-bit values: a 16-way radix trie in an arena. Unlike a hash
//! table or a B-tree, it needs no rehash, no sort and no node-by-node drop.

use std::ops::{ControlFlow, Range};

use super::Block;
use super::arena::Arena;

const DIGIT_BITS: u32 = 4;
const FANOUT: usize = 1 << DIGIT_BITS;
const EMPTY: u32 = u32::MAX;
/// Set in a child that is a value, not a node. A value sits as near to the root as it is unique.
const VALUE_FLAG: u32 = 1 << 31;

fn get_digit(block: Block, shift: u32) -> usize {
    (block >> shift) as usize % FANOUT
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

    /// Returns the replaced value. The trie stores no keys: `get_block` gives that of a value.
    pub fn insert(
        &mut self,
        block: Block,
        value: u32,
        get_block: impl Fn(u32) -> Block,
    ) -> Option<u32> {
        if self.nodes.len() == 0 {
            self.add_node(0, EMPTY);
        }
        while (block >> self.root_shift) as usize >= FANOUT {
            self.root = self.add_node(0, self.root);
            self.root_shift += DIGIT_BITS;
        }
        let (mut node, mut shift) = (self.root, self.root_shift);
        loop {
            let digit = get_digit(block, shift);
            let mut child = self.nodes[node][digit];
            if child & VALUE_FLAG != 0 {
                let other = (child != EMPTY).then_some(child & !VALUE_FLAG);
                let Some(other_block) = other.map(&get_block).filter(|other| *other != block)
                else {
                    self.nodes[node][digit] = value | VALUE_FLAG;
                    return other;
                };
                child = self.add_node(get_digit(other_block, shift - DIGIT_BITS), child);
                self.nodes[node][digit] = child;
            }
            (node, shift) = (child, shift - DIGIT_BITS);
        }
    }

    /// Visits the values in `range` in ascending order, and at most one more at each end.
    pub fn visit_range<B>(
        &self,
        range: &Range<Block>,
        mut visitor: impl FnMut(u32) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        if self.nodes.len() == 0 || range.is_empty() {
            return ControlFlow::Continue(());
        }
        self.visit_node(self.root, 0, self.root_shift, range, &mut visitor)
    }

    fn visit_node<B>(
        &self,
        node: u32,
        first_block: Block,
        shift: u32,
        range: &Range<Block>,
        visitor: &mut impl FnMut(u32) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let first_digit = range.start.saturating_sub(first_block) >> shift;
        let end_digit = (((range.end - 1 - first_block) >> shift) + 1).min(FANOUT as u32);
        let children = &self.nodes[node];
        for digit in first_digit..end_digit {
            match children[digit as usize] {
                EMPTY => {}
                child if child & VALUE_FLAG != 0 => visitor(child & !VALUE_FLAG)?,
                child => {
                    let first_block = first_block + (digit << shift);
                    self.visit_node(child, first_block, shift - DIGIT_BITS, range, visitor)?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn add_node(&mut self, digit: usize, child: u32) -> u32 {
        let mut children = [EMPTY; FANOUT];
        children[digit] = child;
        self.nodes.push(children)
    }
}

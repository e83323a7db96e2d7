//! Shares a device between flows by the estimated time of their requests.

use std::collections::VecDeque;
use std::hash::Hash;

use foldhash::HashMap;

/// What a flow may use in one round.
const QUANTUM: isize = 8;

struct Flow<T> {
    /// Each with its cost.
    requests: VecDeque<(T, usize)>,
    credit: isize,
}

/// Deficit round robin over the flows `K`.
pub(super) struct FairQueue<K, T> {
    flows: HashMap<K, Flow<T>>,
    order: VecDeque<K>,
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    pub fn new() -> Self {
        Self { flows: HashMap::default(), order: VecDeque::new() }
    }

    pub fn has_request(&self, is_eligible: impl Fn(&K) -> bool) -> bool {
        self.order.iter().any(is_eligible)
    }

    pub fn push(&mut self, key: K, request: T, cost: usize) {
        let flow = self.flows.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Flow { requests: VecDeque::new(), credit: QUANTUM }
        });
        flow.requests.push_back((request, cost));
    }

    /// A flow that is not eligible keeps its credit and its position in the round.
    pub fn pop(&mut self, is_eligible: impl Fn(&K) -> bool) -> Option<T> {
        loop {
            let index = self.order.iter().position(&is_eligible)?;
            let flow = self.flows.get_mut(&self.order[index])?;
            if flow.credit <= 0 {
                flow.credit += QUANTUM;
                let key = self.order.remove(index)?;
                self.order.push_back(key);
                continue;
            }
            let (request, cost) = flow.requests.pop_front()?;
            flow.credit -= cost as isize;
            if flow.requests.is_empty() {
                self.flows.remove(&self.order.remove(index)?);
            }
            return Some(request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flows_get_equal_cost_whatever_their_backlog_and_request_size() {
        let mut queue = FairQueue::new();
        for (key, cost, count) in [('a', 1, 1000), ('b', 16, 100), ('c', 1, 1)] {
            (0..count).for_each(|_| queue.push(key, key, cost));
        }
        let order = String::from_iter(std::iter::from_fn(|| queue.pop(|_| true)));
        assert_eq!((order.len(), order.find('c')), (1101, Some(9)));
        assert_eq!(order[..171].matches('b').count(), 10);
    }

    #[test]
    fn ineligible_flow_blocks_no_other_and_keeps_its_turn() {
        let mut queue = FairQueue::new();
        for key in ['a', 'b'] {
            (0..20).for_each(|_| queue.push(key, key, 1));
        }
        assert!((0..10).all(|_| queue.pop(|key| *key != 'a') == Some('b')));
        assert_eq!((queue.pop(|_| false), queue.pop(|_| true)), (None, Some('a')));
    }
}

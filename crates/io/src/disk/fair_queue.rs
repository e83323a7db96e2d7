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

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push(&mut self, key: K, request: T, cost: usize) {
        let flow = self.flows.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Flow { requests: VecDeque::new(), credit: QUANTUM }
        });
        flow.requests.push_back((request, cost));
    }

    pub fn pop(&mut self) -> Option<T> {
        loop {
            let flow = self.flows.get_mut(self.order.front()?)?;
            if flow.credit <= 0 {
                flow.credit += QUANTUM;
                self.order.rotate_left(1);
                continue;
            }
            let (request, cost) = flow.requests.pop_front()?;
            flow.credit -= cost as isize;
            if flow.requests.is_empty() {
                self.flows.remove(&self.order.pop_front()?);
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
        let order = String::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!((order.len(), order.find('c')), (1101, Some(9)));
        assert_eq!(order[..171].matches('b').count(), 10);
    }
}

//! Decides how far a store's acknowledgements may run ahead of its device. See `journal/slow-disk.md`.
//!
//! A long backlog hides a device's slow period from writes, but every flush waits for it. Once it may not grow,
//! writes wait for the device in any case. The backlog then shrinks to a short one, and stays short
//! until the device has caught up.

/// While the backlog shrinks, one in this many written blocks allows no further acknowledgement.
const DRAIN_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Default)]
pub struct RingShare {
    pub total_blocks: u64,
    /// A store's part of half the ring. The other half is for headers, and for the writes whose acknowledgement waits.
    pub equal_blocks: u64,
    /// The ring has more free chunks than its headroom.
    pub has_spare_chunks: bool,
}

/// Each field counts the store's blocks since it opened.
#[derive(Clone, Copy)]
pub struct BlockCounts {
    pub written: u64,
    pub held: u64,
    pub appended: u64,
}

#[derive(Default)]
pub struct BacklogLimit {
    /// The counts when the backlog had to stop growing, until the device has caught up.
    saturated_at: Option<BlockCounts>,
}

impl BacklogLimit {
    /// Returns the block count up to which staged batches may be held. A backlog of `short_blocks` is always allowed.
    pub fn compute_max_held_count(
        &mut self,
        counts: BlockCounts,
        short_blocks: u64,
        may_grow: bool,
    ) -> u64 {
        let backlog_blocks = counts.appended - counts.written;
        if backlog_blocks <= short_blocks / 2 {
            self.saturated_at = None;
        } else if backlog_blocks > short_blocks && !may_grow {
            self.saturated_at.get_or_insert(counts);
        }
        self.saturated_at.map_or(counts.appended, |start| {
            let written_count = counts.written - start.written;
            let drained_count = start.held + written_count - written_count / DRAIN_DIVISOR;
            drained_count.max(counts.written + short_blocks)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_is_long_only_until_the_ring_is_full_and_again_once_the_device_has_caught_up() {
        let mut limit = BacklogLimit::default();
        let mut get_backlog_limit = |written, held, appended, may_grow| {
            let counts = BlockCounts { written, held, appended };
            limit.compute_max_held_count(counts, 100, may_grow) - written
        };
        assert_eq!(get_backlog_limit(0, 0, 100, false), 100);
        assert_eq!(get_backlog_limit(0, 100, 1000, true), 1000);
        assert_eq!(get_backlog_limit(0, 1000, 1010, false), 1000);
        assert_eq!(get_backlog_limit(800, 1000, 2000, true), 900);
        assert_eq!(get_backlog_limit(9000, 9000, 9200, true), 100);
        assert_eq!(get_backlog_limit(9150, 9200, 9200, true), 50);
        assert_eq!(get_backlog_limit(9150, 9200, 10_150, true), 1000);
    }
}

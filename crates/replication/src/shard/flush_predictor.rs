//! Predicts that a flush will follow a batch of writes, so that their sync can leave with them.
//!
//! A wrong prediction costs one sync. No reply waits for that sync, and it records no flush.

/// The consecutive flushes that must each have followed exactly one batch.
const MIN_MATCH_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct FlushPredictor {
    /// Since the last flush.
    batch_count: u32,
    match_count: u32,
}

impl FlushPredictor {
    /// Returns whether a flush will probably be the next request.
    pub fn record_batch(&mut self) -> bool {
        self.batch_count = self.batch_count.saturating_add(1);
        if self.batch_count > 1 {
            self.match_count = 0;
        }
        self.match_count >= MIN_MATCH_COUNT
    }

    /// A flush without a batch proves nothing, because the writes before it may have gone to another shard.
    pub fn record_flush(&mut self) {
        if std::mem::take(&mut self.batch_count) == 1 {
            self.match_count = self.match_count.saturating_add(1);
        }
    }
}

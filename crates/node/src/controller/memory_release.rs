//! The default size of the node's memory budget, and the release of what a burst has left in the allocator.

use std::time::Duration;

use pipevol_supervision::pipeline::MemoryBudget;

use crate::memory_size::compute_buffer_share_bytes;

const MIN_DEFAULT_BUDGET_BYTES: u64 = 1 << 30;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A burst has ended after this many low samples. The event loops have freed their unused buffers by then.
const SAMPLE_COUNT: usize = 5;
const MIN_RELEASE_BYTES: u64 = 32 << 20;

pub fn compute_default_budget_bytes() -> u64 {
    compute_buffer_share_bytes().max(MIN_DEFAULT_BUDGET_BYTES)
}

/// Returns freed memory to the kernel after each burst. The allocator would keep it.
pub async fn release_memory_after_bursts(budget: &MemoryBudget) {
    let (mut burst_bytes, mut samples) = (0, [0; SAMPLE_COUNT]);
    for index in (0..SAMPLE_COUNT).cycle() {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        samples[index] = budget.take_peak_bytes();
        let peak_bytes = samples.into_iter().fold(0, u64::max);
        if burst_bytes >= 2 * peak_bytes + MIN_RELEASE_BYTES {
            burst_bytes = 0;
            let _ = tokio::task::spawn_blocking(pipevol_io::release_free_memory).await;
        }
        burst_bytes = burst_bytes.max(peak_bytes);
    }
}

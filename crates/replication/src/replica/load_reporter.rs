//! Adds one replica's traffic to its node's meters, and reports their totals to a controller that copies.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BlockRange, BlockRun, CpuShortage, LoadReport, MAX_LIST_LENGTH, MAX_TRANSFER_BLOCKS, Mutation,
    StoreRequest, View,
};

use super::ReplicaShardConfig;
use crate::copy_budget::LoadMeter;
use crate::striping::BLOCK_BYTES;

/// The meters are shared between threads, so a busy replica updates them only this often.
const UPDATE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub struct LoadMeters {
    /// One for the node.
    pub link: LoadMeter,
    pub disk: LoadMeter,
    /// One for the node.
    pub cpu: CpuMeter,
}

/// It takes no lock, because every ping reads it.
#[derive(Clone, Default)]
pub struct CpuMeter(Arc<AtomicU8>);

impl CpuMeter {
    pub fn set_shortage(&self, shortage: CpuShortage) {
        self.0.store(shortage as u8, Ordering::Relaxed);
    }

    pub(super) fn get_shortage(&self) -> CpuShortage {
        let values = [CpuShortage::None, CpuShortage::Intermittent, CpuShortage::Saturated];
        values[usize::from(self.0.load(Ordering::Relaxed))]
    }
}

/// The counts are those since the last update.
#[derive(Default)]
pub(super) struct LoadReporter {
    tenant_block_count: u64,
    copied_block_count: u64,
    /// These do not cross the link.
    verified_block_count: u64,
    next_update_at: Option<Instant>,
    /// See [`pipevol_protocol::Request::SetBackgroundViews`].
    pub background_views: Vec<View>,
}

impl LoadReporter {
    /// Returns a report for the controller, at most once in each interval in which it has used its budget.
    pub fn record_request(
        &mut self,
        now: Instant,
        config: &ReplicaShardConfig,
        request: &StoreRequest,
    ) -> Option<LoadReport> {
        match request {
            StoreRequest::Mutate { mutations, .. } => {
                let block_count = self.select_block_count(View::Head);
                for mutation in mutations {
                    if let Mutation::Write { data, .. } = mutation {
                        *block_count += data.block_count();
                    }
                }
            }
            StoreRequest::Read { view, range, .. } => {
                *self.select_block_count(*view) += count_blocks(range)
            }
            StoreRequest::ReadVersions { keys, .. } => self.copied_block_count += keys.len() as u64,
            StoreRequest::Repair { versions, .. } => {
                let runs = versions.iter().filter(|(_, run)| matches!(run, BlockRun::Data(_)));
                self.copied_block_count += runs.map(|(_, run)| run.block_count()).sum::<u64>();
            }
            StoreRequest::Scan { limit, verifies_data: true, .. } => {
                self.verified_block_count += u64::from(*limit.min(&MAX_LIST_LENGTH));
            }
            _ => return None,
        }
        if Some(now) < self.next_update_at {
            return None;
        }
        self.next_update_at = Some(now + UPDATE_INTERVAL);
        let [tenant_bytes, copied_bytes, verified_bytes] = [
            &mut self.tenant_block_count,
            &mut self.copied_block_count,
            &mut self.verified_block_count,
        ]
        .map(|block_count| std::mem::take(block_count) * BLOCK_BYTES);
        let link = config.load_meters.link.record_bytes(now, tenant_bytes, copied_bytes);
        let disk =
            config.load_meters.disk.record_bytes(now, tenant_bytes, copied_bytes + verified_bytes);
        (copied_bytes + verified_bytes > 0).then(|| LoadReport {
            link,
            disk,
            has_disk_backlog: config.maintenance_budget.has_backlog(now),
        })
    }

    fn select_block_count(&mut self, view: View) -> &mut u64 {
        match self.background_views.contains(&view) {
            true => &mut self.copied_block_count,
            false => &mut self.tenant_block_count,
        }
    }
}

/// The store has not validated `range` yet.
fn count_blocks(range: &BlockRange) -> u64 {
    range.end.saturating_sub(range.start).min(MAX_TRANSFER_BLOCKS)
}

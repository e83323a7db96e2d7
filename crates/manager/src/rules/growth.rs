//! Measures how fast the disks fill.
//!
//! A rebuild or an import fills a disk once, and predicts nothing. So the growth is the lower of the rates in
//! the two halves of the window. A move between disks cancels out in the cluster's growth.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_protocol::DiskId;

use super::cluster::Cluster;

const DEFAULT_WINDOW: Duration = Duration::from_hours(6);
const INTERVAL_COUNT: usize = 36;
const MIN_INTERVAL_COUNT: usize = 4;
const DAY: Duration = Duration::from_hours(24);

#[derive(Default)]
pub struct Growth {
    sampled_at: Option<Instant>,
    /// The used bytes of each usable disk, oldest first.
    samples: BTreeMap<DiskId, VecDeque<(Instant, u64)>>,
}

impl Growth {
    pub fn get_disk_bytes_per_day(&self, disk: DiskId) -> u64 {
        get_lower_rate(self.samples.get(&disk).map(compute_half_rates).unwrap_or_default())
    }

    pub fn get_cluster_bytes_per_day(&self) -> u64 {
        let rates = self.samples.values().map(compute_half_rates);
        get_lower_rate(rates.fold([0.0; 2], |sums, rates| [sums[0] + rates[0], sums[1] + rates[1]]))
    }
}

fn get_lower_rate(rates: [f64; 2]) -> u64 {
    rates[0].min(rates[1]).max(0.0) as u64
}

/// In bytes per day.
fn compute_half_rates(samples: &VecDeque<(Instant, u64)>) -> [f64; 2] {
    if samples.len() <= MIN_INTERVAL_COUNT {
        return [0.0; 2];
    }
    let middle = samples.len() / 2;
    [(0, middle), (middle, samples.len() - 1)].map(|(start, end)| {
        let [(start_time, start_bytes), (end_time, end_bytes)] = [samples[start], samples[end]];
        (end_bytes as f64 - start_bytes as f64) * DAY.div_duration_f64(end_time - start_time)
    })
}

pub fn sample_disks(cluster: &mut Cluster, now: Instant) {
    let window =
        cluster.term.get_policy().growth_window_ms.map_or(DEFAULT_WINDOW, Duration::from_millis);
    let Cluster { growth, disks, .. } = cluster;
    if growth
        .sampled_at
        .is_some_and(|sampled_at| now - sampled_at <= window / INTERVAL_COUNT as u32)
    {
        return;
    }
    let mut previous = std::mem::take(&mut growth.samples);
    growth.sampled_at = Some(now);
    for (id, disk) in disks.iter() {
        let Some(report) = disk.report.as_ref().filter(|_| disk.is_usable()) else { continue };
        let mut samples = previous.remove(id).unwrap_or_default();
        if samples.len() > INTERVAL_COUNT {
            samples.pop_front();
        }
        samples.push_back((now, report.capacity_bytes.saturating_sub(report.available_bytes)));
        growth.samples.insert(*id, samples);
    }
}

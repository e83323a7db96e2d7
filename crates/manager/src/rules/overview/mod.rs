//! Collects what the fleet page shows. Nothing here is stored, or decides anything.

mod diagnosis;
mod history;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::{
    ApiError, ClusterStatus, Overview, RepairInfo, VolumeHistory, VolumeLoad, list_problems,
};
use pipevol_protocol::{DiskId, VolumeId, VolumeState};

use self::history::Histories;
use super::cluster::Cluster;
use super::manager::Manager;
use super::{descriptions, volumes};

const MAX_LIST_LENGTH: usize = 200;
const SLOWEST_VOLUME_COUNT: usize = 10;

#[derive(Default)]
pub struct Trends {
    histories: Histories,
    /// When each running rebuild was first seen, and its percentage then.
    rebuild_starts: BTreeMap<(VolumeId, DiskId), (Instant, u8)>,
}

impl Trends {
    /// Call this in each sweep.
    pub fn sample_volumes(&mut self, cluster: &Cluster, now: Instant) {
        self.histories.sample_volumes(cluster, now);
        let starts = iter_rebuilds(cluster).map(|(key, percent)| {
            // A rebuild whose percentage has fallen has started again.
            let start = self
                .rebuild_starts
                .get(&key)
                .filter(|(_, start_percent)| *start_percent <= percent);
            (key, start.copied().unwrap_or((now, percent)))
        });
        self.rebuild_starts = starts.collect();
    }

    fn list_repairs(&self, cluster: &Cluster, now: Instant) -> Vec<RepairInfo> {
        let mut repairs =
            Vec::from_iter(iter_rebuilds(cluster).map(|(key @ (volume, disk), percent)| {
                let remaining_ms =
                    self.rebuild_starts.get(&key).and_then(|(started_at, start_percent)| {
                        let remaining = (now - *started_at).as_millis() as u64
                            * u64::from(100_u8.saturating_sub(percent));
                        remaining.checked_div(percent.saturating_sub(*start_percent).into())
                    });
                let (volume, disk) =
                    (cluster.volumes[&volume].record.name.clone(), &cluster.disks[&disk].record);
                RepairInfo {
                    volume,
                    node: disk.node.clone(),
                    path: disk.path.clone(),
                    percent,
                    remaining_ms,
                }
            }));
        repairs.sort_by_key(|repair| Reverse(repair.remaining_ms));
        repairs
    }
}

fn iter_rebuilds(cluster: &Cluster) -> impl Iterator<Item = ((VolumeId, DiskId), u8)> {
    let volumes = cluster
        .volumes
        .values()
        .filter(|volume| volume.record.replicas.len() > volume.record.membership.healthy_set.len());
    volumes.flat_map(|volume| {
        volume.record.iter_disks().filter_map(|disk| {
            Some(((volume.record.id, disk), volume.get_replica_status(disk)?.rebuild_percent?))
        })
    })
}

fn list_slowest_volumes(cluster: &Cluster, now: Instant) -> Vec<VolumeLoad> {
    let mut rates = Vec::from_iter(cluster.volumes.values().filter_map(|volume| {
        let write = volume.observation.as_ref()?.get_recent_activity(now)?.rates.write;
        (write.mean_latency_us > 0).then_some((write, &volume.record.name))
    }));
    rates.sort_by_key(|(write, _)| Reverse(write.mean_latency_us));
    Vec::from_iter(rates.into_iter().take(SLOWEST_VOLUME_COUNT).map(|(write, name)| VolumeLoad {
        volume: name.clone(),
        writes_per_second: write.requests_per_second,
        mean_latency_us: write.mean_latency_us,
    }))
}

impl Manager {
    pub fn get_overview(&self, now: Instant, metadata_warning: Option<String>) -> Overview {
        let cluster = &self.cluster;
        let status = ClusterStatus { metadata_warning, ..descriptions::get_status(cluster) };
        let nodes = cluster.nodes.values().filter(|node| !node.record.is_removed());
        let nodes = Vec::from_iter(nodes.map(|node| descriptions::describe_node(cluster, node)));
        let unhealthy = cluster
            .volumes
            .values()
            .filter(|volume| volumes::get_volume_state(cluster, volume) != VolumeState::Healthy);
        let mut problems = list_problems(
            &status,
            &nodes,
            unhealthy.map(|volume| descriptions::describe_volume(cluster, volume)).collect(),
        );
        let mut repairs = self.trends.list_repairs(cluster, now);
        let (problem_count, repair_count) = (problems.len(), repairs.len());
        let mut volume_count = 0;
        problems.retain(|problem| {
            volume_count += usize::from(problem.volume.is_some());
            problem.volume.is_none() || volume_count <= MAX_LIST_LENGTH
        });
        repairs.truncate(MAX_LIST_LENGTH);
        let slowest_volumes = list_slowest_volumes(cluster, now);
        Overview { status, problems, problem_count, nodes, repairs, repair_count, slowest_volumes }
    }

    pub fn get_volume_history(&self, now: Instant, name: &str) -> Result<VolumeHistory, ApiError> {
        let cluster = &self.cluster;
        let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
        let stages = super::stages::list_volume_stages(cluster, volume);
        let finding = diagnosis::explain_latency(&volume.record.controller, &stages);
        Ok(VolumeHistory {
            finding,
            samples: self.trends.histories.list_samples(cluster, now, volume),
        })
    }
}

//! Lists what needs attention, for `pipevol status` and the fleet page.

use std::path::Path;
use std::time::Duration;

use pipevol_protocol::VolumeState;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::units::{format_count, format_size, format_time};
use crate::{
    ClusterStatus, DiskInfo, NodeInfo, NodeState, SlowResource, VolumeInfo, get_variant_name,
};

const WARNING_DAY_COUNT: u64 = 7;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    /// Such as `node replica-1` or `volume db`.
    pub subject: String,
    pub state: String,
    /// Its cause, and what to do.
    pub reason: String,
    /// Present for a node or a disk.
    pub node: Option<String>,
    /// Present for a node that has one.
    pub rack: Option<String>,
    pub volume: Option<String>,
}

impl Problem {
    fn new(subject: impl Into<String>, state: impl Into<String>, reason: String) -> Self {
        Self { subject: subject.into(), state: state.into(), reason, ..Self::default() }
    }

    fn for_disk(node: &str, path: &Path, state: impl Into<String>, reason: String) -> Self {
        Self {
            node: Some(node.into()),
            ..Self::new(format!("disk {node} {}", path.display()), state, reason)
        }
    }
}

/// The most urgent come first. `volumes` may omit the healthy ones.
pub fn list_problems(
    status: &ClusterStatus,
    nodes: &[NodeInfo],
    mut volumes: Vec<VolumeInfo>,
) -> Vec<Problem> {
    let (down_nodes, up_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.state == NodeState::Down);
    let mut problems = Vec::from_iter((status.recovering_volume_count > 0).then(|| {
        let volumes = format_count(status.recovering_volume_count, "volume");
        let advice = "start every node, then see `pipevol metadata recover`";
        Problem::new("metadata", "recovering", format!("it may be older than {volumes}; {advice}"))
    }));
    problems.extend(
        status.metadata_warning.clone().map(|warning| Problem::new("metadata", "growing", warning)),
    );
    problems.extend(down_nodes.into_iter().filter_map(find_node_problem));
    let disks = nodes.iter().flat_map(|node| &node.disks);
    problems.extend(disks.filter_map(|DiskInfo { node, path, state, reason, .. }| {
        Some(Problem::for_disk(node, path, get_variant_name(state), reason.clone()?))
    }));
    problems.extend(status.slow.iter().map(describe_slow_resource));
    volumes.retain(|volume| volume.state != VolumeState::Healthy);
    volumes.sort_by_cached_key(|volume| {
        (volume.state != VolumeState::Unavailable, volume.name.clone())
    });
    problems.extend(volumes.into_iter().map(|VolumeInfo { name, state, reason, .. }| {
        let problem = Problem::new(
            format!("volume {name}"),
            get_variant_name(&state),
            reason.unwrap_or_default(),
        );
        Problem { volume: Some(name), ..problem }
    }));
    let growth = describe_growth(status.available_bytes, status.growth_bytes_per_day);
    problems.extend(growth.map(|reason| Problem::new("cluster", "growing", reason)));
    problems.extend(up_nodes.iter().flat_map(|node| &node.disks).filter_map(|disk| {
        let reason = describe_growth(disk.available_bytes, disk.growth_bytes_per_day)?;
        Some(Problem::for_disk(&disk.node, &disk.path, "growing", reason))
    }));
    problems.extend(up_nodes.into_iter().filter_map(find_node_problem));
    problems.extend(
        status
            .feature_level_obstacle
            .clone()
            .map(|reason| Problem::new("feature level", "outdated", reason)),
    );
    problems
}

fn describe_growth(available_bytes: u64, bytes_per_day: u64) -> Option<String> {
    (available_bytes < bytes_per_day.saturating_mul(WARNING_DAY_COUNT)).then(|| {
        let hour_count = (24.0 * available_bytes as f64 / bytes_per_day as f64).ceil() as u64;
        let (time, rate) = (humantime::format_duration(Duration::from_hours(hour_count.max(1))), format_size(bytes_per_day));
        format!("it will be full within {time} at its present growth of {rate} a day; add disks, or delete snapshots or volumes")
    })
}

fn describe_slow_resource(
    SlowResource { node, disk, reason, since, volume_count }: &SlowResource,
) -> Problem {
    let (time, volumes) = (format_time(*since), format_count(*volume_count, "volume"));
    let reason = format!("since {time}, for {volumes}: {reason}");
    match disk {
        Some(path) => Problem::for_disk(node, path, "slow", reason),
        None => Problem {
            node: Some(node.clone()),
            ..Problem::new(format!("node {node}"), "slow", reason)
        },
    }
}

fn find_node_problem(node: &NodeInfo) -> Option<Problem> {
    let NodeInfo { name, state, host, disks, .. } = node;
    let reason = if let Some(refusal) = &node.refusal {
        refusal.clone()
    } else if let Some(end_time) = node.maintenance_ends_at_ms.map(format_time) {
        format!("in maintenance until {end_time}; `pipevol node uncordon {name}` ends that")
    } else if *state == NodeState::Down {
        format!("no heartbeat; check its process on host {host}")
    } else if let Some(duplicate) = node.duplicate_disks.first() {
        duplicate.to_string()
    } else if *state == NodeState::Draining {
        format!("its drain is unfinished; `pipevol node drain {name}` shows the progress")
    } else if disks.iter().any(|disk| !disk.orphans.is_empty()) {
        format!("it holds replicas that the metadata does not list; see `pipevol node show {name}`")
    } else if node.lacks_staging_ring {
        "it has no staging ring, so writes wait for the device; free space in witness_dir".into()
    } else {
        return None;
    };
    Some(Problem {
        node: Some(name.clone()),
        rack: node.rack.clone(),
        ..Problem::new(format!("node {name}"), get_variant_name(state), reason)
    })
}

//! `pipevol status`.

use anyhow::Result;
use pipevol::units::format_size;
use pipevol_api::{
    Client, ClusterStatus, NodeCounts, NodeInfo, NodeState, SlowResource, VolumeCounts,
    get_variant_name,
};
use pipevol_protocol::VolumeState;

use super::Context;
use crate::terminal::{Table, format_count, format_optional, format_time};

const MAX_PROBLEM_COUNT: usize = 20;

pub async fn run((): (), client: &Client, context: &Context) -> Result<()> {
    let status = client.get_status().await?;
    context.print_result(&status, print_status)?;
    if !context.json {
        print_problems(&list_problems(client, &status).await?);
    }
    Ok(())
}

fn print_status(status: &ClusterStatus) {
    let format_counts = |NodeCounts { up, down }| format!("{up} up, {down} down");
    let VolumeCounts { healthy, degraded, unavailable } = status.volumes;
    let [available, capacity, provisioned] =
        [status.available_bytes, status.capacity_bytes, status.provisioned_bytes].map(format_size);
    Table::from_fields([
        ("Cluster", status.cluster_id.to_string()),
        ("Feature level", status.feature_level.to_string()),
        ("Managers", format!("{}; leader {}", format_counts(status.managers), status.leader)),
        ("Controller nodes", format_counts(status.controllers)),
        ("Replica nodes", format_counts(status.replicas)),
        ("Volumes", format!("{healthy} healthy, {degraded} degraded, {unavailable} unavailable")),
        ("Disks", format!("{available} free of {capacity}; {provisioned} provisioned")),
    ])
    .print();
}

/// The most urgent come first.
async fn list_problems(client: &Client, status: &ClusterStatus) -> Result<Vec<[String; 3]>> {
    let nodes = client.list_nodes().await?;
    let (down_nodes, up_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.state == NodeState::Down);
    let mut problems = Vec::from_iter((status.recovering_volume_count > 0).then(|| {
        let volumes = format_count(status.recovering_volume_count, "volume");
        let advice = "start every node, then see `pipevol metadata recover`";
        let reason = format!("it may be older than {volumes}; {advice}");
        ["metadata".into(), "recovering".into(), reason]
    }));
    let warning = status.metadata_warning.clone();
    problems.extend(warning.map(|warning| ["metadata".into(), "growing".into(), warning]));
    problems.extend(down_nodes.into_iter().filter_map(find_node_problem));
    problems.extend(nodes.iter().flat_map(|node| &node.disks).filter_map(|disk| {
        let subject = format!("disk {} {}", disk.node, disk.path.display());
        Some([subject, get_variant_name(&disk.state), disk.reason.clone()?])
    }));
    problems.extend(status.slow.iter().map(describe_slow_resource));
    if status.volumes.degraded + status.volumes.unavailable > 0 {
        let mut volumes = client.list_all_volumes().await?;
        volumes.retain(|volume| volume.state != VolumeState::Healthy);
        volumes.sort_by_key(|volume| volume.state != VolumeState::Unavailable);
        problems.extend(volumes.into_iter().map(|volume| {
            let state = get_variant_name(&volume.state);
            [format!("volume {}", volume.name), state, format_optional(volume.reason)]
        }));
    }
    problems.extend(up_nodes.into_iter().filter_map(find_node_problem));
    let obstacle = status.feature_level_obstacle.clone();
    problems.extend(obstacle.map(|reason| ["feature level".into(), "outdated".into(), reason]));
    Ok(problems)
}

fn describe_slow_resource(slow: &SlowResource) -> [String; 3] {
    let SlowResource { node, disk, reason, since, volume_count } = slow;
    let subject = match disk {
        Some(path) => format!("disk {node} {}", path.display()),
        None => format!("node {node}"),
    };
    let (time, volumes) = (format_time(*since), format_count(*volume_count, "volume"));
    [subject, "slow".into(), format!("since {time}, for {volumes}: {reason}")]
}

fn find_node_problem(node: &NodeInfo) -> Option<[String; 3]> {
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
    Some([format!("node {name}"), get_variant_name(state), reason])
}

fn print_problems(problems: &[[String; 3]]) {
    if problems.is_empty() {
        return;
    }
    println!();
    let mut table = Table::new(&["NEEDS ATTENTION", "STATE", "REASON"]);
    problems.iter().take(MAX_PROBLEM_COUNT).for_each(|problem| table.add_row(problem));
    table.print();
    if problems.len() > MAX_PROBLEM_COUNT {
        let omitted_count = problems.len() - MAX_PROBLEM_COUNT;
        println!("and {omitted_count} more; see `pipevol node list` and `pipevol volume list`");
    }
}

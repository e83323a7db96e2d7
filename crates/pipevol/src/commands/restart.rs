//! `pipevol node restart` and `pipevol cluster restart`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use pipevol_api::{Client, FailureDomain, NodeInfo, NodeRole, NodeState, ReplicaInfo, VolumeInfo};
use pipevol_protocol::{VolumeId, VolumeState};
use tokio::task::JoinSet;

use super::Context;
use super::value_parsers::parse_milliseconds;
use crate::terminal::{Confirmation, format_count, format_optional, start_spinner};

const ROLE_ORDER: [NodeRole; 3] = [NodeRole::Manager, NodeRole::Replica, NodeRole::Controller];
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A list of the volumes names an obstacle, but costs the manager as much as dozens of requests for its status.
const MAX_STATUS_WAIT: Duration = Duration::from_secs(1);
/// They are in the URL.
const MAX_NAMES_PER_REQUEST: usize = 64;
/// Each restart causes commits for the node's volumes. Clients wait for those, so a whole rack must not send them
/// at once. See journal/manager-overload.md.
const MAX_CONCURRENT_REPLICA_COUNT: usize = 4;
const MAX_CONCURRENT_CONTROLLER_COUNT: usize = 2;
/// The nodes that restart on one verdict, which takes the manager a pass over all volumes.
const MAX_SELECTED_NODE_COUNT: usize = 8;
/// The controller nodes without a rack restart in at most this many steps.
const MAX_CONTROLLER_STEP_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// Resume with the failure domain of this node, and skip those before it
    #[arg(long, value_name = "NODE")]
    from: Option<String>,
    /// How long each step may wait for the volumes' copies
    #[arg(long = "step-timeout", value_name = "D", default_value = "10m", value_parser = parse_milliseconds)]
    step_timeout_ms: u64,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub async fn restart_node(
    name: &str,
    confirmation: &Confirmation,
    client: &Client,
    context: &Context,
) -> Result<()> {
    confirm_disconnects(&[client.get_node(name).await?], confirmation, client).await?;
    let spinner = start_spinner(format!("Restarting {name}"));
    let node = client.restart_node(name).await?;
    drop(spinner);
    let version = format_optional(node.version.as_ref());
    context.print_change(&node, &format!("Restarted {name} with version {version}"))
}

pub async fn restart_cluster(
    ClusterArguments { from, step_timeout_ms, confirmation }: ClusterArguments,
    client: &Client,
    context: &Context,
) -> Result<()> {
    let (nodes, volumes) = (client.list_nodes().await?, client.list_all_volumes().await?);
    check_versions(&nodes)?;
    let is_by_host = volumes.iter().any(|volume| volume.failure_domain == FailureDomain::Host);
    let steps = plan_steps(&nodes, is_by_host);
    let first_index = match &from {
        Some(name) => (steps.iter().position(|step| step.contains(name)))
            .with_context(|| format!("node {name:?} does not exist; see `pipevol node list`"))?,
        None => 0,
    };
    let names = steps[first_index..].concat();
    let nodes = Vec::from_iter(nodes.into_iter().filter(|node| names.contains(&node.name)));
    if let Some(NodeInfo { name, .. }) = nodes.iter().find(|node| node.state == NodeState::Down) {
        bail!("node {name} is down; start it, or run `pipevol node remove {name}` if it is gone");
    }
    confirm_disconnects(&nodes, &confirmation, client).await?;
    confirm_few_replicas(&nodes, &volumes, &confirmation)?;
    let is_healthy = |volume: &&VolumeInfo| volume.state == VolumeState::Healthy;
    let healthy_ids =
        BTreeSet::from_iter(volumes.iter().filter(is_healthy).map(|volume| volume.id));
    for (index, step) in steps.iter().enumerate().skip(first_index) {
        eprintln!("Step {} of {}: {}", index + 1, steps.len(), step.join(", "));
        let timeout = Duration::from_millis(step_timeout_ms);
        let is_controller =
            |node: &NodeInfo| node.name == step[0] && node.role == NodeRole::Controller;
        let concurrency = match nodes.iter().any(is_controller) {
            true => MAX_CONCURRENT_CONTROLLER_COUNT,
            false => MAX_CONCURRENT_REPLICA_COUNT,
        };
        run_step(step, concurrency, &healthy_ids, timeout, client).await.with_context(|| {
            format!(
                "the restart has stopped; resume it with `pipevol cluster restart --from {}`",
                step[0]
            )
        })?;
    }
    context.print_change(&names, &format!("Restarted {}", format_count(names.len(), "node")))
}

/// The feature level would not do, because a new cluster also has level 5 for its first second.
fn check_versions(nodes: &[NodeInfo]) -> Result<()> {
    let is_old = |node: &&NodeInfo| node.version.as_deref() == Some("0.5.0");
    let Some(NodeInfo { name, .. }) = nodes.iter().find(is_old) else { return Ok(()) };
    bail!(
        "node {name} runs release 0.5.0, which cannot restart itself; run `systemctl restart \
         pipevol@ROLE` for the managers, then the replica nodes, then the controllers, as \"Rolling \
         upgrade\" in docs/runbook.md describes"
    )
}

/// The names of the nodes that restart together, in order.
///
/// A controller holds no copy, so no failure domain limits its step. The steps only limit the clients that a
/// defective executable can reach.
fn plan_steps(nodes: &[NodeInfo], is_by_host: bool) -> Vec<Vec<String>> {
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    let mut unracked_controllers = Vec::new();
    for NodeInfo { name, role, host, rack, .. } in nodes {
        let domain = match (role, rack) {
            (NodeRole::Manager, _) => (None, Some(name)),
            (NodeRole::Controller, None) => {
                unracked_controllers.push(name.clone());
                continue;
            }
            (NodeRole::Replica, _) if is_by_host => (None, Some(host)),
            (_, Some(rack)) => (Some(rack), None),
            (_, None) => (None, Some(host)),
        };
        let role_index = ROLE_ORDER.iter().position(|other| other == role);
        steps.entry((role_index, domain)).or_default().push(name.clone());
    }
    let step_length = unracked_controllers.len().div_ceil(MAX_CONTROLLER_STEP_COUNT).max(1);
    steps.into_values().chain(unracked_controllers.chunks(step_length).map(Vec::from)).collect()
}

async fn confirm_disconnects(
    nodes: &[NodeInfo],
    confirmation: &Confirmation,
    client: &Client,
) -> Result<()> {
    let mut volumes = Vec::new();
    let controllers = nodes.iter().filter(|node| node.role == NodeRole::Controller);
    let names = Vec::from_iter(controllers.map(|node| node.name.clone()));
    for names in names.chunks(MAX_NAMES_PER_REQUEST).filter(|_| !confirmation.yes) {
        volumes.extend(client.check_stop(names).await?.tls_volumes);
    }
    let Some(first_volume) = volumes.first() else { return Ok(()) };
    confirmation.confirm(&format!(
        "Close the TLS connections of {}, such as {first_volume}? A client that does not reconnect fails.",
        format_count(volumes.len(), "attached volume")
    ))
}

/// Waiting gives such a volume no further copy, so it cannot keep two while one restarts.
fn has_few_replicas(volume: &VolumeInfo) -> bool {
    volume.replica_count == 1 || (volume.replica_count == 2 && volume.min_replica_count < 2)
}

fn confirm_few_replicas(
    nodes: &[NodeInfo],
    volumes: &[VolumeInfo],
    confirmation: &Confirmation,
) -> Result<()> {
    let is_restarted = |replica: &ReplicaInfo| nodes.iter().any(|node| node.name == replica.node);
    let affected = Vec::from_iter(
        volumes
            .iter()
            .filter(|volume| has_few_replicas(volume) && volume.replicas.iter().any(is_restarted)),
    );
    let Some(first_volume) = affected.first() else { return Ok(()) };
    confirmation.confirm(&format!(
        "Restart the replicas of {} with fewer than three, such as {}? Meanwhile a volume with two \
         has one current copy, and the requests of a volume with one wait.",
        format_count(affected.len(), "volume"),
        first_volume.name
    ))
}

/// In a large cluster some replica is always slow, so no condition here needs all volumes at one instant.
async fn run_step(
    names: &[String],
    concurrency: usize,
    healthy_ids: &BTreeSet<VolumeId>,
    timeout: Duration,
    client: &Client,
) -> Result<()> {
    let mut waiting_names = names.to_vec();
    while !waiting_names.is_empty() {
        let select_nodes = async || select_stoppable_nodes(&waiting_names, client).await;
        let mut selected_names = wait_for_volumes(timeout, select_nodes).await?;
        selected_names.truncate(MAX_SELECTED_NODE_COUNT);
        waiting_names.retain(|name| !selected_names.contains(name));
        for names in selected_names.chunks(concurrency) {
            let restarts = JoinSet::from_iter(names.iter().cloned().map(|name| {
                let client = client.clone();
                async move { client.restart_node(&name).await }
            }));
            restarts.join_all().await.into_iter().try_for_each(|result| result.map(drop))?;
        }
    }
    let mut awaited_ids = healthy_ids.clone();
    wait_for_volumes(timeout, async || {
        if wait_until_all_healthy(client).await? {
            return Ok(Break(()));
        }
        let mut volumes = client.list_all_volumes().await?;
        volumes.retain(|volume| {
            volume.state != VolumeState::Healthy
                && awaited_ids.contains(&volume.id)
                && names.iter().any(|name| volume.controller == *name || has_replica(volume, name))
        });
        awaited_ids = volumes.iter().map(|volume| volume.id).collect();
        Ok(volumes.into_iter().next().map_or(Break(()), |volume| {
            Continue(format!("volume {}: {}", volume.name, format_optional(volume.reason)))
        }))
    })
    .await
}

fn has_replica(volume: &VolumeInfo, node: &str) -> bool {
    volume.replicas.iter().any(|replica| replica.node == node)
}

/// Breaks with those of `names` that can stop together now. If there are none, continues with an obstacle.
async fn select_stoppable_nodes(
    names: &[String],
    client: &Client,
) -> Result<ControlFlow<Vec<String>, String>> {
    let mut names = names.to_vec();
    loop {
        let mut obstacles = client.check_stop(&names).await?.obstacles;
        if obstacles.is_empty() {
            return Ok(Break(names));
        }
        let volumes = client.list_all_volumes().await?;
        let volumes = BTreeMap::from_iter(volumes.iter().map(|volume| (&volume.name, volume)));
        let is_ready =
            |volume: &&VolumeInfo| has_few_replicas(volume) && volume.state == VolumeState::Healthy;
        obstacles.retain(|obstacle| !volumes.get(&obstacle.volume).is_some_and(is_ready));
        let Some(first) = obstacles.first() else { return Ok(Break(names)) };
        let blocking = obstacles.iter().filter_map(|obstacle| volumes.get(&obstacle.volume));
        let previous_count = names.len();
        names.retain(|name| !blocking.clone().any(|volume| has_replica(volume, name)));
        if names.is_empty() || names.len() == previous_count {
            return Ok(Continue(format!("volume {}: {}", first.volume, first.reason)));
        }
    }
}

/// Returns `false` after [`MAX_STATUS_WAIT`].
async fn wait_until_all_healthy(client: &Client) -> Result<bool> {
    let started_at = Instant::now();
    while started_at.elapsed() < MAX_STATUS_WAIT {
        let counts = client.get_status().await?.volumes;
        if counts.degraded + counts.unavailable == 0 {
            return Ok(true);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(false)
}

/// Repeats `poll` while it continues with an obstacle.
async fn wait_for_volumes<T>(
    timeout: Duration,
    mut poll: impl AsyncFnMut() -> Result<ControlFlow<T, String>>,
) -> Result<T> {
    let (started_at, spinner) = (Instant::now(), start_spinner("Checking the volumes"));
    loop {
        let polled_at = Instant::now();
        let obstacle = match poll().await? {
            Break(result) => return Ok(result),
            Continue(obstacle) => obstacle,
        };
        let duration = humantime::format_duration(timeout);
        ensure!(started_at.elapsed() < timeout, "waited {duration} for {obstacle}");
        spinner.set_message(format!("Waiting for {obstacle}"));
        // The manager then spends at most half of its time on the lists.
        tokio::time::sleep(polled_at.elapsed().clamp(POLL_INTERVAL, MAX_STATUS_WAIT)).await;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_node(role: &str, index: usize, rack: Option<usize>) -> NodeInfo {
        serde_json::from_value(json!({
            "name": format!("{role}-{index}"), "role": role, "state": "up",
            "address": "127.0.0.1:1", "pid": 1, "data_dir": "", "host": format!("host-{index}"),
            "rack": rack.map(|rack| format!("rack-{rack}")), "volume_count": 0, "disks": [],
        }))
        .unwrap()
    }

    #[test]
    fn failure_domains_limit_only_the_steps_of_replica_nodes() {
        let replicas = (0..4).map(|index| build_node("replica", index, Some(index / 2)));
        let racked = (0..4).map(|index| build_node("controller", index, Some(index / 2)));
        let unracked = (4..404).map(|index| build_node("controller", index, None));
        let nodes = Vec::from_iter(replicas.chain(racked).chain(unracked));
        for (is_by_host, replica_lengths) in [(false, &[2, 2][..]), (true, &[1; 4])] {
            let lengths = Vec::from_iter(plan_steps(&nodes, is_by_host).iter().map(Vec::len));
            assert_eq!(lengths, [replica_lengths, &[2, 2], &[40; 10]].concat());
        }
    }
}

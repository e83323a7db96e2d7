//! `pipevol node restart` and `pipevol cluster restart`.

use std::collections::{BTreeMap, BTreeSet};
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
const MAX_STATUS_WAIT: Duration = Duration::from_secs(2);
/// They are in the URL.
const MAX_NAMES_PER_REQUEST: usize = 64;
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

/// The volumes before the first step.
struct InitialState {
    healthy_ids: BTreeSet<VolumeId>,
    unhealthy_count: usize,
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
    let initial_state =
        InitialState { unhealthy_count: volumes.len() - healthy_ids.len(), healthy_ids };
    for (index, step) in steps.iter().enumerate().skip(first_index) {
        eprintln!("Step {} of {}: {}", index + 1, steps.len(), step.join(", "));
        let timeout = Duration::from_millis(step_timeout_ms);
        run_step(step, &initial_state, timeout, client).await.with_context(|| {
            format!(
                "the restart has stopped; resume it with `pipevol cluster restart --from {}`",
                step[0]
            )
        })?;
    }
    context.print_change(&names, &format!("Restarted {}", format_count(names.len(), "node")))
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

async fn run_step(
    names: &[String],
    initial_state: &InitialState,
    timeout: Duration,
    client: &Client,
) -> Result<()> {
    wait_for_volumes(timeout, async || {
        let mut obstacles = client.check_stop(names).await?.obstacles;
        if !obstacles.is_empty() {
            let is_ready = |volume: &VolumeInfo| {
                has_few_replicas(volume) && volume.state == VolumeState::Healthy
            };
            let volumes = client.list_volumes().await?.into_iter().filter(is_ready);
            let ready_names = BTreeSet::from_iter(volumes.map(|volume| volume.name));
            obstacles.retain(|obstacle| !ready_names.contains(&obstacle.volume));
        }
        Ok(obstacles
            .first()
            .map(|obstacle| format!("volume {}: {}", obstacle.volume, obstacle.reason)))
    })
    .await?;
    let mut restarts = JoinSet::new();
    for name in names {
        let (name, client) = (name.clone(), client.clone());
        restarts.spawn(async move { client.restart_node(&name).await });
    }
    restarts.join_all().await.into_iter().try_for_each(|result| result.map(drop))?;
    wait_for_volumes(timeout, async || {
        if wait_for_unhealthy_count(initial_state.unhealthy_count, client).await? == 0 {
            return Ok(None);
        }
        let mut volumes = client.list_all_volumes().await?.into_iter();
        let first = volumes.find(|volume| {
            volume.state != VolumeState::Healthy && initial_state.healthy_ids.contains(&volume.id)
        });
        Ok(first
            .map(|volume| format!("volume {}: {}", volume.name, format_optional(volume.reason))))
    })
    .await
}

/// Returns the number of volumes that are not healthy, once it is at most `max_count` or after [`MAX_STATUS_WAIT`].
async fn wait_for_unhealthy_count(max_count: usize, client: &Client) -> Result<usize> {
    let started_at = Instant::now();
    loop {
        let counts = client.get_status().await?.volumes;
        let count = counts.degraded + counts.unavailable;
        if count <= max_count || started_at.elapsed() >= MAX_STATUS_WAIT {
            return Ok(count);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns once `find_obstacle` finds none.
async fn wait_for_volumes(
    timeout: Duration,
    find_obstacle: impl AsyncFn() -> Result<Option<String>>,
) -> Result<()> {
    let (started_at, spinner) = (Instant::now(), start_spinner("Checking the volumes"));
    while let Some(obstacle) = find_obstacle().await? {
        let duration = humantime::format_duration(timeout);
        ensure!(started_at.elapsed() < timeout, "waited {duration} for {obstacle}");
        spinner.set_message(format!("Waiting for {obstacle}"));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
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

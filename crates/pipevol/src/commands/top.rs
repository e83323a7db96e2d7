//! `pipevol top`.

use std::cmp::Reverse;
use std::io::{IsTerminal, stdout};
use std::time::Duration;

use anyhow::Result;
use pipevol::units::format_size;
use pipevol_api::{Client, IoRates, NodeReplicaStatistics, VolumeStatistics, get_variant_name};
use pipevol_protocol::ReplicaLatencies;

use super::Context;
use super::volume_report::{format_p99_latency, format_round_trips};
use crate::terminal::{Table, format_optional};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Show the busiest volumes and the slowest replica of each
///
/// On a terminal the table refreshes every second until Ctrl-C. Otherwise it is printed once.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  pipevol top --limit 5")]
pub struct Arguments {
    /// Show this many volumes
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
}

pub async fn run(arguments: Arguments, client: &Client, context: &Context) -> Result<()> {
    loop {
        let mut volumes = client.list_volume_statistics().await?;
        volumes.sort_by_key(|VolumeStatistics { rates, .. }| {
            Reverse(rates.read.requests_per_second + rates.write.requests_per_second)
        });
        volumes.truncate(arguments.limit);
        if context.json || !stdout().is_terminal() {
            return context.print_result(volumes.as_slice(), print_volumes);
        }
        console::Term::stdout().clear_screen()?;
        print_volumes(&volumes);
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

fn print_volumes(volumes: &[VolumeStatistics]) {
    let mut table = Table::new(&[
        "VOLUME",
        "STATE",
        "READS/S",
        "WRITES/S",
        "FLUSHES/S",
        "BYTES/S",
        "READ P99",
        "WRITE P99",
        "IN FLIGHT",
        "SLOWEST REPLICA",
    ]);
    for volume in volumes {
        let IoRates { read, write, flush, .. } = &volume.rates;
        table.add_row([
            volume.name.clone(),
            get_variant_name(&volume.state),
            read.requests_per_second.to_string(),
            write.requests_per_second.to_string(),
            flush.requests_per_second.to_string(),
            format_size(read.bytes_per_second + write.bytes_per_second),
            format_p99_latency(read),
            format_p99_latency(write),
            volume.counters.inflight_count.to_string(),
            format_optional(describe_slowest_replica(&volume.replicas)),
        ]);
    }
    table.print();
}

fn describe_slowest_replica(replicas: &[NodeReplicaStatistics]) -> Option<String> {
    let is_measured =
        |replica: &&NodeReplicaStatistics| replica.recent_latencies != ReplicaLatencies::default();
    let mut lagging = replicas.iter().filter(|replica| replica.statistics.lag_count > 0);
    if let Some(replica) = lagging.find(|replica| !is_measured(replica)) {
        return Some(format!("{}: no reply, lag {}", replica.node, replica.statistics.lag_count));
    }
    let replica = replicas
        .iter()
        .filter(is_measured)
        .max_by_key(|replica| pipevol_api::rank_latencies(replica.recent_latencies))?;
    let [write, sync] = format_round_trips(replica.recent_latencies);
    Some(format!("{}: write {write}, sync {sync}", replica.node))
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{DiskId, ReplicaState, ReplicaStatistics};

    use super::*;

    fn build_replica(node: &str, sync_latencies_ms: &[u64]) -> NodeReplicaStatistics {
        let mut recent_latencies = ReplicaLatencies::default();
        for latency_ms in sync_latencies_ms {
            recent_latencies.sync.record_sample(Duration::from_millis(*latency_ms));
        }
        NodeReplicaStatistics {
            node: node.into(),
            disk: DiskId(0),
            state: ReplicaState::Healthy,
            statistics: ReplicaStatistics { lag_count: 7, ..Default::default() },
            recent_latencies,
        }
    }

    #[test]
    fn slowest_replica_is_chosen_by_missing_replies_then_stalls_then_mean() {
        let replicas = [
            build_replica("slow", &[9]),
            build_replica("fast", &[2]),
            build_replica("stalling", &[1, 1, 1, 21]),
            build_replica("hung", &[]),
        ];
        let describe = |count: usize| describe_slowest_replica(&replicas[..count]).unwrap();
        assert_eq!(describe(2), "slow: write -, sync 9.00 ms");
        assert_eq!(describe(3), "stalling: write -, sync 6.00 ms (max >10 ms)");
        assert_eq!(describe(4), "hung: no reply, lag 7");
    }
}

//! `pipevol top`.

use std::cmp::Reverse;
use std::io::{IsTerminal, stdout};
use std::time::Duration;

use anyhow::Result;
use pipevol::units::format_size;
use pipevol_api::{Client, IoRates, VolumeStatistics, get_variant_name};

use super::Context;
use super::volume_report::format_p99_latency;
use crate::terminal::{Table, format_optional};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Show the busiest volumes and the slowest replica of each
///
/// On a terminal the table refreshes every second until Ctrl-C. Otherwise it is printed once.
#[derive(clap::Args)]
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
        let slowest = (volume.replicas.iter())
            .filter(|replica| replica.statistics.lag_count > 0)
            .max_by_key(|replica| replica.statistics.lag_count)
            .map(|replica| format!("{} (lag {})", replica.node, replica.statistics.lag_count));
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
            format_optional(slowest),
        ]);
    }
    table.print();
}

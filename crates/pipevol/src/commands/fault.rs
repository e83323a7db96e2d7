//! `pipevol fault`.

use std::time::Duration;

use anyhow::{Context as _, Result};
use pipevol::units::parse_duration;
use pipevol_api::{Client, FaultSettings, StallKind, StallSettings};

use super::Context;
use crate::terminal::show_progress;

/// Inject disk faults into a replica node that was started with fault injection
#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  pipevol fault set replica-1 --latency 5ms")]
pub enum Command {
    Set(SetArguments),
    /// Remove all faults of a node
    #[command(after_help = "Example:\n  pipevol fault clear replica-1")]
    Clear {
        node: String,
    },
}

/// Replace the faults of a node
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol fault set replica-1 --latency 100us --flush-stall 50ms --every 1s
  pipevol fault set replica-2 --io-error-rate 0.01")]
pub struct SetArguments {
    node: String,
    #[command(flatten)]
    faults: FaultArguments,
}

#[derive(clap::Args)]
pub struct FaultArguments {
    /// Delay each disk operation, without serializing them
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    latency: Option<Duration>,
    /// Hold every sync for this long, once per --every
    #[arg(long, value_name = "D", value_parser = parse_duration, group = "stall")]
    flush_stall: Option<Duration>,
    /// Hold every disk operation for this long, once per --every
    #[arg(long, value_name = "D", value_parser = parse_duration, group = "stall")]
    disk_stall: Option<Duration>,
    /// Time from the start of one stall to the start of the next
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    #[arg(default_value = "1s", requires = "stall")]
    every: Duration,
    /// Probability, from 0 to 1, that a disk operation fails with EIO
    #[arg(long, value_name = "P", value_parser = parse_probability)]
    io_error_rate: Option<f64>,
}

pub async fn run(command: Command, client: &Client, context: &Context) -> Result<()> {
    let (faults, node, outcome) = match command {
        Command::Set(arguments) => (build_faults(&arguments.faults), arguments.node, "Set"),
        Command::Clear { node } => (FaultSettings::default(), node, "Cleared"),
    };
    show_progress(format!("Waiting for {node}"), client.set_faults(&node, &faults)).await?;
    context.print_change(&faults, &format!("{outcome} the faults of {node}"))
}

pub fn build_faults(arguments: &FaultArguments) -> FaultSettings {
    let flush_stall = arguments.flush_stall.map(|duration| (StallKind::Flush, duration));
    let disk_stall = arguments.disk_stall.map(|duration| (StallKind::Disk, duration));
    FaultSettings {
        latency_us: arguments.latency.unwrap_or_default().as_micros() as u64,
        stall: flush_stall.or(disk_stall).map(|(kind, duration)| StallSettings {
            kind,
            duration_us: duration.as_micros() as u64,
            period_us: arguments.every.as_micros() as u64,
        }),
        io_error_rate: arguments.io_error_rate.unwrap_or_default(),
    }
}

fn parse_probability(text: &str) -> Result<f64> {
    let probability = text.parse().ok().filter(|value| (0.0..=1.0).contains(value));
    probability.context("expected a probability from 0 to 1")
}

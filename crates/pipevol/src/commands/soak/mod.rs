//! `pipevol soak`.

mod faults;
mod harness;
mod scenarios;
mod snapshots;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use clap::ValueEnum;
use pipevol::units::{parse_duration, parse_size};
use pipevol_api::get_variant_name;
use pipevol_checker::Statistics;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use self::harness::Harness;
use self::scenarios::Scenario;
use super::Context;
use super::temporary_volume::TemporaryVolumeArguments;
use crate::terminal::Table;

/// Inject faults into a temporary cluster under load, and check every guarantee
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pipevol soak --duration 30m
  pipevol soak --seed 7 --scenario takeover,last-survivor")]
pub struct Arguments {
    /// Start no further round after this long
    #[arg(long, value_name = "D", value_parser = parse_duration, default_value = "2m")]
    duration: Duration,
    /// Stop after N rounds, each of which runs one scenario
    #[arg(long, value_name = "N")]
    rounds: Option<usize>,
    /// Determines the faults and the requests, but not their timing [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u32>,
    /// Run only these scenarios [default: all]
    #[arg(long, value_name = "NAME,...", value_enum, value_delimiter = ',')]
    scenario: Vec<Scenario>,
    /// Size of the volume
    #[arg(long, value_parser = parse_size, default_value = "16M")]
    size: u64,
    #[command(flatten)]
    volume: TemporaryVolumeArguments,
}

#[derive(Default, Serialize)]
struct Report {
    seed: u32,
    round_count: usize,
    scenario_counts: BTreeMap<Scenario, usize>,
    #[serde(flatten)]
    requests: Statistics,
    max_latency_ms: u128,
    eviction_count: u64,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(rand::random);
    let mut harness = Harness::start(&arguments.volume, arguments.size, seed)?;
    let report = run_rounds(&mut harness, &arguments, seed).inspect_err(|_| {
        if !harness.volume.is_interrupted() {
            match harness.save_logs() {
                Ok(directory) => eprintln!("The nodes' logs are in {}", directory.display()),
                Err(error) => eprintln!("cannot save the nodes' logs: {error:#}"),
            }
        }
    })?;
    context.print_result(&report, print_report)
}

fn run_rounds(harness: &mut Harness, arguments: &Arguments, seed: u32) -> Result<Report> {
    let scenarios = match arguments.scenario.as_slice() {
        [] => Scenario::value_variants(),
        selected => selected,
    };
    // Each scenario runs once before any runs again.
    let mut random = SmallRng::seed_from_u64(seed.into());
    let permutations = std::iter::repeat_with(|| {
        let mut permutation = scenarios.to_vec();
        permutation.shuffle(&mut random);
        permutation
    });
    let (mut report, started_at) = (Report { seed, ..Default::default() }, Instant::now());
    for scenario in permutations.flatten().take(arguments.rounds.unwrap_or(usize::MAX)) {
        report.round_count += 1;
        *report.scenario_counts.entry(scenario).or_default() += 1;
        let name = get_variant_name(&scenario);
        let round = format!("round {} of seed {seed} ({name})", report.round_count);
        harness.log_step(&round);
        harness.run_round(scenario).context(format!("{round} failed"))?;
        if started_at.elapsed() >= arguments.duration {
            break;
        }
    }
    report.requests = harness.recorder.lock_checker().get_statistics();
    report.max_latency_ms = harness.max_latency.as_millis();
    report.eviction_count = harness.volume.get_info()?.eviction_count;
    Ok(report)
}

fn print_report(report: &Report) {
    let Statistics { read_count, mutation_count, flush_count, failed_count, abandoned_count } =
        report.requests;
    Table::from_fields([
        ("Result", "no violation".to_owned()),
        ("Seed", report.seed.to_string()),
        ("Rounds", report.round_count.to_string()),
        ("Reads", read_count.to_string()),
        ("Writes and trims", mutation_count.to_string()),
        ("Flushes", flush_count.to_string()),
        ("Unanswered at a controller change", (failed_count + abandoned_count).to_string()),
        ("Longest request", format!("{} ms", report.max_latency_ms)),
        ("Evictions", report.eviction_count.to_string()),
    ])
    .print();
}

//! Runs a range of simulator seeds, or replays one with a trace.

use std::io::Write;
use std::num::NonZero;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Args, Parser};
use pipevol_simulator::{Summary, run_seed, run_seeds};

const PROGRESS_SEED_COUNT: u64 = 1000;

/// Simulates a pipevol cluster under random faults, and checks its guarantees.
#[derive(Parser)]
#[command(name = "pipevol-simulator", version)]
enum Command {
    /// Runs consecutive seeds, and prints the violations and how often each rare path was reached.
    Run(RunArguments),
    /// Runs one seed, and prints every message, disk request and fault.
    Replay { seed: u64 },
}

#[derive(Args)]
struct RunArguments {
    /// The first seed [default: a random one].
    #[arg(long)]
    first_seed: Option<u64>,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// The number of threads [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Starts no further seed after this many violations.
    #[arg(long, default_value = "20")]
    max_violations: NonZero<usize>,
    /// Starts no further seed after this time, such as 3m.
    #[arg(long, value_parser = humantime::parse_duration)]
    max_duration: Option<Duration>,
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run(arguments) => run_range(&arguments),
        Command::Replay { seed } => {
            let violation = run_seed(seed, Some(Box::new(print_line))).violation;
            violation
                .inspect(|violation| print_line(&format!("seed {seed}: {violation}")))
                .is_none()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns whether every seed passed.
fn run_range(arguments: &RunArguments) -> bool {
    let first_seed = arguments.first_seed.unwrap_or_else(|| rand::random_range(1 << 32..1 << 40));
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let started_at = Instant::now();
    let seeds = first_seed..first_seed.saturating_add(arguments.count);
    let summary = run_seeds(seeds, thread_count.map_or(1, NonZero::get), |seed, summary| {
        if let Some(violation) = summary.violations.get(&seed) {
            print_line(&format!("seed {seed}: {violation}"));
        }
        if summary.seed_count.is_multiple_of(PROGRESS_SEED_COUNT) {
            eprintln!("{} of {} seeds", summary.seed_count, arguments.count);
        }
        summary.violations.len() < arguments.max_violations.get()
            && arguments.max_duration.is_none_or(|duration| started_at.elapsed() < duration)
    });
    print_summary(&summary, first_seed, started_at.elapsed());
    summary.violations.is_empty()
}

fn print_summary(summary: &Summary, first_seed: u64, elapsed: Duration) {
    print_line(&format!("{:>8} {:>10}  rare path", "seeds", "times"));
    for (path, statistics) in &summary.paths {
        print_line(&format!("{:>8} {:>10}  {path}", statistics.seed_count, statistics.total_count));
    }
    print_line(&format!(
        "{} seeds from {first_seed} in {elapsed:.1?}: {} violations, {} successful requests, {} events, {:.1} virtual hours",
        summary.seed_count,
        summary.violations.len(),
        summary.successful_request_count,
        summary.event_count,
        summary.virtual_time.as_secs_f64() / 3600.0,
    ));
}

/// Exits when the reader of the output has closed it.
fn print_line(line: &str) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}

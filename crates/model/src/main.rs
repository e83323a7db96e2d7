//! Runs the model check with larger bounds than the tests use.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use pipevol_model::{Bounds, LARGE_BOUNDS, Weakness, check_protocol, check_rules};

/// Check the replication protocol exhaustively, within bounds
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// Remove one rule, and print the counterexample
    #[arg(long, value_enum)]
    weakness: Option<Weakness>,
    /// Check the rules that need larger bounds than the tests use, each with and without its weakness
    #[arg(long, conflicts_with_all = ["Bounds", "weakness"])]
    large_suite: bool,
    /// Search threads
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
}

fn main() -> ExitCode {
    let Arguments { bounds, weakness, large_suite, threads } = Arguments::parse();
    if large_suite {
        return run_large_suite(threads.get());
    }
    eprintln!("Exploring {bounds:?}");
    match check_protocol(bounds, weakness, threads.get()) {
        Ok(coverage) => {
            println!("No violation in {} states.", coverage.state_count);
            coverage.unreached.iter().for_each(|name| println!("Not reached: {name}"));
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            eprintln!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}

fn run_large_suite(thread_count: usize) -> ExitCode {
    for bounds in LARGE_BOUNDS {
        eprintln!("Exploring {bounds:?}");
        match check_rules(bounds, thread_count) {
            Ok(coverage) => println!("No violation in {} states.", coverage.state_count),
            Err(error) => {
                eprintln!("{error}");
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}

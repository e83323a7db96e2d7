//! Runs the model check with larger bounds than the tests use.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use pipevol_model::{Bounds, Weakness, check_protocol};

/// Check the replication protocol exhaustively, within bounds
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    bounds: Bounds,
    /// Remove one rule, and print the counterexample
    #[arg(long, value_enum)]
    weakness: Option<Weakness>,
    /// Search threads
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
}

fn main() -> ExitCode {
    let Arguments { bounds, weakness, threads } = Arguments::parse();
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

//! Harness of the seeded fuzz tests. A case fails if it panics, hangs or allocates without bound.
//!
//! A test runs a fixed list of seeds. With `PIPEVOL_FUZZ_SECONDS`, it instead runs consecutive seeds
//! from `PIPEVOL_FUZZ_SEED` for that long, and at least one. `scripts/fuzz` sets both, and selects
//! the tests that have `fuzz` in their path.

mod allocator;
mod mutation;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io::Write;
use std::sync::Once;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;

/// A case normally takes a few milliseconds.
const CASE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CASE_HEAP_BYTES: isize = 256 << 20;

thread_local! {
    static RUNNING_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

pub struct Case {
    pub random: SmallRng,
    outcome_counts: BTreeMap<String, u64>,
}

impl Case {
    /// Counts the first word of `outcome`, which is usually the name of an enum variant.
    pub fn record_outcome(&mut self, outcome: impl Debug) {
        let text = format!("{outcome:?}");
        let name = text.trim_matches('"').chars().take_while(char::is_ascii_alphanumeric).collect();
        *self.outcome_counts.entry(name).or_default() += 1;
    }
}

/// The fixed seeds must reach each of the space-separated `expected_outcomes`. That fails a test
/// whose inputs no longer get past the first check of its parser.
pub fn run_cases(case_count: u64, expected_outcomes: &str, mut run_case: impl FnMut(&mut Case)) {
    let duration = read_variable("PIPEVOL_FUZZ_SECONDS").map(Duration::from_secs);
    let first_seed = read_variable("PIPEVOL_FUZZ_SEED").unwrap_or(0);
    let (start, watchdog) = (Instant::now(), start_watchdog());
    install_panic_hook();
    let mut outcome_counts = BTreeMap::new();
    for (completed_count, seed) in (1..).zip(first_seed..) {
        watchdog.send(seed).expect("the watchdog outlives the cases");
        let mut case = Case { random: SmallRng::seed_from_u64(seed), outcome_counts };
        RUNNING_SEED.set(Some(seed));
        allocator::set_available_bytes(MAX_CASE_HEAP_BYTES);
        run_case(&mut case);
        // An executor may have caught the panic of a task.
        assert!(RUNNING_SEED.take().is_some(), "seed {seed} failed, and the failure was caught");
        outcome_counts = case.outcome_counts;
        if duration.map_or(completed_count == case_count, |duration| start.elapsed() >= duration) {
            println!("{completed_count} cases from seed {first_seed}: {outcome_counts:?}");
            break;
        }
    }
    for outcome in expected_outcomes.split_whitespace().filter(|_| duration.is_none()) {
        assert!(outcome_counts.contains_key(outcome), "no case had the outcome {outcome}");
    }
}

fn read_variable(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|error| panic!("invalid {name} {text:?}: {error}")))
}

/// The sender takes the seed of each case that starts.
fn start_watchdog() -> SyncSender<u64> {
    let (sender, receiver) = sync_channel(1024);
    std::thread::spawn(move || {
        let mut running_seed = 0;
        loop {
            match receiver.recv_timeout(CASE_TIMEOUT) {
                Ok(seed) => running_seed = seed,
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => break,
            }
        }
        report_failure(running_seed, "timed out");
        std::process::abort();
    });
    sender
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            RUNNING_SEED.take().into_iter().for_each(|seed| report_failure(seed, "panicked"));
            default_hook(info);
        }));
    });
}

/// Bypasses the test runner's output capture, which an abort would discard.
fn report_failure(seed: u64, cause: &str) {
    let _ = writeln!(std::io::stderr(), "the fuzz case with seed {seed} {cause}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the length field has its maximum value")]
    fn mutation_reaches_a_boundary_value() {
        run_cases(10_000, "", |case| {
            let mut bytes = vec![0; 12];
            case.mutate_bytes(&mut bytes);
            let expected = i32::MAX.to_be_bytes();
            assert!(bytes.get(4..8) != Some(&expected), "the length field has its maximum value");
        });
    }

    #[test]
    #[should_panic(expected = "the failure was caught")]
    fn caught_panic_fails_the_case() {
        run_cases(1, "", |_| drop(std::panic::catch_unwind(|| panic!("in a task"))));
    }

    #[test]
    #[should_panic(expected = "the failure was caught")]
    fn excessive_allocation_fails_the_case() {
        run_cases(1, "", |_| {
            let mut bytes = Vec::<u8>::new();
            let _ = bytes.try_reserve(1 << 30);
            std::hint::black_box(bytes);
        });
    }

    #[test]
    #[should_panic(expected = "no case had the outcome Err")]
    fn unreached_outcome_fails_the_test() {
        run_cases(3, "Ok Err", |case| case.record_outcome(Ok::<u8, ()>(1)));
    }
}

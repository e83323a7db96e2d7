//! Fixed seeds of the random simulation.

use std::cell::RefCell;
use std::hash::{DefaultHasher, Hasher};
use std::rc::Rc;

use pipevol_simulator::{SeedReport, run_seed, run_seeds};

/// A change that makes one of these unreachable has weakened the simulation.
const REQUIRED_PATHS: &[&str] = &[
    "channel closes, and its link continues",
    "clone starts from a base volume",
    "commit outcome is unknown",
    "controller takes over from itself",
    "copy is erased beside a member that has had damage",
    "copy is relayed after a failed fetch",
    "event \"recovery_completed\"",
    "event CorruptionRepaired",
    "event DataLost",
    "event OwnershipLost",
    "event RebuildFailed",
    "event ReplicaJoined",
    "event ReplicaRetired",
    "event VolumeSalvaged",
    "eviction waits for another member to sync",
    "forwarded write is sent again",
    "forwarded write runs again after the move",
    "frame arrived before its predecessor",
    "full reorder window stops a connection",
    "guest of a migration ends on one host",
    "handover is cancelled",
    "learner exceeds its lag",
    "learner is ready to join",
    "live mutation superseded a pending copy",
    "loss of a channel closes its link",
    "manager starts a write generation for the source's client",
    "member resumed after a reconnect",
    "member returned unproven or without acknowledged writes",
    "member serves until its eviction, before it stops",
    "node of the previous release is upgraded",
    "old metadata starts a second history without evidence",
    "read hedged",
    "rebuilt replica is a learner until it is prompt",
    "repair changes a lost range",
    "repair stores fetched blocks",
    "replica gets a seed",
    "replica refused a channel of a closed link",
    "replica refused a fenced controller",
    "successor adopts a connection",
    "takeover commits an intent that the replicas have completed",
    "takeover reconciles members that differ",
    "takeover restores an acknowledged mutation that every member lost",
    "volumes serve reads from full disks",
    "write of a closed connection is superseded",
    "write refused for lack of space",
    "write waits for a proof that its connection is open",
];

#[test]
fn thousand_fixed_seeds_keep_every_guarantee() {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..1000, thread_count, |_, summary| summary.violations.is_empty());
    assert!(
        summary.violations.is_empty(),
        "replay with `cargo run -p pipevol-simulator replay SEED`: {:#?}",
        summary.violations
    );
    assert_eq!(summary.seed_count, 1000);
    for path in REQUIRED_PATHS {
        assert!(summary.paths.contains_key(*path), "no seed reached {path:?}");
    }
}

/// Any change of timing changes what a seed does, so the product bugs that these once found also
/// have scripted tests. `journal/simulator.md` lists them.
#[test]
fn seeds_that_found_bugs_pass() {
    for seed in [
        121_328_665_525,
        121_328_684_509,
        121_328_703_475,
        569_608_062_617,
        569_608_141_407,
        948_602_370_974,
        948_602_397_807,
        948_602_457_527,
        557_016_907_435,
        54_814_478_218,
        978_455_798_091,
    ] {
        let summary = run_seeds(seed..seed + 1, 1, |_, _| true);
        assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
        assert_eq!(summary.seed_count, 1);
    }
}

fn run_traced_seed(seed: u64) -> (SeedReport, u64) {
    let hasher = Rc::new(RefCell::new(DefaultHasher::new()));
    let sink_hasher = hasher.clone();
    let report =
        run_seed(seed, Some(Box::new(move |line| sink_hasher.borrow_mut().write(line.as_bytes()))));
    (report, hasher.take().finish())
}

#[test]
fn seed_replays_exactly() {
    let (report, trace_hash) = run_traced_seed(0);
    assert_eq!(
        std::thread::spawn(|| run_traced_seed(0)).join().unwrap(),
        (report.clone(), trace_hash)
    );
    assert_eq!(run_seed(0, None), report);
    for seed in 1..12 {
        let other_report = run_seed(seed, None);
        assert_ne!(other_report, report);
        assert_eq!(run_seed(seed, None), other_report, "seed {seed}");
    }
}

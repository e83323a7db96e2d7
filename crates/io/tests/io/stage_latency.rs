//! The window of latency samples.

use std::time::Duration;

use pipevol_io::{StageRegistry, StageWindow};
use pipevol_protocol::{LatencySummary, Stage, StageScope};

#[test]
fn window_sums_recorders_and_becomes_empty_on_an_idle_node() {
    let (registry, mut window) = (StageRegistry::default(), StageWindow::default());
    for (latency_us, sample_count) in [(100, 190), (1900, 9), (50_000, 1)] {
        let recorder = registry.create_recorder(StageScope::default(), Stage::DeviceWrite);
        (0..sample_count).for_each(|_| recorder.record_sample(Duration::from_micros(latency_us)));
    }
    let turns = registry.create_recorder(StageScope::default(), Stage::LoopTurn);
    let mut run_interval = || {
        turns.record_sample(Duration::ZERO);
        window.collect_interval(&registry);
        window.build_reports()
    };
    let expected = LatencySummary { sample_count: 200, p50_us: 103, p99_us: 1919, max_us: 51_199 };
    for interval_count in 1..=10 {
        let reports = run_interval();
        assert_eq!(
            (reports[0].latency, reports[1].latency.sample_count),
            (expected, interval_count)
        );
    }
    assert_eq!(run_interval(), []);
}

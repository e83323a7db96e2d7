//! Reads a volume's latencies by stage as docs/monitoring.md tells an operator to.

use pipevol_api::StageInfo;
use pipevol_protocol::Stage::{self, *};

/// Shorter delays are normal.
const MIN_DELAY_US: u64 = 2000;

fn format_delay(delay_us: u64) -> String {
    format!("{:.1} ms", delay_us as f64 / 1000.0)
}

pub fn explain_latency(controller: &str, stages: &[StageInfo]) -> String {
    let get_p99 = |node: &str, kinds: &[Stage]| {
        let matches = stages.iter().filter(|info| info.node == node && kinds.contains(&info.stage));
        matches.map(|info| info.latency.p99_us).max().unwrap_or(0)
    };
    let round_trips =
        stages.iter().filter(|info| [WriteRoundTrip, SyncRoundTrip].contains(&info.stage));
    let slowest = round_trips.clone().max_by_key(|info| info.latency.p99_us);
    let (admission_us, controller_us) =
        (get_p99(controller, &[Admission]), get_p99(controller, &[LoopTurn, LoopLag]));
    if admission_us >= MIN_DELAY_US.max(slowest.map_or(0, |info| info.latency.p99_us)) {
        return format!(
            "The volume is at one of its limits, for which requests wait up to {}.",
            format_delay(admission_us)
        );
    }
    let Some(StageInfo { node, stage, latency, .. }) = slowest else {
        return "The volume has had no write or flush in the last ten seconds.".into();
    };
    let (delay_us, delay) = (latency.p99_us, format_delay(latency.p99_us));
    if delay_us < MIN_DELAY_US {
        return format!(
            "Nothing is slow: every replica answers 99% of the requests within {delay}."
        );
    }
    // Replicas within a factor of two of the slowest count as equally slow.
    let (slow_replicas, fast_replicas): (Vec<_>, Vec<_>) = round_trips
        .filter(|info| info.stage == *stage)
        .partition(|info| 2 * info.latency.p99_us > delay_us);
    if slow_replicas.len() > 1 && 2 * controller_us > delay_us {
        return format!(
            "Its controller on {controller} lacks CPU time: its event loops are up to {} late.",
            format_delay(controller_us)
        );
    }
    // A late event loop lengthens the other stages too, so it comes first.
    let causes = [
        (&[LoopTurn, LoopLag][..], "that node lacks CPU time"),
        (&[ReplicaWrite, ReplicaSync], "its disk is slow"),
        (&[Link], "the network to it is slow"),
    ];
    let cause = causes
        .iter()
        .find(|(kinds, _)| 2 * get_p99(node, kinds) > delay_us)
        .map_or("no stage explains that", |cause| cause.1);
    let operation = if *stage == SyncRoundTrip { "syncs" } else { "writes" };
    let comparison = fast_replicas
        .iter()
        .map(|info| info.latency.p99_us)
        .max()
        .map_or(String::new(), |others_us| {
            format!(", against {} for the others", format_delay(others_us))
        });
    if let [_] = slow_replicas[..] {
        return format!(
            "The replica on {node} takes up to {delay} for {operation}{comparison}: {cause}."
        );
    }
    let nodes = Vec::from_iter(slow_replicas.iter().map(|info| info.node.as_str())).join(", ");
    format!(
        "The replicas on {nodes} are about equally slow, at up to {delay} for {operation}{comparison}. \
         The slowest is on {node}: {cause}."
    )
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::LatencySummary;

    use super::*;

    #[test]
    fn finding_names_the_stage_that_explains_the_longest_round_trip() {
        let slow = [("a", SyncRoundTrip, 20_000), ("b", SyncRoundTrip, 500)];
        for (common, stages, expected) in [
            (&[][..], &[][..], "no write or flush"),
            (&slow[1..], &[], "Nothing is slow"),
            (
                &slow,
                &[("a", ReplicaSync, 19_000), ("b", Link, 90_000)],
                "on a takes up to 20.0 ms for syncs, against 0.5 ms for the others: its disk",
            ),
            (&slow, &[("a", Link, 19_000)], "the network"),
            (&slow, &[("a", ReplicaSync, 19_000), ("a", LoopLag, 15_000)], "that node lacks CPU"),
            (&slow, &[("c", Admission, 30_000)], "limits"),
            (&slow, &[("b", SyncRoundTrip, 18_000), ("c", LoopLag, 15_000)], "controller on c"),
            (&slow, &[("c", LoopLag, 15_000)], "no stage"),
            (
                &slow[..1],
                &[("b", SyncRoundTrip, 12_000), ("a", ReplicaSync, 19_000)],
                "on a, b are about equally slow, at up to 20.0 ms for syncs. The slowest is on a: its disk",
            ),
        ] {
            let stages =
                Vec::from_iter(common.iter().chain(stages).map(|&(node, stage, p99_us)| {
                    let latency =
                        LatencySummary { sample_count: 1, p50_us: p99_us, p99_us, max_us: p99_us };
                    StageInfo {
                        stage,
                        node: node.into(),
                        volume: None,
                        disk: None,
                        event_loop: None,
                        latency,
                    }
                }));
            let finding = explain_latency("c", &stages);
            assert!(finding.contains(expected), "{finding}");
        }
    }
}

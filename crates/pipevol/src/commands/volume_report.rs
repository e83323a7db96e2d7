//! The text output of `pipevol volume`.

use std::time::Duration;

use pipevol::units::format_size;
use pipevol_api::{
    OperationRates, StageInfo, VolumeInfo, VolumeLimits, VolumeStatistics, get_variant_name,
};
use pipevol_protocol::{ReplicaLatencies, ReplicaState};

use crate::terminal::{Table, format_optional};

pub fn print_volumes(volumes: &[VolumeInfo]) {
    let mut table = Table::new(&["NAME", "SIZE", "USED", "STATE", "REPLICAS", "CONTROLLER", "URI"]);
    for volume in volumes {
        table.add_row([
            volume.name.clone(),
            format_size(volume.size_bytes),
            format_size(volume.used_bytes),
            get_variant_name(&volume.state),
            format_replica_counts(volume),
            volume.controller.clone(),
            format_optional(volume.uri.as_ref()),
        ]);
    }
    table.print();
}

fn describe_controller(volume: &VolumeInfo) -> String {
    let controller = &volume.controller;
    match &volume.migration {
        Some(migration) if migration.is_committed => {
            format!("{controller}, moving to {}", migration.node)
        }
        Some(migration) => format!("{controller}, with a second export on {}", migration.node),
        None => controller.clone(),
    }
}

pub fn print_volume(volume: &VolumeInfo) {
    let failure_domain = get_variant_name(&volume.failure_domain);
    Table::from_fields([
        ("Name", volume.name.clone()),
        ("State", describe_state(volume)),
        ("Size", format!("{} ({} bytes)", format_size(volume.size_bytes), volume.size_bytes)),
        ("Used", format!("{} on each replica", format_size(volume.used_bytes))),
        ("URI", volume.uri.clone().unwrap_or_else(|| "none (detached)".into())),
        ("Controller", describe_controller(volume)),
        ("Replicas", format!("{}, one per {failure_domain}", format_replica_counts(volume))),
        ("Min replicas", volume.min_replica_count.to_string()),
        ("Evictions", volume.eviction_count.to_string()),
        ("Snapshots", volume.snapshot_count.to_string()),
        ("Image", volume.image.clone().unwrap_or_else(|| "none".into())),
        ("Encrypted", if volume.is_encrypted { "yes" } else { "no" }.into()),
        ("Shards", volume.shard_count.to_string()),
        ("I/O timeout", format!("{:?}", Duration::from_millis(volume.io_timeout_ms))),
        ("Limits", format_limits(&volume.limits)),
        (
            "Labels",
            if volume.labels.is_empty() {
                "none".into()
            } else {
                pipevol_api::format_labels(&volume.labels)
            },
        ),
    ])
    .print();
    println!();
    let mut table = Table::new(&["NODE", "STATE", "REBUILD"]);
    for replica in &volume.replicas {
        let progress = format_optional(replica.rebuild_percent.map(|value| format!("{value}%")));
        table.add_row([replica.node.clone(), get_variant_name(&replica.state), progress]);
    }
    table.print();
}

pub fn print_statistics(
    VolumeStatistics { counters, rates, replicas, stages, .. }: &VolumeStatistics,
) {
    let mut table = Table::new(&[
        "OPERATION",
        "REQUESTS/S",
        "BYTES/S",
        "MEAN",
        "P99",
        "REQUESTS",
        "BYTES",
        "ERRORS",
    ]);
    for (operation, counters, rates) in [
        ("read", &counters.read, &rates.read),
        ("write", &counters.write, &rates.write),
        ("flush", &counters.flush, &rates.flush),
        ("trim", &counters.trim, &rates.trim),
    ] {
        table.add_row([
            operation.to_owned(),
            rates.requests_per_second.to_string(),
            format_size(rates.bytes_per_second),
            format_latency("", rates.mean_latency_us),
            format_p99_latency(rates),
            counters.request_count.to_string(),
            format_size(counters.total_bytes),
            counters.error_count.to_string(),
        ]);
    }
    table.print();
    println!("\nRequests in flight: {}\n", counters.inflight_count);
    let mut table =
        Table::new(&["NODE", "STATE", "USED", "LAG", "COPIED", "CHECKSUM ERRORS", "WRITE", "SYNC"]);
    for replica in replicas {
        let [write, sync] = format_round_trips(replica.recent_latencies);
        table.add_row([
            replica.node.clone(),
            get_variant_name(&replica.state),
            format_size(replica.statistics.used_bytes),
            replica.statistics.lag_count.to_string(),
            format_size(replica.statistics.copied_bytes),
            replica.statistics.checksum_error_count.to_string(),
            write,
            sync,
        ]);
    }
    table.print();
    if !stages.is_empty() {
        print_stages(stages);
    }
}

fn print_stages(stages: &[StageInfo]) {
    println!("\nLatency by stage in the last 10 s:\n");
    let mut table = Table::new(&["NODE", "STAGE", "SAMPLES", "P50", "P99", "MAX"]);
    for StageInfo { stage, node, event_loop, latency, .. } in stages {
        let suffix = event_loop.map(|index| format!(" {index}")).unwrap_or_default();
        let [p50, p99, max] =
            [latency.p50_us, latency.p99_us, latency.max_us].map(format_milliseconds);
        let stage = get_variant_name(stage) + &suffix;
        table.add_row([node.clone(), stage, latency.sample_count.to_string(), p50, p99, max]);
    }
    table.print();
}

/// The progress of the slowest rebuild.
pub fn get_rebuild_percent(volume: &VolumeInfo) -> Option<u8> {
    volume.replicas.iter().filter_map(|replica| replica.rebuild_percent).min()
}

/// The state, the rebuild progress, and the reason.
pub fn describe_state(volume: &VolumeInfo) -> String {
    let percent = get_rebuild_percent(volume);
    let progress = percent.map(|percent| format!(" ({percent}% rebuilt)")).unwrap_or_default();
    let reason = volume.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    format!("{}{progress}{reason}", get_variant_name(&volume.state))
}

pub fn format_p99_latency(rates: &OperationRates) -> String {
    format_latency("<", rates.p99_latency_bound_us)
}

/// For writes and for syncs: the mean, and the highest bucket bound above it that a sample exceeded.
pub fn format_round_trips(latencies: ReplicaLatencies) -> [String; 2] {
    [latencies.write, latencies.sync].map(|histogram| {
        let mean_us = histogram.get_mean_us();
        let bound_us = histogram.get_exceeded_bound_us().filter(|bound_us| *bound_us > mean_us);
        let maximum = bound_us.map(|bound_us| format!(" (max >{} ms)", bound_us / 1000));
        format_latency("", mean_us) + &maximum.unwrap_or_default()
    })
}

fn format_latency(prefix: &str, latency_us: u64) -> String {
    format_optional(
        (latency_us > 0).then(|| format!("{prefix}{}", format_milliseconds(latency_us))),
    )
}

fn format_milliseconds(latency_us: u64) -> String {
    format!("{:.2} ms", latency_us as f64 / 1e3)
}

fn format_replica_counts(volume: &VolumeInfo) -> String {
    let healthy = volume.replicas.iter().filter(|replica| replica.state == ReplicaState::Healthy);
    format!("{}/{}", healthy.count(), volume.replica_count)
}

fn format_limits(limits: &VolumeLimits) -> String {
    let limits = [
        limits.max_iops.map(|limit| format!("{limit} IOPS")),
        limits.max_bandwidth_bytes.map(|limit| format!("{}/s", format_size(limit))),
        limits.max_inflight.map(|limit| format!("{limit} in flight")),
    ];
    let limits: Vec<String> = limits.into_iter().flatten().collect();
    if limits.is_empty() { "none".into() } else { limits.join(", ") }
}

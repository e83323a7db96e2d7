"""Measurements of the store's space, memory and snapshots."""

import time

from harness import wait_until
from harness.nbd import CMD_TRIM, NbdClient

from .fixture import DISK_NODE
from .load import MIB
from .load_cases import FLUSH_STALL_FLAGS, IDLE_DELAY_S, measure_load
from .measurement import compute_quantiles, run_measurement

OVERWRITE_PASS_COUNT = 5
SNAPSHOT_COUNT = 5
SNAPSHOT_PERIOD_COUNT = 5
TRIM_REQUEST_BYTES = 1 << 30
TRIM_TIMEOUT_S = 60


def measure_write_cost(fixture, load):
    metrics = measure_load(fixture, load)
    anonymous_bytes = fixture.cluster.get_usage("replica").anonymous_bytes
    return metrics | {
        "space_ratio": fixture.get_replica_bytes() / fixture.data_bytes,
        "replica_anonymous_mib": anonymous_bytes / fixture.spec.replica_count / MIB,
    }


def measure_periodic_snapshots(fixture, load):
    """Runs the main job for several periods of load.duration. Each replaces the one snapshot."""

    def cycle_snapshots(run):
        started_at = time.monotonic()
        for index in range(SNAPSHOT_PERIOD_COUNT):
            time.sleep(max(0, started_at + index * period_s - time.monotonic()))
            run.check_running()
            if index > 0:
                fixture.cluster.run_command("snapshot", "delete", snapshot, "--yes")
            fixture.cluster.run_command("snapshot", "create", snapshot)

    snapshot = f"{fixture.volume}@periodic"
    period_s = load.duration
    load = load.replace_fields(
        duration=SNAPSHOT_PERIOD_COUNT * period_s, histogram_interval=period_s
    )
    fixture.reach_steady_state()
    with fixture.inject_faults({DISK_NODE: FLUSH_STALL_FLAGS}):
        measurement = run_measurement(fixture, [load], action=cycle_snapshots)
    fixture.cluster.run_command("snapshot", "delete", snapshot, "--yes")
    histograms = measurement.reports[0]["latency_histograms"]
    p99s_ms = [compute_quantiles(buckets)["p99_ms"] for buckets in histograms]
    timeline = [(index * period_s, p99_ms) for index, p99_ms in enumerate(p99s_ms)]
    return measurement.compute_metrics() | {
        "worst_period_p99_ms": max(p99s_ms),
        "timeline": timeline,
    }


def measure_snapshot_delay(fixture, load):
    def create_snapshots(run):
        while run.is_pending() and len(snapshots) < SNAPSHOT_COUNT:
            time.sleep(load.duration / SNAPSHOT_COUNT / 2)
            snapshots.append(f"{fixture.volume}@delay-{len(snapshots)}")
            fixture.cluster.run_command("snapshot", "create", snapshots[-1])

    snapshots = []
    undisturbed = measure_load(fixture, load)
    metrics = measure_load(fixture, load, action=create_snapshots)
    for snapshot in snapshots:
        fixture.cluster.run_command("snapshot", "delete", snapshot, "--yes")
    return metrics | {
        "max_without_snapshots_ms": undisturbed["max_ms"],
        "snapshot_count": len(snapshots),
    }


def measure_overwrites(fixture, load):
    size_bytes = fixture.data_bytes
    time.sleep(IDLE_DELAY_S)
    filled_bytes = fixture.get_replica_bytes()
    rates = []
    for _ in range(OVERWRITE_PASS_COUNT):
        written_bytes, elapsed_s = fixture.export.write_random_blocks(load, size_bytes)
        rates.append(written_bytes / load.request_size / elapsed_s)
    busy_bytes = fixture.get_replica_bytes()
    time.sleep(IDLE_DELAY_S)
    idle_bytes = fixture.get_replica_bytes()
    return {
        "retained_rate_percent": 100 * rates[-1] / rates[0],
        "last_pass_iops": rates[-1],
        "space_ratio": busy_bytes / size_bytes,
        "idle_space_ratio": idle_bytes / size_bytes,
        "filled_overhead_percent": 100 * (filled_bytes / size_bytes - 1),
    }


def measure_thin_space(fixture, load):
    empty_bytes = fixture.get_replica_bytes()
    written_bytes, _ = fixture.export.write_random_blocks(load, fixture.spec.growth_bytes)
    return {
        "space_ratio": fixture.get_replica_bytes() / written_bytes,
        "written_mib": written_bytes / MIB,
        "empty_kib": empty_bytes / 1024,
        "empty_node_mib": fixture.empty_node_bytes / MIB,
    }


def measure_trim(fixture, _load):
    """Times the release of 99% of the volume's size."""
    size_bytes = fixture.data_bytes
    fixture.reach_steady_state()
    started_at = time.monotonic()
    with NbdClient(fixture.export.uri) as client:
        for offset in range(0, size_bytes, TRIM_REQUEST_BYTES):
            client.execute_request(CMD_TRIM, offset, min(TRIM_REQUEST_BYTES, size_bytes - offset))
    wait_until(
        lambda: fixture.get_replica_bytes() < size_bytes // 100,
        f"each replica uses under {size_bytes // 100} bytes",
        TRIM_TIMEOUT_S,
        interval_s=0.2,
    )
    return {
        "release_s": time.monotonic() - started_at,
        "remaining_kib": fixture.get_replica_bytes() / 1024,
    }

"""Measurements of the store's space, memory and snapshots."""

import time

from harness import wait_until
from harness.nbd import CMD_TRIM, NbdClient

from .failure_cases import run_load_with_action
from .load import MIB, extract_metrics
from .load_cases import IDLE_DELAY_S

OVERWRITE_PASS_COUNT = 5
SNAPSHOT_COUNT = 5
TRIM_REQUEST_BYTES = 1 << 30
TRIM_TIMEOUT_S = 60


def measure_write_cost(fixture, load):
    fixture.reach_steady_state()
    initial_usage = fixture.cluster.get_usage("replica")
    report = fixture.export.run_load(load.replace_fields(warmup=0))
    usage = fixture.cluster.get_usage("replica")
    fixture.record_steady_state()
    counter = "device_written_bytes" if fixture.spec.storage == "disk" else "written_bytes"
    stored_bytes = getattr(usage, counter) - getattr(initial_usage, counter)
    replica_count = fixture.spec.replica_count
    payload_bytes = report["write"]["count"] * load.request_size * replica_count
    return extract_metrics(report) | {
        "write_amplification": stored_bytes / payload_bytes,
        "space_ratio": fixture.get_replica_bytes() / fixture.data_bytes,
        "replica_anonymous_mib": usage.anonymous_bytes / replica_count / MIB,
    }


def measure_snapshot_delay(fixture, load):
    def create_snapshots(run):
        while run.is_pending() and len(snapshots) < SNAPSHOT_COUNT:
            time.sleep(load.duration / SNAPSHOT_COUNT / 2)
            snapshots.append(f"{fixture.volume}@delay-{len(snapshots)}")
            fixture.cluster.run_command("snapshot", "create", snapshots[-1])

    snapshots = []
    fixture.reach_steady_state()
    undisturbed = extract_metrics(fixture.export.run_load(load))
    metrics = run_load_with_action(fixture, load, create_snapshots)
    for snapshot in snapshots:
        fixture.cluster.run_command("snapshot", "delete", snapshot, "--yes")
    return {
        "max_ms": metrics["max_ms"],
        "max_without_snapshots_ms": undisturbed["max_ms"],
        "snapshot_count": len(snapshots),
        "iops": metrics["iops"],
    }


def measure_overwrites(fixture, load):
    size_bytes = fixture.data_bytes
    rates = []
    for _ in range(OVERWRITE_PASS_COUNT):
        written_bytes, elapsed_s = fixture.export.write_random_blocks(load, size_bytes)
        rates.append(written_bytes / load.request_size / elapsed_s)
    busy_bytes = fixture.get_replica_bytes()
    time.sleep(IDLE_DELAY_S)
    idle_bytes = fixture.get_replica_bytes()
    metadata_bytes = idle_bytes - fixture.get_replica_bytes("*.segment")
    return {
        "retained_rate_percent": 100 * rates[-1] / rates[0],
        "last_pass_iops": rates[-1],
        "space_ratio": busy_bytes / size_bytes,
        "idle_space_ratio": idle_bytes / size_bytes,
        "idle_metadata_percent": 100 * metadata_bytes / size_bytes,
    }


def measure_thin_space(fixture, load):
    empty_bytes = fixture.get_replica_bytes()
    written_bytes, _ = fixture.export.write_random_blocks(load, fixture.options.size)
    return {
        "space_ratio": fixture.get_replica_bytes() / written_bytes,
        "written_mib": written_bytes / MIB,
        "empty_kib": empty_bytes / 1024,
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

"""Measurements of one volume. Each takes a fixture and a Load, and returns metrics."""

import math
import time

from .fixture import DISK_NODE
from .load import GIB, TARGET_P99_MS
from .measurement import measure_prefill, run_measurement

FLUSH_STALL_MS = 50
FLUSH_STALL_FLAGS = (f"--flush-stall={FLUSH_STALL_MS}ms", "--every=1s")
DISK_STALL_FLAGS = ("--disk-stall=50ms", "--every=1s")
DISK_LATENCY_FLAGS = ("--latency=100us",)
# A store finishes its background work this long after its last request.
IDLE_DELAY_S = 13
MIN_SEARCH_RATE = 1000
SEARCH_STEP_S = 5
# The search ends when the lowest failing rate is at most this multiple of the highest passing one.
SEARCH_RESOLUTION = 1.1
MAX_CONFIRMATION_COUNT = 3
SEQUENTIAL_WRITE_BYTES = GIB
MAX_SCAN_BYTES = 2 * GIB


def measure_load(fixture, load, faults=(), action=None):
    """faults holds flags of `fault set` by node. action is that of run_measurement."""
    if load.workload != "read":
        fixture.reach_steady_state()
    with fixture.inject_faults(dict(faults)):
        return run_measurement(fixture, [load], action=action).compute_metrics()


def measure_main_job(fixture, load, action=None):
    return measure_load(fixture, load, {DISK_NODE: FLUSH_STALL_FLAGS}, action)


def measure_main_job_with_latency(fixture, load):
    faults = dict.fromkeys(fixture.replica_nodes, DISK_LATENCY_FLAGS)
    faults[DISK_NODE] += FLUSH_STALL_FLAGS
    return measure_load(fixture, load, faults)


def measure_disk_stall(fixture, load):
    return measure_load(fixture, load, {DISK_NODE: DISK_STALL_FLAGS})


def measure_max_rate(fixture, load):
    """Searches with short steps, then confirms with full trials. max_rate is 0 if none passes."""

    def measure_rate(rate, **changes):
        step_load = load.replace_rate(rate).replace_fields(**changes)
        return run_measurement(fixture, [step_load]).compute_metrics()

    def passes_step(rate):
        return meets_target(
            measure_rate(rate, warmup=1, duration=min(load.duration, SEARCH_STEP_S))
        )

    fixture.reach_steady_state()
    with fixture.inject_faults({DISK_NODE: FLUSH_STALL_FLAGS}):
        initial_eviction_count = fixture.count_evictions()
        rate = find_max_rate(passes_step, load.rate)
        for attempt_index in range(MAX_CONFIRMATION_COUNT):
            fixture.wait_until_healthy()
            if meets_target(metrics := measure_rate(rate)):
                break
            rate /= SEARCH_RESOLUTION ** (2 * attempt_index + 2)
    return metrics | {
        "max_rate": metrics["offered_iops"] if meets_target(metrics) else 0,
        "eviction_count": fixture.count_evictions() - initial_eviction_count,
    }


def meets_target(metrics):
    keeps_rate = metrics["iops"] >= 0.99 * metrics["offered_iops"]
    return keeps_rate and metrics["p99_ms"] < TARGET_P99_MS and not metrics["eviction_count"]


def find_max_rate(passes_step, rate):
    """Doubles the rate until it fails, then bisects. Returns at least MIN_SEARCH_RATE."""
    passing_rate, failing_rate = MIN_SEARCH_RATE, math.inf
    while failing_rate > SEARCH_RESOLUTION * passing_rate:
        if passes_step(rate):
            passing_rate = rate
        else:
            failing_rate = rate
        rate = 2 * rate if failing_rate == math.inf else math.sqrt(passing_rate * failing_rate)
    return passing_rate


def measure_commits_beside_writes(fixture, load, write_rate):
    """Each client has half of the volume, so that each can check its data."""
    half_bytes = fixture.export.size_bytes // 2
    exports = [fixture.export.select_range(offset, half_bytes) for offset in (0, half_bytes)]
    writes = load.replace_fields(workload="write").replace_rate(write_rate)
    fixture.reach_steady_state()
    measurement = run_measurement(fixture, [load, writes], exports)
    commit_report, write_report = measurement.reports
    write_metrics = {f"write_{key}": write_report["write"][key] for key in ("iops", "p99_ms")}
    return measurement.compute_metrics([commit_report]) | write_metrics


def measure_scans(fixture, load):
    """Scans the start of a new volume repeatedly: fresh, aged, and again after an idle period."""

    def measure_scan():
        return run_measurement(fixture, [load], [export]).compute_metrics()

    export = fixture.export.select_range(0, min(fixture.export.size_bytes, MAX_SCAN_BYTES))
    fresh = measure_scan()
    fixture.age_volumes()
    aged = measure_scan()
    time.sleep(IDLE_DELAY_S)
    repeated = measure_scan()
    return repeated | {
        "retained_rate_percent": 100 * repeated["iops"] / fresh["iops"],
        "fresh_mib_per_s": fresh["mib_per_s"],
        "first_aged_mib_per_s": aged["mib_per_s"],
    }


def measure_rested_write(fixture, _load):
    """Times one sequential pass and its flush."""
    export = fixture.export.select_range(0, min(fixture.export.size_bytes, SEQUENTIAL_WRITE_BYTES))
    time.sleep(IDLE_DELAY_S)
    fixture.is_aged = False
    return measure_prefill(fixture, export)

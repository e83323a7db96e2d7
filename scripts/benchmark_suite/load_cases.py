"""Measurements of rate and latency. Each takes a Fixture and a Load, and returns metrics."""

import time

from harness.system import read_cpu_seconds

from .load import MIB, extract_metrics, run_concurrent_loads

DISK_LATENCY_FLAGS = ("--latency=100us",)
FLUSH_STALL_FLAGS = ("--flush-stall=50ms", "--every=1s")
CPU_SAMPLE_COUNT = 30
LIGHT_TENANT_RATE = 1000
# A store finishes its background work this long after its last write.
IDLE_DELAY_S = 13
MIN_IDLE_MEASUREMENT_S = 5


def measure_load(fixture, load, common_flags=(), stall_flags=()):
    # A load with reads starts by rewriting the volume, which would undo the overwrites.
    if not load.has_reads() and not fixture.spec.is_thin:
        fixture.reach_steady_state()
    initial_eviction_count = fixture.count_evictions()
    with fixture.inject_faults(common_flags, stall_flags), fixture.export.start_load(load) as run:
        busy_core_count = sample_busy_cores(fixture.cluster, run, load.duration)
        metrics = extract_metrics(run.wait_for_report())
    if not load.has_reads() and load.distribution != "sequential":
        fixture.record_steady_state()
    return metrics | {
        "server_cpu_us": 1e6 * busy_core_count / metrics["iops"],
        "eviction_count": fixture.count_evictions() - initial_eviction_count,
    }


def sample_busy_cores(cluster, run, duration_s):
    """Waits for run, and returns the nodes' CPU seconds per second in its measured interval."""
    pids = list(filter(None, map(cluster.get_pid, cluster.list_node_names())))
    samples = []
    while not samples or run.is_pending():
        samples.append((time.monotonic(), sum(map(read_cpu_seconds, pids))))
        time.sleep(duration_s / CPU_SAMPLE_COUNT)
    # The prefill has no fixed length, so the interval is located from the end of the run. Its
    # last fifth is excluded, since it contains the read-back.
    started_at = time.monotonic() - duration_s
    samples = [sample for sample in samples if sample[0] >= started_at] or samples
    (first_time, first_cpu_s), (last_time, last_cpu_s) = samples[0], samples[len(samples) * 4 // 5]
    run.wait_for_report()
    return (last_cpu_s - first_cpu_s) / (last_time - first_time)


def measure_main_job(fixture, load):
    return measure_load(fixture, load, DISK_LATENCY_FLAGS, FLUSH_STALL_FLAGS)


def measure_disk_stall(fixture, load):
    return measure_load(fixture, load, stall_flags=("--disk-stall=50ms", "--every=500ms"))


def measure_flush_stall(fixture, load):
    undisturbed = measure_load(fixture, load)
    stalled = measure_load(fixture, load, stall_flags=("--flush-stall=50ms", "--every=150ms"))
    return {"retained_rate_percent": 100 * stalled["iops"] / undisturbed["iops"], **stalled}


def measure_busy_volumes(fixture, load):
    fixture.reach_steady_state()
    reports = run_concurrent_loads(fixture.exports, [load] * len(fixture.exports))
    fixture.record_steady_state()
    return {
        "total_iops": sum(report["iops"] for report in reports),
        "lowest_iops": min(report["iops"] for report in reports),
        "highest_p99_ms": max(report["write"]["p99_ms"] for report in reports),
    }


def measure_tenant_isolation(fixture, load):
    fixture.reach_steady_state()
    light_load = load.replace_fields(connections=1, queue_depth=64, rate=LIGHT_TENANT_RATE)
    # The saturating load starts first and ends last.
    loads = [load.replace_fields(duration=load.duration + 0.5)]
    loads += [light_load] * (len(fixture.exports) - 1)
    saturating_report, *light_reports = run_concurrent_loads(fixture.exports, loads)
    fixture.record_steady_state()
    return {
        "highest_light_p99_ms": max(report["write"]["p99_ms"] for report in light_reports),
        "light_max_ms": max(report["write"]["max_ms"] for report in light_reports),
        "saturating_iops": saturating_report["iops"],
    }


def measure_idle_server(fixture, load):
    """A server is one controller node and one replica node. The result is the mean over servers."""

    def list_usages():
        return [fixture.cluster.get_usage(role) for role in ("controller", "replica")]

    time.sleep(max(0, fixture.created_at + IDLE_DELAY_S - time.monotonic()))
    duration_s = max(load.duration, MIN_IDLE_MEASUREMENT_S)
    initial_cpu_s = sum(usage.cpu_s for usage in list_usages())
    time.sleep(duration_s)
    usages = list_usages()
    totals = {
        "core_percent": 100 * (sum(usage.cpu_s for usage in usages) - initial_cpu_s) / duration_s,
        "resident_mib": sum(usage.resident_bytes for usage in usages) / MIB,
        "thread_count": sum(usage.thread_count for usage in usages),
    }
    return {key: total / fixture.spec.controller_count for key, total in totals.items()}

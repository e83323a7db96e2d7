"""Measurements of many volumes on one server. Each volume has its own client process."""

import contextlib
import time
from functools import partial

from harness import BackgroundCommand, get_core_count

from .failure_cases import HISTOGRAM_INTERVAL_S, RebuildObserver, verify_repeatedly
from .fixture import DISK_NODE
from .load import COMPLETION_TIMEOUT_S, MIB
from .load_cases import IDLE_DELAY_S
from .measurement import run_measurement

MIN_IDLE_MEASUREMENT_S = 5
REBUILT_VOLUME = "rebuilt"


def measure_tenants(fixture, load):
    measurement = run_measurement(fixture, [load] * len(fixture.exports))
    lowest_iops = min(report["iops"] for report in measurement.reports)
    return measurement.compute_metrics() | {"lowest_iops": lowest_iops}


def measure_tenants_on_busy_cores(fixture, load):
    """Each busy loop has its own session, and so its own scheduler autogroup, as each node has."""
    timeout_s = load.get_total_seconds() + COMPLETION_TIMEOUT_S
    arguments = ["timeout", timeout_s, "sh", "-c", "while :; do :; done"]
    with contextlib.ExitStack() as stack:
        for _ in range(get_core_count()):
            stack.enter_context(BackgroundCommand(arguments, start_new_session=True))
        return measure_tenants(fixture, load)


def measure_beside_saturating_tenant(fixture, load):
    connection_count = fixture.options.connections
    saturating_load = load.replace_fields(
        rate=None, connections=connection_count, queue_depth=256 * connection_count
    )
    measurement = run_measurement(fixture, [saturating_load, *list_neighbor_loads(fixture, load)])
    saturating_report, *reports = measurement.reports
    return measurement.compute_metrics(reports) | {"saturating_iops": saturating_report["iops"]}


def measure_beside_scrub(fixture, load):
    action = partial(verify_repeatedly, fixture)
    loads = list_neighbor_loads(fixture, load)
    return run_measurement(fixture, loads, fixture.exports[1:], action).compute_metrics()


def measure_beside_rebuild(fixture, load):
    """A further volume, of the spec's growth_bytes, gains its third replica on DISK_NODE."""

    def add_replica(_run):
        cluster.run_command("volume", "set", REBUILT_VOLUME, "--replicas=3")

    cluster, size_bytes = fixture.cluster, fixture.spec.growth_bytes
    cluster.run_command("node", "cordon", DISK_NODE)
    fixture.create_volume(REBUILT_VOLUME, size_bytes, replica_count=2).fill_range()
    cluster.run_command("node", "uncordon", DISK_NODE)
    rebuild = RebuildObserver(cluster, REBUILT_VOLUME)
    load = load.replace_fields(histogram_interval=HISTOGRAM_INTERVAL_S)
    loads = list_neighbor_loads(fixture, load)
    measurement = run_measurement(fixture, loads, fixture.exports[1:], add_replica)
    metrics = rebuild.compute_metrics(measurement, size_bytes)
    cluster.delete_volume(REBUILT_VOLUME)
    time.sleep(IDLE_DELAY_S)
    return metrics


def list_neighbor_loads(fixture, load):
    """Returns the loads of every volume but the first."""
    return [load] * (len(fixture.exports) - 1)


def measure_idle_server(fixture, load):
    """A server is one controller node and one replica node. The result is the mean over servers."""

    def list_usages():
        return [fixture.cluster.get_usage(role) for role in ("controller", "replica")]

    time.sleep(IDLE_DELAY_S)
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

"""Measurements during and after the failure of a replica, and during background work."""

import contextlib
import os
import shutil
import signal
import time

from harness import HarnessError, run_command, wait_until
from harness.nbd import CMD_READ, NbdClient

from .load import BLOCK_BYTES, MIB, Load, extract_metrics
from .load_cases import DISK_LATENCY_FLAGS, FLUSH_STALL_FLAGS
from .subjects import UnsupportedVariant

FAILING_NODE = "replica-3"
REBUILD_TIMEOUT_S = 90
MISSED_WRITES_LOAD = Load(rate=100 * MIB // BLOCK_BYTES, duration=1)
# Counters reach the manager with a heartbeat.
STATISTICS_DELAY_S = 2


@contextlib.contextmanager
def signal_replica(cluster, signal_number):
    cluster.signal_nodes(signal_number, FAILING_NODE)
    yield
    cluster.signal_nodes(signal.SIGCONT, FAILING_NODE)


@contextlib.contextmanager
def partition_replica(cluster):
    """Drops the packets of the node's data port in both directions. Its heartbeats continue."""
    if os.geteuid() != 0 or not shutil.which("nft"):
        raise UnsupportedVariant("a partition needs root and the nft command")
    nodes = cluster.run_json_command("node", "list")
    host, port = next(node["address"] for node in nodes if node["name"] == FAILING_NODE).split(":")
    table = f"ip pipevol_benchmark_{port}"
    commands = [
        f"create table {table}",
        f"add chain {table} input {{ type filter hook input priority 0; }}",
        f"add rule {table} input iif lo ip daddr {host} tcp dport {port} drop",
        f"add rule {table} input iif lo ip saddr {host} tcp sport {port} drop",
    ]
    run_command(["nft", "; ".join(commands)])
    try:
        yield
    finally:
        run_command(["nft", f"delete table {table}"])


def measure_failover(fixture, load, inject_fault):
    """inject_fault(cluster) is a context manager, within which the replica has failed."""
    fixture.reach_steady_state()
    rebuild = RebuildObserver(fixture)
    with fixture.export.start_load(load) as run:
        time.sleep(load.warmup + load.duration / 3)
        with inject_fault(fixture.cluster):
            report = run.wait_for_report()
    fixture.cluster.start_nodes(FAILING_NODE)
    rebuild.wait_for_interval()
    metrics, rates = extract_metrics(report), report["iops_timeline"]
    timeline = [(index * load.duration / len(rates), rate) for index, rate in enumerate(rates)]
    return {key: metrics[key] for key in ("max_ms", "p99_ms", "iops")} | {"timeline": timeline}


def measure_rebuild(fixture, _load):
    if not fixture.spec.is_thin:
        fixture.reach_steady_state()
    rebuild = RebuildObserver(fixture)
    fixture.erase_replica(FAILING_NODE)
    restarted_at = time.time()
    fixture.cluster.start_nodes(FAILING_NODE)
    started_at, joined_at = rebuild.wait_for_interval()
    fixture.cluster.run_command("volume", "verify", fixture.volume)
    return {
        "mib_per_s": fixture.data_bytes / MIB / (joined_at - started_at),
        "rebuild_s": joined_at - started_at,
        "restart_to_join_s": joined_at - restarted_at,
    }


def measure_incremental_rebuild(fixture, _load):
    def get_copied_bytes():
        time.sleep(STATISTICS_DELAY_S)
        statistics = fixture.cluster.run_json_command("volume", "stats", fixture.volume)
        return sum(replica["copied_bytes"] for replica in statistics["replicas"])

    initial_copied_bytes = get_copied_bytes()
    rebuild = RebuildObserver(fixture)
    fixture.cluster.kill_nodes(FAILING_NODE)
    report = fixture.export.run_load(MISSED_WRITES_LOAD)
    restarted_at = time.time()
    fixture.cluster.start_nodes(FAILING_NODE)
    started_at, joined_at = rebuild.wait_for_interval()
    return {
        "restart_to_join_s": joined_at - restarted_at,
        "rebuild_s": joined_at - started_at,
        "missed_mib": report["write"]["count"] * BLOCK_BYTES / MIB,
        "copied_mib": (get_copied_bytes() - initial_copied_bytes) / MIB,
        "data_mib": fixture.data_bytes / MIB,
    }


def measure_recovery(fixture, load):
    """Times the restart of a volume's only replica, up to the first answered read."""
    with fixture.export.start_load(load.replace_fields(duration=60)) as run:
        time.sleep(load.duration)
        if not run.is_running():
            run.wait_for_report()
        fixture.cluster.kill_nodes(*fixture.replica_nodes)
    restarted_at = time.monotonic()
    fixture.cluster.start_nodes(*fixture.replica_nodes)
    node_start_s = time.monotonic() - restarted_at
    with NbdClient(fixture.export.uri) as client:
        client.execute_request(CMD_READ, 0, BLOCK_BYTES)
    return {
        "recovery_s": time.monotonic() - restarted_at,
        "node_start_s": node_start_s,
        "data_mib": fixture.data_bytes / MIB,
    }


def measure_during_rebuild(fixture, load):
    def restart_replica(_run):
        nonlocal restarted_at
        restarted_at = time.time()
        fixture.cluster.start_nodes(FAILING_NODE)
        fixture.cluster.run_command("fault", "set", FAILING_NODE, *DISK_LATENCY_FLAGS)

    restarted_at = None
    fixture.reach_steady_state()
    rebuild = RebuildObserver(fixture)
    with fixture.inject_faults(DISK_LATENCY_FLAGS, FLUSH_STALL_FLAGS):
        fixture.erase_replica(FAILING_NODE)
        # A write commits the eviction, which is not part of this measurement.
        fixture.export.run_load(Load(queue_depth=1, duration=0.1))
        metrics = run_load_with_action(fixture, load, restart_replica)
    started_at, joined_at = rebuild.wait_for_interval()
    overlap_s = max(0, min(joined_at, restarted_at + load.duration) - started_at)
    return metrics | {"overlap_percent": 100 * overlap_s / load.duration}


def measure_during_scrub(fixture, load):
    """`volume verify` is the scrub's traversal without its rate limit."""

    def verify_repeatedly(run):
        while run.is_pending():
            fixture.cluster.run_command("volume", "verify", fixture.volume)

    fixture.reach_steady_state()
    with fixture.inject_faults(DISK_LATENCY_FLAGS, FLUSH_STALL_FLAGS):
        return run_load_with_action(fixture, load, verify_repeatedly)


def measure_during_snapshot_deletion(fixture, load):
    def delete_snapshot(_run):
        fixture.cluster.run_command("snapshot", "delete", snapshot, "--yes")

    snapshot = f"{fixture.volume}@deleted"
    fixture.cluster.run_command("snapshot", "create", snapshot)
    fixture.export.write_random_blocks(fixture.overwrite_load, 2 * fixture.export.size_bytes)
    with fixture.inject_faults(DISK_LATENCY_FLAGS, FLUSH_STALL_FLAGS):
        return run_load_with_action(fixture, load, delete_snapshot)


def run_load_with_action(fixture, load, action):
    """Calls action(run) when the warm-up ends."""
    initial_eviction_count = fixture.count_evictions()
    with fixture.export.start_load(load) as run:
        time.sleep(load.warmup)
        action(run)
        metrics = extract_metrics(run.wait_for_report())
    return metrics | {"eviction_count": fixture.count_evictions() - initial_eviction_count}


class RebuildObserver:
    """Finds the next rebuild in the volume's events."""

    def __init__(self, fixture):
        self._fixture = fixture
        self._last_event_id = self._list_events()[-1]["id"]

    def wait_for_interval(self):
        """Returns the Unix times of the start of the rebuild and of the join."""
        joined_at = wait_until(
            lambda: self._find_event_time("replica_joined"),
            "the replica is rebuilt",
            REBUILD_TIMEOUT_S,
            interval_s=0.1,
        )
        if not (started_at := self._find_event_time("rebuild_started")):
            raise HarnessError("a replica joined without a rebuild_started event")
        return started_at, joined_at

    def _find_event_time(self, kind):
        events = [event for event in self._list_events() if event["id"] > self._last_event_id]
        return next((event["time_ms"] / 1000 for event in events if event["kind"] == kind), None)

    def _list_events(self):
        return self._fixture.cluster.run_json_command("events", "--volume", self._fixture.volume)

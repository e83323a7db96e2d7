"""Measurements during and after the failure of a replica, and during background work."""

import contextlib
import signal
import time
from functools import partial

from harness import HarnessError, run_command, wait_until
from harness.nbd import CMD_READ, NbdClient

from .fixture import DISK_NODE, REBUILD_TIMEOUT_S
from .load import BLOCK_BYTES, MIB, Load
from .load_cases import FLUSH_STALL_FLAGS, measure_main_job
from .measurement import get_measured_interval, run_measurement
from .requirements import find_program, require_root

FAILING_NODE = "replica-3"
HISTOGRAM_INTERVAL_S = 0.1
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
    require_root("a partition")
    nft = find_program("nft")
    nodes = cluster.run_json_command("node", "list")
    host, port = next(node["address"] for node in nodes if node["name"] == FAILING_NODE).split(":")
    table = f"ip pipevol_benchmark_{port}"
    commands = [
        f"create table {table}",
        f"add chain {table} input {{ type filter hook input priority 0; }}",
        f"add rule {table} input iif lo ip daddr {host} tcp dport {port} drop",
        f"add rule {table} input iif lo ip saddr {host} tcp sport {port} drop",
    ]
    run_command([nft, "; ".join(commands)])
    try:
        yield
    finally:
        run_command([nft, f"delete table {table}"])


def measure_failover(fixture, load, inject_fault):
    """inject_fault(cluster) is a context manager, within which the replica has failed."""

    def fail_replica(run):
        time.sleep(load.duration / 3)
        with inject_fault(fixture.cluster):
            run.wait_for_report()

    fixture.reach_steady_state()
    rebuild = RebuildObserver(fixture.cluster, fixture.volume)
    measurement = run_measurement(fixture, [load], action=fail_replica)
    fixture.start_nodes()
    rebuild.wait_for_interval()
    rates = measurement.reports[0]["iops_timeline"]
    timeline = [(index * load.duration / len(rates), rate) for index, rate in enumerate(rates)]
    return measurement.compute_metrics() | {"timeline": timeline}


def measure_main_job_failover(fixture, load, inject_fault):
    with fixture.inject_faults({DISK_NODE: FLUSH_STALL_FLAGS}):
        return measure_failover(fixture, load, inject_fault)


def measure_rebuild(fixture, _load):
    rebuild = RebuildObserver(fixture.cluster, fixture.volume)
    fixture.erase_replica(DISK_NODE)
    restarted_at = time.time()
    fixture.start_nodes()
    started_at, joined_at = rebuild.wait_for_interval()
    verify_volume(fixture.cluster, fixture.volume)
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
    rebuild = RebuildObserver(fixture.cluster, fixture.volume)
    fixture.cluster.kill_nodes(FAILING_NODE)
    report = fixture.export.run_load(MISSED_WRITES_LOAD)
    restarted_at = time.time()
    fixture.start_nodes()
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
    fixture.start_nodes()
    node_start_s = time.monotonic() - restarted_at
    with NbdClient(fixture.export.uri) as client:
        client.execute_request(CMD_READ, 0, BLOCK_BYTES)
    return {
        "recovery_s": time.monotonic() - restarted_at,
        "node_start_s": node_start_s,
        "data_mib": fixture.data_bytes / MIB,
    }


def measure_during_rebuild(fixture, load):
    """The target is the erased DISK_NODE, so another replica has the flush stall."""
    fixture.reach_steady_state()
    rebuild = RebuildObserver(fixture.cluster, fixture.volume)
    fixture.erase_replica(DISK_NODE)
    # A write commits the eviction, which is not part of this measurement.
    fixture.export.run_load(Load(queue_depth=1, duration=0.1))
    load = load.replace_fields(histogram_interval=HISTOGRAM_INTERVAL_S)
    with fixture.inject_faults({"replica-2": FLUSH_STALL_FLAGS}):
        measurement = run_measurement(fixture, [load], action=lambda _: fixture.start_nodes())
    return rebuild.compute_metrics(measurement, fixture.data_bytes)


def measure_during_scrub(fixture, load):
    return measure_main_job(fixture, load, partial(verify_repeatedly, fixture))


def verify_repeatedly(fixture, run):
    """`volume verify` is the scrub's traversal without its rate limit."""
    while run.is_pending():
        verify_volume(fixture.cluster, fixture.volume)


def verify_volume(cluster, volume):
    cluster.run_command("volume", "verify", volume, timeout_s=REBUILD_TIMEOUT_S)


class RebuildObserver:
    """Finds the next rebuild in the volume's events."""

    def __init__(self, cluster, volume):
        self._cluster = cluster
        self._volume = volume
        self._last_event_id = self._list_events()[-1]["id"]

    def compute_metrics(self, measurement, data_bytes):
        """Returns the metrics of the part of measurement during which the rebuild ran."""
        started_at, joined_at = self.wait_for_interval()
        verify_volume(self._cluster, self._volume)
        trial_start, trial_end = get_measured_interval(measurement.reports[0])
        overlap_start, overlap_end = max(started_at, trial_start), min(joined_at, trial_end)
        if overlap_start >= overlap_end:
            raise HarnessError("the rebuild did not overlap the trial; raise --duration or --size")
        return measurement.compute_metrics(interval=(overlap_start, overlap_end)) | {
            "rebuild_mib_per_s": data_bytes / MIB / (joined_at - started_at),
            "rebuild_s": joined_at - started_at,
            "overlap_s": overlap_end - overlap_start,
        }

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
        return self._cluster.run_json_command("events", "--volume", self._volume)

"""The phases of the test. Each takes the Fleet, and adds to `metrics` as results arrive."""

import contextlib
import signal
import statistics
import time
from collections.abc import Callable

from harness import HarnessError

from .fleet import MIB, Fleet
from .page import use_fleet_page

LIST_REPEAT_COUNT = 3
# Longer than the managers' lease, their node timeout and the replicas' leases.
OUTAGE_DURATION_S = 6
# A volume that was written commits its position within this time.
WATERMARK_INTERVAL_S = 30
MAX_IDLE_DURATION_S = 10
STARVATION_DURATION_S = 15
# A starved manager runs for a twentieth of the time.
MANAGER_RUN_S, MANAGER_PAUSE_S = 0.01, 0.19
STARVED_CORE_DIVISOR = 4


@contextlib.contextmanager
def measure_managers(fleet, metrics):
    """Adds the managers' CPU use, the metadata traffic and the evictions of the enclosed code."""
    initial_eviction_count = fleet.count_evictions()
    initial_counters = fleet.read_metadata_counters()
    initial_cpu_s, started_at = fleet.cluster.get_usage("manager").cpu_s, time.monotonic()
    yield
    usage, elapsed_s = fleet.cluster.get_usage("manager"), time.monotonic() - started_at
    metrics["managers_core_percent"] = 100 * (usage.cpu_s - initial_cpu_s) / elapsed_s
    metrics["managers_resident_mib"] = usage.resident_bytes / MIB
    metrics["manager_descriptor_count"] = fleet.count_manager_descriptors()
    for key, value in fleet.read_metadata_counters().items():
        metrics[f"{key}_per_s"] = (value - initial_counters[key]) / (time.monotonic() - started_at)
    metrics["eviction_count"] = fleet.count_evictions() - initial_eviction_count


def measure_duration(action):
    started_at = time.monotonic()
    action()
    return time.monotonic() - started_at


def start_fleet(fleet, metrics):
    metrics["empty_start_s"] = measure_duration(fleet.create_cluster)
    with measure_managers(fleet, metrics):
        metrics["create_and_attach_s"] = measure_duration(fleet.create_volumes)
    fleet.load.call_workers("connect_tenants")
    fleet.load.run_bulk_sequence("write_all")
    fleet.load.call_workers("start_load")


def measure_steady_state(fleet, metrics):
    def list_volumes():
        fleet.cluster.run_command("volume", "list")

    fleet.wait_until_healthy()
    with measure_managers(fleet, metrics):
        initial_cpu_s = fleet.cluster.get_usage().cpu_s
        time.sleep(fleet.options.duration)
        cpu_s = fleet.cluster.get_usage().cpu_s - initial_cpu_s
    metrics["fleet_busy_cores"] = cpu_s / fleet.options.duration
    metrics |= fleet.measure_memory()
    durations_s = [measure_duration(list_volumes) for _ in range(LIST_REPEAT_COUNT)]
    metrics["volume_list_median_s"] = statistics.median(durations_s)
    metrics["volume_list_max_s"] = max(durations_s)
    metrics["metrics_scrape_s"] = measure_duration(fleet.api.get_metrics_text)


def measure_idle_state(fleet, metrics):
    """Tenants stay connected and send nothing. The last watermark commits precede the interval."""
    fleet.load.call_workers("stop_load")
    try:
        time.sleep(WATERMARK_INTERVAL_S + 2)
        with measure_managers(fleet, metrics):
            time.sleep(min(fleet.options.duration, MAX_IDLE_DURATION_S))
    finally:
        fleet.load.call_workers("start_load")


def restart_cluster(fleet, metrics):
    """No tenant reconnects, so a closed connection is an error."""

    def run_restart():
        fleet.cluster.run_command("cluster", "restart", timeout_s=10 * fleet.options.timeout)

    metrics["restart_s"] = measure_duration(run_restart)
    fleet.load.run_bulk_sequence("write_one")


def measure_starvation(fleet: Fleet, metrics: dict[str, float], starve: Callable[[], None]) -> None:
    """Every node keeps running, so none should be marked as down, and no replica evicted."""
    fleet.wait_until_healthy()
    initial_down_count, initial_eviction_count = fleet.count_down_events(), fleet.count_evictions()
    starve()
    metrics["end_to_healthy_s"] = measure_duration(fleet.wait_until_healthy)
    metrics["node_down_count"] = fleet.count_down_events() - initial_down_count
    metrics["eviction_count"] = fleet.count_evictions() - initial_eviction_count


def starve_manager(fleet: Fleet, metrics: dict[str, float]) -> None:
    def pause_repeatedly() -> None:
        deadline = time.monotonic() + STARVATION_DURATION_S
        while time.monotonic() < deadline:
            fleet.cluster.signal_nodes(signal.SIGSTOP, leader)
            time.sleep(MANAGER_PAUSE_S)
            fleet.cluster.signal_nodes(signal.SIGCONT, leader)
            time.sleep(MANAGER_RUN_S)

    leader = fleet.get_status()["leader"]
    measure_starvation(fleet, metrics, pause_repeatedly)


def starve_machine(fleet: Fleet, metrics: dict[str, float]) -> None:
    def confine_daemons() -> None:
        with fleet.confine_daemons(STARVED_CORE_DIVISOR):
            time.sleep(STARVATION_DURATION_S)

    measure_starvation(fleet, metrics, confine_daemons)


def kill_leading_manager(fleet, metrics):
    fleet.cluster.kill_nodes(fleet.get_status()["leader"])
    metrics["api_outage_s"] = measure_duration(fleet.get_status)
    finish_control_outage(fleet, metrics)


def kill_etcd_leader(fleet, metrics):
    fleet.etcd.kill_members([fleet.etcd.wait_for_leader()])
    # An audited request needs a transaction, which a read under the manager's lease does not.
    path = "/v1/nodes/replica-1/uncordon"
    metrics["api_outage_s"] = measure_duration(lambda: fleet.api.send_request("POST", path))
    finish_control_outage(fleet, metrics)


def kill_control_plane(fleet, metrics):
    fleet.cluster.kill_nodes(*fleet.cluster.list_node_names("manager"))
    if fleet.etcd:
        fleet.etcd.kill_members()
    finish_control_outage(fleet, metrics)


def interrupt_etcd(fleet, metrics):
    """Keeps etcd down until every volume retries a commit, then measures the managers' load."""
    fleet.etcd.kill_members()
    try:
        fleet.load.run_bulk_sequence("write_one")
        time.sleep(WATERMARK_INTERVAL_S)
        initial_cpu_s = fleet.cluster.get_usage("manager").cpu_s
        time.sleep(OUTAGE_DURATION_S)
        usage = fleet.cluster.get_usage("manager")
        metrics["managers_core_percent"] = 100 * (usage.cpu_s - initial_cpu_s) / OUTAGE_DURATION_S
        metrics["managers_resident_mib"] = usage.resident_bytes / MIB
        metrics["manager_descriptor_count"] = fleet.count_manager_descriptors()
    finally:
        restarted_at = time.monotonic()
        fleet.restart_processes("manager-1")
    metrics["restart_to_healthy_s"] = fleet.wait_until_healthy() - restarted_at


def finish_control_outage(fleet, metrics):
    """Checks that every volume still takes a write, then restarts the managers and etcd."""
    try:
        time.sleep(OUTAGE_DURATION_S)
        fleet.load.run_bulk_sequence("write_one")
    finally:
        restarted_at = time.monotonic()
        fleet.restart_processes(*fleet.cluster.list_node_names("manager"))
    metrics["restart_to_healthy_s"] = fleet.wait_until_healthy() - restarted_at


def kill_replica_node(fleet, metrics):
    kill_replica_nodes(fleet, fleet.racks[1][:1], metrics)


def kill_rack(fleet, metrics):
    kill_replica_nodes(fleet, fleet.racks[0], metrics)


def kill_replica_nodes(fleet, nodes, metrics):
    with measure_managers(fleet, metrics):
        affected_names = fleet.list_volumes_on(nodes)
        metrics |= {"killed_node_count": len(nodes), "affected_volume_count": len(affected_names)}
        killed_at = time.monotonic()
        fleet.cluster.signal_nodes(signal.SIGKILL, *nodes)
        completion_times = fleet.load.write_concurrently(affected_names)
        metrics["write_pause_median_s"] = statistics.median(completion_times) - killed_at
        metrics["write_pause_max_s"] = completion_times[-1] - killed_at
        healthy_at = fleet.wait_until_healthy()
    if names := fleet.list_volumes_on(nodes):
        raise HarnessError(f"{len(names)} volumes count a replica on a killed node as healthy")
    metrics["kill_to_three_copies_s"] = healthy_at - killed_at


def measure_cold_start(fleet, metrics):
    cluster = fleet.cluster
    # All nodes stop first, so that none of them observes the exit of another.
    cluster.signal_nodes(signal.SIGSTOP, *cluster.list_node_names())
    fleet.load.call_workers("disconnect_tenants")
    cluster.kill_nodes(*cluster.list_node_names())
    if fleet.etcd:
        fleet.etcd.kill_members()
    # The staging rings are lost with the witnesses.
    cluster.simulate_reboot()
    fleet.load.call_workers("record_power_loss")
    started_at = time.monotonic()
    try:
        metrics["nodes_ready_s"] = measure_duration(fleet.restart_processes)
        metrics["volumes_healthy_s"] = fleet.wait_until_healthy() - started_at
    finally:
        fleet.load.call_workers("connect_tenants")
    fleet.load.run_bulk_sequence("read_one")
    metrics["cold_start_s"] = time.monotonic() - started_at
    metrics |= fleet.measure_memory()


def read_all_blocks(fleet, _metrics):
    fleet.load.run_bulk_sequence("read_all")


PHASES = {
    "start": start_fleet,
    "steady-state": measure_steady_state,
    "idle": measure_idle_state,
    "restart": restart_cluster,
    "starve-manager": starve_manager,
    "starve-machine": starve_machine,
    "page": use_fleet_page,
    "kill-node": kill_replica_node,
    "kill-rack": kill_rack,
    "kill-manager": kill_leading_manager,
    "kill-etcd-member": kill_etcd_leader,
    "etcd-outage": interrupt_etcd,
    "kill-control-plane": kill_control_plane,
    "cold-start": measure_cold_start,
    "read-back": read_all_blocks,
}
ETCD_PHASES = ("kill-manager", "kill-etcd-member", "etcd-outage")

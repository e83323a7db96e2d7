"""The node failures that a workload must survive without an error."""

import shutil
import signal
import time
from functools import partial

from harness import report_progress, wait_until

from .checks import check_flush_count

PROGRESS_OPERATION_COUNT = 100
PROGRESS_TIMEOUT_S = 60
# At a lower rate, PROGRESS_OPERATION_COUNT would use much of the timeout.
MIN_RATE = 10


def wait_for_progress(load):
    """load.count_operations() returns the completed operations, and raises if one failed."""
    target_count = load.count_operations() + PROGRESS_OPERATION_COUNT
    wait_until(
        lambda: load.count_operations() >= target_count,
        f"the workload has completed {PROGRESS_OPERATION_COUNT} more operations",
        PROGRESS_TIMEOUT_S,
        interval_s=0.25,
    )


def inject_faults(cluster, volume, load, round_count):
    wait_for_progress(load)
    # Every operation syncs, but concurrent ones can share a flush.
    check_flush_count(cluster, volume, PROGRESS_OPERATION_COUNT)
    for round_index in range(round_count):
        replicas = cluster.list_node_names("replica")
        target = replicas.pop(round_index % len(replicas))
        for inject_fault, nodes in (
            (kill_replicas, replicas[:1]),
            (pause_replicas, replicas[1:]),
            (erase_replicas, [target]),
            # The replica that was just rebuilt from nothing now serves every read.
            (kill_replicas, replicas),
            (restart_nodes, cluster.list_node_names("controller")),
            (restart_nodes, cluster.list_node_names()),
        ):
            report_progress(f"round {round_index + 1}: {inject_fault.__name__} {' '.join(nodes)}")
            inject_fault(cluster, nodes, partial(wait_for_eviction, cluster, volume, nodes, load))
            wait_for_progress(load)
            cluster.wait_until_healthy(volume, timeout_s=300)


def wait_for_eviction(cluster, volume, nodes, load):
    def are_evicted():
        replicas = cluster.get_volume(volume)["replicas"]
        return all(each["state"] != "healthy" for each in replicas if each["node"] in nodes)

    wait_for_progress(load)
    wait_until(are_evicted, f"volume {volume} has evicted {', '.join(nodes)}")


def kill_during_requests(cluster, nodes):
    """Delays one replica first, so that even a light load has writes that only its peers hold."""
    replicas = cluster.list_node_names("replica")
    delayed_replica = next((node for node in nodes if node in replicas), replicas[0])
    cluster.run_command("fault", "set", delayed_replica, "--latency", "100ms")
    time.sleep(0.5)
    cluster.kill_nodes(*nodes)


def restore_nodes(cluster):
    cluster.start_nodes()
    for node in cluster.list_node_names("replica"):
        cluster.run_command("fault", "clear", node)


def kill_replicas(cluster, nodes, wait_while_degraded):
    kill_during_requests(cluster, nodes)
    wait_while_degraded()
    restore_nodes(cluster)


def pause_replicas(cluster, nodes, wait_while_degraded):
    cluster.signal_nodes(signal.SIGSTOP, *nodes)
    wait_while_degraded()
    cluster.signal_nodes(signal.SIGCONT, *nodes)


def erase_replicas(cluster, nodes, wait_while_degraded):
    kill_during_requests(cluster, nodes)
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
    wait_while_degraded()
    restore_nodes(cluster)


def restart_nodes(cluster, nodes, _wait_while_degraded):
    kill_during_requests(cluster, nodes)
    restore_nodes(cluster)


def crash_tenant_host(cluster, device, load):
    """Kills the controller and its client under load, so that no request is sent again."""
    wait_for_progress(load)
    report_progress("crashing the tenant and the controller")
    kill_during_requests(cluster, cluster.list_node_names("controller"))
    device.disconnect()
    restore_nodes(cluster)


def revert_volume(cluster, volume, snapshot):
    cluster.run_command("volume", "detach", volume)
    cluster.run_command("snapshot", "revert", f"{volume}@{snapshot}", "--yes")

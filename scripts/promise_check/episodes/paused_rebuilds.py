"""Moves that the manager pauses for more urgent rebuilds, and that resume from their cursors."""

import concurrent.futures
import contextlib
import time

from ..episode import Context, register_episode
from ..mechanisms import count_logged_mechanisms
from ..promises import Promise
from .disk_states import wait_for_members
from .random_faults import inject_process_fault

SOURCE, TARGET = "replica-1", "replica-4"
# Sixteen of the smallest rebuilds exhaust the budget of a disk.
URGENT_NAMES = [f"urgent{index}" for index in range(20)]
PAUSE_TIMEOUT_S = 10


def run_for_urgent_volumes(context: Context, verb: str, *arguments: str) -> None:
    def run_command(name: str) -> None:
        context.cluster.run_command("volume", verb, name, *arguments)

    with concurrent.futures.ThreadPoolExecutor(len(URGENT_NAMES)) as executor:
        list(executor.map(run_command, URGENT_NAMES))


@register_episode(Promise.PAUSED_REBUILDS, Promise.SNAPSHOTS, weight=3)
def pause_moves_for_urgent_rebuilds(context: Context) -> None:
    """Changes the copied part of two volumes while their moves are paused, and adds faults."""
    settings = {"manager.policy.rebalancing": False}
    cluster = context.start_cluster(replica_count=4, uses_proxies=True, settings=settings)
    cluster.run_logged_command("node", "cordon", TARGET)
    volumes = [context.create_volume(size_mib=16) for _ in range(2)]
    cluster.run_logged_command("node", "cordon", SOURCE)
    run_for_urgent_volumes(context, "create", "--size", "1M", "--replicas", "2", "--shards", "1")
    cluster.run_logged_command("node", "uncordon", TARGET)
    old_names = [volume.create_snapshot() for volume in volumes]
    with contextlib.ExitStack() as stack:
        for volume in volumes:
            stack.enter_context(volume.start_workload(connection_count=1, queue_depth=8))
        cluster.set_disk_faults([TARGET], "--latency", "100ms")
        cluster.run_logged_command("node", "drain", SOURCE, "--no-wait")
        volumes[0].wait_for_rebuild(TARGET)
        time.sleep(context.generator.uniform(0, 1))
        run_for_urgent_volumes(context, "set", "--replicas", "3")
        deadline = time.monotonic() + PAUSE_TIMEOUT_S
        while time.monotonic() < deadline and not count_logged_mechanisms(cluster)["paused rebuild"]:
            time.sleep(0.05)
        for volume, name in zip(volumes, old_names):
            volume.create_snapshot()
            if context.draw_boolean():
                volume.delete_snapshot(name)
        for _ in range(context.generator.randint(0, 2)):
            inject_process_fault(context)
        cluster.end_faults()
        for volume in volumes:
            wait_for_members(volume, set(cluster.replicas) - {SOURCE})
    cluster.run_logged_command("node", "drain", SOURCE, timeout_s=150)

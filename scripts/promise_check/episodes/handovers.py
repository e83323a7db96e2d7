"""Restarts of a controller whose clients stay connected."""

import contextlib
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..sectors import SECTORS_PER_MIB
from ..volume import cover_export

STEP_DURATIONS_S = 0, 0.02, 0.05, 0.1, 0.2, 0.4


def start_workloads(context: Context) -> contextlib.ExitStack:
    workloads = contextlib.ExitStack()
    for volume in context.volumes:
        lifetime_s = context.generator.choice((0.05, 1, 1000))
        flush_share = context.generator.choice((0, 0.02))
        workloads.enter_context(
            volume.start_workload(connection_lifetime_s=lifetime_s, flush_share=flush_share)
        )
    return workloads


@register_episode(Promise.HANDOVER, Promise.FENCED_WRITES, weight=2)
def hand_over_busy_clients(context: Context) -> None:
    """Restarts the controller under abandoned connections, unread replies and half-sent writes."""
    cluster = context.start_cluster()
    volumes = [context.create_volume(uses_tcp=uses_tcp) for uses_tcp in (False, True)]
    for _ in range(3):
        with start_workloads(context):
            for _ in range(4):
                volume = context.generator.choice(volumes)
                volume.wait_for_requests(300)
                with volume.wait_for_connection() as stalled:
                    reads = [Operation(Kind.READ, range(SECTORS_PER_MIB)) for _ in range(8)]
                    for operation in context.shuffle_items(
                        reads + cover_export(stalled, Kind.WRITE)[:3]
                    ):
                        stalled.submit_operation(operation)
                    stalled.send_bytes()
                    try:
                        cluster.run_logged_command("node", "restart", "controller-1")
                    except HarnessError as error:
                        # An overlapping write waits for a proof that a stalled TCP client cannot give.
                        if volume.has_local_client() or "not completed its requests" not in str(error):
                            raise
                    if context.draw_boolean():
                        stalled.wait_for_replies()


@register_episode(Promise.HANDOVER, Promise.DURABLE, weight=3)
def fail_other_nodes_in_handover(context: Context) -> None:
    """Kills, pauses or reboots replicas and the manager at some step. No client may notice."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume()
    with start_workloads(context):
        for _ in range(6):
            volume.wait_until_healthy()
            cluster.set_disk_faults(cluster.replicas, "--latency", "10ms")
            with cluster.start_handover("controller-1") as handover:
                time.sleep(generator.choice(STEP_DURATIONS_S))
                nodes = generator.choice((cluster.replicas, cluster.replicas[:1], cluster.managers))
                faults = cluster.kill_nodes, cluster.halt_hosts, cluster.pause_nodes
                generator.choice(faults)(*nodes)
                time.sleep(generator.choice((0, 0.5, 3)))
                cluster.end_faults()
                try:
                    handover.wait_for_output()
                except HarnessError as error:
                    report_progress(str(error))


def wait_for_replacement(context: Context, old_image_id: bytes, timeout_s: float) -> float | None:
    """Returns the time at which controller-1 was first seen with another executable image."""
    deadline = time.monotonic() + timeout_s
    while context.cluster.read_image_id("controller-1") == old_image_id:
        if time.monotonic() >= deadline:
            return None
        time.sleep(0.001)
    return time.monotonic()


def kill_during_handover(context: Context, old_image_id: bytes) -> float | None:
    """Kills controller-1 at some step, or just after its `execve`. Returns the time of that, if any."""
    cluster, generator = context.cluster, context.generator
    timeout_s = generator.choice((*STEP_DURATIONS_S, 5, 5, 5))
    if replacement_time := wait_for_replacement(context, old_image_id, timeout_s):
        time.sleep(generator.choice((0, 0.005, 0.02, 0.05, 0.1, 0.3)))
        context.count_mechanism("kill after the execve of a handover")
    cluster.pause_nodes("controller-1")
    replacement_time = replacement_time or wait_for_replacement(context, old_image_id, 0)
    cluster.kill_nodes("controller-1")
    return replacement_time


@register_episode(Promise.HANDOVER, Promise.REPORTED_LOSS, weight=2)
def kill_controller_in_handover(context: Context) -> None:
    """Kills the old or the new process at some step, and reboots replicas. A loss must fail the export."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume()
    with start_workloads(context), volume.permit_outcomes(Outcome.DISCONNECTED):
        for _ in range(5):
            volume.wait_until_healthy()
            cluster.set_disk_faults(cluster.replicas, "--latency", "10ms")
            image_id = cluster.read_image_id("controller-1")
            with volume.check_loss_report() as restarts, cluster.start_handover("controller-1"):
                restarts.replacement_times["controller-1"] = kill_during_handover(context, image_id)
                cluster.halt_hosts(*generator.sample(cluster.replicas, generator.choice((1, 2, 3, 3))))
                cluster.end_faults()


@register_episode(Promise.HANDOVER, Promise.REPORTED_LOSS)
def hand_over_unsynced_writes(context: Context) -> None:
    """Holds every sync. The old process must stay, and a power loss must then fail the export."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    image_id = cluster.read_image_id("controller-1")
    with volume.check_loss_report():
        with cluster.cut_power_after(cluster.replicas, context.generator):
            require_condition(volume.probe_blocks(Kind.WRITE), Promise.NO_ERROR, "no write succeeded")
            with cluster.start_handover("controller-1"):
                is_replaced = wait_for_replacement(context, image_id, 3)
                require_condition(not is_replaced, Promise.HANDOVER, "execve with unsynced writes")
                cluster.kill_nodes("controller-1")
        cluster.start_nodes()

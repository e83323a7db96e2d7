"""Restarts of a controller whose clients stay connected."""

import contextlib
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Kind, Operation, Outcome
from ..mechanisms import is_between_processes
from ..promises import Promise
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


@register_episode(Promise.HANDOVER, Promise.REPORTED_LOSS, weight=2)
def kill_controller_in_handover(context: Context) -> None:
    """Kills the old or the new process at some step, and reboots replicas. A loss must fail the export."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume()
    with start_workloads(context), volume.permit_outcomes(Outcome.DISCONNECTED):
        for _ in range(5):
            volume.wait_until_healthy()
            cluster.set_disk_faults(cluster.replicas, "--latency", "10ms")
            with volume.check_loss_report() as restarts, cluster.start_handover("controller-1"):
                time.sleep(generator.choice(STEP_DURATIONS_S))
                cluster.kill_nodes("controller-1")
                if is_between_processes(cluster, "controller-1"):
                    restarts.synced.add("controller-1")
                cluster.halt_hosts(*generator.sample(cluster.replicas, generator.randint(1, 3)))
                cluster.end_faults()

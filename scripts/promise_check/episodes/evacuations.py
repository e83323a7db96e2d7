"""`node evacuate`, which moves every export off a controller node, running or not."""

import contextlib
import time

from harness import HarnessError, report_progress

from ..episode import Context, register_episode
from ..history import Kind, Outcome
from ..promises import Promise, require_condition
from ..volume import RecordedVolume
from .disk_states import GRACE_PERIOD_KEY
from .random_faults import restart_nodes
from .repair_owners import wait_for_repair

SOURCE = "controller-1"


def start_volumes(context: Context) -> list[RecordedVolume]:
    settings = {GRACE_PERIOD_KEY: 1000, "manager.policy.rebalancing": False}
    context.start_cluster(replica_count=4, controller_count=3, uses_proxies=True, settings=settings)
    context.wait_for_feature_level()
    return [context.create_volume(size_mib=4, uses_tcp=False, node=SOURCE) for _ in range(3)]


def interrupt_evacuation(context: Context) -> None:
    """Kills the manager or a destination during the command, which may then fail."""
    cluster, generator = context.cluster, context.generator
    with cluster.start_command("node", "evacuate", SOURCE, "--yes") as command:
        time.sleep(generator.choice((0.02, 0.05, 0.2, 1)))
        node = generator.choice(
            [name for name in cluster.managers + cluster.controllers if name != SOURCE]
        )
        restart_nodes(context, node)
        try:
            command.wait_for_output()
        except HarnessError as error:
            report_progress(str(error))


def adopt_new_export(volume: RecordedVolume) -> None:
    """The attach changes nothing, and prints the URI."""
    node = volume.get_status()["controller"]
    require_condition(node != SOURCE, Promise.EVACUATION, f"{volume.name} is still on {node}")
    volume.attach_export("--node", node, keep_old_uris=True)


@register_episode(Promise.EVACUATION, Promise.FENCED_WRITES, weight=4)
def evacuate_busy_node(context: Context) -> None:
    """Evacuates a node that runs, is dead or paused, or is cut off with some replicas, and uses both exports."""
    volumes, generator = start_volumes(context), context.generator
    cluster = context.cluster
    with contextlib.ExitStack() as stack:
        for volume in volumes:
            # The old exports fail their requests. The new ones are checked after this block.
            stack.enter_context(
                volume.permit_outcomes(Outcome.DISCONNECTED, Outcome.EIO, Outcome.UNANSWERED)
            )
            volume.run_command("set", "--io-timeout", "2s")
            stack.enter_context(volume.start_workload(connection_count=2, queue_depth=32))
        volumes[-1].wait_for_requests()
        fault = generator.choice(("none", "kill", "pause", "partition", "partition"))
        if fault == "kill":
            cluster.kill_nodes(SOURCE)
        elif fault == "pause":
            cluster.pause_nodes(SOURCE)
        elif fault == "partition":
            lost_nodes = cluster.managers + context.draw_subset(cluster.replicas)
            cluster.network.partition_nodes([SOURCE], lost_nodes)
        if context.draw_boolean():
            interrupt_evacuation(context)
        cluster.run_logged_command("node", "evacuate", SOURCE, "--yes")
        context.count_mechanism("evacuation")
        cluster.resume_nodes(SOURCE)
        for volume in volumes:
            volume.require_failure(Promise.EVACUATION, Kind.READ, Kind.WRITE, Kind.FLUSH)
            adopt_new_export(volume)
        cluster.end_faults()
        for volume in volumes:
            volume.run_command("set", "--io-timeout", "30s")
    for volume in volumes:
        volume.require_failure(Promise.EVACUATION, Kind.READ, Kind.WRITE, uri=volume.uris.pop(0))
        volume.run_workload()


@register_episode(Promise.EVACUATION, Promise.REPAIR_OWNER, weight=2)
def evacuate_beside_repair_owner(context: Context) -> None:
    """Evacuates a dead node whose volumes have a repair owner, during or after that repair."""
    volumes, generator = start_volumes(context), context.generator
    cluster = context.cluster
    lost_node = generator.choice(volumes[0].list_members())
    (target,) = set(cluster.replicas) - set(volumes[0].list_members())
    cluster.set_disk_faults([target], "--latency", "50ms")
    with contextlib.ExitStack() as stack:
        for volume in volumes:
            stack.enter_context(volume.permit_disconnects(SOURCE))
            stack.enter_context(volume.start_workload(connection_count=2, queue_depth=32))
        volumes[-1].wait_for_requests()
        cluster.kill_nodes(SOURCE, lost_node)
    volumes[0].wait_for_rebuild(target)
    if context.draw_boolean():
        wait_for_repair(context, volumes[0], lost_node)
    destination = generator.choice(([], ["--to", "controller-2"], ["--to", "controller-3"]))
    cluster.run_logged_command("node", "evacuate", SOURCE, "--yes", *destination)
    context.count_mechanism("evacuation")
    cluster.end_faults()
    for volume in volumes:
        adopt_new_export(volume)
        volume.require_failure(Promise.EVACUATION, Kind.READ, Kind.WRITE, uri=volume.uris.pop(0))
        volume.read_image(Promise.EVACUATION)
        volume.run_workload()

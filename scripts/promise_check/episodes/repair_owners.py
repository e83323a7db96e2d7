"""Attached volumes that another controller node repairs while their own is lost."""

import time

from ..episode import Context, register_episode
from ..history import Kind, Outcome
from ..promises import Promise, require_condition
from ..volume import RecordedVolume
from .disk_states import GRACE_PERIOD_KEY, wait_for_members

# Longer than the manager takes to assign a repair owner.
ISOLATION_DURATION_S = 15


def start_volume(context: Context) -> RecordedVolume:
    settings = {GRACE_PERIOD_KEY: 1000, "manager.policy.rebalancing": False}
    context.start_cluster(replica_count=4, controller_count=2, uses_proxies=True, settings=settings)
    context.wait_for_feature_level()
    return context.create_volume()


def wait_for_repair(context: Context, volume: RecordedVolume, lost_node: str) -> None:
    wait_for_members(volume, set(context.cluster.replicas) - {lost_node})
    context.count_mechanism("repair without a controller")


@register_episode(Promise.REPAIR_OWNER, Promise.NO_STALE_REPLICA, weight=3)
def repair_without_controller(context: Context) -> None:
    """Loses the controller node and a member under load. Every acknowledged write must be on the new one."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    lost_node, *survivors = context.shuffle_items(volume.list_members())
    # A paused controller answers late, and only one that outlives its requests' timeout fails them.
    inject_fault, outcomes = generator.choice(
        (
            (cluster.kill_nodes, ()),
            (cluster.pause_nodes, (Outcome.EIO, Outcome.UNANSWERED)),
            (lambda node: cluster.network.partition_nodes([node], cluster.nodes), (Outcome.EIO,)),
        )
    )
    with volume.start_workload(flush_share=generator.choice((0, 0.02))):
        volume.wait_for_requests()
        with volume.permit_outcomes(Outcome.DISCONNECTED, *outcomes):
            inject_fault("controller-1")
            cluster.kill_nodes(lost_node)
            wait_for_repair(context, volume, lost_node)
            if context.draw_boolean():
                cluster.kill_nodes("controller-2")
            if context.draw_boolean():
                cluster.wipe_disks(*survivors)
            cluster.end_faults()
            volume.wait_until_serving()
        volume.wait_for_requests()
    volume.read_image(Promise.REPAIR_OWNER)


@register_episode(Promise.REPAIR_OWNER, Promise.REPORTED_LOSS, weight=2)
def report_loss_after_repair(context: Context) -> None:
    """Loses unflushed writes with the controller. Its export must fail, whatever the repair owner does."""
    volume = start_volume(context)
    cluster, drained_node = context.cluster, volume.list_members()[0]
    with cluster.cut_power_after(cluster.replicas, context.generator):
        volume.probe_blocks(Kind.WRITE)
        cluster.kill_nodes("controller-1")
    cluster.start_nodes(*cluster.replicas)
    cluster.run_logged_command("node", "drain", drained_node, "--no-wait")
    wait_for_repair(context, volume, drained_node)
    faults = cluster.kill_nodes, cluster.stop_nodes, cluster.halt_hosts
    context.generator.choice(faults)(*context.draw_subset(["controller-2", "manager-1"]))
    cluster.start_nodes("manager-1", "controller-2")
    time.sleep(context.generator.uniform(0, 2))
    cluster.start_nodes()
    volume.replace_failed_export()
    volume.accept_loss()


@register_episode(Promise.REPAIR_OWNER, Promise.NO_ERROR)
def isolate_controller_from_manager(context: Context) -> None:
    """Cuts an idle controller off from the manager alone, while a member is being drained."""
    volume = start_volume(context)
    cluster, drained_node = context.cluster, volume.list_members()[0]
    with volume.wait_for_connection() as connection:
        cluster.network.partition_nodes(["controller-1"], cluster.managers)
        cluster.run_logged_command("node", "drain", drained_node, "--no-wait")
        time.sleep(ISOLATION_DURATION_S)
        probes = volume.probe_blocks(Kind.WRITE, Kind.READ)
        connection.transfer_bytes()
        is_serving = len(probes) == 64 and connection.is_open
        require_condition(is_serving, Promise.REPAIR_OWNER, "a serving controller was displaced")
    cluster.end_faults()
    wait_for_members(volume, set(cluster.replicas) - {drained_node})


@register_episode(Promise.REPAIR_OWNER, Promise.FENCED_WRITES, weight=2)
def interrupt_repair_owner(context: Context) -> None:
    """Adds faults while the repair owner copies, and returns the volume's own node at a random time."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    lost_node = generator.choice(volume.list_members())
    (target,) = set(cluster.replicas) - set(volume.list_members())
    with volume.start_workload(queue_depth=64):
        volume.create_snapshot()
        volume.wait_for_requests()
        cluster.set_disk_faults([target], "--latency", "100ms")
        with volume.permit_disconnects("controller-1"):
            cluster.kill_nodes("controller-1", lost_node)
            volume.wait_for_rebuild(target)
            context.count_mechanism("fault beside a repair owner")
            for _ in range(generator.randint(0, 3)):
                node = generator.choice(sorted(set(cluster.nodes) - {"controller-1", lost_node}))
                generator.choice((cluster.kill_nodes, cluster.stop_nodes, cluster.pause_nodes))(node)
                time.sleep(generator.uniform(0, 1))
                cluster.resume_nodes(node)
                cluster.start_nodes(node)
                time.sleep(generator.uniform(0, 1))
            # A repair owner that is cut off does not learn that the volume has returned.
            cluster.network.partition_nodes(["controller-2"], context.draw_subset(cluster.managers))
            cluster.start_nodes("controller-1")
            volume.wait_until_serving()
        volume.wait_for_requests()
        cluster.end_faults()
        volume.wait_until_healthy()

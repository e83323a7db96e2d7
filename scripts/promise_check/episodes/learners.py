"""Members that are evicted as slow, keep receiving the writes, and join again without a rebuild."""

import time

from ..episode import Context, register_episode
from ..history import Kind, Outcome
from ..promises import Promise, require_condition
from ..volume import RecordedVolume


def delay_member(context: Context, volume: RecordedVolume, node: str) -> None:
    """Returns once `node` is evicted. The fault lasts until FaultCluster.end_faults."""
    cluster = context.cluster
    faults = (
        cluster.pause_nodes,
        lambda node: cluster.network.partition_nodes([node], cluster.controllers, is_one_way=True),
        lambda node: cluster.network.partition_nodes(cluster.controllers, [node], is_one_way=True),
    )
    context.generator.choice(faults)(node)
    volume.wait_for_recovery(lambda: node not in volume.list_members(), f"has evicted {node}")


def wait_for_join(volume: RecordedVolume, node: str) -> None:
    volume.wait_for_recovery(lambda: node in volume.list_members(), f"has {node} again")


@register_episode(Promise.STAGED_WRITES, Promise.IDENTICAL, weight=3)
def serve_from_former_learner(context: Context) -> None:
    """Takes a snapshot beside a learner, and wipes the other disks as soon as it has joined."""
    cluster, generator = context.start_cluster(uses_proxies=True), context.generator
    volume = context.create_volume()
    with volume.start_workload(queue_depth=32, flush_share=generator.choice((0, 0.02))):
        for node in context.shuffle_items(cluster.replicas):
            volume.wait_until_healthy()
            delay_member(context, volume, node)
            volume.create_snapshot()
            time.sleep(generator.uniform(0, 1))
            cluster.end_faults()
            wait_for_join(volume, node)
            others = [name for name in cluster.replicas if name != node]
            killed_nodes = context.draw_subset(["controller-1"])
            with volume.permit_disconnects(*killed_nodes):
                # A busy machine can evict it again, so the list is read while nothing changes it.
                cluster.pause_nodes("controller-1")
                time.sleep(0.2)
                if node in volume.list_members():
                    context.count_mechanism("former learner alone")
                    cluster.wipe_disks(*others)
                    cluster.kill_nodes(*killed_nodes)
                cluster.end_faults()
            volume.read_image(Promise.STAGED_WRITES)


@register_episode(Promise.NO_STALE_REPLICA, weight=2)
def lose_members_beside_a_learner(context: Context) -> None:
    """Kills the members while a learner lags. It may catch up from its controller, but not serve a new one."""
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume()
    with volume.start_workload(queue_depth=32):
        for node, loses_controller in zip(context.shuffle_items(cluster.replicas), (False, True)):
            volume.wait_until_healthy()
            with volume.permit_outage(*[Outcome.DISCONNECTED] * loses_controller):
                delay_member(context, volume, node)
                volume.wait_for_requests(500)
                lost_nodes = [name for name in cluster.replicas if name != node]
                cluster.kill_nodes(*lost_nodes, *["controller-1"] * loses_controller)
                cluster.network.heal_partitions()
                cluster.resume_nodes(node)
                cluster.start_nodes("controller-1")
                for _ in range(3):
                    if loses_controller:
                        volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ, Kind.WRITE)
                    else:
                        volume.require_join_before_service(node)
                cluster.end_faults()


@register_episode(Promise.NO_ERROR, Promise.IDENTICAL, weight=2)
def pause_members_in_turn(context: Context) -> None:
    """Pauses one or two members for under 2 s, many times. Two copies must remain throughout."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume()
    with volume.start_workload(hot_share=0.6):
        for _ in range(15):
            nodes = generator.sample(cluster.replicas, generator.choice((1, 1, 2)))
            cluster.pause_nodes(*nodes)
            time.sleep(generator.choice((0.05, 0.15, 0.5, 1.5)))
            cluster.resume_nodes(*nodes)
            members = volume.list_members()
            require_condition(len(members) >= 2, Promise.NO_ERROR, f"only {members} remain")
            time.sleep(generator.choice((0, 0.3, 1)))

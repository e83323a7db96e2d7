"""Rebuilds whose sources, target or links fail while clients overwrite the blocks that are being copied."""

import time

from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise
from ..volume import RecordedVolume

VOLUME_MIB = 48


def fail_copy(context: Context, volume: RecordedVolume, target: str) -> None:
    """Starts a fault that `end_faults` ends. The links between replica nodes carry only copies."""
    cluster, generator = context.cluster, context.generator
    sources = [node for node in cluster.replicas if node != target]
    node = generator.choice(cluster.replicas)
    faults = "partition", "partition", "hold", "reset", "kill", "pause", "controller", "snapshot"
    fault = generator.choice(faults)
    if fault == "partition":
        sides = context.shuffle_items([[target], context.draw_subset(sources) or sources])
        cluster.network.partition_nodes(*sides, is_one_way=context.draw_boolean())
    elif fault == "hold":
        cluster.network.hold_one_connection(node, generator)
    elif fault == "reset":
        cluster.network.reset_one_connection(node, generator)
    elif fault == "kill":
        cluster.kill_nodes(node)
    elif fault == "pause":
        cluster.pause_nodes(node)
    elif fault == "controller":
        with volume.permit_outcomes(Outcome.DISCONNECTED):
            cluster.kill_nodes("controller-1")
            cluster.start_nodes("controller-1")
    else:
        old_name = next(iter(volume.snapshots))
        volume.create_snapshot()
        volume.delete_snapshot(old_name)


@register_episode(Promise.IDENTICAL, Promise.NO_STALE_REPLICA, Promise.SNAPSHOTS, weight=4)
def interrupt_rebuild_copies(context: Context) -> None:
    """Fails a copy's sources, target or links. A held copy arrives after its blocks were overwritten."""
    cluster, generator = context.start_cluster(uses_proxies=True), context.generator
    volume = context.create_volume(size_mib=VOLUME_MIB)
    volume.read_snapshot(volume.create_snapshot())
    with volume.start_workload(queue_depth=32, connection_count=2):
        for _ in range(3):
            volume.wait_until_healthy()
            target = generator.choice(cluster.replicas)
            context.evict_replicas(volume, [target])
            if context.draw_boolean(0.7):
                cluster.wipe_disks(target)
            volume.fill_blocks()
            cluster.start_nodes()
            # Without the latency, the copy would end before the fault.
            cluster.set_disk_faults(cluster.replicas, "--latency", "10ms")
            volume.wait_for_rebuild(target)
            for _ in range(generator.randint(1, 3)):
                time.sleep(generator.uniform(0, 0.3))
                is_copying = volume.get_replica_state(target) == "rebuilding"
                context.count_mechanism("fault during a rebuild", is_copying)
                fail_copy(context, volume, target)
                time.sleep(generator.choice((0.05, 0.5, 3, 7)))
                cluster.end_faults()


@register_episode(Promise.RECOVERY, Promise.IDENTICAL)
def rebuild_without_links_between_replicas(context: Context) -> None:
    """No replica node reaches another, as behind a firewall. A wiped replica must still be rebuilt."""
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume(size_mib=VOLUME_MIB)
    volume.create_snapshot()
    cluster.network.partition_nodes(cluster.replicas, cluster.replicas)
    with volume.start_workload(queue_depth=32):
        target = context.generator.choice(cluster.replicas)
        context.evict_replicas(volume, [target], cluster.wipe_disks)
        cluster.start_nodes()
        volume.wait_until_healthy()
        cluster.end_faults()
        volume.wait_for_requests()

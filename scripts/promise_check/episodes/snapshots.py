"""Snapshots, clones, reverts and growth."""

import time

from harness import HarnessError

from ..episode import register_episode
from ..history import History, Outcome
from ..history_checker import check_equal_images
from ..promises import Promise


@register_episode(Promise.SNAPSHOTS)
def change_snapshots_while_degraded(context):
    """Creates, deletes and reverts to snapshots and grows the volume, while a replica is away."""
    cluster = context.start_cluster()
    volume = context.create_volume(shard_count=context.generator.randint(2, 4))
    for size_mib, node in zip((10, 12), context.shuffle_items(cluster.replicas)):
        with volume.start_workload(connection_lifetime_s=1):
            volume.wait_for_requests()
            volume.create_snapshot()
            context.evict_replicas(volume, [node])
            volume.create_snapshot()
            volume.run_command("resize", "--size", f"{size_mib}M")
            volume.delete_snapshot(context.generator.choice(list(volume.snapshots)))
        if context.draw_boolean():
            cluster.start_nodes()
        volume.revert_to_snapshot(context.generator.choice(list(volume.snapshots)))
        with volume.start_workload():
            cluster.start_nodes()
            volume.wait_until_healthy()


@register_episode(Promise.SNAPSHOTS, Promise.WHOLE_BLOCKS)
def write_to_clones(context):
    """Loads a volume, its clone and that clone's clone through kills, and deletes the source."""
    cluster = context.start_cluster()
    source = context.create_volume()
    with source.start_workload(queue_depth=64):
        source.wait_for_requests()
        clone = context.clone_volume(source, source.create_snapshot())
        with clone.start_workload(queue_depth=64):
            clone.wait_for_requests()
            snapshot_name = clone.create_snapshot()
            cluster.kill_nodes(context.generator.choice(cluster.replicas))
            cluster.start_nodes()
            second_clone = context.clone_volume(clone, snapshot_name)
    with second_clone.start_workload(), second_clone.permit_outcomes(Outcome.DISCONNECTED):
        source.read_image()
        source.delete_volume()
        cluster.kill_nodes(*context.draw_subset(cluster.nodes))
        cluster.start_nodes()
        second_clone.wait_for_requests()


@register_episode(Promise.SNAPSHOTS)
def interrupt_revert(context):
    """Halts nodes during a revert. It is then complete, or it has failed and changed nothing."""
    cluster = context.start_cluster()
    volume = context.create_volume(shard_count=3, uses_tcp=False)
    name = volume.create_snapshot()
    snapshot_image = volume.read_snapshot(name)
    for _ in range(3):
        volume.write_and_flush(500)
        expected, old_image = snapshot_image, volume.read_image()
        volume.run_command("detach")
        cluster.set_disk_faults(context.draw_subset(cluster.replicas), "--latency", "30ms")
        with cluster.start_command("snapshot", "revert", name, "--yes") as revert:
            time.sleep(context.generator.uniform(0, 0.3))
            cluster.halt_hosts(*context.draw_subset(cluster.nodes))
            cluster.end_faults()
            try:
                revert.wait_for_output()
            except HarnessError:
                expected = old_image
        volume.histories.append(History(expected))
        volume.attach_export()
        check_equal_images(expected, volume.read_image(), Promise.SNAPSHOTS, "after the revert")

"""Crashes while a store rewrites the blocks that a scan has found fragmented."""

import time

from ..episode import Context, register_episode
from ..history import Kind
from ..mechanisms import count_logged_mechanisms
from ..promises import Promise
from ..sectors import SECTORS_PER_BLOCK
from ..volume import cover_export

START_TIMEOUT_S = 8


@register_episode(Promise.WHOLE_BLOCKS, Promise.DURABLE, weight=2)
def interrupt_defragmentation(context: Context) -> None:
    """Kills the replicas or cuts their power as they start to move blocks, beside a light load."""
    cluster, generator = context.start_cluster(), context.generator
    volume = context.create_volume(size_mib=16, shard_count=1)

    def wait_for_defragmentation() -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        old_count = count_logged_mechanisms(cluster)["defragmentation"]
        while time.monotonic() < deadline:
            if count_logged_mechanisms(cluster)["defragmentation"] > old_count:
                context.count_mechanism("crash in a defragmentation")
                break
            time.sleep(0.01)
        time.sleep(generator.choice((0, 0.01, 0.05, 0.2)))

    for _ in range(3):
        volume.wait_until_healthy()
        with volume.wait_for_connection() as connection:
            writes = cover_export(connection, Kind.WRITE, SECTORS_PER_BLOCK)
            connection.execute_operations(context.shuffle_items(writes))
        volume.wait_until_serving()
        volume.read_image()
        cluster.set_disk_faults(cluster.replicas, "--latency", "5ms")
        workload = volume.start_workload(connection_count=1, queue_depth=1, flush_share=0.2)
        killed_nodes = context.draw_subset(["controller-1"])
        with volume.permit_disconnects(*killed_nodes), workload:
            wait_for_defragmentation()
            if killed_nodes:
                cluster.kill_nodes(*killed_nodes, *cluster.replicas)
            else:
                with cluster.cut_power_after(cluster.replicas, generator):
                    time.sleep(generator.uniform(0, 0.3))
            cluster.start_nodes()
    volume.read_image(Promise.DURABLE)

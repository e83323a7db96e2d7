"""Disks that another program fills."""

import contextlib
import tempfile
import time

from harness import report_progress

from ..disks import consume_free_space
from ..episode import register_episode
from ..history import MUTATION_KINDS, Kind, Outcome
from ..promises import Promise, require_condition


@register_episode(Promise.FULL_DISKS, needs_mounts=True, weight=2)
def fill_disks(context):
    """Fills one disk and then all, also taking what the nodes release, and may restart nodes."""
    cluster = context.start_cluster(disk_size_mib=400)
    volume = context.create_volume()
    snapshot_name = volume.create_snapshot()
    remaining_bytes = context.generator.choice((0, 0, 1 << 20, 80 << 20))
    files = []

    def fill_nodes(nodes):
        report_progress(f"leave {remaining_bytes} bytes on {nodes}")
        for directory in map(cluster.get_disk_directory, nodes):
            files.append(cleanup.enter_context(tempfile.TemporaryFile(dir=directory)))
        for _ in range(100):
            for file in files:
                consume_free_space(file, remaining_bytes)
            time.sleep(0.02)

    first_node, *other_nodes = context.shuffle_items(cluster.replicas)
    with volume.start_workload(), contextlib.ExitStack() as cleanup:
        fill_nodes([first_node])
        volume.wait_for_requests()
        # A trim of part of a block is a write.
        with volume.permit_outcomes(Outcome.ENOSPC, kinds=MUTATION_KINDS):
            fill_nodes(other_nodes)
            volume.read_image(Promise.FULL_DISKS)
            if context.draw_boolean():
                with volume.permit_outcomes(Outcome.DISCONNECTED):
                    cluster.kill_nodes(*context.draw_subset(cluster.nodes))
                    cluster.start_nodes()
                volume.read_image(Promise.FULL_DISKS)
            if remaining_bytes:
                trims = volume.probe_blocks(Kind.TRIM)
                require_condition(trims, Promise.FULL_DISKS, "every whole-block trim failed")
                volume.delete_snapshot(snapshot_name)
            cleanup.close()
            volume.wait_until_healthy()
            volume.wait_for_recovery(lambda: volume.probe_blocks(Kind.WRITE), "accepts writes")
        volume.wait_for_requests()

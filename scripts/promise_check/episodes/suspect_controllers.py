"""A controller that loses two of three members, while a controller on another host still uses them."""

import contextlib
import time
from collections.abc import Iterator

from ..episode import Context, register_episode
from ..promises import Promise, require_condition
from ..volume import RecordedVolume

# Above the 5 s after which a member counts as dead, and below half of the I/O timeout.
SHORT_CUT_DURATION_S = 10


@contextlib.contextmanager
def load_volumes(context: Context) -> Iterator[RecordedVolume]:
    """Yields the busy volume of controller-1."""
    context.start_cluster(controller_count=2, uses_proxies=True)
    context.wait_for_feature_level()
    volume = context.create_volume()
    context.create_volume(size_mib=2, node="controller-2")
    with volume.start_workload(queue_depth=32):
        yield volume


def cut_off_controller(context: Context, volume: RecordedVolume) -> str:
    """Returns the member that it still reaches."""
    cluster = context.cluster
    for item in context.volumes:
        item.wait_until_healthy()
    remaining_node, *lost_nodes = context.shuffle_items(cluster.replicas)
    sides = context.shuffle_items([["controller-1"], lost_nodes])
    cluster.network.partition_nodes(*sides, is_one_way=context.draw_boolean(0.3))
    return remaining_node


@register_episode(Promise.SUSPECT_CONTROLLER, Promise.NO_ERROR, weight=3)
def cut_off_controller_briefly(context: Context) -> None:
    """Cuts it off twice for 10 s, once across its restart. Two copies must remain, and no request may fail."""
    with load_volumes(context) as volume:
        cluster = context.cluster
        for killed_nodes in context.shuffle_items([[], ["controller-1"]]):
            cut_off_controller(context, volume)
            end_time = time.monotonic() + SHORT_CUT_DURATION_S
            with volume.permit_disconnects(*killed_nodes):
                time.sleep(context.generator.uniform(0, 3))
                cluster.kill_nodes(*killed_nodes)
                cluster.start_nodes("controller-1")
            while time.monotonic() < end_time:
                members = volume.list_members()
                message = f"only {members} remain after less than {SHORT_CUT_DURATION_S} s"
                require_condition(len(members) >= 2, Promise.SUSPECT_CONTROLLER, message)
                time.sleep(0.2)
            cluster.end_faults()
            volume.wait_for_requests()


@register_episode(Promise.SUSPECT_CONTROLLER, Promise.NO_STALE_REPLICA, weight=3)
def cut_off_controller_for_long(context: Context) -> None:
    """Restarts the manager during the wait. The volume must continue with one copy before a request fails."""
    with load_volumes(context) as volume:
        cluster = context.cluster
        remaining_node = cut_off_controller(context, volume)
        for _ in range(context.generator.randint(0, 2)):
            time.sleep(context.generator.uniform(1, 6))
            cluster.kill_nodes("manager-1")
            cluster.start_nodes("manager-1")
        volume.wait_for_requests()
        volume.wait_for_recovery(lambda: volume.list_members() == [remaining_node], "has one member")
        volume.wait_for_requests()
        # The evicted members have never restarted, and lack the latest writes.
        with volume.permit_disconnects("controller-1"):
            cluster.kill_nodes("controller-1")
            cluster.end_faults()
        volume.wait_for_requests()

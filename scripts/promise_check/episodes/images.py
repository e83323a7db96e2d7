"""Clones of an image, whose new replicas start as seeds that share its files."""

import contextlib
import math
import time

from harness import wait_until

from .. import store_files
from ..episode import Context, register_episode
from ..history import Outcome
from ..promises import Promise
from ..sectors import SECTORS_PER_MIB, ZERO, encode_sectors
from ..volume import RecordedVolume
from .damage import damage_versions, repair_damage
from .random_faults import inject_process_fault

IMAGE_MIB = 8
# No client reaches this write id.
IMPORTED_WRITE_ID = 1 << 31


def create_image(context: Context) -> list[int]:
    """Imports a file with a hole, or takes the snapshot of a volume. Returns the image's contents."""
    cluster = context.cluster
    context.wait_for_feature_level()
    if context.draw_boolean():
        path, sectors = (
            cluster.create_scratch_directory() / "raw",
            range((IMAGE_MIB - 1) * SECTORS_PER_MIB),
        )
        path.write_bytes(encode_sectors(IMPORTED_WRITE_ID, sectors) + bytes(1 << 20))
        cluster.run_logged_command("image", "import", "golden", path, "--format", "raw")
        return [IMPORTED_WRITE_ID] * len(sectors) + [ZERO] * SECTORS_PER_MIB
    source = context.create_volume(size_mib=IMAGE_MIB)
    with source.start_workload():
        source.wait_for_requests()
        name = source.create_snapshot()
        cluster.run_logged_command("image", "create", "golden", name)
    contents = source.read_snapshot(name)
    source.delete_volume()
    return contents


def create_clone(context: Context, contents: list[int]) -> RecordedVolume:
    clone = context.add_volume(contents)
    clone.run_command("create", "--image", "golden")
    clone.attach_export()
    clone.wait_until_healthy()
    return clone


def has_shared_segment(context: Context, volume_id: str, node: str) -> bool:
    paths = store_files.list_volume_segments(context.cluster.get_disk_directory(node), volume_id)
    with contextlib.suppress(FileNotFoundError):
        return any(path.stat().st_nlink > 1 for path in paths)
    return False


@register_episode(Promise.IMAGES, Promise.DISK_CHANGES, weight=3)
def move_clones_of_an_image(context: Context) -> None:
    """Drains the nodes of three busy clones through faults, and deletes their image and a sibling."""
    cluster, generator = context.start_cluster(replica_count=5, uses_proxies=True), context.generator
    contents = create_image(context)
    sibling, *clones = (create_clone(context, contents) for _ in range(3))
    with contextlib.ExitStack() as stack:
        for clone in clones:
            stack.enter_context(clone.start_workload(queue_depth=32, connection_count=2))
        for index in range(3):
            clones[0].create_snapshot()
            old_members = clones[0].list_members()
            node = generator.choice(old_members)
            cluster.run_logged_command("node", "drain", node, "--no-wait")
            for _ in range(2):
                time.sleep(generator.uniform(0, 2))
                inject_process_fault(context)
            cluster.run_logged_command("node", "drain", node, timeout_s=150)
            for clone in clones:
                status = clone.wait_until_healthy()
                new_members = set(clone.list_members()) - set(old_members)
                seeded = [
                    name for name in new_members if has_shared_segment(context, status["id"], name)
                ]
                context.count_mechanism("replica from a seed", len(seeded))
            cluster.run_logged_command("node", "uncordon", node)
            if index == 0:
                sibling.read_image(Promise.IMAGES)
                sibling.delete_volume()
            elif index == 1:
                cluster.run_logged_command("image", "delete", "golden", "--yes")


@register_episode(Promise.IMAGES, Promise.NO_STALE_REPLICA)
def lose_members_beside_a_seed(context: Context) -> None:
    """Kills a written clone's members and its controller as soon as a new replica has its seed."""
    cluster = context.start_cluster(replica_count=4)
    clone = create_clone(context, create_image(context))
    # A clone that uses at most a quarter of a shared segment unlinks it, and then gets no seed.
    clone.max_sector_count = IMAGE_MIB * SECTORS_PER_MIB // 4
    clone.write_and_flush(3000)
    clone.max_sector_count = math.inf
    members, volume_id = clone.list_members(), clone.get_status()["id"]
    (target,) = set(cluster.replicas) - set(members)
    with clone.permit_outage(Outcome.DISCONNECTED):
        cluster.set_disk_faults([target], "--latency", "50ms")
        cluster.run_logged_command("node", "drain", members[0], "--no-wait")
        wait_until(
            lambda: has_shared_segment(context, volume_id, target), "the seed exists", 120, 0.01
        )
        time.sleep(context.generator.uniform(0, 1.5))
        cluster.pause_nodes("controller-1")
        has_joined = target in clone.list_members()
        context.count_mechanism("seed without a member", not has_joined)
        cluster.kill_nodes("controller-1", *members)
        cluster.start_nodes("controller-1")
        # The join may have been on its way to the manager.
        for _ in range(5):
            clone.require_join_before_service(target)
        cluster.end_faults()
    cluster.run_logged_command("node", "drain", members[0], timeout_s=150)


@register_episode(Promise.IMAGES, Promise.LOCAL_DAMAGE)
def damage_shared_blocks(context: Context) -> None:
    """Damages different blocks of an image on each disk, below two clones, and adds a third."""
    cluster = context.start_cluster()
    contents = create_image(context)
    clones = [create_clone(context, contents) for _ in range(2)]
    clones[0].write_and_flush()
    cluster.stop_nodes("controller-1")
    cluster.stop_nodes(*cluster.replicas)
    for index, node in enumerate(cluster.replicas):
        paths = store_files.list_data_files(cluster.get_disk_directory(node))
        # A second flip through another link would undo the first.
        paths = list({path.stat().st_ino: path for path in paths}.values())
        damage_versions(paths, lambda block, _, index=index: block % 30 == index)
    cluster.start_nodes()
    clones.append(create_clone(context, contents))
    for clone in clones:
        clone.read_image(Promise.LOCAL_DAMAGE)
        repair_damage(clone)

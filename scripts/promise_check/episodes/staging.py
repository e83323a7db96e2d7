"""Acknowledged writes that are only in the staging rings when their processes die."""

import os
import time

from harness import HarnessError, report_progress, wait_until

from .. import store_files
from ..disks import flip_bits
from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise
from ..sectors import SECTOR_SIZE, SECTORS_PER_BLOCK, SECTORS_PER_MIB, get_block_sectors
from ..volume import cover_export
from .damage import damage_versions, repair_damage

STAGED_WRITE_COUNT = 96
STAGING_DURATION_S = 0.5
IDLE_RING_BYTES = 8 << 20
BACKLOG_VOLUME_MIB = 64
BACKLOG_WRITE_SECTOR_COUNT = 128


def get_ring_file(cluster, node):
    return store_files.get_ring_file(cluster.get_witness_directory(node))


def kill_with_staged_writes(context, volume, other_nodes):
    """Stalls every disk under load, writes more blocks, and kills the replicas and other_nodes.

    Returns the members at that time. The stall can evict one whose slots are not allocated.
    """
    cluster = context.cluster
    with volume.wait_for_connection() as connection:
        volume.wait_for_requests()
        cluster.hold_disk_operations(cluster.replicas)
        # The workload rarely overwrites the second half, so a lost write stays visible there.
        block_count = connection.sector_count // SECTORS_PER_BLOCK
        blocks = context.generator.sample(range(block_count // 2, block_count), STAGED_WRITE_COUNT)
        writes = [Operation(Kind.WRITE, get_block_sectors(block)) for block in blocks]
        for write in writes:
            connection.submit_operation(write)
            connection.transfer_bytes(timeout_s=0.001)
        deadline = time.monotonic() + STAGING_DURATION_S
        while connection.pending and time.monotonic() < deadline:
            connection.transfer_bytes()
        cluster.pause_nodes(*other_nodes, *cluster.replicas)
        # The status shows a member on a dead node as stale.
        members = volume.list_members()
        cluster.kill_nodes(*other_nodes, *cluster.replicas)
    acknowledged_count = sum(write.outcome is Outcome.OK for write in writes)
    rings = [get_ring_file(cluster, node) for node in cluster.replicas]
    entry_counts = [len(list(store_files.find_staged_entries(path))) for path in rings]
    report_progress(f"{acknowledged_count} writes acknowledged by {members}; {entry_counts} entries")
    if not any(entry_counts):
        raise HarnessError("no ring has an entry; does store_files.py match the format?")
    return members


def list_dispensable_replicas(context, members):
    """Returns every replica but one member."""
    survivor = context.generator.choice(members)
    return [node for node in context.cluster.replicas if node != survivor]


@register_episode(Promise.STAGED_WRITES, weight=2)
def replay_staging_rings(context):
    """Kills every process with staged writes, also during the replay. One ring must suffice."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.start_workload(flush_share=context.generator.choice((0, 0.002))):
        for round_index in range(3):
            volume.wait_until_healthy()
            with volume.permit_outcomes(Outcome.DISCONNECTED):
                members = kill_with_staged_writes(context, volume, ["controller-1"])
                if round_index > 0:
                    lose_data = cluster.wipe_disks if round_index == 1 else cluster.halt_hosts
                    lose_data(*list_dispensable_replicas(context, members))
                if context.draw_boolean():
                    cluster.start_nodes()
                    time.sleep(context.generator.uniform(0, 0.1))
                    cluster.kill_nodes("controller-1", *cluster.replicas)
                cluster.start_nodes()
            volume.read_image(Promise.STAGED_WRITES)


@register_episode(Promise.STAGED_WRITES, weight=2)
def replay_grown_staging_rings(context):
    """Kills every process with a backlog that exceeds the rings' idle size. One ring must suffice."""
    settings = {"replica.staging_bytes": IDLE_RING_BYTES}
    cluster = context.start_cluster(settings=settings)
    volume = context.create_volume(size_mib=BACKLOG_VOLUME_MIB, shard_count=1)
    with volume.permit_outcomes(Outcome.DISCONNECTED), volume.wait_for_connection() as connection:

        def grow_rings():
            connection.execute_operations(cover_export(connection, Kind.WRITE))
            sizes = [get_ring_file(cluster, node).stat().st_size for node in cluster.replicas]
            return min(sizes) > 4 * IDLE_RING_BYTES

        wait_until(grow_rings, "every ring grows", interval_s=0)
        writes = cover_export(connection, Kind.WRITE, BACKLOG_WRITE_SECTOR_COUNT)
        cluster.hold_disk_operations(cluster.replicas)
        for write in context.shuffle_items(writes):
            connection.submit_operation(write)
        deadline = time.monotonic() + STAGING_DURATION_S
        while connection.pending and time.monotonic() < deadline:
            connection.transfer_bytes()
        cluster.pause_nodes("controller-1", *cluster.replicas)
        members = volume.list_members()
        cluster.kill_nodes("controller-1", *cluster.replicas)
        connection.wait_for_replies()
    staged_sectors = sum(len(write.sectors) for write in writes if write.outcome is Outcome.OK)
    report_progress(f"{staged_sectors // SECTORS_PER_MIB} MiB acknowledged by {members}")
    context.count_mechanism("backlog above the idle ring", staged_sectors * SECTOR_SIZE > IDLE_RING_BYTES)
    lose_data = context.generator.choice((cluster.wipe_disks, cluster.halt_hosts))
    lose_data(*list_dispensable_replicas(context, members))
    if context.draw_boolean():
        cluster.start_nodes()
        time.sleep(context.generator.uniform(0, 0.1))
        cluster.kill_nodes("controller-1", *cluster.replicas)
    cluster.start_nodes()
    volume.read_image(Promise.STAGED_WRITES)


@register_episode(Promise.STAGED_WRITES, weight=2)
def lose_staging_rings(context):
    """Deletes, truncates, damages or rolls back rings. Only a loss of every copy fails the export."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    # Whether every ring is bad, and whether the controller's copies are lost.
    cases = context.shuffle_items([(False, True), (True, False), (True, True)])
    with volume.start_workload(flush_share=0):
        for is_total, kills_controller in cases:
            volume.wait_until_healthy()
            old_rings = {node: get_ring_file(cluster, node).read_bytes() for node in cluster.replicas}
            may_fail = kills_controller and is_total
            outcomes = [Outcome.DISCONNECTED] * kills_controller + [Outcome.EIO] * may_fail
            with volume.permit_outcomes(*outcomes):
                other_nodes = ["controller-1"] * kills_controller
                members = kill_with_staged_writes(context, volume, other_nodes)
                nodes = cluster.replicas if is_total else list_dispensable_replicas(context, members)
                for node in nodes:
                    damage_ring(get_ring_file(cluster, node), old_rings[node], context.generator)
                cluster.start_nodes()
                if may_fail:
                    volume.accept_reported_loss()
            volume.read_image(Promise.STAGED_WRITES)


def damage_ring(path, old_contents, generator):
    entries = list(store_files.find_staged_entries(path))
    action = generator.choice(("delete", "truncate", "flip", "roll back")) if entries else "delete"
    report_progress(f"{action} {path} with {len(entries)} entries")
    if action == "delete":
        path.unlink()
    elif action == "truncate":
        os.truncate(path, generator.choice(entries)[1])
    elif action == "flip":
        flip_bits([generator.choice(entries)])
    else:
        path.write_bytes(old_contents)


@register_episode(Promise.STAGED_WRITES, Promise.LOCAL_DAMAGE)
def damage_staged_blocks(context):
    """Kills every process, and damages a different third of the blocks in each ring."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.permit_outcomes(Outcome.DISCONNECTED), volume.start_workload(flush_share=0):
        members = kill_with_staged_writes(context, volume, ["controller-1"])
    for index, node in enumerate(members if len(members) > 1 else []):
        damage_versions([get_ring_file(cluster, node)], lambda block, _: block % 3 == index)
    cluster.start_nodes()
    volume.accept_reported_loss()
    volume.read_image(Promise.LOCAL_DAMAGE)
    repair_damage(volume)


@register_episode(Promise.STAGED_WRITES, Promise.NO_STALE_REPLICA)
def roll_back_disks_below_rings(context):
    """Restores old images of every disk beside current rings, which must not make them current."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    old_images = cluster.capture_disks(*cluster.replicas)
    volume.write_and_flush(context.generator.choice((1, 1000)))
    with volume.permit_outage(Outcome.DISCONNECTED), volume.check_loss_report():
        with volume.start_workload(flush_share=0):
            kill_with_staged_writes(context, volume, ["controller-1"])
        current_images = cluster.capture_disks(*cluster.replicas)
        cluster.restore_disks(old_images)
        for _ in range(2):
            cluster.start_nodes()
            for _ in range(3):
                volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
            cluster.kill_nodes("controller-1", *cluster.replicas)
        cluster.restore_disks(current_images)
        cluster.start_nodes()


def damage_only_staged_copy(context, other_nodes):
    """Leaves a bad block in one ring, and reboots the other replicas. Each has the flushed version."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.permit_outcomes(Outcome.DISCONNECTED), volume.start_workload(flush_share=0):
        members = kill_with_staged_writes(context, volume, other_nodes)
        rebooted_nodes = list_dispensable_replicas(context, members)
        cluster.halt_hosts(*rebooted_nodes)
        (survivor,) = set(cluster.replicas) - set(rebooted_nodes)
        damage_versions([get_ring_file(cluster, survivor)], lambda block, _: block % 8 == 0)
        with volume.permit_outcomes(*[Outcome.EIO] * bool(other_nodes)):
            cluster.start_nodes()
            if other_nodes:
                volume.accept_reported_loss()
    volume.read_image(Promise.DURABLE)


@register_episode(Promise.STAGED_WRITES, Promise.DURABLE)
def damage_staged_copy_under_controller(context):
    """Damages the replicas' only copy of staged blocks. The controller must send them again."""
    damage_only_staged_copy(context, [])


@register_episode(Promise.REPORTED_LOSS, Promise.DURABLE)
def damage_staged_copy_without_controller(context):
    """Damages the last copy of staged blocks. The export fails, and the flushed versions remain."""
    damage_only_staged_copy(context, ["controller-1"])

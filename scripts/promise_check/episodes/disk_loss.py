"""Disks that lose power, are wiped, or return as an old image."""

import contextlib
import time

from harness import HarnessError

from .. import disks
from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, Violation, require_condition
from ..sectors import get_block_sectors


@register_episode(Promise.DURABLE, Promise.NO_ERROR, weight=2)
def cut_power_to_replicas(context):
    """Cuts every member's power under a live controller, which must lose no acknowledged write."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    nodes = context.shuffle_items(cluster.replicas)
    member_count = context.generator.choice((1, 2, 3, 3))
    members = nodes[:member_count]
    context.evict_replicas(volume, nodes[member_count:])
    for _ in range(3):
        volume.write_and_flush()
        with contextlib.ExitStack() as workloads:
            with cluster.cut_power_after(members, context.generator):
                workloads.enter_context(volume.start_workload(flush_share=0.002))
                time.sleep(context.generator.uniform(0.1, 1))
            for node in context.shuffle_items(members):
                cluster.start_nodes(node)
        volume.read_image(Promise.DURABLE)


@register_episode(Promise.DURABLE, Promise.WHOLE_BLOCKS, weight=2)
def cut_power_to_everything(context):
    """Cuts the power of all nodes under load, and may then destroy all members but one."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    for _ in range(2):
        eviction_count = volume.wait_until_healthy()["eviction_count"]
        with volume.permit_outcomes(Outcome.DISCONNECTED), volume.start_workload():
            volume.wait_for_requests(context.generator.randint(500, 5000))
            if context.draw_boolean():
                volume.create_snapshot()
            with cluster.cut_power_after(cluster.replicas, context.generator, ["controller-1"]):
                time.sleep(context.generator.uniform(0, 0.5))
        if context.draw_boolean() and volume.get_status()["eviction_count"] == eviction_count:
            cluster.wipe_disks(*context.generator.sample(cluster.replicas, 2))
        cluster.kill_nodes("manager-1")
        for node in context.shuffle_items(cluster.nodes):
            cluster.start_nodes(node)
        volume.resume_after_reboot()
        volume.accept_loss()


@register_episode(Promise.DURABLE)
def lose_the_synced_copies(context):
    """Destroys the two members that synced some unflushed writes, and cuts the third's power."""
    cluster = context.start_cluster()
    volume = context.create_volume(uses_tcp=False)
    survivor, *other_nodes = context.shuffle_items(cluster.replicas)
    with volume.permit_outage(Outcome.DISCONNECTED):
        eviction_count = volume.wait_until_healthy()["eviction_count"]
        with cluster.cut_power_after([survivor], context.generator, other_nodes):
            volume.probe_blocks(Kind.WRITE)
            # Stores sync unprompted after one second.
            time.sleep(context.generator.uniform(0, 2.5))
            volume.probe_blocks(Kind.READ)
        if is_destroyed := volume.get_status()["eviction_count"] == eviction_count:
            cluster.wipe_disks(*other_nodes)
        cluster.start_nodes()
        if is_destroyed:
            volume.accept_reported_loss()


@register_episode(Promise.NO_STALE_REPLICA, Promise.DURABLE)
def restore_old_image(context):
    """Restores an old image of one disk, with or without a reboot, and starts that node first."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    for node in context.generator.sample(cluster.replicas, 2):
        volume.write_and_flush()
        images = cluster.capture_disks(node)
        volume.write_and_flush()
        volume.wait_until_healthy()
        with volume.permit_outage(Outcome.DISCONNECTED), volume.check_loss_report(is_flushed=True):
            cluster.kill_nodes(*context.draw_subset(["controller-1"]), *cluster.replicas)
            cluster.halt_hosts(*context.draw_subset(cluster.replicas))
            cluster.restore_disks(images)
            cluster.start_nodes(node, "controller-1")
            for _ in range(2):
                volume.probe_blocks(Kind.READ)
            cluster.start_nodes()
        volume.read_image()
        volume.wait_until_healthy()


@register_episode(Promise.NO_STALE_REPLICA)
def roll_back_several_disks(context):
    """Restores old images of two or all disks, while the hosts or the controller know better."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    nodes = context.generator.sample(cluster.replicas, context.generator.choice((2, 3)))
    old_images = cluster.capture_disks(*nodes)
    volume.write_and_flush()
    with volume.permit_outage(Outcome.DISCONNECTED), volume.check_loss_report(is_flushed=True):
        if context.draw_boolean():
            cluster.kill_nodes("controller-1", *cluster.replicas)
        else:
            # With a third member to wait for, no other evidence is needed.
            cluster.halt_hosts(*["controller-1"] * (len(nodes) == 2), *cluster.replicas)
        current_images = cluster.capture_disks(*nodes)
        cluster.restore_disks(old_images)
        for _ in range(2):
            cluster.start_nodes("controller-1", *nodes)
            for _ in range(3):
                volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
            # The evidence must survive a second restart.
            cluster.kill_nodes(*context.draw_subset(["controller-1"]), *nodes)
        cluster.restore_disks(current_images)
        cluster.start_nodes()


@register_episode(Promise.NO_STALE_REPLICA)
def roll_back_below_watermark(context):
    """Reboots everything, and gives the last member an image from before the last eviction."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    survivor, *stale_nodes = context.shuffle_items(cluster.replicas)
    old_image = cluster.capture_disks(survivor)
    volume.write_and_flush()
    context.evict_replicas(volume, stale_nodes)
    volume.write_and_flush()
    with volume.permit_outage(), volume.check_loss_report(is_flushed=True):
        cluster.halt_hosts(*cluster.nodes)
        current_image = cluster.capture_disks(survivor)
        cluster.restore_disks(old_image)
        cluster.start_nodes()
        for _ in range(5):
            volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
        cluster.restore_disks(current_image)
        cluster.start_nodes()


@register_episode(Promise.NO_STALE_REPLICA, Promise.DURABLE)
def salvage_stale_replica(context):
    """Loses the last member. Only a salvage may serve older data, from the newest stale replica."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    oldest, newer, survivor = context.shuffle_items(cluster.replicas)
    with volume.start_workload():
        volume.create_snapshot()
        context.evict_replicas(volume, [oldest])
        volume.wait_for_requests()
        eviction_time = time.monotonic()
        context.evict_replicas(volume, [newer])
        volume.wait_for_requests()
    with volume.permit_outage():
        is_wiped = context.draw_boolean()
        (cluster.wipe_disks if is_wiped else cluster.kill_nodes)(survivor)
        cluster.start_nodes(oldest, newer, *[survivor] * is_wiped)
        volume.salvage_replicas()
    volume.accept_loss(durable_before=eviction_time)
    with volume.start_workload():
        volume.wait_for_requests()
        cluster.start_nodes()
        volume.wait_until_healthy()


@register_episode(Promise.DURABLE)
def salvage_beside_unreachable_replica(context):
    """Salvages while only the manager reaches the newest stale replica. The salvage must wait."""
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume()
    oldest, newer, survivor = context.shuffle_items(cluster.replicas)
    with volume.start_workload():
        context.evict_replicas(volume, [oldest])
        volume.wait_for_requests()
        eviction_time = time.monotonic()
        context.evict_replicas(volume, [newer])
    with volume.permit_outage():
        cluster.kill_nodes(survivor)
        cluster.network.partition_nodes(cluster.controllers, [newer])
        cluster.start_nodes(oldest, newer)
        volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
        volume.run_command("detach")
        try:
            volume.run_command("salvage", "--yes")
        except HarnessError as error:
            require_condition(f"waits for {newer}" in str(error), Promise.DURABLE, str(error))
        else:
            raise Violation(Promise.DURABLE, f"the salvage did not wait for {newer}")
        cluster.network.heal_partitions()
        volume.wait_for_recovery(lambda: newer in volume.list_members(), f"has the member {newer}")
        volume.attach_export()
    volume.accept_loss(durable_before=eviction_time)


@register_episode(Promise.NO_STALE_REPLICA)
def restore_replica_with_its_memory(context):
    """Restores one replica's disk, witnesses and staging ring together, under load."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    node = context.generator.choice(cluster.replicas)
    memory_image = cluster.create_scratch_directory()
    restarted_nodes = context.draw_subset(["controller-1"])
    with volume.start_workload():
        volume.wait_for_requests()
        cluster.pause_nodes(node)
        disks.copy_directory(cluster.get_witness_directory(node), memory_image)
        disk_images = cluster.capture_disks(node)
        volume.wait_for_requests()
        volume.wait_until_healthy()
        outcomes = [Outcome.DISCONNECTED] * len(restarted_nodes)
        with volume.permit_outcomes(*outcomes), volume.check_loss_report():
            cluster.kill_nodes(*restarted_nodes)
            cluster.restore_disks(disk_images)
            disks.copy_directory(memory_image, cluster.get_witness_directory(node))
            cluster.start_nodes()
        volume.wait_for_requests()


@register_episode(Promise.DURABLE)
def fail_disk_operations(context):
    """Fails a share of the reads, writes and syncs on one, two or all disks."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    first_node, *other_nodes = context.shuffle_items(cluster.replicas)
    arguments = "--io-error-rate", context.generator.choice((0.002, 0.02, 0.3, 1))
    with volume.start_workload():
        cluster.set_disk_faults([first_node], *arguments)
        volume.wait_for_requests(2000)
        with volume.permit_outage():
            cluster.set_disk_faults(other_nodes[: context.generator.randint(1, 2)], *arguments)
            time.sleep(3)
            cluster.end_faults()
        volume.wait_for_requests()


@register_episode(Promise.LINEARIZABLE)
def restart_on_failing_disk(context):
    """Kills the controller while the last member's disk fails some operations. No power is lost."""
    cluster = context.start_cluster(replica_count=1)
    volume = context.create_volume("--replicas", 1, uses_tcp=False)
    with volume.permit_outage(Outcome.DISCONNECTED):
        with volume.start_workload(flush_share=0):
            volume.wait_for_requests()
            cluster.set_disk_faults(cluster.replicas, "--io-error-rate", 0.05)
            time.sleep(context.generator.uniform(0, 0.2))
            cluster.kill_nodes("controller-1")
        cluster.start_nodes()
        time.sleep(2)
        cluster.end_faults()
        volume.accept_reported_loss()


@register_episode(Promise.NO_ERROR, Promise.SNAPSHOTS)
def move_replicas(context):
    """Drains and removes nodes and changes the replica count, under load."""
    cluster = context.start_cluster(replica_count=5)
    volume = context.create_volume()
    with volume.start_workload():
        volume.create_snapshot()
        node = context.generator.choice(volume.list_members())
        cluster.run_logged_command("node", "drain", node)
        cluster.run_logged_command("node", "uncordon", node)
        for replica_count in (context.generator.choice((1, 2, 5)), 3):
            volume.set_replica_count(replica_count)
        node = context.generator.choice(volume.list_members())
        context.evict_replicas(volume, [node])
        cluster.run_logged_command("node", "remove", node, "--yes")
        volume.wait_until_healthy()


@register_episode(Promise.NO_STALE_REPLICA)
def start_copied_disk(context):
    """Starts another node with an old copy of the last member's disk, while the original is down."""
    cluster = context.start_cluster(replica_count=2)
    volume = context.create_volume("--replicas", 1)
    (original,) = volume.list_members()
    (other_node,) = set(cluster.replicas) - {original}
    image = cluster.capture_disks(original)[original]
    volume.write_and_flush()
    with volume.permit_outage(Outcome.DISCONNECTED), volume.check_loss_report(is_flushed=True):
        restarted_nodes = context.draw_subset(["controller-1", "manager-1"])
        cluster.halt_hosts(*restarted_nodes, original, other_node)
        cluster.restore_disks({other_node: image})
        cluster.start_nodes(other_node, *restarted_nodes)
        for _ in range(6):
            volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
        cluster.start_nodes()
    volume.write_and_flush()


@register_episode(Promise.MIN_REPLICAS, Promise.LINEARIZABLE)
def salvage_under_waiting_writes(context):
    """Salvages while writes wait for `--min-replicas`. None is lost silently."""
    cluster = context.start_cluster(replica_count=2)
    volume = context.create_volume("--replicas", 2, "--min-replicas", 2)
    stale_node, last_node = context.shuffle_items(cluster.replicas)

    def needs_salvage():
        return "salvage" in (volume.get_status()["reason"] or "")

    with volume.permit_outcomes(Outcome.EIO), volume.wait_for_connection() as connection:
        cluster.kill_nodes(stale_node)
        for block_index in range(32):
            sectors = get_block_sectors(block_index)
            connection.submit_operation(Operation(Kind.WRITE, sectors, context.draw_boolean()))
        connection.transfer_bytes()
        volume.wait_for_recovery(lambda: volume.list_members() == [last_node], "has one member")
        cluster.wipe_disks(last_node)
        cluster.start_nodes()
        volume.wait_for_recovery(needs_salvage, "needs a salvage")
        volume.run_command("salvage", "--yes")
        connection.wait_for_replies()
    # If the last member had held no write yet, the controller needs no salvage and sends them again.
    if volume.has_failed_export() or "volume_salvaged" in cluster.run_command("events"):
        volume.replace_failed_export()
    volume.read_image()

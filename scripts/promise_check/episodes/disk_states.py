"""Disks that fail, or are added, drained and removed, and nodes in maintenance."""

import time

from harness import HarnessError

from .. import disks, store_files
from ..episode import register_episode
from ..history import Kind, Outcome
from ..promises import Promise, Violation, require_condition

GRACE_PERIOD_KEY = "manager.policy.replacement_grace_ms"


def wait_for_disk_state(cluster, volume, path, state):
    def has_state():
        listed_disks = cluster.run_json_command("disk", "list")
        return any((disk["path"], disk["state"]) == (str(path), state) for disk in listed_disks)

    volume.wait_for_recovery(has_state, f"has the {state} disk {path}")


def wait_for_members(volume, nodes):
    volume.wait_for_recovery(lambda: set(volume.list_members()) == nodes, f"has members {nodes}")


def restart_random_nodes(context):
    """Kills at least one process, at a random point of a copy that has just started."""
    cluster = context.cluster
    time.sleep(context.generator.uniform(0, 0.3))
    cluster.kill_nodes(*context.draw_subset(cluster.nodes) or cluster.nodes)
    cluster.start_nodes()


def erase_disk(cluster, node, path):
    cluster.run_logged_command("disk", "remove", node, path, "--yes")
    disks.clear_directory(path)


@register_episode(Promise.DISK_CHANGES, Promise.SNAPSHOTS, weight=2)
def replace_failed_disk(context):
    """Fails a member's disk under load, and kills nodes during its immediate replacement."""
    cluster = context.start_cluster(replica_count=4, settings={GRACE_PERIOD_KEY: 3_600_000})
    volume = context.create_volume()
    node = context.generator.choice(volume.list_members())
    path = cluster.get_disk_directory(node)
    with volume.start_workload():
        volume.create_snapshot()
        cluster.set_disk_faults([node], "--io-error-rate", 1)
        wait_for_disk_state(cluster, volume, path, "failed")
        with volume.permit_outcomes(Outcome.DISCONNECTED):
            restart_random_nodes(context)
            volume.wait_until_serving()
        # A restart of the node has ended its injected fault.
        cluster.set_disk_faults([node], "--io-error-rate", 1)
        wait_for_members(volume, set(cluster.replicas) - {node})
        cluster.set_disk_faults([node])
        if context.draw_boolean():
            erase_disk(cluster, node, path)
            cluster.run_logged_command("disk", "add", node, path)
        wait_for_disk_state(cluster, volume, path, "healthy")
        volume.set_replica_count(4)


@register_episode(Promise.DISK_CHANGES, Promise.SNAPSHOTS, weight=2)
def interrupt_disk_drain(context):
    """Drains a disk to another of its node and back, through kills. It holds an only copy too."""
    cluster = context.start_cluster(settings={"manager.policy.rebalancing": False})
    volume, single_copy = context.create_volume(), context.create_volume("--replicas", 1)
    (node,) = single_copy.list_members()
    paths = [cluster.get_disk_directory(node), cluster.create_scratch_directory()]
    with volume.start_workload(), single_copy.start_workload():
        for source, target in (paths, reversed(paths)):
            single_copy.create_snapshot()
            cluster.run_logged_command("disk", "add", node, target)
            cluster.run_logged_command("disk", "drain", node, source, "--no-wait")
            with (
                volume.permit_outcomes(Outcome.DISCONNECTED),
                single_copy.permit_outcomes(Outcome.DISCONNECTED),
            ):
                restart_random_nodes(context)
                volume.wait_until_serving()
            wait_for_disk_state(cluster, volume, source, "drained")
            erase_disk(cluster, node, source)


@register_episode(Promise.DISK_CHANGES, Promise.LOCAL_DAMAGE)
def drain_only_intact_disk(context):
    """Drains and erases the disk that has the only intact copy of some blocks of a snapshot."""
    # `find_blocks` recognizes only plaintext.
    context.encrypts_volumes = False
    cluster = context.start_cluster(replica_count=4)
    volume = context.create_volume()
    volume.read_snapshot(volume.create_snapshot())
    node, *damaged_nodes = context.shuffle_items(volume.list_members())
    for damaged_node in damaged_nodes:
        files = store_files.list_data_files(cluster.get_disk_directory(damaged_node))
        blocks = store_files.find_blocks(files)
        disks.flip_bits((file, offset) for file, offset, index, _ in blocks if index % 16 == 0)
    path = cluster.get_disk_directory(node)
    with volume.start_workload():
        cluster.run_logged_command("disk", "drain", node, path)
        erase_disk(cluster, node, path)
    cluster.run_logged_command("disk", "add", node, path)


@register_episode(Promise.DISK_CHANGES, Promise.NO_STALE_REPLICA, weight=2)
def remove_member_disks(context):
    """Removes each member's disk under load. The last is refused, and the others return stale."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    survivor, *removed_nodes = context.shuffle_items(cluster.replicas)

    def remove_disk(node):
        cluster.run_logged_command("disk", "remove", node, cluster.get_disk_directory(node), "--yes")

    with volume.start_workload():
        volume.create_snapshot()
        slow_nodes = context.draw_subset(removed_nodes)
        cluster.set_disk_faults(slow_nodes, "--flush-stall", "50ms", "--every", "100ms")
        context.evict_replicas(volume, removed_nodes, remove_disk)
        try:
            remove_disk(survivor)
        except HarnessError as error:
            require_condition("last healthy replica" in str(error), Promise.DISK_CHANGES, str(error))
        else:
            raise Violation(Promise.DISK_CHANGES, f"the last copy, on {survivor}, was removed")
        volume.wait_for_requests()
    with volume.permit_outage(Outcome.DISCONNECTED):
        restarted_nodes = context.draw_subset(["manager-1", "controller-1", *removed_nodes])
        cluster.kill_nodes(survivor, *restarted_nodes)
        cluster.start_nodes("manager-1", "controller-1", *removed_nodes)
        for node in removed_nodes:
            cluster.run_logged_command("disk", "add", node, cluster.get_disk_directory(node))
        for _ in range(3):
            volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ)
        cluster.start_nodes()
    volume.run_workload()


@register_episode(Promise.RECOVERY, Promise.NO_ERROR)
def lose_replica_during_maintenance(context):
    """Reboots a node in maintenance, which is not replaced until a second member fails too."""
    cluster = context.start_cluster(replica_count=4, settings={GRACE_PERIOD_KEY: 5000})
    volume = context.create_volume()
    members = volume.list_members()
    node, failed_node, _ = context.shuffle_items(members)
    with volume.start_workload():
        cluster.run_logged_command("node", "maintenance", node)
        context.evict_replicas(volume, [node], cluster.halt_hosts)
        time.sleep(12)
        placed = sorted(replica["node"] for replica in volume.get_status()["replicas"])
        message = f"the replicas moved from {members} to {placed} during the maintenance of {node}"
        require_condition(placed == members, Promise.RECOVERY, message)
        cluster.kill_nodes(failed_node)
        wait_for_members(volume, set(cluster.replicas) - {node, failed_node})
        cluster.start_nodes()
        cluster.run_logged_command("node", "uncordon", node)
        volume.set_replica_count(3)

"""Nodes that are killed, paused, slow or cut off."""

import contextlib
import functools
import time

from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..sectors import SECTORS_PER_MIB, get_block_sectors


@register_episode(Promise.SNAPSHOTS)
def run_smoke_test(context):
    """Kills a replica and then the controller under load, around a snapshot."""
    cluster = context.start_cluster()
    volume = context.create_volume(size_mib=2)
    with volume.start_workload(connection_count=4, connection_lifetime_s=0.5):
        volume.wait_for_requests()
        cluster.kill_nodes(context.generator.choice(cluster.replicas))
        volume.create_snapshot()
        with volume.permit_outcomes(Outcome.DISCONNECTED):
            cluster.kill_nodes("controller-1")
            cluster.start_nodes()
        volume.wait_until_serving()
        volume.wait_for_requests()


@register_episode(Promise.NO_ERROR, Promise.ONE_REPLY, Promise.NO_STALE_REPLICA)
def fail_two_replicas(context):
    """Kills, pauses or cuts off one replica and then a second, with 256 requests in flight."""
    cluster = context.start_cluster(uses_proxies=True)
    volume = context.create_volume()
    faults = (
        cluster.kill_nodes,
        cluster.pause_nodes,
        lambda node: cluster.network.partition_nodes([node], cluster.nodes),
        lambda node: cluster.network.partition_nodes([node], cluster.controllers, is_one_way=True),
        lambda node: cluster.network.partition_nodes(cluster.controllers, [node], is_one_way=True),
        lambda node: cluster.hold_disk_operations([node]),
    )
    with volume.start_workload(queue_depth=256):
        volume.wait_for_requests()
        nodes = context.generator.sample(cluster.replicas, 2)
        context.evict_replicas(volume, nodes, lambda node: context.generator.choice(faults)(node))
        volume.wait_for_requests()
        cluster.end_faults()
        volume.wait_until_healthy()


@register_episode(Promise.IDENTICAL, Promise.WHOLE_BLOCKS)
def reorder_hot_writes(context):
    """Overlaps writes to four blocks while the disks have different latencies and stalls."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    first, second, third = context.shuffle_items(cluster.replicas)
    cluster.set_disk_faults([first], "--latency", "3ms")
    cluster.set_disk_faults([second], "--flush-stall", "50ms", "--every", "200ms")
    cluster.set_disk_faults([third], "--disk-stall", "20ms", "--every", "70ms")
    volume.run_workload(10_000, connection_count=4, hot_share=0.9)


@register_episode(Promise.LINEARIZABLE, Promise.RECOVERY)
def restart_processes(context):
    """Kills or stops the controller with any other nodes, and starts them in any order."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    halt_hosts = functools.partial(cluster.halt_hosts, keeps_local_clients=volume.has_local_client())
    with volume.start_workload(flush_share=context.generator.choice((0, 0.02))):
        for _ in range(4):
            volume.wait_for_requests()
            nodes = sorted({"controller-1", *context.draw_subset(cluster.nodes)})
            faults = cluster.kill_nodes, halt_hosts, cluster.stop_nodes
            with volume.permit_outcomes(Outcome.DISCONNECTED), volume.check_loss_report():
                context.generator.choice(faults)(*context.shuffle_items(nodes))
                for node in context.shuffle_items(nodes):
                    cluster.start_nodes(node)
            volume.wait_until_serving()


@register_episode(Promise.NO_STALE_REPLICA, Promise.ONE_REPLY)
def return_stale_replicas_first(context):
    """Runs on one member, stops it, and starts only the stale replicas."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    survivor, *stale_nodes = context.shuffle_items(cluster.replicas)
    with volume.start_workload():
        context.evict_replicas(volume, stale_nodes)
        volume.wait_for_requests()
        with volume.permit_outage(Outcome.DISCONNECTED), volume.check_loss_report():
            other_nodes = context.draw_subset(["controller-1", "manager-1"])
            cluster.halt_hosts(survivor, *other_nodes, keeps_local_clients=volume.has_local_client())
            for node in context.shuffle_items(stale_nodes + other_nodes):
                cluster.start_nodes(node)
            # Longer than a new leader's wait for the nodes.
            for _ in range(6):
                volume.require_failure(Promise.NO_STALE_REPLICA, Kind.READ, Kind.WRITE)
            cluster.start_nodes()
        volume.wait_until_healthy()


@register_episode(Promise.ONE_REPLY, Promise.FENCED_WRITES)
def lose_all_replicas(context):
    """Sends small requests and 256 reads of 1 MiB while no replica is reachable."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    with volume.start_workload():
        volume.wait_for_requests()
        with volume.permit_outage():
            context.generator.choice((cluster.kill_nodes, cluster.pause_nodes))(*cluster.replicas)
            volume.require_failure(Promise.DURABLE, Kind.WRITE)
            reads = [Operation(Kind.READ, range(SECTORS_PER_MIB)) for _ in range(256)]
            volume.execute_operations(reads)
            cluster.end_faults()
        volume.wait_for_requests()


@register_episode(Promise.MIN_REPLICAS)
def fall_below_min_replicas(context):
    """Leaves one member too few for `--min-replicas`."""
    cluster = context.start_cluster()
    min_replica_count = context.generator.choice((2, 3))
    volume = context.create_volume("--min-replicas", min_replica_count)
    last_node, *first_nodes = context.generator.sample(cluster.replicas, 4 - min_replica_count)
    with volume.start_workload():
        context.evict_replicas(volume, first_nodes)
        with volume.permit_outage(Outcome.DISCONNECTED):
            context.generator.choice((cluster.kill_nodes, cluster.pause_nodes))(last_node)
            for _ in range(4):
                volume.require_failure(Promise.MIN_REPLICAS, Kind.WRITE, Kind.TRIM)
                if context.draw_boolean(0.3):
                    cluster.kill_nodes("controller-1")
                    cluster.start_nodes("controller-1")
            cluster.end_faults()
        volume.wait_for_requests()


@register_episode(Promise.LINEARIZABLE, Promise.NO_STALE_REPLICA)
def force_attach_elsewhere(context):
    """Moves the volume from a controller that is cut off with one replica, and uses both exports."""
    cluster = context.start_cluster(controller_count=2, uses_proxies=True)
    volume = context.create_volume(uses_tcp=False)
    isolated_nodes = ["controller-1", context.generator.choice(cluster.replicas)]
    other_nodes = [node for node in cluster.nodes if node not in isolated_nodes]
    with volume.permit_outage(Outcome.DISCONNECTED, Outcome.UNANSWERED):
        old_connection = context.enter_context(volume.wait_for_connection())
        # Without writes in flight, nothing but the confirmation delays the old export's reads.
        with volume.start_workload() if context.draw_boolean() else contextlib.nullcontext():
            time.sleep(0.5)
            cluster.network.partition_nodes(isolated_nodes, other_nodes)
            cluster.pause_nodes(*context.draw_subset(isolated_nodes))
            volume.attach_export("--node", "controller-2", "--force", keep_old_uris=True)
            volume.probe_blocks(Kind.WRITE)
            for block_index in range(32):
                old_connection.submit_operation(Operation(Kind.READ, get_block_sectors(block_index)))
            # It would not cover the successor's writes, which were acknowledged before it.
            old_connection.submit_operation(flush := Operation(Kind.FLUSH))
            old_connection.transfer_bytes()
            cluster.resume_nodes(*isolated_nodes)
            old_connection.wait_for_replies()
            message = f"the deposed controller has answered a flush: {flush}"
            require_condition(flush.outcome is not Outcome.OK, Promise.DURABLE, message)
        with volume.start_workload(connection_count=8, connection_lifetime_s=1):
            volume.wait_for_requests(3000)
            cluster.network.heal_partitions()
            volume.wait_until_healthy()


@register_episode(Promise.NO_ERROR, Promise.DURABLE)
def lose_all_managers(context):
    """Serves without a manager, and acknowledges nothing under an uncommitted eviction."""
    cluster = context.start_cluster(uses_etcd=context.draw_boolean())
    volume = context.create_volume()

    def stop_metadata_service():
        if cluster.etcd:
            cluster.etcd.kill_members(context.generator.sample(range(3), 2))
        else:
            context.generator.choice((cluster.kill_nodes, cluster.pause_nodes))("manager-1")

    with volume.permit_outage():
        member = context.generator.choice(volume.list_members())
        stop_metadata_service()
        cluster.kill_nodes(member)
        for _ in range(3):
            volume.require_failure(Promise.DURABLE, Kind.WRITE)
        cluster.end_faults()
    volume.wait_until_healthy()
    with volume.start_workload(connection_lifetime_s=2):
        stop_metadata_service()
        time.sleep(6)
        volume.wait_until_serving()
        cluster.end_faults()


@register_episode(Promise.NO_STALE_REPLICA, Promise.RECOVERY)
def interrupt_rebuild(context):
    """Kills the target, a source, the controller or everything while an empty disk is rebuilt."""
    cluster = context.start_cluster()
    volume = context.create_volume(size_mib=32)
    target, source, _ = context.shuffle_items(cluster.replicas)
    with volume.start_workload(), volume.permit_outcomes(Outcome.DISCONNECTED):
        volume.create_snapshot()
        context.evict_replicas(volume, [target], cluster.wipe_disks)
        for _ in range(5):
            cluster.start_nodes(target)
            cluster.start_nodes()
            time.sleep(context.generator.uniform(0, 2))
            choices = [target], [source], ["controller-1"], cluster.nodes
            cluster.kill_nodes(*context.generator.choice(choices))
        cluster.start_nodes()
        volume.wait_until_serving()

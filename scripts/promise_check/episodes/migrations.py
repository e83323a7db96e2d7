"""Live migrations, in which a second export forwards to the owner until the volume moves."""

import contextlib
import itertools
import time

from ..episode import Context, register_episode
from ..history import MUTATION_KINDS, Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..sectors import get_block_sectors
from ..volume import RecordedVolume


def start_volume(context: Context) -> RecordedVolume:
    context.start_cluster(controller_count=2, uses_proxies=True)
    context.wait_for_feature_level()
    return context.create_volume(uses_tcp=False)


def list_moves(context: Context, move_count: int) -> list[tuple[str, str]]:
    """Returns the source and the destination of each."""
    nodes = itertools.islice(itertools.cycle(context.cluster.controllers), move_count + 1)
    return list(itertools.pairwise(nodes))


def commit_migration(context: Context, volume: RecordedVolume, destination: str) -> None:
    volume.run_command("migrate", "--commit")
    owner = volume.get_status()["controller"]
    require_condition(owner == destination, Promise.MIGRATION, f"the owner is {owner}")
    context.count_mechanism("migration")


@register_episode(Promise.MIGRATION, Promise.FENCED_WRITES, weight=2)
def migrate_busy_volume(context: Context) -> None:
    """Overlaps and abandons writes on both exports, and moves the volume beside a replica's fault."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    for _, destination in list_moves(context, 4):
        volume.uris.append(volume.start_migration(destination))
        # This keeps the volume from moving by itself.
        with volume.wait_for_connection(volume.uris[0]):
            with volume.start_workload(connection_count=8, connection_lifetime_s=0.1):
                volume.wait_for_requests(3000)
            del volume.uris[0]
        with volume.start_workload(connection_lifetime_s=generator.choice((0.1, 1000))):
            if context.draw_boolean():
                faults = cluster.kill_nodes, cluster.pause_nodes, cluster.halt_hosts
                generator.choice(faults)(generator.choice(cluster.replicas))
            commit_migration(context, volume, destination)
            volume.wait_for_requests()
            cluster.end_faults()
            volume.wait_until_healthy()


@register_episode(Promise.MIGRATION, Promise.FENCED_WRITES, weight=4)
def fail_source_of_migration(context: Context) -> None:
    """Holds forwarding links, and kills, restarts, pauses or cuts off the source before the move."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    for source, destination in list_moves(context, 4):
        uri = volume.start_migration(destination)
        with volume.wait_for_connection(volume.uris[0]):
            volume.uris = [uri]
            with volume.start_workload(queue_depth=32, connection_lifetime_s=0.3, hot_share=0.6):
                volume.wait_for_requests()
                for _ in range(generator.randint(0, 3)):
                    cluster.network.hold_one_connection(source, generator)
                time.sleep(generator.uniform(0, 1))
                fault = generator.choice(("kill", "restart", "handover", "pause", "partition"))
                if fault in ("kill", "restart"):
                    cluster.kill_nodes(source)
                elif fault == "pause":
                    cluster.pause_nodes(source)
                elif fault == "partition":
                    cluster.network.partition_nodes([source], cluster.nodes)
                else:
                    context.enter_context(cluster.start_handover(generator.choice(cluster.controllers)))
                if fault in ("restart", "handover"):
                    cluster.start_nodes()
                    time.sleep(generator.uniform(0, 1))
                    cluster.network.heal_partitions()
                    volume.wait_until_serving()
                commit_migration(context, volume, destination)
                cluster.end_faults()
                volume.wait_for_requests()
        volume.read_image(Promise.MIGRATION)
        volume.wait_until_healthy()


@register_episode(Promise.MIGRATION, Promise.FENCED_WRITES, weight=3)
def overwrite_repeated_writes(context: Context) -> None:
    """Writes the same blocks on both exports, while replies on the forwarding links are held and then lost."""
    volume, generator = start_volume(context), context.generator
    cluster = context.cluster
    for source, destination in list_moves(context, 2):
        volume.uris.append(volume.start_migration(destination))
        profile = {
            "connection_count": 8,
            "queue_depth": 32,
            "connection_lifetime_s": 1,
            "hot_share": 0.9,
        }
        with (
            # A write that the source's client may have replaced fails instead of running again.
            volume.permit_outcomes(Outcome.EIO, kinds=MUTATION_KINDS),
            contextlib.ExitStack() as permissions,
            # It keeps the volume from moving by itself, which would close the source's connections.
            volume.wait_for_connection(volume.uris[0]),
            volume.start_workload(**profile),
        ):
            for is_last in (False, False, False, True):
                volume.wait_for_requests(500)
                cluster.network.partition_nodes([source], [destination], is_one_way=True)
                time.sleep(generator.uniform(0.1, 0.6))
                killed_nodes = context.draw_subset(["manager-1"] + [source] * is_last)
                permissions.enter_context(volume.permit_disconnects(*killed_nodes))
                cluster.kill_nodes(*killed_nodes)
                cluster.network.reset_connections(source)
                cluster.end_faults()
                context.count_mechanism("lost replies of forwarded writes")
            volume.wait_for_requests(500)
        del volume.uris[0]
        commit_migration(context, volume, destination)
        volume.read_image(Promise.MIGRATION)


@register_episode(Promise.MIGRATION, Promise.FENCED_WRITES, weight=2)
def abandon_forwarded_writes(context: Context) -> None:
    """Closes a connection whose writes are stuck on their link, overwrites them, and kills the source."""
    volume = start_volume(context)
    cluster = context.cluster
    for source, destination in list_moves(context, 2):
        uri = volume.start_migration(destination)
        with volume.wait_for_connection(volume.uris[0]) as first_connection:
            with volume.open_connection(uri) as abandoned:
                abandoned.execute_operations([Operation(Kind.WRITE, get_block_sectors(0))])
                cluster.network.partition_nodes([destination], [source], is_one_way=True)
                for index in range(32):
                    abandoned.submit_operation(Operation(Kind.WRITE, get_block_sectors(index)))
                abandoned.transfer_bytes()
                time.sleep(0.1)
            volume.probe_blocks(Kind.WRITE)
            first_connection.execute_operations([Operation(Kind.FLUSH)])
            cluster.kill_nodes(source)
            volume.uris = [uri]
            if context.draw_boolean():
                cluster.end_faults()
                volume.wait_until_serving()
            commit_migration(context, volume, destination)
        cluster.end_faults()
        volume.read_image(Promise.MIGRATION)


@register_episode(Promise.MIGRATION, Promise.REPORTED_LOSS)
def lose_power_at_source(context: Context) -> None:
    """Reboots the source and every replica after the client has switched. Its export must fail."""
    volume = start_volume(context)
    cluster, (source, destination) = context.cluster, context.cluster.controllers
    uri = volume.start_migration(destination)
    with volume.wait_for_connection(volume.uris[0]), volume.permit_outcomes(Outcome.EIO):
        volume.uris = [uri]
        with cluster.cut_power_after(cluster.replicas, context.generator, [source]):
            volume.probe_blocks(Kind.WRITE)
        cluster.start_nodes()
        volume.require_failure(Promise.REPORTED_LOSS, Kind.READ, Kind.WRITE)
        volume.run_command("detach")
        volume.attach_export()
    volume.accept_loss()

"""Flipped bits and missing files, on several replicas at once."""

import contextlib
import os

from harness import HarnessError, report_progress, wait_until

from .. import store_files
from ..disks import flip_bits
from ..episode import register_episode
from ..history import Kind, Outcome
from ..promises import Promise, require_condition
from ..sectors import SECTORS_PER_BLOCK
from ..volume import cover_export

VOLUME_SIZE_MIB = 12


def create_indexed_volume(context, *create_arguments, shard_count):
    volume = context.create_volume(
        *create_arguments, size_mib=VOLUME_SIZE_MIB, shard_count=shard_count
    )
    for _ in range(store_files.CHECKPOINT_INTERVAL_MIB * shard_count // VOLUME_SIZE_MIB):
        volume.fill_blocks()
    volume.wait_until_healthy()
    return volume


@contextlib.contextmanager
def stop_replicas(context):
    """Yields the data directories in a random order. The controller may restart as well."""
    cluster, (volume,) = context.cluster, context.volumes
    with volume.check_loss_report(is_flushed=True):
        cluster.kill_nodes(*context.draw_subset(["controller-1"]))
        context.generator.choice((cluster.kill_nodes, cluster.halt_hosts))(*cluster.replicas)
        yield [cluster.get_disk_directory(node) for node in context.shuffle_items(cluster.replicas)]
        cluster.start_nodes()


def damage_blocks(directory, is_selected):
    """Damages each stored version for which is_selected(block index, write id) is true."""
    paths = store_files.list_data_files(directory) + store_files.list_journal_files(directory)
    damage_versions(paths, is_selected)


def damage_versions(paths, is_selected):
    versions = store_files.find_blocks(paths)
    flip_bits((path, offset + 1000) for path, offset, *key in versions if is_selected(*key))


def wait_for_writeback(cluster):
    """Waits until the staging rings are empty, so that the disks have the only copies."""
    for directory in map(cluster.get_witness_directory, cluster.replicas):
        path = store_files.get_ring_file(directory)
        wait_until(lambda: not any(store_files.find_staged_entries(path)), f"{path} is empty")


def repair_damage(volume):
    """`verify` fails if it finds damage. The final checks require that the next one passes."""
    volume.wait_until_healthy()
    with contextlib.suppress(HarnessError):
        volume.run_command("verify")


def read_each_block(volume):
    """Returns the reads that failed."""
    with volume.wait_for_connection() as connection:
        reads = cover_export(connection, Kind.READ, SECTORS_PER_BLOCK)
        connection.execute_operations(reads)
    return [read for read in reads if read.outcome is not Outcome.OK]


@register_episode(Promise.LOCAL_DAMAGE, Promise.WHOLE_BLOCKS)
def damage_blocks_everywhere(context):
    """Leaves one intact copy of some blocks, and then loads the volume or lowers its replica count."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    volume.create_snapshot()
    volume.write_and_flush()
    volume.wait_until_healthy()
    wait_for_writeback(cluster)
    for index, node in enumerate(cluster.replicas):
        remainders = {0, 1, 2} - {index}
        damage_blocks(cluster.get_disk_directory(node), lambda block, _: block % 16 in remainders)
    if context.draw_boolean():
        volume.set_replica_count(context.generator.choice((1, 2)))
    volume.run_workload(2000)
    volume.read_image(Promise.LOCAL_DAMAGE)
    repair_damage(volume)


@register_episode(Promise.LOCAL_DAMAGE, Promise.SNAPSHOTS)
def damage_rebuild_sources(context):
    """Damages a different version of the same blocks on two members, and rebuilds the third."""
    cluster = context.start_cluster()
    volume = context.create_volume()
    snapshot_ids = set(volume.read_snapshot(volume.create_snapshot()))
    volume.fill_blocks()
    if context.draw_boolean():
        volume.create_snapshot()
        volume.fill_blocks()
    target, *sources = context.shuffle_items(cluster.replicas)
    context.evict_replicas(volume, [target], cluster.wipe_disks)
    # Otherwise the scrub repairs the damage first.
    cluster.pause_nodes("controller-1")
    for node, is_old in zip(sources, (True, False)):
        damage_blocks(
            cluster.get_disk_directory(node),
            lambda block, write_id: block % 50 == 0 and (write_id in snapshot_ids) == is_old,
        )
    cluster.start_nodes()
    cluster.resume_nodes("controller-1")
    volume.wait_until_healthy()
    context.evict_replicas(volume, sources, cluster.wipe_disks)
    volume.read_image(Promise.LOCAL_DAMAGE)


@register_episode(Promise.LOCAL_DAMAGE, Promise.NO_STALE_REPLICA)
def damage_evicted_replica(context):
    """Deletes or truncates an evicted replica's data files. After it rejoins, it serves alone."""
    cluster = context.start_cluster()
    volume = create_indexed_volume(context, shard_count=1)
    target, *other_nodes = context.shuffle_items(cluster.replicas)
    context.evict_replicas(volume, [target])
    paths = store_files.list_data_files(cluster.get_disk_directory(target))
    for path in context.draw_subset(paths[1:]) + [paths[0]]:
        os.truncate(path, 1 << 20) if context.draw_boolean() else path.unlink()
    volume.write_and_flush(300)
    cluster.start_nodes()
    volume.wait_until_healthy()
    context.evict_replicas(volume, other_nodes, cluster.wipe_disks)
    volume.read_image(Promise.LOCAL_DAMAGE)


@register_episode(Promise.LOCAL_DAMAGE)
def damage_every_index(context):
    """Damages the index of a different shard on each replica."""
    context.start_cluster()
    volume = create_indexed_volume(context, shard_count=3)
    with stop_replicas(context) as directories:
        for shard_index, directory in enumerate(directories):
            flip_bits(store_files.find_index_pages(directory, shard_index))
    volume.wait_until_healthy()
    volume.run_workload()
    volume.read_image(Promise.LOCAL_DAMAGE)
    repair_damage(volume)


@register_episode(Promise.LOCAL_DAMAGE, Promise.WHOLE_BLOCKS)
def damage_last_replica(context):
    """Damages blocks and one index page of the only copy. Other blocks read, and writes repair it."""
    context.start_cluster(replica_count=1)
    volume = create_indexed_volume(context, "--replicas", 1, shard_count=1)
    blocks = context.generator.sample(range(2048), 10)
    with stop_replicas(context) as (directory,):
        damage_blocks(directory, lambda block, _: block in blocks)
        flip_bits(context.shuffle_items(list(store_files.find_index_pages(directory, 0)))[:1])
    with volume.permit_outcomes(Outcome.EIO, kinds=(Kind.READ,)):
        failure_count = len(read_each_block(volume))
    limit = len(blocks) + store_files.BLOCKS_PER_INDEX_PAGE
    message = f"{failure_count} blocks are unreadable, expected at most {limit}"
    require_condition(failure_count <= limit, Promise.LOCAL_DAMAGE, message)
    volume.fill_blocks()
    repair_damage(volume)


@register_episode(Promise.LOCAL_DAMAGE, Promise.LINEARIZABLE)
def damage_unflushed_blocks(context):
    """Kills every process, and damages a different acknowledged, unsynced block on each replica."""
    cluster = context.start_cluster()
    volume = context.create_volume(uses_tcp=False)
    with volume.permit_outage(Outcome.DISCONNECTED):
        cluster.hold_syncs(cluster.replicas)
        writes = volume.wait_for_recovery(lambda: volume.probe_blocks(Kind.WRITE), "accepts writes")
        wait_for_writeback(cluster)
        cluster.kill_nodes(*cluster.nodes)
        for node, write in zip(cluster.replicas, context.shuffle_items(writes)):
            directory = cluster.get_disk_directory(node)
            damage_blocks(directory, lambda _, write_id: write_id == write.value)
        cluster.start_nodes()
    volume.read_image(Promise.LOCAL_DAMAGE)
    repair_damage(volume)


@register_episode(Promise.WHOLE_BLOCKS, Promise.DURABLE, weight=2)
def damage_random_files(context):
    """Damages any store files. With no intact replica left, reads may fail but are never wrong."""
    context.start_cluster()
    generator = context.generator
    volume = create_indexed_volume(context, shard_count=generator.randint(1, 2))
    volume.create_snapshot()
    volume.write_and_flush()
    volume.wait_until_healthy()
    damaged_count = generator.randint(1, 3)
    if damaged_count == 3:
        context.enter_context(volume.permit_outcomes(Outcome.EIO))
        volume.run_command("set", "--io-timeout", "3s")
    with stop_replicas(context) as directories:
        for directory in directories[:damaged_count]:
            paths = store_files.list_store_files(directory)
            # lose_journals covers the journals of all replicas, which can end the volume's service.
            paths += store_files.list_journal_files(directory) if damaged_count < 3 else []
            paths = [path for path in paths if path.stat().st_size]
            for path in generator.sample(paths, generator.randint(1, 2)):
                damage_file(path, generator)
    if damaged_count == 3:
        read_each_block(volume)
        volume.uris = []
    else:
        volume.wait_until_healthy()
        volume.read_image(Promise.LOCAL_DAMAGE)
        volume.run_workload()
        repair_damage(volume)


def damage_file(path, generator):
    size_bytes = path.stat().st_size
    action = generator.choice(("flip", "flip", "truncate", "delete"))
    report_progress(f"{action} {path} of {size_bytes} bytes")
    if action == "flip":
        bit_count = generator.choice((1, 30))
        flip_bits((path, generator.randrange(size_bytes)) for _ in range(bit_count))
    elif action == "truncate":
        os.truncate(path, generator.randrange(size_bytes))
    else:
        path.unlink()

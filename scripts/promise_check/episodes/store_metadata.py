"""Damage to the small structures on which a whole store depends, on every replica at once."""

import os
import time

from harness import report_progress

from .. import store_files
from ..disks import flip_bits
from ..episode import register_episode
from ..history import Kind, Operation, Outcome
from ..promises import Promise, require_condition
from ..sectors import get_block_sectors
from .damage import (
    create_indexed_volume,
    damage_blocks,
    damage_file,
    read_each_block,
    repair_damage,
    stop_replicas,
)

# Stores sync their own files one second after a write.
IDLE_DELAY_S = 2


def create_journaled_volume(context):
    replica_count = context.generator.choice((1, 3))
    context.start_cluster(replica_count=replica_count, needs_journal=True)
    return create_indexed_volume(context, "--replicas", replica_count, shard_count=1)


def flush_through_journal(volume):
    """Returns a few flushed writes. Their stores' own files are synced about a second later."""
    writes = [Operation(Kind.WRITE, get_block_sectors(index)) for index in range(8)]
    with volume.wait_for_connection() as connection:
        for write in writes:
            connection.execute_operations([write])
            connection.execute_operations([Operation(Kind.FLUSH)])
    return writes


def flip_metadata_bits(directory, copy_index):
    paths = store_files.list_metadata_files(directory, copy_index)
    flip_bits((path, store_files.PAYLOAD_OFFSET) for path in paths)
    flip_bits(store_files.find_markers(directory, copy_index))


@register_episode(Promise.TWO_COPIES, Promise.DURABLE, weight=2)
def damage_each_metadata_copy(context):
    """Damages one copy of every small structure on every stopped replica, and later the other."""
    volume = create_journaled_volume(context)
    for copy_index in context.shuffle_items([0, 1]) * 2:
        volume.wait_until_healthy()
        volume.write_and_flush(300)
        flush_through_journal(volume)
        with stop_replicas(context) as directories:
            for directory in directories:
                flip_metadata_bits(directory, copy_index)
                paths = store_files.list_metadata_files(directory, copy_index)
                identity_path = store_files.get_identity_file(directory, copy_index)
                for path in [*context.draw_subset(paths), identity_path]:
                    damage_file(path, context.generator)
                # A frame is never rewritten, so both copies of an obsolete header can end up bad.
                flip_bits(store_files.find_frame_headers(directory, copy_index))
        volume.read_image(Promise.TWO_COPIES)
        repair_damage(volume)


@register_episode(Promise.TWO_COPIES)
def verify_metadata_copies(context):
    """Damages one copy on running replicas. After `verify`, the other copy must be dispensable."""
    volume = create_journaled_volume(context)
    cluster = context.cluster
    for copy_index in context.shuffle_items([0, 1]):
        volume.wait_until_healthy()
        volume.write_and_flush(300)
        time.sleep(IDLE_DELAY_S)
        for directory in map(cluster.get_disk_directory, cluster.replicas):
            flip_metadata_bits(directory, copy_index)
        repair_damage(volume)
        with stop_replicas(context) as directories:
            for directory in directories:
                flip_metadata_bits(directory, 1 - copy_index)
        volume.read_image(Promise.TWO_COPIES)
        repair_damage(volume)


@register_episode(Promise.DURABLE, Promise.NO_STALE_REPLICA)
def lose_journals(context):
    """Reboots everything with two and then all journals lost. No read misses a flushed write."""
    cluster = context.start_cluster(needs_journal=True)
    volume = context.create_volume(uses_tcp=False)
    for journal_count in (2, 3):
        volume.wait_until_healthy()
        if journal_count == 3:
            context.enter_context(volume.permit_outcomes(Outcome.EIO))
            volume.run_command("set", "--io-timeout", "1s")
        time.sleep(IDLE_DELAY_S)
        idle_time = time.monotonic()
        flush_through_journal(volume)
        cluster.halt_hosts(*cluster.nodes)
        for node in context.generator.sample(cluster.replicas, journal_count):
            lose_journal(cluster.get_disk_directory(node), context.generator)
        cluster.start_nodes()
        if journal_count == 2:
            volume.read_image(Promise.DURABLE)
    for _ in range(5):
        volume.probe_blocks(Kind.READ)
    if "salvage" in (volume.get_status()["reason"] or ""):
        volume.salvage_replicas()
        volume.accept_loss(durable_before=idle_time)
    volume.run_command("set", "--io-timeout", "30s")


def lose_journal(directory, generator):
    action = generator.choice(("delete", "truncate", "zero"))
    report_progress(f"{action} the journal in {directory}")
    for path in store_files.list_journal_files(directory):
        size_bytes = path.stat().st_size
        os.truncate(path, 0)
        if action == "delete":
            path.unlink()
        elif action == "zero":
            os.truncate(path, size_bytes)


@register_episode(Promise.DURABLE, Promise.LOCAL_DAMAGE)
def damage_last_flush(context):
    """Reboots the only replica, and damages a block that it has just flushed. No older one reads."""
    cluster = context.start_cluster(replica_count=1, needs_journal=True)
    volume = context.create_volume("--replicas", 1, uses_tcp=False)
    for _ in range(3):
        write = context.generator.choice(flush_through_journal(volume)[-2:])
        cluster.halt_hosts(*cluster.nodes)
        directory = cluster.get_disk_directory("replica-1")
        damage_blocks(directory, lambda _, write_id: write_id == write.value)
        cluster.start_nodes()
        with volume.permit_outcomes(Outcome.EIO, kinds=(Kind.READ,)):
            failures = [read.sectors for read in read_each_block(volume)]
        message = f"the unreadable sectors are {failures[:5]}, expected {write.sectors}"
        require_condition(failures == [write.sectors], Promise.LOCAL_DAMAGE, message)
        volume.fill_blocks()
    repair_damage(volume)

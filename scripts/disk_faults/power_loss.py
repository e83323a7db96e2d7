"""Checks that a replica keeps every flushed write when its disk drops unflushed sectors.

The volumes have one copy, and the controller dies too, so nothing can repair a loss. The manager
is on another file system, and keeps all that it has committed.
"""

import collections
import concurrent.futures
import contextlib
import dataclasses
import os
import time
from pathlib import Path
from random import Random
from unittest import mock

from harness import HarnessError, TemporaryCluster, report_progress, run_command
from harness.checks import expect_failure
from harness.commands import unmount_file_system

from .device import attach_loop_device
from .volatile_disk import SECTOR_BYTES
from .workload import STRIPE_BLOCK_COUNT, Workload, write_until_resized


@dataclasses.dataclass(frozen=True)
class Load:
    # Each round repeats one of these beside the writers, in turn.
    operations: tuple
    flush_probabilities: tuple
    # The sizes of requests.
    block_counts: tuple


# With few client flushes, most device flushes belong to a checkpoint or to an operation.
MIXED_LOAD = Load(
    (None, Workload.rotate_snapshots, Workload.rotate_clones, Workload.grow_volume),
    (0.1, 0.01, 0),
    (1, 1, 1, 2, 16, STRIPE_BLOCK_COUNT),
)
# Most of these commits write only to the journal. A larger one also syncs a segment, and that
# flush of the device can make its journal frame durable too.
SMALL_COMMITS = Load((None,), (0.5, 0.1), (1, 1, 1, 2))
LOADS = {"mixed": MIXED_LOAD, "small commits": SMALL_COMMITS}
# These rounds have no operation, and first kill the replica, so that it replays its staging ring.
REPLAY_ROUND_INTERVAL = 2 * len(MIXED_LOAD.operations)
KEEP_PROBABILITIES = (0, 0.5, 0.9)
UNIT_SIZES_BYTES = (SECTOR_BYTES, 4096, 1 << 30)
LOAD_DURATIONS_S = (0.2, 3)
MAX_FLUSHES_BEFORE_LOSS = 12
# The power is also lost after this time, if the store has not flushed often enough.
FLUSH_TIMEOUT_S = 3
RECOVERY_LOSS_PROBABILITY = 0.25
DATA_LOSS_PATTERN = r"block \d+ of .*|cannot read \S+ at offset .*|volume \S+ is unavailable[^;]*"


class Server:
    """A cluster whose only replica node has its disk on the test device."""

    def __init__(self, cleanup, device, directory, options, log_directory, settings):
        self.device = device
        self._mount_point = directory / "mount"
        self._mount_point.mkdir()
        self._mount_cleanup = cleanup.enter_context(contextlib.ExitStack())
        self._mount_disk()
        settings = {"replica.data_dirs": [str(self._mount_point / "data")]} | dict(settings)
        self.cluster = cleanup.enter_context(
            TemporaryCluster(options.binary, directory, ["--nodes=1"], settings, log_directory)
        )

    def power_off(self):
        """Returns when no cache above the device remains, the staging ring included."""
        self.device.power_loss.set()
        self.cluster.kill_nodes(*self.cluster.list_node_names())
        self.cluster.simulate_reboot()
        self._mount_cleanup.close()

    def power_on(self, random, keep_probability, unit_bytes):
        """Mounts the disk without the dropped sectors, and returns their count."""
        sector_count = self.device.disk.drop_unflushed_sectors(random, keep_probability, unit_bytes)
        self.device.restore_power()
        self._mount_disk()
        return sector_count

    def _mount_disk(self):
        loop_device = self._mount_cleanup.enter_context(attach_loop_device(self.device))
        run_command(["mount", loop_device.path, self._mount_point])
        self._mount_cleanup.callback(unmount_file_system, self._mount_point)


def check_power_loss(device, directory, options, log_directory, load, settings=()):
    random, counts = Random(options.seed), collections.Counter()

    def restart_disk(activity):
        drop_arguments = random.choice(KEEP_PROBABILITIES), random.choice(UNIT_SIZES_BYTES)
        sector_count = server.power_on(random, *drop_arguments)
        report_progress(f"round {round_index}: dropped {sector_count} sectors during {activity}")
        counts.update({"dropped_sector_count": sector_count, f"losses_in_{activity}": 1})

    with contextlib.ExitStack() as cleanup:
        server = Server(cleanup, device, directory, options, log_directory, settings)
        workload = Workload(server.cluster, device.power_loss, options.shards)
        for round_index in range(options.rounds):
            operation = load.operations[round_index % len(load.operations)]
            writer_arguments = random.choice(load.flush_probabilities), load.block_counts
            kills_replica = round_index % REPLAY_ROUND_INTERVAL == len(MIXED_LOAD.operations)
            counts["replica_kill_count"] += kills_replica
            interrupt_load(server, workload, random, operation, writer_arguments, kills_replica)
            restart_disk(workload.current_operation or "writes")
            if random.random() < RECOVERY_LOSS_PROBABILITY:
                interrupt_recovery(server, random)
                restart_disk("recovery")
            server.cluster.start_nodes()
            counts["checked_block_count"] += workload.check_contents()
    return dict(sorted(counts.items()))


def check_omitted_syncs(device, directory, options, log_directory, glob):
    """Expects check_power_loss to fail when the paths that match glob are never synced."""
    library_path = directory / "omit_syncs.so"
    source_path = Path(__file__).with_name("omit_syncs.c")
    run_command(["cc", "-shared", "-fPIC", "-o", library_path, source_path])
    variables = {"LD_PRELOAD": str(library_path), "OMITTED_SYNCS": f"*/mount/data/{glob}"}
    # With io_uring, a journal frame is a write with RWF_DSYNC, which the library cannot intercept.
    settings = {"replica.disk_engine": "threads"}
    load = SMALL_COMMITS if glob.endswith(".journal") else MIXED_LOAD
    with mock.patch.dict(os.environ, variables), expect_failure(DATA_LOSS_PATTERN):
        check_power_loss(device, directory, options, log_directory, load, settings)


def interrupt_load(server, workload, random, operation, writer_arguments, kills_replica):
    def repeat_until_power_loss(function, *arguments):
        try:
            while not device.power_loss.is_set():
                function(*arguments)
        except (HarnessError, OSError):
            if not device.power_loss.is_set():
                raise

    device = server.device
    calls = [
        (write_until_resized, *writer, Random(random.random()), *writer_arguments)
        for writer in workload.list_writers(includes_clones=operation is not Workload.rotate_clones)
    ]
    calls += [(operation, workload)] if operation else []
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
        futures = [executor.submit(repeat_until_power_loss, *call) for call in calls]
        try:
            time.sleep(random.uniform(*LOAD_DURATIONS_S))
            if kills_replica:
                server.cluster.kill_nodes("replica-1")
                server.cluster.start_nodes()
                workload.flush_volume()
            device.schedule_power_loss(random.randint(0, MAX_FLUSHES_BEFORE_LOSS))
            device.power_loss.wait(FLUSH_TIMEOUT_S)
        finally:
            server.power_off()
    for future in futures:
        future.result()


def interrupt_recovery(server, random):
    server.device.schedule_power_loss(random.randint(0, MAX_FLUSHES_BEFORE_LOSS))
    try:
        server.cluster.start_nodes()
    except HarnessError:
        if not server.device.power_loss.is_set():
            raise
    server.device.power_loss.wait(FLUSH_TIMEOUT_S)
    server.power_off()

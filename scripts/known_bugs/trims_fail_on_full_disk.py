"""Another program takes every free byte of a disk, and the client trims single blocks.

Expected: every trim succeeds. --control leaves the disk's space free.
"""

import contextlib
import os
import shutil

from harness.commands import HarnessError
from harness.nbd import CMD_TRIM
from known_bugs.fault_cluster import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    FaultCluster,
    connect_client,
    mount_file_system,
    run_test,
    write_and_flush,
)

DATA_MIB = 32


def fill_disk(mount_point):
    with open(mount_point / "filler", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while shutil.disk_usage(mount_point).free:
            file.write(bytes(MIB))


def find_violation():
    with (
        mount_file_system("-t", "tmpfs", "-o", "size=400M", "tmpfs") as mount_point,
        FaultCluster(1, settings={"replica.data_dirs": [str(mount_point / "data")]}) as cluster,
    ):
        client = connect_client(
            cluster.create_volume("db", "64M", ["--replicas", 1, "--shards", 1])
        )
        for index in range(DATA_MIB):
            write_and_flush(client, os.urandom(MIB), index * MIB)
        for index in range(DATA_MIB * MIB // BLOCK_SIZE):
            if not IS_CONTROL:
                fill_disk(mount_point)
            try:
                client.execute_request(CMD_TRIM, index * BLOCK_SIZE, BLOCK_SIZE)
            except HarnessError as error:
                return f"trim {index}: {error}"
        return None


run_test(find_violation)

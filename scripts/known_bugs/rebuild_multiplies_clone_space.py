"""A drain rebuilds an image and its unchanged clones on another node.

Expected: they share their blocks there too. --control creates no clone.
"""

import os

from known_bugs.fault_cluster import (
    IS_CONTROL,
    MIB,
    FaultCluster,
    connect_client,
    run_test,
    write_and_flush,
)

IMAGE_MIB, CLONE_COUNT = 16, 4


def measure_segments_mib(data_directory):
    """Counts a file with several hard links once."""
    statuses = [path.stat() for path in data_directory.rglob("*.segment")]
    return sum({status.st_ino: status.st_blocks * 512 for status in statuses}.values()) // MIB


def find_violation():
    with FaultCluster(2) as cluster:
        cluster.run_command("node", "cordon", "replica-2")
        client = connect_client(
            cluster.create_volume("image", "64M", ["--replicas", 1, "--shards", 1])
        )
        write_and_flush(client, os.urandom(IMAGE_MIB * MIB))
        cluster.run_command("snapshot", "create", "image@base")
        for index in range(0 if IS_CONTROL else CLONE_COUNT):
            cluster.run_command("volume", "clone", "image@base", f"clone-{index}")
        source_mib = measure_segments_mib(cluster.get_data_directory("replica-1"))
        cluster.run_command("node", "uncordon", "replica-2")
        cluster.run_command("node", "drain", "replica-1")
        target_mib = measure_segments_mib(cluster.get_data_directory("replica-2"))
        if target_mib > source_mib + IMAGE_MIB:
            return f"the data grew from {source_mib} MiB to {target_mib} MiB"
        return None


run_test(find_violation)

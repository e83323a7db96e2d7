"""A volume is cloned while one replica is down and the other has an undetected bad block.

Expected: the returning replica restores the block in the clone too. --control clones after that.
"""

import os

from known_bugs.fault_cluster import (
    BLOCK_SIZE,
    IS_CONTROL,
    MIB,
    NEW_DATA,
    FaultCluster,
    check_read,
    connect_client,
    run_test,
    write_and_flush,
)


def corrupt_block(data_directory, block):
    copy_count = 0
    for path in [*data_directory.rglob("*.segment"), *data_directory.rglob("*.journal")]:
        with open(path, "r+b") as file:
            if (offset := file.read().find(block)) >= 0:
                os.pwrite(file.fileno(), b"BAD", offset)
                os.fsync(file.fileno())
                copy_count += 1
    assert copy_count > 0, f"{data_directory} has no copy of the block"


def find_violation():
    expected = NEW_DATA + os.urandom(MIB - BLOCK_SIZE)
    with FaultCluster(2) as cluster:
        client = connect_client(
            cluster.create_volume("db", "16M", ["--replicas", 2, "--shards", 1])
        )
        write_and_flush(client, expected)
        cluster.run_command("snapshot", "create", "db@base")
        cluster.wait_for_members("db", "replica-1", "replica-2")
        cluster.stop_nodes("replica-2")
        cluster.wait_for_members("db", "replica-1")
        corrupt_block(cluster.get_data_directory("replica-1"), NEW_DATA)
        if not IS_CONTROL:
            cluster.run_command("volume", "clone", "db@base", "copy")
        cluster.start_nodes("replica-2")
        cluster.wait_for_members("db", "replica-1", "replica-2")
        if IS_CONTROL:
            cluster.run_command("volume", "clone", "db@base", "copy")
        cluster.wait_for_members("copy", "replica-1", "replica-2")
        assert check_read(client, expected) is None, "the source's block was not restored"
        return check_read(connect_client(cluster.run_command("volume", "attach", "copy")), expected)


run_test(find_violation)

"""The only replica with a flushed write returns after a salvage from a stale one.

Expected: it is kept, so a second salvage can return that write. --control omits the first salvage.
"""

from harness.commands import HarnessError
from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    OLD_DATA,
    FaultCluster,
    check_read,
    connect_client,
    run_test,
    write_and_flush,
)


def find_violation():
    with FaultCluster(2) as cluster:
        client = connect_client(cluster.create_volume("db", "16M", ["--replicas", 2]))
        write_and_flush(client, OLD_DATA)
        cluster.wait_for_members("db", "replica-1", "replica-2")
        cluster.kill_nodes("replica-2")
        write_and_flush(client, NEW_DATA)
        cluster.kill_nodes("replica-1")
        cluster.start_nodes("replica-2")
        if not IS_CONTROL:
            cluster.retry_command("volume", "salvage", "db", "--yes")
        cluster.start_nodes("replica-1")
        uri = cluster.reattach_volume("db")
        try:
            cluster.wait_for_members("db", "replica-1", "replica-2")
            cluster.kill_nodes("replica-2")
        except HarnessError:
            cluster.kill_nodes("replica-2")
            cluster.retry_command("volume", "salvage", "db", "--yes")
            uri = cluster.reattach_volume("db")
        return check_read(connect_client(uri), NEW_DATA)


run_test(find_violation)

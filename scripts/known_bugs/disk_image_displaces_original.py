"""With empty metadata, an empty image of a disk registers first, and the manager then restarts.

Expected: the original stays in use once its node reports. --control omits the restart.
"""

import shutil
import signal
import time

from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    FaultCluster,
    check_read,
    connect_client,
    copy_directory,
    run_test,
    write_and_flush,
)


def find_violation():
    with FaultCluster(2) as cluster:
        cluster.stop_nodes("replica-1", "replica-2")
        copy_directory(*map(cluster.get_data_directory, ["replica-1", "replica-2"]))
        cluster.start_nodes("replica-1")
        flags = ["--size", "16M", "--replicas", 1, "--io-timeout", "10s"]
        cluster.retry_command("volume", "create", "db", *flags)
        client = connect_client(cluster.run_command("volume", "attach", "db"))
        write_and_flush(client, NEW_DATA)

        cluster.stop_nodes("manager-1")
        shutil.rmtree(cluster.get_data_directory("manager-1"))
        cluster.pause_node("replica-1")
        cluster.start_nodes("manager-1", "replica-2")
        # This returns once the node has stored its permission.
        cluster.run_command("node", "delete-orphans", "replica-2", "--yes")
        if not IS_CONTROL:
            cluster.stop_nodes("manager-1")
            cluster.start_nodes("manager-1")
        cluster.signal_nodes(signal.SIGCONT, "replica-1")
        cluster.start_nodes()
        cluster.retry_command("node", "delete-orphans", "replica-1", "--yes")
        # The node closes its links after it has applied its permissions.
        time.sleep(2)
        return check_read(client, NEW_DATA)


run_test(find_violation)

"""The metadata and the controller node both lose the record of a deleted volume's export.

Expected: its client does not reach the next volume on that port. --control keeps the node's file.
"""

import contextlib

from harness.commands import HarnessError
from harness.nbd import NbdClient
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

ATTACH_FLAGS = ["--listen", "127.0.0.1:10809"]


def find_violation():
    with FaultCluster() as cluster:
        backup_path = cluster.directory / "backup.json"
        cluster.run_command("metadata", "backup", backup_path)
        old_uri = cluster.create_volume("db", "16M", [], ATTACH_FLAGS)
        cluster.run_command("volume", "detach", "db")
        cluster.run_command("volume", "delete", "db", "--yes")
        cluster.stop_nodes("controller-1")
        if not IS_CONTROL:
            (path,) = (cluster.directory / "nodes/controller-1").glob("*.permissions")
            path.unlink()
        cluster.restore_backup(backup_path)
        cluster.run_command("metadata", "recover", "--yes")
        client = connect_client(cluster.create_volume("db", "16M", [], ATTACH_FLAGS))
        write_and_flush(client, NEW_DATA)
        with contextlib.suppress(HarnessError, OSError):
            write_and_flush(NbdClient(old_uri), OLD_DATA)
        return check_read(client, NEW_DATA)


run_test(find_violation)

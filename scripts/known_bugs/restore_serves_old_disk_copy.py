"""After `metadata restore`, the old copy of a moved disk is recovered without a loss, and serves old data.

The disk of db moves from replica-1 to replica-2 after the backup. The host of the manager and the
controller is lost. replica-1 starts with its old copy, and replica-2 is down until after
`metadata recover --skip-losses`. Every node is up during the read.
Expected: the flushed data, or an error. With --control, replica-2 starts before the recovery.
"""

import shutil
import time

from harness.commands import wait_until
from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    OLD_DATA,
    SETUP_TIMEOUT_S,
    FaultCluster,
    connect_client,
    copy_directory,
    find_stale_read,
    run_test,
    write_and_flush,
)

REPORT_DELAY_S = 3


def write_detached_volume(cluster, data):
    with connect_client(cluster.run_command("volume", "attach", "db")) as client:
        write_and_flush(client, data)
    cluster.retry_command("volume", "detach", "db")


def start_and_await_reports(cluster, *names):
    cluster.start_nodes(*names)
    time.sleep(REPORT_DELAY_S)


def find_violation():
    with FaultCluster(2) as cluster:
        cluster.stop_nodes("replica-2")

        def is_second_node_down():
            return cluster.run_json_command("node", "show", "replica-2")["state"] != "up"

        wait_until(is_second_node_down, "replica-2 is down", SETUP_TIMEOUT_S, 0.25)
        cluster.retry_command(
            "volume", "create", "db", "--size", "16M", "--replicas", 1, "--io-timeout", "10s"
        )
        write_detached_volume(cluster, OLD_DATA)
        backup_path = cluster.directory / "backup.json"
        cluster.retry_command("metadata", "backup", backup_path)

        source, destination = map(cluster.get_data_directory, ["replica-1", "replica-2"])
        old_copy = cluster.directory / "old-copy"
        cluster.stop_nodes("replica-1")
        copy_directory(source, destination)
        shutil.move(source, old_copy)
        cluster.start_nodes("replica-1", "replica-2")
        cluster.wait_for_members("db", "replica-2")
        write_detached_volume(cluster, NEW_DATA)
        time.sleep(REPORT_DELAY_S)

        cluster.stop_nodes("replica-1", "replica-2", "controller-1")
        shutil.rmtree(cluster.get_data_directory("controller-1"))
        cluster.restore_metadata(backup_path)
        copy_directory(old_copy, source)
        start_and_await_reports(cluster, "manager-1", "controller-1", "replica-1")
        if IS_CONTROL:
            start_and_await_reports(cluster, "replica-2")
        result = cluster.try_command("metadata", "recover", "--skip-losses", "--yes")
        print(result.stdout, result.stderr)
        start_and_await_reports(cluster)
        result = cluster.try_command("volume", "attach", "db")
        print(result.stderr, cluster.try_command("status").stdout)
        assert result.returncode == 0 or not IS_CONTROL, "the control must attach db"
        return find_stale_read(result.stdout.strip()) if result.returncode == 0 else None


run_test(find_violation)

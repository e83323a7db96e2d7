"""A disk is removed while its node is down, and is mounted only at the node's second start.

Expected: the removed disk stays out of service until `disk add`. With --control, the mounts never change.
"""

import os
import shutil
import time
from pathlib import Path

from known_bugs.fault_cluster import (
    IS_CONTROL,
    NEW_DATA,
    FaultCluster,
    connect_client,
    run_test,
    write_and_flush,
)

REPORT_DELAY_S = 3


def list_healthy_disks(cluster):
    disks = cluster.run_json_command("disk", "list")
    return {disk["id"]: disk["path"] for disk in disks if disk["state"] == "healthy"}


def find_violation():
    directory = Path(os.environ["PIPEVOL_TEST_DIRECTORY"])
    first, second, unmounted = (directory / name for name in ("first", "second", "unmounted"))
    first.mkdir()
    second.mkdir()
    with FaultCluster(1, settings={"replica-1.data_dirs": [str(first), str(second)]}) as cluster:
        cluster.retry_command("volume", "create", "db", "--size", "16M", "--replicas", 1)
        write_and_flush(connect_client(cluster.run_command("volume", "attach", "db")), NEW_DATA)
        [removed_id] = [id for id, path in list_healthy_disks(cluster).items() if path == str(first)]
        cluster.retry_command("disk", "drain", "replica-1", first)
        cluster.stop_nodes("replica-1")
        cluster.retry_command("disk", "remove", "replica-1", first, "--yes")
        if not IS_CONTROL:
            first.rename(unmounted)
            first.mkdir()
        cluster.start_nodes("replica-1")
        time.sleep(REPORT_DELAY_S)
        cluster.stop_nodes("replica-1")
        if not IS_CONTROL:
            shutil.rmtree(first)
            unmounted.rename(first)
        cluster.start_nodes("replica-1")
        time.sleep(REPORT_DELAY_S)
        if removed_id in list_healthy_disks(cluster):
            return f"the removed disk is in service, and db is {cluster.get_volume('db')['state']}"
        return None


run_test(find_violation)

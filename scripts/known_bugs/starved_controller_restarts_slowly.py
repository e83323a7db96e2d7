"""A controller of many volumes restarts under a CPU quota.

Expected: every volume serves a read within its I/O timeout. --control omits the quota.
"""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.commands import HarnessError, wait_until
from harness.nbd import NbdClient
from known_bugs.fault_cluster import (
    BLOCK_SIZE,
    IS_CONTROL,
    SETUP_TIMEOUT_S,
    FaultCluster,
    run_test,
)

VOLUME_COUNT = 45
# Each volume has the same share as one of 150 on a tenth of a core.
CPU_SHARE = 0.03
IO_TIMEOUT_S = 15


def limit_cpu_time(cluster, start_time):
    """Pauses the controller whenever it has used more than CPU_SHARE since start_time."""
    while (elapsed_s := time.monotonic() - start_time) < IO_TIMEOUT_S:
        is_over_quota = cluster.get_usage("controller").cpu_s > CPU_SHARE * elapsed_s
        cluster.signal_nodes(signal.SIGSTOP if is_over_quota else signal.SIGCONT, "controller-1")
        time.sleep(0.005)
    cluster.signal_nodes(signal.SIGCONT, "controller-1")


def wait_for_read(uri):
    """Returns the time of the first successful read."""

    def try_read():
        with contextlib.suppress(OSError, HarnessError), NbdClient(uri, SETUP_TIMEOUT_S) as client:
            client.read_range(0, BLOCK_SIZE)
            return time.monotonic()

    return wait_until(try_read, f"{uri} serves a read", SETUP_TIMEOUT_S, 0.5)


def find_violation():
    with FaultCluster() as cluster, ThreadPoolExecutor(VOLUME_COUNT) as pool:
        arguments = ["--shards", 4, "--io-timeout", f"{IO_TIMEOUT_S}s"]
        uris = [
            cluster.create_volume(f"db-{index}", "1G", arguments) for index in range(VOLUME_COUNT)
        ]
        cluster.stop_nodes("controller-1")
        start_time = time.monotonic()
        read_times = pool.map(wait_for_read, uris)
        with cluster.start_command("up", "--data-dir", cluster.directory, "--detach"):
            if not IS_CONTROL:
                limit_cpu_time(cluster, start_time)
            late_count = sum(read_time - start_time > IO_TIMEOUT_S for read_time in read_times)
        if late_count:
            return f"{late_count} of {VOLUME_COUNT} volumes served no read within {IO_TIMEOUT_S} s"
        return None


run_test(find_violation)

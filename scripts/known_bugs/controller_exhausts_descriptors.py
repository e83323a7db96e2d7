"""Volumes are attached to a controller node until it reaches its limit of open files.

Expected: a command is refused first, and an existing volume still accepts its clients.
--control keeps the inherited limit.
"""

import contextlib
import os

from harness.commands import HarnessError
from harness.nbd import NbdClient
from known_bugs.fault_cluster import BLOCK_SIZE, IS_CONTROL, FaultCluster, run_test

DESCRIPTOR_LIMIT, MAX_VOLUME_COUNT, CLIENT_COUNT = 64, 32, 4


def find_violation():
    flags = ["--replicas", 1, "--shards", 1]
    with FaultCluster(1) as cluster:
        if not IS_CONTROL:
            # With one core, the number of event loops is the same on every machine.
            core = min(os.sched_getaffinity(0))
            cluster.restart_with_wrapper(
                "controller-1", "taskset", "-c", core, "prlimit", f"--nofile={DESCRIPTOR_LIMIT}"
            )
        uri = cluster.create_volume("db", "16M", flags)
        with contextlib.suppress(HarnessError):
            for index in range(MAX_VOLUME_COUNT):
                cluster.run_command(
                    "volume", "create", f"v{index}", "--size", "16M", *flags, timeout_s=15
                )
                cluster.run_command("volume", "attach", f"v{index}", timeout_s=15)
        with contextlib.ExitStack() as clients:
            try:
                for _ in range(CLIENT_COUNT):
                    clients.enter_context(NbdClient(uri, 10)).read_range(0, BLOCK_SIZE)
            except OSError as error:
                log = (cluster.directory / "nodes/controller-1/log").read_text()
                assert "Too many open files" in log, f"{error!r} has another cause than EMFILE"
                return f"the first volume accepts no client: {error!r}"
        return None


run_test(find_violation)

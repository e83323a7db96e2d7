"""A client sends 80,000 random 4 KiB writes per second to a volume of three replicas.

Expected: every write is sent, with a p99 under 2 ms. --control sends 100 per second.
A small machine or a debug build already misses that for lack of CPU time.
"""

import json

from harness.commands import run_command
from known_bugs.fault_cluster import IS_CONTROL, SETUP_TIMEOUT_S, FaultCluster, run_test

WRITES_PER_SECOND = 100 if IS_CONTROL else 80_000
DURATION_S = 15
P99_TARGET_MS = 2


def find_violation():
    with FaultCluster() as cluster:
        uri = cluster.create_volume("db", "64M", ["--io-timeout", f"{SETUP_TIMEOUT_S}s"])
        arguments = ["--rate", WRITES_PER_SECOND, "--duration", f"{DURATION_S}s", "--warmup", "0s"]
        command = [cluster.binary, "bench", uri, *arguments, "--yes", "--json"]
        report = json.loads(run_command(command, 2 * SETUP_TIMEOUT_S))
        p99_ms, unsent_count = report["write"]["p99_ms"], report["unsent_count"]
        if p99_ms >= P99_TARGET_MS or unsent_count:
            return f"the p99 is {p99_ms:.1f} ms, and {unsent_count} writes were not sent"
        return None


run_test(find_violation)

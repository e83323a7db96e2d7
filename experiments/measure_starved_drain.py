#!/usr/bin/env python3
"""Drains a node with many clones while the data path has one core beside a busy loop. See journal/bugs/drain-restarts-slow-moves.md."""

import argparse
import collections
import contextlib
import os
import runpy
import sys
import time
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[1] / "scripts"
sys.path.insert(0, str(SCRIPT_DIRECTORY))
TIME_CLONES = runpy.run_path(str(SCRIPT_DIRECTORY / "time-clones"))
COMMANDS = runpy.run_path(str(SCRIPT_DIRECTORY / "harness/commands.py"))
REPORT_INTERVAL_S = 20
REPORTED_EVENTS = ["replica_placed", "node_slow"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path)
    parser.add_argument("--core", type=int, default=0)
    parser.add_argument("--nice", type=int, default=-10, help="of the data path; the loop has -20")
    parser.add_argument("--clones", type=int, default=24)
    parser.add_argument("--size", type=TIME_CLONES["parse_size"], default="64M")
    parser.add_argument("--timeout", type=int, default=400, help="seconds")
    options = parser.parse_args(namespace=argparse.Namespace(shards=2, from_snapshot=False))
    TIME_CLONES["exit_on_stop_signals"]()
    settings = {"manager.policy.replacement_grace_ms": 2000}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            TIME_CLONES["TemporaryCluster"](
                options.executable, "/dev/shm", ["--nodes", 8], settings
            )
        )
        fleet = TIME_CLONES["CloneFleet"](cluster, options)
        fleet.create_image()
        fleet.create_clones(fleet.names)
        fleet.wait_until_settled()
        for name in cluster.list_node_names("replica") + cluster.list_node_names("controller"):
            for thread in Path(f"/proc/{cluster.get_pid(name)}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), {options.core})
                    os.setpriority(os.PRIO_PROCESS, int(thread.name), options.nice)
        busy_loop = [
            "nice",
            "-n",
            "-20",
            "taskset",
            "-c",
            options.core,
            "sh",
            "-c",
            "while :; do :; done",
        ]
        stack.enter_context(COMMANDS["BackgroundCommand"](busy_loop))

        def count_events() -> collections.Counter[str]:
            events = fleet.api.list_items("/v1/events")
            return collections.Counter(event["kind"] for event in events)

        earlier_counts, started_at = count_events(), time.monotonic()
        node = cluster.get_volume(fleet.names[0])["replicas"][0]["node"]
        cluster.run_command("node", "drain", node, "--no-wait")
        while time.monotonic() < started_at + options.timeout:
            time.sleep(REPORT_INTERVAL_S)
            replica_count = cluster.run_json_command("node", "show", node)["volume_count"]
            counts = count_events() - earlier_counts
            print(
                f"{time.monotonic() - started_at:.0f} s: {replica_count} replicas remain;", end=" "
            )
            print({kind: counts[kind] for kind in REPORTED_EVENTS}, flush=True)
            if not replica_count:
                break


if __name__ == "__main__":
    main()

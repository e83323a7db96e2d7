#!/usr/bin/env python3
"""Repeats the step `reads` of scripts/time-clones on several executables in turn, with the load of the controller's event loops.

Each executable gets a cluster. See journal/bugs/truncated-task-loads.md.
"""

import argparse
import contextlib
import runpy
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[1] / "scripts"
sys.path.insert(0, str(SCRIPT_DIRECTORY))
TIME_CLONES = runpy.run_path(str(SCRIPT_DIRECTORY / "time-clones"))
READ_FLAGS = [
    "--request-size",
    "64K",
    "--warmup",
    "2s",
    "--duration",
    "4s",
    "--cooldown",
    "2s",
]
SAMPLE_START_S = 4
SAMPLE_DURATION_S = 2


def read_loop_times(pid: int) -> dict[str, tuple[int, int]]:
    """Maps each event loop's name to its nanoseconds on a core and in a run queue."""
    times = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = (thread / "comm").read_text().strip()
            if name.startswith("event-loop-"):
                running_ns, queued_ns, _ = map(
                    int, (thread / "schedstat").read_text().split()
                )
                times[name] = (running_ns, queued_ns)
    return times


def describe_loops(pid: int) -> str:
    """Lists the percentages of time on a core and in a run queue, for each loop that is not idle."""
    time.sleep(SAMPLE_START_S)
    before = read_loop_times(pid)
    time.sleep(SAMPLE_DURATION_S)
    shares = [
        [
            round((end - start) / SAMPLE_DURATION_S / 1e7)
            for start, end in zip(before.get(name, (0, 0)), times, strict=True)
        ]
        for name, times in read_loop_times(pid).items()
    ]
    return " ".join(f"{running}+{queued}" for running, queued in shares if running > 2)


def measure_reads(fleet: Any, uris: list[str]) -> str:
    pid = fleet.cluster.get_pid(fleet.cluster.list_node_names("controller")[0])
    depth = TIME_CLONES["TOTAL_DEPTH"] // len(uris)
    flags = [
        *READ_FLAGS,
        "--size",
        str(fleet.options.size),
        "--queue-depth",
        str(depth),
    ]
    with ThreadPoolExecutor() as executor:
        loops = executor.submit(describe_loops, pid)
        return f"{sum(fleet.measure_reads(uris, flags)):.0f} MiB/s; loops {loops.result()}"


def create_clones(fleet: Any) -> list[str]:
    fleet.create_image()
    split_index = len(fleet.names) // 4
    for names in (fleet.names[:split_index], fleet.names[split_index:]):
        fleet.create_clones(names)
        fleet.wait_until_settled()
    return [fleet.cluster.run_command("volume", "attach", name) for name in fleet.names]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executables", nargs="+", type=Path)
    parser.add_argument("--size", type=TIME_CLONES["parse_size"], default="32M")
    parser.add_argument("--clones", type=int, default=200)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.set_defaults(from_snapshot=False)
    options = parser.parse_args()
    TIME_CLONES["exit_on_stop_signals"]()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        clusters = [
            stack.enter_context(
                TIME_CLONES["TemporaryCluster"](path, up_arguments=["--nodes", 12])
            )
            for path in options.executables
        ]
        fleets = [TIME_CLONES["CloneFleet"](cluster, options) for cluster in clusters]
        uri_lists = list(executor.map(create_clones, fleets))
        for _ in range(options.repeats):
            for fleet, uris in zip(fleets, uri_lists, strict=True):
                one_volume = uris[:1] * min(
                    len(uris), TIME_CLONES["MAX_READERS_PER_EXPORT"]
                )
                for label, targets in [("all", uris), ("one", one_volume)]:
                    print(
                        fleet.cluster.binary,
                        label,
                        measure_reads(fleet, targets),
                        flush=True,
                    )


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times a write and a flush at depth 1 with one copy on a disk, alternately with the disk's own synced write.

See journal/flush-path.md.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any


def run_command(command: str, directory: Path) -> str:
    environment = {
        **os.environ,
        "PIPEVOL_CONFIG": str(directory / "client.toml"),
        "PV_SWITCHES": str(directory / "switches"),
    }
    result = subprocess.run(
        command.split(), env=environment, check=True, text=True, capture_output=True
    )
    return result.stdout.strip()


def time_synced_write(directory: Path) -> float:
    """Returns the median in milliseconds."""
    job = "--name=synced --size=16M --overwrite=1 --rw=write --bs=4k --direct=1 --sync=dsync"
    command = f"fio {job} --directory={directory} --time_based --runtime=1 --output-format=json"
    write: dict[str, Any] = json.loads(run_command(command, directory))["jobs"][0][
        "write"
    ]
    return float(write["clat_ns"]["percentile"]["50.000000"]) / 1e6


def read_cpu_seconds(pids: list[int]) -> float:
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def run_trials(
    options: argparse.Namespace, directory: Path, disk_directory: Path
) -> None:
    def run_pipevol(arguments: str) -> str:
        return run_command(f"{options.binary} {arguments}", directory)

    run_pipevol(f"up --data-dir {directory} --detach --nodes 1 --encrypt-loopback")
    run_pipevol(f"down --data-dir {directory}")
    data_directory = directory / "nodes/replica-1/data"
    os.symlink(shutil.move(data_directory, disk_directory), data_directory)
    run_pipevol(f"up --data-dir {directory} --detach")
    run_pipevol(f"volume create main --size 64M --replicas 1 {options.create}")
    bench = f"bench {run_pipevol('volume attach main')} --yes --json --size 64M --data-seed 7"
    run_pipevol(f"{bench} --warmup 0s --duration 1s")
    pids = [node["pid"] for node in json.loads(run_pipevol("node list --json"))]
    load = f"--no-prefill --workload flush --queue-depth 1 --warmup 500ms --duration {options.duration}s"
    for switches in options.switches.split() or [""]:
        (directory / "switches").write_text(switches)
        disk_ms = time_synced_write(disk_directory)
        cpu_s, started_at = read_cpu_seconds(pids), time.monotonic()
        commit = json.loads(run_pipevol(f"{bench} {load}"))["write"]
        cores = (read_cpu_seconds(pids) - cpu_s) / (time.monotonic() - started_at)
        print(
            f"commit {switches} {commit['p50_ms']:.2f}/{commit['p99_ms']:.2f} ms,",
            f"{commit['p50_ms'] / disk_ms:.1f} times {disk_ms:.3f}, {cores:.1f} cores",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/pipevol")
    parser.add_argument("--disk-directory", required=True)
    parser.add_argument("--create", default="", help="flags of `volume create`")
    parser.add_argument("--switches", default="", help="sets such as `a=1,b=2`")
    parser.add_argument(
        "--duration", type=int, default=2, help="seconds for each trial"
    )
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        tempfile.TemporaryDirectory(dir=options.disk_directory) as disk_directory,
    ):
        try:
            run_trials(options, Path(directory), Path(disk_directory))
        finally:
            command = [options.binary, "down", "--data-dir", directory]
            subprocess.run(command, capture_output=True, check=False)


if __name__ == "__main__":
    main()

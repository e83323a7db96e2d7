#!/usr/bin/env python3
"""Prints a database's traffic other than the main job, on each executable in turn.

Each executable gets a cluster with TLS and three copies. Its disks are on tmpfs with 100 us of injected
latency. With --disk-directory, a volume has one copy, which is in that directory. `pipevol bench` checks
the data of every read. A cell has the rate, and p50/p99 in ms. See journal/database-traffic.md.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

# A store is idle 10 s after its last write.
IDLE_S = 12
SEQUENTIAL = "--distribution sequential --request-size 1M --queue-depth 8"
SCAN = f"--workload read {SEQUENTIAL}"
LOG_WRITER = "--workload flush --distribution sequential --request-size 8K --queue-depth 1"
MAIN_JOB = "--rate 80000 --flush-rate 500"
LIGHT_READER = "--workload read --rate 1000"
# The cases that are one load on an aged volume, as flags of `pipevol bench` and of fio.
SIMPLE_CASES = {
    "w8k": ("--request-size 8K", "--rw=randwrite --bs=8k --iodepth=64"),
    "w16k": ("--request-size 16K", "--rw=randwrite --bs=16k --iodepth=64"),
    "r8k": ("--workload read --request-size 8K", "--rw=randread --bs=8k --iodepth=64"),
    "r16k": ("--workload read --request-size 16K", "--rw=randread --bs=16k --iodepth=64"),
    "r1": ("--workload read --queue-depth 1", "--rw=randread --bs=4k --iodepth=1"),
    "r64": ("--workload read", "--rw=randread --bs=4k --iodepth=64"),
    "mix": ("--workload mixed", "--rw=randrw --rwmixread=70 --bs=4k --iodepth=64"),
    "scan": (SCAN, "--rw=read --bs=1m --iodepth=8"),
    "scan1": (SCAN.replace("depth 8", "depth 1"), "--rw=read --bs=1m --iodepth=1"),
    "seqw": (SEQUENTIAL, "--rw=write --bs=1m --iodepth=8"),
}
CASE_HELP = f"""{", ".join(SIMPLE_CASES)} (one load on an aged volume; a scan follows seqw); mixlog (a 70/30 mix beside a log
writer); rbulk and logbulk (reads or a log writer beside 1 MiB writes); rscan (reads beside a scan); burst (the first 200 ms after
12 s of idle time); pause (the same after 1 s); fresh (a scan and sequential writes, without aging); rescan (scans after 12 s of
idle time). The suffix /v selects vhost-user-blk, and /f fio, which has a volume of its own."""


class Volume:
    def __init__(self, cluster: "Cluster", name: str, frontend: str) -> None:
        self.cluster, self.size_mib = cluster, cluster.options.size_mib
        copy_flags = "--replicas 1" if cluster.options.disk_directory else ""
        cluster.run_command(f"volume create {name} --size {self.size_mib}M {copy_flags}")
        self.name = name
        self.uri = cluster.run_command(f"volume attach {name} --frontend {frontend}")
        flags = f"--size {self.size_mib}M --workload read --warmup 0s --duration 1ms"
        cluster.run_command(f"bench {self.uri} -y --data-seed 7 {flags}")
        self.is_aged = False

    def start_bench(self, flags: str, duration_s: float, warmup_s: float) -> subprocess.Popen[str]:
        size = "" if "--size" in flags else f"--size {self.size_mib}M"
        arguments = f"bench {self.uri} -y --json --data-seed 7 --no-prefill {size} {flags}"
        timing = f"--warmup {warmup_s * 1000:.0f}ms --duration {duration_s * 1000:.0f}ms"
        return start_process(f"{self.cluster.client} {arguments} {timing}")

    def run_bench(self, flags: str, duration_s: float, warmup_s: float = 0) -> dict[str, Any]:
        return read_report(self.start_bench(flags, duration_s, warmup_s))

    def age(self) -> None:
        """Overwrites twice the volume's size at random, unless no case has changed that layout."""
        write_count = 0
        while not self.is_aged and write_count < 2 * self.size_mib * 256:
            write_count += self.run_bench("--queue-depth 256", 0.5)["write"]["count"]
        self.is_aged = True


class Cluster:
    def __init__(self, executable: str, directory: Path, options: argparse.Namespace) -> None:
        self.executable, self.options = executable, options
        self.client = options.client or executable
        self.environment = {**os.environ, "PIPEVOL_CONFIG": str(directory / "client.toml")}
        self.volumes: dict[str, Volume] = {}
        up_command = f"up --data-dir {directory} --detach --fault-injection --encrypt-loopback"
        self.run_command(up_command + (" --nodes 1" if options.disk_directory else ""))
        nodes = json.loads(self.run_command("node list --json"))
        self.pids = [node["pid"] for node in nodes if node["role"] != "manager"]
        for node in nodes:
            if node["role"] == "replica" and not options.disk_directory:
                self.run_command(f"fault set {node['name']} --latency 100us")

    def run_command(self, arguments: str) -> str:
        command = [self.executable, *arguments.split()]
        result = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr}")
        return result.stdout.strip()

    def find_or_create_volume(self, suffix: str) -> Volume:
        if suffix not in self.volumes:
            frontend = "vhost-user-blk" if suffix == "v" else "nbd"
            self.volumes[suffix] = Volume(self, f"main{suffix}", frontend)
        return self.volumes[suffix]

    def read_cpu_seconds(self) -> float:
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)


@contextlib.contextmanager
def start_cluster(executable: str, options: argparse.Namespace) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="traffic", dir=options.disk_directory or "/dev/shm"))
    try:
        yield Cluster(executable, directory, options)
    finally:
        subprocess.run(
            [executable, "down", "--data-dir", directory], capture_output=True, check=False
        )
        shutil.rmtree(directory, ignore_errors=True)


def start_process(command: str) -> subprocess.Popen[str]:
    return subprocess.Popen(
        command.split(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


def read_report(process: subprocess.Popen[str]) -> dict[str, Any]:
    """Returns the report of `pipevol bench`, or that of fio in the same form."""
    output, errors = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"{process.args!r} failed: {errors[-500:]}")
    report: dict[str, Any] = json.loads(output[output.index("{") :])
    if "jobs" not in report:
        return report
    job = report["jobs"][0]
    report = {"iops": job["read"]["iops"] + job["write"]["iops"], "read": None, "write": None}
    for kind in ("read", "write"):
        if percentiles := job[kind]["clat_ns"].get("percentile"):
            report[kind] = {f"p{key}_ms": percentiles[f"{key}.000000"] / 1e6 for key in (50, 99)}
    return report


def format_report(report: dict[str, Any], is_bulk: bool = False) -> str:
    if is_bulk:
        return f"{report['iops']:.0f}MiB/s"
    latencies = report["read"] or report["write"]
    return f"{report['iops'] / 1000:.1f}k {latencies['p50_ms']:.2f}/{latencies['p99_ms']:.2f}"


def measure_cores(cluster: Cluster, run_load: Callable[[], str]) -> str:
    cpu_s, started_at = cluster.read_cpu_seconds(), time.monotonic()
    result = run_load()
    return f"{result} c{(cluster.read_cpu_seconds() - cpu_s) / (time.monotonic() - started_at):.1f}"


def run_simple_case(volume: Volume, name: str, uses_fio: bool) -> str:
    (bench_flags, fio_flags), duration_s = SIMPLE_CASES[name], volume.cluster.options.duration
    is_bulk = name in ("scan", "scan1", "seqw")
    if not uses_fio:
        return format_report(
            volume.run_bench(bench_flags, duration_s, 0 if is_bulk else 0.3), is_bulk
        )
    command = f"fio --name=job --ioengine=nbd --uri={volume.uri} --size={volume.size_mib}M"
    timing = f"--time_based --runtime={duration_s * 1000:.0f}ms --output-format=json"
    return format_report(read_report(start_process(f"{command} {fio_flags} {timing}")), is_bulk)


def run_pair(volume: Volume, foreground_flags: str, background_flags: str) -> str:
    """The foreground load has the first 64 MiB, and the background load the rest."""
    duration_s = volume.cluster.options.duration
    flags = f"{background_flags} --offset 64M --size {volume.size_mib - 64}M"
    background = volume.start_bench(flags, duration_s, 0.3)
    foreground = volume.run_bench(f"{foreground_flags} --size 64M", duration_s, 0.3)
    background_result = format_report(read_report(background), SEQUENTIAL in background_flags)
    return f"{format_report(foreground)} + {background_result}"


def run_case(cluster: Cluster, case: str) -> str:
    name, _, suffix = case.partition("/")
    volume = cluster.find_or_create_volume(suffix)
    if name == "fresh":
        return " ".join(run_simple_case(volume, load, suffix == "f") for load in ("scan", "seqw"))
    volume.age()
    volume.is_aged = name not in ("seqw", "rbulk", "logbulk", "rescan")
    if name == "pause":
        volume.run_bench(MAIN_JOB, 2)
        time.sleep(1)
    if name in ("burst", "pause"):
        return format_report(volume.run_bench(MAIN_JOB, 0.2))
    if name == "rescan":
        return " ".join(run_simple_case(volume, "scan", suffix == "f") for _ in range(4))
    if name == "seqw":
        return " ".join(run_simple_case(volume, load, suffix == "f") for load in ("seqw", "scan"))
    pairs = {
        "mixlog": (LOG_WRITER, "--workload mixed --request-size 8K"),
        "rbulk": (LIGHT_READER, SEQUENTIAL),
        "rscan": (LIGHT_READER, SCAN),
        "logbulk": (LOG_WRITER, SEQUENTIAL),
    }
    if name in pairs:
        return measure_cores(cluster, lambda: run_pair(volume, *pairs[name]))
    return measure_cores(cluster, lambda: run_simple_case(volume, name, suffix == "f"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--cases", required=True, help=CASE_HELP)
    parser.add_argument("--client", help="the executable that generates the load")
    parser.add_argument("--disk-directory")
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--duration", type=float, default=2, help="seconds for each trial")
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(start_cluster(e, options)) for e in options.executables]
        for case in options.cases.split() * options.rounds:
            name, _, suffix = case.partition("/")
            if name in ("burst", "rescan"):
                for cluster in clusters:
                    cluster.find_or_create_volume(suffix).age()
                time.sleep(IDLE_S)
            print(case, " | ".join(run_case(cluster, case) for cluster in clusters), flush=True)


if __name__ == "__main__":
    main()

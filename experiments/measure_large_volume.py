#!/usr/bin/env python3
"""Runs the main job on a large aged volume with TLS, and prints a time series of its write p99.

The cluster stays in --data-directory, so later runs reuse the aged volume, also with another binary
or cache size. Delete that directory, and --disk-directory, afterwards. See journal/large-volumes.md.

Three copies on tmpfs, with 85 GiB of memory:
    measure_large_volume.py --size 20G --rate 256000 --index-cache-mib 2.5 --warmup 30 --duration 600
Two copies, one on ext4, with 70 GiB of memory and as much disk space:
    measure_large_volume.py --size 50GB --replicas 2 --index-cache-mib 6 --aging 0.5 \\
        --disk-directory /var/tmp/large-volume
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "scripts"))
from harness.cluster import format_toml_pairs  # type: ignore[import-not-found]

PERIOD_COUNT = 20


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.data_directory
        self.environment = {**os.environ, "PIPEVOL_CONFIG": str(self.directory / "client.toml")}

    def run_command(self, arguments: str) -> str:
        command = [self.options.binary, *arguments.split()]
        result = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr[-500:]}")
        return result.stdout.strip()

    def start(self) -> None:
        flags = f"--nodes {self.options.replicas} --fault-injection --encrypt-loopback"
        self.run_command(f"up --data-dir {self.directory} --detach {flags}")

    def stop(self) -> None:
        self.run_command(f"down --data-dir {self.directory}")

    def show_volume(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("volume show main --json")))

    def get_bench_arguments(self) -> str:
        uri = self.run_command("volume attach main")
        return f"bench {uri} --yes --json --size {self.options.size} --data-seed 7"

    def create_aged_volume(self) -> None:
        self.start()
        if disk_directory := self.options.disk_directory:
            self.stop()
            disk_directory.mkdir(parents=True)
            data_directory = self.directory / "nodes/replica-1/data"
            data_directory.symlink_to(shutil.move(data_directory, disk_directory))
            self.start()
        flags = f"--size {self.options.size} --replicas {self.options.replicas}"
        self.run_command(f"volume create main {flags} {self.options.create}")
        block_count = self.show_volume()["size_bytes"] // 4096
        bench, started_at = self.get_bench_arguments(), time.time()
        self.run_command(f"{bench} --warmup 0s --duration 1ms")
        filled_at, write_count = time.time(), 0
        while write_count < self.options.aging * block_count:
            load = "--warmup 0s --duration 3s --queue-depth 1024 --connections 2"
            report = json.loads(self.run_command(f"{bench} --no-prefill {load}"))
            write_count += report["write"]["count"]
        aging_rate = write_count / (time.time() - filled_at)
        print(f"filled in {filled_at - started_at:.0f} s, aged at {aging_rate / 1000:.0f}k/s")
        self.wait_until_healthy()
        self.stop()

    def set_index_cache_size(self) -> None:
        path = self.directory / "cluster.toml"
        definition = tomllib.loads(path.read_text())
        settings = definition["options"].setdefault("overrides", {}).setdefault("replica", {})
        settings["index_cache_bytes"] = int(self.options.index_cache_mib * 2**20)
        path.write_text("\n".join(format_toml_pairs(definition)) + "\n")

    def wait_until_healthy(self) -> None:
        deadline = time.time() + 300
        while self.show_volume()["state"] != "healthy":
            if time.time() > deadline:
                raise TimeoutError("volume main is not healthy after 300 s")
            time.sleep(0.2)


def sample_counters(pids: dict[str, int], disk_directory: Path | None) -> dict[str, float]:
    """Returns cumulative counters. Those of files and memory are replica-1's."""
    process = Path(f"/proc/{pids['replica-1']}")
    io = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
    counters = {
        "time": time.time(),
        "cores": sum(time.clock_gettime(~pid << 3 | 2) for pid in pids.values()),
        "stolen": int(Path("/proc/stat").read_text().split()[8]) / 100,
        "faults/s": int((process / "stat").read_text().rpartition(")")[2].split()[7]),
        "read MiB/s": int(io["rchar"]) / 2**20,
        "write MiB/s": int(io["wchar"]) / 2**20,
        "write calls/s": int(io["syscw"]),
    }
    if disk_directory:
        device = disk_directory.stat().st_dev
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = list(map(int, path.read_text().split()))
        counters["read MiB/s"], counters["write MiB/s"] = fields[2] / 2048, fields[6] / 2048
        counters["write calls/s"], counters["device flushes/s"] = fields[4], fields[15]
    return counters


def compute_p99_ms(histograms: list[list[list[int]]]) -> float:
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update({latency_us: count for latency_us, count in histogram})
    remaining_count = counts.total() / 100
    for latency_us in sorted(counts, reverse=True):
        remaining_count -= counts[latency_us]
        if remaining_count < 0:
            return latency_us / 1000
    return 0


def format_number(value: float) -> str:
    return f"{value:.1f}" if value < 30 else f"{value:.0f}"


def print_report(report: dict[str, Any], samples: list[dict[str, float]]) -> None:
    keys = ("p50_ms", "p99_ms", "p999_ms", "max_ms")
    latencies = (
        f"{kind} " + "/".join(f"{report[kind][key]:.2f}" for key in keys)
        for kind in ("write", "flush")
    )
    print(f"{report['iops']:.0f}/s; p50/p99/p99.9/max ms:", *latencies)
    first, last = samples[0], samples[-1]
    rates = {key: (last[key] - first[key]) / (last["time"] - first["time"]) for key in first}
    print(*(f"{key} {format_number(rates[key])}" for key in rates if key != "time"), sep="; ")
    seconds = report["latency_histograms"]
    step = max(len(seconds) // PERIOD_COUNT, 1)
    periods = (seconds[index : index + step] for index in range(0, len(seconds), step))
    print(f"p99 for each {step} s:", *(format_number(compute_p99_ms(p)) for p in periods))
    by_second = sorted(compute_p99_ms([histogram]) for histogram in seconds)
    quartiles = (by_second[(len(by_second) - 1) * index // 4] for index in range(5))
    print("quartiles of each second's p99:", *map(format_number, quartiles))
    slow_count = sum(p99_ms >= 2 for p99_ms in by_second)
    print(f"seconds with a p99 of 2 ms or more: {slow_count} of {len(by_second)}")


def run_trial(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.wait_until_healthy()
    initial_eviction_count = cluster.show_volume()["eviction_count"]
    nodes = json.loads(cluster.run_command("node list --json"))
    pids = {node["name"]: node["pid"] for node in nodes if node["role"] != "manager"}
    for name in (name for name in pids if name.startswith("replica")):
        is_on_tmpfs = name != "replica-1" or not options.disk_directory
        faults = "--latency 100us " * is_on_tmpfs + "--flush-stall 50ms" * (name == "replica-1")
        cluster.run_command(f"fault set {name} {faults}")
    bench = f"{cluster.get_bench_arguments()} --no-prefill"
    load = f"--rate {options.rate} --flush-rate 500 --queue-depth 1024 {options.load}"
    timing = f"--warmup {options.warmup}s --duration {options.duration}s --histogram-interval 1s"
    command = [options.binary, *f"{bench} {load} {timing}".split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        time.sleep(options.warmup)
        samples = [sample_counters(pids, options.disk_directory)]
        if options.command:
            replica_pids = ",".join(str(pids[name]) for name in pids if name.startswith("replica"))
            shell_command = options.command.replace("{pids}", replica_pids)
            subprocess.run(shell_command, shell=True, env=cluster.environment, check=False)
        time.sleep(max(0, samples[0]["time"] + options.duration - 0.3 - time.time()))
        samples.append(sample_counters(pids, options.disk_directory))
        output = process.communicate()[0]
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with {process.returncode}")
    print_report(json.loads(output), samples)
    cluster.run_command(f"{bench} --workload read --warmup 0s --duration 500ms")
    volume = cluster.show_volume()
    files = (cluster.directory / "nodes/replica-1/data/volumes").rglob("*")
    space_ratio = sum(path.stat().st_blocks * 512 for path in files) / volume["size_bytes"]
    eviction_count = volume["eviction_count"] - initial_eviction_count
    print(f"evictions {eviction_count}, and {initial_eviction_count} before", end="; ")
    print(f"replica-1's space {space_ratio:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/pipevol")
    parser.add_argument("--data-directory", type=Path, default=Path("/dev/shm/large-volume"))
    parser.add_argument("--disk-directory", type=Path, help="a new directory for replica-1's data")
    parser.add_argument("--size", default="20G")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--create", default="", help="further flags of `volume create`")
    parser.add_argument("--aging", type=float, default=1.5, help="random overwrites of the volume")
    parser.add_argument("--index-cache-mib", type=float, default=1024)
    parser.add_argument("--rate", type=int, default=80000)
    parser.add_argument("--load", default="", help="further flags of `bench`")
    parser.add_argument("--warmup", type=int, default=5, help="seconds")
    parser.add_argument("--duration", type=int, default=60, help="seconds")
    parser.add_argument("--command", help="runs during the trial, with the replicas' {pids}")
    options = parser.parse_args()
    cluster = Cluster(options)
    try:
        if not cluster.directory.exists():
            cluster.create_aged_volume()
        cluster.set_index_cache_size()
        cluster.start()
        run_trial(cluster, options)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()

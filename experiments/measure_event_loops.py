#!/usr/bin/env python3
"""Prints the latency, the cores and the context switches of a cluster on tmpfs, for several loads.

Each executable gets a cluster with TLS and 100 us of injected latency. Every case runs on each
executable in turn, and on each set of switches. See journal/wake-ups.md.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

LIGHT_VOLUME_COUNT = 15
LIGHT_VOLUME_MIB = 128
WARMUP_S = 1
MAX_IDLE_S = 10
# A longer time to fill and age the volumes of a trial is printed.
SLOW_SETUP_S = 5
LIGHT_LOAD = "--rate 2000 --flush-rate 100"
CASE_HELP = """80k (a rate with 500 flushes/s), 15x2000 (volumes and their rate), qd64 (a closed loop),
read64, mixed64, commit, fio64, burst (after idle time), tenants (14 light volumes beside a closed loop),
tenants160k (beside a rate)
or idle. The suffixes /1 and /2 select a shard count, /v vhost-user-blk, /z zipf addresses, /m four
connections, /e encryption, /l requests of 256 KiB and /16K those of that size.
A case that ends in `:a=1,b=2` runs only on the last
executable, with those switches."""


class Cluster:
    def __init__(self, executable: str, client: str, directory: Path, size_mib: int) -> None:
        self.executable, self.client, self.size_mib = executable, client, size_mib
        self.switch_file = directory / "switches"
        self.environment = {
            **os.environ,
            "PIPEVOL_CONFIG": str(directory / "client.toml"),
            "PV_SWITCHES": str(self.switch_file),
        }
        self.uris: dict[str, str] = {}
        self.used_at: dict[str, float] = {}
        self.run_command(f"up --data-dir {directory} --detach --fault-injection --encrypt-loopback")
        self.run_command("fault set replica-1 --latency 100us --flush-stall 50ms")
        self.run_command("fault set replica-2 --latency 100us")
        self.run_command("fault set replica-3 --latency 100us")
        nodes = json.loads(self.run_command("node list --json"))
        self.pids = {node["name"]: node["pid"] for node in nodes if node["role"] != "manager"}

    def run_command(self, arguments: str) -> str:
        command = [self.executable, *arguments.split()]
        result = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr}")
        return result.stdout.strip()

    def find_or_create_volume(self, name: str, size_mib: int, suffixes: list[str]) -> str:
        """Returns the arguments of `pipevol bench` for a volume that was filled."""
        suffixes = [suffix for suffix in suffixes if suffix not in "zml" and suffix[-1] != "K"]
        name = "-".join([name, *suffixes])
        if name not in self.uris:
            shards = "".join(f"--shards {suffix}" for suffix in suffixes if suffix.isdigit())
            frontend = "--frontend vhost-user-blk" if "v" in suffixes else ""
            encryption = "--encrypt" if "e" in suffixes else ""
            self.run_command(f"volume create {name} --size {size_mib}M {shards} {encryption}")
            self.uris[name] = self.run_command(f"volume attach {name} {frontend}")
            flags = f"--size {size_mib}M --warmup 0s --duration 1ms"
            self.run_command(f"bench {self.uris[name]} -y --data-seed 7 {flags}")
        return f"bench {self.uris[name]} -y --json --data-seed 7 --no-prefill --size {size_mib}M"

    def age_volume(self, volume: str) -> None:
        """Grows the stores to their working size, which they release after 8 s without writes."""
        size_mib = int(volume.split()[-1].removesuffix("M"))
        write_count = 0
        is_idle = time.time() > self.used_at.get(volume, 0) + MAX_IDLE_S
        while is_idle and write_count < 1.5 * size_mib * 256:
            bench = f"{volume} --warmup 0s --duration 500ms --queue-depth 256"
            write_count += json.loads(self.run_command(bench))["write"]["count"]
        self.used_at[volume] = time.time()

    def list_commands(self, case: str, duration_s: int) -> list[str]:
        name, *suffixes = case.split("/")
        timing = f"--warmup {WARMUP_S}s --duration {duration_s}s"
        timing += " --distribution zipf" if "z" in suffixes else ""

        def list_light_commands(count: int, load: str) -> list[str]:
            names = (f"light{index}" for index in range(count))
            volumes = [self.find_or_create_volume(n, LIGHT_VOLUME_MIB, suffixes) for n in names]
            with ThreadPoolExecutor(count) as executor:
                list(executor.map(self.age_volume, volumes))
            return [f"{self.client} {volume} {timing} {load}" for volume in volumes]

        if name == "idle":
            return []
        if name[0].isdigit() and "x" in name:
            count, rate = name.split("x")
            return list_light_commands(int(count), f"--rate {rate} --flush-rate 100")
        volume = self.find_or_create_volume("main", self.size_mib, suffixes)
        self.age_volume(volume)
        bench = f"{self.client} {volume} {timing}" + " --connections 4" * ("m" in suffixes)
        bench += " --request-size 256K" * ("l" in suffixes)
        bench += "".join(f" --request-size {suffix}" for suffix in suffixes if suffix[-1] == "K")
        if name.startswith("fio"):
            return [
                (
                    f"fio --name=w --ioengine=nbd --uri={volume.split()[1]} --rw=randwrite --bs=4k"
                    f" --iodepth={name[3:]} --size={self.size_mib}M --time_based --output-format=json"
                    f" --ramp_time={WARMUP_S} --runtime={duration_s}"
                )
            ]
        if name.startswith("tenants"):
            light_commands = list_light_commands(LIGHT_VOLUME_COUNT - 1, "--rate 1000")
            rate = f" --rate {name[7:-1]}000" * name.endswith("k")
            return [f"{bench} --queue-depth 1024 --connections 4{rate}", *light_commands]
        if name == "burst":
            time.sleep(3)
            return [f"{self.client} {volume} --warmup 0s --duration 100ms --rate 80000"]
        if name == "commit":
            return [f"{bench} --workload flush --queue-depth 1"]
        if name.endswith("k"):
            return [f"{bench} --rate {name[:-1]}000 --flush-rate 500 --queue-depth 1024"]
        workload = name.rstrip("0123456789")
        depth = name.removeprefix(workload)
        return [f"{bench} --workload {workload.replace('qd', 'write')} --queue-depth {depth}"]

    def count_evictions(self) -> int:
        volumes = json.loads(self.run_command("volume list --json"))
        return sum(volume["eviction_count"] for volume in volumes)

    def sample_threads(self) -> dict[tuple[str, str], list[int]]:
        """Maps a node and a thread to its time on a core, its time in a run queue and its slices."""
        samples = {}
        for node, pid in self.pids.items():
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name = f"{(task / 'comm').read_text().strip()}/{task.name}"
                    samples[node, name] = list(map(int, (task / "schedstat").read_text().split()))
        return samples


@contextlib.contextmanager
def start_cluster(executable: str, options: argparse.Namespace) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="event-loops", dir="/dev/shm"))
    try:
        yield Cluster(executable, options.client or executable, directory, options.size_mib)
    finally:
        subprocess.run(
            [executable, "down", "--data-dir", directory], capture_output=True, check=False
        )
        shutil.rmtree(directory, ignore_errors=True)


def read_stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def parse_report(output: bytes) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(output[output.index(b"{") :])
    if "jobs" not in report:
        return report
    write = report["jobs"][0]["write"]
    p50_ns, p99_ns = (write["clat_ns"]["percentile"][f"{key}.000000"] for key in (50, 99))
    latencies = {"p50_ms": p50_ns / 1e6, "p99_ms": p99_ns / 1e6}
    latencies["p999_ms"] = write["clat_ns"]["percentile"]["99.900000"] / 1e6
    return {"iops": write["iops"], "write": latencies, "read": None, "flush": None}


def format_reports(case: str, reports: list[dict[str, Any]]) -> str:
    """The rate is that of the first client, and each latency the highest of the timed clients."""
    fields = [f"{reports[0]['iops'] / 1000:.1f}k"] if reports else []
    timed_reports = reports[1:] if case.startswith("tenants") else reports
    for kind, keys in (("write", (50, 99, 999)), ("read", (50, 99)), ("flush", (50,))):
        if series := [report[kind] for report in timed_reports if report[kind]]:
            maxima = (max(entry[f"p{key}_ms"] for entry in series) for key in keys)
            fields.append(kind[0] + "/".join(f"{value:.2f}" for value in maxima))
    return " ".join(fields)


def run_trial(cluster: Cluster, case: str, options: argparse.Namespace) -> str:
    setup_started_at = time.time()
    commands = cluster.list_commands(case, options.duration)
    setup_s = time.time() - setup_started_at
    previous_evictions = cluster.count_evictions()
    processes = [
        subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        for command in commands
    ]
    time.sleep(WARMUP_S + 0.2)
    initial, stolen_s, started_at = cluster.sample_threads(), read_stolen_seconds(), time.time()
    if options.command:
        pids = ",".join(map(str, cluster.pids.values()))
        subprocess.run(
            options.command.replace("{pids}", pids),
            shell=True,
            env=cluster.environment,
            check=False,
        )
    time.sleep(max(0, options.duration - 0.4 - (time.time() - started_at)))
    final, elapsed_s = cluster.sample_threads(), time.time() - started_at
    stolen_cores = (read_stolen_seconds() - stolen_s) / elapsed_s
    reports = [parse_report(process.communicate()[0]) for process in processes]
    rates = {
        key: [(new - old) / elapsed_s for new, old in zip(values, initial.get(key, [0, 0, 0]))]
        for key, values in final.items()
    }
    cores = sum(values[0] for values in rates.values()) / 1e9
    controller_cores = sum(rates[key][0] for key in rates if key[0].startswith("controller")) / 1e9
    switch_rate = sum(values[2] for values in rates.values())
    result = f"{format_reports(case, reports)} c{cores:.2f}({controller_cores:.2f})"
    result += f" q{sum(values[1] for values in rates.values()) / 1e9:.2f}"
    result += f" {switch_rate / 1000:.0f}kcs" + f" stolen{stolen_cores:.2f}" * (stolen_cores > 0)
    result += f" setup{setup_s:.0f}s" * (setup_s >= SLOW_SETUP_S)
    if eviction_count := cluster.count_evictions() - previous_evictions:
        result += f" evicted{eviction_count}"
    if exit_codes := [process.returncode for process in processes if process.returncode]:
        result += f" failed{exit_codes}"
    for node in ("controller-1", "replica-1") if options.threads else ():
        loads = (values[0] / 1e7 for key, values in rates.items() if key[0] == node)
        result += f" {node[0]}:" + ",".join(f"{load:.0f}" for load in loads if load >= 3)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--cases", required=True, help=CASE_HELP)
    parser.add_argument("--switches", default="", help="sets such as `a=1,b=2` for the last one")
    parser.add_argument("--client", help="the executable that generates the load")
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--duration", type=int, default=3, help="seconds for each trial")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--threads", action="store_true", help="print each busy thread's load")
    parser.add_argument("--command", help="runs during each trial, with {pids} replaced")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(start_cluster(e, options)) for e in options.executables]
        variants = [(f"#{index}", cluster, "") for index, cluster in enumerate(clusters[:-1])]
        variants += [(name, clusters[-1], name) for name in options.switches.split() or ["new"]]
        for entry in options.cases.split() * options.rounds:
            case, separator, own = entry.partition(":")
            for name, cluster, switches in [(own, clusters[-1], own)] if separator else variants:
                cluster.switch_file.write_text(switches)
                print(case, name, run_trial(cluster, case, options), flush=True)


if __name__ == "__main__":
    main()

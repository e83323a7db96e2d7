#!/usr/bin/env python3
"""Compares variants of the write path on aged three-copy volumes in tmpfs, with TLS and checked data.

A variant is `NAME:SHARD_COUNT[:VARIABLE=VALUE,...]`. The variable `BINARY` replaces the daemons' executable.
A load is a rate in thousands of requests/s, or `max`. Its optional suffixes are, in this order: `cN` for N connections,
`dN` for a depth other than 1,024, `z` for zipf addresses and `r` for reads. Each load has 500 flushes/s, 100 us of
disk latency and a flush stall of 50 ms each second. `--costs` needs a patch that journal/channels.md names.
"""
import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

TaskCosts = dict[tuple[str, int, str], list[float]]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("variants", nargs="+")
parser.add_argument("--binary", default="target/release/pipevol")
parser.add_argument("--loads", default="max,256,80,2", help="the variable LOADS overrides it, with + as separator")
parser.add_argument("--size-gib", type=int, default=2)
parser.add_argument("--duration", type=int, default=3, help="seconds for each load")
parser.add_argument("--costs", default="", help="the loads for which to print each task's microseconds per write")
parser.add_argument("--command", help="a shell command to run during each load; {pids} is replaced")
options = parser.parse_args()
directory = Path(tempfile.mkdtemp(prefix="variants", dir="/dev/shm"))
environment = {**os.environ, "PIPEVOL_CONFIG": str(directory / "client.toml")}
costs_directory = Path(tempfile.mkdtemp(prefix="costs", dir="/dev/shm"))


def run_command(arguments: str, variables: dict[str, str] | None = None) -> str:
    binary = (variables or {}).get("BINARY", options.binary)
    result = subprocess.run([binary, *arguments.split()], env={**environment, **(variables or {})},
                            text=True, capture_output=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments}: {result.stderr[-400:]}")
    return result.stdout.strip()


def read_cpu_seconds(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)


def read_task_costs(pids: dict[str, int]) -> TaskCosts:
    """Maps a node, a task's index and its type to a time and the task's three counters at that time."""
    costs = {}
    for node, pid in pids.items():
        path = costs_directory / str(pid)
        written_at, *lines = path.read_text().splitlines() if path.exists() else ["0"]
        for index, line in enumerate(lines):
            costs[node, index, line.split()[0]] = [float(written_at), *map(float, line.split()[1:])]
    return costs


def format_task_costs(before: TaskCosts, after: TaskCosts, rate: float, has_pauses: bool) -> str:
    """Averages the busy tasks of each role and type: microseconds per write, long turns/s and percent saturated."""
    groups = defaultdict(list)
    for key in before.keys() & after.keys():
        seconds, nanoseconds, long_count, saturated_count = (new - old for new, old in zip(after[key], before[key]))
        costs = (nanoseconds / seconds / rate / 1e3, long_count / seconds, saturated_count / seconds / 5)
        if costs[0] > 0.15:
            groups[key[0][0] + key[2][0]].append(costs)
    template = "{}{:.1f}/{:.0f}/{:.0f}" if has_pauses else "{}{:.1f}"
    means = {name: [sum(column) / len(rows) for column in zip(*rows)] for name, rows in sorted(groups.items())}
    return " [" + " ".join(template.format(name, *costs) for name, costs in means.items()) + "]"


def measure_load(bench: str, load: str, pids: dict[str, int]) -> str:
    match = re.fullmatch(r"(max|\d+)(?:c(\d+))?(?:d(\d+))?(z?)(r?)", load)
    if not match:
        raise ValueError(f"invalid load {load!r}")
    rate, connection_count, depth, is_zipf, is_read = match.groups()
    flags = f"--no-prefill --warmup 1s --duration {options.duration}s --flush-rate 500"
    flags += f" --connections {connection_count or 1} --queue-depth {depth or 1024}"
    flags += "" if rate == "max" else f" --rate {rate}000"
    flags += " --distribution zipf" if is_zipf else ""
    kind = "read" if is_read else "write"
    process = subprocess.Popen([options.binary, *f"{bench} {flags} --workload {kind}".split()],
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment)
    time.sleep(1.15)
    start, cpu_seconds, costs = time.monotonic(), sum(map(read_cpu_seconds, pids.values())), read_task_costs(pids)
    if options.command:
        subprocess.run(options.command.replace("{pids}", ",".join(map(str, pids.values()))), shell=True, check=False)
    time.sleep(max(0, options.duration - 0.2 - (time.monotonic() - start)))
    cores = (sum(map(read_cpu_seconds, pids.values())) - cpu_seconds) / (time.monotonic() - start)
    final_costs = read_task_costs(pids)
    output, errors = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(errors.decode()[-400:])
    report = json.loads(output)
    result = f"{report['iops'] / 1e3:.0f}k {report[kind]['p99_ms']:.3g}ms {cores:.1f}c"
    if load not in options.costs.split(","):
        return result
    if rate != "max":
        result += f" p50 {report[kind]['p50_ms']:.2f} send {report['send_delay']['p99_ms']:.2f}"
    return result + format_task_costs(costs, final_costs, report["iops"], rate != "max")


def start_cluster(variables: dict[str, str]) -> None:
    run_command(f"up --data-dir {directory} --detach --fault-injection --encrypt-loopback",
                {**variables, "PV_COSTS": str(costs_directory)})


def measure_variant(variant: str) -> str:
    name, shard_count, assignments = [*variant.split(":"), ""][:3]
    variables = dict(assignment.split("=", 1) for assignment in assignments.split(",") if assignment)
    start_cluster(variables)
    run_command(f"volume create main --size {options.size_gib}G --shards {shard_count}")
    bench = f"bench {run_command('volume attach main')} --yes --json --size {options.size_gib}G --data-seed 7"
    written_blocks, prefill = 0, ""
    while written_blocks < options.size_gib * 2**18:
        aging = json.loads(run_command(f"{bench} {prefill} --warmup 0s --duration 1s --queue-depth 1024"))
        written_blocks, prefill = written_blocks + aging["write"]["count"], "--no-prefill"
    for node, flags in (("replica-1", "--flush-stall 50ms"), ("replica-2", ""), ("replica-3", "")):
        run_command(f"fault set {node} --latency 100us {flags}")
    nodes = json.loads(run_command("node list --json"))
    pids = {node["name"]: node["pid"] for node in nodes if node["role"] != "manager"}
    loads = variables.get("LOADS", options.loads).replace("+", ",").split(",")
    results = [measure_load(bench, load, pids) for load in loads]
    eviction_count = json.loads(run_command("volume show main --json"))["eviction_count"]
    return f"{name}: " + "|".join(results) + (f" {eviction_count} evictions" if eviction_count else "")


try:
    for variant in options.variants:
        try:
            print(measure_variant(variant), flush=True)
        finally:
            run_command(f"down --data-dir {directory}")
            shutil.rmtree(directory)
finally:
    shutil.rmtree(costs_directory)

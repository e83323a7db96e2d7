#!/usr/bin/env python3
"""Runs the main job on an aged volume with TLS, and prints its latencies beside the device's work.

Each case is a set of `fault set` arguments, separated by `;`, and runs on the same volume. Every replica keeps its
data on tmpfs, except replica-1 with --disk-directory. Reads check the data after each case.
"""
import argparse
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from measure_large_volume import compute_p99_ms, format_number

SAMPLE_INTERVAL_S = 1
PROBE_MIB_S = 313
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--binary", default="target/release/pipevol")
parser.add_argument("--disk-directory")
parser.add_argument("--size-gib", type=int, default=8)
parser.add_argument("--create", default="", help="flags of `volume create`")
parser.add_argument("--load", default="--rate 80000 --flush-rate 500 --queue-depth 256")
parser.add_argument("--duration", type=int, default=60, help="seconds for each case")
parser.add_argument("--warmup", type=int, default=2, help="seconds before the faults and the measurement")
parser.add_argument("--case", action="append")
parser.add_argument("--fault-duration", type=int, help="seconds after which a case's faults end")
parser.add_argument("--timeline", action="store_true", help="print each second's write p99 and the device's work")
parser.add_argument("--stages", action="store_true", help="print the p99 and maximum of slow stages every 10 s")
parser.add_argument("--probe", action="store_true", help="run fio on the disk after each case, for as long")
parser.add_argument("--command", help="a shell command to run after each case, in the cluster's directory")
options = parser.parse_args()
directory = Path(tempfile.mkdtemp(prefix="slow-disk", dir="/dev/shm"))
environment = {**os.environ, "PIPEVOL_CONFIG": str(directory / "client.toml")}


def run_command(arguments: str) -> str:
    return subprocess.run([options.binary, *arguments.split()], env=environment, check=True, text=True,
                          capture_output=True).stdout.strip()


def sample_device() -> list[int]:
    """Returns the device's writes, written sectors, milliseconds of queue, flushes, discarded sectors and read sectors,
    the file system's used MiB, and the ticks that the host has withheld."""
    device = os.stat(options.disk_directory or "/").st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    used_mib = shutil.disk_usage(options.disk_directory or "/").used >> 20
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    return [*(int(fields[index]) for index in (4, 6, 10, 15, 13, 2)), used_mib, stolen_ticks]


def format_device(samples: list[tuple[float, list[int]]]) -> str:
    (start, before), (end, after) = samples[0], samples[-1]
    writes, sectors, queue_ms, flushes, discarded, read, allocated, stolen = (
        (new - old) / (end - start) for new, old in zip(after, before, strict=True))
    extras = {"d": discarded / 2048, "r": read / 2048, "a": allocated, "s": stolen}
    return (f"{writes / 1000:.0f}k/{sectors / 2048:.0f}/{flushes:.0f}/{queue_ms / 1000:.0f}"
            + "".join(f"{key}{value:.0f}" for key, value in extras.items() if abs(value) >= 5))


def read_resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) // 256


def show_volume() -> dict[str, Any]:
    return dict(json.loads(run_command("volume show main --json")))


def run_probe(probe_directory: Path) -> None:
    """Writes the main job's bytes in runs of 20 KiB beside 500 synced writes/s, and prints the largest backlog."""
    data = f"--filename=probe --size={2 * options.size_gib}G --direct=1 --ioengine=io_uring"
    timed = f"--time_based --runtime={options.duration} --log_avg_msec=1000"
    sync = "--name=sync --size=64M --direct=1 --overwrite=1 --rw=write --bs=8k --fdatasync=1 --rate_iops=500"
    runs = f"--name=runs {data} --rw=write:4k --bs=20k --iodepth=64 --rate={PROBE_MIB_S}m --write_bw_log=runs"
    fill = [] if (probe_directory / "probe").exists() else [f"--name=fill {data} --rw=write --bs=1M --iodepth=16"]
    for job in [*fill, f"{timed} {sync} {runs}"]:
        subprocess.run(["fio", *job.split()], cwd=probe_directory, check=True, capture_output=True)
    lines = (probe_directory / "runs_bw.2.log").read_text().splitlines()
    deficits_s = (1 - int(line.split(",")[1]) / 1024 / PROBE_MIB_S for line in lines)
    backlogs_s = itertools.accumulate(deficits_s, lambda backlog_s, deficit_s: max(backlog_s + deficit_s, 0), initial=0.0)
    print(f"  the probe's largest backlog: {max(backlogs_s):.2f} s", flush=True)


def run_case(bench: str, case: str, pids: dict[str, int]) -> None:
    # A flush ends the backlog of the earlier load, and may evict the member that has it.
    run_command(f"{bench} --no-prefill --workload flush --queue-depth 1 --warmup 0s --duration 500ms")
    deadline = time.monotonic() + 60
    while (volume := show_volume())["state"] != "healthy":
        if time.monotonic() > deadline:
            raise TimeoutError("volume main is not healthy after 60 s")
        time.sleep(0.2)
    print("evictions before the case:", volume["eviction_count"])
    arguments = f"{bench} --no-prefill --warmup {options.warmup}s --duration {options.duration}s {options.load}"
    process = subprocess.Popen([options.binary, *arguments.split(), "--histogram-interval", "1s"], stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL, env=environment)
    time.sleep(options.warmup)
    faults = [fault.strip() for fault in case.split(";") if fault.strip()]
    for fault in faults:
        run_command(f"fault set {fault}")
    samples, peak_mib = [], dict.fromkeys(pids, 0)
    cpu_before, start = sum(time.clock_gettime(~pid << 3 | 2) for pid in pids.values()), time.monotonic()
    while time.monotonic() < start + options.duration - SAMPLE_INTERVAL_S:
        samples.append((time.monotonic(), sample_device()))
        peak_mib = {name: max(peak_mib[name], read_resident_mib(pid)) for name, pid in pids.items()}
        while faults and len(samples) - 1 == options.fault_duration:
            run_command(f"fault clear {faults.pop().split()[0]}")
        if options.stages and len(samples) % 10 == 9:
            rows = (line.split() for line in run_command("volume stats main").splitlines())
            print(len(samples), "s:", *(f"{row[0][0]}{row[0][-1]}.{row[1]} {row[-4]}/{row[-2]}" for row in rows
                                        if len(row) > 7 and row[-1] == row[-3] == "ms" and float(row[-2]) > 8), sep=" ")
        time.sleep(max(0, start + len(samples) * SAMPLE_INTERVAL_S - time.monotonic()))
    cores = (sum(time.clock_gettime(~pid << 3 | 2) for pid in pids.values()) - cpu_before) / (time.monotonic() - start)
    report = json.loads(process.communicate()[0])
    for fault in faults:
        run_command(f"fault clear {fault.split()[0]}")
    evictions = show_volume()["eviction_count"] - volume["eviction_count"]
    run_command(f"{bench} --no-prefill --read-percent 100 --warmup 0s --duration 500ms")
    latencies = "; ".join(f"{kind} " + "/".join(f"{report[kind][key + '_ms']:.2f}" for key in ("p50", "p99", "p999", "max"))
                          for kind in ("write", "flush") if report[kind])
    print(f"{report['iops']:.0f}/s; p50/p99/p99.9/max ms: {latencies}; cores {cores:.2f}; evictions {evictions};",
          f"peak MiB: controller {peak_mib['controller-1']}, replica {peak_mib['replica-1']}", flush=True)
    if options.disk_directory:
        print("  device writes/MiB/flushes/queue:", format_device(samples))
    if options.timeline:
        print(" ", *(f"{format_number(compute_p99_ms([histogram]))}:{format_device(samples[index:index + 2])}"
                     for index, histogram in enumerate(report["latency_histograms"][:len(samples) - 1])))
    if options.command:
        subprocess.run(options.command, shell=True, cwd=directory, check=False)


disk_directory = Path(tempfile.mkdtemp(prefix="slow-disk", dir=options.disk_directory)) if options.disk_directory else None
try:
    run_command(f"up --data-dir {directory} --detach --fault-injection --encrypt-loopback")
    if disk_directory:
        run_command(f"down --data-dir {directory}")
        data_directory = directory / "nodes/replica-1/data"
        os.symlink(shutil.move(data_directory, disk_directory), data_directory)
        run_command(f"up --data-dir {directory} --detach")
    run_command(f"volume create main --size {options.size_gib}G {options.create}")
    bench_command = f"bench {run_command('volume attach main')} --yes --json --size {options.size_gib}G --data-seed 7"
    written_blocks, prefill = 0, ""
    while written_blocks < 1.5 * options.size_gib * 2**18:
        aging = json.loads(run_command(f"{bench_command} {prefill} --warmup 0s --duration 3s --queue-depth 512 --connections 2"))
        written_blocks, prefill = written_blocks + aging["write"]["count"], "--no-prefill"
    node_pids = {node["name"]: node["pid"] for node in json.loads(run_command("node list --json")) if node["role"] != "manager"}
    for fault_case in options.case or ["replica-1 --flush-stall 50ms"]:
        run_case(bench_command, fault_case, node_pids)
        if options.probe and disk_directory:
            run_probe(disk_directory)
finally:
    subprocess.run([options.binary, "down", "--data-dir", directory], capture_output=True, check=False)
    for path in filter(None, (directory, disk_directory)):
        shutil.rmtree(path, ignore_errors=True)

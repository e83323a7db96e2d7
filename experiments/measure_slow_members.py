#!/usr/bin/env python3
"""Degrades one member under the main job, and prints what the client waited and how long the volume lacked a copy.

Run it as root in a network namespace of its own: `unshare --net experiments/measure_slow_members.py CASE...`. It
needs `ip`, `tc` and `nft`. The case `none` has no fault. With --spinners, it measures the price of slow evictions
on oversubscribed cores.
"""
import argparse
import collections
import contextlib
import fcntl
import json
import os
import select
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "scripts"))
from harness.cluster import TemporaryCluster  # type: ignore[import-not-found]

SLOW_NODE = "replica-1"
FAULT_START_S = 2
DELAY_S = 0.02
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
CASES = ["none", "pause", "cut", "delay", "loss", "throttle", "disk", "disk-stall"]


def run_shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


def delay_frames(tunnel: int, stop: threading.Event) -> None:
    """Replaces netem, which not every kernel has."""
    frames: collections.deque[tuple[float, bytes]] = collections.deque()
    while frames or not stop.is_set():
        timeout_s = max(frames[0][0] - time.monotonic(), 0) if frames else 0.1
        if select.select([tunnel], [], [], timeout_s)[0]:
            frames.append((time.monotonic() + DELAY_S, os.read(tunnel, 1 << 17)))
        while frames and frames[0][0] <= time.monotonic():
            os.write(tunnel, frames.popleft()[1])


@contextlib.contextmanager
def inject_fault(cluster: TemporaryCluster, case: str, throttle_rate: str) -> Iterator[None]:
    node = next(node for node in cluster.run_json_command("node", "list") if node["name"] == SLOW_NODE)
    port = node["address"].split(":")[1]
    with contextlib.ExitStack() as cleanup:
        if case == "pause":
            cluster.signal_nodes(signal.SIGSTOP, SLOW_NODE)
            cleanup.callback(cluster.signal_nodes, signal.SIGCONT, SLOW_NODE)
        elif case in ("cut", "loss"):
            action = "drop" if case == "cut" else "numgen random mod 100 lt 3 drop"
            run_shell(f"""nft 'add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }};
                add rule ip faults input tcp dport {port} {action}; add rule ip faults input tcp sport {port} {action}'""")
            cleanup.callback(run_shell, "nft delete table ip faults")
        elif case == "throttle":
            run_shell(f"""tc qdisc add dev lo root handle 1: htb direct_qlen 100000
                tc class add dev lo parent 1: classid 1:1 htb rate {throttle_rate} quantum 65536
                tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1""")
            cleanup.callback(run_shell, "tc qdisc delete dev lo root")
        elif case == "delay":
            tunnel, stop = os.open("/dev/net/tun", os.O_RDWR), threading.Event()
            cleanup.callback(os.close, tunnel)
            fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
            thread = threading.Thread(target=delay_frames, args=(tunnel, stop))
            thread.start()
            cleanup.callback(thread.join)
            cleanup.callback(stop.set)
            run_shell(f"""ip link set delay up mtu 65521
                for name in route_localnet accept_local; do echo 1 >/proc/sys/net/ipv4/conf/all/$name; done
                tc qdisc add dev lo clsact
                tc filter add dev lo egress protocol ip u32 match ip sport {port} 0xffff \
                    action mirred egress redirect dev delay""")
            cleanup.callback(run_shell, "tc qdisc delete dev lo clsact")
        elif case != "none":
            faults = ["--flush-stall", "6s", "--every", "7s"] if case == "disk" else ["--disk-stall", "50ms"]
            cluster.run_command("fault", "set", SLOW_NODE, *faults)
            cleanup.callback(cluster.run_command, "fault", "clear", SLOW_NODE)
        yield


def compute_p99_ms(histograms: list[list[list[int]]]) -> float:
    buckets = sorted(bucket for histogram in histograms for bucket in histogram)
    remaining_count = 0.99 * sum(count for _, count in buckets)
    for latency_us, count in buckets:
        remaining_count -= count
        if remaining_count <= 0:
            return latency_us / 1000
    return float("inf")


def describe_events(events: list[dict[str, Any]]) -> str:
    missing_counts: collections.Counter[str] = collections.Counter()
    degraded_s = 0.0
    for event in events:
        change = {"replica_evicted": 1, "replica_joined": -1}.get(event["kind"], 0)
        was_degraded = missing_counts[event["volume"]] > 0
        missing_counts[event["volume"]] += change
        degraded_s += (was_degraded - (missing_counts[event["volume"]] > 0)) * event["time_ms"] / 1000
    degraded_s += sum(count > 0 for count in missing_counts.values()) * time.time()
    kinds = collections.Counter(event["kind"] for event in events)
    times = {event["time_ms"] // 500 for event in events if event["kind"] == "replica_evicted"}
    return f"{len(times)} incidents, evictions {kinds['replica_evicted']}, rebuilds {kinds['rebuild_started']}, degraded {degraded_s:.1f} s"


def run_case(options: argparse.Namespace, binary: str, case: str) -> None:
    up_arguments = ["--fault-injection", "--encrypt-loopback"]
    with TemporaryCluster(binary, up_arguments=up_arguments, log_directory=options.log_directory) as cluster, \
            contextlib.ExitStack() as cleanup:
        names = [f"volume-{index}" for index in range(options.volumes)]
        arguments = [["bench", cluster.create_volume(name, options.size), "--yes", "--json", "--size", options.size,
                      "--data-seed", "7", "--warmup", "0s"] for name in names]
        for prefill in arguments:
            cluster.run_command(*prefill, "--duration", "200ms")
        cluster.run_command("fault", "set", "replica-2", "--flush-stall", "50ms")
        for _ in range(options.spinners):
            spinner = subprocess.Popen(["sh", "-c", "while :; do :; done"])
            cleanup.callback(spinner.wait)
            cleanup.callback(spinner.kill)
        load = ["--no-prefill", "--histogram-interval", "1s", "--duration", f"{FAULT_START_S + options.duration + 2}s"]
        loads = [cleanup.enter_context(cluster.start_command(*prefix, *load, *options.load.split())) for prefix in arguments]
        time.sleep(FAULT_START_S)
        with inject_fault(cluster, case, options.throttle_rate):
            time.sleep(options.duration)
        reports = [json.loads(command.wait_for_output(120)) for command in loads]
        cleanup.close()
        for name in names:
            cluster.wait_until_healthy(name, 120)
        events = describe_events(cluster.run_json_command("events"))
    histograms = reports[0]["latency_histograms"]
    longest = ", ".join(f"{kind} {max(report[kind]['max_ms'] for report in reports):.0f}"
                        for kind in ("write", "flush") if reports[0][kind])
    print(f"{Path(binary).name} {case}: {sum(report['iops'] for report in reports):.0f}/s; max ms: {longest};",
          f"p99 ms before {compute_p99_ms(histograms[:FAULT_START_S]):.1f},",
          f"from 3 s on {compute_p99_ms(histograms[FAULT_START_S + 3:FAULT_START_S + options.duration]):.1f}; {events}",
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--binary", action="append", help="several run alternately")
    parser.add_argument("--load", default="--rate 80000 --flush-rate 500 --queue-depth 256")
    parser.add_argument("--size", default="256M")
    parser.add_argument("--volumes", type=int, default=1)
    parser.add_argument("--duration", type=int, default=7, help="seconds of the fault")
    parser.add_argument("--throttle-rate", default="200mbit")
    parser.add_argument("--spinners", type=int, default=0, help="processes that only take CPU time")
    parser.add_argument("--log-directory")
    options = parser.parse_args()
    links = json.loads(subprocess.run(["ip", "--json", "link"], check=True, capture_output=True).stdout)
    if any("UP" in link["flags"] for link in links):
        sys.exit("run this in a new network namespace, with `unshare --net`")
    run_shell("ip link set lo up")
    for case in options.cases:
        for binary in options.binary or ["target/release/pipevol"]:
            run_case(options, binary, case)


main()

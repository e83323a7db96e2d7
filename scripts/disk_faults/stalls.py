"""Checks that reads and writes do not wait for a flush that stalls in the device."""

import contextlib
import json
import math
from pathlib import Path

from harness import run_command
from harness.checks import expect_failure, require_condition
from harness.guest_machine import boot_guest
from harness.results import format_metrics

from .device import attach_loop_device

STALL_GAP_S = 1
MIN_STALL_COUNT = 2
# By name, the volume's size, whether it is filled and aged first, and flags of `pipevol bench`.
# A stall's writes stay far below the amount at which a controller applies backpressure.
SCENARIOS = {
    "overwrites": ("16M", True, "--request-size=4K --rate=200"),
    "first-writes": ("1G", False, "--request-size=64K --rate=40"),
}


def check_guest_device(device, directory, options):
    with boot_on_device(device, directory, options, {"bin/fio": "fio"}) as guest:
        return check_with_fio(device, "/dev/vda", options, guest.run_step)


def check_loop_device(device, _directory, options):
    """A loop device queues other requests behind a flush, so the check must fail on it."""
    with attach_loop_device(device) as loop_device, expect_failure("waited for a stalled flush.*"):
        check_with_fio(device, loop_device.path, options, lambda call: run_command(call.split()))


def check_with_fio(device, device_path, options, run_call):
    runtime_s = math.ceil(MIN_STALL_COUNT * (options.stall + STALL_GAP_S))
    call = (
        f"fio --output-format=json --thread --filename={device_path} --size=64M --direct=1"
        f" --time_based --runtime={runtime_s} --name=flushes --rw=randwrite --fdatasync=1"
        " --name=transfers --rw=randrw --rate_iops=100"
    )
    with device.stall_flushes(options.stall, STALL_GAP_S):
        flushes, transfers = json.loads(run_call(call))["jobs"]
    results = {"read": transfers["read"], "write": transfers["write"], "flush": flushes["sync"]}
    latencies_ms = {kind: result["lat_ns"]["max"] / 1e6 for kind, result in results.items()}
    return check_latencies(latencies_ms, options)


def check_volume(device, directory, options, file_system, scenario):
    size, is_aged, load_flags = SCENARIOS[scenario]
    with boot_on_device(device, directory, options, {"bin/pipevol": options.binary}) as guest:
        guest.run_step(f"start_cluster {file_system}")
        guest.run_step(f"pipevol volume create stalled --size={size} --replicas=1 --io-timeout=60s")
        bench = f"pipevol bench {guest.run_step('pipevol volume attach stalled')} --yes --warmup=0s"
        if is_aged:
            guest.run_step(f"{bench} --flush-rate=10 --duration=10s")
        load_flags += f" --read-percent=50 --flush-rate=10 --duration={options.duration:.0f}s"
        with device.stall_flushes(options.stall, STALL_GAP_S):
            report = json.loads(guest.run_step(f"{bench} --no-prefill --json {load_flags}"))
    latencies_ms = {kind: report[kind]["max_ms"] for kind in ("read", "write", "flush")}
    return check_latencies(latencies_ms, options)


def check_latencies(max_latencies_ms, options):
    """Requests arrive throughout each stall, so one of those that wait for it takes over half."""
    limit_ms = 1000 * options.stall / 2
    metrics = {f"max_{kind}_ms": latency_ms for kind, latency_ms in max_latencies_ms.items()}
    require_condition(
        max_latencies_ms["flush"] > limit_ms,
        f"no flush waited for the device's stall: {format_metrics(metrics)}",
    )
    require_condition(
        max(max_latencies_ms["read"], max_latencies_ms["write"]) < limit_ms,
        f"a request waited for a stalled flush: {format_metrics(metrics)}",
    )
    return metrics


@contextlib.contextmanager
def boot_on_device(device, directory, options, programs):
    socket_path = str(device.socket_path).replace(",", ",,")
    arguments = ["-blockdev", f"driver=nbd,server.type=unix,server.path={socket_path},node-name=d"]
    arguments += ["-device", "virtio-blk-pci,drive=d"]
    steps_path = Path(__file__).with_name("guest-steps.sh")
    with boot_guest(directory, options.kernel, arguments, steps_path, programs, "2G") as guest:
        guest.run_step("start_periodic_reads")
        yield guest

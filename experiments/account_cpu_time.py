#!/usr/bin/env python3
"""Prints the system calls, the interrupts and a profile by cause of running nodes.

It needs perf and root, and takes 2 s. Pass it to measure_event_loops.py as
`--command "experiments/account_cpu_time.py {pids}"`. See journal/light-volumes.md.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

SAMPLES_PER_SECOND = 2000
COUNTING_DURATION_S = 0.5
SYSTEM_CALLS = (
    "sendto recvfrom epoll_wait epoll_ctl timerfd_settime ppoll write futex sched_yield pwritev"
    " fdatasync newfstatat"
)
INTERRUPTS = ("LOC", "RES", "CAL")
# The first pattern that matches any frame of a sample is its cause.
KERNEL_CAUSES = {
    "wake": "try_to_wake_up|sock_def_readable|eventfd_write|ep_poll_callback",
    "switch": "__schedule",
    "unix_send": "unix_stream_sendmsg",
    "send": "sys_send",
    "receive": "sys_recv",
    "epoll": "sys_epoll|sys_ppoll|sys_sched_yield",
    "timer": "timerfd|nanosleep",
    "file": "sys_pwrite|sys_pread|sys_fdatasync|sys_newfstatat|sys_fallocate",
    "kernel": "entry_SYSCALL|asm_exc_|asm_sysvec",
}
# These match only the innermost frame.
USER_CAUSES = {
    "cipher": "aws_lc|aead_|gcm|ring_core|aes",
    "copy": "memmove|memcpy|memset|xxhash|stage_batch",
    "malloc": "malloc|free|realloc|unlink_chunk|^mi_|^_mi_",
    "clock": "clock_gettime|Timespec|hdrhistogram|stage_latency",
    "loop": "event_loop|begin_short_backtrace|epoll_wait",
    "store": "pipevol_store|pipevol_io::disk",
    "replication": "pipevol_replication",
    "user": "",
}


def run_perf(arguments: str) -> str:
    result = subprocess.run(
        ["perf", *arguments.split()], capture_output=True, text=True, check=True
    )
    return result.stdout + result.stderr


def count_interrupts() -> Counter[str]:
    rows = (line.split() for line in Path("/proc/interrupts").read_text().splitlines())
    return Counter(
        {row[0][:-1]: sum(int(cell) for cell in row if cell.isdigit()) for row in rows}
    )


def format_rates(counts: Counter[str], divisor: float, digit_count: int) -> str:
    rates = (
        (name, round(count / divisor, digit_count))
        for name, count in counts.most_common()
    )
    return " ".join(f"{name}={rate:g}" for name, rate in rates if rate)


def count_events(pids: str) -> str:
    """Interrupts are those of the whole machine."""
    events = ",".join(f"syscalls:sys_enter_{name}" for name in SYSTEM_CALLS.split())
    output = run_perf(f"stat -x, -e {events} -p {pids} -- sleep {COUNTING_DURATION_S}")
    rows = re.findall(r"^(\d+),,syscalls:sys_enter_(\w+)", output, re.MULTILINE)
    counts = Counter({name: int(count) for count, name in rows})
    initial = count_interrupts()
    subprocess.run(["sleep", str(COUNTING_DURATION_S)], check=True)
    counts.update({name: (count_interrupts() - initial)[name] for name in INTERRUPTS})
    return format_rates(counts, COUNTING_DURATION_S * 1000, 1)


def find_cause(frames: list[str]) -> str:
    for patterns, text in ((KERNEL_CAUSES, " ".join(frames)), (USER_CAUSES, frames[0])):
        for cause, pattern in patterns.items():
            if re.search(pattern, text):
                return cause
    raise AssertionError("the last pattern matches every frame")


def profile_cores(pids: str) -> str:
    """Samples every core, because an event of one thread would add a timer to each of its switches."""
    with tempfile.NamedTemporaryFile() as file:
        run_perf(f"record -q -a -g -F {SAMPLES_PER_SECOND} -o {file.name} -- sleep 1")
        output = run_perf(f"script -i {file.name} --pid {pids} -F ip,sym")
    samples = (
        re.findall(r"^\s*\w+ (.*)$", text, re.MULTILINE)
        for text in output.split("\n\n")
    )
    causes = Counter(find_cause(frames) for frames in samples if frames)
    causes["total"] = causes.total()
    return format_rates(causes, SAMPLES_PER_SECOND, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pids", help="separated by commas")
    pids = parser.parse_args().pids
    print("thousands/s:", count_events(pids))
    print("cores:", profile_cores(pids), flush=True)


if __name__ == "__main__":
    main()

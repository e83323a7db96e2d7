#!/usr/bin/env python3
"""Traces the kernel's scheduler with perf, and prints where event loops and clients waited for a core.

Pass `trace_run_queues.py SECONDS` to `measure_event_loops.py --command`. See journal/slow-writes.md.
"""

import contextlib
import functools
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

MIN_PAUSE_S = 0.0008
LINE = re.compile(r"\s*\[(\d+)\]\s+([\d.]+):\s+sched:(\w+):\s*(.*)")
SWITCH = re.compile(
    r"(?:prev_comm=)?(.*?)(?: prev_pid=|:)(\d+) .*?(?:prev_state=|\] )(\S+) ==> "
    r"(?:next_comm=)?(.*?)(?: next_pid=|:)(\d+) "
)
WAKEUP = re.compile(r"(?:comm=)?(.*?)(?: pid=|:)(\d+) .*(?:target_cpu=|CPU:)(\d+)")


def record_events(duration_s: str) -> Iterator[tuple[str, ...]]:
    """Yields the core, the time, the event and its details."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = f"{directory}/perf.data"
        events = "sched:sched_switch,sched:sched_wakeup"
        command = f"perf record -qaNB -m 16M -o {path} -e {events} sleep {duration_s}"
        subprocess.run(command.split(), check=True)
        command = f"perf script -i {path} -F cpu,time,event,trace"
        script = subprocess.run(command.split(), capture_output=True, check=True)
    matches = map(LINE.match, script.stdout.decode(errors="replace").splitlines())
    return (match.groups() for match in matches if match)


@functools.cache
def shorten_name(name: str, thread: str) -> str:
    """Names a node's other threads by its role."""
    with contextlib.suppress(OSError):
        arguments = Path(f"/proc/{thread}/cmdline").read_text().split("\0")
        if arguments[0].endswith("pipevol") and not name.startswith(("event", "disk")):
            return "client" if arguments[1] == "bench" else arguments[1][:7]
    return {"event": "loop", "swapp": "idle", "pipev": "client"}.get(name[:5], name[:7])


def main() -> None:
    running: dict[int, str] = defaultdict(lambda: "idle")
    # The start of a thread's wait, and its cause.
    waits: dict[str, tuple[float, str]] = {}
    delays_ms: dict[str, list[float]] = defaultdict(list)
    placements = Counter[str]()
    for core, time_text, event, details in record_events(sys.argv[1]):
        now = float(time_text)
        if event == "sched_wakeup" and (wakeup := WAKEUP.match(details)):
            name, target = shorten_name(wakeup[1], wakeup[2]), running[int(wakeup[3])]
            placements[f"{name}>{target}"] += 1
            start, cause = waits.get(wakeup[2], (now, ""))
            if cause == "blocked" and now - start > MIN_PAUSE_S:
                delays_ms[f"{name}:blocked"].append(1000 * (now - start))
            waits[wakeup[2]] = (now, f"woken>{target}")
        elif switch := SWITCH.match(details):
            _, thread, state, next_name, next_thread = switch.groups()
            name = running[int(core)] = shorten_name(next_name, next_thread)
            if state[0] in "RD":
                waits[thread] = (now, "blocked" if state[0] == "D" else f"preempted>{name}")
            else:
                waits.pop(thread, None)
            start, cause = waits.pop(next_thread, (now, ""))
            if now - start > MIN_PAUSE_S and name != "idle":
                delays_ms[f"{name}:{cause}"].append(1000 * (now - start))
    print(" ", *(f"{key}={count}" for key, count in placements.most_common(8)))
    keys = [key for key in delays_ms if key.startswith(("loop", "client"))]
    keys.sort(key=lambda key: -sum(delays_ms[key]))
    fields = ((key, delays_ms[key]) for key in keys[:7])
    print(" ", *(f"{key}={len(ms)}x,{sum(ms):.0f},max{max(ms):.1f}" for key, ms in fields))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Traces the machine with perf for some seconds, and prints why event loops and clients paused.

Pass it to `measure_event_loops.py --command`. See journal/wake-ups.md.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator

MIN_QUEUED_S = 0.0004
MIN_ITERATION_S = 0.001
EVENTS = (
    "cpu-clock/period=250000/,page-faults/period=1/,sched:sched_switch,sched:sched_wakeup,"
    "syscalls:sys_enter_epoll_wait,syscalls:sys_exit_epoll_wait"
)
LINE = re.compile(r"\s*(.+?)\s+(\d+)\s+([\d.]+):\s+(\S+):\s*(.*)")


def record_events(duration_s: str) -> Iterator[tuple[str, ...]]:
    """Yields the thread's name and id, the time, the event and its details."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = f"{directory}/perf.data"
        subprocess.run(
            ["perf", "record", "-qa", "-o", path, "-e", EVENTS, "sleep", duration_s], check=True
        )
        fields = ["-F", "trace:comm,tid,time,event,trace", "-F", "sw:comm,tid,time,event,ip,sym"]
        script = subprocess.run(
            ["perf", "script", "-i", path, *fields], capture_output=True, check=True
        )
    matches = map(LINE.match, script.stdout.decode(errors="replace").splitlines())
    return (match.groups() for match in matches if match)


def main() -> None:
    runnable_at: dict[str, float] = {}
    started_at: dict[str, float] = {}
    symbols: dict[str, list[str]] = defaultdict(list)
    queued_ms: dict[str, list[float]] = defaultdict(list)
    iterations_ms, long_symbols, fault_count = [], Counter[str](), 0
    for name, thread, time_text, event, details in record_events(sys.argv[1]):
        now = float(time_text)
        if event == "sched:sched_wakeup" and (woken := re.search(r"(?:pid=|:)(\d+) ", details)):
            runnable_at[woken[1]] = now
        elif event == "sched:sched_switch":
            pattern = r"(?:prev_state=|\] )(\S+) ==> (?:next_comm=)?(.*?)(?: next_pid=|:)(\d+) "
            if not (switch := re.search(pattern, details)):
                continue
            state, next_name, next_thread = switch.groups()
            if state.startswith("R"):
                runnable_at[thread] = now
            delay_s = now - runnable_at.pop(next_thread, now)
            if delay_s > MIN_QUEUED_S and next_name.startswith(("event-loop", "pipevol")):
                queued_ms[f"{next_name[:5]} after {name[:7]}"].append(1000 * delay_s)
        elif not name.startswith("event-loop"):
            continue
        elif event.startswith("page-faults"):
            fault_count += 1
        elif event.startswith("cpu-clock"):
            symbols[thread].append(details.split(" ", 1)[-1][-24:])
        elif "exit" in event:
            started_at[thread], symbols[thread] = now, []
        elif (duration_s := now - started_at.get(thread, now)) > MIN_ITERATION_S:
            iterations_ms.append(1000 * duration_s)
            long_symbols.update(symbols[thread])
    for key, delays in sorted(queued_ms.items(), key=lambda item: -sum(item[1]))[:4]:
        print(f"{key}: {len(delays)} waits, {sum(delays):.0f} ms, max {max(delays):.1f}")
    longest = " ".join(f"{value:.1f}" for value in sorted(iterations_ms)[-3:])
    print(f"{len(iterations_ms)} long iterations, {sum(iterations_ms):.0f} ms, max {longest}")
    print(f"{fault_count} page faults; {long_symbols.total()} samples:", end=" ")
    print(*(f"{symbol} {count}" for symbol, count in long_symbols.most_common(7)), sep=", ")


if __name__ == "__main__":
    main()

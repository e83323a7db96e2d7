#!/usr/bin/env python3
"""Samples the replicas' store tasks with perf, and attributes their time and their saturated windows.

Run it as the `--command` of measure_event_loops.py, with a binary that was built with
`RUSTFLAGS="-C force-frame-pointers=yes"`. See journal/store-task.md.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator

SAMPLE_PERIOD_US = 50
WINDOW_US = 2000
SATURATED_SHARE = 0.9
NAME_LENGTH = 28
# The first pattern that matches any frame of a sample names its part.
PARTS = {
    "checkpoint": r"checkpoint|maintenance::run|index::object|index::reader",
    "link": r"network::|VerifiedRequest",
    "verify": r"is_intact|visit_data",
    "stage": r"stage_batch|staging::|memmove.*\n.*seal_batch",
    "pwritev": r"pwritev|write_range",
    "memtable": r"memtable::|block_map|apply_operation|prefetch_writes",
    "slots": r"space::slots|space::bitmap",
    "commit": r"log::commit|log::sync",
    "writeback": r"writeback|DiskQueue|disk_completion|poll_disk_request|retries",
    "wake": r"eventfd|wake_by_ref|Waker",
    "admit": r"admission",
    "other": r"",
}


def iter_samples(text: str) -> Iterator[tuple[str, int, list[str]]]:
    """Yields the thread as `pid/tid`, the time in microseconds and the frames, from the innermost."""
    for sample in text.strip().split("\n\n"):
        header, *frames = sample.splitlines()
        thread, seconds = header.rstrip(": ").split()
        yield (
            thread,
            int(float(seconds) * 1e6),
            [frame.split(None, 1)[1] for frame in frames],
        )


def format_counts(counts: Counter[str], scale: float, limit: int | None = None) -> str:
    return " ".join(
        f"{name} {count * scale:.2f}" for name, count in counts.most_common(limit)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pids")
    parser.add_argument("--rate", type=int, required=True, help="the load's writes/s")
    parser.add_argument("--duration", type=float, default=1.5)
    parser.add_argument("--task", default="replica::shard_task::ShardTask")
    parser.add_argument(
        "--functions", type=int, default=0, help="print this many, with a caller"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        record = f"perf record -q -N -g -e cpu-clock -c {SAMPLE_PERIOD_US * 1000} -p {options.pids}"
        command = f"{record} -o {directory}/data -- sleep {options.duration}"
        # perf fails if one of the threads exits while it starts.
        any(
            subprocess.run(command.split(), check=False).returncode == 0
            for _ in range(5)
        )
        command = f"perf script -i {directory}/data -F pid,tid,time,ip,sym --no-inline"
        text = subprocess.run(
            command.split(), check=True, capture_output=True, text=True
        ).stdout
    windows: dict[tuple[str, int], Counter[str]] = defaultdict(Counter)
    functions: Counter[str] = Counter()
    elsewhere: Counter[str] = Counter()
    for thread, time_us, frames in iter_samples(text):
        stack = "\n".join(frames)
        if options.task in stack:
            part = next(
                name for name, pattern in PARTS.items() if re.search(pattern, stack)
            )
            windows[thread, time_us // WINDOW_US][part] += 1
            own_frames = [frame[-NAME_LENGTH:] for frame in frames[1:] if "pipevol" in frame]
            functions[f"{part[:5]} {frames[0][-NAME_LENGTH:]} < {''.join(own_frames[:1])}"] += 1
        elif match := re.search(r"WriteTask|JournalTask|LinkTask", stack):
            elsewhere[match[0]] += 1
    replica_count = len({thread.split("/")[0] for thread, _ in windows})
    scale = SAMPLE_PERIOD_US / (replica_count * options.rate * options.duration)
    totals: Counter[str] = sum(windows.values(), Counter())
    limit = SATURATED_SHARE * WINDOW_US / SAMPLE_PERIOD_US
    saturated = [counts for counts in windows.values() if counts.total() > limit]
    print(f" us/write {totals.total() * scale:.2f}: {format_counts(totals, scale)}")
    print(f" other tasks: {format_counts(elsewhere, scale)}")
    busy: Counter[str] = sum(saturated, Counter())
    shares = format_counts(busy, 1 / max(busy.total(), 1), 4)
    print(f" saturated windows {len(saturated) / len(windows):.1%}: {shares}")
    for name, count in functions.most_common(options.functions):
        print(f"  {count * scale:.3f} {name}")


if __name__ == "__main__":
    main()

"""Runs `pipevol bench` and extracts metrics from its report."""

import contextlib
import dataclasses
import json
import math
import time

from harness import BackgroundCommand, HarnessError

BLOCK_BYTES = 4096
MIB = 1 << 20
# The time that a run may take beyond its warm-up and duration.
COMPLETION_TIMEOUT_S = 40
PREFILL_TIMEOUT_S_PER_GIB = 60
OVERWRITE_TIMEOUT_S = 150
MIN_OVERWRITE_RUN_S = 0.1
MAX_OVERWRITE_RUN_S = 10


@dataclasses.dataclass(frozen=True)
class Load:
    """Each field is a flag of `pipevol bench`, which is omitted if the field is None."""

    workload: str = "write"
    distribution: str = "uniform"
    request_size: int = BLOCK_BYTES
    connections: int = 1
    queue_depth: int = 256
    rate: int | None = None
    flush_rate: int | None = None
    warmup: float = 0
    duration: float = 1

    def replace_fields(self, **changes):
        return dataclasses.replace(self, **changes)

    def has_reads(self):
        return self.workload in ("read", "mixed")

    def format_flags(self):
        values = dataclasses.asdict(self)
        values |= {key: f"{math.ceil(values[key] * 1000)}ms" for key in ("warmup", "duration")}
        return [f"--{key.replace('_', '-')}={value}" for key, value in values.items() if value]


class LoadRun(BackgroundCommand):
    def __init__(self, export, load, prefills):
        arguments = [export.client_binary, "bench", export.uri, "--yes", "--json"]
        arguments += [f"--size={export.size_bytes}", *load.format_flags()]
        self._deadline = time.monotonic() + load.warmup + load.duration + COMPLETION_TIMEOUT_S
        if prefills:
            self._deadline += PREFILL_TIMEOUT_S_PER_GIB * export.size_bytes / (1 << 30)
        super().__init__(arguments if prefills else [*arguments, "--no-prefill"])

    def is_pending(self):
        """Whether wait_for_report would block."""
        return self.is_running() and time.monotonic() < self._deadline

    def wait_for_report(self):
        return json.loads(self.wait_for_output(max(0, self._deadline - time.monotonic())))


@dataclasses.dataclass
class Export:
    """The first size_bytes of an NBD or vhost-user-blk export."""

    client_binary: str
    uri: str
    size_bytes: int

    def start_load(self, load):
        # A run can check only the data that it wrote itself.
        return LoadRun(self, load, prefills=load.has_reads())

    def run_load(self, load):
        with self.start_load(load) as run:
            return run.wait_for_report()

    def fill_range(self, size_bytes):
        export = dataclasses.replace(self, size_bytes=size_bytes)
        with LoadRun(export, Load(queue_depth=1, duration=0.001), prefills=True) as run:
            run.wait_for_report()

    def write_random_blocks(self, load, total_bytes):
        """Writes at least total_bytes. Returns the written bytes and the seconds of load."""
        written_bytes, elapsed_s, duration_s = 0, 0, MIN_OVERWRITE_RUN_S
        deadline = time.monotonic() + OVERWRITE_TIMEOUT_S
        while written_bytes < total_bytes:
            if time.monotonic() > deadline:
                raise HarnessError(f"timed out with {written_bytes} of {total_bytes} bytes written")
            report = self.run_load(load.replace_fields(warmup=0, duration=duration_s))
            # A report counts only the writes that complete within its duration, possibly none.
            summary = report["write"] or {"count": 0, "mean_ms": 0}
            written_bytes += summary["count"] * load.request_size
            elapsed_s += duration_s
            remaining_s = (total_bytes - written_bytes) * elapsed_s / max(written_bytes, 1)
            min_duration_s = max(MIN_OVERWRITE_RUN_S, 5 * summary["mean_ms"] / 1000)
            duration_s = max(min_duration_s, min(remaining_s, 8 * elapsed_s, MAX_OVERWRITE_RUN_S))
        return written_bytes, elapsed_s


def run_concurrent_loads(exports, loads):
    with contextlib.ExitStack() as stack:
        runs = [stack.enter_context(run) for run in map(Export.start_load, exports, loads)]
        return [run.wait_for_report() for run in runs]


def extract_metrics(report):
    """For a mixed load, each latency is the higher of that of reads and that of writes."""
    summaries = [report[kind] for kind in ("read", "write") if report[kind]]
    metrics = {"iops": report["iops"]}
    if report["options"]["request_bytes"] != BLOCK_BYTES:
        metrics["mib_per_s"] = sum(summary["bytes_per_second"] for summary in summaries) / MIB
    for key in ("mean_ms", "p99_ms", "max_ms"):
        metrics[key] = max(summary[key] for summary in summaries)
    if report["flush"]:
        metrics |= {f"flush_{key}": report["flush"][key] for key in ("p50_ms", "p99_ms")}
    if report["options"]["rate"]:
        metrics["offered_iops"] = report["options"]["rate"]
        metrics["unsent_count"] = report["unsent_count"]
    return metrics

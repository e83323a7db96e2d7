"""Runs `pipevol bench`."""

import dataclasses
import json
import math
import random
import time

from harness import BackgroundCommand, HarnessError

BLOCK_BYTES = 4096
MIB = 1 << 20
GIB = 1 << 30
TARGET_P99_MS = 2
MAX_RATE_PER_CONNECTION = 150_000
# The time that a run may take beyond its load.
COMPLETION_TIMEOUT_S = 40
PREFILL_TIMEOUT_S_PER_GIB = 60
OVERWRITE_TIMEOUT_S_PER_GIB = 150
MIN_OVERWRITE_RUN_S = 0.1
MAX_OVERWRITE_RUN_S = 30
DURATION_FIELDS = ("warmup", "duration", "cooldown", "histogram_interval")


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
    cooldown: float = 0
    histogram_interval: float | None = None

    def replace_fields(self, **changes):
        return dataclasses.replace(self, **changes)

    def replace_rate(self, rate):
        """A smaller queue would close the loop before the latency reaches its target."""
        return self.replace_fields(
            rate=math.ceil(rate),
            connections=math.ceil(rate / MAX_RATE_PER_CONNECTION),
            queue_depth=max(256, round(rate * TARGET_P99_MS / 1000)),
        )

    def get_total_seconds(self):
        return self.warmup + self.duration + self.cooldown

    def format_flags(self):
        def format_flag(key, value):
            text = f"{math.ceil(value * 1000)}ms" if key in DURATION_FIELDS else value
            return f"--{key.replace('_', '-')}={text}"

        return [format_flag(key, value) for key, value in vars(self).items() if value is not None]


class LoadRun(BackgroundCommand):
    def __init__(self, export, load, prefills=False):
        arguments = [export.client_binary, "bench", export.uri, "--yes", "--json"]
        arguments += [f"--offset={export.offset_bytes}", f"--size={export.size_bytes}"]
        arguments += [f"--data-seed={export.data_seed}", *load.format_flags()]
        self._deadline = time.monotonic() + load.get_total_seconds() + COMPLETION_TIMEOUT_S
        if prefills:
            self._deadline += PREFILL_TIMEOUT_S_PER_GIB * export.size_bytes / GIB
        super().__init__(arguments if prefills else [*arguments, "--no-prefill"])

    def is_pending(self):
        """Whether wait_for_report would block."""
        return self.is_running() and time.monotonic() < self._deadline

    def wait_for_report(self):
        return json.loads(self.wait_for_output(max(0, self._deadline - time.monotonic())))


@dataclasses.dataclass
class Export:
    """A range of an NBD or vhost-user-blk export. A read fails unless the range was filled."""

    client_binary: str
    uri: str
    size_bytes: int
    offset_bytes: int = 0
    data_seed: int = dataclasses.field(default_factory=lambda: random.getrandbits(64))

    def select_range(self, offset_bytes, size_bytes):
        return dataclasses.replace(self, offset_bytes=offset_bytes, size_bytes=size_bytes)

    def start_load(self, load, prefills=False):
        return LoadRun(self, load, prefills)

    def run_load(self, load, prefills=False):
        with self.start_load(load, prefills) as run:
            return run.wait_for_report()

    def fill_range(self):
        """Writes the range sequentially, checks random blocks, and returns the report."""
        return self.run_load(Load(workload="read", duration=0.05), prefills=True)

    def write_random_blocks(self, load, total_bytes):
        """Writes at least total_bytes. Returns the written bytes and the seconds of load."""
        written_bytes, elapsed_s, duration_s = 0, 0, MIN_OVERWRITE_RUN_S
        deadline = time.monotonic() + OVERWRITE_TIMEOUT_S_PER_GIB * max(1, total_bytes / GIB)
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

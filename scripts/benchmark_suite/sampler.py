"""Samples CPU and block device counters while a load runs."""

import bisect
import contextlib
import os
import threading
import time
from pathlib import Path

from harness.system import read_cpu_seconds

from .load import MIB

SAMPLE_INTERVAL_S = 0.05
SECTOR_BYTES = 512


class Sampler:
    """A context manager. Each counter is named after its rate per second.

    list_pids() returns the server's processes. disk_directory selects the block device, if any.
    """

    def __init__(self, list_pids, disk_directory):
        self._list_pids = list_pids
        self._device_path = disk_directory and find_device_statistics(disk_directory)
        self._cpu_seconds_by_pid = {}
        self._samples = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)

    def __enter__(self):
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop_event.set()
        self._thread.join()
        self._take_sample()

    def compute_rates(self, start_unix_s, end_unix_s):
        first, last = map(self._interpolate_counters, (start_unix_s, end_unix_s))
        return {key: (last[key] - first[key]) / (end_unix_s - start_unix_s) for key in first}

    def _interpolate_counters(self, unix_s):
        samples = self._samples
        index = bisect.bisect(samples, unix_s, 1, len(samples) - 1, key=lambda sample: sample[0])
        (start_s, first), (end_s, last) = samples[index - 1 : index + 1]
        fraction = (unix_s - start_s) / (end_s - start_s)
        return {key: first[key] + fraction * (last[key] - first[key]) for key in first}

    def _sample_until_stopped(self):
        while not self._stop_event.wait(SAMPLE_INTERVAL_S):
            self._take_sample()

    def _take_sample(self):
        counters = read_machine_counters()
        for pid in self._list_pids():
            # A process that has exited keeps its last value.
            with contextlib.suppress(OSError):
                self._cpu_seconds_by_pid[pid] = read_cpu_seconds(pid)
        if self._cpu_seconds_by_pid:
            counters["cores"] = sum(self._cpu_seconds_by_pid.values())
        if self._device_path:
            counters |= read_device_counters(self._device_path)
        self._samples.append((time.time(), counters))


def find_device_statistics(directory):
    """Returns None for a file system without a block device of its own, such as overlayfs."""
    device = os.stat(directory).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return path if path.exists() else None


def read_device_counters(path):
    """The field numbers are those of the kernel's Documentation/admin-guide/iostats.rst."""
    fields = dict(enumerate(map(int, path.read_text().split()), start=1))
    return {
        "device_reads_per_s": fields[1],
        "device_read_mib_per_s": fields[3] * SECTOR_BYTES / MIB,
        "device_writes_per_s": fields[5],
        "device_write_mib_per_s": fields[7] * SECTOR_BYTES / MIB,
        "device_flushes_per_s": fields[16],
    }


def read_machine_counters():
    with open("/proc/stat") as file:
        user, nice, system, _, _, irq, softirq, steal = map(int, file.readline().split()[1:9])
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    return {
        "machine_cores": (user + nice + system + irq + softirq) / ticks_per_s,
        "stolen_cores": steal / ticks_per_s,
    }

"""Measures with fio what the disk gives an ideal store: direct I/O to one written file.

Each build_*_jobs function takes a Load and returns fio options by job name. The jobs run at the
same time, and the first one corresponds to the load's reads or writes.
"""

import contextlib
import json
import time

from harness import run_command

from .load import BLOCK_BYTES, GIB, MIB
from .requirements import find_program
from .sampler import Sampler
from .storage import DISK_TIMEOUT_S, open_disk

MAX_FILE_BYTES = 4 * GIB
MAX_DURATION_S = 10
PERCENTILES = {"p50_ms": "50.000000", "p99_ms": "99.000000", "p999_ms": "99.900000"}
# The sampled interval omits this much at each end, since fio does not report when its jobs ran.
SAMPLE_MARGIN_FRACTION = 0.2
WRITES_PER_JOURNAL_BLOCK = 16


def build_main_jobs(load):
    """Data in runs of 1.45 blocks, as on a large volume, with a journal and syncs."""
    data_rate = {"rate": load.rate * BLOCK_BYTES}
    journal_rate = {"rate_iops": max(1, load.rate // WRITES_PER_JOURNAL_BLOCK)}
    return {
        "data": {"rw": "randwrite", "bssplit": "4k/55:8k/45", "iodepth": 128} | data_rate,
        "journal": {"rw": "write", "iodepth": 4} | journal_rate,
        "syncs": {"rw": "write", "fdatasync": 1, "rate_iops": load.flush_rate},
    }


def build_commit_jobs(_load):
    return {"commits": {"rw": "randwrite", "fdatasync": 1}}


def build_transfer_jobs(load):
    pattern = load.workload if load.distribution == "sequential" else f"rand{load.workload}"
    return {"transfer": {"rw": pattern, "bs": load.request_size, "iodepth": load.queue_depth}}


def get_file_bytes(options):
    return min(options.size, MAX_FILE_BYTES)


def run_probe(jobs, load, storage, options):
    size_bytes, duration_s = get_file_bytes(options), min(load.duration, MAX_DURATION_S)
    with contextlib.ExitStack() as cleanup:
        directory = open_disk(cleanup, storage, options, size_bytes)
        common = {"filename": "probe", "size": size_bytes, "direct": 1, "ioengine": "io_uring"}
        fill = {"rw": "write", "bs": MIB, "iodepth": 8, "end_fsync": 1}
        run_fio(directory, common, {"fill": fill})
        common |= {"time_based": 1, "runtime": f"{round(1000 * duration_s)}ms", "norandommap": 1}
        with Sampler(list, directory) as sampler:
            results = run_fio(directory, common, jobs)
        end_unix_s, margin_s = time.time(), SAMPLE_MARGIN_FRACTION * duration_s
    rates = sampler.compute_rates(end_unix_s - duration_s + margin_s, end_unix_s - margin_s)
    return extract_metrics(results, load) | rates


def run_fio(directory, common_options, jobs):
    arguments = [find_program("fio"), "--output-format=json"]
    for name, options in jobs.items():
        # io_uring's fsync completes asynchronously, and fio times only its submission.
        engine = {"ioengine": "psync"} if "fdatasync" in options else {}
        options = {"name": name, "randrepeat": 0} | common_options | options | engine
        arguments += [f"--{key}={value}" for key, value in options.items()]
    output = run_command(arguments, DISK_TIMEOUT_S, cwd=directory)
    return json.loads(output[output.index("{") :])["jobs"]


def extract_metrics(results, load):
    """The rate is in units of the load's request size. Latencies start at the submission."""
    transfers = results[0]["read" if load.workload == "read" else "write"]
    metrics = {"iops": transfers["bw_bytes"] / load.request_size}
    if load.request_size != BLOCK_BYTES:
        metrics["mib_per_s"] = transfers["bw_bytes"] / MIB
    percentiles_ns = transfers["clat_ns"]["percentile"]
    metrics |= {key: percentiles_ns[name] / 1e6 for key, name in PERCENTILES.items()}
    if percentiles_ns := results[-1]["sync"]["lat_ns"].get("percentile"):
        metrics["flush_p50_ms"] = percentiles_ns[PERCENTILES["p50_ms"]] / 1e6
    return metrics

"""Runs loads on a fixture, and computes the metrics that all such trials share."""

import bisect
import collections
import contextlib
import dataclasses
import itertools
import math
import time

from harness import HarnessError

from .load import BLOCK_BYTES, MIB
from .sampler import Sampler

QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1}
# Keeps each client's load running until the clients that started later end their measurement.
CONCURRENT_COOLDOWN_S = 0.5


@dataclasses.dataclass
class Measurement:
    reports: list
    sampler: Sampler
    eviction_count: int

    def compute_metrics(self, selected_reports=None, interval=None):
        """Sums the rates of selected_reports, and takes the highest of their latencies.

        interval is a pair of Unix times. It limits the counters and the latencies of reads and
        writes to that part of the trial, and needs loads with a histogram_interval.
        """
        reports = selected_reports or self.reports
        metrics = {"iops": sum(report["iops"] for report in reports)}
        if (request_bytes := reports[0]["options"]["request_bytes"]) != BLOCK_BYTES:
            metrics["mib_per_s"] = metrics["iops"] * request_bytes / MIB
        if interval:
            summaries = [summarize_histograms(report, interval) for report in reports]
        else:
            summaries = list_summaries(reports, "read") + list_summaries(reports, "write")
        metrics |= {key: max(summary[key] for summary in summaries) for key in QUANTILES}
        for kind, key in (("flush", "p50_ms"), ("flush", "p99_ms"), ("send_delay", "p99_ms")):
            if summaries := list_summaries(reports, kind):
                metrics[f"{kind}_{key}"] = max(summary[key] for summary in summaries)
        if offered_iops := sum(report["options"]["rate"] or 0 for report in reports):
            metrics["offered_iops"] = offered_iops
        metrics |= self.sampler.compute_rates(*interval or get_measured_interval(reports[0]))
        total_iops = sum(report["iops"] for report in self.reports)
        if "cores" in metrics and total_iops:
            metrics["cpu_us"] = 1e6 * metrics["cores"] / total_iops
        metrics["client_cores"] = sum(map(compute_client_cores, self.reports))
        return metrics | {"eviction_count": self.eviction_count}


def run_measurement(fixture, loads, exports=None, action=None):
    """Runs one load on each export at once. Calls action(run) when the first one's warm-up ends."""
    if len(loads) > 1:
        loads = [load.replace_fields(cooldown=CONCURRENT_COOLDOWN_S) for load in loads]
    initial_eviction_count = fixture.count_evictions()
    with contextlib.ExitStack() as stack:
        sampler = stack.enter_context(fixture.create_sampler())
        pairs = zip(exports or fixture.exports, loads)
        runs = [stack.enter_context(export.start_load(load)) for export, load in pairs]
        if action:
            time.sleep(loads[0].warmup)
            action(runs[0])
        reports = [run.wait_for_report() for run in runs]
    return Measurement(reports, sampler, fixture.count_evictions() - initial_eviction_count)


def measure_prefill(fixture, export):
    """Measures the sequential 1 MiB writes and the flush that fill export."""
    initial_eviction_count = fixture.count_evictions()
    with fixture.create_sampler() as sampler:
        report = export.fill_range()["prefill"]
    eviction_count = fixture.count_evictions() - initial_eviction_count
    return Measurement([report], sampler, eviction_count).compute_metrics()


def list_summaries(reports, kind):
    return [report[kind] for report in reports if report[kind]]


def compute_client_cores(report):
    return (report["client_cpu_us_per_request"] or 0) * report["iops"] / 1e6


def get_measured_interval(report):
    start_unix_s = report["start_unix_seconds"]
    return start_unix_s, start_unix_s + report["options"]["duration_seconds"]


def summarize_histograms(report, interval):
    """Returns the quantiles of the histograms that overlap interval."""
    first_index, end_index = (
        (unix_s - report["start_unix_seconds"]) / report["histogram_interval_seconds"]
        for unix_s in interval
    )
    histograms = report["latency_histograms"][
        max(0, int(first_index)) : max(1, math.ceil(end_index))
    ]
    return compute_quantiles(itertools.chain(*histograms))


def compute_quantiles(buckets):
    """buckets holds pairs of a latency in microseconds and a request count."""
    counts = collections.Counter()
    for latency_us, request_count in buckets:
        counts[latency_us] += request_count
    if not counts:
        raise HarnessError("the load fell so far behind that it sent no request of an interval")
    latencies_us = sorted(counts)
    ranks = list(itertools.accumulate(map(counts.get, latencies_us)))
    return {
        key: latencies_us[bisect.bisect_left(ranks, quantile * ranks[-1])] / 1000
        for key, quantile in QUANTILES.items()
    }

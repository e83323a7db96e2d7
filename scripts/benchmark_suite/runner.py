"""Runs the trials in order, and records each result or error."""

import contextlib
import os
import time
from collections import defaultdict

from harness import HarnessError, report_progress

from .fixture_pool import FixturePool
from .report import format_progress, format_variant
from .requirements import UnmetRequirement
from .subjects import ClusterSubject


def run_cases(cases, subjects, options, result_log):
    """The variants that can share a fixture run consecutively, whatever their cases."""
    deadline = time.monotonic() + options.time_limit
    pairs_by_key = defaultdict(list)
    for case in cases:
        for variant in case.list_variants(options):
            pairs_by_key[case.build_spec(variant), tuple(case.comparisons)].append((case, variant))
    for (spec, _), pairs in pairs_by_key.items():
        comparisons = [ClusterSubject(*item) for item in pairs[0][0].comparisons.items()]
        with limit_cores(spec.core_count), contextlib.closing(FixturePool(options)) as pool:
            for index in range(0, len(pairs), options.batch):
                batch = pairs[index : index + options.batch]
                run_batch(batch, subjects + comparisons, pool, deadline, result_log)


def run_batch(pairs, subjects, pool, deadline, result_log):
    """In each repeat, each subject runs all pairs of case and variant before the next one."""
    remaining = [
        (*pair, subject) for subject in subjects for pair in pairs if subject.is_applicable(*pair)
    ]
    for _ in range(pool.options.repeats):
        for case, variant, subject in list(remaining):
            record = run_trial(case, variant, subject, pool, deadline)
            result_log.append_record(record)
            # A repeat of a failed trial would probably spend another timeout.
            if "metrics" not in record:
                remaining.remove((case, variant, subject))


def run_trial(case, variant, subject, pool, deadline):
    load = case.load.replace_fields(distribution=variant["distribution"])
    record = {"case": case.name, "variant": variant, "subject": subject.name}
    started_at = time.monotonic()
    try:
        if started_at >= deadline:
            raise HarnessError("not run: --time-limit has passed")
        record["metrics"] = metrics = subject.run_trial(case, variant, load, pool)
        if load.workload == "flush":
            metrics |= compute_commit_costs(metrics)
        if timeline := metrics.pop("timeline", None):
            record["timeline"] = timeline
        summary = format_progress(metrics)
    except UnmetRequirement as error:
        summary = record["skipped"] = str(error)
    except Exception as error:
        summary = record["error"] = f"{type(error).__name__}: {error}"
    if not pool.options.quick or "error" in record:
        report_progress(f"{case.name} ({format_variant(variant)}) {subject.name}: {summary}")
    return record | {"load": load.format_flags(), "elapsed_s": time.monotonic() - started_at}


def compute_commit_costs(metrics):
    """Commits run at depth 1, so their mean latency is the inverse of their rate."""
    costs = {"commit_ms": 1000 / metrics["iops"]}
    if "device_flushes_per_s" in metrics:
        costs["flushes_per_commit"] = metrics["device_flushes_per_s"] / metrics["iops"]
    return costs


@contextlib.contextmanager
def limit_cores(core_count):
    """Applies to the threads and processes that start within it. None is no limit."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:core_count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)

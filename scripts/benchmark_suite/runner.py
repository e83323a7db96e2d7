"""Runs the trials in order, and records each result or error."""

import time

from harness import HarnessError, report_progress
from harness.results import format_metrics

from .report import format_variant
from .subjects import ClusterSubject, UnsupportedVariant


def run_cases(cases, subjects, pool, result_log):
    options = pool.options
    deadline = time.monotonic() + options.time_limit
    for case in cases:
        comparisons = [ClusterSubject(*pair) for pair in case.comparisons.items()]
        for variant in case.list_variants(options):
            remaining = [subject for subject in subjects if subject.is_applicable(case, variant)]
            remaining += comparisons
            for _ in range(options.repeats):
                for subject in list(remaining):
                    record = run_trial(case, variant, subject, pool, deadline)
                    result_log.append_record(record)
                    # A repeat of a failed trial would probably spend another timeout.
                    if "metrics" not in record:
                        remaining.remove(subject)


def run_trial(case, variant, subject, pool, deadline):
    load = case.load.replace_fields(distribution=variant["distribution"])
    record = {"case": case.name, "variant": variant, "subject": subject.name}
    started_at = time.monotonic()
    try:
        if started_at >= deadline:
            raise HarnessError("not run: --time-limit has passed")
        record["metrics"] = subject.run_trial(case, variant, load, pool)
        if timeline := record["metrics"].pop("timeline", None):
            record["timeline"] = timeline
        summary = format_metrics(record["metrics"])
    except UnsupportedVariant as error:
        summary = record["skipped"] = str(error)
    except Exception as error:
        summary = record["error"] = f"{type(error).__name__}: {error}"
    report_progress(f"{case.name} ({format_variant(variant)}) {subject.name}: {summary}")
    return record | {"load": load.format_flags(), "elapsed_s": time.monotonic() - started_at}

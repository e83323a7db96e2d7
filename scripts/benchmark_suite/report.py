"""Summarizes the records of trials as Markdown."""

import statistics
from collections import defaultdict

from harness.results import format_number, format_table

UNSTATED_VALUES = ("nbd", "plain", "tmpfs")
MAX_ERROR_LENGTH = 300


def format_report(records):
    """Cases with the same metrics share a table."""
    trials = defaultdict(lambda: defaultdict(list))
    for record in records:
        if "metrics" in record:
            label = (record["case"], format_variant(record["variant"]))
            trials[label][record["subject"]].append(record["metrics"])
    tables = defaultdict(list)
    for label, runs_by_subject in trials.items():
        first_runs = next(iter(runs_by_subject.values()))
        keys = tuple(first_runs[0])
        for subject, runs in runs_by_subject.items():
            cells = [format_range(list_values(runs, key)) for key in keys]
            if subject != "pipevol":
                cells[0] += format_ratio(runs, runs_by_subject.get("pipevol", []), keys[0])
            tables[keys].append([*label, subject, len(runs), *cells])
    sections = [format_run(record["run"]) for record in records if "run" in record]
    for keys, rows in tables.items():
        sections.append(format_table(["Case", "Variant", "Subject", "Runs", *keys], rows))
    if rows := list(iter_missing_rows(records)):
        sections.append(format_table(["Case", "Variant", "Subject", "No result because"], rows))
    return "\n\n".join(sections)


def iter_missing_rows(records):
    for record in records:
        if reason := record.get("error") or record.get("skipped"):
            variant = format_variant(record["variant"])
            yield record["case"], variant, record["subject"], reason[-MAX_ERROR_LENGTH:]


def list_values(runs, key):
    return [metrics[key] for metrics in runs if key in metrics]


def format_run(run):
    return f"`{run['command']}` on {run['core_count']} cores. Cells are the median (range)."


def format_variant(variant):
    return ", ".join(value for value in variant.values() if value not in UNSTATED_VALUES)


def format_range(values):
    if not values:
        return ""
    median, low, high = map(format_number, (statistics.median(values), min(values), max(values)))
    return median if low == high else f"{median} ({low}–{high})"


def format_ratio(runs, pipevol_runs, key):
    values, pipevol_values = list_values(runs, key), list_values(pipevol_runs, key)
    if not values or not pipevol_values or not statistics.median(pipevol_values):
        return ""
    return f", {statistics.median(values) / statistics.median(pipevol_values):.3g}× pipevol"

"""Summarizes the records of trials."""

import statistics
from collections import defaultdict

from harness.results import format_columns, format_metrics, format_number, format_table

from .subjects import MAIN_SUBJECT

UNSTATED_VALUES = ("uniform", "nbd", "tls")
MAX_ERROR_LENGTH = 300
# The metrics of every load, by table, with their headings in the compact format, if they have one.
TABLES = (
    {
        "iops": "IOPS",
        "p50_ms": "P50",
        "p99_ms": "P99",
        "p999_ms": "P99.9",
        "max_ms": "MAX",
        "flush_p50_ms": "FLUSH",
        "flush_p99_ms": None,
        "send_delay_p99_ms": None,
        "offered_iops": None,
        "eviction_count": "EVICT",
    },
    {
        "cores": "CORES",
        "cpu_us": "CPU_US",
        "client_cores": "CLIENT",
        "machine_cores": None,
        "stolen_cores": "STOLEN",
        "device_reads_per_s": "R/S",
        "device_read_mib_per_s": "R_MIB",
        "device_writes_per_s": "W/S",
        "device_write_mib_per_s": "W_MIB",
        "device_flushes_per_s": "F/S",
    },
)
HEADINGS = {key: heading for table in TABLES for key, heading in table.items()}
PROGRESS_KEYS = (
    "iops",
    "p50_ms",
    "p99_ms",
    "p999_ms",
    "max_ms",
    "flush_p50_ms",
    "cores",
    "stolen_cores",
    "device_writes_per_s",
    "eviction_count",
)
LABEL_HEADER = ("Case", "Variant", "Subject")


def format_report(records, is_compact):
    values_by_label = collect_values(records)
    sections = [] if is_compact else [format_run(item["run"]) for item in records if "run" in item]
    if values_by_label:
        sections += (format_compact if is_compact else format_markdown)(values_by_label)
    if rows := list(iter_missing_rows(records)):
        sections.append(format_table([*LABEL_HEADER, "No result because"], rows))
    return "\n\n".join(sections)


def collect_values(records):
    """Returns the trials' values by label and metric, with the subjects of a variant adjacent."""
    values = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for record in records:
        for key, value in record.get("metrics", {}).items():
            label = get_label(record)
            values[label[:2]][label][key].append(value)
    return {label: dict(metrics) for group in values.values() for label, metrics in group.items()}


def format_compact(values_by_label):
    present_keys = set().union(*values_by_label.values())
    keys = [key for key, heading in HEADINGS.items() if heading and key in present_keys]
    rows = []
    for label, values in values_by_label.items():
        medians = {key: round(statistics.median(values[key]), 3) for key in values}
        cells = [format_number(medians[key]) if key in medians else "-" for key in keys]
        rows.append([*label, *cells, format_metrics(select_specific_metrics(medians))])
    return [format_columns([*map(str.upper, LABEL_HEADER), *map(HEADINGS.get, keys), ""], rows)]


def format_markdown(values_by_label):
    """Cases with the same specific metrics share a further table."""
    rows_by_keys = defaultdict(list)
    for label, values in values_by_label.items():
        main_values = values_by_label.get((*label[:2], MAIN_SUBJECT), {})
        for keys in map(tuple, (*TABLES, select_specific_metrics(values))):
            if any(cells := [format_range(values.get(key)) for key in keys]):
                if values is not main_values:
                    cells[0] += format_ratio(values.get(keys[0]), main_values.get(keys[0]))
                rows_by_keys[keys].append([*label, max(map(len, values.values())), *cells])
    return [
        format_table([*LABEL_HEADER, "Runs", *keys], rows) for keys, rows in rows_by_keys.items()
    ]


def select_specific_metrics(metrics):
    return {key: value for key, value in metrics.items() if key not in HEADINGS}


def format_progress(metrics):
    common_metrics = {HEADINGS[key]: metrics[key] for key in PROGRESS_KEYS if key in metrics}
    return format_metrics(common_metrics | select_specific_metrics(metrics))


def iter_missing_rows(records):
    for record in records:
        if reason := record.get("error") or record.get("skipped"):
            yield *get_label(record), reason[-MAX_ERROR_LENGTH:]


def get_label(record):
    return record["case"], format_variant(record["variant"]), record["subject"]


def format_run(run):
    return f"`{run['command']}` on {run['core_count']} cores. Cells are the median (range)."


def format_variant(variant):
    return ",".join(value for value in variant.values() if value not in UNSTATED_VALUES)


def format_range(values):
    if not values:
        return ""
    numbers = (statistics.median(values), min(values), max(values))
    median, low, high = (format_number(round(number, 3)) for number in numbers)
    return median if low == high else f"{median} ({low}–{high})"


def format_ratio(values, main_values):
    if not values or not main_values or not statistics.median(main_values):
        return ""
    return f", {statistics.median(values) / statistics.median(main_values):.3g}× {MAIN_SUBJECT}"

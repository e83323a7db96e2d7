"""Progress messages, JSON-lines result files and Markdown tables."""

import json
import sys
import time
from pathlib import Path


class ResultLog:
    """Appends each record to a JSON-lines file at once, so that an interrupted run keeps it."""

    def __init__(self, path):
        self.path = Path(path)
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.touch()
        self.records = []

    def append_record(self, record):
        record = {"unix_time": round(time.time(), 3), **record}
        self.records.append(record)
        with self.path.open("a") as file:
            file.write(json.dumps(record, default=str) + "\n")


def read_records(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line]


def report_progress(message):
    print(f"[{time.strftime('%H:%M:%S')}] {message}", file=sys.stderr, flush=True)


def format_number(value):
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_metrics(metrics):
    return " ".join(f"{key}={format_number(value)}" for key, value in metrics.items())


def format_columns(header, rows):
    """Aligns the cells, for a terminal."""
    widths = [max(map(len, column)) for column in zip(header, *rows)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in (header, *rows))


def format_table(header, rows):
    def format_row(row):
        cells = (" ".join(str(cell).split()).replace("|", "\\|") for cell in row)
        return f"| {' | '.join(cells)} |"

    return "\n".join([format_row(header), "|---" * len(header) + "|", *map(format_row, rows)])

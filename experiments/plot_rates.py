#!/usr/bin/env python3
"""Draws docs/performance.svg from the table of rates in docs/performance.md. Needs matplotlib."""

import re
import statistics
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

DOCUMENT_PATH = Path(__file__).resolve().parent.parent / "docs/performance.md"
TARGET_P99_MS = 2
LIMIT_CORES_PER_WRITE = 18e-6
# Each version's label, its color and the index of its p99 column. The next column has its cores.
VERSIONS = [("Release 0.5.0", "tab:orange", 2), ("pipevol", "tab:blue", 0)]


def read_rate_rows() -> dict[int, list[str]]:
    """Maps the rate of each row whose first cell is only a number to its other cells."""
    rows = re.findall(r"^\| ([\d,]+) \|(.*)\|$", DOCUMENT_PATH.read_text(), re.MULTILINE)
    return {int(rate.replace(",", "")): cells.split("|") for rate, cells in rows}


def plot_column(axes: Axes, cells: dict[int, str], label: str, color: str) -> None:
    """Draws each trial as a point, which is hollow if it has an asterisk, and joins the medians."""
    medians = {}
    for rate, cell in cells.items():
        trials = re.findall(r"([\d.]+)(\\\*)?", cell.replace(",", ""))
        for value, asterisk in trials:
            fill_color = "none" if asterisk else color
            axes.scatter(rate / 1000, float(value), s=18, edgecolor=color, facecolor=fill_color)
        if trials:
            medians[rate / 1000] = statistics.median(float(value) for value, _ in trials)
    axes.plot(list(medians), list(medians.values()), color=color, label=label)


def main() -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "pipevol"})
    rows = read_rate_rows()
    figure, panels = plt.subplots(1, 2, figsize=(9, 3.6), layout="constrained")
    latency_axes, core_axes = panels
    for offset, axes in enumerate(panels):
        for label, color, index in VERSIONS:
            cells = {rate: row[index + offset] for rate, row in rows.items()}
            plot_column(axes, cells, label, color)
    latency_axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", label="Target")
    latency_axes.set(ylabel="Write p99, ms", yscale="log")
    latency_axes.yaxis.set_major_formatter("{x:,g}")
    limit_cores = max(rows) * LIMIT_CORES_PER_WRITE
    core_axes.plot([0, max(rows) / 1000], [0, limit_cores], "--", color="gray", label="Limit")
    core_axes.set(ylabel="Cores", ylim=(0, None))
    for axes in panels:
        axes.set(xlabel="Offered writes, thousands/s")
        axes.grid(alpha=0.25)
        axes.legend(loc="upper left")
    figure.savefig(DOCUMENT_PATH.with_suffix(".svg"), metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()

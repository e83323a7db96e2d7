"""Draws the records of trials as SVG. Only this module needs Matplotlib."""

import math
import statistics
from collections import defaultdict

import matplotlib
from matplotlib.figure import Figure

from .load import TARGET_P99_MS
from .report import format_variant
from .subjects import MAIN_SUBJECT


def save_plots(records, output_directory):
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "axes.grid": True})
    trials = [record for record in records if "metrics" in record]
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, case_prefix, draw in (
        ("load-disk", "load-disk-", draw_load_curves),
        ("load-tmpfs", "load-tmpfs-", draw_load_curves),
        ("failover", "replica-", draw_failovers),
    ):
        if selected := [trial for trial in trials if trial["case"].startswith(case_prefix)]:
            figure = Figure(figsize=(9, 3.6), layout="constrained")
            draw(figure, selected)
            figure.savefig(output_directory / f"{name}.svg", metadata={"Date": None})


def draw_load_curves(figure, trials):
    """A curve ends at its subject's peak, since the x axis is the completed rate."""
    runs = defaultdict(lambda: defaultdict(list))
    for trial in trials:
        label = f"{trial['subject']} ({format_variant(trial['variant'])})"
        runs[label][trial["metrics"]["offered_iops"]].append(trial["metrics"])
    core_axes, latency_axes = figure.subplots(ncols=2)
    for axes, key, title in ((core_axes, "cores", "Cores"), (latency_axes, "p99_ms", "p99, ms")):
        for label, runs_by_rate in runs.items():
            points = [runs_by_rate[rate] for rate in sorted(runs_by_rate)]
            rates = [statistics.median(run["iops"] for run in point) / 1000 for point in points]
            values = [[run.get(key, math.nan) for run in point] for point in points]
            axes.plot(rates, list(map(statistics.median, values)), marker="o", label=label)
            axes.fill_between(rates, list(map(min, values)), list(map(max, values)), alpha=0.2)
        axes.set(xlabel="1,000 writes/s", ylabel=title, xscale="log")
        axes.xaxis.set_major_formatter("{x:g}")
    core_axes.set(ylim=0)
    latency_axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", label="p99 target")
    latency_axes.set(yscale="log")
    latency_axes.yaxis.set_major_formatter("{x:g}")
    latency_axes.legend()
    figure.suptitle("The main job against its load: median and range of the trials")


def draw_failovers(figure, trials):
    axes = figure.subplots()
    trials = [trial for trial in trials if trial["subject"] == MAIN_SUBJECT]
    for case in sorted({trial["case"] for trial in trials}):
        case_trials = (trial for trial in trials if trial["case"] == case)
        worst_trial = max(case_trials, key=lambda trial: trial["metrics"]["max_ms"])
        times_s, rates = zip(*worst_trial["timeline"])
        axes.step(times_s, [rate / 1000 for rate in rates], where="post", label=case)
    axes.set(xlabel="Time, s", ylabel="1,000 writes/s", ylim=0)
    axes.set_title("One of three replicas fails at peak load: the worst trial")
    axes.legend()

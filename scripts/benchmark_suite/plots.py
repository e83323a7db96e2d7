"""Draws the records of trials as SVG. Only this module needs Matplotlib."""

import statistics
from collections import defaultdict

import matplotlib
from matplotlib.figure import Figure

TARGET_P99_MS = 2


def save_plots(records, output_directory):
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "axes.grid": True})
    trials = [
        record
        for record in records
        if "metrics" in record
        and (record["subject"], record["variant"]["distribution"]) == ("pipevol", "uniform")
    ]
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, case_prefix, draw in (
        ("latency-against-load", "load-", draw_latency_curve),
        ("failover", "replica-", draw_failovers),
    ):
        if selected := [trial for trial in trials if trial["case"].startswith(case_prefix)]:
            figure = Figure(figsize=(7, 3.2), layout="constrained")
            axes = figure.subplots()
            draw(axes, selected)
            axes.legend()
            figure.savefig(output_directory / f"{name}.svg", metadata={"Date": None})


def draw_latency_curve(axes, trials):
    runs_by_rate = defaultdict(list)
    for trial in trials:
        runs_by_rate[trial["metrics"]["offered_iops"] / 1000].append(trial["metrics"])
    rates = sorted(runs_by_rate)
    for key, label in (("p99_ms", "p99"), ("mean_ms", "Mean")):
        values = [[run[key] for run in runs_by_rate[rate]] for rate in rates]
        axes.plot(rates, list(map(statistics.median, values)), marker="o", label=label)
        axes.fill_between(rates, list(map(min, values)), list(map(max, values)), alpha=0.2)
    axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", label="p99 target")
    axes.set(xlabel="Offered load, 1,000 writes/s", ylabel="Write latency, ms", yscale="log")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.yaxis.set_minor_formatter("{x:g}")
    axes.set_title("The main job: median and range of the trials")


def draw_failovers(axes, trials):
    for case in sorted({trial["case"] for trial in trials}):
        case_trials = (trial for trial in trials if trial["case"] == case)
        worst_trial = max(case_trials, key=lambda trial: trial["metrics"]["max_ms"])
        times_s, rates = zip(*worst_trial["timeline"])
        axes.step(times_s, [rate / 1000 for rate in rates], where="post", label=case)
    axes.set(xlabel="Time, s", ylabel="1,000 writes/s", ylim=0)
    axes.set_title("One of three replicas fails at peak load: the worst trial")

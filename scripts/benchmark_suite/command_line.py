"""Measures pipevol, and prints the median and range of each figure as Markdown."""

import argparse
import contextlib
import fnmatch
import shlex
import sys
import time
from pathlib import Path

import harness
from harness.options import add_option, parse_binary_path, parse_count, parse_setting

from .case import DIMENSIONS
from .catalog import build_catalog
from .fixture_pool import FixturePool
from .report import format_report, format_variant
from .runner import run_cases
from .subjects import list_subjects

LARGE_MACHINE_CORE_COUNT = 16
MIN_SIZE_BYTES = 8 << 20


def main():
    parser = build_parser()
    # These two modes run no binary, so the default one need not exist.
    if any(argument.startswith(("--list", "--report")) for argument in sys.argv):
        parser.set_defaults(binary=None)
    options = parser.parse_intermixed_args()
    if options.size < MIN_SIZE_BYTES:
        parser.error(f"--size is {options.size} bytes; expected at least {MIN_SIZE_BYTES}")
    selection = select_cases(parser, options)
    if options.report:
        records = [record for path in options.report for record in harness.read_records(path)]
        print(format_report(records))
        if options.plot:
            from .plots import save_plots

            save_plots(records, options.plot)
    elif options.list:
        print(format_selection(selection, options))
    else:
        return run_benchmark([case for _, case in selection], options)
    return 0


def run_benchmark(cases, options):
    harness.exit_on_stop_signals()
    result_log = harness.ResultLog(options.output)
    run = {"command": shlex.join(sys.argv), "core_count": harness.get_core_count()}
    result_log.append_record({"run": run, "options": vars(options)})
    try:
        with contextlib.closing(FixturePool(options)) as pool:
            run_cases(cases, list_subjects(options), pool, result_log)
    finally:
        print(format_report(result_log.records))
        harness.report_progress(f"the records are in {options.output}")
    return int(any("error" in record for record in result_log.records))


def select_cases(parser, options):
    """Returns pairs of group name and case, in the order of the patterns."""
    catalog = [(group, case) for group, cases in build_catalog(options).items() for case in cases]

    def match_patterns(patterns):
        matches = {}
        for pattern in patterns:
            pairs = [
                (group, case)
                for group, case in catalog
                if group == pattern or fnmatch.fnmatchcase(case.name, pattern)
            ]
            if not pairs:
                parser.error(f"no case or group matches {pattern!r}; see --list")
            matches |= {case.name: (group, case) for group, case in pairs}
        return matches

    selected, skipped = match_patterns(options.cases or ["*"]), match_patterns(options.skip)
    return [pair for name, pair in selected.items() if name not in skipped]


def format_selection(selection, options):
    rows = []
    for group, case in selection:
        variants = "; ".join(map(format_variant, case.list_variants(options)))
        rows.append([group, case.name, case.description, variants])
    return harness.format_table(["Group", "Case", "Measures", "Variants"], rows)


def parse_named_value(text):
    name, _, value = text.partition("=")
    if not name or not value or ":" in name:
        raise argparse.ArgumentTypeError(f"invalid value {text!r}: expected NAME=VALUE")
    return name, value


def build_parser():
    def add_list(flag, parse, metavar, description):
        keywords = {"action": "append", "default": [], "help": f"{description}; repeatable"}
        parser.add_argument(flag, type=parse, metavar=metavar, **keywords)

    is_large = harness.get_core_count() >= LARGE_MACHINE_CORE_COUNT
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="case, group or glob (all)")
    add_list("--skip", str, "CASE", "a case, group or glob to exclude")
    parser.add_argument("--list", action="store_true", help="list the selected cases and exit")
    parser.add_argument("--report", nargs="+", metavar="FILE", help="summarize earlier records")
    parser.add_argument("--plot", type=Path, metavar="DIR", help="with --report: also save plots")
    harness.add_cluster_options(parser)
    parser.add_argument("--shards", type=parse_count, help="shards of each volume")
    output_path = time.strftime("target/benchmark/%Y%m%d-%H%M%S.jsonl")
    for definition in (
        ("--output", Path, output_path, "the JSON-lines file to append to"),
        ("--repeats", parse_count, 3, "trials of each variant and subject"),
        ("--duration", harness.parse_duration, "3s", "the measured time of a trial"),
        ("--warmup", harness.parse_duration, "300ms", "the load before the measured time"),
        ("--time-limit", harness.parse_duration, "600m", "start no trial after this time"),
        ("--size", harness.parse_size, "1G", "the size of the full volume"),
        ("--rate", parse_count, 400_000 if is_large else 80_000, "the main job's writes/s"),
        ("--connections", parse_count, 4 if is_large else 2, "connections at depth 256"),
        ("--peak-connections", parse_count, 4 if is_large else 2, "each has depth 256"),
        ("--tmpfs-dir", Path, "/dev/shm", "a directory on tmpfs"),
        ("--disk-dir", Path, "/var/tmp", "a directory on a real disk"),
    ):
        add_option(parser, *definition)
    for name, values in DIMENSIONS.items():
        description = "replaces each case's own values; repeatable"
        parser.add_argument(f"--{name}", action="append", choices=values, help=description)
    parser.add_argument("--full-matrix", action="store_true", help="run every combination")
    parser.add_argument("--baseline", type=parse_binary_path, help="also measure this binary")
    add_list("--compare", parse_setting, "ROLE.KEY=VALUE", "also measure with this config key")
    add_list("--compare-shards", parse_count, "N", "also measure with this shard count")
    add_list("--peer", parse_named_value, "NAME=URI", "also measure, and OVERWRITE, an NBD export")
    add_list("--reference", parse_named_value, "NAME=COMMAND", "also run this write benchmark")
    return parser

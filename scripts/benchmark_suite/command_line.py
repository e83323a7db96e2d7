"""Measures pipevol, and prints the median and range of each figure as Markdown."""

import argparse
import fnmatch
import math
import shlex
import sys
import time
from pathlib import Path

import harness
from harness.options import add_option, parse_binary_path, parse_count, parse_setting

from .case import DIMENSIONS
from .catalog import build_catalog
from .report import format_report, format_variant
from .runner import run_cases
from .subjects import list_subjects

LARGE_MACHINE_CORE_COUNT = 16
MIN_SIZE_BYTES = 8 << 20
# By flag, its description and the defaults that it replaces.
PRESETS = {
    "--small": (
        "fit a 24 GB disk and 64 GiB of memory",
        {"size": "8G", "large_size": "8G", "batch": 4},
    ),
    "--quick": (
        "one 3 s trial of each case's first variant on 1 GiB, with compact output",
        {
            "size": "1G",
            "large_size": "1G",
            "duration": "3s",
            "warmup": "1s",
            "repeats": 1,
            "batch": 100,
            "compact": True,
        },
    ),
}


def main():
    parser = build_parser()
    options = parse_options(parser)
    selection = select_cases(parser, options)
    if options.report:
        records = [record for path in options.report for record in harness.read_records(path)]
        print(format_report(records, options.compact))
        if options.plot:
            from .plots import save_plots

            save_plots(records, options.plot)
    elif options.list:
        print(format_selection(selection, options))
    else:
        return run_benchmark([case for _, case in selection], options)
    return 0


def parse_options(parser):
    # These two modes run no binary, so the default one need not exist.
    if any(argument.startswith(("--list", "--report")) for argument in sys.argv):
        parser.set_defaults(binary=None)
    for flag, (_, defaults) in PRESETS.items():
        if flag in sys.argv:
            parser.set_defaults(**defaults)
    options = parser.parse_intermixed_args()
    options.client = options.client or options.binary
    for flag, size_bytes in (("--size", options.size), ("--large-size", options.large_size)):
        if size_bytes < MIN_SIZE_BYTES:
            parser.error(f"{flag} is {size_bytes} bytes; expected at least {MIN_SIZE_BYTES}")
    for name in dict(options.peer_pids).keys() - dict(options.peer).keys():
        parser.error(f"--peer-pids names {name!r}, but no --peer does")
    return options


def run_benchmark(cases, options):
    harness.exit_on_stop_signals()
    result_log = harness.ResultLog(options.output)
    run = {"command": shlex.join(sys.argv), "core_count": harness.get_core_count()}
    result_log.append_record({"run": run, "options": vars(options)})
    try:
        run_cases(cases, list_subjects(options), options, result_log)
    finally:
        print(format_report(result_log.records, options.compact))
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


def parse_named_pids(text):
    name, value = parse_named_value(text)
    pids = list(map(parse_count, value.split(",")))
    for pid in pids:
        if not Path(f"/proc/{pid}").exists():
            raise argparse.ArgumentTypeError(f"no process has the id {pid}")
    return name, pids


def parse_factor(text):
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"invalid factor {text!r}: expected a positive number")
    return float(text)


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
    parser.add_argument("--compact", action="store_true", help="print only medians, in columns")
    for flag, (description, _) in PRESETS.items():
        parser.add_argument(flag, action="store_true", help=description)
    harness.add_cluster_options(parser)
    parser.add_argument("--client", type=parse_binary_path, help="generates all load (--binary)")
    parser.add_argument("--shards", type=parse_count, help="shards of each volume")
    output_path = time.strftime("target/benchmark/%Y%m%d-%H%M%S.jsonl")
    for definition in (
        ("--output", Path, output_path, "the JSON-lines file to append to"),
        ("--repeats", parse_count, 3, "trials of each variant and subject"),
        ("--batch", parse_count, 1, "trials on one cluster before the next subject runs"),
        ("--duration", harness.parse_duration, "60s", "the measured time of a headline trial"),
        ("--warmup", harness.parse_duration, "5s", "the load before the measured time"),
        ("--time-limit", harness.parse_duration, "1440m", "start no trial after this time"),
        ("--size", harness.parse_size, "16G", "the main volume; a tenant's is a sixteenth"),
        ("--large-size", harness.parse_size, "50GB", "the volume of main-snapshots"),
        ("--rate-scale", parse_factor, 1, "multiplies each open-loop rate of reads or writes"),
        ("--connections", parse_count, 4 if is_large else 2, "connections at depth 256"),
        ("--tmpfs-dir", Path, "/dev/shm", "a directory on tmpfs"),
        ("--disk-dir", Path, "/var/tmp", "a directory on a real disk"),
    ):
        add_option(parser, *definition)
    for name, values in DIMENSIONS.items():
        description = "replaces each case's own values; repeatable"
        parser.add_argument(f"--{name}", action="append", choices=values, help=description)
    parser.add_argument("--full-matrix", action="store_true", help="run every combination")
    parser.add_argument("--stages", action="store_true", help="print `volume stats` after a trial")
    parser.add_argument("--no-probe", action="store_true", help="do not measure the disk with fio")
    description = "also measure this build of experiments/write_path_model, as a control"
    parser.add_argument("--model", type=parse_binary_path, metavar="BINARY", help=description)
    add_list("--baseline", parse_binary_path, "BINARY", "also measure this build")
    add_list("--compare", parse_setting, "ROLE.KEY=VALUE", "also measure with this config key")
    add_list("--compare-shards", parse_count, "N", "also measure with this shard count")
    add_list("--peer", parse_named_value, "NAME=URI", "also measure, and OVERWRITE, an NBD export")
    add_list("--peer-pids", parse_named_pids, "NAME=PID,...", "count these processes' CPU time")
    description = "the storage of the variants in which the peers run (disk)"
    parser.add_argument(
        "--peer-storage", choices=("disk", "tmpfs"), default="disk", help=description
    )
    add_list("--reference", parse_named_value, "NAME=COMMAND", "also run this write benchmark")
    return parser

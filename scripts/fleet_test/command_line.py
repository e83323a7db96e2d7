"""Runs a fleet of real processes under checked load and through failures, on this machine."""

import argparse
import contextlib
import shutil
import tempfile
import time
from pathlib import Path

import harness
from harness.options import add_option, parse_count
from harness.results import format_metrics, format_number

from .fleet import Fleet, count_listen_overflows
from .phases import ETCD_PHASES, PHASES
from .tenant import BLOCK_BYTES

DEFAULT_RACK_COUNT = 10
VOLUMES_PER_NODE = 15
# Three copies must fit in separate racks after the loss of one.
MIN_RACK_COUNT = 4


def main():
    options = parse_options()
    harness.exit_on_stop_signals()
    harness.raise_open_file_limit()
    result_log = harness.ResultLog(options.output)
    result_log.append_record({"options": vars(options)})
    skipped_names = [*options.skip, *(() if options.etcd else ETCD_PHASES)]
    skipped_names += [] if options.chromium else ["page"]
    with contextlib.ExitStack() as cleanup:
        log_directory = cleanup.enter_context(tempfile.TemporaryDirectory())
        archive_path = str(options.output.resolve().with_suffix(".logs"))
        cleanup.callback(shutil.make_archive, archive_path, "gztar", log_directory)
        fleet = Fleet(options, cleanup, log_directory)
        try:
            for name in PHASES:
                if name == "start" or (fleet.load and name not in skipped_names):
                    result_log.append_record(run_phase(name, fleet))
        finally:
            print(format_report(result_log.records[1:]), flush=True)
    harness.report_progress(f"wrote {options.output} and {archive_path}.tar.gz")
    return int(any(record.get("errors") for record in result_log.records))


def run_phase(name, fleet):
    def collect_statistics():
        if fleet.load:
            load_metrics, messages = fleet.load.collect_statistics()
            metrics.update(load_metrics)
            errors.extend(messages)

    harness.report_progress(f"{name}: started")
    metrics, errors = {}, []
    initial_overflow_count = count_listen_overflows()
    for step in (lambda: PHASES[name](fleet, metrics), collect_statistics):
        try:
            step()
        except Exception as error:
            errors.append(f"{type(error).__name__}: {error}")
    metrics["listen_overflow_count"] = count_listen_overflows() - initial_overflow_count
    metrics["file_system_used_gib"] = shutil.disk_usage(fleet.options.data_dir).used / (1 << 30)
    harness.report_progress("\n".join([f"{name}: {format_metrics(metrics)}", *errors]))
    return {"phase": name, "metrics": metrics, "errors": errors}


def format_report(records):
    rows = []
    for record in records:
        pairs = [(key, format_number(value)) for key, value in record["metrics"].items()]
        pairs += [("ERROR", message) for message in record["errors"]]
        rows += [(record["phase"], *pair) for pair in pairs]
    return harness.format_table(["Phase", "Metric", "Value"], rows)


def parse_options():
    parser = build_parser()
    options = parser.parse_args()
    options.rack_size = options.rack_size or max(2, options.nodes // DEFAULT_RACK_COUNT)
    options.controllers = options.controllers or options.nodes
    options.volumes = options.volumes or VOLUMES_PER_NODE * options.nodes
    options.rate = options.rate or options.volumes
    if options.rack_size < 2 or options.nodes < MIN_RACK_COUNT * options.rack_size:
        parser.error(f"--nodes and --rack-size must give {MIN_RACK_COUNT} racks of 2 nodes or more")
    if options.volume_data < BLOCK_BYTES:
        parser.error(f"--volume-data must be at least {BLOCK_BYTES} bytes")
    if (options.control_cores or 0) >= harness.get_core_count():
        parser.error("--control-cores must leave a core to the other processes")
    if options.etcd and not shutil.which("etcd"):
        parser.error("--etcd needs the etcd program on PATH")
    return options


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    harness.add_cluster_options(parser)
    parser.add_argument("--etcd", action="store_true", help="run 3 managers on 3 etcd members")
    skippable_names = list(PHASES)[1:]
    parser.add_argument("--skip", action="append", default=[], choices=skippable_names)
    core_count = harness.get_core_count()
    for definition in (
        ("--nodes", parse_count, 400, "replica nodes"),
        ("--rack-size", parse_count, None, "replica nodes in a rack (a tenth of --nodes)"),
        ("--controllers", parse_count, None, "controller nodes (as many as --nodes)"),
        ("--volumes", parse_count, None, "attached volumes (15 for each replica node)"),
        ("--shards", parse_count, 1, "shards of each volume"),
        ("--volume-data", harness.parse_size, "256K", "the data in each volume"),
        ("--rate", parse_count, None, "requests/s over all volumes (as many as --volumes)"),
        ("--workers", parse_count, max(2, core_count // 4), "load processes"),
        ("--api-threads", parse_count, 2 * core_count, "concurrent create and attach requests"),
        ("--control-cores", parse_count, None, "cores that only the managers and etcd use"),
        ("--duration", harness.parse_duration, "30s", "the length of the steady-state phase"),
        ("--replacement-grace", harness.parse_duration, "5s", "replaces the manager's 60 s"),
        ("--timeout", harness.parse_duration, "120s", "the limit on each wait"),
        ("--data-dir", Path, "/dev/shm", "the parent directory of all data"),
        ("--chromium", Path, None, "the browser of the page phase, which needs Playwright"),
        ("--screenshots", Path, "target/fleet-test/screenshots", "the page phase's output"),
        ("--output", Path, time.strftime("target/fleet-test/%Y%m%d-%H%M%S.jsonl"), "the records"),
    ):
        add_option(parser, *definition)
    return parser

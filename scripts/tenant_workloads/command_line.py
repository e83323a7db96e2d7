"""Runs tenants' software on temporary clusters, through node failures, and checks its data."""

import argparse
import os
import time
import traceback
from pathlib import Path

import harness
from harness.guest_machine import KERNEL_OPTION, find_missing_kernel
from harness.options import add_option, exit_unless_installed, parse_count
from harness.results import format_metrics

from . import guest, images, postgres, postgres_backup
from .faults import MIN_RATE
from .file_systems import EXT4, XFS

# Each has list_programs(), run_workload(cluster, options) and run_negative_tests(cluster, options).
WORKLOADS = {"ext4": EXT4, "xfs": XFS, "postgres": postgres, "images": images, "guest": guest}
WORKLOADS["postgres-backup"] = postgres_backup


def main():
    extend_search_path()
    options = parse_options()
    harness.exit_on_stop_signals()
    rows = [[name, *run_in_cluster(name, options)] for name in options.workloads]
    print(harness.format_table(["Workload", "Result", "Details"], rows))
    return int(any(result != "passed" for _, result, _ in rows))


def run_in_cluster(name, options):
    """Returns the workload's result and its details."""
    harness.report_progress(f"{name}: started")
    start_time = time.monotonic()
    workload = WORKLOADS[name]
    run_test = workload.run_negative_tests if options.negative else workload.run_workload
    log_directory = options.log_dir / name
    up_arguments = ["--fault-injection", *getattr(workload, "UP_ARGUMENTS", [])]
    try:
        with harness.TemporaryCluster(
            options.binary, options.data_dir, up_arguments, options.settings, log_directory
        ) as cluster:
            metrics = run_test(cluster, options) or {}
    except Exception as error:
        traceback.print_exc()
        harness.report_progress(f"{name}: failed; the nodes' logs are in {log_directory}")
        return "FAILED", f"{type(error).__name__}: {error}".splitlines()[0]
    return "passed", format_metrics(metrics | {"duration_s": time.monotonic() - start_time})


def extend_search_path():
    """Debian keeps PostgreSQL's server programs outside PATH."""
    directories = sorted(map(str, Path("/usr/lib/postgresql").glob("*/bin")), reverse=True)
    os.environ["PATH"] = os.pathsep.join([*directories, os.environ["PATH"]])


def parse_options():
    parser = build_parser()
    options = parser.parse_intermixed_args()
    options.workloads = options.workloads or list(WORKLOADS)
    packages = {}
    for name in options.workloads:
        if name not in WORKLOADS:
            parser.error(f"unknown workload {name!r}: expected one of {', '.join(WORKLOADS)}")
        packages |= WORKLOADS[name].list_programs()
    if options.rate < MIN_RATE:
        parser.error(f"--rate is {options.rate}, expected at least {MIN_RATE}")
    if "guest" in options.workloads:
        packages |= find_missing_kernel(options.kernel)
    exit_unless_installed(parser, packages)
    if "losetup" in packages and os.geteuid() != 0:
        parser.exit(2, "error: ext4, xfs and postgres mount a file system, which needs root\n")
    return options


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "workloads", nargs="*", metavar="WORKLOAD", help=f"{', '.join(WORKLOADS)} (all)"
    )
    harness.add_cluster_options(parser)
    parser.add_argument(
        "--negative", action="store_true", help="corrupt the data, and expect the checks to fail"
    )
    log_directory = time.strftime("target/test-workloads/%Y%m%d-%H%M%S")
    for definition in (
        ("--rounds", parse_count, 1, "repetitions of the fault sequence"),
        ("--rate", parse_count, 100, "the limit on file operations/s or transactions/s"),
        ("--scale", parse_count, 2, "pgbench's scale factor, about 15 MiB each"),
        ("--seed", parse_count, 1, "selects the operations and their data"),
        KERNEL_OPTION,
        ("--data-dir", Path, "/dev/shm", "the parent directory of the clusters"),
        ("--log-dir", Path, log_directory, "receives the nodes' logs"),
    ):
        add_option(parser, *definition)
    return parser

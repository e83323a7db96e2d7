"""Runs a replica node on a block device that stalls flushes and drops unflushed sectors."""

import argparse
import os
import time
from functools import partial
from pathlib import Path

import harness
from harness.guest_machine import GUEST_PROGRAMS, KERNEL_OPTION, find_missing_kernel
from harness.options import add_binary_option, add_option, exit_unless_installed, parse_count
from harness.results import format_metrics

from . import power_loss, stalls
from .device import create_device

# Without lazy initialization, the file system starts no I/O of its own.
FORMAT_COMMANDS = {
    "ext4": ["mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0"],
    "xfs": ["mkfs.xfs", "-q"],
}
FORMAT_PACKAGES = {"ext4": "e2fsprogs", "xfs": "xfsprogs"}
LOOP_PROGRAMS = {"nbdfuse": "libnbd-bin", "losetup": "mount"}
PROGRAMS_BY_TEST = {
    "device": GUEST_PROGRAMS | {"fio": "fio"},
    "stall": GUEST_PROGRAMS,
    "power-loss": LOOP_PROGRAMS,
    "negative": LOOP_PROGRAMS | {"fio": "fio", "cc": "gcc"},
}
OMITTED_SYNC_GLOBS = ("*.journal", "*.manifest")
MIN_STALL_S = 1


def main():
    options = parse_options()
    harness.exit_on_stop_signals()
    rows = [
        run_check(*check, options) for test in options.tests for check in iter_checks(test, options)
    ]
    print(harness.format_table(["Check", "File system", "Result", "Details", "Device"], rows))
    return int(any(row[2] != "passed" for row in rows))


def iter_checks(test, options):
    """Yields the first three arguments of run_check."""
    if test == "device":
        yield "device", None, stalls.check_guest_device
    if test == "negative":
        yield "negative: stall on a loop device", None, stalls.check_loop_device
    for file_system in options.file_systems:
        logs = {"log_directory": options.log_dir / f"{test}-{file_system}"}
        if test == "stall":
            for scenario in stalls.SCENARIOS:
                check = partial(stalls.check_volume, file_system=file_system, scenario=scenario)
                yield f"stall: {scenario}", file_system, check
        if test == "power-loss":
            for name, load in power_loss.LOADS.items():
                directory = logs["log_directory"] / name.replace(" ", "-")
                check = partial(power_loss.check_power_loss, log_directory=directory, load=load)
                yield f"{test}: {name}", file_system, check
        if test == "negative":
            for glob in options.omit_syncs or OMITTED_SYNC_GLOBS:
                check = partial(power_loss.check_omitted_syncs, glob=glob, **logs)
                yield f"negative: no sync of {glob}", file_system, check


def run_check(name, file_system, check, options):
    """Returns a row of the result table."""
    harness.report_progress(f"{name} ({file_system or 'no file system'}): started")
    with create_device(options.data_dir, FORMAT_COMMANDS.get(file_system)) as (device, directory):
        try:
            result = "passed", format_metrics(check(device, directory, options) or {})
        except (harness.HarnessError, OSError) as error:
            harness.report_progress(f"{name}: {error}")
            result = "FAILED", str(error).splitlines()[0]
    return [name, file_system or "", *result, format_metrics(dict(sorted(device.counters.items())))]


def parse_options():
    parser = build_parser()
    options = parser.parse_intermixed_args()
    options.tests = options.tests or list(PROGRAMS_BY_TEST)
    options.file_systems = options.file_systems or list(FORMAT_COMMANDS)
    packages = {FORMAT_COMMANDS[name][0]: FORMAT_PACKAGES[name] for name in options.file_systems}
    for test in options.tests:
        if test not in PROGRAMS_BY_TEST:
            parser.error(f"unknown test {test!r}: expected one of {', '.join(PROGRAMS_BY_TEST)}")
        packages |= PROGRAMS_BY_TEST[test]
    if not MIN_STALL_S <= options.stall <= options.duration:
        parser.error(f"--stall is {options.stall:g} s; expected {MIN_STALL_S} s to --duration")
    if GUEST_PROGRAMS.keys() <= packages.keys():
        packages |= find_missing_kernel(options.kernel)
    exit_unless_installed(parser, packages)
    if "losetup" in packages and os.geteuid() != 0:
        parser.exit(2, "error: power-loss and negative use a loop device, which needs root\n")
    return options


def build_parser():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    description = f"{', '.join(PROGRAMS_BY_TEST)} (all)"
    parser.add_argument("tests", nargs="*", metavar="TEST", help=description)
    add_binary_option(parser)
    parser.add_argument(
        "--file-system",
        dest="file_systems",
        action="append",
        choices=FORMAT_COMMANDS,
        help="(both)",
    )
    description = f"negative: the files that are not synced ({', '.join(OMITTED_SYNC_GLOBS)})"
    parser.add_argument("--omit-syncs", action="append", metavar="GLOB", help=description)
    log_directory = time.strftime("target/test-disk-faults/%Y%m%d-%H%M%S")
    for definition in (
        ("--stall", harness.parse_duration, "6s", "the length of each flush stall"),
        ("--duration", harness.parse_duration, "42s", "the load of each stall check"),
        ("--rounds", parse_count, 40, "power losses under load on each file system"),
        ("--shards", parse_count, 2, "shards of each volume in those rounds"),
        (
            "--seed",
            parse_count,
            1,
            "selects their requests and the kinds of loss, not their timing",
        ),
        KERNEL_OPTION,
        ("--data-dir", Path, "/dev/shm", "the parent directory of the device's image"),
        ("--log-dir", Path, log_directory, "receives the nodes' logs of those rounds"),
    ):
        add_option(parser, *definition)
    return parser

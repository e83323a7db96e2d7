"""Runs the CSI driver and its deployment files under a real orchestrator."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import harness
from harness.guest_machine import GUEST_PROGRAMS, KERNEL_OPTION, find_missing_kernel
from harness.options import add_binary_option, add_option

from . import kubernetes, nomad

SCENARIOS = {"nomad": nomad, "kubernetes": kubernetes}


def main() -> int:
    options = parse_options()
    harness.exit_on_stop_signals()
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
        SCENARIOS[options.scenario].run_scenario(Path(directory), options)
    print(f"{options.scenario}: passed in {time.monotonic() - started_at:.0f} s")
    return 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=SCENARIOS)
    add_binary_option(parser)
    for definition in (
        KERNEL_OPTION,
        ("--data-dir", Path, "/dev/shm", "the parent directory of the temporary files"),
        ("--base-image", str, None, "`kubernetes`: BASE_IMAGE of packaging/Containerfile"),
        ("--snapshot-crds", Path, None, "`kubernetes`: external-snapshotter's client/config/crd"),
    ):
        add_option(parser, *definition)
    options = parser.parse_args()
    if options.scenario == "kubernetes" and not (options.base_image and options.snapshot_crds):
        parser.error("kubernetes needs --base-image and --snapshot-crds")
    programs = [*GUEST_PROGRAMS, *SCENARIOS[options.scenario].REQUIRED_PROGRAMS]
    missing = [program for program in programs if not shutil.which(program)]
    if missing := missing + list(find_missing_kernel(options.kernel)):
        parser.error(f"not found: {', '.join(missing)}; see docs/{options.scenario}.md")
    return options

"""Tests mapped devices under faults. Every daemon runs in an emulated guest."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import harness
from handover_test.guest import STEPS_PATH as SYSTEMD_STEPS_PATH
from handover_test.guest import parse_guest_output
from handover_test.services import SYSTEMD_PROGRAMS, UNIT_DIRECTORY
from harness.guest_machine import (
    GUEST_PROGRAMS,
    KERNEL_OPTION,
    boot_guest,
    find_missing_kernel,
    get_initramfs_root,
)
from harness.options import add_binary_option, add_option, exit_unless_installed

STEPS_PATH = Path(__file__).with_name("guest-steps.sh")
PACKAGES = {"fio": "fio", "mke2fs": "e2fsprogs", "resize2fs": "e2fsprogs", "e2fsck": "e2fsprogs"}
START = ["start_cluster", "start_mapper", "map_volume"]
MOUNT = ["mount_volume", "start_load"]
END = ["stop_load", "check_file_system", "check_unmap"]


def run_under_load(*faults: str) -> list[str]:
    steps = [step for fault in faults for step in (fault, "wait_for_load")]
    return [*START, *MOUNT, *steps, *END]


SCENARIOS = {
    "short": [
        *run_under_load("kill_mapper", "kill_controller", "kill_replica", "grow_volume"),
        "check_replaced_export",
    ],
    "faults": run_under_load(
        "kill_mapper",
        "restart_controller",
        "kill_controller",
        "grow_volume",
        "kill_controller_and_mapper",
        "pause_controller",
        "stop_controller",
        "kill_replica",
        "grow_volume",
    ),
    # Each reports the pause of one fault.
    "crash": run_under_load("kill_controller"),
    "restart": run_under_load("restart_controller", "kill_mapper", "grow_volume"),
    "errors": [
        *START,
        "check_refusals",
        "check_names",
        "check_outage",
        "check_unmap",
        "check_replaced_export",
        "check_interrupted_commands",
    ],
    "systemd": [
        *("start_systemd", "start_services", "start_mapper_service", "map_volume 1"),
        *MOUNT,
        *("restart_service pipevol-mapper", "wait_for_load"),
        *("restart_service pipevol@controller", "wait_for_load", "grow_volume"),
        *END,
    ],
}


def main() -> int:
    options = parse_options()
    harness.exit_on_stop_signals()
    for scenario in options.scenarios:
        started_at = time.monotonic()
        with tempfile.TemporaryDirectory(dir=options.data_dir) as directory:
            run_scenario(scenario, Path(directory), options)
        print(f"{scenario}: passed in {time.monotonic() - started_at:.0f} s")
    return 0


def run_scenario(scenario: str, directory: Path, options: argparse.Namespace) -> None:
    programs = {f"usr/sbin/{name}": name for name in PACKAGES}
    programs["usr/sbin/pipevol"] = str(options.binary)
    steps = [f"IO_TIMEOUT_S={options.io_timeout:.0f}", STEPS_PATH.read_text()]
    if scenario == "systemd":
        programs |= SYSTEMD_PROGRAMS
        shutil.copytree(UNIT_DIRECTORY, get_initramfs_root(directory) / "etc/systemd/system")
        steps.insert(0, SYSTEMD_STEPS_PATH.read_text())
    steps_path = directory / "steps.sh"
    steps_path.write_text("\n".join(steps))
    with boot_guest(directory, options.kernel, [], steps_path, programs, "3G") as guest:
        for step in SCENARIOS[scenario]:
            output = guest.run_step(step)
            if step == "stop_load":
                print(f"{scenario}: the longest request took {parse_guest_output(output):.0f} ms")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    add_binary_option(parser)
    for definition in (
        KERNEL_OPTION,
        ("--io-timeout", harness.parse_duration, "15s", "the volume's I/O timeout"),
        ("--data-dir", Path, "/dev/shm", "the parent directory of the guest's files"),
    ):
        add_option(parser, *definition)
    options = parser.parse_args()
    packages = PACKAGES | GUEST_PROGRAMS | find_missing_kernel(options.kernel)
    if "systemd" in options.scenarios:
        packages |= {"systemctl": "systemd"}
    exit_unless_installed(parser, packages)
    return options

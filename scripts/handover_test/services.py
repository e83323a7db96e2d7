"""The packaged services under systemd in a guest, which uses a volume through its kernel."""

import argparse
import shutil
from pathlib import Path

from harness import TemporaryCluster
from harness.guest_machine import boot_guest, get_initramfs_root

from .guest import PROGRAMS, STEPS_PATH, parse_guest_output
from .rounds import FIO_ARGUMENTS

UNIT_DIRECTORY = Path(__file__).resolve().parents[2] / "packaging/systemd"
SYSTEMD_PROGRAMS = {
    "usr/sbin/systemd": "/lib/systemd/systemd",
    "usr/sbin/systemctl": "systemctl",
    "usr/sbin/setpriv": "setpriv",
    "usr/sbin/unshare": "unshare",
}


def run_scenario(cluster: TemporaryCluster, options: argparse.Namespace) -> dict[str, float]:
    """Every daemon runs in the guest, under emulation, so the result says nothing about speed."""
    shutil.copytree(UNIT_DIRECTORY, get_initramfs_root(cluster.directory) / "etc/systemd/system")
    programs = PROGRAMS | SYSTEMD_PROGRAMS | {"usr/sbin/pipevol": str(options.binary)}
    with boot_guest(cluster.directory, options.kernel, [], STEPS_PATH, programs, "3G") as guest:
        for step in ("start_systemd", "start_services", "connect_local_volume"):
            guest.run_step(step)
        guest.run_step(f"start_fio kernel {' '.join(FIO_ARGUMENTS)}")
        for _ in range(options.rounds):
            for role in ("manager", "replica", "controller"):
                guest.run_step(f"reload_service {role}")
                guest.run_step("wait_for_writes kernel")
            guest.run_step("restart_cluster")
            guest.run_step("wait_for_writes kernel")
        guest.run_step("check_refused_reload")
        guest.run_step("wait_for_writes kernel")
        return {"Kernel NBD, emulated": parse_guest_output(guest.run_step("stop_fio kernel"))}

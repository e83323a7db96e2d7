"""Restarts nodes or migrates volumes under real clients, and reports their longest requests."""

import argparse
from pathlib import Path

import harness
from harness.guest_machine import GUEST_PROGRAMS, KERNEL_OPTION, find_missing_kernel
from harness.options import add_option, exit_unless_installed, parse_count

from . import guest, libvirt, migration, server, services

SCENARIOS = {
    "server": server.run_scenario,
    "guest": guest.run_scenario,
    "systemd": services.run_scenario,
    "migration": migration.run_guest_scenario,
    "libvirt": libvirt.run_scenario,
    "move": migration.run_move_scenario,
}
UP_ARGUMENTS = ["--encrypt-loopback", "--controllers", "2"]


def main() -> int:
    options = parse_options()
    harness.exit_on_stop_signals()
    with harness.TemporaryCluster(
        options.binary, options.data_dir, UP_ARGUMENTS, options.settings, options.log_dir
    ) as cluster:
        latencies_ms = SCENARIOS[options.scenario](cluster, options)
    rows = [[client, f"{latency_ms:.0f}"] for client, latency_ms in latencies_ms.items()]
    print(harness.format_table(["Client", "Longest request (ms)"], rows))
    return 0


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=SCENARIOS)
    harness.add_cluster_options(parser)
    parser.add_argument(
        "--command",
        default="cluster restart",
        help="what to run in each round; `status` gives a control (cluster restart)",
    )
    parser.add_argument("--control", action="store_true", help="`migration` moves no volume")
    parser.add_argument(
        "--degraded", action="store_true", help="the migrated volumes have a silent stale replica"
    )
    parser.add_argument(
        "--kill-qemu", action="store_true", help="`migration` also kills each QEMU in the middle"
    )
    for definition in (
        ("--rounds", parse_count, 3, "repetitions of the command, or migrations there and back"),
        ("--rate", parse_count, 80_000, "writes/s of the busy volume of `server`"),
        KERNEL_OPTION,
        ("--data-dir", Path, "/dev/shm", "the parent directory of the cluster"),
        ("--log-dir", Path, "target/test-handover", "receives the nodes' logs"),
    ):
        add_option(parser, *definition)
    options = parser.parse_args()
    packages = {"fio": "fio"}
    if options.scenario in ("guest", "systemd", "migration", "libvirt"):
        packages |= GUEST_PROGRAMS | {"nbd-client": "nbd-client"}
        packages |= find_missing_kernel(options.kernel)
    if options.scenario == "systemd":
        packages |= {"systemctl": "systemd"}
    if options.scenario == "libvirt":
        packages |= {"virsh": "libvirt-clients", "libvirtd": "libvirt-daemon-driver-qemu"}
    exit_unless_installed(parser, packages)
    return options

"""A guest that runs a local cluster, the mapper and an orchestrator's node agent."""

import argparse
import contextlib
from collections.abc import Iterator
from pathlib import Path

from harness import HarnessError, report_progress
from harness.guest_machine import Guest, boot_guest
from mapping_test.command_line import STEPS_PATH as MAPPING_STEPS_PATH

REPOSITORY = Path(__file__).resolve().parents[2]
STEPS_PATH = Path(__file__).with_name("guest-steps.sh")
# Emulation on a busy machine makes every step slow.
TIMEOUT_S = 600


@contextlib.contextmanager
def boot_node(
    directory: Path, options: argparse.Namespace, programs: list[str], network_options: str
) -> Iterator[Guest]:
    """The guest has no default route. On an error, it prints its logs."""
    steps_path = directory / "steps.sh"
    steps_path.write_text(MAPPING_STEPS_PATH.read_text() + STEPS_PATH.read_text())
    guest_programs = {f"usr/sbin/{name}": name for name in programs}
    guest_programs["usr/sbin/pipevol"] = str(options.binary)
    devices = ["-netdev", f"user,id=network,ipv6=off{network_options}", "-smp", "4"]
    devices += ["-device", "virtio-net-pci,netdev=network,romfile="]
    with boot_guest(directory, options.kernel, devices, steps_path, guest_programs, "6G") as guest:
        try:
            for step in ("start_cluster", "start_mapper", "prepare_node"):
                guest.run_step(step)
            yield guest
        except HarnessError:
            report_progress(guest.run_step("print_logs"))
            raise

"""The controller restarts while a guest with a vhost-user-blk disk is paused.

Expected: the guest's reads continue. --control restarts the controller before the pause.
The guest is a boot sector that reads through the firmware's virtio-blk driver.
"""

import json
import subprocess

from harness.commands import HarnessError, wait_until
from harness.guest_machine import QEMU, format_vhost_arguments
from known_bugs.fault_cluster import (
    IS_CONTROL,
    SETUP_TIMEOUT_S,
    FaultCluster,
    connect_client,
    run_test,
    write_and_flush,
)

OBSERVATION_S = 15
BOOT_CODE = bytes.fromhex(
    "31c0 8ec0"  # es = 0
    "b80102 bb0080 b90100 ba8000 cd13"  # Read the first sector to es:0x8000.
    "72ec"  # Start again if the read has failed.
    "e6e9"  # Write one byte to the debug console.
    "fb f4 ebe6"  # Wait for the timer interrupt, and start again.
)
BOOT_SECTOR = BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa"


class Guest:
    def __init__(self, directory, socket_path):
        self._console_path = directory / "console"
        self._console_path.touch()
        arguments = [QEMU, "-nodefaults", "-display", "none", "-accel", "tcg", "-qmp", "stdio"]
        arguments += ["-m", "64M", "-machine", "q35,memory-backend=memory"]
        arguments += ["-object", "memory-backend-memfd,id=memory,size=64M,share=on"]
        arguments += ["-debugcon", f"file:{self._console_path}"]
        arguments += format_vhost_arguments("disk", socket_path)
        self._qemu = subprocess.Popen(
            arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def __enter__(self):
        self.execute_command("qmp_capabilities")
        return self

    def __exit__(self, *_):
        self._qemu.kill()
        self._qemu.wait()

    def execute_command(self, command):
        print(json.dumps({"execute": command}), file=self._qemu.stdin, flush=True)
        for reply in map(json.loads, self._qemu.stdout):
            assert "error" not in reply, reply
            if "return" in reply:
                return reply["return"]
        raise ConnectionError(f"QEMU has exited during {command}")

    def is_connected(self):
        devices = self.execute_command("query-chardev")
        return not any(device["filename"].startswith("disconnected:") for device in devices)

    def wait_for_reads(self, timeout_s):
        """One more byte may belong to a read that has already completed."""
        read_count = self._console_path.stat().st_size + 2
        wait_until(
            lambda: self._console_path.stat().st_size >= read_count, "the guest reads", timeout_s
        )


def find_violation():
    with FaultCluster(1) as cluster:
        with connect_client(cluster.create_volume("db", "16M", ["--replicas", 1])) as client:
            write_and_flush(client, BOOT_SECTOR)
        cluster.retry_command("volume", "detach", "db")
        socket_path = cluster.run_command("volume", "attach", "db", "--frontend", "vhost-user-blk")
        with Guest(cluster.directory, socket_path) as guest:
            guest.wait_for_reads(SETUP_TIMEOUT_S)
            if IS_CONTROL:
                restart_controller(cluster, guest)
                guest.wait_for_reads(SETUP_TIMEOUT_S)
            guest.execute_command("stop")
            if not IS_CONTROL:
                restart_controller(cluster, guest)
            guest.execute_command("cont")
            try:
                guest.wait_for_reads(OBSERVATION_S)
            except HarnessError:
                guest.execute_command("query-status")
                return f"the guest has completed no read for {OBSERVATION_S} s"
            return None


def restart_controller(cluster, guest):
    cluster.stop_nodes("controller-1")
    wait_until(lambda: not guest.is_connected(), "QEMU notices the stop", SETUP_TIMEOUT_S)
    cluster.start_nodes()
    cluster.wait_until_healthy("db", SETUP_TIMEOUT_S)
    wait_until(guest.is_connected, "QEMU reconnects its socket", SETUP_TIMEOUT_S)


run_test(find_violation)

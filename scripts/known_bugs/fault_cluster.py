"""The cluster and the faults that the tests of the open bugs share.

A test exits with 1 while its bug shows, with 0 otherwise, and with 2 if its set-up fails. With
--control it omits the trigger. Only runner.py may start one, because it provides the namespaces.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tomllib
import traceback
from pathlib import Path

from harness.cluster import TemporaryCluster
from harness.commands import HarnessError, run_command, unmount_file_system, wait_until
from harness.nbd import CMD_FLUSH, NbdClient

IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE, MIB = 4096, 1 << 20
OLD_DATA, NEW_DATA = (label + os.urandom(BLOCK_SIZE - 3) for label in (b"OLD", b"NEW"))
SETUP_TIMEOUT_S = 120


def run_test(find_violation):
    """find_violation() returns the description of a wrong result, or None."""
    try:
        assert "PIPEVOL_IS_ISOLATED" in os.environ, "run this through scripts/test-known-bugs"
        violation = find_violation()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(f"violation: {violation}" if violation else 0)


def write_and_flush(client, data, offset=0):
    client.write_range(offset, data)
    client.execute_request(CMD_FLUSH)


def connect_client(uri):
    def try_connect():
        try:
            return NbdClient(uri, SETUP_TIMEOUT_S)
        except OSError:
            return None

    return wait_until(try_connect, f"{uri} accepts a connection", SETUP_TIMEOUT_S)


def check_read(client, expected, offset=0):
    """Returns how the result of a read differs from expected, or None."""
    try:
        data = client.read_range(offset, len(expected))
    except HarnessError as error:
        return f"read: {error}"
    return None if data == expected else f"read {data[:3]}, expected {expected[:3]}"


def find_stale_read(uri):
    """Like check_read with NEW_DATA, but an error reply is a correct result."""
    client = connect_client(uri)
    try:
        data = client.read_range(0, BLOCK_SIZE)
    except HarnessError:
        if IS_CONTROL:
            raise
        return None
    return None if data == NEW_DATA else f"read {data[:3]}, expected {NEW_DATA[:3]}"


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def drop_packets(hook, *matches):
    rules = "".join(f"{match} drop; " for match in matches)
    chain = f"chain faults {{ type filter hook {hook} priority 0; {rules}}}"
    run_command(["nft", f"table inet faults {{ {chain}; }}"])


def restore_network():
    run_command(["nft", "delete table inet faults"])


@contextlib.contextmanager
def mount_file_system(*arguments):
    mount_point = Path(os.environ["PIPEVOL_TEST_DIRECTORY"], "mount")
    mount_point.mkdir()
    run_command(["mount", *arguments, mount_point])
    try:
        yield mount_point
    finally:
        unmount_file_system(mount_point)


def copy_directory(source, destination):
    """Replaces destination with a copy that keeps holes and hard links."""
    shutil.rmtree(destination, ignore_errors=True)
    run_command(["cp", "-a", source, destination])


class FaultCluster(TemporaryCluster):
    """Each replica node has its own witness_dir, so that one host can be restored or rebooted."""

    def __init__(self, replica_count=3, up_arguments=(), settings=()):
        settings = dict(settings) | {
            f"replica-{number}.witness_dir": f"/dev/shm/replica-{number}"
            for number in range(1, replica_count + 1)
        }
        super().__init__(
            os.environ["PIPEVOL_BINARY"],
            os.environ["PIPEVOL_TEST_DIRECTORY"],
            ["--nodes", replica_count, *up_arguments],
            settings,
        )

    def try_command(self, *arguments):
        command = [self.binary, "--config", self.config_path, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=SETUP_TIMEOUT_S)

    def restart_with_wrapper(self, name, *wrapper_command):
        """The node inherits what wrapper_command sets, such as a group id or a resource limit."""
        self.stop_nodes(name)
        arguments = ["up", "--data-dir", self.directory, "--detach", "--only", name]
        run_command([*wrapper_command, self.binary, *arguments])

    def get_leader(self):
        return json.loads(self.try_command("status", "--json").stdout)["leader"]

    def get_port(self, name):
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]
        return next(node["address"] for node in nodes if node["name"] == name).split(":")[-1]

    def pause_node(self, name):
        self.signal_nodes(signal.SIGSTOP, name)
        task_directory = Path(f"/proc/{self.get_pid(name)}/task")

        def is_paused():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                return all(") T " in path.read_text() for path in task_directory.glob("*/stat"))

        wait_until(is_paused, f"every thread of {name} has stopped")

    def kill_simultaneously(self, *names):
        """No node outlives another long enough to learn of its eviction."""
        self.pause_node("controller-1")
        self.kill_nodes(*names)
        self.signal_nodes(signal.SIGCONT, "controller-1")

    def list_members(self, name):
        volume = json.loads(self.try_command("volume", "show", name, "--json").stdout or "{}")
        replicas = volume.get("replicas", [])
        return sorted(replica["node"] for replica in replicas if replica["state"] == "healthy")

    def wait_for_members(self, name, *nodes):
        description = f"the members of {name} are {nodes}"
        wait_until(lambda: self.list_members(name) == [*nodes], description, SETUP_TIMEOUT_S, 0.25)

    def reattach_volume(self, name):
        self.retry_command("volume", "detach", name)
        return self.run_command("volume", "attach", name)

    def retry_command(self, *arguments):
        """Repeats a command that the manager refuses until it has noticed a fault or a restart."""

        def has_succeeded():
            return self.try_command(*arguments).returncode == 0

        wait_until(has_succeeded, f"{arguments} succeeds", SETUP_TIMEOUT_S, 0.5)

    def save_image(self, name):
        """Copies a paused node's data directory and witness_dir, like a live snapshot of a VM."""
        self.pause_node("controller-1")
        self.pause_node(name)
        for directory, image_directory in self._list_image_directories(name):
            copy_directory(directory, image_directory)
        self.signal_nodes(signal.SIGCONT, name, "controller-1")

    def restore_image(self, name):
        for directory, image_directory in self._list_image_directories(name):
            copy_directory(image_directory, directory)
        # This file exposes a copy by its inode numbers, which a block-level image preserves.
        (self.get_data_directory(name) / "metadata.identity").unlink(missing_ok=True)

    def restore_backup(self, backup_path):
        self.restore_metadata(backup_path)
        self.start_nodes()

    def restore_metadata(self, backup_path):
        self.stop_nodes("manager-1")
        shutil.rmtree(self.get_data_directory("manager-1"))
        config_path = self.directory / "nodes/manager-1/config.toml"
        self.run_command("metadata", "restore", backup_path, "--manager-config", config_path)

    def simulate_reboot(self):
        self.change_boot_id()
        for name in self.list_node_names("replica"):
            shutil.rmtree(f"/dev/shm/{name}")

    def _list_image_directories(self, name):
        yield self.get_data_directory(name), self.directory / f"{name}.disk"
        if name.startswith("replica"):
            yield f"/dev/shm/{name}", self.directory / f"{name}.memory"

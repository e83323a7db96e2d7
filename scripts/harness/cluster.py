"""A temporary local cluster, driven through the pipevol command line."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import tomllib
from pathlib import Path

from .api import ApiClient
from .commands import BackgroundCommand, run_command, wait_until
from .system import read_stat_fields, sum_process_usage


class TemporaryCluster:
    """A context manager that starts a cluster, and kills and deletes it on exit.

    up_arguments are flags of `pipevol up`. settings holds config keys by role or node, such as
    {"replica.direct_io": False}. The nodes' logs are copied to log_directory on exit.
    node_parent_directories moves the named nodes' directories, and so their data, elsewhere.
    """

    def __init__(
        self,
        binary,
        parent_directory="/dev/shm",
        up_arguments=(),
        settings=(),
        log_directory=None,
        node_parent_directories=(),
    ):
        self.binary = Path(binary).resolve()
        self._parent_directory = parent_directory
        self._up_arguments = list(up_arguments)
        self._settings = dict(settings)
        self._log_directory = log_directory
        self._node_parent_directories = dict(node_parent_directories)

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            self.directory = create_temporary_directory(cleanup, self._parent_directory)
            self.config_path = self.directory / "client.toml"
            self.witness_directory = create_temporary_directory(cleanup, "/dev/shm")
            # The nodes' PID files are in these, so they are deleted after the nodes are killed.
            node_directories = {
                name: create_temporary_directory(cleanup, parent_directory)
                for name, parent_directory in self._node_parent_directories.items()
            }
            if self._log_directory:
                cleanup.callback(self.copy_logs, self._log_directory)
            cleanup.callback(lambda: self.kill_nodes(*self.list_node_names()))
            # Only `up` creates cluster.toml, and it starts at least one node.
            self._run_up(*self._up_arguments, "--only", "replica-1")
            self.kill_nodes("replica-1")
            shutil.rmtree(self.get_data_directory("replica-1"))
            for name, directory in node_directories.items():
                path = self.directory / "nodes" / name
                shutil.rmtree(path, ignore_errors=True)
                path.symlink_to(directory)
            self.change_boot_id()
            boot_settings = {"replica.witness_dir": str(self.witness_directory)}
            # A benchmark's baseline may be a release without this setting.
            if run_command([self.binary, "--version"]).split()[-1] != "0.1.0":
                boot_settings["controller.boot_id_file"] = str(self.directory / "boot-id")
            self.apply_settings(boot_settings | self._settings)
            self.start_nodes()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def start_command(self, *arguments):
        return BackgroundCommand([self.binary, "--config", self.config_path, *arguments])

    def run_command(self, *arguments, timeout_s=120):
        """Runs `pipevol ARGUMENTS` on this cluster, and returns its stripped stdout."""
        with self.start_command(*arguments) as command:
            return command.wait_for_output(timeout_s).strip()

    def run_json_command(self, *arguments, timeout_s=120):
        return json.loads(self.run_command(*arguments, "--json", timeout_s=timeout_s))

    def create_api_client(self):
        return ApiClient(self.config_path)

    def create_volume(self, name, size, create_arguments=(), attach_arguments=()):
        """Creates and attaches a volume, and returns its URI."""
        self.run_command("volume", "create", name, "--size", size, *create_arguments)
        return self.run_command("volume", "attach", name, *attach_arguments)

    def delete_volume(self, name):
        self.run_command("volume", "detach", name)
        self.run_command("volume", "delete", name, "--yes")

    def get_volume(self, name):
        return self.run_json_command("volume", "show", name)

    def wait_until_healthy(self, name, timeout_s=60):
        def is_healthy():
            return self.get_volume(name)["state"] == "healthy"

        wait_until(is_healthy, f"volume {name} is healthy", timeout_s)

    def apply_settings(self, settings):
        """Changes config keys. A node receives them when it next starts."""
        path = self.directory / "cluster.toml"
        definition = tomllib.loads(path.read_text())
        for dotted_key, value in dict(settings).items():
            *table_names, key = ["options", "overrides", *dotted_key.split(".")]
            table = definition
            for table_name in table_names:
                table = table.setdefault(table_name, {})
            table[key] = value
        path.write_text("\n".join(format_toml_pairs(definition)) + "\n")

    def list_node_names(self, role="*"):
        names = [path.name for path in self.directory.glob(f"nodes/{role}-*")]
        return sorted(names, key=lambda name: (len(name), name))

    def get_data_directory(self, name):
        return self.directory / "nodes" / name / "data"

    def get_pid(self, name):
        """Returns None unless the node is running or paused."""
        try:
            process = tomllib.loads((self.directory / "nodes" / name / "pid.toml").read_text())
            fields = read_stat_fields(process["pid"])
        except (FileNotFoundError, ProcessLookupError):
            return None
        has_exited = fields[3] in "ZX" and int(fields[20]) <= 1
        is_reused = int(fields[22]) != process["start_ticks"]
        return None if has_exited or is_reused else process["pid"]

    def get_usage(self, role="*"):
        """Returns the summed ProcessUsage of the running nodes."""
        return sum_process_usage(filter(None, map(self.get_pid, self.list_node_names(role))))

    def start_nodes(self, *names):
        """Starts the named nodes, or without names every node that is not running."""
        self._run_up(*(["--only", ",".join(names)] if names else []))

    def signal_nodes(self, signal_number, *names):
        for pid in list(filter(None, map(self.get_pid, names))):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        wait_until(lambda: not any(map(self.get_pid, names)), "killed nodes exit", interval_s=0.01)

    def stop_nodes(self, *names):
        self.signal_nodes(signal.SIGTERM, *names)
        wait_until(lambda: not any(map(self.get_pid, names)), "stopped nodes exit")

    def change_boot_id(self):
        """Does to the stopped controller nodes what a reboot does."""
        (self.directory / "boot-id").write_bytes(os.urandom(16))

    def simulate_reboot(self):
        """Every node must be stopped."""
        self.change_boot_id()
        for directory in self.witness_directory.iterdir():
            shutil.rmtree(directory)

    def copy_logs(self, output_directory):
        Path(output_directory).mkdir(parents=True, exist_ok=True)
        for path in self.directory.glob("nodes/*/log"):
            shutil.copyfile(path, Path(output_directory) / f"{path.parent.name}.log")

    def _run_up(self, *arguments):
        self.run_command("up", "--data-dir", self.directory, "--detach", *arguments, timeout_s=180)


def create_temporary_directory(cleanup, parent_directory):
    directory = tempfile.TemporaryDirectory(prefix="pipevol-", dir=parent_directory)
    return Path(cleanup.enter_context(directory)).resolve()


def format_toml_pairs(table):
    return [f"{json.dumps(key)} = {format_toml_value(value)}" for key, value in table.items()]


def format_toml_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(format_toml_pairs(value)) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)

"""A PostgreSQL server whose data directory is on a volume."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile

from harness import BackgroundCommand, wait_until

from .block_device import attach_block_device

# PostgreSQL refuses to run as root.
USER = "postgres"
PROGRAM_TIMEOUT_S = 1800
SETTINGS = {
    "listen_addresses": "",
    "restart_after_crash": "off",
    # Small buffers and frequent checkpoints give the data files I/O even in a short run.
    "shared_buffers": "2MB",
    "min_wal_size": "4MB",
    "max_wal_size": "16MB",
    "checkpoint_warning": 0,
    "log_checkpoints": "off",
}


class PostgresServer:
    def __init__(self, device, mount_point, socket_directory):
        self.device = device
        self.data_directory = mount_point / "data"
        self._socket_directory = socket_directory
        environment = {
            "PATH": os.environ["PATH"],
            "PGDATA": str(self.data_directory),
            "PGHOST": socket_directory,
            "PGDATABASE": "postgres",
        }
        self._popen_options = {"user": USER, "group": USER, "extra_groups": []}
        self._popen_options |= {"env": environment, "cwd": "/"}

    def start_program(self, *arguments):
        return BackgroundCommand(arguments, **self._popen_options)

    def run_program(self, *arguments):
        with self.start_program(*arguments) as command:
            return command.wait_for_output(PROGRAM_TIMEOUT_S)

    def run_query(self, query):
        """Returns the rows as lists of strings."""
        output = self.run_program("psql", "--no-psqlrc", "--no-align", "--tuples-only", "-c", query)
        return [line.split("|") for line in output.splitlines()]

    def get_relation_path(self, relation):
        [[path]] = self.run_query(f"SELECT pg_relation_filepath('{relation}')")
        return self.data_directory / path

    @contextlib.contextmanager
    def run_server(self, expects_crash=False):
        """Unless expects_crash is set, the server must also shut down cleanly."""
        settings = SETTINGS | {"unix_socket_directories": self._socket_directory}
        arguments = [f"--{key}={value}" for key, value in settings.items()]
        with self.start_program("postgres", *arguments) as server:

            def is_ready():
                server.check_running()
                return subprocess.call(["pg_isready", "--quiet"], **self._popen_options) == 0

            try:
                wait_until(is_ready, "PostgreSQL accepts connections", 300, interval_s=0.25)
                yield
                if not expects_crash:
                    server.process.send_signal(signal.SIGINT)
                    server.wait_for_output()
            finally:
                server.process.send_signal(signal.SIGQUIT)


@contextlib.contextmanager
def create_user_directory():
    with tempfile.TemporaryDirectory(prefix="pipevol-postgres-") as directory:
        shutil.chown(directory, USER)
        yield directory


@contextlib.contextmanager
def mount_database(cluster, volume):
    """Yields a PostgresServer that is not running yet."""
    with attach_block_device(cluster, volume) as device, device.mount_file_system() as mount_point:
        shutil.chown(mount_point, USER)
        with create_user_directory() as socket_directory:
            yield PostgresServer(device, mount_point, socket_directory)

"""The program in experiments/write_path_model, in the role of a fixture."""

import contextlib
import dataclasses

from harness import BackgroundCommand, wait_until
from harness.cluster import create_temporary_directory
from harness.system import list_child_pids

from .load import MIB, Export
from .load_cases import FLUSH_STALL_MS
from .peer import ExternalFixture
from .storage import DISK_TIMEOUT_S, open_disk

# Slots for each block of the volume.
SPACE_RATIO = 2
REPLICA_COUNT = 3


@dataclasses.dataclass(frozen=True)
class ModelSpec:
    binary: str
    volume_bytes: int
    volume_count: int
    storage: str

    def estimate_space(self):
        """Returns the bytes on the disk and on tmpfs."""
        copy_bytes = SPACE_RATIO * self.volume_count * self.volume_bytes
        disk_bytes = 0 if self.storage == "tmpfs" else copy_bytes
        return disk_bytes, REPLICA_COUNT * copy_bytes - disk_bytes

    def create_fixture(self, options):
        return ModelFixture(self, options)


class ModelFixture(ExternalFixture):
    """Each start of the model has a new, aged index, and reuses the written files."""

    def __init__(self, spec, options):
        self._spec = spec
        with contextlib.ExitStack() as cleanup:
            disk_bytes, _ = spec.estimate_space()
            super().__init__([], open_disk(cleanup, spec.storage, options, disk_bytes))
            self._memory_directory = create_temporary_directory(cleanup, options.tmpfs_dir)
            self._process_stack = cleanup.enter_context(contextlib.ExitStack())
            self.close = cleanup.pop_all().close
        self._socket_path = self._memory_directory / "model.sock"
        uris = [
            f"nbd+unix:///{index}?socket={self._socket_path}" for index in range(spec.volume_count)
        ]
        self.exports = [Export(options.client, uri, spec.volume_bytes) for uri in uris]
        self.export = self.exports[0]

    def start_nodes(self, has_flush_stall):
        def is_listening():
            command.check_running()
            return self._socket_path.exists()

        self.stop_nodes()
        values = {
            "disk-directory": self._disk_directory,
            "volume-count": self._spec.volume_count,
            "volume-mib": self._spec.volume_bytes // MIB,
            "space-ratio": SPACE_RATIO,
            "flush-stall-ms": FLUSH_STALL_MS if has_flush_stall else None,
        }
        flags = [f"--{name}={value}" for name, value in values.items() if value]
        command = BackgroundCommand([self._spec.binary, self._memory_directory, *flags])
        self._process_stack.enter_context(command)
        wait_until(is_listening, "the model has written its files", DISK_TIMEOUT_S)
        self._pids = [command.process.pid, *list_child_pids(command.process.pid)]

    def stop_nodes(self):
        """The model's replicas exit with its controller."""
        self._process_stack.close()
        self._socket_path.unlink(missing_ok=True)

    def save_logs(self):
        """The model has no logs."""

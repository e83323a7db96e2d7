"""A cluster with prepared volumes, which trials share."""

import contextlib
import dataclasses
import shutil
import time

from harness import TemporaryCluster, get_allocated_bytes, report_progress, wait_until

from .load import GIB, Export, Load
from .sampler import Sampler
from .storage import open_disk, sync_file_system

# The only node whose storage can be a block device.
DISK_NODE = "replica-1"
AGING_PASS_COUNT = 2
REBUILD_TIMEOUT_S = 600
# Estimates of one replica's host space: a multiple of its data, plus spare space for a busy volume.
SPACE_FACTOR = 1.3
GROWTH_SPACE_FACTOR = 1.05
MAX_SPARE_BYTES = 3 * GIB // 2
# A controller delays the rebuild of a replica that it has evicted more often than this.
MAX_EVICTIONS_PER_CONTROLLER = 2
# With more nodes than replicas, volume N uses the nodes at these offsets from N. Their differences
# are distinct, so no two volumes share more than one node.
NODE_OFFSETS = (0, 1, 3)
SNAPSHOT_SETUP_LOAD = Load(rate=5000, duration=600)


@dataclasses.dataclass(frozen=True)
class FixtureSpec:
    """Trials with equal specs can share a fixture. The defaults are the reference layout."""

    # Of each volume, written sequentially.
    filled_bytes: int
    # The default is filled_bytes.
    volume_bytes: int | None = None
    scattered_bytes: int = 0
    is_aged: bool = True
    snapshot_count: int = 0
    # The new data that a trial adds to one replica node.
    growth_bytes: int = 0
    volume_count: int = 1
    replica_count: int = 3
    # The default is replica_count.
    node_count: int | None = None
    controller_count: int = 1
    # Limits the nodes and the client together.
    core_count: int | None = None
    encryption: str = "tls"
    storage: str = "disk"
    binary: str | None = None
    settings: tuple = ()
    shard_count: int | None = None

    def replace_fields(self, **changes):
        return dataclasses.replace(self, **changes)

    def estimate_space(self):
        """Returns the bytes on the disk and on tmpfs."""
        data_bytes = self.filled_bytes + self.scattered_bytes
        volume_bytes = SPACE_FACTOR * data_bytes + min(data_bytes, MAX_SPARE_BYTES)
        copy_bytes = int(self.volume_count * volume_bytes + GROWTH_SPACE_FACTOR * self.growth_bytes)
        disk_bytes = 0 if self.storage == "tmpfs" else copy_bytes
        return disk_bytes, self.replica_count * copy_bytes - disk_bytes

    def create_fixture(self, options):
        return Fixture(self, options)


class Fixture:
    """`volume` and `export` are the first of `volumes` and `exports`.

    A trial that rewrites the data sequentially must clear `is_aged`.
    """

    def __init__(self, spec, options):
        self.spec = spec
        self.options = options
        self.volumes = [f"volume-{index}" for index in range(spec.volume_count)]
        self.volume = self.volumes[0]
        self.data_bytes = 0
        self.is_aged = False
        self._frontend = "nbd"
        self._eviction_count_at_restart = 0
        up_arguments = ["--fault-injection", f"--controllers={spec.controller_count}"]
        up_arguments += [f"--nodes={spec.node_count or spec.replica_count}"]
        up_arguments += ["--encrypt-loopback"] if spec.encryption == "tls" else []
        with contextlib.ExitStack() as cleanup:
            directory = open_disk(cleanup, spec.storage, options, spec.estimate_space()[0])
            self._disk_directory = directory
            cluster = TemporaryCluster(
                spec.binary,
                options.tmpfs_dir,
                up_arguments,
                spec.settings,
                node_parent_directories={DISK_NODE: directory} if directory else {},
            )
            self.cluster = cleanup.enter_context(cluster)
            self._update_pids()
            self.replica_nodes = cluster.list_node_names("replica")
            self.empty_node_bytes = self._get_node_bytes()
            self.exports = [self._prepare_volume(index) for index in range(spec.volume_count)]
            self.export = self.exports[0]
            if spec.snapshot_count:
                self._create_snapshots()
            self.close = cleanup.pop_all().close

    def prepare_trial(self, frontend):
        """Makes every volume as the spec describes it, healthy, and attached through frontend."""
        if not self._pids:
            self._restart_nodes()
        if self.spec.is_aged and not self.is_aged:
            self.age_volumes()
        if self.count_evictions() - self._eviction_count_at_restart >= MAX_EVICTIONS_PER_CONTROLLER:
            self._restart_nodes()
        self.wait_until_healthy()
        if frontend != self._frontend:
            for name, export in zip(self.volumes, self.exports):
                self.cluster.run_command("volume", "detach", name)
                flag = f"--frontend={frontend}"
                export.uri = self.cluster.run_command("volume", "attach", name, flag)
            self._frontend = frontend

    def stop_nodes(self):
        """Keeps this fixture's background work out of other trials, until prepare_trial."""
        for role in ("controller", "replica", "manager"):
            self.cluster.stop_nodes(*self.cluster.list_node_names(role))
        self._pids = []

    def start_nodes(self):
        self.cluster.start_nodes()
        self._update_pids()

    def save_logs(self):
        directory = self.options.output.with_suffix(".logs") / time.strftime("%H%M%S")
        self.cluster.copy_logs(directory)
        report_progress(f"the nodes' logs are in {directory}")

    def wait_until_healthy(self):
        def are_healthy():
            return all(volume["state"] == "healthy" for volume in self._list_volumes())

        wait_until(are_healthy, "every volume is healthy", REBUILD_TIMEOUT_S, interval_s=0.2)

    def age_volumes(self):
        for export in self.exports:
            age_export(export, self.options)
        self.is_aged = True

    def reach_steady_state(self):
        """An idle store releases its spare space. Random writes make it allocate that again."""
        if self.is_aged:
            load = Load(connections=self.options.connections)
            self.export.write_random_blocks(load, min(self.export.size_bytes, MAX_SPARE_BYTES))

    def create_sampler(self):
        return Sampler(lambda: self._pids, self._disk_directory)

    @contextlib.contextmanager
    def inject_faults(self, flags_by_node):
        """The flags are those of `fault set`."""
        for node, flags in flags_by_node.items():
            self.cluster.run_command("fault", "set", node, *flags)
        # After an exception the fixture is deleted, so its faults need no clearing.
        yield
        for node in flags_by_node:
            self.cluster.run_command("fault", "clear", node)

    def create_volume(self, name, size_bytes, replica_count, controller_index=0):
        create_flags = [f"--replicas={replica_count}"]
        create_flags += [f"--shards={self.spec.shard_count}"] if self.spec.shard_count else []
        node_flag = f"--node=controller-{controller_index + 1}"
        uri = self.cluster.create_volume(name, size_bytes, create_flags, [node_flag])
        return Export(self.options.client, uri, size_bytes)

    def erase_replica(self, node):
        self.cluster.kill_nodes(node)
        directory = self.cluster.get_data_directory(node)
        shutil.rmtree(directory)
        sync_file_system(directory.parent)
        self.is_aged = False

    def count_evictions(self):
        return sum(volume["eviction_count"] for volume in self._list_volumes())

    def get_replica_bytes(self):
        """Returns the host space that DISK_NODE has gained since it had no volume."""
        return self._get_node_bytes() - self.empty_node_bytes

    def _get_node_bytes(self):
        return get_allocated_bytes(self.cluster.get_data_directory(DISK_NODE))

    def _list_volumes(self):
        return self.cluster.run_json_command("volume", "list")

    def _update_pids(self):
        self._pids = list(filter(None, map(self.cluster.get_pid, self.cluster.list_node_names())))

    def _restart_nodes(self):
        self.stop_nodes()
        self.start_nodes()
        # The manager reports the state from before the restart until the takeover has ended.
        for export in self.exports:
            export.run_load(Load(queue_depth=1, duration=0.05))
        self._eviction_count_at_restart = self.count_evictions()

    def _prepare_volume(self, index):
        spec = self.spec
        size_bytes = spec.volume_bytes or spec.filled_bytes
        if spec.node_count:
            self._select_nodes(index)
        export = self.create_volume(
            self.volumes[index], size_bytes, spec.replica_count, index % spec.controller_count
        )
        if spec.filled_bytes:
            export.select_range(0, spec.filled_bytes).fill_range()
        load = Load(connections=self.options.connections)
        written_bytes, _ = export.write_random_blocks(load, spec.scattered_bytes)
        self.data_bytes += spec.filled_bytes + written_bytes
        return export

    def _select_nodes(self, volume_index):
        """Leaves only the nodes of the volume uncordoned."""
        for node_index, node in enumerate(self.replica_nodes):
            is_selected = (node_index - volume_index) % self.spec.node_count in NODE_OFFSETS
            self.cluster.run_command("node", "uncordon" if is_selected else "cordon", node)

    def _create_snapshots(self):
        with self.export.start_load(SNAPSHOT_SETUP_LOAD) as run:
            for index in range(self.spec.snapshot_count):
                self.cluster.run_command("snapshot", "create", f"{self.volume}@setup-{index}")
            if not run.is_running():
                run.wait_for_report()


def age_export(export, options):
    load = Load(connections=options.connections)
    export.write_random_blocks(load, AGING_PASS_COUNT * export.size_bytes)

"""A cluster with prepared volumes, which consecutive trials share."""

import contextlib
import dataclasses
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TemporaryCluster, get_allocated_bytes

from .load import Export, Load

THIN_VOLUME_BYTES = 500 * 10**9
# A store that has been idle for 8 s releases its spare space, and so leaves the steady state.
STEADY_STATE_LIFETIME_S = 7
STEADY_STATE_PASS_COUNT = 2
# A controller delays the rebuild of a replica that it has evicted more often than this.
MAX_EVICTIONS_PER_CONTROLLER = 2
SNAPSHOT_SETUP_LOAD = Load(rate=5000, duration=600)


@dataclasses.dataclass(frozen=True)
class FixtureSpec:
    """Trials with equal specs can share a fixture. Factors are multiples of --size."""

    binary: str
    settings: tuple = ()
    shard_count: int | None = None
    encryption: str = "plain"
    storage: str = "tmpfs"
    controller_count: int = 1
    volume_count: int = 1
    replica_count: int = 3
    # A thin volume has THIN_VOLUME_BYTES. Any other has the size of its dense data.
    is_thin: bool = False
    dense_factor: float = 1
    scattered_factor: float = 0
    snapshot_count: int = 0

    def get_parent_directory(self, options):
        return options.disk_dir if self.storage == "disk" else options.tmpfs_dir


class Fixture:
    """`volume` and `export` are the first of `volumes` and `exports`."""

    def __init__(self, spec, options):
        self.spec = spec
        self.options = options
        self.overwrite_load = Load(connections=options.connections)
        self.volumes = [f"volume-{index}" for index in range(spec.volume_count)]
        self.volume = self.volumes[0]
        self.data_bytes = 0
        self._frontend = "nbd"
        self._steady_until = 0
        self._eviction_count_at_restart = 0
        up_arguments = ["--fault-injection", f"--controllers={spec.controller_count}"]
        up_arguments += [f"--nodes={spec.replica_count}"]
        up_arguments += ["--encrypt-loopback"] if spec.encryption == "tls" else []
        directory = spec.get_parent_directory(options)
        with contextlib.ExitStack() as cleanup:
            cluster = TemporaryCluster(spec.binary, directory, up_arguments, spec.settings)
            self.cluster = cleanup.enter_context(cluster)
            self.replica_nodes = cluster.list_node_names("replica")
            self.exports = [self._create_volume(index) for index in range(spec.volume_count)]
            self.export = self.exports[0]
            if spec.snapshot_count:
                self._create_snapshots()
            self.close = cleanup.pop_all().close
        self.created_at = time.monotonic()

    def prepare_trial(self, frontend):
        """Makes the volume healthy, and attaches every volume through frontend."""
        eviction_count = self.count_evictions()
        if eviction_count - self._eviction_count_at_restart >= MAX_EVICTIONS_PER_CONTROLLER:
            self.cluster.stop_nodes(*self.cluster.list_node_names("controller"))
            self.cluster.start_nodes()
            self.export.run_load(Load(queue_depth=1, duration=0.001))
            self._eviction_count_at_restart = eviction_count
        self.cluster.wait_until_healthy(self.volume)
        if frontend != self._frontend:
            for name, export in zip(self.volumes, self.exports):
                self.cluster.run_command("volume", "detach", name)
                flag = f"--frontend={frontend}"
                export.uri = self.cluster.run_command("volume", "attach", name, flag)
            self._frontend = frontend

    def reach_steady_state(self):
        def overwrite_export(export):
            connection_count = max(1, self.options.connections // len(self.exports))
            total_bytes = STEADY_STATE_PASS_COUNT * export.size_bytes
            export.write_random_blocks(Load(connections=connection_count), total_bytes)

        if time.monotonic() >= self._steady_until:
            with ThreadPoolExecutor(len(self.exports)) as executor:
                list(executor.map(overwrite_export, self.exports))
        self._steady_until = 0

    def record_steady_state(self):
        """Lets the next reach_steady_state return at once. Call it after random writes."""
        self._steady_until = time.monotonic() + STEADY_STATE_LIFETIME_S

    @contextlib.contextmanager
    def inject_faults(self, common_flags=(), stall_flags=()):
        """Applies common_flags of `fault set` to every replica, and stall_flags to the first."""
        flags_by_node = dict.fromkeys(self.replica_nodes, common_flags)
        flags_by_node[self.replica_nodes[0]] += stall_flags
        nodes = [node for node, flags in flags_by_node.items() if flags]
        for node in nodes:
            self.cluster.run_command("fault", "set", node, *flags_by_node[node])
        # After an exception the fixture is deleted, so its faults need no clearing.
        yield
        for node in nodes:
            self.cluster.run_command("fault", "clear", node)

    def erase_replica(self, node):
        self.cluster.kill_nodes(node)
        shutil.rmtree(self.cluster.get_data_directory(node))

    def count_evictions(self):
        volumes = self.cluster.run_json_command("volume", "list")
        return sum(volume["eviction_count"] for volume in volumes)

    def get_replica_bytes(self, pattern="*"):
        """Returns the host space of the matching files on the fullest replica node."""
        directories = map(self.cluster.get_data_directory, self.replica_nodes)
        return max(get_allocated_bytes(path / "volumes", pattern) for path in directories)

    def _create_volume(self, index):
        spec = self.spec
        dense_bytes = int(spec.dense_factor * self.options.size) >> 20 << 20
        size_bytes = THIN_VOLUME_BYTES if spec.is_thin else dense_bytes
        create_flags = [f"--replicas={spec.replica_count}"]
        create_flags += [f"--shards={spec.shard_count}"] if spec.shard_count else []
        node_flag = f"--node=controller-{index % spec.controller_count + 1}"
        uri = self.cluster.create_volume(self.volumes[index], size_bytes, create_flags, [node_flag])
        export = Export(self.options.binary, uri, size_bytes)
        if dense_bytes:
            export.fill_range(dense_bytes)
        scattered_bytes = spec.scattered_factor * self.options.size
        written_bytes, _ = export.write_random_blocks(self.overwrite_load, scattered_bytes)
        self.data_bytes += dense_bytes + written_bytes
        return export

    def _create_snapshots(self):
        with self.export.start_load(SNAPSHOT_SETUP_LOAD) as run:
            for index in range(self.spec.snapshot_count):
                self.cluster.run_command("snapshot", "create", f"{self.volume}@setup-{index}")
            if not run.is_running():
                run.wait_for_report()

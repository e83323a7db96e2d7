"""The processes and volumes of the fleet."""

import contextlib
import os
import random
import re
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import HarnessError, TemporaryCluster, read_process_usage, report_progress, wait_until

from .etcd import EtcdCluster, parse_metrics
from .load_pool import LoadPool
from .tenant import BLOCK_BYTES, Tenant

MIB = 1 << 20
VOLUME_SIZE_RANGE_GB = (50, 500)
PROGRESS_VOLUME_COUNT = 1000
# Every process sees all cores and memory of the machine, so its defaults would be far too high.
NODE_SETTINGS = {
    "replica.event_loop_count": 1,
    "controller.event_loop_count": 1,
    "replica.index_cache_bytes": 8 * MIB,
}


class Fleet:
    """Registers whatever it starts with `cleanup`, an ExitStack."""

    def __init__(self, options, cleanup, log_directory):
        self.options = options
        self.etcd = self.cluster = self.api = self.load = None
        self._cleanup = cleanup
        self._log_directory = log_directory
        names = [f"replica-{index + 1}" for index in range(options.nodes)]
        starts = range(0, options.nodes, options.rack_size)
        self.racks = [names[start : start + options.rack_size] for start in starts]
        cores = sorted(os.sched_getaffinity(0))
        self._control_cores = cores[: options.control_cores or 0]
        os.sched_setaffinity(0, cores[len(self._control_cores) :])

    def create_cluster(self):
        options = self.options
        up_arguments = [f"--nodes={options.nodes}", f"--controllers={options.controllers}"]
        up_arguments += ["--fault-injection"] if options.chromium else []
        if options.etcd:
            directory = tempfile.TemporaryDirectory(prefix="pipevol-etcd-", dir=options.data_dir)
            self.etcd = EtcdCluster(self._cleanup.enter_context(directory), self._log_directory)
            self._cleanup.callback(self.etcd.kill_members)
            self.etcd.start_members()
            up_arguments += ["--managers=3", f"--etcd={','.join(self.etcd.client_urls)}"]
        grace_ms = round(options.replacement_grace * 1000)
        settings = NODE_SETTINGS | {"manager.policy.replacement_grace_ms": grace_ms}
        for index, rack in enumerate(self.racks):
            settings |= {f"{name}.node.rack": f"rack-{index + 1}" for name in rack}
        for index in range(options.controllers):
            rack_index = index * len(self.racks) // options.controllers
            settings[f"controller-{index + 1}.node.rack"] = f"rack-{rack_index + 1}"
        settings |= dict(options.settings)
        cluster = TemporaryCluster(
            options.binary, options.data_dir, up_arguments, settings, self._log_directory
        )
        self.cluster = self._cleanup.enter_context(cluster)
        self.api = cluster.create_api_client()
        self._pin_control_plane()

    def create_volumes(self):
        options = self.options
        # Zipf's law with exponent 1.
        weights = [1 / (index + 1) for index in range(options.volumes)]
        total_weight = sum(weights)
        rates = [options.rate * weight / total_weight for weight in weights]
        with ThreadPoolExecutor(options.api_threads) as executor:
            tenants = list(executor.map(self._create_tenant, range(options.volumes), rates))
        self.load = LoadPool(tenants, options.workers, options.timeout)
        self._cleanup.callback(self.load.close)

    def restart_processes(self, *names):
        if self.etcd:
            self.etcd.start_members()
        self.cluster.start_nodes(*names)
        self._pin_control_plane()

    def get_status(self):
        return self.api.send_request("GET", "/v1/status")

    def list_volumes_on(self, nodes):
        """Returns the names of the volumes that have a healthy replica on one of nodes."""
        return {
            volume["name"]
            for volume in self.api.list_items("/v1/volumes")
            for replica in volume["replicas"]
            if replica["state"] == "healthy" and replica["node"] in nodes
        }

    def wait_until_healthy(self):
        """Returns the monotonic time at which every volume had three copies."""

        def is_healthy():
            return self.get_status()["volumes"]["healthy"] == self.options.volumes

        try:
            wait_until(is_healthy, "every volume is healthy", self.options.timeout, 0.25)
        except HarnessError as error:
            volumes = self.api.list_items("/v1/volumes")
            reasons = [(item["name"], item["reason"]) for item in volumes if item["reason"]]
            raise HarnessError(f"{error}; {len(reasons)} are not, such as {reasons[:3]}") from None
        return time.monotonic()

    def read_metadata_counters(self):
        """The counters restart with each leader."""
        samples = parse_metrics(self.api.get_metrics_text(), "pipevol_metadata_")
        keys = ("transactions", "written_bytes")
        counters = {f"metadata_{key}": samples[f"{key}_total"] for key in keys}
        return counters | (self.etcd.read_counters() if self.etcd else {})

    def count_down_events(self) -> int:
        """Returns how often this leader has marked a node as down."""
        match = re.search(r'_total\{kind="node_down"\} (\d+)', self.api.get_metrics_text())
        return int(match[1]) if match else 0

    def count_evictions(self):
        return sum(volume["eviction_count"] for volume in self.api.list_items("/v1/volumes"))

    def measure_memory(self):
        metrics = {"total_thread_count": 0}
        for role in ("manager", "controller", "replica"):
            usages = [read_process_usage(pid) for pid in self._list_pids(role)]
            sizes_mib = sorted(usage.anonymous_bytes / MIB for usage in usages)
            metrics[f"{role}_median_anonymous_mib"] = sizes_mib[len(sizes_mib) // 2]
            metrics[f"{role}_max_resident_mib"] = max(item.resident_bytes for item in usages) / MIB
            metrics["total_thread_count"] += sum(usage.thread_count for usage in usages)
        return metrics

    def count_manager_descriptors(self):
        """Returns the most open files of one manager, nearly all of which are connections."""
        return max(len(os.listdir(f"/proc/{pid}/fd")) for pid in self._list_pids("manager"))

    @contextlib.contextmanager
    def confine_daemons(self, core_divisor: int) -> Iterator[None]:
        """Leaves all daemons together only a part of their cores."""
        cores, pids = sorted(os.sched_getaffinity(0)), self._list_pids("*")
        set_affinity(pids, cores[: max(1, len(cores) // core_divisor)])
        try:
            yield
        finally:
            set_affinity(pids, cores)
            self._pin_control_plane()

    def _list_pids(self, role):
        return list(filter(None, map(self.cluster.get_pid, self.cluster.list_node_names(role))))

    def _pin_control_plane(self):
        if self._control_cores:
            pids = self._list_pids("manager") + (self.etcd.list_pids() if self.etcd else [])
            set_affinity(pids, self._control_cores)

    def _create_tenant(self, index, request_rate):
        name = f"volume-{index}"
        size_bytes = random.randint(*VOLUME_SIZE_RANGE_GB) * 10**9
        request = {"name": name, "size_bytes": size_bytes, "shard_count": self.options.shards}
        self.api.send_request("POST", "/v1/volumes", request)
        uri = self.api.send_request("POST", f"/v1/volumes/{name}/attach", {})["uri"]
        if (index + 1) % PROGRESS_VOLUME_COUNT == 0:
            report_progress(f"attached about {index + 1} volumes")
        return Tenant(name, uri, size_bytes, self.options.volume_data // BLOCK_BYTES, request_rate)


def set_affinity(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)


def count_listen_overflows():
    """Returns how many TCP connections this machine has dropped because of a full backlog."""
    lines = Path("/proc/net/netstat").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("TcpExt:"))
    return int(values[names.index("ListenOverflows")])

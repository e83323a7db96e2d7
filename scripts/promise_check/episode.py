"""The registry of episodes, and the context in which one runs."""

import collections
import contextlib
import dataclasses
import random
from collections.abc import Callable

from harness import report_progress, select_free_ports, wait_until

from .cluster import FaultCluster, Topology
from .promises import Promise
from .volume import RecordedVolume

# The history and the final checks cover these in every episode.
COMMON_PROMISES = (
    Promise.LINEARIZABLE,
    Promise.WHOLE_BLOCKS,
    Promise.ONE_REPLY,
    Promise.NO_ERROR,
    Promise.FENCED_WRITES,
    Promise.REPORTED_LOSS,
    Promise.IDENTICAL,
    Promise.RECOVERY,
)

EPISODES = {}
FEATURE_LEVEL = 6
# Their episodes find stored blocks by their contents, or import an unencrypted image.
PLAINTEXT_MODULES = "damage", "images", "staging", "store_metadata"


@dataclasses.dataclass
class Episode:
    function: Callable
    promises: tuple
    # Without root, it runs in its own user and mount namespaces.
    needs_mounts: bool
    # How often it runs in each pass over the episodes.
    weight: int

    def may_encrypt(self):
        return self.function.__module__.rpartition(".")[2] not in PLAINTEXT_MODULES


def register_episode(*promises, needs_mounts=False, weight=1):
    """Registers function(context) under its name. `promises` are those that its faults target."""

    def register_function(function):
        EPISODES[function.__name__] = Episode(function, promises, needs_mounts, weight)
        return function

    return register_function


class Context(contextlib.ExitStack):
    """Owns an episode's cluster. The seed determines its choices, but not the timing."""

    def __init__(self, options, seed, output_directory):
        super().__init__()
        self.generator = random.Random(seed)
        self.cluster = None
        # All histories are checked. The final checks skip a volume without URIs.
        self.volumes = []
        # How often each mechanism that an episode aims at was entered.
        self.mechanism_counts = collections.Counter()
        self.encrypts_volumes = False
        self._options = options
        self._output_directory = output_directory

    def start_cluster(self, **topology_fields):
        defaults = {
            "uses_tls": self.draw_boolean(0.2),
            "channel_count": self.generator.choice((0, 0, 0, 1, 3)),
        }
        topology = Topology(**defaults | topology_fields)
        self.encrypts_volumes &= topology.old_binary is None
        report_progress(f"{topology}, encrypts_volumes={self.encrypts_volumes}")
        cluster = FaultCluster(self._options, topology, self._output_directory)
        self.cluster = self.enter_context(cluster)
        return cluster

    def create_volume(
        self, *create_arguments, size_mib=8, shard_count=None, uses_tcp=None, node="controller-1"
    ):
        """Returns a volume that is attached on `node`, written in full and flushed."""
        volume = self.add_volume()
        shard_count = shard_count or self.generator.randint(1, 3)
        size = f"{size_mib}M"
        if self.encrypts_volumes:
            self.wait_for_feature_level()
            create_arguments += ("--encrypt",)
            self.count_mechanism("encrypted volume")
        volume.run_command("create", "--size", size, "--shards", shard_count, *create_arguments)
        arguments = ["--node", node]
        if self.draw_boolean(0.3) if uses_tcp is None else uses_tcp:
            arguments += ["--listen", f"127.0.0.1:{select_free_ports(1)[0]}"]
        volume.attach_export(*arguments)
        volume.fill_blocks()
        volume.wait_until_healthy()
        return volume

    def clone_volume(self, source, snapshot_name):
        clone = self.add_volume(source.read_snapshot(snapshot_name))
        self.cluster.run_logged_command("volume", "clone", snapshot_name, clone.name)
        clone.attach_export()
        return clone

    def evict_replicas(self, volume, nodes, inject_fault=None):
        """Kills the nodes, or calls inject_fault(node), and waits for each eviction in turn.

        A busy machine can evict a slow member, so each wait also covers the members that stay.
        """
        remaining = {replica["node"] for replica in volume.get_status()["replicas"]}
        remaining = set(filter(self.cluster.get_pid, remaining))
        for node in nodes:
            remaining.discard(node)
            (inject_fault or self.cluster.kill_nodes)(node)

            def is_evicted():
                volume.wait_until_serving()
                members = set(volume.list_members())
                return node not in members and remaining <= members

            volume.wait_for_recovery(is_evicted, f"has members {remaining} without {node}")

    def wait_for_feature_level(self):
        def has_feature_level():
            return self.cluster.run_json_command("status")["feature_level"] == FEATURE_LEVEL

        wait_until(has_feature_level, f"the cluster has feature level {FEATURE_LEVEL}")

    def count_mechanism(self, name, count=1):
        self.mechanism_counts[name] += count

    def draw_boolean(self, probability=0.5):
        return self.generator.random() < probability

    def draw_subset(self, items):
        return [item for item in items if self.draw_boolean()]

    def shuffle_items(self, items):
        return self.generator.sample(items, len(items))

    def add_volume(self, initial_image=()):
        """Returns the record of a volume that the caller creates."""
        name = f"v{len(self.volumes) + 1}"
        self.volumes.append(RecordedVolume(self.cluster, name, self.generator, initial_image))
        return self.volumes[-1]

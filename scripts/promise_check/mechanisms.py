"""Counts from the nodes' logs how often an episode's load and faults entered each mechanism."""

import collections

from .cluster import FaultCluster

LOG_TEXTS = {
    "channel": "a channel has joined",
    "subtasks of a link": "a link starts to offload",
    "merged batches": "shard starts to merge batches",
    "paired writes": "connection starts to pair writes",
    "spooled backlog": "backlog has no spool page",
    "deferred eviction": "other controllers reach its removed member",
    "direct copy": "repair stores fetched blocks",
    "relay after a failed direct copy": "copy is relayed after a failed fetch",
    "paused rebuild": "rebuild is paused for a more urgent one",
    "handover": "step=Stop",
    "cancelled handover": "handover is cancelled",
    "defragmentation": "store defragments blocks",
    "synced move of a migration": "stopped for the move to another node",
    "learner": "slow member becomes a learner",
    "learner that may join": "learner is ready to join",
    "eviction": "was evicted because",
    "eviction of a stopping node": "evicted because its node is stopping",
}


def count_logged_mechanisms(cluster: FaultCluster) -> collections.Counter[str]:
    # A manager repeats the events of the other nodes.
    paths = [
        cluster.directory / "nodes" / name / "log" for name in cluster.controllers + cluster.replicas
    ]
    logs = [path.read_text(errors="replace") for path in paths if path.exists()]
    counts = {name: sum(log.count(text) for log in logs) for name, text in LOG_TEXTS.items()}
    return collections.Counter(counts)

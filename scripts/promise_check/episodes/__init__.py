"""Importing a module registers its episodes."""

from ..episode import EPISODES
from . import (
    clients,
    damage,
    disk_loss,
    disk_states,
    failed_exports,
    metadata,
    overload,
    processes,
    random_faults,
    snapshots,
    space,
    staging,
    store_metadata,
)

__all__ = [
    "EPISODES",
    "clients",
    "damage",
    "disk_loss",
    "disk_states",
    "failed_exports",
    "metadata",
    "overload",
    "processes",
    "random_faults",
    "snapshots",
    "space",
    "staging",
    "store_metadata",
]

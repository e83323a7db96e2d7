"""Importing a module registers its episodes."""

from ..episode import EPISODES
from . import (
    backups,
    clients,
    damage,
    disk_loss,
    disk_states,
    failed_exports,
    metadata,
    overload,
    planned_stops,
    processes,
    random_faults,
    snapshot_groups,
    snapshots,
    space,
    staging,
    store_metadata,
    upgrades,
)

__all__ = [
    "EPISODES",
    "backups",
    "clients",
    "damage",
    "disk_loss",
    "disk_states",
    "failed_exports",
    "metadata",
    "overload",
    "planned_stops",
    "processes",
    "random_faults",
    "snapshot_groups",
    "snapshots",
    "space",
    "staging",
    "store_metadata",
    "upgrades",
]

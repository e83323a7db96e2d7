"""Importing a module registers its episodes."""

from ..episode import EPISODES
from . import clients, damage, disk_loss, metadata, processes, random_faults, snapshots, space

__all__ = [
    "EPISODES",
    "clients",
    "damage",
    "disk_loss",
    "metadata",
    "processes",
    "random_faults",
    "snapshots",
    "space",
]

# One budget for copies and checks

## Problem

[The fleet test](fleet-repair.md) used 4 to 25% of its links for repair, while on one machine a rebuild could raise a neighbor's p50
from 0.4 to 20 ms. Both came from counts: a shard had one copy of 256 KiB in flight beside a client, and nine without one.

# Direct copies between replicas

## Problem

Every block of a rebuild passed through the volume's controller. On one machine its shard task was the limit, [at 800 to 925 MiB/s](copy-tail.md#what-stands-in-the-way). On 60 VMs, plain TCP along those paths
[took 10 to 12 s](fleet-second-run.md#where-a-racks-repair-goes), and 4 to 6 s from the sources to the targets. So no tuning of the relay could meet either target.

## Larger scans with pauses

A check now reads at least 32 blocks at a time, and pauses between its scans if its share is smaller.

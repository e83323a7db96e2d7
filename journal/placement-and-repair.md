# Placement and repair as one rule

> **Superseded.** [A budget of bytes](repair-budget.md) replaced the limits on the count of rebuilds, and [a later entry](slow-nodes.md) has the grace period.

## Problem

Replacement, drain, rebalancing and a new replica count all add and drop replicas, overlap freely, and
must survive a manager failover. At 1,000 servers and 20,000 volumes, neither a heartbeat nor a timer
may scan all volumes.

## Decisions

- **Derive directives; store no plans.** A stored job for each move would need a case for every pair of
  overlapping jobs. Instead each volume selects the replicas to retain, places more while it has too
  few, and drops the rest once it is healthy without them. `Lost`, `Retiring` and `RebuildDeferred`
  are computed, so removing a node writes no volume record, and a returning disk undoes `Lost`.
- **Add the replacement before removing the stale replica.** Whichever joins first stays. This also
  makes a wrong guess about a slow rebuild harmless.
- **Delete only by tombstone.** Deleting every store that the metadata does not list is simpler, and
  destroys the cluster when a manager starts on an empty store. Each leader must see for itself that
  the volume is healthy before it orders a deletion.
- **Sorted indexes and a repair queue.** A heartbeat re-ranks its own disks. A volume is checked when
  something about it changes, and a refused one sleeps until a disk becomes eligible.
- **Rebalance only if the move cannot be reversed**, even when the thin volume fills up. In the test
  that doubles three nodes to six, the number of moves equals the replicas on the new nodes. The rule now
  [counts the real data](rebalancing.md) instead of a full volume.

## Growth

`PIPEVOL_SERVER_COUNT=N cargo test -p pipevol-manager scale -- --nocapture`, dev build, a busy 2-core
VM, one run each, at the commit that added the test. Each server is a controller node and a replica
node with 20 volumes. CPU and memory are for the whole test, so they include the simulated nodes and
the store's contents, and exclude HTTP. They show growth, not production cost.

| Servers | 40 | 400 | 1,000 |
|---|---|---|---|
| CPU | 0.8 s | 7.8 s | 27.1 s |
| Peak memory | 21 MiB | 91 MiB | 194 MiB |
| Written to create all volumes | 0.8 MiB | 8.5 MiB | 21.5 MiB |
| Written by heartbeats | 0 | 0 | 0 |
| Written to evict one rack of 20 | 0.1 MiB | 1.0 MiB | 2.5 MiB |
| Written to repair it | 0.3 MiB | 2.9 MiB | 7.2 MiB |
| Store size | 1.0 MiB | 9.6 MiB | 22.2 MiB |

I guessed that rebuild admission, which sorts all waiting rebuilds on each pass, dominated the CPU. A
profile at 200 servers gave all timer work 7%, and JSON encoding of records 20%.

## Bugs found

- Random faults, seed 148: a store leaked. A removed controller is locked out, so it kept its old
  assignments and created a deleted store again after the tombstone had expired by age (60 s). A
  tombstone now lasts until its store has been absent for 10 minutes. Seeds 0 to 599 then passed. The
  complete fix is for replicas to refuse controllers that are not assigned the volume. Replicas now
  refuse a removed node, and require a [grant](security.md#who-may-open-a-volume).
- On real processes, `node drain` returned before the old stores were deleted, and `node remove` then
  locked the node out with tenant data still on it. A drain now also waits for the deletions.
- Ten deliberate bugs were applied one at a time. Two survived at first: replacing replicas of an
  unavailable volume (the test stopped all nodes at once, so none was evicted), and the etcd watch in
  manager-leadership.md. Both tests were corrected, and all ten now fail.

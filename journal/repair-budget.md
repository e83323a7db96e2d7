# Admitting rebuilds by a budget

## Problem

In [the fleet test](fleet-repair.md), rebuilds were queued for 54 to 83% of their time while the links were 4 to 25% used. The manager admitted four rebuilds on a node, whatever their sizes and its disks.
It charged both survivors in full, and a move that was running delayed the repair of a last copy. Placement gave every replacement to the least loaded disk, and 60 servers had only 22 distinct replica sets.

The controllers' [windows](copy-budget.md) now set each copy's rate and protect the tenants. Admission is left with two jobs: to keep each link and disk busy, and to keep its rebuilds so few that the urgent ones end early.

## Options

| Option | Verdict |
|---|---|
| Admit everything | The windows are shared equally, so a last copy would get a fiftieth of a returning node's link. Each rebuild also keeps one transfer in flight, and opens, syncs and commits. |
| A higher count | Eight is still too few for a returning node's 45 small differences, and too many for a slow disk. |
| A configured rate for each link | The manager would need every link's speed, and the tenants' share changes by the hour. |
| **A budget of admitted bytes, which is what the resource has copied in the last 4 s** | Chosen. It needs no capacity, and it stops growing when the windows hold the copies back. |

A rebuild is charged its size, between 256 MiB and 1 GiB. At the floors, a disk therefore takes 16 small rebuilds or four large ones, and twice as many as a source. A host's controller and replica node share one budget for each direction of its link,
because every copied byte passes through a controller.

Priorities need preemption, since a rebuild of 500 GB lasts for minutes. A rebuild counts only the charges of those that are at least as urgent, so it starts at once, and `ReplicaSpec::is_rebuild_paused` then stops the
less urgent ones that exceed the budget. It is a field and not a directive, because a controller of 0.5.0 may ignore it. `RebuildDeferred` could not serve: a new leader sends that for every rebuild until it has the reports.

`max_rebuilds_per_node` stays as an optional further limit, since released configs set it and an unknown key is an error.

## Placement

A repair takes the disk with the least backlog on itself and on its host's inbound link, among the 256 least loaded. With 12 servers and one empty one, no server got more than three of 24 replacements.
Any placement prefers, among disks within half a replica of the least load, the one that shares the fewest volumes with its peers. Thirty disks then have over 400 distinct sets for 450 volumes.

The larger budget broke rebalancing. It filled one target at a time, and with 16 moves instead of two, the first target got all of the best ones: the mean spread in [that test](rebalancing.md) rose above its limit of 120 GiB, to 188. The targets now take turns.

The fleet test had also seen replicas move "to free space" after a restart. A disk that is down reports no store, so each of its replicas reserved its whole size, and kept that reservation when the disk returned.

## The real fleet, modelled

These times are computed. The manager's own rules place and admit 6,000 full volumes of 50 to 500 GB on 400 servers in 10 racks, each with four disks. The copies get max-min fair shares of the links and disks, in each of which a copy's passage through its
controller counts. Times are minutes from the first copy until half, 90% and all of the volumes have three copies. Each row is one run with seed 0, and only replica nodes are lost.

```sh
PIPEVOL_SERVER_COUNT=400 PIPEVOL_STREAM_MB_PER_SECOND=1100 PIPEVOL_LINK_MB_PER_SECOND=3000 PIPEVOL_DISK_MB_PER_SECOND=2000 \
    cargo test --release -p pipevol-manager lost_server_and_rack -- --nocapture
```

| One rebuild; link, MB/s | Server | Rack |
|---|---|---|
| Release 0.5.0, by the [earlier model](fleet-repair.md#a-model-of-the-real-fleet), at 250–500 without contention | 16–39 | 52–129 |
| 500; 3,000 | 8.7 / 14.7 / 16.7 | 14.2 / 21.9 / 31.9 |
| **1,100; 3,000** | 4.0 / 6.8 / **7.6** | 13.3 / 21.2 / **29.3** |
| 1,100; 1,500, as if tenants used half of each link | 4.5 / 9.0 / 9.9 | 26.6 / 39.5 / 55.9 |

A server's time is that of its largest volume, so 8 minutes need 1,040 MB/s for one volume. One rebuild has reached 1,350 to 1,935 MiB/s on tmpfs with cores to spare, but only 314 to 426 on the one ext4 disk that all nodes shared, and 340 to 751 on a VM with a load average above 70.
**So the targets of 8 and 30 minutes hold only with idle links and at the best of those rates.**

A rack's time is set by the links. Through controllers, the mean link needs 15 minutes, and half of the volumes are done by then. The last are probably those of the controllers with the most degraded volumes, whose links no placement relieves; that was not traced.
Copies now go [from the sources directly to the target](direct-copies.md), and [repair-targets.md](repair-targets.md#the-real-fleet-modelled) has that model.

Each part by itself, at 1,100 and 3,000 MB/s. The switches are in `experiments/repair-budget-switches.patch`.

| Variant | Server | Rack |
|---|---|---|
| Four rebuilds for each node, and the least loaded disk, as in 0.5.0 | 3.3 / 6.6 / 7.2 | 14.1 / 24.8 / 35.2 |
| Four for each node, with spreading | 4.0 / 6.8 / 7.7 | 13.6 / 22.8 / 32.2 |
| The budget without spreading | 3.3 / 6.6 / 7.0 | 13.8 / 21.3 / 29.8 |
| **The budget and spreading, largest rebuild first** | 4.0 / 6.8 / 7.6 | 13.3 / 21.2 / 29.3 |
| The same, with budgets that stay at their floors | 4.0 / 6.8 / 7.6 | 13.2 / 19.8 / 28.8 |
| The same as the fourth, smallest rebuild first | 4.0 / 6.8 / 7.6 | 12.9 / 20.2 / 28.5 |

The server's column differs only because the placement changes which volumes the lost server has. Most of the gain over the earlier model comes from the faster copy, and admission adds a sixth.
I expected the largest rebuild first to shorten the total, and it did not. It stays, because the other order changed which moves end first and raised the mean spread of the rebalancing test to 138 GiB. A budget that grows gains nothing on these links, which its floor already fills.
It is kept for faster links and disks, where that is untested.

## Ready for separate machines

The scripts of the first fleet test ran unchanged against this version, with five servers as processes on one machine and the default grace period. A lost server's four ordinary volumes had three copies by 63 s, and the two that
had also lost their controller by 64.8 s, without an operator. The questions that only separate machines can answer are:

1. Is the copy phase after a rack's loss within twice a plain transfer of the same bytes? `experiments/measure_plain_transfers.py` repeats a repair's copies from its events, for that comparison.
2. Does the manager mark the right disk, node or controller under capped IOPS, 20 ms of delay and a partition, and nothing on an undisturbed fleet whose hosts steal CPU time?
3. What do tenants see beside 16 small rebuilds on each disk of a returning rack?

A lost server's exports should now be moved with `node evacuate`, and only after the repair, so that the run times the repair owner too.

## The fleet test on one machine

**The run with 400 servers did not finish.** It used commit 376ab6f6 with the median of the pings and the smaller transfers, one manager, and a 32-core VM whose load average was already 160.
Creating and attaching 6,000 volumes took 131 s, against 15 s on an idle VM. The steady state had no error, wrong read or eviction in 162,563 requests, with a p99 of 9.2 ms.
But the manager used 98% of a core, and `cluster restart` then began. Heartbeats timed out 6,086 times in four minutes, the load average reached 900, and only the manager and two racks had restarted.
I stopped the run, so its later phases and that phase's error counts are missing. The manager marked five disks or nodes as slow meanwhile.

Whether the manager fell behind only for lack of CPU time is not known. With 30 servers, in two runs side by side, it used 5.7% of a core where that of 0.5.0 used 4.8%.

**On an idle VM, the run with 400 servers passes without the phase `restart`.** That was one run of the product code of f90d4597. No phase had an I/O error or a wrong read. Three copies returned 6.6 s after a node's kill
and 14.1 s after a rack's, during which writes paused for up to 3.1 s. A cold start took 48 s. **The manager still used 96% of a core in the steady state,** with 179 transactions/s, where [three managers took 58%](fleet.md) in an
earlier release. [partial-reports.md](partial-reports.md) has the cause.

A second run included `restart`, and I ended it at my own time limit, four minutes into that phase. It was advancing: 587 of the 801 restarts had been ordered, the last for a controller node. Its error counts and pauses are missing.

With 60 servers and 900 volumes, and without the restart, a node's 46 volumes had three copies 5.8 s after the kill, and a rack's 271 after 6.6 s. Both include a grace period of 5 s.

That run then failed with seven wrong reads after its cold start. The test was wrong: it required every acknowledged write to survive, and its simulated reboot deletes the staging rings, which is a power loss.
With 12 servers and 6,000 requests/s, release 0.5.0 failed it with 45 wrong reads and this version with 51. A block may now return to any version since its last flush in that phase alone, and must keep the version that is first read.

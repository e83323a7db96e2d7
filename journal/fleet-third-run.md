# The fleet on 60 VMs, with direct copies

## Question

[The second run](fleet-second-run.md) left four questions that one machine cannot answer, because they depend on separate links and on hosts that lose CPU time to their hypervisor:

1. Without a fault, do volumes spend no more time below three copies than in release 0.5.0, now that a node [reports its CPU shortage](cpu-shortage.md)?
2. Is a member with 20 ms of added delay evicted within 3 s on such hosts?
3. Is the copy phase after a rack's loss within twice a plain transfer, now that blocks go from the sources to the target? If not, where does its time go?
4. Does `cluster restart` finish under load, and do a silent rack's evictions pass the limit on slow nodes? Both were fixed after that run.

The comparison needs the same density and ten racks: 60 servers and a manager, of two cores each. The noise of these hosts changes within minutes, so for the first question both releases run on them at the same time.

## Method

The VMs, volumes and tenants were those of the earlier runs: 900 volumes of 12 to 116 MiB, and 250 writes/s on each server. The run took 35 minutes and 73 core-hours. Each case ran once, in one cluster.
The median link carried 149 MiB/s (36 to 279) with a round trip of 1.8 ms. The hosts lost 12% of their time on average, and up to 57%. Without a repair, writes had a p50 of 6.6 ms and a p99 of 126 ms, twice that of the second run.

The first comparison, the first delay and the loss of packets ran on commit 8860cf9e. The rules were then corrected twice, and `cluster restart` installed the first correction. All else ran on the commit "Excuse late pings only on a saturated host".

## Without a fault

Both releases ran on all servers at once, each with 900 volumes and 125 writes/s for each server. The volumes of release 0.5.0 held a sixteenth of the data, which can only have shortened its rebuilds.

| Rules of 0.6.0; seconds | | Evictions | Volume-seconds below three copies | Write p50; p99, ms |
|---|---|---|---|---|
| The first ones for a [CPU shortage](cpu-shortage.md#on-60-vms); 145 | 0.5.0 | 67 | 257 | 9.3; 149 |
| | 0.6.0 | 477 | **1,267** | 11.1; 194 |
| The final ones; 122 | 0.5.0 | 186 | 908 | 12.1; 178 |
| | 0.6.0 | 99 | **276** | 18.7; 299 |

The seconds are those from each eviction to the next join. A poll of the volumes twice a second gave 258, 1,258, 916 and 148. **The target is met in that one window.** The figure of 0.5.0 itself varied fourfold between the two.

Release 0.6.0 pays in latency. Its requests wait longer for a starved member, and it placed 252 replicas in that window, to empty slow nodes and to rebalance. It also marked a node 31 times, in part as a slow disk, because a starved host delays its device too.

## Where a rack's repair goes

Three times are the seconds after the loss at which half, 90% and all of the rebuilds had reached that step. The grace period is 60 s. Moves away from slow nodes ran meanwhile, and are not counted.

| | Second run, through the controllers | Now, direct |
|---|---|---|
| Rebuilds; GiB | 283; 16.8 | 288; 16.9 |
| Evicted, if the controller survived | | 0.8/3.2/7.8 |
| Replacement placed | 65/68/69 | 65/68/68 |
| Copy started | 66/68/71 | 66/69/69 |
| **Three copies** | 72/77/87 | 72/77/**83** |
| Those that had also lost their controller | 75/78/80 | 75/78/83 |
| **First placement to last join** | 25 | **21** |
| The limit: the same copies as plain TCP, by the slowest sender | 3.7, 4.2, 6.1 | **6.4, 10.4, 9.2, 11.6** |
| The same by the links' rate: all bytes over 54 median links | | 2.2 |
| *From first placement to 90%:* | | |
| Rebuilds running; share of their time queued | 117; 4% | 131; 3% |
| Median stream, MiB/s | 9.7 | 8.9 |
| CPU busy; stolen; I/O wait | 72%; 17%; 2% | 72%; 15%; 1% |
| Of one core: replica node; controller node | 36%; 17% | 45%; 17% |
| Link in use, mean; busiest | 34%; 53% | 19%; 29% |
| Disk busy | 61% | 57% |
| Write p50; p99, ms | 34; 137 | 26; 149 |
| Longest write of the whole repair | 5.2 s, at the loss | 2.2 s, at the loss |
| Why last | Overloaded targets | Large volumes on saturated targets. The last three had one target. |

The plain transfers ran some minutes later, beside the same tenants. In them, the median sender needed about 3.5 s, and a few starved hosts set the total. Two further transfers were cut off by the script's timeout, and are not listed.

**The copy phase takes 1.8 to 3.3 times a plain transfer, so the target of twice is not shown.** The ratio improved mostly because the plain transfer was slower.

## Other cases

| Case | Second run | Now |
|---|---|---|
| +20 ms from a server with idle time, twice | Evictions took 8 to 40 s | Half were evicted after 1.0 s both times, 90% after 4.3 and 2.0 s, and the last after 8 and 13 s. One of 87 stayed. The node was marked after 5 s. |
| +20 ms from a saturated server, on two servers | | **One kept all members for 15 s, and the other lost most after 15 s.** They were 10 to 30% idle, so the delay passed for a CPU shortage. Their volumes had a p50 of 26 to 29 ms. |
| 2% loss from one server, 25 s | 29 evictions | 4 evictions. Its volumes had a p99 of 211 ms, against 126 elsewhere. |
| A disk capped at 300 IOPS, 100 s | Flush p99 1.0 s, longest 1.5 s | **Worse: flush p99 3.7 s, longest 7.2 s.** The first eviction came after 4.2 s, which is the limit for a host that lacks CPU time, although this one was 55% idle. It was marked after 10 s. Of 59 replicas, 37 were replaced within 103 s. |
| One server reaches only the manager, 100 s | Marked after 5 s, and replaced | Marked after 5 s. Of 61 replicas, 58 were replaced at 71/110/122 s. Three of its own exports continued with one copy, the first after half of the I/O timeout. This ran beside the capped disk, and both cases share their longest request. |
| One server is lost | Three copies at 68/71/100 s | 69/77/87 s. The longest write took 1.7 s. |
| `cluster restart` under load | It stopped in its first step | **All 121 nodes in 259 s, with no error or disconnect.** The longest request took 2.2 s, against 0.8 s in the 14 s before. It replaced the executable with another build. |
| Power loss on all 61 VMs, after which the lost rack and server return | None lost a flushed write | Of 14.5 million blocks, **none lost a flushed write**, and 2,751 lost an unflushed one. Volumes answered 2.4/3.3/6.6 s after the daemons started. |
| The returned nodes | Rebalancing did not start for 8 minutes | It started 61 s after the return. Their 342 old replicas were checked and erased at 82/95/108 s. |

None of the 30 million requests returned wrong data. Only the exports of the cut-off and the lost servers returned errors.

## What stands in the way

- **A rack's repair is limited by the cores,** of which 13% were idle, while the links were 19% used. The placements alone are spread over 6 s, because a grace period starts with the eviction, and a lost controller's volumes first need a repair owner.
- **A fault on a host that lacks CPU time is found late.** Nothing that a controller sees tells the two apart, so the rule prefers three copies. The limits also rise on hosts that only have late timers, which is what the capped disk met. See [cpu-shortage.md](cpu-shortage.md#what-remains).
- **Starved hosts cause many marks and moves:** 140 marks in 16 minutes, faults included. No run has shown whether those moves gain more than they cost.

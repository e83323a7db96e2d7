# The fleet on 60 VMs, with release 0.6.0's repair

## Question

[The first run](fleet-repair.md) found that repairs mostly waited, and that a half-broken server was neither found nor replaced. The rules that answer this
([repair-budget.md](repair-budget.md), [slow-nodes.md](slow-nodes.md), [repair-owner.md](repair-owner.md)) had run only on one machine, where all nodes share a disk and a loopback device.

1. Is the copy phase after a rack's loss within twice a plain transfer of the same bytes between the same VMs? If not, where does its time go?
2. Does the manager mark the right disk, node or controller under capped IOPS, delay, loss and a partition, and nothing on an undisturbed fleet whose hosts steal CPU time?
3. Is a volume that has also lost its controller repaired without an operator?
4. What do `cluster restart` and a power loss cost under load?

The first needs the density and the ten racks of the first run, so that the two can be compared: 60 servers and a manager. A rehearsal on 6 VMs came first.
It showed the copies collapse, which [two runs on 11 VMs](copies-under-jitter.md) then corrected.

## Method

The VMs, volumes and tenants were those of the first run: 60 servers of two cores in 10 racks, 900 volumes of one shard that hold 12 to 116 MiB, and 250 writes/s on each server.
The build was the commit "Let equally loaded sources of a copy take turns", with its defaults. Each case ran once, in one cluster, in the order below.
The median link carried 137 MiB/s (69 to 209) with a round trip of 1.9 ms. Without a repair, writes had a p50 of 4.7 ms and a p99 of 58 ms, and the cores were 59% busy.
The 900 volumes had 897 distinct replica sets, against 22 in the first run.

## Where a rack's repair goes

Three times are the seconds after the loss at which half, 90% and all of the rebuilds had reached that step. The grace period is 60 s.

| | Release 0.5.0, clustered; spread | Now |
|---|---|---|
| Rebuilds; GiB | 261; 16.9 and 280; 16.8 | 283; 16.8 |
| Evicted | 0.6/13/13; 0.6/8/13 | 2.8/67/68. Those of a lost controller are evicted by their repair owner. |
| Replacement placed | 65/74/74; 65/68/74 | 65/68/69 |
| Copy started | 84/112/127; 69/79/88 | 66/68/71 |
| **Three copies** | 90/117/132; 75/84/92 | 72/77/**87** |
| The 34 that had also lost their controller | After `attach --force` | 75/78/80, without an operator |
| **First placement to last join** | 67; 28 | **25** |
| The same copies as plain TCP, from sources to targets, three runs | | **3.7, 4.2, 6.1** |
| The same as plain TCP through each volume's controller | | 10.2, 10.1, 11.7 |
| *From first placement to 90%:* | | |
| Rebuilds running; share of their time queued | 23; 82% and 63; 54% | 117; 4% |
| Median stream, MiB/s | 14; 14 | 9.7 |
| CPU busy; stolen; I/O wait | 64%; 6%; 3% and 72%; 10%; 2% | 72%; 17%; 2% |
| Of one core: replica node; controller node | | 36%; 17%. The rest is the VMs' network tunnels, their disks' kernel threads and the tenants. |
| Link in use, mean; busiest | 11%; 30% and 25%; 38% | 34%; 53% |
| Disk busy | 48%; 57% | 61% |
| Write p50; p99, ms | 7.2; 97 and 17; 81 | **34; 137** |
| Longest write of the whole repair | 0.8 s; 1.0 s | **5.2 s**, at the loss |
| Why last | Queued behind sources | A target whose host took 36% of its time. Seven of the last eight went to three overloaded hosts. |

**The target of twice a plain transfer is missed: the copy phase takes 4 to 7 times as long.** The rebuilds no longer wait for admission. The cores are now the limit, and three things stand in the way:

1. Every byte passes through its controller. Plain TCP along those paths, without TLS, checksums or disks, already takes 10 to 12 s, which is over twice the direct transfer. No tuning can meet the target. Only copies that go directly from the sources to the target could.
2. The placements are spread over 7 s, because a grace period starts when its replica is evicted, and a lost controller's volumes first need a repair owner.
3. The last tenth takes 10 s, on hosts that lose their cores. The manager does not move a rebuild that is slow but advances.

The tenants pay for the speed: their median is 34 ms for 15 s. The plain transfers ran later, beside the same tenants, and are the slowest sender's time. `experiments/measure_plain_transfers.py` repeats them.

## Other cases

| Case | Release 0.5.0 | Now |
|---|---|---|
| One server is lost | Three copies at 67/70/74 s | 68/71/100 s, at 21 MiB/s for each rebuild. The last two were small volumes on overloaded targets. The case overlapped the partition below. `node evacuate` took 0.3 s. |
| A disk capped at 300 IOPS, 100 s | Flush p99 5.2 s, longest 9.0 s. None replaced. | That disk was marked after 8 s, and its 49 replicas were replaced by 67 to 96 s. Flush p99 1.0 s, **longest 1.5 s** (target 1.2). The controller on that host was also marked for 40 s. |
| 2% loss from one server, 40 s | No eviction. Write p99 106 ms for its controllers. | 29 evictions, each of which rejoined, and no mark. Its replicas' volumes had the fleet's p99 (53 ms against 48), and its controllers' 115 ms. |
| +20 ms from one server, 40 s | p50 24 ms, and `status` showed nothing | Its controller and replica node were marked within 5 s. **Evictions took 8 to 40 s, so the p50 stayed at 24 ms.** The target is 3 s. |
| One server reaches only the manager, 100 s | None replaced; an export served from one copy | Marked after 5 s, and all 48 replicas were replaced from 61 s on. Its exports failed their requests, and none went to one copy meanwhile. One did 2 s after the healing, while another of its replicas was on the lost server. |
| The lost rack returns, and is empty | Six new servers were filled in 78 s | Its 283 old replicas were checked and erased by 35/56/420 s. **Rebalancing then did not start for 8 minutes.** |
| `cluster restart` under load | 193 s, by a script | **It stopped in its first step,** at a timeout of 60 s. |
| Power loss on four servers, and then on all 61 VMs | None lost a flushed write | Of 15.5 million blocks that were read back, **none lost a flushed write**, and 2,857 lost an unflushed one. Volumes answered 3.2/3.7/5.0 s after the daemons started. |
| No injected fault | 128 evictions in 27 minutes | **251 in 68 s,** with about 50 volumes at two copies. Nearly all were on six hosts, of which four lost 11 to 46% of their time. The worst was marked and emptied. |

None of the 26 million requests returned wrong data. Only the exports of the cut-off and the lost server returned errors.

## What it found

All three defects have one cause: on 60 such hosts, some replica is always evicted as slow. No test on one machine had that.

| Defect | Fix |
|---|---|
| A silent rack appears slow until its nodes time out. With three nodes already counted, the limit of six [slow nodes](slow-nodes.md) refused the evictions on half of the rack, and those volumes' writes waited 5 s. The refusals were not logged; the three nodes' evictions all came at 5 s. | The nodes of the worst rack count as one. |
| Rebalancing waited until no volume lacked a copy. | It waits only for new replicas. |
| Each step of `cluster restart` waited for an instant at which every volume was healthy, and for one at which its whole rack could stop. | A step waits until each of its own volumes has been healthy once. A node that can stop does not wait for the others of its rack. |

The first two fixes have tests that fail without them. The third has a test only of the nodes that restart without their rack. **None has run on the 60 VMs.** The price of the faster evictions is also open. The evicted hosts were really slow, but their volumes had two copies for far longer than in release 0.5.0.

## The real fleet, modelled

The [model](repair-budget.md#the-real-fleet-modelled) needs the rate of one rebuild and of a link. On the VMs, a rebuild had 15% of its link while few ran, and the copies of a rack's repair had 34% of the links.
The first row applies those fractions to 25 Gbit/s. That assumes that the cores limit a real server as they limit these VMs. The other rate is that of one rebuild beside a tenant on a 32-core VM, 700 to 819 MiB/s.

| One rebuild; link, MB/s | Server, minutes | Rack, minutes |
|---|---|---|
| 460; 1,080 | 18.2 | The run did not finish. At 1,100 and 1,500 MB/s, the earlier model gave 56. |
| 780; 1,080 | 13.8 | The same |
| 780; 3,000 | 10.8 | 30.0 |
| Target | 8 | 30 |

A server's time is that of its largest volume, so 8 minutes need 1,040 MB/s for one volume. No measured rate beside a tenant reaches that.

# Repair on a fleet of 60 VMs

## Question

Every earlier fleet test ran on one machine, whose nodes share a disk, a kernel and a loopback device. Three questions needed
separate ones, at the density of a real server:

1. How long does it take to repair the loss of a server or a rack, and how far is that from what the links allow?
2. What do tenants see meanwhile?
3. What do partial failures, a rolling restart, new servers and a power loss of the whole fleet cost?

## Method

Release 0.5.0 (commit 36a77b4) ran with its defaults on 60 VMs of two cores, in 10 racks, with one manager. A server had 15 controllers
and about 45 replicas. The 900 volumes had sizes of 50 to 500 GB and one shard, and held 1/4096 of their size, or 12 to 116 MiB.
Each case ran once.

The tenants of each server sent 250 writes, 75 checked reads and 12 flushes a second, in an open loop, with a Zipf distribution over the
volumes. The VMs' network tunnels use the same two cores, so 1,000 writes/s saturated them (p50 44 ms). The median link carried
148 MiB/s (98 to 218) with a round trip of 1.7 ms, and the median disk wrote 2,600 MiB/s. Without any repair, writes had a p50 of
3.6 to 3.9 ms and a p99 of 19 to 81 ms. These runs therefore say nothing about a p99 of 2 ms.

On 60 servers, the placement produced only 22 distinct replica sets ("clustered"). On 59 it produced 824 ("spread"), so the losses
ran on both. A lost server went silent. Its volumes got `attach --force` after 10 s, or after 109 s in the first column.

## Where a repair's time goes

Three times are the seconds after the loss at which half, 90% and all of the rebuilds had reached that step. The limit is the larger
of two times: all data over all surviving links, and the largest volume over one link.

| | Server, clustered | Server, spread | Rack, clustered | Rack, spread |
|---|---|---|---|---|
| Rebuilds; GiB | 46; 2.7 | 44; 2.8 | 261; 16.9 | 280; 16.8 |
| Evicted | 0.5/5/111 | 0.5/7/13 | 0.6/13/13 | 0.6/8/13 |
| Replacement placed | 65/66/171 | 64/67/73 | 65/74/74 | 65/68/74 |
| Copy started | 82/99/171 | 64/67/73 | 84/112/127 | 69/79/88 |
| **Three copies** | 83/102/**174** | 67/70/**74** | 90/117/**132** | 75/84/**92** |
| First placement to last join | 38, without two late volumes | 10 | 67 | 28 |
| Its limit | 0.8 | 0.8 | 2.2 | 2.2 |
| *From first placement to 90%:* | | | | |
| Rebuilds running; share of their time queued | 4; 83% | 20; 8% | 23; 82% | 63; 54% |
| Median stream, active; idle volume, MiB/s | 19; 38 | 20; 45 | 14; 27 | 14; 25 |
| CPU busy (54–57% before); stolen | 56%; 4% | 63%; 6% | 64%; 6% | 72%; 10% |
| Link in use, mean; busiest | 4%; 36% | 13%; 36% | 11%; 30% | 25%; 38% |
| Disk busy (35–38% before); I/O wait | 38%; 3% | 43%; 3% | 48%; 3% | 57%; 2% |
| Write p50; p99, ms | 3.9; 53 | 5.5; 44 | 7.2; 97 | 17; 81 |
| Longest write of the whole repair, ms | 525 | 588 | 806 | 962 |
| Why last | Two had lost their controller | Lost its controller | Queued behind two pairs of sources | One server was a source of 24 (mean 11) |

No request failed. The rebuilds mostly waited, for admission and for round trips, and left the links idle. Only the last column
came near the limit of the cores.

## Other faults

| Case | Result |
|---|---|
| A disk capped at 300 IOPS (demand 3,000), 100 s | 49 of 54 replicas were evicted within 17 s. **Flush p99 5.2 s, longest 9.0 s**; longest write 0.7 s. Nine rejoined on that disk, which stayed `healthy`. **None was replaced.** Volumes recovered 29 s after the cap ended. |
| 2% loss from one server, 40 s | No eviction or error. Write p99 106 ms for its controllers, 37 ms elsewhere. |
| +20 ms from one server, 40 s | No eviction or error. Write p50 rose from 3.6 to **24 ms on 64 volumes**; `status` showed nothing. |
| One server's packets reach only the manager, 100 s | Its 49 remote-controlled replicas were evicted (longest write 0.5 s), and **none was replaced**. Sixteen of its 17 exports failed 8,983 requests. The other evicted both remote replicas, and **served from one local copy**. On healing, six volumes evicted good replicas, one down to one copy. Recovery took 14 s. |
| Replica daemons restarted rack by rack | 193 s; median 12 s a rack. One rack exceeded the script's 37 s wait, which briefly left a volume with one copy. The restarts caused 2,196 evictions, and nine full moves. Write p99 75 ms, longest 0.6 s; longest flush 3.1 s; no error. |
| All controllers restarted at once | Longest request 1.1 s, with reconnection; no error |
| Six empty servers added to 53 | 262 moves of 15.7 GiB began at 61 s, and ended at 102/127/139 s: 78 s against a limit of 18 s. Write p99 rose from 19 to 58 ms. |
| Power loss on all VMs | Volumes answered 1.8/2.6/**3.7 s** after the daemons started. Of 14.5 million blocks, **none lost a flushed write**; 3,298 lost an unflushed one. This fault keeps completed direct writes, and excludes boot time. |
| Evictions without an injected fault | **128 in 10 bursts** within 27 minutes, up to 34 at once. Eight bursts coincided with 48–72% stolen CPU on that VM, and two with saturating load. |

None of the 34 million requests returned wrong data.

## A model of the real fleet

These times are computed, not measured. The model has the manager's placement and admission rules, and 400 servers in 10 racks, each
with four disks, 12 TB of data and an uncontended link of 25 Gbit/s. A rebuild has two shards, and each copies 256 KiB in an assumed
1 to 2 ms, which gives 500 or 250 MB/s. The ranges cover five seeds, and leave out the 65 s of detection and grace period.

| | Limit | At 500 MB/s | At 250 MB/s |
|---|---|---|---|
| Server, 12 TB | 2.7 min (500 GB on one link) | 16–20 min | 31–39 min |
| Rack, 494 TB | 7 min; 15 through controllers | 52–65 min (half at 16, 90% at 32) | 103–129 min |
| 40 new servers, 11 TB each (arithmetic) | 1 h | 3 h | 6 h |

## Causes

They come from reading the code of that release.

| Gap | Cause |
|---|---|
| A half-broken server keeps its volumes at two copies | The grace period ran only while the disk was unreachable, or while an admitted rebuild did not run. A queued or slow rebuild never aged. |
| A volume with a client copies slowly | Each shard read 256 KiB, wrote it, and only then read again. Each byte also crosses two links (measured: 2.0 to 2.1). See [copy-budget.md](copy-budget.md). |
| Rebuilds queue while links are idle | Admission allowed four rebuilds on a node, whatever its disks and the volumes' sizes, and charged both survivors although a copy read from one. Placement ignored shared peers. In the model, a limit of eight repairs a rack in 30 minutes. |
| A volume whose controller is lost is not repaired | Its grace period started only after `attach --force`. |
| A stalled sync holds flushes for 5 s or more | The failure detector had 400 ms for writes and pings, 5 s for syncs, and no rule for a steady delay. |
| A controller that is cut off shrinks its volume to one copy | An eviction needed one survivor, even one on the controller's own host. |
| Equal disks stay in fixed triples | The three least loaded disks got the same load, and only ties were shuffled. The model shows this in 9 of 20 seeds with 60 disks, and in none with 400 servers. |
| A rebuilt byte costs 3.6 to 4.1 bytes of disk reads | The check before an erasure read every member, outside the admission limit. For a real rack that is about 1.5 PB. |
| A restart moves replicas | Five left restarting servers "to free space", although the three disks that were inspected were 63 to 72% full. The reservation probably counted their data twice. |
| New servers fill slowly | Rebalancing moved two volumes at a time to each. |

# Slow members and repair against their targets

This entry lists every target for a slow or dead machine, apart from the copy phase on 60 VMs, which the fleet's entries have.

*Idle* figures are from an idle 32-core VM, on tmpfs, with [direct copies](direct-copies.md). The slow members ran once each, under the main job at 80,000 writes/s, shortly before the rules for a [shortage of CPU time](cpu-shortage.md) and for a rack's distance were added.
[excess-latency.md](excess-latency.md#results) has three earlier runs of them.

```sh
unshare --net experiments/measure_slow_members.py pause cut --duration 2
unshare --net experiments/measure_slow_members.py delay loss throttle disk --duration 5 --throttle-rate 1gbit
scripts/time-rebuilds light saturated saturated-uniform
```

| Case | Release 0.5.0 | Target | Measured | Result |
|---|---|---|---|---|
| A member is paused; cut off | 420 ms | 100 ms | Longest request 81; 83 ms | Met |
| 20 ms of delay; 3% loss; a link of 1 Gbit/s | Slow without end | A normal p99 within 3 s | From 3 s on, 2.4; 2.9; 2.6 ms, against 4.5 to 10 ms in the first 2 s of the load. The longest write took 697; 123; 453 ms. | Met |
| A member's syncs stall | Flushes wait 5–9 s | 1.2 s | Longest flush 1.08 s | Met |
| A node stays slow, or its rebuilds keep failing | Never replaced | Replaced after the grace period | [Tests](slow-nodes.md) on virtual time and on real processes. On [60 VMs](fleet-second-run.md#other-cases), 49 replicas were replaced by 67 to 96 s. | Met |
| A rebuild beside 2,000 writes/s: rate | 421–478 MiB/s | Half of the slowest link or disk: 1,785 MiB/s for a loopback hop | 1,990 and 1,817 MiB/s. Five runs without one or both of the workers' yields had 1,608 to 1,990. | Met, without a margin |
| The tenant's p99 | 2.0–2.3 ms | 2 ms | 1.66 and 2.03 ms. With one of the two yields, 1.61 and 2.32 ms. | **Met in half of the runs** |
| A rebuild beside a tenant that fills 1 Gbit/s | 3–5 MiB/s | A fifth, 23 MiB/s | 28–30 MiB/s, and 26 with uniform writes | Met |
| The check before an erasure | 198 MiB/s | As fast as a rebuild, within its budget | 1,816 MiB/s, after a rebuild at 1,362, in one run. It is charged to its disks' windows. The tenant's p99 was 3.5 ms. | Met |
| Bytes read for each one rebuilt | 4 | | [2 for a dead replica, 4 for a drain](copy-budget.md#reading-less-before-an-erasure) | |
| The real fleet, modelled: server; rack | 16–39; 52–129 min | 8; 30 min | 6.2; 16.3 min | Met on idle links. With half of each link, the rack takes **32.6 min**. |
| Time below three copies without a fault | None | No more | None in three runs of each release | Met in those runs |

## The price without a fault

Each run had 15 volumes at 500 writes/s and 20 flushes/s for 20 s, beside 12 busy processes on 8 cores of a VM with a load average of 60 to 110. The releases alternated.

| | Release 0.5.0 | Now |
|---|---|---|
| Evictions | 0, 0, 0 | 0, 0, 0 |
| Longest write, ms | 77, 428, 436 | 305, 327, 118 |

That is 900 volume-seconds for each. [Earlier rules](excess-latency.md#the-price-without-a-fault) had evictions in three of five such runs. Hosts that lose time to a hypervisor are [another case](cpu-shortage.md), which one machine cannot show.
No slow eviction leaves fewer than two copies: `second_slow_member_stays_until_the_learner_has_joined` tests that.

## The simulator's faults

Its random faults include a steady delay, packet loss, one-way cuts and slow disks, after which every volume must become healthy. `three_copies_return_while_packet_loss_a_one_way_cut_or_a_slow_disk_lasts` and `learner_that_stays_slow_is_replaced_or_else_joins` require three copies while the fault lasts.

## The real fleet, modelled

This is [the earlier model](repair-budget.md#the-real-fleet-modelled), in which a copy now uses only the links of its sources and its target. The manager's admission charges those too. Disks pass 2,000 MB/s. Cells give the minutes until half, 90% and all of the volumes have three copies.

| One rebuild; link, MB/s | Server | Rack |
|---|---|---|
| 1,100; 3,000, through the controllers | 4.0 / 6.8 / 7.6 | 13.3 / 21.2 / 29.3 |
| 1,100; 3,000 | 4.0 / 6.8 / 7.6 | 7.4 / 11.2 / 16.5 |
| **1,350; 3,000**, the measured rate with TLS | 3.2 / 5.5 / **6.2** | 7.3 / 11.0 / **16.3** |
| 1,790; 3,000, the measured rate without TLS | 2.5 / 4.2 / 5.5 | 7.3 / 10.9 / 16.2 |
| 1,350; 1,500, as if tenants used half of each link | 3.2 / 5.5 / 6.2 | 14.2 / 21.5 / 32.6 |

Through the controllers, the last row's rack took 55.9 minutes.

## What stands in the way

- **The rate on tmpfs** is now that of the target's disk. One thread writes a new file there at 1,900 to 2,050 MiB/s, because the kernel allocates its pages under one lock.
- **The tenant's p99** was one tick of the kernel, 4.1 ms, while the target's disk workers allocated pages without yielding. It is now at the target, and mostly 0.6 to 0.8 ms without a rebuild. Three times the copies' target delay raised the p50 from 0.67 to 1.0 ms, so part of the rest
  is the queue that the budget permits. A smaller one would give up the rate, which has no margin. The rest was not traced.
- **A rack's time** is set by the links, and halves when their capacity doubles. The last tenth takes a third of it.
- **The model's rates come from tmpfs and loopback.** Direct copies were not timed on an idle VM with a real disk or an aged volume. Single runs of 512 MiB, while the load average rose from 35 to 139, decide nothing: 238 MiB/s relayed and 95 direct on ext4,
  and 123 and 120 on an aged volume on tmpfs. Time those two cases next. On an idle VM the relay had [200 to 430 MiB/s](copy-budget.md#results) on one virtual disk that all nodes shared, and at such a rate a server takes 18 minutes or more.
- **A link with a round trip of 2.5 ms** is [slower than with the relay](direct-copies.md#results) on a noisy host, and below half of its 148 MiB/s.

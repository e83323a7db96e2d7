# Copies on hosts that wait for cores

## Problem

The rehearsal for [the second run on 60 VMs](fleet-second-run.md) lost one of five servers. Each had two cores, a round trip of 1 to 3 ms, a link of 130 to 210 MiB/s, and 250 writes/s.
The repair copied 2.6 GiB in 110 s, at 1.2 MiB/s for each rebuild, where plain TCP needed about 5 s. Meanwhile the tenants' p50 rose from 2.5 to 20 ms. The [copy budget](copy-budget.md) protected nobody, and copied almost nothing.

1. On such hosts a ping waits for a core now and then, so its 85th percentile is several milliseconds without any copy. Beside other controllers' copies, a window accepts only 2 ms as ambient, so every window fell to its floor.
2. A transfer had a quarter of a job's share of that floor, which was one to four blocks. The check that followed made 7,400 device requests a second, of 8 KiB each.
3. Each of about 30 jobs on a host may always have one transfer in flight, and pings each of its links every 2 ms. Those messages took the cores, which raised the delay, which kept the windows small.

## Options

Ten servers of that kind had 150 volumes. Each trial restarted the controllers with other switches, and wiped one disk, which caused 37 to 61 rebuilds of 2.5 to 3.3 GiB. That is as many for each server as a rack's loss causes.
The switches are in `experiments/copy-jitter-switches.patch`. Times are seconds from the first placement to the last join. Latencies are those of the tenants' writes until 90% had joined.

The first ten VMs lost 20% of their time to their hosts, and had a p50 of 9 to 13 ms without any repair. Each variant ran once, unless it has two values.

| Variant | Switches | Time | p50; p99, ms |
|---|---|---|---|
| Before | | 38 | 29; 211 |
| A ping at most every four round trips | `ping=4` | 40 | 24; 194 |
| A transfer has the whole window, and its job then pauses to keep its share | `pace=1,win=1` | 35 | 20; 194 |
| The same, with fewer pings | `pace=1,win=1,ping=4` | 27 | 26; 230 |
| Transfers of 128 KiB with pauses | `pace=1,min=32` | over 34 | 20; 163 |
| The same, with fewer pings | `pace=1,min=32,ping=4` | over 29 | 24; 163 |
| The same, accepting 10 ms as ambient | `pace=1,min=32,ping=4,amb=5` | 24 | 19; 163 |
| 256 KiB with pauses and fewer pings | `pace=1,min=64,ping=4` | over 30 | 13; 194 |
| The same, with three times the floor | `pace=1,min=64,ping=4,rate=3` | 19 | 26; 274 |
| 256 KiB without pauses | `min=64,ping=4` | 19 | 19; 163 |
| The same, with 20 times the floor | `min=64,ping=4,rate=20` | 11 | 41; 326 |

"Over" means that the trial ended before its last rebuild. I had expected pauses to be the fix. They save CPU time, but they keep the rate at the floor, and that is too low.
Large transfers without pauses were better than before in both respects. They cannot be the rule, because 32 jobs would then queue 70 ms on 1 Gbit/s. In the link model, even a transfer of a whole share of up to 128 KiB halved the rate on a distant link.

So a window must tell the two kinds of delay apart. A queue of copies stands, and waits for a core come and go. **Jitter** is the mean difference between consecutive probes, less the least delay of the last four.
Without that subtraction, a long queue's own variation passed for jitter: 16 controllers on 1 Gbit/s queued 200 ms instead of 34.

A transfer now has at least 64 KiB for each millisecond of jitter, within its share, and the floor has one such transfer for each of up to four jobs. A link without jitter is unchanged.
Ten other VMs, with a p50 of 4.3 ms and a p99 of 22 ms at rest, ran the variants in turn, twice:

| Variant | Switches | Time | p50, ms | p99, ms | Slow evictions |
|---|---|---|---|---|---|
| Before | | 27, 27 | 19, 29 | 75, 106 | 12, 6 |
| Sized by the jitter | `sq=4,jit=64,jt=64` | 20, 11 | 20, 31 | 97, 115 | 24, 13 |
| **The same, with fewer pings** | `sq=4,jit=64,jt=64,ping=4` | **16, 10** | 12, 31 | 137, 106 | 47, 17 |
| Twice that size | `sq=4,jit=128,jt=128,ping=4` | 11, 11 | 31, 34 | 137, 163 | 18, 46 |
| 256 KiB always, once | `min=64,ping=4` | 16 | 31 | 126 | 18 |

The repair takes half as long at about the same median. **The p99 is no better, and there are more slow evictions.** On these hosts any copy takes the tenants' cores, so no setting kept their latency.
The product waits for four times a ping's delay above the shortest round trip, and not for four round trips, so that a quiet distant link keeps its pings. Only the run on 60 VMs measured that form.

## A bias that it showed

A read went to the source with the largest free share. While the target is the limit, that is always the source with the larger window. With larger transfers one source read 13 of 18 MiB in the simulator, and an existing test failed.
Choosing the source with the fewest blocks in flight changed nothing, because both had none. Such sources now take turns, and read 9 MiB each.

## What remains

- A check's reads stay small. After a rack's return to the 60 VMs, the hosts made 4,400 device requests a second for 24 MiB/s of reads and 9 of writes, and the tenants' p50 was 10 ms. A window for a disk has no probe but its own transfers, so small transfers show little jitter. That cause is not confirmed.
- The rows of [copy-budget.md](copy-budget.md) on one machine were not timed again. The link model's results on quiet links are the same as before.

# The memory of a learner's backlog

## Problem

With one member paused or cut off at 80,000 writes/s, the longest write was usually under 85 ms, but [once 650 and once 518 ms](excess-latency.md#results). Behind a throttled link, the p99 from 3 s on was 475, 2.8 and 72 ms.

A trace of every event-loop turn, with its CPU time and page faults, showed no pause for pacing in any run. It showed two costs of the backlog, which waited in the link's send queue as references to the requests' own buffers:

| Cost | Measured on a busy 32-core VM |
|---|---|
| No buffer was reused, so the frontend faulted in a page for each write | Its turns over 0.3 ms took up to 179 of 200 ms, with 15,600 faults. A fault is slower where the VM must first get the page from its host, and three of the four outliers were in a VM's first run. |
| A learner that exceeded its lag of 512 MiB lost its link, which freed 131,000 buffers | One turn of the shard took 92 ms after a cut, and 144 ms behind the throttle. Every write of the shard waited. |

The second explains why only runs with a rebuild had a high p99 behind the throttle.

## Options

| Option | Verdict |
|---|---|
| A lag limit of 64 MiB | It bounds both costs, but a pause of 0.4 s would need a rebuild. |
| Drop the queue on another thread | It leaves the faults, and the frees still hold the lock of the frontend's arena. |
| Huge pages that the shard faults in, as for [retained writes](slow-disk.md) | A cold huge page takes milliseconds, 80 times a second in each shard. |
| **A spool whose pages a background thread prepares and unmaps** | Chosen. |

A send queue with 1,024 parts and 4 MiB copies further bytes into pages of 2 MiB (`io/src/network/spool.rs`). That costs one copy for each write, and returns the request's buffer at once. If no page is ready, the queue
shares the buffer as before, so nothing waits for the thread. A rebuild's target gets the same without a rule of its own. Large writes reach 1,024 parts only at over 64 MiB, so a saturating client of healthy members pays no copy.

With one shard by default, the limit of the lag became 1 GiB, which is what two shards had together.

## Results

Single runs with the trace, on that VM, with the cluster at real-time priority:

| Case | Before | With the spool |
|---|---|---|
| Cut for 2 s: longest turn of a shard | 92 ms | 6 ms |
| Throttled to 1 Gbit/s: longest turn; write p99 from 3 s on | 144; 142 ms | 7; 3.6 ms |

Three alternating runs of one binary with a switch, with one shard, at real-time priority and a load average near 150:

| Case, in ms | Without the spool | With it |
|---|---|---|
| Pause of 2 s: longest write | 98, 79, 84 | 81, 80, 77 |
| Cut of 2 s: longest write | 81, 172, 174 | 79, 83, 79 |
| Throttled: p99 from 3 s on | 578, 2,343, 24 | 20, 32, 2,343 |

The two runs with 2,343 ms evicted nobody, for [another reason](excess-latency.md#a-comparison-that-a-stall-decides). The outliers of 650 and 518 ms did not recur in either variant, so the page faults are only their likely cause. An idle VM has not timed the spool.

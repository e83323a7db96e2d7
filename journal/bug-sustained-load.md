# Sustained writes miss the latency target, and have evicted working replicas

**Found by** the long trials in [the measurements](../docs/performance.md).

**Symptom.** No trial of a minute or more had a p99 under 2 ms; it was 1.3 to 10 s. The trials also had three evictions
without a fault. Six later trials had none.

**Cause of the latency.** Unknown. A minimal control server fell behind too, so the VM's disk was probably throttled.

**A cause of evictions.** The simulator shows one, with disks that complete a fixed number of blocks per second. Whether it caused those
in the trials is not known, and its staging ring is far smaller than a real one. Evictions in 20 s of 4 KiB writes without flushes, in one run each:

| Blocks/s of the three disks | Depth 64 | Depth 256 | Depth 2,048 |
|---|---|---|---|
| 500, 500, 500 | 0 | 0 | 0 |
| 500, 525, 550 | 0 | 2 | 0 |
| 2,000, 2,100, 2,200 | 0 | 0 | 2 |
| 2,000, 4,000, 4,000 | 0 | 0 | 1 |
| 50, 4,000, 4,000 | 1 | 1 | 1 |

Under saturation the queue collects at the slowest member, however small its deficit. The others then wait for no write, and count as prompt.
If the slowest one acknowledges nothing for 400 ms, it looks like a hung disk, and is evicted. Two members always remain.

**Failed attempts.** Not counting a write's wait as a short pause changed no eviction, and a member that does pause was no longer evicted.
Also removing the limit of 2 s for one write changed none either.

**Open.** The controller cannot tell a long batch from a stall. A longer timeout would delay the eviction of every hung disk. The next thing to
try is that a replica reports its device's progress within a batch.

**Tests.** `saturating_writes_do_not_evict_a_slightly_slower_disk` (simulator) is expected to fail.
`scripts/known_bugs/sustained_writes_miss_latency_target.py` sends 80,000 writes/s for 15 s, and is expected to miss the p99. On CI's two cores
the lack of CPU time is enough for that, so it does not isolate the cause. `scripts/benchmark main --size 8G --duration 60s` on an idle 32-core machine does the full trial.

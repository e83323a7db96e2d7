# Sustained writes miss the latency target, and have evicted working replicas

**Found by** the long trials in [the measurements](../../docs/performance.md).

**Symptom.** No trial of a minute or more had a p99 under 2 ms; it was 1.3 to 10 s. The trials also had three evictions
without a fault. Six later trials had none.

## Latency: open for slow periods of over 2 s, and for flushes

**Cause.** The disk has slow periods of 5 to 30 s, and the staging ring covered 0.1 s. [It now covers about 2 s of backlog](../slow-disk.md).
Writes wait beyond that, and a flush always waits for the backlog.

**Test.** `scripts/known_bugs/sustained_writes_miss_latency_target.py` sends 80,000 writes/s for 15 s, and is expected to miss the p99. On CI's two cores
the lack of CPU time is enough for that, so it does not isolate the cause. `scripts/benchmark main --size 8G --duration 60s` on an idle 32-core machine does the full trial.

## Evictions: one cause fixed

The simulator shows one cause, with disks that complete a fixed number of blocks per second. Whether it caused the evictions
in the trials is not known, and its staging ring is far smaller than a real one. The fix was not run on saturated real disks.

**Cause.** Under saturation the queue collects at the slower members, however small their deficit, and the fastest one counts as prompt.
A background query passes through that queue several times. After 5 s without its reply, a member counted as dead, although it
completed writes all the time. That verdict needs only one survivor, so the traced run went down to one copy.

**Wrong guess.** We first blamed the limit of 400 ms without a write. Three changes to the rules for slow members left the test's evictions as they
were: not counting a write's wait as a pause, removing the limit of 2 s for one write, and letting the peers' slow writeback excuse a wait.

**Fix.** A store reports whether its device has recently needed 100 ms or more for a write. While such a member completes writes, a background
query has 25 s instead of 5 s before the member counts as dead. A sync or a read [still has 5 s](slow-member-of-two-stays.md) if another member is prompt.

Evictions in 20 s of 4 KiB writes without flushes, before and after the fix, in one run each:

| Blocks/s of the three disks | Depth 64 | Depth 256 | Depth 2,048 |
|---|---|---|---|
| 500, 500, 500 | 0, 0 | 0, 0 | 0, 0 |
| 500, 525, 550 | 0, 0 | 2, 0 | 0, 0 |
| 2,000, 2,100, 2,200 | 0, 0 | 0, 0 | 2, 0 |
| 2,000, 4,000, 4,000 | 0, 0 | 0, 0 | 1, 0 |
| 50, 4,000, 4,000 | 1, 1 | 1, 1 | 1, 1 |

**Tests.** `saturating_writes_do_not_evict_a_slightly_slower_disk` (simulator), which failed without the fix.
`member_whose_syncs_hang_is_evicted_although_its_slow_disk_completes_writes` checks the limit of 5 s.

**Cost.** One more byte in each progress message. A disk that writes slowly and hangs on a query can delay a snapshot command or a rebuild for 25 s.

**Limit.** The slowest member is still evicted, as designed, if it needs 2 s for one write while two others are prompt,
or 5 s for a ping, sync or read while one other is prompt.

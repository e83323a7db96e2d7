# Which delays evict a member

> **Superseded.** [Excess latency](excess-latency.md) replaced the rules for slow members. Those for dead members remain.

## Problem

Reproductions on a release build with the staging ring, one run each on two shared cores:

| Scenario | Result |
|---|---|
| 40 volumes write at depth 256 | No eviction; the longest write took 759 ms |
| A shared or staggered stall of 7 s, without flushes | No eviction, because the ring takes the writes |
| A controller of 150 volumes restarts with a tenth of the CPU time | 228 evictions; 113 volumes started with one copy |
| Every member's syncs stall | Reads failed after 10 s: the links were closed, and opening one needs a sync |
| One replica pauses for 250 ms in each 260 ms | A median read of 240 ms, and no eviction |

In the simulator, a staggered stall under a flush still evicted two members, and so did not need load. A member that
answered 300 ms after one peer and 650 ms after the other was evicted too.

## Decision

`shard/failure_detector.rs` has one table of rules, sampled at each 50 ms check. A timer runs only while the peers'
own waits are below a quarter of its timeout, and not while the checks are overdue. A takeover omits a member only
after that verdict or four failed connections. A link is closed only when it answers no ping.

An idle member has no wait that could show a shared stall, so it is sent a sync while another's disk is in doubt.

These options were rejected on paper, and not built:

| Option | Reason |
|---|---|
| 400 ms for any write that the peers have completed | Under load the whole queue is at the slowest member. The 400 ms now apply without progress, and 2 s with it. |
| A minimum write rate | Saturation gives a shard about 550 blocks/s, which is less than a replica with short pauses can complete. |
| One probe, at the suspicion | A stall of 5.1 s would look like a prompt answer. Probes start after 2.5 s, and repeat each second. |

## Wrong guesses

- The staggered test first passed on the old code, because a step of the scrub was pending on every member.
- `SyncAll` did no I/O on a synced store, so it proved nothing. It now syncs a superblock.
- The first version charged a whole idle interval to a pause that was in progress at its end, and evicted a member that paused for 250 ms in each second.

## Results

One run of each reproduction, on two shared cores.

| Scenario | Before | After |
|---|---|---|
| 40 volumes at depth 256 | No eviction; 1,709 MiB written | No eviction; 1,599 MiB |
| Controller restart | 228 evictions | None; still 45 s until available |
| Short pauses | A median read of 240 ms | 1 ms. The replica rejoins and was evicted five times in 30 s, so the p90 is still 206 ms. |
| Stalled syncs | Reads fail | The longest read took 4 ms. `status` wrongly says `unavailable`. |

Four overload cases remained. A controller keeps 1.8 GiB after a sync stall, and 60 clients that read no replies take 2.6 GiB: both need one
budget for the node. One such TCP client delayed 40 of 115 writes of another by 250 ms; one priority deadline for each connection may fix that.
A node without free descriptors had 49 evictions at 109 volumes.
[memory-budget.md](memory-budget.md) has the fixes.

# The CPU time of light volumes

## Problem

Fifteen volumes, each at 2,000 writes/s and 100 flushes/s, took 9.4 to 10.6 cores at a p99 of 1.8 to 3.6 ms. The target is 4.5 cores under 1.5 ms, and the
[counted limit](wake-ups.md) is 2.2. One such volume alone took 1.2 to 1.4 cores. Beside a saturating volume, light ones had a p99 of 5 to 8 ms, against 1.5 to 3.1 with release 0.5.0.

**Result.** With one shard each, which is now the default, the 15 volumes take **5.2 to 5.4 cores at a p99 of 1.9 to 2.7 ms,** against 8.5 to 9.2 cores before. Their median rose from 0.6 to 1.0 ms.
Both targets are still missed, and [the messages alone](#the-messages-alone) leave little room for either. Beside a saturating volume the p99 is 4.0 to 4.5 ms, which is
[still above release 0.5.0](#beside-a-saturating-volume).

The final code has no series of its own. It differs from C with `nap=50` in that a loop which may poll never takes that sleep, and that a volume with several shards gets no pairs.

## Method

`experiments/measure_event_loops.py` ran trials of 2 s with TLS, three copies on tmpfs, 100 µs of injected latency and checked data. Latencies are those of the slowest volume.
Each series had its own 32-core Zen 3 VM, and its variants alternated. Such trials measure the cores to about 5%, and a few pauses decide their p99.

| Series | Code |
|---|---|
| A | 7ea75450 with `experiments/light-volume-switches-a.patch` |
| B | 0fa0e7f6 with `experiments/light-volume-switches-b.patch`, which has the final pairing |
| C | 7922f5b0 with `experiments/light-volume-switches-c.patch`. Its base has everything but the sleep of 50 µs. |

```
experiments/measure_event_loops.py target/release/pipevol --duration 2 --cases "15x2000/1 15x2000/1:nap=50 tenants:lp=450,ls=600"
experiments/measure_event_loops.py target/release/pipevol --duration 4 --cases 15x2000 --command "experiments/account_cpu_time.py {pids}"
```

## What one write and one flush cost

One volume with two shards, at 7ea75450, summed over the four daemons. The flush's column is the difference that 500 flushes/s make beside 2,000 writes/s, without a flush stall.
This VM was a busy Zen 5, so its counts are better than its times.

| | A write at 200/s | At 2,000/s | A flush |
|---|---|---|---|
| `sendto`; `recvfrom` | 7.3; 7.3 | 6.5; 6.5 | 9.3; 8.6 |
| `epoll_wait` | 9.1 | 6.2 | 18 |
| Context switches | 7.4 | 5.7 | 13 |
| `timerfd_settime` | 2.1 | 0.5 | 13 |
| Writes to an eventfd | 0.1 | 0 | 7 |
| `pwritev`; `fdatasync`; `fstatat` | 2.5; 0; 0.3 | 0.5; 0; 0.2 | 14; 12; 12 |
| CPU time, µs | 1,130 | 440 | 1,590 |

- **The lone volume's 1.2 to 1.4 cores** are half flushes, because that row has the main job's 500 flushes/s. The other half is wake-ups: nearly every message finds its thread asleep, and
  costs about 70 µs with its cold caches. Each injected device wait is a timer and one more wake-up, as an interrupt would be.
- **Several suspects were already gone.** There are no more receives than sends, so none returns `EAGAIN`. A shard without unsynced writes sends no `Sync`. A volume's tasks on one loop
  write no eventfd, and a light store's writeback takes about twelve writes in a call.

## The messages alone

`experiments/light_volume_model.c` sends the same messages between threads, and does nothing else. It has one loop for each replica node. Series A; cells are two trials.

| Writes in a message | Controller's loops | Engine | Cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1 | 3 | epoll | 3.75, 3.79 | 0.37, 0.40 | 0.91, 0.90 |
| 1 | 3 | io_uring | 3.63, 3.64 | 0.33, 0.34 | 0.74, 0.68 |
| 1 | 2 | epoll | 3.30, 3.30 | 0.68, 0.79 | 2.27, 1.55 |
| 1 | 2 | io_uring | 3.29, 3.33 | 0.51, 0.53 | 1.81, 1.86 |
| 2 | 2 | epoll | 2.29, 2.32 | 0.72, 0.75 | 1.19, 1.21 |
| 2 | 2 | io_uring | 2.37, 2.26 | 0.72, 0.70 | 1.16, 1.15 |
| 2 | 1 | epoll | 1.89, 1.97 | 1.02, 1.36 | 3.43, 2.70 |

- **The counted limit was too low.** It allows 9 µs for a message, which is a send and a receive on one warm thread. Between threads a message costs 18 µs. With the 16 µs of a write's bytes, single writes
  need 4.2 cores before any flush or rule, and pairs 2.8. So the target needs pairs, and pairs leave 0.3 ms of the p99 for everything but messages.
- **io_uring gains 0 to 4%,** with one `io_uring_enter` for all sends of an iteration, multishot receives and deferred task work. Entering the kernel is 1% of the product's profile. The time is in TCP and in wake-ups,
  which a ring does not remove. It does not pay for a second socket path, so the product did not get one.

## Two writes in a message

A single small write now waits up to 600 µs for the next. [An earlier trial](wake-ups.md#fifteen-light-volumes) rejected that, because it slows a client that has no queue, and a database's log. Three conditions answer those objections:

- **It applies only while CPU time matters:** light volumes take over 1.2 cores of the controller node, or fill its loops. A lone volume keeps its latency.
- **Each batch is scored.** A wait counts as useful if another write ends it after at least 50 µs. A client at depth 1 never sends one. A closed loop with a deeper queue soon sends its writes together, so
  it fails too, and keeps its polling. Two failures suspend the waiting for 256 to 8,192 batches. That is a count and not a time, so under 1% of such a client's writes wait, at any rate.
- **A flush or a read costs four points,** so a connection with more than about one in nine stops pairing. One that has fewer can still delay a log write by up to 600 µs. That is the price, with a median that rises by 0.4 ms.

The wait starts at the first write and ends at the second. A fixed tick would need twice the delay for the same batches. The benchmark's writes are evenly spaced, which is the best case: at the same rate,
random arrivals would get a partner in 70% of their waits. Below about 1,700 writes/s nothing pairs, so slower volumes cost what they did.

## Each change by itself

Fifteen volumes with one shard each. A cell lists every trial.

| Series | Variant | Cores | p50, ms | p99, ms |
|---|---|---|---|---|
| A | Before | 9.08, 8.48, 9.19 | 0.56–0.59 | 1.77, 2.11, 3.96 |
| A | No polling, also for a client that passes for a full queue | 10.23, 9.87 | 0.61–0.63 | 2.60, 1.64 |
| A | glibc's heap on huge pages | 8.83, 8.79 | 0.53–0.61 | 3.01, 2.34 |
| A | mimalloc | 9.36, 9.45 | 0.57–0.61 | 9.68, 2.46 |
| A | **Pairs** | 6.03, 6.02, 6.73, 6.62 | 1.00–1.03 | 2.38, 1.99, 2.94, 2.05 |
| A | Three writes, for up to 1.1 ms | 4.99 | 1.31 | 2.53 |
| A | Pairs, and no turn at a postponed deadline | 6.70, 6.37 | 1.00–1.02 | 2.21, 2.04 |
| A | That, and a timer slack of 300 µs | 6.14, 5.74 | 1.03 | 2.26, 2.36 |
| A | Pairs, and 20 µs of polling before each sleep | 6.56, 6.27 | 0.97–1.01 | 2.19, 2.08 |
| A | Pairs, and a time slice of 3 ms | 6.72, 6.28 | 1.03 | 2.00, 2.07 |
| A | Pairs, and an idle loop first sleeps 50 µs in which no sender wakes it | 5.91, 6.04 | 0.99–1.03 | 1.86, 1.91 |
| A | The same with 120 µs | 5.59, 5.97 | 1.11 | 3.36, 3.09 |
| B | Pairs, with the score | 5.96, 5.84 | 0.96–0.99 | 2.14, 1.98 |
| B | **And smoothed loads** | 5.90, 5.67 | 0.92–0.94 | 2.17, 1.91 |
| B | **And the slack, without turns at postponed deadlines** | 5.43, 5.16 | 0.93–1.00 | 2.40, 3.10 |
| B | And the sleep of 50 µs; call this N | 5.25, 5.26, 5.20, 5.34 | 0.92–0.98 | 1.96, 2.74, 2.11, 1.91 |
| B | N on loops that pack to 80% and shed above 92% | 4.71, 4.77 | 0.96–1.12 | 2.73, 3.10 |
| B | N on loops that pack to 60% and shed above 75% | 5.57, 5.97 | 0.91–0.93 | 1.65, 2.08 |
| B | N without pairs | 7.62, 8.35 | 0.74–0.75 | 3.57, 3.65 |
| C | Pairs, smoothed loads and the slack | 5.69, 6.07, 6.16, 5.97, 6.18, 5.58 | 0.95–1.04 | 3.74, 2.01, 1.94, 2.32, 2.91, 2.84 |
| C | **And the sleep of 50 µs** | 5.24, 5.27, 5.42 | 0.96–1.00 | 2.70, 2.27, 2.12 |
| C | Instead, a yield every 60 µs | 5.74, 5.91, 5.56 | 0.96–1.12 | 5.13, 2.83, 2.56 |
| C | Instead, no fast bins in malloc, and the journal copies its records | 6.31, 5.83, 5.96 | 0.99–1.60 | 2.39, 2.01, 6.87 |
| C | Instead, a third as many slices of checkpoints | 5.54, 5.74, 5.97 | 0.93–1.13 | 2.80, 2.91, 1.98 |
| C | All four | 5.56, 5.67, 5.11 | 0.97–1.03 | 2.55, 3.27, 2.89 |
| C | All four, on loops that pack to 60% | 6.46, 6.65, 5.92 | 0.96–0.98 | 1.89, 4.01, 1.99 |
| C | All four without pairs, on loops that pack to 55% | 10.52, 11.12, 10.16 | 0.57–0.68 | 2.02, 1.83, 1.63 |
| C | The first row of C under `chrt -r 1` | 5.76 | 0.94 | 1.99 |
| C | The first row of C with two shards | 8.59, 9.46, 10.18 | 1.04–1.21 | 3.30, 2.89, 4.57 |

- **The sleep of 50 µs** starts only when a loop has found no event. Senders then wake nobody: the machine's function-call interrupts fell from 52,000 to 14,000 a second, together with the pairs. [Two earlier ticks](wake-ups.md#fifteen-light-volumes)
  lost because they were three to eight times as long, and also delayed a loop that had work. Its gain was 0.6 cores in C, 0.4 in A and none in B.
- **Two shards** split half of the pairs, and kept the whole delay, so such a volume no longer pairs. Those trials may include the stores of the earlier trials releasing their space.
- **The slack** lets a loop that is shared and over 30% busy set its timerfd 300 µs late. Its next event usually comes first, and serves the deadline. Setting a timer exits the VM, and so does its interrupt.
- **Smoothing** gains little here. It is kept because one pause of 2 ms made a light volume count as busy for a window, which moved all its neighbours away. Series B gave a new window a weight of a quarter, and the product gives it a third.
- **I expected the allocator or the TLB to matter,** since the product's own code takes 150 µs of a write, and no function has 1%. Neither did. That code probably runs on cold caches after each system call. The VM has no counters that could show it.
- **Three guesses about the p99 were wrong.** A trace had 100 to 140 waits of a client behind a loop in 0.7 s, and 75 to 100 iterations above 1 ms, whose samples were often in `free` and `malloc_consolidate`. Yields, the
  allocator's settings and slower checkpoints should each have removed a part. None moved the p99, and neither did real-time priority.
- **Stored ids** are encoded without `format!`, which had 0.7 to 1.1% of the profile. That was not timed.

## Where the time goes

Series B, in cores of all daemons, from one second of `experiments/account_cpu_time.py`. Sampling adds up to a sixth. The first column has two shards and no pairs, and the last two shards and 500 flushes/s.

| | 15 volumes before | 15 volumes now (N) | 80,000 writes/s |
|---|---|---|---|
| Cores; the counted limit | 9.73; 2.2 | 6.14; 2.2 | 4.17; 1.45 |
| Sends, with the loopback's receive path | 1.84 | 1.22 | 0.55 |
| Receives | 0.69 | 0.54 | 0.38 |
| Waking a thread, and switching | 1.64 | 0.61 | 0.50 |
| `epoll_wait`, `ppoll` and timers | 0.39 | 0.26 | 0.13 |
| Files, and the rest of the kernel | 0.78 | 0.61 | 0.78 |
| Cipher, copies and hashes | 0.55 | 0.46 | 0.65 |
| The allocator | 0.35 | 0.26 | 0.14 |
| The event loop, its clock and its histograms | 0.68 | 0.42 | 0.18 |
| The store and the disk queue | 0.86 | 0.57 | 0.34 |
| Replication | 0.42 | 0.24 | 0.11 |
| Other code: tasks, links, frames and buffers | 1.51 | 0.95 | 0.41 |
| Sends; receives, thousands/s | 229; 227 | 128; 140 | 41; 37 |
| `epoll_wait`; `ppoll`; `timerfd_settime` | 130; 63; 21 | 92; 50; 12 | 40; 9; 13 |
| `pwritev`; `fdatasync`; `fstatat`; `futex` | 50; 18; 22; 17 | 38; 13; 25; 9 | 88; 10; 13; 2 |
| Function-call; timer interrupts of the machine | 52; 46 | 14; 51 | 17; 17 |
| The typical write, ms | 0.59 | 0.92–0.98 without sampling | 0.97 |
| The slowest 1%, ms | 3.18 | 1.9–2.7 without sampling | 2.96 |
| Busy time of the threads | | The controller's 86, 85 and 45%; a replica's 80%, and its journal's 22% | |
| Why the last were last | | 0.5 ms for the partner, and then three loops that are over 80% busy. Such a loop needs four times a pause to recover. | See [slow-writes.md](slow-writes.md) |

**4.5 cores at 1.5 ms.** The two pull apart, and the measured curve passes above both: 4.7 cores at 2.7 to 3.1 ms, 5.3 at about 2.2 ms, 5.6 to 6.0 at 1.7 to 2.1 ms, and 10 to 11 at 1.6 to 2.0 ms.
The bare messages take 2.3 of the 5.3 cores, and 1.2 ms of the p99. The three journals take 0.65 for 1,500 flushes/s, and no function of the rest has 1%.

**At 80,000 writes/s** nothing here applies, because no loop is shared. A yield every 60 µs gave 3.78, 3.89 and 3.65 cores at 3.12, 3.16 and 3.58 ms, against 5.65, 4.13 and 3.64 cores at 4.10, 2.36 and 2.42 ms (series C, two shards).
In the [trials for the tail](slow-writes.md), one shard took 3.3 to 3.5 cores at 1.8 to 2.3 ms with batches of 32 writes, and over 5 cores at 1.1 to 1.2 ms with batches of 8.
Messages and wake-ups are only 1.6 cores of that column, so 2.9 would need larger batches, and 1.5 ms smaller ones.

Not tried: link-time optimization of the whole program, and profile-guided optimization. Both suit a flat profile, and both lengthen every release build.

## Beside a saturating volume

Fourteen volumes at 1,000 writes/s, which is too slow for pairs, beside a closed loop at depth 1,024 on four connections.

| Series | Shards | Variant | Light p50, ms | Light p99, ms | The other's thousands/s |
|---|---|---|---|---|---|
| A | 2 | Before | 1.58, 1.59 | 5.07, 6.06 | 344, 344 |
| A | 2 | **Loops reserved for light volumes** | 1.52, 1.61 | 6.14, 5.60 | 333, 346 |
| A | 2 | That, and no polling; or a yield every 200 µs; or a slice of 3 ms for busy loops | 1.56–1.77 | 5.30; 6.12, 7.07; 5.37 | 320–348 |
| C | 2 | Reserved loops and smoothed loads | 1.31, 1.65, 1.69 | 4.58, 5.68, 5.14 | 268, 324, 363 |
| C | 1 | **The same** | 0.94, 0.93, 0.97 | 3.99, 4.48, 4.17 | 385, 385, 368 |
| C | 1 | And the yield with the slice of 3 ms | 0.91, 0.83, 0.91 | 8.95, 5.35, 4.31 | 355, 365, 357 |
| C | 1 | Instead, light loops that pack to 45% | 0.80, 0.86, 0.84 | 4.01, 4.60, 4.26 | 333, 318, 329 |
| C | 1 | Both, light loops yield too, and two subtasks share a loop | 0.75, 0.85, 0.78 | 4.24, 4.00, 4.15 | 346, 299, 336 |
| C | 1 | Light loops that pack to 45%, with nodes and clients under `chrt -r 1` | 0.86 | 1.97 | 389 |
| C | 2 | The same | 1.18 | 13.2 | 343 |

- **My first guess was true, and was not the cause.** The saturating volume had tasks on 14 of its controller's 16 loops, and shared six of them with light volumes. Light volumes now reserve up to a third of
  the loops. In series B no loop was then mixed, and the controller moved 12 tasks a second instead of 52. The p99 did not change.
- **The threads wait for cores.** With two shards the daemons have about 46 busy threads on 32 virtual CPUs. Most spent 10 to 25% of their time in a run queue, although they used 21 cores in all. With one shard, the yield and the slice of 3 ms, most spent 1 to 7%.
  This kernel queues a woken thread behind a busy one while other cores are idle, and those threads include the clients'.
- **Any process on the machine suffers.** Beside the same saturating volume, the model of the messages, which shares nothing with the daemons, had a p99 of 2.2, 4.1 and 4.2 ms, against 0.9 ms alone.
- Release 0.5.0 did not show this, because it could not use that many cores: its saturating volume took 160,000 to 200,000 writes/s. The case `tenants160k` compares the versions at an equal rate, and has not run on a quiet VM.
  A volume could also give up its subtasks while threads wait for cores. I did not build that, because it would take two thirds of the volume's rate on a machine with idle cores.

## A commit at depth 1, and an idle volume

Neither has a shared busy loop, so none of this applies to them. The commit was not timed again. It polled the store's loop and the journal's on each replica, until [the store ran a RAM disk's journal itself](cpu-time.md#the-journal-of-a-ram-disk). An idle cluster took 0.01 cores.

## What stands in the way

With the journal within the stores' turns, the 15 volumes take 5.43, 4.75 and 5.33 cores at a p99 of 3.87, 2.12 and 2.15 ms ([method](cpu-time.md#method)). Loops that pack to 58% and shed above 75% took 6.44, 5.83 and 6.16 cores at 2.29, 2.59 and 2.02 ms.
So further loops cost a core and no longer buy any p99. These are µs for each write, from a profile of that code on a busy Zen 5 VM. Its samples sum to 4.4 cores, and the scheduler counted 5.0.

| | The controller | Three replicas |
|---|---|---|
| TCP sends, with the loopback's receive path and their wake-ups | 17 | 17 |
| The reply to the client, nearly all of it the wake-up of an idle virtual CPU | 10 | |
| Receives | 9 | 5 |
| Sleeping, `epoll_wait` and other system calls | 10 | 8 |
| Writes to tmpfs, of which the journal and the log have 5 | | 11 |
| User code, in which only the cipher and the allocator exceed 1 µs | 21 | 39 |
| **Sum** | **67** | **80** |

The first write of a pair waits 0.5 ms, which leaves 1 ms for a round trip through loops that are 80 to 90% busy. Sending each write at once, or using emptier loops, costs more cores than the target has.
Sharing messages between volumes would help only where they have the same replica nodes, as they do in this benchmark and seldom do in a fleet.

# The CPU time of light volumes

## Problem

Fifteen volumes, each at 2,000 writes/s and 100 flushes/s, took 9.4 to 10.6 cores at a p99 of 1.8 to 3.6 ms. The target is 4.5 cores under 1.5 ms, and the
[counted limit](wake-ups.md) is 2.2. One such volume alone took 1.2 to 1.4 cores. Beside a saturating volume, light ones had a p99 of 5 to 8 ms, against 1.5 to 3.1 with release 0.5.0.

RESULT

## Method

`experiments/measure_event_loops.py` ran trials of 2 s with TLS, three copies on tmpfs, 100 µs of injected latency and checked data. Latencies are those of the slowest volume.
Each series had its own 32-core Zen 3 VM, and its variants alternated. Such trials measure the cores to about 5%, and a few pauses decide their p99.

| Series | Code |
|---|---|
| A | 7ea75450 with `experiments/light-volume-switches-a.patch` |
| B | The same with the real pairing, `experiments/light-volume-switches-b.patch` |
| C | 7922f5b0 with `experiments/light-volume-switches-c.patch` |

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
SERIESC

- **The slack** lets a loop that is shared and over 30% busy set its timerfd 300 µs late. Its next event usually comes first, and serves the deadline. Setting a timer exits the VM, and so does its interrupt.
- **Smoothing** gains little here. It is kept because one pause of 2 ms made a light volume count as busy for a window, which moved all its neighbours away.
- **I expected the allocator or the TLB to matter,** since the product's own code takes 150 µs of a write, and no function has 1%. Neither did. That code probably runs on cold caches after each system call. The VM has no counters that could show it.

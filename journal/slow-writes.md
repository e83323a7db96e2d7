# The slowest writes at high rates

## Problem

The target is 256,000 writes/s at a p99 under 2 ms. Commit f90d459 had 3 to 4 ms there, and 4 to 5 ms at 200,000, with a p50 near 1 ms. A miss with such a median consists of
distinct events, and [earlier trials](one-shard.md) could only guess at them.

**Result.** With one shard, 256,000 writes/s have a p50 of 0.7 ms on 13.3 cores. The p99 was 1.1 to 2.0 ms in 10 of 12 uniform trials with the final overflow limit, and 6.1 and 18.6 in the others. With zipf addresses it was
1.15, 4.81 and 7.21. **The target therefore holds in most short trials, and not in all.** The final combination of constants was not timed.

## The tracer

`experiments/write-tracer.patch` makes the client and the daemons record events in shared memory: every turn of a task, the thread's CPU time, run-queue delay and page faults after each wait,
each move of a task, and ten instants of every sixteenth write. `experiments/trace_slow_writes.py` runs the trials, and follows each of those writes through the replica that answered last.

```
git apply experiments/write-tracer.patch && cargo build --release
experiments/trace_slow_writes.py target/release/pipevol --cases "256k 200k/1 256k/1:p=1"
```

A pause delays one write at once, and its backlog delays many later ones. The tracer therefore finds the sudden rises of the latency, and charges each write of the slowest 1% to the rises since the
latency was last normal. It prints four lines for a trial:

1. The median and the mean of the slowest 1% for each stage, in units of 10 µs. The stages end when the client queues the write (*client*), the frontend parses it (*nbd*), the shard gives it a sequence (*shard*),
   a link encodes it (*link*), the replica decodes it (*socket*), the store takes it (*store*) and reports it (*held*), the shard commits it (*commit*), the frontend answers (*reply*), and the client sees that (*done*).
2. Each thread's share of time in turns, by the first two letters of its tasks.
3. The share of the slow writes for each stage, task and cause, with the largest rise in ms.
4. The count of each rare event, and the share of the slow writes whose rise followed one within 5 ms.

| Cause | The thread |
|---|---|
| `cpu`, `faults` | Ran one long turn, with few or many page faults. The time that the VM's host spends on a fault counts as `cpu`. |
| `blocked`, `stolen` | Left its core within a turn, by itself or because the host withheld the core |
| `queued-loop`, `queued-other` | Waited for a core, behind a traced thread or another one |
| `asleep` | Did not wake, although the write was waiting for it |
| `between` | Ran, but outside any turn |
| `busy` | Had no single pause |

## Method

Each series had its own 32-core Zen 3 VM. Trials ran the main job on an aged volume of 2 GiB, with TLS and three copies on tmpfs, and their variants alternated in one executable. Compare figures only
within a series. `experiments/slow-write-switches.patch` has the switches of series C, and applies to 51f3b1db after the tracer's patch.

| Series | Code | Trials | The host withheld |
|---|---|---|---|
| A | 7ea75450 | 2 s | 0.2 to 2.3 cores in most trials |
| B | As 2d0b5f45 | 2 s | 0.01 to 0.07 cores, and up to 0.5 in a few |
| C | As 51f3b1db | 3 s from 200,000 writes/s, and otherwise 2 s | Up to 0.04 cores, and 0.05 to 0.13 where a figure has an asterisk |

**One pause of 6 ms decides the p99 of such a trial.** A shard's peak is about 400,000 writes/s, so at 256,000 the backlog of a pause lasts 1.8 times as long again. That much withheld time is 0.003 cores, which
`/proc/stat` cannot show.

## What the tracer found

| Cause | Evidence | Change |
|---|---|---|
| The placement never settled | A, two shards: 270 to 360 moves of tasks, and 44 to 112 starts and ends of subtasks, in one trial. At 200,000 writes/s, 64 and 88% of the slow writes followed a move. | A subtask keeps its loop; offloading follows the mean load |
| A sleeping thread wakes late | A and B: pauses of 2 to 4 ms as `asleep` or `queued`, mostly of a channel. The kernel puts a woken thread behind a busy one, until its next tick at 250 Hz. | Fewer and busier threads, which poll |
| The frontend skipped reads | B, 80,000 writes/s: the slowest writes spent 0.7 to 0.8 ms in the socket, although no thread paused | It reads before it dispatches |
| A burst had one core | A: the shard and the connection shared one saturated loop | Short windows after an idle time |
| The kernel's page allocator | A busy Zen 5 VM: `recv` of the Unix socket, and TCP, spent 3 to 10 ms in `free_frozen_page_commit` | None |

Long turns of the store appear only once the others are gone, as rises of 0.6 to 0.7 ms. The tracer has no mark for the flush stall or for checkpoints.

**Why 200,000 was worse than 256,000.** With two shards, each shard's task and each store is then near the 75% at which it offloads, and the subtasks are light enough to be packed and too busy to stay together.

**A wrong result of the first tracer.** It charged a slow write to the longest pause before it, and named the load generator for up to 100% of them. That was the generator's first turn after a real pause,
in which it filled 1,024 payloads before it sent one. Charging the rises corrected that. The generator now keeps at most 256 KiB unsent, which gained nothing that series B can show (6.34 and 3.34 ms without, 2.11 and 4.24 with).

### Fewer threads that poll

Two channels that take turns are each a third busy, and sleep between batches, on both ends: twelve wake-ups for every two batches. One channel is 60% busy and polls. The second therefore takes only the overflow of the first.
Series B, one shard, 256,000 writes/s. Each row changes one thing.

| Variant | Write p50, ms | Write p99, ms | Cores | Switches, thousands/s |
|---|---|---|---|---|
| **The second channel takes what exceeds 192 KiB** | 0.76, 0.80, 0.72 | 2.11, 4.24, 5.92 | 13.6–13.9 | 26–31 |
| The same, traced, later in each run | 0.69, 0.89, 0.79 | 1.14, 1.57, 2.04 | 13.5–14.6 | 26–29 |
| The same, by a switch that had no effect | 0.65, 0.85, 0.75 | 1.22, 3.75, 1.82 | 13.0–14.1 | 27–32 |
| The channels take turns | 0.82, 1.02, 0.82 | 6.14, 6.51, 3.77 | 13.3–14.5 | 44–53 |
| They take turns, and every loop polls | 0.64, 0.70, 0.59 | 5.99, 2.84, 1.67 | 19.3–20.6 | 12–14 |
| Overflow at 384 KiB | 0.63, 0.68, 0.74 | 3.56, 1.98, 15.8 | 12.7–13.4 | 19–24 |
| Subtasks may be packed | 0.76, 0.80 | 11.5, 3.73 | 12.5–13.9 | 31–37 |
| Polling within the node's budget | 0.74 | 1.82 | 13.7 | 29 |
| Batches of 64 KiB | 0.63, 0.71, 0.64 | 3.83, 3.31, 1.33 | 13.0–13.9 | 24–31 |
| Each busy loop pinned to its own core | 0.68, 0.72, 0.69 | 1.29, 3.29, 1.29 | 11.2–13.1 | 31–47 |

The first three rows are one configuration, so they show the noise of the p99. The median and the switches separate the variants, and the p99 does not. Exempting the busy loops from the polling budget
has no measured gain of its own. Pinning is the best row, but the nodes of one server would have to agree on cores with each other and with the guests, so it is not built.

Channels that an operator has configured still take turns, because a socket buffers megabytes before a limit on its rate makes the sender's queue grow.

### The skipped read

While a client's writes wait in its socket, a timer ends the pause. A turn first sent replies and dispatched, and then read. If a few writes were held from just before the pause, that first dispatch started
the next pause, and the socket was not read. Its writes waited for two intervals and filled it, which suspended the pause, and that left a few held writes again. The batcher's tests read before they dispatch, so they never met this.

On a busy Zen 5 VM at real-time priority, the time in the socket had a p90 of 678 µs before the change and 391 after it at 80,000 writes/s, and 481 and 268 at 128,000.

In series C the p50 at 80,000 writes/s fell from 1.09, 1.14 and 1.12 ms to 0.83, 0.85 and 0.94, on the same cores. The p99 went from 2.30, 1.99 and 1.92 to 1.78, 2.97 and 1.77.

### Offloading earlier

I expected that three links in parallel would shorten the tail at 80,000 writes/s, and let the controller offload at 60%. In series B one shard then had 1.83, 2.07 and 2.29 ms on 3.5 to 3.9 cores, against 2.12, 2.13 and 2.19 on 3.3 to 3.5
when it mostly kept its links. Two shards went from 4.2 cores to 6.1. The limit is 75% again.

### Several connections

`BatchMerger` holds writes in the shard while another connection's are in flight. Series B, one shard, four connections, 80,000 writes/s:

| | Write p50, ms | Write p99, ms | Cores |
|---|---|---|---|
| Without it | 0.69, 0.66, 0.71 | 1.20, 1.10, 1.23 | 5.06, 6.11, 5.41 |
| With it | 0.92, 0.91, 0.91 | 1.50, 2.34, 1.41 | 4.61, 5.44, 4.76 |

It saves 0.5 to 0.7 cores for 0.2 ms, and one connection still needs a core less. Each connection keeps its own reads, timers and replies, and wakes the shard for each of its batches.

### Overflow, yields and the batch size

With an overflow at 192 KiB the second channel still took a sixth of the writes, and its sleeping threads still caused slow ones. A loop of one volume now also yields every 200 µs, so that a thread which
the kernel has put behind it does not wait for a tick. Series C, one shard. Figures in brackets are from traced trials.

| Writes/s | Variant | Write p50, ms | Write p99, ms | Cores |
|---|---|---|---|---|
| 256,000 | Overflow at 192 KiB, no yields, batches of 128 KiB | 0.71, 0.68, 1.03\* | 4.36, 2.33, 7.46\* (4.26, 1.94) | 13.0–15.5 |
| | Only yields | 0.73, 0.71, 0.74 | 2.66, 2.18, 2.72 | 13.5–14.7 |
| | Only overflow at 1 MiB | 0.70, 0.67, 0.67 | 6.14, 1.99, 1.14 | 13.0–13.9 |
| | Both | 0.73, 0.75, 0.72 | 18.6, 1.55, 1.36 (1.43, 1.92, 1.23) | 13.3–14.2 |
| | Both, and batches of 64 KiB | 0.65, 0.69, 0.70 | 1.09, 1.71, 1.47 | 13.2–14.3 |
| 256,000, zipf | Both | 0.69, 0.65, 0.74 | 7.21, 1.15, 4.81 | 12.7–13.5 |
| 256,000, vhost-user-blk | Neither; both | 0.70; 0.69, 0.70 | 1.21; 5.08, 2.43 | 14.8; 13.4–13.6 |
| 320,000 | Both | 1.10, 0.75, 0.81 | 5.82, 1.27, 1.45 | 14.0–14.4 |
| 200,000 | Both | (0.77) | (1.66) | 11.6 |
| 128,000 | Neither | 0.93, 0.96\*, 0.94 | 2.57, 3.77\*, 2.67 | 6.7–7.0 |
| | Yields, and batches of 96 KiB | 0.77, 0.86\*, 0.78 | 1.30, 6.43\*, 1.31 | 7.3–7.7 |
| 80,000 | Neither | 0.83, 0.85, 0.94 | 1.78, 2.97, 1.77 (1.50) | 3.8–4.0 |
| | Only yields | 0.94, 0.99, 0.89 | 1.56, 2.11, 1.40 | 3.5–3.8 |
| | Only batches of 96 KiB | 0.83, 0.89, 0.83 | 1.35, 1.60, 1.32 | 4.0–4.2 |

The product has both, and batches of 96 KiB at every rate, which spares a rule. Those cost 0.2 to 0.6 cores at the lower rates. The later overflow costs peak rate: 402,000 against 452,000 writes/s at depth 1,024, in one trial each.
Through vhost-user-blk, one trial at an offered 400,000 completed 319,000.

### A full queue

At depth 64 the whole queue travelled as one batch, so one task worked at a time. The frontend now dispatches after a quarter of the queue. In series C one shard wrote 148,000, 130,000 and 148,000 blocks/s on 9.7 to 12.0 cores, against 103,000, 116,000 and
124,000 on 5.9 to 7.4. The further cores poll. Reads did not gain: 172,000 against 176,000, in one trial.

### A burst after an idle time

The windows of the balancer and of offloading now start at 2 ms after an idle one, and double. The p99 of 100 ms at 80,000 writes/s was 9.1, 7.4 and 19.1 ms with that, and 22.4, 9.9 and 13.1 without. **That is no proven gain, and the burst is not solved.**
A traced burst allocates about 36 buffers of 1 MiB and starts several threads, and its slow writes wait for a core behind those. Populating each new buffer with one `madvise` left 10.2 ms in one trial.

## One shard by default

In series B two shards took 16.1 cores at 256,000 writes/s, with 86,000 switches a second, and one took 13.6 to 13.9 with 30,000 at most. At 80,000 writes/s their p99 was 2.3 ms, and that of one shard 2.1 to 2.2. One shard also
lets [light volumes](light-volumes.md) pair their writes. The price is the closed loop: [two shards](one-shard.md#one-shard-or-two) had 140,000 to 165,000 writes/s at depth 64, and read faster at every depth.

## Where the time goes

One shard at 256,000 writes/s, in the last traced trial of series C. It differs from the final code by its batches of 128 KiB.

| | |
|---|---|
| Cores, and the counted limit of 18 µs a write | 13.5, and 4.6 |
| The typical write, and the p99 | 0.78 ms, and 1.23 ms |
| The controller's time in turns | The connection 58%, the shard 50%, and three channels 64 to 70% each |
| A replica's | Its channel 65%, the store 56%, the tmpfs writes 46% and the journal 10% |
| Working, and polling | About 8.4 cores, and about 5 |
| Why the last were last | No large pause: rises of 0.4 to 1.2 ms, spread over the client (27%), the store (24%) and the channels |

| Stage | Median, µs | Mean of the slowest 1%, µs |
|---|---|---|
| The client is late | 80 | 150 |
| In the client's socket | 100 | 150 |
| Hashing, and the way to the shard | 30 | 60 |
| The way to the channel | 30 | 100 |
| Encryption, TCP and decryption | 200 | 380 |
| Verification, the copy to the ring, and the way to the store | 50 | 180 |
| The store | 40 | 120 |
| Its answer | 50 | 90 |
| The reply, and the client's wake-up | 90 | 150 |

## What stands in the way

- **Of a p99 under 2 ms in every trial.** Single pauses of 4 ms or more. In the worst traced trial of series C, a store waited 8.1 and 4.4 ms for a core behind a thread outside the event loops, which explained 83% of
  the slow writes; that trial had no yields. The trials with 6 to 19 ms were not traced, so their cause is not known.
- **Of 512,000 writes/s.** In a trial of series A at 400,000, the connection's task was 74 to 86% busy, the client 60 to 81%, and the store and the tmpfs writes 61 to 81%. None of them can be divided further for one connection and one shard.
- **Of twice the counted limit.** The work alone takes 1.8 times the limit, and polling the rest. Sleeping instead saved little (13.3 to 14.5 cores when the channels took turns), because the wake-ups cost as much.

# The slowest writes at high rates

## Problem

The target is 256,000 writes/s at a p99 under 2 ms. Commit f90d459 had 3 to 4 ms there, and 4 to 5 ms at 200,000, with a p50 near 1 ms. A miss with such a median consists of
distinct events, and [earlier trials](one-shard.md) could only guess at them.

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
within a series. `experiments/slow-write-switches.patch` has the switches of series C, and applies after the tracer's patch.

| Series | Code | Trials | The host withheld |
|---|---|---|---|
| A | 7ea75450 | 2 s | 0.2 to 2.3 cores in most trials |
| B | 2d0b5f45 | 2 s | 0.01 to 0.07 cores, and up to 0.5 in a few |
| C | 51f3b1db | 3 s from 200,000 writes/s, and otherwise 2 s | See below |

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

The store and its checkpoints were the largest cause in no trial. The flush stall and page faults did not appear at a steady rate.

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

### Offloading earlier

I expected that three links in parallel would shorten the tail at 80,000 writes/s, and let the controller offload at 60%. In series B one shard then had 1.83, 2.07 and 2.29 ms on 3.5 to 3.9 cores, against 2.12, 2.13 and 2.19 on 3.3 to 3.5
when it mostly kept its links. Two shards went from 4.2 cores to 6.1. The tail was the skipped read, so the limit is 75% again.

### Several connections

`BatchMerger` holds writes in the shard while another connection's are in flight. Series B, one shard, four connections, 80,000 writes/s:

| | Write p50, ms | Write p99, ms | Cores |
|---|---|---|---|
| Without it | 0.69, 0.66, 0.71 | 1.20, 1.10, 1.23 | 5.06, 6.11, 5.41 |
| With it | 0.92, 0.91, 0.91 | 1.50, 2.34, 1.41 | 4.61, 5.44, 4.76 |

It saves 0.5 to 0.7 cores for 0.2 ms, and one connection still needs a core less. Each connection keeps its own reads, timers and replies, and wakes the shard for each of its batches.

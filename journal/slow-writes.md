# The slowest writes at high rates

## Problem

The target is 256,000 writes/s at a p99 under 2 ms. Commit f90d459 had 3 to 4 ms there, and 4 to 5 ms at 200,000, with a p50 near 1 ms. A miss with such a median consists of
distinct events, and [earlier trials](one-shard.md) could only guess at them.

**Result.** In trials of 10 s, 256,000 writes/s had a p99 of **0.66, 0.72 and 6.64 ms,** and **0.70, 0.75 and 0.87 ms** with zipf addresses, at a p50 of 0.35 ms on 14.4 cores. The miss was a new cluster's first trial, on code
whose staging ring still [grew in long steps](large-volumes.md). 320,000 writes/s had 1.04 and 1.12 ms in trials of 3 s, and 400,000 did not hold. The main gain is that [a busy volume's threads never sleep](#threads-that-keep-their-cores).
[The final rule](#the-cost-at-lower-rates) for when they poll was not timed on an idle VM here; docs/performance.md has the release's figures.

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
within a series. `experiments/slow-write-switches.patch` has the switches of series C, and applies to 51f3b1db after the tracer's patch. The patches of D and E include the tracer, and a script with their commands.

| Series | Code | Trials | The host withheld |
|---|---|---|---|
| A | 7ea75450 | 2 s | 0.2 to 2.3 cores in most trials |
| B | As 2d0b5f45 | 2 s | 0.01 to 0.07 cores, and up to 0.5 in a few |
| C | As 51f3b1db | 3 s from 200,000 writes/s, and otherwise 2 s | Up to 0.04 cores, and 0.05 to 0.13 where a figure has an asterisk |
| D | f9d8bb59 with `experiments/core-placement-switches.patch` | 5 s | Up to 0.03 cores |
| E | a655fe05 with `experiments/stage-polling-switches.patch` | 10 s at 256,000 writes/s without a neighbour, and otherwise 3 s | Up to 0.03 cores, and 0.2 to 5 in the trials with light volumes |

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

## Threads that keep their cores

### Who takes the core

`experiments/trace_run_queues.py` reads the kernel's wake-ups and switches. In 2.5 s at 256,000 writes/s (series D), the loops slept and woke 45,000 times, and **one wake-up in eight went to a core that was in use,** although half of the
cores were idle. The VM's kernel has a setting `sched_vcpu_pack` that mainline Linux lacks. By its name it packs threads on purpose; I did not vary it, so other kernels may do better.

| The waiting thread | Behind | Waits above 0.8 ms | Their sum, ms | The longest, ms |
|---|---|---|---|---|
| A loop that woke | Another loop | 2; 8 | 2; 21 | 1.2; 3.6 |
| A loop that woke | A Tokio thread | 0; 114 | 0; 277 | 3.8 |
| The client, when it woke | A Tokio thread | 1; 24 | 1; 79 | 1.5; 5.5 |
| A loop that was running | A Tokio thread | 0; 5 | 0; 14 | 3.8 |

The cells are from two consecutive trials, with a p99 of 2.0 and 5.6 ms under the trace. The loops' yields have made their waits for each other short. The damage comes from any other thread that computes for a whole tick, and it hits a thread that
wakes twenty times as often as one that runs. The short time slice does not make the waking loop preempt it. That Tokio thread was probably the one that [resizes the staging ring](large-volumes.md), but a guest's would do the same.

### Priorities, affinity and polling

Series D, 256,000 writes/s, each change by itself. The first round followed the volume's ageing, and its first four trials all had long pauses, so those figures, in brackets, compare nothing.

| Variant | p50, ms | p99, ms | p99.9, ms | Cores |
|---|---|---|---|---|
| Unchanged | 0.64–0.74 | (15.5), 1.20, 1.18 | (19.9), 3.4, 1.7 | 12.7–14.2 |
| A heavy volume's tasks are not packed | 0.66–0.71 | (14.7), 1.16, 1.06 | (18.6), 5.7, 1.4 | 12.8–14.1 |
| The loops at nice -10 | 0.65–0.72 | (5.8), 1.14, 1.21 | (8.5), 1.6, 3.6 | 12.6–13.8 |
| The loops at real-time priority | 0.67–0.73 | (37), 45, 42 | (44), 48, 47 | 12.2–13.0 |
| Each busy loop pinned to its own core, by lock files | 0.67–0.70 | 2.20, 1.52, 1.36 | 7.5, 8.2, 4.6 | 12.5–12.8 |
| It pins itself, and changes its core after 200 µs of long yields | 0.69–0.70 | 2.50, 1.57, 1.27 | 5.6, 2.7, 2.4 | 12.6–12.9 |
| It only changes its core | 0.67–0.75 | 1.61, 1.76, 2.42 | 6.8, 6.2, 8.3 | 12.7–13.1 |
| The client has the short time slice | 0.61–0.71 | 3.07, 1.45, 1.17 | 11.5, 5.8, 4.7 | 12.8–13.0 |
| The client polls | 0.67–0.69 | 1.31, 1.42, 1.26 | 6.7, 4.7, 6.1 | 12.8–13.1 |
| **All busy loops poll for 1 ms,** without a budget for long yields | 0.51–0.61 | 1.01, 1.32, 0.95 | 2.4, 5.0, 1.2 | 14.6–14.7 |
| That, no packing, pinning, and a pinned client that polls | 0.55–0.61 | 0.95, 1.04, 0.90 | 1.2, 5.4, 1.2 | 14.6–14.8 |

- **Real-time priority was my first guess, and is the worst row.** It had helped [beside a rebuild](copy-tail.md), where no loop polls. A polling real-time thread does not yield to a normal one. The pauses of about 50 ms match the share that the
  kernel's fair server then gives to the starved thread, and traces on a busy VM showed single loops stopped for 52 ms. The systemd unit keeps `RestrictRealtime`.
- **Pinning, the best row of series B, gained nothing.** A pinned thread that sleeps can still find another on its core, and can then not leave.
- **The old polling rule had three holes.** The shard's task and the tmpfs writes were near its limit of 45%, and so did not always poll. Any pause above 0.3 ms put all other stages to sleep, and one above 0.9 ms kept
  them from polling at their next wait. One pause thus caused a dozen wake-ups, each a chance for the next.
- **Packing moved a heavy volume's tasks** onto any idle loop with a lower index: 15 moves in 3 s, each to a sleeping thread with an empty buffer pool. That has no measured gain of its own, but the moves gained nothing either.
- **The load generator** slept for intervals of 4 µs, which the kernel made 50 or more. In the worst traced trial, 56% of the slow writes followed its own waits for a core. Above 125,000 requests/s it now polls, and sends every 30 µs.
  Latency still counts from the scheduled send. A real client that sleeps keeps this exposure.

Series E has the product's version of these changes, which keeps the budget for long yields:

| Load | Variant | p50, ms | p99, ms | p99.9, ms | Cores |
|---|---|---|---|---|---|
| 256,000/s for 10 s | Before | 0.44 | 11.4, 0.81, 1.12 | 23, 1.1, 4.8 | 13.1–13.8 |
| | **After** | 0.35–0.39 | 6.64, 0.72, 0.66 | 10, 4.5, 1.0 | 14.4–15.2 |
| | **After, zipf** | 0.34–0.36 | 0.75, 0.87, 0.70 | 6.2, 8.0, 1.5 | 14.4–14.5 |
| 256,000/s for 3 s, beside `experiments/compute_periodically.py` | Before | 0.42–0.46 | 1.48, 0.95, 1.03 | 2.8, 3.2, 1.6 | 12.9–13.0 |
| | The loops poll | 0.35–0.37 | 3.92, 1.74, 0.60 | 9.5, 4.6, 0.8 | 14.3–14.6 |
| | And are not packed | 0.33–0.39 | 0.72, 4.28, 0.61 | 1.5, 12.6, 1.1 | 14.3–14.6 |
| | **And the client polls** | 0.31–0.38 | 0.83, 0.70, 0.59 | 3.8, 0.9, 0.8 | 14.3–14.6 |
| | And no budget for long yields | 0.30–0.37 | 0.75, 0.68, 0.52 | 2.9, 1.0, 0.7 | 14.3–14.5 |
| | Instead, no yields and nice -10 | 0.32–0.35 | 0.63, 0.73, 0.59 | 1.0, 4.8, 0.8 | 14.2–14.4 |

Polling lowers the median and the ordinary p99 by a fifth to a third, for 1.3 cores. **These trials do not prove that it makes long pauses rarer:** beside the neighbour and with the sleeping client, two of six trials were worse than any before, and with
the polling one, none of nine. That VM was also faster than the one of series D, and held the rate before the change in two of three trials. The last two rows are no better than the product, and would cost a protection or a privilege.

Writes at depth 64 rose from 193,000 and 191,000/s to 227,000 and 208,000, on 14.1 cores against 12.9 and 13.6. Eight batches of 8 writes, instead of four of 16, gave 217,000 and 220,000.

### The cost at lower rates

The first rule polled whenever one loop had 45% in a window of 8 ms. Peaks can meet that at lower rates too. In single trials, 128,000 writes/s took 10.0 cores against 7.1, and 80,000 took 5.2 and 4.7 against 3.6, for the same p99.
Those at 80,000 followed higher loads, whose subtasks may have remained.
The rule now needs three loops, and a mean of 40% over 64 ms on a quarter of them. At 256,000 writes/s a replica's busiest loop of four had 48 to 62%, and four of the controller's eight had about 60% or more. When the
controller offloaded at 80,000, only its connection's loop was above 40%. Rates near 128,000 can fall on either side.

The final rule was only checked on a busy Zen 5 VM, at real-time priority, whose latencies mean nothing. All busy loops polled at 256,000 writes/s (13.9 and 14.1 cores), some at 128,000 (8.2), and the links' loops did not at 80,000
(4.3 and 4.2, with the controller still offloading after the higher rates).

### Channels that take turns again

At 400,000 writes/s one channel is saturated, so the overflow's backlog of 1 MiB is permanent. The channels now take turns once their subtasks together have 88% of a core.

| Series | 400,000 writes/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| D | Overflow | 1.53 | 17.7 | 16.9 |
| D | Turns; the same, traced | 0.84; 0.55 | 9.9; 1.30 | 21.1; 20.5 |
| E | Overflow | 1.05, 8.25 | 7.2, 65 | 16.0, 14.7 |
| E | **Turns above 88%** | 0.57, 0.68 | 25.5, 27.5 | 18.8, 18.0 |

In series E, 320,000 writes/s had a p50 of 0.41 ms and a p99 of 1.12 and 1.04 ms on 14.6 cores, so one channel served it. The peak at depth 1,024 was 454,000 writes/s, 499,000 with a socket buffer of 1 MiB in the client,
and 485,000 on four connections, in one trial each. At an offered 400,000, that socket buffer had gained nothing in series D.

### What did not help a burst, or the light volumes

After 3 s of idle time, 100 ms at 80,000 writes/s had a p99 of 5.1 ms in series D, and of 13 and 26 ms in series E. It was 13 and 22 ms if channels opened only after 200 ms, 14 and 18 without any offloading, and 9 and 27 if
the buffer pools kept their memory. **So neither thread starts, nor handshakes, nor the pools are the main cause.** What remains is the first touch of other memory, which this VM returns to its host when it is free. I did not confirm that.

Fourteen light volumes beside a saturating one had a p99 of 5.6 and 6.8 ms in series E. With the busy loops in the idle scheduling class it was 4.5 and 5.1 ms, at three quarters of their rate. Yields every 50 µs, polling despite
contention and nice -10 for the light loops gave 5.5 to 10.7 ms. The host withheld up to 5 cores in those trials, so they decide nothing, and [that issue](light-volumes.md#beside-a-saturating-volume) stays open.

## Where the time goes

Traced trials of 3 s in series D. The last two columns have the polling, the placement and the client of today's product, but also pinned threads. The traces of series E did not run.

| | 256,000/s before | 256,000/s | 400,000/s |
|---|---|---|---|
| Cores; the counted limit of 18 µs a write | 13.0; 4.6 | 14.7; 4.6 | 20.5; 7.2 |
| The typical write; the p99, ms | 0.73; 6.03 | 0.41; 0.68 | 0.55; 1.30 |
| Time in turns, %: the connection; the shard | 62; 44 | 61; 40 | 76; 61 |
| The controller's channels | Three at 61 to 72 | Three at 59 to 69 | Six at 41 to 72 |
| A replica's channels; its store; its tmpfs writes | 62; 52; 43 | 48; 45; 33 | 50 and 59; 60; 58 |
| Working; polling and waking, cores | 7.8; 5.2 | 6.8; 7.9 | 11.9; 8.6 |
| Why the last were last | The client (56%) and a channel (42%) waited 3 to 5.5 ms to run | Page faults of a store (22%, 1.7 ms), and rises of 0.3 to 0.6 ms everywhere | Rises of 0.5 to 1.8 ms in the client (39%) and the channels |

Each stage has its median, and the mean of the slowest 1%, in µs:

| Stage | 256,000/s before | 256,000/s | 400,000/s |
|---|---|---|---|
| The client is late | 80; 4,420 | 20; 20 | 20; 510 |
| In the client's socket | 90; 140 | 60; 100 | 60; 140 |
| Hashing, and the way to the shard | 40; 60 | 20; 30 | 20; 30 |
| The way to the channel | 30; 200 | 10; 40 | 20; 70 |
| Encryption, TCP and decryption | 180; 1,430 | 120; 210 | 150; 320 |
| Verification, the copy to the ring, and the way to the store | 60; 1,000 | 20; 240 | 60; 260 |
| The store | 40; 60 | 20; 100 | 40; 70 |
| Its answer | 50; 80 | 30; 60 | 40; 50 |
| The reply, and the client's wake-up | 80; 190 | 60; 90 | 70; 130 |

A client whose queue is full is late too, so the first row also shows the backlog of other stages. At the peak of series D, 391,000 writes/s, the kernel's copies took 50% of the client's core, 28% of the connection's and 35% of a
controller's channel, where AES-GCM took 17 to 22%. No function of pipevol had more than 4% of any thread.

## What stands in the way

- **Of a p99 under 2 ms in every trial.** The first 10 to 30 s after a volume's ageing: the first trials of series D and E had a p99 of 6 to 15 ms in every variant. The staging ring's growth, which has since been divided into
  short steps, is the likely cause. Later trials still have single pauses, as a p99.9 of up to 8 ms shows. A thread that the kernel wakes on a loop's core keeps that core for up to 4 ms, unless it yields, as
  the ring's growth and the allocation of tmpfs files now do.
- **Of that p99 on a host that withholds CPU time.** Every write needs 12 threads, and a queue of 1,024 covers 4 ms. A longer pause of any one therefore stops all, and their pauses add up.
- **Of 400,000 writes/s.** The peak is 454,000, so the backlog of a pause lasts seven times as long again, against 1.3 times at 256,000. One of five trials with both channels held it, at 1.30 ms.
- **Of 512,000 writes/s.** One connection's task is 76% busy at 400,000, and half of the client's core copies into its socket. Four connections completed 488,000 and 497,000 of an offered 512,000, on 24 of the VM's 32 hardware threads.
- **Of twice the counted limit.** The work takes 1.5 times the limit, and polling the rest. The tail is what that polling buys.

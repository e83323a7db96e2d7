# Channels in the daemons, and the default shard count

> **Superseded.** [One shard is now the default](slow-writes.md#one-shard-by-default).

## Problem

[Channels](channels.md) should let one shard do the work of two, at the cost of one. The targets are 256,000 writes/s at a p99 under 2 ms, 2.9 cores
at 80,000 writes/s, and 4.5 cores for 15 light volumes, the last two at a p99 under 1.5 ms. Commit 3baa031 was also slower than release 0.5.0 for several clients that keep their queue full.

**Result.** One shard with channels holds 256,000 writes/s on 10 to 12 cores, where two need 14 to 16, and takes 2.8 to 3.3 cores at 80,000. No variant had a p99 under
2 ms at 256,000 writes/s in every trial. **The default stays at two shards,** because [one has a longer tail at 80,000 writes/s](#one-shard-or-two).
**Superseded:** [later changes](slow-writes.md#one-shard-by-default) made one shard the default.

## Method

`experiments/measure_event_loops.py` ran trials of 2 s on 1 GiB, with TLS, three copies on tmpfs and checked data. Each series had its own 32-core Zen 3 VM, and its variants
alternated. Compare figures only within a series. Such short trials measure cores to about 5%, but one pause decides their p99.

| Series | Code | Host |
|---|---|---|
| A | ceafc41 with `experiments/full-queue-switches.patch`, and release 0.5.0 | Quiet |
| B | 0fe69d9, with switches | Quiet. The stores were still growing in the first four trials. |
| C | 53ddd8b with `experiments/one-shard-switches.patch` | It withheld up to 4 cores in the first of three rounds, which is omitted. The third had a long tail in every variant. |
| D | As 376ab6f, with switches | It withheld 1 to 5 cores in all but the last 19 trials. Only those are quoted. |

```
experiments/measure_event_loops.py target/release/pipevol --threads --duration 2 --rounds 3 --cases "256k/1:hl=2000 256k/1:hv=1200 80k/1:lazy=0 80k/1:a=1"
```

**The final code has no series on a quiet host.** The change to the input's pause, the batch size for offloading and the placement of new subtasks were not timed by themselves.

## The rule for a full queue

Commit 3baa031 used no subtasks while a client's queue was full. A client with a fixed rate that falls behind has a full queue too. Series A, two shards, 256,000 writes/s:

| | Write p50, ms | Write p99, ms | The controller's cores |
|---|---|---|---|
| With the rule | 339, 329, 24 | 374, 460, 85 | 2.9, 2.9, 2.9 |
| Without it | 1.51, 1.20, 1.29 | 17.7, 2.56, 2.66 | 5.3, 5.0, 5.2 |

The rule is gone. It also cost a client at depth 256: 210,000 against 276,000 writes/s with two shards, and 141,000 against 247,000 with one.

Subtasks do slow a short queue of reads. In series B, one shard read 148,000 and 157,000 blocks/s at depth 64 with them, and 174,000 and 186,000 without. The depth is the wrong test, since
a replica does not know it, and writes at depth 64 gain (132,000 and 133,000/s against 112,000 twice). What matters is the work that one wake-up hands over. A link therefore
offloads only if its batches average 16 blocks. A saturated task's batches grow by themselves. In series C those reads then used no subtask.

## The slower closed loops

Series A, two shards. Cells are thousands of requests/s, and the cores.

| Load | Release 0.5.0 | 3baa031 | No polling budget | The loop limits of 0.5.0 |
|---|---|---|---|---|
| Writes at depth 64 | 140, 155; 8.9 | 122, 124; 5.0–6.9 | 140, 168; 7.1–9.0 | 152; 8.9 |
| Reads at depth 64 | 205, 203; 8.9 | 175, 188; 6.1–7.1 | 187, 198; 6.0–6.6 | 196; 8.7 |
| 70% reads at depth 64 | 184, 194; 8.9 | 181, 118; 6.0–8.9 | 161, 188; 6.8–9.1 | 180; 8.9 |

- **The fuller loops were the main cause.** The slow trials are those with fewer cores, in which a node's two shards shared one loop. That saves CPU time at a fixed rate, and
  lowers the rate of a client that waits. A volume whose loops may poll now has the lower limits of a heavy one, and its subtasks poll too. Series B then had 165,000 and 160,000 writes/s,
  and series C 184,000 and 186,000 reads/s. Neither ran 0.5.0.
- **Writes at depth 1** were slower because the replicas did not poll for them: 5,000/s on 1.8 cores, against 8,100 on 4.0 with polling and 8,400 for 0.5.0. Each node
  spends one core of its budget on that, so the exception is gone.
- **A commit at depth 1 polls six cores:** one on the controller, and on each replica the store's loop and the journal's. Its p50 of 0.37 to 0.42 ms has no room for a wake-up, so this stays.
- **Light volumes beside a saturating one** had a p99 of 2.0 and 6.8 ms with 0.5.0, 6.0 and 3.4 with 3baa031, and 2.2 and 4.7 with the old limits for light volumes. That shows no cause.

## 256,000 writes/s on one shard

| Series | Variant | Write p50, ms | Write p99, ms | Cores |
|---|---|---|---|---|
| B | A subtask for each link, no channel | 84, 1.49, 1.53 | 103, 10.9, 14.8 | 17.0, 9.7, 10.6 |
| B | One channel | 1.55, 2.35, 1.26 | 55, 34, 3.9 | 14.7, 12.5, 10.7 |
| B | **Two channels** | 146, 1.35, 1.22 | 311, 5.1, 10.3 | 14.9, 12.8, 11.6 |
| B | Three channels | 1.27, 1.25, 1.22 | 37, 4.0, 2.7 | 11.1, 11.3, 10.7 |
| B | Two, and loops that shed tasks at 50% | 1.14, 1.17, 1.15 | 2.01, 2.45, 1.99 | 10.3, 10.3, 10.2 |
| B | Two, and batches of 64 KiB | 1.06, 1.06, 1.04 | 1.75, 2.51, 1.79 | 10.1, 10.6, 10.5 |
| B | Two, and the shard's, the store's and the subtasks' loops poll | 0.91, 0.94, 0.96 | 2.02, 2.17, 1.56 | 15.3, 17.0, 16.0 |
| B | The same without a polling budget | 0.84, 0.85, 0.82 | 1.49, 4.24, 1.72 | 19.2, 19.1, 17.9 |
| C | No loop polls | 1,309, 151 | 1,852, 462 | 6.8, 14.2 |
| C | **A heavy volume's loops poll above 45% of load** | 0.78, 1.32 | 6.3, 630 | 15.3, 7.9 |
| C | That, and batches of 64 KiB | 0.69, 0.86 | 2.37, 27 | 11.8, 14.9 |
| C | All of its loops poll | 0.84, 0.98 | 5.3, 8.5 | 19.9, 17.3 |
| C | No polling, and each loop on a core of its own | 1.04, 1.12 | 13.5, 36 | 9.8, 9.8 |
| C | No polling, and a yield every 100 µs | 1,161, 1.12 | 1,707, 32 | 4.8, 11.4 |

The row with lower limits in B had the same placement of tasks as the row with two channels, so their difference is noise, or the change of the channel count just before. One subtask is 81 to 89% busy, and each
of two channels 41 to 47%. The trial with 630 ms also had a flush p50 of 460 ms, whose cause I do not know. In series C a volume counted as heavy above 1.2 cores. That probably spread two shards at 80,000 writes/s over a third loop in series D,
so the limit is 1.5 cores again. Smaller batches look better, but would double the messages at 80,000 writes/s unless they depend on the rate, which is not built.

The peak of one shard, at depth 1,024 on four connections, was 349,000 to 359,000 writes/s in B, and 450,000 and 488,000 in C, after [the store's task became cheaper](store-task.md). One connection reached 374,000 and 409,000.

### A client that stayed behind

Two trials of C stayed at 103,000 and 113,000 writes/s. Their shard was 85% busy, just short of offloading, and their flushes were prompt, so the backlog was in the client. A Unix socket holds 38 to 56 writes of 4 KiB,
and that rate is about one socket for each pause of the input. The pause follows the rate that it has itself caused. **That cause is inferred:** a local trace did not reproduce the state. The input is no longer paused after a batch of 148 KiB, and
a late timer no longer enlarges the next batch.

### Where the time goes

One shard with two channels at 256,000 writes/s, in series B, before the polling and the cheaper store task.

| | |
|---|---|
| Cores, and the counted limit of 18 µs a write | 10.1 to 10.6, and 4.6 |
| The typical write, and the slowest 1% | 1.04 to 1.17 ms, and 1.75 to 2.51 ms |
| Busy time of the controller's threads | The NBD task's and the shard's 70 to 78% each; six channels 41 to 48% |
| Of a replica's | The store 78 to 81%; two channels and the tmpfs writes 30 to 48%; the journal 13% |
| Shares of one profile | Copies 23%; switches and wake-ups 20%; AES-GCM 9%; hashes 1%; no function of pipevol above 0.6% |
| Why the last were last | In 0.5 s of series C, a loop waited 22 times for over 0.4 ms behind another on the same core, and 7 iterations took over 1 ms. A thread that is 80% busy needs four times a pause to recover. |

The threads are busy, and much of the shard's 3 µs a write is probably in waking the channels and the NBD task: its own work measured 1 µs.

## 80,000 writes/s

With injected latency, or on a device, a writeback completes between two batches, and that woke the store once more for each batch. Its completion now waits for the next turn, for at most 4 ms after the last write. It does not
wait while a write is unanswered, or while a flush waits for nothing else. One writeback in 10 ms is never deferred, so that the device's latency metric stays true. A write to tmpfs also follows the turn's responses.

| Series | One shard | Write p99, ms | Cores |
|---|---|---|---|
| B | Each completion wakes the store | 2.24, 5.81, 2.86 | 3.19, 3.62, 3.21 |
| B | It waits unless a sync is requested | 1.89, 2.61, 2.63 | 2.73, 3.11, 2.97 |
| C | Each completion wakes the store | 5.52, 4.65 | 4.24, 3.89 |
| C | **It waits, also during a journal commit** | 2.66, 4.45 | 3.00, 3.27 |
| C | That, and a yield every 100 µs | 2.31, 4.42 | 2.78, 3.34 |
| C | That, and each loop on a core of its own | 2.13, 4.96 | 2.92, 3.16 |
| C | That, and the TLS copy in pieces of 1 KiB, without `rep movsb` | 2.82, 6.07 | 2.83, 3.31 |
| C | That, and batches of 300 µs | 5.57, 7.52 | 3.90, 4.01 |

The first row of C followed the trials at 256,000 writes/s, and includes other threads, probably those that release their memory. Its stores' loops took 62 and 64% against 55 and 53%. The yield, the pinning and the copy changed nothing that these trials can show.

**Four connections take 5.8 to 7.0 cores** for the same rate, because each has its own batches. Commit 96915a8 let the connections of a volume dispatch at shared instants. That merged their batches on virtual time, and
saved nothing in series D or on a busy machine, so 7f7fcba removed it. Small batches probably have a round trip below the interval, and then leave at their own last reply. Holding them regardless would hide a full queue from the test for
one. The next attempt should hold in the shard, which sees all connections.

## One shard or two

| Series | Load | One shard | Two |
|---|---|---|---|
| B | 80,000/s: p99, ms; cores | 5.1, 18, 1.94; 3.3–3.5 | 2.09, 2.20, 1.63; 3.9–4.1 |
| C | The same | 2.66, 4.45; 3.0–3.3 | 3.86, 6.37; 3.7–4.2 |
| D | The same | 11.3; 5.1, with other threads busy on the replicas | 2.80, 1.71; 3.7–4.1 |
| B | 256,000/s: p99, ms; cores | 311, 5.1, 10.3; 11.6–14.9 | 8.6, 98, 14; 14.4–15.9 |
| D | The same | No quiet trial | 3.65; 14.3 |
| B | Writes at depth 64, thousands/s | 132, 133 | 165, 160 |
| C | The same | 102, 96 | 140, 142 |
| B | Writes at depth 256 | 246, 240 | 277, 278 |
| C | Reads at depth 64 | 161, 167 | 184, 186 |
| B | Reads at depth 1,024 | 394, 348 | 493, 545 |
| C | Writes and reads of 256 KiB at depth 16, thousands/s | 6.0, 6.7; 10.4, 8.4 | 5.7, 6.3; 10.5, 10.8 |

At 80,000 writes/s one shard's thread is 77% busy on this CPU, and serves its three links in series. Only 2 of its 12 trials in B had a p99 under 2 ms, and none in C. That rate and that p99 are the customer's requirement, and depth 64
is the customer's depth, so a quarter of the cores does not pay for them. [Later changes](slow-writes.md#one-shard-by-default) made one shard the default.

Not built: offloading only one link at this load, onto the NBD task's loop, which is 31% busy.

## Fifteen light volumes

Series C, one shard each, 2,000 writes/s and 100 flushes/s. Latencies are those of the slowest volume.

| Loops pack to; shed above | Write p50, ms | Write p99, ms | Cores | Switches, thousands/s |
|---|---|---|---|---|
| 45%; 60% | 0.50, 0.50 | 1.14, 1.07 | 11.3, 10.9 | 105, 97 |
| **70%; 85%** | 0.56, 0.57 | 2.78, 1.69 | 7.9, 8.2 | 51, 54 |
| The same, and a yield every 100 µs | 0.65, 0.60 | 5.10, 2.01 | 8.4, 7.8 | 50, 47 |
| 85%; 95% | 1.46, 1.18 | 3.30, 4.84 | 5.7, 7.3 | 26, 23 |

**What stands in the way of 4.5 cores at 1.5 ms.** The two halves of the target pull apart. Full loops save their wake-ups, but a write then waits for a round of each of three loops. Even they need 5.7 cores, because a write
that cannot be batched takes seven sends and seven receives. The profile is flat: sends had 21% of it on a busy Zen 5 VM, switches 12% and receives 6%. Only two writes in each message would go lower, and [that](wake-ups.md#fifteen-light-volumes) delays every other write by 500 µs.

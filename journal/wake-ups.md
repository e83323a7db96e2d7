# Fewer messages and wake-ups

## Problem

Release 0.5.0 (36a77b4) spent 76 µs of CPU time on a write of the main job, which needs 18. Fifteen volumes at 2,000
writes/s took 14 cores, where 2.2 would do. One writer at depth 1 made four cores poll.

All figures are from 32-core Zen 3 VMs, on which the client and all nodes run, with TLS and three copies on tmpfs with 100 µs
of injected latency. *Cores* is the CPU time of all daemons divided by the wall time.

## Where the time went before the work

80,000 uniform writes/s and 500 flushes/s, with a 50 ms flush stall each second, for 60 s on an aged volume.

| | RAM disks, 20 GiB | One replica on ext4, 8 GiB |
|---|---|---|
| Write p50, ms | 0.69, 0.73, 0.75 | 0.90, 338, 0.96 |
| Write p99, ms | 1.20, 1.33, 1.35 | 1,777, 4,450, 1,554 |
| Flush p50, ms | 1.68, 1.77, 1.78 | 3.6, 370, 3.6 |
| Flush p99, ms | 44 (the injected stall) | 7,579, 7,592, 4,895 |
| Cores; the limit is 1.45 | 5.97, 6.10, 6.23 | 5.42, 5.16, 5.33 |
| Of which the controller; each replica | 2.1; 1.3 | |
| Waiting for a core | 0.03 cores | |
| Device flushes/s | | 2,130, 1,463, 2,008 |
| Why the last were last | Queues in the controller's two shard threads (inferred) | The disk's slow periods |

On 2 GiB without injected latency, the daemons made 362,000 system calls a second, of which 69,000 were sends.

| Share of the profile | Where |
|---|---|
| 24% | Sending, with the loopback receive path and the wake-up of the receiver |
| 10% | `epoll_wait`, nearly all of it in switching to the woken thread |
| 7% | Receiving |
| 7% | `pwritev` to tmpfs, at two blocks a call |
| 12% | AES-GCM |
| 9% | libc: copies and allocation |
| 26% | pipevol's own code, in which no function exceeds 1.1% |

The limit counts 16 µs for each batched write: 0.5 to receive it, 0.4 for four hashes, 3.1 for six cipher passes, 3.4 for three
TCP transfers, 1.4 for three staging copies, 4.5 for three writes to tmpfs, 2.1 for three indexes and 0.5 for the controller's
bookkeeping. A message costs 9.1 µs more, and 2,500 batches and 500 flushes a second need six each. The 15 volumes cannot batch, so
seven messages make their write 71 µs.

The machines were busy with messages, so each had to be given less to do.

## Method

`experiments/measure_event_loops.py` runs the cases, in trials of 2 s on 1 GiB, and changes switches while the cluster runs.
Such a short trial measures the cores to about 5%, but one pause of 20 ms decides its p99. Each cell below is one trial.
`experiments/wake-up-switches.patch` applies to 36a77b4:

```
experiments/measure_event_loops.py target/release/pipevol --cases "80k 80k/1" --switches "iv=150 iv=400,kb=128,mute=1"
```

## The main job, one change at a time

Cells are the write p50 and p99 in ms, the cores, and the context switches in thousands a second.

| Variant | Two shards | One shard |
|---|---|---|
| Release 0.5.0 | 0.69, 2.15; 5.75; 46 | 0.87, 4.88; 3.67; 21 |
| **Batches of 400 µs or 128 KiB** (`iv=400,kb=128`) | 0.93, 1.91; 4.97; 46 | 1.17, 2.51; 3.17; 25 |
| **And the socket is not read meanwhile** (`mute=1`); call this B | 0.88, 1.55; 4.83; 46 | 1.29, 4.23; 3.21; 22 |
| B, and a shard waits only for its last link (`once=1`) | 0.88, 1.90; 4.83; 46 | 1.18, 3.22; 3.21; 23 |
| B, and a writeback completion waits for the next batch (`lazy=1000`) | 0.83, 1.43; 4.54; 44 | 1.18, 4.17; 3.11; 21 |
| **B, and fuller loops** (`op=750,os=880,fast=950`); call this F | 0.80, 1.34; 3.53; 22 | 1.20, 6.75; 3.16; 22 |
| F, with `once` and `lazy` | 0.88, 2.13; 3.55; 21 | 1.29, 3.96; 3.00; 23 |
| The same, and a batch does not leave at the last reply (`ack=0`) | 0.92, 1.76; 3.77; 20 | 1.52, 3.86; 3.08; 20 |
| The same with 550 µs and 192 KiB | 0.98, 1.83; 3.30; 21 | 1.46, 4.22; 2.97; 21 |
| F with `lazy`, and the controller reads its sockets once in 150 µs (`c.t1=150,tm=1,tr=4`) | 0.98, 1.69; 3.50; 16 | 1.20, 2.25; 2.94; 23 |
| No batcher, and the controller reads its sockets once in 350 µs | 1.02, 1.93; 3.42; 15 | 1.25, 7.28; 2.96; 15 |

- **The balancer was the largest cost,** which nobody had predicted. It moved a task whenever a window of 8 ms exceeded 70%, and packed only
  up to 55%. A task's measured load also grows when it is alone, because it then runs on cold caches and wakes its peers. So each replica kept its two
  stores on two loops that together did the work of 0.7. Now the short window must be saturated (95%), or a window of 100 ms must exceed 88%.
- **Waking a shard once gained nothing.** I expected a fifth of the wake-ups to go. A loop that is 70% busy takes most answers
  without having slept, and the variant pays two `epoll_ctl` calls whenever the last link changes. It would also have hidden which member is slow. It is only in the patch.
- **The pause of the input** is worth 0.15 cores here. The socket stays in the epoll set without read interest, so the client's send wakes nobody, and a steady stream
  makes no `epoll_ctl` call. A vhost-user queue leaves its kicks disabled instead. The write fence is unaffected: a pause only makes a request's `sent_before` later, which
  is the safe direction, and the proofs do not come from epoll.
- **128 KiB** is what the default buffer of a Unix socket holds with room to spare. Above 80,000 writes/s the interval shrinks to keep that size.
- **One shard** saves another 0.4 cores, but its thread is then 80% busy on this CPU, and its p99 is over 2 ms.

## A steady client passed for a full queue

The profile of the 15 volumes had 5% in `sched_yield`, although no client of it waits for replies. [The test for a full queue](pacing.md) took
four equal peaks for the queue's size. At 2,000 writes/s the peak is 2 or 3 in most windows, so each volume polled now and then, and its writes
were not batched. One slow reply is enough to tell the two kinds of client apart, since only an open loop then exceeds its peak. So a size must now also be the highest depth of the last 0.5 to
1 s. The price is that a client which lowers its depth gets polling up to a second later.

## Polling

Cells are requests/s, the p50 in ms, and the cores. The first four rows are from 36a77b4 with switches, and the last two from the new batcher and balancer.

| Load | All nodes poll | Only the controller | Nobody |
|---|---|---|---|
| Writes at depth 1 | 7,700; 0.12; 4.0 | **4,400; 0.21; 1.8** | 2,800; 0.35; 1.3 |
| A write and a flush at depth 1 | **1,000; 0.94; 3.4** | 700; 1.36; 1.6 | 600; 1.65; 1.2 |
| Reads at depth 1 | **4,600; 0.21; 3.6** | 2,600; 0.38; 1.6 | 2,400; 0.39; 1.1 |
| Writes at depth 64 | **91,000; 0.69; 8.1** | 97,000; 0.66; 6.2 | 91,000; 0.68; 5.0 |
| Writes at depth 16 | **78,000; 0.19; 5.0** | 55,000; 0.27; 4.0 | 43,000; 0.36; 3.3 |
| Writes at depth 256 | **248,000; 0.95; 9.5** | 187,000; 1.14; 7.5 | 212,000; 1.13; 6.9 |

At depth 1, polling leaves the CPU time of a request about the same, and buys latency with cores. That is worth it for a client that waits for data or for a commit. For
fewer than four plain writes in flight only the controller polls, which halves the cores and costs such a client 40% of its rate. After the row for depth 64, I first applied that
to every write-only client. The last two rows showed that to be wrong.

A node also has one budget of polling time: a core for each eight loops, which is two cores of 32. Each loop reports its polling every 8 ms, and sleeps in the next window if the budget
is overdrawn. So fifteen serial clients cost a node two idle cores, not fifteen.

## Fifteen light volumes

**Superseded:** a write now [waits for a second one, and a shared loop sleeps briefly](light-volumes.md).

Each volume has 2,000 writes/s and 100 flushes/s, so nothing batches by itself. Latencies are those of the slowest volume. The first three rows are from
36a77b4 with switches. The others are from be13361 with `experiments/loop-tick-switches.patch`, where tmpfs also uses the journal, which costs each replica
0.25 cores. These stores were still growing, which inflates every p99; the driver now ages them just before a trial.

| Variant | Write p50, p99 in ms | Cores | Switches, thousands/s |
|---|---|---|---|
| Release 0.5.0 | 0.69, 4.6 | 16.0 | 138 |
| A volume is light up to 50% of a loop, not 30%; loops pack to 70% and shed above 85% | 0.66, 4.3 | 10.0 | 42 |
| Packing to 85%, with a tick of 250 µs | 2.12, 5.3 | 5.4 | 11 |
| **The second row, with the new batcher** | 0.67, 4.3 | 10.2 | 57 |
| A shared loop reads its sockets once in 150 µs, and nobody wakes it between (`t=150`) | 1.23, 3.3 | 9.2 | 36 |
| Once in 250 µs | 1.65, 3.8 | 8.1 | 35 |
| Only the controller, once in 250 µs (`c.t=250,lazy=1000`) | 1.33, 3.1 | 8.7 | 45 |
| Once in 400 µs, on loops that pack to 60% | 1.92, 3.3 | 7.5 | 31 |
| A single write waits up to 600 µs for a second (`h=600,lazy=1000`) | 1.06, 3.1 | 7.8 | 42 |
| That and the tick of 150 µs | 1.33, 3.4 | 6.7 | 32 |

- **The old limits were a trap.** Alone on a loop, such a volume costs the controller 45% of a core, so it no longer counted as light, and was kept away from the others. It then
  stayed that expensive. The controller used all 16 loops.
- **The tick lost again,** as in [the earlier trial](shared-server.md). I expected it to be the main gain, and to add half a tick at each of three hops. It added
  four ticks, probably because a timed sleep ends late on this VM, and because a write then waits behind its predecessor. A loop that is 85% busy already serves several volumes for each wake-up.
- **Waiting for a second write** is the better trade, since it removes messages and not only wake-ups. It is not in the product: it adds 60% to the median of a client that has
  no queue, and it would slow a database that writes its log and then flushes.

**What stands in the way of 4.5 cores.** On this VM a send costs about 11 µs, and the limit counts 9 µs for a whole message. In a profile of 8.3 cores, `sendto` had
30%, `recvfrom` 7.5% and `epoll_wait` 6%: 3.6 cores before the cipher, the copies and pipevol's own code, in which no function exceeds 1%. Each reply also has to wake its client.
So the target needs at least two writes in each message, and the only variant that came near it had a p50 of 2.1 ms.

## The pauses

Fuller loops and longer batches raised the main job's p99 from 1.2 ms to between 1.7 and 2.8. `experiments/checkpoint-pace-switches.patch` applies to 6849e25. Its base also has the
[subtasks](channels.md), the journal on tmpfs and the faster cipher. Cells are the write p99 in ms of three alternating trials, and the cores.

| Variant | 80,000 writes/s | 256,000 writes/s, on 2 GiB |
|---|---|---|
| Release 0.5.0 | 4.79, 2.41, 2.36; 6.1–6.3 | |
| The new batcher and balancer (`af=0`) | 2.45, 1.91, 1.65; 4.1–4.2 | 5.9, 12.4, 3.8; 14.6–15.9 |
| A store answers first, and does its background work in another turn (`af=1`) | 6.23, 1.99, 21.3; 4.1–4.5 | |
| That, and **checkpoint slices 3 ms apart instead of 1** (`si=3`) | 1.59, 4.54, 1.54; 4.1 | 3.0, 2.4, 2.6; 14.9–15.0 |
| The same with batches of 280 µs | 3.81, 2.54, 1.56; 4.3–4.5 | |
| The same with a slice for 224 blocks instead of 128 | | 12.8, 2.2, 2.6; 14.5–14.9 |

- **The pace of checkpoints.** A slice is estimated at 80 µs, but on a loaded Zen 5 VM half of them took over 135 µs, and a tenth over 280. Both stores of a volume reach their checkpoints
  together, so one slice for each in every millisecond saturated a loop that was 65% busy. Now a store gets one in 3 ms, or still one for 128 written blocks. Background work on a disk with
  light traffic, such as the sweep after a snapshot's deletion, takes up to three times as long.
- **Answering first** (2a1ad15) should have taken 50 to 200 µs out of each round trip. The p50 did not move, so it was reverted. The kept combination, the slower pace without it, was not timed by itself.
- **Merges that missed the index cache** ran eight windows in one turn, because each took its slice before its page reads. With 2 GiB and a cache of 8 MiB, the largest slice had 456 µs of estimated
  work, and now has 229. I first took this for the benchmark's pause, but its index is cached, and there the change does nothing.
- **Freeing a backlog's receive buffers** blocked a loop for up to 20 ms in `munmap`, in a trace on a loaded VM. A loop now frees one buffer in 3 ms. This was not timed by itself.

## Where the time goes after this step

The `si=3` rows, in trials of 2 s on RAM disks, alternately with release 0.5.0. The host withheld up to 2.2 cores from the old version's trials with 15 volumes.

| | Main job, 0.5.0 | Now | 15 volumes, 0.5.0 | Now |
|---|---|---|---|---|
| Write p50, ms | 0.78, 0.78, 0.79 | 0.96, 0.99, 0.95 | 0.74, 1.02, 0.74 | 0.61, 0.61, 0.55 |
| Write p99, ms | 4.79, 2.41, 2.36 | 1.59, 4.54, 1.54 | 2.46, 4.49, 2.87 | 13.9, 2.41, 2.16 |
| Flush p50, ms | 1.87, 1.93, 1.92 | 1.64, 1.61, 1.58 | 2.59, 3.21, 2.30 | 1.68, 1.55, 1.52 |
| Cores; the limits are 1.45 and 2.2 | 6.14, 6.27, 6.16 | 4.07, 4.06, 4.13 | 14.7, 14.9, 15.2 | 10.0, 10.1, 9.4 |
| Of which the controller | 2.2 | 1.4 | 6.4–6.9 | 3.9–4.1 |
| Context switches, thousands/s | 38–39 | 24 | 121–129 | 46–55 |

On another VM, release 0.5.0 had a p99 of 1.22 ms in the main job, so the new batches probably cost about 0.3 ms of p99 on a quiet host.
`experiments/find_pauses.py` traced one second of each load, which shows why the last requests were last:

| | Main job | 15 volumes |
|---|---|---|
| An event loop waited over 0.4 ms for a core on which another loop ran | 74 times, 60 ms | 27 times, 14 ms |
| A client did | 15 times, 9 ms | 265 times, 173 ms |
| Iterations of a loop above 1 ms | 43, 64 ms | 71, 107 ms |
| Their samples | Spread like all others | A quarter in freeing memory |

So about half of these pauses come from the kernel's placement of threads: it queues a woken thread behind a busy loop while other cores are idle.

## What remains

[one-shard.md](one-shard.md) continues from here. It restores polling for a writer at depth 1, and has the causes of the slower closed loops.

- **The main job takes 4.1 cores, not 2.9.** One shard would save about 0.4 to 0.8, at a p99 over 2 ms on this CPU. The journal's loop on tmpfs takes 0.15 on each replica. Letting a writeback completion wait
  for the next batch saved 0.1 to 0.3 with injected latency; on a real disk that needs a change to the disk queue's wake-up, which is not built.
- **Light volumes beside a saturating one are slower.** Their p50 was 1.11, 1.13 and 1.48 ms against 0.54 to 0.62, and their p99 4.8, 4.1 and 8.2 ms against 2.5, 7.3 and 3.0. The saturating volume
  took 264,000 to 298,000 writes/s against 150,000, and the daemons 20 cores against 12, on a VM that also runs the clients. Before the subtasks, the p50 was 0.8 to 0.9 against 0.6 to 0.75, so part of
  it comes from the fuller loops. The case is `tenants`.
- **A 70/30 mix at depth 64 is slower:** 147,000 requests/s on 11 cores against 198,000 on 8.9 (`mixed64`, one trial; 147,000 against 180,000 before the subtasks). The polling budget and the
  fuller loops are the suspects, and neither was isolated.
- **A commit at depth 1 polls on six cores,** since a replica's store and its journal have a loop each. Its p50 was 0.39 ms.
- **The long iterations of light volumes** free memory. The journal's loop releases all entries of a store at once, which is the likely source.
- Other single trials, old against new: vhost-user-blk at 80,000 writes/s took 5.9 and 3.8 cores, at a p99 of 1.43 and 1.71 ms. fio at depth 256 reached 105,000 writes/s on both, on 6.3 and 3.8 cores.
  A burst of 80,000 writes/s for 100 ms after idle time had a p99 of 16 and 11 ms. One volume at 2,000 writes/s took 0.82 and 0.85 cores. An idle volume has no new timer, and was not measured.

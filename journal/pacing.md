# Batching and polling by the kind of client

> **Superseded.** [A later entry](wake-ups.md) has the present batch interval and the polling budget.

[A later entry](wake-ups.md) changes the batch interval, the limits of the loops and the test for a full queue.

## Problem

The main job took 13 to 16 cores, and 2,000 writes/s took 3 to 4. Event loops polled between all frequent events.

## Decision

Polling buys a client time only if it waits for replies before it sends more. From an event loop, a client at
depth 1 looks like one with a fixed rate of 10,000/s. The connection can tell them apart: the first keeps its
queue full. Such a client gets polling on every node of its volume, and no batching. For any other, writes wait for the
previous batch's replies, for at most 400 µs.

| Test for a full queue | Result |
|---|---|
| Mean depth above 0.7 of the peak, with hysteresis | Steady batching itself produced that ratio, so the main job polled in bursts: up to 86,000 `sched_yield` calls/s. |
| Also the same peak in five of eight windows of 20 ms | 2 to 25 of 400 windows polled. Chosen. |

## Measurements

The main job without its stall, in the reference layout on a 32-core VM, three runs of 6 to 9 s after a restart. Loads
are in thousandths of a loop's time. At commit 63fc753, `K_MODE=1` always polls, `K_PACE` sets the interval,
`K_ACK=0` ignores the replies, and `K_ONE` and `K_SHARED` set the load at which a loop sheds tasks.

| Batching | Packs up to; sheds above | Cores | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| None, with polling | 700; 850 | 10.7, 13.9, 12.1 | 0.88, 0.49, 0.43 | 12.7, 7.8, 2.9 |
| None | 300; 500 | 11.7, 12.6, 11.9 | 1.04, 1.07, 0.90 | 6.3, 7.4, 3.1 |
| 200 µs | 300; 500 | 10.6, 10.8, 10.4 | 1.19, 1.13, 1.10 | 5.8, 4.5, 3.6 |
| 400 µs | 300; 500 | 9.0, 9.0, 8.3 | 1.29, 1.30, 1.21 | 3.3, 5.0, 2.6 |
| 400 µs | 500; 650 | 7.7, 7.4, 7.7 | 1.20, 1.14, 1.19 | 3.9, 3.3, 4.1 |
| 400 µs | 700; 850 | 6.0, 6.7, 6.7 | 1.18, 1.23, 1.21 | 6.1, 8.4, 4.2 |
| Always 700 µs | 700; 850 | 5.5, 5.5, 5.7 | 1.45, 1.42, 1.47 | 16, 9.8, 9.5 |

The last three rows are from another VM than the first four.

I expected the end of polling to save most of the CPU time. By itself it saved none: on this VM a wake-up costs about
as much as the polling that it replaces. `finish_task_switch` and the unlocks in the wake-up path are 25% of the
controller's profile, and 45% of a replica's at 2,000 writes/s. Only larger batches and fuller loops save time, and
fuller loops need longer to clear a backlog.

| One run each | Five shards | One shard |
|---|---|---|
| 80,000 writes/s | 4.8 cores | 4.1 |
| 20,000 | 3.8 | 2.3 |
| 2,000 | 1.9 | 1.4 |

So one link for all shards of a volume could save another 15 to 40%. It is not built.

## The limit of 30,000 requests/s

Commit 695bc40 batched at every rate, with the limits 500 and 650. Three runs each, alternately with release 0.1.0:

| Load | p99 before, ms | After | Cores before | After |
|---|---|---|---|---|
| 2,000 writes/s | 0.8 to 1.0 | 1.1 | 3.9 | 1.3 |
| 20,000 writes/s | 1.1 to 1.3 | 1.7 to 2.0 | 7.3 | 4.0 |
| 80,000 writes/s on tmpfs | 2.8, 0.8, 0.8 | 1.5, 1.6, 2.2 | 11 to 13 | 5.8 |
| 40,000 reads/s beside a stalling disk | 0.5 to 0.6 | 0.6 to 1.3 | 3.1 to 4.3 | 5.6 to 7.4 |

The main job misses its p99 on a disk, and that matters more than its CPU time. So a connection above 30,000 requests/s
gets polling and no batching, and the limits are 700 and 850 again.

With 15 volumes at 2,000 writes/s, shared loops that shed at 300, 600 and 850 took 18 to 19, 14 to 16 and 10 to 11 cores, at
a p99 of 3.2 to 3.6, 2.1 to 3.1 and 2.5 to 2.6 ms (two runs; the host stalled the third). I kept 300, because the higher limits
let a busy volume's tasks join the light ones, and I have not measured that.

## One rule at every rate

The limit of 30,000 requests/s excluded the one load that matters, and it blamed batching for a tail that came from waiting for the
device. Temporary switches in commit 962f96b imitated an acknowledgement from memory, twice the space and one round of syncs. The main
job on 2 GiB, five trials of 6 s:

| Shards | Batching | Write p99, ms | Flush p50, ms | Cores |
|---|---|---|---|---|
| 5 | No | 2.3, 1.8, 3.4, 16, 3.0 | 1.9–12 | 9.3–11.4 |
| 5 | Yes | 1.7, 2.3, 2.5, 3.2, 14 | 1.7–3.6 | 4.8–5.6 |
| 2 | No | 0.9, 1.2, 176, 4.7, 26 | 1.2–3.3 | 6.5–7.0 |
| 2 | Yes | 1.4, 1.8, 1.96, 1.7, 16 | 1.3–2.6 | 3.5–4.0 |
| 1 | No | 0.5, 24, 8.9, 13, 1.8 | 0.8–2.3 | 4.3–5.7 |
| 1 | Yes | 1.5, 3.6, 134, 49, 27 | 1.1–2.2 | 2.6–3.1 |

So the limit is deleted, and the default is two shards. One has too little headroom to clear a backlog.

The limit had also hidden a weakness of the test for a full queue, which needed the peak depth in five of eight windows. A fast
closed loop keeps part of its queue in the socket or the client, so it can miss the peak, and would alternate between the two modes.
The connection now infers the queue's size once, from four equal peaks in a row, and keeps it until the depth exceeds it. After that
the mean depth of one window decides. A client that falls behind again gets polling after 20 ms instead of 100, and one that has
caught up is batched after 20 ms instead of 80. The tests beside `write_batcher.rs` run these clients on virtual time.

Rules without a test for a full queue, which I rejected by argument and did not measure:

| Rule | Objection |
|---|---|
| Always wait for the previous batch | A closed loop at depth 2 to 128 has one batch in flight, so the client, controller and replicas never overlap. |
| Send when the waiting writes outnumber those in flight | An open loop then sends at least two batches in each round trip. |
| Either of them | Neither says when to poll, which depth 1 needs. |

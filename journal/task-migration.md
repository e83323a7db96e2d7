# Which event loop runs a task

> **Superseded.** [A later entry](wake-ups.md) has the present limits for packing and shedding tasks.

[A later entry](wake-ups.md) raises the limits.

## Problem

Each shard and each client had a fixed event loop. On a 32-core VM, a write at depth 1 then took 0.3 to
0.5 ms, three times as long as on two cores. It crossed five threads, and each of them saw a request too
seldom to stay awake. Waking an idle virtual CPU costs about 50 µs. Fixed loops also put light volumes
behind a saturating one, where their p99 was 4.5 to 7 ms.

## Options

- **Poll for milliseconds.** Seventeen threads would spin for 10,000 writes/s. Not built.
- **One run queue for all threads.** It would put a shared lock and cold caches in the saturated case,
  which worked. Not built.
- **Move tasks by measured load.** Each loop times its turns. Tasks collect on the first loop with
  capacity, and a busy loop sheds all but its heaviest task. Chosen.

A task moves between two turns, with its sockets: a new epoll registration reports the current readiness,
so no edge is lost. Its first turn on arrival replaces any wake-up that went to the old loop. A store
switches to the io_uring of its new loop, and its earlier requests complete on the old one.

## Results

Commit aed0bec has fixed loops, and the limits are constants in `event_loop/balancer.rs`.
Each variant had a cluster with a full 512 MiB volume on one 32-core VM (Zen 5). They were loaded
in turn, three times for 0.75 s. Cells are ranges. The limits are the loads at which a loop packs and sheds.

| Variant | Depth 1, mean | CPU per write at depth 1 | At depth 8 | Depth 64 | Depth 256 | Depth 2,048 |
|---|---|---|---|---|---|---|
| Fixed loops, 4 shards | 362–478 µs | 846–964 µs | 263–294 µs | 156–228k | 583–766k | 809–879k |
| Limits 35% and 45%, 4 shards | 165–191 µs | 624–643 µs | 195–217 µs | 189–203k | 629–764k | 683–752k |
| Limits 50% and 65%, 4 shards | 91–136 µs | 377–499 µs | 133–162 µs | 201–227k | 611–722k | 702–851k |
| The same, 6 shards | 92–116 µs | 368–449 µs | 159–176 µs | 227–254k | 713–919k | 713–793k |
| **Limits 70% and 85%**, 6 shards | 106–149 µs | 418–533 µs | 109–140 µs | 249–275k | 844–918k | 880–934k |

Depth 1 is about four times as fast, for half the CPU time, and no longer depends on the shard count. What
remains is eight socket messages (57 µs) and the client's own wake-up. Saturated rates did not change.

## Tenants

The first version packed by load alone. That was a mistake: it filled every loop to 70% with a mixture of
light and heavy tasks. A loop that serves several volumes then packed to 25% and shed above 40%.

Fourteen volumes at 1,000 writes/s ran beside one at depth 1,024, once for each row, on a quiet host:

| Variant | Worst light p50 | Light p99 | Busy volume |
|---|---|---|---|
| No busy volume | 0.27 ms | 0.50–0.80 ms | |
| Shared limits 55% and 70% | 1.84 ms | 9.2–10.7 ms | 642k |
| Shared limits 25% and 40% | 0.56 ms | 3.4–5.5 ms | 518k |
| **The same, with a budget for long yields** | 0.42 ms | 1.9–3.2 ms | 532k |

The median shows that light volumes no longer wait for the busy one's turns. The tail remains, because
this test puts four servers and 15 clients on 32 hardware threads: the event loops waited for a core for
5% to 30% of their time, and a time slice is 3 ms. Turning polling off entirely gave 3.8 to 5.1 ms, so
polling is not the cause. Four other runs decided nothing, because the host withheld 2 to 7 cores;
in two of them, light volumes had a p99 of 6 ms with no neighbour at all.

## Tenants, second attempt

"Polling is not the cause" was wrong: it is one of three causes, and removing any one alone does not reach
2 ms. In `tenant-isolation`, 40 event loops used 27 cores, and the threads waited in run queues for another 7.
In turns above 1 ms, `perf` took only a third of the expected samples, so those turns were preempted, not slow.
The benchmark was not changed.

`experiments/scheduling-switches.patch` applies to commit 01d31d2. Its switches are in the file `$PV_SWITCHES`,
and change while a cluster runs; run `scripts/benchmark tenant-isolation`. Cells are ranges of two or three
alternating trials on a quiet host. The rows come from four runs on one VM.

| Variant | Highest light p99, ms | Busy volume | `busy-volumes`: total | Its p99, ms |
|---|---|---|---|---|
| Unchanged, seven trials | 4.1–6.3 | 655–1,107k | 750–808k | 6.0–8.3 |
| A time slice of 100 µs instead of about 3 ms | 4.5–5.3 | 730–752k | 845–950k | 4.0–7.6 |
| A yield between turns, every 100 or 200 µs | 7.4–7.8 | 744–853k | 711–739k | 14–26 |
| No polling | 2.6–3.4 | 633–634k | 698–790k | 4.5–6.2 |
| No polling, and the yield | 3.1–5.0 | 578k | | |
| No polling, and short slices (400 µs for the busy tenant) | 2.2–2.6 | 606–672k | 767–812k | 5.0–6.0 |
| The slice and the yield, with polling | 3.1–8.3 | 1,041–1,078k | | |
| All three | 1.4–1.9 | 643–677k | 523–572k | 11–13 |
| **All three, and shared limits of 20% and 30%** | 1.4–1.5 | 632–657k | 533–549k | 11–15 |
| Shared limits of 40% and 60%, and 500 µs for the busy tenant | 3.5–5.3 | 618–654k | | |
| All three, and socket batches of 70 KB | 1.4–2.2 | 557–569k | | |
| Polling that ends when a yield runs another thread | 2.8–5.2 | 759–956k | | |

The slice is always short. Alone, it changed neither the peak rate (974–1,128k against 1,028–1,201k, six
trials) nor depth 256. Beside 16 computing processes, the main job's p99 at 80k was 0.8–1.5 ms against 1.1–3.6.

The other two cost throughput, so they need a condition. One half of it is a run-queue delay above 5% of a
thread's CPU time. The other half took three versions:

1. **Any second active volume** (e31609d). `busy-volumes` fell by a third, because of the yield.
2. **The same, but shared loops do not yield.** Two or three saturating volumes still fell from about 1,300k to
   930k in total, with the same p99. Only light volumes gain from idle cores.
3. **Light volumes are present** (0955ea0). `busy-volumes` took 694–723k against 645–747k, and three saturating
   volumes 877–981k against 749–979k. The light p99 was 1.5–1.6 ms against 3.7–6.4. Those ranges omit one pair
   of trials in each of the two 15-volume cases: the host withheld 4 to 7 cores, and both builds had a p99 of
   10 to 12 ms. The suite then gave 1.7–2.1 ms against 4.9–5.6, so the margin is small.

The price is 30% of the busy volume's rate, and 45% against the old build's best trials. Its shard loops
must now wake the replicas: 20% of the controller's samples were where the kernel enables interrupts again,
against 9% with polling. Each CPU was about 40% idle while threads waited for four cores in total. Why the
kernel did not use the idle CPUs is not known.

## Found by review

- A loop that was blocked inside one turn published no load, and so attracted tasks.
- A ring that failed to register dropped its requests without a completion. A dropped request now fails.
- On two cores there is one loop, so no end-to-end test moved a task. They now run with two.

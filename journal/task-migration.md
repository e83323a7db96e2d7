# Which event loop runs a task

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
light and heavy tasks. Now a loop that serves several volumes packs to 25% and sheds above 40%.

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

## Found by review

- A loop that was blocked inside one turn published no load, and so attracted tasks.
- A ring that failed to register dropped its requests without a completion. A dropped request now fails.
- On two cores there is one loop, so no end-to-end test moved a task. They now run with two.

# The store's task

## Problem

One shard has one store on each replica, so that store's task is the serial limit of a volume. In the [prototypes of channels](channels.md) it took 1.9 to 2.5 µs
for each write without its link, and 3.0 when it also verified and staged. At 256,000 writes/s it was over 90% busy in 12 to 29% of all windows of 2 ms.
The aim was 1 µs and no such window.

**Result.** On a quiet Zen 3 VM the task takes 1.5 µs without its link and 1.8 to 1.9 with it, and at most 0.4% of the windows are saturated. **The aim of 1 µs is missed.**
The next limit of a replica on tmpfs is the task that writes to it.

## Method

`experiments/profile_store_task.py` samples the replicas every 50 µs, and assigns each sample of the store's task to a part by its stack. The sampling
inflates every figure somewhat, and starting `perf` pauses the daemons, so a profiled trial has no meaningful latency.

```
RUSTFLAGS="-C force-frame-pointers=yes" cargo build --release
experiments/measure_event_loops.py target/release/pipevol --size-mib 2048 --cases 256k/1 \
    --command "experiments/profile_store_task.py {pids} --rate 256000 --functions 30"
```

*Quiet* figures are from a 32-core Zen 3 VM with nothing else on it, shortly before commit 9318e9ac, to which their switches apply (`experiments/store-task-switches.patch`). *Busy* figures are
from a Zen 5 VM with a load average of 60 to 110, where only shares mean anything. The job is the main job with one shard, on an aged volume of 2 GiB.

## What each change gains

| Change | Before | After | Measured |
|---|---|---|---|
| One disk request for up to 32 runs | 0.73 µs | 0.47 | Busy, one profile each, without subtasks: the part *writeback*, less the copy |
| The same, in `store_cost` on 2 GiB; on 20 GiB | 836, 849, 1,039 ns; 1,420, 1,541, 1,600 | 734, 737, 759; 1,116, 1,382, 1,392 | Busy, side by side |
| Merges overwrite entries in place, and skip blocks with one version | 1,522 of the checkpoint's 7,450 samples | 828 of 6,881 | Busy, `store_cost` on 20 GiB, one profile each |
| The link's subtask copies to the ring: the part *stage* | 0.62, 0.82 µs | 0.11, 0.10 | Quiet |
| The same: the whole task | 2.17, 2.71 µs | 2.04, 1.81 | Quiet |
| The same: saturated windows | 0.5%, 2.0% | 0.0%, 0.0% | Quiet |
| Even pacing: the highest merge work in 4 ms, against its mean | 3.8 times | Under 2, and now 2 to 3 | Estimated work, in a test on 1 GiB |
| An index of staged blocks by batch | About 0.10 µs in the B-tree | Not timed | Quiet |

Two changes gained nothing in that last profile, and were removed again. Commit 49024cb7 has them.

| Attempt | Samples before; after | Wrong guess |
|---|---|---|
| An insertion uses the leaf that its prefetch has found, and the root searches of a batch advance together | 3,351; 3,575 | That the second search mattered. The time is in the misses on the leaves. |
| An own postcard output for log records | 615; 806 | That `postcard::to_io` calls `memcpy` for each byte. |

Slot allocation takes 0.03 µs, so it is unchanged.

### One request for a writeback group

On tmpfs a run has 1.7 blocks. Each run was a disk request, with a copy for retries, a hash table entry, a lock of the fault injector, a completion and several reference counts.
`WriteRuns` has the ranges and the few buffers that fill them. The disk's own task splits it for io_uring, and the write task loops over it on tmpfs.

The window still counts runs. A request has at most a quarter of it, because a whole group would empty the device's queue before the next one could start.

### Staging in the link's subtask

The design in [channels.md](channels.md) changed the ring's format, so that a header could list regions. That is unnecessary. The subtask reserves one block in front of its copy, and
the store ends its batches where the copies end, so an entry looks as it always did. The store checks that a batch's buffers are exactly the copy. In any other case it
stages the batch itself, so no safety rule depends on the subtask:

| Case | Result |
|---|---|
| The ring is down to its headroom | No copy. No quota covers a frame that waits in the reorder window. |
| The batch ends early, for a log switch or a long turn; its record needs two blocks; the ring's file was replaced | The store copies from the copy. |
| The frame is dropped | Its chunk is free again. Recovery never saw it, because it has no header. |

Copies from several channels reach the store out of their order in the ring. The quota counted each move between chunks, and would have taken a long backlog for a full ring. It now ignores
a return to a recent chunk. I found that by reading.

The store's crash tests pass two thirds of their requests through a copy, and the simulator half of its larger frames. A real replica with one copy was killed six times under 139,000 writes/s
with subtasks. It resumed at its position each time, and the reads that the client checked were right.

### Checkpoints

A store got a slice of 80 µs of estimated work for 128 blocks. A merge step is estimated at 69 µs, so each slice ran two, and nobody charged the excess. A store of 2 GiB therefore did
all its merging during about a quarter of its writes, at four times the mean rate. Now each block pays for an equal share, a step that exceeds its slice delays the next, and the share follows
the previous checkpoints, so that one lasts 65% of the writes until the next.

**The guess that checkpoints caused the saturated windows is only partly confirmed.** In the one quiet profile that had many, 30% of their samples were in the copy and 22% in the checkpoint, and they
disappeared when the copy left, with the old pacing. On the busy VM, before any change, the checkpoint had 59% of the few saturated windows.

I overlooked the price at first: replaced slots are free later, so runs are shorter. On 2 GiB without borrowed space they fell from 1.67 to 1.49 blocks (`store_cost`, exact counts). A checkpoint
now also ends within writes to 5% of the store's blocks, which is 40% of the period of a store below 8 GiB. Its runs have 1.61 blocks. The quiet trials ran before that correction.

**The merge did not move to a subtask.** It takes 0.32 to 0.37 µs a write. By its profile, two thirds of that are pure functions, in four steps for each window with the index cache and the page
allocator between them. The remainder, at the old pace, would have loaded the task as much as the whole does at the new one, and each step would add two wake-ups. I did not build it, so this is a calculation.
It would pay above 500,000 writes/s, or on a large store: with 20 GiB and a tenth of the index cached, the checkpoint was 45% of `store_cost`.

Steps of 5 pages instead of 12 had the lowest p99 in two of three rounds below. That is too little evidence for three times as many index reads, so the step is unchanged.

## Where the time goes

The main job at 256,000 writes/s with one shard, in trials of 3 s on the quiet VM. Each row adds to the one above.

| Variant | Write p50, ms | Write p99, ms | Cores | At depth 1,024: thousands/s |
|---|---|---|---|---|
| One request for a group, the merges above and both removed attempts | 1.20, 1.25, 1.21 | 7.19, 4.72, 12.1 | 11.5, 12.0, 11.7 | 348, 306, 294 |
| Staging in the subtask | 165, 1.14, 341 | 573, 3.48, 754 | 13.1, 10.9, 14.8 | |
| Even pacing | 1.20, 1.16, 133 | 126, 2.97, 531 | 11.4, 11.0, 12.9 | |
| Steps of 5 pages (not kept) | 176, 1.13, 1.20 | 518, 1.94, 4.44 | 13.4, 10.9, 11.0 | 407, 112, 248 |

**These trials do not meet the target, and most decide nothing.** Five began with a backlog of 0.1 to 0.7 s, which they then worked off at about 300,000 writes/s. Two saturated trials, one with the old and one with the new switches, stayed
near 120,000 on 4 cores while flushes took 1.7 ms. The replicas were prompt then, so the cause is probably in the controller. The host withheld CPU time in the third round.

| Part of the store's task | µs a write | What it is |
|---|---|---|
| Writeback | 0.44 to 0.48 | A third is the wake-up of the write task in each turn |
| Its link | 0.32 to 0.34 | Sending `Progress` in each turn |
| Checkpoint | 0.32 to 0.37 | Two passes over the memtable are a third of it |
| Turns, admission and the log record | 0.35 to 0.37 | No function above 0.03 |
| Memtable | 0.19 to 0.22 | Half is the cache misses on its leaves |
| The ring's header, slots and commits | 0.16 to 0.17 | |
| **Sum** | **1.82 to 1.89** | The task is 47% busy |
| The write task | 2.1 to 2.6 | `pwritev` |

## What stands in the way

- **Of 1 µs.** About 0.7 µs are costs of a turn, which has about 40 writes at this rate. They shrink as the load rises, so they do not limit it.
- **Of a verdict on full-size volumes.** The run of ten minutes on three aged copies of 20 GiB has not been made. It needs 85 GiB of memory on a quiet machine.
- **Of 512,000 writes/s on tmpfs.** The write task saturates near 400,000. tmpfs locks the inode for each write, and a store fills one segment at a time, so a second task would wait.
  The store would have to fill two segments in turn, which doubles a commit's syncs. A device has no such task.

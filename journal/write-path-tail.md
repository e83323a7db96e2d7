# The tail of the write path

**Problem.** With the staging ring, the main job has a p99 of 1.3 ms on a fast, quiet VM. It misses 2 ms on a slower one, and at 160,000 writes/s.

## Where the time goes

Cores at 80,000 writes/s, from `perf` on a 32-core VM:

| Process | Total | Largest parts |
|---|---|---|
| Controller | 1.11 | `sendto` 0.45, which includes the loopback receive path; `recvfrom` 0.14; encryption 0.09; copies 0.06 |
| Replica on the disk | 0.91 | io_uring and its interrupts 0.34; `sendto` 0.11; `recvfrom` 0.06; decryption and copies 0.07 |
| Replica on tmpfs | 0.53 | `pwritev` 0.11; `sendto` 0.10; `recvfrom` 0.05; decryption and copies 0.07 |

No function of the product takes more than 0.011 cores. The controller sends 1 GB/s, and that kernel time is the bottleneck.

I expected checkpoints to cause the long turns. In turns above 0.6 ms, the samples were spread like all others, and index merges had
about 2% of them. Those turns were off the guest's CPU for 3% of their time, yet had only 60% of the expected samples: the host had withheld the
core. That profile is from a busy host, so it does not explain the pauses of 3 to 10 ms on a quiet one.

The p99 follows the withheld time. It was about 1.3 ms below 0.01 cores, 2 to 5 ms at 0.1, and tens of milliseconds or more above 1.

## Designs tried

`experiments/write-path-switches.patch` applies to commit 2027d41. A copy of the binary named `k,pin=120,batch=250` has those switches;
pass it to `scripts/benchmark main load-disk-160k --baseline`. Cells are the write p99 in ms, of alternating 4 s trials on at most 1 GiB.

| Variant | Fast VM, 80,000/s | Its cores | 160,000/s | Slow VM, 80,000/s | 160,000/s |
|---|---|---|---|---|---|
| Batches of 400 µs | 1.89, 1.27, 1.41 | 3.0–3.4 | 5.0, 2.2, 2.8 | 2.66 | 7.4 |
| **Batches of 250 µs** | 1.33, 1.45, 1.24 | 3.1–3.3 | 2.2, 2.1, 3.6 | | |
| Loops shed tasks at 60% load | 1.49, 1.27, 1.37 | 3.5–3.6 | 4.7, 4.2, 2.6 | | |
| At 45% | 1.38, 1.20, 1.21 | 3.6 | 2.1, 2.3, 2.8 | | |
| At 60%, with 250 µs | 1.08, 1.31, 1.34 | 3.6–3.7 | 3.9, 2.2, 2.3 | | |
| A busy io_uring has its loop to itself | | | | 2.38 | 33 |
| The same with 250 µs | | | | 1.82 | 12 |
| And shedding at 70% | | | | 1.57 | 3.5 |
| Or batches of at most 128 KiB | | | | 1.66 | 3.4 |

The slow VM had one quiet round. In its other two the host withheld up to 2.5 cores, and every variant had 5 ms or more.
Only the shorter interval helped at no cost in cores, so only it is kept. The io_uring's own loop also lowered the commit rate from 2,030/s to 1,850.
The last two rows deserve more trials.

## A benchmark that disturbed itself

The suite deleted the PID file of the node on the disk before it stopped that node. Idle replicas of both builds accumulated, and kept
their deleted files. The first series beside release 0.2.0 ran with them.

## The first series

Commit 160b65c on a fast, quiet VM, with 2 GiB, in alternating trials of 6 s. The host became busy in the last two trials at 2,000 writes/s.

| Case | pipevol | Release 0.2.0 | Model |
|---|---|---|---|
| Main job: p99 in ms; cores | 1.27, 1.35, 1.29; 3.1–3.2 | 3.34, 3.32, 3.72; 8.6–9.7 | 1.11, 0.72, 0.75; 2.0–2.2 |
| Its flush p50, ms | 1.2 | 2.4–3.4 | 0.9–1.1 |
| 20,000 writes/s | 0.95, 0.96, 1.08; 2.4 | 3.68, 2.96, 3.07; 2.7–2.8 | 0.50, 0.51, 0.50; 1.9–2.0 |
| 2,000 writes/s | 0.50, 1.00, 2.55; 0.8–1.0 | 0.79, 5.06, 4.40; 1.1–1.4 | 0.48, 4.61, 3.92; 0.8–1.1 |
| Commits/s | 1,454, 2,144, 1,889 | 1,272, 1,285, 1,450 | 549, 824, 741 |
| Writes/s at depth 256 | 317k, 274k, 285k | 215k, 174k, 183k | 146k, 157k, 154k |

Single trials followed, without the model, while the host withheld 0.05 to 0.3 cores. The main job's p99 was 3.4 ms with five shards, 3.9 on an empty
500 GB volume, 2.6 on xfs and 6.0 through vhost-user-blk. The longest write was 20 ms with a killed replica, and 459 with a paused one.
With 1.8 cores withheld, and room for only 1.5 times the data, an 8 GiB volume fell 9 s behind. With snapshots and 0.75 cores withheld, a 6 GiB one fell 2.6 s behind.

## Blocked event loops

A sampler read the kernel stack of every event loop in uninterruptible sleep, each 2 ms, during the main job and the 15 volumes. A CPU profile cannot show these waits.

| The loop waited in | Cause | Change |
|---|---|---|
| `blk_mq_get_tag`, `ext4_map_blocks` | `io_uring_enter` waits for a request tag, or for the lock of the extent tree | Each disk's io_uring and journal have their own loop |
| `blkdev_issue_flush` | A write with `RWF_DSYNC` that completes during its submission runs its flush there | The same |
| `shmem_file_write_iter` | On tmpfs, an inline write waits for `fallocate` or a hole punch | Meanwhile, that file's writes go to a worker |
| `expand_files` | The descriptor table grows, which takes an RCU grace period | A daemon expands it before it has threads |

I had assumed that an io_uring submission never blocks. The second row could have held every write of a loop for a whole flush stall.
The earlier trial of a separate loop had cost commits and depth 256, probably because that loop never polled. It now polls with its stores, and wakes a store once for a group of data writes.

## Headroom on a slow VM

Three quiet Zen 3 VMs, with alternating trials of 3 or 4 s on 1 GiB. The switches are those of [the shared server](shared-server.md).

| VM | Variant | Main job's p99, ms | Cores | p99 at 160,000/s | Writes/s at depth 256 |
|---|---|---|---|---|---|
| 1 | Loops pack to 70% and shed above 85%, with 250 µs batches | 2.08, 1.80, 1.87 | 4.6–5.0 | 914, 6.2, 113 | 197k, 200k |
| | 55% and 70%, and a busy io_uring has its loop | 1.78, 1.57, 1.70 | 4.8–5.1 | 18, 1,469, 7.9 | |
| | Batches of at most 128 KiB | 1.76, 1.79, 1.99 | 4.6–4.8 | 19, 78, 57 | |
| | Every loop runs at most once in 150 µs | 2.38, 2.19, 2.28 | 3.4–3.8 | 1,443, 4.8, 1,445 | |
| | mimalloc with huge pages | 1.80, 2.00, 1.70 | 4.5 | 1,609, 8.0, 1,489 | 194k, 208k |
| | Three shards | 1.53, 1.66, 1.61 | 5.6–5.7 | 2.8, 1,558, 2.2 | 230k, 233k |
| | The model | 1.53, 35, 1.67 | 2.0–2.2 | 2,410, 2,605, 1,290 | |
| 2 | Release 0.3.0 | 1.98, 2.03 | 4.8–4.9 | | 197k, 195k |
| | The disk's own loop | 1.82, 1.92 | 4.9–5.0 | | 220k, 202k |
| | And writeback in groups of 48 blocks | 2.07, 1.85 | 4.7–4.8 | | |
| 3 | The disk's own loop, 55% and 70%, and 128 KiB | 1.53, 2.05, 1.85 | 5.0–5.2 | | |
| | With 40% and 55% | 1.75, 1.70, 1.57 | 4.9–5.0 | | |
| | **With 150 µs batches** | 1.50, 1.54, 1.33 | 5.4–5.7 | | |

pipevol's trials above 1,400 ms had a flush p50 of 44 ms or more, so the disk had probably throttled them.
The p99 matters more than the cores, so batches now leave after 150 µs, which also makes the 128 KiB limit unnecessary. Three shards cost more cores for the same p99, and half again as many messages for each flush of a light volume.

A new 500 GB volume has a p99 of 9 to 14 ms, with a longest write of 21 to 27 ms, although no round trip to a replica took over 7 ms. Only its first second has unstaged writes.
I blamed the slow growth of the space reserve, but making it 16 times as fast changed nothing. The cause of that backlog is not known.

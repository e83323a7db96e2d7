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

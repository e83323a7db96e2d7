# Fifteen light volumes on one server

**Problem.** Fifteen volumes at 500 writes/s and 100 flushes/s took 5 cores, and at 2,000 writes/s 15. On a quiet host their p99 was 13 to 57 ms.

All figures are from 32-core Zen 3 VMs, in alternating trials of 4 s of `scripts/benchmark server-500 server`. A cell lists each trial.
`experiments/shared-loop-switches.patch` applies to commit e0d21f1, and a copy of the binary named `k,tick=200,group=0` has those switches.

## The tail was the scrub

No change to the scheduler moved the p99, which was worse after a restart of the nodes. I suspected, in this order:

1. **Blocked event loops.** That was [real](write-path-tail.md#blocked-event-loops), but after its fix the p99 was still 24 ms.
2. **Writes that are not staged when the allocator opens a segment.** A log showed about 20 such batches every 1.3 s. I let the allocator append until the new
   segment had host space, and the count did not change: they were the first writes to each volume during the benchmark's preparation. Reverted.
3. **The scrub.** Each shard scanned 256 blocks 4 s after its takeover, and every 4 s from then on. Volumes that started together therefore sent
   7,680 random reads to each disk at the same instant.

A shard's first scan now has an offset from its volume id. Beside a client, a scan has 32 blocks and comes eight times as often. In the same change, a disk's stores
got one budget for their checkpoints, which had run unpaced between a light volume's requests. Together they took the p99 at 500 writes/s to 2.13 and 1.94 ms.
I did not measure the two separately.

## Cores

A write needs 14 socket calls: two for NBD, and four for each replica. A flush needs up to 26, because it goes to both shards. At 500 writes/s, `perf` on a Zen 5 VM with a busy host gave the
controller 0.75 cores in `sendto`, 0.24 in `recvfrom` and 0.49 in its own code. Each replica had 0.17 in `sendto` and about 0.4 in its own code. No function of the product had more than 0.03.
So the socket calls alone took about 1.6 cores at this rate, and 3.5 at 2,000 writes/s. That is the roofline of one link for each shard.

| Variant, before the scrub's fix | Cores at 500 writes/s | At 2,000 |
|---|---|---|
| Loops with several volumes pack to 20% and shed above 30%, as in release 0.3.0 | 5.0, 5.3 | 15.1, 16.2 |
| **Light volumes pack to 45% and shed above 70%, and a volume's tasks move together** | 3.7, 3.8 | 13.0, 13.3 |
| And a shared loop runs at most once in 200 µs, with a timed sleep that no sender must interrupt | 3.0, 3.0 | 12.0, 11.4 |
| The same with 350 µs | 2.8, 2.7 | 11.2, 10.7 |
| 200 µs, but tasks move singly | 3.3, 3.2 | 12.1, 11.6 |
| 200 µs, and mimalloc with huge pages | 3.2, 3.0 | 11.3, 11.4 |

| Variant, after it, with a loop for the disk | p99 at 500, ms | Cores | p99 at 2,000, ms | Cores |
|---|---|---|---|---|
| **No tick** | 1.61, 1.70 | 4.0, 3.7 | 4.6, 3.4 | 13.7, 13.5 |
| A tick of 200 µs | 2.13, 1.94 | 3.5, 3.2 | 2.8, 2.5 | 11.8, 12.5 |
| A tick of 100 µs, and limits of 35% and 60% | 1.46, 1.64 | 3.9, 3.9 | 4.6, 5.5 | 14.8, 16.0 |

The host withheld 0.2 to 5 cores at 2,000 writes/s, so that p99 decides nothing. Limits of 70% and 90% with the tick took 9.3 cores there, at 3.6 ms, in one trial.

The tick saves an eighth of the cores, and adds up to one tick at each of a write's three hops. That costs the p99 target, so it is only in the patch.

**Not tried:** one link for all shards of a volume, which would halve a flush's messages, and one task for a volume's connection and shards.

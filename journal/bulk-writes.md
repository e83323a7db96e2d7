# Small requests beside large ones

## Problem

Beside 1 MiB writes at depth 8, a 4 KiB read of other blocks took 5 to 7 ms, and its p99 was 21 to 28 ms. A log writer's commit took 6 to 12 ms.
Another volume on the same nodes answered in under 1 ms, so the cause was in the volume.

The shard sequenced every write at once, and sent it on each link. A link is ordered, and a read needs a ping's answer from every member. So each small
request waited for up to 8 MiB on the slowest link. At the 1,100 MiB/s that these links carried, that is 7 ms.

## Options

| Option | Judgement |
|---|---|
| Let pings and reads pass sequenced writes on the link | Every frame of a link has a number and executes in order, which the safety rules rely on. It would not help a small write, whose sequence is later. |
| **Keep large writes unsequenced** | A write without a sequence is ordered with nothing, so no rule and no message changes. |
| A fixed window for them | 512 KiB would limit a link with a round trip of 3 ms to 170 MiB/s. |
| Size the window by the pings, as the copy budget does | A volume with only writes has no pings. |

`shard/bulk_window.rs` limits the large writes in flight, but only for 500 ms after a small request, so a pure stream is not limited. The window grows while a
write's latency is under 1.5 times the lowest one plus 0.3 ms, and shrinks otherwise. It starts from its minimum each second, because a standing queue would pass for the
lowest latency. A change passes the waiting ones only if it overlaps none, so overlapping writes keep their order. The router cuts writes into parts of at most 128 KiB,
because one part of 1 MiB would itself hold a link for 1 ms.

## Measurements

An idle 32-core VM, three copies on tmpfs with 100 µs of latency, TLS and two shards. The variants ran alternately for 1.2 s each, and a cell lists all three runs.

```sh
experiments/measure_database_traffic.py target/release/pipevol --size-mib 384 --duration 1.2 --cases "rbulk logbulk"
```

| Part, least window, added delay | Read p50, ms | Read p99, ms | Large writes beside the reads, MiB/s | Commit p50, ms |
|---|---|---|---|---|
| 1 MiB, no window (before) | 7.0, 5.3, 2.7 | 21, 28, 8.4 | 1,147, 798, 1,207 | 12.2, 6.2, 8.0 |
| 128 KiB, no window | 6.4, 5.8, 5.7 | 26, 27, 24 | 1,002, 837, 962 | 3.9, 13.2, 3.8 |
| 128 KiB, 256 KiB, 0.3 ms | 1.5, 1.6, 1.4 | 9.7, 4.8, 4.1 | 581, 729, 768 | 2.6, 3.5, 2.7 |
| **128 KiB, 512 KiB, 0.3 ms** | 1.3, 1.2, 1.4 | 7.1, 4.4, 4.6 | 1,119, 978, 1,029 | 2.9, 4.6, 3.3 |
| 128 KiB, 512 KiB, 0.7 ms | 2.1, 2.6, 2.0 | 5.7, 6.5, 5.6 | 1,233, 791, 1,029 | 4.0, 4.4, 4.0 |
| 256 KiB, 512 KiB, 0.3 ms | 1.6, 2.2, 1.7 | 7.2, 6.3, 4.5 | 1,034, 780, 1,101 | 3.8, 4.4, 3.9 |

A wrong guess: the smallest window would give the fastest reads. It cost 30% of the writes' rate and gained nothing. A commit gains less than a read, because its flush also
covers the acknowledged large writes.

The parts have one visible cost: where lost writes are counted, a write of 1 MiB counts as eight.

## Scans

A small read also waited behind up to 4 MiB of large reads. The router now cuts reads into parts of 256 KiB, and those of the head get a window of the same kind, of
at least 1 MiB. Backups keep their own budget. The parts of one read also go to different members. The two changes were timed only together, as above, with trials of 0.8 s on 256 MiB.

| Case | Before | After |
|---|---|---|
| 4 KiB reads beside a scan: p50, ms | 1.72, 1.98, 2.04 | 1.05, 1.07, 1.14 |
| Their p99, ms | 3.9, 4.5, 4.9 | 2.3, 2.1, 2.4 |
| That scan, MiB/s | 2,888, 2,414, 2,294 | 2,806, 2,842, 2,832 |
| A scan alone at depth 8, MiB/s; cores | 2,220, 2,115, 2,065; 6.1–8.6 | 2,795, 2,459, 2,149; 7.2–12.4 |
| A scan alone at depth 1, MiB/s | 576, 579, 528 | 922, 890, 722 |

## What stands in the way

The aim was a median within twice that of another volume on the same nodes. **That is not met.** On a busy 32-core VM the reads took 2.5 to 3.4 ms, and the other volume's 0.5 to 0.6.
An idle VM gives 1.1 to 1.2 ms, with no such control measured. With the window fixed at 512, 256 and 128 KiB, the busy VM's reads took about 3.7, 2.2 and 1.5 ms, and the writes ran at
554, 491 and 409 MiB/s.

A ping's median round trip was only 1.0 ms there. A read needs the slowest of three, and a round starts only when the previous one has ended, so it waits for up to two rounds.
A member's acknowledgement of a write that was sequenced after the read arrived could confirm that read too, and would save the wait for the earlier round. That changes a safety rule, and is not built.

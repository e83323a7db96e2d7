# Scans and large writes on an aged volume

## Problem

A store's slots follow the order of the writes. After random overwrites, a read of 1 MiB took 257 device requests instead of 2, and a scan was 4 to 9 times slower.
A large write went to the same scattered gaps, and stayed scattered.

## The limit

fio on the virtual disk of a 32-core VM, with io_uring and direct I/O, in single runs:

| Pattern | MiB/s |
|---|---|
| Sequential reads of 1 MiB | 2,088 |
| Random reads of 4 KiB at depth 32, 128, 240 and 512 | 270, 461, 451, 201 |
| Random reads of 16 KiB, and of 64 KiB | 1,093 and 1,860 |
| Sequential writes of 1 MiB, and random ones of 24 KiB | 1,496 and 1,007 |

The aged scan ran at 450 MiB/s there. **It was already at the disk's rate for its pattern,** so only another layout can make it faster. Runs of 64 KiB are enough.

## Options for the scan

| Option | Judgement |
|---|---|
| Bound the reads in flight | The device's queue has 256 requests, and fio's rate halves beyond it. The store's did not: see below. |
| Read through the gaps between a range's slots | By the table, a request costs as much as 3.5 blocks. With 37% of the blocks in their first slots, reading all of that extent costs what it saves. Not built. |
| Allocate slots by address | Random writes would no longer merge, which the main job depends on. Not built. |
| Rewrite every fragmented range of an idle store | It wears the device for data that nobody scans, and a database is never idle. |
| Rewrite the blocks that a scan has just read | It saves one read, but needs a new log record that must not revive a collected version, and slows that scan. Not built. |
| **Rewrite scanned regions in a checkpoint, while the load is low** | The copy commits with the index, as an evacuation's does, so it needs no format change and no new rule. |

A rewrite right after a nightly scan is of no use if the day's writes scatter the data again. So a region also counts its small writes, and a scan permits
two rewrites. A block that fails its checksum stays where it is, so a misread never becomes permanent.

## Space

Rewriting in the order of addresses frees slots in every segment, and empties none until the end. The same holds for a sequential overwrite. A store under
random writes is already at twice its data, so within that limit neither could ever get an empty extent. Punching the freed slots would take a call for every few blocks, and emptying
segments first would move most blocks twice. Both therefore borrow up to the data's size more, on the terms of the existing loan. A complete rewrite then removes
whole files: the test's store ends at 1.03 times its data, instead of 1.25 after its holes are punched.

Large writes use no allocator of their own, which would need a second reserve of host space. While most blocks come in large writes, the one allocator skips
a segment whose free slots are mostly in gaps under 64 KiB. After a sequential overwrite of 128 MiB in the test, a scan takes under 1,000 requests instead of over 10,000.

### Within twice the data

That loan took a store to three times its data, where the design allows twice. One limit now covers both loans. A defragmentation that lacks the space for its next
region first punches the emptiest segment, whose gaps are long by then. These are exact counts from `tests/bounds.rs`, for 128 MiB, which is 32,768 blocks:

| Case | Up to three times | Up to twice |
|---|---|---|
| Defragmentation of a store at its full loan: data writes; holes punched and files removed | 265; 35 | 264; 6,933 |
| A sequential overwrite of that store: data writes; peak space in MiB | 635; 367 | 8,461; 263 |
| The same after its loan has ended, which takes ten minutes without small writes: data writes | Not counted | 3,671 |
| The same on a disk that lends nothing: data writes | 26,190 | 26,190 |

So a defragmentation pays one punch for five blocks, and has the same result. **A sequential overwrite within ten minutes of heavy random writes loses its empty extents,** and gets runs of 16 KiB.

On the ext4 of an idle 32-core VM, with 1 GiB and one shard, the overwrite itself lost little. It ran at 1,599 and 1,853 MiB/s, against 1,619 and 2,044 with three times the data. The scan after it ran at 1,039 and 1,183 MiB/s, against
1,714 and 1,499. Those are two trials of 0.7 s on one cluster for each limit (`tx=1` of `experiments/large-volume-switches.patch` is the higher one). A third of one scan's rate does not justify a third copy of the data.

| Option for that overwrite | Judgement |
|---|---|
| Skip the gaps under 16, 8 or 4 slots, as a backlog does | 7,727 writes instead of 8,461. Not kept. |
| Punch the emptiest segments meanwhile, and append | By the first row, 60,000 punches/s at the disk's rate. Not built. |
| Keep a quarter of the loan for large writes | It shortens the main job's runs at all times, and serves only a quarter of an overwrite. Not built. |

## Measurements

An idle 32-core VM, one copy of 1 GiB on ext4 with two shards, overwritten twice at random. Trials of 1 s ran alternately, and a cell lists all three runs.

```sh
experiments/measure_database_traffic.py target/release/pipevol --disk-directory /var/tmp --duration 1 --cases "fresh seqw scan rscan r64 rescan"
```

| Case | Before | After | The change that applies |
|---|---|---|---|
| Scan of the fresh volume, MiB/s | 2,003, 1,311, 1,721 | 1,736, 1,500, 1,543 | |
| Sequential writes to the aged volume, MiB/s | 1,045, 786, 954 | 1,555, 1,336, 989 | Empty extents |
| First scan of the aged volume, MiB/s | 739, 533, 681 | 554, 477, 614 | At most 160 reads in flight |
| Random reads in the same minute, thousands/s | 91, 68, 87 | 64, 59, 87 | None |
| A scan after 12 s of rest, MiB/s | 623, 612, 602 | 1,332, 1,537, 2,015 | Defragmentation |
| 4 KiB reads beside the first scan: p50, ms | 8.8, 12.8, 9.3 | 3.4, 4.0, 3.1 | A queue of their own, and the bound |

**The guess that the bound would raise the scan's rate was wrong.** Relative to the random reads of the same minute it changed nothing, and the CPU time
stayed the same. It remains because a small read waits for the requests in flight.

Rebuilds and backups read each block once, so they gain nothing from a rewrite that follows them. They run at the device's random rate, unless a tenant's scans have had the data rewritten.

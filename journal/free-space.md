# Finding free space

> **Superseded.** Only hole filling is left in the product, and `free_space_strategy` is gone.

## Problem

Redirect-on-write frees single slots all over a full volume. Within 1.25 times the data plus a fixed
reserve, a store can fill those holes, with short writes, or empty whole segments, with copying.

## Options

All three are in the product, as `free_space_strategy` in a replica's config.

- **Fill holes:** grow to the limit, then refill the segment with the highest share of free slots.
- **Compact:** evacuate the sparsest segments under load. A merge copies their blocks as it passes their
  entries, so there is no reverse map. Holes are filled only beyond a second reserve.
- **Adaptive:** fill holes under load, and compact up to one reserve of blocks when idle.

## Counts

A full 1 GiB store, after 800,000 writes of warm-up, in batches of 64:
`cargo run --release -p pipevol-store --example store_cost -- 1024 256 RESERVE_MIB STRATEGY DISTRIBUTION 800000`.
"Zipf" draws log-uniform ranks. These are counted requests.

| Strategy, reserve | Addresses | Blocks per data write | Blocks written per write | Blocks read per write | Peak space |
|---|---|---|---|---|---|
| Fill holes, 0 | uniform | 1.42 | 1 | 0 | 1.28 |
| Fill holes, 0 | zipf | 1.26 | 1 | 0 | 1.28 |
| **Fill holes, 256 MiB** | uniform | 2.03 | 1 | 0 | 1.50 |
| **Fill holes, 256 MiB** | zipf | 1.56 | 1 | 0 | 1.50 |
| Fill holes, 1 GiB | uniform | 5.52 | 1 | 0 | 2.25 |
| Fill holes, 1 GiB | zipf | 2.69 | 1 | 0 | 2.25 |
| Compact, 256 MiB | uniform | 88 | 2.64 | 1.64 | 1.65 |
| Compact, 256 MiB | zipf | 84 | 2.33 | 1.33 | 1.66 |

Adaptive equals fill holes under load. Metadata adds 0.02 to 0.04 blocks per write to every row. The rows
without a reserve approximate a large volume, where 256 MiB is nothing.

## Timings

`scripts/benchmark strategies --duration 2s` on a 32-core VM, at commit a99143a (0cb22d7 for zipf on the
disk): three copies of a full 1 GiB volume with four shards, at depth 256. The strategies ran alternately.
Each cell lists every trial, in thousands of writes/s.

| Storage, addresses | Fill holes | Compact | Adaptive |
|---|---|---|---|
| tmpfs, uniform | 470, 471, 461 | 402, 352, 411 | 479, 430, 463 |
| tmpfs, zipf | 440, 509, 521 | 334, 354, 350 | 502, 489, 481 |
| ext4, uniform | 86, 62, 30 | 60, 73 | 35, 36 |
| ext4, zipf | 75, 14 | 41, 23 | 28 |

| On tmpfs | Fill holes | Compact | Adaptive |
|---|---|---|---|
| p99 | 1.1–1.5 ms | 2.1–3.2 ms | 1.3–2.0 ms |
| Write amplification: uniform, zipf | 1.04, 1.02 | 1.15, 1.58 | 1.04, 1.02 |
| Space per byte of data | 2.26 | 2.24–2.42 | 2.26–2.28 |

- **On tmpfs compaction loses** 14% with uniform addresses and 31% with zipf, and exceeds a p99 of 2 ms.
  Four reserves give this small volume 1 GiB of spare slots, and the trials are short, so it copies much
  less than in the counts above.
- **The disk runs decide nothing.** Fill holes and adaptive do the same work under load, yet range from
  14,000 to 86,000. All nine replicas shared one virtual disk, where an idle cluster's release of space may
  have slowed the measured one. Both runs reached their time limit before the last trials, and in the zipf
  run the virtual CPUs waited 240 s for the host in 140 s.
- On the disk, fill holes reached 2.85 and 3.10 times the data in one trial each, presumably because slots
  are reused only after a sync.

## Choice

Fill holes is the default. Compaction moves about four blocks for each write. It reads only the live slots,
so its reads are about as short as the writes that it avoids; reading whole segments would need a reverse map.

## Wrong guesses

- Skew would lengthen the runs, because hot blocks die young. It shortens them, presumably because the cold
  blocks written between the hot ones stay for good.
- Idle compaction would give the next burst longer runs. After an idle period, 50,000 uniform writes got 19
  blocks per request with it and 64 without: an idle store releases its reserve anyway, and then appends.
- The first idle compaction took every segment that was a quarter free. It peaked at 2.0 to 2.1 times the
  data, because nothing is freed before the commit.

## Returning space

Punching every hole of an idle 500 GB volume would take millions of calls and fragment its files. An idle store
releases only what exceeds 1.24 times its data, or as many slots as trims and snapshot deletions freed if that
is more, starting with the emptiest segments.

## Skipping single free slots

A single free slot costs a whole disk request. The allocator now leaves such slots until a neighbor is freed,
unless they are more than half of the segment's free slots. The table above predates this. With 300,000 writes,
and the same peak space before and after:

| Reserve, addresses | Blocks per data write, before | After |
|---|---|---|
| 256 MiB, uniform | 2.01 | 2.55 |
| 256 MiB, zipf | 1.62 | 1.75 |
| 0, uniform | 1.36 | 1.39 |

A large volume therefore gains almost nothing. In a throwaway model of the allocator, also skipping gaps of up to
7 slots changed nothing, and skipping up to seven eighths of the free slots took the three rows only from 2.74,
1.74 and 1.53 to 2.86, 2.09 and 1.61, for up to four times as many segments opened.

## Three complete trials on a disk

`scripts/benchmark free-space --storage disk --size 256M --duration 2s` on a 2-core VM, with all copies on
one ext4 virtual disk. The strategies ran alternately. A cell is the median (range).

| Strategy | Uniform, 1,000 writes/s | Write amplification | Zipf, 1,000 writes/s | Write amplification |
|---|---|---|---|---|
| Fill holes | 69 (46–83) | 1.04 | 50 (24–65) | 1.03 |
| Compact | 66 (51–66) | 1.12 | 44 (32–49) | 1.53 |
| Adaptive | 54 (35–54) | 1.04 | 32 (16–56) | 1.03 |

Adaptive fills holes under load too, so its distance from the first row shows the noise. Compaction gained
nothing here, and filling holes stays the default. The reserve is as large as this volume, which hides the
short runs of a large one. With zipf the store reached up to 2.92 times its data, 140 MiB above 1.25 times
plus the reserve. The likely cause is slow syncs, during which no slot is freed.

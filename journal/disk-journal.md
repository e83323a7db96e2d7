# One journal for each disk

[flush-path.md](flush-path.md) describes later changes: tmpfs uses the journal too, and a large commit puts its last blocks there.

## Problem

A flush was up to 45 `fdatasync` calls in two rounds. The main job caused 3,000 to 4,600 device flushes/s, with a
flush p50 of 3 to 6 ms. One commit took 1.5 ms and three device flushes.

## Design

| Option | Result |
|---|---|
| A physical redo journal below the stores | Not built. A replay can overwrite a slot that was reused since, so it needs revocation records, and each must be durable before the reuse. |
| Only the log records in the journal, and the data straight to its slots | Not built. A flush would still sync every dirty segment file. |
| The journal is the tail of each store's log, with the data inline | Chosen. |

Log records already name the checksum of their predecessor, so the journal needs no sequence numbers, and stale
frames in a reused segment are harmless. A slot is reused only after a checkpoint, which moves the superblock's marker
past every record that named it. The layout of a store did not change, so format 2 needs no conversion.

Every batch can also be written in place, as before. That one path serves tmpfs, large writes, a full journal and a
journal that does not exist yet. No write waits for journal space, and an idle disk needs 16 MiB instead of 512.

The design called for markers in later frames. Deleting or truncating a segment would remove them together with the
data, so they have two files of their own. That costs 0.1 device flushes for each closed-loop commit. It also called
for one lane for each event loop. One task for each disk needs no lock, and was not the bottleneck.

## What the device can do

A C program on a 32-core VM's disk, 2 s each. J is 2,500 journal writes/s of 132 KiB, W is 2,500 groups/s of 16
random 8 KiB writes, and F is 500 `fdatasync`/s. Each has one request or group in flight. Cells are p50/p99 in ms.

| Load | J | W | F |
|---|---|---|---|
| J and F, direct | 0.22/0.52 | | 0.31/1.04 |
| W alone | | 0.42/0.65 | |
| All, direct | 0.44/0.78 at 2,256/s | 0.46/0.83 at 2,067/s | 0.55/2.25 |
| All, J buffered | 0.03/0.08 | 0.39/0.92 at 2,236/s | 1.04/4.09 |

## Where a small write goes first

The reference layout, an aged 6 GiB volume, 80,000 writes/s and 500 flushes/s with no stall, three runs of 10 s. At
commit 63fc753, `K_J=0`, `1` or `2` in the daemons' environment selects the last three rows, and the replica key
`journal = false` the first. The host withheld CPU time in the first run, in which two variants fell behind.

| Variant | Write p99, ms | Flush p50, ms | Device flushes/s | Writes/s at depth 256, thousands |
|---|---|---|---|---|
| In place | 717, 6.9, 7.1 | 7.0, 3.8, 2.6 | 3,500 to 4,700 | 147, 136, 198 |
| Journal, buffered, through io_uring | 733, 26, 6.2 | 4.5, 2.3, 1.6 | 520 to 710 | 81, 124, 148 |
| Journal, direct | 19, 17, 7.5 | 1.4, 1.6, 1.3 | 700 | 101, 111, 143 |
| Journal, buffered, on the event loop | 697, 5.0, 5.6 | 4.0, 2.3, 1.7 | 710 | 109, 131, 148 |

Three more runs on a quiet host, with the final batching:

| Variant | Write p50, ms | Write p99, ms | Flush p50, ms | Journal writes above 2 ms |
|---|---|---|---|---|
| Buffered, through io_uring (chosen) | 1.18, 1.23, 1.21 | 6.1, 8.4, 4.2 | 1.6, 1.8, 1.8 | 6, 2, 13 |
| Direct | 1.39, 1.38, 1.37 | 10.5, 7.1, 5.7 | 1.3, 1.3, 1.3 | 67, 45, 55 |
| Buffered, on the event loop | 1.18, 1.04, 1.14 | 6.9, 3.4, 9.9 | 2.1, 1.6, 2.0 | Not counted |

Buffering takes the device out of the acknowledgement, and data that nobody flushes is written once. It costs a flush
0.4 ms. A write on the event loop saves a thread's wake-up, but can block in the file system, and with it every ping.

## Choosing by load

The runs above had no flush stall. With it, on 8 GiB and alternately with release 0.1.0, commit 695bc40 journaled and
batched everything:

| Case | Release 0.1.0 | 695bc40 |
|---|---|---|
| Main job: p99, ms | 2.9, 2.8, 7.5 | **86, 5.1, 28** |
| Its flush p50, ms; cores | 5.3, 3.7, 4.9; 13 to 14 | 4.3, 1.9, 3.3; 7.2 to 8.5 |
| Depth 256: thousands of writes/s; p99, ms | 141 to 145; 3.5 | **115 to 121; 10 to 12** |
| 15 volumes at 2,000 writes/s: p99, ms | 61, 61, 45 | 2.6, 3.0, 2.9 |

At 80,000 writes/s the two copies are 660 MiB/s, at which this device has almost no reserve to clear the backlog of a stall.
That is my explanation, and I did not confirm it. A store that writes more than 8,192 blocks in a second therefore bypasses the
journal, which is about 41,000 writes/s for five shards. So the main job still takes the old path, and gains nothing yet.
The next design to try is the second option above, for busy stores only: their records in the journal, and their data in place.

With the bypass, the main job's p99 was 3.1, 7.2, 7.3 and 9.0 ms, against 3.6, 2.7, 3.9 and 7.1 for the release. A build
from before the journal was also worse, in six of six pairs with uniform addresses, so the cause may be older. Without
[retained writes](retained-writes.md) that build gave 2.2, 1.8 and 1.6 ms on 3 GiB, and with them 2.4, 4.6 and 1.7.

At 20,000 writes/s, p99 rose from 1.1 ms to 2.0 to 3.0 in 3 s trials. I blamed the batching, but without it p99 was 2.8 to
4.1, with p99.9 at 13 to 18. A later trial on the same cluster, at 40,000 writes/s, had p99 0.9 to 1.7 and a flush p50 of 0.9
(the release: 1.0 to 2.5, and 2.3). So I suspect the journal's growth in the first trial, and have not confirmed that.

## Wrong guesses

- I first bypassed the journal for a second whenever the writeback fell behind. The first batch in place then waited
  for the whole backlog: p99.9 was 87 ms at depth 256. A window of unwritten blocks, which delays acknowledgements,
  gave 21 ms.
- I limited the other requests in flight to 32, to keep the device's queue short for the journal. That cost 40% of the
  rate at depth 256 (86,000 against 152,000), and gained no latency. The limit is now 64, and only while several volumes
  use the disk.
- I blamed the remaining tail on a full journal, and then on the window. Counters showed no refused append and no
  delayed acknowledgement in 15 runs. [Scheduling](pacing.md) explains a part, and the rest is unexplained. Each replica had
  15 to 65 turns of 1 to 3 ms in 8 s, probably checkpoints.

## Bugs found before the release

| Bug | Found by |
|---|---|
| A second restart on a full disk found every segment occupied, so the store could not open. | Its unit test |
| A tenant could imitate a frame for an unopened clone, whose incarnation is zero. | A reading by another model |
| A store whose own syncs hung made the journal grow without limit. | The same |
| After a failed sync, a store's later entries followed a gap. | Random seeds |

## Not built

Extents with reference counts, one reserve of spare space for each disk, one rate for background work, and the rewriting of
ranges that are scanned. On xfs, the writeback still [waits for a stalled flush](../docs/disk-faults.md) of its file.

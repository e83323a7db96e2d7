# The staging ring and the one-round commit

> **Superseded.** The ring now [grows with the load](slow-disk.md), and [a commit has two rounds](flush-path.md).

The ring now grows with its load: see [slow-disk.md](slow-disk.md).

**Problem.** Each acknowledgement waited for a device that short runs kept busy, and a flush for two rounds of syncs.

| Choice | Rejected on paper | Why |
|---|---|---|
| One ring for each disk, in reference-counted chunks | One for each store | 90 stores would need gigabytes. |
| A batch is held once it is staged or written | Waiting for ring space | One rule covers a full ring, no ring and unallocated slots. |
| A new incarnation at each open | A ring id on the disk | It also retires journal entries, in the same superblock write. |
| A frame is one `RWF_DSYNC` write | A buffered write and a shared sync | A failure belongs to one frame, so gaps need no tracking. |
| Two copies of the log | Only opening at the prefix | A bad unflushed record on each member would still lose writes. |

**First trials.** The main job on 2 GiB, for 10 s, on a 32-core VM with a busy host. The ring, borrowed space, the
commit, batching and two shards were measured only together. The model missed too, so the target is undecided.

| | Write p99, ms | Flush p50, ms | Cores | Stolen cores | Device writes/s |
|---|---|---|---|---|---|
| pipevol | 102, 4.5, 432 | 5.4, 1.6, 7.1 | 4.8, 3.6, 4.3 | 1.5, 0.2, 2.1 | 17,900, 21,100, 16,900 |
| The model | 4.2, 2.6, 2,965 | 1.6, 1.2, 7.6 | 2.2, 2.1, 1.6 | 0.3, 0.2, 1.6 | 20,500, 20,900, 13,700 |

The replica on the disk acknowledged with a p99 of 0.2 to 0.5 ms, while its device's was 1.6 to 4.6 ms.

On a second VM with a quiet host, five trials of 6 s met the p99 target. See `docs/performance.md`.

**A wasted round.** A commit with unstaged batches synced its segments, was refused by a full journal, and synced them
again. Three of 276 requests then missed 2 ms in the simulator. Such a commit no longer offers its data.

**A wrong guess.** The lending threshold was a fifth of `f_blocks`, which includes reserved blocks. A 252 GB file
system with 20 GB used and 24 GB available would have lent nothing. Capacity now excludes them.

# The store's CPU time per request

## Problem

A 4 KiB write cost each replica's store 0.8 to 1.2 µs, and a cached read 2 to 3 µs. The targets are 0.3 µs
and 1 µs. **Neither is met.** A profile put half of a write in the memtable (its trie, and two traversals per
checkpoint), and most of a read in the window merge, which is built for ranges.

## Method

`cargo run --release -p pipevol-store --example store_cost -- 1024 256 256 fill-holes uniform 300000` prints
thread CPU time inside the store, checkpoints included. It now touches 512 KiB of a 64 MiB buffer between
batches, as a replica's data copies do. The 2-core VM had a load average of 9 to 23 and no instruction counter,
and one binary varied by up to a factor of two. Rows of one table ran alternately; **do not compare across
tables.** Blocks per disk write are exact counts.

## Result

| Case | ns per write, before | After | ns per read, before | After |
|---|---|---|---|---|
| 1 GiB, uniform | 923, 912, 914, 1,092 | 532, 723, 799, 763 | 1,873, 2,272, 2,111, 2,738 | 1,309, 1,784, 2,056, 1,770 |
| 1 GiB, zipf | 678 | 559 | 3,082 | 1,016 |
| 16 GiB, uniform, 530,000 writes | 909, 844 | 804, 807 | 2,735, 3,085 | 1,882, 1,964 |

1 MiB writes are equal or slightly slower: 236 to 291 ns per block before and 236 to 308 after at 1 GiB, and
134 to 141 against 150 to 187 at 16 GiB. Ascending insertion was the trie's best case.

## Each change

These rows come from one build with temporary switches. Each adds to the row above it.

| Change | ns per write | ns per read |
|---|---|---|
| Trie | 694, 550, 957 | 2,145, 1,351, 2,351 |
| Two-level B-tree | 723, 604, 671 | 1,391, 1,545, 2,023 |
| Writes: prefetch a batch's leaves. Reads: point lookup. | 637, 542, 637 | 1,622, 873, 1,303 |
| Writes: prefetch a leaf's records. Reads: prefetch the row (rejected). | 680, 622, 609 | 1,138, 1,187, 1,305 |
| Writes: skip single free slots. Reads: no task (rejected). | 659, 624, 651 | 1,033, 884, 915 |
| Writes: lists of 3 buffers (rejected). Reads: a task again. | 549, 566, 569 | 890, 808, 1,069 |

The noise hides most single steps, so the choices rest on `perf` samples of the functions concerned, one run each:

- **The B-tree** (`index/block_map.rs`) has a sorted root and sorted leaves of 48 items. Traversal fell from 702
  samples to 48. Insertion did not change: 1,122 before, and 996 plus about 125 of `memmove` after.
- **Prefetching leaves** took insertion to 671 plus `memmove`. The trie could not do that in one pass, because
  each level's address came from the level above. A split shifts the root: by calculation 240 KB on average in
  the largest memtable of a stalled checkpoint, once in 33 writes.
- **The point lookup** (`index/lookup.rs`) searches from the newest layer, under the cache's lock, with no
  allocation or `Bytes` clone. It declines anything unusual. A new model test sends one-block reads; it fails if
  the lookup prefers an older layer, ignores an unheld write, or ignores a range change.
- **Prefetching records** gained nothing at first: a 40-byte record often spans two cache lines, and the loads
  missed its first 16 bytes. Records are now 32 bytes and aligned. That fix was timed only as part of the result.
- **Skipping single free slots** saves disk requests, not store time. See `free-space.md`.

## Rejected

`git apply experiments/store-rejected.patch` restores the first three.

| Attempt | Finding |
|---|---|
| Completing a read without a task | No gain. The wrong guess was that the task's allocation and polls mattered. |
| Loading a page's row together with its header | The samples only moved to that load. |
| Buffer lists of 3, not 8, to fit glibc's fast bins | Inconclusive: its row above is faster, but its profile has more `malloc` samples (294 against 206). |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | Within the noise of the result table: 645 to 895 ns per write, 1,441 to 1,716 per read. |

## What remains

- A read is a chain of memory misses: the memtable leaf, the cache's hash entry, the descriptor and the row.
  Only looking up a batch of reads stage by stage would overlap them.
- Below 8 GiB a checkpoint rewrites eight base entries per write, and reads each memtable record twice.
- The allocator has about a tenth of the samples. Each disk write of several buffers allocates their list.

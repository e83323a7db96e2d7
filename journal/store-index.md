# The store's index

## Problem

A full 500 GB volume has 122 million blocks, and a server has 45 of them. The index must cost under
20.5 bytes per block, work with a tenth of it in memory, never make a write wait, and give a cold read
about one page read. Uniform writes touch a different page each time.

## Options

Only the last was built. The others were rejected by arithmetic, not by measurement.

| Option | Why not |
|---|---|
| A paged B-tree or radix table | Each random write reads and rewrites a page: 2 extra blocks of I/O per write. |
| A base, and one delta for each checkpoint | About 48 deltas per partition at 500 GB, and a read must consult 48 filters. |
| A base and one delta that each checkpoint rewrites | About 34 entries merged per write at 500 GB. |
| **A base and two deltas** | About 17 entries merged per write, and two filters per read. |

The newer delta joins the older when its size squared reaches twice the product of the incoming and the
older sizes, which minimizes the sum of both costs. Up to about 8 GiB the memtable is an eighth of the
store, so uniform writes merge straight into the bases.

A write does not look up the slot that it replaces. The price is space: replaced slots stay allocated
until a base merge, at most a ninth of the data. Allocator bitmaps are index objects too, since 45 stores
would otherwise pin about 400 MB of them.

Change stamps are kept for each page, at 8 bytes per 254 entries. A stamp for each entry would have used
the last 4 bytes of the budget. One for each partition would let a snapshot deletion, which merges every
partition, turn the next rebuild into a scan of the whole index.

## Garbage collection must be unobservable

Replicas collect garbage at different times, and a rebuild trusts equal scans. Two cases, both found on
paper, let an uncollected version return:

- `Repair` adds an ancestor below a trimmed version that was not canonical. A scan then lists that
  version, and a merge that started earlier drops it: the block reads old data on one replica.
- `Reset` lowers the head or brings back a deleted snapshot.

Blocking those requests until the running checkpoint ends would stall live writes for seconds. Instead
they put a prune operation, with the catalog of that moment, in the memtable. Reads and merges apply it in
order. The test model can therefore collect eagerly after each request, and must match exactly.

## Measurements

`cargo run --release -p pipevol-store --example store_cost -- SIZE_MIB BUDGET_MIB 256 fill-holes uniform WRITES`,
in batches of 64. The counts are exact.

| Volume, budget, writes | Metadata bytes per data byte | Index reads per write | Index reads per read | Peak space |
|---|---|---|---|---|
| 1 GiB, 256 MiB, 1,000,000 | 0.036 | 0 | 0 | 1.502 |
| 64 GiB, 26 MiB (a tenth of the index), 3,000,000 | 0.073 | 0.016 | 1.002 | 1.249 |

The times are thread CPU time inside the store, on a 2-core VM with a load average of 14 to 45. Other
processes kept evicting the caches, and the same binary varied from 640 to 1,193 ns. These are three
alternating runs at 1 GiB:

| Version | ns per write | Longest call |
|---|---|---|
| First | 744, 956, 861 | 2 ms |
| Block suffixes in the trie's leaves, and a child mask | 886, 772, 767 | 2 to 3 ms |
| Merges wait for a slice before their first step | 1,188, 830, 863 | 0.7 to 0.8 ms |

The first version took 1,556 ns per write at 64 GiB, and 116 to 274 ns per block for 1 MiB writes. A read
took 1.8 to 3.4 µs with a cached index, and 12.8 µs with a cold one.

**The targets of 0.3 µs per write and 200 µs per call are not met in these runs.** About 1.5% of the timed
groups of calls took longer. The trie change is within the noise. The profile has 34% of the samples in the
memtable (insertion 15%, and two traversals per checkpoint), apparently cache misses, and is flat
otherwise. Measure on a quiet machine first. Then try descending the trie for a whole batch at once, one
traversal per merge, and a read path without a task for a cached single block.

A wrong guess: slices of 100 µs would bound a call. Eight concurrent merges each took their first step
before any of them checked the slice.

`store-cpu.md` continues these measurements, and replaces the trie.

## Known costs

- Snapshot usage reads the whole index. Deleting a snapshot merges every partition with several versions
  of a block, and a revert or a new clone merges all of them, 64 partitions in each checkpoint.
- A trim of 1 MiB or more merges its partitions' bases, at up to 1 MiB of index each.
- A read decodes all versions of its block, at 16 bytes each. It needs one more page for each 254.
- The manifest is rewritten at each checkpoint: by calculation, about 400 KB at 500 GB.

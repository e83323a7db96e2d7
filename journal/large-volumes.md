# The main job on large volumes

## Problem

Every earlier figure came from volumes of 2 to 4 GiB. The first trial on three aged RAM copies of 20 GiB could not hold the main job at all:

| Index cache | Offered writes/s | Completed | Write p99 | Cores |
|---|---|---|---|---|
| 1 GiB | 256,000 | 197,000 | The backlog grew for all 100 s | 18.2 |
| 16 MiB | 256,000 | 116,000 | The same | 14.5 |
| 2.5 MiB, a full server's ratio | 256,000 | 76,000 | The same | 9.3 |
| 1 GiB | 80,000 | 80,000 | 44 ms | 11.7 |
| 2.5 MiB | 80,000 | 76,000 | 1.7 s | 9.1 |

That was commit 7ea75450 with two shards on a 32-core VM, one trial each. On 2 GiB the same commit needs 3.8 cores at 80,000 writes/s.

## Method

`experiments/measure_large_volume.py` fills and ages a volume once, and keeps its cluster's directory. Each run restarts the nodes, so **every trial is also the first load after a restart.**

```sh
experiments/measure_large_volume.py --size 20G --rate 256000 --index-cache-mib 2.5 --warmup 30 --duration 600
experiments/measure_large_volume.py --size 50GB --replicas 2 --index-cache-mib 6 --disk-directory /var/tmp/large-volume
```

## A store released and allocated its space forever

The profile had an unexpected part: jobs for the pool of worker threads. A write on tmpfs goes there only while its file is being allocated or punched. A trace of `fallocate` on one aged
store of 8 GiB at 100,000 writes/s showed **10,000 to 30,000 punches and 1 to 1.8 GiB of allocations in every second,** for as long as the load ran. Three rules formed that cycle:

1. A store that seemed too large listed its files. That turned the space which it had [allocated ahead](slow-disk.md#design) into spare slots, so it was too large. It released them, and allocated ahead again.
2. A busy store grew up to 1.24 times its data plus 256 MiB, and released above a further 256 MiB. That is half of one segment of a large store, and a quarter of a second of the load.
3. A punched segment was refilled like any other, which allocated all its holes. Another segment then had to be punched. So a store that had once been too large never became stable, whatever the cause: a stall,
   a recalled loan or a trim.

On 2 GiB the two margins are a quarter of a shard's data each, and the trials ended after 4 s, so none of this showed.

| Change | Why |
|---|---|
| A listing does not count the space that is allocated ahead | Rule 1 |
| A busy store keeps as many further slots as it allocates ahead | A checkpoint that was late once will be late again. |
| A segment whose holes would exceed the limit is not refilled, and is the first to be punched again | It drains, and its file is removed. The work is finite. |
| The next segments open 125 ms of load ahead, not 2,048 slots | After a restart each needs one allocation, before which its writes are not staged. |
| One request allocates at most 32 MiB | An open segment waited behind 512 MiB of fresh memory. |

`busy_store_shrinks_after_a_stall_and_then_releases_nothing` overwrites a store twelve times after one stall. The punches in each pass were 4,000 to 6,400 before. They are now 5,145 in the first pass, and then 0.
The store of 8 GiB now punches nothing, and allocates nothing after its first pass.

| Rejected on paper | Why |
|---|---|
| Never release space under load | A recalled loan must return while the tenant writes. |
| Remember each hole, and allocate around it | A restart forgets them, and they shorten the runs for good. |
| Evacuate the segment instead of punching it | It ends with cleaner files, but reads and writes each live block where a punch costs one call. It would be the next step if a disk's punches prove slow. |

## The memtable was sized by memory, and not by load

A checkpoint waits for at least four syncs in a row, and writes stop when the next memtable is full. With 2.5 MiB, a memtable was full 2,300 writes after its checkpoint was due, which is 18 ms of a
shard's load. Each stall of 50 ms therefore reached the writes, and so did the checkpoint's own disk requests.

A real server has the same weakness with larger numbers. Once 90 light stores have filled their half of 1 GiB, a busy one gets 60,000 entries, which is a quarter of a second at 256,000 writes/s. The staging ring spends 4,096 bytes on each
write of the last 2.5 s, and an entry needs 46. So a memtable may now take 64 bytes for each block of the last 2 s, as far as the ring has that many blocks. With a default budget that memory comes out of the cached pages.

A falling load lowers the size at which a checkpoint starts, and not the one at which writes stop.

## Pauses at 256 GiB

`store_cost 262144 64 256 0 uniform 4000000` runs a store of a real size without its data. Samples within its calls of over 300 µs showed two causes, on a busy VM:

| Cause | Change | Before | After |
|---|---|---|---|
| The end of a checkpoint freed the old index and the memtable, and copied 700 lists of five pages to the heap | They are freed in slices, and the lists are inline | All ten longest calls, with 9 to 11 samples of 100 µs each | One of the ten, with about half the samples |
| A merge of two deltas took 12 pages of each, and inserts where a merge of a base overwrites | 4 pages of each | 1,433 calls over 200 µs, and 296 over 300 | 683 and 177 |

That store costs 1.2 to 1.8 µs for each write there, writes 0.07 to 0.10 blocks of metadata, and fills gaps of 1.3 blocks on a disk that lends nothing.

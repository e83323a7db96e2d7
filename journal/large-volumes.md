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
experiments/measure_large_volume.py --size 50GB --replicas 2 --index-cache-mib 6 --aging 0.5 --disk-directory /var/tmp/large-volume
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

## Results

Three aged RAM copies of 20 GiB with **one shard** and a cache of 2.5 MiB, on a 32-core VM, with checked reads after each trial. The code had the changes above except the last one of each table, and none of [those for the slowest writes](slow-writes.md).
`experiments/large-volume-switches.patch` has the switches, and applies after `write-tracer.patch` to the commit that adds it. A trial follows a restart and a warm-up of 8 s. **Each variant ran once, so only large differences count.**

| Variant | Offered writes/s | Seconds | Completed | Write p99 | Cores |
|---|---|---|---|---|---|
| All changes | 256,000 | 30 | All, and the warm-up's backlog | 2.2 s; in its last 7 s **2.0, 1.2, 1.4, 3.5, 1.4, 1.4 and 2.1 ms** | 15.2 |
| All changes, after 16 s of warm-up | 80,000 | 8 | All | 2.7 ms | 3.4 |
| Without the memtable's size by load (`ml=0`) | 256,000 | 4 | 142,000 | 2.1 s and rising | 8.5 |
| Without the first four changes to the space (`ob=0,hy=0,rt=0,oa=0`) | 256,000 | 12 | 74,000 | 9.5 s and rising | 6.1 |
| Only without the earlier opening (`oa=0`), with 1.51 times the data | 256,000 | 8 | All; the backlog ended after 14 s | 1.1 s | 17.2 |

In the other trials at 256,000 writes/s the backlog ended within the warm-up, or up to 4 s after it. So the store now holds the rate, but these trials do not show the target. One member was evicted before the first trial ended. It was presumably during the fill, which got fresh memory at 280 MiB/s, and no later trial added an eviction.

| Tried, and not kept | Result |
|---|---|
| Writeback groups of 96 blocks instead of 16, for fewer wake-ups (`wb=96`) | The part *writeback* took 0.43 µs against 0.44. The p99 in a trial's first 25 s was 3.7 to 8.4 ms, against 3.7 to 12. |
| That, and merge steps of 5 pages instead of 12 | 3.1 to 5.9 ms, with one second of 23 |

### The parts of the store's task

| Part of the store's task, µs for a write | 2 GiB, cached ([earlier](store-task.md#where-the-time-goes)) | 20 GiB, nothing cached |
|---|---|---|
| Checkpoint | 0.32 to 0.37 | 0.58 |
| Writeback, with the index's reads | 0.44 to 0.48 | 0.44 |
| Turns, admission and the log record | 0.35 to 0.37 | 0.42 |
| Its link | 0.32 to 0.34 | 0.38 |
| Memtable | 0.19 to 0.22 | 0.28 |
| The ring's header, slots and commits | 0.16 to 0.17 | 0.21 |
| **Sum, with the profiler's overhead** | 1.82 to 1.89 | **2.31** |

**The aim of 1 µs is missed, and size moves it further away.** No function has more than 0.1 µs. The store was over 90% busy in 0.4% of the windows of 2 ms, so it is not what limits the rate. Only a checkpoint on another thread would
remove a large part.

## What a quiet VM shows

The trials above ended within 40 s of a restart, and left open whether the checkpoints of a large store set its p99. Commit 824dbe03 therefore ran one load of 256,000 writes/s for 160 s on the same copies, on a quiet 32-core VM whose
host withheld 0.003 cores. `experiments/large-volume-marks.patch` applies to it after `write-tracer.patch`. It marks each kind of background work, and has the driver, which changes the variant every 4 s and omits each first second.

```sh
experiments/marks/trace_large_volume.py 20G 2.5 48 7 a=0 af=1 af=1,df=4 af=1,df=4,wp=4
```

| Variant, from 48 s on | Write p99, ms | In each of seven slots |
|---|---|---|
| None | **1.13** | 1.2, 1.2, 1.1, 1.1, 1.1, 1.2, 1.2 |
| A turn sends its responses before its background work (`af`), as now | 1.09 | 1.3, 1.1, 1.2, 1.0, 1.0, 0.9, 1.0 |
| That, and no background work for 4 ms while requests wait (`df`), not kept | 1.22 | 10.4, 1.0, 1.0, 1.0, 1.8, 1.3, 0.9 |
| That, and merge steps of 4 pages (`wp`), not kept | 1.11 | 1.0, 1.1, 1.0, 1.0, 5.1, 1.1, 1.2 |

| Within 2 ms before the write | Share of all writes | Of the slowest 1% | Their p99, ms |
|---|---|---|---|
| No background work | 24% | 14% | 1.05 |
| A merge of a base | 70% | 81% | 1.21 |
| A merge of deltas | 42% | 44% | 1.18 |
| Bitmaps; freeing the old index; the manifest; a log switch | 7%; 1.6%; 0.7%; 0.7% | 7%; 1%; 1%; 1% | 1.11 to 1.18 |
| **The ring shrinks** | 0.2% | **10%** | 14.5 |
| A new network buffer, which follows any backlog | 0.2% | 10% | 8.0 |

**My guess that the checkpoint must leave the store's task was wrong.** It costs the p99 0.15 ms. In 112 s the three stores had 159 turns over 0.5 ms, and four over 1 ms.

### The ring paused other threads

The rings grew until 30 s after the start. From 12 s until then, 12 of 19 seconds had a p99 of 3 to 8 ms, and none of the next ten exceeded 1.2. Later they shrank by a tenth, because the load of the first 25 s had included a backlog. In a traced trial with
a p99 of 5.6 ms, 96% of the slow writes followed such a shrink, and the controller's threads had waited 3.3 to 4.6 ms for a core behind a thread that is no event loop. The kernel wakes a thread on a busy core, and that one ran until the next tick.

The resizing thread now yields after each 256 KiB, and the ring shrinks only when its load has fallen by a quarter. On a host without an idle core the yields slow the growth, which I have not measured.

### A restart lost the space that was allocated ahead

The backlog after the restart was 2.6 s, and lasted 11 s. In those seconds the stores made 2,926 allocations and 9 releases, and 9,475 batches were not staged. Afterwards there were none of either.

A store that opened took the 2 GiB which it had allocated ahead for spare slots. Those segments were the emptiest, so it wrote them first, although no write had touched their memory yet, or released them. Meanwhile it allocated 2 GiB ahead again. That VM
supplied 900 MiB/s of fresh memory, which makes 7 s for the three replicas.

A store that opens now takes the long free ends of its segments for that space again, up to twice what it could allocate ahead. `reopened_store_keeps_the_space_that_it_had_allocated_ahead` fails without that.

| Rejected | Why |
|---|---|
| Also infer from a file's block count that it has no holes, which would spare the first allocation of each segment | ext4 counts the blocks of the extent tree too, and an acknowledged write must not meet a hole on a full disk. |
| Allocate nothing ahead on tmpfs | A RAM disk would then run other code than a device. |

### Neither change has a verdict

Commit b15557e3, with a switch for each, restarted the same copies six times on a VM whose host withheld 2.3 to 3.4 cores. Every trial of 12 s fell behind the offered 256,000 writes/s, so **these rows decide nothing.**

| In this order | Completed writes/s | The host withheld, cores | The replica's space, in times the data |
|---|---|---|---|
| Both changes | 161,000 | 3.4 | 1.35 |
| No yields | 197,000 | 2.7 | 1.35 |
| Both | 220,000 | 2.3 | 1.36 |
| No yields | 189,000 | 2.9 | 1.36 |
| Both | 198,000 | 2.8 | 1.36 |
| The space ahead is lost | 188,000 | 3.1 | **1.40** |

Only the last column is a count: five restarts added 0.2 GiB, and the one without the change 0.8 GiB. The fill or the aging evicted one member on this VM and two on the quiet one. The cause is not confirmed.

## Two copies of 50 GB

The second command above ran once with that commit, on that VM, whose host then withheld nothing. The ext4 disk had 79 GiB free before, so it was 81% full and lent the store almost nothing.

| | Measured | The job needs |
|---|---|---|
| The fill; the saturating load that aged it | 67 s; 78,000 writes/s | |
| Completed, of 80,000 writes/s offered for 60 s | **45,000** | |
| Write p99; flush p99 | 27 s, and rising; 22 s | 2 ms |
| The device | 30,000 writes/s, 194 MiB/s, 76 flushes/s | 50,000 writes/s of that length |
| Blocks in a request; the store's space | About 1.6; 1.30 times the data | |
| Computing | 1.6 cores | |
| Evictions; failed checks | 0; 0 | |

**The main job does not hold there.** The nodes waited for the device, which completed 30,000 short requests a second. With twice its data, a store of 4 GiB needs 24,000 for the whole load. No probe ran on this VM's disk.

## Where the time goes

The main job at 256,000 writes/s on the three copies of 20 GiB, in the last traced trial of commit 824dbe03 with the three variants above. Its p50 was 0.67 ms and its p99 1.07 ms.

| Stage, in µs | Median | Mean of the slowest 1% |
|---|---|---|
| In the client | 70 | 290 |
| Until the frontend has parsed it | 80 | 120 |
| Until it has a sequence | 30 | 70 |
| Until a link has encoded it | 20 | 100 |
| Until the slowest replica has decoded it | 170 | 350 |
| Until its store takes it | 50 | 130 |
| Until the store reports it | 30 | 70 |
| The commit, the reply and the client | 110 | 230 |

| | Measured | Limit |
|---|---|---|
| CPU time for a write | Not sampled in this trial; 53 to 59 µs in the earlier ones | [18](wake-ups.md) |
| Time in turns: the frontend; the shard; each of the controller's three links | 57%; 42%; 65 to 74% | |
| The same for a replica's link; its store; its write task | 56%; 61%; 44% | |
| Why the slowest 1% were last | No large pause. The client was late or waited for a core for 41% of them, and the store was busy for 7%. | |

## What stands in the way

- **Of a verdict on ten minutes.** The longest load lasted 160 s, and 0.32% of its writes after 48 s took over 2 ms. [The performance page](../docs/performance.md) has the latest trials.
- **Of a load that starts with the nodes.** Each replica still takes 1 GiB of fresh memory for its ring in the first seconds, and 1.6 GiB more until 25 s. How much of the backlog and of the slow seconds the two changes remove is not measured.
- **Of 1 µs in the store's task.** It takes 2.4 µs for a write, of which the checkpoint is a quarter. That would limit the rate at about 420,000 writes/s, which is where the links and the writes to tmpfs saturate too.
- **Short runs.** A large store that borrows nothing fills gaps of 1.3 to 1.8 blocks. That is harmless on tmpfs, and needs 45,000 to 60,000 requests/s of a disk that is over 80% full, at 80,000 writes/s.
  The virtual disk [completed 30,000](#two-copies-of-50-gb). Only more free space, or a device with more requests a second, helps: at that occupancy, rewriting whole extents measured no better.

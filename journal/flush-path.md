# A flush costs two device waits

## Problem

A write and a flush at depth 1 took 0.8 to 0.9 ms on RAM disks with 100 µs of latency, where a round trip and two device waits
are 0.3 ms. The main job's 500 flushes/s caused 1,500 to 3,300 device flushes/s on ext4. Reading the code gave the causes:

| Cause | Cost |
|---|---|
| tmpfs did not use the journal. | Six device requests in a row: data, sync, and a write and a sync of each superblock |
| The sync started when the flush arrived. | The write's round trip came first. |
| Each shard pinged each member, which answered the ping and the sync separately. | 18 messages |
| A commit of more than 24 blocks waited for its data writes before it synced the segments. | A third wait |
| A store ran one commit at a time, and two stores' markers rarely shared a write. | Up to two more waits |
| Each durable write and each `fdatasync` flushes the whole cache of a device without FUA. | Six or seven flushes for one commit of two shards |

The durable marker stays. Without it, damage to the last flush [passes for a torn tail](bugs/unmarked-flush.md).

## What each change gains

A 32-core VM, with TLS and two shards. `experiments/flush-switches.patch` applies to commit fca5eb2. It adds a switch for each change, and
`experiments/measure_flushes.sh DIRECTORY_ON_EXT4`, which produced these tables. One cluster ran
the variants in turn, for 2 s or 4 s each, and that was done three times. Each row adds one change to the row above.

A write and a flush at depth 1, in ms:

| | RAM disks, 100 µs: p50 | p99 | One replica on ext4: p50 | Device flushes for each |
|---|---|---|---|---|
| As release 0.5.0 | 0.82, 0.87, 0.82 | 0.98, 1.08, 0.98 | | |
| The journal on tmpfs | 0.48, 0.48, 0.48 | 0.78, 0.77, 0.78 | 0.88, 0.84, 0.99 | 3.0 |
| The sync starts with the write | 0.39, 0.38, 0.40 | 0.51, 0.56, 0.56 | 0.85, 0.80, 0.92 | 3.0 |
| The sync carries the round | 0.38, 0.37, 0.38 | 0.50, 0.49, 0.54 | | |
| One shard confirms | 0.37, 0.37, 0.37 | 0.50, 0.51, 0.49 | 0.83, 0.89, 0.84 | 3.0 |
| A shared device flush, on a worker thread | | | 0.85, 0.72, 0.74 | 2.0 |

The main job on an aged volume of 2 GiB, with one replica on ext4:

| | Flush p50, ms | Device flushes/s | Device MiB/s |
|---|---|---|---|
| Close to release 0.5.0 | 2.50, 2.37, 2.25 | 3,330, 3,349, 3,303 | 354 |
| Unwritten blocks in the frame, and the protocol changes | 2.18, 2.10, 1.97 | 3,139, 3,043, 3,106 | 388 |
| Two commits overlap | 2.29, 2.10, 2.20 | 3,046, 3,096, 2,957 | 388 |
| Markers wait for each other | 2.05, 2.02, 2.01 | 2,742, 2,714, 2,662 | 384 |
| A shared device flush | 2.19, 1.95, 1.83 | **1,003, 1,017, 1,015** | 375 |
| All but the unwritten blocks | 2.20, 2.14, 2.06 | 1,117, 1,123, 1,125 | 342 |
| All but the overlap | 2.03, 1.87, 1.89 | 1,047, 1,039, 1,039 | 375 |
| All but the markers' wait | 2.28, 1.99, 2.14 | 1,159, 1,171, 1,178 | 379 |

So the unwritten blocks cost a tenth more bandwidth, and save about 0.15 ms and 110 flushes/s. A disk with a backlog does not pay
that, because more than 24 unwritten blocks are never copied. The overlap gained no latency in this load, whose flushes are 2 ms apart.
It saves 30 flushes/s, and one of four waits for a flush that meets a running commit, which a store test counts.

## Where a commit's time goes

A write and a flush at depth 1 on RAM disks with 100 µs of latency, from the stages of `pipevol volume stats` for one replica. The cells are
p50/p99 in µs of one trial of 11 s each, on a 32-core VM with other load. The totals are therefore above those of the quiet VM.

| | Release 0.5.0 | 1cdaceb | Limit |
|---|---|---|---|
| Waiting for the device | 6 requests of about 103 | 2 of 107/215 | 200 |
| From the replica's receipt of the sync to its answer | 639/767 | 287/607 | 200 |
| The same at the controller | 735/959 | 319/767 | 250 |
| The write's round trip to the replicas | 57/231, before the sync | 67/303, during it | |
| The rest: the client, its socket and the controller's tasks | About 170 | About 90 | 50 |
| **Write and flush** | **958/1,566** | **406/1,303** | **300** |

Half of a commit is now device time, and the replica adds about 70 µs of work and hops between its store and its journal. The slowest 1% are slow in every
stage at once, so they probably waited for a core: on the quiet VM the p99 was 0.5 ms.

## What stands in the way on ext4

The aim was three times the disk's own synced write. On the quiet VM that write (fio, 4 KiB, `O_DSYNC`) took 0.106 to 0.131 ms, and a commit 0.72 to 0.85 ms, which is
**5.7 to 7.6 times as long, so the aim is missed.** Without the shared flush and the protocol changes it was 7.5 to 7.9 times. Two synced writes and a round trip already take 0.3 ms there, so the
aim leaves no time for any wake-up.

With the journal's own loop and one shard, `experiments/measure_disk_commits.py` gave these medians on a quiet Zen 3 VM, in trials of 1 s with one copy. Its switches are in `experiments/store-task-switches.patch`.

| Polling | Commit, ms | The disk's synced write just before, ms | Ratio | Cores |
|---|---|---|---|---|
| Up to 300 µs, as in the product | 0.59, 0.71, 0.86 | 0.103, 0.148, 0.165 | **5.8, 4.8, 5.2** | 2.0–2.2 |
| Up to 800 µs | 0.58, 0.69, 0.66 | 0.130, 0.122, 0.142 | 4.5, 5.6, 4.6 | 2.3–2.4 |
| The same from 2% of load, not 10% | 0.59, 0.56, 0.74 | 0.127, 0.140, 0.157 | 4.6, 4.0, 4.7 | 2.5 |

Longer polling gains about 0.1 ms, which is within the spread, and would apply to every client that waits. It is not in the product. A trace of the system calls on a busy VM shows one commit of 0.80 ms:

| µs | Step |
|---|---|
| 143 | The store stages the write, and the journal's loop wakes |
| 151 | The frame: 39 to submit it, 35 until it completes, 5 for `FIEMAP` and 58 for the flush |
| 179 | The two markers, in the same steps |
| 151 | The store's loop wakes, and answers |
| 179 | The controller and the client |

**The two rounds alone are about 2.5 synced writes, and the round trip is another one,** so no design with a durable marker reaches 3 on this disk. Without any wake-up it would be near 3.7.
**The `fstatat` calls are not a cause.** The three take 11 µs together, and run while the device works. They no longer format their path each time. The third wait does not occur in this row, whose commits have one block.

### The check of a file's name read its timestamps

The guess that the `fstatat` calls cost nothing counted only their own time. Since Linux 6.13, a file whose timestamps were read gets a precise one at its next write, so nearly every write of a commit also updated its
inode: 1,146 updates for 1,235 writes. `statx` of the inode number alone leaves 541 for 1,680 on a busy VM. My first guess was that those updates sent the writes to io_uring's threads, which happened to only 4% of them.

These are medians of trials of 1 s, which ran in turn on an idle 32-core VM with one shard. The switches are in `experiments/large-volume-switches.patch`, and each row adds to the one above.

| Variant | Commit, ms | The disk's synced write, ms | Ratio | Cores |
|---|---|---|---|---|
| `fstatat` | 0.64, 0.79, 0.65 | 0.112, 0.161, 0.138 | 5.7, 4.9, 4.7 | 2.1–2.2 |
| **`statx`, as in the product** | 0.70, 0.54, 0.49 | 0.121, 0.153, 0.116 | **5.8, 3.5, 4.2** | 2.2–2.5 |
| The journal's loop polls for 300 µs, not 100 (`qd=1`) | 0.62, 0.56, 0.48 | 0.151, 0.132, 0.124 | 4.1, 4.2, 3.8 | 2.3–2.5 |
| Every loop polls for 700 µs, from 1% of load (`qm=10,ql=700`) | 0.47, 0.47, 0.51 | 0.127, 0.124, 0.113 | 3.7, 3.8, 4.5 | 2.6–2.7 |

**Even without a sleep in any daemon, the aim is missed.** The longer polling would apply to every client that waits, and its cost for other loads is not measured, so it is not in the product. On another VM, polling only the pooled loops
longer gained nothing (0.58 to 0.63 ms against 0.57 to 0.61), and neither did a no-op that makes io_uring submit both markers together (0.54 to 0.61).

A trace of 370 commits with polling, on a busy VM whose synced write took 204 µs, has these medians:

| Step | µs |
|---|---|
| The frame: its submission, its completion and the flush | 29, 72 and 95 |
| The markers: their encoding, and the same three | 15, 32, 71 and 94 |
| From the second flush to the next frame, through the store, the controller and the client | 235 |

So the two rounds take exactly two synced writes, and the rest is a round trip of six hops. Three times is within reach only on a disk whose synced write takes as long as that round trip, which is 0.2 ms.

Commit 824dbe03, on a third quiet VM, took 0.52, 0.50 and 0.62 ms beside synced writes of 0.106, 0.125 and 0.151 ms: **4.9, 4.0 and 4.1 times.** The disk's synced write is two device requests and a commit is five, because the
markers are two files. A commit on RAM disks takes 0.36 ms, of which 0.15 ms is not the device, and that is more than the one synced write that the aim leaves.

## The journal's own loop

The shared flush first ran on a worker thread, so each round woke that thread and then the disk's loop. That loop cannot wait for a flush, because
it submits the stores' reads and writes. The journal now has a loop and an io_uring of its own on such a disk, and calls `fdatasync` there. For a
write and a flush at depth 1, the replica's threads were scheduled 12.3, 10.4 and 12.5 times, against 25.0, 18.2 and 17.8 times with the worker. That was ext4 on a
loop device of a loaded 32-core VM, whose latencies showed nothing.

## The third wait

| Option | Result |
|---|---|
| The frame takes the blocks that are not in their slots yet, and the segments are synced at once | Chosen. It needs no new disk operation and no format change, because each entry already has all of its data or none. |
| Write the last blocks with `RWF_DSYNC` | Not built. Without FUA, each such write flushes the device. |
| A sync that the disk engine orders after the writes | Not built. It moves a safety rule out of the code that the simulator runs. |

A commit with more than 24 unwritten blocks still waits for its data first. That is a large write followed by a flush, or a backlog.

A commit that syncs segments returns to its store before its marker, which costs two wake-ups. The journal could sync those files
itself. But the kernel reports a writeback error to only one of two concurrent syncs, and only the store knows its other syncs of that file.
Instead, the journal knows which markers are about to come, and waits up to 200 µs so that they share a write.

Overlapping commits had one bug, which a reading by another model found. A commit that waited for its data could be planned after its successor, which then took
the sync of a newly allocated segment. The first commit became durable without it, so recovery could have needed free space (fixed in 8cef275).

## One device flush for each round

The kernel merges concurrent flushes only behind one that is running, so each round cost two or three. No POSIX call syncs two files at once.

| Option | Result |
|---|---|
| `syncfs` | Not built. It also writes every dirty page of the file system. |
| Both marker copies in one file | Not built. The loss of that file would hide the last flush again. |
| Fewer commits, by a timer | Not built. At four flushes each, the budget allows one commit in 4 ms. |
| Track which blocks were written before, and flush the device for overwrites | Not built. A defragmenter or a reflink changes a mapping unseen, and a restart forgets the blocks. |
| Compare the file's extents with those from before its last `fdatasync`, and flush the device if they are equal | Chosen. |

`ext4_sync_file` writes dirty pages, commits the transaction that last changed the inode's mapping, and flushes the device unless that commit does.
For a direct overwrite only the flush is left, and it does not depend on the file. These cases would break that argument:

| Case | Handling |
|---|---|
| The first write to allocated space | It converts an extent, so the list differs and the file is synced as before. A young volume therefore shares only its journal's flushes. |
| A hole is punched and filled again with the same blocks | Each allocation and punch counts as a change. |
| A write extends the file, whose length changes after its extents | It counts as a change too. I found this by reading, after the first version; only a failed preallocation leads there. |
| `data=journal` and some encrypted files buffer a direct write | `STATX_DIOALIGN` must report direct I/O for the file, which needs Linux 6.1. |
| The `fdatasync` of a directory only forces a commit, which may flush nothing | The flush goes through an unnamed regular file. |
| A failed flush | It fails every request that shared it, and each later sync on their descriptors. |
| A device with FUA or without a write cache | `RWF_DSYNC` needs no flush there, so nothing is shared. |

xfs would probably work the same way, but I did not check its code, so it is left out. With the shared flush skipped, `scripts/test-disk-faults power-loss` lost
flushed data in the fifth round of small commits, so that test reaches this code. Five rounds of its mixed load did not notice.

**The `fstatat` calls remain,** because they find a deleted or replaced journal file. The ring now makes them after the submission, while
the device works. A file that is deleted after the check is lost like one that is deleted just after the write. inotify would save about 2 µs of CPU
time for each, but needs a watch on every ancestor.

## The protocol

`Request::Flush` is a `Sync` with a confirmation round, and `Response::Flushed` leaves in the same send as the `Progress`. A field in `Progress`
would have put the round into the store, which knows no links. A flush with one dirty shard takes 6 messages, and with two, 12.

- A read never waits for a `Flush`, whose answer waits for the disk. It keeps its own ping.
- A member that has nothing to sync gets a ping, because the failure detector times only pings and syncs. A sync that is 50 ms late brings a ping too.
- A progress report alone proves nothing, even for a position that was first requested after the flush arrived: the store also syncs unprompted.
- One shard's round suffices because a successor serves all shards together, after it has fenced a member in each.
  `crates/model/src/shard_confirmation.rs` checks that, and has a counterexample for shards that serve separately. The main model cannot, because it fences a
  replica in one step.
- A controller that was [restored from a memory image](restored-memory.md) finds its later writes only in their shards. So the first flush of each
  connection has a round in every shard.
- The router still tells every shard of a flush, because only a shard knows whether another connection has written to it.

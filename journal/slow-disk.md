# Riding out a slow disk

## Problem

A disk slows down for seconds at a time, as an SSD does during garbage collection. In 60 s of the main job with one replica on ext4, release 0.5.0
had a write p99 of 1.6 to 4.5 s and a flush p99 of 4.9 to 7.6 s. Its staging ring of 64 MiB covered 0.1 s.

All figures are from 32-core VMs, with TLS and aged volumes. *Busy* means a VM with a load average of 50 to 100 from other work, where only counts and
large differences mean anything. The driver is `experiments/measure_slow_disk.py`. The *probe* is fio: it writes the main job's bytes in runs of 20 KiB
beside 500 synced writes/s, and reports how far it falls behind.

## Why flushes took ten times as long as in 0.4.0

Release 0.5.0 made a flush wait for its durable marker, which is one more device round. That alone costs a factor of 1.6. The rest is the load generator's queue.
It has at most 256 flushes outstanding, so at 500 flushes/s any latency above 0.51 s makes it fall behind without limit, and it times each flush from its schedule.
Release 0.4.0 stayed just under that threshold in the disk's slow periods, and 0.5.0 did not. Injected latency reproduces it, at 10,000 writes/s for 14 s (busy, one run each):

| Latency of each request | Flush p99, 0.4.0 | 0.5.0 | With the two-round commit and the changes below |
|---|---|---|---|
| 60 ms | 0.27 s | 0.44 s | 0.44 s |
| 120 ms | 0.58 s | 4.8 s | 2.3 s |

So a flush p99 above 0.5 s overstates the time of one flush. We did not run 0.4.0 through a real slow period.

Why did a request take 100 ms? pipevol put its whole backlog into the device's queue. With fio on the same disk under `mq-deadline` (busy, five runs of 1 s):

| Queue depth of 24 KiB writes | Their MiB/s | Synced writes/s beside them, of 500 offered |
|---|---|---|
| 16 | 634–872 | 317–486 |
| 64 | 608–1,171 | 142–239 |
| 256 | 928–1,344 | **4–19** |

Four times the depth makes a sync about twenty times as slow. We take that for starvation in the elevator, and did not trace it.

## Design

| Part | Rule | Why |
|---|---|---|
| Ring size | The bytes staged in the last 2.5 s, kept for 15 to 30 s, within a sixteenth of the memory | Growth on demand is too late, because fresh memory arrives at as little as 310 MiB/s. |
| Ring file | It grows and shrinks at its end, by separately mapped chunks of 2 MiB | The format is unchanged, so a ring of 0.5.0 replays. The lowest free chunk is used first, so the end becomes free by itself. |
| Share | Any store may use the ring down to its headroom | With equal shares, one busy store among 45 light ones had a ninetieth of the ring. |
| Saturation | Once a backlog is 2 s old or the ring is full, acknowledgements run at 7/8 of the device's rate until it is 32 MiB | A standing backlog hides nothing, and every flush waits for it. A sudden stop would evict the member. |
| Space | A store allocates slots and log space for 2 s of its load | See the first wrong guess. |
| Queue | 128 requests or 4 MiB in flight for each store, and 48 data writes for each disk | The table above. The waiting blocks merge into longer runs, which `IORING_OP_WRITEV` writes without a copy. |
| Commits | Under a backlog, a commit covers a quarter of it | With the latest target, a flush waited for the backlog twice. With the earliest, commits would flush the device without pause. |
| Progress | A store syncs the written part of its backlog once a second | A sync without progress for 5 s counts as a dead disk. |
| Background work | While writes wait 50 ms, a disk releases one segment a second, and a replica's deletion waits up to 15 s | Punches and removals become journal writes and discards. The gain is not measured. |
| Controller | It keeps up to 2 GiB of unsynced writes in a shard, within a sixteenth of the memory, and still asks for a sync at 16 MiB | 64 MiB is 0.2 s of the main job, as soon as two members are slow. |

Rejected without a measurement:

- **Sizing the ring only by load that the device has kept up with.** It needs no rule for saturation, but a load that starts in a slow period would get no ring.
- **Opening 2 s of free slots ahead, instead of allocating new ones.** It takes no space, but hides the slots that are freed meanwhile, which shortens the runs on RAM disks.
- **Skipping short gaps during a backlog.** It would lengthen runs for a few seconds, at the cost of later ones. It is the next thing to try.
- **Mapping the segments on tmpfs.** It would save the system call, but only on RAM disks, and a truncated file would raise SIGBUS.

## Results

The main job for 60 s on 8 GiB, with one replica on ext4, alternately with the probe, on an otherwise idle VM. This is the first version, before the last two wrong guesses were corrected.

| Run | Probe's backlog before it | The host withheld | Write p50; p99, ms | Flush p50; p99, ms | Cores | Device writes/s; flushes/s; mean queue |
|---|---|---|---|---|---|---|
| 1 | 0.03 s | 0.0 cores | 0.88; **1.93** | 11; 473 | 3.7 | 19,000; 606; 24 |
| 2, without the limit of 48 writes | 5.1 s | 1.7 cores | 7,944; 13,397 | 15; 14,697 | 4.6 | 15,000; 288; 79 |
| 3 | 3.6 s | 0.1 cores | 0.95; **4.40** | 4; 6,346 | 4.4 | 21,000; 524; 39 |

Runs 1 and 3 each counted one eviction. Their longest writes took 8 and 19 ms, so it presumably happened in the saturating load that aged the volume.
The host decides run 2, so it does not show what the limit gains. The parts were not timed separately.

The final version has not had that trial. With it, 30 s of a saturating writer on ext4 evicted nobody (busy, one run).

Injected stalls on RAM disks, with the final version, on 3 GiB for 5 or 6 s (one run each, at a load average of 15 to 55). No member was evicted.

| Load | Fault | Write p99 in 0.5.0, ms | Now | Controller's peak, MiB: 0.5.0; now |
|---|---|---|---|---|
| 80,000 writes/s | The syncs of two of three members stall for 1 s | 583 | 20 | 219; 391 |
| 80,000 writes/s | Their whole disks stall for 1 s | 916 | 171 | 203; 411 |
| 256,000 writes/s, two members, four shards | Syncs stall for 50 ms each second | 16 | 22 | 174; 345 |
| The same | Syncs stall for 500 ms | 311 | **312** | 602; 746 |

The last row gains nothing, and the cause is not known. One guess is the first use of the controller's memory, which unlike the ring is not touched ahead of need.
A replica's resident memory was 4.3 to 4.6 GiB in these runs, against 0.13 in 0.5.0, because the saturating load that aged the volume had just sized its ring.

### Where the time went in run 1

| | Run 1 | Limit |
|---|---|---|
| Write p50; p99 | 0.88; 1.93 ms | Those on RAM disks: 0.99; 2.30 ms on the same VM |
| Flush p50; p99 | 11; 473 ms | Twice the probe's backlog is 60 ms, but the probe met no slow period, and this run one of 30 s |
| Computing | 3.7 cores | 1.45 |
| The device, in the 24 s in which it was fast | 21,000 writes/s, 1,020 flushes/s, a queue of 4 | |
| The device, in the slow period | 15,000 to 19,000 writes/s, 180 to 370 flushes/s, a queue of 36 to 46; 328 to 356 MiB/s | The load needs 313 MiB/s |
| Why the last flushes were last | They waited for the backlog of the slow period | |

So writes no longer wait for the disk, and flushes do. In a slow period the device completes barely more than the load, at about 21 KiB a request. Only longer requests can help there.

The final code, 3baa031, later ran [three trials of 60 s](earlier-figures.md#one-replica-on-ext4) alternately with 0.5.0, on 4 GiB and without the probe. None had an eviction, and two met
2 ms. In the third the write p99 was 1.6 s, although the longest flush took 1.7 s, which the ring should cover. The flush p99 was 0.9 to 1.3 s, against 0.3 to 0.7 s for 0.5.0. Neither has a confirmed cause.

## Wrong guesses

1. **That a larger ring suffices.** A stall of 1 s still evicted the replica after 0.5 s. A batch without allocated slots or log space is acknowledged only once it is written, which is now after the
   whole backlog. The reserves covered 25 to 60 ms. With the lookahead, the longest write in that stall fell from 419 ms to 20 ms in one run, and was 652 ms in another for an unknown reason (busy).
2. **That a window of 128 requests is small.** During a backlog no checkpoint frees slots, so the store appends, and each request is up to 2 MiB. On tmpfs the store's task then wrote the whole backlog in a few turns,
   and writes waited 0.4 s after a stall had ended. The window now counts blocks too.
3. **That a saturating writer fills only a small ring.** A sequential fill grew the ring to 3 GiB, and the random writes after it built a backlog of 2.3 GiB. The simulator evicts a working member when a sync waits
   for such a backlog (`snapshot_behind_a_long_backlog_evicts_no_member`). The limit of 2 s and the sync once a second correct that. We could not reproduce the evictions of runs 1 and 3, so their cause is not confirmed.
4. **That a query behind a backlog needs a longer allowance in the failure detector.** The test passes without one, so the detector is unchanged.
5. **That the sync once a second broke `takeover_keeps_members_whose_disks_are_equally_slow`.** A window of 32 blocks in the simulator's tuning did, by changing the history before the takeover. That tuning keeps
   the default window. The test [passes only for some seeds](bugs/slow-disks-in-takeover.md), with either window.

## Later changes

The quiet figures are from a 32-core Zen 3 VM. `experiments/backlog-switches.patch` applies to commit b066a9d7.

### Longer runs during a backlog

In a slow period the device completes a fixed number of requests. A store with a window of blocks waiting now opens only the gaps of at least 16, 8 or 4 slots, whichever first leaves half of
a segment's free space. The skipped gaps wait for the segment's next turn. `store_cost` models a device that completes a fifth fewer requests than the steady state needs, with exact counts:

| Store, with twice its data | Writes in the slow period | Blocks in a run: before; now | Largest backlog in blocks: before; now | Blocks in a run afterwards: before; now |
|---|---|---|---|---|
| 16 GiB | 1,500,000 | 4.14; 5.46 | 363,000; **28,000** | |
| | 3,000,000 | 4.00; 4.58 | 764,000; 242,000 | 3.96; 3.65 |
| 2 GiB | 400,000 | 3.61; 3.78 | 88,000; 74,000 | |
| | 800,000 | 3.29; 3.42 | 204,000; 179,000 | 2.98; 3.05 |

So it borrows from later runs, and a small store has little to borrow. The real disk decided nothing. These are trials of 32 s at 80,000 writes/s on 6 GiB with one shard, two on each of three clusters:

| Skipping | Write p99, ms | Flush p99, ms | The disk was slow for | Evictions so far |
|---|---|---|---|---|
| Yes | 3.0 | 1,026 | 80% | 1 |
| No | 11 | 1,663 | 60% | 1 |
| No | 19 | 241 | 75% | 1 |
| Yes | 10 | 1,165 | 60% | 2 |
| Yes | 6.7 | 3.4, with the member evicted | 80% | 1 |
| No | 2,085 | 1,021 | 80% | 2 |

- **The flush target is still missed.** In its worst seconds the device completed 10,000 to 13,000 requests and 230 to 280 MiB a second, where the load needs 335. A flush must wait for that deficit. Release 0.5.0 had a
  lower flush p99 presumably because it did not acknowledge the backlog, so its writes waited instead.
- **A member whose sync is 1 s behind the others is now evicted,** so with three copies a backlog seldom reaches the 2 s that the ring covers. The counts include the load that aged each volume.
- **The write p99 of seconds is not a failure to stage.** My guess was a batch without allocated space, which waits for the whole backlog. The patch counts those, and full rings, and found none in any trial. In the last cluster's trials the VM waited 36 core-seconds for its
  host, and in the earlier run with 1.6 s it waited over 20. In both, the flush p99 was below the write p99, so the writes probably queued in front of the controller. That cause is not confirmed.
- **The write p99 of 3 to 19 ms has no known cause.** Two shards had 1.9 ms in the earlier trials, and I did not run them here. It does not follow the size of the backlog.

### The stall with two members

The guess about the controller's memory was right. Once 16 receive buffers are pinned, the frontend copies each write into an allocation of its own. In a stall none is freed, so each costs a page fault, and
the allocator returns the pages afterwards. At 120,000 writes/s on the busy VM, faults and unmapping in the daemons took about 2.5 µs for each retained write, as much as all the other work of the NBD task.

A shard now moves the blocks that it retains beyond 32 MiB into huge pages (`shard/retained_memory.rs`), so the frontend's allocations are reused. The cells are the write p99 in ms at 256,000 writes/s on two shards,
while the syncs of both members stall for 500 ms each second, in trials of 3 s:

| | Quiet VM | |
|---|---|---|
| Before | 167, 388, 601 | Alternately with the next row |
| Huge pages | **42, 56, 41** | |
| They are kept for 5 s | 854, 33, 76; then 241, 20, 119 | Another VM and a later commit; two trials on each of three clusters |

**Huge pages alone were worse on a VM that returns free memory to its host:** each took about 5 ms to fault, and 100,000 writes/s fell to 75,000. That is why a shard keeps them. The last row does not show that this helps, and
the first stall on such a VM is still slow. Only memory that is touched ahead of need, as the staging ring's is, would correct that. The remaining tens of milliseconds have no confirmed cause.

| Rejected on paper | Why |
|---|---|
| A higher limit of pinned buffers | A few bytes could pin 1 MiB, which the memory budget does not count. |
| Huge pages in each connection's receive buffer | The same, if one shard of a volume stalls. |
| Telling glibc not to trim | It does nothing for the first stall, and keeps the memory of every other burst. |

### The size of the ring

The 3 GiB came from the load that aged the volume: 2.5 s of 300,000 writes/s, kept for up to 30 s. Beyond 1 GiB the ring now follows the mean load of 25 s. The replica's peak memory in the trials
above was 1.0 to 1.7 GiB. A sustained load of 256,000 writes/s still gets 2.6 GiB, and is covered for only 0.8 s in its first ten seconds.

### The tests fail without their fixes

Each of 23 deliberate bugs disabled one rule of this entry, of [the flush path](flush-path.md) or of the ring's share of a small tmpfs, and ran against the test that was written for it. 22 failed it.
`staging_ring_leaves_space_for_witnesses_on_a_small_tmpfs` passed without the ring's limit, because the ring also gives its space to a witness. It now checks the ring's size, and fails.
`snapshot_behind_a_long_backlog_evicts_no_member` needs the sync once a second, but not the limit of 2 s, which a store test covers.

### Alternately with the probe

The main job for 60 s with one shard on 6 GiB, three times on one cluster, on an otherwise idle 32-core VM. A probe of 35 s followed each trial. The code had [the changes for large volumes](large-volumes.md).

| Trial | Write p50; p99, ms | Flush p50; p99, ms | Evictions | Device writes/s; flushes/s | Tenths with a queue over 30 | The probe's backlog |
|---|---|---|---|---|---|---|
| 1 | 0.97; **72** | 1.7; 2,248 | 1 | 20,000; 332 | 7 | 0.01 s |
| 2 | 0.90; **54** | 1.9; 1,875 | 2 | 20,000; 548 | 4 | 0.10 s |
| 3 | 0.93; **2.4** | 1.5; 1,190 | 2 | 19,000; 572 | 4 | 0.00 s |

**All three targets are missed: the write p99, the flush p99, and no eviction.** While the device is fast it completes 22,000 to 25,000 writes and 990 flushes a second, with a queue of 8. About every 33 s it falls to 9,000 to 12,000 writes, 70 to 90 flushes
and 240 to 300 MiB a second. The load needs 335 MiB/s, so a backlog of 1.5 to 2.4 s forms. In trials 1 and 2 the longest flush exceeded the 2 s that the ring covers, which fits their slow writes.

The probe met no such period in 105 s, which is unlikely to be chance. So the disk does not simply slow down at times, as this entry assumed, and **something in the store's load probably brings those periods about.** It asks for half as many again as the probe,
and for twice the flushes, and the mean over a trial was 19,000 to 20,000 writes/s each time.
But on another VM, fio held 27,000 writes of 12 KiB and 1,000 synced writes a second for 48 s, twice, on a written file of 3 GiB. So the count alone may not be the cause, which is not found.

Three other differences are untested. The store writes to newly allocated space, which a thin virtual disk must allocate too. It syncs tens of MiB of buffered index pages every few seconds. And each trial followed either the load that
aged the volume or the deletion of the probe's 16 GiB, on a file system that discards. On a busy VM, a store of 1.5 GiB fell seconds behind after 25 s in which it allocated and freed under 60 MiB,
so the first is not necessary, although other programs shared that disk. The next trial should record the device's discards and the store's allocations for each second, after a minute of rest.

That guess was [tested on another VM](#one-shard-against-two), and did not hold there.

## One shard against two

Later trials with one shard had a write p99 of 239, 75 and 1.65 ms, with 1, 2 and 0 evictions, where two shards had had 1.8 to 2.0 ms on other VMs. The suspicion was a limit of each store, such as its window,
which one shard halves. These are trials of 60 s on 4 GiB with commit f9d8bb59, in this order on one quiet 32-core VM. The driver now prints each second, and the slow stages of `volume stats`. The probe ran by hand, and has since become its option.

```sh
experiments/measure_slow_disk.py --disk-directory /var/tmp --size-gib 4 --create "--shards 1" --timeline --stages --probe
```

| Load | Write p50; p99; longest, ms | Flush p50; p99, ms | Evictions | Cores | Device writes/s; MiB/s; flushes/s; queue |
|---|---|---|---|---|---|
| One shard | 0.84; **1.51**; 10 | 1.8; 45 | 0 | 4.4 | 24,000; 345; 1,007; 5 |
| Two shards | 0.75; **1.46**; 8 | 1.8; 45 | 0 | 4.5 | 24,000; 374; 1,065; 4 |
| The probe, on 16 GiB | No backlog | | | | 17,000; 318; 500; 1 |
| One shard | 0.86; **1.56**; 6 | 2.0; 44 | 0 | 4.5 | 24,000; 348; 1,005; 6 |
| fio with the store's counts, in runs of 16 KiB with holes | No backlog | | | | 24,000; 344; 1,000; 2 |
| The same without holes | No backlog | | | | 24,000; 344; 1,000; 2 |

- **One shard is no regression.** The flush p99 is the injected stall of 50 ms, and no `device_` stage but that one exceeded 12 ms.
- **The store's requests do not provoke a slow period by themselves.** This VM's disk had none in six minutes, under the store or under fio. So they depend on the host, although the store may meet them sooner than the probe does.
- **The store allocates and discards almost nothing.** In steady state it discarded 8 MiB, presumably a journal segment, every 20 s or less often. A checkpoint adds 17 MiB every other second. This ext4 has no journal, so there were no commits of one to count.
- **One eviction preceded the third trial.** The saturating load that ages the volume leaves a backlog of up to 2 s, and the first flush then evicts the member after 1 s. It joined again 3 s later. Earlier counts included such evictions,
  so the driver now ends that backlog and counts only those of the trial.

### A slow period cost writes 100 ms after the eviction

A latency of 12 ms for each request models a slow period, because the window then allows 10,700 requests/s. With it for 10 s on one replica of a busy VM, the member was evicted after 2 s, as intended. Five seconds
later the write p99 rose to 96 and 99 ms, and the log had `writes slow down so that a learner catches up`.

A learner whose backlog is at its limit acknowledges at 7/8 of its device's rate. If the device nearly keeps up, that is within the 80 to 110% which [the pacing](learners.md#catching-up-under-a-saturating-client) takes for a saturated link,
and at 80,000 writes/s the members always have a write in flight. So the writes paused for 100 ms of each 300, for a replica that was evicted to spare them. The earlier trial with a p99 of 75 ms and a p99.9 of 101 ms fits that, although it has no log.
The trial with 239 ms is not explained.

The writes now do not pause for a learner that reports slow writeback while no member does. `learner_whose_own_disk_almost_keeps_up_pauses_no_write` has 106 writes in flight without that rule. A repetition of the trial logged no pacing, but
its VM was too busy for a p99.

| Rejected | Why |
|---|---|
| No pacing while the members answer quickly | So they do for a client at depth 64 that saturates the CPU. |
| A learner with slow writeback may not join | A disk that is always a little slow would leave the volume with two copies until the grace period ends. |
| Under a backlog, write to the space that is allocated ahead, in long runs | It would cut the requests for 2 s of load, and then need as many punches. No VM of these trials had a slow period in which to time it. |

### Two slow members, and two members

Commit 824dbe03 on RAM disks of a quiet VM, on 4 GiB with up to 1,024 requests in flight, one trial of 6 or 8 s each. No member was evicted.

| Members | Writes/s | Fault | Write p99, ms | In each second | Flush p99, ms | Controller's peak, MiB |
|---|---|---|---|---|---|---|
| 3 | 80,000 | The syncs of two stall for 50 ms each second | **1.30** | 1.1 to 1.5 | 43 | 65 |
| 3 | 80,000 | Two have 12 ms of latency for 5 s | 686 | 2.3, 2.0, 1.9, 219, 717, 274 | 3,548 | 736 |
| 2 | 256,000 | The syncs of one stall for 50 ms each second | 7.5 | 11, 8.0, 3.4, 1.6 | 44 | 101 |
| 2 | 256,000 | The same for 500 ms | 3.3 | 4.0, 2.7, 1.8, 2.9 | 497 | 581 |

Two slow members are hidden for 3 s, until their backlog is 2 s old. The rows with two members ran 3 to 20 s after their load began. The ten times longer stall has the lower p99, so the stall is not what delays those writes. It is
probably [the growth of the rings](large-volumes.md#the-ring-paused-other-threads), which then did not yield.

## Where the time goes

The first trial with one shard above.

| | Measured | Limit |
|---|---|---|
| Write p50; p99 | 0.84; 1.51 ms | Those on RAM disks: 0.73; 1.30 ms with two stalling members on another VM |
| Flush p50; p99 | 1.8; 45 ms | Two device waits, 0.25 ms; the injected stall |
| The p99 of the stages of a sync on ext4, without that stall | 1.0 to 1.2 ms for a device request, 2.3 to 2.6 ms in the replica, 2.6 to 3.1 ms at the controller | |
| Computing | 4.4 cores | 1.45 |
| On the device | 24,000 writes/s, 345 MiB/s and 1,007 flushes/s, with a queue of 5 | 313 MiB/s; the probe needs 17,000 writes/s |
| Why the last writes were last | Not the disk. Four seconds had a p99 of 2.7 to 8.3 ms, with the same device counts as the others. | |

## What stands in the way

- **Of the flush target in a real slow period.** Such a device completes 9,000 to 12,000 requests and 240 to 300 MiB a second, where the store needs 24,000 and 345, so flushes wait for a growing backlog and the member is evicted after 1 s. On the one
  VM where both ran, the probe met no such period and the store did. Why is not known, and the current code has not met one.
- **Of fewer requests.** A run has 3.6 blocks where the probe's has 5. On 4 GiB, the space that is allocated ahead and the slots that the memtable and the deltas hold back take about half of the borrowed space.
- A saturating writer builds a backlog of 2 s before it is slowed down. Its volume's flushes wait for that, and evict a member whose disk is slower than the others.
- A batch without allocated slots waits for the whole backlog. Steady trials had none, but a store that has just opened knows of no allocated space, and a young one allocates little ahead.
- A volume covers a stall only for a quarter of its data, and only for a sixteenth of the disk's free space.
- A device that completes under about 4 MiB/s needs over 5 s for one sync behind the window, and counts as dead beside faster members.

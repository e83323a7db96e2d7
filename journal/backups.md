# Backups

## Problem

Three replicas do not survive a deleted volume or a lost site. The customer's random 4 KiB writes dirty every 2 MiB chunk within seconds, so a
store of chunks would upload everything each time. [docs/backups.md](../docs/backups.md) and [docs/backup-format.md](../docs/backup-format.md) describe the result.

## Format

| Option | Result |
|---|---|
| Chunks that are named by their content | Not built. A change of 1% at random touches 99.4% of all 2 MiB chunks. |
| A chain of deltas | Not built. A restore replays the chain, and a deletion must merge. |
| One index for the volume | Not built. 4 TiB have 2^30 blocks. |
| Packs, and an index for each region of 1 GiB | Chosen. Every operation holds a few regions, and an unchanged region costs one entry in the table. |

An index names a block's pack, but no offset, and a pack lists its own blocks. So a deletion can replace a pack by a subset under the same key, while any
restore reads it, and rewrites no index. The price is that a restore reads whole packs. A pack is also compressed as one frame, which ranged reads would forbid.

Repacking does not help while an old backup still needs a pack. After 120 increments of 6%, a restore in the model test downloaded 5.1 times its data.
An increment therefore copies one block for every six changed ones out of the packs that it uses least. That holds the restore below 2.6 times, and an increment below 1.2 times its changes.

## The base of an increment

Snapshot ids and names recur after a salvage or a recovery. A random number in the snapshot's record would not do either: a salvage keeps the record and may change the
contents. So the identity is a hash that also covers the salvage count and the last lossy recovery. The target maps an identity to a backup, so the metadata has no record of backups, and none can be stale.

## Deletion without a lock

A lock in the bucket needs an expiry, and a paused holder outlives that. Deletion instead relies on one fact: a backup uses only its own objects and some of its base's,
so an unused block never becomes used again. It reads only the indexes of the roots, so its cost does not grow with the length of a chain.

The seeded test runs backups, restores and deletions at once, with kills, duplicate workers, failed requests and requests that take effect late. It found three bugs:

| Seeds | Bug | Fix |
|---|---|---|
| 7 | A transient error was reported as damage. | Only a definite answer counts as damage. |
| 55 | A late manifest brought a deleted backup back without its objects. | The worker checks the deletion mark again afterwards, and a manifest without a record is no base. |
| 5437, 9097 | **A complete backup lost a pack.** | The table is written with `If-None-Match`. |

I had assumed that no write needed a condition, since two workers write equivalent tables. They do not if one has lost its base snapshot and read everything. A paused worker then replaced
the table with one that used the base's packs, which were gone. `paused_worker_does_not_replace_the_table_of_a_complete_backup` fails with that error if the condition is removed.
With the fix, 10,000 seeds pass. The 60 seeds of the test suite had missed the bug, so run the soak after any change to the crate:

```sh
FIRST_SEED=1000 cargo test -p pipevol-backup -- --ignored fresh_seeds
```

## Jobs

A job runs on the volume's controller node, as a client inside the process, so it needs no export or credential. It takes its reads and writes from the
[copy budget](copy-budget.md). Its threads have nice 19, so on a host without idle CPU time a job is slow.

A restore writes through an ordinary export, so that a lost write fails that export as it would a tenant's. The manager then replaces the export, and the job repeats
everything after its last flush. A [metadata recovery](bugs/recovered-restore-deletes-volume.md) ends a restore's claim on its volume.

`object_store` always gets explicit keys, and an HTTP client of ours, with the `ring` provider and no proxy. It never contacts an instance metadata address.

## First figures

`scripts/time-backups backups` and `scripts/time-backups scattered-backups --scattered-count 100000` gave these on one 32-core VM, with MinIO and the stores in
memory, random data and encryption. Each is the median of three runs, with the range. The host delayed the VM in the first two.

| Case | Result | Target |
|---|---|---|
| Increment after 1% of 2 GiB changed at random | Read 1.000%, uploaded 1.001%, in 0.16 s | At most 1.2%: met |
| Full backup of 2 GiB | 4.1 s (4.0 to 6.4). A plain upload took 0.73 s, and reading the volume 0.47 s. | Twice the upload: **missed** |
| Restore of 2 GiB | 7.0 s (4.6 to 14.2). A plain download took 0.38 s, and writing the volume with fio 3.2 s. | Twice the download: **missed** |
| Write p99 at 80,000 writes/s, in two runs | 3.7 and 4.5 ms alone, 9.8 and 6.6 ms beside full backups | Under 2 ms: **missed**, also alone |
| 100,000 scattered blocks in 4 TiB | Backup 4.2 s, an equal increment 5.1 s, and a restore of both 3.1 s | |
| Peak memory of the controller node | 147 MiB (141 to 162) for those, and 482 MiB (443 to 549) for the full volume | Bounded |

The plain transfers run at 3 to 5 GB/s over loopback, without signing their payloads. No real network was tried.

I had estimated 200 MiB for a job, from eight packs in flight.

## Tuning

A backup's threads used about 4 CPU seconds for each GiB, so eight of them were not the limit. I suspected page faults, and the copy budget's target of 0.5 ms of queueing.
`experiments/backup-switches.patch` has the switches and the driver, for the commit "Throttle a backup job on its client's event loop". Each cell lists three alternating runs with 2 GiB on an idle 32-core VM. A backup's cell has the second of two.

| Variant | Backup, s | Restore, s | Tenant's p99 at 80,000 writes/s: alone; beside backups, ms |
|---|---|---|---|
| Pooled buffers | 6.25, 4.08, 4.49 | 15.3, 5.04, 5.50 | 13.5, 3.2, 3.0; 11.1, 4.8, 4.5 |
| The throttle on the event loop | 2.28, 2.13, 2.33 | 6.05, 4.64, 4.89 | 8.5, 3.4, 2.9; 11.0, 5.2, 5.9 |
| Also transfers of at least 256 KiB | 1.78, 1.88, 1.78 | 3.84, 3.64, 3.64 | 4.6, 3.2, 3.3; 5.5, 15.5, 5.3 |
| No budget, and 8 MiB in flight | 1.63, 1.73, 1.63 | 1.78, 1.83, 1.63 | 2.9, 4.3, 3.1; 11.5, 188, 40 |

- **The page faults were real, and did not set the time.** They took a quarter of the threads' CPU time, but with pooled buffers a backup still took the 4.1 s of the first figures.
- **The job measured its own threads.** It took each transfer's latency in a task on its low-priority runtime, whose threads compress, encrypt and sign a pack without yielding. The budget took that for a queue.
  Charging on the client's event loop halved the time, and removed two locks.
- **A read was a third of its share,** because it is charged to three members but was sized for one. It is now sized for all. A fixed minimum of 256 KiB was rejected, since it would queue for 2 ms on a link of 1 Gbit/s.
- **The budget still limits a restore,** at a window of 300 to 400 KiB, and filling a volume with fio took 2.8 to 3.7 s. Without the budget, a tenant's p99 is up to 188 ms, so it stays.
- Without the budget, a backup takes 1.65 s. Signing the payload, compression and encryption remain, and the plain upload does none of them.

The tenant of these runs writes over a snapshot, and so to fresh pages of tmpfs. Its p99 is above 2 ms without any backup.

## More packs in flight, and an idle cluster

Single runs with 2 GiB and two shards on a busy 32-core VM, with everything at real-time priority. Each row adds one change.

| Change | Backup, s | Restore, s |
|---|---|---|
| None | 1.92, 1.77, 1.77 | 4.18, 4.08, 4.08 |
| A backup has 16 packs in flight instead of 8 | 1.07 | 4.13 |
| The target delay is four times as long while neither node has a tenant | 0.97 | 2.17 |
| A restore has 16 packs in flight | 1.07, 1.12 | 1.57, 2.02 |

With one shard and 16 threads, three runs at a load average near 150 took 1.12 to 1.22 s for the backup, against a plain upload of 0.46 to 0.50 s. The restore took 2.12 to 2.42 s, against a plain download of 0.35 s and 2.2 to 2.8 s for fio. **Both still miss twice the plain transfer.**
The tenant's p99 was 5.7 to 44 ms there even alone, so its target was not tested.

- **A pack spent half of its time before its upload,** so eight packs kept only four connections busy. The price is 150 MiB more for each job. The plain transfers now use 16 connections too, which took the upload from 0.78 to 0.45 s and the download from 0.48 to 0.3 s.
- **A restore's window kept a queue of 0.5 ms for tenants that did not exist.** Its pings measured only the restore's own tasks. A replica now reports whether it has had a tenant's request within 250 ms, and for that it is told which views belong to jobs
  (`shard/background_clients.rs`). Before, a job also raised its own floor. My first version waited for the tenants' mean rate to reach zero. That takes 3 to 5 s, and gained nothing here.
- **Beside tenants a restore keeps its old rate.** A probe on a connection of its own would measure only the queues that other volumes share. It needs a task at each end, and was not built.
- **Twice the plain download is out of reach on loopback.** A restore writes three copies, and filling the volume with fio took 1.8 to 2.1 s.
- Of a backup's CPU time for 2 GiB, signing takes 1.9 s, compression 1.5 s and encryption 0.5 s.

## The first touch of memory, and the start of a job

`scripts/time-backups transfers` alternates jobs with plain transfers. Its earlier waits for a command polled, which added up to 50 ms to each figure above. Before this section's changes, an idle 32-core VM gave these seconds:

| Volume | Plain upload | Backup | Plain download | The same, written to three files | Restore |
|---|---|---|---|---|---|
| 256 MiB, random | 0.12, 0.15, 0.17 | 0.48, 0.75, 0.61 | 0.07 | 0.13, 0.14, 0.16 | 0.68, 0.97, 0.91 |
| 2 GiB, 60% compressible | 0.42, 0.44 | 0.99, 1.03 | 0.26, 0.25 | 0.60, 0.61 | 1.86, 1.86 |

I had expected the fixed costs in the attachment, the takeover and the polling. A job for 1 MiB takes only 42 to 56 ms with all of them. The time went elsewhere:

1. **A job started slowly.** A new window assumed for 100 ms that its node had tenants. A restore's first writes also reached the replicas before the message that marks them as a job's, so each replica reported a tenant for 250 ms more.
   The window stayed at 32 to 400 KiB for those 300 ms. The node now remembers its last tenant request, and a link gets that message when it opens.
2. **tmpfs allocates a file's pages under one lock, and their first touch is slow in a VM.** fio wrote three times 2 GiB in 0.91 s with one file for each, 0.51 s with two and 0.32 s with four. On a VM that returns free pages to its host, one file took 1.6 s.
   A store now allocates up to four segments at once.
3. **Writes that met an allocation spun on that lock,** on up to 64 workers. In one profile that was 12 s of CPU time for 2 GiB. One worker for each store now takes them in order. It and the allocations yield their core after each step,
   which took a tenant's p99 beside a rebuild from 4.06, 4.13 and 4.16 ms to 1.66 and 2.03.
4. **Signing and compression took half of a backup's CPU time.** A write now has an unsigned payload and a signed CRC-64, which MinIO checks: it refused a wrong one. A sample of every 31st block decides whether a pack is compressed.
   Otherwise it gets Zstandard's fastest level, so the format is unchanged.

`experiments/backup-speed-switches.patch` has the switches and the drivers. On an idle 32-core VM, with 2 GiB of random data, a plain upload took 0.55 s and a plain download 0.25 s, once each. Cells list three alternating runs.

| Variant | Backup, s | Its threads' CPU time, s | Restore, s |
|---|---|---|---|
| The product | 1.10, 1.28, 1.10 | 3.8, 3.6, 3.4 | 1.83, 1.68, 2.28 |
| SHA-256, and every pack is compressed | 1.17, 1.17, 1.17 | 5.9, 5.8, 6.0 | |
| One allocation at a time, and any number of workers | | | 1.97, 1.88, 2.02 |
| An idle node's target delay is 8 ms instead of 2 | 1.07, 0.98, 0.98 | 3.7, 3.7, 3.9 | 1.50, 1.49, 1.43 |
| That, with 256 MiB of lookahead from the start and a small staging ring | | | 1.48, 1.46, 1.43 |

So the fourth change saves CPU time and hardly any time. Alone, in single runs on a busy VM, the CRC took 4.4 s of CPU time to 2.8, and the sample 5.7 to 4.4. The second gains little on that host. On the VM with the slow first touch, at real-time priority,
it took a restore from 2.57 s to 1.57 and 1.63. The first change was not timed alone.

**Rejected.** The longer target delay would make the first requests of a tenant that has been idle wait for 8 ms. 24 or 32 packs in flight gave 0.82 and 0.91 s against 0.89 and 0.94, for half as much memory again. Without any allocation ahead, a restore took 2.1 s,
because its one writer then touches every page.

Other sizes ran on a busy 32-core VM at real-time priority, without link-time optimization:

| Volume | Plain upload | Backup | Plain download | The same, written to three files | Restore |
|---|---|---|---|---|---|
| 256 MiB, random | 0.09 | 0.35 | 0.06 | 0.14 | 0.43 |
| 2 GiB, 60% compressible | 0.41, 0.39 | 0.82, 0.83 | 0.30, 0.21 | 0.71, 0.70 | 1.51, 1.65 |
| 8 GiB, random | 1.44 | 3.16 | 0.94 | 2.51 | 5.94 |

16 GiB was not run. 100,000 scattered blocks in 4 TiB took 3.5 s, their increment 4.6 s and a restore 2.9 s, and the controller node peaked at 105 MiB.

### Beside the main job

The tenant makes 80,000 writes/s and 500 flushes/s on the volume that is backed up. Before these changes, an idle VM gave a p99 of 2.09 and 1.32 ms alone, 7.5 and 5.5 beside backups, and 49 and 14 beside a restore.

The trial of the variants was disturbed: the tenant missed 2 ms even alone, and the host withheld 0.1 cores or more in the trials with an asterisk. Only the medians and the rates say anything. MinIO had the policy `SCHED_IDLE`, except in the first row of each job.

| Job | Tenant's p50, ms | Its p99, ms | The job's MiB/s |
|---|---|---|---|
| None | 0.84, 0.80 | 13, 3.1 | |
| Backup, as in the product | 2.53, 1.20 | 160\*, 36\* | 723, 1,148 |
| The same with an idle MinIO | 2.32, 1.10 | 88\*, 18\* | 758, 1,084 |
| That, and the job's threads have `SCHED_IDLE` | 1.79, 2.43 | 121\*, 133\* | 694, 1,045 |
| A fixed window of 128 KiB for each member | 0.78, 0.69 | 72\*, 54 | 386, 566 |
| Of 64 KiB, with `SCHED_IDLE` | 0.62, 0.59 | 8.1, 42 | 358, 306 |
| Of 32 KiB | 0.58, 0.53 | 20, 7.2 | 217, 238 |
| Restore, before the workers' yields | 1.07, 0.96 | 64, 12 | 185, 209 |
| With the yields | 0.92, 0.89 | 146, 8.7 | 378, 347 |
| Also `SCHED_IDLE` and a small staging ring | 1.09, 0.93 | 11\*, 11 | 558, 526 |
| The yields, that ring and a window of 128 KiB | 0.90, 0.87 | 6.5, 5.7 | 293, 174 |

## What stands in the way

- **A backup takes 2.0 to 2.3 times a plain upload from 2 GiB on, and 3.9 times at 256 MiB.** It reads through one shard, whose task was 60 to 70% busy, within a window that keeps a queue of 2 ms. A fixed window of 4 MiB for each member took 0.78 s against 0.89.
  A small backup also pays 50 ms for its requests, and the upload of its last pack.
- **A restore takes 5 to 9 times a plain download, and 2.1 to 3.1 times that download written to three files.** Twice the plain download leaves no time for replication: merely writing that download to three files with `tee` takes 1.9 to 3.3 times as long.
  What remains is the window, which costs a sixth, and one thread on each replica that copies every block to one file. Each of the three link tasks and the shard's task also spends 0.6 to 0.7 s on 2 GiB.
- **No variant held the tenant's p99 under 2 ms,** and it is near that without any job. A backup at 1,100 MiB/s raises the median by half, because its reads pass the tenant's own shard and stores. At 550 MiB/s it leaves the median alone, but is then a further factor of two too slow.
  On one machine both targets need reads that bypass the shard's task, as [a rebuild's](direct-copies.md) do. The job's threads also run for milliseconds without a yield, which is what the disk's workers had done to a tenant. That was not confirmed.

## A thousand backups

`scripts/time-backups many-backups` makes 1,000 increments of 64 blocks of one volume. In one run of a debug build on a busy machine, the second and the last backup each took 0.12 s. Listing all took 1.3 s, deleting one from the middle
2.3 s, and restoring the last 0.17 s. The manager's memory peaked at 77 MiB, and the controller's at 60 MiB.
A release build of 2fed9ee5 took 0.07 and 0.06 s for those backups, 0.47 s for the listing and 0.82 s for the deletion. The peaks were 51 and 32 MiB.

## Not done

- A salvage during a job has a rule, but no test. The job rules are tested only with real processes, not in the manager's simulated fleet.
- Verification and deletion run on the leading manager, outside any budget, and end with their request's leader.
- A restore's volume does not move to another controller node.
- Only MinIO over HTTP and a local directory were tested: not Amazon, HTTPS or NFS.
- A crash during a write to a directory can leave a temporary file, which nothing removes.
- A dense 4 TiB volume was not tried.

# A test device below the file system

## Problem

The injected flush stall sleeps before the system call, so it holds no kernel lock. The power losses on separate
machines had kept every direct write. Neither could show what ext4 and xfs do on a disk with a volatile cache.

## Options

The device is a small NBD server with an undo log. The question was how to put a file system on it.
These are the longest requests of a fio job at depth 1, beside flushes that stall for 6 s, on a 2-core VM.

| Path to the server | Read, ms | Write, ms | Use |
|---|---|---|---|
| A loop device on nbdfuse | 6,020 | 6,012 | Power loss, where speed matters and stalls do not |
| virtio-blk in an emulated guest, QEMU 7.2 | 28 | 6,016 | |
| The same, with a background read every 0.2 s | 210 | 210 | Stalls |

I expected the second row to pass. My first guess was the guest's writeback throttling, but without it a read
took 6,013 ms. About 10 of 26 stalls held a request, and that did not change with `ioeventfd=off`, `event_idx=off` or
an NVMe controller. This left QEMU's NBD client. A request that has its reply takes `receive_mutex` again in
`nbd_recv_coroutines_wake`, and the flush can hold that mutex while it waits for the next reply. Any further
reply releases it. With the background reads, no request took over 250 ms in 21 stalls of 0.8 s.

## Power loss

No flushed write was lost. The counts are losses under load, plus losses during recovery.

| Build | ext4 | xfs | Dropped sectors |
|---|---|---|---|
| 90df27a, format 2 | 8 + 2 | 8 + 4 | 5,645 |
| Format 3, before the disk journal | 12 + 3 | 12 + 2 | 23,853 |
| The disk journal, shortly before its commit f085611 | 8 + 0 | 8 + 2 | 19,452 |
| 63fc753, a debug build | 6 + 2 | 6 + 1 | 12,286 |

## Showing that the check can fail

The first negative test made the device ignore flushes. That also discards the file system's own journal, and says
nothing about one kind of sync. A preloaded library now skips the syncs of the paths that match a glob, so the
product needs no switch. The table gives the round that failed, of at most 8.

| Skipped syncs | Format | ext4 | xfs | Symptom |
|---|---|---|---|---|
| `*.journal` | 4 | 1 | 1 | A flushed block has an old version |
| `*.manifest` | 4 | 1 | 1 | The volume is unavailable |
| `*/0.manifest`; `*[1-9].manifest`; `*.log`, each alone | 3 | 1 | 1 | The volume is unavailable |
| `*.index` | 3 | 1 | 1 | A read fails |
| `*.segment` | 3 | None | 6 | A read fails |
| Shard directories, `*[0-9]` | 3 | None | 6 | A read fails |

The likely reason for the two misses is that the next sync of another file commits all of ext4's metadata
and flushes the device.

## Stalls

The longest read and write in ms, with the disk journal shortly before f085611. The limit is 3,000. The first
column ran at a load average of up to 29 on 2 cores, so only its values near 6,000 mean anything.

| Load | File system | 21 s, busy machine | 42 s | 42 s, with stack samples |
|---|---|---|---|---|
| Overwrites | ext4 | 1,694; 1,553 | 468; 441 | |
| First writes | ext4 | 2,959; **3,488** | 155; 183 | |
| Overwrites | xfs | **6,514; 6,115** | 87; 75 | 139; 129 |
| First writes | xfs | 2,527; 551 | **6,002; 5,524** | **5,092**; 1,513 |

In the samples of the guest's kernel stacks, sync threads wait in `xfs_file_fsync` and `xfs_log_force_seq`.
Meanwhile `fallocate` waits in `xfs_ilock`, direct writes in `xfs_vn_update_time`, and direct reads in
`xfs_ilock_for_iomap`. I read this as a sync that holds a segment's inode lock while it forces the log,
with an exclusive waiter that blocks the readers behind it. A store now
[syncs such a file without its lock](bugs/xfs-flush-blocks-requests.md).

## Second reading of the small commits

A model that did not write 2027d41 found it as strict as before. The mixed load keeps its operations, sizes and checks, and
the new load runs both with and without skipped syncs. One gap remains: the negative tests use the `threads` engine, so
nothing shows that the test would notice a missing `RWF_DSYNC` under io_uring.

## With the staging ring and the disk's own loop

Commit 108ea5a on a 32-core VM, beside other tests. Eight rounds of each load lost no flushed write on ext4 or xfs, with 10,962 dropped sectors.
On ext4 the longest read and write took 95 and 68 ms. On xfs, overwrites passed, and first writes still waited: 4,815 and 5,981 ms.
Eight rounds did not notice the skipped journal syncs on ext4. A second run, with the default limit of 40 rounds, did.

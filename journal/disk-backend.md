# Disk backend

## Problem

A store emits reads, writes, syncs and a few name operations. They must run on tmpfs, ext4 and xfs,
with and without io_uring and `O_DIRECT`, and a sync that stalls must delay no write.

The defaults below come from reading the kernel's code. `disk_engine` and `direct_io` in the replica's
config select each alternative, so that they can be timed against each other.

## Engines

| Case | Reads and writes | Reason |
|---|---|---|
| tmpfs | `pread` and `pwritev` on the event loop | They never wait, and io_uring would pass each write to a kernel thread. |
| A device | io_uring; segments use `O_DIRECT` | No thread per request, and no second copy of tenant data in memory. |
| io_uring denied | Worker threads | Two more wake-ups per request. |

The ring handles only the common case: a whole transfer on a file that is already open. A file that
must be opened or extended, and any short or interrupted transfer, goes to the blocking code that the
other two engines use. So the retry logic exists once.

**Syncs run on worker threads with every engine.** `IORING_OP_FSYNC` would use the kernel's bounded
worker pool, which also runs buffered log writes, so a few stalled syncs could hold up writes. For the
same reason there are three pools: transfers, syncs, and space reclamation. A sync does nothing on
tmpfs and could run inline there. It does not, so that a flush on tmpfs takes the same path as on a
device, and an injected stall tests that path.

**Extending writes.** `ext4_dio_write_checks` takes the inode lock exclusively for a direct write that
extends the file or fills a hole, and for an extending write also waits for the device. A segment
therefore grows by `fallocate`, doubling up to steps of 4 MiB, which keeps an almost empty store
small. A write into a punched hole still takes the exclusive lock on a kernel worker.

## Timings

Three copies on one ext4 virtual disk of a 32-core VM, at depth 256 with 500 flushes/s, at commit a99143a:

```
scripts/benchmark write-disk --distribution uniform --duration 2s \
    --compare replica.disk_engine=threads --compare replica.direct_io=false
```

The run reached its time limit after four of nine trials, so these are single trials, in order.

| Engine | Writes/s | Write p99 | Flush p50 | Server CPU per write |
|---|---|---|---|---|
| io_uring, direct | 74,700 | 6.3 ms | 43 ms | 125 µs |
| Threads, direct | 54,600 | 10.7 ms | 30 ms | 233 µs |
| io_uring, buffered | 13,300 | 364 ms | 5,700 ms | 405 µs |
| io_uring, direct | 34,600 | 32 ms | 70 ms | 133 µs |

The defaults stay. The rates do not separate io_uring from threads, but threads cost 1.8 times the CPU.
With buffered I/O a flush took longer than the 5 s after which a replica counts as unresponsive; it
probably waited for the dirty pages of the preceding overwrites. The fifth trial, with threads, had not
finished after about 50 s, and its logs were not kept. It did not repeat at 2ec9230: with `write-256` on 256 MiB, all nine trials of the same three
subjects finished in 59 s without an eviction, those with threads at 89,000 to 116,000 writes/s. The cause remains unknown.

## Hazards

| Hazard | Handling |
|---|---|
| The kernel tears a ring down after its process has died, so a write can land after the next process has reused the slot. | Each ring registers the locked `volumes` directory as a fixed file. The lock lasts as long as the ring, and the next process waits for it. |
| A writeback error is reported to one `fdatasync` per descriptor, so a concurrent one succeeds. | Syncs of a file run one at a time, and a failure is permanent for that descriptor. |
| The error can be forgotten once no descriptor is open. | The file cache evicts no file with unsynced writes. |
| A deleted file accepts writes and syncs. | Each sync checks the link count. |
| A data directory is wiped under a running process. | A store's directory is created only below an existing `volumes` directory. |

The first draft of the file cache gave stores `Weak` references, and evicted a file that was clean and
had one strong reference. A store could upgrade its reference between that check and the eviction,
and then write through a descriptor that was about to close. Each entry now has its own lock.

A second wrong guess was that a store lists its directory only during recovery, so `List` closed all
its descriptors. Stores also list while they run, and that would have closed dirty files. The
descriptors are now closed together with the report of a failed sync.

## Fault injection

Latency holds a request in a FIFO queue before it starts, so it costs no thread and serializes
nothing. A stall blocks whichever thread would make the system call: the event loop for inline
transfers, and a worker for the rest. With io_uring no thread would block, so the requests wait in the
queue. On tmpfs `--disk-stall` therefore also stops the answers to pings, and on a device it does not.

## Identity, witness and reserve

- **Identity.** A new id for a disk with a damaged identity file would declare all its replicas lost,
  and refusing to start would turn one flipped bit into an outage. So there are two copies that repair
  each other, and the disk is refused only if both are lost while it holds volumes.
- **Witness.** One `pwrite` per acknowledgement would add a system call to every batch. A mapped file
  on tmpfs needs none. A position is 16 bytes and SIGKILL can fall between two stores, so the file has
  two slots and a selector.
- **Free space** is measured once a second, and whenever the stores have written a sixteenth of it. A
  fixed short interval would cost idle CPU time, and a long one lets a small disk fill up unseen.
- **Reserve.** A file of up to 8 MiB is deleted when another program fills the disk, so that stores
  can still log trims. It exists only while space is low: 400 disks on one tmpfs would otherwise hold
  3 GiB. A program that takes over 1 GiB within one second still gets everything.

# On xfs, a stalled flush blocked reads and writes

**Found by** the [disk fault test](../test-device.md).

**Symptom.** Reads and writes of a one-copy volume waited for the whole length of a stalled device flush.

**Cause.** Before Linux 6.18, `xfs_file_fsync` holds the inode's lock while it forces the log. A write needs that lock for its
timestamp, and reads queue behind the write. Later kernels read the log sequence under a spin lock instead.

**Fix.** On xfs under Linux 5.2 to 6.17, a store syncs a file without its lock (`io/src/disk/sync_proxy.rs`). `sync_file_range` writes
the dirty pages back. The store then changes the timestamp of an unnamed file, and calls `fsync` on that one. xfs commits its one log in
order, so this commits the metadata of the first file, and flushes the device. POSIX does not promise that. The range of versions
therefore ends where the kernel no longer needs it, so no future kernel depends on it. Journal files keep their own sync.

**Failed attempts.**

- Forcing the log before an ordinary `fdatasync` was rejected on paper: writes during the stall change the inode again.
- The first version covered only segments, whose direct writes need no writeback. Reads stopped waiting, but first writes did not. Stack
  samples in the guest showed buffered writes in `xfs_vn_update_time`, and `fallocate` in `xfs_ilock`, behind the sync of a log file.

**Test.** `scripts/test-disk-faults stall --file-system xfs`, in an emulated Linux 6.1 on a busy 32-core VM. These are the longest read and
write in ms, beside flushes that stall for 6 s.

| Build | Overwrites | First writes |
|---|---|---|
| Without the fix | **6,149; 5,495** | 1,483; **6,338** |
| Segments only | 100; 68 | 137; **5,801** |
| Every file of a store, worst of three runs | 178; 102 | 129; 103 |

CI does not run it, because it needs a guest and an idle machine: a loop device queues every request behind a flush. The unit tests
cover only the choice of kernels and the fallback for another file system.

**Durability.** A build that also uses the unnamed file on Linux 7.3 passed `power-loss` on xfs, with 20 rounds of each load. That is weak
evidence: with the `fsync` of that file skipped, the test noticed nothing within 15 minutes, probably because a sync of the journal soon
follows. So a script made the same calls on a buffered and a direct file under `lazytime`, and then shut the file system down without a
flush of its log. It lost none of 20 files, and all 20 without the `fsync`. That tests the order of the log on Linux 7.3. The flush of
the device's cache, and the older kernels, rest on reading `xfs_file_fsync` and `sync_file_range`.

**Cost.** On those kernels each sync of a store's file writes to the xfs log, even if only its data changed. That was not timed. One
descriptor for each disk. A disk that is too full for the unnamed file, and Linux before 5.2, keep the old behaviour.

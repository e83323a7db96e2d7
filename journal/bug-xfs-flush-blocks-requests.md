# On xfs, a stalled flush blocks reads and writes

**Found by** the [disk fault test](test-device.md).

**Symptom.** Reads and writes of a one-copy volume waited for the whole length of a stalled device flush.

**Cause.** On Linux 6.1, `xfs_file_fsync` holds the inode's lock while it forces the log, and other I/O to that file can need
the lock.

**Open.** No fix was attempted. One idea is `sync_file_range` on the data, followed by a timestamp change and an `fsync` of
another file.

**Test.** `scripts/test-disk-faults stall --file-system xfs` fails. CI does not run it, because it needs a guest and an idle
machine: a loop device queues every request behind a flush.

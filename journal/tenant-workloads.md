# Tenant workloads

Under faults, a volume had carried only our own load generators and one guest. They share our reading
of the promises. A file system and a database bring their own request patterns and their own checkers,
so `scripts/test-workloads` runs them.

## A block device without the NBD driver

The kernel of the 2-core VM has FUSE and loop devices, but neither nbd nor ublk.

| Option | Outcome |
|---|---|
| Everything in a guest | Software emulation only. A busybox guest took 12 to 32 s to boot, so PostgreSQL was not tried there. |
| Loop device on `nbdfuse` | It does not reconnect, so a controller kill would always be a crash of the tenant. |
| Loop device on `qemu-storage-daemon`'s FUSE export | Flushes and trims arrived: 100 `O_DSYNC` writes gave 202 flushes. Rejected because that export is believed to serve one request at a time in QEMU 10.0 (not measured). |
| Loop device on `nbdfuse` on `qemu-nbd` | Chosen. `qemu-nbd` reconnects and resends, and killing both loses the page cache as a crash does. |

With that stack, 435 file operations gave 623 flushes in `volume stats`. Mounted with `nobarrier`, 1,063
operations left the count at 8, and the flush check, which every workload makes, failed.

## Making a light load meet the fault

At 100 operations/s, half of the samples showed no request in flight, so a kill often tested an idle
volume. Each kill now follows 0.5 s of 100 ms latency on one replica. Every sample then had 1 to 3
requests in flight, and the tenant's crash interrupted all 8 file writers. That is still shallow, because
the writers share one journal commit; deep queues are the job of `pipevol soak`.

A fault lasts until the tenant has completed 100 more operations and the replica is out of the healthy
set. A sleep would pass on a stalled volume. After the erased replica is rebuilt, its two peers are
killed, so that it alone serves reads.

The checks run after a clean shutdown and again after a crash. With only the second, journal replay or
PostgreSQL's full-page writes could rewrite a block that the volume had lost.

pgbench's per-transaction log is the client's record of commits. Each transaction inserts its client's
sequence number, so line N of a client names one row. A row count would let an unacknowledged commit
hide a lost one.

## Each check can fail

`scripts/test-workloads --negative` repeats these.

| Damage | Result |
|---|---|
| Revert to an earlier snapshot | A file differs from its synced content; 142 of 254 acknowledged commits are missing |
| Zero all but the first 64 KiB | `e2fsck` exits 12, and `xfs_repair -n` exits 1 |
| Restore an old copy of one table, with valid checksums | The balances differ |
| Change 7 bytes of a table | `pg_checksums` and `pg_amcheck` fail |
| Change 7 bytes of an imported image | `qemu-img compare` gives the offset |
| A filled volume | The sparseness check fails |
| The host overwrites the guest's ranges continuously | All 4 writers fail, and the hashes differ |

## Bugs in the tests

All workloads passed on their first run, and three things were wrong with them.

- **The guest's 512-byte writer checked nothing.** It passed 7 iterations and more while the host
  overwrote its first sector 3,000 times. The first guesses were that `attach --force` had closed the
  host's connection, and that busybox ignored `set -e`; experiments refuted both. busybox `dd` aligns
  its buffer only from one page up, and silently drops `O_DIRECT` on `EINVAL`, so the writer read the
  guest's page cache. The earlier guest script had the same writer. It now writes 4,608 bytes at a time,
  which still splits blocks, and the negative test requires every writer to fail.
- **`qemu-nbd` survived the tenant's crash**, with writes to resend to the restarted controller. They
  could have landed under the next mount and looked like corruption by the volume. The whole process
  group is killed now.
- **One unmount hung for 60 s.** Services were starting in new mount namespaces at the time, and those
  copy the FUSE mount. Deleting the mount point detaches the copies; with such a namespace open on
  purpose, the teardown now takes 0.2 s.

## What gets in a tenant's way

No workload saw wrong data, a lost write or an I/O error. These came from single experiments beside them.

- **`nbd-client` 3.24 could not use TLS**, and thus no export on another host. It is fixed to TLS 1.2,
  and reports only "invalid negotiation magic". Exports now accept TLS 1.2, and the guest tests it.
- **`nbd-client -persist` did not reconnect** after a controller kill: "Dead connection", then `EIO`.
- **A file system cannot trim its way out of a full disk.** With three replicas on 1,500 MiB, `ENOSPC`
  came after 461 MiB. ext4 aborted its journal, so `rm` failed, and `e2fsck` failed too because it must
  write. After the disk grew, `e2fsck -p` replayed the journal, the synced file was intact, and `rm` with
  `fstrim` brought the host's usage down to 65 MiB. `events` had no entry for any of it. A reserve for
  overwrites of allocated blocks might keep the journal alive; it was not tried.
- **An outage outlasts the I/O timeout several times over.** With all replicas down and a 30 s timeout,
  one `sync` of a 20 MiB file blocked for 120 s, presumably because its requests were sent in turns.
- Online `resize2fs` was denied by the VM's kernel, so only the device's growth is tested.

## Runs

On a 2-core VM that other builds loaded (load average 6 to 18), so the times are upper bounds.

| Replicas on | Rounds | Workload | Operations | Longest operation |
|---|---|---|---|---|
| tmpfs | 1 | ext4 | 1,335 | 2.3 s |
| tmpfs | 1 | xfs | 1,341 | 2.4 s |
| tmpfs | 1 | postgres | 1,907 | 2.0 s |
| ext4 on a disk | 3 | postgres | 4,154 | 3.2 s |

The longest operation includes the injected latency, the nodes' restart and QEMU's delay before it
reconnects. ext4 and xfs also passed three rounds on the disk. No run was longer than that, and the
database had only 30 MiB.

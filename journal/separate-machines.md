# Power loss and separate kernels

## Question

Do the guarantees hold when hosts lose their unsynced writes, and when each node has its own kernel,
clock and network stack?

One machine cannot show that. A killed process leaves its writes in the page cache, so every test with
real processes would pass if no sync reached the kernel. The simulator drops unsynced sectors, but
from a model of a disk, below which the real I/O code never runs. All local nodes also share one
clock, and their TLS has only crossed loopback.

The smallest cluster that answers it has four VMs: three replica nodes, and one host for the manager,
the controller and the client.

## Method

A release build of 9046ed1 ran for five minutes on four 2-core VMs (Linux 7.3, ext4 on a loop device,
io_uring), set up with the commands of [deployment.md](../docs/deployment.md) and `--data-dir`. Every
link between hosts used TLS. One replica host also ran a second controller.

The client and history checker are those of the [promise check](promise-check.md); they and the scripts
of this run are not in the repository. Three volumes each received 1,500 requests per second on four
connections: reads, writes, sector writes, trims, FUA and flushes, over 8 MiB with ten hot blocks.

| Volume | Replicas | Shards | Flushes | Purpose |
|---|---|---|---|---|
| `db` | 3 | 1 | 3% | Frequent syncs |
| `rare` | 3 | 2 | 0.2% | Many writes are unflushed |
| `single` | 1 | 1 | 1% | No peer can hide a store's loss |

A **power loss** here kills a VM's processes and discards the unsynced writes of its data file system.
The kernel keeps running, so the script deletes the witnesses, as a reboot would. The client logs each
request before sending it, and each reply, to a file system that loses nothing. After the restart, every
block must be a whole version, no older than the last acknowledged flush or FUA write.

## Results

Of 644,373 requests, 8,871 were successful flushes. No flushed write was lost, and no read was stale,
torn or corrupt. One round raised a [false alarm](#mistakes-in-the-test).

| Power loss on all four hosts | Rounds | Blocks that lost an unflushed write | Blocks that lost a flushed write |
|---|---|---|---|
| Direct I/O | 9 | 2,886 | 0 |
| `direct_io = false` | 8 | 2,515 | 0 |
| Syncs skipped, `direct_io = false` | 1 | | **5,779** of 6,144 |
| Syncs skipped, direct I/O (`rare` and `single`) | 1 | | **3,289** of 4,096, and 775 more read `EIO` |

The lost unflushed writes show that the fault discards data. A volume had returned all 8 MiB 1.1 to
1.8 s after the daemons started. In three rounds of each of the first two rows, the replicas' disks were
limited to 2,000 IOPS to lengthen the syncs, and that took up to 3.3 s.

Skipping syncs was not a separate build. Every sync goes through libc, so an `LD_PRELOAD` library made
`fsync` and `fdatasync` no-ops in all daemons. With direct I/O, `db` then stayed unavailable for 32 s
and was not checked. That matches the 30 s for which a reconciliation retries unreadable blocks.

Each of the other faults ran once, under the same load. Latencies are those of `db` and `rare`.

| Fault | Slowest request | Result |
|---|---|---|
| Power loss on the three replica hosts only, in each I/O mode | 2.2 s | In 4 of 6 cases every member lost unflushed writes. A flush then failed, and only unflushed blocks returned `EIO`. These were the only errors with syncs on. |
| One replica host is cut off | 0.5 s | Evicted, and healthy about 1 s after the partition ended |
| In that partition, its controller loses a volume to `attach --force`, and its clock steps back 1 h | | Its last successful read came 1.7 s before the new controller's first write |
| Packets from two replica hosts are dropped for 9 s | 5.1 s | Served from the third |
| The controller is cut off from all replicas for 9 s | 10.3 s | Requests waited, and none failed |
| Clocks step by up to 2 days in opposite directions | 0.14 s | No effect, nor on recovery from a power loss |
| A replica host restarts with its clock 100 days ahead | 0.5 s | It refused every certificate as expired, and rejoined about 1 s after the clock was corrected |
| A replica host is destroyed, and a new VM joins with a `--node` token | 0.5 s | Rebuilt within 2 s of the join. With both other hosts cut off, it alone returned the right data. `volume verify` passed later. |

## Findings

- The deployment commands worked unchanged. The page did not mention clocks, and the guarantees said
  that wall time does not matter. It does for certificates, and so for availability.
- Config files and metadata backups were renamed into place without a sync of their directory. Reading
  found that before the run, and 9046ed1 fixed it. The run could not have found it: on ext4, any later sync
  commits the rename.
- The guarantees said that one flush fails after a loss. Every flush that was waiting fails: 14 in one case.

## Mistakes in the test

One round reported 727 blocks with lost flushed writes. The script measured a timeout with the shell's
`SECONDS`, which follows the wall clock, so a clock step ended it just after it had stopped the load. The
power loss then came before the full read. The checker took the clean stop to mean that no fault
followed, and required unflushed writes too. Under the rule of every other power loss, the same record
loses no flushed write, and the table counts it that way. A power loss after clock steps was repeated
with a correct script, and passed. A second reader checked the checker's rule and agreed.

## Not shown

This power loss tears no 4 KiB block, keeps every completed direct write, and has no device cache. So it
cannot expose a missing sync of a directory, and may miss one of a direct file. Only the simulator covers
those cases. The systemd unit, xfs and several managers were not run on separate hosts.

## Second run, with a build that skips syncs

The takeover changed after the first run, so a release build of 9422ddd repeated it for five minutes, with
the same load and checker, on four 2-core VMs (three with Linux 7.3, one with 6.18). Of 426,459 requests,
5,882 were successful flushes. None returned an error, no flushed write was lost, and no read was stale, torn or
corrupt. A volume had returned all 8 MiB 0.7 to 1.4 s after the daemons started.

The control was a debug build of that commit, in which `sync_data` in `crates/io/src/disk/file.rs` returns
success without a system call. Directory syncs and the manager's database were unchanged. That build passed
the check after SIGKILL on all hosts, and failed it after each power loss.

| Power loss on all four hosts | Rounds | Blocks that lost an unflushed write | Blocks that lost a flushed write |
|---|---|---|---|
| Direct I/O | 6 | 1,253 | 0 |
| `direct_io = false` | 5 | 705 | 0 |
| Syncs skipped, `direct_io = false` | 1 | | **All 6,144** were unreadable |
| Syncs skipped, `direct_io = false`, new volumes | 1 | | **5,145** of 6,144 |
| Syncs skipped, direct I/O, new volumes | 1 | | **5,284** of 6,144 |

The release build read what the control had written. It detected the loss in all nine volumes and kept them
`unavailable`, so the last two rows were counted after `volume salvage`. In the third row the stores
reported a flushed log record as unreadable, and the salvage failed, as documented. The control build read
back the last round of the second row.

| Fault, once each | Slowest request on `db` and `rare` | Result |
|---|---|---|
| One replica host is cut off for 6 s | 0.5 s | Evicted, and healthy within 2 s of the partition's end |
| In that partition, its controller loses a volume to `attach --force` | | Its last successful read came 3.1 s before the new controller's first write |
| Clocks step by up to 2 days in opposite directions, and back | 0.13 s | No effect, nor on recovery from a power loss between the steps |
| A replica host is destroyed, and a new VM joins with a `--node` token. Then both other replica hosts are cut off. | 5.1 s | Rebuilt within 2 s of the join, and `volume verify` passed. The new host alone returned the right data. |

The limits under [Not shown](#not-shown) apply to this run too.

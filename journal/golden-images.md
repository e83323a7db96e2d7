# Golden images: clones that stay thin on every disk

## The problem

In release 0.5.0, a clone was a set of hard links on the disks of its source. That had three costs.

- **Each clone rewrote the index.** Its first merge dropped the source's other snapshots, and copied every page. A clone of 4 GiB wrote 16.9 MiB on each replica,
  and took 22 MiB of memory. Deleting a snapshot that differed by 1 MiB wrote 16.8 MiB for the same reason.
- **All clones of an image stayed on three disks,** whatever the cluster's size.
- **A repair or a drain gave each clone [a full copy](bugs/rebuild-multiplies-clone-space.md).**

## The store

A merge now refers to an input page that it would not change, instead of copying it (`index/page_reuse.rs`). Runs could already span several index files, so the format is unchanged.
The index cache keys the pages of a file with several links by its inode, so the clones on a disk share them. Keying by checksum alone was rejected,
because a tenant can influence the bytes of a page, and the checksum is not cryptographic.

## Where a base lives

| Option | Verdict |
|---|---|
| One internal volume with a replica on every disk that needs the base | Rejected. Each shard would hold a link to every such disk, each erasure check would read all of them, the failure domain rules would need exceptions, and one controller would serialize every clone. |
| No base volume: a new replica is cloned from any sibling on its disk | Rejected. The sibling's head changes, its controller is busy with a tenant, and an image needs a holder anyway. |
| A shared store for all volumes of a disk, with reference counts | Rejected. It is a new format, and one damaged count would affect every volume. |
| Several ordinary volumes with the same immutable contents | Built. Repair, scrub, drain, salvage and metadata recovery apply unchanged. |

A further base volume is a clone of an existing one, and ordinary moves take its replicas to the disks that lack the base. So spreading needs no new copy path.
An image is a name in the record of each base volume. The stores hold copies of those records, so a recovery from empty metadata finds the images too.

## Seeds

A seed is a clone of a base volume's store, under the id of the volume that will be rebuilt there. It has a lineage that ranks like an empty store, so
no takeover and no salvage can choose it. The rebuild compares the checksum of every block, as it does for any stale replica. A wrong seed therefore costs only space and time.

The first design let the target create its own seed. That fails because the source store must stop writing to the files that it shares, and only its own
controller can order that. So a seed is an intent of the base volume, and the manager hides the new replica from the clone's controller until the intent ends, or for 30 s.

## Too many seeded rebuilds at once

Admission charges a rebuild for the bytes that it must copy, so it admitted dozens of seeded ones from the same three disks. Each reads a sample of 16 MiB a shard from every member.
Tests on tmpfs never showed a problem. On a saturated disk, the copy budget is at its floor of 8 MiB/s, each rebuild fell below 1 MiB/s, and the manager took the targets for slow.
With a grace period of 10 s, 25 moves led to 118 placements and 7 slow disks. Seeds are now held back while a member's disk has four busy clones of that base, or eight for a repair.
The same run on ext4 then restarted no rebuild, although the disk was less busy by then. Its removal of a node took 11 s for 25 clones, so the limit has a cost.

## Measurements

`scripts/time-clones reads reads loss drain` ran once on an idle 32-core VM, with 12 disks on tmpfs and 200 clones of a full 2 GiB image. That was before seeds were held back. The figures for 0.5.0 are from an earlier run on another machine.

| | Release 0.5.0 | Now |
|---|---|---|
| Disks that hold clones | 3 | 12, with 49 to 51 replicas each |
| Space on each disk | | At most 2,096 MiB, with the journal |
| Space of a clone's replica | | 309 KiB, at most 408 |
| Creation, with the command's start | 54 ms | Median 52 ms, slowest 71, once the base had spread; 43 and 262 before |
| A node is removed | A full copy for each clone | Repaired in about 1 s; 51 to 56 replicas and at most 2,106 MiB on each disk |
| A node is drained | The same | 52 s; 59 to 61 replicas and at most 2,108 MiB |
| Random 64 KiB reads of all clones, and of one volume | | 5,284 and 4,665 MiB/s; in a second pass 5,061 and 4,459 |
| Written for a clone of 4 GiB, on one replica | 16.9 MiB | 0.2 MiB |
| Written to delete a snapshot of 4 GiB that differs by 1 MiB | 16.8 MiB | 1.6 MiB |

The first 50 clones were created on three disks. Spreading the base and rebalancing them took 122 s. That and the drain are far slower than the repair, which has no erasure check.
The `refill` step and the final reads did not fit that run's time limit. With 100 clones of 32 MiB on ext4, `refill` left 22 to 28 replicas on each of 11 disks,
and at most 560 KiB for a replica. Random reads of every clone then matched.

A second attempt at full size, with the limit on seeds and at a load average of 100, was stopped after 7.5 minutes. Its first 50 clones were still being rebalanced.

With direct copies, `scripts/time-clones loss drain refill` ran to its end at full size, beside the test suite. The loss settled in 1 s, the drain in 29 s and the rebalancing in 24 s. The 11 disks then had 50 to 56 replicas and at most 2,099 MiB each,
a replica added at most 656 KiB, and the reads of every clone matched. Under that load, a creation took a median of 52 ms and at most 144.

A Linux guest booted under QEMU from two clones of an imported, compressed qcow2 file, through SeaBIOS and SYSLINUX. Each verified a file of 20 MiB on its ext4 root,
and kept its own count of boots. That passed again on 57c6e66a with the [balancer's fix](bugs/truncated-task-loads.md), over NBD, with clones twice as large as the image. `experiments/boot_image_clones.py` now repeats such a boot, with raw data in place of ext4, and passed on 2fed9ee5.

On 2fed9ee5, `scripts/time-clones reads reads reads` ran on a 32-core VM without other work. The first 50 clones spread in 43 s. The other 150 took a median of 49 ms and at most 70 ms each, and every disk then had 49 to 51 replicas and at most 2,096 MiB.
A replica added at most 400 KiB. [The reads](bugs/truncated-task-loads.md#at-full-size) were as fast as those of one volume.

With `--size 256M` at a load average of 130 to 160, the first 50 clones took 406 s to spread, and a later creation a median of 247 ms. A loss was repaired in 127 s, and left 53 to 55 replicas and at most 298 MiB on each disk. The run timed out before its drain had settled.

## What remains

- A base never leaves a disk while its image or a clone exists.
- The scrubs and the erasure checks now [share their reads](shared-reads.md). That entry has later figures, and an open problem.
- The limit on seeds is for each base, and the erasure checks after a repair are not limited.
- A store that was discarded for damage is rebuilt without a seed.
- A seed can hold a block that every member of its clone has lost. It is then kept like any stale replica, until `volume accept-loss`.

# Changed blocks

## Problem

To find 2 MiB of changes in a volume of 200 MiB, a backup tool read both snapshots, 402 MiB. [docs/changed-blocks.md](../docs/changed-blocks.md) describes the result.

## What to compare

| Option | Result |
|---|---|
| A dirty bitmap for each snapshot | Not built. It costs every write, and must survive crashes, rebuilds, reverts and the deletion of snapshots in between. |
| The versions whose generation lies between the snapshots | Not built. It is wrong across a revert, where a block changes without a new version. |
| The checksums that each view reads | Not built. It would omit rewrites of equal bytes, but a tenant can construct a collision. |
| The version that each view reads | Chosen. It depends on nothing but the two views, so reverts, resizes and deletions need no rule. |

The store walks its index once, in the windows and with the step budget of its other listings. The cost follows the index entries in the range, not
the changes, so a diff of a full volume with one change still reads its whole index.

A block that one member has lost is asked of the others, and is listed only if all have lost it. Otherwise one bad sector would make a backup read a range that has not changed.

Members can disagree harmlessly. A takeover sends a kept write again, and that can give equal bytes a new version. The simulator's checker therefore requires
every changed block to be listed, and accepts a listed block with equal bytes only for a write between the snapshots, such a repetition, or a zeroed sector.

## Pages

The manager has no connection to a controller node, so a page travels as a query in the assignments and returns in a heartbeat. That needs no new port or
permission, and costs about 20 ms. A page ends after 65,536 ranges or 2 s. Its cursor names both snapshots' [identities](backups.md#the-base-of-an-increment), and the servers keep no state for it.

## NBD

The contexts follow the NBD specification and QEMU's `docs/interop/nbd.rst`: a listing expands `qemu:` and `qemu:dirty-bitmap:`, only a full name selects, and
bit 0 means dirty. A connection gets one bitmap, as the specification permits, so that a request is one diff.

## Times

`scripts/time-backups diffs` times each client.

These are seconds, from one run of each build on a busy 32-core VM, with the stores in memory.

| Volume | Ranges | Command | API | `nbdinfo` | `qemu-img map` before | After |
|---|---|---|---|---|---|---|
| 64 MiB, full | 94 | 0.03 | 0.02 | 0.02 | 0.12 | 0.02 |
| 1 GiB, full | 2,599 | 0.04 | 0.03 | 0.04 | 1.7 | 0.17 |
| 4 TiB, sparse | 49,997 | 0.28 | 0.28 | 0.27 | 31 | 3.9 |

The manager peaked at 31 MiB, and the controller node at 111 MiB, including the writes. On an idle VM, 5,192 ranges in 2 GiB took 0.03 s through the first
three clients, and 1.0 s (0.98 to 1.12 in three runs) through `qemu-img` with the cache. A round trip is slower there, probably because the CPUs sleep.

The worst gap was `qemu-img map`, which asks for one extent at a time, and so sent two requests to the replicas for each changed range. A connection
with a bitmap is on a snapshot, whose answers never change, so it now keeps its latest listing. What remains is one round trip on the socket for each extent.

## Tests

The store's model test compares diffs after every kind of change. Each simulator seed ends with a check of its snapshots' diffs, and 5,000 fresh seeds
found no wrong answer. One failed because the checker did not expect a link that was dialed before an upgrade to keep protocol 5. `diffs::` uses real `nbdinfo`, `qemu-img` and release 0.5.0.

## Not done

- A clone cannot be compared with its source.
- A diff walks the volume in sequential windows of 4 GiB, and is hedged like a read. Neither was tuned.
- `base:allocation` alone has no cache, because the frontend does not know that such an export is a snapshot.

# Disks that another program fills

## Problem

`ENOSPC` failed a store. Recovery then could not append its `Open` record, so a volume on three full disks could not
be read. The reserve file did not help, because it existed only on disks that were already low on space.

## Decisions

**Requests are repeated below the store's logic.** The store keeps a copy of each request in flight, which costs a
reference count for each buffer. Checkpoints, clones and the log then see only a slow disk. One request is repeated every
100 ms, and the others follow when it succeeds. A sync is never repeated.

**The log is preallocated,** at least 48 KiB ahead, and a checkpoint allocates the next log before it switches. An empty
store grows from 16 to 76 KiB. A reserve file alone is not enough: the other program takes what it releases.

**A new link drops the blocked writes.** An open syncs every change, so one blocked write would make it wait forever. The
replica recovers the store instead, as after a process crash. Those writes were never acknowledged.

**The reserve file always exists.** It lets the writes in flight finish if the other program has stopped.

## Limits

A trim waits behind a blocked write. A takeover of members that differ needs space for the copy. Each takeover uses a few
KiB of the preallocated log. A file system that copies on write gives no guarantee for preallocated space.

## A takeover without the full or unreadable member

A full store's disk waits have no timeout, since it still serves reads. A reconciliation that copied to one therefore never
ended. Leaving out every lagging member that reports a full disk would be simpler, but that report comes at a threshold, below
which a small copy still succeeds. So the takeover tries, and after 2 s without a reply it starts again without that member.
The existing selection takes it back if a shard needs it as a source.

A store whose open failed with `EIO` counted as unreached, and after a power loss a takeover waits for every member. It now
counts as damaged, but only beside two current members: the error may pass, and one unproven member may be an old image.

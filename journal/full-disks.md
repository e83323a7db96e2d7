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

A takeover of members that differ needs space for the copy. Each takeover uses a few
KiB of the preallocated log. A file system that copies on write gives no guarantee for preallocated space.

## A takeover without the full or unreadable member

A full store's disk waits have no timeout, since it still serves reads. A reconciliation that copied to one therefore never
ended. Leaving out every lagging member that reports a full disk would be simpler, but that report comes at a threshold, below
which a small copy still succeeds. So the takeover tries, and after 2 s without a reply it starts again without that member.
The existing selection takes it back if a shard needs it as a source.

A store whose open failed with `EIO` counted as unreached, and after a power loss a takeover waits for every member. It now
counts as damaged, but only beside two current members: the error may pass, and one unproven member may be an old image.

## A trim behind a blocked write

The staging ring did not remove this outage. Its slot reserve is an eighth of the recent writes, which is less than eight
1 MiB writes in flight. With three ext4 disks kept full, a trim and a read of its range still failed with `EIO` at the 8 s timeout.

| Option | Result |
|---|---|
| Sequence only writes whose space every member has reported as allocated | It prevents the case. But it adds a credit to the protocol and a round trip after each idle period, and a slow `fallocate` would stall writes unseen by the eviction timers. Not built. |
| Let the trim pass in the store | A position is a gap-free prefix. |
| Keep the blocked writes in the journal | One store would block the journal's reuse. |
| Release the reserve file just before each retry | It races with the other program. |
| A new epoch without the unacknowledged writes | Chosen. An open already drops blocked changes, and a reconciliation already undoes a tail. The write path is unchanged. |

The source is the lowest member that has every acknowledged write. From the highest, the takeover would copy the dropped
writes to the full disks, and evict them. Every shard drops its writes, since one that repeated them would stall its reads. A
takeover stalls reads until a manager answers, so a commit must succeed first.

On the same ext4 disks, the trim and the read now succeed in 3 of 3 runs, with no eviction. Undoing a write to an unwritten block needs
no slot, but undoing an overwrite does. A member that was ahead and is now full too can therefore be evicted, also if one other remains.

Seed 11721277 of the `fill_disks` episode, which had found the outage, passed once before and once after the change, with debug builds.

My first test expected three members at three positions. That state does not last: the lowest is evicted as slow after 400 ms.

## The checkpoint before an erasure

That checkpoint replaces metadata whose damage only a restart would find. On `ENOSPC` it replied `Done`, because an erasure may be
the only way to get space. So a lower replica count on three full disks retired two copies on trust. It now replies `NoSpace`,
and the check repeats every 5 s. The cost: while any member's disk has no byte free, the departing one included, no copy is retired.
A disk that is only below the 96 MiB threshold still has space for its checkpoint.

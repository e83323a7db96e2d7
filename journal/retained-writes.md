# Keeping unflushed writes in the controller

## Problem

When every member lost power, the controller marked the blocks of the lost writes as unreadable. That destroyed
their flushed versions to report the loss of unflushed ones, and only one flush saw the error.

## Decision

The controller keeps each acknowledged mutation until two members, or the only one, have synced it. Waiting for
all three would let one stalled disk fill the buffer. A shard requests a sync at 16 MiB and stops admission at
64 MiB ([now 2 GiB](slow-disk.md)). A takeover sends again what its source lacks, and holds reads until that is committed.

I considered sending every kept mutation again, which needs no comparison of positions. But a crash in the
middle would then put an older write over a newer one that the source already had.

If the two members that synced a write are both lost, the takeover commits a minimum export id. The same number
now revokes the clients of a reverted volume, which only the daemon had done, by draining them. A salvage does
not revoke the export, because the operator has accepted the loss and release 0.1.0 kept it serving.

## Writes that await their reply during a salvage

A write is released once the only member has synced it, even while `--min-replicas` withholds its reply. A FUA write is released
once two members have, while it waits for the third. A salvage then lost the write, and since it revokes nothing, the reply was a
success. Keeping each write until its reply would need a second release rule and a second replay rule, for a case in which the
operator has accepted losses. Instead, a shard that finds released writes missing fails every committed write without a reply.

# A node's memory and descriptors

## Problem

Each shard kept up to 64 MiB of unsynced writes, and each connection up to 48 MiB of requests and replies. Nothing bounded
their sum, and glibc kept the pages afterwards.

## Options

| Option | Result |
|---|---|
| One semaphore for the node | Not built. It costs a contended atomic for each request, and one stalled volume can hold all of it. |
| A fixed share for each volume | Not built. With 20 volumes, the main job would get less than the 128 MiB that it has today. |
| A volume may use as much as stays free, as in a switch's dynamic buffer threshold | Chosen. Usage is charged in steps of 1 MiB above a free 2 MiB, so 160,000 writes/s change it at most about 1,250 times a second. |

There are two pools. With one, stalled syncs would take the memory of reads.

## What the first draft got wrong

These were found by reading it, and not by a test:

- It checked a request after its receipt, so each waiting connection still held a payload of 32 MiB. The check is now on the header.
- Four stalled volumes left 32 MiB free, and a 32 MiB read of a fifth then failed. A volume without a charge now always gets one request.
- A request that waited for a stalled connection of its own volume failed at the timeout. The stalled connection is now closed instead.
- A flush waited whenever its connection was above a limit that had shrunk.

A vhost-user-blk queue copies a payload before its length is checked, so it can exceed its limit by one request.

## Results

One run each, with a debug build on two shared cores. The earlier figures are from [eviction-decision.md](eviction-decision.md).

| Scenario | Before | After |
|---|---|---|
| Syncs stall, and 15 volumes write 120 MiB each: the controller's resident memory | 1.8 GiB | 577 MiB |
| The same, 30 s after the stall | 1.8 GiB | 41 MiB |
| 60 clients read no replies | 2.6 GiB | 305 MiB |
| Writes delayed by over 200 ms, beside a TCP connection that reads no replies | 40 of 115 | 1 of 1,776 |

A replica node grew from 101 to 121 MiB in the first scenario, because its staging ring bounds it. It has no budget for
its replies, which the controllers limit for each shard.

The last row is from the write fence, which now dates a connection's priority from its oldest unanswered request for a
proof. The one remaining delay is the time in which the fence cannot tell a stalled connection from a slow one. The deadline
must outlive the held write: otherwise each I/O timeout would renew it.

## Descriptors

A replica node could refuse a link for a new store, but the volume would then exist and be degraded. So the node reports
how many stores it has descriptors for, and the manager counts the placed shards against that. Counting the open descriptors
instead would admit idle volumes, which need more once they are written.

A controller node has [such a limit too](bugs/controller-overload.md). A replica node that restarts with a lower limit keeps the stores that it has.

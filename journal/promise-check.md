# An independent check of the guarantees

## Problem

The simulator, the soak and the end-to-end tests share one history checker, and their scenarios follow
the design. A mistake in either can pass all three. This check was written by a model that wrote none
of the product. It shares no code with pipevol, and is not in the repository.

## Method

A Python NBD client records overlapping reads, writes, sector writes, trims and flushes on four
connections, with 256 in flight before most faults. Real daemons run behind a proxy on every link.
Each sector names its write. An offline pass checks each sector for linearizability, each block for
tearing, each snapshot for being one cut, and each request for one reply. The volume is then read
from each replica alone.

The checker rejected 10 scripted violations, and agreed with an exhaustive search on 4,000 random
histories (1,908 illegal). It also reported stale data when every disk and the metadata of a real
cluster were rolled back together.

## Bugs

Each was found by reading, reproduced on real processes, and absent in one rerun after 50bf474. Each
lost flushed writes with no error to the client, and each needs an operator's action after a fault.
Each now has a [scripted scenario](simulator.md#regression-scenarios).

| Steps | Cause | Fix |
|---|---|---|
| Back up the metadata, lose two replicas, flush on the third, stop everything, restore, start the two | The backup lists both as members, and both prove a mere process crash. Old metadata was recognized only by a higher epoch on a replica, and an eviction changes no epoch. | A restored record is marked, and its takeover waits for every replica. |
| Restore old images on all members, see the volume become unavailable, restart the controller | Only the controller's memory exposed the rollback. The committed watermark was up to 30 s old. | A takeover from itself commits the watermarks first. |
| Flip three bits in the last member's log, then salvage as the status advises | The salvage discarded the damaged store and chose the empty result. The volume read as zeros, and two intact stale replicas were rebuilt to match. | A salvage discards nothing, and never chooses an empty store. |

Reading the store's recovery, checkpoint and slot reuse found no defect.

## First run

Four clusters ran a debug build on a 2-core VM whose load average was above 50. That was a mistake:
only 6 of 22 general scenarios finished. About 29,000 recorded requests had no stale, torn or corrupt
read. Six runs ended early. In four, requests reached the 30 s timeout. In two, the overload had
evicted the replica that the scenario relied on, and the volume correctly stayed unavailable.

In two of the four, only reads and flushes timed out (91 and 58), and no write. The likely cause is
that a lease lasts 1 s from the ping's send, so a round trip above 1 s never yields a valid one.
Pings that were sent after the request arrived would prove the same without a clock.

## Documented and not changed

- A store that recovers below its witness has provably been rolled back, but counts only as unproven.
  Using that proof would restrict the undetectable rollback to hosts that also rebooted.
- The monotonic clock stops while a host is suspended, which extends a lease.

## Later runs

On a 32-core VM, the check reproduced the three losses on a build without their fixes. With the fixes it
passed 44 episodes, then 107 on a later commit. At commit 7c5bfbf, 16 clusters ran for about two minutes
each: 94 episodes, all 25 scenarios at least three times, 1.5 million requests, and no violation.

`pipevol soak` passed 212 rounds with 12 million requests at commit 79ae747, with one to four shards,
both frontends, TLS and a real disk.

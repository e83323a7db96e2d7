# Failing seeds

Long runs of fresh seeds on a 32-core VM, and what their violations were. `pipevol-simulator replay SEED` repeats one on its
commit; a later commit may give the seed another schedule. Models diagnosed them from the replays and the source.

| Commit | Seeds | Violations | Causes |
|---|---|---|---|
| 8ed28fd | 135,719 from 475174242804 | 11 | Product bugs and gaps of the checkers, each with its own journal file |
| e1a65b4 | 200,000 from 854935717085 | 8 | A [hidden loss](bug-salvage-trusts-old-boot-id.md), a [blocked takeover](bug-protected-members-block-takeover.md), a [false report](bug-blocked-member-counts-as-unproven.md) and a [stale order](bug-stale-deletion-order-blocks-rebuild.md), all fixed |
| 4b5a7b6 | 120,000 from 724973675009 | 6 | Five false reports of a timeout, below, and an [unreadable write after a recovery](bug-damaged-write-after-recovery.md) (724973680212) |
| 040c0af | 50,000 from 468674331470 | 3 | A timeout that the corrections below accept, a [copy that is not used](bug-partly-damaged-replica-restores-nothing.md), and a [false report of damage](#a-false-report-of-damage) |
| 0c606d2 | 100,000 from 422955509946 | 0 | |
| 81d9382 | 200,000 from 276654418943 | 3 | A [copy retired after an accepted loss](bug-accepted-loss-retires-unread-replica.md) and a [blocked takeover](bug-damaged-store-blocks-takeover.md), both fixed, and [two members with damaged last writes](bug-protected-members-block-takeover.md#what-remains) (276654518443) |

Two open bugs can still fail a seed: that unreadable write, and the two members with damaged last writes.

## False reports of a timeout

The completion checker accepts a timeout only within 3 s of a fault. That rule was new, and was wrong in three ways. These seeds
fail on 4b5a7b6.

| Seeds | What delayed the request | Correction |
|---|---|---|
| 653978799145, 653978835556, 653978848626, 111334138826, 724973688915, 724973699090, 724973759194 | A member lost power with an unanswered open. That closes no connection, so the controller dialed again only after its 5 s timeout. | A member that lost power counts until it is confirmed, for at most 13 s. That covers the 10 s of an open link with an unanswered ping. |
| 724973758473 | A slow disk's request, whose random latency outlasted the fault by over 4 s | The fault lasts until that request is due. |
| 724973717468 | `--min-replicas 2` with one member. The manager had refused to lower it, but the checker used the requested value. | The checker uses the assigned value. |

Seeds 653978846307 and 404393423092, from the same runs, were a [product bug](bug-old-space-report-refuses-writes.md), and pass on 4b5a7b6.

## A false report of damage

Seed 468674345772 ("an undamaged disk reported damage") is a gap of the checker. A model that did not write the checker
established that from the trace and the source, without a modified run.

| Time | Event in shard 0 of `replica-1` |
|---|---|
| 0.329 s | It acknowledges one batch with blocks 3 and 255 from the staging ring. The process crashes before the following flush completes. The journal has the batch's record and block 3, but not block 255. |
| 0.850 s | The image is taken, before any replay. Block 255 is only in the ring, and the write to its slot has not started. |
| 0.938 s | The store opens, and writes block 255 from the ring. |
| 0.966 s | The image is restored. The store ignores the ring, reaches its witness through the journal, and finds the slot unwritten. |
| 1.188 s | It returns the block with a checksum that fails. Both other members have it intact. |

The image really lacks an acknowledged block, and [the format](../docs/format.md) treats that as damage to repair from a peer. The checker accepts
such a block only if the write to its segment had started (`list_written_slots`), and ignores unfinished writes to the journal.
The earlier guess, an image taken during the ring's replay, was wrong. The replay ends at the violation, so it does not show the repair.

The gap remains, has no test, and can fail another seed. To close it, also record the data blocks of unfinished journal frames as unwritten.

## Deliberate bugs that seeds miss

On 0c606d2, 5,000 seeds missed `evict-sole-durable-member` and `revoke-despite-proven-member`. The first was always rare. We did not
establish whether the schedules, the product or a checker changed that. A scripted test fails for each, so `scripts/check-mutations` names those tests.

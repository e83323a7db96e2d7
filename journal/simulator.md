# The deterministic simulator

## Problem

The dangerous states of the protocol last milliseconds and need two or three faults at once. Tests
on real processes reach few of them, and cannot repeat one. See
[the manual](../docs/simulator.md) for what was built.

## When is a loss allowed?

A checker that knows too little about the faults either raises false alarms or excuses real losses.
These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Never inject faults beyond the guarantee | Power loss on all members and salvage stay untested. An eviction can also turn a tolerable fault into a fatal one. |
| Excuse unflushed writes after any power loss | It excuses trusting a restarted replica, which is the bug to find. |
| Excuse them when every committed member has had a fault | A faulty controller evicts the good members, and so excuses itself. |
| The same, unless the controller knew of the survivors' restarts when it proposed the eviction | Chosen. |

A controller that survives the loss gets no excuse for old data, only for errors.

Three mistakes in the checkers appeared as false alarms:

- The position of a trim was taken from the first frame with its range. While a member is
  disconnected, a later, equal trim can reach a rebuild target first. It is now the lowest position.
- Damage to a segment was modelled as unreadable blocks only. Above the durable marker it cannot be
  told from a torn write, so it also loses the later unflushed writes.
- The progress checker then waited for a controller to confirm the damaged store again. Read repair
  needs no such step.

## Spending 0.1 s of CPU for each seed

That buys about 300 requests and 12,000 events in the dev profile (40 seeds took 3.7 s of CPU on a
2-core VM). Spread evenly over 15 virtual seconds, hardly a request would overlap a fault. So
requests come in bursts, a fault follows a burst within a few round trips, and the next round often
starts early, when a rebuild, join, reconciliation or intent starts. In 659 seeds, 217 had a live
write supersede a pending copy, 142 resumed an interrupted rebuild, and 94 made a controller take
over from itself.

## Bugs found

Seed numbers name runs of the commit at the time. Bugs 1 to 4 have a scripted test.

1. **A deposed controller answered flushes.** Seed 133, acknowledgement checker. It was cut off with
   nothing unsynced, so it answered without contacting a replica, while its successor had
   acknowledged writes that were not durable. A flush now needs the lease, as a read does.
2. **One damaged disk destroyed an intact block.** Seeds 413 and 451, completion checker. A write had
   reached one member when the controller crashed, and its data was then damaged. The takeover chose
   that member as the source, stalled for 30 s, and marked the block as lost on the other member,
   which had the acknowledged version. If another member provably holds every acknowledged write,
   the takeover now drops the source. Copying the block in reverse was rejected, because two targets
   would race to write different versions to the source.
3. **A clone after a salvage made its source unavailable for good.** Seed 2, progress checker. The
   manager listed a snapshot that the salvaged copy lacked. The store failed on the request, and each
   takeover repeated the intent. The shard now completes it without effect and reports the loss.
4. **An idle volume evicted a returning replica in a loop.** It had missed no write, so its position
   did not change, it reported no progress, and it counted as slow. The position in `Opened` now
   counts. Real processes found this, and the simulator had missed it in 578 seeds, because it wrote
   to a volume as soon as that was healthy. It now leaves the volume idle for 3 s first, and rejects
   the eviction of a replica that was rebuilt after the faults.
5. **An eviction trusted the evidence of one shard.** Found while writing the loss model, and not by
   a seed. A survivor could be known to have lost writes in another shard. It no longer counts.

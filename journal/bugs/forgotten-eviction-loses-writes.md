# After a recovery, an evicted member replaced the one with the flushed writes

**Found by** the [model check](../model-check.md), once it covered members that a takeover leaves out. The simulator
then reproduced it. It was not run on real processes.

**Symptom.** A member crashes, and its eviction completes a FUA write. The controller ends before any node has stored that commit, and the
metadata is restored. In the next takeover, the member with the write stalls, or cannot read that block. The volume then served the older
block from the evicted member, without an error.

**Cause.** A member that has only restarted has every acknowledged write, so three rules let it stand in for a member with a higher
position. That holds only if it really was a member to the end, which a recovered record does not show.

**Fix.** The continuity of an awaited replica replaces no higher position: in the selection, in the choice of a readable source, and in the
inspection before a damaged store is replaced. With two proposals, the model found a fourth place. A takeover that falls back to one member no
longer drops a newer replica that it would adopt. With two shards, it found a fifth: a replica whose join the metadata lacks was left out
if it was ahead in one shard and lacked an unacknowledged write in another. It is adopted now. That case ran only in the model, as the weakness
`recovery-omits-partly-ahead-replica`, and in `replica_that_is_ahead_in_one_shard_is_adopted_only_after_a_recovery`, which fails without the fix.

**Tests.** Both scenarios in `forgotten_evictions.rs` read the old block with the fix reverted, and
`protected_member_does_not_displace_a_newer_replica_after_a_recovery` fails too. No test isolates the inspection. The model has the
weaknesses `recovered-member-replaces-newer` and `single-member-replaces-adopted`.

**Cost.** The first takeover after a controller crash and a recovery waits for a stalled or full member that is ahead, even if its
extra writes were never acknowledged. If it cannot read such a write, the block reads `EIO`. Both already applied after a power loss.

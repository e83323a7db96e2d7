# After a recovery, a takeover marks an empty block of two intact members as lost

**Found by** the simulator, in seed 304 of commit 2b4f046. It was not shown on real processes.

**Symptom.** One member alone has a write that was in flight, and a fault deletes the segment that holds it. The metadata is then lost and
recovered. A block that no acknowledged write ever reached reads `EIO` instead of zeros. No data is replaced, and the next write repairs the block.

**Cause.** After a recovery, the other members are `awaited_replicas`, so `is_proven_member` is false for them. The takeover cannot drop its
damaged source, and copies a lost mark to both.

**Fix.** It is [this bug](damaged-write-after-recovery.md) with another kind of damage, and the seed's commit precedes that fix. It was first recorded as open,
because the fix also changed the seed's timing, so a pass proved nothing. In the replay every member had only crashed, which is the case that the fix covers.

**Test.** `takeover_after_a_recovery_discards_an_unacknowledged_write_whose_segment_is_deleted` reads `EIO` without that fix, and passes with it.

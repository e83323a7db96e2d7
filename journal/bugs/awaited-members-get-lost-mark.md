# After a recovery, a takeover marks an empty block of two intact members as lost (open)

**Found by** the simulator, in seed 304 of commit 2b4f046. It was not shown on real processes. The seed passes on later commits only because
their timing differs, and no directed test exists yet.

**Symptom.** One member alone has a write that was in flight, and a fault deletes the segment that holds it. The metadata is then lost and
recovered. A block that no acknowledged write ever reached reads `EIO` instead of zeros. No data is replaced, and the next write repairs the block.

**Cause.** After a recovery, the other members are `awaited_replicas`, so `is_proven_member` is false for them. The takeover cannot drop its
damaged source, and copies a lost mark to both. It is a relative of [this bug](damaged-write-after-recovery.md), whose fix needs every member to prove its continuity.

**A possible fix.** With the barrier of that fix, the source's record copy could prove that it had evicted nobody. This was not tried.

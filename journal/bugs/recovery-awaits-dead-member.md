# A recovered volume waited for a member that it did not need

**Found by.** A model that tested the managers and did not write the code.

**Symptom.** After a clean stop of the controller and a restore, all three members reported, and one died before `metadata
recover`. The volume waited for it, and advised a salvage.

**Cause.** The first takeover after a recovery [awaits every replica](../model-check.md#recovery), because the last eviction may
be known to no store. Only a controller that was still serving could exclude that.

**Fix.** At a clean stop, the controller's node stores its final record as the volume's marker. If that is of the newest
known epoch, no unknown eviction was acted on, and the takeover follows the usual rule.

**Attempts and wrong guesses.** I considered ending the wait once two members that never restarted are reached. Both can have
been evicted in a partition, after which the third alone acknowledged a durable write.

**Tests.** `cleanly_stopped_volume_serves_without_a_member_that_died_after_its_report` (real processes), which failed without
the fix.

**Cost.** A new kind of marker in the controller's file.

**What remains.** If the controller had crashed, the volume still waits, because that write may exist. Ending that wait too
would need the stores' positions in their reports, but an inspection reads no log, journal or staging ring. Alternatively, the
writes that wait for an eviction could also wait until the remaining members have stored it, which would add a store write to every
failover, also on full disks. Neither was attempted: the wait loses nothing, and both change paths that keep data safe.

`scripts/known_bugs/recovery_awaits_dead_member.py` shows the open case, and is expected to fail.

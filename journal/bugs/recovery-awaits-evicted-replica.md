# A recovered volume waited for a replica that was evicted before the backup

**Found by** a model that tested the operator's tools and did not write the code.

**Symptom.** A disk failed, and its replica was evicted. Later the controller crashed, and the metadata was restored. The volume
had two intact members, but waited for the failed disk, and said that the latest writes might be only there (3 of 3 runs).

**Cause.** The first takeover after a recovery [awaits every replica with data](../model-check.md#recovery), since a join and
the eviction of the others may be known to no store.

**Fix.** A store's report says whether it received its copy of the record as a member. A rebuild or an adoption replaces that copy
ahead of any write. So a store that still has it, and is outside the newest known healthy set, has not joined again, and is not
awaited.

**Failed attempt.** The first version asked only whether the copy lists the store as a member. That passed in the simulator, where
the replica had died, but not on real processes: a running replica gets the record of its own eviction, as a rebuild's target
does. The controller now marks that copy. Sending the marked copy after the plain one failed too, since the link can close between them.

**Tests.** `recovered_volume_serves_without_a_replica_that_has_not_returned_since_its_eviction` failed without the fix.
`recovered_volume_waits_for_an_evicted_replica_that_may_have_joined_again` covers the other side.

**Cost and limits.** One flag in the report, and one in the copy. A replica whose rebuild has begun is still
awaited, like [a member that dies](recovery-awaits-dead-member.md).

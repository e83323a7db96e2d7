# A damaged log hid from a recovery that an evicted replica had rejoined

**Found by** a model that tested the recovery and did not write it, from reading. The simulator then reproduced it. It was not run on real processes.

**Symptom.** B rejoins and replaces A, as in a [forgotten join](forgotten-join-loses-writes.md), and takes a flushed write. Both copies of B's log then lose everything since its
eviction. If B answered the first takeover after a recovery late, the export continued from A with the older block.

**Cause.** B reported the record from its eviction, so it was [not awaited](recovery-awaits-evicted-replica.md). Only an open would have shown its rollback.

**Fix.** The inspection reports a log that ends below its durable marker, or a store that is marked as rolled back. Such a store's record does not count as proof that it is still evicted.
It is awaited, and its open fails the export. The write itself is lost with its only copy.

**Test.** `export_fails_if_log_damage_hides_that_an_evicted_replica_has_joined_again` (simulator) read the older block without the fix. Its first versions did not show the bug, because
a checkpoint had stored a later record.

**Cost.** After a controller crash and a recovery, a volume waits for an evicted replica that has reported a rollback.

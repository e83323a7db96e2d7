# A recovery that listed no loss overwrote a replica from before a salvage

**Found by** a model that tested the operator's tools and did not write the code.

**Symptom.** After a salvage, the manager and the controller were lost. The newer replica returned for the recovery, and an unrelated node was down. The plan listed
no loss, but after `metadata recover --yes` that replica was rebuilt, so no second salvage could return its writes (3 of 3 runs).

**Cause.** Any unreported node makes such a recovery clear the volume's history. The controller took an epoch outside the history for writes that the operator had given up.

**Fix.** The recovery marks each [left-out replica](salvage-overwrites-newer-replica.md) whose store has reported and is of no other history, unless an earlier recovery gave it up.
The controller still counts the writes of a marked replica.

**Test.** `recovery_without_an_unrelated_node_keeps_a_reported_replica_from_before_a_salvage` failed without the fix.

**Cost.** An optional field in the membership.
